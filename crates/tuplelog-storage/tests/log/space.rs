//! The bounds on disk usage and on copying, and the behaviour of a full disk.

use std::collections::VecDeque;

use bytes::Bytes;
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{PayloadId, ReplicaId, ShardId};
use tuplelog_storage::fs::MemoryFileSystem;
use tuplelog_storage::*;

use crate::driver::{Driver, OTHER_SHARD, SHARD, generate_bytes};

const SEGMENT_BYTES: u64 = 256 << 10;
const RESERVE_BYTES: u64 = 12 * SEGMENT_BYTES;
const PAYLOAD_BYTES: usize = 4000;

fn create_driver(quota_bytes: Option<u64>) -> Driver {
    let options = Options {
        segment_bytes: SEGMENT_BYTES,
        snapshot_log_bytes: 4 * SEGMENT_BYTES,
        quota_bytes,
        ..Options::tiny()
    };
    Driver::create_with(MemoryFileSystem::new(1), options)
}

fn put_batch(driver: &mut Driver, live: &mut VecDeque<PayloadId>) {
    live.extend((0..8).map(|_| driver.put_payload(SHARD, PAYLOAD_BYTES)));
    driver.run_until_idle();
}

/// Keeps 2,000 payloads live while 20,000 pass through, and checks the disk after each batch.
fn run_steady_state(mut choose_victim: impl FnMut(usize) -> usize) -> DiskUsage {
    let (mut driver, mut live) = (create_driver(None), VecDeque::new());
    for _ in 0..2500 {
        put_batch(&mut driver, &mut live);
        while live.len() > 2000 {
            driver.store.release_payload(SHARD, live.remove(choose_victim(live.len())).unwrap());
        }
        let usage = driver.store.get_usage();
        assert_eq!(usage.used_bytes, driver.file_system.get_used_bytes());
        assert!(usage.used_bytes <= 2 * usage.live_bytes + RESERVE_BYTES, "{usage:?}");
    }
    verify_payloads(&mut driver, &live);
    driver.store.get_usage()
}

fn verify_payloads(driver: &mut Driver, live: &VecDeque<PayloadId>) {
    for id in live {
        assert_eq!(driver.read_payload(SHARD, *id), Ok(generate_bytes(id.0, PAYLOAD_BYTES)));
    }
}

fn advance_seconds(driver: &mut Driver, second_count: usize) {
    for _ in 0..second_count {
        driver.advance_one_second();
        driver.run_until_idle();
    }
}

#[test]
fn fifo_traffic_is_never_copied() {
    assert_eq!(run_steady_state(|_| 0).cleaned_bytes, 0);
}

#[test]
fn random_releases_are_copied_less_than_once() {
    let mut rng = fastrand::Rng::with_seed(1);
    let usage = run_steady_state(|count| rng.usize(..count));
    assert!((1..usage.written_bytes).contains(&usage.cleaned_bytes), "{usage:?}");
}

#[test]
fn idle_shard_and_shard_without_quorum_do_not_pin_the_log() {
    for answers_requests in [true, false] {
        let (mut driver, mut live) = (create_driver(None), VecDeque::new());
        driver.store.create_replica(OTHER_SHARD, ReplicaId(2), Bytes::new());
        let id = driver.put_payload(OTHER_SHARD, 100);
        for _ in 0..1000 {
            live.extend((0..8).map(|_| driver.put_payload(SHARD, PAYLOAD_BYTES)));
            live.drain(..).for_each(|id| driver.store.release_payload(SHARD, id));
            driver.run_jobs();
            driver.events.retain(|event| {
                answers_requests || !matches!(event, Event::SnapshotRequested(OTHER_SHARD))
            });
            driver.run_until_idle();
            assert!(driver.file_system.get_used_bytes() <= RESERVE_BYTES);
        }
        assert_eq!(
            driver.store.get_first_index(OTHER_SHARD).0,
            if answers_requests { 2 } else { 1 }
        );
        assert_eq!(driver.read_payload(OTHER_SHARD, id), Ok(generate_bytes(1, 100)));
    }
}

