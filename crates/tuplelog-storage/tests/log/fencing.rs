//! Owners that are superseded at every operation, and resume while their successors run.

use std::sync::{Arc, Mutex};

use tuplelog_protocol::ids::{LogIndex, PayloadId};
use tuplelog_storage::fs::{MemoryFileSystem, PausedTask};
use tuplelog_storage::{CorruptionPolicy, Event, FileSystem, OpenError, Options, Trust};

use crate::driver::{Driver, SHARD, generate_bytes, list_files};

const PAYLOAD_BYTES: usize = 6000;
/// Enough to recycle segments, and to write and remove snapshots, packs and spares.
const PUT_COUNT: usize = 90;
/// One payload in this many is retained.
const RETENTION_INTERVAL: u64 = 5;

/// The ids of the payloads that any owner has acknowledged, in that order.
type AcknowledgedIds = Arc<Mutex<Vec<u64>>>;

fn open_log(file_system: MemoryFileSystem, seed: u64) -> Result<Driver, String> {
    let mut driver = Driver::open(file_system, Options::tiny(), seed).map_err(|error| {
        assert!(matches!(error, OpenError::Io(_)), "{error}");
        error.to_string()
    })?;
    assert_eq!(driver.recovered.trust, Trust::Trusted);
    let replica = &driver.recovered.replicas[0];
    let snapshot_index = replica.snapshot.as_ref().map_or(0, |snapshot| snapshot.index.0);
    for id in (snapshot_index + 1..=replica.last_index.0).filter(|id| id % RETENTION_INTERVAL == 0)
    {
        let payload = generate_bytes(id, PAYLOAD_BYTES);
        driver.store.retain_payload(SHARD, PayloadId(id), LogIndex(id), 0, &payload);
    }
    Ok(driver)
}

/// Opens the log and puts payloads. Returns the error that stops it.
fn run_owner(
    file_system: MemoryFileSystem,
    seed: u64,
    acknowledged_ids: &AcknowledgedIds,
) -> Result<(), String> {
    let mut driver = open_log(file_system, seed)?;
    for _ in 0..PUT_COUNT {
        let id = driver.put_payload(SHARD, PAYLOAD_BYTES);
        if !id.0.is_multiple_of(RETENTION_INTERVAL) {
            driver.store.release_payload(SHARD, id);
        }
        let ticket = driver.store.write_manifest();
        driver.run_until_idle();
        if driver.store.get_durable_ticket() >= ticket {
            acknowledged_ids.lock().unwrap().push(id.0);
        }
        match &driver.events[..] {
            [] => {}
            [Event::Failed(error)] => return Err(error.to_string()),
            events => panic!("unexpected events: {events:?}"),
        }
    }
    Ok(())
}

struct SharedLog {
    file_system: MemoryFileSystem,
    acknowledged_ids: AcknowledgedIds,
    owner_count: u64,
}

impl SharedLog {
    fn create(seed: u64) -> Self {
        let Driver { file_system, .. } =
            Driver::create_with(MemoryFileSystem::new(seed), Options::tiny());
        Self { file_system, acknowledged_ids: Arc::default(), owner_count: 0 }
    }

    fn spawn_owner(&mut self) -> PausedTask<Result<(), String>> {
        self.owner_count += 1;
        let (seed, ids) = (self.owner_count, Arc::clone(&self.acknowledged_ids));
        PausedTask::spawn(&self.file_system, move |file_system| run_owner(file_system, seed, &ids))
    }

    /// Checks that no index was acknowledged twice, and that a copy of the log recovers them all.
    fn verify_copy(&self) {
        let mut ids = self.acknowledged_ids.lock().unwrap().clone();
        ids.sort_unstable();
        assert!(ids.windows(2).all(|pair| pair[0] < pair[1]), "an index is repeated in {ids:?}");
        let copy = self.file_system.deep_copy();
        copy.crash();
        let mut driver = open_log(copy, 0).unwrap();
        assert!(Some(&driver.store.get_last_index(SHARD).0) >= ids.last());
        for id in ids.into_iter().filter(|id| id % RETENTION_INTERVAL == 0) {
            let expected = Ok(generate_bytes(id, PAYLOAD_BYTES));
            assert!(driver.read_payload(SHARD, PayloadId(id)) == expected, "payload {id} differs");
        }
    }
}

