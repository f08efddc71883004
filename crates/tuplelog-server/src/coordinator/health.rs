//! The health measurements that a server reports, and its own eviction.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::{HeartbeatReply, LeaseHolder};
use tuplelog_protocol::health::{EvictionCause, HealthReport, LinkReport, Load, Reporter};
use tuplelog_protocol::timing::SERVERS;
use tuplelog_router::Router;

use super::disk_latency::DiskLatencyMeter;
use crate::engine::EngineReport;

/// Further reports are dropped until the next heartbeat; their senders repeat them.
const MAX_REPORT_COUNT: usize = 1 << 12;
/// The repeated probes that a server invites in a `SERVERS.report_period`. Otherwise every machine would end up
/// probing a slow server.
const MAX_RETRY_COUNT: u32 = 50;

#[derive(Debug)]
pub(super) struct LocalHealth {
    /// The eviction in the last heartbeat reply.
    eviction: Option<EvictionCause>,
    eviction_expires_at: Instant,
    penalty_duration: Duration,
    lease_usage: Vec<(LeaseHolder, Duration)>,
    replied_at: Option<Instant>,
    start_ends_at: Instant,
    /// Whether no peer answers its probes. The control leader may then be unreachable too, or be this
    /// server, so the server evicts itself.
    is_isolated: bool,
    /// It also evicts itself before it stops.
    pub is_stopping: bool,
    pub is_refusing: bool,
    pub disk_meter: DiskLatencyMeter,
    /// What the engines were last told.
    announced_cause: Option<EvictionCause>,
    forwarded_reports: BTreeMap<Reporter, LinkReport>,
    rate_window_start: Instant,
    /// The operations and the bytes since `rate_window_start`.
    operation_count: u64,
    transferred_bytes: u64,
    retry_count: u32,
    load: Load,
}

impl LocalHealth {
    pub fn new(now: Instant) -> Self {
        Self {
            eviction: None,
            eviction_expires_at: now,
            penalty_duration: Duration::ZERO,
            lease_usage: Vec::new(),
            replied_at: None,
            start_ends_at: now + SERVERS.failover_time,
            is_isolated: false,
            is_stopping: false,
            is_refusing: false,
            disk_meter: DiskLatencyMeter::new(now),
            announced_cause: None,
            forwarded_reports: BTreeMap::new(),
            rate_window_start: now,
            operation_count: 0,
            transferred_bytes: 0,
            retry_count: 0,
            load: Load::default(),
        }
    }

    pub fn set_eviction(&mut self, now: Instant, reply: &HeartbeatReply) {
        (self.eviction, self.penalty_duration) = (reply.eviction, reply.penalty_duration);
        self.eviction_expires_at = now + SERVERS.control_outage_timeout;
    }

    pub fn set_lease_usage(&mut self, now: Instant, usage: Option<Vec<(LeaseHolder, Duration)>>) {
        self.replied_at = usage.as_ref().map(|_| now);
        self.lease_usage = usage.unwrap_or_default();
    }

    /// All handles of a worker have one reporter, so an idle one must not replace the stall of another.
    pub fn forward_report(&mut self, reporter: Reporter, mut report: LinkReport) {
        let get_stall =
            |report: &LinkReport| report.stalled_workers.iter().map(|worker| worker.1).max();
        if let (Reporter::Worker(_), Some(previous)) =
            (reporter, self.forwarded_reports.get(&reporter))
            && get_stall(previous) > get_stall(&report)
        {
            report.stalled_workers.clone_from(&previous.stalled_workers);
        }
        if self.forwarded_reports.len() < MAX_REPORT_COUNT {
            self.forwarded_reports.insert(reporter, report);
        }
    }

    /// Counts a repeated probe, and returns whether its sender may send another.
    pub fn admit_probe_retry(&mut self) -> bool {
        self.retry_count = self.retry_count.saturating_add(1);
        self.retry_count <= MAX_RETRY_COUNT
    }

    /// Counts the work between two reports of one engine.
    pub fn record_load(&mut self, previous: &EngineReport, current: &EngineReport) {
        let increases = current.statistics.iter().filter_map(|(shard, statistics)| {
            statistics.operation_count.checked_sub(previous.statistics.get(shard)?.operation_count)
        });
        self.operation_count += increases.sum::<u64>();
        self.transferred_bytes += current.transferred_bytes - previous.transferred_bytes;
    }

    pub fn take_report(&mut self, now: Instant, router: &Router) -> HealthReport {
        let elapsed = now - self.rate_window_start;
        if elapsed >= SERVERS.report_period {
            let take_rate =
                |count| (std::mem::take::<u64>(count) as f64 / elapsed.as_secs_f64()).ceil() as u64;
            self.load = Load {
                operations_per_second: take_rate(&mut self.operation_count),
                bytes_per_second: take_rate(&mut self.transferred_bytes),
            };
            (self.rate_window_start, self.retry_count) = (now, 0);
        }
        self.is_isolated = router.is_cut_off(now);
        HealthReport {
            own_report: router.build_link_report(now),
            load: self.load,
            is_starting: now < self.start_ends_at,
            is_refusing: self.is_refusing,
            disk_latency: self.disk_meter.measure_latency(now),
            forwarded_reports: std::mem::take(&mut self.forwarded_reports).into_iter().collect(),
            eviction: self.eviction,
            penalty_duration: self.penalty_duration,
            lease_usage: self.lease_usage.clone(),
            reply_age: self.replied_at.map(|time| now - time),
        }
    }

    /// Returns why this server should not lead, or `Some(None)`, if that has changed.
    pub fn poll_eviction_change(&mut self, now: Instant) -> Option<Option<EvictionCause>> {
        self.eviction.take_if(|_| self.eviction_expires_at <= now);
        let own_cause =
            (self.is_isolated || self.is_stopping).then_some(EvictionCause::Unreachable);
        let cause = own_cause.or(self.eviction);
        (std::mem::replace(&mut self.announced_cause, cause) != cause).then_some(cause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_of_an_idle_handle_keeps_the_stall_of_its_worker() {
        let (mut health, worker) = (LocalHealth::new(Instant::now()), "7:3".parse().unwrap());
        let build_report = |seconds| LinkReport {
            stalled_workers: vec![(worker, Duration::from_secs(seconds))],
            ..LinkReport::default()
        };
        for seconds in [0, 12, 0] {
            health.forward_report(Reporter::Worker(worker), build_report(seconds));
        }
        assert_eq!(health.forwarded_reports[&Reporter::Worker(worker)], build_report(12));
    }
}
