//! `process replay` covers the further handles of other threads, and has the variables of the job.

use std::process::{Command, Output};

use tuplelog::{OpenMode, OpenOptions, template, tuple};
use tuplelog_protocol::job::{REPLAY_COMPLETE_LINE, environment};

use crate::support::{TestCluster, expect_exit, wait_until};

/// A thread that nothing joins puts `SAMPLE` through a further handle, and with `FINISH` finishes that. In a
/// replay, it starts only after the own handle has reached the end of its log. With `EXIT`, it then exits.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker() {
    let mut process = tuplelog::open().unwrap();
    std::thread::spawn(|| {
        if let Some(path) = std::env::var_os(environment::REPLAY_RESULT_FILE) {
            let read_results = || std::fs::read_to_string(&path).unwrap();
            wait_until("the end of the own log", || read_results().find(REPLAY_COMPLETE_LINE));
            assert!(OpenOptions::new().name("next-task").open().is_err());
            if std::env::var_os("EXIT").is_some() {
                std::process::exit(0);
            }
        }
        let get_result_length = || {
            Some(std::fs::metadata(std::env::var_os(environment::REPLAY_RESULT_FILE)?).ok()?.len())
        };
        let old_length = get_result_length();
        let mut model = OpenOptions::new().name("model").open().unwrap();
        // Only the file shows the progress of a handle to another OS process.
        assert!(old_length.is_none() || get_result_length() > old_length);
        model.put(tuple!["sample", std::env::var("SAMPLE").unwrap().as_str()]).unwrap();
        match std::env::var_os("FINISH") {
            Some(_) => model.finish().unwrap(),
            None => _ = model.take(&template!["stop"]),
        }
    });
    let _ = process.take(&template!["stop"]);
}

fn run_with_worker(command: &mut Command) -> Output {
    run_with_test(command, "replays::run_worker")
}

fn run_with_test(command: &mut Command, test_name: &str) -> Output {
    command.arg("--").arg(std::env::current_exe().unwrap());
    command.args(["--exact", test_name, "--ignored"]).output().unwrap()
}

#[test]
fn replay_succeeds_only_if_a_detached_thread_repeats_the_log_of_its_handle() {
    for (options, state) in [("", "running"), ("--env FINISH=1", "finished")] {
        let cluster = TestCluster::start(1);
        let arguments = format!("run --space test --detach --env SAMPLE=logged {options}");
        expect_exit(run_with_worker(&mut cluster.build_command(&arguments)), 0);
        cluster.expect_exit("tuple read sample logged", 0);
        let has_state = || cluster.get_json("process inspect model")["state"] == state;
        wait_until("the state of the handle", || has_state().then_some(()));
        let replay_with = |variable: &str, value: &str, expected_code: i32| {
            let arguments = format!("process replay worker-0 -- env {variable}={value} env");
            expect_exit(run_with_worker(&mut cluster.build_command(&arguments)), expected_code).1
        };

        assert!(replay_with("SAMPLE", "changed", 1).contains("the replay failed"));
        assert!(replay_with("EXIT", "1", 1).contains(r#"its further handle "model""#));
        replay_with("SAMPLE", "logged", 0);
    }
}

/// Puts `SAMPLE` through a further handle in each step. A replay lets the live worker run one more step
/// between its two opens.
#[test]
#[ignore = "this is the worker of another test"]
fn run_worker_with_a_monitor() {
    let mut process = tuplelog::open().unwrap();
    if std::env::var_os(environment::READ_ONLY_REPLAY).is_some() {
        let name = format!("driver-{}", std::process::id());
        let mut driver = OpenOptions::new().name(name).mode(OpenMode::Recover).open().unwrap();
        driver.put(tuple!["step"]).unwrap();
        driver.take(&template!["sample", "logged"]).unwrap();
        driver.finish().unwrap();
    }
    let mut monitor = OpenOptions::new().name("monitor").open().unwrap();
    loop {
        monitor.put(tuple!["sample", std::env::var("SAMPLE").unwrap().as_str()]).unwrap();
        process.take(&template!["step"]).unwrap();
    }
}

#[test]
fn replay_compares_the_puts_of_a_handle_whose_log_grows_past_the_own_log() {
    let (cluster, test_name) = (TestCluster::start(1), "replays::run_worker_with_a_monitor");
    let mut command = cluster.build_command("run --space test --detach --env SAMPLE=logged");
    expect_exit(run_with_test(&mut command, test_name), 0);
    cluster.expect_exit("tuple take sample logged", 0);

    for (sample, expected_code) in [("logged", 0), ("changed", 1)] {
        let arguments = format!("process replay worker-0 -- env SAMPLE={sample} env");
        let output = run_with_test(&mut cluster.build_command(&arguments), test_name);
        let (_, error) = expect_exit(output, expected_code);
        assert_eq!(error.contains("the replay failed"), expected_code == 1, "{error}");
    }
}

/// Waits in a further handle. With `SKIP`, it omits the call of its own process.
#[test]
#[ignore = "this is the worker of another test"]
fn run_worker_that_waits_in_a_further_handle() {
    let mut process = tuplelog::open().unwrap();
    if std::env::var_os("SKIP").is_none() {
        process.put(tuple!["task"]).unwrap();
    }
    let mut solver = OpenOptions::new().name("solver").open().unwrap();
    solver.put(tuple!["started"]).unwrap();
    solver.take(&template!["stop"]).unwrap();
}

#[test]
fn replay_may_end_in_a_further_handle_after_the_last_call_of_the_own_log() {
    let cluster = TestCluster::start(1);
    let test_name = "replays::run_worker_that_waits_in_a_further_handle";
    expect_exit(
        run_with_test(&mut cluster.build_command("run --space test --detach"), test_name),
        0,
    );
    cluster.expect_exit("tuple take started", 0);

    for (variable, expected_code) in [(None, 0), (Some(("SKIP", "1")), 1)] {
        let mut command = cluster.build_command("process replay worker-0");
        expect_exit(run_with_test(command.envs(variable), test_name), expected_code);
    }
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_environment_worker() {
    let mut process = tuplelog::open().unwrap();
    let name = process.name().to_owned();
    if name == "worker-0" {
        process.spawn("child", std::env::args()).unwrap();
    }
    process.put(tuple![name.as_str(), std::env::var("SAMPLE").unwrap().as_str()]).unwrap();
    let _ = process.take(&template!["stop"]);
}

#[test]
fn replay_of_a_worker_or_its_child_has_the_variables_of_the_job() {
    let cluster = TestCluster::start(1);
    let run_program = |command: &mut Command| {
        expect_exit(run_with_test(command, "replays::run_environment_worker"), 0).1
    };
    run_program(&mut cluster.build_command("run --space test --detach --env SAMPLE=logged"));
    for name in ["worker-0", "child"] {
        cluster.expect_exit(&format!("tuple read {name} logged"), 0);
        let build_replay = || cluster.build_command(&format!("process replay {name}"));

        assert!(!run_program(&mut build_replay()).contains("SAMPLE"));
        assert!(run_program(build_replay().env("SAMPLE", "other")).contains("value of SAMPLE"));
    }
}
