//! The exits of workers: what they count as, and the action that the leader chose.

use std::collections::BTreeMap;

use tuplelog_protocol::event::InterruptionCause;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, JobId, ProcessId};
use tuplelog_protocol::inspect::ProcessState;
use tuplelog_protocol::job::{Assignment, AssignmentId, ExitCause, ExitReport};

use super::failures::{FailureCount, FailureCounter};
use super::jobs::Job;
use super::{ControlState, FailureAction, Process};

/// The failures of a process since it last made progress.
#[derive(Clone, Debug)]
pub struct FailureHistory<'a> {
    /// The name of the process.
    pub name: &'a str,
    /// Its job.
    pub job: JobId,
    /// The limit of that job.
    pub max_failure_count: u32,
    /// The failures on each agent.
    pub counts: BTreeMap<AgentId, FailureCount>,
    /// The cause of the newest failure.
    pub last_cause: &'a ExitCause,
}

impl ControlState {
    /// Returns the failures of a process, if it has ever had one.
    pub fn get_failure_history(&self, id: ProcessId) -> Option<FailureHistory<'_>> {
        let process = self.get_process(id)?;
        let (cause, _) = process.failures.last_failure.as_deref()?;
        self.build_history(process, &process.failures, cause)
    }

    /// Returns what [`Self::get_failure_history`] will after `report`, if that is a new failure.
    pub fn predict_failure_history<'a>(
        &'a self,
        report: &'a ExitReport,
    ) -> Option<FailureHistory<'a>> {
        self.get_assigned_agent(report.process, report.epoch)?;
        let process = self
            .get_process(report.process)
            .filter(|process| process.state != ProcessState::Suspended)?;
        self.build_history(process, &self.count_exit(process, &report.cause)?, &report.cause)
    }

    fn build_history<'a>(
        &self,
        process: &'a Process,
        failures: &FailureCounter,
        last_cause: &'a ExitCause,
    ) -> Option<FailureHistory<'a>> {
        let max_failure_count = self.get_job_of(process)?.max_failure_count;
        let counts = failures.count_by_agent(max_failure_count);
        Some(FailureHistory {
            name: &process.name,
            job: process.job?,
            max_failure_count,
            counts,
            last_cause,
        })
    }

    pub(super) fn get_job_of(&self, process: &Process) -> Option<&Job> {
        self.tables.jobs.records.get(&process.job?)
    }

    /// Returns the failures of `process` after an exit, or `None` if it needs no further worker.
    fn count_exit(&self, process: &Process, cause: &ExitCause) -> Option<FailureCounter> {
        // A pipeline, a signal handler or a Fortran `stop` turns a crash into exit code 0, and
        // finishing frees the checkpoint and the log. So code 0 finishes only a process without either.
        let was_opened = process.open_token.is_some();
        if process.is_finished() || (*cause == ExitCause::Code(0) && !was_opened) {
            return None;
        }
        // A mistyped directory looks like a fault of every machine, but a job that has run has none.
        let has_run =
            was_opened || self.get_job_of(process).is_some_and(|job| job.finished_count > 0);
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
        let process = self.get_process(id).filter(|process| process.agent.is_some())?;
        if process.epoch != epoch {
            let is_repeated = process.restarted_epoch == Some(epoch) && !process.is_finished();
            return self.build_assignment(id).filter(|_| is_repeated);
        }
        if process.state == ProcessState::Suspended {
            if !self.stop_suspended_process(id) {
                self.restart_process(id, epoch);
            }
            return self.build_assignment(id);
        }
        let Some(mut failures) = self.count_exit(process, &cause) else {
            // `Unknown` is no evidence of a failure.
            let has_failed = !matches!(cause, ExitCause::Code(0) | ExitCause::Unknown);
            self.finish_process(id);
            self.retire_process(id, has_failed.then_some((cause, output_tail)));
            return None;
        };
        self.record_interruption(id, InterruptionCause::Exit(cause.clone()));
        let process = self.tables.processes.get_mut(&id)?;
        // The replay may have diverged, whether or not it has noticed (R8).
        if self.old_format.is_none()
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

impl Process {
    /// Returns the agent of the process, if the previous assignment was on the same one.
    pub fn get_restarting_agent(&self) -> Option<AgentId> {
        self.restarted_epoch.and(self.agent)
    }
}
