//! No request of a client or an agent makes a server panic, or breaks an invariant of a shard.
//!
//! A whole server runs on the calling thread, with simulated time. It gets generated requests, and mutations of
//! those that it has accepted. A server catches most panics, so a hook records them.

use std::backtrace::Backtrace;
use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;
use std::panic;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tuplelog_protocol::call::{Call, CallHeader};
use tuplelog_protocol::cluster::{ClusterSettings, ServerDescriptor};
use tuplelog_protocol::codec;
use tuplelog_protocol::control::{ControlRequest, JobChange, OpenStream};
use tuplelog_protocol::gang::Resources;
use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, Incarnation, JobId, ProcessId, Sequence, ShardId, ShardKind, SpaceId,
    StoreId,
};
use tuplelog_protocol::job::{
    AgentDescriptor, AssignmentId, Elasticity, JobSpec, Launch, ProcessGroup,
};
use tuplelog_protocol::message::{
    ClientMessage, ClientMessageBody, Refusal, Request, RequestId, Role, ServerMessage,
};
use tuplelog_replication::HostConfig;
use tuplelog_router::Endpoint;
use tuplelog_server::coordinator::Coordinator;
use tuplelog_server::dispatch::{Delivery, Destination, Dispatcher, dispatch_frame};
use tuplelog_server::engine::{
    Engine, EngineConfig, EngineInput, EngineLayout, EngineOutput, create_bootstrap_map,
    open_engine,
};
use tuplelog_service::ConnectionId;
use tuplelog_state::StateMachine;
use tuplelog_state::chunk::ChunkState;
use tuplelog_state::control::ControlMachine;
use tuplelog_state::tuple::TupleState;
use tuplelog_storage::fs::MemoryFileSystem;
use tuplelog_wire_fixture::{Fuzzer, list_seeds};

const STORE: StoreId = StoreId(77);
const LAYOUT: EngineLayout = EngineLayout {
    tuple_engine_count: NonZeroU32::MIN,
    chunk_engine_count: NonZeroU32::MIN,
    checkpoint_engine_count: None,
};
const COORDINATOR_CONNECTION: ConnectionId = ConnectionId(0);
const STEP_COUNT: u64 = 1500;
const TICK: Duration = Duration::from_millis(50);

/// The location and the message of each panic.
static PANICS: Mutex<Vec<(String, String)>> = Mutex::new(Vec::new());

struct TestServer {
    now: Instant,
    engines: Vec<(Box<dyn Engine>, MemoryFileSystem)>,
    coordinator: Coordinator,
    dispatcher: Dispatcher,
    /// The encoded body of each request without a reply, by id.
    pending_requests: BTreeMap<RequestId, Bytes>,
    /// The newest of the requests that were valid, by the bytes that have their variants.
    corpus: BTreeMap<Bytes, VecDeque<Bytes>>,
    last_id: u64,
    connection: ConnectionId,
    /// Whether requests that end the job are dropped. Most later ones would only be refused.
    is_job_protected: bool,
}

impl TestServer {
    fn start(seed: u64) -> Self {
        let now = Instant::now();
        let open = |id| {
            let file_system = MemoryFileSystem::new(seed);
            let mut host = HostConfig { replica_count: 1, ..HostConfig::default() };
            host.storage.segment_bytes = 1 << 20;
            // A full shard takes other paths.
            host.state_memory_limit_bytes = if seed % 4 == 3 { 16 << 10 } else { 1 << 30 };
            let (tuple_limits, control, unix_time) = Default::default();
            let config = EngineConfig {
                id,
                drive: 0,
                layout: LAYOUT,
                store: STORE,
                host,
                tuple_limits,
                control,
                unix_time,
                seed,
            };
            (open_engine(now, &file_system, config).unwrap(), file_system)
        };
        let descriptor = ServerDescriptor { store: STORE, name: "a".into(), rack: "a".into() };
        let settings = ClusterSettings {
            tuple_shard_count: 1,
            chunk_shard_count: 1,
            checkpoint_shard_count: 0,
            ..ClusterSettings::new(1)
        };
        let mut server = Self {
            now,
            engines: LAYOUT.engines().map(open).collect(),
            coordinator: Coordinator::new(now, descriptor, settings, seed),
            dispatcher: Dispatcher::new(LAYOUT),
            pending_requests: BTreeMap::new(),
            corpus: BTreeMap::new(),
            last_id: 0,
            connection: ConnectionId(1),
            is_job_protected: true,
        };
        server.engines[0].0.handle_input(now, EngineInput::Map(create_bootstrap_map(STORE)));
        server.coordinator.handle_servers(now, vec![STORE]);
        server.run_for(Duration::from_secs(10));
        server
    }

