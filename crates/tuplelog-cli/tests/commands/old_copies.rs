//! Restored, copied and moved data directories.

mod dead_peers;
mod forked_histories;

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tuplelog::{ANY, template};
use tuplelog_local::{LocalCluster, LocalOptions};

use crate::backlog::*;
use crate::discovery::MovedCluster;
use crate::disks::{
    copy_directory, find_markers, get_data_directory, get_item_length, put_items, transfer_files,
};
use crate::network::run_in_private_network;
use crate::support::{Background, EXECUTABLE, TestCluster, build_command, wait_until};

const ITEM_COUNT: i64 = 100;
const UNVERIFIED_WARNING: &str = "an unverified replica waits";

fn start_with_items(server_arguments: &str) -> TestCluster {
    let server_arguments = server_arguments.split_whitespace().map(String::from).collect();
    let cluster = TestCluster::start_with(LocalOptions { server_arguments, ..Default::default() });
    put_items(&cluster, 0..ITEM_COUNT);
    cluster
}

fn wait_for_log(cluster: &TestCluster, name: &str, text: &str) {
    wait_until(&format!("{name} logs {text:?}"), || {
        fs::read_to_string(cluster.0.get_log_path(name)).unwrap().contains(text).then_some(())
    });
}

fn wait_until_healthy(cluster: &TestCluster) {
    wait_for_status(cluster, "the cluster is healthy", |status| status.healthy);
}

/// Returns the arguments of the command that the status of a blocked cluster prints.
fn wait_for_remedy(cluster: &TestCluster) -> String {
    wait_until("the status prints a command", || {
        let status = cluster.0.get_status(Duration::from_secs(2)).ok()?;
        let problem = status.problems.iter().find(|problem| problem.contains("are unverified"))?;
        assert!(!status.serving);
        Some(problem.split_once("`tuplelog node")?.1.split_once('`')?.0.to_owned())
    })
    .split_whitespace()
    .fold("node".into(), |command, word| format!("{command} {word}"))
}

fn back_up_server(cluster: &TestCluster, name: &str) {
    cluster.0.kill_node(name).unwrap();
    copy_directory(&get_data_directory(cluster, name), &cluster.0.directory().join(name));
}

/// The status can show a killed server as up for seconds, so this waits for its log.
fn back_up_and_restart_server(cluster: &mut TestCluster, name: &str) {
    back_up_server(cluster, name);
    fs::write(cluster.0.get_log_path(name), "").unwrap();
    cluster.0.start_stopped_nodes().unwrap();
    wait_for_log(cluster, name, " serving name=");
}

fn restore_directory(backup: &Path, directory: &Path) {
    fs::remove_dir_all(directory).unwrap();
    copy_directory(backup, directory);
}

fn restore_server(cluster: &TestCluster, name: &str) {
    restore_directory(&cluster.0.directory().join(name), &get_data_directory(cluster, name));
}

/// Pauses the servers first, so that none reacts to the end of another.
fn cut_power(cluster: &TestCluster) {
    SERVERS.iter().for_each(|name| cluster.0.pause_node(name).unwrap());
    cluster.0.kill_all().unwrap();
    SERVERS.iter().for_each(|name| cluster.0.remove_rollback_markers(name).unwrap());
}

fn spawn_servers(cluster: &mut TestCluster, names: &[&str]) {
    names.iter().for_each(|name| cluster.0.spawn_node(name).unwrap());
}

fn read_identities(cluster: &TestCluster) -> [Vec<u8>; 3] {
    SERVERS.map(|name| fs::read(get_data_directory(cluster, name).join("store.json")).unwrap())
}

#[test]
fn machine_restored_with_its_whole_disk_blocks_until_the_current_server_is_up() {
    verify_restored_machine_blocks(|cluster, _, _| cut_power(cluster));
}

#[test]
fn machine_restored_with_a_copy_of_its_markers_blocks_until_the_current_server_is_up() {
    verify_restored_machine_blocks(|cluster, backup, markers| {
        cut_power(cluster);
        copy_directory(backup, markers);
    });
}

#[test]
fn server_whose_markers_are_overwritten_in_one_boot_blocks_until_the_current_server_is_up() {
    verify_restored_machine_blocks(|cluster, backup, markers| {
        SERVERS[..2].iter().for_each(|name| cluster.0.kill_node(name).unwrap());
        transfer_files(backup, markers, fs::copy);
    });
}

/// `stop_servers` also gets a backup of the marker directory of `server-0`, and that directory.
fn verify_restored_machine_blocks(stop_servers: fn(&TestCluster, &Path, &Path)) {
    let mut cluster = start_with_items("");
    cluster.0.kill_node("server-2").unwrap();
    // Every shard has a leader without server-2 once this has found no match.
    assert_eq!(open_process(&cluster, "probe").try_take(&template![ANY]).unwrap(), None);
    back_up_server(&cluster, "server-0");
    let markers = find_markers(&get_data_directory(&cluster, "server-0")).unwrap();
    let marker_backup = cluster.0.directory().join("markers");
    copy_directory(&markers, &marker_backup);
    // Within one boot a majority suffices.
    spawn_servers(&mut cluster, &["server-0"]);
    take_items(&cluster, ITEM_COUNT, get_item_length);

    stop_servers(&cluster, &marker_backup, &markers);
    restore_server(&cluster, "server-0");
    spawn_servers(&mut cluster, &["server-0", "server-2"]);
    wait_for_log(&cluster, "server-0", UNVERIFIED_WARNING);
    assert_eq!(wait_for_remedy(&cluster), "node declare-lost server-1 --accept-data-loss");
    let (_, error) = cluster.expect_exit("node declare-lost server-1", 1);
    assert!(error.contains("may have the only current copy"), "{error}");

    spawn_servers(&mut cluster, &["server-1"]);
    let taken = open_process(&cluster, "second").try_take(&template!["item", ANY, ANY]).unwrap();
    assert_eq!(taken, None);
    wait_until_healthy(&cluster);
}

