//! The logical processes of the job and their executions. In a scenario without agents, it also
//! restarts them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_checker::history::Event as HistoryEvent;
use tuplelog_protocol::ids::{CheckpointId, Incarnation};
use tuplelog_protocol::job::{Assignment, ExitCause};
use tuplelog_session::{
    Call, DivergenceCause, Durability, Error, Event as SessionEvent, PeerCheckpointConfig, Session,
    SessionOptions,
};
use tuplelog_transport::BufferPool;

use crate::checkpoint_store::{LOCAL_LATENCY, StoreEvent};
use crate::client_paths::ClientPaths;
use crate::environment::{Address, Environment, Event, Node};
use crate::finish::FinishHistory;
use crate::history::{History, describe_checkpoint};
use crate::program::{
    Program, SPACE_NAME, build_space_settings, count_chunked_tuples, format_process_name,
};
use crate::program_change::{InstalledVersion, OriginalCalls};
use crate::script::{Script, Step, generate_scripts};
use crate::supervision::{SupervisionHistory, WorkerPhase};
use crate::{Violation, ensure};

pub(crate) const SIGKILL: ExitCause = ExitCause::Signal(9);
pub(crate) const SIGTERM: ExitCause = ExitCause::Signal(15);
/// The time in which a shim notices and records the exit of its worker.
const MEAN_EXIT_DELAY: Duration = Duration::from_millis(5);
/// The time in which the receiver of one tuple of an interrupted put can take it and release its chunk.
const INTERRUPTED_PUT_DURATION: Duration = Duration::from_millis(1500);

pub(crate) struct LogicalProcess {
    pub script: Script,
    /// The state of the program after each number of completed calls, from 0.
    pub states: Vec<Program>,
    is_spawned: bool,
    pub finish: FinishHistory,
    pub original: OriginalCalls,
    /// The noise in the payloads of its newest execution.
    pub noise: u64,
    /// The number of calls in the newest checkpoint that is known to be committed.
    committed_call_count: usize,
}

struct Execution {
    process_index: usize,
    session: Session,
    paths: ClientPaths,
    known_store_count: usize,
    program: Program,
    checkpoint_buffers: BufferPool,
    next_call_at: Option<Instant>,
    /// When the program stops computing, and waits for the exchange that it has started.
    wait_at: Option<Instant>,
    /// When it is killed in the middle of a promotion or a put.
    crash_at: Option<Instant>,
    /// The checkpoint that was committed when this execution started.
    min_restored_call_count: usize,
    checkpoint_call_counts: BTreeMap<CheckpointId, usize>,
    /// Whether another execution of the process ran at the same time. Only then may it be fenced.
    has_concurrent_execution: bool,
}

pub(crate) struct Job {
    pub processes: Vec<LogicalProcess>,
    executions: BTreeMap<usize, Execution>,
    pub execution_count: usize,
    pub history: History,
    pub supervision: SupervisionHistory,
    /// Whether the job may have been cancelled, or its space deleted.
    pub is_aborted: bool,
    pub installed_version: InstalledVersion,
    /// Whether a noisy execution has diverged since the operator last accepted that.
    pub needs_acceptance: bool,
}

impl Job {
    pub fn new(environment: &mut Environment) -> Self {
        let create_process = |script| LogicalProcess {
            script,
            states: vec![Program::default()],
            is_spawned: false,
            finish: FinishHistory::default(),
            original: OriginalCalls::default(),
            noise: 0,
            committed_call_count: 0,
        };
        let processes =
            generate_scripts(&environment.scenario).into_iter().map(create_process).collect();
        let mut job = Self {
            processes,
            executions: BTreeMap::new(),
            execution_count: 0,
            history: History::new(environment),
            supervision: SupervisionHistory::new(environment),
            is_aborted: false,
            needs_acceptance: false,
            installed_version: InstalledVersion::Original,
        };
        (0..environment.scenario.worker_count as usize)
            .for_each(|index| job.spawn_process(environment, index));
        job
    }

    pub fn is_finished(&self) -> bool {
        self.processes.iter().all(|process| process.finish.is_finished())
    }

    /// Checks the report of the cluster that the job has finished.
    pub fn check_reported_finish(&mut self) -> Result<(), Violation> {
        let mut histories = self.processes.iter_mut().map(|process| &mut process.finish);
        histories.try_for_each(|history| history.record_refusal(Incarnation(0)))
    }

    pub fn count_completed_calls(&self) -> usize {
        self.processes.iter().map(|process| process.states.len() - 1).sum()
    }

