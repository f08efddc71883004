//! The period of peer checkpoints, and what a session does when its agent or its holders fail.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::call::{Gathered, LastCall};
use tuplelog_protocol::control::{ControlRequest, Opened};
use tuplelog_protocol::ids::{CheckpointId, JobId};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::parts::CommitKind;
use tuplelog_protocol::peer::{CheckpointCopy, CheckpointLabel, CopyHeader, TransferCost};
use tuplelog_protocol::recovery_time::{PeriodLimit, RecoveryForecast};
use tuplelog_protocol::tuple;
use tuplelog_session::{
    AgentEvent, AgentRequest, Call, Durability, Event, PeerCheckpointConfig, SessionOptions,
};

use crate::checkpoints::{complete_take, start_take};
use crate::payloads::accept_chunks;
use crate::script::{Script, create_opened, create_options};

const STEP_TIME: Duration = Duration::from_millis(10);

pub fn create_peer_options(unix_time: Duration) -> SessionOptions {
    SessionOptions {
        has_agent: true,
        peer_checkpoints: Some(PeerCheckpointConfig::new(unix_time)),
        ..create_options()
    }
}

pub fn open_with_agent() -> Script {
    Script::open_with(
        create_peer_options(Duration::ZERO),
        Opened { job: Some(JobId(1)), ..create_opened(1) },
    )
}

fn start_checkpoint(script: &mut Script) -> CheckpointId {
    let data = Bytes::from("state");
    script.session.start_checkpoint(script.now, data, Durability::Eventual).unwrap().unwrap()
}

pub fn accept_save(script: &mut Script) -> CheckpointId {
    accept_label(script).id
}

fn accept_label(script: &mut Script) -> CheckpointLabel {
    let Some(AgentRequest::Save { label, data, .. }) = script.session.poll_agent_request() else {
        panic!()
    };
    let copy = CheckpointCopy { header: CopyHeader::compute(label, &data), data };
    script.session.handle_agent_event(script.now, AgentEvent::Saved(copy));
    label
}

pub fn report_held(script: &mut Script, id: CheckpointId, cost: TransferCost) {
    script.session.handle_agent_event(script.now, AgentEvent::Held { id, cost });
}

pub fn commit_flush(script: &mut Script) -> ControlRequest {
    accept_chunks(script);
    let commit = script.take_request();
    script.reply(&commit, Response::Done);
    commit.get_control_request().clone()
}

/// Returns their number.
fn discard_slow_recovery_reports(script: &mut Script) -> usize {
    script
        .take_matching(|request| {
            let Request::Control(request) = request else { return false };
            matches!(**request, ControlRequest::ReportSlowRecovery(_))
        })
        .len()
}

/// What each checkpoint costs, in milliseconds.
#[derive(Clone, Copy)]
struct Costs {
    pause: u64,
    transfer: u64,
    cpu: u64,
    queue_delay: u64,
    /// The time of each of the ten calls in a period.
    call: u64,
}

const NO_COSTS: Costs = Costs { pause: 0, transfer: 0, cpu: 0, queue_delay: 0, call: 0 };

fn run_put(script: &mut Script, milliseconds: u64) {
    script.start_call(Call::Put(vec![tuple!["item"]]));
    let put = script.take_matching(|request| matches!(request, Request::Call(_)));
    script.advance_time(Duration::from_millis(milliseconds));
    script.reply(&put[0], Response::Done);
    script.take_output();
}

