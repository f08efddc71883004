//! Damage retires the replicas that may have lost data, and no others.

use bytes::Bytes;
use proptest::prelude::*;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ReplicaId, ShardId, Term};
use tuplelog_storage::*;

use crate::corruption::corrupt_payload;
use crate::driver::{Driver, OTHER_SHARD, SHARD, generate_bytes, list_files};
use crate::model::Workload;

fn reopen_log(driver: &Driver) -> Driver {
    let options =
        Options { corruption_policy: CorruptionPolicy::RetireReplicas, ..Options::tiny() };
    let seed = driver.file_system.get_operation_count();
    Driver::open(driver.file_system.clone(), options, seed).unwrap()
}

fn list_retired_shards(driver: &Driver) -> Vec<ShardId> {
    driver.store.list_retired_replicas().map(|(shard, _)| shard).collect()
}

/// Syncs one entry in a frame of its own. `corrupt_payload` finds it by `seed`.
fn write_entry(driver: &mut Driver, shard: ShardId, index: u64, term: u64, seed: u64) {
    let (index, term) = (LogIndex(index), Term(term));
    let entry = Entry { index, term, data: generate_bytes(seed, 100) };
    driver.store.append(shard, [entry], Some(HardState { term, ..HardState::default() }));
    driver.run_jobs();
}

/// Returns a log with two replicas, whose frames all fit in one segment.
fn create_log() -> Driver {
    let options = Options { segment_bytes: 16 << 20, ..Options::tiny() };
    let mut driver = Driver::create_with(fs::MemoryFileSystem::new(1), options);
    driver.store.create_replica(OTHER_SHARD, ReplicaId(2), Bytes::new());
    write_entry(&mut driver, OTHER_SHARD, 1, 1, 100);
    driver
}

fn write_manifest(driver: &mut Driver) {
    driver.store.write_manifest();
    driver.run_jobs();
}

#[test]
fn damaged_frame_before_a_manifest_retires_only_the_replica_with_an_entry_in_it() {
    let mut driver = create_log();
    write_entry(&mut driver, SHARD, 1, 1, 1);
    write_entry(&mut driver, OTHER_SHARD, 2, 1, 101);
    write_manifest(&mut driver);
    corrupt_payload(&driver, PayloadId(1));
    for _restart in 0..2 {
        driver = reopen_log(&driver);
        assert_eq!(list_retired_shards(&driver), [SHARD]);
        assert_eq!(driver.read_log(OTHER_SHARD, LogIndex(1)).unwrap().len(), 2);
        assert_eq!(driver.recovered.trust, Trust::Trusted);
    }
}

#[test]
fn entry_that_a_damaged_frame_replaced_does_not_return() {
    for has_successor in [false, true] {
        let mut driver = create_log();
        write_entry(&mut driver, SHARD, 1, 1, 1);
        write_entry(&mut driver, SHARD, 1, 2, 2);
        if has_successor {
            write_entry(&mut driver, SHARD, 2, 2, 3);
        }
        write_manifest(&mut driver);
        corrupt_payload(&driver, PayloadId(2));
        assert_eq!(list_retired_shards(&reopen_log(&driver)), [SHARD]);
    }
}

#[test]
fn damaged_frame_that_no_manifest_follows_retires_every_replica() {
    for damaged_seed in [1, 2] {
        let mut driver = create_log();
        write_entry(&mut driver, SHARD, 1, 1, 1);
        write_entry(&mut driver, SHARD, 2, 1, 2);
        corrupt_payload(&driver, PayloadId(damaged_seed));
        for _restart in 0..2 {
            driver = reopen_log(&driver);
            assert_eq!(list_retired_shards(&driver), [SHARD, OTHER_SHARD]);
            let Recovered { trust, .. } = driver.recovered;
            assert_eq!((trust, driver.store.has_lost_tail()), (Trust::RollbackMarkerMissing, true));
        }
    }
}

