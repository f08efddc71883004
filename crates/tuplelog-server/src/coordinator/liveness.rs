//! The work of a home server: it tells the control leader for how long each of its senders has been silent.
//!
//! The server measures the silence, and no report depends on another. So the measurement
//! continues while the control shard has no leader, and the first report tells a new one everything.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::{ClusterMap, LeaseHolder};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::heartbeat::{ListedServer, LivenessReport, ServerList};
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::message::RequestId;
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_router::Router;
use tuplelog_service::control::Clock;

/// Heartbeats of further senders are dropped.
const MAX_SENDER_COUNT: usize = 1 << 17;
/// A sender is listed for this many leases after its last heartbeat, so also to a later leader.
const LISTING_LEASE_COUNT: u32 = 2;
/// A change is reported early, but at most this many times in an interval, and never to a late leader.
const MAX_REPORTS_PER_INTERVAL: u32 = 4;

#[derive(Debug)]
pub(super) struct LivenessReporter {
    /// A server that was paused has not read the heartbeats in its sockets, so that time is no silence.
    clock: Clock,
    listing_duration: Duration,
    /// The reading of `clock` at the last heartbeat of each sender.
    senders: BTreeMap<LeaseHolder, Duration>,
    /// When a sender arrived or returned, or when the next one reaches the heartbeat timeout.
    change_at: Option<Instant>,
    reported_at: Instant,
    /// When the next report lists all senders.
    full_report_at: Instant,
    pending_report: Option<RequestId>,
}

impl LivenessReporter {
    pub fn new(now: Instant, lease: Duration) -> Self {
        Self {
            clock: Clock::new(now),
            listing_duration: LISTING_LEASE_COUNT * lease,
            senders: BTreeMap::new(),
            change_at: None,
            reported_at: now,
            full_report_at: now,
            pending_report: None,
        }
    }

    pub fn record_heartbeat(&mut self, now: Instant, sender: LeaseHolder) {
        if self.senders.len() < MAX_SENDER_COUNT || self.senders.contains_key(&sender) {
            let uptime = self.clock.advance_to(now);
            let previous = self.senders.insert(sender, uptime);
            if previous.is_none_or(|time| uptime - time >= SUPERVISION.heartbeat_timeout / 2) {
                self.change_at = Some(now);
            }
        }
    }

    pub fn remove_sender(&mut self, sender: LeaseHolder) {
        self.senders.remove(&sender);
    }

    /// Returns whether `id` is the last report, which has then been answered.
    pub fn complete_report(&mut self, id: RequestId) -> bool {
        self.pending_report.take_if(|pending| *pending == id).is_some()
    }

    pub fn has_pending_report(&self) -> bool {
        self.pending_report.is_some()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let earliest = self.reported_at + SUPERVISION.heartbeat_interval / MAX_REPORTS_PER_INTERVAL;
        let latest = self.reported_at + SUPERVISION.heartbeat_interval;
        let change_at = self.change_at.filter(|_| self.pending_report.is_none());
        (!self.senders.is_empty())
            .then(|| change_at.map_or(latest, |time| time.clamp(earliest, latest)))
    }

    pub fn handle_timeout(&mut self, now: Instant, router: &mut Router) {
        if self.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        let request = ControlRequest::ReportLiveness(self.take_report(now));
        let id = router.send(now, ShardId::CONTROL, request.into());
        if let Some(outdated) = self.pending_report.replace(id) {
            router.cancel(outdated);
        }
    }

