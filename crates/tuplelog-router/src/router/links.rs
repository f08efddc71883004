//! Sends the probes of the [`LinkMonitor`](crate::links::LinkMonitor), and reports their results.

use std::time::{Duration, Instant};

use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::health::{LinkReport, Reporter};
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{RequestId, ServerRequest};
use tuplelog_protocol::timing::{CALLS, SUPERVISION};

use super::Router;
use crate::links::Probe;

/// The request number of every probe. That of a repetition is one more.
pub(super) const PROBE_NUMBER: u64 = u64::MAX - 1;

/// The reports of a client, which sends none while its links work and its calls complete.
#[derive(Debug)]
pub(super) struct FailureReports {
    reporter: Reporter,
    /// `None` while no link is in doubt.
    due_at: Option<Instant>,
    /// Reports continue until then, so that one without the fault reaches the control leader.
    end: Option<Instant>,
    has_isolation_signal: bool,
    /// When the current call of the program started: `Some(None)` during its open, and `None` between calls.
    call_start: Option<Option<Instant>>,
    /// The last measurement of the stall, and its time.
    stall: Option<(Duration, Instant)>,
    /// When back-pressure or a limit of descriptors last explained the stall.
    excused_at: Option<Instant>,
}

impl FailureReports {
    /// Returns the part of the stall that has held up the current call. A failed session measures no more.
    fn get_call_stall(&self, now: Instant) -> Duration {
        let stall =
            self.stall.filter(|(_, time)| now - *time <= 2 * SUPERVISION.link_report_interval);
        let Some(((stall, _), start)) = stall.zip(self.call_start) else { return Duration::ZERO };
        start.max(self.excused_at).map_or(stall, |start| stall.min(now - start))
    }
}

impl Router {
    /// Probes `stores` in turn from now on, for [`Self::build_link_report`].
    pub fn probe_servers(&mut self, now: Instant, stores: Vec<StoreId>) {
        self.links.set_rotation(Some(now), stores, &mut self.random);
    }

    /// Probes the servers that the homes list, in the ticks of [`Self::send_heartbeat`].
    pub fn probe_in_ticks(&mut self) {
        self.links.set_rotation(None, Vec::new(), &mut self.random);
    }

    /// Probes each server to which a connection fails, and reports it while it stays unreachable.
    pub fn report_failures_as(&mut self, reporter: Reporter) {
        self.failure_reports = Some(FailureReports {
            reporter,
            due_at: None,
            end: None,
            has_isolation_signal: false,
            call_start: Some(None),
            stall: None,
            excused_at: None,
        });
    }

    /// Learns that a call of the program started at `time`, or with `None` that it has ended.
    pub fn set_call_start(&mut self, time: Option<Instant>) {
        self.failure_reports.iter_mut().for_each(|reports| reports.call_start = time.map(Some));
    }

    /// Learns for how long a request that a call depends on has had no answer. The reports of a worker
    /// include that, if it is measured in each report interval.
    pub fn set_stall(&mut self, now: Instant, duration: Duration) {
        let Some(reports) = &mut self.failure_reports else { return };
        reports.stall = Some((duration, now));
        if reports.get_call_stall(now) >= CALLS.failover_timeout {
            reports.due_at.get_or_insert(now);
        }
    }

    /// Keeps the stall so far out of the reports, because its cause is no link, and a move would not end it.
    pub(super) fn excuse_stall(&mut self, now: Instant) {
        self.failure_reports.iter_mut().for_each(|reports| reports.excused_at = Some(now));
    }

    /// Returns the state of the links that were probed recently.
    pub fn build_link_report(&self, now: Instant) -> LinkReport {
        let (links, is_saturated) = (self.links.list_links(now), self.links.is_saturated());
        let reached_silent_store = self.links.get_reached_silent_store();
        LinkReport { links, reached_silent_store, is_saturated, ..LinkReport::default() }
    }

    /// Returns whether the recent probes have reached no server.
    pub fn is_cut_off(&self, now: Instant) -> bool {
        self.links.is_cut_off(now)
    }

    /// Learns whether the processors or the link of this machine were saturated since the last call.
    pub fn set_saturation(&mut self, now: Instant, is_saturated: bool) {
        self.links.set_saturation(now, is_saturated);
    }

