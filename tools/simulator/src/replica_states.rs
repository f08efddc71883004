//! Checks that the replicas of a shard have equal states at equal log indexes, whether they applied
//! the log, installed a snapshot or recovered from their disks.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::{LogIndex, ShardId};
use tuplelog_server::engine::Engine;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Violation, ensure};

/// The hash of every state that has been sampled.
#[derive(Default)]
pub(crate) struct ReplicaStates {
    hashes: BTreeMap<(ShardId, LogIndex), u64>,
}

impl ReplicaStates {
    /// Checks the invariants of the replicas of `engine` that have moved past `checked_indexes`, and
    /// compares their states with earlier samples. Returns the number of comparisons.
    pub fn check_engine(
        &mut self,
        engine: &dyn Engine,
        checked_indexes: &mut BTreeMap<ShardId, LogIndex>,
    ) -> Result<usize, Violation> {
        let mut comparison_count = 0;
        for (shard, index) in engine.list_applied_indexes() {
            if checked_indexes.insert(shard, index) == Some(index) {
                continue;
            }
            let hash = xxh3_64(&engine.audit_state(shard));
            if let Some(other) = self.hashes.insert((shard, index), hash) {
                ensure!(other == hash, "two replicas of {shard} differ at index {index}");
                comparison_count += 1;
            }
        }
        Ok(comparison_count)
    }
}
