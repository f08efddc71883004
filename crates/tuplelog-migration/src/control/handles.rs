//! Further handles: the processes that a worker opens besides the one that it was assigned, its *owner*.
//!
//! Every handle belongs to the assignment of its worker. It is a sign of life and of progress of that
//! worker, a suspension awaits it, and it can change nothing here once the assignment has ended.

use crate::control::Refusal;
use crate::types::control::Open;
use crate::types::job::ProcessState;
use crate::types::job::{AssignmentId, JobState, is_shell_process_name};
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId};

use super::{ControlState, Process};

impl Process {
    /// Returns the assignment of the worker that has opened the current incarnation.
    pub(super) fn get_opener(&self) -> Option<AssignmentId> {
        Some(AssignmentId { process: self.worker?, epoch: self.worker_epoch? })
    }
}

impl ControlState {
    /// Returns whether `worker` may still run. An owner is retired when its lease expires after its
    /// `finish`, although its worker may go on with other handles, so only a cancellation ends that one.
    pub(super) fn is_current_worker(&self, worker: AssignmentId) -> bool {
        match self.get_process(worker.process) {
            Some(owner) => owner.agent.is_some() && owner.epoch == worker.epoch,
            None => (self.get_owner_job(worker.process).and_then(|job| self.get_job_state(job)))
                .is_some_and(|state| state != JobState::Cancelled),
        }
    }

    pub(super) fn get_owner_job(&self, owner: ProcessId) -> Option<JobId> {
        self.get_process(owner).map_or_else(|| self.tables.finished.get(owner)?.job, |row| row.job)
    }

    /// Refuses a request of process `id` if the worker that has opened it has been replaced or stopped.
    pub(super) fn check_opener(&self, id: ProcessId) -> Result<(), Refusal> {
        match self.get_process(id).filter(|process| !process.is_finished()) {
            Some(process)
                if process.get_opener().is_some_and(|other| !self.is_current_worker(other)) =>
            {
                Err(Refusal)
            }
            _ => Ok(()),
        }
    }

    /// Returns the owner of process `id`, if that is a further handle of a worker that is still assigned.
    pub(crate) fn get_owner(&self, id: ProcessId) -> Option<ProcessId> {
        let worker = self.get_process(id)?.get_opener().filter(|worker| worker.process != id)?;
        self.get_process(worker.process)?;
        self.is_current_worker(worker).then_some(worker.process)
    }

    /// Returns the job of the owner of process `id`, or else its own.
    pub(super) fn get_supervising_job(&self, id: ProcessId) -> Option<JobId> {
        self.get_process(self.get_owner(id).unwrap_or(id))?.job
    }

    /// Iterates over the unfinished further handles that any worker of `owner` has opened last.
    pub(super) fn iter_further_handles(
        &self,
        owner: ProcessId,
    ) -> impl Iterator<Item = (ProcessId, &Process)> {
        self.unfinished_processes().filter(move |&(id, process)| {
            id != owner && process.get_opener().is_some_and(|worker| worker.process == owner)
        })
    }

    /// Returns whether a worker of `owner` has left a log that only another worker can continue.
    ///
    /// Nothing reopens the process of a shell command, or the earlier names of a program that has created
    /// a new one. A handle whose worker a migration has presumed counts while a hold awaits it. A skipped
    /// handle counts until the current worker has finished another, since that may have crashed before.
    pub(super) fn has_unfinished_handle(&self, owner: ProcessId) -> bool {
        let Process { epoch, new_name_epoch, .. } = self.tables.processes[&owner];
        let is_reopened = |handle: &Process| {
            !is_shell_process_name(&handle.name)
                && (new_name_epoch != Some(epoch) || handle.worker_epoch == Some(epoch))
                && !(self.is_skipped_handle(handle, owner) && self.has_finished_handle(owner))
        };
        self.iter_further_handles(owner).any(|(_, handle)| is_reopened(handle))
            || (self.has_awaited_logs(owner) && new_name_epoch != Some(epoch))
    }

    /// Returns the name of a further handle that any worker of the finished `owner` has left unfinished.
    /// A name that no worker opens again may belong to a thread that has died, so it counts too.
    pub(super) fn find_unfinished_handle(&self, owner: ProcessId) -> Option<&str> {
        let mut handles = self.unfinished_processes().filter(|&(id, process)| {
            let worker = process.get_opener().map(|worker| worker.process);
            id != owner && worker.or(process.abandoning_worker) == Some(owner)
        });
        handles.find(|(_, row)| !is_shell_process_name(&row.name)).map(|(_, handle)| &*handle.name)
    }

