//! A rack is lost at each moment of a change of the membership. Node `n` is in rack `n % 3`.

use crate::simulation::Simulation;

const RACK_COUNT: usize = 3;
const NODE_COUNT: usize = 4 * RACK_COUNT;
/// A leader takes one step in each tick of 50 ms.
const INTERVAL_MS: u64 = 25;

/// Moves a shard from `initial` through each of `placements`. Like the control shard, it publishes the next
/// one when all members can vote. Returns false if the move had ended before `interval_count` intervals.
fn lose_rack_during_move(
    initial: &[usize],
    placements: &[&[usize]],
    rack: usize,
    interval_count: usize,
) -> bool {
    let mut simulation = Simulation::new(1, NODE_COUNT, &[initial]);
    simulation.run_until(5_000, |this| this.controller.is_converged());
    let mut placements = placements.iter();
    for _ in 0..interval_count {
        if can_all_members_vote(&mut simulation)
            && let Some(nodes) = placements.next()
        {
            simulation.move_shard(0, nodes);
        }
        simulation.run_for(INTERVAL_MS);
    }
    let is_moving = placements.len() > 0 || !simulation.controller.is_converged();

    (rack..NODE_COUNT).step_by(RACK_COUNT).for_each(|node| simulation.cut_power(node));
    simulation.run_for(500);
    let commit_count = simulation.histories[0].len();
    simulation.run_until(10_000, |this| this.histories[0].len() > commit_count);

    (0..NODE_COUNT).for_each(|node| simulation.cut_power(node));
    (0..NODE_COUNT).for_each(|node| simulation.start_node(node));
    simulation.verify_convergence();
    is_moving
}

fn can_all_members_vote(simulation: &mut Simulation) -> bool {
    let Some(leader) = simulation.find_leader(0) else { return false };
    let status = simulation.get_host(leader).get_replica_statuses().remove(0);
    let learners = status.leadership.map(|own| own.current_learners).unwrap_or_default();
    (simulation.controller.list_stores(0).iter())
        .all(|store| status.route.replicas.contains(store) || learners.contains(store))
}

fn verify_rack_losses(initial: &[usize], placements: &[&[usize]]) {
    for rack in 0..RACK_COUNT {
        let has_ended =
            (1..400).any(|count| !lose_rack_during_move(initial, placements, rack, count));
        assert!(has_ended, "the move to {placements:?} did not end");
    }
}

#[test]
fn shard_survives_the_loss_of_a_rack_while_one_replica_moves() {
    verify_rack_losses(&[0, 1, 2], &[&[3, 1, 2]]);
}

#[test]
fn shard_survives_the_loss_of_a_rack_while_two_replicas_move() {
    verify_rack_losses(&[0, 1, 2], &[&[0, 4, 5]]);
}

#[test]
fn shard_survives_the_loss_of_a_rack_while_a_server_drains() {
    verify_rack_losses(&[0, 1, 2], &[&[0, 1, 2, 4], &[0, 2, 4]]);
}

#[test]
fn shard_of_five_survives_the_loss_of_a_rack_while_two_of_its_servers_drain() {
    verify_rack_losses(&[0, 1, 2, 3, 4], &[&[0, 1, 2, 3, 4, 6, 9], &[1, 2, 4, 6, 9]]);
}

#[test]
fn shard_survives_the_loss_of_a_rack_while_it_grows_or_shrinks() {
    verify_rack_losses(&[0, 1, 2], &[&[0, 1, 2, 3, 4]]);
    verify_rack_losses(&[0, 1, 2, 3, 4], &[&[0, 1, 2]]);
}

#[test]
fn surplus_learners_wait_for_the_next_placement_from_the_end_of_the_last_copy() {
    let mut simulation = Simulation::new(1, NODE_COUNT, &[&[0, 1, 2, 3, 4]]);
    simulation.run_until(5_000, |this| this.controller.is_converged());
    simulation.kill_node(9);
    simulation.move_shard(0, &[0, 1, 2, 3, 4, 6, 9]);
    simulation.run_for(10_000);

    simulation.start_node(9);
    simulation.run_for(4_000);

    assert!(can_all_members_vote(&mut simulation));
    assert_eq!(simulation.get_host(0).get_replica_statuses()[0].route.replicas.len(), 5);
}

#[test]
fn shard_survives_the_loss_of_a_rack_while_its_drain_waits_for_the_control_shard() {
    let mut simulation = Simulation::new(1, 5, &[&[0, 1, 2]]);
    for node in 0..5 {
        simulation.kill_node(node);
        simulation.nodes[node].config.has_fixed_replica_count = true;
        simulation.start_node(node);
    }
    simulation.run_until(5_000, |this| this.controller.is_converged());
    simulation.move_shard(0, &[0, 1, 2, 4]);
    simulation.run_for(20_000);
    assert!(can_all_members_vote(&mut simulation));

    [1, 4].into_iter().for_each(|node| simulation.cut_power(node));
    simulation.run_for(500);
    let commit_count = simulation.histories[0].len();
    simulation.run_until(10_000, |this| this.histories[0].len() > commit_count);

    simulation.start_node(4);
    simulation.move_shard(0, &[0, 2, 4]);
    simulation.verify_convergence();
}
