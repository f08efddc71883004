//! Followers behind links that carry less than is offered. Times are simulated.

use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::ShardId;
use tuplelog_replication::{HostConfig, Lane};

use crate::machine::{MAX_PAYLOAD_BYTES, QUEUE_LENGTH, build_payload};
use crate::simulation::Simulation;

const MIB: usize = 1 << 20;
/// The rate of a capped link. The mean payload takes about a second.
const BYTES_PER_MS: usize = 1_000;

/// Returns idle shards with payloads of up to 2 MiB. The first node of each leads it.
fn start_shards(node_count: usize, shards: &[&[usize]], waits_for_followers: bool) -> Simulation {
    MAX_PAYLOAD_BYTES.set(2 * MIB);
    let mut simulation = Simulation::new(1, node_count, shards);
    (simulation.load_percent, simulation.network.has_constant_delay) = (0, true);
    for index in 0..node_count {
        simulation.kill_node(index);
        simulation.nodes[index].config = HostConfig {
            waits_for_followers,
            uncommitted_limit_bytes: if waits_for_followers { 4 << 20 } else { 64 << 20 },
            ..HostConfig::default()
        };
        simulation.start_node(index);
    }
    simulation.run_for(5_000);
    simulation
}

fn cap_link(simulation: &mut Simulation, node: usize) {
    simulation.network.capped_links.entry(node).or_default().bytes_per_ms = BYTES_PER_MS;
}

/// Returns the length of the payloads.
fn propose_puts(simulation: &mut Simulation, shard: u32, count: usize) -> usize {
    let propose_put = |_| {
        let command_id = simulation.propose_put(shard, false);
        simulation.run_for(5);
        build_payload(command_id).len()
    };
    (0..count).map(propose_put).sum()
}

fn count_applied(simulation: &Simulation, node: usize, shard: u32) -> usize {
    simulation.get_state(node, shard).map_or(0, |state| state.history.len())
}

#[test]
fn burst_keeps_its_leader_and_crosses_each_capped_link_once_within_the_window() {
    for waits_for_followers in [false, true] {
        let mut simulation = start_shards(3, &[&[0, 1, 2]], waits_for_followers);
        (1..3).for_each(|node| cap_link(&mut simulation, node));
        let election_count = simulation.count_elections();

        let payload_bytes = propose_puts(&mut simulation, 0, 24);
        simulation.run_until(60_000, |this| {
            let queued_bytes = this.network.capped_links[&1].sum_queued_bytes();
            assert!(queued_bytes < 11 * MIB, "{queued_bytes} bytes are queued");
            (0..3).all(|node| count_applied(this, node, 0) == 24)
        });

        assert_eq!(simulation.count_elections(), election_count);
        for link in simulation.network.capped_links.values() {
            let sent_bytes = link.delivered_bytes + link.sum_queued_bytes();
            assert!(sent_bytes < payload_bytes / 20 * 21, "{sent_bytes} for {payload_bytes} bytes");
        }
    }
}

#[test]
fn bulk_writes_wait_for_a_follower_whose_entries_are_in_transit() {
    let mut simulation = start_shards(3, &[&[0, 1, 2]], true);
    cap_link(&mut simulation, 2);
    propose_puts(&mut simulation, 0, 24);
    simulation.run_until(60_000, |this| {
        let lag = count_applied(this, 0, 0) - count_applied(this, 2, 0);
        assert!(lag <= 10, "the follower lacks {lag} commands");
        count_applied(this, 2, 0) == 24
    });
}

#[test]
fn urgent_command_passes_those_that_wait_for_a_follower() {
    let mut simulation = start_shards(3, &[&[0, 1, 2]], true);
    cap_link(&mut simulation, 2);
    propose_puts(&mut simulation, 0, 24);
    let command_id = simulation.propose_put(0, true);
    simulation.run_until(100, |this| this.histories[0].contains(&command_id));
    simulation.run_until(60_000, |this| this.histories[0].len() == 25);
    assert_ne!(simulation.histories[0].last(), Some(&command_id));
}

