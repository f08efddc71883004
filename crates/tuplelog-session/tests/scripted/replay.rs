//! Recovery from a log that an earlier scripted incarnation wrote.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::call::{
    CheckpointMark, DeterminantPosition, Gathered, LastCall, MatchBody, Operation,
};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::{ControlRequest, Opened, RecoveryProgress};
use tuplelog_protocol::ids::{Incarnation, Sequence, ShardId};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::value::Value;
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{
    Call, CallOutput, DivergenceCause, Durability, Error, Event, OpenMode, SessionOptions,
};

use crate::payloads::{accept_chunks, stored};
use crate::script::{
    Script, Sent, create_determinant, create_opened, create_options, create_take, inline, is_report,
};

/// A first incarnation, and what its shards have logged.
pub struct Recording {
    script: Script,
    pages: BTreeMap<ShardId, Gathered>,
}

impl Recording {
    pub fn new() -> Self {
        Self { script: Script::open(), pages: BTreeMap::new() }
    }

    fn log_row(&mut self, part: &Sent) -> &mut Gathered {
        let header = part.get_call().header;
        let page = self.pages.entry(part.shard).or_default();
        page.last_call = LastCall { sequence: header.sequence, call_hash: header.call_hash };
        page
    }

    /// Runs a call that has one part. A take, read or `record` matches `bodies`.
    pub fn run_call(&mut self, call: Call, bodies: Vec<MatchBody>) {
        self.script.start_call(call);
        let part = self.script.take_request();
        self.log_row(&part);
        if matches!(part.get_operation(), Operation::Put(_)) {
            self.script.reply(&part, Response::Done);
        } else {
            let determinant = self.script.reply_with_matches(&part, bodies);
            self.log_row(&part).determinants.push(determinant);
        }
        self.script.take_output();
    }

    /// Starts a call that blocks on its shard.
    pub fn start_unanswered_call(&mut self, call: Call) {
        self.script.start_call(call);
        let part = self.script.take_request();
        self.log_row(&part);
    }

    pub fn get_page(&self, shard: ShardId) -> Gathered {
        self.pages.get(&shard).cloned().unwrap_or_default()
    }

    pub fn recover(&self) -> Script {
        let mut script = Script::start(create_options(), create_opened(2));
        script.answer_fences(|shard| self.get_page(shard));
        assert_eq!(script.take_events(), [Event::Opened { restored_checkpoint: None }]);
        script
    }
}

pub fn put(number: i64) -> Call {
    Call::Put(vec![tuple!["cell", number]])
}

pub fn take() -> Call {
    create_take(template!["cell", ANY], None)
}

fn try_take() -> Call {
    create_take(template!["cell", ANY], Some(Duration::ZERO))
}

#[track_caller]
fn assert_divergence(script: &mut Script, first: u64, last: u64, cause: DivergenceCause) {
    let (first_sequence, last_sequence) = (Sequence(first), Sequence(last));
    let process = "worker".into();
    let expected = Error::Divergence { process, first_sequence, last_sequence, cause };
    assert_eq!(script.take_failure(), expected);
    script.assert_no_request();
}

fn start_read_only_replay() -> Script {
    let options = SessionOptions { mode: OpenMode::ReadOnlyReplay, ..create_options() };
    Script::start(options, create_opened(1))
}

#[test]
fn read_only_replay_of_a_finished_process_fails_before_it_gathers_the_rest_of_the_log() {
    let options = SessionOptions { mode: OpenMode::ReadOnlyReplay, ..create_options() };
    let opened = tuplelog_protocol::control::Opened { is_finished: true, ..create_opened(1) };
    let mut script = Script::start(options, opened);
    assert_eq!(script.take_failure(), Error::AlreadyFinished { process: "worker".into() });
}

fn answer_gathers(script: &mut Script, get_page: impl Fn(ShardId) -> Gathered) {
    for sent in script.take_requests() {
        let Request::Gather { start, .. } = sent.request else { panic!("{sent:?}") };
        let mut page = get_page(sent.shard);
        page.determinants.retain(|determinant| determinant.sequence >= start.sequence);
        script.reply(&sent, Response::Gathered(page));
    }
}