    /// Returns whether the worker of the further handle `id` has finished its own process. No later
    /// worker could continue that handle, so nothing but a cancellation may stop it.
    pub(super) fn is_handle_of_finished_owner(&self, id: ProcessId) -> bool {
        self.get_owner(id).is_some_and(|owner| self.tables.processes[&owner].is_finished())
            && self
                .get_process(id)
                .is_some_and(|handle| !handle.is_finished() && !is_shell_process_name(&handle.name))
    }

    /// Makes the open of a further handle wait while the job of its worker is suspended. Only a worker
    /// that has finished its own process runs then.
    pub(super) fn check_job_is_not_suspended(&self, open: &Open) -> Result<(), Refusal> {
        let job = open.worker.and_then(|owner| self.get_owner_job(owner));
        let is_suspended = job.and_then(|job| self.get_job_state(job)) == Some(JobState::Suspended);
        if is_suspended && open.assignment.is_none() && !is_shell_process_name(&open.name) {
            return Err(Refusal);
        }
        Ok(())
    }

    /// Refuses the open of a further handle after the `suspend` of the worker's own process. The next stage
    /// of a job script would otherwise publish an incomplete result.
    pub(super) fn check_owner_is_not_suspended(&self, open: &Open) -> Result<(), Refusal> {
        let owner = open.worker.and_then(|owner| self.get_process(owner));
        match owner.filter(|owner| owner.state == ProcessState::Suspended) {
            Some(_) if open.assignment.is_none() => Err(Refusal),
            _ => Ok(()),
        }
    }

    /// Notes whether the further handle `id`, which a worker has just opened, has a new name.
    pub(super) fn record_handle_name(&mut self, id: ProcessId) {
        let handle = &self.tables.processes[&id];
        if let Some(owner) = self.get_owner(id)
            && handle.incarnation == Incarnation(1)
            && !is_shell_process_name(&handle.name)
        {
            self.tables
                .processes
                .entry(owner)
                .and_modify(|row| row.new_name_epoch = Some(row.epoch));
        }
    }

    /// Refuses the `finish` of an owner whose further handle has called `suspend`. No later worker could
    /// continue that handle.
    pub(super) fn check_handles_are_not_suspended(&self, owner: ProcessId) -> Result<(), Refusal> {
        if self.get_process(owner).is_some_and(Process::is_open) && self.has_suspended(owner) {
            return Err(Refusal);
        }
        Ok(())
    }

    /// Refuses the `finish` of `owner`, if its worker is the first to finish beside an unfinished handle in
    /// `closed_handles`. An error may have closed that. But a program may also close a handle, and complete it
    /// after its own `finish`, so each handle restarts the worker only once.
    pub(super) fn check_closed_handles(
        &mut self,
        owner: ProcessId,
        closed_handles: &[ProcessId],
    ) -> Result<(), Refusal> {
        let Ok(process) = self.get_unfinished(owner) else { return Ok(()) };
        let (finish, mut result) = ((owner, process.epoch), Ok(()));
        for &id in closed_handles {
            if let Ok(handle) = self.get_unfinished(id)
                && *handle.refused_finish.get_or_insert(finish) == finish
            {
                result = Err(Refusal);
            }
        }
        result
    }

    /// Finishes the further handles that only workers of the cancelled `job` have ever opened. Another
    /// job or program may still need the log of any other one.
    pub(super) fn finish_handles_of_job(&mut self, job: JobId) {
        let handles = self.unfinished_processes().filter(|(_, handle)| {
            handle.launch.is_none()
                && handle.sole_worker.and_then(|owner| self.get_owner_job(owner)) == Some(job)
        });
        for id in Vec::from_iter(handles.map(|(id, _)| id)) {
            self.finish_process(id);
        }
    }

    /// Returns whether the current worker of `owner` has called `suspend`, with any of its handles.
    pub(super) fn has_suspended(&self, owner: ProcessId) -> bool {
        let process = &self.tables.processes[&owner];
        let is_suspended = |process: &Process| process.state == ProcessState::Suspended;
        is_suspended(process)
            || (!process.is_finished()
                && (self.iter_further_handles(owner))
                    .any(|(id, handle)| is_suspended(handle) && self.get_owner(id).is_some()))
    }

    /// Counts the progress of a further handle as that of its worker. A first incarnation does not
    /// count, because a program that crashes may open a new name each time.
    pub(super) fn credit_owner_with_progress(&mut self, id: ProcessId) {
        if let Some(owner) = self.get_owner(id)
            && self.tables.processes[&id].incarnation > Incarnation(1)
        {
            self.tables.processes.entry(owner).and_modify(|row| row.failures.reset_weight());
        }
    }
}
