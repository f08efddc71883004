//! The replay barrier, and what only stream 0 or a restored stream may do (R26).

use tuplelog_protocol::control::{ControlRequest, Opened, RecoveryProgress};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::tuple;
use tuplelog_session::{Call, CallOutput, Durability, Error};

use crate::replay::{Recording, put, take};
use crate::script::{Script, Sent, create_opened, create_options, inline, is_report};
use crate::worker::{create_stream_opened, create_worker_options};

pub fn is_barrier_wait(request: &Request) -> bool {
    matches!(request, Request::Control(request) if matches!(**request, ControlRequest::AwaitReplayBarrier(..)))
}

fn has_reported_verification(script: &mut Script) -> bool {
    script.take_matching(is_report).iter().any(|sent| {
        matches!(
            sent.get_control_request(),
            ControlRequest::ReportRecovery { progress: RecoveryProgress::Verified, .. }
        )
    })
}

fn take_calls(script: &mut Script) -> Vec<Sent> {
    script.take_matching(|request| matches!(request, Request::Call(_)))
}

/// Returns the script and its wait for the barrier.
fn recover_behind_barrier(recording: &Recording) -> (Script, Sent) {
    let mut script =
        Script::start(create_options(), Opened { is_barrier_closed: true, ..create_opened(2) });
    script.answer_fences(|shard| recording.get_page(shard));
    script.take_events();
    let barrier = script.take_matching(is_barrier_wait).remove(0);
    (script, barrier)
}

#[test]
fn one_of_several_streams_does_nothing_before_complete_restore_and_sends_no_call_before_the_barrier()
 {
    let opened = Opened { is_barrier_closed: true, ..create_stream_opened(0, 1) };
    let mut script = Script::open_with(create_worker_options(0), opened);
    let (session, now) = (&mut script.session, script.now);
    for result in [
        session.start_call(now, put(1)),
        session.start_call(now, Call::Finish),
        session.is_checkpoint_due(now).map(drop),
        session.start_checkpoint(now, "state".into(), Durability::Final).map(drop),
    ] {
        assert!(
            matches!(&result, Err(error @ Error::InvalidArgument(_)) if error.to_string().contains("complete_restore"))
        );
    }
    assert!(!has_reported_verification(&mut script));

    script.session.complete_restore(now).unwrap();
    assert!(has_reported_verification(&mut script));
    script.start_call(put(1));
    assert!(take_calls(&mut script).is_empty());

    let barrier = script.take_matching(is_barrier_wait).remove(0);
    script.reply(&barrier, Response::Done);
    assert_eq!(take_calls(&mut script).len(), 1);
}

#[test]
fn single_stream_completes_its_restore_with_any_operation() {
    let operations: [fn(&mut Script); 4] = [
        |script| script.start_call(put(1)),
        |script| script.start_call(Call::Finish),
        |script| _ = script.is_checkpoint_due(),
        |script| {
            _ = script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual)
        },
    ];
    for operation in operations {
        let (mut script, barrier) = recover_behind_barrier(&Recording::new());
        assert!(!has_reported_verification(&mut script));
        operation(&mut script);
        assert!(has_reported_verification(&mut script));
        script.assert_no_request();
        script.reply(&barrier, Response::Done);
    }
}

#[test]
fn complete_frontier_call_is_answered_from_the_log_behind_the_barrier() {
    let mut recording = Recording::new();
    recording.run_call(take(), vec![inline(&tuple!["cell", 1])]);
    recording.run_call(put(2), Vec::new());
    let (mut script, _) = recover_behind_barrier(&recording);
    script.start_call(take());
    script.take_output();
    assert!(!has_reported_verification(&mut script));

    script.start_call(put(2));

    assert_eq!(script.take_output(), CallOutput::Done);
    assert!(has_reported_verification(&mut script));
    script.assert_no_request();
}

#[test]
fn incomplete_frontier_call_is_verified_and_then_waits_for_the_barrier() {
    let mut recording = Recording::new();
    recording.start_unanswered_call(take());
    let (mut script, barrier) = recover_behind_barrier(&recording);
    script.start_call(take());
    assert!(has_reported_verification(&mut script));
    script.assert_no_request();
    script.reply(&barrier, Response::Done);
    assert_eq!(take_calls(&mut script).len(), 1);
}

#[test]
fn divergent_stream_is_not_verified() {
    let mut recording = Recording::new();
    recording.run_call(put(1), Vec::new());
    let (mut script, _) = recover_behind_barrier(&recording);
    script.session.complete_restore(script.now).unwrap();
    assert!(!has_reported_verification(&mut script));
    script.start_call(put(2));
    assert!(matches!(script.take_failure(), Error::Divergence { .. }));
    assert!(!has_reported_verification(&mut script));
}

#[test]
fn only_stream_0_asks_for_checkpoints_and_suspensions() {
    let mut script = Script::open_with(create_worker_options(1), create_stream_opened(1, 1));
    let (session, now) = (&mut script.session, script.now);
    session.complete_restore(now).unwrap();
    for result in [
        session.is_checkpoint_due(now).map(drop),
        session.start_call(now, Call::IsSuspendRequested),
    ] {
        assert!(
            matches!(&result, Err(error @ Error::InvalidArgument(_)) if error.to_string().contains("only stream 0"))
        );
    }
    assert_eq!(session.failure(), None);
}

#[test]
fn stream_count_of_a_spawn_is_part_of_its_hash_only_above_1() {
    let hashes = [0, 1, 2].map(|stream_count| {
        let mut script = Script::open();
        script.start_call(Call::Spawn {
            name: "child".into(),
            command: vec!["true".into()],
            stream_count,
            shape: Default::default(),
        });
        let sent = script.take_request();
        let ControlRequest::Spawn { header, .. } = sent.get_control_request() else {
            panic!("{sent:?}")
        };
        header.call_hash
    });
    assert!(hashes[0] == hashes[1] && hashes[1] != hashes[2]);
}

#[test]
fn one_of_several_streams_finishes_behind_the_barrier() {
    let opened = Opened { is_barrier_closed: true, ..create_stream_opened(1, 1) };
    let mut script = Script::open_with(create_worker_options(1), opened);
    script.session.complete_restore(script.now).unwrap();
    script.start_call(Call::Finish);
    let requests = script.take_requests();
    assert!(
        requests
            .iter()
            .any(|sent| matches!(sent.get_control_request(), ControlRequest::Finish { .. }))
    );
}
