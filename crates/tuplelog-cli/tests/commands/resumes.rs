//! Continues jobs after stops and crashes, with the same program and with changed ones.

use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tuplelog::{ANY, Array, FieldType, Group, OpenOptions, Reduction, template, tuple};
use tuplelog_admin::Admin;
use tuplelog_local::Signal;
use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{CheckpointId, Digest, Sequence};
use tuplelog_protocol::parts::CommitKind;

use crate::support::{Background, TestCluster, wait_until};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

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
        (status["replay_barriers"][0]["awaited_streams"] == json!(["worker-1"])).then_some(())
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

const RING_SIZE: u32 = 4;
const RING_STEP_COUNT: i64 = 30;

/// Passes halos around a ring, with noise that no `record` logs.
/// Rank 0 waits for a tuple in step 20, and each rank has a checkpoint of step 10.
#[test]
#[ignore = "this is the worker of another test"]
fn run_noisy_worker() {
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    let first_step = process.restored_checkpoint().map_or(0, |bytes| bytes[0].into());
    for step in first_step..RING_STEP_COUNT {
        let cells: Vec<f64> = (0..8000).map(|_| step as f64 + 1e-13 * fastrand::f64()).collect();
        let halo = tuple![
            "halo",
            (rank + 1) % RING_SIZE,
            step,
            Array::from_elements(&[8000], &cells).unwrap()
        ];
        let received = process.put_and_take_each(vec![halo], &[template!["halo", rank, step, ANY]]);
        let cells = received.unwrap()[0].get_array(3).unwrap().to_elements::<f64>().unwrap();
        process.put(tuple!["received", rank, step, cells[0]]).unwrap();
        if step == 9 {
            process.checkpoint_and_wait(vec![10]).unwrap();
        } else if (rank, step) == (0, 20) {
            process.put(tuple!["waiting"]).unwrap();
            process.take(&template!["continue"]).unwrap();
        }
    }
    process.finish().unwrap();
}

#[test]
fn noisy_ring_stops_at_its_first_recovery_and_finishes_once_that_is_accepted() {
    let fixture = Fixture::start();
    let cluster = &fixture.cluster;
    fixture.submit_job(&format!("--count {RING_SIZE} --max-failures 2"), "run_noisy_worker");
    fixture.take_tuple("waiting");
    cluster.find_worker("worker-2").handle.send_signal(Signal::KILL);
    assert!(fixture.attach_job(1).1.contains("worker-2"));
    assert!(cluster.expect_exit("job logs test worker-2", 0).0.contains("DifferentContents"));
    cluster.get_json("tuple put continue");

    cluster.expect_exit("job resume test --accept-divergence", 0);

    fixture.attach_job(0);
    assert!(cluster.expect_exit("job events test", 0).0.contains("divergence accepted"));
    let mut reader = cluster.open_process("reader");
    let reports = reader.read_all(&template!["received", ANY, ANY, ANY], None).unwrap();
    let mut keys: Vec<_> =
        reports.iter().map(|row| (row.get_int(1).unwrap(), row.get_int(2).unwrap())).collect();
    keys.sort_unstable();
    let expected =
        (0..RING_SIZE.into()).flat_map(|rank| (0..RING_STEP_COUNT).map(move |step| (rank, step)));
    assert_eq!(keys, Vec::from_iter(expected));
    for row in &reports {
        assert!((row.get_float(3).unwrap() - row.get_int(2).unwrap() as f64).abs() < 1e-12);
    }
    reader.finish().unwrap();
    cluster.expect_exit("job delete test", 0);
    wait_until("only the reports remain", || {
        let status = cluster.get_json("status");
        (status["tuple_count"] == reports.len() && status["chunk_count"] == 0).then_some(())
    });
}

/// Counts steps until its job is suspended. It saves a checkpoint whenever one is due.
#[test]
#[ignore = "this is the worker of another test"]
fn run_cooperative_worker() {
    let mut process = tuplelog::open().unwrap();
    for step in 0i64.. {
        let is_requested = i64::from(process.is_suspend_requested().unwrap());
        if process.allreduce(is_requested, Reduction::Max, None).unwrap() == 1.into() {
            process.suspend(step.to_string()).unwrap();
            assert!(matches!(process.finish(), Err(tuplelog::Error::Suspended { .. })));
            std::thread::sleep(POLL_INTERVAL);
            return std::fs::write(format!("closed-{}", process.rank().unwrap()), "").unwrap();
        }
        if process.is_checkpoint_due() {
            process.checkpoint("periodic").unwrap();
        }
        std::fs::write("running", "").unwrap();
    }
}

