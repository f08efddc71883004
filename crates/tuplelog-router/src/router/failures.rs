//! Acts on the diagnoses of the [`FailureDetector`](crate::failure_detector::FailureDetector).

use std::time::Instant;

use tuplelog_protocol::ids::StoreId;

use super::Router;

impl Router {
    /// Suspects the servers that have let a request time out which waits for no leader or tuple.
    pub(super) fn abandon_silent_servers(&mut self, now: Instant) {
        let silent_stores: Vec<_> = (self.pending.values())
            .filter(|request| request.send_at <= now && !request.needs_leader())
            .filter_map(|request| request.target)
            .collect();
        silent_stores.into_iter().for_each(|(store, _)| self.abandon_server(now, store));
    }

    /// Suspects `store`, and moves its fetches and fan-outs elsewhere: no query tests a suspected server, so
    /// they would wait for their full timeout. A fetch whose reply may be in transit stays until that has paused.
    pub(super) fn abandon_server(&mut self, now: Instant, store: StoreId) {
        self.detector.suspect_server(&self.config, now, store);
        self.relays.exclude_relay(store);
        self.gateways.remove_server(store);
        for request in self.pending.values_mut().filter(|request| request.is_sent_to(store)) {
            if request.is_fanned_out() {
                (request.target, request.send_at) = (None, now);
            } else if !request.needs_leader() {
                request.send_at = request.in_transit_until.map_or(now, |end| end.max(now));
            }
        }
    }
}
