//! Recovery from the checkpoints that agents keep, and without them.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use rustix::fs::{SealFlags, fcntl_get_seals};
use tempfile::TempDir;
use tuplelog::{FieldType, OpenOptions, template, tuple};
use tuplelog_local::{LocalOptions, Signal};
use tuplelog_protocol::cluster::ClusterSettings;

use crate::network::run_in_private_network;
use crate::support::{Background, TestCluster, wait_until};

/// Makes a checkpoint longer than the window of a transfer.
const REPETITION_COUNT: usize = 400_000;
const DIRECTORY_VARIABLE: &str = "RESTORED_DIRECTORY";
/// While this file exists, a new worker does not open its process.
const OPEN_BARRIER_FILE: &str = "barrier";

/// Like `support::run_worker`, with a large checkpoint after each term. It writes the sum that it
/// restored to a file with the name of its incarnation, and crashes at the term 13. At the term 7 it
/// abandons a checkpoint that it has begun to write.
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
            7 => {
                let mut buffer = process.create_checkpoint_buffer();
                buffer.append_bytes(&[0xff; 8].repeat(REPETITION_COUNT)).unwrap();
                process.put(tuple!["sum", rank, sum]).unwrap();
                continue;
            }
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
        Self::start_with_wrapper(job_options, &[])
    }

    /// The command of the worker follows `wrapper`.
    fn start_with_wrapper(job_options: &str, wrapper: &[&str]) -> Self {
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
        command.args(wrapper).arg(std::env::current_exe().unwrap());
        let job = Background::spawn(command.args([
            "--exact",
            "peer_checkpoints::run_worker",
            "--ignored",
        ]));
        // An open of the test would create the space with the default limits.
        wait_until("the space exists", || cluster.get_json("space list").get(0).map(drop));
        Self { job, cluster, restored_directory }
    }

    fn describe_process(&self) -> serde_json::Value {
        self.cluster.get_json("process inspect worker-0")
    }

    fn wait_for_warning(&self, text: &str) {
        wait_until(text, || {
            self.cluster.get_json("status")["warnings"].to_string().contains(text).then_some(())
        });
    }

    fn count_all_copies(&self) -> usize {
        list_agents().map(|name| count_copies(&self.cluster, &name)).sum()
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

/// Lists the descriptors of the checkpoint buffers of the process `pid`.
fn list_buffers(pid: u32) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    let is_buffer = |target: PathBuf| target.to_string_lossy().contains("tuplelog-checkpoint");
    entries.map(|entry| entry.path()).filter(|path| path.read_link().is_ok_and(is_buffer)).collect()
}

/// Counts the checkpoints that the agent `name` has in memory.
fn count_copies(cluster: &TestCluster, name: &str) -> usize {
    list_buffers(cluster.0.get_node(name).unwrap().pid).len()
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
    let racks: BTreeSet<_> = agents.iter().map(|name| get_rack(name)).collect();
    assert_eq!(racks.len(), 3, "consecutive checkpoints go to different racks: {agents:?}");

    cluster.0.kill_rack(&get_rack(fixture.describe_process()["agent"].as_str().unwrap())).unwrap();

    assert_eq!(fixture.wait_for_restored_sum(2), 2);
    assert!(agents.iter().any(|name| fixture.describe_process()["agent"] == **name));
    fixture.finish_job(3);
}

/// Sends SIGHUP to the agent `name`, and waits until its successor has started.
pub fn reload_agent(cluster: &TestCluster, name: &str) {
    let count_starts = || {
        let log = std::fs::read_to_string(cluster.0.get_log_path(name)).unwrap();
        log.matches("listening for peer checkpoints").count()
    };
    let (start_count, pid) = (count_starts(), cluster.0.get_node(name).unwrap().pid);
    rustix::process::kill_process(rustix::process::Pid::from_raw(pid as i32).unwrap(), Signal::HUP)
        .unwrap();
    wait_until("the agent has reloaded", || (count_starts() > start_count).then_some(()));
}

