//! Which servers a recovery and an idle worker connect to, whatever the size of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tuplelog_protocol::call::Fence;
use tuplelog_protocol::cluster::{LeaseHolder, ShardRoute};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{ShardId, StoreId, Term};
use tuplelog_protocol::message::{
    BusyCause, Channel, ClientMessageBody, FetchMode, ForwardableRequest, Refusal, Request,
    RequestId, Response, ServerMessage, ServerRequest,
};
use tuplelog_router::{Endpoint, Router, Transmit};

const SHARDS_PER_SERVER: u32 = 4;
const CONTROL_LEADER: StoreId = StoreId(7);
const RENEWED: Response = Response::LeaseRenewed { suspension_revision: None, handover_step: None };

struct Client {
    router: Router,
    now: Instant,
    shards: Vec<ShardId>,
}

fn get_leader(shard: ShardId) -> StoreId {
    StoreId(fastrand::Rng::with_seed((shard.number / SHARDS_PER_SERVER).into()).u64(..))
}

fn create_route(shard: ShardId, term: u64, leader: StoreId) -> ShardRoute {
    ShardRoute { shard, term: Term(term), leader: Some(leader), replicas: vec![leader] }
}

impl Client {
    fn new(seed: u64, server_count: u32) -> Self {
        let (mut router, now) = (Router::new(seed), Instant::now());
        let shards = Vec::from_iter((0..server_count * SHARDS_PER_SERVER).map(ShardId::tuple));
        let stores = BTreeSet::from_iter(shards.iter().copied().map(get_leader));
        router.handle_servers(now, stores.into_iter().collect());
        let routes = shards.iter().map(|&shard| create_route(shard, 1, get_leader(shard)));
        router.handle_routes(now, StoreId(0), routes.collect());
        Self { router, now, shards }
    }

    fn send_fences(&mut self) -> Vec<Transmit> {
        let (space, process, incarnation, checkpoint) = Default::default();
        let fence = ForwardableRequest::Fence(Fence { space, process, incarnation, checkpoint });
        self.router.send_to_shards(self.now, &self.shards, &fence);
        self.collect_requests()
    }

    /// Returns the transmission of a finish to the control shard, which `CONTROL_LEADER` leads.
    fn send_finish(&mut self) -> Transmit {
        let route = create_route(ShardId::CONTROL, 1, CONTROL_LEADER);
        self.router.handle_routes(self.now, CONTROL_LEADER, vec![route]);
        self.renew_lease(|_| Some(RENEWED));
        let (process, incarnation) = Default::default();
        let request = ControlRequest::Finish { process, incarnation };
        self.router.send(self.now, ShardId::CONTROL, request.into());
        self.collect_requests().remove(0)
    }

    /// Omits the route queries.
    fn collect_requests(&mut self) -> Vec<Transmit> {
        let transmits = std::iter::from_fn(|| self.router.poll_transmit());
        transmits.filter(|transmit| transmit.message.id != RequestId(0)).collect()
    }

    fn reply(&mut self, transmit: &Transmit, result: Result<Response, Refusal>) {
        let (id, reservation) = (transmit.message.id, Default::default());
        let reply = ServerMessage::Reply { id, reservation, result };
        self.router.handle_message(self.now, transmit.store, reply);
    }

    /// Every server answers the route queries of that time.
    fn advance(&mut self, duration_ms: u64) -> Vec<Transmit> {
        self.now += Duration::from_millis(duration_ms);
        self.router.handle_timeout(self.now);
        let (queries, requests): (Vec<_>, _) = std::iter::from_fn(|| self.router.poll_transmit())
            .partition(|transmit| transmit.message.id == RequestId(0));
        queries.iter().for_each(|query| self.reply(query, Ok(Response::Routes(Vec::new()))));
        requests
    }

    /// Returns the receiver of a renewal, which `get_response` answers unless it returns `None`.
    fn renew_lease(&mut self, get_response: impl Fn(StoreId) -> Option<Response>) -> StoreId {
        let holder = LeaseHolder::Process(Default::default(), Default::default());
        let request = ServerRequest::RenewLease(holder, None, None);
        let id = self.router.send_to_any_server(self.now, request);
        let transmit = self.collect_requests().remove(0);
        if let Some(response) = get_response(transmit.store) {
            self.reply(&transmit, Ok(response));
        }
        self.router.cancel(id);
        transmit.store
    }
}

fn is_relayed(transmit: &Transmit) -> bool {
    matches!(transmit.message.body, ClientMessageBody::Forward(_))
}

