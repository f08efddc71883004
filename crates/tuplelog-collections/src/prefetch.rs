//! Starts cache misses early, so that they overlap. Only x86-64 has an implementation.
//!
//! With thousands of processes, the state of one has left the cache before its next call. A miss costs about
//! 200 ns in a virtual machine, and a dozen that overlap cost little more (journal/prefetch.md).

use std::collections::VecDeque;

const CACHE_LINE_BYTES: usize = 64;
/// The processor drops a prefetch instruction while its miss buffers are full, so a longer value is read.
const MAX_HINTED_BYTES: usize = 10 * CACHE_LINE_BYTES;
/// The processor detects a longer sequential access by itself.
const MAX_PREFETCH_BYTES: usize = 16 << 10;

/// Starts to load `value` into the cache, without what it points to. It has no other effect.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let length = size_of_val(value).min(MAX_PREFETCH_BYTES);
    let addresses = iter_line_addresses(std::ptr::from_ref(value).cast(), length);
    if length <= MAX_HINTED_BYTES {
        addresses.for_each(hint_line);
    } else {
        // SAFETY: each address is inside `value`.
        addresses.for_each(|address| unsafe { read_line(address) });
    }
}

/// Like [`prefetch_value`], for an `address` that may have no value, such as that of an empty vector.
#[inline]
pub fn prefetch_address<T>(address: *const T) {
    iter_line_addresses(address.cast(), size_of::<T>()).for_each(hint_line);
}

/// Starts to load the first slot of `queue`. An empty queue restarts there, so that one which holds an
/// item at a time uses one slot instead of each in turn.
#[inline]
pub fn prefetch_queue<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() {
        queue.clear();
    }
    prefetch_address(queue.as_slices().0.as_ptr());
}

/// Iterates over addresses among the `length` bytes from `start`, at least one in each of their cache lines.
#[inline]
fn iter_line_addresses(start: *const u8, length: usize) -> impl Iterator<Item = *const u8> {
    let offsets = (0..length.div_ceil(CACHE_LINE_BYTES)).map(|index| index * CACHE_LINE_BYTES);
    offsets.chain(length.checked_sub(1)).map(move |offset| start.wrapping_add(offset))
}

#[inline]
fn hint_line(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and the instruction faults at no address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}

/// # Safety
///
/// `_address` must be readable. It may be padding, or be written by another thread.
#[inline]
unsafe fn read_line(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the instruction reads one byte, whose value never reaches the program.
    unsafe {
        std::arch::asm!(
            "movzx {byte:e}, byte ptr [{address}]",
            byte = lateout(reg) _,
            address = in(reg) _address,
            options(nostack, readonly, preserves_flags),
        );
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn addresses_cover_each_line_of_a_range_and_stay_inside_it() {
        for (start, length) in (4096..4161).flat_map(|start| (0..200).map(move |n| (start, n))) {
            let addresses = iter_line_addresses(std::ptr::without_provenance(start), length);
            let (addresses, range) =
                (Vec::from_iter(addresses.map(<*const u8>::addr)), start..start + length);
            assert!(addresses.iter().all(|address| range.contains(address)));
            assert_eq!(
                BTreeSet::from_iter(addresses.iter().map(|address| address / CACHE_LINE_BYTES)),
                BTreeSet::from_iter(range.map(|address| address / CACHE_LINE_BYTES))
            );
        }
    }

    #[test]
    fn queue_with_one_item_at_a_time_uses_one_slot() {
        let (mut queue, mut slots) = (VecDeque::with_capacity(8), BTreeSet::new());
        for item in 0..8_u64 {
            prefetch_queue(&mut queue);
            queue.push_back(item);
            prefetch_queue(&mut queue);
            slots.insert(std::ptr::from_ref(&queue[0]));
            assert_eq!(queue.pop_front(), Some(item));
        }
        assert_eq!(slots.len(), 1);
    }
}
