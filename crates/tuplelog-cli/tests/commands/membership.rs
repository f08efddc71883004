//! Servers are added, drained, lost and wiped while processes put and take.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tuplelog::{ANY, Bytes, OpenOptions, Process, Tuple, template, tuple};
use tuplelog_local::{LocalCluster, LocalOptions};
use tuplelog_protocol::cluster::ClusterSettings;

use crate::support::{Background, EXECUTABLE, TestCluster, wait_until};

const PROCESS_COUNT: usize = 4;
/// The tuples that each process puts first and takes last, so that every move must carry them.
const RESIDENT_INDEXES: Range<i64> = -100..0;

/// Every eighth tuple is large enough for the chunk shards.
fn build_tuple(name: &str, index: i64) -> Tuple {
    let mut payload = vec![0; if index % 8 == 0 { 40 << 10 } else { 1 << 10 }];
    fastrand::Rng::with_seed(index as u64).fill(&mut payload);
    tuple![name, index, Bytes::from(payload)]
}

fn take_and_verify(process: &mut Process, name: &str, index: i64) {
    let taken = process.try_take(&template![name, index, ANY]).unwrap();
    assert!(taken == Some(build_tuple(name, index)), "tuple {index} of {name} is lost or changed");
}

#[derive(Default)]
struct Progress {
    round_count: AtomicU64,
    is_stopping: AtomicBool,
}

fn run_process(mut process: Process, name: &str, progress: &Progress) {
    RESIDENT_INDEXES.for_each(|index| process.put(build_tuple(name, index)).unwrap());
    for index in (0..).take_while(|_| !progress.is_stopping.load(Ordering::Relaxed)) {
        process.put(build_tuple(name, index)).unwrap();
        take_and_verify(&mut process, name, index);
        if index % 100 == 0 {
            process.checkpoint(index.to_le_bytes().to_vec()).unwrap();
        }
        progress.round_count.fetch_add(1, Ordering::Relaxed);
        thread::sleep(Duration::from_millis(2));
    }
    RESIDENT_INDEXES.for_each(|index| take_and_verify(&mut process, name, index));
    let duplicate = process.try_take(&template![name, ANY, ANY]).unwrap();
    assert!(duplicate.is_none(), "a put of {name} created two tuples");
    process.finish().unwrap();
}

struct Load(Vec<(Arc<Progress>, JoinHandle<()>)>);

impl Load {
    fn start(cluster: &TestCluster) -> Self {
        let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
        let options = options.deadline(Duration::from_secs(120));
        let start_process = |index| {
            let name = format!("load-{index}");
            let process = options.clone().name(&name).open().unwrap();
            let progress = Arc::<Progress>::default();
            (Arc::clone(&progress), thread::spawn(move || run_process(process, &name, &progress)))
        };
        let load = Self((0..PROCESS_COUNT).map(start_process).collect());
        load.wait_for_progress();
        load
    }

    fn wait_for_progress(&self) {
        for (progress, thread) in &self.0 {
            let target = progress.round_count.load(Ordering::Relaxed) + 20;
            wait_until("every process makes progress", || {
                assert!(!thread.is_finished(), "a process has failed");
                (progress.round_count.load(Ordering::Relaxed) >= target).then_some(())
            });
        }
    }

    fn stop_and_verify(self) {
        for (progress, thread) in self.0 {
            progress.is_stopping.store(true, Ordering::Relaxed);
            thread.join().unwrap();
        }
    }
}

/// Waits until every shard has all its replicas, and exactly the servers `names` hold some.
fn wait_for_replicas_on(cluster: &TestCluster, names: &[&str]) {
    wait_until(&format!("the replicas are on {names:?}"), || {
        let status = cluster.get_json("status --timeout 60");
        let servers = status["servers"].as_array()?.iter();
        let holders: Vec<_> = servers.filter(|server| server["replica_count"] != 0).collect();
        let is_expected = |name| holders.iter().any(|row| row["name"] == name && row["up"] == true);
        let is_placed = holders.len() == names.len() && names.iter().copied().all(is_expected);
        (is_placed && status["under_replicated_shard_count"] == 0).then_some(())
    });
}

