//! One behaviour per test. Times are simulated.

use tuplelog_protocol::admission::Priority;
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::ShardId;
use tuplelog_replication::StoreFailure;
use tuplelog_storage::fs::MemoryFileSystem;

use crate::machine::{Command, build_payload};
use crate::simulation::{Simulation, Token};

const SHARD: ShardId = ShardId::tuple(0);

/// Returns a cluster in which nodes 0, 1 and 2 hold one shard with some history, and 0 leads.
fn start_shard(node_count: usize) -> Simulation {
    let mut simulation = Simulation::new(1, node_count, &[&[0, 1, 2]]);
    simulation.run_for(3_000);
    assert_eq!(simulation.find_leader(0), Some(0));
    simulation
}

/// Stops every node after node 1 has acknowledged entries that node 2 lacks, and gives node 1 a
/// copy of its disk and its rollback marker from before those entries.
fn roll_back_voter() -> Simulation {
    let mut simulation = start_shard(3);
    let copy: MemoryFileSystem = simulation.nodes[1].disk.deep_copy();
    simulation.kill_node(2);
    simulation.run_for(3_000);
    simulation.kill_node(0);
    simulation.kill_node(1);
    simulation.nodes[1].disk = copy;
    simulation
}

#[test]
fn preferred_leader_of_new_shard_serves_before_any_election_timeout() {
    let mut simulation = Simulation::new(1, 3, &[&[0, 1, 2], &[1, 2, 0], &[2]]);
    simulation.run_for(500);
    assert_eq!([0, 1, 2].map(|shard| simulation.find_leader(shard)), [0, 1, 2].map(Some));
    simulation.verify_convergence();
}

#[test]
fn sole_voter_grows_to_five_under_load() {
    let mut simulation = Simulation::new(1, 5, &[&[0]]);
    simulation.load_percent = 50;
    simulation.run_for(1_000);
    simulation.move_shard(0, &[0, 1, 2, 3, 4]);
    simulation.run_until(5_000, |this| this.controller.is_converged());
    simulation.verify_convergence();
}

#[test]
fn shard_moves_to_other_stores_and_back() {
    let mut simulation = start_shard(6);
    for nodes in [[3, 4, 5], [0, 1, 2]] {
        simulation.move_shard(0, &nodes);
        simulation.verify_convergence();
        simulation.run_until(10_000, |this| this.find_leader(0) == Some(nodes[0]));
    }
}

#[test]
fn older_map_does_not_recreate_deleted_replica() {
    let mut simulation = start_shard(4);
    let old_placements = simulation.controller.placements.clone();
    simulation.move_shard(0, &[0, 1, 3]);
    simulation.verify_convergence();
    simulation.cut_power(2);
    simulation.start_node(2);
    simulation.get_host(2).handle_cluster_map(&old_placements, &[]);
    simulation.get_host(3).handle_cluster_map(&old_placements, &[]);
    assert_eq!(simulation.get_host(2).get_replica_statuses(), []);
    assert_eq!(simulation.get_host(3).get_replica_statuses().len(), 1);
}

#[test]
fn converged_membership_survives_power_loss_after_former_voters_are_deleted() {
    let mut simulation = start_shard(3);
    simulation.load_percent = 0;
    simulation.run_for(2_000);
    simulation.move_shard(0, &[0]);
    while (simulation.get_host(0).get_replica_statuses()[0].leadership.as_ref())
        .is_none_or(|leadership| leadership.converged_version.0 < 2)
    {
        simulation.run_for(1);
    }
    simulation.cut_power(0);
    (1..3).for_each(|index| simulation.kill_node(index));
    simulation.controller.lost_stores = simulation.list_stores(&[1, 2]);
    simulation.start_node(0);
    simulation.verify_convergence();
}

