//! Renewal of the credentials of a cluster.

use std::fs;

use tempfile::TempDir;

use crate::support::{TestCluster, build_command, expect_exit};

const PEM_FILES: [&str; 4] = ["authority.pem", "client.pem", "agent.pem", "server.pem"];

#[test]
fn renewed_cluster_keeps_its_tuples_and_refuses_the_old_credential() {
    let mut cluster = TestCluster::start(1);
    let directory = cluster.0.directory().to_owned();
    let renew = format!("credentials renew --dir {}", directory.display());
    cluster.get_json("tuple put answer 42");
    let old_credential = fs::read(directory.join("client.pem")).unwrap();
    assert!(cluster.expect_exit(&renew, 1).1.contains("is running"));

    cluster.0.stop().unwrap();
    cluster.expect_exit(&renew, 0);
    cluster.expect_exit(&renew, 0);
    cluster.0.start_stopped_nodes().unwrap();

    assert_eq!(cluster.get_json("tuple read answer int")[1], 42);
    fs::write(directory.join("client.pem"), old_credential).unwrap();
    assert!(cluster.expect_exit("tuple read answer int", 1).1.contains("rejected the credential"));
}

#[test]
fn cluster_id_recovers_a_cluster_whose_files_were_replaced_by_those_of_another() {
    let mut cluster = TestCluster::start(0);
    let directory = cluster.0.directory().to_owned();
    cluster.get_json("tuple put answer 42");
    cluster.0.stop().unwrap();
    let other = TempDir::new().unwrap();
    expect_exit(build_command("init --dir").arg(other.path()).output().unwrap(), 0);
    for name in PEM_FILES {
        fs::copy(other.path().join(name), directory.join(name)).unwrap();
    }

    let error = cluster.0.start_stopped_nodes().unwrap_err().to_string();
    let cluster_id = &error.split_once("--cluster-id ").expect(&error).1[..32];
    let directory = directory.display();
    cluster
        .expect_exit(&format!("credentials renew --dir {directory} --cluster-id {cluster_id}"), 0);

    cluster.0.start_stopped_nodes().unwrap();
    assert_eq!(cluster.get_json("tuple read answer int")[1], 42);
}