#[test]
fn damage_to_any_byte_of_the_first_header_is_skipped_up_to_a_manifest() {
    for offset in 0..64 {
        let mut driver = create_log();
        write_manifest(&mut driver);
        let segment = &list_files(&driver.file_system, ".log")[0];
        driver.file_system.edit_file(segment, |content| content[offset] ^= 0xff);
        assert_eq!(reopen_log(&driver).recovered.replicas.len(), 2, "offset {offset}");
    }
}

#[test]
fn interrupted_open_does_not_turn_a_damaged_log_into_an_old_one() {
    let options =
        Options { corruption_policy: CorruptionPolicy::RetireReplicas, ..Options::tiny() };
    for operation_count in 0..30 {
        let file_system = fs::MemoryFileSystem::new(1);
        LogStore::open(&file_system, options.clone(), 1).unwrap();
        file_system.edit_file(&list_files(&file_system, ".log")[0], |content| content[70] ^= 1);
        file_system.inject_fault(fs::Fault::Halt, operation_count);
        let _ = LogStore::open(&file_system, options.clone(), 2);
        file_system.clear_fault();
        let trust = LogStore::open(&file_system, options.clone(), 3).map(|(_, own)| own.trust);
        assert!(matches!(trust, Ok(Trust::RollbackMarkerMissing)), "{operation_count}: {trust:?}");
    }
}

#[test]
fn log_whose_only_frame_is_corrupt_is_damage_and_not_an_old_copy() {
    let options =
        Options { corruption_policy: CorruptionPolicy::RetireReplicas, ..Options::tiny() };
    let file_system = fs::MemoryFileSystem::new(1);
    LogStore::open(&file_system, options.clone(), 1).unwrap();
    file_system.edit_file(&list_files(&file_system, ".log")[0], |content| content[..128].fill(7));
    let trust = LogStore::open(&file_system, options, 2).map(|(_, own)| own.trust);
    assert!(matches!(trust, Ok(Trust::RollbackMarkerMissing)), "{trust:?}");
}

#[test]
fn files_of_a_retired_replica_stay_until_it_is_removed() {
    let mut driver = Driver::create();
    driver.put_payload(SHARD, 1000);
    driver.save_snapshot(SHARD);
    driver.run_jobs();
    driver.store.retire_replica(SHARD, tuplelog_storage::DataLoss::Content);
    driver.run_jobs();
    let mut driver = reopen_log(&driver);
    let count_snapshots = |driver: &mut Driver| {
        driver.store.release_retired_files();
        driver.advance_one_second();
        driver.run_jobs();
        list_files(&driver.file_system, ".snapshot").len()
    };
    assert_eq!(count_snapshots(&mut driver), 1);
    driver.store.remove_replica(SHARD, ReplicaId(1));
    assert_eq!(count_snapshots(&mut driver), 0);
}

#[test]
fn manifest_that_does_not_fit_in_its_segment_keeps_the_entries_there() {
    let mut driver = Driver::create();
    let last_index = driver.put_payload(SHARD, 100).0;
    while list_files(&driver.file_system, ".log").len() < 2 {
        write_manifest(&mut driver);
    }
    assert_eq!(driver.restart().unwrap().store.get_last_index(SHARD), LogIndex(last_index));
}

