//! A service that panics.

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{LogIndex, PayloadId};
use tuplelog_service::{Leader, Service};
use tuplelog_state::chunk::{ChunkCommand, ChunkState};

use super::*;

/// Proposes a command for each request, and then panics if the request is `ListReleases`. It also panics on
/// every disconnect, fetch and report.
struct FaultyService;

impl Service for FaultyService {
    type Machine = ChunkState;

    fn new(_: Instant, _: u64) -> Self {
        Self
    }

    fn handle_request(&mut self, leader: &mut impl Leader<Self>, origin: Origin, request: Request) {
        leader.propose(ChunkCommand::CollectGarbage, Some(origin));
        assert_ne!(request, Request::ListReleases);
    }

    fn handle_applied(
        &mut self,
        leader: &mut impl Leader<Self>,
        _: LogIndex,
        origin: Option<Origin>,
        output: Result<ChunkCommand, Refusal>,
    ) {
        leader.reply(origin.unwrap(), output.map(|_| Response::Done));
    }

    fn handle_confirmed(&mut self, _: &mut impl Leader<Self>, _: Origin, _: Request) {}

    fn handle_disconnect(&mut self, _: ConnectionId) {
        panic!("as the test asked");
    }

    fn resolve_fetch(_: &ChunkState, _: &Request) -> Vec<Option<PayloadId>> {
        panic!("as the test asked");
    }

    fn get_statistics(_: &ChunkState) -> Option<ShardStatistics> {
        panic!("as the test asked");
    }
}

fn start_faulty_store(shard: ShardId) -> TestStore {
    let now = Instant::now();
    let (id, file_system) = (LAYOUT.get_engine(shard), MemoryFileSystem::new(1));
    let config = build_config(id, HostConfig::tiny());
    let engine = ShardEngine::<FaultyService>::open(now, &file_system, config).unwrap();
    let mut store = TestStore::new(now, vec![(Box::new(engine), Box::new(file_system))]);
    let mut map = Arc::unwrap_or_clone(create_bootstrap_map(STORE));
    map.placements[0].shard = shard;
    store.deliver_map(&Arc::new(map));
    store
}

#[test]
fn panic_in_a_fetch_refuses_only_that() {
    let (shard, origin) =
        (ShardId::tuple(0), Origin { connection: ConnectionId(0), request: RequestId(1) });
    let mut store = start_faulty_store(shard);
    let fetch = Request::FetchTuples(Vec::new(), FetchMode::Mandatory);
    store.engines[0].0.handle_input(store.now, EngineInput::Request(origin, shard, fetch));
    store.run_for(STEP);
    assert!(matches!(store.reply, Some(Err(Refusal::Invalid(_)))), "{:?}", store.reply);
}

#[test]
fn request_that_panics_a_second_service_is_refused() {
    let mut store = start_faulty_store(ShardId::CONTROL);
    assert_eq!(store.send_request(ShardId::CONTROL, Request::ListReleases), None);
    let reply = store.send_request(ShardId::CONTROL, Request::ListReleases);
    assert!(matches!(reply, Some(Err(Refusal::Invalid(_)))), "{reply:?}");
}

#[test]
fn panic_in_a_service_ends_only_its_term() {
    let (shard, id) = (ShardId::CONTROL, LAYOUT.get_engine(ShardId::CONTROL));
    let mut store = start_faulty_store(shard);
    let get_term = |store: &TestStore| store.reports[&id].replicas[0].route.term;
    let first_term = get_term(&store);

    assert_eq!(store.send_request(shard, Request::ListReleases), None);
    assert_eq!(get_term(&store), first_term.next());
    store.engines[0].0.handle_input(store.now, EngineInput::Disconnected(ConnectionId(1)));
    store.run_for(4 * STEP);
    assert_eq!(get_term(&store), first_term.next().next());
    let reply = store.send_request(shard, ControlRequest::ListJobs(None).into());
    assert_eq!(reply, Some(Ok(Response::Done)));
}
