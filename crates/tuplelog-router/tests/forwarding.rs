//! When a router sends calls through a relay, and what the relay does with them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tuplelog_protocol::call::{Call, CallHeader, Operation};
use tuplelog_protocol::cluster::ShardRoute;
use tuplelog_protocol::datagram::PathSample;
use tuplelog_protocol::ids::{ShardId, StoreId, Term};
use tuplelog_protocol::message::{
    Channel, ClientMessageBody, FetchMode, ForwardableRequest, ForwardedRequest, Refusal, Request,
    RequestId, Response, ServerMessage,
};
use tuplelog_router::{Endpoint, Forwarder, Router, Transmit};

/// Store `n` leads tuple shard `n`.
const SLOW: StoreId = StoreId(0);
const FAST: StoreId = StoreId(1);

fn create_call(operation: Operation) -> Call {
    let (space, process, incarnation, sequence, call_hash) = Default::default();
    Call { header: CallHeader { space, process, incarnation, sequence, call_hash }, operation }
}

fn create_route(number: u32, term: u64, leader: StoreId) -> ShardRoute {
    let shard = ShardId::tuple(number);
    ShardRoute { shard, term: Term(term), leader: Some(leader), replicas: vec![SLOW, FAST] }
}

fn create_reply(id: RequestId, result: Result<Response, Refusal>) -> ServerMessage {
    ServerMessage::Reply { id, reservation: Default::default(), result }
}

fn create_sample(network_delay: Duration) -> PathSample {
    PathSample { network_delay, call_rate: 1200 }
}

struct Client {
    router: Router,
    now: Instant,
    /// Whether the latency of calls is spent in the network, rather than on the server.
    is_network_slow: bool,
}

impl Client {
    /// Returns a client that has made puts with these network delays on the two servers.
    fn new(slow_latencies_ms: &[u64], fast_latency_ms: u64) -> Self {
        let mut client =
            Self { router: Router::new(1), now: Instant::now(), is_network_slow: true };
        let routes = vec![create_route(0, 1, SLOW), create_route(1, 1, FAST)];
        client.router.handle_routes(client.now, FAST, routes);
        client.complete_call(1, Operation::Put(Default::default()), fast_latency_ms);
        for &latency_ms in slow_latencies_ms {
            client.complete_call(0, Operation::Put(Default::default()), latency_ms);
        }
        client
    }

    fn send_call(&mut self, shard_number: u32, operation: Operation) -> Transmit {
        let request = Request::Call(create_call(operation));
        self.router.send(self.now, ShardId::tuple(shard_number), request);
        self.router.poll_transmit().unwrap()
    }

    fn send_put(&mut self) -> Transmit {
        self.send_call(0, Operation::Put(Default::default()))
    }

    fn complete_call(&mut self, shard_number: u32, operation: Operation, latency_ms: u64) {
        let Transmit { store, message, .. } = self.send_call(shard_number, operation);
        self.now += Duration::from_millis(latency_ms);
        let delay = Duration::from_millis(if self.is_network_slow { latency_ms } else { 1 });
        self.router.handle_path_sample(self.now, store, create_sample(delay));
        self.router.handle_message(self.now, store, create_reply(message.id, Ok(Response::Done)));
        assert!(self.router.poll_completion().is_some());
    }

    /// Returns the servers that get a call directly within `duration_ms`.
    fn advance(&mut self, duration_ms: u64) -> Vec<StoreId> {
        self.now += Duration::from_millis(duration_ms);
        self.router.handle_timeout(self.now);
        std::iter::from_fn(|| self.router.poll_transmit())
            .filter(|transmit| matches!(transmit.message.body, ClientMessageBody::Shard(..)))
            .map(|transmit| transmit.store)
            .collect()
    }
}

#[test]
fn calls_to_a_much_slower_server_go_through_a_fast_one_for_a_while() {
    let mut client = Client::new(&[100, 100], 5);
    let transmit = client.send_put();
    assert_eq!(transmit.store, FAST);
    assert!(
        matches!(&transmit.message.body, ClientMessageBody::Forward(call) if call.leader == SLOW)
    );
    client.router.cancel(transmit.message.id);
    client.now += Duration::from_secs(30);
    assert_eq!(client.send_put().store, SLOW);
}

