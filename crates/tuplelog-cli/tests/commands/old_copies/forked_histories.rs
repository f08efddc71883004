//! Servers of two histories that continue from one backup.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use tuplelog_local::{LocalOptions, Signal};

use crate::backlog::*;
use crate::disks::{copy_directory, get_data_directory, get_item_length, put_items};
use crate::old_copies::{
    ITEM_COUNT, add_server_after_backup, back_up_server, build_added_server_command, cut_power,
    restore_directory, restore_server, restore_stopped_servers, spawn_servers, start_with_items,
    wait_until_healthy,
};
use crate::support::{Background, TestCluster, wait_until};

fn read_log(cluster: &TestCluster, name: &str) -> String {
    fs::read_to_string(cluster.0.get_log_path(name)).unwrap()
}

fn clear_logs(cluster: &TestCluster, names: &[&str]) {
    names.iter().for_each(|name| fs::write(cluster.0.get_log_path(name), "").unwrap());
}

fn assert_replicas_kept(cluster: &TestCluster, names: &[&str]) {
    for log in names.iter().map(|name| read_log(cluster, name)) {
        assert!(
            !log.contains("retiring a replica") && !log.contains("deleting a replica"),
            "{log}"
        );
    }
}

/// Waits until one of `names` has exited with `error`, and returns it. None may lose a replica.
fn wait_for_exit<'a>(cluster: &TestCluster, names: &[&'a str], error: &str) -> &'a str {
    wait_until(&format!("a server exits with {error:?}"), || {
        let name = names.iter().copied().find(|name| {
            read_log(cluster, name).contains(error) && !cluster.0.is_node_running(name).unwrap()
        });
        assert_replicas_kept(cluster, names);
        name
    })
}

fn find_store_file(cluster: &TestCluster, name: &str, file_name: &str) -> Option<PathBuf> {
    let files = list_files(&get_data_directory(cluster, name));
    files.into_iter().map(|(path, _)| path).find(|path| path.ends_with(file_name))
}

/// Restores `name`, and keeps its current directory for [`undo_restore`].
fn restore_without_markers(cluster: &TestCluster, name: &str) {
    let directory = get_data_directory(cluster, name);
    copy_directory(&directory, &directory.with_extension("current"));
    restore_server(cluster, name);
    cluster.0.remove_rollback_markers(name).unwrap();
}

fn undo_restore(cluster: &TestCluster, name: &str) {
    let directory = get_data_directory(cluster, name);
    restore_directory(&directory.with_extension("current"), &directory);
    cluster.0.remove_rollback_markers(name).unwrap();
}

/// Waits until each of `names` has stored the same history, which its backup lacks.
fn wait_for_new_history(cluster: &TestCluster, names: &[&str]) {
    let read_new_history = |name: &&str| {
        let path = find_store_file(cluster, name, "history")?;
        let relative_path = path.strip_prefix(get_data_directory(cluster, name)).unwrap();
        let backup = fs::read(cluster.0.directory().join(name).join(relative_path)).ok();
        fs::read(path).ok().filter(|history| Some(history) != backup.as_ref())
    };
    wait_until("the servers have stored a new history", || {
        let histories: Vec<_> = names.iter().map(read_new_history).collect::<Option<_>>()?;
        histories.iter().all(|history| *history == histories[0]).then_some(())
    });
}

#[test]
fn added_server_that_runs_through_a_restore_blocks_it_until_it_is_undone() {
    let (mut cluster, markers) = (start_with_items(""), tempfile::tempdir_in("/dev/shm").unwrap());
    let (mut command, server) = add_server_after_backup(&mut cluster, markers.path());
    cluster.expect_exit("node drain server-2 --wait", 0);
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);
    wait_until_healthy(&cluster);
    cluster.0.kill_all().unwrap();
    SERVERS.iter().for_each(|name| restore_without_markers(&cluster, name));

    for _attempt in 0..2 {
        clear_logs(&cluster, &SERVERS);
        spawn_servers(&mut cluster, &SERVERS);
        wait_for_exit(&cluster, &SERVERS, "has one of two histories");
        wait_until("the control shard is down", || {
            let status = cluster.0.get_status(Duration::from_secs(3)).unwrap();
            (!status.shards[0].available).then_some(())
        });
        assert_replicas_kept(&cluster, &SERVERS);
        cluster.0.kill_all().unwrap();
    }

    drop(server);
    SERVERS.iter().for_each(|name| undo_restore(&cluster, name));
    let _server = Background::spawn(&mut command);
    spawn_servers(&mut cluster, &SERVERS);
    take_items(&cluster, 2 * ITEM_COUNT, get_item_length);
}

