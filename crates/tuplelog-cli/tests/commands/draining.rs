//! A cluster that is full of tuples or determinants drains without an operator.

use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::Duration;

use tuplelog::{Bytes, FieldType, OpenOptions, Process, template, tuple};

use crate::backlog::*;
use crate::support::{TestCluster, wait_until};

const MIB: usize = 1 << 20;
/// The default on a large machine. It gives each server 8 tuple logs and 4 chunk logs.
const LARGE_THREAD_COUNT: u32 = 32;
/// Ends the test if a take is part of a deadlock. No checkpoint happens within it.
const TAKE_TIMEOUT: Duration = Duration::from_secs(120);

fn checkpoint_if_due(process: &mut Process, state: &Bytes) {
    if process.is_checkpoint_due() {
        process.checkpoint(state.clone()).unwrap();
    }
}

/// Producers that fill a quota, stages of four workers that take and put, and one consumer.
struct Pipeline {
    thread_count: u32,
    quota_bytes: usize,
    producer_count: usize,
    /// The payload length of the producers, and then of each stage of workers.
    payload_lengths: &'static [usize],
    consumer_checkpoint_bytes: usize,
}

impl Pipeline {
    fn run(&self) {
        let cluster = &start_cluster_with_threads(
            self.thread_count,
            &format!("--disk-quota {}", self.quota_bytes),
        );
        let first_length = self.payload_lengths[0];
        // Each blocked producer has started an item that is not stored.
        let item_count = (self.quota_bytes * 9 / 8 / first_length)
            .max(self.quota_bytes / first_length + self.producer_count)
            as i64;
        // A put waits until the backlog before it has drained, which takes a commit for each item. So
        // the producers have no deadline. A deadlock fails the consumer, which needs every item.
        let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
        let open_producer =
            |index| options.clone().name(format!("producer-{index}")).open().unwrap();
        let processes = (0..self.producer_count).map(open_producer).collect();
        let producers = Producers::start_on(processes, item_count, first_length);
        producers.wait_until_blocked(cluster);
        let remaining_counts: Vec<_> =
            self.payload_lengths.iter().map(|_| AtomicI64::new(item_count)).collect();
        let (last_count, worker_counts) = remaining_counts.split_last().unwrap();
        let mut ids = thread::scope(|scope| {
            for (stage, remaining_count) in worker_counts.iter().enumerate() {
                for rank in 0..4 {
                    scope.spawn(move || self.run_stage(cluster, stage, rank, remaining_count));
                }
            }
            self.run_stage(cluster, worker_counts.len(), 0, last_count)
        });
        ids.sort_unstable();
        assert!(ids.into_iter().eq(0..item_count));
        producers.join(cluster);
    }

    /// Takes the output of the previous stage until `remaining_count` is 0, and returns its ids.
    fn run_stage(
        &self,
        cluster: &TestCluster,
        stage: usize,
        rank: usize,
        remaining_count: &AtomicI64,
    ) -> Vec<i64> {
        let get_tag = |stage| format!("item{}", "+".repeat(stage));
        let mut process = open_process(cluster, &format!("stage-{stage}-{rank}"));
        let template = template![get_tag(stage), FieldType::Int, FieldType::Bytes];
        let output_length = self.payload_lengths.get(stage + 1);
        let state = create_payload(0, output_length.map_or(self.consumer_checkpoint_bytes, |_| 8));
        let mut ids = Vec::new();
        while remaining_count.fetch_sub(1, Ordering::Relaxed) > 0 {
            let item = process.take_timeout(&template, TAKE_TIMEOUT).unwrap().unwrap();
            let id = item.get_int(1).unwrap();
            let payload = create_payload(id, self.payload_lengths[stage]);
            assert!(item == tuple![get_tag(stage), id, payload], "item {id} differs");
            if let Some(&length) = output_length {
                process.put(tuple![get_tag(stage + 1), id, create_payload(id, length)]).unwrap();
            }
            ids.push(id);
            checkpoint_if_due(&mut process, &state);
        }
        process.finish().unwrap();
        ids
    }
}