#[test]
fn vote_counts_only_once_it_is_synced() {
    let mut simulation = start_shard(3);
    simulation.load_percent = 0;
    simulation.run_for(2_000);
    simulation.kill_node(0);
    simulation.nodes[1].is_disk_stalled = true;
    for _ in 0..5_000 {
        simulation.run_for(1);
        for index in 1..3 {
            let store = simulation.nodes[index].store;
            assert_ne!(simulation.get_host(index).get_route(SHARD).unwrap().leader, Some(store));
        }
    }
    simulation.nodes[1].is_disk_stalled = false;
    simulation.verify_convergence();
}

#[test]
fn majority_restarts_within_one_boot_without_cluster_map() {
    let mut simulation = start_shard(3);
    (0..3).for_each(|index| simulation.kill_node(index));
    simulation.delivers_maps = false;
    (1..3).for_each(|index| simulation.start_node(index));
    simulation.verify_convergence();
}

#[test]
fn isolated_leader_neither_commits_nor_confirms() {
    let mut simulation = start_shard(3);
    simulation.kill_node(1);
    simulation.kill_node(2);
    simulation.run_for(50);
    let progress = (simulation.histories[0].len(), simulation.confirmation_count);
    simulation.run_for(2_000);
    assert_eq!((simulation.histories[0].len(), simulation.confirmation_count), progress);
    assert_eq!(simulation.find_leader(0), None);
}

#[test]
fn leader_without_quorum_is_saturated_until_it_steps_down() {
    let mut simulation = start_shard(3);
    simulation.network.isolate_node(0, 3);
    while !simulation.get_host(0).is_saturated() {
        simulation.get_host(0).propose(SHARD, &Command::put(1), Token::Put { command_id: 1 });
    }
    simulation.run_until(2_000, |this| this.nodes[0].led_shards.is_empty());
    assert!(!simulation.get_host(0).is_saturated());
}

#[test]
fn leader_with_stalled_disk_transfers_leadership_and_catches_up_later() {
    let mut simulation = start_shard(3);
    simulation.nodes[0].is_disk_stalled = true;
    simulation.run_until(3_000, |this| this.find_leader(0).is_some_and(|leader| leader != 0));
    simulation.nodes[0].is_disk_stalled = false;
    simulation.verify_convergence();
}

#[test]
fn preferred_leader_does_not_lead_while_it_is_evicted_for_its_slow_disk() {
    let mut simulation = start_shard(3);
    simulation.nodes[0].write_delay_ms = 200;
    simulation.get_host(0).set_eviction(Some(EvictionCause::SlowDisk));
    simulation.run_until(5_000, |this| this.find_leader(0).is_some_and(|leader| leader != 0));
    // The disk then keeps up, and is idle at times.
    for _ in 0..30 {
        simulation.load_percent = 100;
        simulation.run_for(1);
        simulation.load_percent = 0;
        simulation.run_for(1_000);
        assert!(simulation.find_leader(0).is_some_and(|leader| leader != 0));
    }
    (simulation.nodes[0].write_delay_ms, simulation.load_percent) = (0, 10);
    simulation.get_host(0).set_eviction(None);
    simulation.run_until(5_000, |this| this.find_leader(0) == Some(0));
    simulation.verify_convergence();
}

#[test]
fn election_completes_when_every_sync_exceeds_the_election_timeout() {
    for sync_ms in [1_100, 4_000] {
        let mut simulation = start_shard(3);
        (simulation.min_disk_delay_ms, simulation.max_disk_delay_ms) = (sync_ms, sync_ms);
        simulation.load_percent = 1;
        simulation.kill_node(0);
        simulation.run_until(30 * sync_ms, |this| this.find_leader(0).is_some());
        println!("syncs of {sync_ms} ms: a leader after {} ms", simulation.time_ms - 3_000);
        let length = simulation.histories[0].len();
        simulation.run_until(10 * sync_ms, |this| this.histories[0].len() > length);
    }
}

