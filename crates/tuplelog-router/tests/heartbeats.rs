//! The heartbeats of a machine must reach the control leader at a constant rate, whichever servers fail.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use tuplelog_protocol::cluster::{LeaseHolder, ShardRoute};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::heartbeat::{HeartbeatKind, HomeStatus, ListedServer, ServerList};
use tuplelog_protocol::ids::{AgentId, ShardId, StoreId, Term};
use tuplelog_protocol::message::{ClientMessageBody, Response, ServerMessage, ServerRequest};
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_router::{Endpoint, Router};

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Silent,
    NotForwarding,
    /// It answers three ticks later.
    Late,
}

/// Servers 0 to 4 have the control shard, and a server is in the rack of its number modulo 5.
struct Fixture {
    now: Instant,
    router: Router,
    server_count: u64,
    faults: BTreeMap<u64, Fault>,
    replies: Vec<(Instant, StoreId, ServerMessage)>,
    /// The servers that would report the sender.
    listing_servers: BTreeSet<u64>,
    /// The heartbeats that went to a late server only to make it forget the sender.
    late_removal_count: usize,
    /// The messages that were no heartbeats.
    other_message_count: usize,
}

impl Fixture {
    /// Returns a sender that has discovered only server 0, and has then run for 3 s.
    fn start(seed: u64, server_count: u64) -> Self {
        let (now, mut router) = (Instant::now(), Router::new(seed));
        router.handle_servers(now, vec![StoreId(0)]);
        let (faults, replies, listing_servers) = Default::default();
        let mut fixture = Self {
            now,
            router,
            server_count,
            faults,
            replies,
            listing_servers,
            late_removal_count: 0,
            other_message_count: 0,
        };
        (0..15).for_each(|_| drop(fixture.run_tick()));
        fixture
    }

    /// Returns the receivers of the heartbeat.
    fn run_tick(&mut self) -> Vec<u64> {
        self.now += SUPERVISION.heartbeat_interval;
        self.router.handle_timeout(self.now);
        self.router.send_heartbeat(self.now, self.now, LeaseHolder::Agent(AgentId(1)), None);
        self.deliver_messages()
    }

    fn deliver_messages(&mut self) -> Vec<u64> {
        let mut receivers = Vec::new();
        while let Some(transmit) = self.router.poll_transmit() {
            let ClientMessageBody::Server(ServerRequest::Heartbeat(heartbeat)) =
                &transmit.message.body
            else {
                self.other_message_count += 1;
                continue;
            };
            let fault = self.faults.get(&transmit.store.0).copied();
            match (heartbeat.kind, fault) {
                (HeartbeatKind::Last, Some(Fault::Late)) if receivers.len() >= 2 => {
                    self.late_removal_count += 1
                }
                _ => receivers.push(transmit.store.0),
            }
            match heartbeat.kind {
                HeartbeatKind::Last => self.listing_servers.remove(&transmit.store.0),
                _ => self.listing_servers.insert(transmit.store.0),
            };
            if heartbeat.kind == HeartbeatKind::Query && fault != Some(Fault::Silent) {
                let status = self.build_status(fault != Some(Fault::NotForwarding));
                let (id, result) = (transmit.message.id, Ok(Response::HomeStatus(status.into())));
                let delay =
                    SUPERVISION.heartbeat_interval * if fault == Some(Fault::Late) { 3 } else { 0 };
                let reply = ServerMessage::Reply { id, reservation: Default::default(), result };
                self.replies.push((self.now + delay, transmit.store, reply));
            }
        }
        for (_, store, reply) in self.replies.extract_if(.., |(time, ..)| *time <= self.now) {
            self.router.handle_message(self.now, store, reply);
        }
        receivers
    }

    fn build_status(&self, is_forwarding: bool) -> HomeStatus {
        let list_server = |number| ListedServer {
            store: StoreId(number),
            rack_index: number as u32 % 5,
            has_control_replica: number < 5,
        };
        let (leader, replicas) = (Some(StoreId(0)), (0..5).map(StoreId).collect());
        HomeStatus {
            is_forwarding,
            control_route: Some(ShardRoute {
                shard: ShardId::CONTROL,
                term: Term(1),
                leader,
                replicas,
            }),
            list: Some(ServerList {
                digest: 1,
                silent_stores: Vec::new(),
                servers: (0..self.server_count).map(list_server).collect(),
            }),
        }
    }

    fn inject_fault(&mut self, servers: impl IntoIterator<Item = u64>, fault: Fault) {
        self.faults.extend(servers.into_iter().map(|server| (server, fault)));
    }