#[test]
fn segments_freed_in_a_burst_are_reused_and_an_idle_log_removes_them() {
    let options =
        Options { segment_bytes: SEGMENT_BYTES, turnover_bytes: 1 << 30, ..Options::tiny() };
    let mut driver = Driver::create_with(MemoryFileSystem::new(1), options);
    let mut live = VecDeque::new();
    let release_all = |driver: &mut Driver, live: &mut VecDeque<PayloadId>| {
        live.drain(..).for_each(|id| driver.store.release_payload(SHARD, id));
        driver.put_payload(SHARD, 0);
        advance_seconds(driver, 1);
    };
    (0..500).for_each(|_| put_batch(&mut driver, &mut live));
    release_all(&mut driver, &mut live);
    let used_bytes = driver.file_system.get_used_bytes();
    assert!(used_bytes > 40 * SEGMENT_BYTES, "{used_bytes}");

    (0..250).for_each(|_| put_batch(&mut driver, &mut live));
    assert!(driver.file_system.get_used_bytes() <= used_bytes + SEGMENT_BYTES);
    verify_payloads(&mut driver, &live);

    release_all(&mut driver, &mut live);
    advance_seconds(&mut driver, 10);
    assert!(driver.file_system.get_used_bytes() <= RESERVE_BYTES);
}

#[test]
fn recent_garbage_is_cleaned_only_once_the_log_is_idle() {
    let options =
        Options { segment_bytes: SEGMENT_BYTES, turnover_bytes: 1 << 30, ..Options::tiny() };
    let mut driver = Driver::create_with(MemoryFileSystem::new(1), options);
    let mut live = VecDeque::new();
    (0..500).for_each(|_| put_batch(&mut driver, &mut live));
    let released = live.iter().filter(|id| id.0 % 4 != 0);
    released.for_each(|id| driver.store.release_payload(SHARD, *id));
    advance_seconds(&mut driver, 1);
    assert_eq!(driver.store.get_usage().cleaned_bytes, 0);
    advance_seconds(&mut driver, 15);
    let usage = driver.store.get_usage();
    assert!(usage.used_bytes <= 2 * usage.live_bytes + RESERVE_BYTES, "{usage:?}");
}

#[test]
fn busy_log_waits_for_the_checkpoints_that_release_its_payloads() {
    const PROCESS_COUNT: usize = 500;
    let options =
        Options { segment_bytes: SEGMENT_BYTES, turnover_bytes: 1 << 30, ..Options::tiny() };
    let mut driver = Driver::create_with(MemoryFileSystem::new(1), options);
    let mut rng = fastrand::Rng::with_seed(1);
    // Each process has its own period, and releases what it has taken. Some payloads are never taken.
    let mut processes = Vec::from_iter((0..PROCESS_COUNT).map(|_| (rng.u32(30..60), Vec::new())));
    for second in 1..=300 {
        for _ in 0..64 {
            let id = driver.put_payload(SHARD, PAYLOAD_BYTES);
            if rng.f64() > 0.01 {
                processes[rng.usize(..PROCESS_COUNT)].1.push(id);
            }
        }
        for (_, taken) in processes.iter_mut().filter(|(period, _)| second % *period == 0) {
            taken.drain(..).for_each(|id| driver.store.release_payload(SHARD, id));
        }
        advance_seconds(&mut driver, 1);
        let usage = driver.store.get_usage();
        assert!(usage.used_bytes <= 4 * usage.live_bytes + RESERVE_BYTES, "{usage:?}");
    }
    let usage = driver.store.get_usage();
    assert!(usage.cleaned_bytes < usage.written_bytes / 30, "{usage:?}");
}

