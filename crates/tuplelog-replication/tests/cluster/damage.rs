//! Damage to a disk costs only the replicas whose data it hit.

use std::collections::BTreeSet;

use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::verification::{LossDeclaration, LossScope};
use tuplelog_storage::FileSystem;
use tuplelog_storage::fs::MemoryFileSystem;

use crate::simulation::Simulation;

fn list_files(disk: &MemoryFileSystem, extension: &str) -> Vec<String> {
    let names = disk.list_files().unwrap().into_iter().map(|(name, _)| name);
    names.filter(|name| name.ends_with(extension)).collect()
}

/// Without a rollback marker, damage to the only frame of the last segment is a torn write.
fn has_several_frames_in_last_segment(disk: &MemoryFileSystem) -> bool {
    let mut frame_count = 0;
    disk.edit_file(list_files(disk, ".log").last().unwrap(), |content| {
        // The magic number, the version, the salt and the file id.
        let prefix = &content[..20];
        let is_frame = |block: &&[u8]| block.starts_with(b"TLOG") && block.starts_with(prefix);
        frame_count = content.chunks(4096).filter(is_frame).count();
    });
    frame_count > 1
}

/// Flips a bit in each frame of the last segment, so that no manifest follows the damage.
fn corrupt_last_segment(disk: &MemoryFileSystem) {
    disk.edit_file(list_files(disk, ".log").last().unwrap(), |content| {
        content.iter_mut().skip(70).step_by(4096).for_each(|byte| *byte ^= 1)
    });
}

/// Flips a bit in the frame at `block_index` of the last segment.
fn corrupt_frame(disk: &MemoryFileSystem, block_index: usize) {
    let name = list_files(disk, ".log").pop().unwrap();
    disk.edit_file(&name, |content| content[block_index * 4096 + 70] ^= 1);
}

/// Leaves shard 0 on nodes 0, 1 and 3, and then loses node 1. Node 3 is then part of every majority.
fn move_shard_to_node_3_and_lose_node_1(simulation: &mut Simulation) {
    simulation.move_shard(0, &[0, 1, 3]);
    simulation.run_until(10_000, |this| this.controller.is_converged());
    simulation.kill_node(1);
}

#[test]
fn replica_that_an_unnoticed_old_disk_gets_later_survives_the_loss_of_another() {
    let mut simulation = Simulation::new(1, 4, &[&[0, 1, 2]]);
    simulation.run_for(1_000);
    let copy = simulation.nodes[3].disk.deep_copy();
    // The peers remember marks of node 3 that the copy lacks.
    for nodes in [[0, 1, 3], [0, 1, 2]] {
        simulation.move_shard(0, &nodes);
        simulation.verify_convergence();
    }
    simulation.kill_node(3);
    simulation.nodes[3].disk = copy;
    simulation.nodes[3].disk.remove_rollback_marker();
    simulation.start_node(3);
    simulation.run_for(2_000);

    move_shard_to_node_3_and_lose_node_1(&mut simulation);
    simulation.verify_convergence();
    assert!(simulation.nodes[3].failure.is_none() && simulation.nodes[3].failed_shards.is_empty());
}

#[test]
fn replica_that_is_created_after_a_corruption_survives_its_discovery() {
    let mut simulation = Simulation::new(1, 4, &[&[0, 1, 2]]);
    simulation.nodes[3].config.storage.segment_bytes = 64 << 20;
    simulation.run_for(3_000);
    simulation.load_percent = 0;
    simulation.kill_node(3);
    simulation.start_node(3);
    corrupt_frame(&simulation.nodes[3].disk, 0);
    let segments = list_files(&simulation.nodes[3].disk, ".log");

    move_shard_to_node_3_and_lose_node_1(&mut simulation);
    assert_eq!(list_files(&simulation.nodes[3].disk, ".log").last(), segments.last());
    simulation.cut_power(3);
    simulation.controller.lost_stores = simulation.list_stores(&[1]);
    simulation.start_node(3);
    simulation.verify_convergence();
    assert!(simulation.nodes[3].failure.is_none() && simulation.nodes[3].failed_shards.is_empty());
}

