//! A disk that is slow, or hangs in a write to a tuple log, while the rest of its server runs.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, ptr, thread};

use tuplelog::{ANY, Error, OpenOptions, template, tuple};
use tuplelog_local::LocalOptions;
use tuplelog_protocol::cluster::ClusterSettings;

use crate::backlog::*;
use crate::metrics::send_request;
use crate::support::{TestCluster, wait_until};

const PAYLOAD_BYTES: usize = 100;
/// Enough keys to reach every tuple shard.
const BATCH_LENGTH: i64 = 200;
const WRITE_CALLS: [libc::c_long; 3] = [libc::SYS_pwrite64, libc::SYS_pwritev, libc::SYS_fdatasync];

/// Traces the thread `tid` of a server of this test, and stops it at the start and the end of each
/// system call to pass its number and arguments to `should_continue`. If that returns false, the thread
/// stays stopped until the calling one exits. Returns false if the server exits first.
fn trace_calls(
    tid: libc::pid_t,
    mut should_continue: impl FnMut(libc::c_long, &[u64]) -> bool,
) -> bool {
    let null = ptr::null_mut::<libc::c_void>();
    // SAFETY: these requests ignore both pointers.
    let send_request = |request| unsafe { libc::ptrace(request, tid, null, null) } == 0;
    assert!(send_request(libc::PTRACE_SEIZE), "{}", std::io::Error::last_os_error());
    let mut request = libc::PTRACE_INTERRUPT;
    // SAFETY: `waitpid` accepts a null pointer for the status.
    while send_request(request) && unsafe { libc::waitpid(tid, null.cast(), libc::__WALL) } == tid {
        let call = fs::read_to_string(format!("/proc/{tid}/syscall")).unwrap_or_default();
        let number = call.split(' ').next().and_then(|number| number.parse().ok());
        let parse_argument = |word: &str| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok();
        let arguments = Vec::from_iter(call.split_whitespace().filter_map(parse_argument));
        if number.is_some_and(|number| !should_continue(number, &arguments)) {
            return true;
        }
        request = libc::PTRACE_SYSCALL;
    }
    false
}

/// Like [`trace_calls`], for the calls in `WRITE_CALLS`.
fn trace_writes(tid: libc::pid_t, should_continue: impl Fn() -> bool) -> bool {
    trace_calls(tid, |number, _| !WRITE_CALLS.contains(&number) || should_continue())
}

/// Lists the threads of `server` whose names contain `pattern`, with those names.
fn list_threads(cluster: &TestCluster, server: &str, pattern: &str) -> Vec<(libc::pid_t, String)> {
    let tasks = fs::read_dir(format!("/proc/{}/task", cluster.0.get_node(server).unwrap().pid));
    let threads = tasks.unwrap().flatten().filter_map(|task| {
        let name = fs::read_to_string(task.path().join("comm")).ok()?;
        Some((task.file_name().to_str()?.parse().ok()?, name))
    });
    threads.filter(|(_, name)| name.contains(pattern)).collect()
}

/// The names of threads as they hang, and senders whose drop releases them.
type HungThreads = (mpsc::Receiver<String>, Vec<mpsc::Sender<()>>);

/// Hangs the engines and the writers of the tuple logs of `server`.
fn hang_tuple_writes(cluster: &TestCluster, server: &str) -> HungThreads {
    hang_writes(list_threads(cluster, server, "tuple-"))
}

fn hang_writes(threads: Vec<(libc::pid_t, String)>) -> HungThreads {
    let (hang_sender, hung_threads) = mpsc::channel();
    let start_tracer = |(tid, name)| {
        let (hang_sender, (release_sender, release)) = (hang_sender.clone(), mpsc::channel::<()>());
        thread::spawn(move || {
            if trace_writes(tid, || false) && hang_sender.send(name).is_ok() {
                let _ = release.recv();
            }
        });
        release_sender
    };
    let release_senders: Vec<_> = threads.into_iter().map(start_tracer).collect();
    assert!(!release_senders.is_empty());
    (hung_threads, release_senders)
}