#[test]
fn moved_cluster_serves_once_its_missing_server_is_declared_lost() {
    let mut cluster = start_with_items("");
    cut_power(&cluster);
    spawn_servers(&mut cluster, &["server-0", "server-2"]);
    // After a power loss, nothing shows that neither directory is an old copy.
    let (_, error) = cluster.expect_exit("node declare-lost server-1", 1);
    assert!(error.contains("may have the only current copy"), "{error}");

    cluster.expect_exit(&wait_for_remedy(&cluster), 0);

    take_items(&cluster, ITEM_COUNT, get_item_length);
}

#[test]
fn rebooted_servers_do_not_wait_for_a_server_that_was_declared_lost_before() {
    let mut cluster = start_with_items("");
    wait_until_healthy(&cluster);
    cluster.0.kill_node("server-1").unwrap();
    wait_for_status(&cluster, "every shard has another leader", |status| {
        status.serving && status.servers.iter().any(|server| !server.up && server.leader_count == 0)
    });
    cluster.expect_exit("node declare-lost server-1", 0);

    cluster.0.kill_all().unwrap();
    reboot_without_second_server(&mut cluster);

    take_items(&cluster, ITEM_COUNT, get_item_length);
    spawn_servers(&mut cluster, &["server-1"]);
    cluster.get_json("node activate server-1");
    wait_until_healthy(&cluster);
}

/// Stops `server-2`, so that it misses elections, and then `server-0`, with a copy of its directory.
fn stop_servers_in_turn() -> TestCluster {
    stop_running_servers_in_turn(start_with_items(""))
}

fn stop_running_servers_in_turn(cluster: TestCluster) -> TestCluster {
    cluster.0.stop_node("server-2").unwrap();
    assert_eq!(open_process(&cluster, "probe").try_take(&template![ANY]).unwrap(), None);
    cluster.0.stop_node("server-0").unwrap();
    back_up_server(&cluster, "server-0");
    cluster
}

fn reboot_without_second_server(cluster: &mut TestCluster) {
    SERVERS.iter().for_each(|name| cluster.0.remove_rollback_markers(name).unwrap());
    spawn_servers(cluster, &["server-0", "server-2"]);
}

#[test]
fn majority_that_was_stopped_in_turn_serves_after_a_reboot() {
    let mut cluster = stop_servers_in_turn();
    cluster.0.stop().unwrap();

    reboot_without_second_server(&mut cluster);

    take_items(&cluster, ITEM_COUNT, get_item_length);
}

/// Cuts the power of a cluster, and removes the data directory of `server-1`.
fn stop_and_erase_second_server() -> TestCluster {
    let cluster = start_with_items("");
    cut_power(&cluster);
    fs::remove_dir_all(get_data_directory(&cluster, "server-1")).unwrap();
    cluster
}

#[test]
fn local_start_that_times_out_leaves_the_servers_running_for_a_declaration() {
    let mut cluster = stop_and_erase_second_server();

    let error = cluster.0.start_stopped_nodes_with_timeout(Duration::ZERO).unwrap_err();

    ["server-0", "server-2"]
        .iter()
        .for_each(|name| wait_for_log(&cluster, name, UNVERIFIED_WARNING));
    cluster.expect_exit(&wait_for_remedy(&cluster), 0);
    take_items(&cluster, ITEM_COUNT, get_item_length);
    assert!(error.to_string().contains("run until `tuplelog local stop`"), "{error}");
}

#[test]
fn retry_of_a_declaration_does_not_select_the_successor_with_the_same_name() {
    let (mut cluster, others) = (stop_and_erase_second_server(), ["server-0", "server-2"]);
    spawn_servers(&mut cluster, &SERVERS);
    others.iter().for_each(|name| wait_for_log(&cluster, name, UNVERIFIED_WARNING));
    let mut command = cluster.build_command("node declare-lost server-1 --accept-data-loss");
    let command = Background::spawn(&mut command);
    others.iter().for_each(|name| wait_for_log(&cluster, name, "no longer waiting"));
    command.send_signal(rustix::process::Signal::STOP);
    wait_for_status(&cluster, "the old store is forgotten", |status| {
        status.healthy && status.servers.len() == 3 && status.servers.iter().all(|server| server.up)
    });

    command.send_signal(rustix::process::Signal::CONT);

    let (output, _) = command.expect_exit(0);
    assert!(!output.contains("lost"), "{output}");
}

#[test]
fn two_servers_for_which_the_control_shard_waits_are_declared_lost_in_turn() {
    verify_declaration_of_a_rack(|_, names| {
        names.iter().map(|name| format!("node declare-lost {name} --accept-data-loss")).collect()
    });
}

#[test]
fn status_prints_one_command_for_a_rack_that_is_missing_after_a_power_loss() {
    verify_declaration_of_a_rack(|cluster, _| vec![wait_for_remedy(cluster)]);
}

