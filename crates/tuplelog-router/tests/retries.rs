//! The retry behaviour of the router, against scripted servers.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tuplelog_protocol::admission::{Claim, Priority, Resource, Shortfall};
use tuplelog_protocol::call::{Call, CallHeader, Fence, Operation};
use tuplelog_protocol::chunk::{ChunkId, ChunkOwner, StoreChunk};
use tuplelog_protocol::cluster::ShardRoute;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{
    CheckpointId, Digest, ProcessId, Sequence, ShardId, StoreId, Term, TupleId,
};
use tuplelog_protocol::inspect::Report;
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::{
    BusyCause, Channel, ClientMessageBody, FetchMode, Refusal, Request, RequestId, Response,
    ServerMessage, ServerRequest,
};
use tuplelog_router::{Completion, Endpoint, Router};

const SHARD: ShardId = ShardId::tuple(3);
const STORES: [StoreId; 3] = [StoreId(1), StoreId(2), StoreId(3)];

fn create_route(term: u64, leader: Option<StoreId>) -> ShardRoute {
    ShardRoute { shard: SHARD, term: Term(term), leader, replicas: STORES.to_vec() }
}

/// A router whose route queries are answered with `route` by every server but `silent_store`.
struct Fixture {
    router: Router,
    now: Instant,
    route: ShardRoute,
    silent_store: Option<StoreId>,
    queried_stores: Vec<StoreId>,
    /// The number of transmitted requests that had the payload of a chunk.
    sent_chunk_count: usize,
}

impl Fixture {
    fn new() -> Self {
        let (mut router, now) = (Router::new(1), Instant::now());
        router.handle_servers(now, STORES.to_vec());
        Self {
            router,
            now,
            route: create_route(1, Some(STORES[0])),
            silent_store: None,
            queried_stores: Vec::new(),
            sent_chunk_count: 0,
        }
    }

    fn with_chunk_shard() -> Self {
        let mut fixture = Self::new();
        fixture.route.shard = ShardId::chunk(0);
        fixture
    }

    fn send(&mut self, request: Request) -> RequestId {
        self.router.send(self.now, self.route.shard, request)
    }

    fn fetch_from_leader(&mut self) {
        let request = Request::FetchChunk(create_chunk().chunk, FetchMode::Mandatory);
        self.router.send_to_leader_first(self.now, self.route.shard, request);
    }

    fn reply(&mut self, from: StoreId, id: RequestId, result: Result<Response, Refusal>) {
        let message = ServerMessage::Reply { id, reservation: Default::default(), result };
        self.router.handle_message(self.now, from, message);
    }

    /// Advances time, and returns the receivers of the shard requests that were sent meanwhile.
    fn advance(&mut self, duration_ms: u64) -> Vec<StoreId> {
        let mut receivers = Vec::new();
        for _ in 0..duration_ms {
            if self.router.poll_timeout().is_some_and(|timeout| timeout <= self.now) {
                self.router.handle_timeout(self.now);
            }
            while let Some(transmit) = self.router.poll_transmit() {
                if let ClientMessageBody::Shard(_, request) = &transmit.message.body {
                    self.sent_chunk_count += usize::from(request.get_chunk().is_some());
                    receivers.push(transmit.store);
                } else if Some(transmit.store) != self.silent_store {
                    self.queried_stores.push(transmit.store);
                    let routes = Response::Routes(vec![self.route.clone()]);
                    self.reply(transmit.store, transmit.message.id, Ok(routes));
                }
            }
            self.now += Duration::from_millis(1);
        }
        receivers
    }
}

#[test]
fn first_request_finds_the_leader_without_a_delay_and_completes_once() {
    let mut fixture = Fixture::new();
    let id = fixture.send(Request::ListReleases);
    assert_eq!(fixture.advance(1), [STORES[0]]);
    fixture.reply(STORES[0], id, Ok(Response::Done));
    fixture.reply(STORES[0], id, Ok(Response::Done));
    assert_eq!(
        fixture.router.poll_completion(),
        Some(Completion { id, result: Ok(Response::Done) })
    );
    assert_eq!(fixture.router.poll_completion(), None);
}

#[test]
fn request_moves_to_the_successor_of_a_silent_leader() {
    let mut fixture = Fixture::new();
    fixture.send(Request::ListReleases);
    fixture.advance(1);
    fixture.silent_store = Some(STORES[0]);
    fixture.route = create_route(2, Some(STORES[1]));
    assert_eq!(fixture.advance(800), [STORES[1]]);
}