/// Returns the Unix times in seconds at which the first six checkpoints are due, and the last forecast.
fn list_due_times(
    opened: Opened,
    opened_at_ms: u64,
    costs: Costs,
) -> ([f64; 6], Option<RecoveryForecast>) {
    let unix_time = Duration::from_millis(opened_at_ms);
    let mut script = Script::open_with(create_peer_options(unix_time), opened);
    let opened_at = script.now;
    let [cpu_time, mean_duration, queue_delay] =
        [costs.cpu, costs.transfer, costs.queue_delay].map(Duration::from_millis);
    let mut forecast = None;
    let due_times = [(); 6].map(|()| {
        while !script.is_checkpoint_due() {
            script.advance_time(STEP_TIME);
        }
        let due_time = unix_time + (script.now - opened_at);
        script.advance_time(Duration::from_millis(costs.pause));
        start_checkpoint(&mut script);
        let label = accept_label(&mut script);
        let id = label.id;
        forecast = label.forecast;
        script.advance_time(mean_duration);
        report_held(
            &mut script,
            id,
            TransferCost { cpu_time, mean_duration, queue_delay, ..Default::default() },
        );
        (0..10).for_each(|_| run_put(&mut script, costs.call));
        due_time.as_secs_f64()
    });
    (due_times, forecast)
}

#[test]
fn processes_that_open_at_different_times_pause_together() {
    for opened_at_ms in [100, 700, 1300] {
        let (due_times, _) =
            list_due_times(create_opened(1), opened_at_ms, Costs { pause: 15, ..NO_COSTS });
        assert!(
            due_times[2..].iter().all(|time| time % 2.0 < STEP_TIME.as_secs_f64()),
            "{due_times:?}"
        );
    }
}

#[test]
fn period_follows_the_recovery_target_within_the_cost_the_link_and_the_deadline() {
    use PeriodLimit::{Cost, Link, Program};
    for (target_seconds, costs, expected_seconds, expected_limit) in [
        (4, NO_COSTS, 3.6, Program),
        (10, NO_COSTS, 9.0, Program),
        (100, NO_COSTS, 23.4, Program),
        (4, Costs { transfer: 500, ..NO_COSTS }, 2.6, Program),
        (4, Costs { pause: 15, cpu: 150, transfer: 300, ..NO_COSTS }, 2.0, Program),
        (4, Costs { call: 100, ..NO_COSTS }, 3.6, Program),
        (4, Costs { pause: 200, ..NO_COSTS }, 8.0, Cost),
        (4, Costs { cpu: 500, ..NO_COSTS }, 6.0, Cost),
        (4, Costs { queue_delay: 20, call: 40, ..NO_COSTS }, 8.0, Cost),
        (4, Costs { queue_delay: 50, call: 15, ..NO_COSTS }, 6.0, Cost),
        (4, Costs { transfer: 1500, ..NO_COSTS }, 6.0, Link),
        (4, Costs { pause: 1000, ..NO_COSTS }, 16.0, Cost),
    ] {
        let (mut opened, target) = (create_opened(1), Duration::from_secs(target_seconds));
        opened.space.settings.limits.schedule.recovery_target = target;
        let ([.., previous, last], forecast) = list_due_times(opened, 0, costs);
        assert!((last - previous - expected_seconds).abs() < 0.13, "{previous} and {last}");
        let RecoveryForecast { time, limit } = forecast.unwrap();
        assert_eq!((limit, time <= target), (expected_limit, limit == Program), "{time:?}");
    }
}

#[test]
fn hot_standby_shortens_the_period_of_checkpoints_that_are_nearly_free() {
    for (cpu, expected_seconds) in [(0, 1.0), (40, 2.0), (200, 3.6)] {
        let opened =
            Opened { standby_mode: tuplelog_protocol::job::StandbyMode::Hot, ..create_opened(1) };
        let ([.., previous, last], _) = list_due_times(opened, 0, Costs { cpu, ..NO_COSTS });
        assert!((last - previous - expected_seconds).abs() < 0.13, "{previous} and {last}");
    }
}

#[test]
fn allocation_in_the_first_checkpoint_does_not_lengthen_its_period() {
    let ([first, second, ..], _) =
        list_due_times(create_opened(1), 0, Costs { pause: 300, cpu: 1000, ..NO_COSTS });
    assert!(second - first <= 4.3, "{first} and {second}");
}