/// `list_commands` gets the names of the missing servers.
fn verify_declaration_of_a_rack(list_commands: fn(&TestCluster, &[&str]) -> Vec<String>) {
    let options = LocalOptions { server_count: 6, rack_count: Some(3), ..Default::default() };
    let mut cluster = TestCluster::start_with(options);
    put_items(&cluster, 0..ITEM_COUNT);
    let status = wait_for_status(&cluster, "the control shard has five replicas", |status| {
        status.healthy && status.shards[0].servers.len() == 5
    });
    let voters = status.servers.iter().filter(|own| status.shards[0].servers.contains(&own.name));
    let racks = voters.map(|voter| &voter.rack);
    let rack = racks.clone().find(|rack| racks.clone().filter(|own| own == rack).count() == 2);
    let (lost, remaining): (Vec<_>, Vec<_>) =
        status.servers.iter().partition(|server| Some(&server.rack) == rack);
    status.servers.iter().for_each(|server| cluster.0.pause_node(&server.name).unwrap());
    cluster.0.kill_all().unwrap();
    for server in &remaining {
        cluster.0.remove_rollback_markers(&server.name).unwrap();
        cluster.0.spawn_node(&server.name).unwrap();
    }
    remaining.iter().for_each(|server| wait_for_log(&cluster, &server.name, UNVERIFIED_WARNING));

    for command in list_commands(&cluster, &Vec::from_iter(lost.iter().map(|own| &*own.name))) {
        cluster.expect_exit(&command, 0);
    }

    let status = wait_for_status(&cluster, "the cluster serves", |status| status.serving);
    assert_eq!(status.servers.iter().filter(|server| server.state == "lost").count(), 2);
    take_items(&cluster, ITEM_COUNT, get_item_length);
}

#[test]
fn servers_start_and_refuse_an_old_copy_while_the_rendezvous_directory_is_full() {
    run_in_private_network(|network| {
        for server_count in [3, 1] {
            let mut cluster =
                TestCluster::start_with(LocalOptions { server_count, ..Default::default() });
            put_items(&cluster, 0..ITEM_COUNT);
            cluster.0.stop().unwrap();
            back_up_server(&cluster, "server-0");
            let directory = cluster.0.directory().join("rendezvous");
            let arguments = format!("-t tmpfs -o size=64k,mode=700 none {}", directory.display());
            network.run_tool("mount", &arguments);
            fs::write(directory.join("filler"), [0; 1 << 17]).unwrap_err();

            cluster.0.start_stopped_nodes().unwrap();
            cluster.0.stop().unwrap();
            cluster.0.start_stopped_nodes().unwrap();

            take_items(&cluster, ITEM_COUNT, get_item_length);
            cluster.0.kill_all().unwrap();
            if server_count == 1 {
                restore_server(&cluster, "server-0");
                cluster.0.remove_rollback_markers("server-0").unwrap();
                let error = cluster.0.start_stopped_nodes().unwrap_err();
                assert!(error.to_string().contains("has started later"), "{error}");
            }
            network.run_tool("umount", &format!("--lazy {}", directory.display()));
        }
    });
}

#[test]
fn copy_of_a_cleanly_stopped_server_does_not_substitute_once_the_original_has_run() {
    let mut cluster = stop_servers_in_turn();
    spawn_servers(&mut cluster, &["server-0"]);
    take_items(&cluster, ITEM_COUNT, get_item_length);
    cluster.0.stop().unwrap();
    restore_server(&cluster, "server-0");

    // A clean stop of the old copy must not make it current.
    for _ in 0..2 {
        reboot_without_second_server(&mut cluster);
        let (_, error) = cluster.expect_exit("node declare-lost server-1", 1);
        assert!(error.contains("may have the only current copy"), "{error}");
        cluster.0.stop().unwrap();
    }
}

/// Only the change times of the stop records differ from those after a stop and a reboot.
#[test]
fn cleanly_stopped_server_that_is_restored_with_the_rendezvous_directory_blocks() {
    let cluster = start_with_items("");
    // Without tokens no voter is excluded, however long the stops take. The next test has exclusions.
    let token_directory = cluster.0.directory().join("rendezvous/tokens");
    wait_until("no voter is excluded", || {
        let _ = fs::remove_dir(&token_directory);
        std::os::unix::fs::symlink("missing", &token_directory).ok()
    });

    assert_items_taken(&restore_with_rendezvous_directory(stop_running_servers_in_turn(cluster)));
}

/// `server-1` cannot cancel its restored tokens, and the third voter of each shard is retired. So nothing
/// shows that no copy of `server-1` has committed with that voter.
#[test]
fn exclusion_whose_token_and_partner_are_restored_ends_with_the_command_that_status_prints() {
    let cluster = start_with_items("");
    let status = wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);
    cluster.0.stop_node("server-2").unwrap();
    wait_until("both servers have a token for each shard", || {
        let tokens = fs::read_dir(cluster.0.directory().join("rendezvous/tokens")).ok()?;
        (tokens.count() >= 2 * status.shards.len()).then_some(())
    });
    cluster.0.stop_node("server-0").unwrap();
    back_up_server(&cluster, "server-0");

    let cluster = restore_with_rendezvous_directory(cluster);

    let command = "node declare-lost server-0 --damaged-replicas --accept-data-loss";
    // The first remedy names `server-1`, and each shard reports its wait by itself.
    wait_until("the status prints the command", || {
        (wait_for_remedy(&cluster) == command).then_some(())
    });
    wait_until("the cluster serves", || {
        cluster.expect_exit(command, 0);
        cluster.0.get_status(Duration::from_secs(2)).ok().filter(|status| status.serving)
    });
    assert_items_taken(&cluster);
}

