//! `process replay` covers every stream, and has the variables of the job.

use std::process::{Command, Output};

use tuplelog::{template, tuple};

use crate::support::{TestCluster, expect_exit};

fn run_with_test(command: &mut Command, test_name: &str) -> Output {
    command.arg("--").arg(std::env::current_exe().unwrap());
    command.args(["--exact", test_name, "--ignored"]).output().unwrap()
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
