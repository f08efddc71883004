//! Limits how often the failed replicas of one shard are replaced.
//!
//! A bug that stops every new replica of a shard would otherwise have it copied without end.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::ids::{ReplicaId, ShardId};

use super::clock::Uptime;
use super::penalty::{Penalty, PenaltyConfig};

/// The time between two replacements.
const INTERVAL: PenaltyConfig =
    PenaltyConfig { min_duration: Duration::from_secs(1), max_duration: Duration::from_hours(1) };

#[derive(Default)]
pub(super) struct ReplacementLimiter {
    /// The last replica of each shard that was admitted.
    shards: BTreeMap<ShardId, (Option<ReplicaId>, Penalty)>,
}

impl ReplacementLimiter {
    /// Returns whether the failed `replica` may be replaced now.
    pub fn admit_replacement(&mut self, shard: ShardId, replica: ReplicaId, now: Uptime) -> bool {
        let (admitted_replica, penalty) = self.shards.entry(shard).or_default();
        if *admitted_replica != Some(replica) && !penalty.is_active(now) {
            tracing::warn!(%shard, %replica, "a replica has failed; replacing it");
            *admitted_replica = Some(replica);
            penalty.record_fault(&INTERVAL, now);
        }
        *admitted_replica == Some(replica)
    }
}
