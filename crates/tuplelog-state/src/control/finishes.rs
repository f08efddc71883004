//! The end of a process. A `finish` ends an external process at once. It only marks a stream, whose
//! worker may still be writing its results: that is finished by its exit with code 0 (R10).

use tuplelog_protocol::ids::{Incarnation, ProcessId};
use tuplelog_protocol::job::StreamPosition;
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::assignments::AssignmentState;
use super::finished::CheckpointDisposal;
use super::logs::LogState;
use super::workers::WorkerState;

impl ControlState {
    /// Applies the `finish` that a program has called.
    pub(super) fn apply_finish(
        &mut self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        if !self.tables.logs.contains_key(&id) {
            return self.check_repeated_finish(id, incarnation);
        }
        let Some(worker) = self.check_opener(id, incarnation)?.worker else {
            self.complete_process(id);
            return Ok(());
        };
        // A `finish` is not logged, so a logged call of another stream may depend on it. It therefore
        // waits for no barrier, and the success of the worker is deferred instead.
        self.get_log_mut(id).state = LogState::Marked;
        self.abandon_unflushed_checkpoint(worker);
        // It follows the frontier call (R9), whose reports may still be on their way.
        self.record_recovery(worker);
        self.record_verification(worker, &[id]);
        let is_marked = |stream| self.tables.logs[stream].state == LogState::Marked;
        if self.tables.workers[&worker].streams.iter().all(is_marked) {
            self.end_standby(worker);
            self.set_assignment_state(worker, AssignmentState::Finishing);
        }
        Ok(())
    }

    /// Finishes an external process or a worker for an operator, unless an agent runs it. It frees the
    /// checkpoint, also that of an external process that has already finished. Of a retired member it frees only the log.
    pub(super) fn force_finish(
        &mut self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        let Some(log) = self.tables.logs.get(&id) else {
            self.check_repeated_finish(id, incarnation)?;
            self.free_external_checkpoint(id);
            self.free_retained_logs(id);
            return Ok(());
        };
        if log.incarnation != incarnation || incarnation == Incarnation(0) {
            return Err(log.build_fenced_refusal());
        }
        let owner = log.worker.unwrap_or(id);
        if self.tables.assignments.contains_key(&owner) {
            let name = &log.name;
            return Err(Refusal::Invalid(format!(
                "an agent is running {name:?}; use `tuplelog job cancel`"
            )));
        }
        self.finish_process(owner);
        Ok(())
    }

    fn check_repeated_finish(
        &self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        let current = self.tables.finished.get(&id).ok_or(Refusal::Finished)?.incarnation;
        if incarnation != current || current == Incarnation(0) {
            return Err(Refusal::Fenced { current });
        }
        Ok(())
    }

    /// Ends a worker with all its streams, or an external process, and frees its checkpoint.
    pub(super) fn finish_process(&mut self, id: ProcessId) {
        self.end_process(id, CheckpointDisposal::Free);
    }

    /// Ends a worker that has succeeded, or an external process that has called `finish`. Its
    /// checkpoint stays until an operator frees it, because it may be the only record of the run.
    pub(super) fn complete_process(&mut self, id: ProcessId) {
        self.end_process(id, CheckpointDisposal::Retain);
    }

    pub(super) fn end_process(&mut self, id: ProcessId, disposal: CheckpointDisposal) {
        let process = self.get_process(id).expect("an unfinished process has a log");
        let (job, position, streams) = (process.job(), process.get_stream(), self.list_streams(id));
        assert_eq!(position.worker, id, "a stream finishes only with its worker");
        let mut was_awaited = false;
        if self.tables.workers.contains_key(&id) {
            self.record_member_end(id, disposal);
            self.unassign_worker(id, WorkerState::Stopped);
            was_awaited = self.remove_from_job_barrier(id);
            self.tables.workers.remove(&id);
        }
        for stream in streams {
            let index = self.tables.logs[&stream].stream_index;
            self.end_log(stream, StreamPosition { index, ..position }, disposal);
        }
        let Some(job) = job else { return };
        self.remove_from_job(job, id);
        self.stop_awaiting_checkpoint(job, id);
        if was_awaited {
            self.release_job_if_verified(job);
        }
    }
}
