//! Each limit causes a wait or a clear error, and no server crashes, grows without bound or loses data.

use std::sync::mpsc;
use std::time::Duration;

use tuplelog::{Error, FieldType, OpenOptions, template};
use tuplelog_protocol::codec;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{OutboxPosition, ShardId, StoreId, TupleId};
use tuplelog_protocol::limits::MAX_FRAME_BYTES;
use tuplelog_protocol::message::FetchMode;
use tuplelog_protocol::message::*;
use tuplelog_transport::{ClusterFile, Connection, Dialer, Purpose};

use crate::backlog::*;
use crate::support::{Background, EXECUTABLE, TestCluster, wait_until};

const QUOTA_BYTES: u64 = 256 << 20;

/// Runs `test` on a cluster with a quota, and checks that no data directory ever exceeds it.
fn run_within_quota(test: impl FnOnce(&mut TestCluster)) {
    let mut cluster = start_cluster("--disk-quota 256MiB");
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    let directories: Vec<_> = cluster.0.nodes().iter().map(|node| node.data_dir.clone()).collect();
    let monitor = std::thread::spawn(move || {
        let mut peak_bytes = 0;
        while stop_receiver.recv_timeout(Duration::from_millis(20))
            == Err(mpsc::RecvTimeoutError::Timeout)
        {
            for directory in &directories {
                let used_bytes = list_files(directory).iter().map(|(_, length)| length).sum();
                peak_bytes = peak_bytes.max(used_bytes);
            }
        }
        peak_bytes
    });
    test(&mut cluster);
    drop(stop_sender);
    let peak_bytes = monitor.join().unwrap();
    println!("the peak on disk was {peak_bytes} of {QUOTA_BYTES} bytes");
    assert!(peak_bytes <= QUOTA_BYTES);
}

fn fill_quota_and_drain(producer_count: usize, payload_bytes: usize) {
    run_within_quota(|cluster| {
        let item_count =
            (QUOTA_BYTES * 3 / 2 / payload_bytes as u64) as i64 + producer_count as i64;
        let producers = Producers::start_many(cluster, producer_count, item_count, payload_bytes);
        let stored_bytes = producers.wait_until_blocked(cluster) as u64 * payload_bytes as u64;
        producers.drain(cluster);
        assert!(stored_bytes > QUOTA_BYTES / 2, "puts waited at {stored_bytes} bytes");
    });
}

#[test]
fn hundreds_of_producers_wait_at_the_disk_quota() {
    fill_quota_and_drain(300, 1 << 20);
    fill_quota_and_drain(300, 16_000);
}

#[test]
fn server_that_missed_the_replacement_of_all_tuples_catches_up_within_its_quota() {
    const PAYLOAD_BYTES: usize = 1 << 20;
    const ITEM_COUNT: i64 = 170;
    let put_items = |cluster: &TestCluster, name| {
        let mut producer = open_process(cluster, name);
        (0..ITEM_COUNT).for_each(|id| producer.put(create_item(id, PAYLOAD_BYTES)).unwrap());
        producer.finish().unwrap();
    };
    run_within_quota(|cluster| {
        put_items(cluster, "first");
        cluster.0.kill_node(SERVERS[2]).unwrap();
        cluster.get_json("space delete test");
        put_items(cluster, "second");
        cluster.0.spawn_node(SERVERS[2]).unwrap();
        wait_for_status(cluster, "the server has caught up", |status| {
            status.serving
                && status.under_replicated_shard_count == 0
                && status.servers.iter().all(|server| server.up)
        });
        cluster.0.kill_node(SERVERS[0]).unwrap();
        take_items(cluster, ITEM_COUNT, |_| PAYLOAD_BYTES);
    });
}

#[test]
fn small_tuples_wait_at_the_disk_quota_until_takes_free_it() {
    fill_quota_and_drain(4, 4000);
}

#[test]
fn chunked_tuples_wait_at_the_disk_quota_until_takes_free_it() {
    fill_quota_and_drain(4, 1 << 20);
}

