//! Producers whose consumer starts late, for the tests of limits and disks.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tuplelog::{Bytes, FieldType, OpenOptions, Process, Tuple, template, tuple};
use tuplelog_admin::status::StatusReport;
use tuplelog_local::{LocalCluster, LocalOptions};

use crate::support::{EXECUTABLE, TestCluster, wait_until};

pub const SERVERS: [&str; 3] = ["server-0", "server-1", "server-2"];
pub const PRODUCER_COUNT: usize = 4;
const BATCH_BYTES: usize = 128 << 10;

/// Starts three servers with two tuple logs and one chunk log each, and the words of `arguments`.
pub fn start_cluster(arguments: &str) -> TestCluster {
    start_cluster_with_threads(6, arguments)
}

pub fn start_cluster_with_threads(thread_count: u32, arguments: &str) -> TestCluster {
    let arguments = format!("--threads {thread_count} {arguments}");
    let server_arguments = arguments.split_whitespace().map(String::from).collect();
    let options = LocalOptions { server_arguments, ..LocalOptions::default() };
    TestCluster(LocalCluster::start_temporary(Path::new(EXECUTABLE), &options).unwrap())
}

pub fn open_process(cluster: &TestCluster, name: &str) -> Process {
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test").name(name);
    options.deadline(Duration::from_secs(120)).open().unwrap()
}

#[track_caller]
pub fn wait_for_status(
    cluster: &TestCluster,
    description: &str,
    condition: impl Fn(&StatusReport) -> bool,
) -> StatusReport {
    wait_until(description, || cluster.0.get_status(Duration::from_secs(2)).ok().filter(&condition))
}

/// Checks that no server has exited, lost a replica or given up its data.
#[track_caller]
pub fn assert_servers_intact(cluster: &TestCluster) {
    for name in SERVERS {
        let log = std::fs::read_to_string(cluster.0.get_log_path(name)).unwrap();
        let is_running = cluster.0.is_node_running(name).unwrap();
        assert!(
            is_running && !log.contains("ERROR") && !log.contains("panicked"),
            "{name}:\n{log}"
        );
    }
}

/// Lists the files under `directory` with their lengths. A server may be changing them.
pub fn list_files(directory: &Path) -> Vec<(PathBuf, u64)> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let list_entry = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => list_files(&entry.path()),
        metadata => Vec::from_iter(metadata.ok().map(|metadata| (entry.path(), metadata.len()))),
    };
    entries.flat_map(list_entry).collect()
}