#[test]
fn fetches_avoid_a_server_whose_calls_are_forwarded_while_another_replica_works() {
    let list_sources = |client: &mut Client| {
        let fetch_tuples = |_| {
            let request = Request::FetchTuples(Vec::new(), FetchMode::Declinable);
            let id = client.router.send(client.now, ShardId::tuple(0), request);
            client.router.cancel(id);
            std::iter::from_fn(|| client.router.poll_transmit()).last().unwrap().store
        };
        BTreeSet::from_iter((0..4).map(fetch_tuples))
    };
    assert_eq!(list_sources(&mut Client::new(&[5, 5], 5)), [SLOW, FAST].into());
    let mut client = Client::new(&[100, 100], 5);
    assert_eq!(list_sources(&mut client), [FAST].into());
    client.router.handle_disconnect(client.now, FAST, Channel::Bulk);
    assert_eq!(list_sources(&mut client), [SLOW].into());
}

#[test]
fn clients_of_a_large_cluster_share_a_few_relays() {
    let choose_relay = |seed| {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut client = Client::new(&[], 5);
        for store in 2..64 {
            let delay = Duration::from_micros(random.u64(3000..6000));
            client.router.handle_path_sample(client.now, StoreId(store), create_sample(delay));
        }
        (0..2).for_each(|_| client.complete_call(0, Operation::Put(Default::default()), 100));
        client.send_put().store
    };
    let relays: BTreeSet<_> = (0..200).map(choose_relay).collect();
    assert!(!relays.contains(&SLOW) && (4..=8).contains(&relays.len()), "{relays:?}");
}

#[test]
fn one_slow_call_a_small_latency_or_a_slow_cluster_causes_no_forwarding() {
    assert_eq!(Client::new(&[5, 100], 5).send_put().store, SLOW);
    assert_eq!(Client::new(&[10, 10], 1).send_put().store, SLOW);
    assert_eq!(Client::new(&[100, 100], 80).send_put().store, SLOW);
}

#[test]
fn time_on_the_server_causes_no_forwarding() {
    for operation in [
        Operation::Wait(Default::default()),
        Operation::PutAndWait(vec![], vec![]),
        Operation::Put(Default::default()),
    ] {
        let mut client = Client { is_network_slow: false, ..Client::new(&[], 5) };
        (0..3).for_each(|_| client.complete_call(0, operation.clone(), 100));
        assert_eq!(client.send_put().store, SLOW);
    }
}

#[test]
fn call_to_a_stalled_leader_tries_two_relays_and_forwarding_outlasts_the_stall() {
    let mut client = Client::new(&[100, 100], 5);
    for (store, delay_ms) in [(StoreId(2), 5), (StoreId(3), 6)] {
        client.router.handle_path_sample(
            client.now,
            store,
            create_sample(Duration::from_millis(delay_ms)),
        );
    }
    let id = client.send_put().message.id;
    client.now += Duration::from_millis(400);
    client.router.handle_timeout(client.now);
    assert_eq!(client.router.poll_transmit().unwrap().store, StoreId(2));
    assert!(client.router.poll_transmit().is_none());
    assert_eq!(client.advance(400), [SLOW]);
    // The route query to the leader times out.
    client.advance(300);
    client.router.handle_message(client.now, SLOW, create_reply(id, Ok(Response::Done)));
    assert_eq!(client.send_put().store, StoreId(3));
}

#[test]
fn hot_server_gets_forwarded_calls_at_a_delay_at_which_others_do_not() {
    for (call_rate, median_rate, delay_micros, expected_store) in [
        (40_000, 4000, 3000, FAST),
        (4000, 4000, 9000, SLOW),
        (40_000, 20_000, 3000, SLOW),
        (300, 10, 3000, SLOW),
        (400_000, 4000, 1000, SLOW),
    ] {
        let mut client = Client::new(&[], 5);
        let sample = PathSample { network_delay: Duration::from_millis(3), call_rate: median_rate };
        client.router.handle_path_sample(client.now, FAST, sample);
        let sample = PathSample { network_delay: Duration::from_micros(delay_micros), call_rate };
        (0..2).for_each(|_| client.router.handle_path_sample(client.now, SLOW, sample));
        assert_eq!(client.send_put().store, expected_store, "{sample:?}");
    }
}

#[test]
fn calls_leave_a_silent_relay() {
    let mut client = Client::new(&[100, 100], 5);
    client.send_put();
    assert_eq!(client.advance(399), []);
    assert_eq!(client.advance(1), [SLOW]);
    assert_eq!(client.send_put().store, SLOW);
}

#[test]
fn call_leaves_a_disconnected_relay_at_once() {
    let mut client = Client::new(&[100, 100], 5);
    client.send_put();
    client.router.handle_disconnect(client.now, FAST, Channel::Interactive);
    assert_eq!(client.advance(5), [SLOW]);
}

