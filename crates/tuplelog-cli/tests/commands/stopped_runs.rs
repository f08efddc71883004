//! What an operator does with a run whose job has failed, or whose cluster is stopped.

use crate::support::{TestCluster, wait_until};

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