#[test]
fn leader_stays_while_all_disks_are_equally_slow() {
    let mut simulation = start_shard(3);
    (simulation.min_disk_delay_ms, simulation.max_disk_delay_ms) = (1_100, 1_150);
    simulation.load_percent = 1;
    for _ in 0..120 {
        simulation.run_for(500);
        assert_eq!(simulation.find_leader(0), Some(0));
    }
}

#[test]
fn evicted_replica_leads_only_if_every_voter_is_evicted() {
    let mut simulation = start_shard(3);
    (0..3).for_each(|index| simulation.get_host(index).set_eviction(Some(EvictionCause::Slow)));
    simulation.run_for(2_000);
    let route = simulation.get_host(0).get_route(SHARD).unwrap();
    simulation.run_for(10_000);
    assert!(route.leader.is_some());
    assert_eq!(simulation.get_host(0).get_route(SHARD), Some(route));
    simulation.get_host(2).set_eviction(None);
    for _ in 0..10 {
        simulation.run_for(1_000);
        assert_eq!(simulation.find_leader(0), Some(2));
    }
}

#[test]
fn follower_with_stalled_disk_bounds_its_unwritten_entries() {
    let mut simulation = start_shard(3);
    simulation.kill_node(2);
    simulation.nodes[2].config.uncommitted_limit_bytes = 10_000;
    simulation.start_node(2);
    // After a gap the follower would accept nothing, because its rejection waits for the disk too.
    simulation.network.has_constant_delay = true;
    simulation.verify_convergence();
    simulation.nodes[2].is_disk_stalled = true;
    simulation.run_for(10_000);
    assert!(simulation.get_host(2).is_saturated());
    // Without the follower's leader, what it accepted is all that it can write.
    simulation.network.isolate_node(2, 3);
    let written_bytes = simulation.get_host(2).get_disk_usage().written_bytes;
    simulation.nodes[2].is_disk_stalled = false;
    simulation.run_for(1_000);
    let accepted_bytes = simulation.get_host(2).get_disk_usage().written_bytes - written_bytes;
    assert!(accepted_bytes < 60_000, "{accepted_bytes}");
    simulation.network.blocked_links.clear();
    simulation.verify_convergence();
}

#[test]
fn dead_follower_pins_no_log_and_catches_up_through_lossy_network() {
    let mut simulation = start_shard(3);
    simulation.kill_node(2);
    simulation.load_percent = 30;
    simulation.run_for(30_000);
    let usage = simulation.get_host(0).get_disk_usage();
    assert!(usage.used_bytes < usage.written_bytes / 4, "{usage:?}");
    simulation.network.loss_percent = 10;
    simulation.network.disorder_percent = 5;
    simulation.start_node(2);
    let length = simulation.histories[0].len();
    simulation.run_until(60_000, |this| {
        this.get_state(2, 0).is_some_and(|state| state.history.len() >= length)
    });
    assert!(simulation.sum_bulk_bytes() > 0);
    simulation.verify_convergence();
}

#[test]
fn new_leader_sends_snapshot_to_follower_that_its_first_commit_needs() {
    let mut simulation = start_shard(3);
    simulation.kill_node(2);
    simulation.run_for(10_000);
    simulation.kill_node(0);
    simulation.start_node(2);
    simulation.verify_convergence();
    assert!(simulation.sum_bulk_bytes() > 0);
}

#[test]
fn corrupt_payload_is_repaired_from_peer() {
    let mut simulation = start_shard(3);
    simulation.verify_convergence();
    simulation.load_percent = 0;
    let (_, command_id) = *(simulation.get_state(1, 0).unwrap().payloads.iter())
        .find(|(_, command_id)| build_payload(*command_id).len() > 100)
        .unwrap();
    let (payload, disk) = (build_payload(command_id), &simulation.nodes[1].disk);
    for (name, _) in tuplelog_storage::FileSystem::list_files(disk).unwrap() {
        disk.edit_file(&name, |content| {
            while let Some(offset) = content.windows(payload.len()).position(|own| own == payload) {
                content[offset] ^= 1;
            }
        });
    }
    simulation.request_all_payloads();
    simulation.run_for(2_000);
    assert!(simulation.sum_bulk_bytes() > 0);
    simulation.verify_convergence();
}

