//! Keeps one logical process running for as long as it is assigned to this agent.
//!
//! Assignments arrive in two ways, in any order: in lists, and in the reply to an exit report. A
//! supervisor starts only an epoch above the last one that it started, so it starts each at most
//! once, and a list that predates a restart neither kills nor duplicates the new worker.

use std::mem::{Discriminant, discriminant};
use std::time::Instant;

use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::gang::{GangEndpoint, GangEvent, GangPhase, GangReport};
use tuplelog_protocol::job::{
    Assignment, AssignmentId, ExitCause, ExitCredentials, ExitReport, StandbyMode,
};
use tuplelog_protocol::peer::CopyQuery;

use super::context::{Context, ControlResult, Purpose};
use super::{Action, StopSignal, WorkerExit};

/// The desired state of one process.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every target is `Assigned`")]
pub(super) enum Target {
    /// No list has arrived since the agent started.
    Unknown,
    /// The latest list has this assignment.
    Assigned(Assignment),
    /// The latest list does not have the process.
    Unassigned,
    /// The servers were restored from a backup, and may use the same ids for other assignments.
    Obsolete,
    /// The agent is stopping.
    Shutdown { kill_at: Instant },
}

/// The state of the last worker that was started.
#[derive(Debug)]
enum WorkerState {
    Running {
        started_at: Instant,
        sent_signal: Option<StopSignal>,
    },
    /// The report is due at `send_at`, or in flight if that is `None`.
    Exited {
        report: ExitReport,
        send_at: Option<Instant>,
    },
    /// The reply to the report had the next assignment.
    Restarting {
        assignment: Box<Assignment>,
        start_at: Instant,
    },
    /// The reply had none. From this time on, no list should have the assignment any more.
    Reported(Instant),
}

impl WorkerState {
    fn build_unknown_exit(AssignmentId { process, epoch }: AssignmentId, now: Instant) -> Self {
        let (cause, output_tail) = (ExitCause::Unknown, String::new());
        Self::Exited {
            report: ExitReport { process, epoch, cause, output_tail },
            send_at: Some(now),
        }
    }
}

pub(super) struct Supervisor {
    pub target: Target,
    /// The assignment of the last worker that was started.
    worker: AssignmentId,
    placement_token: u64,
    state: WorkerState,
    /// Whether that worker may still take itself for a standby.
    needs_activation: bool,
    /// Those of a waiting standby. They are repeated at its activation, so that they overlap its start.
    prefetch_queries: Vec<CopyQuery>,
    quick_failure_count: u32,
    /// The endpoint of that worker in its gang, until it is reported.
    unreported_endpoint: Option<GangEndpoint>,
    /// The phase of its gang that it knows.
    gang_phase: Discriminant<GangPhase>,
}

impl Supervisor {
    /// Supervises a worker that an earlier agent started.
    pub fn adopt_worker(now: Instant, worker: AssignmentId, placement_token: u64) -> Self {
        let state = WorkerState::Running { started_at: now, sent_signal: None };
        Self {
            target: Target::Unknown,
            worker,
            placement_token,
            state,
            needs_activation: true,
            prefetch_queries: Vec::new(),
            quick_failure_count: 0,
            unreported_endpoint: None,
            gang_phase: discriminant(&GangPhase::Forming),
        }
    }

