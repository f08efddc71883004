//! What a program does with the events of its session, and what it requires of them.

use std::time::Duration;

use bytes::Bytes;
use tuplelog_checker::history::Event as HistoryEvent;
use tuplelog_protocol::ids::{CheckpointId, Incarnation};
use tuplelog_protocol::job::ExitCause;
use tuplelog_session::{CallOutput, DivergenceCause, Error, Event as SessionEvent};

use super::{Execution, LastCheckpoint, OutputSync};
use crate::environment::{Environment, Event, Node};
use crate::history::describe_checkpoint;
use crate::program::Program;
use crate::program_change::InstalledVersion;
use crate::script::Step;
use crate::worker::Job;
use crate::{Violation, ensure};

/// The time that one of several streams takes to load its part of a checkpoint.
const MEAN_LOAD_DURATION: Duration = Duration::from_millis(100);
/// The probability that the `finish` of an external process is delayed, while a successor opens. Most
/// jobs end after their other faults, so this one is not limited to those.
const OVERTAKEN_FINISH_PROBABILITY: f64 = 0.2;
const MEAN_OVERTAKEN_FINISH_DELAY: Duration = Duration::from_millis(200);

impl Job {
    pub(super) fn handle_session_events(
        &mut self,
        environment: &mut Environment,
        index: usize,
    ) -> Result<(), Violation> {
        while let Some(execution) = self.executions.get_mut(&index)
            && let Some(event) = execution.session.poll_event()
        {
            let process_index = execution.process_index;
            let process = &mut self.processes[process_index];
            match event {
                SessionEvent::Opened { restored_checkpoint } => {
                    self.handle_open(environment, index, restored_checkpoint)?
                }
                SessionEvent::Promoted => {
                    environment.increment_count("standby promoted");
                    self.history.record_event(environment.now, index, HistoryEvent::Promoted);
                    process.finish.record_open(execution.session.incarnation())?;
                    self.supervision.record_open(execution.worker_id, index);
                }
                // The promotion that precedes a final checkpoint has completed.
                SessionEvent::CallCompleted(_) if execution.program.must_suspend => {
                    execution.next_call_at = Some(environment.now);
                }
                SessionEvent::CallCompleted(output) => {
                    self.handle_output(environment, index, &output)?
                }
                SessionEvent::CheckpointCommitted(id) => {
                    ensure!(
                        !execution.program.is_changed(),
                        "R26: changed process {process_index} committed a checkpoint"
                    );
                    let mut call_counts = execution.checkpoint_call_counts.range(..=id);
                    let (_, &call_count) = call_counts.next_back().expect("the open adds an entry");
                    process.committed_call_count = process.committed_call_count.max(call_count);
                }
                SessionEvent::CheckpointChunk(_) => unreachable!("no program streams a checkpoint"),
                SessionEvent::SyncOutput => {
                    let checkpoints = std::mem::take(&mut execution.unsynced_checkpoints);
                    let sync = OutputSync { checkpoints, call_count: execution.invoked_call_count };
                    let mut time =
                        environment.draw_completion_time(environment.scenario.disk_latency);
                    if environment.scenario.agent_count == 0
                        && matches!(execution.program.get_step(&process.script), Step::Finish)
                        && environment.random.f64() < OVERTAKEN_FINISH_PROBABILITY
                    {
                        environment
                            .increment_count("fault: process opened again during its finish");
                        time += environment.draw_duration(MEAN_OVERTAKEN_FINISH_DELAY);
                        self.duplicate_execution(environment, index);
                    }
                    environment.schedule(time, Node::Worker(index), Event::OutputSynced(sync));
                }
                SessionEvent::Failed(error) => self.handle_failure(environment, index, error)?,
            }
        }
        Ok(())
    }

    fn handle_open(
        &mut self,
        environment: &mut Environment,
        index: usize,
        restored_checkpoint: Option<Bytes>,
    ) -> Result<(), Violation> {
        let execution = self.executions.get_mut(&index).expect("the execution runs");
        let Execution { worker_id, process_index, .. } = *execution;
        let process = &mut self.processes[process_index];
        let incarnation = execution.session.incarnation();
        process.id = execution.session.process_id();
        if execution.session.is_standby() {
            environment.increment_count("standby opened");
            self.history.record_event(environment.now, index, HistoryEvent::Standby);
        } else {
            process.finish.record_open(incarnation)?;
            self.supervision.record_open(worker_id, index);
        }
        if let Some(program) = &execution.session.options().program {
            let resume_count = execution.session.resume_count().expect("a worker has a job");
            self.program_files.record_open(resume_count, program)?;
        }
        if let Some(checkpoint) = &restored_checkpoint {
            environment.increment_count("checkpoint restored");
            execution.last_checkpoint =
                Some(LastCheckpoint::new(&execution.session, checkpoint, true));
            let version = execution.program.version;
            execution.program = Program::decode_checkpoint(checkpoint, &environment.scenario)
                .ok_or_else(|| Violation("a checkpoint was restored with other bytes".into()))?;
            execution.program.version = version;
        }
        let checkpoint = restored_checkpoint
            .map(|bytes| describe_checkpoint(execution.program.call_count, &bytes));
        ensure!(
            checkpoint.is_none_or(|own| process.synced_checkpoints.contains(&own.digest)
                || environment.agent_synced_checkpoints.contains(&own.digest)),
            "R32: process {process_index} restored a checkpoint whose earlier output was not synced"
        );
        let event = HistoryEvent::Open { incarnation: incarnation.0, checkpoint };
        self.history.record_event(environment.now, index, event);
        ensure!(
            execution.program.call_count >= execution.min_restored_call_count,
            "P6: process {process_index} lost a committed checkpoint"
        );
        let scenario = &environment.scenario;
        if scenario.agent_count == 0 || scenario.peer_checkpoint_period.is_none() {
            process.committed_call_count =
                process.committed_call_count.max(execution.program.call_count);
        }
        // A restored peer checkpoint commits before any that the program starts.
        execution
            .checkpoint_call_counts
            .insert(CheckpointId::default(), execution.program.call_count);
        let mean_duration =
            if process.script.has_siblings() { MEAN_LOAD_DURATION } else { Duration::ZERO };
        execution.next_call_at = Some(environment.now + environment.draw_duration(mean_duration));
        Ok(())
    }

