//! Agents restart, adopt and take over workers.

use std::collections::BTreeSet;
use std::time::Duration;

use tuplelog_local::{LocalOptions, Signal};
use tuplelog_protocol::cluster::ClusterSettings;

use crate::support::{Background, TestCluster, expect_exit, wait_until};

#[test]
fn killed_worker_recovers_and_the_other_is_not_restarted() {
    let cluster = TestCluster::start(1);
    let job = cluster.spawn_job("-n 2 --json");
    assert_eq!((cluster.add_term(0, 3), cluster.add_term(1, 5)), (3, 5));
    let survivor = cluster.find_worker("worker-1");

    cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);

    assert_eq!(cluster.add_term(0, 4), 7);
    assert!(survivor.handle.is_running());
    cluster.finish_workers(2);
    let (report, output) = job.expect_exit(0);
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert_eq!((&report["state"], &report["restart_count"]), (&"finished".into(), &1.into()));
    assert!(output.contains("[worker-0] total 7\n") && output.contains("[worker-1] total 5\n"));
    assert_eq!(cluster.get_json("job logs test worker-0").as_array().unwrap().len(), 2);
}

#[test]
fn restarted_agent_adopts_live_workers_and_restarts_dead_ones() {
    let mut cluster = TestCluster::start(1);
    let job = cluster.spawn_job("-n 2");
    assert_eq!((cluster.add_term(0, 1), cluster.add_term(1, 1)), (1, 1));
    let adopted = cluster.find_worker("worker-0");

    cluster.0.kill_node("agent-0").unwrap();
    assert_eq!(cluster.add_term(0, 1), 2);
    cluster.find_worker("worker-1").handle.send_signal(Signal::KILL);
    cluster.0.start_stopped_nodes().unwrap();

    assert_eq!(cluster.add_term(1, 1), 2);
    assert!(adopted.handle.is_running());
    assert_eq!(cluster.get_json("process inspect worker-0")["incarnation"], 1);
    adopted.handle.send_signal(Signal::KILL);
    assert_eq!(cluster.add_term(0, 1), 3);
    cluster.finish_workers(2);
    job.expect_exit(0);
}

#[test]
fn worker_of_a_dead_machine_moves_to_a_spare_slot() {
    let settings = ClusterSettings { lease: Duration::from_secs(4), ..ClusterSettings::new(3) };
    let cluster = TestCluster::start_with(LocalOptions {
        agent_count: 2,
        slot_count: 1,
        settings: Some(settings),
        ..LocalOptions::default()
    });
    let job = cluster.spawn_job("-n 2");
    assert_eq!((cluster.add_term(0, 1), cluster.add_term(1, 2)), (1, 2));
    let survivors = cluster.0.list_workers("agent-1").unwrap();

    assert_eq!(cluster.0.kill_rack("rack-0").unwrap().len(), 1);

    assert_eq!((cluster.add_term(0, 1), cluster.add_term(1, 2)), (2, 4));
    assert_eq!(cluster.0.list_workers("agent-1").unwrap().len(), 2);
    assert!(survivors[0].handle.is_running());
    cluster.finish_workers(2);
    job.expect_exit(0);
}

#[test]
fn job_continues_after_the_whole_cluster_is_stopped_and_started() {
    let mut cluster = TestCluster::start(1);
    let job = cluster.spawn_job("");
    assert_eq!(cluster.add_term(0, 8), 8);
    let worker = cluster.find_worker("worker-0");

    cluster.0.stop().unwrap();
    assert!(!worker.handle.is_running());
    cluster.0.start_stopped_nodes().unwrap();

    assert_eq!(cluster.add_term(0, 1), 9);
    cluster.finish_workers(1);
    job.expect_exit(0);
}

#[test]
fn worker_that_exits_with_code_0_when_its_agent_stops_is_not_finished() {
    let mut cluster = TestCluster::start(1);
    let script = "trap 'exit 0' TERM; echo started; sleep 600 & wait";
    let mut job =
        Background::spawn(cluster.build_command("run --stream-count 0 -- sh -c").arg(script));
    assert_eq!(job.read_line(), "[worker-0] started\n");

    cluster.0.stop_node("agent-0").unwrap();
    cluster.0.start_stopped_nodes().unwrap();

    assert_eq!(job.read_line(), "[worker-0] started\n");
}

#[test]
fn agent_that_is_killed_while_it_starts_workers_leaves_none_unrecorded() {
    let mut cluster = TestCluster::start(1);
    let pid_path = cluster.0.directory().join("pids");
    let mut command = cluster.build_command("run --stream-count 0 --detach -n 100 -- sh -c");
    command.arg("echo $$ >> $0; exec sleep 600").arg(&pid_path);
    expect_exit(command.output().unwrap(), 0);
    let read_pids = || -> BTreeSet<u32> {
        let text = std::fs::read_to_string(&pid_path).unwrap_or_default();
        text.lines().filter_map(|line| line.parse().ok()).collect()
    };

    wait_until("a worker runs", || read_pids().first().copied());
    cluster.0.kill_node("agent-0").unwrap();
    cluster.0.start_stopped_nodes().unwrap();

    wait_until("the started workers are exactly the recorded ones", || {
        let workers = cluster.0.list_workers("agent-0").unwrap();
        let recorded: BTreeSet<u32> = workers.iter().map(|worker| worker.handle.pid()).collect();
        (recorded.len() == 100 && recorded == read_pids()).then_some(())
    });
}

#[test]
fn one_agent_runs_hundreds_of_workers_and_kills_them_on_cancel() {
    let cluster = TestCluster::start(1);
    cluster.get_json("run --space test --detach -n 300 -- sleep 600");
    let count_workers = || cluster.0.list_workers("agent-0").unwrap().len();
    wait_until("all workers run", || (count_workers() == 300).then_some(()));

    assert_eq!(cluster.get_json("job cancel test")["state"], "cancelled");

    wait_until("all workers are gone", || (count_workers() == 0).then_some(()));
    cluster.expect_exit("job attach test", 1);
}
