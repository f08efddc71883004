//! Two processes with one store id: a superseded server, or the source of a copied directory.

use tuplelog_protocol::ids::ShardId;
use tuplelog_replication::StoreFailure;

use crate::simulation::{Node, Simulation};

/// Starts an idle shard whose leader is node 0.
fn start_idle_shard(node_count: usize, voters: &[usize]) -> Simulation {
    let mut simulation = Simulation::new(1, node_count, &[voters]);
    simulation.run_for(3_000);
    simulation.load_percent = 0;
    simulation.run_for(3_000);
    assert_eq!(simulation.find_leader(0), Some(0));
    simulation
}

fn cut_links(simulation: &mut Simulation, links: &[(usize, usize)]) {
    simulation.network.blocked_links = links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect();
}

fn has_state(simulation: &Simulation, node: usize) -> bool {
    simulation.get_state(node, 0).is_some()
}

/// The disk of `superseded` hangs, so it cannot see that its successor has elected another leader.
fn verify_read_is_not_confirmed(voters: &[usize], superseded: usize) {
    let mut simulation = start_idle_shard(3, voters);
    simulation.nodes[superseded].is_disk_stalled = true;
    let successor = simulation.add_twin(superseded, simulation.nodes[superseded].disk.clone());
    cut_links(&mut simulation, &[(0, 2), (1, 2), (0, successor), (1, successor)]);
    let is_elected = |this: &Simulation| {
        [2, successor].iter().any(|node| !this.nodes[*node].led_shards.is_empty())
    };
    simulation.run_until(10_000, is_elected);
    let confirmation_count = simulation.confirmation_count;

    simulation.request_confirmation(0, ShardId::tuple(0));

    simulation.run_for(2_000);
    assert_eq!(simulation.confirmation_count, confirmation_count);
}

#[test]
fn superseded_leader_confirms_no_read() {
    verify_read_is_not_confirmed(&[0, 1, 2], 0);
}

#[test]
fn superseded_follower_confirms_no_read() {
    verify_read_is_not_confirmed(&[0, 1, 2], 1);
}

#[test]
fn superseded_sole_voter_confirms_no_read() {
    verify_read_is_not_confirmed(&[0], 0);
}

#[test]
fn superseded_process_stops_once_a_peer_knows_its_successor() {
    let mut simulation = start_idle_shard(3, &[0, 1, 2]);
    simulation.nodes[1].is_disk_stalled = true;
    simulation.add_twin(1, simulation.nodes[1].disk.clone());
    simulation.run_until(5_000, |this| this.nodes[1].failure.is_some());
    simulation.verify_convergence();
}

#[test]
fn only_one_copy_of_a_store_admits_a_new_replica() {
    for seed in 0..20 {
        let mut simulation = Simulation::new(seed, 4, &[&[0, 1, 2]]);
        simulation.network.loss_percent = 10;
        simulation.run_for(2_000);
        let twin = simulation.add_twin(3, simulation.nodes[3].disk.deep_copy());
        // Both copies get the placement before either reaches a peer.
        (3..=twin).for_each(|node| simulation.network.isolate_node(node, twin));
        simulation.move_shard(0, &[0, 1, 2, 3]);
        simulation.run_for(2_000);
        simulation.delivers_maps = false;
        simulation.network.blocked_links.clear();
        let mut has_joined = [false; 2];
        for _ in 0..300 {
            simulation.run_for(10);
            for (has_joined, node) in has_joined.iter_mut().zip([3, twin]) {
                let host = simulation.nodes[node].host.as_ref();
                let route = host.and_then(|host| host.get_route(ShardId::tuple(0)));
                // Only a replica that takes part in Raft learns a term.
                *has_joined |= route.is_some_and(|route| route.term.0 > 0);
            }
        }
        assert_ne!(has_joined, [true, true], "seed {seed}");
    }
}

#[test]
fn replica_created_after_a_move_forms_no_majority_with_the_source() {
    let mut simulation = start_idle_shard(4, &[0, 1, 2]);
    simulation.kill_node(1);
    let source = simulation.nodes[1].disk.deep_copy();
    simulation.nodes[1].disk.remove_rollback_marker();
    simulation.start_node(1);
    simulation.run_until(2_000, |this| has_state(this, 1));
    cut_links(&mut simulation, &[(1, 3)]);
    simulation.move_shard(0, &[0, 1, 3]);
    simulation.verify_convergence();
    simulation.kill_node(3);
    simulation.load_percent = 10;
    simulation.run_for(2_000);
    (0..2).for_each(|node| simulation.kill_node(node));
    cut_links(&mut simulation, &[]);

    simulation.nodes[1].disk = source;
    [1, 3].into_iter().for_each(|node| simulation.start_node(node));

    simulation.run_until(5_000, |this| this.nodes[1].failure.is_some());
    assert_eq!(simulation.find_leader(0), None);
}

