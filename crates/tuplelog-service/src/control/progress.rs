//! The time since each worker's last call, for status and for the `progress_timeout` of jobs. It
//! arrives with the lease renewals, and exists only in the memory of the leader.

use std::cmp::Ordering;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tuplelog_protocol::cluster::{LeaseHolder, WorkerActivity};
use tuplelog_protocol::ids::{AssignmentEpoch, Incarnation, ProcessId};
use tuplelog_protocol::inspect::{ProcessState, ProcessSummary};
use tuplelog_protocol::job::{AssignmentId, ExitCause, ExitReport};
use tuplelog_state::control::ControlState;

use super::clock::Uptime;
use super::health::HealthTable;
use super::leases::get_lease;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Changes whenever another worker starts or opens the process.
type WorkerId = (AssignmentEpoch, Incarnation);

struct Observation {
    worker: WorkerId,
    /// When `activity` arrived, or when this leader first saw the worker. It advances during a fault of
    /// the network, which does not count toward the progress timeout.
    time: Uptime,
    /// When the process last began or ended a call, by `activity`.
    called_at: Option<Uptime>,
    activity: Option<WorkerActivity>,
}

/// The newest call that the further handles of a worker have reported. It outlives those handles.
#[derive(Clone, Copy)]
struct FurtherCall {
    epoch: AssignmentEpoch,
    reported_at: Uptime,
    time_since_call: Duration,
}

#[derive(Default)]
pub(super) struct ProgressMonitor {
    /// When any further handle last began or ended a call, by the process that its worker was assigned.
    further_call_times: FxHashMap<ProcessId, (AssignmentEpoch, Uptime)>,
    /// By the process that the worker was assigned.
    further_calls: FxHashMap<ProcessId, FurtherCall>,
    observations: FxHashMap<ProcessId, Observation>,
    next_check: Uptime,
}

/// A process with a standby makes progress only through that, which renews under the incarnation that
/// its promotion would start.
fn get_worker(state: &ControlState, id: ProcessId) -> Option<WorkerId> {
    let process = state.get_process(id)?;
    let standby = process.get_standby().map(|(_, epoch)| (epoch, process.incarnation().next()));
    standby.or(Some((process.epoch(), process.incarnation())))
}

impl ProgressMonitor {
    pub fn record_activity(
        &mut self,
        state: &ControlState,
        holder: LeaseHolder,
        activity: &WorkerActivity,
        now: Uptime,
    ) {
        let called_at = now.saturating_sub(activity.time_in_call.max(activity.time_since_call));
        // A replaced worker has the current incarnation until its successor opens.
        if let LeaseHolder::Process(id, incarnation) = holder
            && state.get_process(id).is_some_and(|process| process.is_open())
            && let Some(worker) = get_worker(state, id).filter(|worker| worker.1 == incarnation)
        {
            let (called_at, activity) = (Some(called_at), Some(activity.clone()));
            self.observations.insert(id, Observation { worker, time: now, called_at, activity });
        }
        // A handle of a standby has the next incarnation, also after another one has promoted the worker.
        if let LeaseHolder::Process(id, incarnation) = holder
            && let Some(process) = state.get_process(id)
            && let Some(owner) = match incarnation.cmp(&process.incarnation()) {
                Ordering::Less => None,
                Ordering::Equal => state.get_owner(id),
                Ordering::Greater => state.get_member(id).map(|(member, _)| member),
            }
            && let Some((epoch, _)) = get_worker(state, owner)
        {
            let time_since_call = activity.time_since_call;
            let last = self.further_call_times.entry(owner).or_default();
            *last = (epoch, if activity.is_opening { Uptime::ZERO } else { called_at }).max(*last);
            let call = FurtherCall { epoch, reported_at: now, time_since_call };
            let newest = self.further_calls.entry(owner).or_insert(call);
            if newest.epoch != epoch
                || newest.time_since_call.saturating_add(now - newest.reported_at)
                    >= time_since_call
            {
                *newest = call;
            }
        }
    }

    /// Returns whether process `id` has sent no renewal for `duration`, all of it after `start`.
    pub fn is_silent_after(
        &self,
        id: ProcessId,
        start: Uptime,
        duration: Duration,
        now: Uptime,
    ) -> bool {
        now - self.observations.get(&id).map_or(start, |row| row.time.max(start)) >= duration
    }

    /// Returns when process `id` last began or ended a call, by its last report.
    pub fn get_last_call_time(&self, state: &ControlState, id: ProcessId) -> Option<Uptime> {
        self.observations
            .get(&id)
            .filter(|row| get_worker(state, id) == Some(row.worker))?
            .called_at
    }

    /// Returns whether the worker of `id` has further handles, and any of its handles has begun or ended
    /// a call within the lease. The stall of one handle then says nothing about the worker.
    pub fn has_active_handle(&self, state: &ControlState, id: ProcessId, now: Uptime) -> bool {
        self.further_call_times.get(&id).is_some_and(|&(epoch, called_at)| {
            let activity = self.observations.get(&id).and_then(|row| row.activity.as_ref());
            let is_opening = activity.is_some_and(|activity| activity.is_opening);
            let own_called_at = self.get_last_call_time(state, id).filter(|_| !is_opening);
            let called_at = called_at.max(own_called_at.unwrap_or_default());
            get_worker(state, id).is_some_and(|worker| worker.0 == epoch)
                && Some(now - called_at) < get_lease(state)
        })
    }