fn assert_items_taken(cluster: &TestCluster) {
    let taken = open_process(cluster, "second").try_take(&template!["item", ANY, ANY]).unwrap();
    assert_eq!(taken, None);
}

/// Only `server-1` of `cluster` runs, and `server-0` has a backup. It ends with all servers running.
fn restore_with_rendezvous_directory(mut cluster: TestCluster) -> TestCluster {
    let rendezvous = cluster.0.directory().join("rendezvous");
    cluster.0.stop_node("server-1").unwrap();
    copy_directory(&rendezvous, &rendezvous.with_extension("backup"));
    spawn_servers(&mut cluster, &["server-0", "server-1"]);
    take_items(&cluster, ITEM_COUNT, get_item_length);
    cluster.0.stop().unwrap();
    restore_server(&cluster, "server-0");
    restore_directory(&rendezvous.with_extension("backup"), &rendezvous);

    reboot_without_second_server(&mut cluster);

    assert_eq!(wait_for_remedy(&cluster), "node declare-lost server-1 --accept-data-loss");
    spawn_servers(&mut cluster, &["server-1"]);
    cluster
}

#[test]
fn rebooted_cluster_with_a_lost_log_tail_serves_once_the_damaged_replicas_are_declared_lost() {
    let mut cluster = start_with_items("");
    cut_power(&cluster);
    for (path, _) in list_files(&get_data_directory(&cluster, "server-0")) {
        if path.extension().is_some_and(|extension| extension == "log") {
            // Each frame starts at a multiple of 4 KiB, with a header of 64 bytes.
            let mut content = fs::read(&path).unwrap();
            content.iter_mut().skip(70).step_by(4096).for_each(|byte| *byte ^= 1);
            fs::write(path, content).unwrap();
        }
    }
    spawn_servers(&mut cluster, &SERVERS);
    wait_for_log(&cluster, "server-1", UNVERIFIED_WARNING);
    let (_, error) = cluster.expect_exit("node declare-lost server-0 --damaged-replicas", 1);
    assert!(error.contains("--accept-data-loss"), "{error}");

    cluster.expect_exit(&wait_for_remedy(&cluster), 0);

    take_items(&cluster, ITEM_COUNT, get_item_length);
    wait_until_healthy(&cluster);
}

#[test]
fn original_serves_after_a_copy_of_the_cluster_has_run_on_the_same_machine() {
    let mut original = start_with_items("");
    original.0.stop().unwrap();
    let (identities, directory) = (read_identities(&original), tempfile::tempdir().unwrap());
    copy_directory(original.0.directory(), directory.path());
    let options = LocalOptions::load(directory.path()).unwrap().unwrap();
    let copy = LocalCluster::start(Path::new(EXECUTABLE), directory.path(), &options).unwrap();
    take_items(&MovedCluster(TestCluster(copy)).0, ITEM_COUNT, get_item_length);

    original.0.start_stopped_nodes().unwrap();

    take_items(&original, ITEM_COUNT, get_item_length);
    assert_eq!(read_identities(&original), identities);
    assert_servers_intact(&original);
}

#[test]
fn cluster_restored_in_place_keeps_its_identities_and_serves_once_the_markers_are_deleted() {
    let mut cluster = start_with_items("");
    cluster.0.kill_all().unwrap();
    let identities = read_identities(&cluster);
    SERVERS.iter().for_each(|name| back_up_server(&cluster, name));
    cluster.0.start_stopped_nodes().unwrap();
    take_items(&cluster, ITEM_COUNT, get_item_length);
    cluster.0.kill_all().unwrap();
    SERVERS.iter().for_each(|name| restore_server(&cluster, name));

    spawn_servers(&mut cluster, &SERVERS);
    SERVERS.iter().for_each(|name| wait_for_log(&cluster, name, "use `tuplelog restore`"));
    assert!(!cluster.0.get_status(Duration::from_secs(3)).unwrap().serving);
    assert_eq!(read_identities(&cluster), identities);

    cut_power(&cluster);
    cluster.0.start_stopped_nodes().unwrap();
    take_items(&cluster, ITEM_COUNT, get_item_length);
}

#[test]
fn copy_of_a_running_server_is_refused() {
    let mut cluster = start_with_items("");
    back_up_and_restart_server(&mut cluster, "server-0");
    let markers = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut command = build_command(
        "server --cluster server.toml --data-dir server-0 --name server-0 --rack rack-0 \
         --listen 127.0.0.1 --threads 1 --rollback-marker-dir",
    );

    let copy = Background::spawn(command.arg(markers.path()).current_dir(cluster.0.directory()));

    let (_, error) = copy.expect_exit(1);
    assert!(error.contains("from another copy of the directory"), "{error}");
    take_items(&cluster, ITEM_COUNT, get_item_length);
    assert_servers_intact(&cluster);
}

#[test]
fn server_repairs_its_rendezvous_entry_and_the_directory() {
    let cluster = start_with_items("");
    let directory = cluster.0.directory().join("rendezvous");
    let status = wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);
    let path = directory.join(&status.servers[0].store);
    let entry = fs::read_to_string(&path).unwrap();
    let wait_for_repair = || {
        wait_until("the entry is repaired", || {
            (fs::read_to_string(&path).ok()? == entry).then_some(())
        })
    };

    fs::write(&path, format!("{} 127.0.0.1:1\n", entry.split_once(' ').unwrap().0)).unwrap();
    wait_for_repair();
    fs::remove_file(&path).unwrap();
    wait_for_repair();
    fs::rename(&directory, directory.with_extension("removed")).unwrap();
    wait_for_repair();

    take_items(&cluster, ITEM_COUNT, get_item_length);
}

