//! The hold after a resume (R26) as the commands of format 3 maintain it: one set of processes for each
//! job. It decides whether such a command suspends or fails a job, so it must stay as it was released.

use crate::types::control::RecoveryProgress;
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId};

use crate::control::agents::SlotKind;
use crate::control::{Agent, ControlState, Process};

impl Process {
    fn get_format_3_job(&self) -> Option<JobId> {
        self.job.or(self.format_3_worker_job)
    }
}

impl ControlState {
    /// Lists the processes of `job`, and those that its workers have opened.
    pub(in crate::control) fn list_format_3_handles(&self, job: JobId) -> Vec<ProcessId> {
        let processes = self.tables.processes.iter();
        processes
            .filter(|(_, row)| row.get_format_3_job() == Some(job))
            .map(|(&id, _)| id)
            .collect()
    }

    pub(in crate::control) fn set_format_3_worker(
        &mut self,
        id: ProcessId,
        worker: Option<ProcessId>,
    ) {
        let job = worker.and_then(|worker| self.get_process(worker)?.job);
        self.tables.processes.entry(id).and_modify(|process| process.format_3_worker_job = job);
    }

    pub(in crate::control) fn begin_format_3_hold(&mut self, job: JobId) {
        let mut awaited = self.list_format_3_handles(job);
        awaited.retain(|id| {
            let process = self.tables.processes.get_mut(id).expect("a listed process exists");
            let is_awaited = (process.job.is_none() || process.launch.is_some())
                && process.incarnation > Incarnation(0)
                && !process.is_finished();
            if is_awaited {
                process.stopped_incarnation = process.incarnation;
            }
            is_awaited
        });
        let record = self.tables.jobs.get_mut(job).expect("a resumed job exists");
        record.format_3_hold = awaited.into_iter().collect();
    }

    pub(in crate::control) fn advance_format_3_hold(
        &mut self,
        id: ProcessId,
        progress: RecoveryProgress,
    ) {
        let process = &self.tables.processes[&id];
        if progress == RecoveryProgress::Waiting
            && process.incarnation > process.stopped_incarnation
        {
            self.leave_format_3_hold(id);
        }
    }

    pub(in crate::control) fn leave_format_3_hold(&mut self, id: ProcessId) {
        let job = self.get_process(id).and_then(Process::get_format_3_job);
        if let Some(job) = job.and_then(|job| self.tables.jobs.get_mut(job)) {
            job.format_3_hold.remove(&id);
        }
    }

    /// Ends the hold if it awaits only further handles, and members for which no agent has a slot. If a
    /// worker has crashed while one of them was replaying, the job fails instead.
    pub(in crate::control) fn end_format_3_hold(&mut self, id: JobId, resume_count: u64) {
        let Ok(job) = self.tables.jobs.get(id) else { return };
        let has_free_slot = self.agents().values().any(|agent: &Agent| {
            agent.get_slot_kind(agent.count_used_slots()) == Some(SlotKind::Ordinary)
        });
        let mut awaited = job.format_3_hold.iter().filter_map(|&id| self.get_process(id));
        let can_start =
            |row: &Process| row.job == Some(id) && (row.agent.is_some() || has_free_slot);
        if self.cluster().settings().is_none()
            || job.resume_count != resume_count
            || !job.is_active()
            || awaited.clone().any(can_start)
        {
            return;
        }
        let is_child_replaying =
            awaited.any(|row| row.job.is_none() && row.incarnation > row.stopped_incarnation);
        let mut suspects =
            if is_child_replaying { &job.remaining } else { &job.format_3_hold }.iter();
        let has_crashed = |row: &Process| row.job.is_some() && row.failures.has_reached(1);
        if let Some(&suspect) =
            suspects.find(|&&other| self.get_process(other).is_some_and(has_crashed))
        {
            return self.fail_job(suspect);
        }
        let job = self.tables.jobs.get_mut(id).expect("an active job exists");
        for id in std::mem::take(&mut job.format_3_hold) {
            if let Some(process) = self.tables.processes.get_mut(&id)
                && process.job.is_none()
                && process.incarnation == process.stopped_incarnation
            {
                process.format_3_worker_job = None;
            }
        }
    }

    /// Makes later holds await the further handles of earlier formats.
    ///
    /// Format 3 stores only the job of a handle, and formats 1 and 2 not even that, so there any process
    /// outside a job may be a handle of a job in its space. Each is awaited from the first member of the
    /// job, until its next open names its worker.
    pub(super) fn migrate_format_3_holds(&mut self) {
        let mut held_jobs = Vec::new();
        for (&job, record) in &mut self.tables.jobs.records {
            let is_held = !std::mem::take(&mut record.format_3_hold).is_empty();
            held_jobs.extend((is_held && record.is_active()).then_some(job));
            let processes = &mut self.tables.processes;
            let is_launched = |row: &Process| row.launch.is_some() && !row.is_finished();
            let member = record.remaining.iter().copied().find(|id| is_launched(&processes[id]));
            for process in processes.values_mut().filter(|row| row.job.is_none()) {
                let is_of_format_2 = process.space == record.space
                    && process.open_token.is_some()
                    && process.last_format_2_call.is_none();
                if process.format_3_worker_job.take_if(|other| *other == job).is_some()
                    || is_of_format_2
                {
                    process.worker = process.worker.or(member);
                }
            }
        }
        held_jobs.into_iter().for_each(|job| self.begin_verification(job));
    }
}
