//! The detection of old disks.

use tuplelog_storage::fs::MemoryFileSystem;
use tuplelog_storage::*;

use crate::driver::{Driver, SHARD};

/// Returns a driver, and a copy of its machine that lacks one acknowledged write.
fn write_after_copy() -> (Driver, MemoryFileSystem) {
    let mut driver = Driver::create();
    let copy = driver.file_system.deep_copy();
    driver.put_payload(SHARD, 10);
    driver.run_jobs();
    (driver, copy)
}

fn open_log(file_system: &MemoryFileSystem, seed: u64) -> Result<Driver, OpenError> {
    Driver::open(file_system.clone(), Options::tiny(), seed)
}

#[test]
fn old_or_empty_disk_is_stale_on_every_open_and_is_not_modified() {
    let (driver, copy) = write_after_copy();
    for old_disk in [copy, MemoryFileSystem::new(0)] {
        driver.file_system.restore_files(&old_disk);
        for seed in 0..2 {
            assert!(matches!(open_log(&driver.file_system, seed), Err(OpenError::Stale { .. })));
        }
        let [files, expected_files] = [&driver.file_system, &old_disk].map(|file_system| {
            let files = file_system.list_files().unwrap().into_iter();
            files.filter(|(name, _)| !name.ends_with(".fence")).collect::<Vec<_>>()
        });
        assert_eq!(files, expected_files);
    }
}

#[test]
fn rollback_marker_is_durable_after_one_second() {
    let (mut driver, copy) = write_after_copy();
    driver.advance_one_second();
    driver.run_jobs();
    for _ in 0..20 {
        driver.file_system.crash();
    }
    driver.file_system.restore_files(&copy);
    assert!(matches!(open_log(&driver.file_system, 1), Err(OpenError::Stale { .. })));
}

#[test]
fn missing_rollback_marker_is_reported_until_trust_is_confirmed() {
    let mut driver = Driver::create();
    assert_eq!(driver.recovered.trust, Trust::Trusted);
    driver.file_system.remove_rollback_marker();
    for _ in 0..3 {
        driver = driver.restart().unwrap();
        assert_eq!(driver.recovered.trust, Trust::RollbackMarkerMissing);
        driver.put_payload(SHARD, 10);
        driver.run_jobs();
    }
    driver.store.confirm_trust();
    driver.run_jobs();
    assert_eq!(open_log(&driver.file_system, 1).unwrap().recovered.trust, Trust::Trusted);
}

#[test]
fn rollback_marker_that_missed_a_boot_on_another_machine_counts_as_missing() {
    let driver = Driver::create();
    let other_machine = driver.file_system.deep_copy();
    other_machine.remove_rollback_marker();
    open_log(&other_machine, 1).unwrap();
    driver.file_system.restore_files(&other_machine);
    assert_eq!(
        open_log(&driver.file_system, 2).unwrap().recovered.trust,
        Trust::RollbackMarkerMissing
    );
}

#[test]
fn old_disk_cannot_overtake_the_evidence_of_a_peer() {
    let (driver, copy) = write_after_copy();
    let first_mark = driver.store.get_mark();
    let driver = driver.restart().unwrap();
    let marks = [first_mark, driver.store.get_mark()];
    let driver = driver.restart().unwrap();
    assert!(marks.iter().all(|mark| driver.store.contains_mark(*mark)));

    for seed in 1000..1003 {
        let mut old = open_log(&copy, seed).unwrap();
        for _ in 0..10 {
            old.put_payload(SHARD, 10);
            old.run_jobs();
        }
        assert!(old.store.get_mark() > first_mark);
        assert!(marks.iter().all(|mark| !old.store.contains_mark(*mark)));
    }
}
