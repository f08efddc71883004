//! What a catch-up costs, and how a leader treats a follower that lags. Times are simulated.

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::health::EvictionCause;
use tuplelog_replication::HostConfig;

use crate::machine::{MEMORY_ESTIMATOR, QUEUE_LENGTH, build_payload};
use crate::simulation::Simulation;

/// Returns four nodes. Nodes 0, 1 and 2 hold one shard, and 0 leads.
fn start_shard(configure: impl Fn(&mut HostConfig)) -> Simulation {
    let mut simulation = Simulation::new(1, 4, &[&[0, 1, 2]]);
    for index in 0..4 {
        simulation.kill_node(index);
        configure(&mut simulation.nodes[index].config);
        simulation.start_node(index);
    }
    simulation.run_for(5_000);
    assert_eq!(simulation.find_leader(0), Some(0));
    simulation
}

/// The shard has 1 MB of payloads, and replaces 40 kB of them each second.
fn start_large_shard() -> Simulation {
    QUEUE_LENGTH.set(5_000);
    let mut simulation = start_shard(|config| config.storage.segment_bytes = 16 << 10);
    simulation.run_for(50_000);
    simulation
}

fn count_current_voters(simulation: &Simulation, leader: usize) -> usize {
    let statuses = simulation.nodes[leader].host.as_ref().unwrap().get_replica_statuses();
    statuses[0].leadership.as_ref().map_or(0, |status| status.current_voters.len())
}

fn measure_peak_disk_bytes(simulation: &mut Simulation, duration_ms: u64) -> u64 {
    let measure_bytes = |_| {
        simulation.run_for(100);
        simulation.get_host(0).get_disk_usage().used_bytes
    };
    (0..duration_ms / 100).map(measure_bytes).max().unwrap()
}

#[test]
fn slow_repair_grows_the_disk_of_its_leader_by_at_most_a_tenth() {
    let run_shard = |nodes: &[usize]| {
        let mut simulation = start_large_shard();
        simulation.kill_node(2);
        simulation.nodes.iter_mut().for_each(|node| node.read_delay_ms = 100);
        simulation.move_shard(0, nodes);
        (measure_peak_disk_bytes(&mut simulation, 40_000), simulation)
    };
    let (usual_bytes, _) = run_shard(&[0, 1, 2]);
    let (peak_bytes, mut simulation) = run_shard(&[0, 1, 3]);
    assert!(peak_bytes <= usual_bytes / 10 * 11, "{peak_bytes} against {usual_bytes} bytes");
    assert!(simulation.controller.is_converged());
    simulation.verify_convergence();
}

#[test]
fn new_replica_reads_from_every_current_voter() {
    let mut simulation = start_large_shard();
    simulation.move_shard(0, &[0, 1, 2, 3]);
    simulation.verify_convergence();
    let total_bytes = simulation.sum_bulk_bytes();
    for node in &simulation.nodes[..3] {
        assert!(node.sent_bulk_bytes > total_bytes / 5, "{} bytes", node.sent_bulk_bytes);
    }
}

#[test]
fn new_replica_avoids_a_source_that_only_the_leader_reaches() {
    let mut simulation = start_large_shard();
    simulation.move_shard(0, &[0, 1, 2, 3]);
    simulation.run_until(5_000, |this| this.nodes[1].sent_bulk_bytes > 0);
    simulation.network.blocked_links.insert((1, 3));
    simulation.run_until(15_000, |this| this.controller.is_converged());
    simulation.verify_convergence();
}

#[test]
fn returning_follower_copies_at_most_one_and_a_half_times_what_it_missed() {
    for absence_ms in [10_000, 60_000] {
        let mut simulation = start_large_shard();
        let first_missed_index = simulation.histories[0].len();
        simulation.kill_node(2);
        simulation.run_for(absence_ms);
        simulation.start_node(2);
        simulation.run_until(30_000, |this| count_current_voters(this, 0) == 3);
        let missed_ids = simulation.histories[0][first_missed_index..].iter();
        let missed_bytes: u64 = missed_ids.map(|id| build_payload(*id).len() as u64).sum();
        let copied_bytes = simulation.sum_bulk_bytes();
        assert!(
            (1..=missed_bytes * 3 / 2).contains(&copied_bytes),
            "copied {copied_bytes} bytes, and missed {missed_bytes}"
        );
        simulation.verify_convergence();
    }
}

#[test]
fn copy_continues_where_it_was_when_its_leader_dies() {
    let mut simulation = start_large_shard();
    simulation.load_percent = 0;
    simulation.move_shard(0, &[0, 1, 2, 3]);
    simulation.run_until(5_000, |this| this.sum_bulk_bytes() > 800_000);
    simulation.kill_node(0);
    simulation.run_until(30_000, |this| this.get_state(3, 0).is_some());
    assert!(simulation.sum_bulk_bytes() < 1_500_000, "{}", simulation.sum_bulk_bytes());
}

#[test]
fn follower_that_drops_entries_as_full_still_frees_what_they_release() {
    let mut simulation = start_large_shard();
    let used_bytes = simulation.get_host(2).get_disk_usage().used_bytes;
    simulation.get_host(2).set_quota_bytes(Some(used_bytes / 2));
    simulation.get_host(2).set_eviction(Some(EvictionCause::Full));
    simulation.run_for(150_000);
    assert!(simulation.get_host(2).get_local_pressure() < Pressure::Depleted);
}

