//! Counts the bytes that a follower has been sent and has not acknowledged.

use std::collections::VecDeque;

use tuplelog_protocol::ids::ShardId;
use tuplelog_storage::LogStore;

use crate::consensus::Progress;

/// The log cannot give that sum, because it drops entries that are still in the queue of a connection.
#[derive(Default)]
pub(crate) struct AppendWindow {
    /// The last index and the length of each run of sent entries.
    runs: VecDeque<(u64, u64)>,
    total_bytes: u64,
}

impl AppendWindow {
    /// Adds the entries that were sent since the last call, and returns the unacknowledged bytes.
    pub fn update_total(&mut self, store: &LogStore, shard: ShardId, progress: Progress) -> u64 {
        // A rejection or a lost connection has moved the next index back.
        if self.runs.back().is_some_and(|(index, _)| *index >= progress.next_index) {
            *self = Self::default();
        }
        while let Some((_, length)) =
            self.runs.pop_front_if(|(index, _)| *index <= progress.matched_index)
        {
            self.total_bytes -= length;
        }
        if progress.is_probing {
            return 0;
        }
        let counted_index = self.runs.back().map_or(progress.matched_index, |(index, _)| *index);
        let sent_index = progress.next_index - 1;
        if sent_index > counted_index {
            let length = store.sum_entry_bytes(shard, counted_index + 1..=sent_index, u64::MAX);
            self.runs.push_back((sent_index, length));
            self.total_bytes += length;
        }
        self.total_bytes
    }
}
