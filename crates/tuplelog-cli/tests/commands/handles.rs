//! The commands of an operator cover the further handles of a worker.

use tuplelog::{FieldType, OpenOptions, Process, template, tuple};

use crate::support::{
    Background, EXECUTABLE, TestCluster, expect_exit, get_worker_arguments, wait_until,
};

/// Answers each `("task", n)` through the further handle `tile`. With `CHANGED`, it makes no call with
/// its own handle.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker() {
    let mut process = tuplelog::open().unwrap();
    let mut tile = OpenOptions::new().name("tile").open().unwrap();
    if std::env::var_os("CHANGED").is_some() {
        let _ = tile.take(&template!["task", FieldType::Int]);
        return;
    }
    process.put(tuple!["opened"]).unwrap();
    loop {
        let task = tile.take(&template!["task", FieldType::Int]).unwrap();
        tile.put(tuple!["result", task.get_int(1).unwrap()]).unwrap();
    }
}

fn add_worker_arguments(command: &mut std::process::Command) -> &mut std::process::Command {
    command.arg("--").arg(std::env::current_exe().unwrap());
    command.args(["--exact", "handles::run_worker", "--ignored"])
}

/// Starts the job, and returns a process of this test once the worker has opened both handles.
fn start_job(cluster: &TestCluster) -> Process {
    let mut command = cluster.build_command("run --space test --detach");
    Background::spawn(add_worker_arguments(&mut command)).expect_exit(0);
    let mut observer = cluster.open_process("observer");
    observer.read(&template!["opened"]).unwrap();
    observer
}

#[test]
fn worker_that_outlives_the_stop_of_its_job_takes_nothing_through_a_further_handle() {
    for stop_command in ["job cancel test", "job suspend test --timeout 0s"] {
        let cluster = TestCluster::start(1);
        let mut observer = start_job(&cluster);
        observer.put(tuple!["task", 1]).unwrap();
        observer.take(&template!["result", 1]).unwrap();
        let find_blocked_call =
            || cluster.get_json("status")["blocked"].as_array().unwrap().first().cloned();
        wait_until("the take of the handle", find_blocked_call);
        cluster.0.kill_node("agent-0").unwrap();

        cluster.expect_exit(stop_command, 0);

        observer.put(tuple!["task", 2]).unwrap();
        assert_eq!(observer.try_take(&template!["task", 2]), Ok(Some(tuple!["task", 2])));
    }
}

#[test]
fn further_handle_of_a_suspended_job_is_finished_only_with_force() {
    let cluster = TestCluster::start(1);
    start_job(&cluster);
    cluster.expect_exit("job suspend test --timeout 0s", 0);

    assert!(cluster.expect_exit("process finish tile", 1).1.contains("--force"));
    assert_eq!(cluster.get_json("process inspect tile")["job"], 1);
    cluster.expect_exit("process finish tile --force", 0);
}

#[test]
fn worker_keeps_its_assignment_through_another_path_and_may_use_a_second_cluster() {
    let (cluster, second) = (TestCluster::start(1), TestCluster::start(0));
    let link = tempfile::tempdir().unwrap();
    let cluster_file = cluster.0.cluster_file();
    std::os::unix::fs::symlink(cluster_file.parent().unwrap(), link.path().join("mount")).unwrap();
    let script = r#"TUPLELOG_CLUSTER=$2 "$1" tuple put second && export TUPLELOG_CLUSTER=$3 && shift 3 && exec "$@""#;
    let mut command = cluster.build_command("run --space test -- sh -c");
    command.args([script, "sh", EXECUTABLE]).arg(second.0.cluster_file());
    command.arg(link.path().join("mount").join(cluster_file.file_name().unwrap()));
    let job = Background::spawn(command.args(&get_worker_arguments()[1..]));

    assert_eq!(cluster.add_term(0, 1), 1);
    second.expect_exit("tuple take second", 0);
    assert_eq!(cluster.get_json("process inspect worker-0")["agent"], "agent-0");
    cluster.finish_workers(1);
    job.expect_exit(0);
}

#[test]
fn replay_that_only_a_further_handle_completes_fails() {
    let cluster = TestCluster::start(1);
    start_job(&cluster);

    let mut command = cluster.build_command("process replay worker-0");
    let output = add_worker_arguments(command.env("CHANGED", "1")).output().unwrap();

    assert!(expect_exit(output, 1).1.contains("before the end of the log"));
}