#[test]
fn restore_of_two_servers_of_five_can_be_undone() {
    let mut cluster =
        TestCluster::start_with(LocalOptions { server_count: 5, ..Default::default() });
    put_items(&cluster, 0..ITEM_COUNT);
    let status = wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);
    // They are a majority of this shard, but not of the control shard.
    let names = &status.shards[1].servers[..2];
    assert_eq!(status.shards[0].servers.len(), 5);
    cluster.0.kill_all().unwrap();
    names.iter().for_each(|name| back_up_server(&cluster, name));
    cluster.0.start_stopped_nodes().unwrap();
    cluster.0.kill_all().unwrap();
    let get_current_path =
        |cluster: &TestCluster, name| get_data_directory(cluster, name).with_extension("current");
    for name in names {
        copy_directory(&get_data_directory(&cluster, name), &get_current_path(&cluster, name));
        restore_server(&cluster, name);
    }
    status.servers.iter().for_each(|server| cluster.0.spawn_node(&server.name).unwrap());
    names.iter().for_each(|name| wait_for_log(&cluster, name, "keeping this store while shard"));

    for name in names {
        cluster.0.stop_node(name).unwrap();
        restore_directory(&get_current_path(&cluster, name), &get_data_directory(&cluster, name));
    }
    cluster.0.start_stopped_nodes().unwrap();

    take_items(&cluster, ITEM_COUNT, get_item_length);
}

#[test]
fn loss_of_two_identity_files_of_five_can_be_undone() {
    let mut cluster =
        TestCluster::start_with(LocalOptions { server_count: 5, ..Default::default() });
    put_items(&cluster, 0..ITEM_COUNT);
    let status = wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);
    // They are a majority of this shard, but not of the control shard.
    let names = &status.shards[1].servers[..2];
    cluster.0.kill_all().unwrap();
    let paths = names.iter().map(|name| get_data_directory(&cluster, name).join("store.json"));
    let paths: Vec<_> = paths.collect();
    paths.iter().for_each(|path| fs::rename(path, path.with_extension("hidden")).unwrap());
    status.servers.iter().for_each(|server| cluster.0.spawn_node(&server.name).unwrap());
    for (name, path) in names.iter().zip(&paths) {
        wait_until("the server keeps its old store", || {
            assert!(!path.exists(), "{name} has committed a new store");
            let log = fs::read_to_string(cluster.0.get_log_path(name)).unwrap();
            log.contains("keeping this store while shard").then_some(())
        });
    }

    names.iter().for_each(|name| cluster.0.stop_node(name).unwrap());
    paths.iter().for_each(|path| fs::rename(path.with_extension("hidden"), path).unwrap());
    cluster.0.start_stopped_nodes().unwrap();

    take_items(&cluster, ITEM_COUNT, get_item_length);
}

#[test]
fn server_is_not_declared_lost_while_a_shard_has_no_majority_without_it() {
    let cluster = TestCluster::start_with(LocalOptions { server_count: 5, ..Default::default() });
    let status = wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);
    let names = &status.shards[1].servers[..2];
    names.iter().for_each(|name| cluster.0.kill_node(name).unwrap());
    wait_for_status(&cluster, "both servers are down", |status| {
        status.servers.iter().filter(|server| !server.up).count() == 2
    });

    let command = format!("node declare-lost {} --accept-data-loss", names[0]);

    let (_, error) = cluster.expect_exit(&command, 1);
    assert!(error.contains("has no majority without store"), "{error}");
}

#[test]
fn servers_that_are_declared_lost_while_they_run_are_no_part_of_a_majority() {
    let cluster = start_with_items("");
    cluster.expect_exit("node declare-lost server-0", 0);

    let (_, error) = cluster.expect_exit("node declare-lost server-1", 1);

    assert!(error.contains("has no majority without store"), "{error}");
    cluster.get_json("node activate server-0");
    cluster.expect_exit("node declare-lost server-1", 0);
}

#[test]
fn unreplicated_server_refuses_a_copy_with_empty_segments() {
    let mut cluster =
        TestCluster::start_with(LocalOptions { server_count: 1, ..Default::default() });
    cluster.0.stop().unwrap();
    cluster.0.remove_rollback_markers("server-0").unwrap();
    for (path, _) in list_files(&get_data_directory(&cluster, "server-0")) {
        if path.extension().is_some_and(|extension| extension == "log") {
            fs::write(path, "").unwrap();
        }
    }

    let error = cluster.0.start_stopped_nodes().unwrap_err().to_string();

    assert!(error.contains("is corrupt"), "{error}");
}

#[test]
fn restored_bootstrap_claim_is_dropped_once_the_control_shard_has_other_voters() {
    let mut cluster = start_with_items("");
    let status = wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);
    let server = &status.servers[0];
    cluster.0.kill_node(&server.name).unwrap();
    fs::write(cluster.0.directory().join(format!("bootstrap-token.{}", server.store)), "").unwrap();
    let count_bootstraps = |cluster: &TestCluster| {
        let log = fs::read_to_string(cluster.0.get_log_path(&server.name)).unwrap();
        log.matches("bootstrapping the cluster").count()
    };
    let bootstrap_count = count_bootstraps(&cluster);

    spawn_servers(&mut cluster, &[&server.name]);

    take_items(&cluster, ITEM_COUNT, get_item_length);
    wait_until_healthy(&cluster);
    assert_eq!(count_bootstraps(&cluster), bootstrap_count);
}