#[test]
fn catch_up_does_not_wait_for_a_source_that_has_died() {
    QUEUE_LENGTH.set(500);
    for (dead_node, death_ms) in
        [0, 1].into_iter().flat_map(|node| (1..14).map(move |second| (node, 1_000 * second)))
    {
        let mut simulation = start_shards(4, &[&[0, 1, 2]], false);
        for index in 0..3 {
            simulation.kill_node(index);
            let storage = &mut simulation.nodes[index].config.storage;
            (storage.snapshot_log_bytes, storage.tail_bytes) = (1 << 20, 1 << 10);
            simulation.start_node(index);
        }
        simulation.run_for(5_000);
        propose_puts(&mut simulation, 0, 12);
        simulation.run_for(10_000);
        cap_link(&mut simulation, 3);
        simulation.move_shard(0, &[0, 1, 2, 3]);
        simulation.run_for(death_ms);
        simulation.kill_node(dead_node);
        // The model would deliver what a dead sender has queued.
        simulation.network.capped_links.get_mut(&3).unwrap().drop_messages(dead_node);
        let mut idle_ms = 0;
        while count_applied(&simulation, 3, 0) < 12 {
            simulation.run_for(10);
            idle_ms +=
                10 * u64::from(simulation.network.capped_links[&3].sum_queued_bytes() < 10_000);
            assert!(idle_ms < 1_500, "node {dead_node} died after {death_ms} ms");
        }
    }
}

/// Node 0 has a capped link and follows four leaders. Shard 0 has lost its other follower.
fn start_shards_with_slow_follower() -> Simulation {
    let mut simulation = start_shards(6, &[&[1, 0, 5], &[2, 0, 1], &[3, 0, 1], &[4, 0, 1]], false);
    cap_link(&mut simulation, 0);
    simulation.get_host(0).set_eviction(Some(EvictionCause::Slow));
    simulation.kill_node(5);
    (1..4).for_each(|shard| _ = propose_puts(&mut simulation, shard, 16));
    simulation
}

#[test]
fn shard_that_needs_a_slow_follower_gets_its_link() {
    let mut simulation = start_shards_with_slow_follower();
    simulation.run_until(60_000, |this| this.network.capped_links[&0].sum_queued_bytes() < 6 * MIB);
    let payload_bytes = propose_puts(&mut simulation, 0, 16);
    let timeout_ms = (payload_bytes + 10 * MIB) / BYTES_PER_MS;
    simulation.run_until(timeout_ms as u64, |this| this.histories[0].len() == 16);
    simulation.run_until(90_000, |this| (0..4).all(|shard| count_applied(this, 0, shard) == 16));
}

#[test]
fn replica_that_blocks_its_shard_and_receives_nothing_does_not_keep_the_others_behind() {
    let mut simulation = start_shards_with_slow_follower();
    simulation.network.blocked_lanes.insert((1, Lane::Main));
    propose_puts(&mut simulation, 0, 1);
    simulation.run_until(90_000, |this| (1..4).all(|shard| count_applied(this, 0, shard) == 16));
    assert!(simulation.histories[0].is_empty());
}

#[test]
fn leader_steps_down_if_its_heartbeats_arrive_and_the_connections_for_its_entries_fail() {
    let mut simulation = start_shards(3, &[&[0, 1, 2]], false);
    simulation.network.blocked_lanes.insert((0, Lane::Main));
    propose_puts(&mut simulation, 0, 1);
    simulation.run_for(5_000);
    assert_eq!(simulation.find_leader(0), Some(0));
    simulation.get_host(0).set_eviction(Some(EvictionCause::Slow));
    for store in simulation.list_stores(&[1, 2]) {
        simulation.get_host(0).handle_peer_unreachable(store);
    }
    simulation.run_until(3_000, |this| this.find_leader(0).is_some_and(|leader| leader != 0));
    propose_puts(&mut simulation, 0, 1);
    simulation.run_until(100, |this| this.histories[0].len() == 1);
}

