//! A service that panics.

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::LogIndex;
use tuplelog_service::{Leader, Service};
use tuplelog_state::chunk::{ChunkCommand, ChunkState};

use super::*;

/// Proposes a command for each request, and then panics if the request is `ListReleases`.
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
}

#[test]
fn panic_in_a_service_ends_only_its_term() {
    let (now, shard) = (Instant::now(), ShardId::CONTROL);
    let (id, file_system) = (LAYOUT.get_engine(shard), MemoryFileSystem::new(1));
    let config = build_config(id, HostConfig::tiny());
    let engine = ShardEngine::<FaultyService>::open(now, &file_system, config).unwrap();
    let mut store = TestStore::new(now, vec![(Box::new(engine), Box::new(file_system))]);
    store.deliver_map(&create_bootstrap_map(STORE));
    let get_term = |store: &TestStore| store.reports[&id].replicas[0].route.term;
    let first_term = get_term(&store);

    assert_eq!(store.send_request(shard, Request::ListReleases), None);
    assert_eq!(get_term(&store), first_term.next());
    let reply = store.send_request(shard, ControlRequest::ListJobs(None).into());
    assert_eq!(reply, Some(Ok(Response::Done)));
}
