//! A `finish` commits the last checkpoint of the program, in whichever state that is (R31).

use tuplelog_protocol::call::{CheckpointMark, Gathered};
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::{ControlResponse, Opened};
use tuplelog_protocol::ids::{CheckpointId, Digest, Incarnation, Sequence};
use tuplelog_protocol::peer::{CheckpointCopy, TransferCost};
use tuplelog_protocol::tuple;
use tuplelog_session::{AgentEvent, AgentRequest, Call, Durability, Error};

use crate::finishes::{assert_finishes, commit_flush, save_checkpoint, take_save};
use crate::peer_checkpoints::{open_with_agent, report_held};
use crate::replay::{Recording, take};
use crate::script::{Script, Sent, create_opened, inline};
use crate::standbys::{open_standby, start_promotion};

const LAST_STATE: &str = "last state";

#[track_caller]
fn assert_finishes_with_last_state(script: &mut Script) {
    assert_eq!(commit_flush(script), LAST_STATE.len() as u64);
    assert_finishes(script);
}

#[test]
fn finish_flushes_a_checkpoint_that_precedes_every_replayed_call() {
    for durability in [Durability::Eventual, Durability::Immediate] {
        let mut recording = Recording::new();
        recording.run_call(take(), vec![inline(&tuple!["cell", 1])]);
        let mut script = recording.recover();
        save_checkpoint(&mut script, LAST_STATE, durability);
        script.start_call(take());
        script.take_output();
        script.start_call(Call::Finish);
        assert_finishes_with_last_state(&mut script);
    }
}

/// If `has_original_committed`, the original has made a checkpoint with the same calls durable.
fn complete_promotion(script: &mut Script, promotion: &Sent, has_original_committed: bool) {
    let id = CheckpointId { incarnation: Incarnation(1), counter: 1 };
    let checkpoint = has_original_committed.then(|| CheckpointManifest {
        mark: CheckpointMark { id, sequence: Sequence(0) },
        call_hash: Default::default(),
        length: 5,
        digest: Digest::compute(b"older"),
        is_streamed: false,
    });
    let opened = Opened { checkpoint, ..create_opened(2) };
    script.reply(promotion, ControlResponse::Opened(opened).into());
    script.answer_fences(|_| Gathered::default());
}

#[test]
fn finish_flushes_a_checkpoint_of_a_standby() {
    for has_original_committed in [false, true] {
        let mut script = open_standby();
        save_checkpoint(&mut script, LAST_STATE, Durability::Eventual);
        script.session.release_checkpoint(script.now);
        script.start_call(Call::Finish);
        let promotion = script.take_request();
        complete_promotion(&mut script, &promotion, has_original_committed);
        assert_finishes_with_last_state(&mut script);
    }
}

#[test]
fn finish_flushes_a_checkpoint_that_was_saved_during_a_promotion() {
    for has_original_committed in [false, true] {
        let (mut script, promotion) = start_promotion();
        save_checkpoint(&mut script, LAST_STATE, Durability::Eventual);
        complete_promotion(&mut script, &promotion, has_original_committed);
        script.start_call(Call::Finish);
        assert_finishes_with_last_state(&mut script);
    }
}

/// Returns a session whose `finish` has asked the agent for the overwritten checkpoint, and the copy of that.
fn finish_after_overwrite() -> (Script, CheckpointCopy) {
    let mut script = open_with_agent();
    save_checkpoint(&mut script, LAST_STATE, Durability::Eventual);
    let (copy, _) = take_save(&mut script);
    script.session.handle_agent_event(script.now, AgentEvent::Saved(copy.clone()));
    report_held(&mut script, copy.header.label.id, TransferCost::default());
    script.session.release_checkpoint(script.now);
    script.start_call(Call::Finish);
    script.assert_no_request();
    assert!(matches!(script.session.poll_agent_request(), Some(AgentRequest::Restore(_))));
    (script, copy)
}

#[test]
fn finish_fetches_and_flushes_an_overwritten_checkpoint() {
    let (mut script, copy) = finish_after_overwrite();
    script.session.handle_agent_event(script.now, AgentEvent::Restored(Some(copy)));
    assert_finishes_with_last_state(&mut script);
}

#[test]
fn finish_fails_if_no_agent_returns_the_overwritten_checkpoint() {
    for event in [AgentEvent::Restored(None), AgentEvent::Disconnected] {
        let (mut script, _) = finish_after_overwrite();
        script.session.handle_agent_event(script.now, event);
        assert!(matches!(script.take_failure(), Error::Refused(_)));
        script.assert_no_request();
    }
}

#[test]
fn finish_fails_if_the_holder_returns_a_damaged_copy_of_the_overwritten_checkpoint() {
    let (mut script, copy) = finish_after_overwrite();
    for _ in 0..2 {
        assert!(script.session.failure().is_none());
        let damaged = CheckpointCopy { data: "other".into(), ..copy.clone() };
        script.session.handle_agent_event(script.now, AgentEvent::Restored(Some(damaged)));
    }
    assert!(matches!(script.take_failure(), Error::Refused(_)));
}
