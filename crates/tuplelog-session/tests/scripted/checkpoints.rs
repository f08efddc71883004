//! Uploads, the schedule, and the retention limit.

use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::admission::Reservation;
use tuplelog_protocol::call::Gathered;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::{ControlRequest, Opened};
use tuplelog_protocol::flush::FlushRequest;
use tuplelog_protocol::ids::{CheckpointId, JobId, Sequence};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{Durability, Error, Event};

use crate::payloads::{Chunks, accept_chunks, create_bytes, serve_chunks};
use crate::script::{Script, create_opened, create_options, create_take, inline};

fn start_checkpoint(script: &mut Script, data: impl Into<Bytes>) -> CheckpointId {
    script.session.start_checkpoint(script.now, data.into(), Durability::Eventual).unwrap().unwrap()
}

fn commit_checkpoint(script: &mut Script) -> (CheckpointManifest, Chunks) {
    let chunks = accept_chunks(script);
    let commit = script.take_request();
    let ControlRequest::CommitCheckpoint { manifests, .. } = commit.get_control_request() else {
        panic!("{commit:?}");
    };
    let manifest = manifests[0];
    assert_eq!(script.take_events(), []);
    script.reply(&commit, Response::Done);
    assert_eq!(script.session.poll_event(), Some(Event::CheckpointCommitted(manifest.mark.id)));
    (manifest, chunks)
}

pub fn start_take(script: &mut Script) {
    script.start_call(create_take(template!["field", ANY], None));
}

pub fn complete_take(script: &mut Script, length: usize) {
    let take = script.take_matching(|request| matches!(request, Request::Call(_)));
    script.reply_with_matches(&take[0], vec![inline(&tuple!["field", vec![0; length]])]);
    script.take_output();
}

fn run_take(script: &mut Script, length: usize) {
    start_take(script);
    complete_take(script, length);
}

fn open_with_retention_limit(limit_bytes: u64) -> Script {
    let mut opened = create_opened(1);
    opened.space.settings.limits.retention_limit_bytes = limit_bytes;
    Script::open_with(create_options(), opened)
}

#[test]
fn committed_checkpoint_is_restored_by_the_next_incarnation() {
    for length in [0, 100, 10 * CHUNK_BYTES + 1] {
        let data = Bytes::from(create_bytes(length));
        let mut script = Script::open();
        run_take(&mut script, 1);
        start_checkpoint(&mut script, data.clone());
        if length > 100 {
            let admit = script.take_request();
            assert!(matches!(admit.get_control_request(), ControlRequest::AdmitFlush(_)));
            script.reply(&admit, Response::Done);
        }
        let (manifest, chunks) = commit_checkpoint(&mut script);

        let opened = Opened { checkpoint: Some(manifest), ..create_opened(2) };
        let mut script = Script::start(create_options(), opened);
        serve_chunks(&mut script, &chunks);
        assert_eq!(script.take_events(), []);
        script.answer_fences(|_| Gathered { checkpoint: manifest.mark, ..Gathered::default() });
        let restored_checkpoint = Some(data);
        assert!(script.take_events() == [Event::Opened { restored_checkpoint }]);
        assert_eq!(script.session.sequence(), Sequence(1));
    }
}

#[test]
fn flush_that_waits_for_admission_takes_a_newer_checkpoint_and_its_deadline() {
    let mut script = Script::open();
    script.advance_time(Duration::from_secs(10));
    start_checkpoint(&mut script, create_bytes(100_000));
    let first = script.take_request();
    let data = create_bytes(200_000).into();
    script.session.start_checkpoint(script.now, data, Durability::Immediate).unwrap();
    let second = script.take_request();
    let requests = [&first, &second].map(|sent| match *sent.get_control_request() {
        ControlRequest::AdmitFlush(FlushRequest { deadline, .. }) => deadline.as_secs(),
        _ => panic!("{sent:?}"),
    });
    assert_eq!(requests, [19, 0]);

    script.advance_time(Duration::from_secs(29));
    assert!(script.is_checkpoint_due());
    let report = script.take_request();
    assert!(matches!(report.get_control_request(), ControlRequest::ReportSlowRecovery(_)));
    start_checkpoint(&mut script, create_bytes(300_000));
    script.reply(&second, Response::Done);
    assert_eq!(commit_checkpoint(&mut script).0.length, 300_000);
}