#[test]
fn unreplicated_server_refuses_an_old_copy_by_a_marker_that_survives_a_reboot() {
    let mut cluster =
        TestCluster::start_with(LocalOptions { server_count: 1, ..Default::default() });
    back_up_server(&cluster, "server-0");
    cluster.0.start_stopped_nodes().unwrap();
    cluster.0.kill_all().unwrap();
    restore_server(&cluster, "server-0");
    // Its start token would reveal the copy first.
    fs::remove_dir_all(cluster.0.directory().join("rendezvous")).unwrap();
    fs::create_dir(cluster.0.directory().join("rendezvous")).unwrap();
    assert_eq!(find_markers(&get_data_directory(&cluster, "server-0")), None);

    let error = cluster.0.start_stopped_nodes().unwrap_err().to_string();

    assert!(error.contains("use `tuplelog restore`"), "{error}");
    cluster.0.remove_rollback_markers("server-0").unwrap();
    cluster.0.start_stopped_nodes().unwrap();
}

#[test]
fn unreplicated_server_without_markers_refuses_a_copy_from_before_its_last_clean_stop() {
    let mut cluster =
        TestCluster::start_with(LocalOptions { server_count: 1, ..Default::default() });
    back_up_server(&cluster, "server-0");
    cluster.0.start_stopped_nodes().unwrap();
    cluster.0.stop().unwrap();
    restore_server(&cluster, "server-0");
    cluster.0.remove_rollback_markers("server-0").unwrap();

    for _attempt in 0..2 {
        let error = cluster.0.start_stopped_nodes().unwrap_err().to_string();
        assert!(error.contains("the store has stopped later"), "{error}");
    }

    fs::remove_dir_all(cluster.0.directory().join("rendezvous")).unwrap();
    cluster.0.start_stopped_nodes().unwrap();
}

#[test]
fn killed_unreplicated_server_without_markers_refuses_a_copy_from_before_its_last_start() {
    let mut cluster =
        TestCluster::start_with(LocalOptions { server_count: 1, ..Default::default() });
    back_up_server(&cluster, "server-0");
    cluster.0.start_stopped_nodes().unwrap();
    put_items(&cluster, 0..ITEM_COUNT);
    cluster.0.kill_all().unwrap();
    let directory = get_data_directory(&cluster, "server-0");
    copy_directory(&directory, &directory.with_extension("current"));
    restore_server(&cluster, "server-0");
    cluster.0.remove_rollback_markers("server-0").unwrap();

    for _attempt in 0..2 {
        let error = cluster.0.start_stopped_nodes().unwrap_err().to_string();
        assert!(error.contains("the store has started later"), "{error}");
    }

    restore_directory(&directory.with_extension("current"), &directory);
    cluster.0.start_stopped_nodes().unwrap();
    take_items(&cluster, ITEM_COUNT, get_item_length);
}

fn start_sole_replica() -> TestCluster {
    TestCluster::start_with(LocalOptions { server_count: 1, ..Default::default() })
}

/// Lists the records of starts and stops in the rendezvous directory.
fn list_run_records(cluster: &TestCluster) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.0.directory().join("rendezvous")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension != "founded")).collect()
}

fn assert_backup_is_refused(cluster: &mut TestCluster) {
    cluster.0.kill_all().unwrap();
    restore_server(cluster, "server-0");
    cluster.0.remove_rollback_markers("server-0").unwrap();
    let error = cluster.0.start_stopped_nodes().unwrap_err().to_string();
    assert!(error.contains("the store has started later"), "{error}");
}

#[test]
fn sole_replica_records_a_start_without_a_rendezvous_directory() {
    let mut cluster = start_sole_replica();
    back_up_server(&cluster, "server-0");
    fs::remove_dir_all(cluster.0.directory().join("rendezvous")).unwrap();
    fs::write(cluster.0.get_log_path("server-0"), "").unwrap();
    spawn_servers(&mut cluster, &["server-0"]);
    wait_for_log(&cluster, "server-0", " serving name=");

    assert_backup_is_refused(&mut cluster);
}

#[test]
fn sole_replica_refuses_the_directory_that_a_restore_has_replaced() {
    let mut cluster = start_sole_replica();
    let directory = get_data_directory(&cluster, "server-0");
    cluster.0.kill_all().unwrap();
    copy_directory(&directory, &directory.with_extension("first"));
    cluster.0.start_stopped_nodes().unwrap();
    back_up_server(&cluster, "server-0");
    restore_directory(&directory.with_extension("first"), &directory);
    cluster.0.remove_rollback_markers("server-0").unwrap();
    list_run_records(&cluster).iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.0.start_stopped_nodes().unwrap();

    assert_backup_is_refused(&mut cluster);
}

#[test]
fn sole_replica_starts_after_a_restore_that_removes_only_the_record_of_release_0_3() {
    let mut cluster = start_sole_replica();
    back_up_and_restart_server(&mut cluster, "server-0");
    cluster.0.stop().unwrap();
    restore_server(&cluster, "server-0");
    cluster.0.remove_rollback_markers("server-0").unwrap();
    fs::remove_file(list_run_records(&cluster)[0].with_extension("stopped")).ok();

    cluster.0.start_stopped_nodes().unwrap();
}