/// Lists the snapshots of `shard` on `node`, each with an offset in its state. The state contains the
/// ids of its commands.
fn find_snapshots(simulation: &Simulation, node: usize, shard: usize) -> Vec<(String, usize)> {
    let history = tuplelog_protocol::codec::encode(&simulation.histories[shard][..8]);
    let (disk, pattern) = (&simulation.nodes[node].disk, &history[1..]);
    let find_pattern =
        |content: &mut [u8]| content.windows(pattern.len()).position(|window| window == pattern);
    let names = list_files(disk, ".snapshot").into_iter();
    names
        .filter_map(|name| disk.edit_file(&name, find_pattern).map(|offset| (name, offset)))
        .collect()
}

/// Flips a bit in each snapshot of `shard` on `node`.
fn corrupt_snapshots(simulation: &Simulation, node: usize, shard: usize) {
    for (name, offset) in find_snapshots(simulation, node, shard) {
        simulation.nodes[node].disk.edit_file(&name, |content| content[offset] ^= 1);
    }
}

/// Returns the names of the snapshots.
fn make_snapshots_unreadable(simulation: &Simulation, node: usize, shard: usize) -> Vec<String> {
    let names =
        Vec::from_iter(find_snapshots(simulation, node, shard).into_iter().map(|(name, _)| name));
    names.iter().for_each(|name| simulation.nodes[node].disk.make_unreadable(name));
    names
}

fn stop_node(simulation: &mut Simulation, node: usize, is_rebooted: bool) {
    match is_rebooted {
        true => simulation.cut_power(node),
        false => simulation.kill_node(node),
    }
}

#[test]
fn unreadable_snapshots_of_different_shards_on_every_node_cost_only_those_replicas() {
    for seed in 1..9 {
        let mut simulation = Simulation::new(seed, 3, &[&[0, 1, 2], &[1, 2, 0], &[2, 0, 1]]);
        simulation.run_for(3_000);
        for node in 0..3 {
            stop_node(&mut simulation, node, seed > 2);
            make_snapshots_unreadable(&simulation, node, node);
            simulation.start_node(node);
        }
        simulation
            .run_until(10_000, |this| this.nodes.iter().all(|node| !node.failed_shards.is_empty()));
        simulation.run_for(1_000);
        simulation.verify_convergence();
        for node in 0..3 {
            assert_eq!(simulation.nodes[node].failed_shards, BTreeSet::from([node as u32]));
            assert_eq!(simulation.controller.list_stores(node).len(), 3);
        }
    }
}

#[test]
fn read_outage_of_a_majority_loses_nothing_and_ends_without_a_restart() {
    for seed in 0..16 {
        let (failing_count, is_rebooted) = (2 + seed as usize % 2, seed % 4 > 1);
        let mut simulation = Simulation::new(seed, 4, &[&[0, 1, 2], &[0, 1, 2]]);
        simulation.run_for(3_000);
        (0..3).for_each(|node| stop_node(&mut simulation, node, is_rebooted));
        let names = Vec::from_iter(
            (0..failing_count).map(|node| make_snapshots_unreadable(&simulation, node, 0)),
        );
        let length = simulation.histories[1].len();
        (0..3).for_each(|node| simulation.start_node(node));
        simulation.run_for(5_000);
        assert_eq!(simulation.find_leader(0), None);
        assert!(simulation.histories[1].len() > length);

        for (node, names) in names.iter().enumerate() {
            // A majority that has returned may have removed the replica.
            let disk = &simulation.nodes[node].disk;
            let remaining = list_files(disk, ".snapshot").into_iter();
            remaining
                .filter(|name| names.contains(name))
                .for_each(|name| disk.make_readable(&name));
            simulation.run_for(1_000 * (seed / 4));
        }

        simulation.verify_convergence();
    }
}

