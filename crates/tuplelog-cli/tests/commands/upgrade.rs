//! Continues a job from the data directory of a server of release 0.1. The program beside the archive
//! shows what that job had done when its cluster was killed.

use std::process::Command;

use serde_json::Value;
use tuplelog::{FieldType, template, tuple};
use tuplelog_local::LocalOptions;
use tuplelog_protocol::cluster::ClusterSettings;

use crate::support::{Background, TestCluster};

const ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/testdata/release-0.1/server.tar.gz");

/// Its calls must stay those of the stored log.
#[test]
#[ignore = "this is the worker of the other test"]
fn run_worker() {
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    let mut sum = i64::from_le_bytes(process.restored_checkpoint().unwrap().try_into().unwrap());
    loop {
        let term = process.take(&template!["term", rank, FieldType::Int]).unwrap();
        let term = term.get_int(2).unwrap();
        if term == 0 {
            return process.finish().unwrap();
        }
        sum += term;
        process.put(tuple!["sum", rank, sum]).unwrap();
        if term < 0 {
            process.checkpoint_and_wait(sum.to_le_bytes().to_vec()).unwrap();
        }
    }
}

/// Replaces the data of the server. Only the cluster id stays, because it depends on the credentials.
fn install_archive(cluster: &TestCluster) {
    let directory = &cluster.0.get_node("server-0").unwrap().data_dir;
    let identity_path = directory.join("store.json");
    let read_identity =
        || serde_json::from_slice::<Value>(&std::fs::read(&identity_path).unwrap()).unwrap();
    let cluster_id = read_identity()["cluster_id"].take();
    cluster.0.remove_rollback_markers("server-0").unwrap();
    std::fs::remove_dir_all(directory).unwrap();
    std::fs::create_dir(directory).unwrap();
    let status = Command::new("tar").args(["-xzf", ARCHIVE_PATH]).current_dir(directory).status();
    assert!(status.unwrap().success());
    let mut identity = read_identity();
    identity["cluster_id"] = cluster_id;
    std::fs::write(&identity_path, identity.to_string()).unwrap();
}

#[test]
fn unfinished_job_of_release_0_1_recovers_on_new_agents_and_finishes() {
    let program = std::env::current_exe().unwrap().into_os_string().into_string().unwrap();
    let mut cluster = TestCluster::start_with(LocalOptions {
        server_count: 1,
        agent_count: 1,
        settings: Some(ClusterSettings {
            tuple_shard_count: 1,
            chunk_shard_count: 1,
            ..ClusterSettings::new(1)
        }),
        agent_environment: vec![
            ("WORKER".into(), program),
            ("WORKER_ARGUMENTS".into(), "--exact upgrade::run_worker --ignored".into()),
        ],
        ..LocalOptions::default()
    });
    cluster.0.stop().unwrap();

    install_archive(&cluster);
    cluster.0.start_stopped_nodes().unwrap();

    assert_eq!((cluster.add_term(0, 1000), cluster.add_term(1, 1000)), (924, 959));
    let large = cluster.open_process("reader").try_read(&template!["large", FieldType::Bytes]);
    assert_eq!(large.unwrap(), Some(tuple!["large", vec![7u8; 100_000]]));
    cluster.finish_workers(2);
    Background::spawn(&mut cluster.build_command("job attach test")).expect_exit(0);
    // One restart is only in the entries after the snapshot of the control shard.
    assert_eq!(cluster.get_json("job list")[0]["restart_count"], 3);
}
