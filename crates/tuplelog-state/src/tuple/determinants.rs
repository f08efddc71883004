//! The determinant log of one process on one shard.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tuplelog_collections::{PagedMap, prefetch_address};
use tuplelog_protocol::call::{DeterminantPosition, LastCall};
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{CallHash, Sequence, TupleId};

use super::byte_count::ByteCount;
use super::match_block::MatchBlock;
use super::store::TupleStore;
use crate::PayloadChange;

/// Stands for "no match". Tuple ids start at 1.
const NO_TUPLE: TupleId = TupleId(0);
/// A shorter list of matches has a row for each.
const MIN_BLOCK_LENGTH: usize = 32;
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

/// One row per matched tuple, which it pins, and one per "no match". In a long list of matches, a row
/// after the first also has the block of the matches between the previous row and itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeterminantLog {
    rows: PagedMap<RowKey, Row>,
    determinant_count: u64,
    pinned_bytes: ByteCount,
    #[serde(with = "AddedIn::<6>")]
    blocks: BTreeMap<RowKey, MatchBlock>,
    #[serde(with = "AddedIn::<6>")]
    block_bytes: u64,
}

/// The size of the determinant logs of all processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DeterminantTotals {
    pub determinant_count: u64,
    /// The rows, and the matches in blocks.
    pub match_count: u64,
    /// The part of `match_count` that is in blocks, and the memory of those.
    #[serde(with = "AddedIn::<6>")]
    pub block_match_count: u64,
    #[serde(with = "AddedIn::<6>")]
    pub block_bytes: u64,
}

impl DeterminantTotals {
    pub fn estimate_memory_bytes(&self) -> u64 {
        (self.match_count - self.block_match_count) * ROW_BYTES + self.block_bytes
    }
}

impl DeterminantLog {
    pub fn determinant_count(&self) -> u64 {
        self.determinant_count
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        self.rows.len() as u64 * ROW_BYTES + self.block_bytes
    }

    pub fn pinned_bytes(&self) -> u64 {
        self.pinned_bytes.get_total()
    }

    /// Completes the byte count of a snapshot.
    pub fn restore_byte_count(&mut self, store: &TupleStore) {
        self.pinned_bytes = self.measure_pins(store);
    }

    fn measure_pins(&self, store: &TupleStore) -> ByteCount {
        let mut total = ByteCount::default();
        self.iter_pins().for_each(|tuple| total += store.get_length(tuple));
        total
    }

    /// Recomputes the part of this log in the totals, and adds that to `totals`.
    pub fn add_to_totals(&self, totals: &mut DeterminantTotals) {
        let block_match_count: u64 =
            self.blocks.values().map(|block| block.iter().count() as u64).sum();
        assert_eq!(
            self.block_bytes,
            self.blocks.values().map(MatchBlock::estimate_memory_bytes).sum::<u64>()
        );
        totals.determinant_count += self.determinant_count;
        totals.match_count += self.rows.len() as u64 + block_match_count;
        totals.block_match_count += block_match_count;
        totals.block_bytes += self.block_bytes;
    }

    /// Iterates over the tuples that the log pins, once for each pin.
    pub fn iter_pins(&self) -> impl Iterator<Item = TupleId> {
        let tuples = self.rows.iter().map(|(_, row)| row.tuple).filter(|tuple| *tuple != NO_TUPLE);
        tuples.chain(self.blocks.values().flat_map(MatchBlock::iter))
    }

    pub fn assert_counters(&self, store: &TupleStore) {
        let first_rows = self.rows.iter().filter(|(key, _)| key.offset == 0);
        assert_eq!(self.determinant_count, first_rows.count() as u64);
        assert_eq!(self.pinned_bytes, self.measure_pins(store));
    }

    /// Returns whether the log has a determinant of call `sequence` or of an earlier one.
    pub fn has_calls_through(&self, sequence: Sequence) -> bool {
        self.rows.get_first().is_some_and(|(key, _)| key.sequence <= sequence)
    }

    /// Starts to load the last row, and the position of the next.
    #[inline]
    pub fn prefetch_end(&self) {
        if let Some(last) = self.rows.get_last() {
            prefetch_address(std::ptr::from_ref(last).cast::<[(RowKey, Row); 2]>());
        }
    }

    /// Iterates over the tuples in the rows of the calls up to `sequence`, without those in blocks.
    pub fn iter_row_tuples(&self, sequence: Sequence) -> impl Iterator<Item = TupleId> {
        let rows = self.rows.iter().take_while(move |(key, _)| key.sequence <= sequence);
        rows.map(|(_, row)| row.tuple)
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
        let rows = self.rows.iter_from(RowKey::new(position, offset));
        let rows =
            rows.take_while(move |(key, row)| key.position() == position && row.tuple != NO_TUPLE);
        rows.flat_map(move |(key, row)| {
            let earlier = self.blocks.get(key).into_iter().flat_map(move |block| {
                let skipped_count =
                    block.iter().count().saturating_sub((key.offset - offset) as usize);
                block.iter().skip(skipped_count)
            });
            earlier.chain([row.tuple])
        })
    }

    /// Records `matches` as the outcome of operation `index` of `call`, and pins them. A block and its row
    /// have at most `block_length` matches.
    pub fn record(
        &mut self,
        call: LastCall,
        index: u32,
        (matches, block_length): (&[TupleId], usize),
        store: &mut TupleStore,
        totals: &mut DeterminantTotals,
    ) {
        let LastCall { sequence, call_hash } = call;
        self.pinned_bytes += store.pin_all(matches);
        let tuples = if matches.is_empty() { &[NO_TUPLE] } else { matches };
        let block_length =
            if tuples.len() > MIN_BLOCK_LENGTH.min(block_length) { block_length } else { 1 };
        let mut end = 0;
        for group in [&tuples[..1]].into_iter().chain(tuples[1..].chunks(block_length)) {
            end += group.len() as u32;
            let (&tuple, earlier) = group.split_last().expect("no group is empty");
            let key = RowKey { sequence, index, offset: end - 1 };
            self.rows.insert(key, Row { call_hash, tuple });
            if !earlier.is_empty() {
                let block = MatchBlock::new(earlier);
                self.block_bytes += block.estimate_memory_bytes();
                totals.block_bytes += block.estimate_memory_bytes();
                totals.block_match_count += earlier.len() as u64;
                self.blocks.insert(key, block);
            }
        }
        self.determinant_count += 1;
        totals.determinant_count += 1;
        totals.match_count += tuples.len() as u64;
    }

    /// Drops `budget` matches, or up to a block more, of the calls up to `sequence`, and unpins their tuples. Returns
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
            totals.match_count -= 1;
            if let Some(block) = self.blocks.remove(&key) {
                self.block_bytes -= block.estimate_memory_bytes();
                totals.block_bytes -= block.estimate_memory_bytes();
                for tuple in block.iter() {
                    budget = budget.saturating_sub(1);
                    totals.match_count -= 1;
                    totals.block_match_count -= 1;
                    self.pinned_bytes -= store.unpin(tuple, payload_changes);
                }
            }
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
