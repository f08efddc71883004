//! Snapshots, the cleaner and recovery in a log with many more payloads than recent traffic.

use bytes::Bytes;
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ReplicaId, ShardId, Term};
use tuplelog_storage::fs::MemoryFileSystem;
use tuplelog_storage::*;

use crate::driver::{Driver, OTHER_SHARD, SHARD, create_source, generate_bytes, list_files};

const SEGMENT_BYTES: u64 = 256 << 10;
const COLD_PAYLOAD_BYTES: usize = 8;
/// Above the ids of `Driver::put_payload`.
const FIRST_COLD_ID: u64 = 1 << 32;
/// The length of a row in a snapshot.
const ROW_BYTES: u64 = 24;

fn create_options() -> Options {
    Options {
        segment_bytes: SEGMENT_BYTES,
        snapshot_log_bytes: 4 * SEGMENT_BYTES,
        scrub_period: None,
        ..Options::tiny()
    }
}

/// Returns a log in which each of `shards` has `cold_count` small payloads, a whole snapshot of
/// them and one increment.
fn create_deep_log(shards: &[ShardId], cold_count: u64) -> Driver {
    let mut driver = Driver::open(MemoryFileSystem::new(1), create_options(), 1).unwrap();
    for &shard in shards {
        driver.store.create_replica(shard, ReplicaId(1), Bytes::new());
        for first in (0..cold_count).step_by(1000) {
            let index = driver.store.get_last_index(shard).next();
            let data = generate_bytes(first, 1000 * COLD_PAYLOAD_BYTES);
            driver.store.append(shard, [Entry { index, term: Term(1), data: data.clone() }], None);
            for (position, bytes) in data.chunks(COLD_PAYLOAD_BYTES).enumerate() {
                let (id, offset) =
                    (FIRST_COLD_ID + first + position as u64, position * bytes.len());
                driver.store.retain_payload(shard, PayloadId(id), index, offset, bytes);
            }
        }
        save_after_put(&mut driver, shard);
        save_after_put(&mut driver, shard);
    }
    driver.events.clear();
    driver
}

fn plan_snapshot(driver: &Driver, shard: ShardId) -> Option<SnapshotKind> {
    driver.store.plan_snapshot(shard, driver.store.get_last_index(shard))
}

fn save_after_put(driver: &mut Driver, shard: ShardId) -> Option<SnapshotKind> {
    driver.put_payload(shard, 100);
    let kind = plan_snapshot(driver, shard);
    driver.save_snapshot(shard);
    driver.run_jobs();
    kind
}

fn list_snapshots(driver: &Driver) -> Vec<(String, u64)> {
    let files = driver.file_system.list_files().unwrap().into_iter();
    files.filter(|(name, _)| name.ends_with(".snapshot")).collect()
}

#[test]
fn cleaning_beside_many_cold_payloads_frees_space_without_a_whole_snapshot() {
    const COLD_COUNT: u64 = 400_000;
    let mut driver = create_deep_log(&[SHARD], COLD_COUNT);
    let (initial, whole) = (driver.store.get_usage(), list_snapshots(&driver).remove(0));
    assert!(whole.1 > COLD_COUNT * ROW_BYTES);
    driver.store.set_quota_bytes(Some(initial.used_bytes + 2 * whole.1 + (36 << 20)));
    let mut kept_ids = Vec::new();
    for count in 0..3000 {
        let id = driver.put_payload(SHARD, 16 << 10);
        if count % 4 == 0 {
            kept_ids.push(id)
        } else {
            driver.store.release_payload(SHARD, id)
        }
        driver.run_until_idle();
        assert!(driver.store.get_pressure() < Pressure::Full);
    }
    let usage = driver.store.get_usage();
    assert!(
        (1..=usage.live_bytes - initial.live_bytes).contains(&usage.cleaned_bytes),
        "{usage:?}"
    );
    assert_eq!(list_snapshots(&driver)[0], whole);

    driver.save_snapshot(SHARD);
    driver.run_until_idle();
    let mut driver = driver.restart().unwrap();
    assert_eq!(driver.store.get_usage().live_bytes, usage.live_bytes);
    for id in kept_ids {
        assert_eq!(driver.read_payload(SHARD, id), Ok(generate_bytes(id.0, 16 << 10)));
    }
}

