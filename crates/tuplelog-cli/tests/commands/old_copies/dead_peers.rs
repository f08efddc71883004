//! Reboots beside a server that is dead.

use super::*;

/// Kills `server-2`, and waits until the others have excluded it from each shard.
fn start_without_third_server() -> TestCluster {
    let cluster = start_with_items("");
    let status = wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);
    cluster.0.kill_node("server-2").unwrap();
    wait_for_token_count(&cluster, 2 * status.shards.len());
    // A replica has written its exclusion before it acknowledges a later entry, or a tick later.
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);
    std::thread::sleep(Duration::from_millis(500));
    cluster
}

fn wait_for_token_count(cluster: &TestCluster, count: usize) {
    wait_until(&format!("there are {count} tokens"), || {
        let tokens = fs::read_dir(cluster.0.directory().join("rendezvous/tokens")).ok()?;
        (tokens.count() == count).then_some(())
    });
}

fn reboot_server(cluster: &mut TestCluster, name: &str) {
    cluster.0.remove_rollback_markers(name).unwrap();
    cluster.0.spawn_node(name).unwrap();
}

#[test]
fn server_that_crashes_and_reboots_beside_a_dead_one_serves() {
    let mut cluster = start_without_third_server();
    cluster.0.kill_node("server-0").unwrap();

    reboot_server(&mut cluster, "server-0");

    take_items(&cluster, 2 * ITEM_COUNT, get_item_length);
    spawn_servers(&mut cluster, &["server-2"]);
    wait_until_healthy(&cluster);
    wait_for_token_count(&cluster, 0);
}

#[test]
fn excluded_server_serves_with_one_other() {
    let mut cluster = start_without_third_server();
    cluster.0.kill_node("server-0").unwrap();

    spawn_servers(&mut cluster, &["server-2"]);

    take_items(&cluster, 2 * ITEM_COUNT, get_item_length);
}

#[test]
fn server_that_is_rebooted_cleanly_serves_although_another_has_died_meanwhile() {
    let mut cluster = start_with_items("");
    cluster.0.stop_node("server-0").unwrap();
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);
    cluster.0.kill_node("server-2").unwrap();

    reboot_server(&mut cluster, "server-0");

    take_items(&cluster, 2 * ITEM_COUNT, get_item_length);
}

#[test]
fn source_of_a_cleanly_moved_directory_forms_no_majority_although_it_has_its_markers() {
    let mut cluster = start_with_items("");
    SERVERS[..2].iter().for_each(|name| cluster.0.pause_node(name).unwrap());
    cluster.0.stop_node("server-2").unwrap();
    SERVERS[..2].iter().for_each(|name| cluster.0.kill_node(name).unwrap());
    // This is what the start of a copy of `server-2` does.
    list_run_records(&cluster).iter().for_each(|path| fs::remove_file(path).unwrap());

    // The second start finds no saved markers.
    for _ in 0..2 {
        spawn_servers(&mut cluster, &["server-0", "server-2"]);
        assert_eq!(wait_for_remedy(&cluster), "node declare-lost server-1 --accept-data-loss");
        cluster.0.kill_all().unwrap();
    }
}

#[test]
fn stop_record_that_appears_after_the_start_is_removed() {
    let mut cluster = start_with_items("");
    cluster.0.stop_node("server-0").unwrap();
    let path = list_run_records(&cluster).remove(0);
    let hidden_path = cluster.0.directory().join("record");
    fs::rename(&path, &hidden_path).unwrap();
    fs::write(cluster.0.get_log_path("server-0"), "").unwrap();
    spawn_servers(&mut cluster, &["server-0"]);
    wait_for_log(&cluster, "server-0", " serving name=");

    fs::rename(&hidden_path, &path).unwrap();

    wait_until("the record is removed", || (!path.exists()).then_some(()));
}

#[test]
fn waiting_run_prints_the_command_that_continues() {
    let mut cluster = start_with_items("");
    cut_power(&cluster);
    spawn_servers(&mut cluster, &["server-0", "server-2"]);
    let command = wait_for_remedy(&cluster);
    let mut run = Background::spawn(&mut cluster.build_command("run --detach -- true"));

    assert!(run.read_error_line().contains("waiting for the control shard"));
    assert!(run.read_error_line().contains(&command));

    cluster.expect_exit(&command, 0);
    run.expect_exit(0);
}
