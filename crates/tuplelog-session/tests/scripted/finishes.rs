//! What a `finish` and a checkpoint wait for: the last flush (R31) and the sync of the output (R32).

use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::message::{BusyCause, Refusal, Response};
use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader, OutputState};
use tuplelog_session::{
    AgentEvent, AgentRequest, Call, CallOutput, Durability, Error, Event, SessionOptions,
};

use crate::payloads::accept_chunks;
use crate::script::{SHORTFALL, Script, create_opened, create_options};
use crate::worker::create_worker_options;

pub fn save_checkpoint(script: &mut Script, data: impl Into<Bytes>, durability: Durability) {
    script.session.start_checkpoint(script.now, data.into(), durability).unwrap();
}

/// Returns the length of the checkpoint.
pub fn commit_flush(script: &mut Script) -> u64 {
    accept_chunks(script);
    let commit = script.take_request();
    script.reply(&commit, Response::Done);
    match commit.get_control_request() {
        ControlRequest::CommitCheckpoint { manifests, .. } => manifests[0].length,
        _ => panic!("{commit:?}"),
    }
}

#[track_caller]
pub fn assert_finishes(script: &mut Script) {
    let finish = script.take_request();
    assert!(matches!(finish.get_control_request(), ControlRequest::Finish { .. }), "{finish:?}");
    script.reply(&finish, Response::Done);
    assert_eq!(script.take_output(), CallOutput::Done);
}

fn open_with_sync(options: SessionOptions) -> Script {
    Script::open_with(SessionOptions { syncs_output: true, ..options }, create_opened(1))
}

#[track_caller]
fn answer_sync(script: &mut Script) {
    assert!(script.take_events().contains(&Event::SyncOutput));
    script.session.handle_output_sync(script.now, Ok(()));
}

#[test]
fn worker_and_external_process_flush_their_peer_checkpoint_before_their_finish() {
    for is_worker in [true, false] {
        let mut options = create_worker_options(0);
        options.assignment.take_if(|_| !is_worker);
        let mut script = Script::open_with(options, create_opened(1));
        save_checkpoint(&mut script, "state", Durability::Eventual);
        script.assert_no_request();
        script.start_call(Call::Finish);
        assert_eq!(commit_flush(&mut script), 5);
        assert_finishes(&mut script);
    }
}

#[test]
fn finish_waits_for_the_capacity_of_its_flush() {
    for cause in [BusyCause::NoCheckpointCapacity(SHORTFALL), BusyCause::Full(SHORTFALL)] {
        let mut script = Script::open_with(create_worker_options(0), create_opened(1));
        save_checkpoint(&mut script, vec![0; 1 << 20], Durability::Eventual);
        script.start_call(Call::Finish);
        let admission = script.take_request();
        assert!(
            matches!(admission.get_control_request(), ControlRequest::AdmitFlush(request) if !request.is_optional)
        );

        script.deliver(admission.id, Err(Refusal::Busy(cause)));

        script.assert_no_request();
        script.advance_time(Duration::from_secs(1));
        script.reply(&admission, Response::Done);
        assert_eq!(commit_flush(&mut script), 1 << 20);
        assert_finishes(&mut script);
    }
}

#[track_caller]
pub fn take_save(script: &mut Script) -> (CheckpointCopy, OutputState) {
    let Some(AgentRequest::Save { label, data, output, .. }) = script.session.poll_agent_request()
    else {
        panic!("expected a save")
    };
    (CheckpointCopy { header: CopyHeader::compute(label, &data), data }, output)
}

#[test]
fn agent_syncs_for_a_checkpoint_and_calls_continue() {
    let mut script = open_with_sync(create_worker_options(0));
    save_checkpoint(&mut script, "state", Durability::Eventual);
    let (copy, output) = take_save(&mut script);
    assert_eq!(output, OutputState::Unsynced);
    script.start_call(crate::replay::put(1));
    let put = script.take_request();
    script.reply(&put, Response::Done);

    script.session.handle_agent_event(script.now, AgentEvent::Saved(copy));

    script.advance_time(Duration::from_secs(10));
    assert_eq!(commit_flush(&mut script), 5);
    assert!(!script.take_events().contains(&Event::SyncOutput));
}

