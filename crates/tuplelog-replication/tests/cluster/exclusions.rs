//! A replica that has excluded a silent voter does not wait for it after a reboot.

use tuplelog_protocol::verification::{LossDeclaration, LossScope};

use crate::reboots::{declare_lost, start_shard, verify_shard_blocks};
use crate::simulation::Simulation;

/// Stops `node` of three, and waits until the others have excluded it.
fn start_without(node: usize) -> Simulation {
    let mut simulation = start_shard(4, &[0, 1, 2]);
    simulation.kill_node(node);
    simulation.run_until(5_000, |this| this.token_store.count_tokens() == 2);
    simulation.run_for(100);
    simulation
}

fn reboot_node(simulation: &mut Simulation, node: usize) {
    simulation.cut_power(node);
    simulation.start_node(node);
}

#[test]
fn any_reboots_beside_a_dead_voter_need_no_operator() {
    for dead in [0, 2] {
        let (mut simulation, other) = (start_without(dead), 2 - dead);
        for rebooted in [&[1][..], &[other], &[1], &[1, other]] {
            rebooted.iter().for_each(|node| reboot_node(&mut simulation, *node));
            simulation.verify_convergence();
            simulation.run_for(3_000);
        }
        simulation.start_node(dead);
        simulation.verify_convergence();
        assert_eq!(simulation.token_store.count_tokens(), 0);
    }
}

#[test]
fn voter_that_returns_during_a_new_exclusion_is_readmitted_by_both_others() {
    for delay_ms in (0..4_000).step_by(20) {
        let mut simulation = start_without(2);
        reboot_node(&mut simulation, delay_ms as usize / 20 % 2);
        simulation.run_for(delay_ms);
        simulation.start_node(2);
        simulation.verify_convergence();
        simulation.run_for(3_000);
        assert_eq!(simulation.token_store.count_tokens(), 0, "after {delay_ms} ms");
    }
}

#[test]
fn reboot_during_the_replacement_of_a_dead_voter_needs_no_operator() {
    for delay_ms in (0..2_000).step_by(100) {
        let mut simulation = start_without(2);
        simulation.move_shard(0, &[0, 1, 3]);
        simulation.run_for(delay_ms);
        reboot_node(&mut simulation, delay_ms as usize / 100 % 2);
        simulation.verify_convergence();
    }
}

#[test]
fn excluded_voter_forms_a_majority_without_the_third() {
    for dead in [0, 1] {
        let mut simulation = start_without(2);
        simulation.kill_node(dead);
        simulation.start_node(2);
        simulation.verify_convergence();
    }
}

#[test]
fn readmission_without_the_third_voter_survives_a_crash_before_its_writes() {
    let mut simulation = start_without(2);
    simulation.kill_node(0);
    simulation.nodes[1].is_disk_stalled = true;
    simulation.start_node(2);
    simulation.run_for(3_000);
    simulation.kill_node(1);
    simulation.nodes[1].is_disk_stalled = false;
    simulation.start_node(1);
    simulation.verify_convergence();
}

#[test]
fn excluded_voter_is_readmitted_while_the_token_store_fails() {
    let mut simulation = start_without(2);
    simulation.token_store.set_failing(true);
    simulation.start_node(2);
    simulation.verify_convergence();
}

#[test]
fn readmission_without_the_third_voter_and_the_token_store_waits_for_a_declaration() {
    let mut simulation = start_without(2);
    simulation.token_store.set_failing(true);
    simulation.kill_node(0);
    simulation.start_node(2);
    verify_shard_blocks(&mut simulation);
    // A copy of node 1 may have redeemed the token, and committed with node 0.
    declare_lost(&mut simulation, 0, false);
    verify_shard_blocks(&mut simulation);
    declare_lost(&mut simulation, 0, true);
    simulation.verify_convergence();
}

/// Node 0 is cut off while nodes 1 and 2 commit, so it has no evidence against the old disk of node 1.
#[test]
fn old_disk_with_an_exclusion_that_has_ended_waits_for_the_excluded_voter() {
    let mut simulation = start_without(2);
    simulation.network.isolate_node(0, 4);
    let copy = simulation.nodes[1].disk.deep_copy();
    simulation.start_node(2);
    let length = simulation.histories[0].len();
    simulation.run_until(10_000, |this| this.histories[0].len() > length + 10);
    (1..3).for_each(|node| simulation.cut_power(node));
    simulation.nodes[1].disk.restore_files(&copy);
    simulation.network.blocked_links.clear();
    simulation.start_node(1);
    verify_shard_blocks(&mut simulation);
    simulation.start_node(2);
    simulation.verify_convergence();
}

