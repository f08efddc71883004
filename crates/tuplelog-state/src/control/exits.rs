//! The exits of workers: what they count as, and the action that the leader chose.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::event::InterruptionCause;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, Incarnation, JobId, ProcessId};
use tuplelog_protocol::job::{Assignment, AssignmentId, ExitCause, ExitReport, StandbyMode};

use super::assignments::AssignmentState;
use super::failures::{FailureCount, FailureCounter};
use super::logs::LogState;
use super::workers::{LaunchSource, Worker, WorkerState};
use super::{ControlState, FailureAction};

/// How long a failing job waits for its other workers to flush their peer checkpoints.
const FAILURE_FLUSH_TIMEOUT: Duration = Duration::from_mins(1);

/// The failures of a worker since it last made progress.
#[derive(Clone, Debug)]
pub struct FailureHistory<'a> {
    /// The name of the worker.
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

/// What the exit of the current assignment of a worker means.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ExitOutcome {
    Success,
    /// It follows a `suspend`, so its code is irrelevant. Or the program was outdated before its open.
    Restart,
    /// Code 0 without an open. A restart would repeat the effects of the command, and end the same way.
    MissingOpen,
    Failure,
}

impl ControlState {
    fn classify_exit(&self, id: ProcessId, cause: &ExitCause) -> ExitOutcome {
        if self.tables.logs[&id].state == LogState::Suspended
            || *cause == ExitCause::ProgramOutdated
        {
            return ExitOutcome::Restart;
        }
        // A pipeline, a signal handler or a Fortran `stop` turns a crash into exit code 0, so that code
        // alone finishes only a worker that has declared no streams.
        let has_streams = self.count_declared_streams(&self.tables.workers[&id]) > 0;
        match (cause, self.tables.assignments[&id].state) {
            (ExitCause::Code(0), AssignmentState::Starting) if has_streams => {
                ExitOutcome::MissingOpen
            }
            (ExitCause::Code(0), AssignmentState::Starting | AssignmentState::Finishing) => {
                ExitOutcome::Success
            }
            _ => ExitOutcome::Failure,
        }
    }

