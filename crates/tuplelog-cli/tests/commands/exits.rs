//! Only `finish` ends a process that was ever opened.

use rustix::process::{Pid, Signal, kill_process};
use tuplelog::{OpenOptions, tuple};

use crate::backlog::SERVERS;
use crate::disks::{copy_directory, get_data_directory};
use crate::support::{Background, TestCluster, get_worker_arguments, wait_until};

/// Starts a job whose worker writes the file `pid` and runs inside a pipeline, which exits with code
/// 0 however the worker ends. While the file `skip` exists, the pipeline does not start the worker.
fn spawn_pipeline_job(cluster: &TestCluster) -> Background {
    let script = r#"test -e skip || sh -c 'echo $$ > pid; exec "$@"' -- "$@" | tee log"#;
    let mut command = cluster.build_command("run --space test --max-failures 3 -- sh -c");
    command.arg(script).args(get_worker_arguments()).current_dir(cluster.0.directory());
    Background::spawn(&mut command)
}

fn kill_pipeline_worker(cluster: &TestCluster) {
    let pid = std::fs::read_to_string(cluster.0.directory().join("pid")).unwrap();
    kill_process(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
}

#[test]
fn worker_killed_inside_a_pipeline_recovers_from_its_checkpoint() {
    let cluster = TestCluster::start(1);
    let job = spawn_pipeline_job(&cluster);
    assert_eq!((cluster.add_term(0, -5), cluster.add_term(0, 2)), (-5, -3));

    kill_pipeline_worker(&cluster);

    cluster.finish_workers(1);
    let (stdout, _) = job.expect_exit(0);
    assert!(stdout.contains("restored -5\n") && stdout.contains("total -3\n"), "{stdout}");
}

#[test]
fn repeated_exit_without_finish_fails_the_job_and_keeps_the_checkpoint() {
    let cluster = TestCluster::start(1);
    let job = spawn_pipeline_job(&cluster);
    assert_eq!((cluster.add_term(0, -5), cluster.add_term(0, 2)), (-5, -3));
    let skip_path = cluster.0.directory().join("skip");
    std::fs::write(&skip_path, "").unwrap();

    kill_pipeline_worker(&cluster);

    let (_, stderr) = job.expect_exit(1);
    assert!(stderr.contains("exit code 0 without a call of `finish`"), "{stderr}");
    std::fs::remove_file(skip_path).unwrap();
    cluster.get_json("job resume test");
    assert_eq!(cluster.add_term(0, 4), 1);
}

fn back_up_servers(cluster: &mut TestCluster) {
    SERVERS.iter().for_each(|name| cluster.0.kill_node(name).unwrap());
    for name in SERVERS {
        copy_directory(&get_data_directory(cluster, name), &cluster.0.directory().join(name));
    }
    cluster.0.start_stopped_nodes().unwrap();
}

/// Leaves the servers stopped.
fn restore_servers(cluster: &mut TestCluster) {
    SERVERS.iter().for_each(|name| cluster.0.kill_node(name).unwrap());
    for name in SERVERS {
        cluster.0.remove_rollback_markers(name).unwrap();
        std::fs::remove_dir_all(get_data_directory(cluster, name)).unwrap();
        copy_directory(&cluster.0.directory().join(name), &get_data_directory(cluster, name));
    }
}

#[test]
fn exit_code_0_does_not_finish_a_process_whose_open_a_restore_has_lost() {
    let mut cluster = TestCluster::start(1);
    let directory = cluster.0.directory().to_owned();
    let create_file = |name| std::fs::write(directory.join(name), "").unwrap();
    let wait_for_file = |name| wait_until(name, || directory.join(name).exists().then_some(()));
    let script = r#"wait_for() { until test -e "$1"; do sleep 0.05; done; }
        touch started; wait_for backed-up; "$@"; touch finished; wait_for restored"#;
    let mut command = cluster.build_command("run --space test -- sh -c");
    command.arg(script).args(get_worker_arguments()).current_dir(&directory);
    let job = Background::spawn(&mut command);
    wait_for_file("started");
    back_up_servers(&mut cluster);
    create_file("backed-up");
    cluster.finish_workers(1);
    wait_for_file("finished");

    restore_servers(&mut cluster);
    create_file("restored");
    cluster.0.start_stopped_nodes().unwrap();

    cluster.finish_workers(1);
    job.expect_exit(0);
    assert_eq!(cluster.get_json("tuple list term int int"), serde_json::json!([]));
}

/// A further handle puts a result between the backup and the restore. `CASE` selects the rest.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_task_worker() {
    let case = std::env::var("CASE").unwrap();
    let request_step = |name: &str| {
        std::fs::write(format!("{name}-requested"), "").unwrap();
        wait_until(name, || std::fs::metadata(format!("{name}-done")).ok());
    };
    let open_handle = |name: &str| OpenOptions::new().name(name).open().unwrap();
    let mut process = tuplelog::open().unwrap();
    if process.restored_checkpoint().is_none() {
        let early_task = (case == "open-in-backup").then(|| open_handle("task"));
        request_step("backup");
        let mut task = early_task.unwrap_or_else(|| open_handle("task"));
        task.put(tuple!["result"]).unwrap();
        task.finish().unwrap();
        request_step("restore");
        if case == "checkpoint" {
            process.checkpoint_and_wait("state").unwrap();
            std::process::exit(1);
        }
        open_handle("later-task").finish().unwrap();
    }
    process.finish().unwrap();
}

