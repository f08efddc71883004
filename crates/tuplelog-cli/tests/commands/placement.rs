//! A broken machine is quarantined and never fails a job; an operator drains and activates agents.

use std::os::unix::fs::symlink;

use serde_json::Value;

use crate::support::{Background, TestCluster, build_command, get_worker_arguments, wait_until};

/// Starts an agent whose workers find its name in `MACHINE`, and programs in the directory `bin`
/// of its data directory.
fn start_agent(cluster: &TestCluster, name: &str) -> Background {
    let data_directory = cluster.0.directory().join(name);
    let search_path =
        format!("{}/bin:{}", data_directory.display(), std::env::var("PATH").unwrap());
    let mut command = build_command(&format!("agent --name {name} --slots 4 --cluster"));
    command.arg(cluster.0.directory().join("agent.toml")).arg("--data-dir").arg(data_directory);
    command.envs([("MACHINE", name), ("PATH", &search_path), ("TUPLELOG_LOG", "off")]);
    let agent = Background::spawn(&mut command);
    wait_until("the agent has registered", || find_agent(cluster, name));
    agent
}

fn find_agent(cluster: &TestCluster, name: &str) -> Option<Value> {
    let nodes = cluster.get_json("node list");
    nodes.as_array()?.iter().find(|node| node["role"] == "agent" && node["name"] == name).cloned()
}

#[track_caller]
fn assert_agent(cluster: &TestCluster, name: &str, state: &str, process_count: u32) {
    let agent = find_agent(cluster, name).unwrap();
    assert!(agent["state"] == state && agent["process_count"] == process_count, "{agent}");
}

#[test]
fn command_that_fails_on_one_agent_moves_and_the_agent_is_quarantined() {
    let cluster = TestCluster::start(0);
    let _agents = ["broken", "working"].map(|name| start_agent(&cluster, name));
    let mut command = cluster.build_command("run --space test -n 4 -- sh -c");
    command.arg(r#"test $MACHINE = working || exit 3; exec "$@""#).args(get_worker_arguments());

    let job = Background::spawn(&mut command);

    assert_eq!([0, 1, 2, 3].map(|rank| cluster.add_term(rank, 1)), [1; 4]);
    assert_agent(&cluster, "broken", "quarantined", 0);
    assert_agent(&cluster, "working", "active", 4);
    let (status, _) = cluster.expect_exit("status --timeout 60", 0);
    assert!(status.contains("broken is quarantined") && status.contains("exit code 3"), "{status}");
    cluster.get_json("node activate broken");
    assert_agent(&cluster, "broken", "active", 0);
    cluster.finish_workers(4);
    job.expect_exit(0);
}

#[test]
fn program_that_only_one_agent_has_runs_there_even_with_a_limit_of_one_failure() {
    let cluster = TestCluster::start(0);
    let _agents = ["first", "second", "third"].map(|name| start_agent(&cluster, name));
    let program_directory = cluster.0.directory().join("third/bin");
    std::fs::create_dir(&program_directory).unwrap();
    symlink("/bin/sh", program_directory.join("model")).unwrap();

    let mut command = cluster.build_command("run -n 20 --max-failures 1 -- model -c true");

    Background::spawn(command.env_remove("PATH")).expect_exit(0);
    assert_agent(&cluster, "third", "active", 0);
}

#[test]
fn command_that_fails_on_every_agent_fails_the_job_and_quarantines_none() {
    let cluster = TestCluster::start(3);
    let mut command = cluster.build_command("run -- sh -c");

    let (stdout, stderr) = Background::spawn(command.arg("echo started; exit 3")).expect_exit(1);

    assert_eq!(stdout.lines().count(), 6, "{stdout}");
    assert!(stderr.contains("failed repeatedly without progress: exit code 3"), "{stderr}");
    (0..3).for_each(|index| assert_agent(&cluster, &format!("agent-{index}"), "active", 0));
}

#[test]
fn drained_agent_hands_over_its_workers_and_takes_new_ones_once_activated() {
    let cluster = TestCluster::start(2);
    let job = cluster.spawn_job("-n 2");
    assert_eq!((cluster.add_term(0, 1), cluster.add_term(1, 2)), (1, 2));
    let [moved, survivor] =
        ["agent-0", "agent-1"].map(|name| cluster.0.list_workers(name).unwrap().remove(0));

    cluster.get_json("node drain agent-0 --wait");

    assert_agent(&cluster, "agent-0", "draining", 0);
    wait_until("the moved worker is killed", || (!moved.handle.is_running()).then_some(()));
    assert_eq!((cluster.add_term(0, 1), cluster.add_term(1, 2)), (2, 4));
    assert!(survivor.handle.is_running());
    cluster.get_json("node activate agent-0");
    cluster.get_json("node drain --agent agent-1 --wait");
    assert_agent(&cluster, "agent-0", "active", 2);
    cluster.finish_workers(2);
    job.expect_exit(0);
}
