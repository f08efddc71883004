//! Tells a busy connection from a broken one. While bytes move, or the server announces back-pressure,
//! nothing is sent again: a repetition would wait behind its first copy. The exception is a fetch whose
//! server is far slower than the link of the client.

use std::collections::BTreeSet;
use std::time::Instant;

use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{Channel, RequestId};

use super::Router;

impl Router {
    pub(super) fn record_transfer_progress(&mut self, now: Instant, store: StoreId) {
        self.detector.record_message(store);
        self.links.restart_probe(now, store);
        self.progress_times.insert(store, now);
    }

    /// A slow server still sends the replies that it has queued, and a new fetch would wait behind them.
    pub(super) fn record_download_progress(&mut self, now: Instant, store: StoreId) {
        self.record_transfer_progress(now, store);
        if self.detector.is_slow(now, store) {
            self.detector.mark_slow(&self.config, now, store);
        }
    }

    pub(super) fn record_payloads(
        &mut self,
        now: Instant,
        store: StoreId,
        id: RequestId,
        payloads: &[Option<Payload>],
    ) {
        self.record_download_progress(now, store);
        let length = payloads.iter().flatten().map(|payload| payload.0.len()).sum();
        self.delivery_rates.record_payloads(store, length);
        if let Some(fetch) = self.pending.get(&id.0).filter(|fetch| fetch.is_sent_to(store)) {
            self.delivery_rates.record_sample(now, store, fetch.sent_at, fetch.delivered_bytes);
        }
    }

    /// Moves the fetches of each server that is far slower than another, which has delivered all of its
    /// own meanwhile. That one shows what the link of the client allows: if the link is full, all are slow.
    pub(super) fn abandon_slow_replicas(&mut self, now: Instant) {
        let mut all_fetches = self.pending.values().filter(|request| request.is_fetch());
        let fetches = all_fetches.clone().filter_map(|fetch| Some((fetch.get_receiver()?, fetch)));
        let mut overdue = (fetches.clone())
            .filter(|(_, fetch)| now - fetch.sent_at >= self.config.slow_replica_delay)
            .peekable();
        // While a refused fetch backs off, a server without fetches may be overloaded instead of idle.
        if overdue.peek().is_none() || all_fetches.any(|fetch| fetch.target.is_none()) {
            return;
        }
        let busy_stores = BTreeSet::from_iter(fetches.map(|(store, _)| store));
        let rates = &self.delivery_rates;
        let Some(sample) = rates.find_latest_sample(|store| !busy_stores.contains(&store)) else {
            return;
        };
        let slow_stores = BTreeSet::from_iter(overdue.filter_map(|(store, fetch)| {
            let rate = rates.estimate_max_rate(now, store, fetch.sent_at, fetch.delivered_bytes);
            let is_slow = self.config.slow_replica_ratio * rate < sample.bytes_per_second;
            (is_slow && sample.ended_at >= fetch.sent_at).then_some(store)
        }));
        for store in slow_stores {
            self.detector.mark_slow(&self.config, now, store);
            let is_faster = |&replica: &StoreId| {
                !self.detector.is_slow(now, replica) && !self.detector.is_suspected(now, replica)
            };
            for fetch in self.pending.values_mut().filter(|request| request.is_fetch()) {
                let route = fetch.get_shard().and_then(|shard| self.routes.get(shard));
                if fetch.is_sent_to(store)
                    && route.is_some_and(|route| route.replicas.iter().any(is_faster))
                {
                    (fetch.target, fetch.send_at) = (None, now);
                }
            }
        }
    }

    /// Restarts the timeouts at each server with recent progress. A renewal of a lease must not wait
    /// behind data, so it still goes to another server.
    pub(super) fn extend_transfer_timeouts(&mut self) {
        for (store, time) in std::mem::take(&mut self.progress_times) {
            self.queries.restart_query_timeout(store, time);
            (self.pending.values_mut())
                .filter(|request| request.is_sent_to(store) && request.sent_at <= time)
                .filter(|request| request.relay.is_none() && !request.is_renewal())
                .for_each(|request| request.record_progress(&self.config, time));
        }
        if let Some(time) = self.download_progress_at.take() {
            (self.pending.values_mut())
                .filter(|request| request.target.is_some() && request.sent_at <= time)
                .filter(|request| request.relay.is_none())
                .for_each(|request| request.record_busy_link(&self.config, time));
        }
    }

    /// Only the requests for a leader keep waiting. Any other can be answered by a server with capacity.
    pub(super) fn record_back_pressure(&mut self, now: Instant, store: StoreId, channel: Channel) {
        self.detector.record_message(store);
        self.links.restart_probe(now, store);
        self.excuse_stall(now);
        (self.pending.values_mut())
            .filter(|request| request.is_sent_to(store) && request.get_channel() == channel)
            .filter(|request| request.relay.is_none() && request.needs_leader())
            .for_each(|request| request.restart_timeout(&self.config, now));
    }
}