#[test]
fn wave_of_checkpoints_empties_its_files_without_a_copy() {
    const PROCESS_COUNT: usize = 500;
    let options = Options { segment_bytes: SEGMENT_BYTES, ..Options::tiny() };
    let mut driver = Driver::create_with(MemoryFileSystem::new(1), options);
    let mut rng = fastrand::Rng::with_seed(1);
    // The processes have started together, so their first checkpoints are close to each other.
    let mut processes = Vec::from_iter((0..PROCESS_COUNT).map(|_| (rng.u32(22..30), Vec::new())));
    for second in 1..=32 {
        for _ in 0..256 {
            processes[rng.usize(..PROCESS_COUNT)].1.push(driver.put_payload(SHARD, PAYLOAD_BYTES));
        }
        for (_, taken) in processes.iter_mut().filter(|(period, _)| second == *period) {
            taken.drain(..).for_each(|id| driver.store.release_payload(SHARD, id));
        }
        advance_seconds(&mut driver, 1);
    }
    let usage = driver.store.get_usage();
    assert_eq!(usage.cleaned_bytes, 0);
    assert!(usage.used_bytes <= 3 * usage.live_bytes + RESERVE_BYTES, "{usage:?}");
}

#[test]
fn removed_replica_frees_its_space() {
    let (mut driver, mut live) = (create_driver(None), VecDeque::new());
    (0..500).for_each(|_| put_batch(&mut driver, &mut live));
    driver.store.remove_replica(SHARD, ReplicaId(1));
    driver.run_until_idle();
    assert!(driver.file_system.get_used_bytes() <= RESERVE_BYTES);
}

#[test]
fn full_disk_drains_after_scattered_releases() {
    const CAPACITY_BYTES: u64 = 64 * SEGMENT_BYTES;
    for quota_bytes in [Some(CAPACITY_BYTES), None] {
        let (mut driver, mut live) = (create_driver(quota_bytes), VecDeque::new());
        driver.file_system.set_capacity_bytes(quota_bytes.map_or(CAPACITY_BYTES, |_| u64::MAX));
        let mut pressures = vec![Pressure::Normal];
        while driver.store.get_pressure() < Pressure::Exhausted {
            put_batch(&mut driver, &mut live);
            pressures.push(driver.store.get_pressure());
        }
        pressures.dedup();
        assert!([Pressure::High, Pressure::Full].iter().all(|level| pressures.contains(level)));
        assert!(driver.store.get_usage().live_bytes > CAPACITY_BYTES * 3 / 4);

        // No segment becomes empty, so only the cleaner can free capacity.
        let released = live.iter().filter(|id| id.0 % 2 == 0);
        released.for_each(|id| driver.store.release_payload(SHARD, *id));
        live.retain(|id| id.0 % 2 == 1);
        driver.put_payload(SHARD, 0);
        advance_seconds(&mut driver, 2);
        assert_eq!(driver.store.get_pressure(), Pressure::Normal);
        assert!(driver.events.is_empty());
        verify_payloads(&mut driver, &live);
    }
}

#[test]
fn depleted_log_of_many_replicas_drains_within_its_quota_at_any_mix_of_sizes() {
    const CAPACITY_BYTES: u64 = 64 * SEGMENT_BYTES;
    for seed in 0..8 {
        let (mut rng, mut driver) =
            (fastrand::Rng::with_seed(seed), create_driver(Some(CAPACITY_BYTES)));
        let shards: Vec<_> = (0..12).map(ShardId::chunk).collect();
        shards
            .iter()
            .for_each(|shard| _ = driver.store.create_replica(*shard, ReplicaId(2), Bytes::new()));
        let (mut live, max_length) = (Vec::new(), 4000 << (seed % 4 * 2));
        while driver.store.get_pressure() < Pressure::Depleted {
            let shard = shards[rng.usize(..shards.len())];
            live.push((shard, driver.put_payload(shard, rng.usize(1000..max_length))));
            driver.run_until_idle();
        }
        rng.shuffle(&mut live);
        let released_count = live.len() * 2 / 3;
        for batch in live[..released_count].chunks(released_count.div_ceil(20)) {
            batch.iter().for_each(|(shard, id)| driver.store.release_payload(*shard, *id));
            shards.iter().for_each(|shard| _ = driver.put_payload(*shard, 0));
            advance_seconds(&mut driver, 1);
            assert!(driver.store.get_used_bytes() <= CAPACITY_BYTES, "seed {seed}");
        }
        advance_seconds(&mut driver, 2);
        assert_eq!(driver.store.get_pressure(), Pressure::Normal, "seed {seed}");
    }
}

