//! The connections of streams to their shim: one OS process for each stream, and one failure for all.

use std::fs;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tuplelog::{FieldType, OpenOptions, template, tuple};

use crate::support::{Background, TestCluster, wait_until};

/// Makes the stream do once what the variable `FAULT` names.
const FAULT_TERM: i64 = 1000;

/// Like `support::run_worker`, with the stream `STREAM` in the role of the rank. It stops cooperatively.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_stream() {
    let index: u32 = std::env::var("STREAM").unwrap().parse().unwrap();
    let options = OpenOptions::new().stream(index);
    let mut process = options.open().unwrap_or_else(|error| panic!("{error}"));
    fs::write(format!("pid-{index}"), std::process::id().to_string()).unwrap();
    let restored = process.restored_checkpoint();
    let mut sum = restored.map_or(0, |bytes| i64::from_le_bytes(bytes.try_into().unwrap()));
    println!("stream {index} restored {sum}");
    process.complete_restore().unwrap();
    loop {
        let template = template!["term", index, FieldType::Int];
        let term = process.take_timeout(&template, Duration::from_millis(100));
        let term = term.unwrap_or_else(|error| panic!("stream {index}: {error}"));
        match term.map(|tuple| tuple.get_int(2).unwrap()) {
            Some(0) => break,
            Some(FAULT_TERM) if fs::File::create_new("fault").is_err() => {}
            Some(FAULT_TERM) => match &*std::env::var("FAULT").unwrap() {
                "close" => {
                    drop(process);
                    return wait_for_kill();
                }
                "reopen" => println!("second open: {}", options.open().unwrap_err()),
                "child" => {
                    let mut child = Command::new(std::env::current_exe().unwrap());
                    assert!(!child.args(std::env::args().skip(1)).status().unwrap().success());
                }
                // SAFETY: the child makes only system calls.
                "fork" if unsafe { libc::fork() } == 0 => wait_for_kill(),
                _ => kill_process(rustix::process::getpid(), Signal::KILL).unwrap(),
            },
            Some(-1) => {
                // The other streams get the answer of stream 0 through the same term.
                while index == 0 && !process.is_suspend_requested().unwrap() {}
                process.suspend(sum.to_le_bytes().to_vec()).unwrap();
                std::process::exit(75);
            }
            Some(term) => {
                sum += term;
                process.put(tuple!["sum", index, sum]).unwrap();
            }
            None => {}
        }
    }
    process.finish().unwrap();
}

fn wait_for_kill() {
    loop {
        std::thread::sleep(Duration::from_secs(600));
    }
}

/// Runs each stream in a script of its own, which hides the exit status and has a next stage. So has the
/// script of its filter, as that of an MPI rank without a stream would.
const SCRIPT: &str = r#"for index in $(seq 0 $((TUPLELOG_STREAM_COUNT - 1))); do
        (STREAM=$index "$@" | (cat; touch stage-filter); touch stage-$index) &
    done
    wait; touch stage"#;

fn build_worker_command(cluster: &TestCluster, arguments: &str) -> Command {
    let mut command = cluster.build_command(&format!("{arguments} -- sh -c"));
    command.args([SCRIPT, "sh"]).arg(std::env::current_exe().unwrap());
    command.args(["--exact", "stream_connections::run_stream", "--ignored", "--nocapture"]);
    command.current_dir(cluster.0.directory());
    command
}

fn start_job(stream_count: u32, fault: &str) -> (TestCluster, Background) {
    let cluster = TestCluster::start(1);
    let arguments = format!("run --space test --stream-count {stream_count} --env FAULT={fault}");
    let job = Background::spawn(&mut build_worker_command(&cluster, &arguments));
    for index in 0..stream_count {
        assert_eq!(cluster.add_term(index, 5), 5);
    }
    (cluster, job)
}

fn get_incarnation(cluster: &TestCluster) -> u64 {
    cluster.get_json("process inspect worker-0")["incarnation"].as_u64().unwrap()
}

/// Checks that both streams continue in a second incarnation, and returns the output and the events.
fn expect_restart(cluster: &TestCluster, job: Background) -> (String, String) {
    wait_until("the worker restarts", || (get_incarnation(cluster) == 2).then_some(()));
    assert_eq!((cluster.add_term(0, 1), cluster.add_term(1, 2)), (6, 7));
    cluster.finish_workers(2);
    (job.expect_exit(0).0, cluster.expect_exit("job events test", 0).0)
}