fn assert_sent_to_leaders(transmits: &[Transmit], expected_count: usize) {
    assert_eq!(transmits.len(), expected_count);
    for Transmit { store, message, .. } in transmits {
        let ClientMessageBody::Shard(shard, _) = message.body else { panic!("{message:?}") };
        assert_eq!(*store, get_leader(shard));
    }
}

#[test]
fn clients_and_relays_need_few_connections_and_all_servers_share_the_load() {
    for (server_count, expected_relay_count) in [(20, 1), (200, 8), (1000, 32)] {
        let mut leaders_by_relay = BTreeMap::<_, BTreeSet<_>>::new();
        let mut client_counts = BTreeMap::<_, u32>::new();
        for seed in 0..100 {
            let mut client = Client::new(seed, server_count);
            let transmits = client.send_fences();
            assert_eq!(transmits.len(), client.shards.len());
            let relays = BTreeSet::from_iter(transmits.iter().map(|transmit| transmit.store));
            assert_eq!(relays.len(), expected_relay_count);
            relays.into_iter().for_each(|relay| *client_counts.entry(relay).or_default() += 1);
            for Transmit { store, message, .. } in &transmits {
                if let ClientMessageBody::Forward(forwarded) = &message.body {
                    assert_eq!(forwarded.leader, get_leader(forwarded.shard));
                    leaders_by_relay.entry(*store).or_default().insert(forwarded.leader);
                }
            }
        }
        assert!(leaders_by_relay.values().all(|leaders| leaders.len() < 64));
        assert!(client_counts.values().all(|&count| count <= 20), "{client_counts:?}");
    }
}

#[test]
fn small_cluster_gets_its_fences_directly() {
    assert_sent_to_leaders(&Client::new(1, 3).send_fences(), 12);
}

#[test]
fn fences_go_to_their_leaders_once_the_relay_has_stopped_delivering_replies() {
    let mut client = Client::new(1, 20);
    let (relayed, direct): (Vec<_>, Vec<_>) =
        client.send_fences().into_iter().partition(is_relayed);
    direct.iter().for_each(|transmit| client.reply(transmit, Ok(Response::Done)));
    for transmit in &relayed[..3] {
        assert!(client.advance(500).is_empty());
        client.reply(transmit, Ok(Response::Done));
    }
    assert_sent_to_leaders(&client.advance(750), relayed.len() - 3);
    // The late reply of the relay still counts, and its duplicate does not.
    (0..2).for_each(|_| client.reply(&relayed[3], Ok(Response::Done)));
    assert_eq!(std::iter::from_fn(|| client.router.poll_completion()).count(), direct.len() + 4);
}

#[test]
fn fences_go_to_their_leaders_at_once_if_the_connection_to_the_relay_fails() {
    let mut client = Client::new(1, 20);
    let relayed = Vec::from_iter(client.send_fences().into_iter().filter(is_relayed));
    client.router.handle_disconnect(client.now, relayed[0].store, Channel::Interactive);
    assert_sent_to_leaders(&client.collect_requests(), relayed.len());
}

#[test]
fn relayed_fence_follows_a_new_leader_and_ignores_the_late_refusal_of_the_old_one() {
    let mut client = Client::new(1, 20);
    let transmit = client.send_fences().into_iter().find(is_relayed).unwrap();
    let ClientMessageBody::Forward(forwarded) = &transmit.message.body else { unreachable!() };
    let route = create_route(forwarded.shard, 2, StoreId(7));
    client.reply(&transmit, Err(Refusal::NotLeader(Some(route))));
    let repetition = client.collect_requests().remove(0);
    assert_eq!((repetition.store, is_relayed(&repetition)), (StoreId(7), false));
    client.reply(&transmit, Err(Refusal::NotLeader(None)));
    assert!(client.advance(100).is_empty());
    assert_eq!(client.router.get_route(forwarded.shard).unwrap().leader, Some(StoreId(7)));
}

#[test]
fn new_client_fetches_from_no_follower_that_has_lost_its_leaderships() {
    let mut client = Client::new(0, 20);
    let stores = [0, 1, 2].map(|index| get_leader(ShardId::tuple(index * SHARDS_PER_SERVER)));
    let route =
        ShardRoute { replicas: stores.into(), ..create_route(ShardId::chunk(0), 1, stores[0]) };
    client.router.handle_routes(client.now, stores[0], vec![route]);
    let list_receivers = |client: &mut Client| {
        for _ in 0..6 {
            let fetch = Request::FetchTuples(Vec::new(), FetchMode::Declinable);
            client.router.send(client.now, ShardId::chunk(0), fetch);
        }
        BTreeSet::from_iter(client.collect_requests().iter().map(|transmit| transmit.store))
    };
    assert_eq!(list_receivers(&mut client), stores.into());

    let lost_shards = client.shards.iter().filter(|&&shard| get_leader(shard) == stores[2]);
    let routes = lost_shards.map(|&shard| create_route(shard, 2, stores[0])).collect();
    client.router.handle_routes(client.now, stores[0], routes);

    assert_eq!(list_receivers(&mut client), [stores[0], stores[1]].into());
}

