//! Crashes and I/O errors at every operation of a random workload.

use proptest::prelude::*;
use tuplelog_storage::OpenError;
use tuplelog_storage::fs::Fault;

use crate::model::Workload;

const STEP_COUNT: usize = 400;

/// Runs the workload of `seed` once for each of its operations, with `fault` at that operation.
fn inject_at_every_operation(seed: u64, fault: Fault, mut check: impl FnMut(Workload)) {
    let mut reference = Workload::create(seed);
    reference.run_steps(STEP_COUNT);
    for operation_index in 0..reference.driver.file_system.get_operation_count() {
        let mut workload = Workload::create(seed);
        workload.driver.file_system.inject_fault(fault, operation_index);
        workload.run_steps(STEP_COUNT);
        check(workload);
    }
}

fn crash_and_verify(workload: &mut Workload) {
    workload.driver.file_system.crash();
    workload.reopen().unwrap();
    assert_eq!(workload.verify_content(), 0);
}

#[test]
fn power_loss_at_every_operation_keeps_every_durable_write() {
    for seed in 0..3 {
        inject_at_every_operation(seed, Fault::Halt, |mut workload| {
            crash_and_verify(&mut workload);
            workload.run_steps(40);
            crash_and_verify(&mut workload);
        });
    }
}

#[test]
fn state_recovered_after_process_crash_survives_power_loss() {
    inject_at_every_operation(3, Fault::Halt, |mut workload| {
        workload.driver.file_system.clear_fault();
        workload.reopen().unwrap();
        crash_and_verify(&mut workload);
    });
}

#[test]
fn error_at_every_operation_is_retried_or_stops_the_log() {
    let (mut stopped_count, mut survived_count) = (0, 0);
    inject_at_every_operation(4, Fault::Error, |mut workload| {
        *(if workload.has_failed { &mut stopped_count } else { &mut survived_count }) += 1;
        crash_and_verify(&mut workload);
    });
    assert!(stopped_count > 0 && survived_count > 0);
}

#[test]
fn lack_of_space_at_every_operation_loses_nothing() {
    inject_at_every_operation(5, Fault::NoSpace, |mut workload| {
        workload.driver.file_system.clear_fault();
        workload.finish_jobs();
        workload.driver.advance_one_second();
        workload.finish_jobs();
        // The fault can hit a sync, which is fatal.
        assert!(workload.has_failed || workload.is_everything_durable());
        crash_and_verify(&mut workload);
    });
}

#[test]
fn failed_sync_stops_the_log_without_acknowledging() {
    inject_at_every_operation(6, Fault::SyncError, |mut workload| {
        workload.run_steps(STEP_COUNT);
        workload.finish_jobs();
        assert!(workload.has_failed);
        assert!(workload.driver.store.poll_job().is_none());
        crash_and_verify(&mut workload);
    });
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn repeated_crashes_during_operation_and_recovery_keep_every_durable_write(seed: u64) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut workload = Workload::create(seed);
        for _ in 0..6 {
            workload.run_steps(rng.usize(..500));
            prop_assert!(!workload.has_failed);
            // The range grows until it includes the last operation of the open, however many it has.
            for max_operation_count in 80.. {
                if rng.bool() {
                    workload.driver.file_system.crash();
                }
                workload.driver.file_system.inject_fault(Fault::Halt, rng.u64(..max_operation_count));
                match workload.reopen() {
                    Ok(()) => break,
                    Err(error) => prop_assert!(matches!(error, OpenError::Io(_)), "{error}"),
                }
            }
            workload.driver.file_system.clear_fault();
            prop_assert_eq!(workload.verify_content(), 0);
        }
    }
}
