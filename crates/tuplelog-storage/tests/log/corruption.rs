//! Damage to synced data is reported, and is never returned or taken for a torn tail.

use bytes::Bytes;
use proptest::prelude::*;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ReplicaId};
use tuplelog_storage::*;

use crate::driver::{Driver, OTHER_SHARD, SHARD, generate_bytes, list_files};
use crate::model::Workload;

/// Flips a bit in each copy on disk of the payload `id`.
pub fn corrupt_payload(driver: &Driver, id: PayloadId) {
    let prefix = generate_bytes(id.0, 16);
    for name in list_files(&driver.file_system, "") {
        driver.file_system.edit_file(&name, |content| {
            if let Some(offset) = content.windows(16).position(|window| window == prefix) {
                content[offset] ^= 1;
            }
        });
    }
}

fn put_synced_payloads(count: usize) -> Driver {
    let mut driver = Driver::create();
    for _ in 0..count {
        driver.put_payload(SHARD, 1000);
        driver.run_jobs();
    }
    driver
}

#[test]
fn damage_to_any_frame_but_the_last_is_corruption_even_without_a_rollback_marker() {
    for id in 1..18 {
        let driver = put_synced_payloads(18);
        corrupt_payload(&driver, PayloadId(id));
        driver.file_system.remove_rollback_marker();
        assert!(matches!(driver.restart(), Err(OpenError::Corrupt { .. })), "payload {id}");
    }
}

#[test]
fn damage_to_the_last_synced_frame_is_detected_by_the_rollback_marker() {
    let mut driver = put_synced_payloads(18);
    driver.advance_one_second();
    driver.run_jobs();
    corrupt_payload(&driver, PayloadId(18));
    assert!(matches!(driver.restart(), Err(OpenError::Corrupt { .. })));
}

#[test]
fn loss_of_any_needed_file_is_detected() {
    let mut driver = put_synced_payloads(10);
    driver.save_snapshot(SHARD);
    for _ in 0..20 {
        driver.put_payload(SHARD, 1000);
        driver.run_jobs();
    }
    let names = [".log", ".snapshot"].map(|extension| list_files(&driver.file_system, extension));
    assert!(names[0].len() >= 3 && names[1].len() == 1);
    for name in names.concat() {
        let copy = driver.file_system.deep_copy();
        copy.remove_file(&name).unwrap();
        let error = LogStore::open(&copy, Options::tiny(), 2).err();
        assert!(
            matches!(error, Some(OpenError::Corrupt { .. } | OpenError::Stale { .. })),
            "{name}"
        );
    }
}

#[test]
fn newer_format_version_is_refused_and_not_taken_for_damage() {
    let driver = Driver::create();
    driver.file_system.edit_file(&list_files(&driver.file_system, ".log")[0], |content| {
        content[4] = 2;
        let checksum = crc_fast::crc32_iscsi(&content[..60]);
        content[60..64].copy_from_slice(&checksum.to_le_bytes());
    });
    assert!(matches!(driver.restart(), Err(OpenError::UnsupportedVersion { version: 2, .. })));
}

#[test]
fn scrub_reports_a_corrupt_payload_and_its_repair_survives_a_restart() {
    let mut driver = put_synced_payloads(20);
    driver.save_snapshot(SHARD);
    driver.run_jobs();
    let mut driver = driver.restart().unwrap();
    let id = PayloadId(7);
    corrupt_payload(&driver, id);
    for _ in 0..10 {
        driver.advance_one_second();
        driver.run_until_idle();
    }
    assert!(matches!(driver.events[..], [Event::PayloadCorrupt { payload, .. }] if payload == id));
    assert_eq!(driver.read_payload(SHARD, id), Err(ReadError::Corrupt));

    assert!(!driver.store.repair_payload(SHARD, id, generate_bytes(8, 1000)));
    assert!(driver.store.repair_payload(SHARD, id, generate_bytes(7, 1000)));
    driver.run_until_idle();
    assert_eq!(driver.restart().unwrap().read_payload(SHARD, id), Ok(generate_bytes(7, 1000)));
}

#[test]
fn repairs_write_in_proportion_to_their_number_and_survive_a_restart() {
    const PAYLOAD_COUNT: u64 = 20_000;
    let options = Options { segment_bytes: 16 << 20, ..Options::tiny() };
    let mut driver = Driver::create_with(fs::MemoryFileSystem::new(1), options.clone());
    (0..PAYLOAD_COUNT).for_each(|_| _ = driver.put_payload(SHARD, 100));
    driver.save_snapshot(SHARD);
    driver.run_until_idle();
    let mut driver = Driver::open(driver.file_system, options, 1).unwrap();
    driver.run_until_idle();
    let ids = (1..=100).map(PayloadId);
    ids.clone().for_each(|id| corrupt_payload(&driver, id));
    let earlier_bytes = driver.file_system.get_transferred_bytes();

    for id in ids.clone() {
        assert!(driver.store.repair_payload(SHARD, id, generate_bytes(id.0, 100)));
        driver.run_until_idle();
    }

    let (repair_bytes, table_bytes) =
        (driver.file_system.get_transferred_bytes() - earlier_bytes, 24 * PAYLOAD_COUNT);
    assert!(repair_bytes < 10 * table_bytes, "{repair_bytes}");
    let mut driver = driver.restart().unwrap();
    ids.for_each(|id| assert_eq!(driver.read_payload(SHARD, id), Ok(generate_bytes(id.0, 100))));
}

