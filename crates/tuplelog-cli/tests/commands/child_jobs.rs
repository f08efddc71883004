//! A process that a worker spawns in another space is part of the outcome of its job.

use rustix::process::Signal;
use tuplelog::OpenOptions;

use crate::support::{Background, TestCluster, build_command};

#[test]
#[ignore = "this is the worker of the other tests"]
fn run_parent_worker() {
    let script = std::env::var("CHILD_SCRIPT").unwrap();
    let executable = std::env::current_exe().unwrap();
    let mut process = tuplelog::open().unwrap();
    let mut launcher = OpenOptions::new().space("other").name("launcher").open().unwrap();
    launcher.spawn("child", ["sh", "-c", &script, executable.to_str().unwrap()]).unwrap();
    launcher.finish().unwrap();
    process.finish().unwrap();
}

#[test]
#[ignore = "this is the child of the other tests"]
fn run_child_worker() {
    tuplelog::open().unwrap().finish().unwrap();
}

#[test]
#[ignore = "this is the child of another test"]
fn run_spawning_child() {
    let mut launcher = OpenOptions::new().space("third").name("launcher").open().unwrap();
    launcher.spawn("grandchild", ["sleep", "600"]).unwrap();
    launcher.finish().unwrap();
}

const WAIT: &str = "until test -e stop; do sleep 0.05; done";
const FINISH: &str = r#""$0" --exact child_jobs::run_child_worker --ignored"#;

/// Starts `command`, a `run` without its program, and returns once it waits for the child.
fn start_parent(
    mut command: std::process::Command,
    directory: &std::path::Path,
    child_script: &str,
) -> Background {
    // A child job has the working directory of its agent.
    command.args(["--env", &format!("CHILD_SCRIPT=cd {directory:?}; {child_script}"), "--"]);
    command.arg(std::env::current_exe().unwrap()).current_dir(directory);
    command.args(["--exact", "child_jobs::run_parent_worker", "--ignored"]);
    let mut job = Background::spawn(&mut command);
    loop {
        let line = job.read_error_line();
        assert!(!line.is_empty() && !line.contains("job 1 finished"), "`run` has ended: {line}");
        if line.contains("waiting for child job 2") {
            return job;
        }
    }
}

#[test]
fn temporary_cluster_runs_a_child_in_another_space_to_its_end() {
    let directory = tempfile::tempdir().unwrap();
    let script = format!("{WAIT}; {FINISH}; touch result");
    let job = start_parent(build_command("run"), directory.path(), &script);

    std::fs::write(directory.path().join("stop"), "").unwrap();

    job.expect_exit(0);
    assert!(directory.path().join("result").exists());
}

#[test]
fn failure_of_a_child_before_or_after_its_finish_is_reported() {
    for script in [format!("{WAIT}; exit 3"), format!("{FINISH}; {WAIT}; exit 3")] {
        let cluster = TestCluster::start(1);
        let directory = cluster.0.directory();
        let job = start_parent(cluster.build_command("run --space test"), directory, &script);

        std::fs::write(directory.join("stop"), "").unwrap();

        assert!(job.expect_exit(1).1.contains("tuplelog: child failed"));
        cluster.expect_exit("job attach test", 1);
    }
}

#[test]
fn child_of_a_finished_job_is_suspended_by_sigterm_and_resumed_by_run() {
    let cluster = TestCluster::start(1);
    let (directory, script) = (cluster.0.directory(), format!("{WAIT}; {FINISH}"));
    let start_run =
        || start_parent(cluster.build_command("run --space test --resume"), directory, &script);
    let job = start_run();
    job.send_signal(Signal::TERM);
    job.expect_exit(75);
    cluster.expect_exit("job attach test", 75);

    let job = start_run();
    std::fs::write(directory.join("stop"), "").unwrap();

    job.expect_exit(0);
}

#[test]
fn failure_of_a_finished_child_ends_the_wait_for_its_own_child() {
    let cluster = TestCluster::start(1);
    let directory = cluster.0.directory();
    let spawn = FINISH.replace("run_child_worker", "run_spawning_child");
    let script = format!("{spawn}; {FINISH}; {WAIT}; exit 3");
    let job = start_parent(cluster.build_command("run --space test"), directory, &script);

    std::fs::write(directory.join("stop"), "").unwrap();

    assert!(job.expect_exit(1).1.contains(r#"child job 3 in space "third" running"#));
}
