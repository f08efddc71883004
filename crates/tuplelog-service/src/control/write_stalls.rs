//! The servers that send heartbeats while their disks make no durable progress.
//!
//! Their replicas acknowledge nothing, so a stall counts as silence of the same duration.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::ids::StoreId;

use super::clock::Uptime;

/// A loaded disk can take seconds for one sync. This is also when a server whose reads hang goes silent.
const MIN_STALL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct WriteStalls {
    /// The stall in the last heartbeat of each server that has one.
    stalls: BTreeMap<StoreId, Duration>,
    /// When most servers last had one, as on a shared file system that hangs.
    shared_at: Uptime,
}

impl WriteStalls {
    pub fn record_heartbeat(
        &mut self,
        store: StoreId,
        stall: Duration,
        server_count: usize,
        now: Uptime,
    ) {
        if stall < MIN_STALL {
            self.stalls.remove(&store);
        } else if self.stalls.insert(store, stall).is_none() {
            tracing::warn!(%store, ?stall, "a server completes no write");
        }
        if 2 * self.stalls.len() > server_count {
            self.shared_at = now;
        }
    }

    /// Forgets each store that `is_up` rejects. Its last heartbeat says nothing about the present.
    pub fn retain_stores(&mut self, is_up: impl Fn(StoreId) -> bool) {
        self.stalls.retain(|store, _| is_up(*store));
    }

    pub fn get_stall(&self, store: StoreId) -> Option<Duration> {
        self.stalls.get(&store).copied()
    }

    /// Returns the part of the stall of `store` that most servers have not shared.
    pub fn measure_own_stall(&self, store: StoreId, now: Uptime) -> Option<Duration> {
        Some(self.get_stall(store)?.min(now - self.shared_at))
    }
}