#[test]
fn replica_with_an_unreadable_snapshot_supplies_the_entries_that_an_old_disk_has_forgotten() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2]]);
    restore_old_disk_of_last_quorum(&mut simulation);
    make_snapshots_unreadable(&simulation, 0, 0);
    (0..3).for_each(|node| simulation.start_node(node));
    simulation.verify_convergence();
}

#[test]
fn old_disk_that_becomes_readable_is_still_verified() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2]]);
    restore_old_disk_of_last_quorum(&mut simulation);
    let names = make_snapshots_unreadable(&simulation, 1, 0);
    (1..3).for_each(|node| simulation.start_node(node));
    simulation.run_for(3_000);

    names.iter().for_each(|name| simulation.nodes[1].disk.make_readable(name));

    for _ in 0..300 {
        simulation.run_for(50);
        assert_eq!(simulation.find_leader(0), None);
    }
    assert!(simulation.get_host(1).get_unverified_state(ShardId::tuple(0)).is_some());
    simulation.start_node(0);
    simulation.verify_convergence();
}

#[test]
fn corrupt_snapshots_of_different_shards_on_every_node_lose_nothing() {
    let reboots_under_load = (1..8).map(|seed| (seed, true, false));
    for (seed, is_rebooted, is_idle) in
        reboots_under_load.chain([(1, false, false), (1, true, true)])
    {
        let mut simulation = Simulation::new(seed, 3, &[&[0, 1, 2], &[1, 2, 0], &[2, 0, 1]]);
        simulation.run_for(3_000);
        if is_idle {
            simulation.load_percent = 0;
            simulation.run_for(100);
        }
        for node in 0..3 {
            // An entry that only a retired leader has looks like one that an old disk has forgotten.
            stop_node(&mut simulation, node, is_rebooted);
            corrupt_snapshots(&simulation, node, node);
            simulation.start_node(node);
        }
        simulation.verify_convergence();
        for node in 0..3 {
            assert_eq!(simulation.nodes[node].failed_shards, BTreeSet::from([node as u32]));
            assert_eq!(simulation.controller.list_stores(node).len(), 3);
        }
    }
}

#[test]
fn shard_that_has_lost_a_majority_blocks_and_keeps_its_files() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2], &[0, 1, 2]]);
    simulation.run_for(3_000);
    (0..3).for_each(|node| simulation.kill_node(node));
    (0..2).for_each(|node| corrupt_snapshots(&simulation, node, 0));
    let snapshots = list_files(&simulation.nodes[0].disk, ".snapshot");
    let lengths: Vec<_> = simulation.histories.iter().map(Vec::len).collect();
    for _restart in 0..2 {
        (0..3).for_each(|node| simulation.start_node(node));
        simulation.run_for(5_000);
        assert_eq!(simulation.find_leader(0), None);
        (0..3).for_each(|node| simulation.cut_power(node));
    }
    assert!(simulation.histories[1].len() > lengths[1] + 100);
    let remaining = list_files(&simulation.nodes[0].disk, ".snapshot");
    assert!(snapshots.iter().all(|name| remaining.contains(name)));
}

#[test]
fn replica_that_is_lost_with_the_manifest_does_not_return_under_its_id() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2]]);
    simulation.run_for(3_000);
    let old_member = simulation.controller.placements[0].members[1];
    simulation.kill_node(1);
    corrupt_last_segment(&simulation.nodes[1].disk);
    simulation.start_node(1);
    simulation.run_until(1_000, |this| {
        assert!(this.get_state(1, 0).is_none());
        this.nodes[1].failed_shards.contains(&0)
    });
    simulation.verify_convergence();
    let members = &simulation.controller.placements[0].members;
    assert!(members.len() == 3 && !members.contains(&old_member), "{members:?}");
}

