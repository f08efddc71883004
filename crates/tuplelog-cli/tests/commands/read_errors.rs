//! A log whose last segment cannot be read.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::backlog::*;
use crate::disks::{get_data_directory, get_item_length, put_items};
use crate::support::{TestCluster, expect_exit, wait_until};

const ITEM_COUNT: i64 = 100;

fn start_cluster() -> (TestCluster, [TempDir; 2]) {
    let directory = tempfile::tempdir().unwrap();
    let library = directory.path().join("unreadable_block.so");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(&library);
    compiler.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/unreadable_block.c"));
    expect_exit(compiler.output().unwrap(), 0);
    let (cluster, wrapper) =
        start_wrapped_cluster(&format!("export LD_PRELOAD='{}'", library.display()), 2);
    put_items(&cluster, 0..ITEM_COUNT);
    (cluster, [directory, wrapper])
}

fn read_store_id(cluster: &TestCluster, name: &str) -> String {
    let text = fs::read(get_data_directory(cluster, name).join("store.json")).unwrap();
    serde_json::from_slice::<serde_json::Value>(&text).unwrap()["store"].to_string()
}

/// Returns the file whose removal ends the error.
fn restart_with_unreadable_segment(
    cluster: &mut TestCluster,
    name: &str,
    arguments: &[&str],
) -> PathBuf {
    cluster.0.kill_node(name).unwrap();
    let list_paths = |path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let logs = list_paths(get_data_directory(cluster, name)).map(|path| path.join("tuple-0"));
    let files = logs.filter(|path| path.exists()).flat_map(list_paths);
    let segment =
        files.filter(|path| path.extension().is_some_and(|extension| extension == "log")).max();
    let flag_path = segment.unwrap().with_extension("log.unreadable");
    fs::write(&flag_path, "").unwrap();
    cluster.0.spawn_node_with_arguments(name, arguments).unwrap();
    flag_path
}

fn has_logged(cluster: &TestCluster, name: &str, text: &str) -> bool {
    fs::read_to_string(cluster.0.get_log_path(name)).unwrap().contains(text)
}

#[test]
fn server_with_an_unreadable_last_segment_is_rebuilt() {
    let (mut cluster, _directories) = start_cluster();
    let store_id = read_store_id(&cluster, "server-0");

    restart_with_unreadable_segment(&mut cluster, "server-0", &[]);

    wait_until("server-0 has a new store", || {
        (read_store_id(&cluster, "server-0") != store_id).then_some(())
    });
    wait_for_status(&cluster, "the old store is forgotten", |status| {
        status.healthy && status.servers.len() == SERVERS.len()
    });
    cluster.0.kill_node("server-1").unwrap();
    take_items(&cluster, ITEM_COUNT, get_item_length);
}

#[test]
fn majority_with_unreadable_last_segments_keeps_its_stores() {
    let (mut cluster, _directories) = start_cluster();
    let store_ids = SERVERS.map(|name| read_store_id(&cluster, name));
    let names = &SERVERS[..2];
    let flag_paths = Vec::from_iter(
        names.iter().map(|name| restart_with_unreadable_segment(&mut cluster, name, &[])),
    );
    for name in names {
        wait_until(&format!("{name} keeps its store"), || {
            has_logged(&cluster, name, "keeping this store").then_some(())
        });
    }

    flag_paths.iter().for_each(|path| fs::remove_file(path).unwrap());

    take_items(&cluster, ITEM_COUNT, get_item_length);
    assert_eq!(SERVERS.map(|name| read_store_id(&cluster, name)), store_ids);
}

#[test]
fn server_without_capacity_for_a_second_store_keeps_its_unreadable_one() {
    let (mut cluster, _directories) = start_cluster();
    let mut producer = open_process(&cluster, "large-producer");
    for index in 0..100 {
        producer.put(tuplelog::tuple!["large", index, vec![1_u8; 1 << 20]]).unwrap();
    }
    wait_for_status(&cluster, "every replica is current", |status| status.healthy);
    let store_id = read_store_id(&cluster, "server-0");

    let flag_path =
        restart_with_unreadable_segment(&mut cluster, "server-0", &["--disk-quota", "256MiB"]);

    wait_until("server-0 keeps its store", || {
        assert!(!has_logged(&cluster, "server-0", "retiring this store"));
        has_logged(&cluster, "server-0", "no capacity for a second one").then_some(())
    });
    fs::remove_file(flag_path).unwrap();
    cluster.0.kill_node("server-1").unwrap();
    take_items(&cluster, ITEM_COUNT, get_item_length);
    assert_eq!(read_store_id(&cluster, "server-0"), store_id);
}