    /// After [`Self::report_failures_as`], returns `true` once per report while no server is
    /// reachable and a call is stalled.
    pub fn poll_isolation(&mut self) -> bool {
        (self.failure_reports.as_mut())
            .is_some_and(|reports| std::mem::take(&mut reports.has_isolation_signal))
    }

    pub(super) fn handle_echo(
        &mut self,
        now: Instant,
        store: StoreId,
        is_repetition: bool,
        allows_retry: bool,
    ) {
        self.links.record_echo(now, store, is_repetition, allows_retry);
        let failures = self.pending.values_mut().flat_map(|request| &mut request.bulk_failure);
        for failure in failures.filter(|failure| failure.store == store) {
            failure.echo_at.get_or_insert(now);
        }
    }

    pub(super) fn record_failed_connection(&mut self, now: Instant, store: StoreId) {
        if let Some(reports) = &mut self.failure_reports {
            reports.due_at.get_or_insert(now + SUPERVISION.link_report_interval);
            self.links.record_disconnect(now, store);
        } else if self.links.is_in_rotation(store) {
            self.links.record_disconnect(now, store);
        }
    }

    /// Discovery may not know every server, and knows dead ones. A server that has just started knows none.
    pub(super) fn handle_running_servers(&mut self, now: Instant, stores: Vec<StoreId>) {
        if stores.is_empty() {
            return;
        }
        if self.links.has_rotation() {
            return self.probe_servers(now, stores);
        }
        // The others may only be cut off from the control leader, and the cause of the stall.
        if self
            .failure_reports
            .as_ref()
            .is_some_and(|reports| reports.get_call_stall(now) >= CALLS.failover_timeout)
        {
            return;
        }
        let links = self.links.list_links(now).into_iter();
        for (store, _) in links.filter(|(store, _)| !stores.contains(store)) {
            self.ignore_link(now, store);
        }
    }

    /// The failures of a server that is down, or that names why it refuses, are no link fault.
    pub(super) fn ignore_link(&mut self, now: Instant, store: StoreId) {
        self.links.ignore_server(store, now + self.config.suspicion_duration);
    }

    pub(super) fn get_link_timeout(&self) -> Option<Instant> {
        let report_at = self.failure_reports.as_ref().and_then(|reports| reports.due_at);
        report_at.into_iter().chain(self.links.poll_timeout()).min()
    }

    pub(super) fn send_probe(&mut self, Probe { store, payload_bytes, is_repetition }: Probe) {
        let id = RequestId(PROBE_NUMBER + u64::from(is_repetition));
        self.send_with_id(store, id, ServerRequest::Echo(Payload(vec![0; payload_bytes].into())));
    }

    pub(super) fn handle_link_timeout(&mut self, now: Instant) {
        for probe in self.links.take_probes(now, &mut self.random) {
            self.send_probe(probe);
        }
        let Some(reports) = &mut self.failure_reports else { return };
        let Some(due_at) = reports.due_at.take_if(|time| *time <= now) else { return };
        // A worker reports even while it is starved, because only its reports get it replaced.
        if let Reporter::Client(_) = reports.reporter {
            self.links.restart_probes_if_late(now, due_at);
        }
        let links = self.links.list_links(now);
        if !links.is_empty() || reports.get_call_stall(now) >= CALLS.failover_timeout {
            // The answer to an earlier report would have ended the isolation.
            let has_reported = reports.end.replace(now + self.config.probes.window).is_some();
            reports.has_isolation_signal |= has_reported
                && !reports.get_call_stall(now).is_zero()
                && self.detector.is_isolated(&self.config, now);
        }
        reports.end.take_if(|end| *end <= now);
        if reports.end.is_some() || self.links.poll_timeout().is_some() {
            reports.due_at = Some(now + SUPERVISION.link_report_interval);
        }
        if let Some(reporter) = reports.end.map(|_| reports.reporter) {
            let stalled_workers = match reporter {
                Reporter::Worker(worker) => vec![(worker, reports.get_call_stall(now))],
                Reporter::Agent(_) | Reporter::Client(_) => Vec::new(),
            };
            let report = LinkReport { links, stalled_workers, ..LinkReport::default() };
            if let Some(receiver) = self.routes.choose_server(&self.detector, now) {
                self.send_untracked(receiver, ServerRequest::ReportLinks(reporter, report));
            }
        }
    }
}