#[test]
fn replica_that_was_added_after_a_backup_does_not_retire_the_restored_group() {
    restart_restored_group_with_added_replica(false);
}

#[test]
fn replica_that_was_added_after_a_backup_does_not_retire_the_rebooted_group() {
    restart_restored_group_with_added_replica(true);
}

fn restart_restored_group_with_added_replica(is_rebooted: bool) {
    let mut simulation = start_idle_shard(4, &[0, 1, 2]);
    (0..3).for_each(|node| simulation.kill_node(node));
    let backups = [0, 1, 2].map(|node| simulation.nodes[node].disk.deep_copy());
    let controller = simulation.controller.clone();
    (0..3).for_each(|node| simulation.start_node(node));
    simulation.move_shard(0, &[3, 1, 2]);
    simulation.run_until(20_000, |this| this.controller.is_converged());
    simulation.run_for(3_000);
    (0..4).for_each(|node| simulation.kill_node(node));
    simulation.controller = controller;
    simulation.forget_elections();
    for (node, backup) in backups.into_iter().enumerate() {
        simulation.nodes[node].disk = backup;
        simulation.nodes[node].disk.remove_rollback_marker();
        simulation.start_node(node);
    }
    simulation.verify_convergence();
    for node in 0..3 {
        if is_rebooted { simulation.cut_power(node) } else { simulation.kill_node(node) }
    }
    if is_rebooted {
        for (node, token) in simulation.nodes.iter_mut().zip([1, 1, 1, 2]) {
            node.config.stored_history.add_token(token);
        }
    }

    (0..4).rev().for_each(|node| simulation.start_node(node));

    simulation.run_for(5_000);
    for node in &simulation.nodes[..3] {
        assert!(
            node.failure.is_none() && node.failed_shards.is_empty(),
            "a restored replica is retired: {:?}",
            node.failure
        );
    }
    simulation.kill_node(3);
    simulation.verify_convergence();
}

#[test]
fn member_that_was_declared_lost_in_a_restore_retires_no_replica() {
    restart_lost_member(false);
    restart_lost_member(true);
}

fn restart_lost_member(is_replaced: bool) {
    let mut simulation = start_idle_shard(4, &[0, 1, 2]);
    (0..2).for_each(|node| simulation.kill_node(node));
    let backups = [0, 1].map(|node| simulation.nodes[node].disk.deep_copy());
    simulation.cut_power(0);
    (0..2).for_each(|node| simulation.start_node(node));
    simulation.verify_convergence();
    simulation.load_percent = 0;
    (0..3).for_each(|node| simulation.kill_node(node));
    simulation.forget_elections();
    simulation.histories[0].clear();
    simulation.controller.lost_stores = simulation.list_stores(&[2]);
    for (node, backup) in backups.into_iter().enumerate() {
        simulation.nodes[node].disk = backup;
        simulation.nodes[node].disk.remove_rollback_marker();
        simulation.start_node(node);
    }
    simulation.verify_convergence();
    if is_replaced {
        simulation.move_shard(0, &[0, 1, 3]);
        simulation.verify_convergence();
        simulation.controller.lost_stores.clear();
        simulation.run_for(1_000);
    }
    simulation.delivers_maps = false;

    // Without a marker and with one peer, it stays out of Raft, so its state is not compared.
    simulation.cut_power(2);
    cut_links(&mut simulation, &[(1, 2), (3, 2)]);
    simulation.start_node(2);
    simulation.run_for(3_000);

    let Node { failure, failed_shards, .. } = &simulation.nodes[0];
    assert!(failed_shards.is_empty(), "a restored replica is retired");
    match failure {
        None => assert!(is_replaced),
        Some(failure) => {
            assert!(!is_replaced && matches!(failure, StoreFailure::Forked { .. }))
        }
    }
}

#[test]
fn old_disk_whose_former_peers_are_all_lost_is_rebuilt() {
    let mut simulation = start_idle_shard(5, &[0, 1, 2]);
    let backup = simulation.nodes[0].disk.deep_copy();
    simulation.move_shard(0, &[3, 4, 0]);
    simulation.verify_convergence();
    (0..3).for_each(|node| simulation.kill_node(node));
    simulation.delivers_maps = false;
    simulation.nodes[0].disk = backup;
    simulation.nodes[0].disk.remove_rollback_marker();
    simulation.start_node(0);
    let lost_stores = simulation.list_stores(&[1, 2]);

    simulation.get_host(0).handle_cluster_map([], &lost_stores);

    simulation.run_for(3_000);
    assert!(simulation.nodes[0].failure.is_none(), "{:?}", simulation.nodes[0].failure);
    simulation.delivers_maps = true;
    simulation.verify_convergence();
}