/// Releases three quarters of 16 MiB of payloads, in a log that has `free_bytes` of its quota left.
/// Returns the number of passes that the cleaner then runs at once.
fn count_concurrent_passes(free_bytes: u64) -> usize {
    let mut driver = create_deep_log(&[SHARD], 1000);
    let ids: Vec<_> = (0..1000).map(|_| driver.put_payload(SHARD, 16 << 10)).collect();
    driver.run_until_idle();
    driver.store.set_quota_bytes(Some(driver.store.get_used_bytes() + free_bytes));
    (ids.iter().filter(|id| id.0 % 4 != 0)).for_each(|id| driver.store.release_payload(SHARD, *id));
    (0..20).for_each(|_| driver.advance_one_second());
    let jobs: Vec<_> = std::iter::from_fn(|| driver.store.poll_job()).collect();
    let completions: Vec<_> = jobs.into_iter().map(|job| job.run(&driver.file_system)).collect();
    let pass_count = list_files(&driver.file_system, ".pack").len();
    completions.into_iter().for_each(|completion| driver.store.handle_completion(completion));
    driver.run_until_idle();
    let usage = driver.store.get_usage();
    assert!(usage.cleaned_bytes <= usage.live_bytes, "{usage:?}");
    pass_count
}

#[test]
fn cleaner_runs_more_passes_at_once_on_different_files_as_the_capacity_shrinks() {
    assert_eq!([256 << 20, 24 << 20, 12 << 20].map(count_concurrent_passes), [1, 2, 3]);
}

#[test]
fn cleaner_allows_less_garbage_as_the_capacity_shrinks_before_the_pressure_is_high() {
    let mut driver = create_deep_log(&[SHARD], 1000);
    let ids: Vec<_> = (0..1000).map(|_| driver.put_payload(SHARD, 16 << 10)).collect();
    (ids.iter().filter(|id| id.0 % 3 == 0)).for_each(|id| driver.store.release_payload(SHARD, *id));
    let cleaned_bytes = [256, 36, 30].map(|quota_mebibytes| {
        driver.store.set_quota_bytes(Some(quota_mebibytes << 20));
        assert_eq!(driver.store.get_pressure(), Pressure::Normal);
        for _ in 0..20 {
            driver.advance_one_second();
            driver.run_until_idle();
        }
        driver.store.get_usage().cleaned_bytes
    });
    assert!(cleaned_bytes[0] == 0 && cleaned_bytes.is_sorted_by(|a, b| a < b), "{cleaned_bytes:?}");
}

#[test]
fn cleaner_pauses_while_many_files_wait_for_their_removal() {
    let mut driver = create_deep_log(&[SHARD], 1000);
    let ids: Vec<_> = (0..2000).map(|_| driver.put_payload(SHARD, 16 << 10)).collect();
    driver.run_until_idle();
    // The first half of the segments becomes empty, and the second half needs the cleaner.
    ids[..1000].iter().for_each(|id| driver.store.release_payload(SHARD, *id));
    driver.put_payload(SHARD, 0);
    driver.save_snapshot(SHARD);
    let mut removals = Vec::new();
    while removals.is_empty() {
        let job = driver.store.poll_job().expect("the empty segments are removed");
        let file_count = list_files(&driver.file_system, ".log").len();
        let completion = job.run(&driver.file_system);
        match list_files(&driver.file_system, ".log").len() < file_count {
            true => removals.push(completion),
            false => driver.store.handle_completion(completion),
        }
    }
    removals.extend(
        std::iter::from_fn(|| driver.store.poll_job()).map(|job| job.run(&driver.file_system)),
    );
    (ids[1000..].iter().filter(|id| id.0 % 8 != 0))
        .for_each(|id| driver.store.release_payload(SHARD, *id));
    driver.put_payload(SHARD, 0);
    driver.advance_one_second();
    driver.run_until_idle();
    assert_eq!(driver.store.get_usage().cleaned_bytes, 0);
    removals.into_iter().for_each(|completion| driver.store.handle_completion(completion));
    driver.run_until_idle();
    assert!(driver.store.get_usage().cleaned_bytes > 0);
}