/// Joins a thread with the handle `tile`, which panics in its first incarnation. With `DROP`, it
/// returns without a `finish` instead.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_with_failing_thread() {
    let mut process = tuplelog::open().unwrap();
    let compute = || {
        let mut tile = OpenOptions::new().name("tile").open().unwrap();
        if std::env::var_os("DROP").is_none() {
            assert!(tile.incarnation().0 > 1, "the thread fails");
            tile.put(tuple!["result"]).unwrap();
            tile.finish().unwrap();
        }
    };
    let _ = std::thread::spawn(compute).join();
    process.finish().unwrap();
}

/// Finishes its own process, and takes one task through the further handle `tile`.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_finished_worker() {
    tuplelog::open().unwrap().finish().unwrap();
    let mut tile = OpenOptions::new().name("tile").open().unwrap();
    tile.put(tuple!["opened"]).unwrap();
    tile.take(&template!["task"]).unwrap();
    tile.finish().unwrap();
}

fn start_worker(cluster: &TestCluster, options: &str, name: &str) -> Background {
    let mut command = cluster.build_command(&format!("run --space test {options} --"));
    command.arg(std::env::current_exe().unwrap());
    Background::spawn(command.args(["--exact", &format!("handles::{name}"), "--ignored"]))
}

#[test]
fn worker_whose_thread_panics_is_restarted() {
    let cluster = TestCluster::start(1);
    start_worker(&cluster, "", "run_worker_with_failing_thread").expect_exit(0);

    let result = cluster.open_process("observer").try_take(&template!["result"]);
    assert_eq!(result, Ok(Some(tuple!["result"])));
}

#[test]
fn job_with_an_unfinished_handle_exits_with_1() {
    let cluster = TestCluster::start(1);
    start_worker(&cluster, "--env DROP=1", "run_worker_with_failing_thread").expect_exit(1);

    assert!(cluster.expect_exit("job attach test", 1).1.contains("handle \"tile\" is unfinished"));
}

#[test]
fn suspension_fails_while_a_finished_worker_uses_a_further_handle() {
    let cluster = TestCluster::start(1);
    let job = start_worker(&cluster, "", "run_finished_worker");
    let mut observer = cluster.open_process("observer");
    observer.read(&template!["opened"]).unwrap();

    assert!(cluster.expect_exit("job suspend test --timeout 0s", 1).1.contains("handle \"tile\""));

    observer.put(tuple!["task"]).unwrap();
    job.expect_exit(0);
}

/// Finishes its own process, and opens further handles until the tuple "task" exists.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_with_late_handles() {
    tuplelog::open().unwrap().finish().unwrap();
    for index in 0.. {
        let mut handle = OpenOptions::new().name(format!("late-{index}")).open().unwrap();
        let task = handle.try_take(&template!["task"]).unwrap();
        handle.finish().unwrap();
        if task.is_some() {
            break;
        }
    }
}

#[test]
fn job_list_shows_that_a_finished_worker_waits_for_the_resume() {
    let cluster = TestCluster::start(1);
    let job = start_worker(&cluster, "", "run_worker_with_late_handles");
    let get_row = || cluster.get_json("job list")[0].clone();
    wait_until("the process finishes", || (get_row()["finishing_count"] == 1).then_some(()));
    assert_eq!(get_row()["has_blocked_open"], false);

    cluster.get_json("job suspend test");
    job.expect_exit(75);
    wait_until("the open blocks", || (get_row()["has_blocked_open"] == true).then_some(()));

    cluster.get_json("job resume test");
    assert_eq!(get_row()["has_blocked_open"], false);
    cluster.open_process("observer").put(tuple!["task"]).unwrap();
    cluster.expect_exit("job attach test", 0);
}

/// Polls through the further handle `monitor` beyond its log, and then crashes.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_polling_worker() {
    let mut process = tuplelog::open().unwrap();
    let mut monitor = OpenOptions::new().name("monitor").open().unwrap();
    for _ in 0..monitor.incarnation().0 {
        monitor.try_read(&template!["stop"]).unwrap();
    }
    // A crash loop would end here, with exit code 0.
    assert!(monitor.incarnation().0 > 10, "the step always fails");
    monitor.finish().unwrap();
    process.finish().unwrap();
}

