//! The wait for checkpoints before a job is suspended, or fails.

use std::time::Duration;

use crate::types::job::JobState;
use crate::types::job::ProcessState;
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId};

use super::ControlState;
use super::jobs::{Job, Suspension};

impl ControlState {
    pub(super) fn begin_suspension(&mut self, job: JobId, timeout: Duration) {
        let mut awaited = self.tables.jobs.list_remaining(job);
        let handles = self.unfinished_processes().map(|(id, _)| id);
        awaited.extend(handles.filter(|&id| self.get_supervising_job(id) == Some(job)));
        // A job that fails needs only the flushes of its survivors.
        let awaits_restarts =
            self.format >= 4 && self.list_processes_in(job, &[ProcessState::Failed]).is_empty();
        awaited.retain(|id| {
            let process = &self.tables.processes[id];
            let is_restarting = process.incarnation > Incarnation(0) && self.will_run(job, *id);
            process.is_open() || (awaits_restarts && is_restarting)
        });
        // Until the verification has ended, no process has saved a checkpoint or extended its log.
        let Job { verification, format_3_hold, .. } = &self.tables.jobs.records[&job];
        let is_unchanged =
            !verification.is_complete() && (verification.is_after_resume || !awaits_restarts);
        if awaited.is_empty() || is_unchanged || !format_3_hold.is_empty() {
            awaited = self.list_unstoppable_handles(job);
        }
        if awaited.is_empty() {
            return self.complete_suspension(job);
        }
        self.set_job_state(job, JobState::Suspending);
        let suspension = Suspension { timeout, awaited: awaited.into_iter().collect() };
        self.tables.jobs.suspensions.insert(job, suspension);
        self.tables.cluster.advance_map_version();
    }

    /// Returns whether a suspension waits for the `suspend` of process `id`, and for no other checkpoint.
    pub(super) fn is_expected_to_suspend(&self, id: ProcessId) -> bool {
        let process = &self.tables.processes[&id];
        match self.format {
            ..7 => process.has_asked_for_suspension(),
            7.. => process.asking_incarnation > Incarnation(0),
        }
    }

    /// Stops expecting a `suspend` of the processes that `job` awaits and that have not asked
    /// `is_suspend_requested` since its resume. Their program may have changed.
    fn reset_asking_incarnations(&mut self, job: JobId) {
        for id in self.get_awaited_processes(job).cloned().unwrap_or_default() {
            if let Some(process) = self.tables.processes.get_mut(&id)
                && !process.has_asked_for_suspension()
            {
                process.asking_incarnation = Incarnation(0);
            }
        }
    }

    /// Shortens the suspension of `job`, if that has a longer timeout.
    pub(super) fn lower_suspension_timeout(&mut self, job: JobId, timeout: Duration) {
        let suspension = self.tables.jobs.suspensions.entry(job);
        suspension.and_modify(|row| row.timeout = row.timeout.min(timeout));
    }

    /// Makes a suspension wait for process `id`, which a worker has opened since it began.
    pub(super) fn await_checkpoint(&mut self, id: ProcessId) {
        if let Some(job) = self.get_supervising_job(id) {
            self.tables.jobs.suspensions.entry(job).and_modify(|row| _ = row.awaited.insert(id));
        }
    }

    pub(super) fn stop_awaiting_checkpoint(&mut self, job: Option<JobId>, process: ProcessId) {
        let Some(job) = job else { return };
        let Some(suspension) = self.tables.jobs.suspensions.get_mut(&job) else { return };
        suspension.awaited.remove(&process);
        if !suspension.awaited.is_empty() {
            return;
        }
        let handles = self.list_unstoppable_handles(job);
        if handles.is_empty() {
            return self.complete_suspension(job);
        }
        self.tables.jobs.suspensions.entry(job).and_modify(|row| row.awaited.extend(handles));
    }

