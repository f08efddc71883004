//! What a finished job or external process keeps, and what deletes it.

use serde_json::Value;
use tuplelog::{OpenOptions, tuple};

use crate::support::{TestCluster, wait_until};

/// Runs a job whose workers end with the checkpoints -5 and -7, and with a log after those.
fn run_job(cluster: &TestCluster) {
    let job = cluster.spawn_job("--count 2");
    for (rank, term) in [(0, -5), (1, -7)] {
        cluster.add_term(rank, term);
    }
    cluster.finish_workers(2);
    job.expect_exit(0);
}

fn wait_for_stored_bytes(cluster: &TestCluster, checkpoint_bytes: u64) {
    wait_until("the shards have freed the rest", || {
        let status = cluster.get_json("status");
        let counters = ["checkpoint_bytes", "determinant_count", "session_count"];
        (counters.map(|name| status[name].as_u64().unwrap()) == [checkpoint_bytes, 0, 0])
            .then_some(())
    });
}

#[test]
fn last_checkpoint_of_a_finished_worker_is_readable_until_its_job_is_deleted() {
    let mut cluster = TestCluster::start(1);
    run_job(&cluster);
    wait_for_stored_bytes(&cluster, 16);
    cluster.0.stop().unwrap();
    cluster.0.start_stopped_nodes().unwrap();

    let path = cluster.0.directory().join("checkpoint");
    cluster.expect_exit(&format!("process export worker-1 {} --format raw", path.display()), 0);
    assert_eq!(std::fs::read(&path).unwrap(), (-7i64).to_le_bytes());
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
    let options = options.name("worker-0").read_only(true);
    assert_eq!(options.open().unwrap().restored_checkpoint().unwrap(), (-5i64).to_le_bytes());

    assert!(cluster.expect_exit("process finish worker-0 --force", 1).1.contains("job delete"));
    cluster.get_json("tuple put result");
    cluster.expect_exit("job delete test", 0);

    wait_for_stored_bytes(&cluster, 0);
    assert!(options.open().is_err());
    assert_eq!(cluster.get_json("job list"), Value::Array(Vec::new()));
    assert_eq!(cluster.get_json("tuple list").as_array().unwrap().len(), 1);
}

#[test]
fn last_checkpoint_of_a_finished_external_process_is_readable_until_an_operator_frees_it() {
    let mut cluster = TestCluster::start(1);
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
    for name in ["first", "second"] {
        let mut process = options.clone().name(name).open().unwrap();
        process.put(tuple!["result"]).unwrap();
        process.checkpoint(b"state".to_vec()).unwrap();
        process.finish().unwrap();
    }
    wait_for_stored_bytes(&cluster, 10);
    cluster.0.stop().unwrap();
    cluster.0.start_stopped_nodes().unwrap();

    let path = cluster.0.directory().join("checkpoint");
    cluster.expect_exit(&format!("process export first {} --format raw", path.display()), 0);
    assert_eq!(std::fs::read(&path).unwrap(), b"state");
    let options = options.name("first").read_only(true);
    assert_eq!(options.open().unwrap().restored_checkpoint().unwrap(), b"state");

    for _ in 0..2 {
        cluster.expect_exit("process finish first", 0);
    }
    wait_for_stored_bytes(&cluster, 5);
    assert!(matches!(options.open(), Err(tuplelog::Error::AlreadyFinished { .. })));
    cluster.expect_exit("space delete test", 0);
    wait_for_stored_bytes(&cluster, 0);
}

#[test]
fn names_of_a_deleted_job_start_afresh_and_a_space_deletion_frees_their_checkpoints() {
    let cluster = TestCluster::start(1);
    run_job(&cluster);
    cluster.expect_exit("job delete test", 0);

    let job = cluster.spawn_job("--count 2");
    assert_eq!(cluster.add_term(0, -1), -1);
    let (_, errors) = cluster.expect_exit("job delete test", 1);
    assert!(errors.contains("tuplelog job cancel 2"), "{errors}");
    cluster.finish_workers(2);
    job.expect_exit(0);
    cluster.expect_exit("space delete test", 0);

    wait_for_stored_bytes(&cluster, 0);
}
