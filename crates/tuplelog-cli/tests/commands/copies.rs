//! Branches and exports that meet another command or process.

use std::path::Path;

use rustix::process::Signal;
use tempfile::TempDir;
use tuplelog::{OpenOptions, template, tuple};

use crate::network::run_in_private_network;
use crate::support::{Background, TestCluster, wait_until};

/// Submits a job whose only process is never opened, and suspends it.
fn start_suspended_job(options: &str) -> TestCluster {
    let cluster = TestCluster::start(0);
    cluster.expect_exit(&format!("run --space test --detach {options} -- true"), 0);
    cluster.expect_exit("job suspend test", 0);
    cluster
}

/// Returns a paused command that `is_in_progress`. It starts again if it `has_ended` first.
fn pause_command(
    mut start: impl FnMut() -> Background,
    is_in_progress: impl Fn() -> bool,
    has_ended: impl Fn() -> bool,
) -> Background {
    wait_until("a command is paused before its end", || {
        let command = start();
        wait_until("the command has started", || (is_in_progress() || has_ended()).then_some(()));
        command.send_signal(Signal::STOP);
        is_in_progress().then_some(command)
    })
}

/// Adds so many tuples that a command needs many requests for them.
fn put_results(cluster: &TestCluster) {
    let mut producer = cluster.open_process("producer");
    producer.put_many((0..50_000).map(|index| tuple!["result", index]).collect()).unwrap();
    producer.finish().unwrap();
}

#[test]
fn branch_continues_the_sequence_and_the_output_directory_of_its_original() {
    let directory = TempDir::new().unwrap();
    let cluster = start_suspended_job(&format!("--output-dir {}", directory.path().display()));
    let mut original = cluster.open_process("archiver");
    (0..3).for_each(|index| original.put(tuple!["result", index]).unwrap());
    original.checkpoint_and_wait("state").unwrap();

    let job = cluster.get_json("job branch test copy");

    assert!(Path::new(job["output_directory"].as_str().unwrap()).starts_with(&directory));
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("copy");
    for _ in 0..2 {
        let mut copy = options.clone().name("archiver").open().unwrap();
        assert_eq!(copy.sequence(), original.sequence());
        assert_eq!(copy.take(&template!["result", 1]).unwrap(), tuple!["result", 1]);
    }
}

