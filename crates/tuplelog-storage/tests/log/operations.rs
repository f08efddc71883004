//! The costs and the edge cases of single operations.

use bytes::Bytes;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ReplicaId, Term};
use tuplelog_storage::fs::{Fault, RealFileSystem};
use tuplelog_storage::*;

use crate::driver::{Driver, OTHER_SHARD, SHARD, create_source, generate_bytes};

#[test]
fn appends_during_a_write_share_the_next_sync() {
    let mut driver = Driver::create();
    driver.store.create_replica(OTHER_SHARD, ReplicaId(2), Bytes::new());
    let sync_count = driver.store.get_mark().sync_count;
    let job = driver.store.poll_job().unwrap();
    for shard in [SHARD, OTHER_SHARD].repeat(10) {
        driver.put_payload(shard, 10);
        assert!(driver.store.poll_job().is_none());
    }
    driver.store.handle_completion(job.run(&driver.file_system));
    driver.run_jobs();
    assert_eq!(driver.store.get_mark().sync_count, sync_count + 2);
}

#[test]
fn commit_index_costs_no_sync_and_is_written_with_the_next_frame() {
    let mut driver = Driver::create();
    driver.put_payload(SHARD, 10);
    driver.run_jobs();
    let hard_state = HardState { commit: LogIndex(1), ..HardState::default() };
    let ticket = driver.store.append(SHARD, [], Some(hard_state));
    assert!(ticket <= driver.store.get_durable_ticket() && driver.store.poll_job().is_none());
    driver.put_payload(SHARD, 10);
    driver.run_jobs();
    assert_eq!(driver.restart().unwrap().recovered.replicas[0].hard_state, hard_state);
}

#[test]
fn lazy_record_is_durable_after_one_second() {
    let mut driver = Driver::create();
    driver.store.set_lazy_record(SHARD, Bytes::from("marks"));
    assert!(driver.store.poll_job().is_none());
    driver.advance_one_second();
    driver.run_jobs();
    assert_eq!(driver.restart().unwrap().recovered.replicas[0].lazy_record, "marks");
}

#[test]
fn unsynced_entries_stay_cached_beyond_the_limit() {
    let mut driver = Driver::create();
    let id = driver.put_payload(SHARD, 100_000);
    assert_eq!(driver.store.get_cached_payload(SHARD, id), Some(generate_bytes(1, 100_000)));
    driver.run_jobs();
    assert_eq!(driver.store.get_cached_payload(SHARD, id), None);
    assert_eq!(driver.read_payload(SHARD, id), Ok(generate_bytes(1, 100_000)));
    assert_eq!(driver.read_payload(SHARD, id.next()), Err(ReadError::NotFound));
}

#[test]
fn read_does_not_return_entries_that_were_replaced_meanwhile() {
    let mut driver = Driver::create();
    (0..3).for_each(|_| _ = driver.put_payload(SHARD, 5000));
    driver.run_jobs();
    driver.store.read_entries(SHARD, LogIndex(1)..LogIndex(4), u64::MAX);
    let entry = Entry { index: LogIndex(2), term: Term(2), data: Bytes::new() };
    driver.store.append(SHARD, [entry], None);
    driver.run_jobs();
    let Some(Event::EntriesRead { result: Ok(entries), .. }) = driver.events.last() else {
        panic!()
    };
    assert_eq!(entries.len(), 1);
}

#[test]
fn snapshot_keeps_a_tail_and_the_entries_of_a_transfer() {
    let mut driver = Driver::create();
    let transfer = driver.store.begin_transfer(SHARD, LogIndex(0));
    // The second snapshot has about 1,000 bytes, and four times that holds 12 entries.
    for expected_first_index in [1, 29] {
        (0..20).for_each(|_| _ = driver.put_payload(SHARD, 300));
        driver.save_snapshot(SHARD);
        driver.run_jobs();
        assert_eq!(driver.store.get_first_index(SHARD), LogIndex(expected_first_index));
        driver.store.end_transfer(transfer);
    }
}

