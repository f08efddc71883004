//! Full, empty, old and corrupt disks.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tuplelog_storage::fs::RealFileSystem;
use tuplelog_storage::marker_directory::{MEMORY_PARENT, list_marker_directories};
use tuplelog_storage::{LogStore, MarkerSegment, Options};

use crate::backlog::*;
use crate::support::{TestCluster, expect_exit, wait_until};

const ITEM_COUNT: i64 = 400;

/// Every tenth item is stored on the chunk shards.
pub fn get_item_length(id: i64) -> usize {
    if id % 10 == 0 { 200_000 } else { 2000 }
}

pub fn put_items(cluster: &TestCluster, ids: std::ops::Range<i64>) {
    let mut producer = open_process(cluster, &format!("producer-{}", ids.start));
    ids.for_each(|id| producer.put(create_item(id, get_item_length(id))).unwrap());
    producer.finish().unwrap();
}

fn run_command(command: &mut Command) {
    expect_exit(command.output().unwrap(), 0);
}

pub fn get_data_directory(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.0.get_node(name).unwrap().data_dir.clone()
}

/// Attaches the segment of each rollback marker of `data_directory`.
fn open_marker_segments(data_directory: &Path) -> Vec<MarkerSegment> {
    let paths = tuplelog_transport::list_entries(&find_markers(data_directory).unwrap()).unwrap();
    let files = paths.iter().filter(|path| !path.is_symlink());
    files.map(|path| MarkerSegment::open(path).unwrap().unwrap()).collect()
}

/// Calls `transfer` with each regular file in `source`, and with the path of its name in `target`.
pub fn transfer_files<T>(
    source: &Path,
    target: &Path,
    transfer: fn(PathBuf, PathBuf) -> std::io::Result<T>,
) {
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_file() {
            transfer(entry.path(), target.join(entry.file_name())).unwrap();
        }
    }
}

/// Returns the directory with the rollback markers of `data_directory`.
pub fn find_markers(data_directory: &Path) -> Option<PathBuf> {
    let mut directories = list_marker_directories(Path::new(MEMORY_PARENT)).unwrap().into_iter();
    directories.find_map(|(path, data_path)| (data_path == data_directory).then_some(path))
}

pub fn copy_directory(source: &Path, destination: &Path) {
    run_command(Command::new("cp").arg("-aT").args([source, destination]));
}

/// Flips a bit in each copy of the payload of item `id` under `directory`.
fn corrupt_item(directory: &Path, id: i64) {
    let (prefix, mut copy_count) = (create_payload(id, 16), 0);
    for (path, _) in list_files(directory) {
        let content = fs::read(&path).unwrap_or_default();
        if let Some(offset) = content.windows(16).position(|window| window == prefix) {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[content[offset] ^ 1], offset as u64).unwrap();
            file.sync_all().unwrap();
            copy_count += 1;
        }
    }
    assert!(copy_count > 0, "{directory:?} does not have item {id}");
}

fn wait_for_intact_item(directory: &Path, id: i64) {
    let payload = create_payload(id, 1000);
    wait_until("the server has an intact copy of the item", || {
        let mut contents = list_files(directory).into_iter().flat_map(|(path, _)| fs::read(path));
        contents.any(|content| content.windows(1000).any(|window| window == payload)).then_some(())
    });
}

/// What a damage costs.
enum Loss {
    Store,
    Replicas,
}

