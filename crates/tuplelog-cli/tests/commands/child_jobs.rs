//! A process that a worker spawns in another space is part of the outcome of its job.

use rustix::process::Signal;
use tuplelog::{OpenOptions, template, tuple};

use crate::support::{Background, TestCluster, build_command, wait_until};

#[test]
#[ignore = "this is the worker of the other tests"]
fn run_parent_worker() {
    let script = std::env::var("CHILD_SCRIPT").unwrap();
    let executable = std::env::current_exe().unwrap();
    let mut process = tuplelog::open().unwrap();
    let mut launcher = OpenOptions::new().space("other").name("launcher").open().unwrap();
    launcher.spawn("child", ["sh", "-c", &script, executable.to_str().unwrap()]).unwrap();
    launcher.finish().unwrap();
    if let Ok(space) = std::env::var("SIBLING_SPACE") {
        spawn_sleeping_process(&space, "sibling");
    }
    if std::env::var_os("AWAITS_RESULT").is_some() {
        process.put(tuple!["spawned"]).unwrap();
        process.take(&template!["result"]).unwrap();
    }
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
    spawn_sleeping_process("third", "grandchild");
}

fn spawn_sleeping_process(space: &str, name: &str) {
    let mut launcher = OpenOptions::new().space(space).name("launcher").open().unwrap();
    launcher.spawn(name, ["sleep", "600"]).unwrap();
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

#[track_caller]
fn wait_for_notice(job: &mut Background, text: &str) {
    let mut lines =
        std::iter::repeat_with(|| job.read_error_line()).take_while(|it| !it.is_empty());
    assert!(lines.any(|line| line.contains(text)), "`run` has ended without {text:?}");
}

#[test]
fn child_of_a_job_that_failed_after_its_finish_is_awaited_and_suspended() {
    let cluster = TestCluster::start(1);
    let spawn = FINISH.replace("run_child_worker", "run_spawning_child");
    let (directory, script) = (cluster.0.directory(), format!("{spawn}; {FINISH}; {WAIT}; exit 3"));
    let job = start_parent(cluster.build_command("run --space test"), directory, &script);
    std::fs::write(directory.join("stop"), "").unwrap();
    let has_finished = || cluster.get_json("job list")[1]["state"] == "finished";
    wait_until("the end of the child", || has_finished().then_some(()));

    job.send_signal(Signal::TERM);

    let errors = job.expect_exit(75).1;
    assert!(errors.contains(r#"child job 3 in space "third" suspended"#), "{errors}");
    cluster.expect_exit("job cancel third", 0);
    assert!(cluster.expect_exit("job attach test", 1).1.contains("child failed after"));
}

#[test]
fn cancellation_of_a_child_ends_the_wait_for_its_own_child() {
    for arguments in ["job cancel other", "space delete other --force"] {
        let cluster = TestCluster::start(1);
        let script =
            format!("{}; {WAIT}", FINISH.replace("run_child_worker", "run_spawning_child"));
        let mut job =
            start_parent(cluster.build_command("run --space test"), cluster.0.directory(), &script);
        wait_for_notice(&mut job, "waiting for child job 3");

        cluster.expect_exit(arguments, 0);

        job.expect_exit(1);
    }
}

#[test]
fn deletion_of_an_unfinished_or_failed_child_is_reported() {
    for has_failed in [false, true] {
        let cluster = TestCluster::start(1);
        let (directory, script) = (cluster.0.directory(), format!("{WAIT}; {FINISH}; exit 3"));
        let mut job =
            Some(start_parent(cluster.build_command("run --space test"), directory, &script));
        if let Some(job) = job.take_if(|_| has_failed) {
            std::fs::write(directory.join("stop"), "").unwrap();
            job.expect_exit(1);
        }

        cluster.expect_exit("space delete other --force", 0);

        let expected = r#"child job 2 had not succeeded when its space "other" was deleted"#;
        assert!(job.is_none_or(|job| job.expect_exit(1).1.contains(expected)));
        assert!(cluster.expect_exit("job attach test", 1).1.contains(expected));
    }
}

#[test]
fn deletion_of_a_successful_child_leaves_its_own_child_in_the_outcome() {
    let cluster = TestCluster::start(1);
    let directory = cluster.0.directory();
    let spawn = FINISH.replace("run_child_worker", "run_spawning_child");
    // The parent has finished before this `spawn`, so only the child links it to the grandchild.
    let script = format!("{WAIT}; {spawn}; {FINISH}");
    let job = start_parent(cluster.build_command("run --space test"), directory, &script);
    std::fs::write(directory.join("stop"), "").unwrap();
    let has_finished = || cluster.get_json("job list")[1]["state"] == "finished";
    wait_until("the end of the child", || has_finished().then_some(()));

    cluster.expect_exit("space delete other", 0);
    cluster.expect_exit("job cancel third", 0);

    let errors = job.expect_exit(1).1;
    assert!(errors.contains(r#"child job 3 in space "third" cancelled"#), "{errors}");
    assert!(!errors.contains("was deleted"), "{errors}");
    cluster.expect_exit("space delete third", 0);
    assert!(cluster.expect_exit("job attach test", 1).1.contains("child job 3 had not succeeded"));
}

#[test]
fn children_of_a_second_deleted_child_are_not_awaited() {
    let cluster = TestCluster::start(1);
    let spawn = FINISH.replace("run_child_worker", "run_spawning_child");
    let command = cluster.build_command("run --space test --env SIBLING_SPACE=sibling");
    let job = start_parent(command, cluster.0.directory(), &format!("{spawn}; exec sleep 600"));
    wait_until("the grandchild exists", || cluster.get_json("job list").get(3).map(drop));

    cluster.expect_exit("space delete sibling --force", 0);
    cluster.expect_exit("space delete other --force", 0);

    job.expect_exit(1);
}

/// Starts a parent that takes the tuple `("result",)` after its `spawn`.
fn start_waiting_parent(cluster: &TestCluster, child_script: &str) -> Background {
    let mut command = cluster.build_command("run --space test --env AWAITS_RESULT=1");
    command.args(["--env", &format!("CHILD_SCRIPT={child_script}"), "--"]);
    command.arg(std::env::current_exe().unwrap());
    Background::spawn(command.args(["--exact", "child_jobs::run_parent_worker", "--ignored"]))
}

#[test]
fn stopped_child_is_reported_while_its_parent_waits() {
    let cluster = TestCluster::start(1);
    let mut job = start_waiting_parent(&cluster, "exec sleep 600");
    wait_for_notice(&mut job, "submitted job 1");
    cluster.expect_exit("tuple read spawned", 0);

    cluster.expect_exit("job cancel other", 0);

    wait_for_notice(&mut job, r#"may wait for child job 2 in space "other""#);
    cluster.expect_exit("tuple put result", 0);
    job.expect_exit(1);
}

#[test]
fn failed_child_ends_run_while_its_parent_waits() {
    let cluster = TestCluster::start(1);

    let errors = start_waiting_parent(&cluster, "exit 3").expect_exit(1).1;

    assert!(errors.contains(r#"child job 2 in space "other" failed"#), "{errors}");
}

#[test]
fn run_resumes_a_child_whose_processes_have_all_finished() {
    let cluster = TestCluster::start(1);
    let (directory, script) = (cluster.0.directory(), format!("{FINISH}; touch finished; {WAIT}"));
    let start_run =
        || start_parent(cluster.build_command("run --space test --resume"), directory, &script);
    let _first_run = start_run();
    wait_until("the finish", || directory.join("finished").exists().then_some(()));
    cluster.expect_exit("job suspend other", 0);

    let _second_run = start_run();

    assert_eq!(cluster.get_json("job list")[1]["state"], "running");
}