    fn send_body(&mut self, body: Bytes) {
        if let Ok(ClientMessageBody::Shard(_, Request::Control(request))) = codec::decode(&body)
            && self.is_job_protected
            && matches!(
                *request,
                ControlRequest::DeleteSpace { .. }
                    | ControlRequest::ChangeJob { change: JobChange::Cancel, .. }
            )
        {
            return;
        }
        self.last_id += 1;
        let id = RequestId(self.last_id);
        let frame = [codec::encode(&id), body.clone()].concat().into();
        self.pending_requests.insert(id, body);
        // An agent may send all that a client may.
        self.handle_frame(self.connection, Role::Agent, &frame);
        self.run_until_idle();
    }

    fn send_request(&mut self, shard: ShardId, request: impl Into<Request>) {
        self.send_body(codec::encode(&ClientMessageBody::Shard(shard, request.into())));
    }

    fn handle_frame(&mut self, connection: ConnectionId, role: Role, frame: &Bytes) {
        match dispatch_frame(LAYOUT, connection, role, frame) {
            Ok(Destination::Engine(index, input) | Destination::Urgent(index, input)) => {
                self.engines[index].0.handle_input(self.now, input);
            }
            Ok(Destination::Coordinator(origin, request)) => {
                self.dispatcher.handle_request(self.now, &mut self.coordinator, origin, request);
            }
            Ok(Destination::Forwarder(..) | Destination::Path(_) | Destination::Refused(_))
            | Err(_) => {}
        }
    }

    fn handle_reply(&mut self, connection: ConnectionId, message: ServerMessage) {
        let message: ServerMessage = codec::decode(&codec::encode(&message)).unwrap();
        if connection == COORDINATOR_CONNECTION {
            self.coordinator.handle_message(self.now, STORE, message);
        } else if let ServerMessage::Reply { id, result, .. } = message
            && let Some(body) = self.pending_requests.remove(&id)
            && !matches!(
                result,
                Err(Refusal::Invalid(_) | Refusal::NotFound(_) | Refusal::NotLeader(_))
            )
        {
            let bodies = self.corpus.entry(body.slice(..body.len().min(5))).or_default();
            bodies.truncate(3);
            bodies.push_front(body);
        }
    }

