//! Keeps a leader from appending faster than a healthy follower can follow.
//!
//! A majority commits without the slowest follower. Under bulk writes that one would fall behind the
//! log of its leader, and the shard would have one copy fewer for as long as they last.

use tuplelog_protocol::ids::ShardId;
use tuplelog_storage::LogStore;

use crate::config::count_ticks;
use crate::consensus::Progress;

/// A follower that has acknowledged nothing for this long is not waited for. One chunk can take
/// seconds on a link that many shards share.
const PROGRESS_TIMEOUT_TICKS: u64 = count_ticks(5_000);
/// The same for a follower that is known to have received an entry, and so waits for its disk.
const WRITE_TIMEOUT_TICKS: u64 = count_ticks(500);

/// What a leader may still append on account of one follower.
#[derive(Default)]
pub(crate) struct LagLimit {
    /// An entry may be appended while this is positive.
    allowance_bytes: i64,
    matched_index: u64,
    /// When the follower last acknowledged an entry, or lacked none.
    progress_tick: Option<u64>,
    /// Since when the follower has had the entry after `matched_index`, if that is known.
    write_tick: Option<u64>,
}

impl LagLimit {
    /// Notes that the follower has the log of `shard` through `progress.matched_index`.
    ///
    /// Within `window_bytes` of the end of the log it limits nothing. Further behind, as after a
    /// pause, it allows three quarters of what it acknowledges, so it catches up while writes go on.
    pub fn update_allowance(
        &mut self,
        store: &LogStore,
        shard: ShardId,
        progress: Progress,
        window_bytes: u64,
        tick: u64,
    ) {
        let matched_index = progress.matched_index;
        let earlier_index = std::mem::replace(&mut self.matched_index, matched_index);
        let last_index = store.get_last_index(shard).0;
        if matched_index > earlier_index || matched_index >= last_index {
            self.restart_timeout(tick);
        }
        if progress.commit_index > matched_index {
            self.write_tick.get_or_insert(tick);
        }
        let sum_bytes = |range| store.sum_entry_bytes(shard, range, window_bytes) as i64;
        let window_bytes = window_bytes as i64;
        self.allowance_bytes = match window_bytes - sum_bytes(matched_index + 1..=last_index) {
            0 => {
                let acknowledged_bytes = sum_bytes(earlier_index + 1..=matched_index);
                window_bytes.min(self.allowance_bytes + acknowledged_bytes * 3 / 4)
            }
            available_bytes => available_bytes,
        };
        if self.progress_tick.is_none_or(|last| tick - last >= PROGRESS_TIMEOUT_TICKS)
            || self.write_tick.is_some_and(|start| tick - start >= WRITE_TIMEOUT_TICKS)
        {
            self.lift_limit();
        }
    }

    /// Waits for the follower as if it had acknowledged an entry at `tick`.
    pub fn restart_timeout(&mut self, tick: u64) {
        (self.progress_tick, self.write_tick) = (Some(tick), None);
    }

    /// Allows any entry until the next update.
    pub fn lift_limit(&mut self) {
        self.progress_tick = None;
        self.allowance_bytes = 0;
    }

    pub fn is_active(&self) -> bool {
        self.progress_tick.is_some()
    }

    pub fn allows_entry(&self) -> bool {
        !self.is_active() || self.allowance_bytes > 0
    }

    pub fn record_entry(&mut self, length: usize) {
        self.allowance_bytes -= length as i64;
    }
}