#[test]
fn calls_before_the_frontier_are_local_and_a_frontier_put_is_sent_again() {
    let mut recording = Recording::new();
    recording.run_call(put(1), Vec::new());
    recording.run_call(take(), vec![inline(&tuple!["cell", 5])]);
    recording.run_call(try_take(), Vec::new());
    recording.run_call(Call::Record(Value::Int(6)), vec![inline(&tuple![6])]);
    recording.run_call(put(2), Vec::new());
    let mut script = recording.recover();
    for (call, expected) in [
        (put(1), CallOutput::Done),
        (take(), CallOutput::Tuple(Some(tuple!["cell", 5]))),
        (try_take(), CallOutput::Tuple(None)),
        (Call::Record(Value::Int(7)), CallOutput::Value(Value::Int(6))),
    ] {
        script.start_call(call);
        assert_eq!(script.take_output(), expected);
    }
    script.advance_time(Duration::from_secs(100));
    assert!(!script.is_checkpoint_due());
    assert_eq!(
        script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual),
        Ok(None)
    );
    script.assert_no_request();
    script.start_call(put(2));
    // The program may block before it saves another checkpoint, so that of the replay is flushed.
    let flushed = script.take_matching(|request| request.get_chunk().is_some());
    let stores = flushed.iter().map(|sent| sent.request.get_chunk().unwrap());
    let stores: Vec<_> =
        stores.map(|store| (store.header.sequence.0, &store.payload.0[..])).collect();
    assert_eq!(stores, [(4, &b"state"[..])]);
    let frontier_put = script.take_request();
    assert!(script.session.is_replaying());
    script.reply(&frontier_put, Response::Done);
    assert_eq!(script.take_events(), [Event::CallCompleted(CallOutput::Done)]);
    assert!(!script.session.is_replaying());
    assert_eq!(script.session.recovery_statistics().replayed_call_count, 5);
}

#[test]
fn end_of_the_replay_is_reported_without_delaying_the_program() {
    let mut recording = Recording::new();
    recording.run_call(try_take(), Vec::new());
    let mut script = recording.recover();
    script.start_call(try_take());
    assert_eq!(script.take_output(), CallOutput::Tuple(None));
    let [report] = script.take_matching(is_report).try_into().unwrap();
    let request = report.get_control_request();
    assert!(matches!(
        request,
        ControlRequest::ReportRecovery { progress: RecoveryProgress::Live, .. }
    ));
}

#[test]
fn changed_put_is_detected_at_the_next_logged_hash() {
    let mut recording = Recording::new();
    recording.run_call(try_take(), Vec::new());
    (1..=3).for_each(|number| recording.run_call(put(number), Vec::new()));
    let mut script = recording.recover();
    for call in [try_take(), put(1), put(99), put(3)] {
        script.start_call(call);
    }
    assert_divergence(&mut script, 2, 4, DivergenceCause::DifferentCall);
}

#[test]
fn take_in_place_of_a_put_has_no_determinant() {
    let mut recording = Recording::new();
    (1..=2).for_each(|number| recording.run_call(put(number), Vec::new()));
    let mut script = recording.recover();
    script.start_call(take());
    assert_divergence(&mut script, 1, 1, DivergenceCause::MissingDeterminant);
}

#[test]
fn logged_timeout_diverges_from_a_call_without_one() {
    let mut recording = Recording::new();
    recording.run_call(try_take(), Vec::new());
    let mut script = recording.recover();
    script.start_call(take());
    assert_divergence(&mut script, 1, 1, DivergenceCause::TimeoutRemoved);
}

#[test]
fn finish_before_a_frontier_on_the_control_shard_diverges() {
    let last_call = LastCall { sequence: Sequence(3), ..LastCall::default() };
    let mut script = Script::start(create_options(), Opened { last_call, ..create_opened(2) });
    script.answer_fences(|_| Gathered::default());
    script.start_call(Call::Finish);
    assert_divergence(&mut script, 1, 3, DivergenceCause::EarlyFinish);
}