#[test]
fn damage_to_an_unreplicated_shard_stops_its_server_and_modifies_nothing() {
    let mut simulation = Simulation::new(1, 1, &[&[0]]);
    simulation.run_for(3_000);
    simulation.kill_node(0);
    corrupt_snapshots(&simulation, 0, 0);
    let list_log_files = |disk: &MemoryFileSystem| {
        let files = disk.list_files().unwrap().into_iter();
        files.filter(|(name, _)| !name.ends_with(".fence")).collect::<Vec<_>>()
    };
    let files = list_log_files(&simulation.nodes[0].disk);
    simulation.nodes[0].config.replica_count = 1;
    simulation.start_node(0);
    assert!(simulation.nodes[0].failure.is_some());
    assert_eq!(list_log_files(&simulation.nodes[0].disk), files);
}

/// Nodes 0 and 1 commit entries of which node 2 knows nothing, and every node stops. Node 1 gets a
/// copy of its disk from before those entries, without a rollback marker. Returns the length of its
/// history.
fn restore_old_disk_of_last_quorum(simulation: &mut Simulation) -> usize {
    simulation.run_for(3_000);
    simulation.kill_node(2);
    simulation.run_for(100);
    simulation.load_percent = 0;
    simulation.run_for(3_000);
    let (copy, copied_length) =
        (simulation.nodes[1].disk.deep_copy(), simulation.histories[0].len());
    // Node 0 stops before it has saved the mark with which node 1 acknowledged the entry.
    simulation.load_percent = 100;
    simulation.run_for(1);
    simulation.load_percent = 0;
    simulation.run_until(1_000, |this| this.histories[0].len() > copied_length);
    simulation.load_percent = 10;
    (0..2).for_each(|node| simulation.kill_node(node));
    simulation.nodes[1].disk = copy;
    simulation.nodes[1].disk.remove_rollback_marker();
    copied_length
}

#[track_caller]
fn verify_shard_blocks_across_restarts(simulation: &mut Simulation) {
    for _restart in 0..2 {
        (0..3).for_each(|node| simulation.start_node(node));
        for _ in 0..100 {
            simulation.run_for(50);
            assert_eq!(simulation.find_leader(0), None);
        }
        (0..3).for_each(|node| simulation.cut_power(node));
    }
    assert!(simulation.nodes[0].failed_shards.contains(&0));
    assert!(simulation.nodes[1].failed_shards.is_empty(), "a peer had evidence against node 1");
}

#[test]
fn old_disk_and_replica_with_lost_log_tail_block_until_its_store_is_declared_lost() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2]]);
    let copied_length = restore_old_disk_of_last_quorum(&mut simulation);
    corrupt_last_segment(&simulation.nodes[0].disk);
    verify_shard_blocks_across_restarts(&mut simulation);

    simulation.histories[0].truncate(copied_length);
    simulation.controller.lost_stores = simulation.list_stores(&[0]);
    (0..3).for_each(|node| simulation.start_node(node));
    simulation.verify_convergence();
}

#[test]
fn old_disk_blocks_while_no_log_reaches_the_last_index_of_a_retired_replica() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2]]);
    let copied_length = restore_old_disk_of_last_quorum(&mut simulation);
    corrupt_snapshots(&simulation, 0, 0);
    // Only the start that retires a replica salvages the end of its log.
    simulation.start_node(0);
    simulation.kill_node(0);
    verify_shard_blocks_across_restarts(&mut simulation);

    simulation.histories[0].truncate(copied_length);
    restart_and_declare_damaged_replicas_lost(&mut simulation);
    simulation.verify_convergence();
}