#[test]
fn period_is_skipped_while_the_replay_is_trivial_although_the_log_exceeds_the_checkpoint() {
    let mut script = open_with_agent();
    let (id, _) = lend_checkpoint(&mut script);
    report_held(&mut script, id, TransferCost::default());
    for _ in 0..10 {
        start_take(&mut script);
        script.advance_time(Duration::from_secs(1));
        complete_take(&mut script, 1);
        assert!(!script.is_checkpoint_due());
    }
    script.advance_time(Duration::from_millis(600));
    assert!(script.is_checkpoint_due());
}

#[test]
fn period_is_not_skipped_once_the_log_of_a_waiting_process_is_large() {
    let mut script = open_with_agent();
    let (id, _) = lend_checkpoint(&mut script);
    report_held(&mut script, id, TransferCost::default());
    let due_answers = [(); 6].map(|()| {
        start_take(&mut script);
        script.advance_time(Duration::from_secs(1));
        complete_take(&mut script, 100 << 10);
        script.is_checkpoint_due()
    });
    assert_eq!(due_answers, [false, false, false, false, false, true]);
}

/// Returns the greatest age of a held checkpoint, once eight workers have shared a link for a minute.
/// The link sends one checkpoint at a time, in `transfer_time`.
fn measure_max_held_age(transfer_time: Duration) -> Duration {
    let mut workers = [(); 8].map(|()| (open_with_agent(), Duration::ZERO));
    let (mut waiting, mut sending) = (VecDeque::<(usize, _, _)>::new(), None);
    let (mut max_age, mut cost) = (Duration::ZERO, TransferCost::default());
    for time in (1..=12_000).map(|step| STEP_TIME * step) {
        for (index, (script, _)) in workers.iter_mut().enumerate() {
            script.advance_time(STEP_TIME);
            if script.is_checkpoint_due() {
                start_checkpoint(script);
                let entry = (index, accept_save(script), time);
                match waiting.iter_mut().find(|(other, ..)| *other == index) {
                    Some(replaced) => *replaced = entry,
                    None => waiting.push_back(entry),
                }
            }
        }
        if let Some(((index, id, saved_at), _)) = sending.take_if(|(_, end)| *end <= time) {
            let (script, held_state_time) = &mut workers[index];
            cost.mean_duration = (cost.mean_duration * 63 + (time - saved_at)) / 64;
            cost.wait_time = time - saved_at - transfer_time;
            report_held(script, id, cost);
            if time > Duration::from_secs(60) {
                max_age = max_age.max(time - *held_state_time);
            }
            *held_state_time = saved_at;
        }
        sending = sending.or_else(|| Some((waiting.pop_front()?, time + transfer_time)));
    }
    max_age
}

#[test]
fn workers_of_a_slow_link_save_just_before_their_turn() {
    for transfer_time in [400, 800, 1000].map(Duration::from_millis) {
        let (round_time, max_age) = (8 * transfer_time, measure_max_held_age(transfer_time));
        // Saving together would give two rounds or more.
        assert!(max_age <= round_time.mul_f64(1.5), "{max_age:?} for a round of {round_time:?}");
    }
}

#[test]
fn one_slow_transfer_shortens_the_period_and_the_longer_period_has_the_earlier_deadline() {
    let mut script = open_with_agent();
    let [_, _, _, _, deadlines_ms @ ..] =
        [100, 100, 100, 100, 100, 100, 9000, 100].map(|transfer_ms| {
            while !script.is_checkpoint_due() {
                script.advance_time(STEP_TIME);
            }
            script.advance_time(Duration::from_millis(400));
            start_checkpoint(&mut script);
            let Some(AgentRequest::Save { label, data, deadline, .. }) =
                script.session.poll_agent_request()
            else {
                panic!("the checkpoint was not offered")
            };
            let copy = CheckpointCopy { header: CopyHeader::compute(label, &data), data };
            script.session.handle_agent_event(script.now, AgentEvent::Saved(copy));
            script.advance_time(Duration::from_millis(transfer_ms));
            report_held(&mut script, label.id, TransferCost::default());
            deadline.as_millis()
        });
    // The replay limit is 18.5 s, and the periods are 16 s less the pause, and then 6.2 s.
    assert_eq!(deadlines_ms, [362, 362, 362, 1537]);
}

