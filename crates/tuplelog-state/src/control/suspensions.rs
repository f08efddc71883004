//! The wait for checkpoints before a job is suspended, or fails.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::admission::Shortfall;
use tuplelog_protocol::control::SuspensionRequester;
use tuplelog_protocol::event::JobEventKind;
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId};
use tuplelog_protocol::job::JobState;

use super::ControlState;
use super::logs::LogState;
use super::table::{Diff, Set};
use super::workers::WorkerState;

/// The progress of a job in the state `Suspending`.
#[derive(Clone, Debug, Serialize, Deserialize, Diff)]
pub(super) struct Suspension {
    pub timeout: Duration,
    /// The workers and external processes that have not committed a checkpoint since the suspension began.
    pub awaited: Set<ProcessId>,
}

impl ControlState {
    pub(super) fn begin_suspension(&mut self, job: JobId, timeout: Duration) {
        // A job that fails needs only the flushes of its survivors.
        let awaits_restarts = !self.is_failing(job);
        let is_awaited = |id: &ProcessId| {
            let log = &self.tables.logs[id];
            let state = self.tables.workers.get(id).map(|worker| worker.state);
            let is_restarting = log.incarnation > Incarnation(0)
                && matches!(state, Some(WorkerState::Queued | WorkerState::Assigned));
            matches!(log.state, LogState::Recovering | LogState::Live | LogState::Marked)
                || (awaits_restarts && is_restarting)
        };
        let remaining = self.tables.jobs.records[&job].remaining.iter().copied();
        let awaited: Set<_> = remaining.filter(is_awaited).collect();
        // Until the barrier opens, no worker has saved a checkpoint or extended its log. So only a `suspend`
        // is worth the wait.
        let is_cooperative =
            |id: &ProcessId| self.tables.logs[id].asking_incarnation > Incarnation(0);
        let awaits_suspend =
            awaits_restarts && !timeout.is_zero() && awaited.iter().any(is_cooperative);
        if awaited.is_empty() || (self.is_job_barrier_closed(job) && !awaits_suspend) {
            return self.complete_suspension(job);
        }
        self.set_job_state(job, JobState::Suspending);
        self.tables.jobs.suspensions.insert(job, Suspension { timeout, awaited });
        self.tables.cluster.advance_map_version();
    }

    /// Suspends the job of the stalled stream `id`. The logs have everything that a flush would save.
    pub(super) fn suspend_for_capacity(&mut self, id: ProcessId, shortfall: Shortfall) {
        let worker = self.tables.logs.get(&id).and_then(|log| self.locate_worker(log.worker?));
        let is_running =
            |(job, _): &(JobId, _)| self.tables.jobs.records[job].state == JobState::Running;
        let Some((job, worker)) = worker.filter(is_running) else { return };
        self.record_event(job, JobEventKind::Stalled(worker, shortfall));
        let record = self.get_job_mut(job);
        (record.suspension_requester, record.shortfall) =
            (Some(SuspensionRequester::Capacity), Some(shortfall));
        record.revision += 1;
        self.complete_suspension(job);
    }

    /// Iterates over the jobs that are suspended for lack of capacity, each with its revision.
    pub fn stalled_jobs(&self) -> impl Iterator<Item = (JobId, u64, Shortfall)> {
        let records = self.tables.jobs.records.iter();
        records.filter_map(|(&id, job)| Some((id, job.revision, job.get_shortfall()?)))
    }

    /// Shortens the suspension of `job`, if that has a longer timeout.
    pub(super) fn lower_suspension_timeout(&mut self, job: JobId, timeout: Duration) {
        if let Some(suspension) = self.tables.jobs.suspensions.get_mut(&job) {
            suspension.timeout = suspension.timeout.min(timeout);
        }
    }

    /// Makes a suspension of `job` wait for `worker`, which has been opened since it began.
    pub(super) fn await_checkpoint(&mut self, job: JobId, worker: ProcessId) {
        if let Some(suspension) = self.tables.jobs.suspensions.get_mut(&job) {
            suspension.awaited.insert(worker);
        }
    }

    pub(super) fn stop_awaiting_checkpoint(&mut self, job: JobId, process: ProcessId) {
        let Some(suspension) = self.tables.jobs.suspensions.get_mut(&job) else { return };
        suspension.awaited.remove(&process);
        if suspension.awaited.is_empty() {
            self.complete_suspension(job);
        }
    }

