//! The exits of workers: what they count as, and the action that the leader chose.

use crate::types::event::InterruptionCause;
use crate::types::job::ProcessState;
use crate::types::job::{Assignment, AssignmentId, ExitCause, ExitReport};
use tuplelog_protocol::ids::{AssignmentEpoch, ProcessId};

use super::failures::FailureCounter;
use super::jobs::Job;
use super::{ControlState, FailureAction, Process};

impl ControlState {
    pub(super) fn get_job_of(&self, process: &Process) -> Option<&Job> {
        self.tables.jobs.records.get(&process.job?)
    }

    /// Learns that the assigned worker of a process has run.
    pub(super) fn record_start(&mut self, id: ProcessId) {
        if self.format >= 4
            && let Some(process) = self.tables.processes.get(&id).filter(|row| row.agent.is_some())
            && let Some((job, launch)) = process.job.zip(process.launch.as_ref())
            && let Some(job) = self.tables.jobs.get_mut(job)
        {
            job.started_groups.insert(launch.get_group_index());
        }
    }

    /// Iterates over the groups of the job of `process` that have run in its working directory, and
    /// yields the program of each.
    fn iterate_started_programs(&self, process: &Process) -> impl Iterator<Item = Option<&String>> {
        let (job, source) = (self.get_job_of(process), process.launch.as_ref());
        let get_launch = move |index: Option<usize>| Some(&job?.groups.get(index?)?.launch);
        let get_directory = move |index| get_launch(index)?.working_directory.as_ref();
        let directory = source.map(|source| get_directory(source.get_group_index()));
        (job.into_iter().flat_map(|job| &job.started_groups))
            .filter(move |&&index| Some(get_directory(index)) == directory)
            .map(move |&index| get_launch(index)?.command.first())
    }

    /// Returns the failures of process `id` after an exit, or `None` if it needs no further worker.
    fn count_exit(&self, id: ProcessId, cause: &ExitCause) -> Option<FailureCounter> {
        let process = &self.tables.processes[&id];
        // A pipeline, a signal handler or a Fortran `stop` turns a crash into exit code 0, and
        // finishing frees the checkpoint and the log. So code 0 finishes only a process without either.
        let was_opened = process.open_token.is_some();
        let is_done =
            *cause == ExitCause::Code(0) && !was_opened && !self.has_unfinished_handle(id);
        if process.is_finished() || is_done {
            return None;
        }
        // A mistyped directory looks like a fault of every machine, but one in which a worker has run is not.
        let has_run = match self.format {
            ..4 => was_opened || self.get_job_of(process).is_some_and(|job| job.finished_count > 0),
            4.. => self.iterate_started_programs(process).next().is_some(),
        };
        let is_exempt = has_run && matches!(cause, ExitCause::MachineFault(_));
        let mut failures = process.failures.clone();
        let agent = process.agent.filter(|_| !is_exempt);
        failures.count_failure(agent, cause, process.is_open());
        Some(failures)
    }

    /// Ends the assignment in `report`, and returns the one that follows it on the same agent.
    pub(super) fn report_exit(
        &mut self,
        report: ExitReport,
        action: FailureAction,
    ) -> Option<Assignment> {
        let ExitReport { process: id, epoch, cause, output_tail } = report;
        // The exit of a standby changes nothing in its process (R24).
        if self.get_standby_agent(AssignmentId { process: id, epoch }).is_some() {
            self.end_standby(id);
            return None;
        }
        let Some(process) = self.get_process(id).filter(|process| process.agent.is_some()) else {
            self.record_late_exit(AssignmentId { process: id, epoch }, (cause, output_tail));
            return None;
        };
        if process.epoch != epoch {
            let is_repeated = process.restarted_epoch == Some(epoch) && !process.is_finished();
            return self.build_assignment(id).filter(|_| is_repeated);
        }
        if self.has_suspended(id) {
            if !self.stop_suspended_process(id) {
                self.restart_process(id, epoch);
            }
            return self.build_assignment(id);
        }
        let Some(mut failures) = self.count_exit(id, &cause) else {
            // The program may have changed, and may turn its failure to start into code 0 (R26).
            if !process.is_finished()
                && process.job.is_some_and(|other| self.get_held_revision(other).is_some())
            {
                self.tables.processes.get_mut(&id)?.has_exited_in_hold = true;
                self.void_replays_of_hold(id);
                self.requeue_process(id);
                return None;
            }
            let worker = AssignmentId { process: id, epoch };
            let late_failure = self.classify_late_exit(worker, (cause, output_tail));
            self.record_start(id);
            self.finish_process(id);
            self.retire_process(id, late_failure);
            return None;
        };
        self.record_interruption(id, InterruptionCause::Exit(cause.clone()));
        if !cause.is_external() {
            self.record_failure_in_hold(id);
            self.void_replays_of_hold(id);
        }
        let process = self.tables.processes.get_mut(&id)?;
        // The replay may have diverged, whether or not it has noticed (R8).
        if self.format >= 4
            && process.state == ProcessState::Recovering
            && process.replay.is_some()
            && !cause.is_external()
        {
            process.lineage.remove_replays();
        }
        failures.last_failure = Some(Box::new((cause, output_tail)));
        process.failures = failures;
        self.handle_failures(id, epoch, action);
        self.build_assignment(id)
    }

    pub(super) fn handle_failures(
        &mut self,
        id: ProcessId,
        epoch: AssignmentEpoch,
        action: FailureAction,
    ) {
        if self.get_assigned_agent(id, epoch).is_none() {
            return;
        }
        match action {
            FailureAction::Restart => self.restart_process(id, epoch),
            FailureAction::Move(_) => self.displace_process(id),
            FailureAction::FailJob => self.fail_job(id),
            FailureAction::FlushAndFailJob(timeout) => self.suspend_failing_job(id, timeout),
        }
    }
}