const SMALL_PIPELINE: Pipeline = Pipeline {
    thread_count: 6,
    quota_bytes: 256 * MIB,
    producer_count: 4,
    payload_lengths: &[MIB],
    consumer_checkpoint_bytes: 8,
};

#[test]
fn consumer_with_large_checkpoints_drains_a_full_quota() {
    Pipeline { producer_count: 8, consumer_checkpoint_bytes: 12 * MIB, ..SMALL_PIPELINE }.run();
}

#[test]
fn consumer_with_large_checkpoints_drains_the_backlog_of_many_producers() {
    Pipeline { producer_count: 100, consumer_checkpoint_bytes: 24 * MIB, ..SMALL_PIPELINE }.run();
}

#[test]
fn consumer_with_large_checkpoints_drains_a_server_with_many_logs() {
    Pipeline {
        thread_count: LARGE_THREAD_COUNT,
        producer_count: 100,
        consumer_checkpoint_bytes: 24 * MIB,
        ..SMALL_PIPELINE
    }
    .run();
}

#[test]
fn concurrent_puts_of_many_chunks_drain_a_full_quota() {
    const BATCH_COUNT: i64 = 16;
    const BATCH_LENGTH: i64 = 8;
    const PAYLOAD_BYTES: usize = 4_000_000;
    let cluster = &start_cluster("--disk-quota 256MiB");
    let barrier = Arc::new(Barrier::new(BATCH_COUNT as usize));
    let mut threads = Vec::new();
    for batch in 0..BATCH_COUNT {
        let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test");
        // A producer waits for as long as the others take, so only the consumer has a timeout.
        let mut producer = options.name(format!("producer-{batch}")).open().unwrap();
        let ids = batch * BATCH_LENGTH..(batch + 1) * BATCH_LENGTH;
        let items = ids.map(|id| create_item(id, PAYLOAD_BYTES)).collect();
        let barrier = Arc::clone(&barrier);
        threads.push(thread::spawn(move || {
            barrier.wait();
            producer.put_many(items).unwrap();
            producer.finish().unwrap();
        }));
    }
    take_items(cluster, BATCH_COUNT * BATCH_LENGTH, |_| PAYLOAD_BYTES);
    threads.into_iter().for_each(|thread| thread.join().unwrap());
    assert_servers_intact(cluster);
}

#[test]
fn put_or_checkpoint_that_exceeds_the_quota_is_refused_with_the_cause() {
    let cluster = start_cluster("--disk-quota 256MiB");
    wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);
    let payload = create_payload(0, 4_000_000);
    let items = (0..70).map(|id| tuple!["item", id, payload.clone()]).collect();
    let put_error = open_process(&cluster, "producer").put_many(items).unwrap_err();
    let state = Bytes::from(vec![0; 260 * MIB]);
    let checkpoint_error = open_process(&cluster, "saver").checkpoint_and_wait(state).unwrap_err();
    for message in [put_error.to_string(), checkpoint_error.to_string()] {
        assert!(message.contains("can never fit") && message.contains("--disk-quota"), "{message}");
    }
}

/// The first would deplete the servers with a part of its chunks, and the second would never get a permit.
#[test]
fn awaited_put_that_needs_the_reserves_of_an_empty_cluster_is_refused_with_the_cause() {
    let cluster = start_cluster("--disk-quota 256MiB");
    wait_for_status(&cluster, "the cluster is healthy", |status| status.healthy);
    let mut consumer = open_process(&cluster, "consumer");
    let take = thread::spawn(move || consumer.take(&template!["item", 0, FieldType::Bytes]));
    for count in [225, 240] {
        let mut producer = open_process(&cluster, &format!("producer-{count}"));
        let message = producer.put_many(vec![create_item(0, MIB); count]).unwrap_err().to_string();
        assert!(message.contains("can never fit") && message.contains("--disk-quota"), "{message}");
    }
    assert_eq!(cluster.get_json("status --timeout 60")["chunk_count"], 0);

    open_process(&cluster, "producer").put(create_item(0, 1)).unwrap();

    assert_eq!(take.join().unwrap(), Ok(create_item(0, 1)));
}