#[test]
fn added_server_that_is_paused_through_a_restore_deletes_no_later_put() {
    let (mut cluster, markers) = (start_with_items(""), tempfile::tempdir_in("/dev/shm").unwrap());
    let (_, server) = add_server_after_backup(&mut cluster, markers.path());
    cluster.expect_exit("node drain server-0 --wait", 0);
    server.send_signal(Signal::STOP);
    cluster.0.kill_all().unwrap();
    clear_logs(&cluster, &SERVERS);
    restore_stopped_servers(&mut cluster);
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);

    server.send_signal(Signal::CONT);

    for name in &SERVERS[1..] {
        wait_for_exit(&cluster, &[name], "has one of two histories");
        fs::remove_file(find_store_file(&cluster, name, "forked").unwrap()).unwrap();
    }
    drop(server);
    cluster.0.start_stopped_nodes().unwrap();
    take_items(&cluster, 2 * ITEM_COUNT, get_item_length);
    assert_replicas_kept(&cluster, &SERVERS);
}

#[test]
fn added_servers_that_resume_beside_the_restarted_restore_exit() {
    let (mut cluster, markers) = (start_with_items(""), tempfile::tempdir_in("/dev/shm").unwrap());
    let (_, first) = add_server_after_backup(&mut cluster, markers.path());
    let mut command = build_added_server_command(&cluster, "server-4", markers.path());
    let servers = [first, Background::spawn(&mut command)];
    wait_for_status(&cluster, "5 servers are registered", |status| status.servers.len() == 5);
    cluster.expect_exit("node drain server-0 --wait", 0);
    cluster.expect_exit("node activate server-0", 0);
    wait_for_status(&cluster, "the control shard has 5 replicas", |status| {
        status.healthy && status.shards[0].servers.len() == 5
    });
    servers.iter().for_each(|server| server.send_signal(Signal::STOP));
    cluster.0.kill_all().unwrap();
    restore_stopped_servers(&mut cluster);
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);
    wait_for_new_history(&cluster, &SERVERS);
    cut_power(&cluster);
    cluster.0.start_stopped_nodes().unwrap();

    servers.iter().for_each(|server| server.send_signal(Signal::CONT));

    for server in servers {
        let (_, error) = server.expect_exit(1);
        assert!(error.contains("restored from an older backup"), "{error}");
    }
    take_items(&cluster, 2 * ITEM_COUNT, get_item_length);
}