#[test]
fn import_after_a_failure_adopts_the_payloads_already_written() {
    let mut driver = Driver::create();
    driver.put_payload(SHARD, 100);
    let payloads: Vec<_> = (1..=3).map(|id| (PayloadId(id), generate_bytes(id, 100))).collect();
    let describe = |(id, bytes): &(PayloadId, Bytes)| PayloadInfo {
        id: *id,
        length: 100,
        checksum: crc_fast::crc32_iscsi(bytes),
    };
    let infos: Vec<_> = payloads.iter().map(describe).collect();
    driver.store.begin_import(SHARD);
    assert_eq!(driver.store.adopt_payloads(SHARD, &infos), infos[1..]);
    driver.store.import_payloads(SHARD, payloads[1..2].to_vec());
    driver.run_jobs();
    driver.file_system.inject_fault(Fault::NoSpace, 0);
    driver.store.import_payloads(SHARD, payloads[2..].to_vec());
    driver.run_jobs();
    assert!(driver.events.iter().any(|event| matches!(event, Event::ImportFailed(SHARD))));

    driver.store.begin_import(SHARD);
    assert_eq!(driver.store.adopt_payloads(SHARD, &infos), infos[2..]);
    driver.store.import_payloads(SHARD, payloads[2..].to_vec());
    driver.store.stage_snapshot(SHARD, create_source(LogIndex(9), Term(2), Vec::new()));
    driver.run_jobs();
    driver.store.install_snapshot(SHARD, HardState::default());
    driver.run_jobs();
    let mut driver = driver.restart().unwrap();
    assert_eq!(driver.store.get_first_index(SHARD), LogIndex(10));
    for (id, bytes) in payloads {
        assert_eq!(driver.read_payload(SHARD, id), Ok(bytes));
    }
}

#[test]
fn tombstone_below_the_current_replica_keeps_it() {
    let mut driver = Driver::create();
    driver.store.create_replica(OTHER_SHARD, ReplicaId(5), Bytes::new());
    driver.store.remove_replica(OTHER_SHARD, ReplicaId(4));
    driver.store.remove_replica(OTHER_SHARD, ReplicaId(3));
    driver.run_jobs();
    let driver = driver.restart().unwrap();
    assert_eq!(driver.recovered.replicas.len(), 2);
    assert_eq!(driver.store.get_tombstone(OTHER_SHARD), Some(ReplicaId(4)));
}

#[test]
fn real_file_system_recovers_payloads_and_detects_an_empty_disk() {
    let root = tempfile::tempdir().unwrap();
    let (directory, rollback_marker) =
        (root.path().join("data/log"), root.path().join("rollback-markers/log"));
    let open_file_system = || {
        let mut file_system = RealFileSystem::open(&directory).unwrap();
        file_system
            .set_rollback_marker(&rollback_marker, tuplelog_storage::fs::MarkerMedium::File)
            .unwrap();
        file_system
    };
    let mut driver = Driver::create_with(open_file_system(), Options::tiny());
    for _ in 0..200 {
        let id = driver.put_payload(SHARD, 3000);
        if id.0 % 10 != 0 {
            driver.store.release_payload(SHARD, id);
        }
        driver.run_until_idle();
    }
    driver.advance_one_second();
    driver.save_snapshot(SHARD);
    driver.run_until_idle();
    assert!(driver.events.is_empty() && driver.store.get_usage().cleaned_bytes > 0);
    drop(driver);

    let mut driver = Driver::open(open_file_system(), Options::tiny(), 2).unwrap();
    assert_eq!(driver.recovered.trust, Trust::Trusted);
    for id in (10..=200).step_by(10) {
        assert_eq!(driver.read_payload(SHARD, PayloadId(id)), Ok(generate_bytes(id, 3000)));
    }
    drop(driver);
    std::fs::remove_dir_all(&directory).unwrap();
    let reopened = Driver::open(open_file_system(), Options::tiny(), 3);
    assert!(matches!(reopened, Err(OpenError::Stale { .. })));
}