#[test]
fn branch_fails_if_a_process_takes_a_tuple_during_the_copy() {
    let cluster = start_suspended_job("");
    put_results(&cluster);
    let mut archiver = cluster.open_process("archiver");
    let list_processes = || {
        let output = cluster.build_command("process list --space copy").output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    // A writer of tuples is unfinished until its shard is copied, and the logs are checked later.
    let is_writing = || {
        let rows = list_processes();
        rows.contains("archiver")
            && rows.lines().any(|row| row.contains("branch-") && row.contains("running"))
    };
    let has_job = || cluster.expect_exit("job list", 0).0.contains("copy");
    let start = || {
        cluster.build_command("space delete copy --force").output().unwrap();
        Background::spawn(&mut cluster.build_command("job branch test copy"))
    };
    let branch = pause_command(start, is_writing, has_job);

    archiver.take(&template!["result", 0]).unwrap();
    branch.send_signal(Signal::CONT);

    branch.expect_exit(1);
    assert!(!cluster.expect_exit("space list", 0).0.contains("copy"));
}

#[test]
fn export_and_branch_succeed_while_a_follower_lags() {
    run_in_private_network(|network| {
        let (cluster, directory) = (start_suspended_job(""), TempDir::new().unwrap());
        let [lagging, first, second] = [0, 1, 2].map(|index| cluster.0.nodes()[index].ip);
        network.drop_packets(&format!("ip saddr {lagging} ip daddr {{{first},{second}}}"));
        network.drop_packets(&format!("ip daddr {lagging} ip saddr {{{first},{second}}}"));
        let mut producer = cluster.open_process("producer");
        // A listing contains neither kind of payload, and the longer one has chunks.
        for length in [20_000, 2 << 20] {
            let tuples = (0..12).map(|_| tuple!["result", 0, vec![1_u8; length]]);
            producer.put_many(tuples.collect()).unwrap();
        }
        producer.finish().unwrap();

        let path = directory.path().join("results.npz");
        cluster.expect_exit(&format!("tuple export {}", path.display()), 0);
        cluster.expect_exit("job branch test copy", 0);
    });
}

#[test]
fn export_fails_if_its_space_is_deleted_before_its_end() {
    let (cluster, directory) = (TestCluster::start(0), TempDir::new().unwrap());
    put_results(&cluster);
    let path = directory.path().join("results.npz");
    let list_sizes = || {
        let entries = std::fs::read_dir(&directory).unwrap().flatten();
        Vec::from_iter(entries.filter_map(|entry| Some(entry.metadata().ok()?.len())))
    };
    let start = || {
        std::fs::remove_dir_all(&directory).unwrap();
        std::fs::create_dir(&directory).unwrap();
        Background::spawn(cluster.build_command("tuple export").arg(&path))
    };
    // The complete file has more than 100 bytes for each tuple.
    let is_writing = || list_sizes().iter().any(|&size| size < 2_000_000);
    let export = pause_command(start, is_writing, || path.exists());

    cluster.expect_exit("space delete test", 0);
    export.send_signal(Signal::CONT);

    export.expect_exit(1);
    assert!(!path.exists());
}

/// Rank 0 finishes, and runs until it is killed. With `HANDLE`, it opens a handle in another space instead.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker() {
    let mut process = tuplelog::open().unwrap();
    if process.rank() == Some(0) && std::env::var_os("HANDLE").is_none() {
        process.finish().unwrap();
        loop {
            std::thread::park();
        }
    }
    let mut tile = std::env::var_os("HANDLE")
        .map(|_| OpenOptions::new().space("other").name("tile").open().unwrap());
    while !process.is_suspend_requested().unwrap() {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    tile.iter_mut().for_each(|tile| tile.checkpoint_and_wait("state").unwrap());
    process.suspend("state").unwrap();
}

/// Spawns a child in the space `other` if it takes a request for that. Then it puts `ready`. The child runs
/// the test that `CHILD_TEST` names, or else sleeps.
#[test]
#[ignore = "this is the worker of another test"]
fn run_spawning_worker() {
    let mut process = tuplelog::open().unwrap();
    if process.try_take(&template!["spawn"]).unwrap().is_some() {
        let name = format!("launcher-{}", std::env::var("TUPLELOG_SPACE").unwrap());
        let mut launcher = OpenOptions::new().space("other").name(&name).open().unwrap();
        let (path, test_name) = (std::env::current_exe().unwrap(), std::env::var("CHILD_TEST"));
        let command = match &test_name {
            Ok(test_name) => vec![path.to_str().unwrap(), "--exact", test_name, "--ignored"],
            Err(_) => vec!["sleep", "600"],
        };
        launcher.spawn(&format!("child-of-{name}"), command).unwrap();
        launcher.finish().unwrap();
    }
    assert!(!process.is_suspend_requested().unwrap());
    process.put(tuple!["ready"]).unwrap();
    while !process.is_suspend_requested().unwrap() {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    process.suspend("state").unwrap();
}

fn submit_workers(cluster: &TestCluster, options: &str) {
    submit_program(cluster, options, "copies::run_worker");
}

fn submit_program(cluster: &TestCluster, options: &str, test_name: &str) {
    let mut command = cluster.build_command(&format!("run --space test --detach {options} --"));
    command.arg(std::env::current_exe().unwrap());
    Background::spawn(command.args(["--exact", test_name, "--ignored"])).expect_exit(0);
}

#[test]
fn branch_is_refused_while_a_further_handle_is_in_another_space() {
    let cluster = TestCluster::start(1);
    submit_workers(&cluster, "--env HANDLE=1");
    let has_handle = || cluster.expect_exit("space list", 0).0.contains("other");
    wait_until("the handle is open", || has_handle().then_some(()));
    cluster.expect_exit("job suspend test", 0);

    assert!(
        cluster.expect_exit("job branch test copy", 1).1.contains(r#""tile" in space "other""#)
    );
    assert!(!cluster.expect_exit("space list", 0).0.contains("copy"));
}

#[test]
fn branch_is_refused_while_a_spawned_child_is_in_another_space() {
    let cluster = TestCluster::start(1);
    let suspend_when_ready = |space: &str| {
        cluster.expect_exit(&format!("tuple take --space {space} ready"), 0);
        cluster.expect_exit(&format!("job suspend {space}"), 0);
    };
    submit_program(&cluster, "", "copies::run_spawning_worker");
    suspend_when_ready("test");
    // Neither the child of an unrelated process nor another branch prevents a branch.
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("unrelated");
    let mut driver = options.name("driver").open().unwrap();
    driver.spawn("child", ["sleep", "600"]).unwrap();
    driver.finish().unwrap();
    cluster.expect_exit("job branch test first", 0);
    cluster.expect_exit("job branch test second", 0);

    for space in ["test", "first"] {
        cluster.expect_exit(&format!("tuple put --space {space} spawn"), 0);
        cluster.expect_exit(&format!("job resume {space}"), 0);
        suspend_when_ready(space);

        let (_, error) = cluster.expect_exit(&format!("job branch {space} copy-of-{space}"), 1);

        assert!(error.contains(&format!("child-of-launcher-{space}")), "{error}");
        assert!(!cluster.expect_exit("space list", 0).0.contains(&format!("copy-of-{space}")));
        cluster.expect_exit("job cancel other", 0);
        cluster.expect_exit(&format!("job branch {space} copy-of-{space}"), 0);
    }
}

/// Runs `start_job`, and suspends that job once its worker has spawned a child in the space `other`.
fn start_parent_job(start_job: impl FnOnce(&TestCluster)) -> TestCluster {
    let cluster = TestCluster::start(2);
    cluster.expect_exit("tuple put --space test spawn", 0);
    start_job(&cluster);
    cluster.expect_exit("tuple take --space test ready", 0);
    cluster.expect_exit("job suspend test", 0);
    cluster
}

#[test]
fn branch_of_an_implicit_job_is_refused_while_its_child_is_in_another_space() {
    let cluster = start_parent_job(|cluster| {
        let (mut driver, path) = (cluster.open_process("driver"), std::env::current_exe().unwrap());
        let command =
            [path.to_str().unwrap(), "--exact", "copies::run_spawning_worker", "--ignored"];
        driver.spawn("worker", command).unwrap();
        driver.finish().unwrap();
    });

    assert!(cluster.expect_exit("job branch test copy", 1).1.contains("child-of-launcher-test"));

    cluster.expect_exit("job cancel other", 0);
    cluster.expect_exit("job branch test copy", 0);
}

#[test]
#[ignore = "this is the child of a worker"]
fn run_finishing_child() {
    tuplelog::open().unwrap().finish().unwrap();
    let mut server = OpenOptions::new().name("server").open().unwrap();
    server.put(tuple!["finished"]).unwrap();
    server.take(&template!["exit"]).unwrap();
    server.finish().unwrap();
}

#[test]
fn branch_is_refused_while_a_finished_child_runs_in_another_space() {
    let options = "--env CHILD_TEST=copies::run_finishing_child";
    let cluster =
        start_parent_job(|cluster| submit_program(cluster, options, "copies::run_spawning_worker"));
    cluster.expect_exit("tuple take --space other finished", 0);

    assert!(cluster.expect_exit("job branch test copy", 1).1.contains("child-of-launcher-test"));

    assert!(!cluster.expect_exit("space list", 0).0.contains("copy"));
    cluster.expect_exit("tuple put --space other exit", 0);
    cluster.expect_exit("job attach other", 0);
    cluster.expect_exit("job branch test copy", 0);
}

#[test]
fn branch_is_refused_while_the_exit_of_a_finished_child_is_unknown() {
    let options = "--env CHILD_TEST=copies::run_finishing_child";
    let cluster =
        start_parent_job(|cluster| submit_program(cluster, options, "copies::run_spawning_worker"));
    cluster.expect_exit("tuple take --space other finished", 0);
    // The servers cannot tell this from a machine that is cut off.
    let workers = cluster.0.list_workers("agent-1").unwrap();
    let index = usize::from(workers.iter().any(|worker| worker.space == "other"));
    cluster.0.kill_machine(&format!("agent-{index}")).unwrap();
    let get_count = || cluster.get_json("job list")[1]["finishing_count"].clone();
    wait_until("the child is retired", || (get_count() == 0).then_some(()));

    assert!(cluster.expect_exit("job branch test copy", 1).1.contains("child-of-launcher-test"));

    cluster.expect_exit("space delete other --force", 0);
    cluster.expect_exit("job branch test copy", 0);
}

#[test]
fn branch_of_a_child_does_not_prevent_a_branch_of_its_parent() {
    let cluster =
        start_parent_job(|cluster| submit_program(cluster, "", "copies::run_spawning_worker"));
    cluster.expect_exit("job suspend other --timeout 0s", 0);
    cluster.expect_exit("job branch other other-copy", 0);
    cluster.expect_exit("job cancel other", 0);

    cluster.expect_exit("job branch test copy", 0);
}

#[test]
fn branch_is_refused_unless_the_workers_of_finished_processes_have_succeeded() {
    let cluster = TestCluster::start(1);
    submit_workers(&cluster, "-n 2");
    let wait_for_finishing_count = |count: u64| {
        let get_count = || cluster.get_json("job list")[0]["finishing_count"].clone();
        wait_until("the finishing count changes", || (get_count() == count).then_some(()));
    };
    wait_for_finishing_count(1);
    cluster.expect_exit("job suspend test", 0);
    assert!(cluster.expect_exit("job branch test copy", 1).1.contains("still runs"));

    cluster.find_worker("worker-0").handle.send_signal(tuplelog_local::Signal::KILL);
    wait_for_finishing_count(0);

    assert!(cluster.expect_exit("job branch test copy", 1).1.contains("did not succeed"));
}

#[test]
fn branch_is_refused_while_its_space_has_another_job_that_has_not_ended() {
    let cluster = start_suspended_job("");
    cluster.expect_exit("run --space test --detach --name other -- true", 0);
    cluster.expect_exit("job suspend 2", 0);

    let (_, error) = cluster.expect_exit("job branch 1 copy", 1);

    assert!(error.contains("job 2 has not ended"), "{error}");
    cluster.expect_exit("job cancel 2", 0);
    cluster.expect_exit("job branch 1 copy", 0);
}