    pub fn count_slowest_calls(&self) -> usize {
        self.processes.iter().map(|process| process.states.len() - 1).min().unwrap_or(0)
    }

    pub fn has_put_ballast(&self) -> bool {
        self.count_slowest_calls() > self.processes[0].script.coupled_rounds.start
    }

    /// Removes from the scripts the rounds of a coupled job that no process has begun.
    pub fn end_coupled_rounds(&mut self) {
        let invoked_counts = self.processes.iter().map(|process| process.original.invoked_count);
        let end_index = invoked_counts.max().unwrap_or(0);
        for LogicalProcess { script, .. } in &mut self.processes {
            script.steps.drain(end_index.min(script.coupled_rounds.end)..script.coupled_rounds.end);
        }
    }

    fn has_started_process_without_execution(&self) -> bool {
        self.processes.iter().enumerate().any(|(index, process)| {
            process.original.invoked_count > 0
                && !process.finish.is_finished()
                && self.executions.values().all(|execution| execution.process_index != index)
        })
    }

    pub fn list_executions(&self) -> Vec<usize> {
        self.executions.keys().copied().collect()
    }

    /// Says what each execution waits for.
    pub fn describe_executions(&self) -> String {
        let describe = |Execution { process_index, program, session, .. }: &Execution| {
            let step = program.get_step(&self.processes[*process_index].script);
            format!(
                "\n  process {process_index}, incarnation {}, call {}: {step:?}",
                session.incarnation(),
                program.call_count
            )
        };
        self.executions.values().map(describe).collect()
    }

    fn spawn_process(&mut self, environment: &mut Environment, process_index: usize) {
        if environment.scenario.agent_count == 0
            && !std::mem::replace(&mut self.processes[process_index].is_spawned, true)
        {
            self.start_execution(environment, process_index, None);
        }
    }

    /// Starts the worker of `assignment`, and returns the index of the execution.
    pub fn start_assigned_execution(
        &mut self,
        environment: &mut Environment,
        assignment: &Assignment,
    ) -> usize {
        let is_assigned = |index: &usize| format_process_name(*index) == assignment.name;
        let process_index = (0..self.processes.len()).find(is_assigned).expect("it has a script");
        self.start_execution(environment, process_index, Some(assignment));
        self.execution_count
    }

    fn start_execution(
        &mut self,
        environment: &mut Environment,
        process_index: usize,
        assignment: Option<&Assignment>,
    ) {
        let mut options = SessionOptions::new(
            SPACE_NAME,
            format_process_name(process_index),
            environment.random.u64(..),
        );
        options.space_settings = build_space_settings(&environment.scenario);
        options.assignment = assignment.map(Assignment::get_id);
        options.syncs_output = true;
        options.standby = assignment.filter(|own| own.is_standby).map(Assignment::get_id);
        let min_period = assignment.and(environment.scenario.peer_checkpoint_period);
        options.has_agent = assignment.is_some();
        options.peer_checkpoints = min_period.map(|min_period| PeerCheckpointConfig {
            min_period,
            ..PeerCheckpointConfig::new(Duration::ZERO)
        });
        // A scenario has too few workers to reach the default.
        if options.seed.is_multiple_of(2) {
            options.min_idle_takers_per_shard = 0;
        }
        let other_executions = self
            .executions
            .values_mut()
            .filter(|execution| execution.process_index == process_index);
        let has_concurrent_execution =
            other_executions.map(|other| other.has_concurrent_execution = true).count() > 0;
        self.execution_count += 1;
        tracing::debug!(process_index, execution = self.execution_count, "execution started");
        let mut program = Program::default();
        program.version = self.draw_version(environment, process_index);
        if !program.is_changed() {
            self.history.record_start(environment.now, self.execution_count, process_index);
        }
        let execution = Execution {
            process_index,
            session: Session::new(options, environment.now).expect("the names are valid"),
            paths: ClientPaths::default(),
            known_store_count: 0,
            program,
            checkpoint_buffers: BufferPool::default(),
            next_call_at: None,
            wait_at: None,
            crash_at: None,
            min_restored_call_count: self.processes[process_index].committed_call_count,
            checkpoint_call_counts: BTreeMap::new(),
            has_concurrent_execution,
        };
        self.executions.insert(self.execution_count, execution);
        let start_time = environment.now + environment.draw_duration(Duration::from_millis(50));
        environment.set_timer(Node::Worker(self.execution_count), start_time);
    }

    /// Starts a second execution of a process that is still running, as a false suspicion does.
    pub fn duplicate_execution(&mut self, environment: &mut Environment, index: usize) {
        self.start_execution(environment, self.executions[&index].process_index, None);
    }