#[test]
fn request_is_repeated_to_a_leader_that_was_elected_again() {
    let mut fixture = Fixture::new();
    fixture.send(Request::ListReleases);
    fixture.advance(1);
    let notice = ServerMessage::LeadersChanged(vec![create_route(2, Some(STORES[0]))]);
    fixture.router.handle_message(fixture.now, STORES[0], notice);
    assert_eq!(fixture.advance(1), [STORES[0]]);
}

#[test]
fn blocked_request_is_rarely_repeated_and_is_not_a_stall() {
    let mut fixture = Fixture::new();
    fixture.send(Request::ListReleases);
    assert_eq!(fixture.advance(61_000).len(), 5);
    let stall = fixture.router.get_longest_stall().unwrap();
    assert!(fixture.now - stall.since <= Duration::from_millis(2100));
}

#[test]
fn shard_without_a_leader_is_a_stall() {
    let mut fixture = Fixture::new();
    let started_at = fixture.now;
    fixture.route = create_route(1, None);
    fixture.send(Request::ListReleases);
    assert_eq!(fixture.advance(5000), []);
    assert_eq!(fixture.router.get_longest_stall().unwrap().since, started_at);
}

#[test]
fn failed_candidate_with_a_higher_term_does_not_hide_the_leader() {
    let mut fixture = Fixture::new();
    fixture.router.handle_routes(fixture.now, STORES[2], vec![create_route(9, None)]);
    fixture.send(Request::ListReleases);
    assert_eq!(fixture.advance(1), [STORES[0]]);
}

#[test]
fn transient_refusals_and_disconnects_are_retried_after_a_backoff() {
    let mut fixture = Fixture::new();
    let id = fixture.send(Request::ListReleases);
    fixture.advance(1);
    for refusal in
        [Refusal::Busy(BusyCause::Overloaded), Refusal::NotLeader(Some(fixture.route.clone()))]
    {
        fixture.reply(STORES[0], id, Err(refusal));
        assert_eq!(fixture.advance(1), []);
        assert_eq!(fixture.advance(50), [STORES[0]]);
    }
    fixture.router.handle_disconnect(fixture.now, STORES[0], Channel::Interactive);
    assert_eq!(fixture.advance(50), [STORES[0]]);
    assert_eq!(fixture.router.poll_completion(), None);
}

fn create_chunk() -> StoreChunk {
    let (process, sequence) = (ProcessId(1), Sequence(1));
    let (space, incarnation, call_hash) = Default::default();
    let owner = ChunkOwner::Put { sequence, index: 0, digest: Digest([0; 16]) };
    StoreChunk {
        header: CallHeader { space, process, incarnation, sequence, call_hash },
        chunk: ChunkId { process, owner, part: 0 },
        payload: Payload(vec![0; 1 << 20].into()),
    }
}

#[test]
fn refused_upload_is_repeated_only_after_a_leader_has_answered() {
    for is_overloaded in [false, true] {
        let mut fixture = Fixture::with_chunk_shard();
        let refusal = match is_overloaded {
            true => Refusal::Busy(BusyCause::Overloaded),
            false => Refusal::NotLeader(Some(fixture.route.clone())),
        };
        let id = fixture.send(Request::StoreChunk(create_chunk()));
        fixture.advance(1);
        for _ in 0..10 {
            fixture.reply(STORES[0], id, Err(refusal.clone()));
            assert_eq!(fixture.advance(2_100), [STORES[0]]);
        }
        assert_eq!(fixture.sent_chunk_count, 1);
        let report = Response::Report(Box::new(Report::FeedCursor(Default::default())));
        (0..2).for_each(|_| fixture.reply(STORES[0], id, Ok(report.clone())));
        fixture.advance(1);
        assert_eq!((fixture.sent_chunk_count, fixture.router.poll_completion()), (2, None));
    }
}