/// Shares nothing with `run_cooperative_worker` but the format of its last checkpoint.
#[test]
#[ignore = "this is the worker of another test"]
fn run_changed_worker() {
    let mut process = tuplelog::open().unwrap();
    let step: i64 =
        str::from_utf8(process.restored_checkpoint().unwrap()).unwrap().parse().unwrap();
    let version = std::env::var("MODEL_VERSION").unwrap();
    process.put(tuple!["continued", process.rank().unwrap(), step, version]).unwrap();
    process.finish().unwrap();
}

#[test]
fn job_that_stopped_cooperatively_resumes_with_another_program() {
    let fixture = Fixture::start();
    let cluster = &fixture.cluster;
    fixture.submit_job("--count 3 --max-failures 1", "run_cooperative_worker");
    fixture.wait_for_file("running");
    assert!(cluster.expect_exit("job update test --standby", 1).1.contains("job suspend"));

    assert_eq!(cluster.get_json("job suspend test --timeout 1h")["state"], "suspended");
    assert!((0..3).all(|rank| fixture.get_path(&format!("closed-{rank}")).exists()));
    let mut update = cluster.build_command("job update test --env MODEL_VERSION=2 --standby");
    Background::spawn(update.args(build_worker_arguments("run_changed_worker"))).expect_exit(0);
    cluster.expect_exit("job resume test", 0);

    fixture.attach_job(0);
    let reports = [0, 1, 2].map(|rank| fixture.take_tuple(&format!("continued {rank} int str")));
    assert!(
        reports.iter().all(|report| report[2] == reports[0][2] && report[3] == "2"),
        "{reports:?}"
    );
}

#[test]
fn job_resumes_with_the_programs_of_a_new_search_path() {
    let fixture = Fixture::start();
    let run_command = |environment: &str, arguments: &str, expected_code| {
        let mut command = fixture.cluster.build_command(arguments);
        command.env("PATH", fixture.get_path(environment)).current_dir(&fixture.directory);
        Background::spawn(&mut command).expect_exit(expected_code)
    };
    for (environment, program) in [("old", "/bin/false"), ("new", "/bin/true")] {
        std::fs::create_dir(fixture.get_path(environment)).unwrap();
        symlink(program, fixture.get_path(environment).join("model")).unwrap();
    }
    for space in ["first", "second"] {
        run_command(
            "old",
            &format!("run --space {space} --stream-count 0 --max-failures 1 -- model"),
            1,
        );
    }

    run_command("new", "run --resume --space first --stream-count 0 --max-failures 1 -- model", 0);

    assert!(run_command("new", "job update second", 1).1.contains("nothing to update"));
    assert!(run_command("new", "job update second --group x --standby", 1).1.contains("worker"));
    run_command("new", "job update second --env PATH --progress-timeout 1h", 0);
    run_command("old", "job resume second", 0);
    run_command("old", "job attach second", 0);
}

/// Rank 2 finishes at once. Rank 0 spawns `child`. Each of the others adds the terms that it takes, of
/// which the first that is 0 ends it, and stops cooperatively. Ranks 0 and 1 form a group before the
/// stop, and use it in each worker.
#[test]
#[ignore = "this is the worker of another test"]
fn run_branching_worker() {
    let mut process = tuplelog::open().unwrap();
    let name = process.name().to_owned();
    let restored =
        process.restored_checkpoint().map(|bytes| str::from_utf8(bytes).unwrap().parse());
    let mut sum: i64 = restored.clone().map_or(0, Result::unwrap);
    let group = Group::new("pair", 0..2).unwrap();
    match (&*name, restored) {
        ("worker-2", _) => return process.finish().unwrap(),
        ("worker-0", None) => {
            process.spawn("child", &build_worker_arguments("run_branching_worker")[1..]).unwrap();
        }
        _ => {}
    }
    if name != "child" {
        let value = process.broadcast(Some((sum + 1000).into()), 0, Some(&group)).unwrap();
        assert_eq!(value, (sum + 1000).into());
    }
    while !process.is_suspend_requested().unwrap() {
        let term = process.take_timeout(&template!["term", &*name, FieldType::Int], POLL_INTERVAL);
        match term.unwrap().map(|term| term.get_int(2).unwrap()) {
            Some(0) => return process.finish().unwrap(),
            Some(term) => sum += term,
            None => continue,
        }
        process.put(tuple!["sum", &*name, sum]).unwrap();
    }
    process.suspend(sum.to_string()).unwrap();
}

