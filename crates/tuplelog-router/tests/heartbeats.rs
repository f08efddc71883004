//! The heartbeats of a worker must reach the control leader, whichever servers fail.

use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::{LeaseHolder, ShardRoute};
use tuplelog_protocol::ids::{Incarnation, ProcessId, ShardId, StoreId, Term};
use tuplelog_protocol::message::{Channel, Response, ServerMessage, ServerRequest};
use tuplelog_router::{Endpoint, Router};

/// Returns the most consecutive heartbeats that no healthy server gets, while 4 neighbours among 9
/// servers answer with `faulty_response` or not at all.
fn count_consecutive_losses(seed: u64, faulty_response: Option<Response>) -> u32 {
    let (mut now, mut router) = (Instant::now(), Router::new(seed));
    router.handle_servers(now, (0..9).map(StoreId).collect());
    let (leader, replicas) = (Some(StoreId(8)), [0, 1, 6, 7, 8].map(StoreId).into());
    let route = ShardRoute { shard: ShardId::CONTROL, term: Term(1), leader, replicas };
    router.handle_routes(now, StoreId(8), vec![route]);
    let (mut loss_count, mut max_loss_count) = (0, 0);
    for _ in 0..100 {
        now += Duration::from_millis(300);
        router.send_heartbeat(now, LeaseHolder::Process(ProcessId(1), Incarnation(1)));
        loss_count += 1;
        while let Some(transmit) = router.poll_transmit() {
            let is_healthy = transmit.store >= StoreId(4);
            loss_count *= u32::from(!is_healthy);
            if let Some(response) = is_healthy.then_some(Response::Done).or(faulty_response.clone())
            {
                let (id, reservation) = (transmit.message.id, Default::default());
                let reply = ServerMessage::Reply { id, reservation, result: Ok(response) };
                router.handle_message(now, transmit.store, reply);
            }
        }
        max_loss_count = max_loss_count.max(loss_count);
    }
    max_loss_count
}

#[test]
fn dead_servers_never_lose_two_heartbeats_in_a_row() {
    assert_eq!((0..20).map(|seed| count_consecutive_losses(seed, None)).max(), Some(1));
}

#[test]
fn heartbeat_that_a_server_cannot_forward_is_repeated_at_once() {
    assert!((0..20).all(|seed| count_consecutive_losses(seed, Some(Response::NotForwarded)) == 0));
}

#[test]
fn heartbeats_alternate_between_two_servers_while_a_third_is_suspected() {
    for (seed, query_count) in (0..30).zip((0..3).cycle()) {
        let (now, mut router) = (Instant::now(), Router::new(seed));
        router.handle_servers(now, (0..3).map(StoreId).collect());
        router.handle_disconnect(now, StoreId(1), Channel::Interactive);
        let mut receivers = Vec::new();
        for _ in 0..6 {
            router.send_heartbeat(now, LeaseHolder::Process(ProcessId(1), Incarnation(1)));
            while let Some(transmit) = router.poll_transmit() {
                receivers.push(transmit.store);
                let (id, reservation) = (transmit.message.id, Default::default());
                let reply = ServerMessage::Reply { id, reservation, result: Ok(Response::Done) };
                router.handle_message(now, transmit.store, reply);
            }
            // Other requests, such as renewals, advance the rotation too.
            for _ in 0..query_count {
                router.send_to_any_server(now, ServerRequest::GetRoutes(Vec::new()));
            }
            while router.poll_transmit().is_some() {}
        }
        assert!(receivers.is_sorted_by(|last, next| last != next), "seed {seed}: {receivers:?}");
    }
}