fn list_stores(cluster: &TestCluster, name: &str) -> Vec<String> {
    let status = cluster.get_json("status --timeout 60");
    let servers = status["servers"].as_array().into_iter().flatten();
    servers.filter(|row| row["name"] == name).map(|row| row["store"].to_string()).collect()
}

#[test]
fn every_original_disk_is_replaced_under_load_without_losing_a_tuple() {
    let settings =
        ClusterSettings { repair_delay: Duration::from_secs(5), ..ClusterSettings::new(3) };
    let cluster =
        TestCluster::start_with(LocalOptions { settings: Some(settings), ..Default::default() });
    let load = Load::start(&cluster);

    let mut options = LocalOptions::load(cluster.0.directory()).unwrap().unwrap();
    options.server_count = 5;
    let mut grown =
        LocalCluster::start(Path::new(EXECUTABLE), cluster.0.directory(), &options).unwrap();
    wait_for_replicas_on(&cluster, &["server-0", "server-1", "server-2", "server-3", "server-4"]);
    load.wait_for_progress();

    Background::spawn(&mut cluster.build_command("node drain server-0 --wait")).expect_exit(0);
    grown.stop_node("server-0").unwrap();
    cluster.get_json("node remove server-0");
    wait_for_replicas_on(&cluster, &["server-1", "server-2", "server-3", "server-4"]);
    load.wait_for_progress();

    grown.kill_node("server-1").unwrap();
    wait_for_replicas_on(&cluster, &["server-2", "server-3", "server-4"]);
    load.wait_for_progress();

    let old_stores = list_stores(&cluster, "server-2");
    grown.kill_node("server-2").unwrap();
    std::fs::remove_dir_all(&grown.get_node("server-2").unwrap().data_dir).unwrap();
    grown.spawn_node("server-2").unwrap();
    wait_until("one new store has replaced the old one", || {
        let stores = list_stores(&cluster, "server-2");
        (stores.len() == 1 && stores != old_stores).then_some(())
    });
    wait_for_replicas_on(&cluster, &["server-2", "server-3", "server-4"]);
    load.wait_for_progress();

    load.stop_and_verify();
    wait_until("nothing remains in the space", || {
        let status = cluster.get_json("status --timeout 60");
        let keys = ["tuple_count", "determinant_count", "session_count", "retained_bytes"];
        keys.iter().all(|key| status[key] == 0).then_some(())
    });
}

#[test]
fn rack_is_drained_and_activated_as_a_whole_or_not_at_all() {
    let options =
        LocalOptions { server_count: 6, agent_count: 3, rack_count: Some(3), ..Default::default() };
    let cluster = TestCluster::start_with(options);
    let count_draining_nodes = || {
        let rows = cluster.get_json("node list");
        rows.as_array().unwrap().iter().filter(|row| row["state"] == "draining").count()
    };

    Background::spawn(&mut cluster.build_command("node drain --rack rack-0 --wait")).expect_exit(0);
    wait_for_replicas_on(&cluster, &["server-1", "server-2", "server-4", "server-5"]);
    let (_, error) = cluster.expect_exit("node drain --rack rack-1", 1);
    assert!(error.contains("would leave 2 active servers"), "{error}");
    let (_, error) = cluster.expect_exit("node drain --rack rack-9", 1);
    assert!(error.contains("rack-9"), "{error}");
    assert_eq!(count_draining_nodes(), 3);

    cluster.expect_exit("node activate --rack rack-0", 0);
    assert_eq!(count_draining_nodes(), 0);
}

#[test]
fn lost_rack_of_three_is_awaited_until_it_is_drained() {
    let options = LocalOptions { server_count: 4, rack_count: Some(3), ..Default::default() };
    let cluster = TestCluster::start_with(options);
    wait_for_replicas_on(&cluster, &["server-0", "server-1", "server-2", "server-3"]);

    cluster.0.kill_node("server-2").unwrap();
    cluster.expect_exit("node declare-lost server-2", 0);

    wait_until("status names the rack", || {
        let problems = cluster.get_json("status --timeout 60")["problems"].to_string();
        problems.contains(r#"capacity in the racks [\"rack-2\"]"#).then_some(())
    });
    cluster.expect_exit("node drain --rack rack-2", 0);
    wait_for_replicas_on(&cluster, &["server-0", "server-1", "server-3"]);
}