#[test]
fn branch_keeps_a_generation_from_which_several_jobs_continue() {
    let fixture = Fixture::start();
    let cluster = &fixture.cluster;
    let add_terms = |space: &str, term: i64| {
        ["worker-0", "worker-1", "child"].map(|name| {
            cluster.get_json(&format!("tuple put --space {space} term {name} {term}"));
            (term != 0)
                .then(|| fixture.take_tuple(&format!("--space {space} sum {name} int"))[2].clone())
        })
    };
    fixture.submit_job("--count 3 --max-failures 1", "run_branching_worker");
    add_terms("test", 5);
    let large = tuple!["large", vec![7u8; 5 << 20]];
    let mut producer = cluster.open_process("producer");
    producer
        .put_many((0..3000).map(|index| tuple!["queue", index]).chain([large.clone()]).collect())
        .unwrap();
    assert!(cluster.expect_exit("job branch test kept", 1).1.contains("job suspend"));
    cluster.expect_exit("job suspend test --timeout 1h", 0);
    assert!(cluster.expect_exit("job branch test kept", 1).1.contains(r#""producer" has made"#));
    producer.finish().unwrap();

    assert_eq!(cluster.get_json("job branch test kept")["finished_count"], 1);

    assert!(cluster.expect_exit("job branch test kept", 1).1.contains("exists"));
    cluster.expect_exit("space delete test --force", 0);
    for (space, term) in [("first", 10), ("second", 20)] {
        cluster.expect_exit(&format!("job branch kept {space}"), 0);
        cluster.expect_exit(&format!("job resume {space}"), 0);
        assert_eq!(add_terms(space, term), [(); 3].map(|()| Some(json!(5 + term))));
        add_terms(space, 0);
        Background::spawn(&mut cluster.build_command(&format!("job attach {space}")))
            .expect_exit(0);
        let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space(space);
        let reopened = options.clone().name("producer").open();
        assert!(matches!(reopened, Err(tuplelog::Error::AlreadyFinished { .. })), "{reopened:?}");
        let mut reader = options.name("reader").open().unwrap();
        assert!(reader.try_take(&template!["large", ANY]).unwrap() == Some(large.clone()));
        let queue = reader.read_all(&template!["queue", ANY], None).unwrap();
        assert!(queue.into_iter().eq((0..3000).map(|index| tuple!["queue", index])));
    }
}

/// Takes 8 tuples of 100 kB, and saves no checkpoint. A standby waits for a file after the first 4.
#[test]
#[ignore = "this is the worker of another test"]
fn run_retaining_worker() {
    let mut process = tuplelog::open().unwrap();
    for index in 0..8 {
        if index == 4 && process.is_standby() {
            std::fs::write("standby-replayed", "").unwrap();
            wait_for_worker_file("standby-continues");
        }
        process.take(&template!["input", index, ANY]).unwrap();
        process.put(tuple!["output", index]).unwrap();
    }
    process.finish().unwrap();
}

#[test]
fn standby_counts_retention_from_a_checkpoint_that_committed_after_its_gather() {
    let fixture = Fixture { cluster: TestCluster::start(3), directory: TempDir::new().unwrap() };
    let cluster = &fixture.cluster;
    fixture
        .submit_job("--standby --retention-limit 450000 --max-failures 1", "run_retaining_worker");
    let mut producer = cluster.open_process("producer");
    let mut run_step = |index: i64| {
        producer.put(tuple!["input", index, vec![0u8; 100_000]]).unwrap();
        producer
            .take_timeout(&template!["output", index], Duration::from_secs(60))
            .unwrap()
            .unwrap();
    };
    (0..4).for_each(&mut run_step);
    let agent = cluster.get_json("process inspect worker-0")["agent"].take();
    cluster.0.kill_machine(agent.as_str().unwrap()).unwrap();
    fixture.wait_for_file("standby-replayed");

    // This stands for a commit of the original that was delayed. Nothing restores the checkpoint.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let admin = Admin::connect(&cluster.0.cluster_file()).unwrap();
        let opened = admin.describe_process("test", "worker-0", 0).await.unwrap();
        let id = CheckpointId { incarnation: opened.incarnation, counter: 1 };
        let manifest = CheckpointManifest {
            mark: CheckpointMark { id, sequence: Sequence(7) },
            call_hash: Default::default(),
            length: 0,
            digest: Digest::compute(&[]),
            is_streamed: false,
        };
        let request = ControlRequest::CommitCheckpoint {
            process: opened.process,
            manifests: vec![manifest],
            kind: CommitKind::Current,
        };
        admin.request_control(request).await.unwrap();
    });
    fixture.write_file("standby-continues", "");

    (4..8).for_each(run_step);
    fixture.attach_job(0);
}