#[test]
fn first_small_checkpoints_wait_at_the_disk_quota_while_polls_continue() {
    const CHECKPOINT_BYTES: usize = 64 << 10;
    const THREAD_COUNT: usize = 32;
    run_within_quota(|cluster| {
        // They must wait for as long as the rest takes, so only the drain limits their time.
        let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
        let open_producer = |index| {
            options
                .clone()
                .name(format!("producer-{index}"))
                .deadline(Duration::from_hours(1))
                .open()
        };
        let processes = (0..PRODUCER_COUNT).map(|index| open_producer(index).unwrap()).collect();
        let producers = Producers::start_on(processes, 250, 1 << 20);
        producers.wait_until_blocked(cluster);
        let options = options.space("idle");
        let is_refused = |name: String| {
            let options = options.clone().name(name).deadline(Duration::from_secs(15));
            let state = create_payload(0, CHECKPOINT_BYTES);
            let result = options.open().and_then(|mut process| process.checkpoint_and_wait(state));
            let error = result.err().map(|error| error.to_string());
            error.inspect(|error| assert!(error.contains("out of disk"), "{error}")).is_some()
        };
        std::thread::scope(|scope| {
            for thread_index in 0..THREAD_COUNT {
                let max_count = QUOTA_BYTES as usize / CHECKPOINT_BYTES / THREAD_COUNT;
                let mut names = (0..max_count).map(move |index| format!("{thread_index}-{index}"));
                scope.spawn(move || assert!(names.any(is_refused)));
            }
        });
        let mut poller = open_process(cluster, "poller");
        for key in 0..2000 {
            assert_eq!(poller.try_take(&template!["absent", key]).unwrap(), None);
        }
        poller.finish().unwrap();
        producers.drain(cluster);
    });
}

#[test]
fn puts_wait_at_the_memory_limit_until_takes_free_it() {
    let cluster = start_cluster("--memory-limit 16MiB");
    let producers = Producers::start(&cluster, 300_000, 20);
    let stored_count = producers.wait_until_blocked(&cluster);
    assert!(stored_count > 30_000, "puts waited at {stored_count} tuples");
    producers.drain(&cluster);
}

#[test]
fn process_without_checkpoints_stops_at_the_retention_limit_and_resumes_with_a_higher_one() {
    let cluster = start_cluster("");
    cluster.get_json("space create test");
    cluster.get_json("space set-limits test --retention-limit 1MiB");
    let items: Vec<_> = (0..40).map(|id| create_item(id, 100_000)).collect();
    open_process(&cluster, "producer").put_many(items.clone()).unwrap();
    let take_all = || {
        let mut worker = open_process(&cluster, "worker");
        (0..40)
            .map(|id| worker.take(&template!["item", id, FieldType::Bytes]))
            .collect::<Result<Vec<_>, _>>()
    };
    let error = take_all().err().unwrap();
    assert!(matches!(error, Error::RetentionLimit { limit_bytes: 0x10_0000, .. }), "{error}");
    cluster.get_json("space set-limits test --retention-limit 1GiB");
    assert!(take_all().unwrap() == items);
}

#[test]
fn wrong_or_missing_credential_is_an_authentication_error() {
    let (cluster, other_cluster) = (start_cluster(""), start_cluster(""));
    let find_credential = |cluster: &TestCluster| {
        let text = std::fs::read_to_string(cluster.0.cluster_file()).unwrap();
        let table: toml::Table = toml::from_str(&text).unwrap();
        cluster.0.directory().join(table["credential"].as_str().unwrap())
    };
    let credential = find_credential(&cluster);
    let original = std::fs::read(&credential).unwrap();
    let open =
        || OpenOptions::new().cluster(cluster.0.cluster_file()).space("test").name("a").open();
    std::fs::copy(find_credential(&other_cluster), &credential).unwrap();
    assert!(matches!(open().err(), Some(Error::Authentication(_))));
    std::fs::rename(&credential, credential.with_extension("moved")).unwrap();
    assert!(matches!(open().err(), Some(Error::Authentication(_))));
    std::fs::rename(credential.with_extension("moved"), &credential).unwrap();
    std::fs::write(&credential, original).unwrap();
    open().unwrap().finish().unwrap();
    assert_servers_intact(&cluster);
}

