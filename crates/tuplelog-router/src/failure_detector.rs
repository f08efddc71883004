//! Which servers a router avoids when another one will do, and whether it reaches any.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Instant;

use tuplelog_protocol::ids::StoreId;

use crate::config::RouterConfig;

#[derive(Debug, Default)]
pub(crate) struct FailureDetector {
    /// From the first failure of each server since its last message, to the end of its suspicion.
    suspicions: BTreeMap<StoreId, Range<Instant>>,
    /// The servers that have completed no request as a leader since they failed.
    failed_stores: BTreeSet<StoreId>,
    /// Until when each server that delivered far slower than another gets no fetch that another can serve.
    slow_stores: BTreeMap<StoreId, Instant>,
    /// The first failure since the last message of any server.
    first_failure_at: Option<Instant>,
}

impl FailureDetector {
    pub fn is_suspected(&self, now: Instant, store: StoreId) -> bool {
        self.suspicions.get(&store).is_some_and(|period| now < period.end)
    }

    /// Returns whether `store` has kept failing for `suspicion_duration`.
    pub fn is_unreachable(&self, config: &RouterConfig, now: Instant, store: StoreId) -> bool {
        (self.suspicions.get(&store)).is_some_and(|period| {
            (period.start + config.suspicion_duration..period.end).contains(&now)
        })
    }

    pub fn is_slow(&self, now: Instant, store: StoreId) -> bool {
        self.slow_stores.get(&store).is_some_and(|&end| now < end)
    }

    pub fn mark_slow(&mut self, config: &RouterConfig, now: Instant, store: StoreId) {
        self.slow_stores.insert(store, now + config.suspicion_duration);
    }

    pub fn has_unresolved_failure(&self, store: StoreId) -> bool {
        self.failed_stores.contains(&store)
    }

    /// A server that is dead or blamed leads no shard, so one that does has recovered. Any other
    /// message may also come from a server that loses most of its packets.
    pub fn record_leader_reply(&mut self, store: StoreId) {
        self.failed_stores.remove(&store);
    }

    pub fn record_message(&mut self, store: StoreId) {
        self.suspicions.remove(&store);
        self.first_failure_at = None;
    }

    pub fn suspect_server(&mut self, config: &RouterConfig, now: Instant, store: StoreId) {
        self.first_failure_at.get_or_insert(now);
        self.failed_stores.insert(store);
        self.suspicions.entry(store).or_insert(now..now).end = now + config.suspicion_duration;
    }

    /// Returns whether no server has answered for a probe window since one failed.
    pub fn is_isolated(&self, config: &RouterConfig, now: Instant) -> bool {
        self.first_failure_at.is_some_and(|time| now - time >= config.probes.window)
    }
}