    /// Ends an execution, and tells its agent. Without one, it starts another execution if needed.
    pub fn end_execution(&mut self, environment: &mut Environment, index: usize, cause: ExitCause) {
        let Some(Execution { process_index, .. }) = self.executions.remove(&index) else {
            return;
        };
        environment.close_connections(Address { node: Node::Worker(index), boot_count: 0 });
        if let Some(machine_index) = self.supervision.record_exit(index) {
            let time = environment.draw_completion_time(MEAN_EXIT_DELAY);
            let event = Event::WorkerExit { execution: index, cause };
            return environment.schedule(time, Node::Agent(machine_index), event);
        }
        let has_execution =
            self.executions.values().any(|other| other.process_index == process_index);
        if !has_execution && !self.processes[process_index].finish.is_finished() {
            self.start_execution(environment, process_index, None);
        }
    }

    pub fn handle_event(
        &mut self,
        environment: &mut Environment,
        index: usize,
        event: Event,
    ) -> Result<(), Violation> {
        let Some(execution) = self.executions.get_mut(&index) else { return Ok(()) };
        if execution.crash_at.is_some_and(|time| time <= environment.now) {
            self.end_execution(environment, index, SIGKILL);
            return Ok(());
        }
        environment.discover_stores(&mut execution.session, &mut execution.known_store_count);
        match event {
            Event::Endpoint { event, .. } => {
                execution.paths.deliver_event(environment.now, event, &mut execution.session)
            }
            Event::Agent(event) => execution.session.handle_agent_event(environment.now, *event),
            _ => {}
        }
        if execution.wait_at.take_if(|time| *time <= environment.now).is_some() {
            execution.session.set_computing(environment.now, false);
        }
        environment.advance_endpoint(&mut execution.session);
        self.handle_session_events(environment, index)?;
        self.start_call_if_due(environment, index)?;
        if self
            .executions
            .get(&index)
            .is_some_and(|execution| execution.session.is_barrier_closed())
        {
            let is_slot_needed = self.has_started_process_without_execution();
            self.supervision.record_barrier_wait(index, environment.now, is_slot_needed);
        }
        self.handle_session_events(environment, index)?;
        if let Some(execution) = self.executions.get_mut(&index) {
            let node = Node::Worker(index);
            execution.paths.flush_endpoint(
                environment,
                Address { node, boot_count: 0 },
                &mut execution.session,
            );
            if execution.session.poll_isolation()
                && let Some(worker) = self.supervision.get_assignment(index)
                && let Some(&machine_index) = environment.worker_machines.get(&index)
            {
                environment.schedule(
                    environment.now,
                    Node::Agent(machine_index),
                    Event::WorkerIsolated(worker),
                );
            }
            while let Some(request) = execution.session.poll_agent_request() {
                let event =
                    Event::Store(Box::new(StoreEvent::WorkerRequest { execution: index, request }));
                environment.schedule(
                    environment.now + LOCAL_LATENCY,
                    Node::Agent(environment.worker_machines[&index]),
                    event,
                );
            }
            // Discovery has no timer of its own.
            let idle_time = environment.now + Duration::from_secs(1);
            let wake_time = execution.wait_at.or(execution.next_call_at);
            environment.set_timer(node, wake_time.unwrap_or(idle_time));
        }
        Ok(())
    }

