//! A broken machine is quarantined and never fails a job; an operator drains and activates agents.

use std::os::unix::fs::symlink;

use serde_json::Value;
use tuplelog::{template, tuple};
use tuplelog_local::LocalOptions;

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

    let mut command =
        cluster.build_command("run --stream-count 0 -n 20 --max-failures 1 -- model -c true");

    Background::spawn(command.env_remove("PATH")).expect_exit(0);
    assert_agent(&cluster, "third", "active", 0);
}

#[test]
fn command_that_fails_on_every_agent_fails_the_job_and_quarantines_none() {
    let cluster = TestCluster::start(3);
    let mut command = cluster.build_command("run --stream-count 0 -- sh -c");

    let (stdout, stderr) = Background::spawn(command.arg("echo started; exit 3")).expect_exit(1);

    assert_eq!(stdout.lines().count(), 6, "{stdout}");
    assert!(stderr.contains("failed repeatedly without progress: exit code 3"), "{stderr}");
    (0..3).for_each(|index| assert_agent(&cluster, &format!("agent-{index}"), "active", 0));
}

#[test]
fn drained_agent_hands_over_its_workers_and_takes_new_ones_once_activated() {
    // With more slots, both workers start on one agent if the links of the other are briefly suspected.
    let options = LocalOptions { agent_count: 2, slot_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(options);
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

#[test]
fn job_fails_when_a_failing_rank_has_no_slot_to_try_and_the_others_are_blocked() {
    let options =
        LocalOptions { agent_count: 2, slot_count: 1, spare_slot_count: 0, ..Default::default() };
    let cluster = TestCluster::start_with(options);
    let repair_path = cluster.0.directory().join("repaired");
    let script = r#"test $TUPLELOG_RANK = 0 -o -e "$0" || { echo no input; exit 3; }; exec "$@""#;
    let mut command = cluster.build_command("run --space test -n 2 -- sh -c");
    command.arg(script).arg(&repair_path).args(get_pair_arguments());

    let (_, notices) = Background::spawn(&mut command).expect_exit(1);

    assert!(
        notices.contains("worker-1 failed repeatedly without progress: exit code 3"),
        "{notices}"
    );
    assert!(notices.contains("no input"), "{notices}");
    std::fs::write(repair_path, "").unwrap();
    cluster.get_json("job resume 1");
    cluster.expect_exit("job attach 1", 0);
}

/// Each of two ranks waits for the other. With `SKIP_SECOND_ROUND`, rank 1 finishes early.
#[test]
#[ignore = "this is the worker of other tests"]
fn run_pair_worker() {
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    let round_count =
        if rank == 1 && std::env::var_os("SKIP_SECOND_ROUND").is_some() { 1 } else { 2 };
    for round in 0..round_count {
        process.put(tuple!["round", rank, round]).unwrap();
        process.take(&template!["round", 1 - rank, round]).unwrap();
    }
    process.finish().unwrap();
}

fn get_pair_arguments() -> Vec<String> {
    let program = std::env::current_exe().unwrap().into_os_string().into_string().unwrap();
    [&program, "--exact", "placement::run_pair_worker", "--ignored"].map(String::from).into()
}

#[test]
fn run_names_the_finished_rank_for_which_the_others_wait() {
    let cluster = TestCluster::start(1);
    let mut command = cluster.build_command("run --space test -n 2 -- env SKIP_SECOND_ROUND=1");
    let mut job = Background::spawn(command.args(get_pair_arguments()));
    let notice = wait_until("run prints a notice", || {
        Some(job.read_error_line()).filter(|line| line.contains("blocked"))
    });
    assert!(notice.contains("may wait for a finished rank: worker-1;"), "{notice}");
}
