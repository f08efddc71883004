//! One incarnation of one stream: a program on the production session.

mod calls;
mod last_checkpoint;
mod messages;
mod session_events;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::job::Assignment;
use tuplelog_protocol::message::Request;
use tuplelog_session::{PeerCheckpointConfig, Session, SessionOptions};
use tuplelog_transport::BufferPool;

pub(crate) use self::last_checkpoint::LastCheckpoint;
use self::messages::Mailbox;
use crate::checkpoint_store::{LOCAL_LATENCY, StoreEvent};
use crate::client_paths::ClientPaths;
use crate::environment::{Address, Environment, Event, Node};
use crate::program::{Program, SPACE_NAME, Version, build_space_settings, format_process_name};
use crate::worker::{Job, SIGKILL};
use crate::{Violation, ensure};

const MEAN_START_DELAY: Duration = Duration::from_millis(50);
/// Longer than the lease.
const MEAN_LATE_START_DELAY: Duration = Duration::from_secs(12);
const LATE_START_PROBABILITY: f64 = 0.05;

pub(crate) struct Execution {
    pub worker_id: usize,
    pub process_index: usize,
    pub session: Session,
    paths: ClientPaths,
    known_store_count: usize,
    pub program: Program,
    mailbox: Mailbox,
    checkpoint_buffers: BufferPool,
    has_completed_restore: bool,
    next_call_at: Option<Instant>,
    /// When the program stops computing, and waits for the exchange that it has started.
    wait_at: Option<Instant>,
    /// When it is killed in the middle of a promotion or a put.
    crash_at: Option<Instant>,
    /// The checkpoint that was committed when this execution started.
    min_restored_call_count: usize,
    /// The calls that were completed when this execution started, less a `finish`, which is not logged.
    min_logged_call_count: usize,
    checkpoint_call_counts: BTreeMap<CheckpointId, usize>,
    last_checkpoint: Option<LastCheckpoint>,
    /// The digests of the checkpoints that it has saved since it last began to sync its output.
    unsynced_checkpoints: Vec<u32>,
    /// The number of calls that it had invoked when it began its last completed sync.
    synced_call_count: usize,
    invoked_call_count: usize,
    /// Whether another execution of the process ran at the same time. Only then may it be fenced.
    has_concurrent_execution: bool,
}

/// What a sync of the output files of an execution covers.
pub(crate) struct OutputSync {
    checkpoints: Vec<u32>,
    call_count: usize,
}

impl Job {
    pub fn start_execution(
        &mut self,
        environment: &mut Environment,
        index: usize,
        process_index: usize,
        assignment: Option<&Assignment>,
        version: Version,
    ) {
        let process = &self.processes[process_index];
        let (script, stream_index) = (&process.script, process.script.stream_index);
        let name = format_process_name(script.streams[0]);
        let mut options = SessionOptions::new(SPACE_NAME, name, environment.random.u64(..));
        options.stream_index = stream_index as u32;
        options.syncs_output = true;
        options.syncs_gang = stream_index == 0 && assignment.is_some_and(|own| own.gang.is_some());
        options.program = assignment.map(|_| self.program_files.load_program(environment).into());
        if self.program_files.is_edited() {
            self.supervision.record_job_stop();
        }
        options.space_settings = build_space_settings(&environment.scenario);
        options.assignment = assignment.map(Assignment::get_id);
        options.standby =
            assignment.filter(|own| own.standby_mode.is_some()).map(Assignment::get_id);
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
        tracing::debug!(process_index, execution = index, ?version, "execution started");
        let mut program = Program::default();
        program.version = version;
        if !program.is_changed() {
            self.history.record_start(environment.now, index, script);
        }
        let is_late = script.has_siblings() && environment.draw_fault(LATE_START_PROBABILITY);
        let mean_delay = if is_late { MEAN_LATE_START_DELAY } else { MEAN_START_DELAY };
        let start_time = environment.now + environment.draw_duration(mean_delay);
        let logged_states = process.states.iter().rev();
        let min_logged_call_count = logged_states
            .take(2)
            .find(|state| !state.has_ended(script))
            .map_or(0, |state| state.call_count);
        let execution = Execution {
            worker_id: index - stream_index,
            process_index,
            session: Session::new(options, start_time).expect("the names are valid"),
            paths: ClientPaths::default(),
            known_store_count: 0,
            program,
            mailbox: Mailbox::default(),
            checkpoint_buffers: BufferPool::default(),
            has_completed_restore: false,
            next_call_at: None,
            wait_at: None,
            crash_at: None,
            min_restored_call_count: process.committed_call_count,
            min_logged_call_count,
            checkpoint_call_counts: BTreeMap::new(),
            last_checkpoint: None,
            unsynced_checkpoints: Vec::new(),
            synced_call_count: 0,
            invoked_call_count: 0,
            has_concurrent_execution,
        };
        self.executions.insert(index, execution);
        environment.set_timer(Node::Worker(index), start_time);
    }