#[test]
fn evicted_leader_with_late_entries_steps_down_only_if_the_others_can_replace_it() {
    for (waits_for_followers, evicted_count) in [(false, 1), (true, 1), (false, 2), (true, 3)] {
        let mut simulation = start_shards(3, &[&[0, 1, 2]], waits_for_followers);
        (1..3).for_each(|node| cap_link(&mut simulation, node));
        propose_puts(&mut simulation, 0, 24);
        for node in 0..evicted_count {
            simulation.get_host(node).set_eviction(Some(EvictionCause::Slow));
        }
        simulation.run_for(3_000);
        let leader = simulation.find_leader(0);
        assert_eq!(leader == Some(0), evicted_count > 1, "{waits_for_followers}, {evicted_count}");
    }
}

#[test]
fn evicted_leader_behind_a_queue_is_replaced_within_2_seconds() {
    for delay_ms in (0..=1_400).step_by(100) {
        let mut simulation = start_shards(3, &[&[0, 1, 2]], false);
        MAX_PAYLOAD_BYTES.set(100);
        // A queue grows gradually, so it causes no election.
        for step_delay_ms in (0..=delay_ms).step_by(10) {
            simulation.network.added_delays_ms.insert(0, step_delay_ms);
            propose_puts(&mut simulation, 0, 10);
        }
        assert_eq!(simulation.find_leader(0), Some(0));
        simulation.get_host(0).set_eviction(Some(EvictionCause::Slow));
        for _ in 0..40 {
            let count = usize::from(simulation.find_leader(0) == Some(0));
            propose_puts(&mut simulation, 0, count);
            simulation.run_for(45);
        }
        assert!(matches!(simulation.find_leader(0), Some(1 | 2)), "{delay_ms} ms");
    }
}

#[test]
fn queued_entries_of_a_leader_that_has_stepped_down_delay_no_election() {
    for (first_rate, second_rate) in [(100, 100), (100, 300), (300, 100), (50, 400)] {
        let mut simulation = start_shards(3, &[&[0, 1, 2]], false);
        // An entry arrives well within each election timeout.
        MAX_PAYLOAD_BYTES.set(20_000);
        for (node, rate) in [(1, first_rate), (2, second_rate)] {
            simulation.network.capped_links.entry(node).or_default().bytes_per_ms = rate;
        }
        simulation.network.uncapped_senders = [1, 2].into();
        propose_puts(&mut simulation, 0, 300);
        simulation.get_host(0).set_eviction(Some(EvictionCause::Slow));
        simulation.run_until(2_000, |this| this.find_leader(0) != Some(0));
        simulation.run_until(300, |this| matches!(this.find_leader(0), Some(1 | 2)));
    }
}

fn is_saturated(simulation: &Simulation, node: usize) -> bool {
    simulation.nodes[node].host.as_ref().unwrap().is_saturated()
}

#[test]
fn shard_that_cannot_commit_saturates_no_host() {
    let mut simulation = start_shards(5, &[&[0, 1, 2], &[0, 3, 4]], true);
    simulation.network.capped_links.entry(1).or_default().bytes_per_ms = 100;
    simulation.kill_node(2);
    propose_puts(&mut simulation, 0, 12);
    assert!(is_saturated(&simulation, 0));

    simulation.run_for(6_000);
    for _ in 0..300 {
        simulation.run_for(100);
        let host = simulation.get_host(0);
        assert!(!host.is_saturated());
        assert_eq!(
            [0, 1].map(|shard| host.is_shard_overloaded(ShardId::tuple(shard))),
            [true, false]
        );
    }

    cap_link(&mut simulation, 1);
    simulation.run_until(60_000, |this| this.histories[0].len() == 12);
    simulation.run_for(200);
    assert!(!simulation.get_host(0).is_shard_blocked(ShardId::tuple(0)));
}

#[test]
fn host_whose_followers_are_all_slow_applies_back_pressure_and_refuses_nothing() {
    let mut simulation = start_shards(3, &[&[0, 1, 2]], true);
    simulation.network.capped_links.entry(1).or_default().bytes_per_ms = 100;
    simulation.kill_node(2);
    propose_puts(&mut simulation, 0, 12);
    simulation.run_for(10_000);
    assert!(is_saturated(&simulation, 0));
    assert!(!simulation.get_host(0).is_shard_blocked(ShardId::tuple(0)));
}
