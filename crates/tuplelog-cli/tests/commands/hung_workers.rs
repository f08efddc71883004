//! A hung worker is named by `status`, and replaced by an operator or by `progress_timeout`.

use std::time::Duration;

use tuplelog::{template, tuple};

use crate::support::{Background, TestCluster, wait_until};

/// Ranks 1 and 2 wait for a tuple of rank 0, which hangs in its first `HANG_COUNT` incarnations.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker() {
    let mut process = tuplelog::open().unwrap();
    if process.rank() == Some(0) {
        std::fs::write("pid", std::process::id().to_string()).unwrap();
        process.put(tuple!["started"]).unwrap();
        if process.incarnation().0 <= std::env::var("HANG_COUNT").unwrap().parse().unwrap() {
            std::thread::sleep(Duration::from_secs(600));
        }
        process.put(tuple!["result"]).unwrap();
    } else {
        process.read(&template!["result"]).unwrap();
    }
    process.finish().unwrap();
}

fn spawn_job(cluster: &TestCluster, options: &str) -> Background {
    let mut command = cluster.build_command(&format!("run --space test -n 3 {options} --"));
    command.arg(std::env::current_exe().unwrap()).current_dir(cluster.0.directory());
    Background::spawn(command.args(["--exact", "hung_workers::run_worker", "--ignored"]))
}

#[test]
fn status_names_the_hung_worker_and_process_restart_replaces_only_it() {
    let cluster = TestCluster::start(1);
    let job = spawn_job(&cluster, "--env HANG_COUNT=1 --max-failures 1");

    let status = wait_until("a straggler is listed", || {
        let status = cluster.get_json("status");
        let row = &status["stragglers"][0];
        (row["blocked_process_count"] == 2 && row["pid"].is_u64()).then_some(status)
    });

    let row = &status["stragglers"][0];
    let pid = std::fs::read_to_string(cluster.0.directory().join("pid")).unwrap();
    assert_eq!((row["process"].as_str(), row["pid"].to_string()), (Some("worker-0"), pid));
    assert_eq!(row["host"].as_str(), rustix::system::uname().nodename().to_str().ok());
    assert!(row["seconds_since_call"].as_u64() >= Some(5), "{row}");
    assert!(status["warnings"].to_string().contains("waiting for worker-0"), "{status}");
    cluster.get_json("process restart worker-0");
    job.expect_exit(0);
    assert_eq!(cluster.get_json("job list")[0]["restart_count"], 1);
}

#[test]
fn progress_timeout_restarts_the_hung_worker_and_not_the_blocked_ones() {
    let cluster = TestCluster::start(1);
    spawn_job(&cluster, "--env HANG_COUNT=1 --progress-timeout 3s").expect_exit(0);
    assert_eq!(cluster.get_json("job list")[0]["restart_count"], 1);
}

#[test]
fn worker_that_always_hangs_fails_its_job() {
    let cluster = TestCluster::start(1);
    let job = spawn_job(&cluster, "--env HANG_COUNT=99 --progress-timeout 1s --max-failures 2");
    let (_, stderr) = job.expect_exit(1);
    assert!(stderr.contains("no call within the progress_timeout of 1s"), "{stderr}");
}