/// Damages the disk of each server in turn, so that at the end every copy has been rebuilt. `damage`
/// gets the data directory and a copy of it from before the last puts.
/// The rollback markers of that time are beside the copy, with the extension `markers`.
fn damage_each_server(loss: Loss, damage: impl Fn(&Path, &Path, i64)) {
    let mut cluster = start_cluster("");
    put_items(&cluster, 0..100);
    for (start, name) in (100..).step_by(100).zip(SERVERS) {
        let (directory, copy) =
            (get_data_directory(&cluster, name), cluster.0.directory().join(name));
        let find_store = |cluster: &TestCluster| {
            let status =
                wait_for_status(cluster, "the cluster is healthy", |status| status.healthy);
            status
                .servers
                .into_iter()
                .find(|server| server.name == name && server.up)
                .unwrap()
                .store
        };
        let old_store = find_store(&cluster);
        cluster.0.kill_node(name).unwrap();
        copy_directory(&directory, &copy);
        let markers =
            open_marker_segments(&directory).into_iter().flat_map(|segment| segment.read_marker());
        fs::write(copy.with_extension("markers"), Vec::from_iter(markers)).unwrap();
        cluster.0.start_stopped_nodes().unwrap();
        put_items(&cluster, start..start + 100);
        assert_eq!(find_store(&cluster), old_store);

        cluster.0.kill_node(name).unwrap();
        damage(&directory, &copy, start + 1);
        cluster.0.spawn_node(name).unwrap();
        if matches!(loss, Loss::Replicas) {
            wait_for_intact_item(&directory, start + 1);
            assert_eq!(find_store(&cluster), old_store);
            continue;
        }
        wait_for_status(&cluster, "a new store has replaced the damaged one", |status| {
            let mut servers = status.servers.iter();
            status.healthy
                && servers.all(|server| server.store != old_store || server.replica_count == 0)
        });
        wait_until("the damaged store is deleted", || {
            (!directory.join(format!("store-{old_store}")).exists()).then_some(())
        });
    }
    take_items(&cluster, ITEM_COUNT, get_item_length);
}

#[test]
fn server_with_an_empty_disk_rejoins_and_catches_up() {
    damage_each_server(Loss::Store, |directory, _, _| fs::remove_dir_all(directory).unwrap());
}

#[test]
fn server_with_an_old_disk_rejoins_and_catches_up() {
    damage_each_server(Loss::Store, |directory, copy, _| {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(copy, directory).unwrap();
    });
}

#[test]
fn server_with_an_old_disk_and_its_old_rollback_marker_rebuilds_the_outdated_replicas() {
    damage_each_server(Loss::Replicas, |directory, copy, _| {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(copy, directory).unwrap();
        // Only a snapshot of the memory can do this.
        let markers = fs::read(copy.with_extension("markers")).unwrap();
        let segments = open_marker_segments(directory);
        let old_markers = markers.chunks(markers.len() / segments.len());
        segments
            .into_iter()
            .zip(old_markers)
            .for_each(|(mut segment, old)| segment.write_marker(0, old));
    });
}

#[test]
fn server_with_a_corrupt_log_keeps_its_store_and_rebuilds_the_damaged_replicas() {
    damage_each_server(Loss::Replicas, |directory, _, recent_id| {
        corrupt_item(directory, recent_id)
    });
}

/// Returns `None` if a copy of the log in `directory` cannot be made or opened.
fn open_log_copy(directory: &Path) -> Option<()> {
    let copy = tempfile::tempdir().unwrap();
    for (path, _) in list_files(directory) {
        fs::copy(&path, copy.path().join(path.file_name()?)).ok()?;
    }
    let file_system = RealFileSystem::open(copy.path()).unwrap();
    LogStore::open(&file_system, Options::default(), 1).ok().map(drop)
}

#[test]
fn scrub_repairs_corrupt_payloads_from_a_peer() {
    let mut cluster = start_cluster("--scrub-period 2s");
    put_items(&cluster, 0..ITEM_COUNT);
    wait_for_status(&cluster, "every replica has the items", |status| status.healthy);
    for name in SERVERS {
        let directory = get_data_directory(&cluster, name);
        for id in [10, 11] {
            corrupt_item(&directory, id);
            wait_for_intact_item(&directory, id);
        }
    }
    // The repair is durable once a snapshot has replaced the corrupt entry.
    for (path, _) in SERVERS.iter().flat_map(|name| list_files(&get_data_directory(&cluster, name)))
    {
        if path.extension().is_some_and(|extension| extension == "pack") {
            wait_until("the repaired log is recoverable", || open_log_copy(path.parent().unwrap()));
        }
    }
    cluster.0.stop().unwrap();
    cluster.0.start_stopped_nodes().unwrap();
    take_items(&cluster, ITEM_COUNT, get_item_length);
    assert_servers_intact(&cluster);
}