#[test]
fn no_checkpoint_is_due_during_a_transfer_until_the_holders_are_lost() {
    let mut script = open_with_agent();
    let (id, _) = lend_checkpoint(&mut script);
    report_held(&mut script, id, TransferCost::default());
    lend_checkpoint(&mut script);
    script.advance_time(Duration::from_secs(10));
    assert!(!script.is_checkpoint_due());
    assert_eq!(script.session.get_spare_buffer_length(), Some(100));

    commit_flush(&mut script);

    assert!(script.is_checkpoint_due());
    assert_eq!(script.session.get_spare_buffer_length(), None);
    lend_checkpoint(&mut script);
    script.advance_time(Duration::from_millis(2100));
    assert!(script.is_checkpoint_due());
}

#[test]
fn long_first_step_is_not_reported_as_a_slow_start_during_the_second() {
    let mut script = open_with_agent();
    for _ in 0..2 {
        (0..15).for_each(|_| script.advance_time(Duration::from_secs(1)));
        assert_eq!(discard_slow_recovery_reports(&mut script), 0);
        run_put(&mut script, 0);
        let (id, _) = lend_checkpoint(&mut script);
        report_held(&mut script, id, TransferCost::default());
    }
}

#[test]
fn checkpoint_that_no_holder_takes_is_flushed() {
    let mut script = open_with_agent();
    start_checkpoint(&mut script);
    accept_save(&mut script);
    script.advance_time(Duration::from_secs(9));
    script.assert_no_request();
    script.advance_time(Duration::from_secs(1));
    assert!(matches!(
        commit_flush(&mut script),
        ControlRequest::CommitCheckpoint { kind: CommitKind::Deferred, .. }
    ));
}

#[test]
fn wait_for_a_checkpoint_does_not_make_the_next_one_due() {
    for (mut script, step_seconds) in [(open_with_agent(), 3), (Script::open(), 29)] {
        script.session.start_checkpoint(script.now, "state".into(), Durability::Immediate).unwrap();
        script.advance_time(Duration::from_secs(25));
        discard_slow_recovery_reports(&mut script);
        commit_flush(&mut script);
        script.advance_time(Duration::from_secs(1));
        assert!(!script.is_checkpoint_due());
        script.advance_time(Duration::from_secs(step_seconds));
        assert!(script.is_checkpoint_due());
    }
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
    script.deliver(
        renewal,
        Ok(Response::LeaseRenewed { suspension_revision: Some(1), handover_step: None }),
    );

    assert!(matches!(
        commit_flush(&mut script),
        ControlRequest::CommitCheckpoint { kind: CommitKind::Deferred, .. }
    ));
    assert!(script.is_checkpoint_due());
    start_checkpoint(&mut script);
    assert!(matches!(
        commit_flush(&mut script),
        ControlRequest::CommitCheckpoint { kind: CommitKind::Current, .. }
    ));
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
    report_held(&mut script, first_id, TransferCost::default());
    assert!(try_overwrite(&mut script, &first));

    script.session.handle_agent_event(script.now, AgentEvent::Disconnected);
    assert!(!try_overwrite(&mut script, &second), "no other machine has it");
    script.advance_time(Duration::from_secs(1));
    report_held_after_save(&mut script, second_id);
    script.session.handle_agent_event(script.now, AgentEvent::CopyLost(second_id));
    assert!(!try_overwrite(&mut script, &second), "it is being sent again");
    report_held_after_save(&mut script, second_id);
    assert!(!script.is_checkpoint_due());

    assert!(try_overwrite(&mut script, &second));

    assert!(script.is_checkpoint_due(), "nothing is left to flush");
}