#[test]
fn leader_reports_memory_pressure_of_follower() {
    let mut simulation = start_shard(3);
    assert!(!simulation.get_host(0).get_available(SHARD).is_full());
    simulation.kill_node(2);
    simulation.nodes[2].config.state_memory_limit_bytes = 10;
    simulation.start_node(2);
    simulation.run_for(1_000);
    assert!(simulation.get_host(0).get_available(SHARD).memory[Priority::Drain] < 0);
    assert_eq!(simulation.get_host(0).get_local_pressure(), Pressure::Normal);
}

#[test]
fn new_replica_is_not_copied_into_the_reserve_of_a_full_disk() {
    let mut simulation = start_shard(4);
    simulation.get_host(3).set_quota_bytes(Some(64 << 10));
    simulation.move_shard(0, &[0, 1, 3]);
    simulation.run_for(10_000);
    assert!(simulation.get_state(3, 0).is_none());
    assert!(simulation.get_host(3).get_disk_usage().used_bytes <= 64 << 10);
    simulation.get_host(3).set_quota_bytes(None);
    simulation.verify_convergence();
}

#[test]
fn idle_shard_writes_nothing() {
    let mut simulation = start_shard(3);
    simulation.load_percent = 0;
    simulation.run_for(10_000);
    let written_bytes = simulation.get_host(0).get_disk_usage().written_bytes;
    simulation.run_for(10_000);
    assert_eq!(simulation.get_host(0).get_disk_usage().written_bytes, written_bytes);
}

#[test]
fn restarted_peer_proves_disk_old_that_was_rolled_back_with_its_rollback_marker() {
    let mut simulation = roll_back_voter();
    (0..3).for_each(|index| simulation.start_node(index));
    simulation.run_for(100);
    assert!(matches!(simulation.nodes[1].failure, Some(StoreFailure::Stale { .. })));
    simulation.apply_recovery_action(1);
    simulation.verify_convergence();
}

#[test]
fn peers_remember_recent_marks_through_power_loss_of_whole_cluster() {
    let mut simulation = start_shard(3);
    simulation.load_percent = 50;
    for _attempt in 0..5 {
        let copy = simulation.nodes[1].disk.deep_copy();
        simulation.run_for(40);
        (0..3).for_each(|index| simulation.cut_power(index));
        simulation.nodes[1].disk = copy;
        (0..3).for_each(|index| simulation.start_node(index));
        simulation.run_for(100);
        simulation.apply_recovery_action(1);
        simulation.verify_convergence();
    }
}

#[test]
fn disk_without_rollback_marker_does_not_vote_until_every_peer_has_responded() {
    let mut simulation = roll_back_voter();
    simulation.nodes[1].disk.remove_rollback_marker();
    simulation.start_node(2);
    for _restart in 0..2 {
        simulation.kill_node(1);
        simulation.start_node(1);
        simulation.run_for(5_000);
        assert!(simulation.find_leader(0).is_none() && simulation.get_state(1, 0).is_none());
    }
    simulation.start_node(0);
    simulation.run_until(1_000, |this| this.nodes[1].failed_shards.contains(&0));
    simulation.verify_convergence();
}

#[test]
fn bootstrap_replica_without_rollback_marker_waits_for_voters_that_only_its_log_names() {
    let mut simulation = Simulation::new(1, 3, &[&[0]]);
    simulation.load_percent = 0;
    simulation.run_for(1_000);
    simulation.move_shard(0, &[0, 1, 2]);
    simulation.run_until(5_000, |this| this.controller.is_converged());
    (0..3).for_each(|node| simulation.kill_node(node));
    simulation.nodes[0].disk.remove_rollback_marker();
    simulation.start_node(0);
    simulation.start_node(2);
    simulation.run_for(5_000);
    assert_eq!(simulation.find_leader(0), None);
    simulation.start_node(1);
    simulation.verify_convergence();
}

