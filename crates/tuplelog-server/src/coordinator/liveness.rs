//! Tells the control leader which agents and workers this server has heard recently.
//!
//! The server measures the silence, and no report depends on another. So the measurement
//! continues while the control shard has no leader, and the first report tells a new one everything.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::{LeaseHolder, LivenessReport};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::RequestId;
use tuplelog_router::Router;

#[derive(Debug)]
struct LivenessConfig {
    report_interval: Duration,
    /// The number of reports that list a sender after its last heartbeat. Reports are counted instead
    /// of time, because a server that was paused has not read the heartbeats in its sockets.
    listing_report_count: u32,
    /// A report is complete after this many consecutive ones that were not empty.
    warm_up_report_count: u32,
    /// Heartbeats of further senders are dropped.
    max_sender_count: usize,
}

impl Default for LivenessConfig {
    fn default() -> Self {
        Self {
            report_interval: Duration::from_millis(100),
            listing_report_count: 10,
            warm_up_report_count: 20,
            max_sender_count: 1 << 17,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct LivenessReporter {
    config: LivenessConfig,
    /// The number of further reports that list each sender.
    senders: BTreeMap<LeaseHolder, u32>,
    nonempty_report_count: u32,
    /// `None` after an empty report.
    report_at: Option<Instant>,
    pending_report: Option<RequestId>,
}

impl LivenessReporter {
    pub fn record_heartbeat(&mut self, now: Instant, sender: LeaseHolder) {
        if self.senders.len() < self.config.max_sender_count || self.senders.contains_key(&sender) {
            self.senders.insert(sender, self.config.listing_report_count);
        }
        self.report_at.get_or_insert(now);
    }

    /// Returns whether `id` is the last report, which has then been answered.
    pub fn complete_report(&mut self, id: RequestId) -> bool {
        self.pending_report.take_if(|pending| *pending == id).is_some()
    }

    pub fn has_pending_report(&self) -> bool {
        self.pending_report.is_some()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.report_at
    }

    pub fn handle_timeout(&mut self, now: Instant, router: &mut Router) {
        if self.report_at.take_if(|report_at| *report_at <= now).is_none() {
            return;
        }
        let LivenessConfig { report_interval, listing_report_count, .. } = self.config;
        let senders: Vec<_> = (self.senders.iter())
            .map(|(&sender, count)| (sender, report_interval * (listing_report_count - count)))
            .collect();
        self.report_at = (!senders.is_empty()).then(|| now + report_interval);
        self.senders.retain(|_, report_count| {
            *report_count -= 1;
            *report_count > 0
        });
        self.nonempty_report_count =
            if senders.is_empty() { 0 } else { self.nonempty_report_count.saturating_add(1) };
        let is_complete = self.nonempty_report_count > self.config.warm_up_report_count;
        let request = ControlRequest::ReportLiveness(LivenessReport { senders, is_complete });
        let id = router.send(now, ShardId::CONTROL, request.into());
        if let Some(outdated) = self.pending_report.replace(id) {
            router.cancel(outdated);
        }
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::ids::AgentId;

    use super::*;

    #[test]
    fn sender_is_listed_for_one_second_not_counting_a_pause() {
        let (mut reporter, mut router) = (LivenessReporter::default(), Router::new(0));
        let heard_at = Instant::now();
        reporter.record_heartbeat(heard_at, LeaseHolder::Agent(AgentId(1)));
        let resumed_at = heard_at + Duration::from_secs(60);
        let mut now = resumed_at;
        while !reporter.senders.is_empty() {
            reporter.handle_timeout(now, &mut router);
            now = reporter.poll_timeout().unwrap();
        }
        assert_eq!(now - resumed_at, Duration::from_secs(1));
        reporter.handle_timeout(now, &mut router);
        assert_eq!(reporter.poll_timeout(), None);
    }
}