#[test]
fn entries_that_are_longer_than_the_segments_of_a_full_disk_share_a_sync() {
    let (mut driver, mut live) = (create_driver(Some(64 * SEGMENT_BYTES)), VecDeque::new());
    while driver.store.get_pressure() < Pressure::Exhausted {
        put_batch(&mut driver, &mut live);
    }
    // These fill the last segment of the usual length.
    for _ in 0..SEGMENT_BYTES / 20_000 {
        driver.put_payload(SHARD, 20_000);
        driver.run_until_idle();
    }
    assert!(driver.store.get_pressure() >= Pressure::Exhausted);
    let sync_count = driver.store.get_mark().sync_count;

    let ids: Vec<_> = (0..10).map(|_| driver.put_payload(SHARD, 20_000)).collect();
    driver.run_jobs();

    assert_eq!(driver.store.get_mark().sync_count, sync_count + 1);
    assert_eq!(driver.store.get_used_bytes(), driver.file_system.get_used_bytes());
    driver.save_snapshot(SHARD);
    driver.run_until_idle();
    let mut driver = driver.restart().unwrap();
    for id in ids {
        assert_eq!(driver.read_payload(SHARD, id), Ok(generate_bytes(id.0, 20_000)));
    }
}

#[test]
fn empty_log_has_the_pressure_and_the_checkpoint_reserve_of_its_server() {
    let mut driver = create_driver(Some(64 << 20));
    driver.store.set_checkpoint_reserve_bytes(16 << 20);
    for (used_mebibytes, expected) in [
        (20, Pressure::Normal),
        (26, Pressure::High),
        (34, Pressure::Full),
        (41, Pressure::Exhausted),
        (62, Pressure::Depleted),
    ] {
        let other_logs = tuplelog_storage::OtherLogs {
            count: 11,
            used_bytes: used_mebibytes << 20,
            ..Default::default()
        };
        driver.store.set_other_logs(other_logs);
        assert_eq!(driver.store.get_pressure(), expected, "at {used_mebibytes} MiB");
    }
}

#[test]
fn writes_wait_while_another_program_fills_the_disk() {
    let (mut driver, mut live) = (create_driver(None), VecDeque::new());
    put_batch(&mut driver, &mut live);
    driver.file_system.set_capacity_bytes(driver.file_system.get_used_bytes());
    (0..50).for_each(|_| put_batch(&mut driver, &mut live));
    let ticket = driver.store.set_metadata(SHARD, Bytes::new());
    advance_seconds(&mut driver, 3);
    assert!(driver.store.get_durable_ticket() < ticket);
    assert_eq!(driver.store.get_pressure(), Pressure::Depleted);
    verify_payloads(&mut driver, &live);

    driver.file_system.set_capacity_bytes(1 << 30);
    advance_seconds(&mut driver, 1);
    assert!(driver.store.get_durable_ticket() >= ticket);
    assert_eq!(driver.store.get_pressure(), Pressure::Normal);
    verify_payloads(&mut driver, &live);
}

#[test]
fn full_disk_can_be_opened_and_reports_only_durable_marks() {
    let (mut driver, mut live) = (create_driver(None), VecDeque::new());
    put_batch(&mut driver, &mut live);
    driver.save_snapshot(SHARD);
    driver.run_until_idle();
    let mark = driver.store.get_mark();
    driver.file_system.set_capacity_bytes(0);
    for _ in 0..3 {
        driver = driver.restart().unwrap();
        advance_seconds(&mut driver, 2);
        assert_eq!((driver.recovered.trust, driver.store.get_mark()), (Trust::Trusted, mark));
        assert_eq!(driver.store.get_pressure(), Pressure::Depleted);
        verify_payloads(&mut driver, &live);
    }
    let ticket = driver.store.set_metadata(SHARD, Bytes::from("later"));
    driver.file_system.set_capacity_bytes(1 << 30);
    advance_seconds(&mut driver, 1);
    assert_eq!(driver.store.get_durable_ticket(), ticket);
    assert_eq!(driver.restart().unwrap().recovered.replicas[0].metadata, "later");
}