    /// Starts the first worker of a newly assigned process.
    pub fn start_worker(context: &mut Context, assignment: Assignment) -> Self {
        let mut supervisor =
            Self::adopt_worker(context.now, assignment.get_id(), assignment.placement_token);
        supervisor.launch_worker(context, assignment.clone());
        Self { target: Target::Assigned(assignment), ..supervisor }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.state, WorkerState::Running { .. })
    }

    /// Returns whether nothing remains to be done for the process.
    pub fn is_done(&self) -> bool {
        matches!(
            (&self.state, &self.target),
            (WorkerState::Reported(_), Target::Unassigned | Target::Obsolete)
        )
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match (&self.state, &self.target) {
            (WorkerState::Running { sent_signal, .. }, Target::Shutdown { kill_at }) => {
                (*sent_signal < Some(StopSignal::Kill)).then_some(*kill_at)
            }
            (_, Target::Shutdown { .. } | Target::Unknown) => None,
            (WorkerState::Exited { send_at, .. }, _) => *send_at,
            (WorkerState::Restarting { start_at, .. }, _) => Some(*start_at),
            (WorkerState::Reported(deadline), Target::Assigned(_)) => Some(*deadline),
            (WorkerState::Running { .. } | WorkerState::Reported(_), _) => None,
        }
    }

    pub fn handle_gang_endpoint(&mut self, worker: AssignmentId, endpoint: GangEndpoint) {
        if worker == self.worker {
            self.unreported_endpoint = Some(endpoint);
        }
    }

    pub fn handle_exit(&mut self, context: &Context, worker: AssignmentId, exit: WorkerExit) {
        assert_eq!(worker, self.worker, "only the last worker of a process can be running");
        let WorkerState::Running { started_at, .. } = self.state else {
            panic!("worker {worker} exited twice");
        };
        let is_quick = context.now - started_at < context.config.quick_failure_duration;
        self.quick_failure_count = if is_quick { self.quick_failure_count + 1 } else { 0 };
        let (AssignmentId { process, epoch }, WorkerExit { cause, output_tail }) = (worker, exit);
        let report = ExitReport { process, epoch, cause, output_tail };
        self.state = WorkerState::Exited { report, send_at: Some(context.now) };
    }

    pub fn handle_report_response(&mut self, context: &Context, result: ControlResult) {
        let WorkerState::Exited { send_at: send_at @ None, .. } = &mut self.state else {
            panic!("worker {} has no report in flight", self.worker);
        };
        match result {
            Ok(Some(ControlResponse::Restart(Some(assignment))))
                if assignment.epoch > self.worker.epoch =>
            {
                let delay = context.config.get_restart_delay(self.quick_failure_count);
                let (assignment, start_at) = (Box::new(assignment), context.now + delay);
                self.state = WorkerState::Restarting { assignment, start_at };
            }
            Ok(Some(ControlResponse::Restart(_))) => {
                self.state =
                    WorkerState::Reported(context.now + context.config.stale_assignment_timeout)
            }
            result => {
                let worker = self.worker;
                tracing::warn!(%worker, ?result, "the control shard did not accept an exit report");
                *send_at = Some(context.now + context.config.report_retry_delay);
            }
        }
    }

    /// Takes the step toward `target` that is due, if any.
    pub fn reconcile_worker(&mut self, context: &mut Context) {
        let now = context.now;
        let credentials =
            ExitCredentials { placement_token: self.placement_token, agent_epoch: context.epoch };
        let (assignment, agent) = (self.worker, context.agent);
        let build_gang_report = |event| {
            ControlRequest::ReportGangMachine(GangReport { assignment, agent, credentials, event })
        };
        match (&mut self.state, &self.target) {
            (WorkerState::Running { sent_signal, .. }, target) => {
                let signal = match target {
                    Target::Unknown => return,
                    Target::Assigned(listed)
                        if listed.epoch <= self.worker.epoch
                            && listed.placement_token == self.placement_token =>
                    {
                        if listed.epoch == self.worker.epoch
                            && listed.standby_mode.is_none()
                            && std::mem::take(&mut self.needs_activation)
                        {
                            context.actions.push_back(Action::Activate(self.worker));
                            context
                                .actions
                                .extend(self.prefetch_queries.drain(..).map(Action::Prefetch));
                        }
                        if let Some(gang) =
                            listed.gang.as_ref().filter(|_| listed.epoch == self.worker.epoch)
                        {
                            if let Some(endpoint) = self.unreported_endpoint.take() {
                                let request = build_gang_report(GangEvent::Listening(endpoint));
                                context.send_control(request, Purpose::Report);
                            }
                            let phase = discriminant(&gang.phase);
                            if std::mem::replace(&mut self.gang_phase, phase) != phase {
                                context.actions.push_back(Action::AdvanceGang(
                                    self.worker,
                                    gang.phase.clone(),
                                ));
                            }
                        }
                        return;
                    }
                    Target::Shutdown { kill_at } if now < *kill_at => StopSignal::Terminate,
                    _ => StopSignal::Kill,
                };
                if *sent_signal < Some(signal) {
                    *sent_signal = Some(signal);
                    context.actions.push_back(Action::Signal(self.worker, signal));
                }
            }
            // The record stays, so that the next agent reports the exit.
            (_, Target::Shutdown { .. }) => {}
            // A record may be of another cluster or precede a restore, and its ids may now name another
            // worker. So an exit is reported only while a list has its assignment.
            (_, Target::Unknown) => {}
            (
                WorkerState::Exited { send_at: Some(_), .. } | WorkerState::Restarting { .. },
                Target::Obsolete | Target::Unassigned,
            ) => {
                self.state =
                    WorkerState::Reported(context.now + context.config.stale_assignment_timeout)
            }
            (WorkerState::Exited { send_at: None, .. }, _) => {}
            (_, Target::Assigned(listed)) if listed.placement_token != self.placement_token => {
                self.restart_worker(context, listed.clone());
            }
            (WorkerState::Exited { report, send_at }, Target::Assigned(listed)) => {
                if send_at.take_if(|time| *time <= now).is_some() {
                    let ExitReport { cause, output_tail, .. } = report.clone();
                    let request = match listed.gang {
                        Some(_) => build_gang_report(GangEvent::Exited(cause, output_tail)),
                        None => ControlRequest::ReportExit(report.clone(), credentials),
                    };
                    context.send_control(request, Purpose::ExitReport(report.process));
                }
            }
            (WorkerState::Restarting { assignment, .. }, Target::Assigned(listed))
                if listed.epoch > assignment.epoch =>
            {
                self.restart_worker(context, listed.clone());
            }
            (WorkerState::Restarting { assignment, start_at }, _) if *start_at <= now => {
                let assignment = (**assignment).clone();
                self.restart_worker(context, assignment);
            }
            (WorkerState::Reported(_), Target::Assigned(listed))
                if listed.epoch > self.worker.epoch =>
            {
                // The restart of a gang arrives only in a list.
                let failure_count =
                    if listed.gang.is_some() { self.quick_failure_count } else { 0 };
                let start_at = now + context.config.get_restart_delay(failure_count);
                self.state =
                    WorkerState::Restarting { assignment: listed.clone().into(), start_at };
                self.reconcile_worker(context);
            }
            // Restored servers have reused an epoch that ended here. The report makes them advance it.
            (WorkerState::Reported(deadline), Target::Assigned(listed)) if *deadline <= now => {
                self.state = WorkerState::build_unknown_exit(listed.get_id(), now);
                self.reconcile_worker(context);
            }
            (WorkerState::Restarting { .. } | WorkerState::Reported(_), _) => {}
        }
    }

    fn restart_worker(&mut self, context: &mut Context, assignment: Assignment) {
        assert!(
            assignment.epoch > self.worker.epoch
                || assignment.placement_token != self.placement_token,
            "an epoch starts at most once"
        );
        (self.worker, self.placement_token) = (assignment.get_id(), assignment.placement_token);
        self.launch_worker(context, assignment);
    }

    /// A power loss can erase the record of a worker, whose epoch must still start only once.
    fn launch_worker(&mut self, context: &mut Context, mut assignment: Assignment) {
        if assignment.is_opened {
            self.state = WorkerState::build_unknown_exit(assignment.get_id(), context.now);
        } else {
            self.state = WorkerState::Running { started_at: context.now, sent_signal: None };
            self.needs_activation = assignment.standby_mode.is_some();
            self.unreported_endpoint = None;
            self.gang_phase = discriminant(&GangPhase::Forming);
            self.prefetch_queries = std::mem::take(&mut assignment.prefetch_queries);
            context.actions.extend(self.prefetch_queries.iter().copied().map(Action::Prefetch));
            if assignment.standby_mode == Some(StandbyMode::Hot) {
                self.prefetch_queries.clear();
            }
            context.spawn_worker(assignment);
        }
    }
}