#[test]
fn put_that_exceeds_the_free_space_waits_with_both_sizes() {
    let cluster = start_cluster("--disk-quota 256MiB");
    let mut loader = open_process(&cluster, "loader");
    (0..150).for_each(|id| loader.put(create_item(id, MIB)).unwrap());
    let options =
        OpenOptions::new().cluster(cluster.0.cluster_file()).space("test").name("producer");
    let items = vec![create_item(-1, 4_000_000); 30];
    // The deadline must outlast the upload, which is slow on a loaded machine.
    let mut deadline = Duration::from_secs(2);
    wait_until("the error has the sizes", || {
        deadline *= 2;
        let process = options.clone().deadline(deadline).open();
        let error = process.and_then(|mut process| process.put_many(items.clone())).unwrap_err();
        error.to_string().contains("needs 12000").then_some(())
    });
}

#[test]
fn producers_leave_capacity_for_a_checkpoint_of_a_quarter_of_the_quota() {
    drain_with_checkpoints_of_a_quarter_of_the_quota(6);
}

#[test]
fn producers_leave_capacity_for_a_checkpoint_on_a_server_with_many_logs() {
    drain_with_checkpoints_of_a_quarter_of_the_quota(LARGE_THREAD_COUNT);
}

fn drain_with_checkpoints_of_a_quarter_of_the_quota(thread_count: u32) {
    const ITEM_COUNT: i64 = 200;
    let cluster = start_cluster_with_threads(thread_count, "--disk-quota 256MiB");
    let (mut consumer, state) = (open_process(&cluster, "consumer"), create_payload(0, 64 * MIB));
    consumer.checkpoint_and_wait(state.clone()).unwrap();
    let producers = Producers::start(&cluster, ITEM_COUNT, MIB);
    producers.wait_until_blocked(&cluster);
    let template = template!["item", FieldType::Int, FieldType::Bytes];
    for _ in 0..ITEM_COUNT {
        let item = consumer.take_timeout(&template, TAKE_TIMEOUT).unwrap().unwrap();
        assert!(item == create_item(item.get_int(1).unwrap(), MIB));
        checkpoint_if_due(&mut consumer, &state);
    }
    consumer.finish().unwrap();
    producers.join(&cluster);
}

/// The producers leave capacity for one such checkpoint, but not for two.
#[test]
fn first_checkpoint_of_a_consumer_leaves_capacity_for_the_second() {
    Pipeline { producer_count: 8, consumer_checkpoint_bytes: 28 * MIB, ..SMALL_PIPELINE }.run();
}

#[test]
fn workers_that_take_and_put_drain_a_full_quota() {
    Pipeline { payload_lengths: &[400_000, 400_000], ..SMALL_PIPELINE }.run();
}

#[test]
fn stages_that_put_more_than_they_take_drain_a_full_quota() {
    Pipeline { payload_lengths: &[500_000, 600_000, 700_000], ..SMALL_PIPELINE }.run();
}

#[test]
#[ignore = "writes tens of gigabytes"]
fn consumer_with_large_checkpoints_drains_a_quota_of_one_gibibyte() {
    let cases: [(&[usize], usize); 4] =
        [(&[MIB], 100 * MIB), (&[MIB], 4 * MIB), (&[MIB], 64 * MIB), (&[30_000], 16 * MIB)];
    for (payload_lengths, consumer_checkpoint_bytes) in cases {
        Pipeline {
            quota_bytes: 1024 * MIB,
            producer_count: 8,
            payload_lengths,
            consumer_checkpoint_bytes,
            ..SMALL_PIPELINE
        }
        .run();
    }
}

#[test]
#[ignore = "writes several gigabytes"]
fn workers_drain_chunks_from_a_quota_of_512_mebibytes() {
    Pipeline { quota_bytes: 512 * MIB, payload_lengths: &[MIB, MIB], ..SMALL_PIPELINE }.run();
}

#[test]
#[ignore = "writes several gigabytes"]
fn workers_drain_small_tuples_from_a_quota_of_512_mebibytes() {
    Pipeline { quota_bytes: 512 * MIB, payload_lengths: &[30_000, 30_000], ..SMALL_PIPELINE }.run();
}