#[test]
fn flush_renews_its_admission_and_repeats_its_chunk_with_an_earlier_deadline() {
    let mut script = Script::open();
    start_checkpoint(&mut script, create_bytes(3 * CHUNK_BYTES));
    for _ in 0..2 {
        let request = script.take_request();
        script.reply(&request, Response::Done);
    }
    let Request::FlushChunk(chunk, deadline) = script.take_request().request else { panic!() };
    assert_eq!((chunk.chunk.part, deadline.as_secs()), (1, 29));

    script.advance_time(Duration::from_secs(1));
    let renewal = script.take_request();
    let ControlRequest::AdmitFlush(request) = renewal.get_control_request() else { panic!() };
    assert_eq!(request.stored_bytes, Some(CHUNK_BYTES as u64));

    script.session.start_checkpoint(script.now, "newer".into(), Durability::Immediate).unwrap();
    assert!(script.take_request().request == Request::FlushChunk(chunk, Duration::ZERO));
}

#[test]
fn upload_is_followed_by_the_newest_waiting_checkpoint() {
    let mut script = Script::open();
    let first = start_checkpoint(&mut script, "first");
    run_take(&mut script, 1);
    start_checkpoint(&mut script, "second");
    run_take(&mut script, 1);
    let third = start_checkpoint(&mut script, "third");
    run_take(&mut script, 1);
    for (id, sequence, data) in [(first, 0, "first"), (third, 2, "third")] {
        let (manifest, chunks) = commit_checkpoint(&mut script);
        assert_eq!((manifest.mark.id, manifest.mark.sequence), (id, Sequence(sequence)));
        assert_eq!(chunks.values().next().unwrap().0, data);
    }
    assert!(!script.session.has_background_work());
}

#[test]
fn compute_time_during_a_call_makes_a_checkpoint_due() {
    let mut script = Script::open();
    start_take(&mut script);
    script.session.set_computing(script.now, true);
    script.advance_time(Duration::from_secs(20));
    script.session.set_computing(script.now, false);
    complete_take(&mut script, 1);
    assert!(!script.is_checkpoint_due());
    start_take(&mut script);
    script.session.set_computing(script.now, true);
    script.advance_time(Duration::from_secs(9));
    complete_take(&mut script, 1);
    assert!(script.is_checkpoint_due());
}

/// Both make a checkpoint due, so only the estimate tells them apart.
#[test]
fn compute_time_during_a_call_counts_toward_the_recovery_estimate_but_waiting_does_not() {
    for is_computing in [true, false] {
        let mut script = Script::open();
        start_take(&mut script);
        script.session.set_computing(script.now, is_computing);
        script.advance_time(Duration::from_secs(50));
        script.session.set_computing(script.now, false);
        complete_take(&mut script, 1);
        script.advance_time(Duration::from_secs(20));
        let has_report = script.take_requests().iter().any(|sent| {
            matches!(sent.get_control_request(), ControlRequest::ReportSlowRecovery(_))
        });
        assert_eq!(has_report, is_computing);
    }
}

#[test]
fn waits_make_a_checkpoint_due_because_another_thread_may_compute() {
    let mut script = Script::open();
    for (seconds, expected) in [(20, false), (9, true)] {
        start_take(&mut script);
        script.advance_time(Duration::from_secs(seconds));
        complete_take(&mut script, 1);
        assert_eq!(script.is_checkpoint_due(), expected);
    }
    start_checkpoint(&mut script, "state");
    commit_checkpoint(&mut script);
    assert!(!script.is_checkpoint_due());
}

#[test]
fn compute_time_makes_a_checkpoint_due() {
    let mut script = Script::open();
    run_take(&mut script, 1);
    script.advance_time(Duration::from_secs(20));
    assert!(!script.is_checkpoint_due());
    script.advance_time(Duration::from_secs(9));
    assert!(script.is_checkpoint_due());
    start_checkpoint(&mut script, "state");
    assert!(!script.is_checkpoint_due());
    commit_checkpoint(&mut script);
    assert!(!script.is_checkpoint_due());
}

#[test]
fn slow_upload_makes_the_next_checkpoint_due_earlier() {
    let mut script = Script::open();
    start_checkpoint(&mut script, "state");
    script.advance_time(Duration::from_secs(10));
    commit_checkpoint(&mut script);
    assert!(!script.is_checkpoint_due());
    script.advance_time(Duration::from_secs(9));
    assert!(script.is_checkpoint_due());
}

