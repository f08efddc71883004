//! Divides the capacity of the cluster among its processes, and ends the waits that nothing else would.
//!
//! A stalled worker suspends its job, which needs only an entry of the control log. The job resumes once
//! the servers have what it waited for. A stalled external process gets an error instead.

use std::collections::BTreeMap;

use tuplelog_protocol::admission::{
    Available, CapacityPlan, Priority, Reservation, Shortfall, StallReport,
};
use tuplelog_protocol::cluster::ServerHeartbeat;
use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::ids::{ProcessId, StoreId};
use tuplelog_protocol::message::{Refusal, Response};
use tuplelog_protocol::timing::CALLS;
use tuplelog_state::control::{ControlCommand, ControlState};

use super::ControlService;
use super::clock::Uptime;
use super::flush::ChunkShares;
use crate::{Leader, Origin};

#[derive(Default)]
pub(super) struct CapacityMonitor {
    /// What each server has last reported.
    servers: BTreeMap<StoreId, (Available, Reservation)>,
    has_new_report: bool,
    /// The least that a server has, apart from those without which the shards continue.
    least: (Available, Reservation),
    shares: ChunkShares,
    /// When each external consumer has last reported progress.
    consumers: BTreeMap<ProcessId, Uptime>,
}

impl CapacityMonitor {
    /// Returns the lowest reservation of any server that is not bypassed.
    pub fn get_reservation(&self) -> Reservation {
        self.least.1
    }

    pub fn record_progress(&mut self, process: ProcessId, now: Uptime) {
        self.consumers.insert(process, now);
    }
}

impl ControlService {
    pub(super) fn record_capacity(&mut self, state: &ControlState, heartbeat: &ServerHeartbeat) {
        let is_first_report = self.capacity.servers.is_empty();
        let report = (*heartbeat.available, heartbeat.reservation);
        self.capacity.servers.insert(heartbeat.server.store, report);
        self.capacity.has_new_report = true;
        if is_first_report {
            self.refresh_capacity(state);
        }
    }

    /// Combines the reports of the servers, if any has arrived since the last call.
    pub(super) fn refresh_capacity(&mut self, state: &ControlState) {
        if !std::mem::take(&mut self.capacity.has_new_report) {
            return;
        }
        let (monitor, now) = (&mut self.capacity, self.clock.now());
        self.flush_monitor.scan_if_due(state, &self.holders, now);
        monitor.shares = ChunkShares::new(state.cluster());
        let max_length = self.flush_monitor.get_max_length();
        let capacity =
            self.servers.measure_capacity(&self.health, &monitor.shares, max_length, now);
        self.flushes.set_capacity(capacity);
        let is_limiting = |store| self.health.is_up(store, now) && !self.servers.is_bypassed(store);
        let reports = monitor.servers.iter().filter(|(store, _)| is_limiting(**store));
        monitor.least = reports.fold(Default::default(), |(available, reservation), (_, other)| {
            (other.0.intersect(available), other.1.intersect(reservation))
        });
    }

    pub(super) fn plan_capacity(&self, store: StoreId) -> CapacityPlan {
        let (shares, max_length) = (&self.capacity.shares, self.flush_monitor.get_max_length());
        CapacityPlan {
            checkpoint_reserve_bytes: shares.compute_max_share_bytes(store, max_length),
            stored_per_mille: self.servers.index.measure_stored_share(store),
            max_put_bytes: self.flushes.get_capacity().get_max_put_bytes(),
        }
    }

    pub(super) fn handle_stall(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        report: StallReport,
    ) {
        let (state, shortfall) = (leader.state(), report.shortfall);
        let is_current = state.get_lease_owner(report.process, report.incarnation).is_some();
        let process = state.get_process(report.process).filter(|_| is_current);
        // A new leader has yet to hear from the others.
        let Some(process) = process.filter(|_| {
            self.clock.now() >= CALLS.idle_timeout && !self.has_active_process(state, &report)
        }) else {
            return leader.reply(origin, Ok(Response::Done));
        };
        tracing::warn!(process = %report.process, %shortfall, "a process is stalled");
        if process.agent().is_some() {
            let command = ControlCommand::SuspendForCapacity(report.process, shortfall);
            return leader.propose(command, Some(origin));
        }
        let message = format!(
            "nothing was freed for {:?}, and {shortfall}; then open the process again, with \
             a deadline if it should wait longer",
            CALLS.stall_timeout
        );
        leader.reply(origin, Err(Refusal::Invalid(message)));
    }

    /// Returns whether another process in the space of the sender of `report` may yet free capacity.
    fn has_active_process(&self, state: &ControlState, report: &StallReport) -> bool {
        let now = self.clock.now();
        // What such a process lacks is its own checkpoint, and no consumer of a backlog provides that.
        let awaits_consumers =
            !report.exceeds_reservation || report.shortfall.priority == Priority::Backlog;
        let get_activity = |id| self.progress.get_activity(state, id).map(|(activity, _)| activity);
        let is_idle = |id| {
            get_activity(id)
                .is_some_and(|activity| activity.time_without_progress >= CALLS.idle_timeout)
        };
        let space = state.get_process(report.process).map(|process| process.space());
        let mut processes =
            state.unfinished_processes().filter(|(_, other)| Some(other.space()) == space);
        processes.any(|(id, process)| {
            if process.agent().is_none() {
                let reported_at = self.capacity.consumers.get(&id).filter(|_| id != report.process);
                return awaits_consumers
                    && reported_at.is_some_and(|&time| now - time < CALLS.idle_timeout);
            }
            let stream = process.get_stream();
            if !process.is_open() {
                return process.is_finishing() || (process.is_starting() && stream.count > 0);
            }
            let awaits_sibling = || {
                get_activity(id)
                    .is_some_and(|activity| activity.time_since_call >= CALLS.sibling_idle_timeout)
                    && state.list_streams(stream.worker).into_iter().any(is_idle)
            };
            id != report.process && !is_idle(id) && !awaits_sibling()
        })
    }

    pub(super) fn resume_stalled_jobs(&mut self, leader: &mut impl Leader<Self>) {
        let now = self.clock.now();
        self.capacity.consumers.retain(|_, time| now - *time < CALLS.idle_timeout);
        // A new leader has yet to hear from every server.
        if now < CALLS.progress_report_interval {
            return;
        }
        let is_met = |Shortfall { resource, priority, needed_bytes, .. }| match priority {
            Priority::Checkpoint => {
                needed_bytes <= self.flushes.get_capacity().disk.checkpoint_bytes
            }
            _ => needed_bytes <= self.capacity.least.0[resource][priority].max(0) as u64,
        };
        let jobs = leader.state().stalled_jobs().filter(|&(_, _, shortfall)| is_met(shortfall));
        for (job, revision, _) in Vec::from_iter(jobs) {
            leader.propose(
                ControlCommand::ChangeJob { job, revision, change: JobChange::Resume },
                None,
            );
        }
    }
}
