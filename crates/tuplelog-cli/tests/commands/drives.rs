//! A server with further drives for its chunk and checkpoint logs.

use std::fs;
use std::path::{Path, PathBuf};

use crate::backlog::*;
use crate::disks::{copy_directory, get_data_directory, get_item_length, put_items};
use crate::support::{TestCluster, build_command, expect_exit, wait_until};

const SERVER: &str = SERVERS[0];

/// A cluster whose first server has a drive for each of its two chunk logs. The second one also has the
/// checkpoint log.
pub struct DriveCluster {
    pub cluster: TestCluster,
    drives: [PathBuf; 2],
}

impl DriveCluster {
    /// Also puts the items below 100.
    pub fn start() -> Self {
        let cluster = start_cluster_with_threads(2, "");
        let drives = ["drive-1", "drive-2"].map(|name| cluster.0.directory().join(name));
        drives.iter().for_each(|path| fs::create_dir(path).unwrap());
        let mut this = Self { cluster, drives };
        let old_store = this.wait_until_healthy();
        this.stop_server();
        fs::remove_dir_all(get_data_directory(&this.cluster, SERVER)).unwrap();
        this.start_server();
        this.wait_for_replacement(&old_store);
        put_items(&this.cluster, 0..100);
        this
    }

    fn format_options(&self) -> String {
        let [first, second] = self.drives.each_ref().map(|path| path.display());
        format!("--chunk-dir {first} --chunk-dir {second} --checkpoint-dir {second}")
    }

    fn start_server(&mut self) {
        let options = self.format_options();
        self.cluster
            .0
            .spawn_node_with_arguments(SERVER, &Vec::from_iter(options.split(' ')))
            .unwrap();
    }

    fn stop_server(&self) {
        self.cluster.0.kill_node(SERVER).unwrap();
    }

    #[track_caller]
    fn expect_refusal(&self, options: &str, expected: &str) {
        let (cluster_file, data_directory) = (
            self.cluster.0.directory().join("server.toml"),
            get_data_directory(&self.cluster, SERVER),
        );
        let mut command = build_command(&format!("server --listen 127.0.0.1 {options}"));
        command.arg("--cluster").arg(cluster_file).arg("--data-dir").arg(data_directory);
        let (_, error) = expect_exit(command.output().unwrap(), 1);
        assert!(error.contains(expected), "{error}");
    }

    /// Returns the store of the server.
    fn wait_until_healthy(&self) -> String {
        let status =
            wait_for_status(&self.cluster, "the cluster is healthy", |status| status.healthy);
        status.servers.into_iter().find(|server| server.name == SERVER && server.up).unwrap().store
    }

    fn wait_for_replacement(&self, old_store: &str) {
        wait_for_status(&self.cluster, "a new store has replaced the old one", |status| {
            status.healthy && status.servers.iter().all(|server| server.store != old_store)
        });
        wait_until("no drive has the old store", || {
            self.drives
                .iter()
                .all(|path| !path.join(format!("store-{old_store}")).exists())
                .then_some(())
        });
    }

    /// Takes the items below `item_count` while every shard needs the replica of the server.
    fn check_items(&self, item_count: i64) {
        self.cluster.0.kill_node(SERVERS[1]).unwrap();
        take_items(&self.cluster, item_count, get_item_length);
    }
}

fn swap_directories(first: &Path, second: &Path) {
    let flags = rustix::fs::RenameFlags::EXCHANGE;
    rustix::fs::renameat_with(rustix::fs::CWD, first, rustix::fs::CWD, second, flags).unwrap();
}

#[test]
fn logs_are_spread_over_the_drives_and_found_after_a_move_and_a_wrong_mount_is_refused() {
    let mut this = DriveCluster::start();
    let store = this.wait_until_healthy();
    let [first, second] = this.drives.clone();
    let get_log_path = |drive: &Path, log| drive.join(format!("store-{store}/{log}"));
    for (drive, log) in [(&first, "chunk-0"), (&second, "chunk-1"), (&second, "checkpoint-0")] {
        assert!(list_files(&get_log_path(drive, log)).len() > 1, "{drive:?} lacks {log}");
    }
    this.expect_refusal(&this.format_options(), "is in use by another server");
    this.stop_server();

    this.expect_refusal("", "give that drive with --chunk-dir");
    let [unmounted, foreign] = ["unmounted", "foreign"].map(|name| first.with_file_name(name));
    fs::create_dir_all(foreign.join("store-00000000000000ab")).unwrap();
    for (other, expected) in [
        (&get_data_directory(&this.cluster, SERVER), "was a --chunk-dir"),
        (&foreign, "of another server"),
    ] {
        swap_directories(&first, other);
        this.expect_refusal(&this.format_options(), expected);
        swap_directories(&first, other);
    }
    // No log is missing, and the drive must not be taken from its owner.
    let options = format!("{} --chunk-dir {}", this.format_options(), foreign.display());
    this.expect_refusal(&options, "of another server");
    assert_eq!(fs::read_dir(&foreign).unwrap().count(), 1);
    fs::rename(&first, &unmounted).unwrap();
    this.expect_refusal(&this.format_options(), "mount its drive");
    fs::rename(&unmounted, &first).unwrap();
    copy_directory(&get_log_path(&second, "checkpoint-0"), &get_log_path(&first, "checkpoint-0"));
    this.expect_refusal(&this.format_options(), "both have the log checkpoint-0");
    fs::remove_dir_all(get_log_path(&second, "checkpoint-0")).unwrap();

    swap_directories(&first, &second);
    this.start_server();
    assert_eq!(this.wait_until_healthy(), store);
    this.check_items(100);
}

#[test]
fn server_with_an_empty_or_an_old_drive_is_rebuilt() {
    let mut this = DriveCluster::start();
    let (drive, copy) = (this.drives[0].clone(), this.drives[0].with_file_name("copy"));
    fs::create_dir(&copy).unwrap();
    for item_count in [200, 300] {
        let store = this.wait_until_healthy();
        if item_count == 300 {
            this.stop_server();
            fs::remove_dir_all(&copy).unwrap();
            copy_directory(&drive, &copy);
            this.start_server();
            this.wait_until_healthy();
        }
        put_items(&this.cluster, item_count - 100..item_count);
        this.stop_server();
        swap_directories(&drive, &copy);
        this.start_server();
        this.wait_for_replacement(&store);
    }
    this.check_items(300);
}
