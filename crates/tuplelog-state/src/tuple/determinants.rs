//! The determinant log of one process on one shard.

use serde::{Deserialize, Serialize};
use tuplelog_collections::PagedMap;
use tuplelog_protocol::call::{DeterminantPosition, LastCall};
use tuplelog_protocol::ids::{CallHash, Sequence, TupleId};

use super::store::TupleStore;
use crate::PayloadChange;

/// Stands for "no match". Tuple ids start at 1.
const NO_TUPLE: TupleId = TupleId(0);
const ROW_BYTES: u64 = size_of::<(RowKey, Row)>() as u64 * 3 / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct RowKey {
    sequence: Sequence,
    index: u32,
    /// The offset of the tuple among the matches of the determinant.
    offset: u32,
}

impl RowKey {
    fn new(DeterminantPosition { sequence, index }: DeterminantPosition, offset: u32) -> Self {
        Self { sequence, index, offset }
    }

    fn position(self) -> DeterminantPosition {
        DeterminantPosition { sequence: self.sequence, index: self.index }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Row {
    call_hash: CallHash,
    tuple: TupleId,
}

/// What the last row of a determinant says.
pub(super) struct DeterminantSummary {
    pub call_hash: CallHash,
    pub match_count: u64,
    /// Meaningless if `match_count` is 0.
    pub last_match: TupleId,
}

/// One row per matched tuple, which it pins, and one per "no match".
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeterminantLog {
    rows: PagedMap<RowKey, Row>,
    determinant_count: u64,
    pinned_bytes: u64,
}

/// The size of the determinant logs of all processes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeterminantTotals {
    pub determinant_count: u64,
    pub row_count: u64,
}

impl DeterminantTotals {
    pub fn estimate_memory_bytes(&self) -> u64 {
        self.row_count * ROW_BYTES
    }
}

impl DeterminantLog {
    pub fn determinant_count(&self) -> u64 {
        self.determinant_count
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        self.rows.len() as u64 * ROW_BYTES
    }

    pub fn pinned_bytes(&self) -> u64 {
        self.pinned_bytes
    }

    pub fn row_count(&self) -> u64 {
        self.rows.len() as u64
    }

    /// Iterates over the tuples that the log pins, once for each pin.
    pub fn iter_pins(&self) -> impl Iterator<Item = TupleId> {
        self.rows.iter().map(|(_, row)| row.tuple).filter(|tuple| *tuple != NO_TUPLE)
    }

    pub fn assert_counters(&self, store: &TupleStore) {
        let first_rows = self.rows.iter().filter(|(key, _)| key.offset == 0);
        assert_eq!(self.determinant_count, first_rows.count() as u64);
        let pinned_bytes: u64 = self.iter_pins().map(|tuple| store.get_length(tuple)).sum();
        assert_eq!(self.pinned_bytes, pinned_bytes);
    }

    /// Returns whether the log has a determinant of call `sequence` or of an earlier one.
    pub fn has_calls_through(&self, sequence: Sequence) -> bool {
        self.rows.get_first().is_some_and(|(key, _)| key.sequence <= sequence)
    }

    /// Describes the determinant at `position`.
    pub fn get(&self, position: DeterminantPosition) -> Option<DeterminantSummary> {
        let (key, row) = self.rows.get_floor(RowKey::new(position, u32::MAX))?;
        let match_count = if row.tuple == NO_TUPLE { 0 } else { u64::from(key.offset) + 1 };
        let summary =
            DeterminantSummary { call_hash: row.call_hash, match_count, last_match: row.tuple };
        (key.position() == position).then_some(summary)
    }

    /// Iterates over the positions of the determinants from `start` on.
    pub fn iter_positions(
        &self,
        start: DeterminantPosition,
    ) -> impl Iterator<Item = DeterminantPosition> {
        let find_from = |key| self.rows.iter_from(key).next().map(|(key, _)| key.position());
        std::iter::successors(find_from(RowKey::new(start, 0)), move |&position| {
            find_from(RowKey::new(position, u32::MAX))
        })
    }

    /// Iterates over the matches of the determinant at `position`, from `offset` on.
    pub fn iter_matches(
        &self,
        position: DeterminantPosition,
        offset: u32,
    ) -> impl Iterator<Item = TupleId> {
        self.rows.iter_from(RowKey::new(position, offset)).map_while(move |(key, row)| {
            (key.position() == position && row.tuple != NO_TUPLE).then_some(row.tuple)
        })
    }

    /// Records `matches` as the outcome of operation `index` of `call`, and pins them.
    pub fn record(
        &mut self,
        call: LastCall,
        index: u32,
        matches: &[TupleId],
        store: &mut TupleStore,
        totals: &mut DeterminantTotals,
    ) {
        let LastCall { sequence, call_hash } = call;
        self.pinned_bytes += store.pin_all(matches);
        let tuples = if matches.is_empty() { &[NO_TUPLE] } else { matches };
        for (&tuple, offset) in tuples.iter().zip(0..) {
            self.rows.insert(RowKey { sequence, index, offset }, Row { call_hash, tuple });
        }
        self.determinant_count += 1;
        totals.determinant_count += 1;
        totals.row_count += tuples.len() as u64;
    }

    /// Drops at most `budget` rows of the calls up to `sequence`, and unpins their tuples. Returns
    /// the rest of the budget.
    pub fn trim(
        &mut self,
        sequence: Sequence,
        mut budget: usize,
        store: &mut TupleStore,
        totals: &mut DeterminantTotals,
        payload_changes: &mut Vec<PayloadChange>,
    ) -> usize {
        while budget > 0
            && let Some((key, row)) = self.rows.pop_first_if(|key| key.sequence <= sequence)
        {
            budget -= 1;
            totals.row_count -= 1;
            if key.offset == 0 {
                self.determinant_count -= 1;
                totals.determinant_count -= 1;
            }
            if row.tuple != NO_TUPLE {
                self.pinned_bytes -= store.unpin(row.tuple, payload_changes);
            }
        }
        budget
    }
}