/// An idle engine with a fast disk writes its log itself, so it is usually the thread that hangs.
#[test]
fn calls_continue_while_a_tuple_log_write_hangs_and_its_server_catches_up_afterwards() {
    let cluster = start_cluster("");
    let mut producer = open_process(&cluster, "producer");
    let mut item_count = 0;
    let mut put_batch = || {
        for _ in 0..BATCH_LENGTH {
            producer.put(create_item(item_count, PAYLOAD_BYTES)).unwrap();
            item_count += 1;
        }
    };
    put_batch();
    wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);

    let (hung_threads, release_senders) = hang_tuple_writes(&cluster, SERVERS[0]);
    let hung_thread = wait_until("a write hangs", || {
        put_batch();
        hung_threads.try_recv().ok()
    });
    println!("the write hangs on {hung_thread}");
    put_batch();

    drop(release_senders);
    wait_for_status(&cluster, "the server has caught up", |status| status.healthy);
    assert_servers_intact(&cluster);
    cluster.0.kill_node(SERVERS[1]).unwrap();
    take_items(&cluster, item_count, |_| PAYLOAD_BYTES);
}

#[test]
fn server_whose_writes_hang_is_named_and_replaced_so_that_its_shards_survive_another_loss() {
    let settings =
        ClusterSettings { repair_delay: Duration::from_secs(5), ..ClusterSettings::new(4) };
    let cluster = TestCluster::start_with(LocalOptions {
        server_count: 4,
        settings: Some(settings),
        ..Default::default()
    });
    let writers = list_threads(&cluster, SERVERS[0], "write-");
    let (_hung_threads, _release_senders) = hang_writes(writers);
    let mut producer = open_process(&cluster, "producer");
    producer
        .put_many((0..BATCH_LENGTH).map(|id| create_item(id, PAYLOAD_BYTES)).collect())
        .unwrap();

    wait_for_status(&cluster, "the server is named, and has no replica", |status| {
        status.problems.iter().any(|problem| problem.contains("the disk of server-0"))
            && status.servers[0].replica_count == 0
    });

    cluster.0.kill_node(SERVERS[1]).unwrap();
    take_items(&cluster, BATCH_LENGTH, |_| PAYLOAD_BYTES);
}

/// Tracks the length of the longest read from a chunk log by the threads for the payload reads of `server`.
/// Their total is no measure of fetches: they also read a block for each uncached entry that is applied.
/// The tracing ends when the result is dropped.
fn trace_chunk_reads(cluster: &TestCluster, server: &str) -> Arc<AtomicU64> {
    let max_length = Arc::new(AtomicU64::new(0));
    let (attach_sender, attachments) = mpsc::channel::<()>();
    for (tid, _) in list_threads(cluster, server, "disk-read") {
        let (max_length, mut attach_sender) =
            (Arc::downgrade(&max_length), Some(attach_sender.clone()));
        let record_read = move |number, arguments: &[u64]| {
            drop(attach_sender.take());
            let Some(max_length) = max_length.upgrade() else { return false };
            if let (libc::SYS_pread64, [descriptor, _, length, ..]) = (number, arguments)
                && let Ok(path) = fs::read_link(format!("/proc/{tid}/fd/{descriptor}"))
                && path.to_string_lossy().contains("/chunk-")
            {
                max_length.fetch_max(*length, Ordering::Relaxed);
            }
            true
        };
        thread::spawn(move || trace_calls(tid, record_read));
    }
    drop(attach_sender);
    attachments.recv().unwrap_err();
    max_length
}

/// Sums the applied indexes of the replicas of chunk shards on `server`.
fn sum_applied_chunk_indexes(cluster: &TestCluster, server: &str) -> u64 {
    let metrics = send_request(cluster, server, "GET /metrics HTTP/1.1");
    let is_chunk_index = |line: &&str| line.contains("applied_index{") && line.contains("\"chunk-");
    let parse_value = |line: &str| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap();
    metrics.lines().filter(is_chunk_index).map(parse_value).sum()
}

