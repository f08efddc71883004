//! Recovery from the checkpoints that agents keep, and without them.

use std::time::Duration;

use tempfile::TempDir;
use tuplelog::{FieldType, template, tuple};
use tuplelog_local::{LocalOptions, Signal};
use tuplelog_protocol::cluster::ClusterSettings;

use crate::support::{Background, TestCluster, wait_until};

/// Makes a checkpoint longer than the window of a transfer.
const REPETITION_COUNT: usize = 400_000;
const DIRECTORY_VARIABLE: &str = "RESTORED_DIRECTORY";
/// While this file exists, a new worker does not open its process.
const OPEN_BARRIER_FILE: &str = "barrier";

/// Like `support::run_worker`, with a large checkpoint after each term. It writes the sum that it
/// restored to a file with the name of its incarnation, and crashes at the term 13.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker() {
    let directory = std::env::var(DIRECTORY_VARIABLE).unwrap();
    while std::fs::exists(format!("{directory}/{OPEN_BARRIER_FILE}")).unwrap() {
        std::fs::write(format!("{directory}/{OPEN_BARRIER_FILE}-reached"), "").unwrap();
        std::thread::sleep(Duration::from_millis(20));
    }
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    let mut sum = process.restored_checkpoint().map_or(0, |bytes| {
        assert!(bytes == bytes[..8].repeat(REPETITION_COUNT));
        i64::from_le_bytes(bytes[..8].try_into().unwrap())
    });
    std::fs::write(format!("{directory}/{rank}-{}", process.incarnation()), sum.to_string())
        .unwrap();
    loop {
        match process.take(&template!["term", rank, FieldType::Int]).unwrap().get_int(2).unwrap() {
            0 => return process.finish().unwrap(),
            13 => std::process::exit(1),
            term => sum += term,
        }
        process.put(tuple!["sum", rank, sum]).unwrap();
        process.checkpoint(sum.to_le_bytes().repeat(REPETITION_COUNT)).unwrap();
    }
}

/// Six agents in three racks, and a job whose replay budget is so long that age flushes nothing.
struct Fixture {
    job: Background,
    cluster: TestCluster,
    restored_directory: TempDir,
}

impl Fixture {
    fn start(job_options: &str) -> Self {
        let restored_directory = TempDir::new().unwrap();
        let path = restored_directory.path().to_str().unwrap();
        let cluster = TestCluster::start_with(LocalOptions {
            agent_count: 6,
            settings: Some(ClusterSettings {
                lease: Duration::from_secs(6),
                ..ClusterSettings::new(3)
            }),
            agent_environment: vec![(DIRECTORY_VARIABLE.into(), path.into())],
            ..LocalOptions::default()
        });
        let arguments =
            format!("run --space test --name worker --replay-budget 1h {job_options} --");
        let mut command = cluster.build_command(&arguments);
        command.arg(std::env::current_exe().unwrap());
        let job = Background::spawn(command.args([
            "--exact",
            "peer_checkpoints::run_worker",
            "--ignored",
        ]));
        Self { job, cluster, restored_directory }
    }

    fn describe_process(&self) -> serde_json::Value {
        self.cluster.get_json("process inspect worker-0")
    }

    /// Adds 1 to the sum of `worker-0`, and waits until a holder has the checkpoint after that.
    fn increment_sum(&self, expected_sum: i64) {
        assert_eq!(self.cluster.add_term(0, 1), expected_sum);
        self.wait_for_holder(expected_sum);
    }

    fn wait_for_holder(&self, sum: i64) {
        wait_until("a holder has the checkpoint", || {
            (self.describe_process()["held_checkpoint_sequence"] == 2 * sum).then_some(())
        });
    }

    fn wait_for_restored_sum(&self, incarnation: u32) -> i64 {
        let path = self.restored_directory.path().join(format!("0-{incarnation}"));
        wait_until("the worker has opened", || std::fs::read_to_string(&path).ok()?.parse().ok())
    }

    fn finish_job(self, expected_sum: i64) {
        assert_eq!(self.cluster.add_term(0, 1), expected_sum);
        self.cluster.finish_workers(1);
        self.job.expect_exit(0);
    }
}

fn list_agents() -> impl Iterator<Item = String> {
    (0..6).map(|index| format!("agent-{index}"))
}

/// Counts the checkpoints that the agent `name` has in memory.
fn count_copies(cluster: &TestCluster, name: &str) -> usize {
    let descriptors =
        std::fs::read_dir(format!("/proc/{}/fd", cluster.0.get_node(name).unwrap().pid));
    let targets = descriptors.unwrap().filter_map(|entry| entry.ok()?.path().read_link().ok());
    targets.filter(|target| target.to_string_lossy().contains("tuplelog-checkpoint")).count()
}