#[test]
fn checkpoint_is_due_at_half_of_the_reservation_even_during_a_flush() {
    let mut script = Script::open();
    script.reservation = Reservation::new(1 << 20, u64::MAX, false);
    run_take(&mut script, 300_000);
    assert!(!script.is_checkpoint_due());
    run_take(&mut script, 300_000);
    assert!(script.is_checkpoint_due());
    start_checkpoint(&mut script, "state");
    script.take_request();
    assert!(!script.is_checkpoint_due());
    run_take(&mut script, 600_000);
    assert!(script.is_checkpoint_due());
}

#[test]
fn checkpoint_is_due_at_half_of_the_reserved_matches() {
    let mut script = Script::open();
    script.reservation = Reservation::new(u64::MAX, 64, false);
    let take_count = (1..).find(|_| {
        run_take(&mut script, 1);
        script.is_checkpoint_due()
    });
    assert!((22..=32).contains(&take_count.unwrap()), "{take_count:?}");
}

#[test]
fn reservation_makes_a_checkpoint_due_that_writes_more_than_it_frees_only_on_a_full_cluster() {
    for is_full in [false, true] {
        let mut script = Script::open();
        start_checkpoint(&mut script, create_bytes(1_000_000));
        script.take_request();
        script.reservation = Reservation::new(0, 0, is_full);
        run_take(&mut script, 100_000);
        assert_eq!(script.is_checkpoint_due(), is_full);
    }
}

#[test]
fn each_suspension_since_the_open_makes_one_checkpoint_due() {
    let opened = Opened { job: Some(JobId(1)), job_revision: 2, ..create_opened(1) };
    let mut script = Script::open_with(create_options(), opened);
    for (suspension_revision, is_expected_due) in [
        (Some(1), false),
        (Some(3), true),
        (Some(3), false),
        (None, false),
        (Some(3), false),
        (Some(5), true),
    ] {
        script.advance_time(Duration::from_millis(2500));
        let renewal = script.lease_renewals.pop().unwrap();
        script.deliver(
            renewal,
            Ok(Response::LeaseRenewed { suspension_revision, handover_step: None }),
        );
        assert_eq!(script.is_checkpoint_due(), is_expected_due, "{suspension_revision:?}");
        if is_expected_due {
            start_checkpoint(&mut script, "state");
            commit_checkpoint(&mut script);
        }
    }
}

#[test]
fn retention_limit_is_fatal_without_a_checkpoint_in_progress() {
    let mut script = open_with_retention_limit(10_000);
    run_take(&mut script, 6000);
    assert!(script.is_checkpoint_due());
    run_take(&mut script, 6000);
    start_take(&mut script);
    assert!(matches!(script.take_failure(), Error::RetentionLimit { limit_bytes: 10_000, .. }));
    script.assert_no_request();
}

#[test]
fn program_that_follows_the_schedule_waits_at_the_retention_limit() {
    let mut script = open_with_retention_limit(10_000);
    start_checkpoint(&mut script, "slow");
    for _ in 0..2 {
        run_take(&mut script, 6000);
        assert!(script.is_checkpoint_due());
        start_checkpoint(&mut script, "newer");
    }
    start_take(&mut script);
    commit_checkpoint(&mut script);
    commit_checkpoint(&mut script);
    complete_take(&mut script, 1);
}

#[test]
fn long_step_in_a_thread_during_a_take_is_reported_as_a_slow_recovery() {
    for (processor_share, expected) in [(0.9, true), (0.1, false)] {
        let opened = Opened { job: Some(JobId(1)), ..create_opened(1) };
        let mut script = Script::open_with(create_options(), opened);
        start_take(&mut script);
        for second in 1..=70 {
            script.advance_time(Duration::from_secs(1));
            let total_time = Duration::from_secs(second).mul_f64(processor_share);
            script.session.sample_processor_time(|| total_time);
        }
        let has_report = script.take_requests().iter().any(|sent| {
            matches!(&sent.request, Request::Control(request) if matches!(**request, ControlRequest::ReportSlowRecovery(_)))
        });
        assert_eq!(has_report, expected, "processor_share is {processor_share}");
    }
}