#[test]
fn disk_without_rollback_marker_votes_only_for_log_as_long_as_every_peer_has() {
    let mut simulation = start_shard(3);
    simulation.kill_node(2);
    simulation.run_for(1_000);
    // Node 0 alone gets more entries. They could be ones that node 1 acknowledged and forgot.
    simulation.kill_node(1);
    simulation.run_for(2_000);
    simulation.nodes[1].disk.remove_rollback_marker();
    simulation.start_node(1);
    simulation.network.blocked_links.extend([(0, 2), (2, 0)]);
    simulation.start_node(2);
    simulation.run_until(2_000, |this| this.get_state(1, 0).is_some());
    simulation.kill_node(0);
    simulation.run_for(5_000);
    assert!(simulation.get_state(1, 0).is_some(), "node 1 has heard from both peers");
    assert_eq!(simulation.find_leader(0), None);
    simulation.controller.lost_stores = simulation.list_stores(&[0]);
    simulation.verify_convergence();
}

#[test]
fn disk_without_rollback_marker_replaces_dead_voter_that_it_cannot_ask() {
    let mut simulation = start_shard(4);
    simulation.kill_node(2);
    simulation.kill_node(3);
    simulation.move_shard(0, &[0, 1, 3]);
    simulation.run_for(1_000);
    simulation.nodes[3].disk.remove_rollback_marker();
    simulation.delivers_maps = false;
    simulation.start_node(3);
    let placements = simulation.controller.placements.clone();
    simulation.get_host(3).handle_cluster_map(&placements, &[]);
    simulation.delivers_maps = true;
    simulation.verify_convergence();
}

#[test]
fn voter_is_not_reported_as_current_until_its_disk_is_trusted() {
    let count_current_voters = |simulation: &mut Simulation| {
        simulation.run_for(3_000);
        let status = simulation.get_host(0).get_replica_statuses().remove(0);
        status.leadership.unwrap().current_voters.len()
    };
    let mut simulation = start_shard(3);
    simulation.kill_node(1);
    simulation.nodes[1].disk.remove_rollback_marker();
    simulation.delivers_maps = false;
    simulation.start_node(1);
    assert_eq!(count_current_voters(&mut simulation), 2);
    assert!(simulation.get_state(1, 0).is_some());
    simulation.delivers_maps = true;
    assert_eq!(count_current_voters(&mut simulation), 3);
}

#[test]
fn voter_that_is_reported_as_current_is_still_trusted_after_restart() {
    for seed in 0..8 {
        let mut simulation = Simulation::new(seed, 3, &[&[0, 1, 2]]);
        simulation.run_for(3_000);
        simulation.kill_node(1);
        simulation.nodes[1].disk.remove_rollback_marker();
        simulation.run_for(1_000);
        simulation.start_node(1);
        simulation.run_until(5_000, |this| {
            let status = this.nodes[0].host.as_ref().unwrap().get_replica_statuses().remove(0);
            status.leadership.unwrap().current_voters.len() == 3
        });
        simulation.kill_node(1);
        simulation.kill_node(2);
        simulation.start_node(1);
        simulation.run_for(2_000);
        simulation.verify_convergence();
    }
}

#[test]
fn copy_from_time_as_sole_voter_is_found_old_before_it_leads() {
    let mut simulation = Simulation::new(1, 3, &[&[0]]);
    simulation.run_for(1_000);
    let copy = simulation.nodes[0].disk.deep_copy();
    simulation.move_shard(0, &[1, 2, 0]);
    simulation.run_until(10_000, |this| this.find_leader(0) == Some(1));
    simulation.kill_node(0);
    simulation.nodes[0].disk = copy;
    simulation.nodes[0].disk.remove_rollback_marker();
    simulation.delivers_maps = false;
    simulation.network.isolate_node(0, 3);
    simulation.start_node(0);
    simulation.run_for(300);
    simulation.network.blocked_links.clear();
    simulation.run_until(2_000, |this| {
        assert!(this.nodes[0].led_shards.is_empty());
        this.nodes[0].failed_shards.contains(&0)
    });
}