#[test]
fn rollback_marker_does_not_vouch_for_a_log_before_an_earlier_retirement_is_durable() {
    let driver = Driver::create();
    driver.file_system.remove_rollback_marker();
    let mut driver = driver.restart().unwrap();
    // These fill several segments, so their frames precede that of the retirement.
    for _ in 0..10 {
        driver.put_payload(SHARD, 20_000);
    }
    driver.store.retire_replica(SHARD, tuplelog_storage::DataLoss::Content);
    driver.store.confirm_trust();
    let mut trusts = Vec::new();
    while let Some(job) = driver.store.poll_job() {
        driver.store.handle_completion(job.run(&driver.file_system));
        let copy = Driver::open(driver.file_system.deep_copy(), Options::tiny(), 1).unwrap();
        assert!(
            copy.recovered.trust == Trust::RollbackMarkerMissing
                || copy.recovered.replicas.is_empty()
        );
        trusts.push(copy.recovered.trust);
    }
    assert_eq!(
        [trusts[0], trusts[trusts.len() - 1]],
        [Trust::RollbackMarkerMissing, Trust::Trusted]
    );
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn replicas_that_survive_flipped_bits_are_complete(seed: u64, flip_count in 1..6) {
        let mut workload = Workload::create(seed);
        workload.run_steps(300);
        workload.finish_jobs();
        let intact = Driver::open(workload.driver.file_system.deep_copy(), Options::tiny(), 1);
        let mut intact = intact.unwrap();
        for _ in 0..flip_count {
            workload.driver.file_system.corrupt_random_byte();
        }
        let options = Options { corruption_policy: CorruptionPolicy::RetireReplicas, ..Options::tiny() };
        let mut damaged = Driver::open(workload.driver.file_system.clone(), options, 1).unwrap();
        for replica in damaged.recovered.replicas.clone() {
            let (shard, start) = (replica.shard, damaged.store.get_first_index(replica.shard));
            prop_assert!(intact.recovered.replicas.contains(&replica), "{shard}");
            prop_assert!(damaged.read_log(shard, start) == intact.read_log(shard, start), "{shard}");
        }
    }
}

/// Returns a log whose first snapshot and first segment only `SHARD` needs, and its payloads.
fn create_log_with_snapshot_and_entry() -> (Driver, [PayloadId; 2]) {
    let mut driver = create_log();
    let saved_payload = driver.put_payload(SHARD, 100);
    driver.save_snapshot(SHARD);
    driver.save_snapshot(OTHER_SHARD);
    let logged_payload = driver.put_payload(SHARD, 100);
    driver.run_jobs();
    (reopen_log(&driver), [saved_payload, logged_payload])
}

fn write_garbage(driver: &mut Driver) {
    for _ in 0..40 {
        let payload = driver.put_payload(OTHER_SHARD, 20_000);
        driver.store.release_payload(OTHER_SHARD, payload);
        driver.advance_one_second();
        driver.run_until_idle();
    }
}

#[test]
fn unreadable_replica_keeps_its_files_and_returns_when_they_are_readable() {
    for (suffix, is_restarted) in
        [(".snapshot", false), (".log", false), (".snapshot", true), (".log", true)]
    {
        let (mut driver, [saved_payload, logged_payload]) = create_log_with_snapshot_and_entry();
        let name = list_files(&driver.file_system, suffix).remove(0);
        driver.file_system.make_unreadable(&name);
        for _restart in 0..2 {
            driver = reopen_log(&driver);
            assert_eq!(list_retired_shards(&driver), []);
            driver.store.release_retired_files();
            write_garbage(&mut driver);
            assert_eq!(list_retired_shards(&driver), [SHARD]);
            assert_eq!(driver.store.get_tombstone(SHARD), None);
        }
        driver.store.write_record_of_unreadable_replica(SHARD, "record".into());

        driver.file_system.make_readable(&name);

        write_garbage(&mut driver);
        if !is_restarted {
            assert!(driver.events.iter().any(|event| matches!(event, Event::ReplicaReadable(_))));
            assert_eq!(driver.store.resume_replica(SHARD, ReplicaId(1)).unwrap(), "record");
            write_garbage(&mut driver);
        }
        driver = reopen_log(&driver);
        assert_eq!(driver.recovered.replicas.len(), 2);
        assert_eq!(driver.recovered.replicas[0].lazy_record, "record");
        assert_eq!(
            driver.read_payload(SHARD, saved_payload),
            Ok(generate_bytes(saved_payload.0, 100))
        );
        let entries = driver.read_log(SHARD, LogIndex(logged_payload.0)).unwrap();
        assert_eq!(entries[0].data, generate_bytes(logged_payload.0, 100));
    }
}