    /// Lists the handles that must finish before `job` is suspended. A job that fails waits for none.
    pub(crate) fn list_unstoppable_handles(&self, job: JobId) -> Vec<ProcessId> {
        if self.format < 5 || !self.list_processes_in(job, &[ProcessState::Failed]).is_empty() {
            return Vec::new();
        }
        let is_unstoppable = |&id: &ProcessId| {
            self.is_handle_of_finished_owner(id) && self.get_supervising_job(id) == Some(job)
        };
        self.unfinished_processes().map(|(id, _)| id).filter(is_unstoppable).collect()
    }

    /// Returns whether the worker of process `id` has called `suspend`, and its job is suspending.
    pub(super) fn is_stopping(&self, id: ProcessId) -> bool {
        let job = self.tables.processes[&id].job;
        job.is_some_and(|job| self.tables.jobs.suspensions.contains_key(&job))
            && self.has_suspended(id)
    }

    /// Ends the assignment of a process for the rest of a suspension, if it has called `suspend`.
    /// Returns whether it did.
    pub(super) fn stop_suspended_process(&mut self, id: ProcessId) -> bool {
        let is_stopped = self.is_stopping(id);
        if is_stopped {
            let process = self.tables.processes.get_mut(&id).expect("a stopping process exists");
            process.state = ProcessState::Suspended;
            let job = process.job;
            self.unassign_process(id);
            self.stop_awaiting_verification(id);
            self.stop_awaiting_checkpoint(job, id);
            job.into_iter().for_each(|job| self.stop_awaiting_handles_of(job, id));
        }
        is_stopped
    }

    /// Ends the wait for the further handles of `owner`, which gets no other worker in this suspension.
    pub(super) fn stop_awaiting_handles_of(&mut self, job: JobId, owner: ProcessId) {
        let awaited = self.get_awaited_processes(job).into_iter().flatten().copied();
        let is_handle = |id: &ProcessId| {
            self.get_process(*id)
                .is_some_and(|row| row.job != Some(job) && row.worker == Some(owner))
        };
        for id in Vec::from_iter(awaited.filter(is_handle)) {
            self.stop_awaiting_checkpoint(Some(job), id);
        }
    }

    pub(super) fn end_suspension(&mut self, job: JobId, revision: u64) {
        let is_due = |job: &Job| job.state == JobState::Suspending && job.revision == revision;
        if !self.tables.jobs.get(job).is_ok_and(is_due) {
            return;
        }
        if self.list_unstoppable_handles(job).is_empty() {
            let suspension = self.tables.jobs.suspensions.get(&job);
            if self.format >= 7 && suspension.is_some_and(|row| !row.timeout.is_zero()) {
                self.reset_asking_incarnations(job);
            }
            return self.complete_suspension(job);
        }
        // Stopping such a handle would lose its work, so the job runs on.
        self.resume_suspending_job(job);
        self.tables.jobs.get_mut(job).expect("the job is due").revision += 1;
    }

    fn complete_suspension(&mut self, job: JobId) {
        match self.list_processes_in(job, &[ProcessState::Failed]).first() {
            Some(&id) => self.fail_job(id),
            None => self.stop_job(job, JobState::Suspended),
        }
    }

    pub(super) fn list_processes_in(&self, job: JobId, states: &[ProcessState]) -> Vec<ProcessId> {
        let mut processes = self.tables.jobs.list_remaining(job);
        processes.retain(|&id| self.get_process(id).is_some_and(|row| states.contains(&row.state)));
        processes
    }

    /// Stops process `id`, which has failed too often, and suspends the others. A resumed job uses no
    /// peer checkpoint, so they flush theirs first (R19).
    pub(super) fn suspend_failing_job(&mut self, id: ProcessId, timeout: Duration) {
        let Some(job) = self.get_process(id).and_then(|process| process.job) else { return };
        self.unassign_process(id);
        if let Some(process) = self.tables.processes.get_mut(&id) {
            process.state = ProcessState::Failed;
        }
        if self.tables.jobs.suspensions.contains_key(&job) {
            self.stop_awaiting_handles_of(job, id);
            return self.stop_awaiting_checkpoint(Some(job), id);
        }
        self.begin_suspension(job, timeout);
        // Workers tell suspensions apart by the revision.
        if let Some(record) = self.tables.jobs.get_mut(job).filter(|record| record.is_active()) {
            record.revision += 1;
        }
    }
}