#[test]
fn request_is_neither_repeated_nor_stalled_while_bytes_of_its_server_move() {
    let fetch = Request::FetchChunk(create_chunk().chunk, FetchMode::Mandatory);
    for request in [fetch, Request::StoreChunk(create_chunk()), Request::ListReleases] {
        for report_progress in [Router::handle_partial_message, Router::handle_upload_progress] {
            let mut fixture = Fixture::with_chunk_shard();
            let id = fixture.send(request.clone());
            let [store] = fixture.advance(1)[..] else { panic!("{request:?}") };
            fixture.silent_store = Some(store);
            for _ in 0..500 {
                report_progress(&mut fixture.router, fixture.now, store);
                assert_eq!(fixture.advance(200), [], "{request:?}");
            }
            fixture.router.handle_timeout(fixture.now);
            let postponed_at = fixture.router.get_postponement_time(id).unwrap();
            assert_eq!(fixture.now - postponed_at, Duration::from_millis(200));
            assert_ne!(fixture.advance(31_000), []);
        }
    }
}

#[test]
fn fetch_outlasts_a_pause_of_its_transfer_in_proportion_to_its_age() {
    for (age_ms, pause_ms) in [(100, 750), (1_000, 2_000), (10_000, 8_000)] {
        let mut fixture = Fixture::new();
        fixture.send(Request::FetchTuples(vec![TupleId(1)], FetchMode::Mandatory));
        let [store] = fixture.advance(1)[..] else { panic!("expected one transmission") };
        fixture.silent_store = Some(store);
        for _ in 0..age_ms / 100 {
            fixture.advance(100);
            fixture.router.handle_partial_message(fixture.now, store);
        }
        assert_eq!(fixture.advance(pause_ms - 10), []);
        assert_eq!(fixture.advance(20).len(), 1);
    }
}

#[test]
fn request_is_not_repeated_while_bytes_of_another_server_fill_the_link() {
    let fetch = Request::FetchTuples(vec![TupleId(1)], FetchMode::Mandatory);
    for request in [fetch, Request::ListReleases] {
        let mut fixture = Fixture::new();
        fixture.send(request.clone());
        let [store] = fixture.advance(1)[..] else { panic!("{request:?}") };
        fixture.silent_store = Some(store);
        let other_store = STORES.into_iter().find(|&other| other != store).unwrap();
        for _ in 0..100 {
            fixture.router.handle_partial_message(fixture.now, other_store);
            assert_eq!(fixture.advance(200), [], "{request:?}");
        }
        assert_ne!(fixture.advance(11_000), [], "{request:?}");
    }
}

#[test]
fn timeout_of_a_refused_fetch_grows_with_its_age() {
    let mut fixture = Fixture::new();
    fixture.route.replicas = vec![STORES[0]];
    let id = fixture.send(Request::FetchTuples(vec![TupleId(1)], FetchMode::Mandatory));
    fixture.advance(1);
    for _ in 0..14 {
        fixture.reply(STORES[0], id, Err(Refusal::Busy(BusyCause::Overloaded)));
        while fixture.advance(1).is_empty() {}
    }
    fixture.silent_store = Some(STORES[0]);
    assert_eq!(fixture.advance(7_900), []);
    assert_eq!(fixture.advance(200), [STORES[0]]);
}

/// Downloads 30 chunks through a window of 8, from servers that take `chunk_ms` for each. Returns the
/// milliseconds that this took, and the number of transmitted fetches.
fn download_chunks(chunk_ms: [u64; 3]) -> (u64, usize) {
    let mut fixture = Fixture::with_chunk_shard();
    fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
    let payloads = Response::Payloads(vec![Some(Payload(vec![0; CHUNK_BYTES].into()))]);
    let mut queues: [VecDeque<(u64, RequestId)>; 3] = Default::default();
    let (mut window, mut completed_ids) = (VecDeque::new(), Vec::new());
    let (mut remaining_count, mut sent_count) = (30, 0);
    for time_ms in (0..1_000_000).step_by(10) {
        while window.pop_front_if(|id| completed_ids.contains(id)).is_some() {}
        while window.len() < 8 && remaining_count > 0 {
            let request = Request::FetchChunk(create_chunk().chunk, FetchMode::Declinable);
            window.push_back(fixture.send(request));
            remaining_count -= 1;
        }
        if window.is_empty() {
            return (time_ms, sent_count);
        }
        if fixture.router.poll_timeout().is_some_and(|timeout| timeout <= fixture.now) {
            fixture.router.handle_timeout(fixture.now);
        }
        while let Some(transmit) = fixture.router.poll_transmit() {
            let (id, index) = (transmit.message.id, transmit.store.0 as usize - 1);
            if let ClientMessageBody::Shard(..) = transmit.message.body {
                let start_ms = queues[index].back().map_or(time_ms, |(end_ms, _)| *end_ms);
                queues[index].push_back((start_ms + chunk_ms[index], id));
                sent_count += 1;
            } else {
                let routes = Response::Routes(vec![fixture.route.clone()]);
                fixture.reply(transmit.store, id, Ok(routes));
            }
        }
        for (store, queue) in STORES.into_iter().zip(&mut queues) {
            if let Some((_, id)) = queue.pop_front_if(|(end_ms, _)| *end_ms <= time_ms) {
                fixture.reply(store, id, Ok(payloads.clone()));
            } else if !queue.is_empty() {
                fixture.router.handle_partial_message(fixture.now, store);
            }
        }
        let completions = std::iter::from_fn(|| fixture.router.poll_completion());
        completed_ids.extend(completions.map(|completion| completion.id));
        fixture.now += Duration::from_millis(10);
    }
    panic!("the download with {chunk_ms:?} did not end");
}

