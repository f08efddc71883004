//! The rotating shallow-water equations on a doubly periodic Arakawa C grid.
//!
//! The scheme is forward-backward in time, with upwind mass fluxes and Laplacian viscosity. It uses
//! only operations that IEEE 754 rounds exactly, so every machine computes the same bits.

use std::ops::Range;

/// The number of cells from west to east.
pub const COLUMN_COUNT: usize = 256;
/// The number of rows that one step reads beyond each edge of a tile.
const HALO_ROW_COUNT: usize = 2;
const HALO_LENGTH: usize = HALO_ROW_COUNT * COLUMN_COUNT;
/// The boundary rows, and as many on each side of them.
const STRIP_LENGTH: usize = 3 * HALO_LENGTH;

const CELL_METERS: f64 = 10_000.0;
const STEP_SECONDS: f64 = 600.0;
const MEAN_DEPTH_METERS: f64 = 500.0;
/// In m/s². Gravity waves travel at 5 m/s, which gives a Courant number of 0.3.
const REDUCED_GRAVITY: f64 = 0.05;
/// In 1/s.
const CORIOLIS_PARAMETER: f64 = 1e-4;
/// In m²/s.
const VISCOSITY: f64 = 400.0;

/// An edge of a tile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edge {
    /// The edge with the lowest row.
    South,
    /// The edge with the highest row.
    North,
}

/// A band of rows of one ensemble member. Each field is row-major, with halo rows at both ends.
#[derive(Clone, Debug, PartialEq)]
pub struct Tile {
    /// The deviation from the mean depth, at the center of each cell.
    height: Vec<f64>,
    /// The velocity through the west face of each cell.
    eastward: Vec<f64>,
    /// The velocity through the south face of each cell.
    northward: Vec<f64>,
}

/// The boundary rows at one edge before a step, as a tile of their own.
#[derive(Debug)]
pub struct Strip {
    edge: Edge,
    /// The index of its first value in each field of the whole tile.
    offset: usize,
    tile: Tile,
}

type Row = [f64; COLUMN_COUNT];

/// The values of one field in a cell and around it.
#[derive(Clone, Copy)]
struct Stencil {
    center: f64,
    west: f64,
    east: f64,
    south: f64,
    north: f64,
    northwest: f64,
    southeast: f64,
}

impl Tile {
    /// Creates the tile for `rows`, with velocities in geostrophic balance with
    /// `get_height(row, column)`.
    pub fn new(rows: Range<usize>, get_height: impl Fn(f64, f64) -> f64) -> Self {
        let sample = |get_value: &dyn Fn(f64, f64) -> f64| {
            let cells = rows.clone().flat_map(|y| (0..COLUMN_COUNT).map(move |x| (y, x)));
            let values = cells.map(|(y, x)| get_value(y as f64, x as f64));
            [0.0; HALO_LENGTH].into_iter().chain(values).chain([0.0; HALO_LENGTH]).collect()
        };
        let scale = REDUCED_GRAVITY / (CORIOLIS_PARAMETER * CELL_METERS);
        // Both faces of a cell start at its southwest corner.
        let get_corner = |y: f64, x: f64| get_height(y - 0.5, x - 0.5);
        Self {
            height: sample(&get_height),
            eastward: sample(&|y, x| scale * (get_corner(y, x) - get_corner(y + 1.0, x))),
            northward: sample(&|y, x| scale * (get_corner(y, x + 1.0) - get_corner(y, x))),
        }
    }

    /// Restores a tile from the result of [`Self::to_values`].
    pub fn from_values(values: &[f64]) -> Self {
        let length = values.len() / 3;
        let [height, eastward, northward] =
            [0, 1, 2].map(|index| values[index * length..][..length].to_vec());
        Self { height, eastward, northward }
    }

    /// Returns the whole state.
    pub fn to_values(&self) -> Vec<f64> {
        self.get_fields().concat()
    }

    /// Returns the heights, without the halos.
    pub fn get_heights(&self) -> &[f64] {
        &self.height[HALO_LENGTH..self.height.len() - HALO_LENGTH]
    }

    /// Replaces the heights, without the halos.
    pub fn set_heights(&mut self, heights: &[f64]) {
        let end = self.height.len() - HALO_LENGTH;
        self.height[HALO_LENGTH..end].copy_from_slice(heights);
    }

    /// Returns the rows that the neighbor across `edge` needs as its halo.
    pub fn get_boundary(&self, edge: Edge) -> Vec<f64> {
        let start = match edge {
            Edge::South => HALO_LENGTH,
            Edge::North => self.height.len() - 2 * HALO_LENGTH,
        };
        self.get_fields().map(|field| &field[start..][..HALO_LENGTH]).concat()
    }

    /// Stores the `boundary` of the neighbor across `edge`.
    pub fn set_halo(&mut self, edge: Edge, boundary: &[f64]) {
        let start = match edge {
            Edge::South => 0,
            Edge::North => self.height.len() - HALO_LENGTH,
        };
        for (field, values) in self.get_fields_mut().into_iter().zip(boundary.chunks(HALO_LENGTH)) {
            field[start..][..HALO_LENGTH].copy_from_slice(values);
        }
    }

