//! Runs the engines of a single store on the calling thread, with simulated time.

mod clock;
mod formats;
mod panics;
mod replay;

use std::num::NonZeroU32;
use std::time::Duration;

use tuplelog_protocol::message::{Refusal, RequestId, Response};
use tuplelog_storage::fs::MemoryFileSystem;

use super::*;

const STORE: StoreId = StoreId(1);
const LAYOUT: EngineLayout =
    EngineLayout { tuple_engine_count: NonZeroU32::MIN, chunk_engine_count: NonZeroU32::MIN };
const STEP: Duration = Duration::from_millis(50);

fn build_config(id: EngineId, host: HostConfig) -> EngineConfig {
    let host = HostConfig { replica_count: 1, ..host };
    EngineConfig {
        id,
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
                        drop(self.reports.insert(report.engine, report))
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
fn fetch_from_another_kind_of_shard_is_refused() {
    let (now, file_system) = (Instant::now(), MemoryFileSystem::new(1));
    let config = build_config(LAYOUT.get_engine(ShardId::CONTROL), HostConfig::tiny());
    let engine = open_engine(now, &file_system, config).unwrap();
    let mut store = TestStore::new(now, vec![(engine, Box::new(file_system))]);
    store.deliver_map(&create_bootstrap_map(STORE));
    let reply = store.send_request(ShardId::CONTROL, Request::FetchTuples(Vec::new()));
    assert!(matches!(reply, Some(Err(Refusal::Invalid(_)))), "{reply:?}");
}