#[test]
fn reloaded_holders_keep_the_only_copy() {
    let fixture = Fixture::start("");
    fixture.increment_sum(1);
    let (cluster, process) = (&fixture.cluster, fixture.describe_process());
    let own_agent = process["agent"].as_str().unwrap();
    let barrier_path = fixture.restored_directory.path().join(OPEN_BARRIER_FILE);
    std::fs::write(&barrier_path, "").unwrap();
    cluster.0.kill_machine(own_agent).unwrap();

    for name in list_agents().filter(|name| name != own_agent) {
        reload_agent(cluster, &name);
    }
    std::fs::remove_file(barrier_path).unwrap();

    assert_eq!(fixture.wait_for_restored_sum(2), 1);
    fixture.finish_job(2);
}

#[test]
fn reloaded_agent_keeps_its_worker_and_leaves_no_shim() {
    let fixture = Fixture::start("--spares");
    fixture.increment_sum(1);
    let (cluster, process) = (&fixture.cluster, fixture.describe_process());
    let name = process["agent"].as_str().unwrap();

    for sum in 2..=3 {
        reload_agent(cluster, name);
        fixture.increment_sum(sum);
    }

    assert_eq!(fixture.describe_process()["incarnation"], 1);
    cluster.finish_workers(1);
    let tasks_path = format!("/proc/{}/task", cluster.0.get_node(name).unwrap().pid);
    wait_until("the agent has reaped its shims", || {
        let mut tasks = std::fs::read_dir(&tasks_path).unwrap().flatten();
        tasks
            .all(|task| {
                std::fs::read(task.path().join("children")).is_ok_and(|pids| pids.is_empty())
            })
            .then_some(())
    });
    fixture.job.expect_exit(0);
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
fn checkpoint_whose_buffer_an_abandoned_one_has_overwritten_is_flushed() {
    let fixture = Fixture::start("");
    fixture.increment_sum(1);
    assert_eq!(fixture.cluster.add_term(0, 7), 1);

    wait_until("the checkpoint is durable", || {
        (fixture.describe_process()["checkpoint_sequence"] == 2).then_some(())
    });
}

/// It is expected to fail; see journal/bugs/lost-holders-restore-older-checkpoint.md.
#[test]
#[should_panic(expected = "an older checkpoint was restored")]
fn process_that_is_lost_with_its_holders_resumes_from_its_newest_checkpoint() {
    let fixture = Fixture::start("");
    (1..=2).for_each(|sum| fixture.increment_sum(sum));
    let cluster = &fixture.cluster;
    for name in list_agents().filter(|name| count_copies(cluster, name) > 0).collect::<Vec<_>>() {
        cluster.0.kill_machine(&name).unwrap();
    }
    assert_eq!(fixture.wait_for_restored_sum(2), 2, "an older checkpoint was restored");
}

/// The shell exits with the signal number, as `mpiexec` does. Only a kill keeps the checkpoints of a replay (R8).
#[test]
fn kill_below_a_launcher_counts_as_a_kill() {
    let launcher = ["sh", "-c", r#""$@"; exit $(($? % 128))"#, "sh"];
    let fixture = Fixture::start_with_wrapper("", &launcher);
    fixture.increment_sum(1);
    let pid = fixture.cluster.find_worker("worker-0").handle.pid();
    let children = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
    let program = rustix::process::Pid::from_raw(children.trim().parse().unwrap()).unwrap();
    rustix::process::kill_process(program, rustix::process::Signal::KILL).unwrap();

    assert_eq!(fixture.wait_for_restored_sum(2), 1);
    assert_eq!(fixture.describe_process()["last_failure"], "killed by signal 9");
    fixture.finish_job(2);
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

#[test]
fn r27_worker_reuses_one_buffer_that_linux_4_18_can_map() {
    let fixture = Fixture::start("");
    let inodes = BTreeSet::from_iter((1..=4).map(|sum| {
        fixture.increment_sum(sum);
        let buffers = list_buffers(fixture.cluster.find_worker("worker-0").handle.pid());
        let agent = fixture.describe_process()["agent"].as_str().unwrap().to_owned();
        let shared = list_buffers(fixture.cluster.0.get_node(&agent).unwrap().pid);
        let file = File::open(&shared[0]).unwrap();
        // Before Linux 6.7, a shared mapping of a file with this seal fails.
        assert!(!fcntl_get_seals(&file).unwrap().contains(SealFlags::WRITE));
        assert_eq!((buffers.len(), shared.len()), (1, 1));
        file.metadata().unwrap().ino()
    }));
    assert_eq!(inodes.len(), 1);
}

#[test]
fn r28_crash_during_the_copy_into_the_buffer_restores_the_same_checkpoint_from_a_holder() {
    let fixture = Fixture::start("");
    (1..=2).for_each(|sum| fixture.increment_sum(sum));
    let worker = fixture.cluster.find_worker("worker-0").handle;

    let mut buffer = File::options().write(true).open(&list_buffers(worker.pid())[0]).unwrap();
    std::io::Write::write_all(&mut buffer, &[3; 1000]).unwrap();
    worker.send_signal(Signal::KILL);

    assert_eq!(fixture.wait_for_restored_sum(2), 2);
    fixture.finish_job(3);
}

#[test]
fn r29_agents_drop_their_copies_when_free_memory_is_low_and_status_says_so() {
    run_in_private_network(|network| {
        let path = std::env::temp_dir().join("meminfo");
        let set_available = |kib: u32| {
            let mut file = File::options().write(true).create(true).truncate(false).open(&path);
            let text = format!("MemTotal: 800000 kB\nMemAvailable: {kib:06} kB\n");
            std::io::Write::write_all(file.as_mut().unwrap(), text.as_bytes()).unwrap();
        };
        set_available(400_000);
        network.run_tool("mount", &format!("--bind {} /proc/meminfo", path.display()));
        let fixture = Fixture::start("");
        (1..=2).for_each(|sum| fixture.increment_sum(sum));
        assert_eq!(fixture.count_all_copies(), 3);

        set_available(70_000);

        wait_until("only the worker has a copy", || {
            (fixture.count_all_copies() == 1).then_some(())
        });
        fixture.wait_for_warning("no healthy agent in another rack has capacity");
        fixture.finish_job(3);
    });
}

#[test]
fn status_names_what_keeps_a_worker_from_sharing_its_checkpoints() {
    let limited = Fixture::start_with_wrapper("", &["prlimit", "--fsize=1000000"]);
    let contained = Fixture::start_with_wrapper("", &["env", "-u", "TUPLELOG_AGENT_SOCKET"]);
    for (fixture, warning) in [(limited, "ulimit -f"), (contained, "bind the --data-dir")] {
        assert_eq!(fixture.cluster.add_term(0, 1), 1);
        fixture.wait_for_warning(warning);
        fixture.finish_job(2);
    }
}

#[test]
fn holders_that_restart_on_the_same_port_get_the_copy_of_a_blocked_worker_again() {
    run_in_private_network(|_| {
        let mut fixture = Fixture::start("");
        assert_eq!(fixture.cluster.add_term(0, 1), 1);
        let agent = fixture.describe_process()["agent"].as_str().unwrap().to_owned();
        for _ in 0..2 {
            for name in list_agents().filter(|name| *name != agent) {
                fixture.cluster.0.kill_node(&name).unwrap();
                let arguments = ["--checkpoint-port", "7000"];
                fixture.cluster.0.spawn_node_with_arguments(&name, &arguments).unwrap();
            }
            wait_until("a holder has a copy", || (fixture.count_all_copies() >= 2).then_some(()));
            // Until then, the plan may still change because of the restarts.
            std::thread::sleep(Duration::from_secs(6));
        }
        fixture.finish_job(2);
    });
}

/// The second incarnation saves a checkpoint in its replay, and then blocks its runtime.
#[tokio::test]
#[ignore = "this is the worker of another test"]
async fn run_asynchronous_worker() {
    let mut process = OpenOptions::new().open_async().await.unwrap();
    let first_step = process.restored_checkpoint().map_or(0, |bytes| bytes[0]);
    for step in first_step..40 {
        match (process.incarnation().0, step) {
            (2, 10) => process.checkpoint(vec![step]).await.unwrap(),
            (2, 30) => {
                std::fs::write("blocked", "").unwrap();
                std::thread::sleep(Duration::from_secs(600));
            }
            _ => {}
        }
        process.put(tuple!["step", i64::from(step)]).await.unwrap();
    }
    process.take(&template!["stop"]).await.unwrap();
    process.put(tuple!["restored", i64::from(first_step)]).await.unwrap();
    process.finish().await.unwrap();
}

#[test]
fn checkpoint_of_an_asynchronous_replay_reaches_the_agent_before_the_frontier() {
    let cluster = TestCluster::start(1);
    let directory = cluster.0.directory();
    let mut command = cluster.build_command("run --space test --detach --");
    command.arg(std::env::current_exe().unwrap()).current_dir(directory);
    command.args(["--exact", "peer_checkpoints::run_asynchronous_worker", "--ignored"]);
    Background::spawn(&mut command).expect_exit(0);
    cluster.expect_exit("tuple read step 39", 0);
    cluster.expect_exit("process restart worker-0", 0);
    wait_until("the replay blocks", || directory.join("blocked").exists().then_some(()));

    cluster.expect_exit("process restart worker-0", 0);

    cluster.expect_exit("tuple put stop", 0);
    let restored = cluster.open_process("observer").take(&template!["restored", FieldType::Int]);
    assert_eq!(restored.unwrap().get_int(1).unwrap(), 10);
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_worker_with_oversized_checkpoint() {
    let mut process = OpenOptions::new().sync_output(false).open().unwrap();
    process.checkpoint_and_wait(vec![1]).unwrap();
    process.checkpoint(vec![2; 260 << 20]).unwrap();
    process.finish().unwrap();
}

#[test]
fn r31_worker_whose_last_checkpoint_exceeds_the_quotas_fails_and_keeps_the_previous_one() {
    let server_arguments = ["--disk-quota", "256MiB"].map(String::from).into();
    let cluster = TestCluster::start_with(LocalOptions {
        agent_count: 1,
        server_arguments,
        ..LocalOptions::default()
    });
    let mut command = cluster.build_command("run --space test --max-failures 1 --");
    command.arg(std::env::current_exe().unwrap());
    command.args([
        "--exact",
        "peer_checkpoints::run_worker_with_oversized_checkpoint",
        "--ignored",
    ]);

    let (output, errors) = Background::spawn(&mut command).expect_exit(1);

    assert!((output + &errors).contains("can never fit"));
    let options =
        OpenOptions::new().cluster(cluster.0.cluster_file()).space("test").name("worker-0");
    assert_eq!(options.read_only(true).open().unwrap().restored_checkpoint().unwrap()[..], [1]);
}

#[test]
fn status_compares_the_workers_of_a_space_with_its_recovery_target() {
    for (target, target_seconds, late_count) in [("1h", 3600.0, 0), ("1ms", 0.001, 1)] {
        let fixture = Fixture::start(&format!("--recovery-target {target}"));
        (1..=2).for_each(|sum| fixture.increment_sum(sum));

        let row = wait_until("status has a forecast", || {
            fixture.cluster.get_json("status")["recovery_targets"].get(0).cloned()
        });

        assert!(row["space"] == "test" && row["target_seconds"] == target_seconds, "{row}");
        assert!(row["late_stream_count"] == late_count, "{row}");
        assert_eq!(row["cause"].is_string(), late_count > 0, "{row}");
        let (text, _) = fixture.cluster.expect_exit("status", 0);
        println!("{text}");
        assert!(text.contains("Recovery targets"));
    }
}