/// Lets each reader `read_all` every tuple at once, and returns the peak memory of a server.
fn run_readers(memory_limit: &str, reader_count: usize, ids: Range<i64>) -> u64 {
    let cluster = start_cluster(&format!("--memory-limit {memory_limit}"));
    let mut producer = open_process(&cluster, "producer");
    producer.put_many(ids.clone().map(|id| tuple!["cell", id, 0]).collect()).unwrap();
    producer.finish().unwrap();
    let open_reader = |rank| open_process(&cluster, &format!("reader-{rank}"));
    let readers: Vec<_> = (0..reader_count).map(open_reader).collect();
    let reading_count = AtomicI64::new(reader_count as i64);
    let run_reader = |mut reader: Process| {
        let cells = reader.read_all(&template!["cell", FieldType::Int, FieldType::Int], None);
        reading_count.fetch_sub(1, Ordering::Relaxed);
        let id_sum: i64 = cells.unwrap().into_iter().map(|cell| cell.get_int(1).unwrap()).sum();
        assert_eq!(id_sum, ids.clone().sum::<i64>());
        // Only checkpoints free the determinants while others still read.
        while reading_count.load(Ordering::Relaxed) > 0 {
            checkpoint_if_due(&mut reader, &Bytes::from("read"));
            reader.take_timeout(&template!["absent"], Duration::from_millis(500)).unwrap();
        }
        reader.finish().unwrap();
    };
    thread::scope(|scope| {
        for reader in readers {
            scope.spawn(|| run_reader(reader));
        }
    });
    assert_servers_intact(&cluster);
    let peaks = cluster.0.nodes().iter().map(|node| read_peak_memory_bytes(node.pid));
    let peak_bytes = peaks.max().unwrap();
    println!("a server used {peak_bytes} bytes");
    peak_bytes
}

#[test]
fn simultaneous_reads_of_all_tuples_stay_within_the_memory_limit() {
    // The servers inherit this. Unused parts of huge pages would be half of their memory, and vary.
    rustix::thread::disable_transparent_huge_pages(true).unwrap();
    // The determinants of all readers would take 115 MB.
    assert!(run_readers("24MiB", 60, 0..40_000) < 120 << 20);
}

/// Each read takes an eighth of the memory, and fails after the deadline of its process.
#[test]
#[ignore = "its readers take the processor from the other tests with a deadline"]
fn repeated_reads_of_all_tuples_complete_in_every_process() {
    const READER_COUNT: i64 = 40;
    const TUPLE_COUNT: i64 = 30_000;
    let cluster = start_cluster("--memory-limit 12MiB");
    let mut producer = open_process(&cluster, "producer");
    producer.put_many((0..TUPLE_COUNT).map(|id| tuple!["cell", id, 0]).collect()).unwrap();
    producer.finish().unwrap();
    let open_reader = |rank| open_process(&cluster, &format!("reader-{rank}"));
    let readers: Vec<_> = (0..READER_COUNT).map(open_reader).collect();
    let read_cells = |reader: &mut Process| {
        let cells = reader.read_all(&template!["cell", FieldType::Int, FieldType::Int], None);
        assert_eq!(cells?.len(), TUPLE_COUNT as usize);
        reader.checkpoint("read").map(drop)
    };
    let waiting_count = AtomicI64::new(READER_COUNT);
    thread::scope(|scope| {
        for mut reader in readers {
            let waiting_count = &waiting_count;
            scope.spawn(move || {
                let result = read_cells(&mut reader);
                waiting_count.fetch_sub(1, Ordering::Relaxed);
                result.unwrap();
                while waiting_count.load(Ordering::Relaxed) > 0 {
                    read_cells(&mut reader).unwrap();
                }
                reader.finish().unwrap();
            });
        }
    });
    assert_servers_intact(&cluster);
}

#[test]
#[ignore = "the readers need several gigabytes"]
fn hundreds_of_large_reads_fit_servers_of_one_gibibyte() {
    assert!(run_readers("512MiB", 150, 0..250_000) < 1 << 30);
}
