//! The period of peer checkpoints, and what a session does when its agent or its holders fail.

use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::call::Gathered;
use tuplelog_protocol::control::{ControlRequest, Opened};
use tuplelog_protocol::ids::{CheckpointId, JobId};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader};
use tuplelog_protocol::tuple;
use tuplelog_session::{
    AgentEvent, AgentRequest, Call, Durability, Event, PeerCheckpointConfig, SessionOptions,
};

use crate::payloads::accept_chunks;
use crate::script::{Script, create_opened, create_options};

const STEP_TIME: Duration = Duration::from_millis(10);

fn create_peer_options(unix_time: Duration) -> SessionOptions {
    SessionOptions {
        has_agent: true,
        peer_checkpoints: Some(PeerCheckpointConfig::new(unix_time)),
        ..create_options()
    }
}

fn open_with_agent() -> Script {
    Script::open_with(
        create_peer_options(Duration::ZERO),
        Opened { job: Some(JobId(1)), ..create_opened(1) },
    )
}

fn start_checkpoint(script: &mut Script) -> CheckpointId {
    let data = Bytes::from("state");
    script.session.start_checkpoint(script.now, data, Durability::Eventual).unwrap().unwrap()
}

fn accept_save(script: &mut Script) -> CheckpointId {
    let Some(AgentRequest::Save { label, data, .. }) = script.session.poll_agent_request() else {
        panic!()
    };
    let copy = CheckpointCopy { header: CopyHeader::compute(label, &data), data };
    script.session.handle_agent_event(script.now, AgentEvent::Saved(copy));
    label.id
}

fn report_held(script: &mut Script, id: CheckpointId, cpu_time: Duration) {
    for event in [AgentEvent::Held { id, cpu_time }, AgentEvent::Released(id)] {
        script.session.handle_agent_event(script.now, event);
    }
}

fn commit_flush(script: &mut Script) -> ControlRequest {
    accept_chunks(script);
    let commit = script.take_request();
    script.reply(&commit, Response::Done);
    commit.get_control_request().clone()
}

/// What each checkpoint costs, in milliseconds.
#[derive(Clone, Copy)]
struct Costs {
    pause: u64,
    transfer: u64,
    cpu: u64,
    /// The time of a call during the transfer. After it, the same call takes `usual_call`.
    transfer_call: u64,
    usual_call: u64,
}

const NO_COSTS: Costs = Costs { pause: 0, transfer: 0, cpu: 0, transfer_call: 0, usual_call: 0 };

fn run_put(script: &mut Script, milliseconds: u64) {
    script.start_call(Call::Put(vec![tuple!["item"]]));
    let put = script.take_matching(|request| matches!(request, Request::Call(_)));
    script.advance_time(Duration::from_millis(milliseconds));
    script.reply(&put[0], Response::Done);
    script.take_output();
}

/// Returns the Unix times in seconds at which the first four checkpoints are due.
fn list_due_times(opened_at_ms: u64, costs: Costs) -> [f64; 4] {
    let unix_time = Duration::from_millis(opened_at_ms);
    let mut script = Script::open_with(create_peer_options(unix_time), create_opened(1));
    let opened_at = script.now;
    [(); 4].map(|()| {
        while !script.session.is_checkpoint_due(script.now) {
            script.advance_time(STEP_TIME);
        }
        let due_time = unix_time + (script.now - opened_at);
        script.advance_time(Duration::from_millis(costs.pause));
        start_checkpoint(&mut script);
        let id = accept_save(&mut script);
        run_put(&mut script, costs.transfer_call);
        script.advance_time(Duration::from_millis(costs.transfer));
        report_held(&mut script, id, Duration::from_millis(costs.cpu));
        run_put(&mut script, costs.usual_call);
        due_time.as_secs_f64()
    })
}

#[test]
fn processes_that_open_at_different_times_pause_together() {
    assert_eq!(list_due_times(100, Costs { pause: 10, ..NO_COSTS }), [2.0, 4.0, 6.0, 8.0]);
    assert_eq!(list_due_times(1300, NO_COSTS), [2.0, 4.0, 6.0, 8.0]);
}

#[test]
fn period_follows_the_whole_cost_and_the_transfer_within_the_deadline() {
    for (costs, expected) in [
        (Costs { pause: 160, ..NO_COSTS }, [2.0, 8.0, 16.0, 24.0]),
        (Costs { pause: 20, cpu: 140, ..NO_COSTS }, [2.0, 8.0, 16.0, 24.0]),
        (Costs { transfer_call: 200, usual_call: 40, ..NO_COSTS }, [2.0, 4.0, 8.0, 16.0]),
        (Costs { transfer_call: 200, usual_call: 200, ..NO_COSTS }, [2.0, 4.0, 6.0, 8.0]),
        (Costs { transfer: 1500, ..NO_COSTS }, [2.0, 4.0, 8.0, 12.0]),
        (Costs { pause: 1000, ..NO_COSTS }, [2.0, 16.0, 32.0, 48.0]),
    ] {
        assert_eq!(list_due_times(0, costs), expected);
    }
}

#[test]
fn one_slow_transfer_shortens_the_period_and_the_longer_period_has_the_earlier_deadline() {
    let mut script = open_with_agent();
    let deadlines_ms = [100, 100, 9000, 100].map(|transfer_ms| {
        while !script.session.is_checkpoint_due(script.now) {
            script.advance_time(STEP_TIME);
        }
        script.advance_time(Duration::from_millis(400));
        start_checkpoint(&mut script);
        let Some(AgentRequest::Save { label, data, deadline }) =
            script.session.poll_agent_request()
        else {
            panic!("the checkpoint was not offered")
        };
        let copy = CheckpointCopy { header: CopyHeader::compute(label, &data), data };
        script.session.handle_agent_event(script.now, AgentEvent::Saved(copy));
        script.advance_time(Duration::from_millis(transfer_ms));
        report_held(&mut script, label.id, Duration::ZERO);
        deadline.as_millis()
    });
    // The replay limit is 23.5 s, and the periods are 16 s and then 8 s.
    assert_eq!(deadlines_ms, [937, 937, 937, 1937]);
}

