//! What an operator does with a run whose job has failed, or whose cluster is stopped.

use std::path::Path;
use std::process::Command;

use tuplelog_local::LocalCluster;

use crate::discovery::MovedCluster;
use crate::support::{EXECUTABLE, TestCluster, build_command, expect_exit, wait_until};

fn run_tar(operation: &str, archive: &Path, directory: &Path, members: &[&str]) {
    let mut command = Command::new("tar");
    command.args(["--sparse", operation]).arg(archive).arg("-C").arg(directory).args(members);
    expect_exit(command.output().unwrap(), 0);
}

/// These are the steps of docs/operating/runbook.md.
#[test]
fn backup_of_a_suspended_run_resumes_after_the_original_has_finished_and_is_deleted() {
    let parent = tempfile::tempdir().unwrap();
    let (archive, directory) = (parent.path().join("backup.tar"), parent.path().join("restored"));
    let mut original = TestCluster::start(1);
    let output_directory = parent.path().join("output");
    let options = format!("-n 2 --detach --output-dir {}", output_directory.display());
    original.spawn_job(&options).expect_exit(0);
    assert_eq!([original.add_term(0, -5), original.add_term(1, 50)], [-5, 50]);
    original.get_json("tuple put result 42");
    original.get_json("job suspend test");
    original.0.stop().unwrap();
    run_tar("-cf", &archive, original.0.directory(), &["."]);
    original.0.start_stopped_nodes().unwrap();
    original.get_json("job resume test");
    assert_eq!(original.add_term(0, 1000), 995);
    original.get_json("tuple take result 42");
    original.finish_workers(2);
    original.expect_exit("job attach test", 0);
    drop(original);

    std::fs::create_dir(&directory).unwrap();
    run_tar("-xf", &archive, &directory, &[]);
    let start = build_command("local start --dir").arg(&directory).output().unwrap();
    let restored = LocalCluster::open(Path::new(EXECUTABLE), &directory).unwrap();
    let MovedCluster(restored) = &MovedCluster(TestCluster(restored));
    expect_exit(start, 0);
    assert_eq!(restored.get_json("job list")[0]["state"], "suspended");
    restored.get_json("job resume test");

    assert_eq!([restored.add_term(0, 1), restored.add_term(1, 10)], [-4, 60]);
    assert_eq!(restored.get_json("tuple take result int")[1], 42);
    restored.finish_workers(2);
    restored.expect_exit("job attach test", 0);
}

#[test]
fn restored_job_writes_its_output_to_the_restored_directory_or_to_that_of_an_update() {
    let parent = tempfile::tempdir().unwrap();
    let (archive, directory) = (parent.path().join("backup.tar"), parent.path().join("restored"));
    let original = TestCluster::start(1);
    original.spawn_job("--detach").expect_exit(0);
    assert_eq!(original.add_term(0, -5), -5);
    original.get_json("job suspend test");
    original.0.stop().unwrap();
    run_tar("-cf", &archive, original.0.directory(), &["."]);
    let original_directory = original.0.directory().to_owned();
    drop(original);
    std::fs::create_dir(&directory).unwrap();
    run_tar("-xf", &archive, &directory, &[]);
    let start = build_command("local start --dir").arg(&directory).output().unwrap();
    let restored = LocalCluster::open(Path::new(EXECUTABLE), &directory).unwrap();
    let MovedCluster(restored) = &MovedCluster(TestCluster(restored));
    expect_exit(start, 0);

    restored.get_json("job resume test");

    assert_eq!(restored.add_term(0, 1), -4);
    assert!(!original_directory.exists());
    restored.get_json("job suspend test");
    assert!(restored.expect_exit("job logs test", 0).0.contains("restored 0\n"));

    let requested = parent.path().join("requested");
    restored.get_json(&format!("job update test --output-dir {}", requested.display()));
    restored.get_json("job resume test");
    assert_eq!(restored.add_term(0, 1), -3);
    let mut entries = std::fs::read_dir(requested).unwrap().flatten();
    assert!(entries.any(|entry| entry.path().extension().is_some_and(|it| it == "log")));
}

#[test]
fn job_logs_prints_the_newest_output_of_a_space_while_the_cluster_is_stopped() {
    let cluster = TestCluster::start(1);
    cluster.expect_exit("run --stream-count 0 --space test --name first -- echo old", 0);
    cluster.expect_exit("run --stream-count 0 --space test --name second -- echo new", 0);
    cluster.0.stop().unwrap();

    let (output, notice) = cluster.expect_exit("job logs test", 0);

    assert_eq!(output, "[second-0] new\n");
    assert!(notice.contains("the cluster does not answer"), "{notice}");
}

#[test]
fn failed_job_is_a_problem_in_the_status_and_the_metrics_until_it_is_cancelled() {
    let cluster = TestCluster::start(1);
    cluster.expect_exit("run --space test --max-failures 1 -- false", 1);

    let status = cluster.get_json("status --timeout 60");
    assert_eq!(status["healthy"], false);
    assert!(status["problems"].to_string().contains("job 1 in space"), "{status}");
    let (metrics, _) = cluster.expect_exit("metrics --timeout 60", 0);
    for sample in [
        "tuplelog_cluster_healthy 0",
        "tuplelog_cluster_serving 1",
        r#"tuplelog_job_state{job_id="1",space="test",state="failed"} 1"#,
    ] {
        assert!(metrics.contains(sample), "{sample} is not in {metrics}");
    }

    cluster.get_json("job cancel test");
    wait_until("it is healthy", || (cluster.get_json("status")["healthy"] == true).then_some(()));
    assert!(!cluster.expect_exit("metrics", 0).0.contains("job_id"));
}

#[test]
fn metrics_show_a_recovery_and_leave_out_what_a_stopped_cluster_cannot_tell() {
    let cluster = TestCluster::start(1);
    cluster.spawn_job("--detach").expect_exit(0);
    assert_eq!(cluster.add_term(0, 1), 1);

    cluster.get_json("process restart worker-0");

    let metrics = wait_until("the recovery is exported", || {
        let (metrics, _) = cluster.expect_exit("metrics", 0);
        metrics.contains("tuplelog_job_last_recovery_seconds{").then_some(metrics)
    });
    assert!(metrics.contains(r#"tuplelog_job_restarts{job_id="1",space="test"} 1"#), "{metrics}");
    assert!(metrics.contains(r#",state="active"} 1"#), "{metrics}");
    cluster.0.stop().unwrap();
    let (metrics, _) = cluster.expect_exit("metrics --timeout 1", 0);
    assert!(metrics.contains("tuplelog_cluster_serving 0"), "{metrics}");
    assert!(!metrics.contains("tuplelog_recoveries"), "{metrics}");
}