#[test]
fn owner_superseded_at_every_operation_stops_and_loses_no_acknowledged_write() {
    for operation_count in 2.. {
        let mut log = SharedLog::create(operation_count);
        let superseded = log.spawn_owner();
        if !superseded.run_operations(operation_count) {
            return assert!(operation_count > 4 * PUT_COUNT as u64);
        }
        run_owner(log.file_system.clone(), 2, &log.acknowledged_ids).unwrap();
        let rollback_marker = log.file_system.read_rollback_marker();
        match superseded.run_to_completion() {
            Ok(()) => assert_eq!(log.acknowledged_ids.lock().unwrap().len(), 2 * PUT_COUNT),
            Err(error) => assert!(error.contains("another server has taken over"), "{error}"),
        }
        assert_eq!(log.file_system.read_rollback_marker(), rollback_marker);
        log.verify_copy();
    }
}

#[test]
fn chain_of_owners_that_interleave_or_crash_at_any_operation_loses_no_acknowledged_write() {
    for seed in 0..150 {
        let (mut log, mut rng) = (SharedLog::create(seed), fastrand::Rng::with_seed(seed));
        let mut owners = vec![log.spawn_owner()];
        for _ in 0..60 {
            let max_operation_count = [1, 4, 30, 200][rng.usize(..4)];
            let index = rng.usize(owners.len().saturating_sub(3)..owners.len());
            owners[index].run_operations(rng.u64(1..=max_operation_count));
            match rng.u8(..16) {
                0 => owners[index] = log.spawn_owner(),
                1..3 => owners.push(log.spawn_owner()),
                3 => log.verify_copy(),
                _ => {}
            }
        }
        for error in owners.into_iter().filter_map(|owner| owner.run_to_completion().err()) {
            assert!(error.contains("another server has taken over"), "{error}");
        }
        log.verify_copy();
    }
}

/// On a full disk a successor removes garbage before it has written a frame. A late frame of its
/// predecessor could refer to that garbage.
#[test]
fn late_frame_does_not_revive_a_snapshot_that_a_successor_on_a_full_disk_has_removed() {
    for operation_count in 0.. {
        let mut driver = Driver::create();
        driver.put_payload(SHARD, 100);
        driver.run_jobs();
        let file_system = driver.file_system.clone();
        let superseded = PausedTask::spawn(&file_system, move |_| {
            driver.save_snapshot(SHARD);
            driver.run_jobs();
        });
        if !superseded.run_operations(operation_count) {
            return;
        }
        file_system.set_capacity_bytes(0);
        Driver::open(file_system.clone(), Options::tiny(), 1).unwrap().run_jobs();
        superseded.run_to_completion();
        let driver = Driver::open(file_system, Options::tiny(), 2).unwrap();
        assert_eq!(driver.store.get_last_index(SHARD), LogIndex(1));
    }
}

#[test]
fn seal_does_not_shorten_a_later_segment_with_the_id_of_a_lost_one() {
    let mut driver = Driver::create().restart().unwrap();
    driver.put_payload(SHARD, 100);
    driver.save_snapshot(SHARD);
    driver.run_jobs();
    let Driver { file_system, .. } = driver;
    for name in list_files(&file_system, ".log") {
        file_system.remove_file(&name).unwrap();
    }
    let options =
        Options { corruption_policy: CorruptionPolicy::RetireReplicas, ..Options::default() };
    let mut driver = Driver::open(file_system.clone(), options.clone(), 1).unwrap();
    for _ in 0..10 {
        driver.store.write_manifest();
        driver.run_jobs();
    }
    let reopened = Driver::open(file_system, options, 2).unwrap();
    assert!(reopened.store.contains_mark(driver.store.get_mark()));
}