    /// Returns whether the handle of `id` has used or asked about checkpoints, or `None` before its first report.
    pub fn get_checkpoint_usage(&self, state: &ControlState, id: ProcessId) -> Option<bool> {
        let row =
            self.observations.get(&id).filter(|row| get_worker(state, id) == Some(row.worker));
        row.and_then(|row| row.activity.as_ref()).map(|it| it.uses_checkpoints)
    }

    /// Returns for how long the worker of `id` had been in one call when it last reported.
    pub fn get_blocked_time(&self, state: &ControlState, id: ProcessId) -> Duration {
        let observation =
            self.observations.get(&id).filter(|row| get_worker(state, id) == Some(row.worker));
        observation
            .and_then(|row| row.activity.as_ref())
            .map_or(Duration::ZERO, |row| row.time_in_call)
    }

    /// Returns whether the worker of `id` can be stopped, and has neither begun nor ended a call for
    /// `duration` after `start`.
    pub fn is_idle_after(
        &self,
        state: &ControlState,
        id: ProcessId,
        start: Uptime,
        duration: Duration,
    ) -> bool {
        let Some(Observation { worker, time, activity: Some(activity), .. }) =
            self.observations.get(&id)
        else {
            return false;
        };
        let idle_time = activity.time_in_call.max(activity.time_since_call);
        get_worker(state, id) == Some(*worker)
            && activity.is_stoppable
            && idle_time.min(time.saturating_sub(start)) >= duration
    }

    /// Fills in the `activity` of the open processes in `page`.
    pub fn add_activities(
        &self,
        mut page: Vec<ProcessSummary>,
        now: Uptime,
    ) -> Vec<ProcessSummary> {
        for row in &mut page {
            if let Some(Observation { worker, time, activity: Some(activity), .. }) =
                self.observations.get(&row.id)
                && *worker == (row.epoch, row.incarnation)
                && row.job.is_some()
                && matches!(row.state, ProcessState::Recovering | ProcessState::Running)
            {
                let time_since_call = activity.time_since_call.saturating_add(now - *time);
                row.activity = Some(WorkerActivity { time_since_call, ..activity.clone() });
            }
        }
        page
    }

    /// Returns a report for each worker that has exceeded the `progress_timeout` of its job.
    pub fn find_hung_workers(
        &mut self,
        state: &ControlState,
        health: &HealthTable,
        now: Uptime,
    ) -> Vec<ExitReport> {
        let Some(lease) = get_lease(state).filter(|_| now >= self.next_check) else {
            return Vec::new();
        };
        self.next_check = now + CHECK_INTERVAL;
        self.observations.retain(|&id, row| get_worker(state, id) == Some(row.worker));
        self.further_calls
            .retain(|&id, call| get_worker(state, id).is_some_and(|it| it.0 == call.epoch));
        self.further_call_times
            .retain(|&id, call| get_worker(state, id).is_some_and(|it| it.0 == call.0));
        // A stopped worker reports nothing. A shorter silence may be a few lost renewals.
        let measure_idle_time = |reported: Duration, reported_at: Uptime| {
            let silence = Some(now - reported_at).filter(|silence| *silence >= lease);
            reported.saturating_add(silence.unwrap_or_default())
        };
        let mut reports = Vec::new();
        for (process, agent, timeout) in state.progress_timeouts() {
            let worker = get_worker(state, process).expect("an assigned process exists");
            let unobserved = Observation { worker, time: now, called_at: None, activity: None };
            let standby = state.get_process(process).and_then(|row| row.get_standby());
            let agent = standby.map_or(agent, |(host, _)| host);
            let observation = self.observations.entry(process).or_insert(unobserved);
            // While the whole machine is silent, or the worker says that its call is stalled, missing
            // renewals are a fault of the machine or the network. Those that arrive still count.
            let stall = health.evidence.get_call_stall(AssignmentId { process, epoch: worker.0 });
            let is_machine_silent = health.evidence.agents.measure_silence(agent, now) >= lease / 2
                && !health.evidence.processes.is_heard_within(process, lease / 2, now);
            if is_machine_silent || !stall.is_zero() {
                observation.time = now;
                self.further_calls.entry(process).and_modify(|call| call.reported_at = now);
            }
            let reported =
                observation.activity.as_ref().map_or(Duration::ZERO, |row| row.time_since_call);
            if measure_idle_time(reported, observation.time) >= timeout
                && (self.further_calls.get(&process)).is_none_or(|call| {
                    measure_idle_time(call.time_since_call, call.reported_at) >= timeout
                })
            {
                let cause = ExitCause::ProgressTimeout(timeout);
                tracing::warn!(%process, %cause, "replacing a hung worker");
                reports.push(ExitReport {
                    process,
                    epoch: worker.0,
                    cause,
                    output_tail: String::new(),
                });
            }
        }
        reports
    }
}
