//! Limits how often the failed replicas of one shard are replaced.
//!
//! A bug that stops every new replica of a shard would otherwise have it copied without end.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::ids::{ReplicaId, ShardId};

use super::clock::Uptime;

/// The interval after the first replacement. It doubles with each further one.
const FIRST_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Default)]
pub(super) struct ReplacementLimiter {
    shards: BTreeMap<ShardId, Replacements>,
}

struct Replacements {
    /// The last replica that was admitted, and when.
    replica: ReplicaId,
    admitted_at: Uptime,
    interval: Duration,
}

impl ReplacementLimiter {
    /// Returns whether the failed `replica` may be replaced now.
    pub fn admit_replacement(&mut self, shard: ShardId, replica: ReplicaId, now: Uptime) -> bool {
        let interval = match self.shards.get(&shard) {
            Some(last) if last.replica == replica => return true,
            Some(last) if now < last.admitted_at + last.interval => return false,
            Some(last) if now < last.admitted_at + last.interval + MAX_INTERVAL => {
                MAX_INTERVAL.min(2 * last.interval)
            }
            _ => FIRST_INTERVAL,
        };
        tracing::warn!(%shard, %replica, "a replica has failed; replacing it");
        self.shards.insert(shard, Replacements { replica, admitted_at: now, interval });
        true
    }
}