    pub fn handle_event(
        &mut self,
        environment: &mut Environment,
        index: usize,
        event: Event,
    ) -> Result<(), Violation> {
        if let Event::EndWorker(cause) = event {
            self.end_worker(environment, index, cause);
            return Ok(());
        }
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
            Event::OutputSynced(OutputSync { checkpoints, call_count }) => {
                self.processes[execution.process_index].synced_checkpoints.extend(checkpoints);
                execution.synced_call_count = call_count;
                execution.session.handle_output_sync(environment.now, Ok(()));
            }
            _ => {}
        }
        if execution.wait_at.take_if(|time| *time <= environment.now).is_some() {
            execution.session.set_computing(environment.now, false);
        }
        environment.advance_endpoint(&mut execution.session);
        self.handle_session_events(environment, index)?;
        self.start_call_if_due(environment, index)?;
        if let Some(execution) = self.executions.get(&index)
            && execution.session.is_barrier_closed()
        {
            let is_slot_needed = self.has_started_process_without_execution();
            self.supervision.record_barrier_wait(
                execution.worker_id,
                environment.now,
                is_slot_needed,
            );
        }
        self.handle_session_events(environment, index)?;
        self.flush_execution(environment, index)
    }

    /// Sends the output of the session, and sets its timer.
    fn flush_execution(
        &mut self,
        environment: &mut Environment,
        index: usize,
    ) -> Result<(), Violation> {
        let Some(execution) = self.executions.get_mut(&index) else { return Ok(()) };
        let node = Node::Worker(index);
        let address = Address { node, boot_count: 0 };
        let mut has_written = false;
        execution.paths.flush_endpoint(environment, address, &mut execution.session, |request| {
            has_written |= is_write(request);
            if matches!(request, Request::Control(own) if matches!(**own, ControlRequest::DiscardCheckpoint { .. })) {
                self.supervision.record_unavailable_part(execution.worker_id);
            }
        });
        let worker = &self.workers[&execution.worker_id];
        ensure!(
            !has_written || worker.executions.len() == 1 || worker.unverified_executions.is_empty(),
            "R26: execution {index} sent a write before the executions {:?} had repeated their logs",
            worker.unverified_executions
        );
        if execution.session.poll_isolation()
            && let Some(worker) = self.supervision.get_assignment(execution.worker_id)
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
        Ok(())
    }
}

/// Returns whether `request` is a part of a call or of a checkpoint that changes a shard.
fn is_write(request: &Request) -> bool {
    match request {
        Request::Control(request) => matches!(
            **request,
            ControlRequest::Spawn { .. } | ControlRequest::CommitCheckpoint { .. }
        ),
        request => matches!(
            request,
            Request::Call(_)
                | Request::PutChunk(..)
                | Request::StoreChunk(_)
                | Request::FlushChunk(..)
        ),
    }
}