#[test]
fn checkpoint_that_no_holder_takes_is_flushed() {
    let mut script = open_with_agent();
    start_checkpoint(&mut script);
    accept_save(&mut script);
    script.advance_time(Duration::from_secs(9));
    script.assert_no_request();
    script.advance_time(Duration::from_secs(1));
    assert!(matches!(commit_flush(&mut script), ControlRequest::CommitDeferredCheckpoint { .. }));
}

#[test]
fn hung_agent_is_offered_one_checkpoint_and_its_successor_the_newest() {
    let mut script = open_with_agent();
    let [_, _, newest] = [(); 3].map(|()| start_checkpoint(&mut script));
    assert_eq!(std::iter::from_fn(|| script.session.poll_agent_request()).count(), 1);

    script.session.handle_agent_event(script.now, AgentEvent::Disconnected);
    script.advance_time(Duration::from_secs(1));

    assert_eq!(accept_save(&mut script), newest);
}

#[test]
fn recovery_continues_without_an_agent_that_hangs() {
    let mut script = Script::start(create_peer_options(Duration::ZERO), create_opened(2));
    assert!(matches!(script.session.poll_agent_request(), Some(AgentRequest::Restore(_))));
    script.advance_time(Duration::from_secs(20));
    script.answer_fences(|_| Gathered::default());
    assert_eq!(script.take_events(), [Event::Opened { restored_checkpoint: None }]);
}

#[test]
fn suspension_flushes_the_held_checkpoint_but_awaits_a_newer_one() {
    let mut script = open_with_agent();
    start_checkpoint(&mut script);
    script.assert_no_request();

    let renewal = script.lease_renewals.pop().unwrap();
    script.deliver(renewal, Ok(Response::LeaseRenewed { suspension_revision: Some(1) }));

    assert!(matches!(commit_flush(&mut script), ControlRequest::CommitDeferredCheckpoint { .. }));
    assert!(script.session.is_checkpoint_due(script.now));
    start_checkpoint(&mut script);
    assert!(matches!(commit_flush(&mut script), ControlRequest::CommitCheckpoint { .. }));
}

/// Saves a checkpoint, and returns its id and a reference to its buffer.
fn lend_checkpoint(script: &mut Script) -> (CheckpointId, Bytes) {
    let buffer = Bytes::from(vec![7; 100]);
    script.session.start_checkpoint(script.now, buffer.clone(), Durability::Eventual).unwrap();
    (accept_save(script), buffer)
}

/// Returns whether the next checkpoint would be written into `buffer`.
fn try_overwrite(script: &mut Script, buffer: &Bytes) -> bool {
    script.session.release_checkpoint(script.now);
    buffer.is_unique()
}

#[test]
fn r27_buffer_is_overwritten_only_once_a_holder_has_it_and_no_transfer_reads_it() {
    let mut script = open_with_agent();
    let [(first_id, first), (second_id, second)] = [(); 2].map(|()| lend_checkpoint(&mut script));
    assert!(!try_overwrite(&mut script, &first));
    report_held(&mut script, first_id, Duration::ZERO);
    assert!(try_overwrite(&mut script, &first));

    script.session.handle_agent_event(script.now, AgentEvent::Disconnected);
    assert!(!try_overwrite(&mut script, &second), "no other machine has it");
    script.advance_time(Duration::from_secs(1));
    report_held_after_save(&mut script, second_id);
    script.session.handle_agent_event(script.now, AgentEvent::CopyLost(second_id));
    assert!(!try_overwrite(&mut script, &second), "it is being sent again");
    report_held_after_save(&mut script, second_id);
    assert!(!script.session.is_checkpoint_due(script.now));

    assert!(try_overwrite(&mut script, &second));

    assert!(script.session.is_checkpoint_due(script.now), "nothing is left to flush");
}

fn report_held_after_save(script: &mut Script, id: CheckpointId) {
    assert_eq!(accept_save(script), id);
    report_held(script, id, Duration::ZERO);
}

#[test]
fn r27_buffer_is_not_overwritten_during_its_flush() {
    let mut script = open_with_agent();
    let (id, buffer) = lend_checkpoint(&mut script);
    report_held(&mut script, id, Duration::ZERO);
    script.assert_no_request();
    let renewal = script.lease_renewals.pop().unwrap();
    script.deliver(renewal, Ok(Response::LeaseRenewed { suspension_revision: Some(1) }));

    assert!(!try_overwrite(&mut script, &buffer));
    commit_flush(&mut script);
    assert!(try_overwrite(&mut script, &buffer));
}

#[test]
fn r29_machine_that_is_short_of_memory_keeps_a_checkpoint_only_until_its_flush() {
    let mut script = open_with_agent();
    let (_, buffer) = lend_checkpoint(&mut script);

    script.session.handle_agent_event(script.now, AgentEvent::StopSharing);

    commit_flush(&mut script);
    assert!(buffer.is_unique());
    script.advance_time(Duration::from_secs(3));
    assert!(!script.session.is_checkpoint_due(script.now), "workers no longer pause together");
    start_checkpoint(&mut script);
    assert_eq!(script.session.poll_agent_request(), None);
    commit_flush(&mut script);
    script.session.handle_agent_event(script.now, AgentEvent::ResumeSharing);
    assert_eq!(start_checkpoint(&mut script), accept_save(&mut script));
}
