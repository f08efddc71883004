//! Runs the jobs of a store on the calling thread.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ReplicaId, ShardId, Term};
use tuplelog_storage::fs::MemoryFileSystem;
use tuplelog_storage::*;

pub const SHARD: ShardId = ShardId::tuple(0);
pub const OTHER_SHARD: ShardId = ShardId::chunk(7);

pub struct Driver<F = MemoryFileSystem> {
    pub file_system: F,
    pub store: LogStore,
    pub recovered: Recovered,
    /// The events that no helper has consumed.
    pub events: Vec<Event>,
    now: Instant,
}

/// Returns bytes that depend on `seed` alone.
pub fn generate_bytes(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes.into()
}

pub fn create_source(index: LogIndex, term: Term, state: Vec<u8>) -> SnapshotSource {
    let metadata = Bytes::from(format!("metadata at {index}"));
    SnapshotSource {
        index,
        term,
        metadata,
        writer: Box::new(move |output| output.write_all(&state)),
    }
}

pub fn list_files(file_system: &dyn FileSystem, extension: &str) -> Vec<String> {
    let names = file_system.list_files().unwrap().into_iter().map(|(name, _)| name);
    names.filter(|name| name.ends_with(extension)).collect()
}

impl Driver {
    /// Opens a new log with tiny options and one replica, of `SHARD`.
    pub fn create() -> Self {
        Self::create_with(MemoryFileSystem::new(1), Options::tiny())
    }

    /// Cuts the power and opens the log again.
    pub fn restart(self) -> Result<Self, OpenError> {
        self.file_system.crash();
        let seed = self.file_system.get_operation_count();
        Self::open(self.file_system, Options::tiny(), seed)
    }
}

impl<F: FileSystem> Driver<F> {
    pub fn open(file_system: F, options: Options, seed: u64) -> Result<Self, OpenError> {
        let (mut store, recovered) = LogStore::open(&file_system, options, seed)?;
        let now = Instant::now();
        store.handle_tick(now);
        Ok(Self { file_system, store, recovered, events: Vec::new(), now })
    }

    pub fn create_with(file_system: F, options: Options) -> Self {
        let mut driver = Self::open(file_system, options, u64::MAX).unwrap();
        driver.store.create_replica(SHARD, ReplicaId(1), Bytes::new());
        driver.run_jobs();
        driver
    }

    /// Runs jobs until there are none, and collects the events.
    pub fn run_jobs(&mut self) {
        while let Some(job) = self.store.poll_job() {
            self.store.handle_completion(job.run(&self.file_system));
        }
        self.events.extend(std::iter::from_fn(|| self.store.poll_event()));
    }

    /// Runs jobs and answers snapshot requests, as a host that has applied every entry.
    pub fn run_until_idle(&mut self) {
        loop {
            self.run_jobs();
            self.events.retain(|event| !matches!(event, Event::Durable(_)));
            let is_request = |event: &mut Event| matches!(event, Event::SnapshotRequested(_));
            let requests: Vec<Event> = self.events.extract_if(.., is_request).collect();
            if requests.is_empty() {
                return;
            }
            for request in requests {
                let Event::SnapshotRequested(shard) = request else { unreachable!() };
                self.save_snapshot(shard);
            }
        }
    }

    pub fn advance_one_second(&mut self) {
        self.now += Duration::from_secs(1);
        self.store.handle_tick(self.now);
    }

    pub fn save_snapshot(&mut self, shard: ShardId) {
        let index = self.store.get_last_index(shard);
        let term = self.store.get_term(shard, index).unwrap();
        if let Some(kind) = self.store.plan_snapshot(shard, index) {
            self.store.save_snapshot(shard, kind, create_source(index, term, b"state".to_vec()));
        }
    }

    /// Appends an entry and retains its data, which is `generate_bytes` of its id.
    pub fn put_payload(&mut self, shard: ShardId, length: usize) -> PayloadId {
        let index = self.store.get_last_index(shard).next();
        let data = generate_bytes(index.0, length);
        self.store.append(shard, [Entry { index, term: Term(1), data: data.clone() }], None);
        self.store.retain_payload(shard, PayloadId(index.0), index, 0, &data);
        PayloadId(index.0)
    }

    pub fn read_payload(&mut self, shard: ShardId, id: PayloadId) -> Result<Bytes, ReadError> {
        let read = self.store.read_payloads(shard, &[id]);
        self.wait_for_payloads(read).remove(0).1
    }

    pub fn wait_for_payloads(
        &mut self,
        expected: ReadId,
    ) -> Vec<(PayloadId, Result<Bytes, ReadError>)> {
        self.run_jobs();
        let is_result = |event: &mut Event| matches!(event, Event::PayloadsRead { read, .. } if *read == expected);
        match self.events.extract_if(.., is_result).next() {
            Some(Event::PayloadsRead { payloads, .. }) => payloads,
            _ => panic!("{expected:?} did not complete"),
        }
    }

    /// Reads the entries from `start` to the end of the log.
    pub fn read_log(&mut self, shard: ShardId, start: LogIndex) -> Result<Vec<Entry>, ReadError> {
        let end = self.store.get_last_index(shard).next();
        let mut entries = Vec::new();
        while start.0 + (entries.len() as u64) < end.0 {
            self.store.read_entries(shard, LogIndex(start.0 + entries.len() as u64)..end, 20_000);
            self.run_jobs();
            let is_result = |event: &mut Event| matches!(event, Event::EntriesRead { .. });
            let Some(Event::EntriesRead { result, .. }) =
                self.events.extract_if(.., is_result).next()
            else {
                panic!("the read of {shard} did not complete");
            };
            assert_ne!(result, Ok(Vec::new()));
            entries.extend(result?);
        }
        Ok(entries)
    }
}