#[test]
fn download_leaves_the_replicas_that_are_far_slower_than_another() {
    for slow_ms in [1_000, 8_000, 200_000] {
        for chunk_ms in [[slow_ms, 40, 40], [40, 40, slow_ms], [slow_ms, 40, slow_ms]] {
            let (time_ms, sent_count) = download_chunks(chunk_ms);
            assert!(time_ms < 6_000 && sent_count <= 38, "{chunk_ms:?}: {time_ms} {sent_count}");
        }
    }
}

#[test]
fn download_repeats_no_fetch_while_the_rates_of_the_replicas_are_similar() {
    for chunk_ms in [[40, 40, 40], [1_000, 2_000, 3_500], [20_000, 8_000, 30_000]] {
        assert_eq!(download_chunks(chunk_ms).1, 30, "{chunk_ms:?}");
    }
}

#[test]
fn request_whose_transfers_keep_failing_is_stalled_although_bytes_move() {
    let mut fixture = Fixture::with_chunk_shard();
    let (id, started_at) = (fixture.send(Request::StoreChunk(create_chunk())), fixture.now);
    for _ in 0..10 {
        fixture.advance(1_000);
        fixture.router.handle_upload_progress(fixture.now, STORES[0]);
        fixture.router.handle_disconnect(fixture.now, STORES[0], Channel::Bulk);
    }
    let postponed_at = fixture.router.get_postponement_time(id);
    assert_eq!(postponed_at, Some(started_at + Duration::from_secs(2)));
}

#[test]
fn request_for_a_leader_is_not_repeated_under_back_pressure() {
    let mut fixture = Fixture::new();
    fixture.send(Request::ListReleases);
    fixture.advance(1);
    for _ in 0..100 {
        fixture.router.handle_back_pressure(fixture.now, STORES[0], Channel::Interactive);
        assert_eq!(fixture.advance(1_000), []);
    }
    assert_eq!(fixture.advance(4_000), [STORES[0]]);
}

#[test]
fn refused_chunk_waits_without_polling_and_is_sent_again_once_it_is_admissible() {
    let mut fixture = Fixture::new();
    let id = fixture.send(Request::PutChunk(create_chunk(), Claim::default()));
    fixture.advance(1);
    let (resource, priority) = (Resource::Disk, Priority::Backlog);
    let shortfall = Shortfall { resource, priority, needed_bytes: 1, missing_bytes: 1 };
    fixture.reply(STORES[0], id, Err(Refusal::Busy(BusyCause::Full(shortfall))));
    assert_eq!(fixture.advance(1), [STORES[0]]);
    assert_eq!(fixture.advance(3000), []);
    let stall = fixture.router.get_stall(id).unwrap();
    assert!(fixture.now - stall.since >= Duration::from_secs(3));

    fixture.router.set_claim(fixture.now, Claim { unreserved_bytes: 1, ..Claim::default() });
    assert_eq!(fixture.advance(1), [STORES[0]]);
    fixture.reply(STORES[0], id, Ok(Response::Stalled(shortfall)));
    assert_eq!(fixture.advance(1), [STORES[0]]);
    assert_eq!([fixture.router.poll_stall(), fixture.router.poll_stall()], [Some(shortfall), None]);
    assert_eq!(fixture.sent_chunk_count, 1);

    for _ in 0..2 {
        fixture.reply(STORES[0], id, Ok(Response::Admissible));
        fixture.advance(1);
        assert_eq!((fixture.sent_chunk_count, fixture.router.poll_completion()), (2, None));
    }
}

