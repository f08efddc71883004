//! Idle groups exchange few messages, and still notice a failure.

use tuplelog_protocol::ids::ShardId;

use crate::simulation::Simulation;

const SHARD_COUNT: u32 = 12;

/// Node 0 leads every shard.
fn start_idle_cluster(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(seed, 3, &[&[0_usize, 1, 2][..]; SHARD_COUNT as usize]);
    simulation.run_for(2_000);
    simulation.load_percent = 0;
    simulation.run_for(3_000 + 37 * seed);
    simulation
}

fn has_other_leaders(simulation: &Simulation) -> bool {
    (1..3).map(|node| simulation.nodes[node].led_shards.len() as u32).sum::<u32>() == SHARD_COUNT
}

#[test]
fn idle_groups_send_a_tenth_of_their_heartbeats_and_keep_their_current_voters() {
    let mut simulation = start_idle_cluster(0);
    let (statuses, count) =
        (simulation.get_host(0).get_replica_statuses(), simulation.message_count);
    simulation.run_for(10_000);
    // Each of two followers would get and answer 10 heartbeats a second.
    let count = simulation.message_count - count;
    assert!(count < u64::from(SHARD_COUNT) * 400 / 10, "{count}");
    assert_eq!(simulation.get_host(0).get_replica_statuses(), statuses);
    simulation.verify_convergence();
}

#[test]
fn silent_leader_of_idle_groups_is_replaced_within_a_second() {
    for seed in 0..8 {
        let mut simulation = start_idle_cluster(seed);
        simulation.kill_node(0);
        simulation.run_until(1_000, has_other_leaders);
    }
}

#[test]
fn leader_of_idle_groups_that_restarts_at_once_is_replaced_or_reelected() {
    let mut simulation = start_idle_cluster(0);
    simulation.kill_node(0);
    simulation.start_node(0);
    simulation
        .run_until(2_000, |this| (0..SHARD_COUNT).all(|shard| this.find_leader(shard).is_some()));
}

#[test]
fn idle_leader_that_resigns_is_replaced_although_its_server_is_heard() {
    let mut simulation = start_idle_cluster(0);
    simulation.get_host(0).resign_leadership(ShardId::tuple(0));
    simulation.run_for(10);
    simulation.run_until(2_000, |this| this.find_leader(0).is_some());
}

#[test]
fn idle_leader_that_is_cut_off_steps_down() {
    let mut simulation = start_idle_cluster(0);
    simulation.network.isolate_node(0, 3);
    simulation.run_until(2_000, |this| this.nodes[0].led_shards.is_empty());
}

#[test]
fn silent_follower_of_idle_groups_is_excluded() {
    let mut simulation = start_idle_cluster(0);
    simulation.kill_node(2);
    simulation.run_until(3_000, |this| this.token_store.count_tokens() == 2 * SHARD_COUNT as usize);
}

#[test]
fn idle_groups_keep_their_leader_on_a_lossy_network() {
    let mut simulation = start_idle_cluster(0);
    simulation.network.loss_percent = 5;
    for _ in 0..600 {
        simulation.run_for(100);
        assert_eq!(simulation.nodes[0].led_shards.len() as u32, SHARD_COUNT);
    }
}