/// The token outlasts the readmission, so only the mark that node 0 has synced reveals the old disk.
#[test]
fn old_disk_with_an_exclusion_that_its_partner_has_ended_is_retired() {
    let mut simulation = start_without(2);
    simulation.load_percent = 0;
    simulation.run_for(3_000);
    let copy = simulation.nodes[1].disk.deep_copy();
    simulation.token_store.set_failing(true);
    simulation.start_node(2);
    simulation.run_for(1_000);
    simulation.kill_node(0);
    (simulation.load_percent, simulation.delivers_maps) = (10, false);
    let length = simulation.histories[0].len();
    simulation.run_until(10_000, |this| this.histories[0].len() > length + 10);
    (1..3).for_each(|node| simulation.cut_power(node));
    simulation.nodes[1].disk.restore_files(&copy);
    simulation.token_store.set_failing(false);
    (0..2).for_each(|node| simulation.start_node(node));
    verify_shard_blocks(&mut simulation);
    assert!(simulation.nodes[1].failed_shards.contains(&0));
}

#[test]
fn source_of_a_directory_that_has_moved_beside_a_dead_voter_never_readmits_it() {
    let mut simulation = start_without(2);
    simulation.kill_node(1);
    let source = simulation.nodes[1].disk.deep_copy();
    simulation.nodes[1].disk.remove_rollback_marker();
    simulation.start_node(1);
    simulation.verify_convergence();
    (0..2).for_each(|node| simulation.kill_node(node));
    simulation.nodes[1].disk = source;
    (1..3).for_each(|node| simulation.start_node(node));
    verify_shard_blocks(&mut simulation);
}

/// Only a copy of node 1 and node 0 have the last commits. Node 0 then forgets them, and that copy.
#[test]
fn source_of_a_moved_directory_does_not_readmit_a_voter_beside_a_retired_partner() {
    let mut simulation = start_without(2);
    simulation.kill_node(1);
    let [backup, source] = [0, 1].map(|node| simulation.nodes[node].disk.deep_copy());
    simulation.nodes[1].disk.remove_rollback_marker();
    simulation.start_node(1);
    simulation.verify_convergence();
    simulation.delivers_maps = false;
    simulation.cut_power(0);
    simulation.nodes[0].disk.restore_files(&backup);
    simulation.start_node(0);
    simulation.run_until(5_000, |this| this.nodes[0].failed_shards.contains(&0));
    simulation.kill_node(1);
    simulation.nodes[1].disk = source;

    (1..3).for_each(|node| simulation.start_node(node));

    (0..3).for_each(|_| verify_shard_blocks(&mut simulation));
}

#[test]
fn exclusion_gets_a_new_token_after_a_restore_of_the_token_store() {
    for (node, is_reboot) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut simulation = start_without(2);
        simulation.token_store.invalidate_tokens();
        simulation.run_until(10_000, |this| this.token_store.count_tokens() == 2);
        simulation.run_for(100);
        if is_reboot {
            reboot_node(&mut simulation, node);
        } else {
            simulation.kill_node(node);
            simulation.start_node(2);
        }
        simulation.verify_convergence();
    }
}

#[track_caller]
fn verify_commits(simulation: &mut Simulation) {
    let length = simulation.histories[0].len();
    simulation.run_until(10_000, |this| this.histories[0].len() > length + 10);
}

#[test]
fn any_reboots_beside_a_hung_disk_need_no_operator() {
    for hung in [0, 2] {
        let (mut simulation, other) = (start_shard(3, &[0, 1, 2]), 2 - hung);
        simulation.nodes[hung].is_disk_stalled = true;
        for rebooted in [&[1][..], &[other], &[1], &[1, other]] {
            simulation.run_for(10_000);
            rebooted.iter().for_each(|node| reboot_node(&mut simulation, *node));
            verify_commits(&mut simulation);
        }
        simulation.nodes[hung].is_disk_stalled = false;
        simulation.verify_convergence();
        simulation.run_until(5_000, |this| this.token_store.count_tokens() == 0);
    }
}