/// Declares the damaged replicas of node 0 lost, which takes effect only with `accepts_data_loss`.
fn restart_and_declare_damaged_replicas_lost(simulation: &mut Simulation) {
    (0..3).for_each(|node| simulation.start_node(node));
    let (store, scope) = (simulation.nodes[0].store, LossScope::DamagedReplicas);
    for accepts_data_loss in [false, true] {
        simulation.run_for(3_000);
        assert_eq!(simulation.find_leader(0), None);
        let declaration = LossDeclaration { store, scope, accepts_data_loss };
        (0..3).for_each(|node| simulation.get_host(node).declare_loss(&declaration));
    }
}

#[test]
fn replica_with_a_corrupt_snapshot_supplies_the_entries_that_an_old_disk_has_forgotten() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2]]);
    restore_old_disk_of_last_quorum(&mut simulation);
    corrupt_snapshots(&simulation, 0, 0);
    (0..3).for_each(|node| simulation.start_node(node));
    simulation.verify_convergence();
}

#[test]
fn power_failure_under_load_with_a_corrupt_entry_on_the_leader_needs_no_operator() {
    for seed in 0..16 {
        let mut simulation = Simulation::new(seed, 3, &[&[0, 1, 2], &[1, 2, 0]]);
        let storage = &mut simulation.nodes[0].config.storage;
        (storage.segment_bytes, storage.snapshot_log_bytes) = (1 << 30, 1 << 30);
        simulation.kill_node(0);
        simulation.start_node(0);
        simulation.run_for(4_000 + seed);
        (0..3).for_each(|node| simulation.cut_power(node));
        corrupt_frame(&simulation.nodes[0].disk, 300);
        (0..3).for_each(|node| simulation.start_node(node));
        simulation.verify_convergence();
        assert!(!simulation.nodes[0].failed_shards.is_empty());
    }
}

#[test]
fn moved_cluster_with_a_lost_log_tail_needs_no_cluster_map_to_be_unblocked() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2]]);
    simulation.run_for(3_000);
    simulation.run_until(1_000, |this| has_several_frames_in_last_segment(&this.nodes[0].disk));
    for node in 0..3 {
        simulation.kill_node(node);
        simulation.nodes[node].disk.remove_rollback_marker();
    }
    corrupt_last_segment(&simulation.nodes[0].disk);
    simulation.delivers_maps = false;
    for _restart in 0..2 {
        (0..3).for_each(|node| simulation.start_node(node));
        simulation.run_for(5_000);
        assert_eq!(simulation.find_leader(0), None);
        (0..3).for_each(|node| simulation.cut_power(node));
    }

    restart_and_declare_damaged_replicas_lost(&mut simulation);
    simulation.run_until(5_000, |this| this.find_leader(0).is_some());
    simulation.delivers_maps = true;
    simulation.verify_convergence();
}

#[test]
fn moved_disk_is_verified_once_a_trusted_majority_has_removed_the_retired_replica() {
    let mut simulation = Simulation::new(1, 5, &[&[0, 1, 2, 3, 4]]);
    simulation.run_for(3_000);
    (0..5).for_each(|node| simulation.kill_node(node));
    corrupt_last_segment(&simulation.nodes[0].disk);
    simulation.nodes[1].disk.remove_rollback_marker();
    (0..5).for_each(|node| simulation.start_node(node));
    simulation.verify_convergence();
    assert!(simulation.nodes[1].failed_shards.is_empty());
    assert_eq!(simulation.controller.list_stores(0).len(), 5);
}

#[test]
fn replica_that_cannot_read_its_committed_entries_is_replaced() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2]]);
    simulation.nodes.iter_mut().for_each(|node| node.config.storage.cache_bytes = 0);
    simulation.run_for(3_000);
    (0..3).for_each(|node| simulation.kill_node(node));
    (0..3).for_each(|node| simulation.start_node(node));
    let disk = &simulation.nodes[0].disk;
    list_files(disk, ".log").iter().for_each(|name| disk.make_unreadable(name));

    simulation.run_until(30_000, |this| this.nodes[0].failed_shards.contains(&0));

    simulation.run_until(5_000, |this| this.find_leader(0).is_some_and(|leader| leader != 0));
}
