//! Opens the data directory in `testdata/format-1`, which release 0.1 wrote.
//!
//! If this fails, a change has made existing data unreadable. Postcard stores no field names, so
//! that includes adding or reordering a field or a variant of any logged type. Keep the old format
//! readable or raise its version; never write the directory again.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tuplelog_protocol::call::*;
use tuplelog_protocol::chunk::*;
use tuplelog_protocol::cluster::{ClusterSettings, ServerDescriptor, ServerHeartbeat};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, OpenStream};
use tuplelog_protocol::directory::MapCopy;
use tuplelog_protocol::ids::*;
use tuplelog_protocol::inspect::{Inspection, ProcessFilter, ProcessState, Report};
use tuplelog_protocol::job::{AgentDescriptor, AssignmentId, JobSpec, Launch, ProcessGroup};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::message::FetchMode;
use tuplelog_protocol::parts::CommitKind;
use tuplelog_protocol::space::SpaceSettings;
use tuplelog_protocol::tuple::{ANY, Tuple};
use tuplelog_protocol::{template, tuple};
use tuplelog_storage::fs::RealFileSystem;

use super::*;

const TUPLE_SHARD: ShardId = ShardId::tuple(0);
const CHUNK_SHARD: ShardId = ShardId::chunk(0);
/// The first run is in the snapshots, and the second only in the log entries after them.
const RUNS: [Run; 2] = [Run(1), Run(2)];
const CHECKPOINT: CheckpointMark = CheckpointMark {
    id: CheckpointId { incarnation: Incarnation(1), counter: 1 },
    sequence: Sequence(1),
};

/// A space with a job of two processes. The first of them makes calls; the second never starts.
#[derive(Clone, Copy)]
struct Run(u64);

impl Run {
    fn get_space_name(self) -> String {
        format!("run-{}", self.0)
    }

    fn get_process(self) -> ProcessId {
        ProcessId(2 * self.0 - 1)
    }

    fn build_header(self, sequence: u64) -> CallHeader {
        CallHeader {
            space: SpaceId(self.0),
            process: self.get_process(),
            incarnation: Incarnation(1),
            sequence: Sequence(sequence),
            call_hash: CallHash([sequence as u8; 8]),
        }
    }

    fn build_tuple(self, tag: &str) -> Tuple {
        tuple![tag, self.0 as i64, 0.5, true, vec![7; 40]]
    }

    fn build_chunk(self, owner: ChunkOwner) -> (ChunkId, Payload) {
        let payload = Payload(Bytes::from(format!("chunk of run {}", self.0)));
        (ChunkId { process: self.get_process(), owner, part: 0 }, payload)
    }

    fn build_large_value(self) -> ChunkedValue {
        let owner = ChunkOwner::Put { sequence: Sequence(1), index: 2, digest: Digest([2; 16]) };
        ChunkedValue { process: self.get_process(), owner, length: 14, shard_count: 1 }
    }

    fn list_chunks(self) -> [(ChunkId, Payload); 2] {
        let owners = [self.build_large_value().owner, ChunkOwner::Checkpoint(CHECKPOINT.id)];
        owners.map(|owner| self.build_chunk(owner))
    }
}

const MANIFEST: CheckpointManifest = CheckpointManifest {
    mark: CHECKPOINT,
    call_hash: CallHash([1; 8]),
    length: 14,
    digest: Digest([3; 16]),
    is_streamed: false,
};

fn build_take(tag: &str) -> Selector {
    let template = TemplateKey::from(&template![tag, ANY, 0.5, true, vec![7; 40]]);
    Selector { index: 0, template, access: Access::Take, max_count: 1 }
}

fn build_launch() -> Launch {
    Launch {
        command: vec!["model".into()],
        environment: vec![("SEED".into(), "1".into())],
        working_directory: Some("/work".into()),
    }
}

fn get_fixture_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("testdata/format-1")
}

fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let target = target.join(entry.file_name());
        match entry.path().is_dir() {
            true => copy_directory(&entry.path(), &target),
            false => drop(fs::copy(entry.path(), target).unwrap()),
        }
    }
}

impl TestStore {
    pub(super) fn open_directory(path: &Path, snapshot_log_bytes: u64) -> Self {
        let now = Instant::now();
        let open = |id: EngineId| {
            let log_path = path.join(format!("store-{STORE}/{id}"));
            let rollback_marker_path = path.join(format!("rollback-markers/{STORE}-{id}"));
            let mut file_system = RealFileSystem::open(&log_path).unwrap();
            file_system
                .set_rollback_marker(
                    &rollback_marker_path,
                    tuplelog_storage::fs::MarkerMedium::File,
                )
                .unwrap();
            let mut host = HostConfig::tiny();
            host.storage.snapshot_log_bytes = snapshot_log_bytes;
            let engine = open_engine(now, &file_system, build_config(id, host)).unwrap();
            (engine, Box::new(file_system) as Box<dyn FileSystem>)
        };
        let mut store = Self::new(now, LAYOUT.engines().map(open).collect());
        store.run_for(Duration::from_secs(3));
        store
    }