    fn reconnect_client(&mut self) {
        for (engine, _) in &mut self.engines {
            engine.handle_input(self.now, EngineInput::Disconnected(self.connection));
        }
        self.connection.0 += 1;
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = end.min(self.now + TICK);
            self.coordinator.handle_timeout(self.now);
            self.run_until_idle();
        }
    }

    fn run_until_idle(&mut self) {
        for _ in 0..100_000 {
            let mut is_busy = false;
            for index in 0..self.engines.len() {
                is_busy |= self.run_engine(index);
            }
            while let Some(delivery) = self.dispatcher.poll_delivery(&mut self.coordinator) {
                is_busy = true;
                match delivery {
                    Delivery::Engine(index, input) => {
                        self.engines[index].0.handle_input(self.now, input)
                    }
                    Delivery::Reply(connection, message) => self.handle_reply(connection, message),
                    Delivery::Announcement(.., message) => {
                        self.handle_reply(COORDINATOR_CONNECTION, message)
                    }
                    Delivery::Reservation(_) | Delivery::Map(_) | Delivery::Bootstrapped => {}
                }
            }
            while let Some(transmit) = self.coordinator.poll_transmit() {
                is_busy = true;
                let frame = codec::encode::<ClientMessage>(&transmit.message);
                self.handle_frame(COORDINATOR_CONNECTION, Role::Server, &frame);
            }
            if !is_busy {
                return;
            }
        }
        panic!("the server does not become idle");
    }

    /// Returns whether the engine has had an output.
    fn run_engine(&mut self, index: usize) -> bool {
        let mut outputs = Vec::new();
        self.engines[index].0.process(self.now, &mut outputs);
        let has_output = !outputs.is_empty();
        for output in outputs {
            match output {
                EngineOutput::Disk(job) => {
                    let (engine, file_system) = &mut self.engines[index];
                    engine.handle_input(self.now, EngineInput::Disk(job.run(file_system)));
                }
                EngineOutput::Reply(connection, message) => self.handle_reply(connection, message),
                EngineOutput::Report(report) => {
                    self.dispatcher.handle_report(self.now, &mut self.coordinator, *report)
                }
                EngineOutput::Failed(failure) => panic!("the store failed: {failure}"),
                EngineOutput::Peer(..) => panic!("the store has no peers"),
            }
        }
        has_output
    }

    fn poll_assignments(&mut self) {
        for id in 1..=3 {
            let agent = AgentDescriptor {
                id: AgentId(id),
                name: format!("agent-{id}"),
                rack: format!("rack-{id}"),
                slot_count: 3,
                spare_slot_count: 1,
                epoch: Default::default(),
                resources: Resources { core_count: 4, memory_bytes: 1 << 30, gpu_count: 1 },
            };
            let request = ControlRequest::PollAssignments { agent, known_version: None };
            self.send_request(ShardId::CONTROL, request);
        }
    }

    /// Starts a job with a random one of the features of groups, and opens its workers.
    fn start_job(&mut self, fuzzer: &mut Fuzzer) {
        let launch = Launch { command: vec!["a".into()], ..Launch::default() };
        let mut group = ProcessGroup::new("worker", 2, launch);
        let mut spec = JobSpec::new("a", Vec::new(), 3);
        match fuzzer.random.u8(..6) {
            0 => group.elasticity = Some(Elasticity { min_count: 1, ..fuzzer.generate_value() }),
            1 => group.shape.machine_count = 2,
            2 => group.stream_count = 2,
            3 => group.spare_count = 1,
            4 => spec.standby_mode = fuzzer.generate_value(),
            _ => spec.progress_timeout = Some(Duration::from_secs(1)),
        }
        spec.groups.push(group);
        self.poll_assignments();
        let update = ControlRequest::UpdateJob { job: JobId(1), revision: 0, spec: spec.clone() };
        self.send_request(ShardId::CONTROL, ControlRequest::SubmitJob { token: 1, spec });
        self.send_request(ShardId::CONTROL, update);
        self.run_for(TICK * 4);
        self.open_workers(1);
    }

    fn open_workers(&mut self, epoch: u64) {
        for process in (1..=3).map(ProcessId) {
            let assignment = AssignmentId { process, epoch: AssignmentEpoch(epoch) };
            let open = OpenStream {
                assignment,
                stream_index: 0,
                expected_incarnation: Incarnation(0),
                token: 1,
            };
            self.send_request(ShardId::CONTROL, ControlRequest::OpenStream(open));
        }
    }

    fn run_step(&mut self, fuzzer: &mut Fuzzer, step: u64) {
        match fuzzer.random.u8(..100) {
            0..27 => self.send_request(ShardId::CONTROL, fuzzer.generate_value::<ControlRequest>()),
            27..30 => self.open_workers(fuzzer.random.u64(1..4)),
            30..40 => self.send_request(ShardId::tuple(0), fuzzer.generate_value::<Request>()),
            40..50 => self.send_request(ShardId::chunk(0), fuzzer.generate_value::<Request>()),
            50..62 => {
                let header = CallHeader {
                    space: SpaceId(1),
                    process: ProcessId(fuzzer.random.u64(1..6)),
                    incarnation: Incarnation(1 + step / 500),
                    sequence: Sequence(step / 8),
                    call_hash: Default::default(),
                };
                let call = Call { header, operation: fuzzer.generate_value() };
                self.send_request(ShardId::tuple(0), Request::Call(call));
            }
            62..68 => self.send_body(codec::encode(&fuzzer.generate_value::<ClientMessageBody>())),
            68..95 => {
                let bodies = fuzzer.random.choice(self.corpus.values()).unwrap();
                let body = fuzzer.random.choice(bodies).unwrap();
                self.send_body(fuzzer.mutate_bytes(body));
            }
            95 => self.reconnect_client(),
            96 | 98 => self.poll_assignments(),
            97 if fuzzer.random.u8(..8) == 0 => self.run_for(Duration::from_secs(15)),
            _ => self.run_for(TICK * fuzzer.random.u32(..8)),
        }
    }

    fn audit_states(&self, fuzzer: &mut Fuzzer) {
        for (engine, _) in &self.engines {
            let shards = engine.list_applied_indexes();
            assert_eq!(shards.len(), 1, "a replica has stopped");
            let (shard, _) = shards[0];
            let snapshot = engine.audit_state(shard);
            match shard.kind {
                ShardKind::Control => mutate_snapshot::<ControlMachine>(fuzzer, &snapshot),
                ShardKind::Tuple => mutate_snapshot::<TupleState>(fuzzer, &snapshot),
                _ => mutate_snapshot::<ChunkState>(fuzzer, &snapshot),
            }
        }
    }
}