#[test]
fn follower_that_drops_entries_for_lack_of_memory_installs_only_a_smaller_state() {
    // A backlog grows for 10,000 commands, and is then consumed.
    MEMORY_ESTIMATOR.set(|count| if count < 10_000 { count } else { 0 });
    let mut simulation = start_shard(|_| {});
    simulation.kill_node(2);
    simulation.nodes[2].config.state_memory_limit_bytes = 2_000;
    simulation.start_node(2);
    simulation.get_host(2).set_eviction(Some(EvictionCause::Full));
    simulation.run_until(100_000, |this| this.histories[0].len() > 9_900);
    assert_eq!(simulation.get_host(2).get_local_pressure(), Pressure::Full);

    simulation.run_for(30_000);

    assert_eq!(simulation.get_host(2).get_local_pressure(), Pressure::Normal);
    simulation.verify_convergence();
}

#[test]
fn stopping_server_waits_only_for_a_leadership_that_another_can_take() {
    let mut simulation = start_shard(|_| {});
    for remaining_count in (0..3).rev() {
        let leader = simulation.find_leader(0).unwrap();
        simulation.run_for(1_000);
        assert_eq!(simulation.get_host(leader).has_transferable_leadership(), remaining_count > 0);

        simulation.get_host(leader).set_eviction(Some(EvictionCause::Unreachable));
        simulation.run_for(300);

        assert!(!simulation.get_host(leader).has_transferable_leadership());
        assert_eq!(simulation.find_leader(0).unwrap() != leader, remaining_count > 0);
    }
}

#[test]
fn restarted_follower_is_not_current_and_gets_no_leadership_while_it_replays() {
    let mut simulation = start_shard(|config| {
        config.storage = Default::default();
        config.entry_target_bytes = 256 << 10;
    });
    simulation.kill_node(0);
    simulation.run_until(5_000, |this| this.find_leader(0).is_some());
    simulation.nodes[0].read_delay_ms = 20_000;
    simulation.start_node(0);
    let leader = simulation.find_leader(0).unwrap();
    for _ in 0..75 {
        let length = simulation.histories[0].len();
        simulation.run_for(200);
        assert!(simulation.histories[0].len() > length, "commits paused");
        assert_eq!(count_current_voters(&simulation, leader), 2);
    }
    simulation.nodes[0].read_delay_ms = 0;
    simulation.run_until(30_000, |this| this.find_leader(0) == Some(0));
}

/// Offers 400 bytes per millisecond. The disk of node 2 writes 100.
fn start_bulk_writes() -> Simulation {
    let mut simulation = start_shard(|config| {
        (config.waits_for_followers, config.uncommitted_limit_bytes) = (true, 16 << 10);
    });
    simulation.nodes[2].write_bytes_per_ms = 100;
    simulation.load_percent = 100;
    simulation
}

fn count_commits(simulation: &mut Simulation, duration_ms: u64) -> usize {
    let length = simulation.histories[0].len();
    simulation.run_for(duration_ms);
    simulation.histories[0].len() - length
}

#[test]
fn bulk_writes_go_as_fast_as_the_slowest_healthy_follower() {
    let mut simulation = start_bulk_writes();
    for _ in 0..20 {
        let commit_count = count_commits(&mut simulation, 1_000);
        assert!((250..600).contains(&commit_count), "{commit_count} commits");
        assert_eq!(count_current_voters(&simulation, 0), 3);
    }
    assert_eq!(simulation.sum_bulk_bytes(), 0);
    simulation.verify_convergence();
}

#[test]
fn bulk_writes_wait_for_no_follower_that_is_evicted_or_stalled() {
    let faults: [fn(&mut Simulation); 2] = [
        |simulation| simulation.get_host(2).set_eviction(Some(EvictionCause::Slow)),
        |simulation| simulation.nodes[2].is_disk_stalled = true,
    ];
    for inject_fault in faults {
        let mut simulation = start_bulk_writes();
        simulation.run_for(2_000);
        inject_fault(&mut simulation);
        simulation.run_for(1_000);
        assert!(count_commits(&mut simulation, 1_000) > 1_500);
    }
}

#[test]
fn follower_that_is_briefly_further_behind_than_the_tail_of_the_log_copies_nothing() {
    let mut simulation = start_shard(|_| {});
    simulation.load_percent = 100;
    for is_disk_stalled in [true, false].repeat(10) {
        simulation.nodes[2].is_disk_stalled = is_disk_stalled;
        simulation.network.loss_percent = 1;
        simulation.run_for(if is_disk_stalled { 400 } else { 1_000 });
    }
    assert_eq!(simulation.sum_bulk_bytes(), 0);
}

#[test]
fn copy_keeps_its_payloads_while_the_leader_serializes_for_over_a_minute() {
    let [fast_bytes, slow_bytes] = [0, 70_000].map(|delay_ms| {
        let mut simulation = start_large_shard();
        simulation.load_percent = 0;
        simulation.run_for(5_000);
        simulation.nodes[0].background_delay_ms = delay_ms;
        simulation.move_shard(0, &[0, 1, 3]);
        simulation.run_until(100_000, |this| this.controller.is_converged());
        // The leader also sends the lists of payloads.
        simulation.sum_bulk_bytes() - simulation.nodes[0].sent_bulk_bytes
    });
    assert!(slow_bytes <= fast_bytes / 10 * 11, "{slow_bytes} against {fast_bytes} bytes");
}