#[test]
fn crash_loop_fails_its_job_although_a_further_handle_polls() {
    let cluster = TestCluster::start(1);
    start_worker(&cluster, "--max-failures 2", "run_polling_worker").expect_exit(1);

    assert_eq!(cluster.get_json("job list")[0]["state"], "failed");
}

/// Takes a task through the further handle `loader`, finishes that, and answers with its own handle.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_loading_worker() {
    let mut process = tuplelog::open().unwrap();
    let open_loader = || OpenOptions::new().name("loader").open();
    let mut loader = open_loader().unwrap();
    let task = loader.take(&template!["task", FieldType::Int]).unwrap();
    loader.finish().unwrap();
    if std::env::var_os("TUPLELOG_ASSIGNMENT").is_some() {
        assert!(matches!(open_loader(), Err(tuplelog::Error::AlreadyFinished { .. })));
    }
    process.put(tuple!["loaded"]).unwrap();
    process.take(&template!["continue"]).unwrap();
    process.put(tuple!["result", task.get_int(1).unwrap()]).unwrap();
    process.finish().unwrap();
}

#[test]
fn successor_replays_a_finished_further_handle() {
    let suspension = ["job suspend test --timeout 0s", "job resume test"];
    for commands in [&["process restart worker-0"][..], &suspension] {
        let cluster = TestCluster::start(1);
        start_worker(&cluster, "--detach", "run_loading_worker").expect_exit(0);
        let mut observer = cluster.open_process("observer");
        observer.put_many(vec![tuple!["task", 7], tuple!["task", 8]]).unwrap();
        observer.read(&template!["loaded"]).unwrap();

        commands.iter().for_each(|command| _ = cluster.expect_exit(command, 0));
        observer.put(tuple!["continue"]).unwrap();

        Background::spawn(&mut cluster.build_command("job attach test")).expect_exit(0);
        assert_eq!(observer.try_take(&template!["result", 7]), Ok(Some(tuple!["result", 7])));
        assert_eq!(observer.try_take(&template!["task", 8]), Ok(Some(tuple!["task", 8])));
    }
}

#[test]
fn replay_of_a_worker_continues_after_a_finished_further_handle() {
    let cluster = TestCluster::start(1);
    start_worker(&cluster, "--detach", "run_loading_worker").expect_exit(0);
    let mut observer = cluster.open_process("observer");
    observer.put(tuple!["task", 7]).unwrap();
    observer.read(&template!["loaded"]).unwrap();

    let mut command = cluster.build_command("process replay worker-0 --");
    command.arg(std::env::current_exe().unwrap());
    command.args(["--exact", "handles::run_loading_worker", "--ignored"]);

    expect_exit(command.output().unwrap(), 0);
}

/// The handle `tile` diverges in the second worker, and is never dropped.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_with_failed_open_handle() {
    let mut process = tuplelog::open().unwrap();
    let tile = Box::leak(Box::new(OpenOptions::new().name("tile").open().unwrap()));
    let incarnation = process.incarnation().0;
    if tile.put(tuple!["step", incarnation == 2]).is_ok() {
        assert!(incarnation > 1, "the first worker crashes");
        tile.put(tuple!["result"]).unwrap();
        tile.finish().unwrap();
    }
    process.finish().unwrap();
}

#[test]
fn worker_whose_failed_handle_stays_open_is_restarted() {
    let cluster = TestCluster::start(1);
    start_worker(&cluster, "", "run_worker_with_failed_open_handle").expect_exit(0);

    let result = cluster.open_process("observer").try_take(&template!["result"]);
    assert_eq!(result, Ok(Some(tuple!["result"])));
}

/// The first worker panics, and then joins a thread that waits for a tuple of the own process.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_with_waiting_thread() {
    std::thread::scope(|scope| {
        let mut process = tuplelog::open().unwrap();
        let thread = scope.spawn(|| {
            let mut listener = OpenOptions::new().name("listener").open().unwrap();
            listener.take(&template!["stop"]).unwrap();
            listener.finish().unwrap();
        });
        assert!(process.incarnation().0 > 1, "the first worker crashes");
        process.put(tuple!["stop"]).unwrap();
        thread.join().unwrap();
        process.finish().unwrap();
    });
}