#[test]
fn crashed_worker_resumes_from_its_agent_and_finished_one_leaves_no_copy() {
    let fixture = Fixture::start("");
    (1..=2).for_each(|sum| fixture.increment_sum(sum));
    assert!(fixture.describe_process()["checkpoint_sequence"].is_null());

    fixture.cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);

    assert_eq!(fixture.wait_for_restored_sum(2), 2);
    wait_until("the restored checkpoint is durable", || {
        (fixture.describe_process()["checkpoint_sequence"] == 4).then_some(())
    });
    let has_copy = || list_agents().any(|name| count_copies(&fixture.cluster, &name) > 0);
    assert!(has_copy());
    fixture.cluster.finish_workers(1);
    wait_until("every copy is dropped", || (!has_copy()).then_some(()));
}

#[test]
fn process_of_lost_rack_resumes_on_its_holder_from_the_newest_checkpoint() {
    let fixture = Fixture::start("");
    (1..=2).for_each(|sum| fixture.increment_sum(sum));
    let cluster = &fixture.cluster;
    let get_rack = |name: &str| cluster.0.get_node(name).unwrap().rack.clone();
    let agents: Vec<_> = list_agents().filter(|name| count_copies(cluster, name) > 0).collect();
    let racks: std::collections::BTreeSet<_> = agents.iter().map(|name| get_rack(name)).collect();
    assert_eq!(racks.len(), 3, "consecutive checkpoints go to different racks: {agents:?}");

    cluster.0.kill_rack(&get_rack(fixture.describe_process()["agent"].as_str().unwrap())).unwrap();

    assert_eq!(fixture.wait_for_restored_sum(2), 2);
    assert!(agents.iter().any(|name| fixture.describe_process()["agent"] == **name));
    fixture.finish_job(3);
}

#[test]
fn blocked_worker_gives_its_checkpoint_to_restarted_agents() {
    let mut fixture = Fixture::start("");
    fixture.increment_sum(1);

    for name in list_agents() {
        fixture.cluster.0.kill_node(&name).unwrap();
    }
    fixture.cluster.0.start_stopped_nodes().unwrap();

    wait_until("the agent and a holder have the checkpoint again", || {
        let agents = list_agents().filter(|name| count_copies(&fixture.cluster, name) > 0);
        (agents.count() >= 2).then_some(())
    });
    fixture.finish_job(2);
}

#[test]
fn loss_of_every_agent_with_its_files_costs_only_a_longer_replay() {
    let mut fixture = Fixture::start("");
    (1..=2).for_each(|sum| fixture.increment_sum(sum));

    for name in list_agents() {
        fixture.cluster.0.kill_machine(&name).unwrap();
        std::fs::remove_dir_all(&fixture.cluster.0.get_node(&name).unwrap().data_dir).unwrap();
    }
    fixture.cluster.0.start_stopped_nodes().unwrap();

    assert_eq!(fixture.wait_for_restored_sum(2), 0);
    fixture.finish_job(3);
}

#[test]
fn suspension_flushes_the_checkpoint_of_a_blocked_process() {
    let fixture = Fixture::start("--detach");
    fixture.increment_sum(1);

    fixture.cluster.expect_exit("job suspend test --timeout 10s", 0);
    fixture.cluster.expect_exit("job resume test", 0);

    assert_eq!(fixture.wait_for_restored_sum(2), 1);
}

#[test]
fn failing_job_flushes_the_checkpoint_of_a_blocked_survivor() {
    let fixture = Fixture::start("--detach --count 2 --max-failures 1");
    fixture.increment_sum(1);

    fixture.cluster.get_json("tuple put term 1 13");

    fixture.cluster.expect_exit("job attach test", 1);
    assert_eq!(fixture.describe_process()["checkpoint_sequence"], 2);
}

#[test]
fn worker_that_crashes_during_its_restore_leaves_the_peer_checkpoint_usable() {
    let fixture = Fixture::start("");
    let (cluster, directory) = (&fixture.cluster, fixture.restored_directory.path());
    (1..=2).for_each(|sum| fixture.increment_sum(sum));
    let agent = fixture.describe_process()["agent"].as_str().unwrap().to_owned();
    std::fs::write(directory.join(OPEN_BARRIER_FILE), "").unwrap();
    cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);
    let reached_path = directory.join(format!("{OPEN_BARRIER_FILE}-reached"));
    wait_until("the second worker has started", || reached_path.exists().then_some(()));

    // The second incarnation waits for its paused agent, and so never reports a frontier.
    cluster.0.pause_node(&agent).unwrap();
    std::fs::remove_file(directory.join(OPEN_BARRIER_FILE)).unwrap();
    wait_until("it has opened", || (fixture.describe_process()["incarnation"] == 2).then_some(()));
    cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);
    cluster.0.resume_node(&agent).unwrap();

    assert!(!directory.join("0-2").exists());
    assert_eq!(fixture.wait_for_restored_sum(3), 2);
    fixture.finish_job(3);
}