    /// Computes one time step of the rows that need no halo. Returns the south and the north strip,
    /// with which [`Self::advance_boundary`] completes the step.
    pub fn advance_interior(&mut self) -> [Strip; 2] {
        let north_offset = self.height.len() - STRIP_LENGTH;
        let strips = [(Edge::South, 0), (Edge::North, north_offset)].map(|(edge, offset)| {
            let values = self.get_fields().map(|field| &field[offset..][..STRIP_LENGTH]).concat();
            Strip { edge, offset, tile: Self::from_values(&values) }
        });
        self.advance_step();
        strips
    }

    /// Computes the step of the rows in `strip`, given the `boundary` of the neighbor.
    pub fn advance_boundary(&mut self, Strip { edge, offset, mut tile }: Strip, boundary: &[f64]) {
        tile.set_halo(edge, boundary);
        tile.advance_step();
        // The halo is copied too, so that the discarded results of `advance_interior` stay finite.
        let start = if edge == Edge::South { 0 } else { HALO_LENGTH };
        for (field, values) in self.get_fields_mut().into_iter().zip(tile.get_fields()) {
            let values = &values[start..][..2 * HALO_LENGTH];
            field[offset + start..][..values.len()].copy_from_slice(values);
        }
    }

    /// Computes one time step. Both halos must be current, and are stale afterwards.
    pub fn advance_step(&mut self) {
        self.height = self.step_field(&self.height, |h, u, v| {
            let flux = |velocity: f64, from: f64, to: f64| {
                velocity * (MEAN_DEPTH_METERS + if velocity > 0.0 { from } else { to })
            };
            let outflow = flux(u.east, h.center, h.east) - flux(u.center, h.west, h.center)
                + (flux(v.north, h.center, h.north) - flux(v.center, h.south, h.center));
            -outflow * (1.0 / CELL_METERS)
        });
        self.eastward = self.step_field(&self.eastward, |h, u, v| {
            let mean_v = 0.25 * (v.center + v.west + v.north + v.northwest);
            let pressure = REDUCED_GRAVITY / CELL_METERS * (h.center - h.west);
            compute_transport(u, u.center, mean_v) + CORIOLIS_PARAMETER * mean_v - pressure
        });
        self.northward = self.step_field(&self.northward, |h, u, v| {
            let mean_u = 0.25 * (u.center + u.east + u.south + u.southeast);
            let pressure = REDUCED_GRAVITY / CELL_METERS * (h.center - h.south);
            compute_transport(v, mean_u, v.center) - CORIOLIS_PARAMETER * mean_u - pressure
        });
    }

    /// Returns `field` after one step of `get_tendency(height, eastward, northward)`. The outermost
    /// rows lack a neighbor and stay as they are.
    fn step_field(
        &self,
        field: &[f64],
        get_tendency: impl Fn(Stencil, Stencil, Stencil) -> f64,
    ) -> Vec<f64> {
        let mut next = field.to_vec();
        let (rows, _) = next.as_chunks_mut::<COLUMN_COUNT>();
        for y in 1..rows.len() - 1 {
            let [h, u, v] = self.get_fields().map(|field| &field.as_chunks().0[y - 1..y + 2]);
            for (x, value) in rows[y].iter_mut().enumerate() {
                let [h, u, v] = [gather_stencil(h, x), gather_stencil(u, x), gather_stencil(v, x)];
                *value += STEP_SECONDS * get_tendency(h, u, v);
            }
        }
        next
    }

    fn get_fields_mut(&mut self) -> [&mut [f64]; 3] {
        [&mut self.height, &mut self.eastward, &mut self.northward]
    }

    fn get_fields(&self) -> [&[f64]; 3] {
        [&self.height, &self.eastward, &self.northward]
    }
}

/// Returns the stencil at column `center` of the middle one of three `rows`.
#[inline(always)]
fn gather_stencil(rows: &[Row], center: usize) -> Stencil {
    let (west, east) = ((center + COLUMN_COUNT - 1) % COLUMN_COUNT, (center + 1) % COLUMN_COUNT);
    Stencil {
        center: rows[1][center],
        west: rows[1][west],
        east: rows[1][east],
        south: rows[0][center],
        north: rows[2][center],
        northwest: rows[2][west],
        southeast: rows[0][east],
    }
}

/// Returns the tendency of `field` from viscosity and from advection by the velocity `(u, v)`.
#[inline(always)]
fn compute_transport(field: Stencil, u: f64, v: f64) -> f64 {
    let Stencil { center, west, east, south, north, .. } = field;
    let advection = (u * (east - west) + v * (north - south)) * (0.5 / CELL_METERS);
    let laplacian = west + east + south + north - 4.0 * center;
    VISCOSITY / (CELL_METERS * CELL_METERS) * laplacian - advection
}