#[test]
fn forwarded_refusal_redirects_the_call_to_the_new_leader() {
    let mut client = Client::new(&[100, 100], 5);
    let id = client.send_put().message.id;
    let refusal = Refusal::NotLeader(Some(create_route(0, 2, StoreId(2))));
    client.router.handle_message(client.now, FAST, create_reply(id, Err(refusal)));
    assert_eq!(client.advance(0), [StoreId(2)]);
}

#[test]
fn slow_server_gets_no_query_within_its_usual_latency() {
    let mut client = Client::new(&[900, 900], 900);
    client.send_put();
    client.now += Duration::from_millis(1700);
    client.router.handle_timeout(client.now);
    assert!(
        std::iter::from_fn(|| client.router.poll_transmit()).all(|transmit| transmit.store != SLOW)
    );
}

fn forward_call(forwarder: &mut Forwarder<char>, now: Instant, token: char) {
    let call = create_call(Operation::Record(None));
    let call = ForwardedRequest {
        leader: SLOW,
        shard: ShardId::tuple(0),
        request: ForwardableRequest::Call(call),
    };
    forwarder.forward_request(now, call, token);
}

fn collect_batch(forwarder: &mut Forwarder<char>, now: Instant) -> Vec<RequestId> {
    forwarder.handle_timeout(now);
    std::iter::from_fn(|| forwarder.poll_transmit()).map(|transmit| transmit.message.id).collect()
}

#[test]
fn forwarder_batches_calls_and_returns_each_reply_once_to_its_sender() {
    let now = Instant::now();
    let mut forwarder = Forwarder::new(now, 0);
    forward_call(&mut forwarder, now, 'a');
    let mut ids = collect_batch(&mut forwarder, now);
    forward_call(&mut forwarder, now, 'b');
    forward_call(&mut forwarder, now, 'c');
    assert_eq!((ids.len(), collect_batch(&mut forwarder, now)), (1, vec![]));
    let now = forwarder.poll_timeout().unwrap();
    ids.extend(collect_batch(&mut forwarder, now));
    for index in [2, 0, 0, 2, 1] {
        forwarder.handle_message(now, SLOW, create_reply(ids[index], Ok(Response::Done)));
    }
    let tokens: String = std::iter::from_fn(|| Some(forwarder.poll_reply()?.token)).collect();
    assert_eq!((tokens.as_str(), forwarder.poll_timeout()), ("cab", None));
}

#[test]
fn forwarder_connects_to_the_servers_of_its_group_and_not_for_each_request() {
    let now = Instant::now();
    for (store_count, expected_counts) in [(60, 59..=59), (1000, 32..=96)] {
        let mut forwarder = Forwarder::<char>::new(now, 0);
        let stores = Vec::from_iter(
            (0..store_count).map(|seed| StoreId(fastrand::Rng::with_seed(seed).u64(..))),
        );
        let mut count_connections = || {
            forwarder.connect_group(now, stores[0], || stores.clone());
            std::iter::from_fn(|| forwarder.poll_expected_connection()).count()
        };
        assert!(expected_counts.contains(&count_connections()));
        assert_eq!(count_connections(), 0);
    }
}

#[test]
fn forwarder_forgets_an_unanswered_call_once_its_message_has_left() {
    let now = Instant::now();
    let mut forwarder = Forwarder::new(now, 0);
    forward_call(&mut forwarder, now, 'a');
    let later = now + Duration::from_secs(10);
    forwarder.handle_timeout(later);
    assert!(forwarder.poll_timeout().is_some());
    forwarder.poll_transmit().unwrap();
    forwarder.handle_timeout(later);
    assert_eq!(forwarder.poll_timeout(), None);
}

#[test]
fn forwarder_withdraws_a_blocked_call_when_its_client_disconnects_or_the_call_expires() {
    let now = Instant::now();
    let mut forwarder = Forwarder::new(now, 0);
    for token in ['a', 'b', 'c'] {
        let call = create_call(Operation::Wait(Default::default()));
        let call = ForwardedRequest {
            leader: SLOW,
            shard: ShardId::tuple(0),
            request: ForwardableRequest::Call(call),
        };
        forwarder.forward_request(now, call, token);
    }
    forward_call(&mut forwarder, now, 'b');
    let ids = collect_batch(&mut forwarder, now);
    forwarder.handle_message(now, SLOW, create_reply(ids[2], Ok(Response::Done)));
    forwarder.withdraw_calls(|token| *token != 'a');
    assert_eq!(collect_batch(&mut forwarder, now + Duration::from_secs(1)), [ids[1]]);
    let later = now + Duration::from_secs(10);
    forwarder.handle_timeout(later);
    assert_eq!(collect_batch(&mut forwarder, later), [ids[0]]);
    assert_eq!(forwarder.poll_timeout(), None);
}