#[test]
fn worker_whose_own_handle_has_crashed_is_restarted_although_a_thread_waits() {
    let cluster = TestCluster::start(1);
    start_worker(&cluster, "", "run_worker_with_waiting_thread").expect_exit(0);
}

#[test]
fn local_stop_waits_for_a_worker_that_has_finished_its_process() {
    let mut cluster = TestCluster::start(1);
    start_worker(&cluster, "--detach", "run_finished_worker").expect_exit(0);
    let mut observer = cluster.open_process("observer");
    observer.read(&template!["opened"]).unwrap();
    let stop = format!("local stop --dir {}", cluster.0.directory().display());

    assert!(cluster.expect_exit(&format!("{stop} --timeout 0s"), 1).1.contains("\"worker-0\""));

    let mut stop = Background::spawn(&mut cluster.build_command(&stop));
    assert!(stop.read_error_line().contains("waiting for 1 finished"));
    observer.put(tuple!["task"]).unwrap();
    stop.expect_exit(0);
    cluster.0.start_stopped_nodes().unwrap();
    cluster.expect_exit("job attach test", 0);
}

/// Reads 2 MB through each of its further handles, and saves the checkpoints that are due.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_with_a_handle_per_task() {
    let mut process = tuplelog::open().unwrap();
    process.put(tuple!["input", vec![7u8; 2_000_000]]).unwrap();
    for index in 0..2 {
        let mut handle = OpenOptions::new().name(format!("task-{index}")).open().unwrap();
        handle.read(&template!["input", FieldType::Bytes]).unwrap();
        handle.finish().unwrap();
        for _ in 0..3 {
            assert!(process.is_checkpoint_due());
            process.checkpoint_and_wait(vec![index]).unwrap();
        }
    }
    process.finish().unwrap();
}

#[test]
fn logs_of_finished_handles_make_checkpoints_of_their_worker_due() {
    let cluster = TestCluster::start(1);
    start_worker(&cluster, "--max-failures 1", "run_worker_with_a_handle_per_task").expect_exit(0);
}

/// Drops the handle `tile` after the number of puts that `PUT_COUNTS` has for this incarnation. With
/// `REOPEN`, it completes that handle after its own `finish`.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_with_dropped_handle() {
    let compute_tile = |put_count: u8| {
        let mut tile = OpenOptions::new().name("tile").open().unwrap();
        (0..put_count).for_each(|_| tile.put(tuple!["result"]).unwrap());
        if put_count == 3 {
            tile.finish().unwrap();
        }
    };
    let mut process = tuplelog::open().unwrap();
    let put_counts = std::env::var("PUT_COUNTS").unwrap();
    compute_tile(put_counts.as_bytes()[process.incarnation().0 as usize - 1] - b'0');
    let must_crash = process.incarnation().0 == 1 && std::env::var_os("CRASH").is_some();
    assert!(!must_crash, "the first worker crashes");
    process.finish().unwrap();
    if std::env::var_os("REOPEN").is_some() {
        compute_tile(3);
    }
}

fn expect_three_results(options: &str) {
    let cluster = TestCluster::start(1);
    start_worker(&cluster, options, "run_worker_with_dropped_handle").expect_exit(0);
    assert_eq!(cluster.get_json("tuple list result").as_array().unwrap().len(), 3);
}

#[test]
fn worker_that_drops_a_new_handle_is_restarted() {
    for put_counts in ["03", "23"] {
        expect_three_results(&format!("--env PUT_COUNTS={put_counts}"));
    }
}

#[test]
fn worker_that_drops_a_handle_after_a_crash_is_restarted() {
    expect_three_results("--env PUT_COUNTS=113 --env CRASH=1");
}

#[test]
fn worker_may_complete_a_dropped_handle_after_its_own_finish() {
    // The number of calls of a listener that polls differs between executions.
    for put_counts in ["11", "12", "21"] {
        expect_three_results(&format!("--env PUT_COUNTS={put_counts} --env REOPEN=1"));
    }
}

/// It is expected to fail; see journal/bugs/dropped-handle-finishes-job.md.
#[test]
#[should_panic(expected = "is unfinished, so work may be missing")]
fn worker_that_drops_a_handle_a_second_time_is_restarted() {
    expect_three_results("--env PUT_COUNTS=113");
}