fn check_lost_task_is_repeated(case: &str) {
    let mut cluster = TestCluster::start(1);
    let directory = cluster.0.directory().to_owned();
    let create_file = |name| std::fs::write(directory.join(name), "").unwrap();
    let wait_for_file = |name| wait_until(name, || directory.join(name).exists().then_some(()));
    let mut command = cluster.build_command(&format!("run --space test --env CASE={case} --"));
    command.arg(std::env::current_exe().unwrap()).current_dir(&directory);
    let job = Background::spawn(command.args(["--exact", "exits::run_task_worker", "--ignored"]));
    wait_for_file("backup-requested");
    back_up_servers(&mut cluster);
    create_file("backup-done");
    wait_for_file("restore-requested");

    restore_servers(&mut cluster);
    cluster.0.start_stopped_nodes().unwrap();
    // It gets the id of the lost handle, if the backup lacks that.
    cluster.expect_exit("tuple put --space probe result", 0);
    if case == "deleted-space" {
        cluster.expect_exit("space delete probe", 0);
    }
    create_file("restore-done");

    job.expect_exit(0);
    assert_eq!(cluster.get_json("tuple list result").as_array().unwrap().len(), 1);
}

#[test]
fn open_is_refused_after_a_restore_that_has_lost_an_earlier_handle_of_its_worker() {
    check_lost_task_is_repeated("open-after-backup");
}

#[test]
fn open_is_refused_after_a_restore_that_has_lost_the_finish_of_an_earlier_handle() {
    check_lost_task_is_repeated("open-in-backup");
}

#[test]
fn deleted_process_with_the_id_of_a_lost_handle_does_not_hide_a_restore() {
    check_lost_task_is_repeated("deleted-space");
}

#[test]
fn worker_may_delete_the_space_of_its_last_handle() {
    let script = r#""$0" tuple put --space other a; "$0" space delete other; "$0" tuple put b"#;

    run_script(&TestCluster::start(1), "test", script, 0);
}

#[test]
fn checkpoint_is_refused_after_a_restore_that_has_lost_another_handle_of_its_worker() {
    check_lost_task_is_repeated("checkpoint");
}

/// Runs `script` as a job, with the `tuplelog` command as `$0`, and returns its standard error.
fn run_script(cluster: &TestCluster, space: &str, script: &str, expected_code: i32) -> String {
    let mut command =
        cluster.build_command(&format!("run --space {space} --max-failures 1 -- sh -ec"));
    command.args([script, env!("CARGO_BIN_EXE_tuplelog")]).current_dir(cluster.0.directory());
    Background::spawn(&mut command).expect_exit(expected_code).1
}

#[test]
fn worker_that_detaches_its_program_after_a_shell_command_fails() {
    let error = run_script(&TestCluster::start(1), "test", r#""$0" tuple put a; sleep 600 &"#, 1);

    assert!(error.contains("run the program in the foreground"), "{error}");
}

#[test]
fn failure_of_a_detached_program_fails_its_worker_but_a_stopped_daemon_does_not() {
    let cluster = TestCluster::start(1);
    for (space, end, expected_code) in
        [("failed", "exit 3", 1), ("succeeded", "exit 0", 0), ("stopped", "kill $$", 0)]
    {
        // The FIFO keeps the program running until it is an orphan, and then shows its end.
        let script =
            format!("mkfifo {space}; (setsid sh -c 'exec > {space}; {end}' &); cat {space}");
        run_script(&cluster, space, &script, expected_code);
    }
}

#[test]
fn exit_code_of_an_output_filter_does_not_fail_its_worker() {
    let script = "exec bash -c 'exec 2> >(grep warning)'";

    run_script(&TestCluster::start(1), "test", script, 0);
}

#[test]
fn worker_that_has_finished_its_process_may_leave_a_daemon() {
    let cluster = TestCluster::start(1);
    let mut command = cluster.build_command("run --space test -- sh -c");
    let job = Background::spawn(command.arg(r#"sleep 600 & "$@""#).args(get_worker_arguments()));

    cluster.finish_workers(1);

    job.expect_exit(0);
}

#[test]
fn worker_that_leaves_its_program_running_before_any_open_fails() {
    let error = run_script(&TestCluster::start(1), "test", "sleep 600 &", 1);

    assert!(error.contains("run the program in the foreground"), "{error}");
}

/// It is expected to fail; see journal/bugs/detached-program-reported-as-finished.md.
#[test]
#[should_panic(expected = "the job has succeeded")]
fn worker_killed_inside_a_pipeline_before_its_open_is_not_finished() {
    let cluster = TestCluster::start(1);
    let mut command = cluster.build_command("run --space test --max-failures 1 -- sh -c");
    let output = command.arg("sh -c 'kill -KILL $$' | cat").output().unwrap();
    assert!(!output.status.success(), "the job has succeeded");
}