#[test]
fn unanswered_fetch_tries_the_other_replicas() {
    let mut fixture = Fixture::new();
    fixture.router.handle_routes(fixture.now, STORES[0], vec![create_route(1, None)]);
    fixture.silent_store = Some(STORES[0]);
    fixture.send(Request::FetchTuples(vec![TupleId(1)], FetchMode::Mandatory));
    let receivers = fixture.advance(60_000);
    assert!(STORES[1..].iter().all(|store| receivers.contains(store)), "{receivers:?}");
}

#[test]
fn chunk_fetch_leaves_a_silent_replica_within_a_second_but_not_a_slow_one() {
    for is_silent in [true, false] {
        let mut fixture = Fixture::new();
        fixture.route.shard = ShardId::chunk(0);
        fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
        let owner = ChunkOwner::Checkpoint(CheckpointId::default());
        let request = Request::FetchChunk(
            ChunkId { process: ProcessId(1), owner, part: 0 },
            FetchMode::Mandatory,
        );
        fixture.router.send(fixture.now, fixture.route.shard, request);
        let first_receiver = fixture.advance(1)[0];
        fixture.silent_store = is_silent.then_some(first_receiver);
        let later_receivers = fixture.advance(1000);
        assert_eq!(later_receivers.len(), usize::from(is_silent));
        assert!(!later_receivers.contains(&first_receiver));
    }
}

#[test]
fn cancelled_request_is_neither_repeated_nor_completed() {
    let mut fixture = Fixture::new();
    let id = fixture.send(Request::ListReleases);
    fixture.advance(1);
    fixture.router.cancel(id);
    assert_eq!(fixture.advance(10_000), []);
    fixture.reply(STORES[0], id, Ok(Response::Done));
    assert_eq!(fixture.router.poll_completion(), None);
}

#[test]
fn route_queries_reach_every_server_whatever_their_number() {
    for server_count in 1..=12 {
        let (mut router, mut now) = (Router::new(1), Instant::now());
        let mut unasked_stores: Vec<_> = (0..server_count).map(StoreId).collect();
        router.handle_servers(now, unasked_stores.clone());
        router.send(now, SHARD, Request::ListReleases);
        for _ in 0..10_000 {
            while let Some(transmit) = router.poll_transmit() {
                unasked_stores.retain(|store| *store != transmit.store);
                let (id, result) = (transmit.message.id, Ok(Response::Routes(Vec::new())));
                let reply = ServerMessage::Reply { id, reservation: Default::default(), result };
                router.handle_message(now, transmit.store, reply);
            }
            now += Duration::from_millis(1);
            router.handle_timeout(now);
        }
        assert_eq!(unasked_stores, [], "with {server_count} servers");
    }
}

/// Returns the receivers of the route queries of the next `duration_ms`, and answers none.
fn collect_queries(fixture: &mut Fixture, duration_ms: u64) -> Vec<StoreId> {
    let mut receivers = Vec::new();
    for _ in 0..duration_ms {
        fixture.now += Duration::from_millis(1);
        fixture.router.handle_timeout(fixture.now);
        let transmits = std::iter::from_fn(|| fixture.router.poll_transmit());
        let queries = transmits
            .filter(|transmit| matches!(transmit.message.body, ClientMessageBody::Server(_)));
        receivers.extend(queries.map(|transmit| transmit.store));
    }
    receivers
}

#[test]
fn queries_for_a_shard_without_a_leader_slow_down_while_unanswered() {
    let mut fixture = Fixture::with_chunk_shard();
    fixture.route.leader = None;
    fixture.send(Request::ListReleases);
    fixture.advance(1);
    assert_eq!(collect_queries(&mut fixture, 3500), [STORES[1], STORES[2], STORES[0], STORES[1]]);
}

#[test]
fn fetch_with_the_usual_latency_causes_no_query() {
    let mut fixture = Fixture::with_chunk_shard();
    for _ in 0..8 {
        let id = fixture.send(Request::ListReleases);
        fixture.advance(400);
        fixture.reply(STORES[0], id, Ok(Response::Done));
    }
    fixture.fetch_from_leader();
    assert_eq!(collect_queries(&mut fixture, 400), []);
    assert_eq!(collect_queries(&mut fixture, 400), [STORES[0]]);
}

