//! The index of the entries of one replica.

use std::collections::VecDeque;

use tuplelog_protocol::ids::{LogIndex, Term};

use crate::format::record::{ENTRY_HEADER_BYTES, Run};
use crate::format::{Extent, FileId, Location};
use crate::types::Entry;

#[derive(Clone, Copy, Debug)]
pub(crate) struct EntrySlot {
    pub term: Term,
    /// The whole record.
    pub record: Extent,
}

impl EntrySlot {
    pub(crate) fn new(location: Location, entry: &Entry) -> Self {
        let record = Extent::new(location, ENTRY_HEADER_BYTES + entry.data.len());
        Self { term: entry.term, record }
    }

    pub(crate) fn get_data_extent(&self) -> Extent {
        Extent {
            location: self.record.location.advance(ENTRY_HEADER_BYTES),
            length: self.record.length - ENTRY_HEADER_BYTES as u32,
        }
    }
}

/// An append drops the suffix that it replaces, so locations increase with the index.
#[derive(Default)]
pub(crate) struct EntryLog {
    /// The entry before the first slot.
    base_index: LogIndex,
    base_term: Term,
    slots: VecDeque<EntrySlot>,
}

impl EntryLog {
    pub(crate) fn new(base_index: LogIndex, base_term: Term) -> Self {
        Self { base_index, base_term, slots: VecDeque::new() }
    }

    pub(crate) fn get_first_index(&self) -> LogIndex {
        self.base_index.next()
    }

    pub(crate) fn get_last_index(&self) -> LogIndex {
        LogIndex(self.base_index.0 + self.slots.len() as u64)
    }

    pub(crate) fn get_slot(&self, index: LogIndex) -> Option<&EntrySlot> {
        self.slots.get(index.0.checked_sub(self.get_first_index().0)? as usize)
    }

    pub(crate) fn get_term(&self, index: LogIndex) -> Option<Term> {
        let base_term = (index == self.base_index).then_some(self.base_term);
        base_term.or_else(|| Some(self.get_slot(index)?.term))
    }

    /// Makes `slot` the last entry, at `index`.
    pub(crate) fn append_slot(&mut self, index: LogIndex, slot: EntrySlot) {
        self.slots.truncate((index.0 - self.get_first_index().0) as usize);
        self.slots.push_back(slot);
    }

    /// Drops the entries up to and including `index`.
    pub(crate) fn compact_through(&mut self, index: LogIndex) {
        let Some(&last_dropped) = self.get_slot(index) else { return };
        self.slots.drain(..(index.0 - self.base_index.0) as usize);
        self.slots.shrink_to(self.slots.len() * 4);
        (self.base_index, self.base_term) = (index, last_dropped.term);
    }

    /// Returns the total length of the records after `index`.
    pub(crate) fn sum_bytes_after(&self, index: LogIndex) -> u64 {
        let slots = self.slots.range((index.0 - self.base_index.0) as usize..);
        slots.map(|slot| u64::from(slot.record.length)).sum()
    }

    /// Returns the lowest index such that the records after it, up to `end`, fit in `tail_bytes`.
    pub(crate) fn find_tail_base(&self, end: LogIndex, tail_bytes: u64) -> LogIndex {
        let mut total_bytes = 0;
        let slots = self.slots.range(..(end.0 - self.base_index.0) as usize).rev();
        let tail = slots.take_while(|slot| {
            total_bytes += u64::from(slot.record.length);
            total_bytes <= tail_bytes
        });
        LogIndex(end.0 - tail.count() as u64)
    }

    /// Returns the last index that is stored in `segment` or in an older one.
    pub(crate) fn find_last_index_through(&self, segment: FileId) -> LogIndex {
        let count = self.slots.partition_point(|slot| slot.record.location.file <= segment);
        LogIndex(self.base_index.0 + count as u64)
    }

    /// Lists the segments of the entries from `start`.
    pub(crate) fn list_runs_from(&self, mut start: LogIndex) -> impl Iterator<Item = Run> {
        std::iter::from_fn(move || {
            let segment = self.get_slot(start)?.record.location.file;
            let last_index = self.find_last_index_through(segment);
            let first_index = std::mem::replace(&mut start, last_index.next());
            Some(Run { segment, first_index, last_index })
        })
    }
}