    fn start_call_if_due(
        &mut self,
        environment: &mut Environment,
        index: usize,
    ) -> Result<(), Violation> {
        let now = environment.now;
        let Some(execution) = self.executions.get_mut(&index) else { return Ok(()) };
        if execution.next_call_at.take_if(|time| *time <= now).is_none() {
            return Ok(());
        }
        if environment.is_faulty
            && execution.session.needs_promotion()
            && environment.random.u8(..3) == 0
        {
            environment.increment_count("fault: standby killed during its promotion");
            let latency = environment.scenario.network_latency + environment.scenario.disk_latency;
            execution.crash_at = Some(now + environment.draw_duration(8 * latency));
        }
        let Execution { process_index, session, program, checkpoint_buffers, .. } = execution;
        let Environment { random, scenario, .. } = environment;
        let process = &mut self.processes[*process_index];
        if program.must_suspend && session.needs_promotion() {
            return session.start_promotion(now).map_err(describe_refusal);
        }
        if program.must_suspend
            || !program.is_in_collective()
                && (session.is_checkpoint_due(now).map_err(describe_refusal)?
                    || random.f64() < scenario.checkpoint_probability)
        {
            let bytes = program.encode_checkpoint(random, scenario);
            let checkpoint = describe_checkpoint(program.call_count, &bytes);
            self.history.record_event(now, index, HistoryEvent::Checkpoint(checkpoint));
            let durability =
                if program.must_suspend { Durability::Final } else { Durability::Eventual };
            session.release_checkpoint(now);
            let bytes = copy_into_buffer(checkpoint_buffers, &bytes);
            let started = session.start_checkpoint(now, bytes, durability);
            execution
                .checkpoint_call_counts
                .extend(started.ok().flatten().map(|id| (id, program.call_count)));
            if !program.is_changed() {
                let original = &mut process.original;
                original.checkpointed_count = original.checkpointed_count.max(program.call_count);
            }
            if program.must_suspend {
                return Ok(());
            }
        }
        if !program.is_changed() {
            let original = &mut process.original;
            original.invoked_count = original.invoked_count.max(program.call_count + 1);
        }
        let call = program.create_call(&process.script, scenario, random.i64(..));
        if call == Call::Finish && !session.is_standby() {
            process.finish.record_call(session.incarnation());
            self.supervision.record_finish_call(index);
        }
        tracing::trace!(process_index, index, call = program.call_count, step = ?program.get_step(&process.script), "call started");
        if let Some(invocation) = program.describe_invocation(&process.script, &call) {
            self.history.record_event(now, index, HistoryEvent::Invoke(invocation));
        }
        let is_overlapped = scenario.workload.has_overlapped_exchanges
            && matches!(program.get_step(&process.script), Step::PutAndTakeEach(..));
        if scenario.workload.has_interrupted_puts
            && !(session.is_replaying() || session.is_standby())
            && count_chunked_tuples(&call) > 1
            && environment.draw_fault(0.5)
        {
            environment.increment_count("fault: worker killed in a partly applied put");
            let server_index = environment.random.choice(environment.stores.values());
            let link = server_index.map(|&own| (Node::Worker(index), Node::Server(own)));
            environment.lost_worker_links.extend(link);
            execution.crash_at.get_or_insert(now + INTERRUPTED_PUT_DURATION);
        }
        session.start_call(now, call).map_err(describe_refusal)?;
        if is_overlapped {
            environment.increment_count("overlapped exchange");
            session.set_computing(now, true);
            execution.wait_at =
                Some(now + environment.draw_duration(environment.scenario.compute_time));
        }
        Ok(())
    }

