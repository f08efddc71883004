//! Measures one log on a real disk: `cargo run --release -p tuplelog-storage --example measure_log
//! -- DIRECTORY`. It needs 3 GB in DIRECTORY, and removes its files.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ReplicaId, ShardId, Term};
use tuplelog_storage::fs::RealFileSystem;
use tuplelog_storage::*;

const SHARD: ShardId = ShardId::tuple(0);

/// A store with one thread for each job queue.
struct Engine {
    store: LogStore,
    queues: [mpsc::Sender<DiskJob>; 3],
    completions: mpsc::Receiver<DiskCompletion>,
    running_job_count: usize,
    payload_count: u64,
}

impl Engine {
    fn open(directory: &Path) -> Self {
        let file_system = RealFileSystem::open(&directory.join("log"));
        let file_system = Arc::new(file_system.unwrap());
        let (mut store, recovered) =
            LogStore::open(&*file_system, Options::default(), fastrand::u64(..)).unwrap();
        if recovered.replicas.is_empty() {
            store.create_replica(SHARD, ReplicaId(1), Bytes::new());
        }
        let (sender, completions) = mpsc::channel();
        let queues = std::array::from_fn(|_| {
            let (queue, jobs) = mpsc::channel::<DiskJob>();
            let (sender, file_system) = (sender.clone(), file_system.clone());
            std::thread::spawn(move || {
                jobs.iter().try_for_each(|job| sender.send(job.run(&*file_system))).is_ok()
            });
            queue
        });
        Self { store, queues, completions, running_job_count: 0, payload_count: 0 }
    }

    /// Appends `data` as `payload_count` payloads, and keeps the latest `live_count`.
    fn append_payloads(
        &mut self,
        data: &Bytes,
        payload_count: usize,
        live_count: u64,
    ) -> WriteTicket {
        let index = self.store.get_last_index(SHARD).next();
        let entry = Entry { index, term: Term(1), data: data.clone() };
        let ticket = self.store.append(SHARD, [entry], None);
        let length = data.len() / payload_count;
        for offset in (0..payload_count).map(|position| position * length) {
            self.payload_count += 1;
            let (id, bytes) = (PayloadId(self.payload_count), &data[offset..offset + length]);
            self.store.retain_payload(SHARD, id, index, offset, bytes);
            self.store.release_payload(SHARD, PayloadId(id.0.saturating_sub(live_count)));
        }
        ticket
    }

    fn save_snapshot(&mut self) {
        let index = self.store.get_last_index(SHARD);
        let term = Term(u64::from(index > LogIndex(0)));
        let source =
            SnapshotSource { index, term, metadata: Bytes::new(), writer: Box::new(|_| Ok(())) };
        if let Some(kind) = self.store.plan_snapshot(SHARD, index) {
            self.store.save_snapshot(SHARD, kind, source);
        }
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        self.store.handle_tick(Instant::now());
        loop {
            while let Some(event) = self.store.poll_event() {
                match event {
                    Event::SnapshotRequested(_) => self.save_snapshot(),
                    Event::Failed(error) => panic!("{error}"),
                    _ => {}
                }
            }
            while let Some(job) = self.store.poll_job() {
                self.running_job_count += 1;
                self.queues[job.queue() as usize].send(job).unwrap();
            }
            if is_done(self) {
                return;
            }
            self.store.handle_completion(self.completions.recv().unwrap());
            self.running_job_count -= 1;
        }
    }

    fn wait_until_durable(&mut self, ticket: WriteTicket) {
        self.run_until(|engine| engine.store.get_durable_ticket() >= ticket);
    }

    fn wait_until_idle(&mut self) {
        self.run_until(|engine| engine.running_job_count == 0);
    }
}

fn measure_latency(directory: &Path) {
    let (mut engine, data) = (Engine::open(directory), Bytes::from(vec![7; 1024]));
    for (segments, commit_count) in [("allocated", 120), ("zero-filled", 5000)] {
        let commit = |_| {
            let start = Instant::now();
            let ticket = engine.append_payloads(&data, 1, 10);
            engine.wait_until_durable(ticket);
            start.elapsed()
        };
        let mut latencies: Vec<Duration> = (0..commit_count).map(commit).collect();
        latencies.sort();
        let [p50, p99] = [50, 99].map(|percent| latencies[commit_count * percent / 100]);
        println!("1 KiB append and sync, {segments} segments: p50 {p50:.0?}, p99 {p99:.0?}");
    }
    engine.wait_until_idle();
}

/// Appends 2 GiB, with `window` entries in flight.
fn measure_bandwidth(directory: &Path, entry_bytes: usize, payload_bytes: usize, window: u64) {
    let (mut engine, data) = (Engine::open(directory), Bytes::from(vec![7; entry_bytes]));
    let (start, total_bytes) = (Instant::now(), 2 << 30);
    let live_count = (16 << 20) / payload_bytes as u64;
    let mut engine_time = Duration::ZERO;
    for _ in 0..total_bytes / entry_bytes {
        let append_start = Instant::now();
        let ticket = engine.append_payloads(&data, entry_bytes / payload_bytes, live_count);
        engine_time += append_start.elapsed();
        engine.wait_until_durable(WriteTicket(ticket.0.saturating_sub(window)));
    }
    engine.wait_until_idle();
    let usage = engine.store.get_usage();
    println!(
        "{payload_bytes} byte payloads: {:.0} MB/s, {:.3} bytes written per byte, {} MB on disk, \
         {:.0?} of engine time per payload",
        total_bytes as f64 / 1e6 / start.elapsed().as_secs_f64(),
        (usage.written_bytes + usage.cleaned_bytes) as f64 / total_bytes as f64,
        usage.used_bytes / 1_000_000,
        engine_time / engine.payload_count as u32,
    );
}

fn measure_restart(directory: &Path) {
    let start = Instant::now();
    let (mut engine, data) = (Engine::open(directory), Bytes::from(vec![7; 100_000]));
    println!("open of a new log: {:.1?}", start.elapsed());
    for _ in 0..10_000 {
        let ticket = engine.append_payloads(&data, 1000, u64::MAX);
        engine.wait_until_durable(WriteTicket(ticket.0.saturating_sub(64)));
    }
    engine.wait_until_idle();
    let start = Instant::now();
    engine.save_snapshot();
    let capture_time = start.elapsed();
    engine.wait_until_idle();
    println!("10 million payloads: capture {capture_time:.1?}, save {:.1?}", start.elapsed());
    drop(engine);
    let start = Instant::now();
    let engine = Engine::open(directory);
    assert_eq!(engine.store.get_payload_bytes(SHARD), 1_000_000_000);
    println!("10 million payloads: open {:.1?}", start.elapsed());
}

fn main() {
    let parent = std::env::args_os().nth(1).expect("usage: measure_log DIRECTORY");
    let create_directory = || tempfile::tempdir_in(&parent).unwrap();
    measure_latency(create_directory().path());
    measure_bandwidth(create_directory().path(), 64 << 10, 1 << 10, 64);
    measure_bandwidth(create_directory().path(), 4 << 20, 4 << 20, 8);
    measure_restart(create_directory().path());
}