#[test]
fn sole_replica_starts_after_a_failed_start_of_its_copy() {
    let mut cluster = start_sole_replica();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let markers = tempfile::tempdir().unwrap();
    for (index, options) in ["--listen", "--listen 127.0.0.1:0 --metrics-listen"].iter().enumerate()
    {
        cluster.0.kill_all().unwrap();
        let copy_path = cluster.0.directory().join(format!("copy-{index}"));
        copy_directory(&get_data_directory(&cluster, "server-0"), &copy_path);
        let mut copy = build_command(&format!(
            "server --cluster server.toml --data-dir copy-{index} --rollback-marker-dir {} {options} {}",
            markers.path().display(),
            listener.local_addr().unwrap()
        ));
        let (_, error) = Background::spawn(copy.current_dir(cluster.0.directory())).expect_exit(1);
        assert!(error.contains("already in use"), "{error}");

        cluster.0.start_stopped_nodes().unwrap();
    }
}

#[test]
fn sole_replica_is_refused_if_a_copy_starts_while_it_opens_its_logs() {
    let mut cluster = start_sole_replica();
    cluster.0.kill_all().unwrap();
    let path = list_run_records(&cluster).remove(0);
    let (own_record, later_record) = (fs::read(&path).unwrap(), "started-0123456789abcdef\n");
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let writer = std::thread::spawn(move || {
        // This returns once the server reads the record.
        let mut fifo = fs::File::options().write(true).open(&path).unwrap();
        fs::remove_file(&path).and_then(|()| fs::write(&path, later_record)).unwrap();
        std::io::Write::write_all(&mut fifo, &own_record).unwrap();
        path
    });

    let error = cluster.0.start_stopped_nodes().unwrap_err().to_string();

    assert!(error.contains("the store has started later"), "{error}");
    assert_eq!(fs::read_to_string(writer.join().unwrap()).unwrap(), later_record);
}

#[test]
fn sole_replica_replaces_a_damaged_start_record() {
    let mut cluster = start_sole_replica();
    back_up_server(&cluster, "server-0");
    for damage in [&b""[..], b"\xff\0"] {
        cluster.0.kill_all().unwrap();
        fs::write(&list_run_records(&cluster)[0], damage).unwrap();
        cluster.0.start_stopped_nodes().unwrap();
    }

    assert_backup_is_refused(&mut cluster);
}

#[test]
fn running_server_recreates_removed_rollback_markers_which_then_detect_an_old_copy() {
    let mut cluster = start_with_items("");
    back_up_and_restart_server(&mut cluster, "server-0");
    let directory = get_data_directory(&cluster, "server-0");
    let count_markers = || Some(fs::read_dir(find_markers(&directory)?).ok()?.count());
    let marker_count = count_markers();
    // A check of the server between two removals would make one of them fail.
    cluster.0.pause_node("server-0").unwrap();
    cluster.0.remove_rollback_markers("server-0").unwrap();
    cluster.0.resume_node("server-0").unwrap();
    wait_until("the markers exist again", || (count_markers() == marker_count).then_some(()));
    take_items(&cluster, ITEM_COUNT, get_item_length);
    cluster.0.kill_node("server-0").unwrap();
    restore_server(&cluster, "server-0");

    spawn_servers(&mut cluster, &["server-0"]);

    wait_for_log(&cluster, "server-0", "is an old copy");
}

#[test]
fn server_refuses_rollback_markers_in_its_data_directory() {
    let cluster = TestCluster::start(0);
    let mut command = build_command(
        "server --cluster server.toml --data-dir new --listen 127.0.0.1 --rollback-marker-dir new/markers",
    );
    let (_, error) = Background::spawn(command.current_dir(cluster.0.directory())).expect_exit(1);
    assert!(error.contains("a directory outside it"), "{error}");
}

/// The copy has the names, the inodes and the contents that the markers have at the restore.
#[test]
fn server_whose_markers_are_overwritten_with_a_copy_of_its_last_run_is_an_old_copy() {
    let mut cluster = start_with_items("");
    cluster.0.pause_node("server-0").unwrap();
    let directory = get_data_directory(&cluster, "server-0");
    let (markers, marker_backup) =
        (find_markers(&directory).unwrap(), cluster.0.directory().join("markers"));
    copy_directory(&directory, &cluster.0.directory().join("server-0"));
    copy_directory(&markers, &marker_backup);
    cluster.0.resume_node("server-0").unwrap();
    cluster.0.kill_node("server-2").unwrap();
    take_items(&cluster, ITEM_COUNT, get_item_length);
    cluster.0.kill_all().unwrap();
    restore_server(&cluster, "server-0");
    transfer_files(&marker_backup, &markers, fs::copy);

    spawn_servers(&mut cluster, &["server-0", "server-2"]);

    wait_for_log(&cluster, "server-0", "is an old copy");
    assert!(!cluster.0.get_status(Duration::from_secs(3)).unwrap().serving);
    spawn_servers(&mut cluster, &["server-1"]);
    let taken = open_process(&cluster, "second").try_take(&template!["item", ANY, ANY]).unwrap();
    assert_eq!(taken, None);
}

#[test]
fn temporary_cluster_leaves_no_rollback_markers() {
    let cluster = TestCluster::start(0);
    let directories = SERVERS.map(|name| get_data_directory(&cluster, name));
    assert!(directories.iter().all(|directory| find_markers(directory).is_some()));
    drop(cluster);
    assert!(directories.iter().all(|directory| find_markers(directory).is_none()));
}