    fn take_report(&mut self, now: Instant) -> LivenessReport {
        let uptime = self.clock.advance_to(now);
        self.senders.retain(|_, time| uptime - *time < self.listing_duration);
        let mut ages =
            Vec::from_iter(self.senders.iter().map(|(&sender, &time)| (sender, uptime - time)));
        if now < self.full_report_at {
            ages.retain(|(_, age)| *age < SUPERVISION.long_silence);
        } else {
            self.full_report_at = now + SUPERVISION.heartbeat_timeout;
        }
        let max_age = ages
            .iter()
            .map(|(_, age)| *age)
            .filter(|age| *age < SUPERVISION.heartbeat_timeout)
            .max();
        self.change_at = max_age.map(|age| now + (SUPERVISION.heartbeat_timeout - age));
        self.reported_at = now;
        LivenessReport(ages)
    }
}

/// Lists `stores`, which have replicas in `map`.
pub(super) fn build_server_list(
    map: &ClusterMap,
    stores: &BTreeSet<StoreId>,
    is_silent: impl Fn(StoreId) -> bool,
) -> ServerList {
    let (silent_stores, stores): (Vec<_>, Vec<_>) =
        stores.iter().copied().partition(|store| is_silent(*store));
    let racks = Vec::from_iter(BTreeSet::from_iter(map.racks.values()));
    let control = map.placements.iter().find(|placement| placement.shard == ShardId::CONTROL);
    let members = control.map_or(&[][..], |placement| &placement.members);
    let servers = Vec::from_iter(stores.into_iter().map(|store| ListedServer {
        store,
        rack_index: racks.partition_point(|rack| Some(*rack) < map.racks.get(&store)) as u32,
        has_control_replica: members.iter().any(|member| member.store == store),
    }));
    let digest = BuildHasherDefault::<DefaultHasher>::new().hash_one((&servers, &silent_stores));
    ServerList { digest, servers, silent_stores }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::ids::AgentId;

    use super::*;

    const SENDER: LeaseHolder = LeaseHolder::Agent(AgentId(1));
    const LEASE: Duration = Duration::from_secs(10);

    /// Returns the time and the age of `SENDER` of each report from `start` on, until it is not listed.
    fn collect_reports(
        reporter: &mut LivenessReporter,
        start: Instant,
    ) -> Vec<(Duration, Duration)> {
        let take_report = || {
            let now = reporter.poll_timeout()?.max(start);
            Some(reporter.take_report(now).0.first().map(|&(_, age)| (now - start, age)))
        };
        std::iter::from_fn(take_report).flatten().collect()
    }

    #[test]
    fn silence_is_reported_when_it_reaches_the_timeout_and_for_two_leases() {
        let start = Instant::now();
        let mut reporter = LivenessReporter::new(start, LEASE);
        reporter.record_heartbeat(start, SENDER);
        let reports = collect_reports(&mut reporter, start);
        assert!(reports[0].0 < SUPERVISION.heartbeat_interval / 2);
        assert!(reports.contains(&(SUPERVISION.heartbeat_timeout, SUPERVISION.heartbeat_timeout)));
        assert!(reports.last().unwrap().1 + SUPERVISION.heartbeat_timeout >= 2 * LEASE);
        assert_eq!(reporter.poll_timeout(), None);
    }

    #[test]
    fn pause_of_the_server_is_no_silence_of_its_senders() {
        let start = Instant::now();
        let mut reporter = LivenessReporter::new(start, LEASE);
        reporter.record_heartbeat(start, SENDER);
        let reports = collect_reports(&mut reporter, start + Duration::from_secs(60));
        assert!(reports[0].1 < SUPERVISION.heartbeat_timeout / 2);
    }

    #[test]
    fn new_senders_cause_no_early_report_to_a_late_leader() {
        let (start, mut router) = (Instant::now(), Router::new(0));
        let (mut reporter, mut report_count) = (LivenessReporter::new(start, LEASE), 0);
        for index in 0..1000 {
            let now = start + Duration::from_millis(10 * index);
            reporter.record_heartbeat(now, LeaseHolder::Agent(AgentId(index)));
            reporter.handle_timeout(now, &mut router);
            report_count += u32::from(index > 0 && reporter.reported_at == now);
        }
        assert_eq!(report_count, 50);
    }
}