    #[track_caller]
    fn run_request(&mut self, shard: ShardId, request: Request) -> Response {
        self.send_request(shard, request).expect("the request is answered").unwrap()
    }

    #[track_caller]
    pub(super) fn query_control(&mut self, request: ControlRequest) -> ControlResponse {
        match self.run_request(ShardId::CONTROL, request.into()) {
            Response::Control(response) => *response,
            response => panic!("the control shard answered {response:?}"),
        }
    }

    pub(super) fn bootstrap_cluster(&mut self) {
        self.deliver_map(&create_bootstrap_map(STORE));
        let settings = ClusterSettings {
            tuple_shard_count: 1,
            chunk_shard_count: 1,
            checkpoint_shard_count: 0,
            ..ClusterSettings::new(1)
        };
        for _ in 0..5 {
            let heartbeat = ServerHeartbeat {
                server: ServerDescriptor {
                    store: STORE,
                    name: "server".into(),
                    rack: "rack".into(),
                },
                settings: settings.clone(),
                map_version: MapVersion(0),
                directory: Some(Default::default()),
                address: None,
                history: Default::default(),
                placement_versions: Default::default(),
                replicas: self
                    .reports
                    .values()
                    .flat_map(|report| report.replicas.clone())
                    .collect(),
                failed_replicas: Vec::new(),
                renewals: Vec::new(),
                health: Default::default(),
                copied_bytes: 0,
                disk_used_bytes: 0,
                disk_capacity_bytes: 0,
                disk_capacity: Default::default(),
                available: Default::default(),
                reservation: Default::default(),
                memory_limits: Default::default(),
                pressure: Pressure::Normal,
            };
            let response = self.query_control(ControlRequest::ServerHeartbeat(heartbeat));
            let ControlResponse::Heartbeat(reply) = response else { panic!("{response:?}") };
            let map =
                reply.directory.unwrap().map.and_then(|map| MapCopy::default().apply_update(map));
            map.into_iter().for_each(|map| self.deliver_map(&Arc::new(map)));
        }
    }

    fn poll_assignments(&mut self, run: Run) -> ControlResponse {
        let (name, rack) = ("agent".into(), "rack".into());
        let agent = AgentDescriptor {
            id: AgentId(run.0),
            name,
            rack,
            slot_count: 2,
            spare_slot_count: 0,
            epoch: Default::default(),
            resources: Default::default(),
        };
        self.query_control(ControlRequest::PollAssignments { agent, known_version: None })
    }

    fn start_job(&mut self, run: Run) {
        self.poll_assignments(run);
        let (space, space_settings) = (run.get_space_name(), SpaceSettings::default());
        let spec = JobSpec {
            space_settings,
            ..JobSpec::new(space, vec![ProcessGroup::new("worker", 2, build_launch())], 3)
        };
        self.query_control(ControlRequest::SubmitJob { token: run.0, spec });
        self.query_control(ControlRequest::OpenStream(OpenStream {
            assignment: AssignmentId { process: run.get_process(), epoch: AssignmentEpoch(1) },
            stream_index: 0,
            expected_incarnation: Incarnation(0),
            token: run.0,
        }));
    }

    fn write_run(&mut self, run: Run) {
        self.start_job(run);
        for (chunk, payload) in run.list_chunks() {
            let request = StoreChunk { header: run.build_header(1), chunk, payload };
            self.run_request(CHUNK_SHARD, Request::StoreChunk(request));
        }
        let mut tuples =
            ["live", "taken", "large"].map(|tag| run.build_tuple(tag)).map(|tuple| NewTuple {
                key: TupleKey::from(&tuple),
                body: TupleBody::Inline(Payload(tuple.encode())),
            });
        tuples[2].body = TupleBody::Chunked(Box::new(run.build_large_value()));
        let operations = [
            Operation::Put(tuples.into_iter().collect()),
            Operation::Attempt(build_take("taken"), AttemptNumber(1)),
            Operation::Try(build_take("absent")),
            Operation::Record(Some(Payload(Bytes::from("recorded")))),
            Operation::Wait(vec![build_take("absent")].into()),
        ];
        for (operation, sequence) in operations.into_iter().zip(1..) {
            let call = Call { header: run.build_header(sequence), operation };
            self.send_request(TUPLE_SHARD, Request::Call(call));
        }
        let commit = ControlRequest::CommitCheckpoint {
            process: run.get_process(),
            manifests: vec![MANIFEST],
            kind: CommitKind::Current,
        };
        self.run_request(ShardId::CONTROL, commit.into());
        let response = self.query_control(ControlRequest::GetFeed { after: FeedVersion(0) });
        let ControlResponse::Feed(update) = response else { panic!("{response:?}") };
        let CallHeader { space, process, .. } = run.build_header(1);
        let fence = Fence { space, process, incarnation: Incarnation(1), checkpoint: CHECKPOINT };
        for shard in [TUPLE_SHARD, CHUNK_SHARD] {
            self.run_request(shard, Request::ApplyFeed(update.clone()));
            self.run_request(shard, Request::Fence(fence));
        }
    }