    /// Returns whether the worker `id` has called `suspend`, and its job is suspending.
    pub(super) fn is_stopping(&self, id: ProcessId) -> bool {
        self.tables.jobs.suspensions.contains_key(&self.tables.workers[&id].job)
            && self.tables.logs[&id].state == LogState::Suspended
    }

    /// Ends the assignment of a worker for the rest of a suspension, if it has called `suspend`.
    /// Returns whether it did.
    pub(super) fn stop_suspended_worker(&mut self, id: ProcessId) -> bool {
        let is_stopping = self.is_stopping(id);
        if is_stopping {
            self.unassign_worker(id, WorkerState::Suspended);
            self.stop_awaiting_checkpoint(self.tables.workers[&id].job, id);
        }
        is_stopping
    }

    /// Lists the workers that have stopped in the suspension of `job`, and share a group with one that it awaits.
    pub fn list_stopped_partners(&self, job: JobId) -> Vec<ProcessId> {
        let list_groups = |id: ProcessId| {
            let streams = self.list_streams(id).into_iter();
            let memberships = streams.flat_map(|id| &self.tables.logs[&id].groups.memberships);
            let formed = memberships.flat_map(|all| all.values().map(|own| own.group));
            formed.chain(self.get_ensemble_position(id).map(|position| position.id))
        };
        let awaited = self.get_awaited_processes(job).filter(|_| !self.is_failing(job));
        let groups: BTreeSet<_> = awaited
            .into_iter()
            .flat_map(|ids| ids.iter())
            .flat_map(|&id| list_groups(id))
            .collect();
        let mut workers = self.list_workers_in(job, &[WorkerState::Suspended]);
        workers.retain(|&id| list_groups(id).any(|group| groups.contains(&group)));
        workers
    }

    pub(super) fn restart_stopped_workers(&mut self, workers: Vec<ProcessId>) {
        for id in workers {
            let worker = self.tables.workers.get(&id);
            if let Some(worker) = worker.filter(|worker| worker.state == WorkerState::Suspended) {
                self.await_checkpoint(worker.job, id);
                self.requeue_worker(id);
            }
        }
    }

    pub(super) fn end_suspension(&mut self, job: JobId, revision: u64) {
        let Some(suspension) = self.tables.jobs.suspensions.get(&job).cloned() else { return };
        if self.tables.jobs.records[&job].revision != revision {
            return;
        }
        // A program that has not asked `is_suspend_requested` since its resume may have changed, so the
        // next suspension expects no `suspend` of it.
        let has_waited = !suspension.timeout.is_zero() && !self.is_job_barrier_closed(job);
        for &id in suspension.awaited.iter().filter(|_| has_waited) {
            let log = self.get_log_mut(id);
            if !log.has_asked_for_suspension() {
                log.asking_incarnation = Incarnation(0);
            }
        }
        self.complete_suspension(job);
    }

    fn is_failing(&self, job: JobId) -> bool {
        !self.list_workers_in(job, &[WorkerState::Failed]).is_empty()
    }

    pub(super) fn complete_suspension(&mut self, job: JobId) {
        let state = if self.is_failing(job) { JobState::Failed } else { JobState::Suspended };
        self.stop_job(job, state);
    }

    /// Returns the processes for whose checkpoints the suspension of `job` waits.
    pub fn get_awaited_processes(&self, job: JobId) -> Option<&Set<ProcessId>> {
        Some(&self.tables.jobs.suspensions.get(&job)?.awaited)
    }

    /// Returns the processes that `job` still waits for, if it fails when its suspension ends.
    pub fn get_awaited_survivors(&self, job: JobId) -> Option<&Set<ProcessId>> {
        self.get_awaited_processes(job).filter(|_| self.is_failing(job))
    }

    /// Stops the failed worker `id`, and suspends the others. A resumed job uses no peer checkpoint, so
    /// they flush theirs first (R19).
    pub(super) fn suspend_failing_job(&mut self, id: ProcessId, timeout: Duration) {
        let job = self.tables.workers[&id].job;
        assert!(self.tables.jobs.records[&job].is_active(), "job {job} fails while it is stopped");
        self.unassign_worker(id, WorkerState::Failed);
        if self.tables.jobs.suspensions.contains_key(&job) {
            if self.is_job_barrier_closed(job) {
                return self.complete_suspension(job);
            }
            return self.stop_awaiting_checkpoint(job, id);
        }
        self.begin_suspension(job, timeout);
        // Workers tell suspensions apart by the revision.
        let record = self.get_job_mut(job);
        record.revision += u64::from(record.is_active());
    }
}