#[test]
fn agent_with_a_later_epoch_than_the_restored_servers_restarts_its_worker() {
    for is_agent_restarted in [false, true] {
        let mut cluster = TestCluster::start(1);
        cluster.spawn_job("--detach").expect_exit(0);
        assert_eq!(cluster.add_term(0, 1), 1);
        SERVERS.iter().for_each(|name| back_up_server(&cluster, name));
        cluster.0.start_stopped_nodes().unwrap();
        cluster.find_worker("worker-0").handle.send_signal(tuplelog_local::Signal::KILL);
        assert_eq!(cluster.add_term(0, 10), 11);

        SERVERS.iter().for_each(|name| cluster.0.kill_node(name).unwrap());
        if is_agent_restarted {
            cluster.0.stop_node("agent-0").unwrap();
        }
        restore_stopped_servers(&mut cluster);

        wait_until("the process opens again", || {
            (cluster.get_json("process inspect worker-0")["incarnation"] != 1).then_some(())
        });
        assert_eq!(cluster.add_term(0, 100), 101);
    }
}

fn restore_stopped_servers(cluster: &mut TestCluster) {
    for name in SERVERS {
        restore_server(cluster, name);
        cluster.0.remove_rollback_markers(name).unwrap();
    }
    cluster.0.start_stopped_nodes().unwrap();
}

fn build_added_server_command(cluster: &TestCluster, name: &str, markers: &Path) -> Command {
    let mut command = build_command(&format!(
        "server --cluster server.toml --name {name} --data-dir added-{name} --listen 127.0.0.1:0 \
         --rack {name} --rollback-marker-dir {}",
        markers.display()
    ));
    command.current_dir(cluster.0.directory());
    command
}

/// Backs up three servers and adds `server-3`. Returns its command and its process.
fn add_server_after_backup(cluster: &mut TestCluster, markers: &Path) -> (Command, Background) {
    SERVERS.iter().for_each(|name| back_up_server(cluster, name));
    cluster.0.start_stopped_nodes().unwrap();
    let mut command = build_added_server_command(cluster, "server-3", markers);
    let server = Background::spawn(&mut command);
    wait_for_status(cluster, "server-3 leads a shard", |status| {
        status.shards.iter().any(|shard| shard.leader.as_deref() == Some("server-3"))
    });
    (command, server)
}

/// Restores three servers from before `server-3` was added, and returns the command that starts that.
fn restore_backup_without_added_server(cluster: &mut TestCluster, markers: &Path) -> Command {
    let (command, server) = add_server_after_backup(cluster, markers);
    drop(server);
    cluster.0.kill_all().unwrap();
    restore_stopped_servers(cluster);
    command
}

#[test]
fn server_that_was_added_after_a_backup_is_refused_by_the_restored_cluster() {
    let (mut cluster, markers) = (start_with_items(""), tempfile::tempdir_in("/dev/shm").unwrap());
    let mut command = restore_backup_without_added_server(&mut cluster, markers.path());
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);

    let (_, error) = Background::spawn(&mut command).expect_exit(1);

    assert!(error.contains("restored from an older backup"), "{error}");
    take_items(&cluster, 2 * ITEM_COUNT, get_item_length);
}

#[test]
fn server_that_was_added_after_a_backup_is_refused_if_it_starts_before_the_restored_servers() {
    let (mut cluster, markers) = (start_with_items(""), tempfile::tempdir_in("/dev/shm").unwrap());
    let mut command = restore_backup_without_added_server(&mut cluster, markers.path());
    put_items(&cluster, ITEM_COUNT..2 * ITEM_COUNT);
    cluster.0.kill_all().unwrap();
    let rendezvous = cluster.0.directory().join("rendezvous");
    fs::remove_dir_all(&rendezvous).unwrap();

    let server = Background::spawn(&mut command);
    wait_until("server-3 publishes its address", || rendezvous.exists().then_some(()));
    spawn_servers(&mut cluster, &SERVERS);

    let (_, error) = server.expect_exit(1);
    assert!(error.contains("restored from an older backup"), "{error}");
    take_items(&cluster, 2 * ITEM_COUNT, get_item_length);
    wait_until_healthy(&cluster);
}

#[test]
fn worker_that_outlives_a_restore_continues_from_the_backup() {
    let mut cluster = TestCluster::start(1);
    cluster.spawn_job("--detach").expect_exit(0);
    assert_eq!(cluster.add_term(0, 1), 1);
    SERVERS.iter().for_each(|name| back_up_server(&cluster, name));
    cluster.0.start_stopped_nodes().unwrap();
    assert_eq!(cluster.add_term(0, 10), 11);
    assert_eq!(cluster.get_json("process inspect worker-0")["incarnation"], 1);

    SERVERS.iter().for_each(|name| cluster.0.kill_node(name).unwrap());
    restore_stopped_servers(&mut cluster);

    assert_eq!(cluster.add_term(0, 100), 101);
}

#[test]
fn job_that_gets_the_ids_of_a_discarded_one_starts() {
    let mut cluster = TestCluster::start(1);
    SERVERS.iter().for_each(|name| back_up_server(&cluster, name));
    cluster.0.start_stopped_nodes().unwrap();
    cluster.spawn_job("--detach").expect_exit(0);
    assert_eq!(cluster.add_term(0, 1), 1);
    SERVERS.iter().for_each(|name| cluster.0.kill_node(name).unwrap());
    cluster.find_worker("worker-0").handle.send_signal(tuplelog_local::Signal::KILL);

    restore_stopped_servers(&mut cluster);
    cluster.spawn_job("--detach").expect_exit(0);

    assert_eq!(cluster.add_term(0, 10), 10);
}