    fn verify_control_shard(&mut self, run: Run) {
        let request = ControlRequest::Describe {
            space: run.get_space_name(),
            name: "worker-0".into(),
            stream_index: 0,
        };
        let ControlResponse::Opened(opened) = self.query_control(request) else { panic!() };
        assert_eq!((opened.process, opened.checkpoint), (run.get_process(), Some(MANIFEST)));
        assert_eq!(opened.space.settings.limits.retention_limit_bytes, 4 << 30);

        let filter = ProcessFilter::Job(JobId(run.0));
        let request = ControlRequest::ListProcesses { filter, after: ProcessId(0) };
        let ControlResponse::Processes(processes) = self.query_control(request) else { panic!() };
        let states: Vec<_> = processes.iter().map(|process| process.state).collect();
        assert_eq!(states, [ProcessState::Running, ProcessState::Starting]);

        let ControlResponse::Assignments(list) = self.poll_assignments(run) else { panic!() };
        assert_eq!((list.assignments[1].rank, &list.assignments[1].launch), (1, &build_launch()));
    }

    fn verify_tuple_shard(&mut self, run: Run) {
        let request = Request::Gather { process: run.get_process(), start: Default::default() };
        let Response::Gathered(gathered) = self.run_request(TUPLE_SHARD, request) else { panic!() };
        assert_eq!((gathered.checkpoint, gathered.last_call.sequence), (CHECKPOINT, Sequence(5)));
        let determinants = gathered.determinants.iter();
        let match_counts: Vec<_> =
            determinants.clone().map(|outcome| outcome.match_count).collect();
        assert_eq!(match_counts, [1, 0, 1]);

        let listing =
            Inspection::Tuples { space: SpaceId(run.0), template: None, start: TupleId(0) };
        let response = self.run_request(TUPLE_SHARD, Request::Inspect(listing));
        let Response::Report(report) = response else { panic!("{response:?}") };
        let Report::Tuples { tuples, .. } = *report else { panic!("{report:?}") };
        let [(live_key, live), (_, large)] = &tuples[..] else { panic!("{tuples:?}") };
        assert_eq!(*live_key, TupleKey::from(&run.build_tuple("live")));
        assert_eq!(large.body, MatchBody::Chunked(Box::new(run.build_large_value())));

        let matches = determinants.flat_map(|outcome| &outcome.matches).chain([live]);
        let fetch = Request::FetchTuples(
            matches.map(|matched| matched.tuple).collect(),
            FetchMode::Mandatory,
        );
        let expected = [
            run.build_tuple("taken").encode(),
            "recorded".into(),
            run.build_tuple("live").encode(),
        ];
        let expected = Response::Payloads(expected.map(|bytes| Some(Payload(bytes))).into());
        assert_eq!(self.run_request(TUPLE_SHARD, fetch), expected);
    }

    fn verify_chunk_shard(&mut self, run: Run) {
        for (chunk, payload) in run.list_chunks() {
            let response =
                self.run_request(CHUNK_SHARD, Request::FetchChunk(chunk, FetchMode::Mandatory));
            assert_eq!(response, Response::Payloads(vec![Some(payload)]));
        }
    }
}

#[test]
fn data_directory_of_format_1_is_readable() {
    let directory = tempfile::tempdir().unwrap();
    copy_directory(&get_fixture_path(), directory.path());
    for id in LAYOUT.engines() {
        let files = fs::read_dir(directory.path().join(format!("store-{STORE}/{id}"))).unwrap();
        let mut paths = files.map(|file| file.unwrap().path());
        assert!(paths.any(|path| path.extension() == Some("snapshot".as_ref())), "{id}");
    }
    let mut store = TestStore::open_directory(directory.path(), u64::MAX);
    let statistics = store.reports[&LAYOUT.get_engine(TUPLE_SHARD)].statistics[&TUPLE_SHARD];
    assert_eq!((statistics.tuple_count, statistics.waiter_count), (4, 2));
    // The new leader withdraws the two stored waiters, because no client sends them again.
    store.run_for(Duration::from_secs(3));
    let statistics = store.reports[&LAYOUT.get_engine(TUPLE_SHARD)].statistics[&TUPLE_SHARD];
    assert_eq!((statistics.tuple_count, statistics.waiter_count), (4, 0));
    for run in RUNS {
        store.verify_control_shard(run);
        store.verify_tuple_shard(run);
        store.verify_chunk_shard(run);
    }
}

#[test]
#[ignore = "writes the directory of a new format, once, before its release"]
fn write_data_directory() {
    let path = get_fixture_path();
    assert!(!path.join("rollback-markers").exists(), "{path:?} is already written");
    let mut store = TestStore::open_directory(&path, u64::MAX);
    store.bootstrap_cluster();
    store.write_run(RUNS[0]);
    // With a threshold of 0, every replica saves a snapshot at once.
    drop(store);
    drop(TestStore::open_directory(&path, 0));
    TestStore::open_directory(&path, u64::MAX).write_run(RUNS[1]);
}