/// Runs `test` with the credential of a client and one server of `cluster`.
pub fn run_raw_client<T>(cluster: &TestCluster, test: impl AsyncFnOnce(Dialer, StoreId) -> T) -> T {
    let store = wait_for_status(cluster, "the cluster serves", |status| status.healthy);
    let store = StoreId(u64::from_str_radix(&store.servers[0].store, 16).unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let dialer = Dialer::new(ClusterFile::load(cluster.0.cluster_file()).unwrap(), None);
    runtime
        .block_on(async {
            tokio::time::timeout(Duration::from_secs(120), test(dialer, store)).await
        })
        .unwrap()
}

pub async fn connect(dialer: &Dialer, store: StoreId) -> Connection {
    dialer.connect(store, Purpose::Requests(Channel::Interactive)).await.unwrap()
}

fn create_message(number: u64, shard: ShardId, request: Request) -> ClientMessage {
    ClientMessage { id: RequestId(number), body: ClientMessageBody::Shard(shard, request) }
}

async fn send_request(
    connection: &mut Connection,
    shard: ShardId,
    request: Request,
) -> Result<Response, Refusal> {
    connection.queue(&create_message(0, shard, request)).unwrap();
    loop {
        if let ServerMessage::Reply { result, .. } =
            codec::decode(&connection.receive().await.unwrap()).unwrap()
        {
            return result;
        }
    }
}

fn assert_cluster_serves(cluster: &TestCluster) {
    let mut process = open_process(cluster, "observer");
    process.put(create_item(-1, 10)).unwrap();
    assert_eq!(
        process.take(&template!["item", -1, FieldType::Bytes]).unwrap(),
        create_item(-1, 10)
    );
    assert_servers_intact(cluster);
}

#[test]
fn client_may_not_send_the_requests_of_a_server() {
    let cluster = start_cluster("");
    run_raw_client(&cluster, async |dialer, store| {
        let mut connection = connect(&dialer, store).await;
        for (shard, request) in [
            (ShardId::tuple(0), Request::ListReleases),
            (ShardId::tuple(0), Request::AcknowledgeReleases(OutboxPosition(1))),
            (ShardId::chunk(0), Request::ReleaseChunks(Vec::new())),
        ] {
            let result = send_request(&mut connection, shard, request).await;
            assert_eq!(result, Err(Refusal::Forbidden(Role::Client)));
        }
        assert!(
            dialer.connect(store, Purpose::Replication { from: store, lane: 0 }).await.is_err()
        );
    });
    assert_cluster_serves(&cluster);
}

#[test]
fn request_for_a_wrong_shard_is_refused_and_a_malformed_frame_closes_its_connection() {
    let cluster = start_cluster("");
    run_raw_client(&cluster, async |dialer, store| {
        let mut connection = connect(&dialer, store).await;
        for (shard, request) in [
            (
                ShardId::tuple(u32::MAX),
                Request::FetchTuples(vec![TupleId(1)], FetchMode::Mandatory),
            ),
            (ShardId { number: 9, ..ShardId::CONTROL }, ControlRequest::ListSpaces(None).into()),
            (ShardId::chunk(0), ControlRequest::ListSpaces(None).into()),
            (ShardId::CONTROL, Request::FetchTuples(vec![TupleId(1)], FetchMode::Mandatory)),
        ] {
            assert!(send_request(&mut connection, shard, request).await.is_err(), "{shard}");
        }
        let valid = codec::encode(&create_message(
            0,
            ShardId::tuple(0),
            Request::FetchTuples(Vec::new(), FetchMode::Mandatory),
        ));
        // The last byte is the length of the list; this one declares 2^63 - 1 elements.
        let endless_list = [&valid[..valid.len() - 1], &[0xff; 8], &[0x7f]].concat();
        let truncated = valid[..valid.len() - 1].to_vec();
        for frame in [Vec::new(), truncated, endless_list, vec![0xff; MAX_FRAME_BYTES]] {
            let mut connection = connect(&dialer, store).await;
            connection.queue_with(|buffer| buffer.extend(&frame)).unwrap();
            while let Ok(reply) = connection.receive().await {
                assert!(matches!(codec::decode(&reply), Ok(ServerMessage::LeadersChanged(_))));
            }
        }
    });
    assert_cluster_serves(&cluster);
}

#[test]
fn client_that_never_reads_its_replies_costs_bounded_memory_and_blocks_no_other() {
    // Without a cache, each fetch reads the disk into a buffer of its own.
    let cluster = start_cluster("--cache-size 0");
    let items = (0..2000).map(|id| create_item(id, 30_000)).collect();
    open_process(&cluster, "producer").put_many(items).unwrap();
    run_raw_client(&cluster, async |dialer, store| {
        let mut connection = connect(&dialer, store).await;
        let fetch = Request::FetchTuples((1..=30).map(TupleId).collect(), FetchMode::Mandatory);
        // The server may be a follower, which has no payload until it has applied the put.
        for attempt in 1.. {
            let reply = send_request(&mut connection, ShardId::tuple(0), fetch.clone()).await;
            let Ok(Response::Payloads(payloads)) = reply else { panic!("the reply is {reply:?}") };
            let payload_count = payloads.iter().flatten().count();
            if payload_count == 30 {
                break;
            }
            assert!(attempt < 300, "the server has {payload_count} of 30 payloads");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        // The replies would have 4.5 GB. The server stops reading or closes the connection.
        (0..5000).for_each(|number| {
            connection.queue(&create_message(number, ShardId::tuple(0), fetch.clone())).unwrap()
        });
        let _ = tokio::time::timeout(Duration::from_secs(3), connection.flush()).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        std::thread::scope(|scope| scope.spawn(|| assert_cluster_serves(&cluster)).join().unwrap());
    });
    for node in cluster.0.nodes() {
        let peak_bytes = read_peak_memory_bytes(node.pid);
        println!("{} used {peak_bytes} bytes", node.name);
        assert!(peak_bytes < 1 << 30);
    }
}

#[test]
fn default_memory_limit_is_half_of_the_limit_of_an_enclosing_cgroup() {
    let cluster = start_cluster("");
    // As under Slurm, the limit is on the job, and the process is in a step below it.
    let root = cluster.0.directory().join("cgroup");
    for (cgroup, limit) in [("", "max"), ("job", "536870912"), ("job/step", "max")] {
        std::fs::create_dir(root.join(cgroup)).unwrap();
        for (name, content) in [("max", limit), ("current", "0"), ("stat", "anon 0")] {
            std::fs::write(root.join(cgroup).join(format!("memory.{name}")), content).unwrap();
        }
    }
    let mount = format!("1 1 0:1 / {} rw - cgroup2 cgroup2 rw\n", root.display());
    std::fs::write(root.join("mountinfo"), mount).unwrap();
    std::fs::write(root.join("cgroup"), "0::/job/step\n").unwrap();
    let script = "mount --bind mountinfo /proc/$$/mountinfo && mount --bind cgroup /proc/$$/cgroup \
        && exec \"$0\" server --cluster ../server.toml --data-dir data \
        --rollback-marker-dir \"$1\" --listen 127.0.0.1 --threads 1 > log 2>&1";
    let mut command = std::process::Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script, EXECUTABLE]).current_dir(&root);
    let markers = tempfile::tempdir_in("/dev/shm").unwrap();
    let _server = Background::spawn(command.arg(markers.path()));
    let log = wait_until("the server serves", || {
        std::fs::read_to_string(root.join("log")).ok().filter(|log| log.contains("serving"))
    });
    assert!(log.contains("memory_limit=256.0 MiB"), "{log}");
}