#[test]
fn prompt_replies_restore_the_query_timeout_after_a_slow_start() {
    let mut fixture = Fixture::with_chunk_shard();
    let id = fixture.send(Request::ListReleases);
    collect_queries(&mut fixture, 3500);
    fixture.advance(2500);
    fixture.reply(STORES[0], id, Ok(Response::Done));
    for _ in 0..64 {
        let id = fixture.send(Request::ListReleases);
        fixture.advance(50);
        fixture.reply(STORES[0], id, Ok(Response::Done));
    }
    fixture.silent_store = Some(STORES[0]);
    fixture.fetch_from_leader();
    assert_eq!(fixture.advance(600), [STORES[0], STORES[2]]);
}

#[test]
fn chunk_fetch_leaves_a_server_whose_other_connection_failed() {
    let mut fixture = Fixture::new();
    fixture.route.shard = ShardId::chunk(0);
    fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
    let owner = ChunkOwner::Checkpoint(CheckpointId::default());
    let request = Request::FetchChunk(
        ChunkId { process: ProcessId(1), owner, part: 0 },
        FetchMode::Mandatory,
    );
    fixture.router.send(fixture.now, fixture.route.shard, request);
    let first_receiver = fixture.advance(1)[0];
    fixture.silent_store = Some(first_receiver);
    fixture.router.handle_disconnect(fixture.now, first_receiver, Channel::Interactive);
    let later_receivers = fixture.advance(1000);
    assert_eq!(later_receivers.len(), 1);
    assert_ne!(later_receivers[0], first_receiver);
}

#[test]
fn failures_of_the_other_connection_do_not_raise_the_timeout_of_a_fetch() {
    for failure_count in [1, 3, 20] {
        let mut fixture = Fixture::with_chunk_shard();
        fixture.route.replicas = vec![STORES[0]];
        fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
        fixture.fetch_from_leader();
        fixture.advance(10);
        for _ in 0..failure_count {
            fixture.router.handle_disconnect(fixture.now, STORES[0], Channel::Interactive);
            assert_eq!(fixture.advance(10), [STORES[0]]);
        }

        // The server has lost the last copy, and answers all queries.
        assert_eq!(fixture.advance(3_900), [], "failure_count={failure_count}");
        assert_eq!(fixture.advance(200), [STORES[0]], "failure_count={failure_count}");
    }
}

#[test]
fn slow_replica_that_answers_queries_gets_few_of_them() {
    let mut fixture = Fixture::with_chunk_shard();
    fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
    fixture.fetch_from_leader();
    fixture.advance(300);
    assert_eq!(collect_queries(&mut fixture, 650), []);
    assert_eq!(collect_queries(&mut fixture, 200), [STORES[0]]);
}

#[test]
fn fence_of_a_chunk_shard_needs_no_bulk_connection() {
    let mut fixture = Fixture::new();
    let route = ShardRoute { shard: ShardId::chunk(0), ..fixture.route.clone() };
    fixture.router.handle_routes(fixture.now, STORES[0], vec![route]);
    let (space, process, incarnation, checkpoint) = Default::default();
    let fence = Request::Fence(Fence { space, process, incarnation, checkpoint });
    fixture.router.send(fixture.now, ShardId::chunk(0), fence);
    assert_eq!(fixture.router.poll_transmit().unwrap().channel, Channel::Interactive);
}

#[test]
fn blocked_request_is_not_a_stall_after_a_failed_connection_to_a_restarted_leader() {
    let mut fixture = Fixture::new();
    fixture.send(Request::ListReleases);
    fixture.advance(20_000);
    fixture.route = create_route(2, Some(STORES[1]));
    while fixture.advance(1).is_empty() {}
    // The first connection goes to the address that the server had before its restart.
    fixture.router.handle_disconnect(fixture.now, STORES[1], Channel::Interactive);
    for _ in 0..120 {
        fixture.advance(100);
        let duration = fixture.now - fixture.router.get_longest_stall().unwrap().since;
        assert!(duration < Duration::from_secs(3), "{duration:?}");
    }
}

