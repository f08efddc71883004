//! Watches, attempts, and the proof of "no match".

use std::collections::BTreeSet;
use std::time::Duration;

use tuplelog_protocol::call::{AttemptResult, Operation, ProbeResult};
use tuplelog_protocol::ids::{AttemptNumber, LogIndex};
use tuplelog_protocol::limits::WATCH_SLOT_COUNT;
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::tuple::{ANY, Tuple};
use tuplelog_protocol::value::FieldType;
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{Call, CallOutput};

use crate::script::{
    HOME_SHARD, Script, Sent, TUPLE_SHARD_COUNT, create_determinant, create_take, inline,
};

fn take_task(timeout: Option<Duration>) -> Call {
    create_take(template!["task", FieldType::Int, ANY], timeout)
}

pub fn answer_attempt(script: &mut Script, attempt: &Sent, tuple: Option<Tuple>, has_more: bool) {
    assert!(matches!(attempt.get_operation(), Operation::Attempt(..)));
    let header = attempt.get_call().header;
    let determinant = tuple.map(|tuple| create_determinant(header, 0, vec![inline(&tuple)]));
    script.reply(attempt, Response::Attempted(AttemptResult { determinant, has_more }));
}

fn answer_with_task(script: &mut Script, attempt: &Sent, has_more: bool) {
    answer_attempt(script, attempt, Some(tuple!["task", 1, 0]), has_more);
    assert_eq!(script.take_output(), CallOutput::Tuple(Some(tuple!["task", 1, 0])));
}

fn take_watches(script: &mut Script) -> Vec<Sent> {
    script.take_matching(|request| matches!(request, Request::Watch(_)))
}

fn get_empty_at(probe: &Sent) -> Option<LogIndex> {
    let Request::Probe(probe) = &probe.request else { panic!("{probe:?} is not a probe") };
    probe.empty_at
}

/// Answers one round of probes, and checks that nothing else is sent before its last reply.
fn answer_round(script: &mut Script, results: [ProbeResult; TUPLE_SHARD_COUNT]) -> Vec<Sent> {
    let probes = script.take_requests();
    assert_eq!(probes.len(), TUPLE_SHARD_COUNT);
    for (probe, result) in probes.iter().zip(results) {
        script.assert_no_request();
        script.reply(probe, Response::Probed(result));
    }
    probes
}

fn complete_with_no_match(script: &mut Script) {
    let record = script.take_request();
    assert_eq!((record.shard, record.get_operation()), (HOME_SHARD, &Operation::Record(None)));
    assert_eq!(script.take_events(), []);
    script.reply_with_matches(&record, Vec::new());
    assert_eq!(script.take_output(), CallOutput::Tuple(None));
}

const EMPTY: ProbeResult = ProbeResult::Empty(LogIndex(5));
const STILL_EMPTY: ProbeResult = ProbeResult::StillEmpty;

#[test]
fn attempts_are_sequential_and_numbered() {
    let mut script = Script::open();
    script.start_call(take_task(None));
    let watches = take_watches(&mut script);
    assert_eq!(watches.len(), TUPLE_SHARD_COUNT);
    script.assert_no_request();
    script.reply(&watches[0], Response::Hint { idle_taker_count: 0 });
    script.reply(&watches[1], Response::Hint { idle_taker_count: 0 });
    let first = script.take_request();
    assert_eq!(first.shard, watches[0].shard);
    answer_attempt(&mut script, &first, None, false);
    assert_eq!(take_watches(&mut script)[0].shard, first.shard);
    let second = script.take_request();
    assert_eq!(second.shard, watches[1].shard);
    assert!(matches!(second.get_operation(), Operation::Attempt(_, AttemptNumber(2))));
    answer_with_task(&mut script, &second, false);
}

#[test]
fn full_bag_costs_one_request_per_take_and_rotates_over_its_shards() {
    let mut script = Script::open();
    script.start_call(take_task(None));
    for watch in take_watches(&mut script) {
        script.reply(&watch, Response::Hint { idle_taker_count: 0 });
    }
    let attempt = script.take_request();
    answer_with_task(&mut script, &attempt, true);
    let declines = script.take_requests();
    assert_eq!(declines.len(), TUPLE_SHARD_COUNT - 1);
    assert!(declines.iter().all(|sent| matches!(sent.request, Request::DeclineHint { .. })));
    let mut shards = BTreeSet::new();
    for _ in 0..TUPLE_SHARD_COUNT {
        script.start_call(take_task(None));
        let attempt = script.take_request();
        shards.insert(attempt.shard);
        answer_with_task(&mut script, &attempt, true);
    }
    assert_eq!(shards.len(), TUPLE_SHARD_COUNT);
}

