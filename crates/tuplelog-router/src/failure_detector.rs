//! Which servers a router avoids, and which it reports as unreachable.
//!
//! One timeout makes a server suspected. A report moves leaders, so it also needs failed
//! connections: an overloaded server answers late, but its kernel still acknowledges packets.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::ids::StoreId;

use crate::config::RouterConfig;

/// The failures of a server since its last message.
#[derive(Debug)]
struct Failures {
    suspected_until: Instant,
    count: u32,
    counted_at: Instant,
    /// When to try the server again. Present once it has been reported.
    probe_at: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct FailureDetector {
    servers: BTreeMap<StoreId, Failures>,
    /// When to signal isolation next, unless some server sends a message first.
    isolation_at: Option<Instant>,
    /// Whether a connection has failed since the last message of any server.
    has_disconnected: bool,
}

impl FailureDetector {
    pub fn is_suspected(&self, now: Instant, store: StoreId) -> bool {
        self.servers.get(&store).is_some_and(|failures| now < failures.suspected_until)
    }

    pub fn record_message(&mut self, store: StoreId) {
        self.servers.remove(&store);
        (self.isolation_at, self.has_disconnected) = (None, false);
    }

    /// Suspects `store`. That counts as a failure only if it is the first.
    pub fn suspect_server(&mut self, config: &RouterConfig, now: Instant, store: StoreId) {
        self.isolation_at.get_or_insert(now + config.isolation_timeout);
        let first = Failures { suspected_until: now, count: 1, counted_at: now, probe_at: None };
        self.servers.entry(store).or_insert(first).suspected_until =
            now + config.suspicion_duration;
    }

    /// Counts a failed connection to the suspected `store`, and returns whether to report it.
    pub fn count_disconnect(
        &mut self,
        config: &RouterConfig,
        now: Instant,
        store: StoreId,
    ) -> bool {
        self.has_disconnected = true;
        let Some(failures) = self.servers.get_mut(&store) else { return false };
        if now - failures.counted_at < config.min_failure_interval {
            return false;
        }
        (failures.count, failures.counted_at) = (failures.count.saturating_add(1), now);
        let is_outage = config.outage_failure_count.is_some_and(|limit| failures.count >= limit);
        failures.probe_at = is_outage.then(|| now + config.outage_probe_interval);
        is_outage
    }

    /// Stops probing a server that is down for everyone.
    pub fn cancel_probes(&mut self, store: StoreId) {
        if let Some(failures) = self.servers.get_mut(&store) {
            (failures.count, failures.probe_at) = (0, None);
        }
    }

    /// Returns a reported server to try now. Its leaders have left, so no request would show whether
    /// the outage lasts.
    pub fn poll_probe(&mut self, config: &RouterConfig, now: Instant) -> Option<StoreId> {
        let mut servers = self.servers.iter_mut();
        let (&store, failures) =
            servers.find(|(_, failures)| failures.probe_at.is_some_and(|time| time <= now))?;
        failures.probe_at = Some(now + config.outage_probe_interval);
        Some(store)
    }

    /// Returns whether to signal now that no server is reachable.
    pub fn poll_isolation(&mut self, config: &RouterConfig, now: Instant) -> bool {
        let is_due = self.has_disconnected && self.isolation_at.is_some_and(|time| time <= now);
        if is_due {
            self.isolation_at = Some(now + config.min_failure_interval / 2);
        }
        is_due
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.servers.values().filter_map(|failures| failures.probe_at).min()
    }
}