#[test]
fn cleaner_moves_the_payloads_that_only_a_transfer_keeps() {
    let mut driver = create_deep_log(&[SHARD], 1000);
    let ids: Vec<_> = (0..1000).map(|_| driver.put_payload(SHARD, 16 << 10)).collect();
    let (kept_ids, released_ids): (Vec<_>, Vec<_>) = ids.iter().partition(|id| id.0 % 8 == 0);
    released_ids.into_iter().for_each(|id| driver.store.release_payload(SHARD, id));
    let transfer = driver.store.begin_transfer(SHARD, driver.store.get_last_index(SHARD));
    kept_ids.iter().step_by(2).for_each(|id| driver.store.release_payload(SHARD, *id));
    for _ in 0..20 {
        driver.advance_one_second();
        driver.run_until_idle();
    }
    let usage = driver.store.get_usage();
    assert!(usage.used_bytes < 8 << 20 && usage.cleaned_bytes < 2 << 20, "{usage:?}");
    let read = driver.store.read_transfer_payloads(SHARD, Some(transfer), &kept_ids);
    for (id, result) in driver.wait_for_payloads(read) {
        assert_eq!(result, Ok(generate_bytes(id.0, 16 << 10)));
    }
}

#[test]
fn whole_snapshot_replaces_the_increments_once_they_reach_half_of_it() {
    let mut driver = create_deep_log(&[SHARD], 10_000);
    let mut increment_count = 1;
    while save_after_put(&mut driver, SHARD) == Some(SnapshotKind::Increment) {
        increment_count += 1;
    }
    // Each increment has one block, and the whole snapshot about 60.
    assert!((28..=32).contains(&increment_count), "{increment_count}");
    assert_eq!(list_snapshots(&driver).len(), 1);
}

#[test]
fn replicas_that_save_together_replace_their_chains_in_turn() {
    let shards = Vec::from_iter((0..8).map(|number| ShardId { number, ..SHARD }));
    let mut driver = create_deep_log(&shards, 1000);
    for _ in 0..100 {
        for &shard in &shards {
            driver.put_payload(shard, 100);
            driver.save_snapshot(shard);
        }
        driver.run_jobs();
        let file_count = list_snapshots(&driver).len();
        assert!(file_count <= shards.len() * shards.len(), "{file_count} snapshot files");
    }
}

#[test]
fn only_one_replica_at_a_time_replaces_a_long_chain() {
    let mut driver = create_deep_log(&[SHARD, OTHER_SHARD], 10_000);
    for shard in [SHARD, OTHER_SHARD] {
        driver.put_payload(shard, 100);
        while plan_snapshot(&driver, shard) == Some(SnapshotKind::Increment) {
            driver.save_snapshot(shard);
            driver.run_jobs();
            driver.put_payload(shard, 100);
        }
    }
    driver.save_snapshot(SHARD);
    assert_eq!(plan_snapshot(&driver, OTHER_SHARD), Some(SnapshotKind::Increment));
    driver.run_jobs();
    assert_eq!(plan_snapshot(&driver, OTHER_SHARD), Some(SnapshotKind::Whole));
}

#[test]
fn failed_increment_is_followed_by_a_whole_snapshot() {
    let mut driver = create_deep_log(&[SHARD], 10_000);
    let (id, index) = (driver.put_payload(SHARD, 100), driver.store.get_last_index(SHARD));
    let writer = Box::new(|_: &mut dyn std::io::Write| Err(std::io::Error::other("injected")));
    let source = SnapshotSource { writer, ..create_source(index, Term(1), Vec::new()) };
    driver.store.save_snapshot(SHARD, SnapshotKind::Increment, source);
    driver.run_jobs();
    assert_eq!(save_after_put(&mut driver, SHARD), Some(SnapshotKind::Whole));
    assert_eq!(driver.restart().unwrap().read_payload(SHARD, id), Ok(generate_bytes(id.0, 100)));
}