#[test]
fn partly_logged_frontier_batch_is_sent_to_all_its_shards() {
    let read_all = || Call::ReadAll { template: template![ANY, ANY], max_count: None };
    let mut recording = Recording::new();
    recording.script.start_call(read_all());
    let part = recording.script.take_requests().remove(1);
    let determinant = recording.script.reply_with_matches(&part, vec![inline(&tuple![1, 0])]);
    recording.log_row(&part).determinants.push(determinant);
    let mut script = recording.recover();
    script.start_call(read_all());
    for part in script.take_requests() {
        script.reply_with_matches(&part, vec![inline(&tuple![part.shard.number, 0])]);
    }
    let expected = (0..3).map(|number| tuple![number, 0]).collect();
    assert_eq!(script.take_output(), CallOutput::Tuples(expected));
}

#[test]
fn prefetch_is_batched_and_bounded() {
    const CALL_COUNT: usize = 5000;
    let tuple = tuple!["cell", vec![0; 20_000]];
    let mut recording = Recording::new();
    (0..CALL_COUNT).for_each(|_| recording.run_call(take(), vec![inline(&tuple![0])]));
    for determinant in recording.pages.values_mut().flat_map(|page| &mut page.determinants) {
        determinant.matches[0].body = stored(&tuple);
    }
    let payload = Payload(tuple.encode());
    let mut script = recording.recover();
    let (mut request_count, mut fetched_count) = (0, 0);
    for call_index in 0..CALL_COUNT {
        script.start_call(take());
        for fetch in script.take_requests() {
            let Request::FetchTuples(ids, _) = &fetch.request else { panic!("{fetch:?}") };
            request_count += 1;
            fetched_count += ids.len();
            script.reply(&fetch, Response::Payloads(vec![Some(payload.clone()); ids.len()]));
        }
        assert!((fetched_count - call_index) * payload.0.len() < 33 << 20);
        assert!(matches!(script.take_output(), CallOutput::Tuple(Some(_))));
    }
    assert!(request_count < CALL_COUNT / 10, "{request_count} requests");
    let replayed_bytes = script.session.recovery_statistics().replayed_bytes;
    assert_eq!(replayed_bytes, (CALL_COUNT * payload.0.len()) as u64);
}

#[test]
fn later_page_from_under_a_newer_incarnation_is_not_trusted() {
    let mut script = Script::start(create_options(), create_opened(2));
    let next_page = Some(DeterminantPosition { sequence: Sequence(9), index: 0 });
    script.answer_fences(|shard| Gathered {
        next_page: next_page.filter(|_| shard == ShardId::tuple(0)),
        ..Gathered::default()
    });
    answer_gathers(&mut script, |_| Gathered {
        incarnation: Incarnation(3),
        ..Gathered::default()
    });
    let expected = Error::Fenced { process: "worker".into(), current: Incarnation(3) };
    assert_eq!(script.take_failure(), expected);
}

#[test]
fn read_only_replay_stops_at_the_frontier_of_its_first_round() {
    let mut recording = Recording::new();
    recording.run_call(take(), vec![inline(&tuple!["cell", 5])]);
    recording.run_call(put(1), Vec::new());
    let mut script = start_read_only_replay();
    answer_gathers(&mut script, |shard| recording.get_page(shard));
    recording.run_call(take(), vec![inline(&tuple!["cell", 6])]);
    answer_gathers(&mut script, |shard| recording.get_page(shard));
    script.start_call(take());
    assert_eq!(script.take_output(), CallOutput::Tuple(Some(tuple!["cell", 5])));
    script.start_call(put(1));
    assert_eq!(script.take_events(), [Event::CallCompleted(CallOutput::Done)]);
    assert_eq!(
        script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual),
        Ok(None)
    );
    assert!(script.take_matching(|_| true).is_empty());
    script.start_call(take());
    let expected = Error::ReplayComplete { process: "worker".into(), call_count: 2 };
    assert_eq!(script.take_failure(), expected);
}