    /// Returns the failures of the worker `id`, if it has ever had one.
    pub fn get_failure_history(&self, id: ProcessId) -> Option<FailureHistory<'_>> {
        let failures = &self.tables.workers.get(&id)?.failures;
        let (cause, _) = failures.last_failure.as_deref()?;
        Some(self.build_history(id, failures, cause))
    }

    /// Returns what [`Self::get_failure_history`] will after `report`, if that is a new failure.
    pub fn predict_failure_history<'a>(
        &'a self,
        report: &'a ExitReport,
    ) -> Option<FailureHistory<'a>> {
        let ExitReport { process: id, epoch, ref cause, .. } = *report;
        self.get_assigned_agent(id, epoch)?;
        (self.classify_exit(id, cause) == ExitOutcome::Failure)
            .then(|| self.build_history(id, &self.count_failure(id, cause), cause))
    }

    fn build_history<'a>(
        &'a self,
        id: ProcessId,
        failures: &FailureCounter,
        last_cause: &'a ExitCause,
    ) -> FailureHistory<'a> {
        let (name, job) = (&self.tables.logs[&id].name, self.tables.workers[&id].job);
        let max_failure_count = self.tables.jobs.records[&job].max_failure_count;
        let counts = failures.count_by_agent(max_failure_count);
        FailureHistory { name, job, max_failure_count, counts, last_cause }
    }

    /// Returns whether `worker` is a current assignment with another token than `placement_token`. A
    /// restore from a backup reuses process ids and epochs.
    pub fn is_assignment_reused(&self, worker: AssignmentId, placement_token: u64) -> bool {
        self.get_assignment(worker).is_some_and(|record| record.placement_token != placement_token)
    }

    /// Learns that the worker `id` has run.
    pub(super) fn record_start(&mut self, id: ProcessId) {
        let worker = &self.tables.workers[&id];
        let (job, group_index) = (worker.job, worker.launch.get_group_index());
        self.get_job_mut(job).started_groups.insert(group_index);
    }

    /// Iterates over the groups of the job of `worker` that have run in its working directory, and
    /// yields the program of each.
    fn iterate_started_programs(&self, worker: &Worker) -> impl Iterator<Item = Option<&String>> {
        let job = &self.tables.jobs.records[&worker.job];
        let get_launch = move |index: Option<usize>| Some(&job.groups[index?].launch);
        let get_directory = move |index| get_launch(index)?.working_directory.as_ref();
        let directory = get_directory(worker.launch.get_group_index());
        (job.started_groups.iter())
            .filter(move |&&index| get_directory(index) == directory)
            .map(move |&index| get_launch(index)?.command.first())
    }

    /// Returns whether the program of a worker has run in this job. A failure to launch it is then no
    /// mistake in its command.
    pub fn has_program_run(&self, id: ProcessId) -> bool {
        let Some(assignment) = self.build_next_assignment(id) else { return false };
        let worker = &self.tables.workers[&id];
        // No update changes the command of a child.
        let is_opened_child = matches!(worker.launch, LaunchSource::Spawned { .. })
            && assignment.incarnation > Incarnation(0);
        (self.iterate_started_programs(worker))
            .any(|program| is_opened_child || program == assignment.launch.command.first())
    }

    /// Returns whether the group of the worker `id`, or that child itself, has run with its current command.
    pub fn has_command_run(&self, id: ProcessId) -> bool {
        self.tables.workers.get(&id).is_some_and(|worker| match worker.launch.get_group_index() {
            None => self.tables.logs[&id].incarnation > Incarnation(0),
            index => self.tables.jobs.records[&worker.job].started_groups.contains(&index),
        })
    }

    /// Returns the failures of the worker `id` after one more.
    fn count_failure(&self, id: ProcessId, cause: &ExitCause) -> FailureCounter {
        let (worker, assignment) = (&self.tables.workers[&id], &self.tables.assignments[&id]);
        // A mistyped directory looks like a fault of every machine, but one in which a worker has run is not.
        let is_exempt = matches!(cause, ExitCause::MachineFault(_))
            && self.iterate_started_programs(worker).next().is_some();
        // The calls of one of several streams are no progress: another may crash at the same point forever.
        let may_have_progressed =
            assignment.state != AssignmentState::Starting && worker.streams.len() == 1;
        let mut failures = worker.failures.clone();
        failures.count_failure(
            (!is_exempt).then(|| assignment.get_failing_agent()),
            cause,
            may_have_progressed,
        );
        failures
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
        let assignment = self.tables.assignments.get(&id)?;
        if assignment.epoch != epoch {
            let is_repeated = assignment.restarted_epoch == Some(epoch);
            return self.build_assignment(id, assignment.agent).filter(|_| is_repeated);
        }
        match self.classify_exit(id, &cause) {
            ExitOutcome::Success => self.handle_success(id),
            ExitOutcome::Restart => self.restart_worker(id),
            ExitOutcome::MissingOpen => self.fail_worker(id, ExitCause::NeverOpened, output_tail),
            ExitOutcome::Failure => {
                self.get_worker_mut(id).failures = self.count_failure(id, &cause);
                // The machine has returned without the worker, whose standby has already started the program.
                let prefers_standby = action == FailureAction::Restart
                    && cause.is_external()
                    && self.tables.standbys.contains_key(&id)
                    && self.get_standby_mode(id) == Some(StandbyMode::Warm);
                self.record_failure(id, cause, output_tail);
                if prefers_standby {
                    self.activate_standby(id);
                    return None;
                }
                self.handle_failures(id, epoch, action);
            }
        }
        self.build_assignment(id, self.tables.assignments.get(&id)?.agent)
    }

    fn handle_success(&mut self, id: ProcessId) {
        self.record_start(id);
        // If the job stops before its barrier opens, another program may have to repeat this work.
        if self.is_barrier_closed(id) {
            return self.unassign_worker(id, WorkerState::Exited);
        }
        self.complete_process(id);
    }

    fn record_failure(&mut self, id: ProcessId, cause: ExitCause, output_tail: String) {
        self.record_interruption(id, InterruptionCause::Exit(cause.clone()));
        // The replay may have diverged, whether or not it has noticed (R8). The replay of several
        // streams saves no checkpoints.
        let has_one_stream = self.tables.workers[&id].streams.len() == 1;
        let log = self.get_log_mut(id);
        let is_replaying = log.state == LogState::Recovering && log.replay.is_some();
        if has_one_stream && is_replaying && !cause.is_external() {
            log.lineage.remove_replays();
        }
        self.get_worker_mut(id).failures.last_failure = Some(Box::new((cause, output_tail)));
    }

    /// Fails the job of the worker `id` without a restart. The job can be resumed.
    pub(super) fn fail_worker(&mut self, id: ProcessId, cause: ExitCause, output_tail: String) {
        self.record_failure(id, cause, output_tail);
        self.suspend_failing_job(id, FAILURE_FLUSH_TIMEOUT);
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
            FailureAction::Restart => self.restart_worker(id),
            FailureAction::Move(_) => self.displace_worker(id),
            FailureAction::FailJob if self.retire_member(id) => {}
            FailureAction::FailJob => self.suspend_failing_job(id, FAILURE_FLUSH_TIMEOUT),
        }
    }
}
