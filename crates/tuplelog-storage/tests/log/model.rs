//! A random workload that runs jobs in random order, and checks the store against a model.

use std::collections::BTreeMap;

use bytes::Bytes;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ReplicaId, ShardId, Term};
use tuplelog_storage::fs::MemoryFileSystem;
use tuplelog_storage::*;

use crate::driver::{Driver, create_source, generate_bytes};

const SHARDS: [ShardId; 3] = [ShardId::CONTROL, ShardId::tuple(3), ShardId::chunk(1)];
/// An entry is one byte that selects a payload to release, and then a payload to retain.
const PAYLOAD_OFFSET: usize = 1;
const WHOLE_STATE_BYTES: usize = 24 << 10;

type Payloads = BTreeMap<PayloadId, Bytes>;

/// What recovery must reproduce.
#[derive(Clone, Default)]
struct DurableState {
    replicas: BTreeMap<ShardId, DurableReplica>,
    tombstones: BTreeMap<ShardId, ReplicaId>,
}

#[derive(Clone, Default)]
struct DurableReplica {
    id: ReplicaId,
    metadata: Bytes,
    term: Term,
    vote: ReplicaId,
    /// Every entry from index 1, including those that a snapshot replaced.
    log: Vec<Entry>,
}

#[derive(Default)]
struct Progress {
    commit: usize,
    applied: usize,
    payloads: Payloads,
    /// The value of `applied` at the last capture of the state.
    captured: usize,
    /// The log of the leader whose snapshot is being imported.
    imported_log: Option<Vec<Entry>>,
}

pub struct Workload {
    pub driver: Driver,
    pub has_failed: bool,
    rng: fastrand::Rng,
    state: DurableState,
    /// The states that a crash may leave: the last durable one and all later ones.
    history: Vec<(WriteTicket, DurableState)>,
    progress: BTreeMap<ShardId, Progress>,
    jobs: Vec<DiskJob>,
    completions: Vec<DiskCompletion>,
    expected_reads: BTreeMap<ReadId, Vec<(PayloadId, Bytes)>>,
    transfers: Vec<(TransferId, Payloads)>,
    last_unique_value: u64,
}

/// Returns the payload that `entry` releases, if any.
fn apply_entry(payloads: &mut Payloads, entry: &Entry) -> Option<PayloadId> {
    let released = payloads.keys().nth(usize::from(entry.data[0]) % (payloads.len() + 1).max(24));
    let released = released.copied().inspect(|id| drop(payloads.remove(id)));
    payloads.insert(PayloadId(entry.index.0), entry.data.slice(PAYLOAD_OFFSET..));
    released
}

fn compute_payloads(log: &[Entry]) -> Payloads {
    let mut payloads = Payloads::new();
    for entry in log {
        apply_entry(&mut payloads, entry);
    }
    payloads
}

/// Stands for the state after the first `end` entries, or for its changes after the first `start`.
/// A whole state has padding, so that several increments follow it.
fn encode_state(start: Option<usize>, end: usize) -> Vec<u8> {
    let mut state = [start.unwrap_or(0), end].map(usize::to_le_bytes).concat();
    state.resize(if start.is_some() { state.len() } else { WHOLE_STATE_BYTES }, 0);
    state
}

/// Checks that the parts of `snapshot` cover its entries without a gap.
fn assert_state_is_complete(snapshot: &Snapshot) {
    let get_end = |state: &[u8]| usize::from_le_bytes(state[8..16].try_into().unwrap());
    let mut end = get_end(&snapshot.state);
    assert!(snapshot.state == encode_state(None, end));
    for increment in &snapshot.increments {
        assert_eq!(*increment, encode_state(Some(end), get_end(increment)));
        end = get_end(increment);
    }
    assert_eq!(end as u64, snapshot.index.0);
}