#[test]
fn chunk_fetch_leaves_a_server_on_which_another_request_timed_out() {
    let mut fixture = Fixture::new();
    fixture.route.shard = ShardId::chunk(0);
    fixture.router.send_to_any_server(fixture.now, ServerRequest::GetRoutes(Vec::new()));
    let silent_store = fixture.router.poll_transmit().unwrap().store;
    fixture.silent_store = Some(silent_store);
    let route = ShardRoute { replicas: vec![silent_store], ..fixture.route.clone() };
    fixture.router.handle_routes(fixture.now, STORES[0], vec![route]);
    fixture.advance(700);
    let owner = ChunkOwner::Checkpoint(CheckpointId::default());
    let request = Request::FetchChunk(
        ChunkId { process: ProcessId(1), owner, part: 0 },
        FetchMode::Mandatory,
    );
    fixture.router.send(fixture.now, fixture.route.shard, request);
    assert_eq!(fixture.advance(1), [silent_store]);
    fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
    let later_receivers = fixture.advance(1000);
    assert_eq!(later_receivers.len(), 1);
    assert_ne!(later_receivers[0], silent_store);
}

#[test]
fn dead_follower_that_a_route_still_lists_delays_only_one_fetch() {
    let mut fixture = Fixture::new();
    (fixture.route.shard, fixture.silent_store) = (ShardId::chunk(0), Some(STORES[2]));
    fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
    let owner = ChunkOwner::Checkpoint(CheckpointId::default());
    let request = Request::FetchChunk(
        ChunkId { process: ProcessId(1), owner, part: 0 },
        FetchMode::Mandatory,
    );
    let mut delayed_count = 0;
    for _ in 0..30 {
        let id = fixture.router.send(fixture.now, fixture.route.shard, request.clone());
        let receivers = fixture.advance(2000);
        delayed_count += usize::from(receivers[0] == STORES[2]);
        fixture.reply(receivers[receivers.len() - 1], id, Ok(Response::Done));
    }
    assert_eq!(delayed_count, 1);
}

#[test]
fn fetch_that_prefers_the_leader_avoids_the_followers_until_the_leader_fails() {
    let mut fixture = Fixture::new();
    fixture.route.shard = ShardId::chunk(0);
    fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
    let owner = ChunkOwner::Checkpoint(CheckpointId::default());
    let request = Request::FetchChunk(
        ChunkId { process: ProcessId(1), owner, part: 0 },
        FetchMode::Mandatory,
    );
    let list_receivers = |fixture: &mut Fixture| {
        let (now, shard) = (fixture.now, fixture.route.shard);
        let id = fixture.router.send_to_leader_first(now, shard, request.clone());
        let receivers = fixture.advance(2000);
        fixture.reply(receivers[receivers.len() - 1], id, Ok(Response::Done));
        receivers
    };
    (0..3).for_each(|_| assert_eq!(list_receivers(&mut fixture), [STORES[0]]));
    fixture.silent_store = Some(STORES[0]);
    assert_eq!(list_receivers(&mut fixture).len(), 2);
    (0..3).for_each(|_| assert_ne!(list_receivers(&mut fixture)[0], STORES[0]));
}

#[test]
fn overdue_call_connects_once_to_each_follower_and_queries_its_leader_only_after_2_s() {
    let (space, process, incarnation, sequence, call_hash) = Default::default();
    let header = CallHeader { space, process, incarnation, sequence, call_hash };
    let mut fixture = Fixture::new();
    fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
    fixture.send(Request::Call(Call { header, operation: Operation::Wait(Vec::new().into()) }));

    for (duration_ms, expected_stores) in
        [(490, &[][..]), (20, &STORES[1..]), (1480, &[]), (20, &STORES[..1]), (1980, &[])]
    {
        fixture.advance(duration_ms);
        assert_eq!(std::mem::take(&mut fixture.queried_stores), expected_stores);
    }
}

#[test]
fn overdue_upload_subscribes_on_the_bulk_channel_and_leaves_its_leader_alone() {
    let mut fixture = Fixture::with_chunk_shard();
    fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
    fixture.send(Request::PutChunk(create_chunk(), Claim::default()));
    fixture.advance(490);
    fixture.router.handle_timeout(fixture.now + Duration::from_millis(1400));
    let transmits = std::iter::from_fn(|| fixture.router.poll_transmit());
    let links = Vec::from_iter(transmits.map(|transmit| (transmit.store, transmit.channel)));
    assert_eq!(links, [(STORES[1], Channel::Bulk), (STORES[2], Channel::Bulk)]);
    assert_eq!(fixture.queried_stores, []);
}

