//! Acts on the verdicts of the [`FailureDetector`](crate::failure_detector::FailureDetector).

use std::time::Instant;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::health::OutageReport;
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::message::ServerRequest;

use super::Router;

impl Router {
    /// Names the sender in later reports of unreachable servers.
    pub fn set_reporter(&mut self, reporter: LeaseHolder) {
        self.reporter = Some(reporter);
    }

    /// Sends `report` once, to a server that is not suspected.
    pub fn report_outage(&mut self, now: Instant, report: OutageReport) {
        if let Some(receiver) = self.routes.choose_server(&self.detector, now)
            && !self.detector.is_suspected(now, receiver)
        {
            self.send_untracked(receiver, ServerRequest::ReportOutage(report));
        }
    }

    /// Returns `true` about once a second while requests are pending and no server is reachable.
    pub fn poll_isolation(&mut self) -> bool {
        std::mem::take(&mut self.has_isolation_signal)
    }

    /// Suspects the servers that have let a request time out which waits for no leader or tuple.
    pub(super) fn abandon_silent_servers(&mut self, now: Instant) {
        let silent_stores: Vec<_> = (self.pending.values())
            .filter(|request| request.send_at <= now && !request.needs_leader())
            .filter_map(|request| request.target)
            .collect();
        silent_stores.into_iter().for_each(|(store, _)| self.abandon_server(now, store));
    }

    /// Suspects `store`, and moves its fetches elsewhere: no query tests a suspected server, so
    /// they would wait for their full timeout.
    pub(super) fn abandon_server(&mut self, now: Instant, store: StoreId) {
        self.detector.suspect_server(&self.config, now, store);
        self.relays.exclude_relay(store);
        for request in self.pending.values_mut() {
            if request.is_sent_to(store) && !request.needs_leader() {
                request.send_at = now;
            }
        }
    }

    /// Counts a failed connection to `store`, and tells another server if the failures persist.
    pub(super) fn report_if_unreachable(&mut self, now: Instant, store: StoreId) {
        if self.detector.count_disconnect(&self.config, now, store) {
            self.report_outage(now, OutageReport::Unreachable { reporter: self.reporter, store });
        }
    }

    pub(super) fn probe_unreachable_servers(&mut self, now: Instant) {
        while let Some(store) = self.detector.poll_probe(&self.config, now) {
            self.send_untracked(store, ServerRequest::GetRoutes(vec![ShardId::CONTROL]));
        }
    }
}