    fn handle_output(
        &mut self,
        environment: &mut Environment,
        index: usize,
        output: &CallOutput,
    ) -> Result<(), Violation> {
        let execution = self.executions.get_mut(&index).expect("the execution runs");
        let Execution { worker_id, process_index, .. } = *execution;
        let process = &mut self.processes[process_index];
        let program = &mut execution.program;
        let step = program.get_step(&process.script).clone();
        if let (Step::Collective { collective, .. }, CallOutput::Slices(slices)) = (&step, output)
            && !execution.session.is_replaying()
        {
            let is_complete = slices.len() == collective.size as usize;
            environment.increment_count(if is_complete {
                "staged slices collected"
            } else {
                "staged slice lost"
            });
        }
        let Some(outcome) = program.handle_output(&process.script, output)? else {
            execution.next_call_at = Some(environment.now);
            if program.has_aborted {
                environment.increment_count("collective aborted");
                self.supervision.record_program_failure(worker_id);
                self.end_execution(environment, index, ExitCause::Code(1));
            }
            return Ok(());
        };
        self.history.record_event(environment.now, index, HistoryEvent::Return(outcome));
        ensure!(
            program.call_count <= process.original.invoked_count,
            "R26: changed process {process_index} completed a call beyond its log"
        );
        let earlier_state = process.states.get(program.call_count);
        ensure!(
            program.is_changed() || earlier_state.is_none_or(|state| program.has_state_of(state)),
            "P2: call {} of process {process_index} had two results",
            program.call_count
        );
        if process.states.len() == program.call_count && !program.is_changed() {
            process.states.push(program.clone());
            self.supervision.record_new_call(worker_id);
            if matches!(step, Step::Put(_) | Step::PutAndTakeEach(..)) {
                process.original.last_put_count = program.call_count;
            }
        }
        let is_replaying = execution.session.is_replaying();
        environment.increment_count(if is_replaying { "call replayed" } else { "call completed" });
        let compute_time = environment.scenario.compute_time / if is_replaying { 20 } else { 1 };
        let returned_at = execution.wait_at.unwrap_or(environment.now);
        // The speed of a coupled job is measured, so its steps are equal.
        let is_constant = environment.scenario.stability.is_some();
        let compute_time =
            if is_constant { compute_time } else { environment.draw_duration(compute_time) };
        execution.next_call_at = Some(returned_at + compute_time);
        match step {
            Step::Collective { .. } => environment.increment_count("collective completed"),
            Step::Finish => {
                ensure!(
                    execution.synced_call_count == execution.invoked_call_count,
                    "R32: process {process_index} finished before its output was synced"
                );
                self.finished_checkpoint = execution.last_checkpoint.take();
                self.send_hash(environment, index);
                self.finish_execution(environment, index)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_failure(
        &mut self,
        environment: &mut Environment,
        index: usize,
        error: Error,
    ) -> Result<(), Violation> {
        let execution = self.executions.get_mut(&index).expect("the execution runs");
        let Execution { worker_id, process_index, .. } = *execution;
        let process = &mut self.processes[process_index];
        let incarnation = execution.session.incarnation();
        match error {
            Error::Fenced { .. } if environment.scenario.agent_count > 0 => {
                // A standby fails if the original has trimmed its log (R22).
                if !execution.session.is_standby() {
                    self.supervision.check_replacement(environment, worker_id)?
                }
            }
            Error::AlreadyFinished { .. } if self.is_aborted => {}
            Error::ProgramChanged { .. } if self.program_files.is_edited() => {
                environment.increment_count("edited program refused")
            }
            Error::Divergence { cause: DivergenceCause::DifferentContents, .. }
                if environment.scenario.workload.has_noisy_payloads =>
            {
                environment.increment_count("noisy program diverged");
                self.needs_acceptance = true;
                self.supervision.record_program_failure(worker_id);
            }
            Error::Refused(cause) if cause.contains("cannot finish") => {
                environment.increment_count("overwritten checkpoint lost before a finish");
                self.supervision.record_program_failure(worker_id);
            }
            Error::Suspended { .. } if execution.program.must_suspend => {
                environment.increment_count("cooperative stop")
            }
            Error::Divergence { .. } if execution.program.is_changed() => {
                environment.increment_count("changed program diverged");
                if self.installed_version == InstalledVersion::Changed {
                    self.installed_version = InstalledVersion::Diverged;
                }
                self.supervision.record_program_failure(worker_id);
            }
            Error::Fenced { .. } if execution.has_concurrent_execution => {
                environment.increment_count("execution fenced")
            }
            Error::AlreadyFinished { .. } => {
                environment.increment_count("finished process refused");
                // The incarnation of a standby has not been opened.
                let is_open = !execution.session.is_standby();
                process.finish.record_refusal(if is_open { incarnation } else { Incarnation(0) })?
            }
            _ => {
                return Err(Violation(format!("process {process_index} failed: {error}")));
            }
        }
        self.end_execution(environment, index, ExitCause::Code(1));
        Ok(())
    }
}