    fn handle_session_events(
        &mut self,
        environment: &mut Environment,
        index: usize,
    ) -> Result<(), Violation> {
        while let Some(execution) = self.executions.get_mut(&index)
            && let Some(event) = execution.session.poll_event()
        {
            let process_index = execution.process_index;
            let process = &mut self.processes[process_index];
            let incarnation = execution.session.incarnation();
            match event {
                SessionEvent::Opened { restored_checkpoint } => {
                    if execution.session.is_standby() {
                        environment.increment_count("standby opened");
                        self.history.record_event(environment.now, index, HistoryEvent::Standby);
                    } else {
                        process.finish.record_open(incarnation)?;
                        self.supervision.record_phase(index, WorkerPhase::Open);
                    }
                    if let Some(checkpoint) = &restored_checkpoint {
                        environment.increment_count("checkpoint restored");
                        let version = execution.program.version;
                        execution.program =
                            Program::decode_checkpoint(checkpoint, &environment.scenario)
                                .ok_or_else(|| {
                                    Violation("a checkpoint was restored with other bytes".into())
                                })?;
                        execution.program.version = version;
                    }
                    let checkpoint = restored_checkpoint
                        .map(|bytes| describe_checkpoint(execution.program.call_count, &bytes));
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
                    execution.next_call_at = Some(environment.now);
                }
                SessionEvent::SyncOutput => {
                    execution.session.handle_output_sync(environment.now, Ok(()))
                }
                SessionEvent::Promoted => {
                    environment.increment_count("standby promoted");
                    self.history.record_event(environment.now, index, HistoryEvent::Promoted);
                    process.finish.record_open(incarnation)?;
                    self.supervision.record_phase(index, WorkerPhase::Open);
                    if execution.next_call_at.is_none()
                        && !execution.program.must_suspend
                        && matches!(execution.program.get_step(&process.script), Step::Finish)
                    {
                        process.finish.record_call(incarnation);
                        self.supervision.record_finish_call(index);
                    }
                }
                // The promotion that precedes a final checkpoint has completed.
                SessionEvent::CallCompleted(_) if execution.program.must_suspend => {
                    execution.next_call_at = Some(environment.now);
                }
                SessionEvent::CallCompleted(output) => {
                    let program = &mut execution.program;
                    let step = program.get_step(&process.script).clone();
                    let Some(outcome) = program.handle_output(&process.script, &output)? else {
                        execution.next_call_at = Some(environment.now);
                        if program.has_aborted {
                            environment.increment_count("collective aborted");
                            self.supervision.record_program_failure(index);
                            self.end_execution(environment, index, ExitCause::Code(1));
                        }
                        continue;
                    };
                    self.history.record_event(
                        environment.now,
                        index,
                        HistoryEvent::Return(outcome),
                    );
                    ensure!(
                        program.call_count <= process.original.invoked_count,
                        "R26: changed process {process_index} completed a call beyond its log"
                    );
                    let earlier_state = process.states.get(program.call_count);
                    ensure!(
                        program.is_changed()
                            || earlier_state.is_none_or(|state| program.has_state_of(state)),
                        "P2: call {} of process {process_index} had two results",
                        program.call_count
                    );
                    if process.states.len() == program.call_count && !program.is_changed() {
                        process.states.push(program.clone());
                        self.supervision.record_new_call(index);
                        if matches!(step, Step::Put(_) | Step::PutAndTakeEach(..)) {
                            process.original.last_put_count = program.call_count;
                        }
                    }
                    let is_replaying = execution.session.is_replaying();
                    environment.increment_count(if is_replaying {
                        "call replayed"
                    } else {
                        "call completed"
                    });
                    let compute_time =
                        environment.scenario.compute_time / if is_replaying { 20 } else { 1 };
                    let returned_at = execution.wait_at.unwrap_or(environment.now);
                    // The speed of a coupled job is measured, so its steps are equal.
                    let is_constant = environment.scenario.stability.is_some();
                    let compute_time = if is_constant {
                        compute_time
                    } else {
                        environment.draw_duration(compute_time)
                    };
                    execution.next_call_at = Some(returned_at + compute_time);
                    match step {
                        Step::Collective { .. } => {
                            environment.increment_count("collective completed")
                        }
                        Step::Spawn(child_index) => self.spawn_process(environment, child_index),
                        Step::Finish => {
                            process.finish.record_acknowledgement(incarnation)?;
                            self.end_execution(environment, index, ExitCause::Code(0));
                        }
                        _ => {}
                    }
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
                SessionEvent::Failed(error) => {
                    match error {
                        Error::Fenced { .. } if environment.scenario.agent_count > 0 => {
                            // A standby fails if the original has trimmed its log (R22).
                            if !execution.session.is_standby() {
                                self.supervision.check_replacement(environment, index)?
                            }
                        }
                        Error::AlreadyFinished { .. } if self.is_aborted => {}
                        Error::Divergence { cause: DivergenceCause::DifferentContents, .. }
                            if environment.scenario.workload.has_noisy_payloads =>
                        {
                            environment.increment_count("noisy program diverged");
                            self.needs_acceptance = true;
                            self.supervision.record_program_failure(index);
                        }
                        Error::Suspended { .. } if execution.program.must_suspend => {
                            environment.increment_count("cooperative stop")
                        }
                        Error::Divergence { .. } if execution.program.is_changed() => {
                            environment.increment_count("changed program diverged");
                            if self.installed_version == InstalledVersion::Changed {
                                self.installed_version = InstalledVersion::Diverged;
                            }
                        }
                        Error::Fenced { .. } if execution.has_concurrent_execution => {
                            environment.increment_count("execution fenced")
                        }
                        Error::AlreadyFinished { .. } => {
                            environment.increment_count("finished process refused");
                            // The incarnation of a standby has not been opened.
                            let is_open = !execution.session.is_standby();
                            process.finish.record_refusal(if is_open {
                                incarnation
                            } else {
                                Incarnation(0)
                            })?
                        }
                        _ => {
                            return Err(Violation(format!(
                                "process {process_index} failed: {error}"
                            )));
                        }
                    }
                    self.end_execution(environment, index, ExitCause::Code(1));
                }
            }
        }
        Ok(())
    }
}

fn describe_refusal(error: Error) -> Violation {
    Violation(format!("a call was refused: {error}"))
}

/// Copies `data` into a reused buffer, as a client does (R27).
fn copy_into_buffer(buffers: &mut BufferPool, data: &[u8]) -> bytes::Bytes {
    let mut buffer = buffers.take_buffer(data.len()).expect("a descriptor is free");
    buffer.get_prefix_mut(data.len()).expect("memory is free").copy_from_slice(data);
    buffers.freeze_buffer(buffer, data.len()).into()
}