/// Returns a shard whose node 1 is admitted with an old disk, and has just reached the new member on node 5.
/// That one has entries, and the mark that proves the disk old. No placement or entry has told node 1 of it.
fn add_member_beside_old_disk() -> Simulation {
    let mut simulation = start_idle_shard(6, &[0, 1, 2, 3, 4]);
    simulation.kill_node(1);
    let backup = simulation.nodes[1].disk.deep_copy();
    cut_links(&mut simulation, &[(1, 0), (1, 2), (1, 3)]);
    // Only node 4 sees these boots, whose marks exceed those of the next boot of the backup.
    for _ in 0..3 {
        simulation.start_node(1);
        simulation.run_for(4_000);
        simulation.kill_node(1);
    }
    simulation.nodes[1].disk = backup;
    simulation.nodes[1].disk.remove_rollback_marker();
    cut_links(&mut simulation, &[(1, 4), (1, 5)]);
    simulation.start_node(1);
    simulation.verify_convergence();

    simulation.delivers_maps = false;
    // The new member needs the response of node 4 for a majority, and so inherits its marks.
    cut_links(&mut simulation, &[(3, 5)]);
    simulation.network.isolate_node(1, 6);
    simulation.move_shard(0, &[0, 1, 2, 3, 4, 5]);
    let placements = simulation.controller.placements.clone();
    for node in [0, 2, 3, 4, 5] {
        simulation.get_host(node).handle_cluster_map(&placements, &[]);
    }
    simulation.run_until(5_000, |this| {
        this.get_state(5, 0).is_some_and(|state| !state.history.is_empty())
    });
    cut_links(&mut simulation, &[(1, 0), (1, 2), (1, 3), (1, 4)]);
    simulation
}

#[test]
fn joining_member_with_entries_retires_one_replica_of_an_old_disk() {
    let mut simulation = add_member_beside_old_disk();
    simulation.run_for(5_000);
    assert!(simulation.nodes[1].failure.is_none(), "{:?}", simulation.nodes[1].failure);

    simulation.delivers_maps = true;

    simulation.run_until(5_000, |this| !this.nodes[1].failed_shards.is_empty());
    cut_links(&mut simulation, &[]);
    simulation.verify_convergence();
    assert!(simulation.nodes[1].failure.is_none(), "{:?}", simulation.nodes[1].failure);
}

/// The store may belong to an abandoned history that has no token of its own.
#[test]
fn store_with_entries_that_stays_unlisted_stops_the_server_with_an_old_disk() {
    let mut simulation = add_member_beside_old_disk();
    simulation.run_until(15_000, |this| {
        matches!(this.nodes[1].failure, Some(StoreFailure::Forked { .. }))
    });
}

#[test]
fn added_replica_stops_a_restored_majority_at_its_first_start() {
    for (is_live_copy, has_blocked_start) in [(false, false), (true, false), (false, true)] {
        let mut simulation = start_idle_shard(4, &[0, 1, 2]);
        (0..3)
            .filter(|node| *node == 2 || !is_live_copy)
            .for_each(|node| simulation.kill_node(node));
        let backups = [0, 1].map(|node| simulation.nodes[node].disk.deep_copy());
        (0..2).for_each(|node| simulation.start_node(node));
        simulation.move_shard(0, &[3, 0, 1]);
        simulation.verify_convergence();
        simulation.delivers_maps = false;
        for (node, backup) in backups.into_iter().enumerate() {
            simulation.kill_node(node);
            simulation.nodes[node].disk = backup;
            simulation.nodes[node].disk.remove_rollback_marker();
        }
        if has_blocked_start {
            cut_links(&mut simulation, &[(0, 3), (1, 3)]);
            (0..2).for_each(|node| simulation.start_node(node));
            simulation.run_for(1_000);
            (0..2).for_each(|node| simulation.kill_node(node));
            cut_links(&mut simulation, &[]);
        }

        (0..3).for_each(|node| simulation.start_node(node));

        simulation.run_until(5_000, |this| {
            assert_eq!(this.find_leader(0).filter(|leader| *leader != 3), None);
            let is_forked = |node: &Node| matches!(node.failure, Some(StoreFailure::Forked { .. }));
            this.nodes[..2].iter().all(is_forked)
        });
        assert!(simulation.nodes.iter().all(|node| node.failed_shards.is_empty()));
    }
}
