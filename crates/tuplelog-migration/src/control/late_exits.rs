//! The exits of workers after `finish`. Such a worker may be writing its results, and has no successor,
//! so only its exit code 0 shows that they exist.

use crate::types::job::{AssignmentId, ExitCause};
use tuplelog_protocol::ids::ProcessId;

use super::ControlState;
use super::failures::Failure;

impl ControlState {
    /// Returns `exit` if it is a failure for a process that needs no further worker.
    fn filter_late_failure(&self, exit: Failure) -> Option<Failure> {
        match exit.0 {
            ExitCause::Code(0) => None,
            ExitCause::Unknown if self.format < 4 => None,
            _ => Some(exit),
        }
    }

    /// Like `Self::filter_late_failure`, for the reported `exit` of `worker`. A thread that dies does
    /// not change the exit code, so an unfinished handle is a failure too.
    pub(super) fn classify_late_exit(
        &self,
        worker: AssignmentId,
        exit: Failure,
    ) -> Option<Failure> {
        if self.format >= 5
            && exit.0 == ExitCause::Code(0)
            && let Some(name) = self.find_unfinished_handle(worker.process)
        {
            return Some((ExitCause::UnfinishedHandle(name.to_owned()), exit.1));
        }
        self.filter_late_failure(exit)
    }

    /// Retires a finished process whose agent is lost, so that its job can end. The worker may still run.
    pub(super) fn retire_without_exit(&mut self, id: ProcessId) {
        if self.format >= 4
            && let Some(process) = self.tables.processes.get(&id)
            && let Some(agent) = process.agent
        {
            let worker = AssignmentId { process: id, epoch: process.epoch };
            let workers = &mut self.tables.agents.finishing_workers;
            // Drops those of deleted spaces.
            workers.retain(|worker, _| self.tables.finished.get(worker.process).is_some());
            workers.insert(worker, (agent, process.placement_token));
        }
        self.retire_process(id, self.filter_late_failure((ExitCause::Unknown, String::new())));
    }

    /// Replaces the unknown outcome that `Self::retire_without_exit` has recorded for `worker`.
    pub(super) fn record_late_exit(&mut self, worker: AssignmentId, exit: Failure) {
        let Some((agent, _)) = self.tables.agents.finishing_workers.remove(&worker) else { return };
        self.tables.agents.advance_list_version(agent);
        let failure = self.classify_late_exit(worker, exit).map(Box::new);
        if let Some(process) = self.tables.finished.get_mut(worker.process) {
            process.late_failure = failure;
        }
    }
}