/// A snapshot has a checksum, so only a bug can write an invalid one. Its decoder may panic, which stops only
/// its replica, but must neither abort nor hang.
fn mutate_snapshot<M: StateMachine>(fuzzer: &mut Fuzzer, snapshot: &[u8]) {
    M::restore_snapshot(&Bytes::copy_from_slice(snapshot)).unwrap().assert_invariants();
    let panic_count = PANICS.lock().len();
    for _ in 0..if snapshot.len() < 64 << 10 { 100 } else { 0 } {
        let snapshot = fuzzer.mutate_bytes(snapshot);
        let _ = panic::catch_unwind(|| M::restore_snapshot(&snapshot).is_ok());
    }
    PANICS.lock().truncate(panic_count);
}

fn run_seed(seed: u64) {
    let (mut server, mut fuzzer) = (TestServer::start(seed), Fuzzer::new(seed));
    server.start_job(&mut fuzzer);
    assert_eq!(server.corpus.len(), 4, "the server has not accepted the job");
    for step in 0..STEP_COUNT {
        fuzzer.boundary_percent = [0, 2, 8, 25][fuzzer.random.usize(..4)];
        // A request with many ids names a current incarnation only if its numbers are equal.
        fuzzer.numbers = match fuzzer.random.u8(..4) {
            0 => vec![1],
            1 => vec![0, 1, 1, 1, 1, 1, 2],
            _ => vec![0, 1, 1, 2, 2, 3, 4, 5],
        };
        server.is_job_protected = step < STEP_COUNT * 4 / 5;
        server.run_step(&mut fuzzer, step);
        if !PANICS.lock().is_empty() {
            return;
        }
    }
    server.run_for(Duration::from_secs(5));
    server.audit_states(&mut fuzzer);
}

#[test]
fn no_request_makes_a_server_panic() {
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(|information| {
        let mut location = information.location().map(ToString::to_string).unwrap_or_default();
        if !location.starts_with("crates/") {
            let backtrace = Backtrace::force_capture().to_string();
            let own_frames = backtrace.lines().filter(|line| line.contains("tuplelog_"));
            location.extend(own_frames.take(2));
        }
        PANICS.lock().push((location, information.payload_as_str().unwrap_or_default().into()));
    }));
    let mut locations = BTreeMap::new();
    for seed in list_seeds(100) {
        let _ = panic::catch_unwind(|| run_seed(seed));
        if let Some((location, message)) = std::mem::take(&mut *PANICS.lock()).into_iter().next()
            && locations.insert(location.clone(), seed).is_none()
        {
            eprintln!("seed {seed}: {location}: {message}");
        }
    }
    panic::set_hook(default_hook);
    assert_eq!(locations, BTreeMap::new(), "the locations of the panics, and a seed of each");
}