#[test]
fn death_of_a_stream_restarts_its_worker_also_under_a_restarted_agent() {
    let (mut cluster, job) = start_job(2, "none");
    cluster.0.kill_node("agent-0").unwrap();
    cluster.0.start_stopped_nodes().unwrap();
    assert_eq!(get_incarnation(&cluster), 1);
    let pid = fs::read_to_string(cluster.0.directory().join("pid-1")).unwrap();

    kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), Signal::KILL).unwrap();

    let (output, events) = expect_restart(&cluster, job);
    assert!(output.contains(r#"stream 0: process "worker-0" is fenced"#), "{output}");
    assert!(events.contains(&format!("stream 1 failed: its OS process {pid} ended")), "{events}");
}

#[test]
fn close_second_open_or_death_beside_a_forked_child_restarts_the_worker() {
    for (fault, expected_reason) in
        [("close", "it was closed"), ("reopen", "both opened it"), ("fork", "ended before")]
    {
        let (cluster, job) = start_job(2, fault);

        cluster.get_json(&format!("tuple put term 1 {FAULT_TERM}"));

        let (_, events) = expect_restart(&cluster, job);
        assert!(events.contains("stream 1 failed") && events.contains(expected_reason), "{events}");
    }
}

#[test]
fn child_that_inherits_the_environment_cannot_take_the_only_stream() {
    let (cluster, job) = start_job(1, "child");

    cluster.get_json(&format!("tuple put term 0 {FAULT_TERM}"));

    assert_eq!((cluster.add_term(0, 1), get_incarnation(&cluster)), (6, 1));
    cluster.finish_workers(1);
    assert!(job.expect_exit(0).0.contains("has already been opened by OS process"));
}

fn suspend_job(cluster: &TestCluster, job: Background, stream_count: u32) {
    let suspension = Background::spawn(&mut cluster.build_command("job suspend test --timeout 1h"));
    for index in 0..stream_count {
        cluster.get_json(&format!("tuple put term {index} -1"));
    }
    suspension.expect_exit(0);
    job.expect_exit(75);
    wait_until("the worker ends", || {
        cluster.0.list_all_workers().unwrap().is_empty().then_some(())
    });
}

#[test]
fn script_runs_no_next_stage_after_suspend() {
    for stream_count in [1, 3] {
        let (cluster, job) = start_job(stream_count, "none");
        let list_files = |prefix: &str| {
            let names = fs::read_dir(cluster.0.directory()).unwrap().flatten();
            let names = names.map(|entry| entry.file_name().into_string().unwrap());
            Vec::from_iter(names.filter(|name| name.starts_with(prefix)))
        };

        suspend_job(&cluster, job, stream_count);

        assert_eq!(list_files("stage"), [""; 0]);
        cluster.get_json("job resume test");
        assert_eq!(cluster.add_term(stream_count - 1, 1), 6);
        cluster.finish_workers(stream_count);
        cluster.expect_exit("job attach test", 0);
        assert_eq!(list_files("stage").len(), stream_count as usize + 2);
    }
}

#[test]
fn export_and_branch_have_the_part_of_each_stream() {
    let (cluster, job) = start_job(2, "none");
    assert_eq!(cluster.add_term(1, 2), 7);
    suspend_job(&cluster, job, 2);

    for (index, expected_sum) in [(0, 5_i64), (1, 7)] {
        let path = cluster.0.directory().join(format!("part-{index}"));
        let arguments = format!("process export worker-0 --stream {index} --format raw");
        cluster.get_json(&format!("{arguments} {}", path.display()));
        assert_eq!(fs::read(path).unwrap(), expected_sum.to_le_bytes());
    }
    cluster.expect_exit("job branch test copy", 0);
    cluster.get_json("job resume copy");
    for (index, expected_sum) in [(0, 6), (1, 8)] {
        cluster.get_json(&format!("tuple put --space copy term {index} 1"));
        let sum =
            cluster.get_json(&format!("tuple take --space copy --timeout 120 sum {index} int"));
        assert_eq!(sum[2], expected_sum);
    }
}

#[test]
fn run_and_status_name_a_stream_that_is_never_opened_until_it_is_skipped() {
    let cluster = TestCluster::start(1);
    let mut command = cluster.build_command("run --space test --stream-count 2 -- env STREAM=0");
    command.arg(std::env::current_exe().unwrap()).current_dir(cluster.0.directory());
    command.args(["--exact", "stream_connections::run_stream", "--ignored"]);
    let mut job = Background::spawn(&mut command);

    let notice = std::iter::repeat_with(|| job.read_error_line())
        .find(|line| line.is_empty() || line.contains("replay barrier"));

    assert!(notice.unwrap().contains("waits for worker-0 stream 1;"));
    let barrier = cluster.get_json("status")["replay_barriers"][0].take();
    assert_eq!(barrier["awaited_streams"], serde_json::json!(["worker-0 stream 1"]));
    cluster.get_json("process skip-verification worker-0");
    assert_eq!(cluster.add_term(0, 3), 3);
    let (_, error) = cluster.expect_exit("process skip-verification worker-0", 1);
    assert!(error.contains("no replay barrier waits"), "{error}");
}
