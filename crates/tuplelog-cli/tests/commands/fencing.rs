//! Servers that lose the lock of their data directory, as on NFS after a long pause.

use std::fs;
use std::ops::Range;
use std::process::Stdio;

use rustix::process::Signal;
use tuplelog::Process;

use crate::backlog::*;
use crate::support::{Background, TestCluster, build_command, wait_until};

const PAYLOAD_BYTES: usize = 2000;

fn put_items(producer: &mut Process, ids: Range<i64>) {
    let items: Vec<_> = ids.map(|id| create_item(id, PAYLOAD_BYTES)).collect();
    items.chunks(10).for_each(|batch| producer.put_many(batch.to_vec()).unwrap());
}

/// Starts a server with the arguments of the paused server `name`, after removing its lock file.
fn spawn_successor(cluster: &TestCluster, name: &str) -> Background {
    let node = cluster.0.get_node(name).unwrap();
    fs::remove_file(node.data_dir.join("lock")).unwrap();
    let command_line = fs::read_to_string(format!("/proc/{}/cmdline", node.pid)).unwrap();
    let arguments = command_line.split_terminator('\0').skip(1);
    Background::spawn(build_command("").args(arguments).stderr(Stdio::null()))
}

#[test]
fn superseded_servers_exit_and_every_acknowledged_tuple_survives() {
    let mut cluster = start_cluster("");
    let mut old_producer = open_process(&cluster, "old-producer");
    put_items(&mut old_producer, 0..100);
    SERVERS.iter().for_each(|name| cluster.0.pause_node(name).unwrap());
    let successors = SERVERS.map(|name| spawn_successor(&cluster, name));
    let mut new_producer = open_process(&cluster, "new-producer");
    put_items(&mut new_producer, 100..1100);
    new_producer.finish().unwrap();

    // The superseded servers are a majority, and this producer is still connected to them.
    SERVERS.iter().for_each(|name| cluster.0.resume_node(name).unwrap());
    put_items(&mut old_producer, 1100..2100);
    old_producer.finish().unwrap();
    for name in SERVERS {
        wait_until("the superseded server exits", || {
            (!cluster.0.is_node_running(name).unwrap()).then_some(())
        });
        let log = fs::read_to_string(cluster.0.get_log_path(name)).unwrap();
        assert!(log.contains("another server has taken over the directory"), "{log}");
    }

    for successor in successors {
        successor.send_signal(Signal::TERM);
        successor.expect_exit(0);
    }
    cluster.0.start_stopped_nodes().unwrap();
    take_items(&cluster, 2100, |_| PAYLOAD_BYTES);
}

#[test]
fn connected_client_leaves_frozen_servers_for_their_successors() {
    let cluster = start_cluster("");
    let mut producer = open_process(&cluster, "producer");
    put_items(&mut producer, 0..100);
    SERVERS.iter().for_each(|name| cluster.0.pause_node(name).unwrap());
    let _successors = SERVERS.map(|name| spawn_successor(&cluster, name));
    put_items(&mut producer, 100..200);
    producer.finish().unwrap();
    take_items(&cluster, 200, |_| PAYLOAD_BYTES);
}

#[test]
fn servers_take_over_directories_whose_locks_a_dead_machine_keeps() {
    let mut cluster = start_cluster("");
    let mut producer = open_process(&cluster, "producer");
    put_items(&mut producer, 0..100);
    producer.finish().unwrap();
    cluster.0.kill_all().unwrap();
    let _stale_locks = SERVERS.map(|name| {
        let lock = fs::File::open(cluster.0.get_node(name).unwrap().data_dir.join("lock")).unwrap();
        lock.lock().unwrap();
        lock
    });
    cluster.0.start_stopped_nodes().unwrap();
    take_items(&cluster, 100, |_| PAYLOAD_BYTES);
}

/// The successor must reach the peers that dialed its predecessor, whichever has the lower store id.
#[test]
fn successor_of_one_frozen_server_forms_a_majority_with_a_peer() {
    let cluster = start_cluster("");
    let mut producer = open_process(&cluster, "producer");
    put_items(&mut producer, 0..100);
    let mut servers = wait_for_status(&cluster, "it is healthy", |status| status.healthy).servers;
    servers.sort_by_key(|server| server.store.clone());
    cluster.0.pause_node(&servers[2].name).unwrap();
    let _successor = spawn_successor(&cluster, &servers[2].name);
    cluster.0.kill_node(&servers[1].name).unwrap();
    put_items(&mut producer, 100..200);
    producer.finish().unwrap();
    take_items(&cluster, 200, |_| PAYLOAD_BYTES);
}

/// A follower sends nothing on the lane of the entries, which still leads to its predecessor.
#[test]
fn successor_of_a_frozen_follower_receives_chunks() {
    const CHUNKED_BYTES: usize = 70_000;
    let cluster = start_cluster("");
    let mut producer = open_process(&cluster, "producer");
    let mut put_chunked_items =
        |ids: Range<i64>| ids.for_each(|id| producer.put(create_item(id, CHUNKED_BYTES)).unwrap());
    put_chunked_items(0..30);
    wait_for_status(&cluster, "it is healthy", |status| status.healthy);
    cluster.0.pause_node(SERVERS[2]).unwrap();
    let _successor = spawn_successor(&cluster, SERVERS[2]);
    wait_for_status(&cluster, "the successor is up", |status| status.healthy);
    cluster.0.kill_node(SERVERS[1]).unwrap();
    put_chunked_items(30..60);
    take_items(&cluster, 60, |_| CHUNKED_BYTES);
}

#[test]
fn idle_server_exits_when_the_fence_of_its_data_directory_is_removed() {
    let cluster = start_cluster("");
    fs::remove_file(cluster.0.get_node(SERVERS[0]).unwrap().data_dir.join("1.fence")).unwrap();
    wait_until("it exits", || (!cluster.0.is_node_running(SERVERS[0]).unwrap()).then_some(()));
    let log = fs::read_to_string(cluster.0.get_log_path(SERVERS[0])).unwrap();
    assert!(log.contains("removed the fence file"), "{log}");
}
