//! Resumes stopped jobs, with the same program and with changed ones.

use std::path::PathBuf;

use serde_json::{Value, json};
use tempfile::TempDir;
use tuplelog::{ANY, FieldType, template, tuple};

use crate::support::{Background, TestCluster, wait_until};

/// The workers run in this directory. Its files stand for their source code, and for their speed.
struct Fixture {
    cluster: TestCluster,
    directory: TempDir,
}

impl Fixture {
    fn start() -> Self {
        Self { cluster: TestCluster::start(1), directory: TempDir::new().unwrap() }
    }

    fn submit_job(&self, options: &str, worker: &str) {
        let mut command =
            self.cluster.build_command(&format!("run --space test --detach {options}"));
        command.args(build_worker_arguments(worker)).current_dir(&self.directory);
        Background::spawn(&mut command).expect_exit(0);
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn write_file(&self, name: &str, contents: &str) {
        std::fs::write(self.get_path(name), contents).unwrap();
    }

    fn wait_for_file(&self, name: &str) {
        wait_until(name, || self.get_path(name).exists().then_some(()));
    }

    fn attach_job(&self, expected_code: i32) -> (String, String) {
        Background::spawn(&mut self.cluster.build_command("job attach test"))
            .expect_exit(expected_code)
    }

    fn take_tuple(&self, template: &str) -> Value {
        self.cluster.get_json(&format!("tuple take --timeout 120 {template}"))
    }
}

/// Returns `--` and the command that runs the ignored test `worker` of this file.
fn build_worker_arguments(worker: &str) -> Vec<String> {
    let program = std::env::current_exe().unwrap().into_os_string().into_string().unwrap();
    let test_name = format!("resumes::{worker}");
    ["--", &program, "--exact", &test_name, "--ignored", "--nocapture"].map(String::from).into()
}

fn wait_for_worker_file(name: &str) {
    wait_until(name, || std::fs::exists(name).unwrap().then_some(()));
}

/// Each rank sends the number in the file `constant` to the other, once the file `start-RANK` exists.
#[test]
#[ignore = "this is the worker of another test"]
fn run_coupled_worker() {
    let constant: i64 = std::fs::read_to_string("constant").unwrap().parse().unwrap();
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    std::fs::write(format!("opened-{rank}-{constant}"), "").unwrap();
    wait_for_worker_file(&format!("start-{rank}"));
    process.put(tuple!["halo", 1 - rank, constant]).unwrap();
    let received = process.take(&template!["halo", rank, FieldType::Int]).unwrap();
    process.put(tuple!["result", rank, received.get_int(2).unwrap()]).unwrap();
    process.finish().unwrap();
}

#[test]
fn old_program_finishes_a_job_after_a_changed_one_has_diverged() {
    let fixture = Fixture::start();
    let cluster = &fixture.cluster;
    fixture.write_file("constant", "7");
    fixture.write_file("start-1", "");
    fixture.submit_job("--count 2 --max-failures 1", "run_coupled_worker");
    fixture.wait_for_file("opened-0-7");
    cluster.get_json("tuple read --timeout 120 halo 0 int");
    cluster.expect_exit("job suspend test --timeout 0s", 0);

    fixture.write_file("constant", "8");
    std::fs::rename(fixture.get_path("start-1"), fixture.get_path("start-0")).unwrap();
    cluster.expect_exit("job resume test", 0);
    fixture.wait_for_file("opened-0-8");
    wait_until("status names the awaited process", || {
        let status = cluster.get_json("status");
        (status["held_jobs"][0]["awaited_processes"] == json!(["worker-1"])).then_some(())
    });
    fixture.write_file("start-1", "");
    assert!(fixture.attach_job(1).1.contains("worker-1"));

    fixture.write_file("constant", "7");
    cluster.expect_exit("job resume test", 0);
    fixture.attach_job(0);
    for rank in [0, 1] {
        assert_eq!(fixture.take_tuple(&format!("result {rank} int"))[2], 7);
    }
}

/// Reads 100 kB in each of 30 steps, and follows the schedule between the steps. In the middle of
/// step 20, it waits for a tuple.
#[test]
#[ignore = "this is the worker of another test"]
fn run_reading_worker() {
    let mut process = tuplelog::open().unwrap();
    for step in process.restored_checkpoint().map_or(0, |bytes| bytes[0])..30 {
        if process.is_checkpoint_due() {
            process.checkpoint(vec![step]).unwrap();
        }
        for index in 0..10 {
            process.read(&template!["table", ANY]).unwrap();
            if (step, index) == (20, 5) {
                process.put(tuple!["waiting"]).unwrap();
                process.take(&template!["continue"]).unwrap();
            }
        }
    }
    process.finish().unwrap();
}

#[test]
fn worker_whose_replay_ends_above_the_retention_limit_continues() {
    let fixture = Fixture::start();
    let cluster = &fixture.cluster;
    fixture.submit_job("--replay-budget 1h --max-failures 1", "run_reading_worker");
    cluster.open_process("producer").put(tuple!["table", vec![0u8; 10_000]]).unwrap();
    fixture.take_tuple("waiting");
    cluster.expect_exit("job suspend test --timeout 0s", 0);
    cluster.expect_exit("space set-limits test --retention-limit 1MiB", 0);
    cluster.get_json("tuple put continue");

    cluster.expect_exit("job resume test", 0);

    fixture.attach_job(0);
}

/// Makes no call. Each incarnation commits one more step and crashes, until step 8.
#[test]
#[ignore = "this is the worker of another test"]
fn run_crashing_worker() {
    let mut process = tuplelog::open().unwrap();
    let step = process.restored_checkpoint().map_or(0, |bytes| bytes[0]);
    if step == 8 {
        return process.finish().unwrap();
    }
    process.checkpoint_and_wait(vec![step + 1]).unwrap();
    std::process::exit(1);
}

#[test]
fn worker_that_commits_a_newer_checkpoint_in_each_incarnation_finishes() {
    let fixture = Fixture::start();
    fixture.submit_job("", "run_crashing_worker");
    fixture.attach_job(0);
}
