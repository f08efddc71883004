//! The parallel program. None of it handles failures: a restarted process restores its checkpoint
//! and runs the same code, and tuplelog answers its calls from the log until it has caught up.
//!
//! | Tuple | From | To | Default size |
//! |---|---|---|---|
//! | `("halo", tile, edge, step, rows)` | a neighbor | the tile | 12 KiB |
//! | `("forecast", tile, cycle, heights)` | the tile | the assimilator | 256 KiB |
//! | `("analysis", tile, cycle, heights)` | the assimilator | the tile | 256 KiB |
//! | `("ensemble", cycle, heights)` | the assimilator | every postprocessor | 4 MiB |
//! | `("task", band, cycle)` | the assimilator | any postprocessor | |
//! | `("histogram", band, cycle, counts)` | a postprocessor | the assimilator | 1 KiB |
//! | `("progress", cycle)`, `("outcome", digest, error)` | the assimilator | an observer | |

use anyhow::{Context, Result, ensure};
use tuplelog::{ANY, Array, Tuple, template, tuple};

use crate::config::Config;
use crate::ensemble::{self, BAND_COUNT};
use crate::exchange::Exchange;
use crate::model::{Edge, Tile};
use crate::outcome::{Digest, Outcome};

/// The band of the task that tells a postprocessor to stop.
const STOP_BAND: i64 = -1;

/// What a process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Gathers the members and assimilates observations.
    Assimilator,
    /// Integrates the tile with this index.
    Tile(u32),
    /// Takes postprocessing tasks from the bag.
    Postprocessor,
}

impl Role {
    /// Returns the role of the process with `rank`.
    pub fn from_rank(config: &Config, rank: u32) -> Self {
        match rank {
            0 => Self::Assimilator,
            _ if rank <= config.get_total_tile_count() => Self::Tile(rank - 1),
            _ => Self::Postprocessor,
        }
    }
}

/// Runs the process with `rank` of a job of `size` processes.
pub fn run_process(space: &mut impl Exchange, config: &Config, rank: u32, size: u32) -> Result<()> {
    config.validate()?;
    let min_size = config.get_process_count(1);
    ensure!(size >= min_size, "the job has {size} processes; it needs at least {min_size}");
    match Role::from_rank(config, rank) {
        Role::Assimilator => run_assimilator(space, config, size - config.get_process_count(0)),
        Role::Tile(index) => run_tile(space, config, index),
        Role::Postprocessor => run_postprocessor(space, config),
    }
}

/// Waits for the end of a run, calling `on_progress` with the number of each completed cycle.
pub fn observe_run(
    space: &mut impl Exchange,
    config: &Config,
    mut on_progress: impl FnMut(u32),
) -> Result<Outcome> {
    for cycle in 1..=config.cycle_count {
        space.take(&template!["progress", cycle])?;
        on_progress(cycle);
    }
    let outcome = space.take(&template!["outcome", ANY, ANY])?;
    Ok(Outcome { digest: Digest(outcome.get_int(1)? as u64), error_meters: outcome.get_float(2)? })
}

fn run_tile(space: &mut impl Exchange, config: &Config, index: u32) -> Result<()> {
    let (mut step, mut tile) = match space.restore_state()? {
        Some(state) => (state.get_int(0)? as u32, Tile::from_values(&get_values(&state, 1)?)),
        None => {
            let member = index / config.tile_count;
            (0, ensemble::create_initial_tile(config, member, config.get_tile_rows(index)))
        }
    };
    let (south, north) = config.get_neighbors(index);
    while step < config.cycle_count * config.cycle_step_count {
        let boundaries = vec![
            tuple!["halo", south, "north", step, to_array(&tile.get_boundary(Edge::South))?],
            tuple!["halo", north, "south", step, to_array(&tile.get_boundary(Edge::North))?],
        ];
        let templates = [
            template!["halo", index, "south", step, ANY],
            template!["halo", index, "north", step, ANY],
        ];
        space.start_exchange(boundaries, &templates)?;
        let strips = tile.advance_interior();
        for (strip, halo) in strips.into_iter().zip(space.wait_exchange()?) {
            tile.advance_boundary(strip, &get_values(&halo, 4)?);
        }
        step += 1;

        if step % config.cycle_step_count == 0 {
            let cycle = step / config.cycle_step_count - 1;
            space.put_many(vec![tuple![
                "forecast",
                index,
                cycle,
                to_array(tile.get_heights())?
            ]])?;
            let analysis = space.take(&template!["analysis", index, cycle, ANY])?;
            tile.set_heights(&get_values(&analysis, 3)?);
        }
        space.checkpoint_if_due(|| Ok(tuple![step, to_array(&tile.to_values())?]))?;
    }
    Ok(())
}