#[test]
fn old_copy_of_sole_voter_that_has_since_left_the_group_never_leads() {
    let mut simulation = Simulation::new(1, 4, &[&[0]]);
    simulation.run_for(1_000);
    let copy = simulation.nodes[0].disk.deep_copy();
    simulation.move_shard(0, &[1, 2, 3]);
    simulation.verify_convergence();
    simulation.run_for(15_000);
    simulation.kill_node(0);
    simulation.nodes[0].disk = copy;
    simulation.nodes[0].disk.remove_rollback_marker();
    simulation.delivers_maps = false;
    simulation.start_node(0);
    simulation.run_for(5_000);
    assert!(simulation.get_state(0, 0).is_none());
    simulation.delivers_maps = true;
    simulation.verify_convergence();
}

#[test]
fn old_copy_whose_peers_have_all_been_replaced_waits_for_cluster_map() {
    let mut simulation = start_shard(5);
    let copy = simulation.nodes[0].disk.deep_copy();
    simulation.move_shard(0, &[0, 3, 4]);
    simulation.verify_convergence();
    simulation.network.blocked_links.extend([(0, 3), (3, 0), (0, 4), (4, 0)]);
    simulation.kill_node(0);
    simulation.nodes[0].disk = copy;
    simulation.nodes[0].disk.remove_rollback_marker();
    simulation.delivers_maps = false;
    simulation.start_node(0);
    simulation.run_for(5_000);
    assert!(simulation.get_state(0, 0).is_none());
    simulation.network.blocked_links.clear();
    simulation.run_until(2_000, |this| this.nodes[0].failed_shards.contains(&0));
}

#[test]
fn unreplicated_shard_recovers_after_move_to_other_machine() {
    let mut simulation = Simulation::new(1, 1, &[&[0]]);
    simulation.run_for(1_000);
    simulation.cut_power(0);
    simulation.nodes[0].disk.remove_rollback_marker();
    simulation.nodes[0].config.replica_count = 1;
    simulation.delivers_maps = false;
    simulation.start_node(0);
    simulation.verify_convergence();
}

#[test]
fn cluster_that_moved_to_other_machines_recovers_and_then_needs_only_majority() {
    let mut simulation = start_shard(3);
    for index in 0..3 {
        simulation.cut_power(index);
        simulation.nodes[index].disk.remove_rollback_marker();
        simulation.start_node(index);
    }
    simulation.verify_convergence();
    simulation.run_for(2_000);
    (0..3).for_each(|index| simulation.kill_node(index));
    (0..2).for_each(|index| simulation.start_node(index));
    simulation.verify_convergence();
}

#[test]
fn silent_leader_is_replaced_within_the_turns_of_its_followers() {
    for seed in 0..20 {
        let mut simulation = Simulation::new(seed, 3, &[&[0, 1, 2]]);
        simulation.run_for(3_000);
        simulation.cut_power(0);
        simulation.run_until(850, |this| this.find_leader(0).is_some());
    }
}

#[test]
fn only_replica_moves_off_a_server_that_is_evicted_as_full() {
    let mut simulation = Simulation::new(1, 2, &[&[0]]);
    simulation.run_for(3_000);
    simulation.load_percent = 0;
    simulation.get_host(0).set_quota_bytes(Some(1));
    simulation.get_host(0).set_eviction(Some(EvictionCause::Full));
    simulation.move_shard(0, &[1]);
    simulation.run_until(30_000, |this| this.controller.is_converged());
    assert_eq!(simulation.find_leader(0), Some(1));
}
