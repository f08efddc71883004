//! What an operator sees of a job that runs without a fault.

use std::time::Duration;

use tuplelog::{template, tuple};

use crate::support::{Background, TestCluster, wait_until};

/// In each step rank 1 computes for 2 s and the others for 0.2 s, and all then wait for rank 1.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker() {
    let mut process = tuplelog::open().unwrap();
    let is_slow = process.rank() == Some(1);
    for step in 0..300 {
        std::thread::sleep(Duration::from_millis(if is_slow { 2000 } else { 200 }));
        if is_slow {
            process.put(tuple!["step", step]).unwrap();
        }
        process.read(&template!["step", step]).unwrap();
    }
}

#[test]
fn status_names_the_rank_that_computes_longer_than_its_group() {
    let cluster = TestCluster::start(1);
    let mut command = cluster.build_command("run --space test -n 3 --detach --");
    command.arg(std::env::current_exe().unwrap());
    Background::spawn(command.args(["--exact", "running_jobs::run_worker", "--ignored"]))
        .expect_exit(0);

    let status = wait_until("a slow rank is named", || {
        let status = cluster.get_json("status");
        let is_named = status["warnings"].to_string().contains("times as long");
        (is_named && status["time_usage"][2].is_object()).then_some(status)
    });

    assert!(status["warnings"].to_string().contains("worker-1 in space"), "{status}");
    let rows = status["time_usage"].as_array().unwrap();
    assert_eq!(rows[0]["process"], "worker-1");
    for row in &rows[1..] {
        assert!(row["compute_seconds"].as_f64() < row["wait_seconds"].as_f64(), "{status}");
    }
}

#[test]
fn retention_rate_counts_tuples_that_go_to_a_waiting_take() {
    let cluster = TestCluster::start(0);
    let (mut producer, mut consumer) = (cluster.open_process("a"), cluster.open_process("b"));
    let get_rate = || cluster.get_json("status")["retention_bytes_per_second"].as_u64().unwrap();

    wait_until("the rate is positive", || {
        std::thread::scope(|scope| {
            scope.spawn(|| consumer.take(&template!["item", 0, tuplelog::ANY]).unwrap());
            wait_until("the take waits", || {
                cluster.get_json("status")["blocked"][0].is_object().then_some(())
            });
            producer.put(tuple!["item", 0, vec![0_u8; 20_000]]).unwrap();
        });
        (get_rate() > 0).then_some(())
    });
}

#[test]
fn run_shows_a_progress_bar_before_its_newline_and_then_the_whole_line() {
    let cluster = TestCluster::start(1);
    let script = r"printf '\r10\r20'; until [ -e end ]; do sleep 0.1; done; echo ' done'";
    let mut command = cluster.build_command("run --stream-count 0 -- sh -c");
    let mut job = Background::spawn(command.arg(script).current_dir(cluster.0.directory()));

    assert_eq!(job.read_line(), "[worker-0] 20\n");
    std::fs::write(cluster.0.directory().join("end"), "").unwrap();

    assert_eq!(job.expect_exit(0).0, "[worker-0] \r10\r20 done\n");
}