fn run_assimilator(
    space: &mut impl Exchange,
    config: &Config,
    postprocessor_count: u32,
) -> Result<()> {
    let (first_cycle, mut digest) = match space.restore_state()? {
        Some(state) => (state.get_int(0)? as u32, Digest(state.get_int(1)? as u64)),
        None => (0, Digest::default()),
    };
    for cycle in first_cycle..config.cycle_count {
        space.checkpoint_if_due(|| Ok(tuple![cycle, digest.0 as i64]))?;
        let heights = assimilate_cycle(space, config, cycle)?;
        // The tiles already compute the next cycle while this one is postprocessed.
        digest.append_values(&heights);
        for histogram in postprocess_cycle(space, cycle, &heights)? {
            digest.append_values(&get_values(&histogram, 3)?);
        }
        let mut notices = vec![tuple!["progress", cycle + 1]];
        if cycle + 1 == config.cycle_count {
            let error_meters = ensemble::compute_error(config, &heights);
            notices.push(tuple!["outcome", digest.0 as i64, error_meters]);
            notices.extend((0..postprocessor_count).map(|_| tuple!["task", STOP_BAND, cycle]));
        }
        space.put_many(notices)?;
    }
    Ok(())
}

/// Gathers the forecasts, corrects them, sends each tile its part, and returns the whole.
fn assimilate_cycle(space: &mut impl Exchange, config: &Config, cycle: u32) -> Result<Vec<f64>> {
    let tile_indexes = 0..config.get_total_tile_count();
    let templates = tile_indexes.clone().map(|index| template!["forecast", index, cycle, ANY]);
    let mut heights = Vec::new();
    for forecast in space.take_each(&templates.collect::<Vec<_>>())? {
        heights.extend(get_values(&forecast, 3)?);
    }
    ensemble::assimilate_observations(config, cycle, &mut heights);
    let parts = heights.chunks(heights.len() / tile_indexes.len());
    let analyses = tile_indexes
        .zip(parts)
        .map(|(index, part)| Ok(tuple!["analysis", index, cycle, to_array(part)?]));
    space.put_many(analyses.collect::<Result<_>>()?)?;
    Ok(heights)
}

/// Fills the bag with one task per band, and returns their results in the order of the bands.
fn postprocess_cycle(space: &mut impl Exchange, cycle: u32, heights: &[f64]) -> Result<Vec<Tuple>> {
    let mut tuples = vec![tuple!["ensemble", cycle, to_array(heights)?]];
    tuples.extend((0..BAND_COUNT).map(|band| tuple!["task", band, cycle]));
    space.put_many(tuples)?;
    let templates = (0..BAND_COUNT).map(|band| template!["histogram", band, cycle, ANY]);
    let histograms = space.take_each(&templates.collect::<Vec<_>>())?;
    space.take(&template!["ensemble", cycle, ANY])?;
    Ok(histograms)
}

fn run_postprocessor(space: &mut impl Exchange, config: &Config) -> Result<()> {
    loop {
        let task = space.take(&template!["task", ANY, ANY])?;
        let (band, cycle) = (task.get_int(1)?, task.get_int(2)?);
        if band == STOP_BAND {
            return Ok(());
        }
        let heights = get_values(&space.read(&template!["ensemble", cycle, ANY])?, 2)?;
        let histogram = ensemble::compute_spread_histogram(config, &heights, band as u32);
        space.put_many(vec![tuple!["histogram", band, cycle, to_array(&histogram)?]])?;
        // There is no state between tasks, but a checkpoint still lets the servers trim the log.
        space.checkpoint_if_due(|| Ok(tuple!["idle"]))?;
    }
}

fn to_array(values: &[f64]) -> Result<Array> {
    Ok(Array::from_elements(&[values.len() as u64], values)?)
}

fn get_values(tuple: &Tuple, index: usize) -> Result<Vec<f64>> {
    let values = tuple.get_array(index)?.to_elements();
    values.with_context(|| format!("field {index} of {tuple} is not an array of f64"))
}
