//! Runs the engines of a single store on the calling thread, with simulated time.

mod clock;
mod formats;
mod panics;
mod replay;

use std::num::NonZeroU32;
use std::time::Duration;

use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::chunk::{ChunkId, ChunkOwner, ChunkedValue, StoreChunk};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{
    Digest, FeedVersion, Incarnation, MapVersion, ProcessId, Sequence, SpaceId,
};
use tuplelog_protocol::limits::MAX_STREAMED_TUPLE_BYTES;
use tuplelog_protocol::message::{FetchMode, Refusal, RelayRequest, RequestId, Response};
use tuplelog_storage::fs::MemoryFileSystem;

use super::*;

const STORE: StoreId = StoreId(1);
const LAYOUT: EngineLayout = EngineLayout {
    tuple_engine_count: NonZeroU32::MIN,
    chunk_engine_count: NonZeroU32::MIN,
    checkpoint_engine_count: None,
};
const STEP: Duration = Duration::from_millis(50);

fn build_config(id: EngineId, host: HostConfig) -> EngineConfig {
    let host = HostConfig { replica_count: 1, ..host };
    EngineConfig {
        id,
        drive: 0,
        layout: LAYOUT,
        store: STORE,
        host,
        tuple_limits: super::TupleLimits::default(),
        control: super::ControlConfig::default(),
        unix_time: Duration::ZERO,
        seed: fastrand::u64(..),
    }
}

struct TestStore {
    now: Instant,
    /// In the order of `LAYOUT.engines()`.
    engines: Vec<(Box<dyn Engine>, Box<dyn FileSystem>)>,
    reports: BTreeMap<EngineId, EngineReport>,
    reply: Option<Result<Response, Refusal>>,
}

impl TestStore {
    fn new(now: Instant, engines: Vec<(Box<dyn Engine>, Box<dyn FileSystem>)>) -> Self {
        Self { now, engines, reports: BTreeMap::new(), reply: None }
    }

    fn deliver_map(&mut self, map: &Arc<ClusterMap>) {
        for (engine, _) in &mut self.engines {
            engine.handle_input(self.now, EngineInput::Map(Arc::clone(map)));
        }
        self.run_for(Duration::from_secs(2));
    }

    /// Returns the reply, or `None` if the request is not answered within a few steps.
    fn send_request(
        &mut self,
        shard: ShardId,
        request: Request,
    ) -> Option<Result<Response, Refusal>> {
        let origin = Origin { connection: ConnectionId(0), request: RequestId(1) };
        let (engine, _) = &mut self.engines[LAYOUT.get_index(shard)];
        engine.handle_input(self.now, EngineInput::Request(origin, shard, request));
        self.run_for(4 * STEP);
        self.reply.take()
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            (0..self.engines.len()).for_each(|index| self.run_engine(index));
        }
    }

    /// Runs an engine and its disk jobs until it is idle.
    fn run_engine(&mut self, index: usize) {
        let (engine, file_system) = &mut self.engines[index];
        let mut outputs = Vec::new();
        loop {
            engine.process(self.now, &mut outputs);
            if outputs.is_empty() && engine.poll_timeout() > self.now {
                return;
            }
            for output in outputs.drain(..) {
                match output {
                    EngineOutput::Disk(job) => {
                        engine.handle_input(self.now, EngineInput::Disk(job.run(&**file_system)));
                    }
                    EngineOutput::Reply(_, ServerMessage::Reply { result, .. }) => {
                        self.reply = Some(result)
                    }
                    EngineOutput::Report(report) => {
                        drop(self.reports.insert(report.engine, *report))
                    }
                    EngineOutput::Failed(failure) => panic!("the store failed: {failure}"),
                    EngineOutput::Reply(..) | EngineOutput::Peer(..) => {
                        panic!("the store has no peers")
                    }
                }
            }
        }
    }
}

#[test]
fn server_refuses_the_feed_and_the_releases_of_another_history() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = TestStore::open_directory(directory.path(), u64::MAX);
    store.bootstrap_cluster();
    let [own_map, other_map] = [1, 2].map(|token| {
        let mut map = ClusterMap { version: MapVersion(u64::MAX), ..Default::default() };
        map.history.add_token(token);
        Arc::new(map)
    });
    store.deliver_map(&own_map);
    for (shard, request) in [
        (ShardId::CONTROL, RelayRequest::GetFeed(FeedVersion(0))),
        (ShardId::tuple(0), RelayRequest::ApplyFeed(Default::default())),
        (ShardId::tuple(0), RelayRequest::ListReleases),
        (ShardId::chunk(0), RelayRequest::ReleaseChunks(Vec::new())),
    ] {
        let reply = store.send_request(shard, request.clone().with_history(&other_map.history));
        assert!(matches!(reply, Some(Err(Refusal::NotLeader(None)))), "{reply:?}");
        let reply = store.send_request(shard, request.with_history(&own_map.history));
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
    }
}

#[test]
fn release_of_a_value_frees_its_chunks_and_no_others() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = TestStore::open_directory(directory.path(), u64::MAX);
    store.bootstrap_cluster();
    let (shard, process, sequence) = (ShardId::chunk(0), ProcessId(1), Sequence(1));
    let (space, incarnation, call_hash) = (SpaceId(1), Incarnation(1), Default::default());
    let header = CallHeader { space, process, incarnation, sequence, call_hash };
    let owners =
        [0, 1, 2].map(|index| ChunkOwner::Put { sequence, index, digest: Digest([0; 16]) });
    let chunks =
        owners.map(|owner| [0, 300, u32::MAX - 1].map(|part| ChunkId { process, owner, part }));
    for &chunk in chunks.as_flattened() {
        let request = StoreChunk { header, chunk, payload: Payload("x".into()) };
        store.send_request(shard, Request::StoreChunk(request)).unwrap().unwrap();
    }

    let value = ChunkedValue {
        process,
        owner: owners[1],
        length: MAX_STREAMED_TUPLE_BYTES,
        shard_count: 1,
    };
    store.send_request(shard, Request::ReleaseValue(value.into())).unwrap().unwrap();

    let is_stored = |chunk| {
        let reply = store.send_request(shard, Request::FetchChunk(chunk, FetchMode::Mandatory));
        matches!(reply, Some(Ok(Response::Payloads(payloads))) if payloads[0].is_some())
    };
    let stored_chunks = chunks.as_flattened().iter().copied().map(is_stored);
    assert_eq!(Vec::from_iter(stored_chunks), [[true; 3], [false; 3], [true; 3]].concat());
}

#[test]
fn fetch_from_another_kind_of_shard_is_refused() {
    let (now, file_system) = (Instant::now(), MemoryFileSystem::new(1));
    let config = build_config(LAYOUT.get_engine(ShardId::CONTROL), HostConfig::tiny());
    let engine = open_engine(now, &file_system, config).unwrap();
    let mut store = TestStore::new(now, vec![(engine, Box::new(file_system))]);
    store.deliver_map(&create_bootstrap_map(STORE));
    let reply = store
        .send_request(ShardId::CONTROL, Request::FetchTuples(Vec::new(), FetchMode::Mandatory));
    assert!(matches!(reply, Some(Err(Refusal::Invalid(_)))), "{reply:?}");
}
