//! A reboot erases the rollback marker, so the peers have to verify the disk.

use tuplelog_protocol::verification::{LossDeclaration, LossScope};

use crate::simulation::Simulation;

pub fn start_shard(node_count: usize, voters: &[usize]) -> Simulation {
    let mut simulation = Simulation::new(1, node_count, &[voters]);
    simulation.run_for(3_000);
    assert_eq!(simulation.find_leader(0), Some(0));
    simulation
}

pub fn declare_lost(simulation: &mut Simulation, node: usize, accepts_data_loss: bool) {
    let store = simulation.nodes[node].store;
    let declaration = LossDeclaration { store, scope: LossScope::Store, accepts_data_loss };
    let hosts = simulation.nodes.iter_mut().flat_map(|node| &mut node.host);
    hosts.for_each(|host| host.declare_loss(&declaration));
}

#[track_caller]
pub fn verify_shard_blocks(simulation: &mut Simulation) {
    for _ in 0..60 {
        simulation.run_for(50);
        assert_eq!(simulation.find_leader(0), None);
    }
}

#[test]
fn rebooted_majority_waits_until_the_missing_peer_is_declared_lost_in_this_boot() {
    let mut simulation = start_shard(3, &[0, 1, 2]);
    simulation.delivers_maps = false;
    for _reboot in 0..2 {
        (0..3).for_each(|node| simulation.cut_power(node));
        (1..3).for_each(|node| simulation.start_node(node));
        verify_shard_blocks(&mut simulation);
        declare_lost(&mut simulation, 0, true);
        simulation.verify_convergence();
    }
}

#[test]
fn old_disk_and_lagging_peer_wait_for_the_only_current_copy() {
    let mut simulation = start_shard(3, &[0, 1, 2]);
    simulation.kill_node(0);
    simulation.run_for(2_000);
    let copy = simulation.nodes[1].disk.deep_copy();
    simulation.run_for(2_000);
    (0..3).for_each(|node| simulation.cut_power(node));
    simulation.nodes[1].disk.restore_files(&copy);
    (0..2).for_each(|node| simulation.start_node(node));
    verify_shard_blocks(&mut simulation);
    declare_lost(&mut simulation, 2, false);
    verify_shard_blocks(&mut simulation);
    simulation.start_node(2);
    simulation.verify_convergence();
}

#[test]
fn declaration_is_refused_if_a_restored_disk_and_a_lagging_peer_have_the_last_term() {
    let mut simulation = start_shard(3, &[0, 1, 2]);
    simulation.kill_node(2);
    let copy = simulation.nodes[1].disk.deep_copy();
    simulation.run_for(2_000);
    (0..3).for_each(|node| simulation.cut_power(node));
    simulation.nodes[1].disk.restore_files(&copy);
    (1..3).for_each(|node| simulation.start_node(node));
    verify_shard_blocks(&mut simulation);
    declare_lost(&mut simulation, 0, false);
    verify_shard_blocks(&mut simulation);
}

#[test]
fn current_leader_verifies_a_rebooted_replica_while_a_peer_is_down() {
    let mut simulation = start_shard(5, &[0, 1, 2, 3, 4]);
    simulation.kill_node(4);
    simulation.cut_power(3);
    simulation.start_node(3);
    simulation.run_for(2_000);
    simulation.kill_node(0);
    simulation.verify_convergence();
}

#[test]
fn leader_without_a_quorum_does_not_verify_a_rebooted_replica() {
    let mut simulation = start_shard(3, &[0, 1, 2]);
    simulation.kill_node(2);
    simulation.cut_power(1);
    simulation.start_node(1);
    simulation.run_for(3_000);
    assert!(simulation.get_state(1, 0).is_none());
}

#[test]
fn source_of_a_moved_data_directory_forms_no_majority_although_its_marker_is_valid() {
    let mut simulation = start_shard(3, &[0, 1, 2]);
    simulation.kill_node(1);
    let source = simulation.nodes[1].disk.deep_copy();
    simulation.nodes[1].disk.remove_rollback_marker();
    simulation.start_node(1);
    simulation.run_until(2_000, |this| this.get_state(1, 0).is_some());
    simulation.kill_node(2);
    simulation.run_for(2_000);
    (0..2).for_each(|node| simulation.kill_node(node));
    simulation.nodes[1].disk = source;
    (1..3).for_each(|node| simulation.start_node(node));
    verify_shard_blocks(&mut simulation);
    simulation.apply_recovery_action(1);
    simulation.start_node(0);
    simulation.verify_convergence();
}

#[test]
fn two_old_disks_do_not_verify_each_other() {
    let mut simulation = start_shard(3, &[0, 1, 2]);
    let copies = [0, 1].map(|node| simulation.nodes[node].disk.deep_copy());
    simulation.run_for(2_000);
    (0..3).for_each(|node| simulation.cut_power(node));
    for (node, copy) in copies.iter().enumerate() {
        simulation.nodes[node].disk.restore_files(copy);
        simulation.start_node(node);
    }
    verify_shard_blocks(&mut simulation);
    // Whether the shard then serves or blocks, no replica may apply or confirm another history.
    simulation.start_node(2);
    simulation.run_for(5_000);
    assert!(simulation.nodes[0].failed_shards.contains(&0));
    assert!(simulation.nodes[2].failed_shards.is_empty());
}

#[test]
fn log_tail_of_a_removed_voter_commits_the_membership_changes_in_it() {
    let mut simulation = start_shard(4, &[0, 1, 2]);
    simulation.load_percent = 0;
    simulation.run_for(1_000);
    simulation.cut_power(2);
    simulation.move_shard(0, &[0, 2, 3]);
    let is_voter = |this: &Simulation, observer: usize, node: usize| {
        let statuses = this.nodes[observer].host.as_ref().unwrap().get_replica_statuses();
        statuses[0].route.replicas.contains(&this.nodes[node].store)
    };
    simulation.run_until(10_000, |this| !is_voter(this, 0, 1));
    simulation.delivers_maps = false;
    [0, 3].into_iter().for_each(|node| simulation.cut_power(node));
    (0..4).for_each(|node| simulation.start_node(node));
    simulation.run_until(5_000, |this| is_voter(this, 2, 3));
    assert_eq!(simulation.find_leader(0), None, "node 2 learned the membership from a leader");
    simulation.delivers_maps = true;
    simulation.verify_convergence();
}

#[test]
fn old_disk_with_an_earlier_replica_does_not_block_the_other_voters() {
    let mut simulation = start_shard(4, &[0]);
    let copy = simulation.nodes[0].disk.deep_copy();
    for voters in [[1, 2, 3], [0, 1, 2]] {
        simulation.move_shard(0, &voters);
        simulation.verify_convergence();
    }
    // The control shard gets no cluster map until it has a leader.
    simulation.delivers_maps = false;
    (0..3).for_each(|node| simulation.cut_power(node));
    simulation.nodes[0].disk.restore_files(&copy);
    (0..3).for_each(|node| simulation.start_node(node));
    simulation.run_until(5_000, |this| this.find_leader(0).is_some());
    assert_ne!(simulation.find_leader(0), Some(0));
    simulation.delivers_maps = true;
    simulation.verify_convergence();
}
