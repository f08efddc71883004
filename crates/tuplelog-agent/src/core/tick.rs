//! The one periodic task of an agent: its heartbeat, with the link report and the probe that are due.

use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::health::LinkReport;
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::timing::SUPERVISION;

use super::context::Context;
use super::isolation::IsolatedWorkers;

/// A report without a fault or a change is sent once in this many ticks.
const REPORT_TICK_COUNT: u32 = 5;
/// A report lists only the worst links, so that it fits a datagram.
const MAX_LINK_COUNT: usize = 48;

/// What the runtime learns of a tick.
#[derive(Clone, Copy, Debug)]
pub struct Tick {
    /// When it ran.
    pub time: Instant,
    /// Whether to make the watchdog expire instead of restarting it. The agent has lost its homes, which may be a
    /// fault of its own, and a hot standby would soon replace a worker. Other workers have the whole lease to renew it.
    pub needs_shim_heartbeats: bool,
    /// The lease of the cluster, or zero before the first list of assignments.
    pub lease: Duration,
}

pub(super) struct Ticker {
    agent: AgentId,
    tick_at: Instant,
    /// Whether the last heartbeat had a receiver.
    has_receiver: bool,
    /// Whether the last report had a fault, and whether it was saturated.
    reported_state: (bool, bool),
    /// The ticks since that report.
    tick_count: u32,
    pub lease: Duration,
    pub unpolled_tick: Option<Instant>,
    pub isolated_workers: IsolatedWorkers,
}

impl Ticker {
    pub fn new(now: Instant, agent: AgentId) -> Self {
        Self {
            agent,
            tick_at: now,
            has_receiver: false,
            reported_state: (false, false),
            tick_count: 0,
            lease: Duration::ZERO,
            unpolled_tick: None,
            isolated_workers: IsolatedWorkers::default(),
        }
    }

    /// The first heartbeat does not wait for a tick.
    pub fn handle_servers(&mut self, now: Instant) {
        if !self.has_receiver {
            self.tick_at = now;
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.tick_at
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        if now < self.tick_at {
            return;
        }
        let due_at = std::mem::replace(&mut self.tick_at, now + SUPERVISION.heartbeat_interval);
        let (sender, report) = (LeaseHolder::Agent(self.agent), self.take_due_report(context));
        self.has_receiver = context.router.send_heartbeat(now, due_at, sender, report);
        self.unpolled_tick = Some(now);
    }

    fn take_due_report(&mut self, context: &Context) -> Option<LinkReport> {
        let stalled_workers = self.isolated_workers.report_stalls();
        let mut report = LinkReport {
            has_isolated_worker: !stalled_workers.is_empty(),
            stalled_workers,
            ..context.router.build_link_report(context.now)
        };
        let state = (report.has_fault(), report.is_saturated);
        let is_changed = std::mem::replace(&mut self.reported_state, state) != state;
        self.tick_count += 1;
        if !is_changed && !report.has_fault() && self.tick_count < REPORT_TICK_COUNT {
            return None;
        }
        self.tick_count = 0;
        report.links.sort_by_key(|&(_, quality)| std::cmp::Reverse(quality));
        report.links.truncate(MAX_LINK_COUNT);
        Some(report)
    }
}