#[test]
fn voter_whose_disk_has_hung_forms_a_majority_without_the_third() {
    for dead in [0, 1] {
        let mut simulation = start_shard(3, &[0, 1, 2]);
        simulation.nodes[2].is_disk_stalled = true;
        simulation.run_for(10_000);
        simulation.kill_node(dead);
        simulation.run_for(3_000);
        simulation.nodes[2].is_disk_stalled = false;
        simulation.verify_convergence();
    }
}

#[test]
fn disk_that_hangs_during_a_reboot_is_reported_and_can_be_declared_lost_while_its_server_runs() {
    let mut simulation = start_shard(3, &[0, 1, 2]);
    simulation.nodes[2].is_disk_stalled = true;
    reboot_node(&mut simulation, 1);
    simulation.run_for(7_000);
    assert!(simulation.get_state(1, 0).is_none());
    let store = simulation.nodes[2].store;
    assert_eq!(simulation.get_host(1).list_unverified_replicas()[0].damaged_stores, [store]);

    let scope = LossScope::DamagedReplicas;
    simulation.get_host(1).declare_loss(&LossDeclaration { store, scope, accepts_data_loss: true });

    verify_commits(&mut simulation);
    simulation.nodes[2].is_disk_stalled = false;
    simulation.verify_convergence();
}

/// Node 1 crashes again while its disk hangs, before it could record a redemption.
#[test]
fn token_is_not_redeemed_while_the_log_cannot_write() {
    let mut simulation = start_without(2);
    for is_disk_stalled in [true, false] {
        simulation.nodes[1].is_disk_stalled = is_disk_stalled;
        reboot_node(&mut simulation, 1);
        simulation.run_for(3_000);
    }
    simulation.verify_convergence();
}

#[test]
fn token_is_not_redeemed_while_only_the_partner_is_late() {
    let mut simulation = start_without(2);
    simulation.nodes[0].is_disk_stalled = true;
    simulation.network.blocked_links.extend([(0, 2), (2, 0)]);
    reboot_node(&mut simulation, 1);
    simulation.start_node(2);
    simulation.run_for(3_000);
    assert_eq!(simulation.token_store.count_tokens(), 2);
    simulation.network.blocked_links.clear();
    simulation.nodes[0].is_disk_stalled = false;
    simulation.verify_convergence();
}

/// A process that has started without a marker takes the marks of its successor for proof of an old disk.
#[test]
fn superseded_process_keeps_the_token_of_its_successor() {
    let mut simulation = start_without(2);
    reboot_node(&mut simulation, 1);
    simulation.verify_convergence();
    simulation.run_for(3_000);
    simulation.nodes[1].is_disk_stalled = true;
    simulation.add_twin(1, simulation.nodes[1].disk.clone());

    simulation.run_until(5_000, |this| this.nodes[1].failed_shards.contains(&0));

    assert_eq!(simulation.token_store.count_tokens(), 2);
    (0..2).for_each(|node| simulation.kill_node(node));
    simulation.start_node(2);
    simulation.verify_convergence();
}

#[test]
fn both_voters_readmit_one_that_returns_without_a_restart() {
    for is_disk_hung in [false, true] {
        let mut simulation = start_shard(3, &[0, 1, 2]);
        match is_disk_hung {
            true => simulation.nodes[2].is_disk_stalled = true,
            false => simulation.network.blocked_links.extend([(2, 0), (2, 1)]),
        }
        simulation.run_until(10_000, |this| this.token_store.count_tokens() == 2);
        for _ in 0..200 {
            simulation.run_for(100);
            assert_eq!(simulation.token_store.count_tokens(), 2);
        }
        simulation.nodes[2].is_disk_stalled = false;
        simulation.network.blocked_links.clear();

        simulation.run_until(10_000, |this| this.token_store.count_tokens() == 0);
    }
}

#[test]
fn reboot_beside_a_disk_without_free_space_needs_no_operator() {
    let mut simulation = start_shard(3, &[0, 1, 2]);
    simulation.nodes[2].disk.set_capacity_bytes(0);
    simulation.run_until(60_000, |this| this.token_store.count_tokens() == 2);
    simulation.run_for(100);

    reboot_node(&mut simulation, 1);

    verify_commits(&mut simulation);
    simulation.nodes[2].disk.set_capacity_bytes(1 << 40);
    simulation.verify_convergence();
}