#[test]
fn removal_of_an_unreadable_replica_frees_its_files() {
    let (driver, _) = create_log_with_snapshot_and_entry();
    let name = list_files(&driver.file_system, ".snapshot").remove(0);
    driver.file_system.make_unreadable(&name);
    let mut driver = reopen_log(&driver);

    driver.store.remove_replica(SHARD, ReplicaId(1));
    driver.store.release_retired_files();

    write_garbage(&mut driver);
    assert!(!list_files(&driver.file_system, ".snapshot").contains(&name));
    assert_eq!(reopen_log(&driver).store.get_retired_replica(SHARD), None);
}

#[test]
fn read_error_in_the_last_segment_or_of_a_sole_replica_fails_the_open_and_retires_no_replica() {
    for (suffix, corruption_policy) in
        [(".snapshot", CorruptionPolicy::Fail), (".log", CorruptionPolicy::RetireReplicas)]
    {
        let (driver, _) = create_log_with_snapshot_and_entry();
        let names = list_files(&driver.file_system, suffix);
        names.iter().for_each(|name| driver.file_system.make_unreadable(name));
        let options = Options { corruption_policy, ..Options::tiny() };

        let result = Driver::open(driver.file_system.clone(), options, 7);

        assert!(matches!(result, Err(OpenError::Io(_))), "{suffix}");
        names.iter().for_each(|name| driver.file_system.make_readable(name));
        let driver = reopen_log(&driver);
        assert_eq!(list_retired_shards(&driver), []);
        assert_eq!(driver.recovered.replicas.len(), 2);
    }
}

#[test]
fn log_opens_although_the_frame_whose_sync_failed_is_unreadable() {
    // The long entry starts a segment.
    for length in [100, 1 << 20] {
        let mut driver = reopen_log(&create_log());
        let payload = driver.put_payload(SHARD, 100);
        driver.run_jobs();
        driver.file_system.inject_fault(fs::Fault::UnreadableSyncError, 0);
        driver.put_payload(SHARD, length);
        driver.run_jobs();
        assert!(driver.events.iter().any(|event| matches!(event, Event::Failed(_))));

        for _restart in 0..2 {
            driver = reopen_log(&driver);
            assert_eq!(driver.recovered.trust, Trust::Trusted);
            assert_eq!(list_retired_shards(&driver), []);
            assert_eq!(driver.store.get_last_index(SHARD), LogIndex(payload.0));
        }
    }
}

/// It is expected to fail; see journal/bugs/failed-sync-recovered.md.
#[test]
#[should_panic(expected = "the log needs a new mount")]
fn log_opens_after_a_kill_during_a_failing_sync() {
    let mut driver = reopen_log(&create_log());
    driver.put_payload(SHARD, 100);
    driver.run_jobs();
    let marker = driver.file_system.read_rollback_marker();
    driver.file_system.inject_fault(fs::Fault::UnreadableSyncError, 0);
    driver.put_payload(SHARD, 100);
    driver.run_jobs();
    // The process ends before it can note the frame.
    driver.file_system.write_rollback_marker(0, &marker);

    let result = Driver::open(driver.file_system.clone(), Options::tiny(), 1);

    assert!(result.is_ok(), "the log needs a new mount");
}

#[test]
fn frame_whose_sync_failed_is_not_recovered_from_the_page_cache() {
    let mut driver = create_log();
    driver.file_system.inject_fault(fs::Fault::BufferedSyncError, 0);
    write_entry(&mut driver, SHARD, 1, 1, 1);
    assert!(driver.events.iter().any(|event| matches!(event, Event::Failed(_))));

    let driver = reopen_log(&driver);
    let last_index = driver.store.get_last_index(SHARD);

    assert_eq!(driver.restart().unwrap().store.get_last_index(SHARD), last_index);
}
