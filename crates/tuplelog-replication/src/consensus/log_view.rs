//! The log of one replica as raft-rs sees it.

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::entry::is_membership;

/// The indexes and terms of a log, without its data.
///
/// raft-rs asks for entries synchronously, and panics if committed ones are not in memory. So it
/// gets real entries only while the leader is sending them, and the replica applies entries
/// straight from the store.
pub(super) struct LogView {
    initial_state: RaftState,
    /// The index before the first entry.
    truncated_index: u64,
    last_index: u64,
    /// The first index and the term of each run of equal terms, from `truncated_index` on.
    term_runs: Vec<(u64, u64)>,
    /// No entry above this index changes the membership.
    membership_index_bound: u64,
    sendable_entries: Vec<Entry>,
}

impl LogView {
    /// `get_term` must answer for `truncated_index..=last_index`.
    pub fn new(
        initial_state: RaftState,
        truncated_index: u64,
        last_index: u64,
        get_term: impl Fn(u64) -> u64,
    ) -> Self {
        let mut term_runs: Vec<_> =
            (truncated_index..=last_index).map(|index| (index, get_term(index))).collect();
        term_runs.dedup_by_key(|(_, term)| *term);
        term_runs.shrink_to_fit();
        Self {
            initial_state,
            truncated_index,
            last_index,
            term_runs,
            membership_index_bound: last_index,
            sendable_entries: Vec::new(),
        }
    }

    /// Replaces the entries from `entry.index` on with `entry`.
    pub fn append_entry(&mut self, entry: &Entry) {
        let indexes = self.truncated_index + 1..=self.last_index + 1;
        assert!(indexes.contains(&entry.index), "entry {} is outside {indexes:?}", entry.index);
        while self.term_runs.pop_if(|(start, _)| *start >= entry.index).is_some() {}
        let previous_term = self.term_runs.last().map(|&(_, term)| term);
        assert!(previous_term <= Some(entry.term), "the term decreases at entry {}", entry.index);
        if previous_term != Some(entry.term) {
            self.term_runs.push((entry.index, entry.term));
        }
        if is_membership(&entry.data) {
            self.membership_index_bound = self.membership_index_bound.max(entry.index);
        }
        self.last_index = entry.index;
    }

    /// Returns false only if no entry above `index` changes the membership.
    pub fn may_change_membership_after(&self, index: u64) -> bool {
        index < self.membership_index_bound
    }

    /// Forgets the entries up to `index`.
    pub fn truncate_through(&mut self, index: u64) {
        assert!(index <= self.last_index, "the log ends at {}, before {index}", self.last_index);
        self.truncated_index = self.truncated_index.max(index);
        self.term_runs.drain(..self.find_run(self.truncated_index));
    }

    /// Makes the consecutive `entries` available for sending, instead of the previous ones.
    pub fn set_sendable_entries(&mut self, entries: Vec<Entry>) {
        self.sendable_entries = entries;
    }

    fn find_run(&self, index: u64) -> usize {
        self.term_runs.partition_point(|(start, _)| *start <= index) - 1
    }
}

/// Builds a raft-rs entry. Its type follows from its data, so neither the log nor the wire has one.
pub(super) fn build_entry(index: u64, term: u64, data: Bytes) -> Entry {
    let entry_type =
        if is_membership(&data) { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
    Entry { entry_type, index, term, data, ..Default::default() }
}

impl raft::Storage for LogView {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if !context.can_async() {
            // raft-rs wants to know only where the committed entries end, and whether one of them
            // changes the membership, in which case it does not campaign until they are applied.
            let mut summary = Entry { index: high - 1, ..Default::default() };
            if self.may_change_membership_after(low - 1) {
                summary.entry_type = EntryType::EntryConfChangeV2;
            }
            return Ok(vec![summary]);
        }
        if self.sendable_entries.first().is_none_or(|entry| entry.index != low) {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok(self.sendable_entries.iter().take_while(|entry| entry.index < high).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.truncated_index {
            Err(StorageError::Compacted.into())
        } else if index > self.last_index {
            Err(StorageError::Unavailable.into())
        } else {
            Ok(self.term_runs[self.find_run(index)].1)
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.truncated_index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    /// Snapshots travel outside raft-rs, which would acknowledge one before its payloads are synced.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