#[test]
fn watches_stand_across_calls_and_an_unneeded_hint_is_declined() {
    let mut script = Script::open();
    script.start_call(take_task(None));
    let watches = take_watches(&mut script);
    script.reply(&watches[0], Response::Hint { idle_taker_count: 0 });
    let attempt = script.take_request();
    answer_with_task(&mut script, &attempt, false);
    assert!(script.session.has_background_work());
    script.reply(&watches[1], Response::Hint { idle_taker_count: 0 });
    let decline = script.take_request();
    assert!(matches!(decline.request, Request::DeclineHint { .. }));
    assert_eq!(decline.shard, watches[1].shard);
    script.start_call(take_task(None));
    let new_watches: Vec<_> = take_watches(&mut script).iter().map(|watch| watch.shard).collect();
    assert_eq!(new_watches, [watches[0].shard]);
}

#[test]
fn new_template_replaces_the_least_recently_used_slot() {
    let mut script = Script::open();
    let mut use_template = |tag: i64| {
        script.start_call(create_take(template![tag, FieldType::Int, ANY], None));
        let watch = take_watches(&mut script).remove(0);
        script.reply(&watch, Response::Hint { idle_taker_count: 0 });
        let attempt = script.take_request();
        answer_with_task(&mut script, &attempt, false);
        let Request::Watch(watch) = watch.request else { unreachable!() };
        watch.slot
    };
    let slots: Vec<_> = (0..i64::from(WATCH_SLOT_COUNT)).map(&mut use_template).collect();
    assert_eq!(slots, (0..WATCH_SLOT_COUNT).collect::<Vec<_>>());
    assert_eq!(use_template(0), 0);
    assert_eq!(use_template(100), 1);
}

#[test]
fn try_take_needs_a_round_in_which_every_shard_is_still_empty() {
    let mut script = Script::open();
    script.start_call(take_task(Some(Duration::ZERO)));
    take_watches(&mut script);
    let first = answer_round(&mut script, [EMPTY; 3]);
    assert!(first.iter().all(|probe| get_empty_at(probe).is_none()));
    answer_round(&mut script, [STILL_EMPTY, ProbeResult::Empty(LogIndex(9)), STILL_EMPTY]);
    let third = answer_round(&mut script, [STILL_EMPTY; 3]);
    let indexes: Vec<_> = third.iter().map(|probe| get_empty_at(probe).unwrap().0).collect();
    assert_eq!(indexes, [5, 9, 5]);
    complete_with_no_match(&mut script);
}

#[test]
fn try_take_attempts_the_shard_whose_probe_finds_a_match() {
    let mut script = Script::open();
    script.start_call(take_task(Some(Duration::ZERO)));
    take_watches(&mut script);
    let probes = answer_round(&mut script, [EMPTY, EMPTY, ProbeResult::Match]);
    let attempt = script.take_request();
    assert_eq!(attempt.shard, probes[2].shard);
    answer_with_task(&mut script, &attempt, false);
    script.assert_no_request();
}

#[test]
fn timeout_needs_one_round_of_probes() {
    let mut script = Script::open();
    script.start_call(take_task(Some(Duration::from_secs(1))));
    take_watches(&mut script);
    script.assert_no_request();
    script.advance_time(Duration::from_secs(1));
    answer_round(&mut script, [EMPTY; 3]);
    complete_with_no_match(&mut script);
}

#[test]
fn no_match_is_not_recorded_while_an_attempt_is_unresolved() {
    let mut script = Script::open();
    script.start_call(take_task(Some(Duration::from_secs(1))));
    let watches = take_watches(&mut script);
    script.advance_time(Duration::from_secs(1));
    let probes = script.take_requests();
    script.reply(&watches[0], Response::Hint { idle_taker_count: 0 });
    let attempt = script.take_request();
    probes.iter().for_each(|probe| script.reply(probe, Response::Probed(EMPTY)));
    script.advance_time(Duration::from_secs(10));
    script.assert_no_request();
    answer_with_task(&mut script, &attempt, false);
}

#[test]
fn taker_that_loses_every_race_still_times_out() {
    let mut script = Script::open();
    script.start_call(take_task(Some(Duration::from_secs(1))));
    let watches = take_watches(&mut script);
    script.reply(&watches[0], Response::Hint { idle_taker_count: 0 });
    let first = script.take_request();
    script.advance_time(Duration::from_secs(1));
    answer_attempt(&mut script, &first, None, true);
    for probe in script.take_matching(|request| matches!(request, Request::Probe(_))) {
        script.reply(&probe, Response::Probed(EMPTY));
    }
    let second = script.take_request();
    answer_attempt(&mut script, &second, None, true);
    complete_with_no_match(&mut script);
}