    /// Returns the most consecutive heartbeats that no server without a fault gets in 30 s.
    fn count_consecutive_losses(&mut self) -> usize {
        let (mut loss_count, mut max_loss_count) = (0, 0);
        for _ in 0..150 {
            let receivers = self.run_tick();
            assert_eq!(receivers.len(), 2);
            let is_lost = receivers.iter().all(|server| self.faults.contains_key(server));
            loss_count = if is_lost { loss_count + 1 } else { 0 };
            max_loss_count = max_loss_count.max(loss_count);
        }
        max_loss_count
    }
}

#[test]
fn homes_are_spread_over_two_racks_and_avoid_a_minority_of_control_servers() {
    for (server_count, first_home) in [(20, 5), (8, 0)] {
        let mut counts = vec![0; server_count];
        for seed in 0..600 {
            let homes = Fixture::start(seed, server_count as u64).run_tick();
            assert_ne!(homes[0] % 5, homes[1] % 5);
            homes.into_iter().for_each(|home| counts[home as usize] += 1);
        }
        let mean = 1200 / (server_count - first_home);
        assert!(counts[..first_home].iter().all(|count| *count == 0), "{counts:?}");
        assert!(
            counts[first_home..].iter().all(|count| (mean / 2..mean * 3 / 2).contains(count)),
            "{counts:?}"
        );
    }
}

#[test]
fn loss_of_a_rack_loses_no_heartbeat() {
    for seed in 0..50 {
        let mut fixture = Fixture::start(seed, 20);
        let rack = fixture.run_tick()[0] % 5;
        fixture.inject_fault((rack..20).step_by(5), Fault::Silent);
        assert_eq!(fixture.count_consecutive_losses(), 0);
        assert!(fixture.run_tick().iter().all(|home| home % 5 != rack));
    }
}

#[test]
fn sender_finds_the_only_reachable_one_of_five_servers_within_the_timeout() {
    for seed in 0..50 {
        let mut fixture = Fixture::start(seed, 5);
        fixture.inject_fault(0..4, Fault::Silent);
        assert!(fixture.count_consecutive_losses() <= 3, "seed {seed}");
    }
}

#[test]
fn sender_leaves_homes_that_do_not_forward_and_tells_them() {
    for seed in 0..50 {
        let mut fixture = Fixture::start(seed, 20);
        let homes = fixture.run_tick();
        fixture.inject_fault(homes, Fault::NotForwarding);
        assert!(fixture.count_consecutive_losses() <= 7, "seed {seed}");
        let homes = BTreeSet::from_iter(fixture.run_tick());
        assert!(fixture.listing_servers.is_subset(&homes), "a former home reports a silence");
    }
}

#[test]
fn late_leader_or_late_servers_add_no_message_and_few_homes() {
    for (fault, max_home_count) in [(Fault::NotForwarding, 12), (Fault::Late, 8)] {
        let mut fixture = Fixture::start(0, 100);
        fixture.router.send(fixture.now, ShardId::CONTROL, ControlRequest::GetStatus.into());
        fixture.inject_fault(0..100, fault);
        let receivers = Vec::from_iter((0..50).flat_map(|_| fixture.run_tick()));
        assert_eq!(receivers.len(), 100);
        assert!(BTreeSet::from_iter(&receivers).len() <= max_home_count, "{receivers:?}");
        assert!(fixture.late_removal_count <= max_home_count, "{}", fixture.late_removal_count);
        // The request, its retransmission, and at most one query before the first late reply.
        assert!(fixture.other_message_count <= 3, "{} messages", fixture.other_message_count);
    }
}

#[test]
fn former_home_that_was_only_late_forgets_the_sender() {
    for seed in 0..50 {
        let mut fixture = Fixture::start(seed, 20);
        let late_homes = fixture.run_tick();
        fixture.inject_fault(late_homes, Fault::Late);
        (0..8).for_each(|_| drop(fixture.run_tick()));
        let homes = BTreeSet::from_iter(fixture.run_tick());
        assert!(fixture.listing_servers.is_subset(&homes), "a former home reports a silence");
    }
}

#[test]
fn sender_that_leaves_its_homes_is_listed_nowhere_until_its_next_heartbeat() {
    let mut fixture = Fixture::start(0, 20);
    let homes = fixture.run_tick();
    fixture.router.leave_homes(LeaseHolder::Agent(AgentId(1)));
    fixture.deliver_messages();
    assert_eq!(fixture.listing_servers, BTreeSet::new());
    assert_eq!(BTreeSet::from_iter(fixture.run_tick()), BTreeSet::from_iter(homes));
}