#[test]
fn read_only_replay_does_not_send_an_incomplete_frontier_call() {
    let mut recording = Recording::new();
    recording.script.start_call(take());
    let blocked_take = recording.script.take_request();
    recording.log_row(&blocked_take);
    let mut script = start_read_only_replay();
    (0..2).for_each(|_| answer_gathers(&mut script, |shard| recording.get_page(shard)));
    script.start_call(take());
    assert!(matches!(script.take_failure(), Error::ReplayComplete { call_count: 0, .. }));
}

#[test]
fn read_only_replay_reports_a_trim_rather_than_a_divergence() {
    let mut script = start_read_only_replay();
    let checkpoint = CheckpointMark { sequence: Sequence(4), ..CheckpointMark::default() };
    answer_gathers(&mut script, |_| Gathered { checkpoint, ..Gathered::default() });
    assert_eq!(script.take_failure(), Error::LogTrimmed { process: "worker".into() });
}

#[test]
fn frontier_scatter_with_a_determinant_is_not_sent() {
    let scatter = || create_take(template![ANY, ANY], None);
    let mut recording = Recording::new();
    recording.script.start_call(scatter());
    let watch = recording.script.take_requests().remove(2);
    recording.script.reply(&watch, Response::Hint { idle_taker_count: 0 });
    let attempt = recording.script.take_request();
    let determinant = create_determinant(attempt.get_call().header, 0, vec![inline(&tuple![1, 2])]);
    recording.log_row(&attempt).determinants.push(determinant);
    let mut script = recording.recover();
    script.start_call(scatter());
    assert_eq!(script.take_output(), CallOutput::Tuple(Some(tuple![1, 2])));
    script.assert_no_request();
}

#[test]
fn first_new_call_returns_once_a_checkpoint_that_the_replay_waited_for_is_durable() {
    let mut recording = Recording::new();
    (0..2).for_each(|_| recording.run_call(take(), vec![inline(&tuple!["lock", 1])]));
    let mut script = recording.recover();
    script.start_call(take());
    script.session.start_checkpoint(script.now, "state".into(), Durability::Immediate).unwrap();
    script.start_call(take());
    script.take_output();
    script.start_call(put(1));
    let part = script.take_matching(|request| matches!(request, Request::Call(_))).remove(0);
    script.reply(&part, Response::Done);
    assert_eq!(script.take_events(), []);
    accept_chunks(&mut script);
    let commit = script.take_request();
    script.reply(&commit, Response::Done);
    script.take_output();
}

#[test]
fn checkpoint_before_the_first_replayed_call_is_flushed_only_if_the_replay_waited_for_it() {
    for durability in [Durability::Eventual, Durability::Immediate] {
        let mut recording = Recording::new();
        recording.run_call(take(), vec![inline(&tuple!["lock", 1])]);
        let mut script = recording.recover();
        script.session.start_checkpoint(script.now, "state".into(), durability).unwrap();
        script.start_call(take());
        script.take_output();
        script.start_call(put(1));
        let part = script.take_request();
        script.reply(&part, Response::Done);
        if durability == Durability::Immediate {
            assert_eq!(script.take_events(), []);
            assert_eq!(accept_chunks(&mut script).len(), 1);
            let commit = script.take_request();
            script.reply(&commit, Response::Done);
        }
        script.take_output();
        script.assert_no_request();
    }
}

/// Its commit would count as progress of a program that always crashes after that put.
#[test]
fn repeated_frontier_put_does_not_flush_a_checkpoint_before_the_first_replayed_call() {
    let mut recording = Recording::new();
    recording.run_call(put(1), vec![]);
    let mut script = recording.recover();
    script.session.start_checkpoint(script.now, "state".into(), Durability::Immediate).unwrap();
    for (number, expected_chunk_count) in [(1, 0), (2, 1)] {
        script.start_call(put(number));
        let part = script.take_matching(|request| matches!(request, Request::Call(_)));
        script.take_matching(is_report);
        script.reply(&part[0], Response::Done);
        assert_eq!(accept_chunks(&mut script).len(), expected_chunk_count);
        assert_eq!(script.take_events().len(), 1 - expected_chunk_count);
    }
}
