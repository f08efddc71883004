//! Tells a busy connection from a broken one. While bytes move, or the server announces back-pressure,
//! nothing is sent again: a repetition would wait behind its first copy.

use std::time::Instant;

use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::Channel;

use super::Router;

impl Router {
    pub(super) fn record_transfer_progress(&mut self, now: Instant, store: StoreId) {
        self.detector.record_message(store);
        self.links.restart_probe(now, store);
        self.progress_times.insert(store, now);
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