#[test]
fn repair_during_the_save_of_a_snapshot_survives_a_restart() {
    let mut driver = put_synced_payloads(20);
    driver.save_snapshot(SHARD);
    driver.run_jobs();
    let (mut driver, id) = (driver.restart().unwrap(), PayloadId(7));
    corrupt_payload(&driver, id);
    driver.put_payload(SHARD, 10);
    driver.run_jobs();

    assert!(driver.store.repair_payload(SHARD, id, generate_bytes(id.0, 1000)));
    driver.save_snapshot(SHARD);
    driver.run_until_idle();

    driver.advance_one_second();
    driver.run_until_idle();
    assert_eq!(driver.restart().unwrap().read_payload(SHARD, id), Ok(generate_bytes(id.0, 1000)));
}

#[test]
fn repair_in_the_last_segment_of_several_replicas_survives_a_restart() {
    let mut driver = Driver::create();
    driver.store.create_replica(OTHER_SHARD, ReplicaId(2), Bytes::new());
    driver.put_payload(OTHER_SHARD, 10);
    let id = driver.put_payload(SHARD, 1000);
    driver.run_jobs();
    corrupt_payload(&driver, id);
    assert!(driver.store.repair_payload(SHARD, id, generate_bytes(id.0, 1000)));
    driver.run_until_idle();
    assert_eq!(driver.restart().unwrap().read_payload(SHARD, id), Ok(generate_bytes(id.0, 1000)));
}

#[test]
fn scrub_replaces_any_damaged_file_that_recovery_would_read() {
    let create_log = || {
        let mut driver = put_synced_payloads(1);
        driver.save_snapshot(SHARD);
        for _ in 0..6 {
            driver.put_payload(SHARD, 1000);
            driver.run_jobs();
        }
        driver
    };
    let file_system = create_log().file_system;
    let names = [".log", ".snapshot"].map(|extension| list_files(&file_system, extension));
    assert!(names[0].len() >= 2 && names[1].len() == 1);
    for name in names.concat() {
        let mut driver = create_log();
        driver.file_system.edit_file(&name, |content| content[10] ^= 1);
        for _ in 0..20 {
            driver.advance_one_second();
            driver.run_until_idle();
        }
        let mut driver = driver.restart().unwrap_or_else(|error| panic!("{name}: {error}"));
        assert_eq!(driver.store.get_last_index(SHARD), LogIndex(7));
        assert_eq!(driver.read_payload(SHARD, PayloadId(1)), Ok(generate_bytes(1, 1000)));
    }
}

#[test]
fn corrupt_entry_is_reported_by_its_read() {
    let mut driver = put_synced_payloads(20);
    corrupt_payload(&driver, PayloadId(2));
    assert_eq!(driver.read_log(SHARD, LogIndex(1)), Err(ReadError::Corrupt));
}

#[test]
fn cleaner_leaves_a_corrupt_payload_and_moves_the_others() {
    let mut driver = put_synced_payloads(400);
    corrupt_payload(&driver, PayloadId(10));
    for id in (1..=400).filter(|id| id % 5 != 0) {
        driver.store.release_payload(SHARD, PayloadId(id));
    }
    driver.run_until_idle();
    assert!(driver.store.get_usage().cleaned_bytes > 50_000);
    for id in (5..=400).step_by(5) {
        let expected =
            if id == 10 { Err(ReadError::Corrupt) } else { Ok(generate_bytes(id, 1000)) };
        assert_eq!(driver.read_payload(SHARD, PayloadId(id)), expected);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn flipped_bits_never_yield_wrong_data(seed: u64, flip_count in 1..6) {
        let mut workload = Workload::create(seed);
        workload.run_steps(300);
        workload.finish_jobs();
        for _ in 0..flip_count {
            workload.driver.file_system.corrupt_random_byte();
        }
        match workload.reopen() {
            Ok(()) => _ = workload.verify_content(),
            Err(error) => {
let is_damage = matches!(error, OpenError::Corrupt { .. } | OpenError::Stale { .. });
prop_assert!(is_damage, "{error}");
            }
        }
    }
}