#[test]
fn server_with_a_slow_disk_is_named_and_neither_leads_nor_reads_until_it_recovers() {
    const VALUE_BYTES: usize = 100_000;
    let cluster = start_cluster("--cache-size=1KiB --metrics-listen 127.0.0.1:0");
    let mut process = open_process(&cluster, "process");
    process.put_many((0..30).map(|id| create_item(id, VALUE_BYTES)).collect()).unwrap();
    let is_slow = Arc::new(AtomicBool::new(true));
    for (tid, _) in list_threads(&cluster, SERVERS[0], "write-") {
        let is_slow = Arc::clone(&is_slow);
        let delay_write = move || {
            thread::sleep(Duration::from_millis(100));
            is_slow.load(Ordering::Relaxed)
        };
        thread::spawn(move || trace_writes(tid, delay_write));
    }
    let mut writer = open_process(&cluster, "writer");
    let (stop_sender, stop) = mpsc::channel::<()>();
    let writes = thread::spawn(move || {
        while stop.recv_timeout(Duration::from_millis(20)) == Err(mpsc::RecvTimeoutError::Timeout) {
            writer.put(tuple!["tick"]).unwrap();
        }
    });

    wait_for_status(&cluster, "the server is named, and leads no shard", |status| {
        status.problems.iter().any(|problem| problem.contains("the disk of server-0 is slow"))
            && status
                .shards
                .iter()
                .all(|shard| shard.leader.as_deref().is_some_and(|name| name != SERVERS[0]))
    });
    wait_until("the server has applied the chunks", || {
        let [own, others @ ..] = SERVERS.map(|server| sum_applied_chunk_indexes(&cluster, server));
        (own > 0 && others == [own; 2]).then_some(())
    });
    let max_lengths = SERVERS.map(|server| trace_chunk_reads(&cluster, server));
    for id in 0..30 {
        let item = create_item(id, VALUE_BYTES);
        assert_eq!(process.read(&template!["item", id, ANY]).unwrap(), item);
    }
    let has_read = max_lengths.map(|length| length.load(Ordering::Relaxed) >= VALUE_BYTES as u64);
    assert_eq!(has_read, [false, true, true]);

    is_slow.store(false, Ordering::Relaxed);
    wait_for_status(&cluster, "the server leads again", |status| {
        status.healthy
            && status.shards.iter().any(|shard| shard.leader.as_deref() == Some(SERVERS[0]))
    });
    drop(stop_sender);
    writes.join().unwrap();
}

/// The server still answers queries for routes, and names itself as the leader.
#[test]
fn deadline_holds_while_the_only_replica_of_a_shard_hangs() {
    let cluster = TestCluster::start_with(LocalOptions { server_count: 1, ..Default::default() });
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
    let options = options.deadline(Duration::from_secs(5));
    let [mut producer, mut taker, mut scatter_taker, _] =
        ["producer", "taker", "scatter-taker", "reopened"]
            .map(|name| options.clone().name(name).open().unwrap());
    let (hung_threads, _release_senders) = hang_tuple_writes(&cluster, "server-0");
    let puts =
        thread::spawn(move || (0..).try_for_each(|key| producer.put(tuple!["item", key, 0])));
    wait_until("a write hangs", || hung_threads.try_recv().ok());

    let callers = [
        ("the open", thread::spawn(move || options.name("reopened").open().map(drop))),
        ("the put", puts),
        ("the take", thread::spawn(move || taker.take(&template!["absent", ANY]).map(drop))),
        ("the scatter", thread::spawn(move || scatter_taker.take(&template![ANY]).map(drop))),
    ];

    for (call, caller) in callers {
        wait_until(&format!("{call} fails"), || caller.is_finished().then_some(()));
        let result = caller.join().unwrap();
        assert!(matches!(result, Err(Error::Unavailable { .. })), "{call}: {result:?}");
    }
}

/// New connections go to the threads in turn, so some go to the thread of the tuple engine.
#[test]
fn every_connection_reaches_the_control_log_while_a_tuple_log_write_hangs() {
    let server_arguments = vec!["--threads=2".into()];
    let options = LocalOptions { server_count: 1, server_arguments, ..Default::default() };
    let cluster = TestCluster::start_with(options);
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
    let mut producer = options.deadline(Duration::from_secs(5)).name("producer").open().unwrap();
    let (hung_threads, _release_senders) = hang_tuple_writes(&cluster, "server-0");
    thread::spawn(move || (0..).try_for_each(|key| producer.put(tuple!["item", key, 0])));
    let hung_thread = wait_until("a write hangs", || hung_threads.try_recv().ok());
    println!("the write hangs on {hung_thread}");

    for index in 0..4 {
        cluster.expect_exit(&format!("space create space-{index}"), 0);
    }
}