fn report_held_after_save(script: &mut Script, id: CheckpointId) {
    assert_eq!(accept_save(script), id);
    report_held(script, id, TransferCost::default());
}

#[test]
fn r27_buffer_is_not_overwritten_during_its_flush() {
    let mut script = open_with_agent();
    let (id, buffer) = lend_checkpoint(&mut script);
    report_held(&mut script, id, TransferCost::default());
    script.assert_no_request();
    let renewal = script.lease_renewals.pop().unwrap();
    script.deliver(
        renewal,
        Ok(Response::LeaseRenewed { suspension_revision: Some(1), handover_step: None }),
    );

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
    assert!(!script.is_checkpoint_due(), "workers no longer pause together");
    start_checkpoint(&mut script);
    assert_eq!(script.session.poll_agent_request(), None);
    commit_flush(&mut script);
    script.session.handle_agent_event(script.now, AgentEvent::ResumeSharing);
    assert_eq!(start_checkpoint(&mut script), accept_save(&mut script));
}

#[test]
fn recovery_waits_for_an_agent_that_restarts_and_for_a_download_that_advances() {
    for peer_checkpoints in [Some(PeerCheckpointConfig::new(Duration::ZERO)), None] {
        let options = SessionOptions { peer_checkpoints, ..create_peer_options(Duration::ZERO) };
        let mut script = Script::start(options, create_opened(2));
        for _ in 0..10 {
            assert!(matches!(script.session.poll_agent_request(), Some(AgentRequest::Restore(_))));
            script.session.handle_agent_event(script.now, AgentEvent::Disconnected);
            script.advance_time(Duration::from_secs(1));
        }
        for _ in 0..30 {
            script.session.handle_agent_event(script.now, AgentEvent::Searching);
            script.advance_time(Duration::from_secs(2));
        }
        script.assert_no_request();
        script.session.handle_agent_event(script.now, AgentEvent::Restored(None));
        script.answer_fences(|_| Gathered::default());
        assert_eq!(script.take_events(), [Event::Opened { restored_checkpoint: None }]);
    }
}

#[test]
fn reopen_waits_only_briefly_for_an_agent_that_is_down() {
    let options = SessionOptions { is_reopened: true, ..create_peer_options(Duration::ZERO) };
    let mut script = Script::start(options, create_opened(2));
    for _ in 0..2 {
        assert!(matches!(script.session.poll_agent_request(), Some(AgentRequest::Restore(_))));
        script.session.handle_agent_event(script.now, AgentEvent::Disconnected);
        script.advance_time(Duration::from_secs(1));
    }
    script.answer_fences(|_| Gathered::default());
    assert_eq!(script.take_events(), [Event::Opened { restored_checkpoint: None }]);
}

#[test]
fn label_has_the_replay_time_since_the_durable_checkpoint() {
    let mut script = open_with_agent();
    script.advance_time(Duration::from_secs(3));
    run_put(&mut script, 1000);
    start_checkpoint(&mut script);
    let Some(AgentRequest::Save { label, .. }) = script.session.poll_agent_request() else {
        panic!("expected a save");
    };
    assert_eq!(label.untrimmed_log.replay_time.as_secs(), 4);
}

/// Returns whether the agent gets a checkpoint that follows the first of two logged puts.
fn is_replayed_checkpoint_shared(is_barrier_closed: bool) -> bool {
    let mut original = Script::open();
    run_put(&mut original, 0);
    original.start_call(Call::Put(vec![tuple!["item"]]));
    let put = original.take_request();
    let header = put.get_call().header;
    let last_call = LastCall { sequence: header.sequence, call_hash: header.call_hash };
    let opened = Opened { job: Some(JobId(1)), is_barrier_closed, ..create_opened(2) };
    let assignment = Some(AssignmentId { process: opened.process, epoch: 2.into() });
    let options = SessionOptions { assignment, ..create_peer_options(Duration::ZERO) };
    let mut script = Script::start(options, opened);
    assert!(matches!(script.session.poll_agent_request(), Some(AgentRequest::Restore(_))));
    script.advance_time(Duration::from_secs(20));
    script.answer_fences(|shard| match shard == put.shard {
        true => Gathered { last_call, ..Gathered::default() },
        false => Gathered::default(),
    });
    script.start_call(Call::Put(vec![tuple!["item"]]));
    script.take_output();
    script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual).unwrap();
    matches!(script.session.poll_agent_request(), Some(AgentRequest::Save { .. }))
}

