//! Renewal of the credentials of a cluster.

use std::fs;

use tempfile::TempDir;

use crate::support::{TestCluster, build_command, expect_exit, wait_until};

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

#[test]
fn agent_that_starts_before_the_servers_after_a_renewal_waits_for_them() {
    let mut cluster = TestCluster::start(1);
    // Killed servers leave their addresses in the rendezvous directory.
    cluster.0.kill_all().unwrap();
    cluster.expect_exit(&format!("credentials renew --dir {}", cluster.0.directory().display()), 0);

    cluster.0.spawn_node("agent-0").unwrap();

    wait_until("the agent says that it waits", || {
        let log = fs::read_to_string(cluster.0.get_log_path("agent-0")).unwrap();
        assert!(!log.contains("another cluster authority"), "{log}");
        log.contains("check `rendezvous_directory`").then_some(())
    });
    assert!(cluster.0.is_node_running("agent-0").unwrap());
    cluster.0.start_stopped_nodes().unwrap();
    cluster.expect_exit("run --stream-count 0 -- true", 0);
}