#[test]
fn missed_announcement_refreshes_all_routes_once() {
    let mut fixture = Fixture::new();
    fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
    fixture.router.handle_servers(fixture.now, vec![StoreId(4)]);
    fixture.send(Request::ListReleases);
    fixture.advance(490);
    fixture.now += Duration::from_millis(20);
    fixture.router.handle_timeout(fixture.now);
    let mut refresh_count = 0;
    while let Some(transmit) = fixture.router.poll_transmit() {
        if let ClientMessageBody::Server(ServerRequest::GetRoutes(shards)) = &transmit.message.body
        {
            refresh_count += usize::from(shards.is_empty());
            let routes = Response::Routes(vec![create_route(2, Some(STORES[1]))]);
            fixture.reply(transmit.store, transmit.message.id, Ok(routes));
        }
    }
    assert_eq!(refresh_count, 1);
}

#[test]
fn request_finds_a_successor_that_was_no_follower_in_its_route() {
    let mut fixture = Fixture::new();
    fixture.send(Request::ListReleases);
    fixture.advance(1000);
    fixture.silent_store = Some(STORES[0]);
    fixture.route = create_route(2, Some(StoreId(4)));
    assert_eq!(fixture.advance(1300), [StoreId(4)]);
}

#[test]
fn route_from_before_a_restore_yields_to_a_lower_term_once_its_leader_fails() {
    for request in
        [Request::ListReleases, Request::FetchTuples(vec![TupleId(1)], FetchMode::Mandatory)]
    {
        for is_silent in [true, false] {
            let (mut fixture, added_store) = (Fixture::new(), StoreId(4));
            let route =
                ShardRoute { replicas: vec![added_store], ..create_route(9, Some(added_store)) };
            fixture.router.handle_routes(fixture.now, added_store, vec![route]);
            fixture.silent_store = is_silent.then_some(added_store);
            let id = fixture.send(request.clone());
            assert!(fixture.advance(9_000).iter().all(|store| *store == added_store));
            if !is_silent {
                fixture.reply(added_store, id, Err(Refusal::NotLeader(None)));
            }
            let receivers = fixture.advance(30_000);
            assert!(
                receivers.iter().any(|store| STORES.contains(store)),
                "{request:?}, {is_silent}"
            );
        }
    }
}

#[test]
fn fetch_that_the_leader_refuses_waits_for_its_backoff() {
    let mut fixture = Fixture::new();
    fixture.route.replicas = vec![STORES[0]];
    fixture.router.handle_routes(fixture.now, STORES[0], vec![fixture.route.clone()]);
    let id = fixture.send(Request::FetchTuples(vec![TupleId(1)], FetchMode::Mandatory));
    assert_eq!(fixture.advance(1), [STORES[0]]);
    fixture.reply(STORES[0], id, Err(Refusal::NotLeader(Some(fixture.route.clone()))));
    assert_eq!(fixture.advance(1), []);
}

#[test]
fn first_query_is_hedged_once_if_its_server_is_silent() {
    for silent_store in STORES {
        let mut fixture = Fixture::new();
        (fixture.silent_store, fixture.route) =
            (Some(silent_store), create_route(1, Some(STORES[0])));
        fixture.send(Request::ListReleases);
        assert_eq!(fixture.advance(100), [STORES[0]], "{silent_store}");
        assert_eq!(fixture.queried_stores.len(), 1, "{silent_store}");
    }
}

#[test]
fn request_that_blocks_each_connection_is_stalled_although_its_shard_is_healthy() {
    let mut fixture = Fixture::new();
    let payload = Payload(vec![0; 2000].into());
    fixture.send(Request::StoreChunk(StoreChunk { payload, ..create_chunk() }));
    fixture.advance(1);
    let blocked_at = fixture.now;
    for duration_ms in [1000, 1000, 1000, 1000, 3000] {
        fixture.router.handle_disconnect(fixture.now, STORES[0], Channel::Interactive);
        assert_ne!(fixture.advance(duration_ms), []);
        let notice = ServerMessage::LeadersChanged(vec![fixture.route.clone()]);
        fixture.router.handle_message(fixture.now, STORES[0], notice);
        let since = fixture.router.get_longest_stall().unwrap().since;
        assert_eq!(since < blocked_at, duration_ms == 1000);
    }
}