#[test]
fn damage_to_any_part_of_a_chain_fails_the_open_unless_the_scrub_has_replaced_it() {
    for position in 0..4 {
        let mut driver = create_deep_log(&[SHARD], 10_000);
        (0..2).for_each(|_| _ = save_after_put(&mut driver, SHARD));
        let (name, _) = list_snapshots(&driver).remove(position);
        let live_bytes = driver.store.get_usage().live_bytes;
        let mut driver = driver.restart().unwrap();
        driver.file_system.edit_file(&name, |content| content[12] ^= 1);
        let (damaged, incomplete) =
            (driver.file_system.deep_copy(), driver.file_system.deep_copy());
        incomplete.remove_file(&name).unwrap();
        for copy in [damaged, incomplete] {
            let error = LogStore::open(&copy, Options::tiny(), 2).err();
            assert!(matches!(error, Some(OpenError::Corrupt(_))), "{name}: {error:?}");
        }
        for _ in 0..30 {
            driver.advance_one_second();
            driver.run_until_idle();
        }
        assert_eq!(driver.restart().unwrap().store.get_usage().live_bytes, live_bytes);
    }
}

#[test]
fn increments_continue_after_a_reload_from_the_saved_table() {
    let mut driver = create_deep_log(&[SHARD], 10_000);
    let live_bytes = driver.store.get_usage().live_bytes;
    driver.store.release_payload(SHARD, PayloadId(FIRST_COLD_ID));
    driver.store.reload_replica(SHARD);
    driver.run_jobs();
    let Some(Event::ReplicaReloaded(_, Ok(reloaded))) = driver.events.pop() else { panic!() };
    assert_eq!(reloaded.snapshot.unwrap().increments.len(), 1);
    assert_eq!(save_after_put(&mut driver, SHARD), Some(SnapshotKind::Increment));
    assert_eq!(driver.restart().unwrap().store.get_usage().live_bytes, live_bytes + 100);
}

#[test]
fn open_on_several_threads_recovers_the_same_replicas() {
    let shards: Vec<_> = (0..5).map(ShardId::tuple).collect();
    let driver = create_deep_log(&shards, 2000);
    let [serial, parallel] = [1, 3].map(|recovery_thread_count| {
        let options = Options { recovery_thread_count, ..create_options() };
        let opened = Driver::open(driver.file_system.deep_copy(), options, 2).unwrap();
        assert_eq!(opened.store.get_usage().live_bytes, driver.store.get_usage().live_bytes);
        opened.recovered.replicas
    });
    assert_eq!((serial.len(), serial[4].last_index), (5, LogIndex(4)));
    assert_eq!(serial, parallel);
}

#[test]
fn more_files_than_one_pass_examines_are_freed_after_their_transfer_ends() {
    let options = Options { segment_bytes: 16 << 10, ..create_options() };
    let mut driver = Driver::create_with(MemoryFileSystem::new(1), options);
    (0..2500).for_each(|_| _ = driver.put_payload(SHARD, 15 << 10));
    let advance_seconds = |driver: &mut Driver| {
        for _ in 0..12 {
            driver.advance_one_second();
            driver.run_until_idle();
        }
        list_files(&driver.file_system, "").len()
    };
    advance_seconds(&mut driver);
    let transfer = driver.store.begin_transfer(SHARD, driver.store.get_last_index(SHARD));
    driver.store.remove_replica(SHARD, ReplicaId(1));
    assert!(advance_seconds(&mut driver) > 2048);
    driver.store.end_transfer(transfer);
    assert!(advance_seconds(&mut driver) < 20);
}
