//! Only `finish` ends a process that was ever opened.

use rustix::process::{Pid, Signal, kill_process};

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
    SERVERS.iter().for_each(|name| cluster.0.kill_node(name).unwrap());
    for name in SERVERS {
        copy_directory(&get_data_directory(&cluster, name), &directory.join(name));
    }
    cluster.0.start_stopped_nodes().unwrap();
    create_file("backed-up");
    cluster.finish_workers(1);
    wait_for_file("finished");

    SERVERS.iter().for_each(|name| cluster.0.kill_node(name).unwrap());
    for name in SERVERS {
        cluster.0.remove_rollback_markers(name).unwrap();
        std::fs::remove_dir_all(get_data_directory(&cluster, name)).unwrap();
        copy_directory(&directory.join(name), &get_data_directory(&cluster, name));
    }
    create_file("restored");
    cluster.0.start_stopped_nodes().unwrap();

    cluster.finish_workers(1);
    job.expect_exit(0);
    assert_eq!(cluster.get_json("tuple list term int int"), serde_json::json!([]));
}

#[test]
fn worker_that_leaves_its_program_running_before_any_open_fails() {
    let cluster = TestCluster::start(1);
    let mut command = cluster.build_command("run --space test --max-failures 1 -- sh -c");

    let (_, error) = Background::spawn(command.arg("sleep 600 &")).expect_exit(1);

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