#[test]
fn added_majority_of_the_control_shard_deletes_no_restored_replica() {
    let (mut cluster, markers) = (start_with_items(""), tempfile::tempdir_in("/dev/shm").unwrap());
    SERVERS.iter().for_each(|name| back_up_server(&cluster, name));
    cluster.0.start_stopped_nodes().unwrap();
    let added_names = ["server-3", "server-4", "server-5"];
    let mut commands =
        added_names.map(|name| build_added_server_command(&cluster, name, markers.path()));
    let servers = commands.each_mut().map(Background::spawn);
    wait_for_status(&cluster, "6 servers are registered", |status| status.servers.len() == 6);
    cluster.expect_exit("node drain server-0 --wait", 0);
    wait_for_status(&cluster, "the control shard has 5 replicas", |status| {
        status.healthy && status.shards[0].servers.len() == 5
    });
    cluster.0.kill_all().unwrap();
    drop(servers);
    restore_stopped_servers(&mut cluster);
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);
    wait_for_new_history(&cluster, &SERVERS);
    cluster.0.kill_all().unwrap();
    let servers = commands.each_mut().map(Background::spawn);
    wait_for_status(&cluster, "the added servers serve", |status| status.servers.len() == 6);

    // The second start follows a reboot.
    for _attempt in 0..2 {
        clear_logs(&cluster, &SERVERS);
        for name in SERVERS {
            spawn_servers(&mut cluster, &[name]);
            wait_for_exit(&cluster, &[name], "has another history");
            cluster.0.remove_rollback_markers(name).unwrap();
        }
    }
    // Both majorities run together, so either side may exit.
    clear_logs(&cluster, &SERVERS);
    spawn_servers(&mut cluster, &SERVERS);
    wait_until("a restored server meets the other history", || {
        SERVERS
            .into_iter()
            .find(|name| read_log(&cluster, name).contains("a restore has separated"))
    });

    drop(servers);
    cluster.0.kill_all().unwrap();
    assert_replicas_kept(&cluster, &SERVERS);
    cluster.0.start_stopped_nodes().unwrap();
    take_items(&cluster, 2 * ITEM_COUNT, get_item_length);
}

#[test]
fn server_that_was_declared_lost_in_a_restore_retires_no_restored_replica() {
    let (mut cluster, restored_names) = (start_with_items(""), &SERVERS[..2]);
    SERVERS.iter().for_each(|name| back_up_server(&cluster, name));
    cluster.0.start_stopped_nodes().unwrap();
    take_items(&cluster, ITEM_COUNT, get_item_length);
    wait_for_new_history(&cluster, &SERVERS);
    cut_power(&cluster);
    clear_logs(&cluster, &SERVERS);
    restored_names.iter().for_each(|name| restore_server(&cluster, name));
    spawn_servers(&mut cluster, restored_names);
    cluster.expect_exit("node declare-lost server-2 --accept-data-loss", 0);
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);
    wait_for_new_history(&cluster, restored_names);

    spawn_servers(&mut cluster, &["server-2"]);

    assert_eq!(wait_for_exit(&cluster, &SERVERS, "has another history"), "server-2");
    take_items(&cluster, 2 * ITEM_COUNT, get_item_length);
    assert_replicas_kept(&cluster, &SERVERS);
}

#[test]
fn sole_replicas_from_copies_of_different_ages_are_refused_until_the_history_is_emptied() {
    let names = &SERVERS[..2];
    // One of the two has the control shard.
    for restored_name in names {
        let mut cluster =
            TestCluster::start_with(LocalOptions { server_count: 2, ..Default::default() });
        put_items(&cluster, 0..ITEM_COUNT);
        wait_for_new_history(&cluster, names);
        names.iter().for_each(|name| back_up_server(&cluster, name));
        cluster.0.start_stopped_nodes().unwrap();
        wait_for_new_history(&cluster, names);
        // The first heartbeat of a start reports the stored history, and the open follows its record.
        cluster.0.kill_all().unwrap();
        cluster.0.start_stopped_nodes().unwrap();
        drop(open_process(&cluster, "probe"));
        cluster.0.kill_all().unwrap();
        restore_without_markers(&cluster, restored_name);
        fs::remove_dir_all(cluster.0.directory().join("rendezvous")).unwrap();
        clear_logs(&cluster, names);

        spawn_servers(&mut cluster, names);

        let refused_name = wait_for_exit(&cluster, names, "has another history");
        let path = find_store_file(&cluster, refused_name, "history").unwrap();
        if refused_name == *restored_name {
            // A copy from before 0.5.0 has no history.
            fs::remove_file(&path).unwrap();
            clear_logs(&cluster, &[refused_name]);
            spawn_servers(&mut cluster, &[refused_name]);
            wait_for_exit(&cluster, names, "has another history");
        }
        fs::write(path, "").unwrap();
        cluster.0.start_stopped_nodes().unwrap();
        take_items(&cluster, ITEM_COUNT, get_item_length);
    }
}
