//! Conversion between row-major and column-major order.

use crate::{ElementType, Order};

/// Iterates in the other order over the elements of `data`, which is an array in `order`.
pub fn iterate_in_other_order<'a>(
    data: &'a [u8],
    element_type: ElementType,
    order: Order,
    shape: &[u64],
) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    let element_bytes = element_type.size();
    // From the dimension that varies slowest in `data`, and so fastest in the result.
    let mut extents: Vec<usize> = shape.iter().map(|&extent| extent as usize).collect();
    if order == Order::ColumnMajor {
        extents.reverse();
    }
    (0..data.len() / element_bytes).map(move |mut remainder| {
        let mut index = 0;
        for extent in &extents {
            index = index * extent + remainder % extent;
            remainder /= extent;
        }
        &data[index * element_bytes..][..element_bytes]
    })
}
