//! Restores of copies that have no current majority of some shard.

use std::fs;

use serde_json::json;

use super::*;

fn erase_server(cluster: &TestCluster, name: &str) {
    fs::remove_dir_all(get_data_directory(cluster, name)).unwrap();
}

fn replace_server(cluster: &TestCluster, name: &str, copy: &Path) {
    erase_server(cluster, name);
    copy_directory(copy, &get_data_directory(cluster, name));
}

/// Stops `cluster`, copies the servers `names` to `workspace`, and starts it again.
fn copy_servers(cluster: &mut TestCluster, workspace: &Workspace, names: &[&str]) {
    cluster.0.stop().unwrap();
    names.iter().for_each(|name| {
        copy_directory(&get_data_directory(cluster, name), &workspace.get_path(name))
    });
    cluster.0.start_stopped_nodes().unwrap();
}

/// Puts further items, and stops `cluster` when all its replicas have them.
fn put_items_and_stop(cluster: &TestCluster) {
    put_items(cluster, ITEM_COUNT..2 * ITEM_COUNT);
    wait_until_healthy(cluster);
    cluster.0.stop().unwrap();
}

#[test]
fn only_remaining_server_of_three_is_restored_with_two_replacements() {
    let (cluster, workspace) = (start_with_items(3), Workspace::create());
    // Its log is in every majority from now on.
    cluster.0.kill_node("server-0").unwrap();
    wait_for_status(&cluster, "two servers serve", |status| status.serving && !status.healthy);
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);
    cluster.0.kill_all().unwrap();
    ["server-0", "server-2"].iter().for_each(|name| erase_server(&cluster, name));
    let source = cluster.0.directory().display();
    workspace.expect_refusal(&format!("backup --dir {source} backup"), "is missing");
    let error = workspace.expect_refused_restore("backup", "--accept-data-loss, which may lose");
    assert!(error.contains("control-0 (") && error.contains("of data/server-1"), "{error}");

    let (MovedCluster(restored), report) =
        &workspace.restore_and_start("backup --accept-data-loss");

    assert_eq!(report["losses"].as_array().unwrap().len(), 25);
    assert_eq!(report["replacement_servers"], json!(["data/server-0", "data/server-2"]));
    wait_until_healthy(restored);
    restored.0.kill_node("server-1").unwrap();
    take_items(restored, 2 * ITEM_COUNT, get_item_length);
}

#[test]
fn shards_whose_majority_was_overwritten_with_old_copies_continue_from_the_current_replica() {
    let (mut cluster, workspace) = (start_with_items(5), Workspace::create());
    let status = wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);
    let names = Vec::from_iter(status.shards[1].servers[..2].iter().map(String::as_str));
    copy_servers(&mut cluster, &workspace, &names);
    put_items_and_stop(&cluster);
    for name in &names {
        replace_server(&cluster, name, &workspace.get_path(name));
        cluster.0.remove_rollback_markers(name).unwrap();
    }
    let source = cluster.0.directory().display().to_string();
    workspace.expect_refused_restore(&source, "is an older copy than");
    // The current replica retires the old ones.
    status.servers.iter().for_each(|server| cluster.0.spawn_node(&server.name).unwrap());
    for name in &names {
        let has_retired = || {
            fs::read_to_string(cluster.0.get_log_path(name)).unwrap().contains("retiring a replica")
        };
        wait_until("an old replica is retired", || has_retired().then_some(()));
    }
    cluster.0.stop().unwrap();

    let (MovedCluster(restored), report) =
        &workspace.restore_and_start(&format!("{source} --accept-data-loss"));

    let losses = report["losses"].as_array().unwrap();
    assert!(
        !losses.is_empty() && losses.iter().all(|loss| loss["shard"] != "control-0"),
        "{report}"
    );
    take_items(restored, 2 * ITEM_COUNT, get_item_length);
    wait_until_healthy(restored);
}

#[test]
fn mixed_copies_are_refused_and_continue_from_the_later_one_if_the_loss_is_accepted() {
    let (mut cluster, workspace) = (start_with_items(3), Workspace::create());
    copy_servers(&mut cluster, &workspace, &SERVERS[..2]);
    cluster.0.kill_node("server-0").unwrap();
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);
    cluster.0.start_stopped_nodes().unwrap();
    wait_until_healthy(&cluster);
    cluster.0.kill_all().unwrap();
    SERVERS[..2].iter().for_each(|name| replace_server(&cluster, name, &workspace.get_path(name)));
    let source = cluster.0.directory().display().to_string();
    workspace.expect_refused_restore(&source, "data/server-1 is an older copy than data/server-2");

    let (MovedCluster(restored), _) =
        &workspace.restore_and_start(&format!("{source} --accept-data-loss"));

    take_items(restored, 2 * ITEM_COUNT, get_item_length);
    wait_until_healthy(restored);
}

#[test]
fn sole_replicas_from_copies_of_different_ages_are_refused() {
    let ((mut cluster, other_name), workspace) =
        (TestCluster::start_unreplicated(), Workspace::create());
    let control_name = SERVERS.into_iter().find(|name| *name != other_name).unwrap();
    put_items(&cluster, 0..ITEM_COUNT);
    copy_servers(&mut cluster, &workspace, &SERVERS[..2]);
    put_items_and_stop(&cluster);
    let source = cluster.0.directory().display().to_string();
    let current_copy = workspace.get_path("current");
    copy_directory(&get_data_directory(&cluster, control_name), &current_copy);

    replace_server(&cluster, control_name, &workspace.get_path(control_name));
    workspace.expect_refused_restore(
        &format!("{source} --accept-data-loss"),
        "every replica of the control shard",
    );
    replace_server(&cluster, control_name, &current_copy);
    replace_server(&cluster, &other_name, &workspace.get_path(&other_name));
    workspace.expect_refused_restore(&source, &format!("data/{other_name} "));
    fs::remove_dir_all(cluster.0.directory().join("rendezvous")).unwrap();
    workspace.expect_refused_restore(&source, &format!("data/{other_name} is an older copy"));
    erase_server(&cluster, &other_name);
    workspace.expect_refused_restore(
        &format!("{source} --accept-data-loss"),
        "no store has an intact replica",
    );
}

#[test]
fn old_copy_of_a_sole_replica_is_restored_only_if_the_loss_is_accepted() {
    let (mut cluster, workspace) = (start_with_items(1), Workspace::create());
    copy_servers(&mut cluster, &workspace, &["server-0"]);
    take_items(&cluster, ITEM_COUNT, get_item_length);
    cluster.0.kill_all().unwrap();
    replace_server(&cluster, "server-0", &workspace.get_path("server-0"));
    let source = cluster.0.directory().display().to_string();
    workspace.expect_refused_restore(&source, "has run since this copy");

    let (MovedCluster(restored), _) =
        &workspace.restore_and_start(&format!("{source} --accept-data-loss"));

    take_items(restored, ITEM_COUNT, get_item_length);
}