fn capture_source(log: &[Entry], start: Option<usize>) -> SnapshotSource {
    let term = log.last().map_or(Term(0), |entry| entry.term);
    create_source(LogIndex(log.len() as u64), term, encode_state(start, log.len()))
}

impl Workload {
    pub fn new(driver: Driver, seed: u64) -> Self {
        Self {
            driver,
            has_failed: false,
            rng: fastrand::Rng::with_seed(seed),
            state: DurableState::default(),
            history: vec![(WriteTicket(0), DurableState::default())],
            progress: BTreeMap::new(),
            jobs: Vec::new(),
            completions: Vec::new(),
            expected_reads: BTreeMap::new(),
            transfers: Vec::new(),
            last_unique_value: 0,
        }
    }

    pub fn create(seed: u64) -> Self {
        Self::new(Driver::open(MemoryFileSystem::new(seed), Options::tiny(), seed).unwrap(), seed)
    }

    pub fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            if !self.has_failed {
                self.run_operation();
                if self.last_unique_value.is_multiple_of(3) {
                    self.driver.store.write_manifest();
                }
                self.run_some_jobs();
            }
        }
    }

    /// Runs until every write is durable and no job is left.
    pub fn finish_jobs(&mut self) {
        self.run_some_jobs();
        while !self.has_failed && self.jobs.len() + self.completions.len() > 0 {
            self.run_some_jobs();
        }
    }

    pub fn is_everything_durable(&self) -> bool {
        self.history.len() == 1
    }

    /// Drops the store and its jobs, opens the log again and checks what it recovered.
    pub fn reopen(&mut self) -> Result<(), OpenError> {
        let file_system = self.driver.file_system.clone();
        let driver = Driver::open(file_system, Options::tiny(), self.rng.u64(..))?;
        let old = std::mem::replace(self, Self::new(driver, 0));
        (self.rng, self.last_unique_value) = (old.rng, old.last_unique_value);
        assert_eq!(self.driver.recovered.trust, Trust::Trusted);
        let mut candidates = old.history.into_iter().map(|(_, state)| state);
        self.state = candidates.rfind(|state| self.is_recovered(state)).expect("no state matches");
        self.history = vec![(WriteTicket(0), self.state.clone())];
        for recovered in &self.driver.recovered.replicas {
            let log = &self.state.replicas[&recovered.shard].log;
            let applied =
                recovered.snapshot.as_ref().map_or(0, |snapshot| snapshot.index.0) as usize;
            let commit = recovered.hard_state.commit.0 as usize;
            let payloads = compute_payloads(&log[..applied]);
            if let Some(snapshot) = &recovered.snapshot {
                let expected = capture_source(&log[..applied], None);
                assert_eq!(
                    (snapshot.term, &snapshot.metadata),
                    (expected.term, &expected.metadata)
                );
                assert_state_is_complete(snapshot);
            }
            let latest = old.state.replicas.get(&recovered.shard);
            if let Some(latest) = latest.filter(|latest| latest.id == recovered.replica) {
                assert!(commit <= old.progress[&recovered.shard].commit);
                assert!(log[..commit] == latest.log[..commit], "an uncommitted entry is committed");
            }
            let progress =
                Progress { commit, applied, payloads, captured: applied, imported_log: None };
            self.progress.insert(recovered.shard, progress);
        }
        Ok(())
    }

    /// Reads every entry and payload. Returns how many reads reported an error; none may be wrong.
    pub fn verify_content(&mut self) -> usize {
        let mut error_count = 0;
        for (shard, replica) in &self.state.replicas {
            let Progress { applied, payloads, .. } = &self.progress[shard];
            match self.driver.read_log(*shard, LogIndex(*applied as u64 + 1)) {
                Ok(entries) => assert!(entries == replica.log[*applied..], "{shard} differs"),
                Err(_) => error_count += 1,
            }
            for (id, expected) in payloads {
                match self.driver.read_payload(*shard, *id) {
                    Ok(bytes) => assert!(bytes == expected, "payload {id} of {shard} differs"),
                    Err(_) => error_count += 1,
                }
            }
            let expected_bytes = payloads.values().map(|bytes| bytes.len() as u64).sum();
            assert_eq!(self.driver.store.get_payload_bytes(*shard), expected_bytes);
        }
        error_count
    }

    fn is_recovered(&self, state: &DurableState) -> bool {
        let Driver { store, recovered, .. } = &self.driver;
        let is_same =
            |(recovered, (shard, expected)): (&RecoveredReplica, (&ShardId, &DurableReplica))| {
                let HardState { term, vote, .. } = recovered.hard_state;
                let last_term = expected.log.last().map_or(Term(0), |entry| entry.term);
                (recovered.shard, recovered.replica) == (*shard, expected.id)
                    && (term, vote, &recovered.metadata)
                        == (expected.term, expected.vote, &expected.metadata)
                    && recovered.last_index.0 == expected.log.len() as u64
                    && store.get_term(*shard, recovered.last_index) == Some(last_term)
            };
        recovered.replicas.len() == state.replicas.len()
            && recovered.replicas.iter().zip(&state.replicas).all(is_same)
            && SHARDS
                .iter()
                .all(|shard| store.get_tombstone(*shard) == state.tombstones.get(shard).copied())
    }

    fn run_operation(&mut self) {
        let shard = SHARDS[self.rng.usize(..SHARDS.len()).min(self.rng.usize(..SHARDS.len()))];
        if !self.state.replicas.contains_key(&shard) {
            return self.create_replica(shard);
        }
        match self.rng.u32(..200) {
            0 => self.remove_replica(shard),
            1..6 => self.import_snapshot(shard),
            6..10 => self.save_snapshot(shard),
            10..14 => self.toggle_transfer(shard),
            14..18 => self.set_metadata(shard),
            18..26 => self.driver.advance_one_second(),
            26..46 => self.read_payloads(shard),
            46..56 => self.start_term(shard),
            56..110 => self.commit_entries(shard),
            _ => self.append_entries(shard, self.state.replicas[&shard].log.len()),
        }
    }

    fn run_some_jobs(&mut self) {
        for _ in 0..self.rng.usize(..5) {
            self.jobs.extend(std::iter::from_fn(|| self.driver.store.poll_job()));
            if self.rng.bool() && !self.jobs.is_empty() {
                let job = self.jobs.swap_remove(self.rng.usize(..self.jobs.len()));
                self.completions.push(job.run(&self.driver.file_system));
            }
            if self.rng.bool() && !self.completions.is_empty() {
                let completion =
                    self.completions.swap_remove(self.rng.usize(..self.completions.len()));
                self.driver.store.handle_completion(completion);
            }
        }
        while let Some(event) = self.driver.store.poll_event() {
            self.handle_event(event);
        }
        self.jobs.extend(std::iter::from_fn(|| self.driver.store.poll_job()));
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Durable(ticket) => {
                let durable_count = self.history.partition_point(|(other, _)| *other <= ticket);
                self.history.drain(..durable_count - 1);
            }
            Event::SnapshotRequested(shard) if self.progress.contains_key(&shard) => {
                self.save_snapshot(shard);
            }
            Event::SnapshotStaged(shard) => self.install_snapshot(shard),
            Event::PayloadsRead { read, payloads, .. } => {
                let expected = self.expected_reads.remove(&read).unwrap();
                assert_eq!(payloads.len(), expected.len());
                for ((id, result), (expected_id, bytes)) in payloads.into_iter().zip(expected) {
                    let is_injected =
                        matches!(result, Err(ReadError::Io(kind)) if is_injected(kind));
                    assert!(
                        id == expected_id && (is_injected || result == Ok(bytes)),
                        "{result:?}"
                    );
                }
            }
            Event::Failed(_) => self.has_failed = true,
            _ => {}
        }
    }

    fn record_write(&mut self, ticket: WriteTicket) {
        assert!(ticket > self.history.last().unwrap().0);
        self.history.push((ticket, self.state.clone()));
    }

    fn allocate_unique_value(&mut self) -> u64 {
        self.last_unique_value += 1;
        self.last_unique_value
    }

    fn create_replica(&mut self, shard: ShardId) {
        let id = ReplicaId(self.allocate_unique_value());
        self.state.replicas.insert(shard, DurableReplica { id, ..Default::default() });
        self.progress.insert(shard, Progress::default());
        let ticket = self.driver.store.create_replica(shard, id, Bytes::new());
        self.record_write(ticket);
    }

    fn remove_replica(&mut self, shard: ShardId) {
        let id = self.state.replicas.remove(&shard).unwrap().id;
        self.state.tombstones.insert(shard, id);
        self.progress.remove(&shard);
        let ticket = self.driver.store.remove_replica(shard, id);
        self.record_write(ticket);
    }

    fn set_metadata(&mut self, shard: ShardId) {
        let metadata = generate_bytes(self.rng.u64(..), 12);
        self.state.replicas.get_mut(&shard).unwrap().metadata = metadata.clone();
        self.driver.store.set_lazy_record(shard, metadata.clone());
        let ticket = self.driver.store.set_metadata(shard, metadata);
        self.record_write(ticket);
    }

    fn get_hard_state(&self, shard: ShardId) -> HardState {
        let DurableReplica { term, vote, .. } = self.state.replicas[&shard];
        HardState { term, vote, commit: LogIndex(self.progress[&shard].commit as u64) }
    }

    fn extend_log(&mut self, log: &mut Vec<Entry>, term: Term, max_count: usize) {
        for _ in 0..self.rng.usize(1..=max_count) {
            let max_length = [0, 100, 2000, 2000, 6000, 20_000][self.rng.usize(..6)];
            let data =
                generate_bytes(self.rng.u64(..), PAYLOAD_OFFSET + self.rng.usize(..=max_length));
            log.push(Entry { index: LogIndex(log.len() as u64 + 1), term, data });
        }
    }

    /// Replaces the entries after the first `kept_count`.
    fn append_entries(&mut self, shard: ShardId, kept_count: usize) {
        let mut replica = self.state.replicas.remove(&shard).unwrap();
        replica.log.truncate(kept_count);
        self.extend_log(&mut replica.log, replica.term, 3);
        let entries = replica.log[kept_count..].to_vec();
        self.state.replicas.insert(shard, replica);
        let ticket = self.driver.store.append(shard, entries, Some(self.get_hard_state(shard)));
        self.record_write(ticket);
    }

    /// Replaces a part of the uncommitted suffix, as a new leader does.
    fn start_term(&mut self, shard: ShardId) {
        let term = Term(self.allocate_unique_value());
        let replica = self.state.replicas.get_mut(&shard).unwrap();
        (replica.term, replica.vote) = (term, ReplicaId(self.rng.u64(..4)));
        let kept_count = self.rng.usize(self.progress[&shard].commit..=replica.log.len());
        self.append_entries(shard, kept_count);
    }

    fn commit_entries(&mut self, shard: ShardId) {
        let log = &self.state.replicas[&shard].log;
        let progress = self.progress.get_mut(&shard).unwrap();
        progress.commit = self.rng.usize(progress.commit..=log.len());
        let store = &mut self.driver.store;
        for entry in &log[progress.applied..progress.commit] {
            if let Some(released) = apply_entry(&mut progress.payloads, entry) {
                store.release_payload(shard, released);
            }
            let (id, bytes) = (PayloadId(entry.index.0), &entry.data[PAYLOAD_OFFSET..]);
            store.retain_payload(shard, id, entry.index, PAYLOAD_OFFSET, bytes);
        }
        progress.applied = progress.commit;
        self.driver.store.append(shard, [], Some(self.get_hard_state(shard)));
    }

    fn save_snapshot(&mut self, shard: ShardId) {
        let Progress { applied, captured, .. } = self.progress.get_mut(&shard).unwrap();
        let store = &mut self.driver.store;
        let Some(kind) = store.plan_snapshot(shard, LogIndex(*applied as u64)) else { return };
        let start = std::mem::replace(captured, *applied);
        let start = (kind == SnapshotKind::Increment).then_some(start);
        let source = capture_source(&self.state.replicas[&shard].log[..*applied], start);
        store.save_snapshot(shard, kind, source);
    }

    fn read_payloads(&mut self, shard: ShardId) {
        let transfer = self.transfers.last().filter(|_| self.rng.bool());
        let payloads = transfer.map_or(&self.progress[&shard].payloads, |(_, payloads)| payloads);
        let mut expected: Vec<_> = payloads.clone().into_iter().collect();
        self.rng.shuffle(&mut expected);
        expected.truncate(3);
        let ids: Vec<PayloadId> = expected.iter().map(|(id, _)| *id).collect();
        let read = match transfer {
            Some((transfer, _)) => {
                self.driver.store.read_transfer_payloads(shard, Some(*transfer), &ids)
            }
            None => self.driver.store.read_payloads(shard, &ids),
        };
        self.expected_reads.insert(read, expected);
    }

    fn toggle_transfer(&mut self, shard: ShardId) {
        let store = &mut self.driver.store;
        if let Some((transfer, payloads)) = self.transfers.pop() {
            let listed =
                store.list_transfer_payloads(shard, Some(transfer), PayloadId(0), usize::MAX);
            assert!(listed.iter().map(|info| &info.id).eq(payloads.keys()));
            return store.end_transfer(transfer);
        }
        let Progress { applied, payloads, .. } = &self.progress[&shard];
        self.transfers
            .push((store.begin_transfer(shard, LogIndex(*applied as u64)), payloads.clone()));
    }

    fn import_snapshot(&mut self, shard: ShardId) {
        let mut log = self.state.replicas[&shard].log[..self.progress[&shard].commit].to_vec();
        let term = Term(self.allocate_unique_value());
        self.extend_log(&mut log, term, 8);
        let payloads = compute_payloads(&log);
        let describe = |(id, bytes): (&PayloadId, &Bytes)| PayloadInfo {
            id: *id,
            length: bytes.len() as u32,
            checksum: crc_fast::crc32_iscsi(bytes),
        };
        let store = &mut self.driver.store;
        store.begin_import(shard);
        let missing =
            store.adopt_payloads(shard, &payloads.iter().map(describe).collect::<Vec<_>>());
        for batch in missing.chunks(3) {
            let batch = batch.iter().map(|info| (info.id, payloads[&info.id].clone()));
            store.import_payloads(shard, batch.collect());
        }
        store.stage_snapshot(shard, capture_source(&log, None));
        self.progress.get_mut(&shard).unwrap().imported_log = Some(log);
    }

    fn install_snapshot(&mut self, shard: ShardId) {
        let term = Term(self.allocate_unique_value());
        let progress = self.progress.get_mut(&shard).unwrap();
        let replica = self.state.replicas.get_mut(&shard).unwrap();
        let log = progress.imported_log.take().unwrap();
        if !log.starts_with(&replica.log[..progress.commit]) {
            return self.driver.store.abort_import(shard);
        }
        (progress.commit, progress.applied, progress.captured) = (log.len(), log.len(), log.len());
        progress.payloads = compute_payloads(&log);
        (replica.log, replica.term) = (log, term);
        let ticket = self.driver.store.install_snapshot(shard, self.get_hard_state(shard));
        self.record_write(ticket);
    }
}

fn is_injected(kind: std::io::ErrorKind) -> bool {
    matches!(kind, std::io::ErrorKind::Other | std::io::ErrorKind::StorageFull)
}