pub fn read_peak_memory_bytes(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

pub fn create_payload(id: i64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(id as u64).fill(&mut bytes);
    bytes.into()
}

pub fn create_item(id: i64, payload_bytes: usize) -> Tuple {
    tuple!["item", id, create_payload(id, payload_bytes)]
}

/// Takes the items with ids below `item_count`, and checks that each arrives once and intact.
pub fn take_items(cluster: &TestCluster, item_count: i64, get_length: impl Fn(i64) -> usize) {
    let mut consumer = open_process(cluster, "consumer");
    let template = template!["item", FieldType::Int, FieldType::Bytes];
    let (mut is_taken, mut taken_count) = (vec![false; item_count as usize], 0);
    while taken_count < item_count {
        let mut items = Vec::new();
        // Short timeouts let a waiting consumer checkpoint, which is what frees its tuples.
        wait_until("the next item arrives", || {
            if consumer.is_checkpoint_due() {
                consumer.checkpoint(taken_count.to_string()).unwrap();
            }
            items.extend(consumer.take_timeout(&template, Duration::from_millis(200)).unwrap());
            items.first().map(drop)
        });
        if taken_count + 1 < item_count && consumer.try_read(&template).unwrap().is_some() {
            let max_count = (16 * BATCH_BYTES / get_length(taken_count).max(1000)).max(1);
            items.extend(consumer.take_many(&template, max_count).unwrap());
        }
        for item in items {
            let id = item.get_int(1).unwrap();
            assert!(item == create_item(id, get_length(id)), "item {id} differs");
            assert!(!std::mem::replace(&mut is_taken[id as usize], true), "item {id} is repeated");
            taken_count += 1;
        }
    }
    assert_eq!(consumer.try_take(&template).unwrap(), None);
    consumer.finish().unwrap();
}

/// Threads that put a fixed number of items.
pub struct Producers {
    item_count: i64,
    payload_bytes: usize,
    next_id: Arc<AtomicI64>,
    threads: Vec<JoinHandle<()>>,
}

impl Producers {
    pub fn start(cluster: &TestCluster, item_count: i64, payload_bytes: usize) -> Self {
        Self::start_many(cluster, PRODUCER_COUNT, item_count, payload_bytes)
    }

    pub fn start_many(
        cluster: &TestCluster,
        producer_count: usize,
        item_count: i64,
        payload_bytes: usize,
    ) -> Self {
        let open_producer = |index| open_process(cluster, &format!("producer-{index}"));
        Self::start_on((0..producer_count).map(open_producer).collect(), item_count, payload_bytes)
    }

    pub fn start_on(processes: Vec<Process>, item_count: i64, payload_bytes: usize) -> Self {
        let next_id = Arc::new(AtomicI64::new(0));
        let batch_length = (BATCH_BYTES / payload_bytes.max(200)).max(1) as i64;
        let spawn_producer = |mut process: Process| {
            let next_id = next_id.clone();
            thread::spawn(move || {
                loop {
                    let start = next_id.fetch_add(batch_length, Ordering::Relaxed);
                    if start >= item_count {
                        return process.finish().unwrap();
                    }
                    let ids = start..(start + batch_length).min(item_count);
                    process
                        .put_many(ids.map(|id| create_item(id, payload_bytes)).collect())
                        .unwrap();
                }
            })
        };
        let threads = processes.into_iter().map(spawn_producer).collect();
        Self { item_count, payload_bytes, next_id, threads }
    }

    /// Waits until a server is full and the puts have stopped. Returns how many were started.
    pub fn wait_until_blocked(&self, cluster: &TestCluster) -> i64 {
        let mut last_progress = (0, Instant::now());
        wait_until("the puts wait", || {
            let started_count = self.next_id.load(Ordering::Relaxed);
            assert!(started_count < self.item_count, "no limit stopped the producers");
            if started_count != last_progress.0 {
                last_progress = (started_count, Instant::now());
            }
            let is_full = |status: StatusReport| {
                status
                    .servers
                    .iter()
                    .any(|server| ["full", "exhausted"].contains(&&*server.pressure))
            };
            let is_blocked = last_progress.1.elapsed() > Duration::from_secs(2)
                && cluster.0.get_status(Duration::from_secs(2)).is_ok_and(is_full);
            is_blocked.then_some(started_count)
        })
    }

    /// Takes every item, which lets the producers finish.
    pub fn drain(self, cluster: &TestCluster) {
        take_items(cluster, self.item_count, |_| self.payload_bytes);
        self.join(cluster);
    }

    /// Waits until the producers have finished and the pressure has ended.
    pub fn join(self, cluster: &TestCluster) {
        let has_finished = || self.threads.iter().all(|thread| thread.is_finished());
        wait_until("the producers finish", || has_finished().then_some(()));
        self.threads.into_iter().for_each(|thread| thread.join().unwrap());
        wait_for_status(cluster, "the pressure ends", |status| {
            status.healthy && status.servers.iter().all(|server| server.pressure == "normal")
        });
        assert_servers_intact(cluster);
    }
}

/// Starts a cluster whose servers first run the shell commands `prelude`. The returned directory
/// holds the script that does so.
pub fn start_wrapped_cluster(prelude: &str, thread_count: u32) -> (TestCluster, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let wrapper = directory.path().join("tuplelog");
    let script = format!(
        "#!/bin/sh\ncase \" $* \" in *' server '*) {prelude};; esac\nexec '{EXECUTABLE}' \"$@\"\n"
    );
    // Another thread could fork while this one had the file open for writing, and so keep it busy.
    let mut command = std::process::Command::new("sh");
    command.args(["-c", "printf %s \"$0\" > \"$1\" && chmod +x \"$1\"", &script]).arg(&wrapper);
    assert!(command.status().unwrap().success());
    let server_arguments = vec!["--threads".into(), thread_count.to_string()];
    let options = LocalOptions { server_arguments, ..LocalOptions::default() };
    (TestCluster(LocalCluster::start_temporary(&wrapper, &options).unwrap()), directory)
}
