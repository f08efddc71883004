//! A panic stops one replica, which is then reopened or replaced without an operator.

use tuplelog_protocol::ids::ShardId;

use crate::machine::{Command, REMAINING_PANIC_COUNT, REMAINING_RESTORE_PANIC_COUNT};
use crate::reboots::verify_shard_blocks;
use crate::simulation::{Simulation, Token};

/// Makes the next `panic_count` applications of one command of shard 0 panic.
fn propose_panic(simulation: &mut Simulation, panic_count: u32) {
    REMAINING_PANIC_COUNT.set(panic_count);
    let command = Command::panic();
    let leader = simulation.find_leader(0).unwrap();
    simulation.get_host(leader).propose(ShardId::tuple(0), &command, Token::Put { command_id: 0 });
    simulation.run_until(1_000, |this| this.get_state(leader, 0).is_none());
}

fn start_cluster(nodes: &[usize]) -> Simulation {
    let mut simulation = Simulation::new(1, nodes.len(), &[nodes, nodes]);
    simulation.run_for(3_000);
    simulation
}

#[test]
fn panic_in_apply_stops_only_its_shard() {
    let mut simulation = start_cluster(&[0]);
    propose_panic(&mut simulation, u32::MAX);
    simulation.run_for(100);
    assert!(simulation.get_state(0, 0).is_none() && simulation.find_leader(0).is_none());
    let length = simulation.histories[1].len();
    simulation.run_until(1_000, |this| this.histories[1].len() > length);
}

#[test]
fn replicas_that_all_panic_once_are_reopened_with_every_command_and_payload() {
    for nodes in [&[0][..], &[0, 1, 2]] {
        let mut simulation = start_cluster(nodes);
        let placements = simulation.controller.placements.clone();
        propose_panic(&mut simulation, nodes.len() as u32);
        simulation.run_until(10_000, |this| this.histories[0].contains(&0));
        simulation.verify_convergence();
        assert_eq!(REMAINING_PANIC_COUNT.get(), 0);
        assert_eq!(simulation.controller.placements, placements);
    }
}

#[test]
fn panic_in_a_snapshot_at_a_start_stops_only_its_replica_until_that_is_reopened() {
    for nodes in [&[0][..], &[0, 1, 2]] {
        let mut simulation = start_cluster(nodes);
        simulation.run_for(5_000);
        simulation.kill_node(0);
        REMAINING_RESTORE_PANIC_COUNT.set(1);
        simulation.start_node(0);
        assert_eq!(REMAINING_RESTORE_PANIC_COUNT.get(), 0);
        simulation.run_until(900, |this| this.get_state(0, 1).is_some());
        assert!(
            simulation.get_state(0, 0).is_none() && simulation.get_host(0).has_stopped_replica()
        );
        simulation.run_until(10_000, |this| this.get_state(0, 0).is_some());
        simulation.verify_convergence();
    }
}

#[test]
fn replica_that_panics_again_after_reopening_is_replaced() {
    let mut simulation = start_cluster(&[0, 1, 2]);
    let old_member = simulation.controller.placements[0].members[0];
    for _ in 0..2 {
        simulation.run_until(10_000, |this| this.find_leader(0) == Some(0));
        propose_panic(&mut simulation, 1);
    }
    simulation.run_until(3_000, |this| {
        let mut members = this.controller.placements[0].members.iter();
        members.any(|member| member.store == old_member.store && *member != old_member)
    });
    simulation.verify_convergence();
}

#[test]
fn replica_that_was_stopped_during_a_move_forms_no_majority_with_the_source() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2]]);
    simulation.run_for(3_000);
    assert_eq!(simulation.find_leader(0), Some(0));
    propose_panic(&mut simulation, 1);
    simulation.kill_node(1);
    let source = simulation.nodes[1].disk.deep_copy();
    simulation.nodes[1].disk.remove_rollback_marker();
    simulation.start_node(1);
    simulation.run_until(900, |this| this.get_state(1, 0).is_some());
    assert!(simulation.get_host(0).has_stopped_replica());
    simulation.kill_node(0);
    let length = simulation.histories[0].len();
    simulation.run_until(5_000, |this| this.histories[0].len() > length + 10);
    (1..3).for_each(|node| simulation.kill_node(node));

    simulation.nodes[1].disk = source;
    (0..2).for_each(|node| simulation.start_node(node));

    verify_shard_blocks(&mut simulation);
}

/// It is expected to fail; see journal/bugs/panic-stops-every-replica.md.
#[test]
#[should_panic(expected = "the shard is down")]
fn shard_serves_after_a_command_that_always_panics() {
    let mut simulation = start_cluster(&[0, 1, 2]);
    propose_panic(&mut simulation, u32::MAX);
    simulation.run_for(1_000);
    let length = simulation.histories[0].len();
    simulation.run_for(20_000);
    assert!(simulation.histories[0].len() > length, "the shard is down");
}

#[test]
fn deterministic_panic_is_retried_a_bounded_number_of_times_and_deletes_nothing() {
    let mut simulation = start_cluster(&[0, 1, 2]);
    propose_panic(&mut simulation, u32::MAX);
    simulation.load_percent = 0;
    simulation.run_for(1_800_000);
    // A reopened replica applies the command only when enough others run to commit it.
    let panic_count = u32::MAX - REMAINING_PANIC_COUNT.get();
    assert!((2 * 6..=3 * 6).contains(&panic_count), "{panic_count}");
    simulation.run_for(1_200_000);
    assert_eq!(u32::MAX - REMAINING_PANIC_COUNT.get(), panic_count);

    // A release without the bug finds all three copies.
    REMAINING_PANIC_COUNT.set(0);
    simulation.delivers_maps = false;
    (0..3).for_each(|index| simulation.kill_node(index));
    (0..3).for_each(|index| simulation.start_node(index));
    simulation.run_until(5_000, |this| {
        (0..3).all(|index| this.get_state(index, 0).is_some_and(|own| own.history.contains(&0)))
    });
    simulation.delivers_maps = true;
    simulation.verify_convergence();
}
