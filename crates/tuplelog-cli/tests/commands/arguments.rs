//! Arguments are read as they are meant, or refused with the cause.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tuplelog_local::LocalOptions;

use crate::support::{Background, TestCluster, build_command, expect_exit, wait_until};

fn list_job_states(cluster: &TestCluster) -> Vec<Value> {
    let jobs = cluster.get_json("job list");
    jobs.as_array().unwrap().iter().map(|job| job["state"].clone()).collect()
}

#[track_caller]
fn expect_refusal(command: &mut Command, expected_code: i32, expected_cause: &str) {
    let (_, stderr) = expect_exit(command.output().unwrap(), expected_code);
    assert!(stderr.contains(expected_cause), "{stderr}");
}

#[test]
fn ambiguous_job_argument_changes_no_job() {
    let cluster = TestCluster::start(0);
    for options in ["--space 0", "--space 1", "--space shared --name a", "--space shared --name b"]
    {
        cluster.get_json(&format!("run --detach {options} -- true"));
    }

    for arguments in ["cancel 1", "suspend 1", "resume 1", "logs 1", "attach 1", "cancel shared"] {
        expect_refusal(&mut cluster.build_command(&format!("job {arguments}")), 1, "ambiguous");
    }

    assert_eq!(list_job_states(&cluster), ["running"; 4]);
    cluster.get_json("job cancel 1 --by space");
    cluster.get_json("job suspend 1 --by id");
    cluster.get_json("job cancel 3");
    cluster.get_json("job suspend shared");
    assert_eq!(list_job_states(&cluster), ["suspended", "cancelled", "cancelled", "suspended"]);
}

#[test]
fn resume_continues_only_the_job_that_the_arguments_describe() {
    const RUN: &str = "run --space test --detach --resume";
    let cluster = TestCluster::start(0);
    cluster.get_json(&format!("{RUN} --env DEPTH=1 -- model 1"));
    cluster.get_json("job suspend 1");

    for (arguments, expected_cause) in [
        ("-- model 2", r#"runs ["model", "1"], not ["model", "2"]"#),
        ("-n 2 -- model 1", "2 x worker"),
        ("--env DEPTH=2 -- model 1", "variable \"DEPTH\""),
        ("--key queue= -- model 1", "keys are fixed"),
    ] {
        expect_refusal(
            &mut cluster.build_command(&format!("{RUN} {arguments}")),
            1,
            expected_cause,
        );
    }
    let mut command = cluster.build_command(&format!("{RUN} -- model 1"));
    expect_refusal(command.current_dir(cluster.0.directory()), 1, "working directory");

    cluster.get_json("run --space test --detach --name plot -- plot");
    cluster.get_json("job suspend 2");
    assert_eq!(list_job_states(&cluster), ["suspended"; 2]);
    let mut command = cluster.build_command(&format!("{RUN} --env DEPTH=1 -- model 1"));
    expect_exit(command.env("PYTHONPATH", "changed").output().unwrap(), 0);
    assert_eq!(list_job_states(&cluster), ["running", "suspended"]);
}

#[test]
fn read_and_take_create_no_space() {
    let cluster = TestCluster::start(0);
    let take = Background::spawn(&mut cluster.build_command("tuple take result int"));

    for arguments in ["read --timeout 0", "take --timeout 0.2", "list"] {
        let mut command = cluster.build_command(&format!("tuple {arguments} --space tset a"));
        expect_refusal(&mut command, 1, "no space \"tset\"");
    }

    assert_eq!(cluster.get_json("space list"), json!([]));
    cluster.get_json("tuple put result 7");
    assert_eq!(take.expect_exit(0).0, "(\"result\", 7)\n");
}

#[test]
fn job_file_accepts_seconds_and_home_paths() {
    let cluster = TestCluster::start(1);
    let home = fs::canonicalize(cluster.0.directory()).unwrap().join("home");
    fs::create_dir_all(home.join("jobs")).unwrap();
    let build_run = |settings: &str| {
        let group = "[[group]]\ncommand = [\"pwd\"]\nstream_count = 0\nworking_directory = \"~\"";
        fs::write(home.join("jobs/job.toml"), format!("{settings}\n{group}")).unwrap();
        let mut command = cluster.build_command("run --space test ~/jobs/job.toml");
        command.env("HOME", &home);
        command
    };
    expect_refusal(&mut build_run("replay_budget = \"2M\""), 1, "m for minutes");
    expect_refusal(&mut build_run("output_directory = \"~ada/logs\""), 1, "write it in full");

    let output = build_run("replay_budget = 45\noutput_directory = \"~/logs\"").output().unwrap();

    assert_eq!(expect_exit(output, 0).0, format!("[worker-0] {}\n", home.display()));
    assert!(home.join("logs").is_dir() && !home.join("jobs/~").exists());
    assert_eq!(cluster.get_json("space inspect test")["replay_budget_seconds"], 45.0);
}

#[test]
fn options_and_cluster_files_read_durations_and_home_paths_as_job_files_do() {
    let home = tempfile::tempdir().unwrap();
    let build_home_command = |arguments: &str| {
        let mut command = build_command(arguments);
        command.env("HOME", home.path()).current_dir(home.path());
        command
    };
    for arguments in ["init --dir=~/x --repair-delay 2M", "server --data-dir x --scrub-period 2M"] {
        expect_refusal(&mut build_home_command(arguments), 2, "m for minutes");
    }

    expect_exit(build_home_command("init --dir=~/cluster").output().unwrap(), 0);

    let path = home.path().join("cluster/server.toml");
    let text = fs::read_to_string(&path).unwrap();
    for (value, replacement, expected_cause) in [
        ("\"10s\"", "2", "lease is 2s"),
        ("\"30s\"", "\"2M\"", "m for minutes"),
        ("server.pem", "~/missing.pem", home.path().join("missing.pem").to_str().unwrap()),
    ] {
        fs::write(&path, text.replace(value, replacement)).unwrap();
        let mut command = build_home_command("space list --cluster=~/cluster/server.toml");
        expect_refusal(&mut command, 1, expected_cause);
    }
}

#[test]
fn process_of_a_suspended_job_is_finished_only_with_force() {
    let cluster = TestCluster::start(1);
    cluster.spawn_job("--detach").expect_exit(0);
    assert_eq!(cluster.add_term(0, 1), 1);
    cluster.get_json("job suspend test");

    expect_refusal(&mut cluster.build_command("process finish worker-0"), 1, "--force");

    assert_eq!(list_job_states(&cluster), ["suspended"]);
    cluster.get_json("process finish worker-0 --force");
    assert_eq!(list_job_states(&cluster), ["finished"]);
}

#[test]
fn name_of_a_removed_and_a_current_store_is_ambiguous_for_activate() {
    let mut cluster =
        TestCluster::start_with(LocalOptions { server_count: 4, ..Default::default() });
    Background::spawn(&mut cluster.build_command("node drain server-3 --wait")).expect_exit(0);
    cluster.0.stop_node("server-3").unwrap();
    cluster.get_json("node remove server-3");
    fs::remove_dir_all(&cluster.0.get_node("server-3").unwrap().data_dir).unwrap();
    cluster.0.spawn_node("server-3").unwrap();
    wait_until("the new store registers", || {
        (cluster.get_json("node list").as_array().unwrap().len() == 4).then_some(())
    });

    expect_refusal(&mut cluster.build_command("node activate server-3"), 1, "one of the ids");
}
