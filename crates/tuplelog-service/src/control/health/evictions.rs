//! Starts and ends evictions, with hysteresis.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::health::{Eviction, EvictionCause};
use tuplelog_protocol::ids::StoreId;

use super::HealthConfig;
use crate::control::clock::Uptime;

#[derive(Default)]
pub struct Evictions {
    /// Since when each server that is not evicted has had a fault.
    fault_starts: BTreeMap<StoreId, Uptime>,
    /// Each eviction, and when its fault was last observed.
    active: BTreeMap<StoreId, (Eviction, Uptime)>,
    /// The hold time and the end of the last eviction of each server.
    ended: BTreeMap<StoreId, (Duration, Uptime)>,
}

/// Returns the largest minority of `server_count` servers. No more are evicted at a time.
pub fn get_eviction_limit(server_count: usize) -> usize {
    server_count.saturating_sub(1) / 2
}

impl Evictions {
    pub fn get_eviction(&self, store: StoreId) -> Option<Eviction> {
        self.active.get(&store).map(|(eviction, _)| *eviction)
    }

    /// Continues an eviction that an earlier control leader started.
    pub fn adopt_eviction(&mut self, store: StoreId, eviction: Eviction, now: Uptime) {
        self.active.insert(store, (eviction, now));
    }

    /// Ends the evictions for which `is_void` holds, without their hold time.
    pub fn cancel_evictions(&mut self, is_void: impl Fn(StoreId, EvictionCause) -> bool) {
        self.active.retain(|&store, (eviction, _)| !is_void(store, eviction.cause));
    }

    /// `faults` are the faults that the `server_count` running servers have now, the worst first.
    pub fn apply_faults(
        &mut self,
        config: &HealthConfig,
        faults: &[(StoreId, EvictionCause)],
        server_count: usize,
        now: Uptime,
    ) {
        let old_starts = std::mem::take(&mut self.fault_starts);
        for &(store, cause) in faults {
            if let Some((eviction, observed_at)) = self.active.get_mut(&store) {
                (eviction.cause, *observed_at) = (cause, now);
                continue;
            }
            let start = old_starts.get(&store).copied().unwrap_or(now);
            // Observers report a server as unreachable only after seconds of failures. A server
            // that is full for moments at a time still throttles all its shards.
            let is_confirmed =
                cause != EvictionCause::Slow || now - start >= config.confirmation_time;
            if is_confirmed && self.active.len() < get_eviction_limit(server_count) {
                self.start_eviction(config, store, cause, now);
            } else {
                self.fault_starts.insert(store, start);
            }
        }
        self.end_expired_evictions(config, now);
    }

    fn start_eviction(
        &mut self,
        config: &HealthConfig,
        store: StoreId,
        cause: EvictionCause,
        now: Uptime,
    ) {
        let hold_time = (self.ended.remove(&store))
            .map_or(config.min_hold_time, |(last, _)| (2 * last).min(config.max_hold_time));
        tracing::warn!(%store, ?cause, ?hold_time, "evicting the leaders of a server");
        self.active.insert(store, (Eviction { cause, hold_time }, now));
    }

    fn end_expired_evictions(&mut self, config: &HealthConfig, now: Uptime) {
        let expired = (self.active)
            .extract_if(.., |_, (eviction, observed_at)| now - *observed_at >= eviction.hold_time);
        for (store, (eviction, _)) in expired {
            tracing::info!(%store, "the eviction of a server ends");
            self.ended.insert(store, (eviction.hold_time, now));
        }
        self.ended.retain(|_, (_, end)| now - *end < config.max_hold_time);
    }
}
