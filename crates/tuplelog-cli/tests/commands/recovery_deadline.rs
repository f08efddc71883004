//! `status` says beforehand whether the loss of each rack would meet the recovery deadline.

use std::time::Duration;

use serde_json::Value;
use tuplelog_local::LocalOptions;
use tuplelog_protocol::cluster::ClusterSettings;

use crate::support::{Background, TestCluster, get_worker_arguments, wait_until};

/// Starts three racks, each with a server and an agent.
fn start_racks(slot_count: u32, spare_slot_count: u32, lease: Duration) -> TestCluster {
    TestCluster::start_with(LocalOptions {
        agent_count: 3,
        rack_count: Some(3),
        slot_count,
        spare_slot_count,
        settings: Some(ClusterSettings { lease, ..ClusterSettings::new(3) }),
        ..Default::default()
    })
}

fn wait_for_deadline_status(cluster: &TestCluster, meets_deadline: bool) -> Value {
    wait_until("status gives the expected result", || {
        Some(cluster.get_json("status"))
            .filter(|process| process["meets_recovery_deadline"] == meets_deadline)
    })
}

#[test]
fn rack_with_more_processes_than_the_others_have_free_slots_misses_the_deadline() {
    let cluster = start_racks(3, 1, Duration::from_secs(10));
    for (process_count, meets_deadline) in [(6, true), (9, false)] {
        let job = cluster.spawn_job(&format!("-n {process_count}"));
        (0..process_count).for_each(|rank| assert_eq!(cluster.add_term(rank, 1), 1));

        let status = wait_for_deadline_status(&cluster, meets_deadline);

        let reason = "it has 3 processes, and the other racks have 2 free slots";
        assert_eq!(status["warnings"].to_string().contains(reason), !meets_deadline, "{status}");
        assert_eq!(status["racks"][2]["meets_recovery_deadline"], meets_deadline, "{status}");
        cluster.finish_workers(process_count);
        job.expect_exit(0);
        cluster.get_json("space delete test");
    }
}

#[test]
fn program_that_starts_too_slowly_misses_the_deadline() {
    // This lease leaves 5 s of the deadline.
    check_slow_start_misses_the_deadline(Duration::from_secs(52));
}

#[test]
fn program_that_starts_too_slowly_for_a_second_crash_misses_the_deadline() {
    // Two of these leases leave 9 s of the deadline.
    check_slow_start_misses_the_deadline(Duration::from_secs(24));
}

fn check_slow_start_misses_the_deadline(lease: Duration) {
    let cluster = start_racks(1, 1, lease);
    let mut command = cluster.build_command("run --space test -n 1 -- sh -c");
    let job = Background::spawn(
        command.arg("sleep 6; exec \"$0\" \"$@\"").args(&get_worker_arguments()[1..]),
    );
    assert_eq!(cluster.add_term(0, 1), 1);

    let status = wait_for_deadline_status(&cluster, false);

    let racks = status["racks"].as_array().unwrap().iter();
    let failing: Vec<_> = racks.filter(|rack| rack["meets_recovery_deadline"] == false).collect();
    assert!(failing.len() == 1 && failing[0]["process_count"] == 1, "{status}");
    assert!(status["slow_recoveries"][0]["start_seconds"].as_u64() > Some(6), "{status}");
    assert!(status["warnings"].to_string().contains("s to start the program"), "{status}");
    cluster.finish_workers(1);
    job.expect_exit(0);
}

#[test]
fn rack_with_the_majority_of_a_shard_misses_the_deadline() {
    let cluster =
        TestCluster::start_with(LocalOptions { rack_count: Some(1), ..Default::default() });
    let status = wait_for_deadline_status(&cluster, false);
    assert!(status["racks"][0]["reasons"].to_string().contains("no majority"), "{status}");
}