#[test]
fn missed_fetch_also_goes_to_the_replicas_that_have_failed_earlier() {
    let (mut router, now) = (Router::new(0), Instant::now());
    let (shard, stores) = (ShardId::tuple(0), [1, 2, 3].map(StoreId));
    let route = ShardRoute { replicas: stores.into(), ..create_route(shard, 1, stores[0]) };
    router.handle_routes(now, stores[0], vec![route]);
    stores[..2].iter().for_each(|&store| router.handle_disconnect(now, store, Channel::Bulk));
    let later = now + Duration::from_secs(60);

    for _ in 0..3 {
        router.send_to_any_replica(
            later,
            shard,
            Request::FetchTuples(Vec::new(), FetchMode::Mandatory),
        );
    }

    let receivers = std::iter::from_fn(|| Some(router.poll_transmit()?.store));
    assert_eq!(BTreeSet::from_iter(receivers), stores.into());
}

#[test]
fn renewals_alternate_between_two_servers_and_leave_one_that_does_not_confirm_them() {
    let mut client = Client::new(1, 200);
    let stores = Vec::from_iter((0..50).map(|_| client.renew_lease(|_| Some(RENEWED))));
    assert_ne!(stores[0], stores[1]);
    assert_eq!(stores[..48], stores[2..]);

    let answer_others = |store| (store != stores[0]).then_some(RENEWED);
    let later = Vec::from_iter((0..6).map(|_| client.renew_lease(answer_others)));
    assert_eq!(later, [stores[0], stores[1], later[2], stores[1], later[2], stores[1]]);
    assert!(!stores.contains(&later[2]));

    let unconfirmed = (0..20).map(|_| client.renew_lease(|_| Some(Response::Done)));
    assert!(BTreeSet::from_iter(unconfirmed).len() >= 19);
}

#[test]
fn connection_is_unused_only_without_a_request_on_it() {
    let mut client = Client::new(1, 20);
    let transmits = client.send_fences();
    let relay = transmits[0].store;
    assert!(!client.router.forget_unused_connection(relay, Channel::Interactive));
    assert!(client.router.forget_unused_connection(relay, Channel::Bulk));
    transmits.iter().for_each(|transmit| client.reply(transmit, Ok(Response::Done)));
    assert!(client.router.forget_unused_connection(relay, Channel::Interactive));
}

#[test]
fn finishes_of_a_large_cluster_go_through_all_servers_also_after_a_refusal() {
    assert_eq!(Client::new(1, 2).send_finish().store, CONTROL_LEADER);
    let mut relays = BTreeSet::new();
    for seed in 0..200 {
        let mut client = Client::new(seed, 20);
        let finish = client.send_finish();
        client.reply(&finish, Err(Refusal::Busy(BusyCause::Overloaded)));
        assert!(is_relayed(&finish) && is_relayed(&client.advance(10)[0]));
        relays.insert(finish.store);
    }
    assert_eq!(relays.len(), 20);
}

#[test]
fn finish_goes_to_the_control_leader_if_its_relay_is_old_silent_or_disconnected() {
    let failures: [fn(&mut Client, Transmit) -> Vec<Transmit>; 3] = [
        |client, finish| {
            client.reply(&finish, Err(Refusal::Unsupported));
            client.reply(&finish, Err(Refusal::Unsupported));
            client.collect_requests()
        },
        |client, _| {
            assert!(client.advance(1900).is_empty());
            client.advance(200)
        },
        |client, finish| {
            client.router.handle_disconnect(client.now, finish.store, Channel::Interactive);
            client.advance(10)
        },
    ];
    for fail_relay in failures {
        let mut client = Client::new(1, 20);
        let finish = client.send_finish();
        let transmits = fail_relay(&mut client, finish);
        assert_eq!(Vec::from_iter(transmits.iter().map(|own| own.store)), [CONTROL_LEADER]);
        assert_eq!(client.router.poll_completion(), None);
    }
}

#[test]
fn late_refusal_of_an_old_relay_that_has_become_the_control_leader_is_ignored() {
    let mut client = Client::new(1, 20);
    let finish = client.send_finish();
    let route = create_route(ShardId::CONTROL, 2, finish.store);
    client.router.handle_routes(client.now, finish.store, vec![route]);
    client.reply(&finish, Err(Refusal::Unsupported));
    assert_eq!(client.router.poll_completion(), None);
}
