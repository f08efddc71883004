//! The time since the last call of each stream, for status and for the `progress_timeout` of jobs. It
//! arrives with the lease renewals, and exists only in the memory of the leader.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tuplelog_protocol::cluster::{LeaseHolder, WorkerActivity};
use tuplelog_protocol::ids::{AssignmentEpoch, Incarnation, ProcessId};
use tuplelog_protocol::inspect::{ProcessState, ProcessSummary};
use tuplelog_protocol::job::{AssignmentId, ExitCause, ExitReport};
use tuplelog_protocol::timing::POLLING;
use tuplelog_state::control::{ControlState, Process};

use super::clock::Uptime;
use super::health::HealthTable;
use super::leases::get_lease;

/// Changes whenever another worker starts or opens the process.
type WorkerId = (AssignmentEpoch, Incarnation);

struct Observation {
    worker: WorkerId,
    /// When `activity` arrived, or when this leader first saw the worker. It advances during a fault of
    /// the network, which does not count toward the progress timeout.
    time: Uptime,
    activity: Option<WorkerActivity>,
}

#[derive(Default)]
pub(super) struct ProgressMonitor {
    /// By stream.
    observations: FxHashMap<ProcessId, Observation>,
    next_check: Uptime,
}

/// A process with a hot standby makes progress only through that, which renews under the incarnation that
/// its promotion would start.
fn get_worker(state: &ControlState, id: ProcessId) -> Option<WorkerId> {
    let process = state.get_process(id)?;
    let standby = process.get_hot_standby().map(|(_, epoch)| (epoch, process.incarnation().next()));
    standby.or(Some((process.epoch(), process.incarnation())))
}

fn list_unmarked_streams(state: &ControlState, id: ProcessId) -> Vec<ProcessId> {
    let mut streams = state.list_streams(id);
    streams.retain(|&stream| state.get_process(stream).is_some_and(|stream| !stream.is_marked()));
    streams
}

impl ProgressMonitor {
    pub fn record_activity(
        &mut self,
        state: &ControlState,
        holder: LeaseHolder,
        activity: &WorkerActivity,
        now: Uptime,
    ) {
        // A replaced worker has the current incarnation until its successor opens.
        if let LeaseHolder::Process(id, incarnation) = holder
            && state.get_process(id).is_some_and(|process| process.is_open())
            && let Some(worker) = get_worker(state, id).filter(|worker| worker.1 == incarnation)
        {
            let activity = Some(activity.clone());
            self.observations.insert(id, Observation { worker, time: now, activity });
        }
    }

    /// Returns whether no stream of the worker `id` has sent a renewal for `duration`.
    pub fn is_silent_for(
        &self,
        state: &ControlState,
        id: ProcessId,
        duration: Duration,
        now: Uptime,
    ) -> bool {
        let streams = state.list_streams(id).into_iter();
        let times = streams.filter_map(|stream| Some(self.observations.get(&stream)?.time));
        now - times.max().unwrap_or_default() >= duration
    }

    /// Returns the last report of the current incarnation of the stream `id`, and when that arrived.
    pub fn get_activity(
        &self,
        state: &ControlState,
        id: ProcessId,
    ) -> Option<(&WorkerActivity, Uptime)> {
        let row =
            self.observations.get(&id).filter(|row| get_worker(state, id) == Some(row.worker))?;
        Some((row.activity.as_ref()?, row.time))
    }

    /// Returns for how long a stream of the worker `id` had been in one call when it last reported. Its
    /// other streams usually wait for that one.
    pub fn get_blocked_time(&self, state: &ControlState, id: ProcessId) -> Duration {
        let streams = list_unmarked_streams(state, id).into_iter();
        let times =
            streams.filter_map(|stream| Some(self.get_activity(state, stream)?.0.time_in_call));
        times.max().unwrap_or_default()
    }

    /// Returns whether every stream of the worker `id` can be stopped, and has neither begun nor ended a
    /// call for `duration` after `start`. A worker that has marked all may be writing its results.
    pub fn is_idle_after(
        &self,
        state: &ControlState,
        id: ProcessId,
        start: Uptime,
        duration: Duration,
    ) -> bool {
        let is_idle = |&stream: &ProcessId| {
            self.get_activity(state, stream).is_some_and(|(activity, time)| {
                let idle_time = activity.time_in_call.max(activity.time_since_call);
                activity.is_stoppable && idle_time.min(time.saturating_sub(start)) >= duration
            })
        };
        let streams = list_unmarked_streams(state, id);
        !streams.is_empty() && streams.iter().all(is_idle)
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
        self.next_check = now + POLLING.background_interval;
        self.observations.retain(|&id, row| get_worker(state, id) == Some(row.worker));
        // A stopped worker reports nothing. A shorter silence may be a few lost renewals.
        let measure_idle_time = |reported: Duration, reported_at: Uptime| {
            let silence = Some(now - reported_at).filter(|silence| *silence >= lease);
            reported.saturating_add(silence.unwrap_or_default())
        };
        let mut reports = Vec::new();
        for (process, agent, timeout) in state.progress_timeouts() {
            let worker = get_worker(state, process).expect("an assigned process exists");
            let standby = state.get_process(process).and_then(|row| row.get_hot_standby());
            let agent = standby.map_or(agent, |(host, _)| host);
            // While the whole machine is silent, or the worker says that its call is stalled, missing
            // renewals are a fault of the machine or the network. Those that arrive still count.
            let stall = health.evidence.get_call_stall(AssignmentId { process, epoch: worker.0 });
            let is_silent = |agent| health.evidence.agents.measure_silence(agent, now) >= lease / 2;
            let is_machine_silent = match state.is_gang(process) {
                true => state.list_agents(process).into_iter().any(|agent| {
                    let machine = (AssignmentId { process, epoch: worker.0 }, agent);
                    is_silent(agent)
                        && !health.evidence.gang_shims.is_heard_within(machine, lease / 2, now)
                }),
                false => {
                    is_silent(agent)
                        && !health.evidence.processes.is_heard_within(process, lease / 2, now)
                }
            };
            let unverified = state.list_unverified_streams(process);
            let idle_times = state.list_streams(process).into_iter().map(|stream| {
                let unobserved = Observation { worker, time: now, activity: None };
                let observation = self.observations.entry(stream).or_insert(unobserved);
                // The `finish` of a stream is its last call, and no renewal reports that.
                let has_just_finished = state.get_process(stream).is_some_and(Process::is_marked)
                    && observation.activity.take().is_some();
                if is_machine_silent || !stall.is_zero() || has_just_finished {
                    observation.time = now;
                }
                // A wait at the barrier must not keep the awaited streams from timing out.
                let is_at_barrier =
                    !unverified.is_empty() && unverified.binary_search(&stream).is_err();
                let reported = match &observation.activity {
                    Some(activity) if is_at_barrier => {
                        activity.time_since_call.max(activity.time_in_call)
                    }
                    Some(activity) => activity.time_since_call,
                    None => Duration::ZERO,
                };
                measure_idle_time(reported, observation.time)
            });
            // A worker that has marked every stream may be writing its results.
            if idle_times.min() >= Some(timeout)
                && !list_unmarked_streams(state, process).is_empty()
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