#[test]
fn process_syncs_before_its_flush_if_its_agent_fails_or_hangs() {
    let failures = [AgentEvent::Refused, AgentEvent::Disconnected, AgentEvent::StopSharing];
    for event in failures.map(Some).into_iter().chain([None]) {
        let mut script = open_with_sync(create_worker_options(0));
        save_checkpoint(&mut script, "state", Durability::Eventual);
        take_save(&mut script);
        event.into_iter().for_each(|event| script.session.handle_agent_event(script.now, event));
        script.advance_time(Duration::from_secs(10));
        script.assert_no_request();
        assert_eq!(script.session.poll_agent_request(), None);

        answer_sync(&mut script);

        assert_eq!(commit_flush(&mut script), 5);
    }
}

#[test]
fn worker_with_declared_directories_asks_its_agent_for_no_sync() {
    let output_directories = vec!["/scratch".into()];
    let mut script =
        open_with_sync(SessionOptions { output_directories, ..create_worker_options(0) });
    save_checkpoint(&mut script, "a", Durability::Eventual);
    assert_eq!(script.session.poll_agent_request(), None);

    answer_sync(&mut script);

    assert_eq!(take_save(&mut script).1, OutputState::Synced);
}

#[test]
fn sync_of_the_agent_does_not_cover_a_later_checkpoint() {
    let mut script = open_with_sync(create_worker_options(0));
    save_checkpoint(&mut script, "a", Durability::Eventual);
    let (copy, _) = take_save(&mut script);
    save_checkpoint(&mut script, "ab", Durability::Eventual);
    script.session.handle_agent_event(script.now, AgentEvent::Saved(copy));
    assert_eq!(script.session.poll_agent_request(), None);

    answer_sync(&mut script);

    let (copy, output) = take_save(&mut script);
    assert_eq!((copy.header.length, output), (2, OutputState::Synced));
}

#[test]
fn checkpoints_that_are_faster_than_syncs_are_each_covered_by_a_later_sync() {
    let mut script = open_with_sync(create_options());
    for length in 1..=3 {
        save_checkpoint(&mut script, vec![0; length], Durability::Eventual);
    }
    script.assert_no_request();
    answer_sync(&mut script);
    assert_eq!(commit_flush(&mut script), 1);
    script.assert_no_request();
    answer_sync(&mut script);
    assert_eq!(commit_flush(&mut script), 3);
    assert!(!script.take_events().contains(&Event::SyncOutput));
}

#[test]
fn finish_and_suspend_wait_for_a_sync_that_starts_after_them() {
    for is_finish in [true, false] {
        let mut script = open_with_sync(create_worker_options(0));
        save_checkpoint(&mut script, "a", Durability::Eventual);
        script.session.handle_agent_event(script.now, AgentEvent::Refused);
        match is_finish {
            true => script.start_call(Call::Finish),
            false => save_checkpoint(&mut script, "ab", Durability::Final),
        }
        answer_sync(&mut script);
        if is_finish {
            assert_eq!(commit_flush(&mut script), 1);
        }
        script.assert_no_request();

        answer_sync(&mut script);

        if is_finish {
            assert_finishes(&mut script);
        } else {
            assert_eq!(commit_flush(&mut script), 2);
            assert!(matches!(script.take_failure(), Error::Suspended { .. }));
        }
    }
}

#[test]
fn failed_sync_is_fatal() {
    let mut script = open_with_sync(create_options());
    script.start_call(Call::Finish);
    script.session.handle_output_sync(script.now, Err("disk error".into()));
    assert_eq!(script.take_failure(), Error::OutputSync("disk error".into()));
    script.assert_no_request();
}

#[test]
fn long_wait_for_a_sync_is_reported() {
    for is_finish in [true, false] {
        let mut script = open_with_sync(create_options());
        match is_finish {
            true => script.start_call(Call::Finish),
            false => save_checkpoint(&mut script, "state", Durability::Immediate),
        }
        (0..12).for_each(|_| script.advance_time(Duration::from_millis(500)));
        assert!(script.session.poll_warning().unwrap().contains("has waited 5s for a sync"));
    }
}