/// Runs the ignored test `name` in a user and mount namespace of its own.
fn run_in_namespace(name: &str) {
    let temporary_directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount"]).arg(std::env::current_exe().unwrap());
    command.args(["--exact", name, "--ignored", "--nocapture"]);
    command.env("TMPDIR", temporary_directory.path()).env("TUPLELOG_TEST_NAMESPACE", "1");
    let (stdout, _) = expect_exit(command.output().expect("this test needs `unshare`"), 0);
    assert!(stdout.contains("1 passed"), "{stdout}");
}

/// Starts a cluster whose servers each have a file system of 128 MiB.
fn start_on_small_file_systems() -> TestCluster {
    let is_in_namespace = std::env::var_os("TUPLELOG_TEST_NAMESPACE").is_some();
    assert!(is_in_namespace, "this test mounts file systems; `run_in_namespace` must start it");
    let mut cluster = start_cluster("");
    cluster.0.stop().unwrap();
    for name in SERVERS {
        let (directory, copy) =
            (get_data_directory(&cluster, name), cluster.0.directory().join(name));
        copy_directory(&directory, &copy);
        run_command(
            Command::new("mount").args(["-t", "tmpfs", "-o", "size=128m", "none"]).arg(&directory),
        );
        copy_directory(&copy, &directory);
    }
    cluster.0.start_stopped_nodes().unwrap();
    cluster
}

fn restart_servers(cluster: &mut TestCluster) {
    cluster.0.kill_all().unwrap();
    SERVERS.iter().for_each(|name| cluster.0.spawn_node(name).unwrap());
}

#[test]
fn file_system_that_tuples_fill_drains_after_a_restart() {
    run_in_namespace("disks::fill_file_systems_with_tuples");
}

#[test]
#[ignore = "another test runs this in a namespace"]
fn fill_file_systems_with_tuples() {
    for payload_bytes in [4000, 1 << 20] {
        let mut cluster = start_on_small_file_systems();
        let producers =
            Producers::start(&cluster, (200 << 20) / payload_bytes as i64, payload_bytes);
        producers.wait_until_blocked(&cluster);
        restart_servers(&mut cluster);
        producers.drain(&cluster);
    }
}

#[test]
fn servers_restart_on_a_file_system_that_another_program_fills_and_continue_once_it_has_capacity() {
    run_in_namespace("disks::fill_file_systems_with_other_files");
}

#[test]
#[ignore = "another test runs this in a namespace"]
fn fill_file_systems_with_other_files() {
    let mut cluster = start_on_small_file_systems();
    put_items(&cluster, 0..ITEM_COUNT / 2);
    cluster.0.kill_all().unwrap();
    // With its ballast, a server would not have to wait.
    let files = SERVERS.iter().flat_map(|name| list_files(&get_data_directory(&cluster, name)));
    for (ballast, _) in files.filter(|(path, _)| path.ends_with("ballast")) {
        fs::remove_file(ballast).unwrap();
    }
    let fillers = SERVERS.map(|name| get_data_directory(&cluster, name).join("filler"));
    for filler in &fillers {
        let error = std::io::copy(&mut std::io::repeat(1), &mut fs::File::create(filler).unwrap())
            .unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    }
    restart_servers(&mut cluster);
    for name in SERVERS {
        wait_until("the server waits for space", || {
            let log = fs::read_to_string(cluster.0.get_log_path(name)).unwrap();
            assert!(cluster.0.is_node_running(name).unwrap(), "{log}");
            log.contains("waits for free space").then_some(())
        });
    }
    std::thread::scope(|scope| {
        scope.spawn(|| put_items(&cluster, ITEM_COUNT / 2..ITEM_COUNT));
        std::thread::sleep(Duration::from_secs(3));
        fillers.iter().for_each(|filler| fs::remove_file(filler).unwrap());
    });
    take_items(&cluster, ITEM_COUNT, get_item_length);
    assert_servers_intact(&cluster);
}