#[test]
fn checkpoint_of_a_replay_goes_to_the_agent() {
    assert!(is_replayed_checkpoint_shared(false));
}

#[test]
fn checkpoint_of_a_replay_goes_to_the_agent_behind_the_replay_barrier() {
    assert!(is_replayed_checkpoint_shared(true), "a crash repeats the replay");
}

/// Returns a session whose program has overwritten its held checkpoint without saving another, and which
/// has asked its agent for that checkpoint. Also returns the copy of the holder.
fn abandon_next_checkpoint() -> (Script, CheckpointCopy) {
    let mut script = open_with_agent();
    start_checkpoint(&mut script);
    let Some(AgentRequest::Save { label, data, .. }) = script.session.poll_agent_request() else {
        panic!("expected a save");
    };
    let copy = CheckpointCopy { header: CopyHeader::compute(label, &data), data };
    script.session.handle_agent_event(script.now, AgentEvent::Saved(copy.clone()));
    report_held(&mut script, label.id, TransferCost::default());
    script.session.release_checkpoint(script.now);
    script.advance_time(Duration::from_secs(11));
    let request = script.session.poll_agent_request();
    assert!(matches!(request, Some(AgentRequest::Restore(query)) if query.matches(&label)));
    (script, copy)
}

#[test]
fn checkpoint_is_flushed_although_the_copy_of_the_next_one_has_failed() {
    let (mut script, copy) = abandon_next_checkpoint();
    let CopyHeader { label, digest, .. } = copy.header;
    let overwritten = CheckpointCopy { data: "other".into(), ..copy.clone() };
    script.session.handle_agent_event(script.now, AgentEvent::Restored(Some(overwritten)));
    let discard = AgentRequest::Discard(label.process, label.id);
    assert_eq!(script.session.poll_agent_request(), Some(discard));
    assert!(matches!(script.session.poll_agent_request(), Some(AgentRequest::Restore(_))));
    script.session.handle_agent_event(script.now, AgentEvent::Restored(Some(copy)));

    let ControlRequest::CommitCheckpoint { manifests, kind: CommitKind::Deferred, .. } =
        commit_flush(&mut script)
    else {
        panic!("no checkpoint is flushed");
    };
    let manifest = manifests[0];
    assert_eq!((manifest.mark.id, manifest.digest), (label.id, digest));
}

/// It is expected to fail; see journal/bugs/refused-checkpoint-dropped-previous.md.
#[test]
#[should_panic(expected = "no checkpoint is flushed")]
fn checkpoint_is_flushed_although_its_holder_is_lost_just_after_a_failed_overwrite() {
    let mut script = open_with_agent();
    let (id, buffer) = lend_checkpoint(&mut script);
    report_held(&mut script, id, TransferCost::default());
    try_overwrite(&mut script, &buffer);
    script.session.handle_agent_event(script.now, AgentEvent::CopyLost(id));
    script.advance_time(Duration::from_secs(15));
    assert!(!accept_chunks(&mut script).is_empty(), "no checkpoint is flushed");
}

#[test]
fn fetched_checkpoint_does_not_replace_a_newer_one() {
    let (mut script, copy) = abandon_next_checkpoint();
    let newer_id = start_checkpoint(&mut script);
    assert_eq!(script.session.poll_agent_request(), None);
    script.session.handle_agent_event(script.now, AgentEvent::Restored(Some(copy)));
    assert_eq!(accept_save(&mut script), newer_id);
}
