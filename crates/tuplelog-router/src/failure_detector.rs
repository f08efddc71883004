//! Which servers a router avoids when another one will do, and whether it reaches any.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::ids::StoreId;

use crate::config::RouterConfig;

#[derive(Debug, Default)]
pub(crate) struct FailureDetector {
    suspected_until: BTreeMap<StoreId, Instant>,
    /// The first failure since the last message of any server.
    first_failure_at: Option<Instant>,
}

impl FailureDetector {
    pub fn is_suspected(&self, now: Instant, store: StoreId) -> bool {
        self.suspected_until.get(&store).is_some_and(|end| now < *end)
    }

    /// Returns whether `store` has sent nothing since it failed, however long ago that was.
    pub fn is_silent_since_failure(&self, store: StoreId) -> bool {
        self.suspected_until.contains_key(&store)
    }

    pub fn record_message(&mut self, store: StoreId) {
        self.suspected_until.remove(&store);
        self.first_failure_at = None;
    }

    pub fn suspect_server(&mut self, config: &RouterConfig, now: Instant, store: StoreId) {
        self.first_failure_at.get_or_insert(now);
        self.suspected_until.insert(store, now + config.suspicion_duration);
    }

    /// Returns whether no server has answered for a probe window since one failed.
    pub fn is_isolated(&self, config: &RouterConfig, now: Instant) -> bool {
        self.first_failure_at.is_some_and(|time| now - time >= config.probes.window)
    }
}
