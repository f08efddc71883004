//! Keyed calls, batches, and the validation of arguments.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::call::{Operation, TupleBody};
use tuplelog_protocol::control::Opened;
use tuplelog_protocol::ids::{CallHash, Sequence};
use tuplelog_protocol::limits::{MAX_CALL_PART_COUNT, MAX_INLINE_BYTES, MAX_RECORD_BYTES};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::space::SpaceVersion;
use tuplelog_protocol::tuple::{ANY, Template, Tuple};
use tuplelog_protocol::value::{FieldType, Value};
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{Call, CallOutput, Error};

use crate::script::{
    HOME_SHARD, Script, TUPLE_SHARD_COUNT, create_determinant, create_opened, create_options,
    create_take, inline,
};

/// Opens a process in a space with `version`, whose calls up to `last_format_7_call` are of that release.
fn open_in_space(version: SpaceVersion, last_format_7_call: u64) -> Script {
    let last_format_7_call = Some(Sequence(last_format_7_call));
    let mut opened = Opened { last_format_7_call, ..create_opened(1) };
    opened.space.version = version;
    Script::open_with(create_options(), opened)
}

/// Acknowledges every part of a put, and returns the tuple count and the largest part of each call.
/// The put began in the log of an earlier release, which needs that split.
fn run_put(tuples: Vec<Tuple>) -> Vec<(usize, usize)> {
    let mut script = open_in_space(SpaceVersion::Format3, 1);
    script.start_call(Call::Put(tuples));
    let mut calls: BTreeMap<Sequence, (usize, usize)> = BTreeMap::new();
    while script.take_events().is_empty() {
        for part in script.take_requests() {
            let Operation::Put(tuples) = part.get_operation() else { panic!("{part:?}") };
            let lengths = tuples.iter().map(|tuple| match &tuple.body {
                TupleBody::Inline(payload) => payload.0.len(),
                TupleBody::Chunked(_) => 0,
            });
            let (tuple_count, max_part_bytes) =
                calls.entry(part.get_call().header.sequence).or_default();
            *tuple_count += tuples.len();
            *max_part_bytes = lengths.sum::<usize>().max(*max_part_bytes);
            script.reply(&part, Response::Done);
        }
    }
    calls.into_values().collect()
}

fn compute_first_hash(call: Call) -> CallHash {
    let mut script = Script::open();
    script.start_call(call);
    script.take_requests()[0].get_call().header.call_hash
}

#[test]
fn put_completes_only_when_every_shard_has_acknowledged() {
    let mut script = Script::open();
    script.start_call(Call::Put((0..30).map(|key| tuple!["halo", key, 0]).collect()));
    let parts = script.take_requests();
    assert_eq!(parts.len(), TUPLE_SHARD_COUNT);
    for part in &parts {
        assert_eq!(script.take_events(), []);
        assert_eq!(part.get_call().header.sequence, Sequence(1));
        script.reply(part, Response::Done);
    }
    assert_eq!(script.take_output(), CallOutput::Done);
    assert_eq!(script.session.sequence(), Sequence(1));
}

#[test]
fn long_batch_is_split_into_consecutive_calls() {
    let tuples = (0..=MAX_CALL_PART_COUNT as i64).map(|key| tuple!["halo", key, 0]).collect();
    let tuple_counts: Vec<_> = run_put(tuples).into_iter().map(|(count, _)| count).collect();
    assert_eq!(tuple_counts, [MAX_CALL_PART_COUNT, 1]);
}

#[test]
fn batch_is_split_at_the_inline_limit_of_a_shard() {
    let calls = run_put(vec![tuple!["hot", vec![0; 30_000]]; 200]);
    assert_eq!(calls.iter().map(|(tuple_count, _)| *tuple_count).collect::<Vec<_>>(), [139, 61]);
    assert!(calls.iter().all(|(_, part_bytes)| *part_bytes <= MAX_INLINE_BYTES));
}

#[test]
fn empty_batches_take_no_sequence_number() {
    let mut script = Script::open();
    script.start_call(Call::Put(Vec::new()));
    assert_eq!(script.take_output(), CallOutput::Done);
    script.start_call(Call::TakeEach(Vec::new()));
    assert_eq!(script.take_output(), CallOutput::Tuples(Vec::new()));
    script.assert_no_request();
    assert_eq!(script.session.sequence(), Sequence(0));
}

#[test]
fn invalid_arguments_send_nothing_and_are_not_fatal() {
    let mut script = Script::open();
    let spawn = |name: &str, command: &[&str]| Call::Spawn {
        stream_count: 1,
        name: name.into(),
        command: command.iter().map(|&argument| argument.into()).collect(),
        shape: Default::default(),
    };
    for call in [
        Call::Put(vec![tuple!["valid", 1], Tuple(Vec::new())]),
        Call::TakeEach(vec![template!["valid", 1], Template(Vec::new())]),
        Call::TakeMany { template: template!["task", ANY], max_count: 0 },
        Call::Record(Value::from(vec![0; MAX_RECORD_BYTES + 1])),
        spawn("", &["true"]),
        spawn("child", &[]),
        spawn("child", &["echo", "\0"]),
    ] {
        let result = script.session.start_call(script.now, call);
        assert!(matches!(result, Err(Error::InvalidArgument(_))), "{result:?}");
    }
    script.assert_no_request();
    script.start_call(Call::Put(vec![tuple!["other", 1]]));
    let part = script.take_request();
    assert_eq!(part.get_call().header.sequence, Sequence(1));
    script.reply(&part, Response::Done);
    assert_eq!(script.take_output(), CallOutput::Done);
}

#[test]
fn second_call_is_refused_while_one_is_outstanding() {
    let mut script = Script::open();
    script.start_call(create_take(template!["lock", ANY], None));
    let result = script.session.start_call(script.now, Call::Finish);
    assert!(matches!(result, Err(Error::InvalidArgument(_))));
}

#[test]
fn keyed_timeout_returns_the_decision_of_the_shard() {
    for bodies in [vec![], vec![inline(&tuple!["lock", 1])]] {
        let expected = (!bodies.is_empty()).then(|| tuple!["lock", 1]);
        let mut script = Script::open();
        script.start_call(create_take(template!["lock", ANY], Some(Duration::from_secs(1))));
        let wait = script.take_request();
        script.advance_time(Duration::from_millis(999));
        script.assert_no_request();
        script.advance_time(Duration::from_millis(1));
        let cancel = script.take_request();
        assert!(matches!(cancel.get_operation(), Operation::Try(_)));
        assert_eq!(cancel.get_call().header, wait.get_call().header);
        assert_eq!(script.take_events(), []);
        script.reply_with_matches(&cancel, bodies.clone());
        script.reply_with_matches(&wait, bodies);
        assert_eq!(script.take_output(), CallOutput::Tuple(expected));
    }
}

#[test]
fn timeout_beyond_the_range_of_the_clock_never_expires() {
    let mut script = Script::open();
    script.start_call(create_take(template!["lock", ANY], Some(Duration::MAX)));
    assert!(matches!(script.take_request().get_operation(), Operation::Wait(_)));
    script.advance_time(Duration::from_secs(100));
    script.assert_no_request();
}

#[test]
fn take_each_returns_tuples_in_the_order_of_the_templates() {
    let mut script = Script::open();
    let mut templates: Vec<_> = (0..6).map(|key| template!["halo", key, ANY]).collect();
    templates.insert(2, template!["task", FieldType::Int, ANY]);
    script.start_call(Call::TakeEach(templates));
    for part in script.take_requests().iter().rev() {
        let Operation::Wait(selectors) = part.get_operation() else { panic!("{part:?}") };
        let determinants = selectors.iter().map(|selector| {
            let body = inline(&tuple!["halo", selector.index, 0]);
            create_determinant(part.get_call().header, selector.index, vec![body])
        });
        script.reply(part, Response::Determinants(determinants.collect()));
    }
    let watches = script.take_requests();
    assert!(watches.iter().all(|sent| matches!(sent.request, Request::Watch(_))));
    script.reply(&watches[0], Response::Hint { idle_taker_count: 0 });
    let attempt = script.take_request();
    assert_eq!(attempt.get_call().header.sequence, Sequence(2));
    crate::scatter::answer_attempt(&mut script, &attempt, Some(tuple!["task", 9, 0]), false);
    let mut expected: Vec<_> = (0..6).map(|key| tuple!["halo", key, 0]).collect();
    expected.insert(2, tuple!["task", 9, 0]);
    assert_eq!(script.take_output(), CallOutput::Tuples(expected));
}

#[test]
fn read_all_joins_parts_in_shard_order_up_to_max_count() {
    let mut script = Script::open();
    script.start_call(Call::ReadAll { template: template![ANY, ANY], max_count: Some(3) });
    for part in script.take_requests().iter().rev() {
        let bodies = (0..2).map(|offset| inline(&tuple![part.shard.number, offset])).collect();
        script.reply_with_matches(part, bodies);
    }
    let expected = vec![tuple![0, 0], tuple![0, 1], tuple![1, 0]];
    assert_eq!(script.take_output(), CallOutput::Tuples(expected));
}

#[test]
fn record_returns_the_value_that_the_home_shard_logged() {
    let mut script = Script::open();
    script.start_call(Call::Record(Value::Int(2)));
    let record = script.take_request();
    assert_eq!(record.shard, HOME_SHARD);
    script.reply_with_matches(&record, vec![inline(&tuple![1])]);
    assert_eq!(script.take_output(), CallOutput::Value(Value::Int(1)));
}

#[test]
fn call_hash_leaves_out_timeouts_and_recorded_values() {
    let take = |timeout| compute_first_hash(create_take(template!["lock", ANY], timeout));
    assert_eq!(take(None), take(Some(Duration::ZERO)));
    let record = |number| compute_first_hash(Call::Record(Value::Int(number)));
    assert_eq!(record(1), record(2));
}

#[test]
fn call_hash_tells_apart_calls_with_different_effects() {
    let template = || template!["cell", ANY];
    let hashes = [
        Call::Put(vec![tuple!["cell", 0.0]]),
        Call::Put(vec![tuple!["cell", -0.0]]),
        Call::Put(vec![tuple!["cell", vec![0; 1000]]]),
        Call::Put(vec![tuple!["cell", [vec![0; 999], vec![1]].concat()]]),
        Call::Put(vec![tuple!["cell"], tuple![0.0]]),
        Call::Take { template: template(), timeout: None },
        Call::Read { template: template(), timeout: None },
        Call::TakeMany { template: template(), max_count: 2 },
        Call::ReadAll { template: template(), max_count: Some(1) },
    ]
    .map(compute_first_hash);
    for (index, hash) in hashes.iter().enumerate() {
        assert!(!hashes[..index].contains(hash), "call {index} has the hash of an earlier one");
    }
}

#[test]
fn call_hash_is_stable_across_versions() {
    let put = Call::Put(vec![tuple!["cell", 1, 0.5, vec![7; 100]]]);
    let take = create_take(template!["cell", 1, FieldType::Float, ANY], None);
    for (last_format_2_call, expected) in [
        (1, [10623104703725916211, 8646347512394821030]),
        (0, [15442772895470901170, 6558009892622108102]),
    ] {
        let hashes = [&put, &take].map(|call| {
            let last_format_2_call = Some(Sequence(last_format_2_call));
            let opened = Opened { last_format_2_call, ..create_opened(1) };
            let mut script = Script::open_with(create_options(), opened);
            script.start_call(call.clone());
            u64::from_le_bytes(script.take_request().get_call().header.call_hash.0)
        });
        assert_eq!(hashes, expected);
    }
}

#[test]
fn finish_is_repeatable_and_ends_the_session() {
    let mut script = Script::open();
    script.start_call(Call::Finish);
    let finish = script.take_request();
    script.reply(&finish, Response::Done);
    assert_eq!(script.take_output(), CallOutput::Done);
    script.start_call(Call::Finish);
    assert_eq!(script.take_output(), CallOutput::Done);
    let result = script.session.start_call(script.now, Call::Record(Value::Int(1)));
    assert_eq!(result, Err(Error::AlreadyFinished { process: "worker".into() }));
    assert!(!script.session.has_background_work());
}

#[test]
fn batch_reaches_each_shard_in_one_part_unless_it_began_in_an_earlier_release() {
    let large_tuples = vec![tuple!["lock", 1, vec![0_u8; 30_000]]; 200];
    let many_tuples = Vec::from_iter((0..9000).map(|key| tuple!["halo", key, 0]));
    for (tuples, last_format_7_call, expected_part_count) in
        [(&large_tuples, 0, 1), (&large_tuples, 1, 2), (&many_tuples, 0, 3), (&many_tuples, 1, 9)]
    {
        let mut script = open_in_space(SpaceVersion::Format3, last_format_7_call);
        script.start_call(Call::Put(tuples.clone()));
        let mut part_count = 0;
        while script.take_events().is_empty() {
            let requests = script.take_requests();
            assert!(!requests.is_empty());
            part_count +=
                requests.iter().filter(|sent| matches!(sent.request, Request::Call(_))).count();
            requests.iter().for_each(|request| script.reply(request, Response::Done));
        }
        assert_eq!(part_count, expected_part_count);
    }
}

#[test]
fn long_batch_for_one_shard_is_split_only_in_an_earlier_log_or_a_collective() {
    for (tag, version, last_format_7_call, expected_count) in [
        ("hot", SpaceVersion::Format5, 1, MAX_CALL_PART_COUNT + 1),
        ("hot", SpaceVersion::Format4, 1, MAX_CALL_PART_COUNT),
        ("hot", SpaceVersion::Format4, 0, MAX_CALL_PART_COUNT + 1),
        ("hot", SpaceVersion::Format3, 0, MAX_CALL_PART_COUNT + 1),
        (tuplelog_session::COLLECTIVE_TAG, SpaceVersion::Format5, 0, MAX_CALL_PART_COUNT),
    ] {
        let mut script = open_in_space(version, last_format_7_call);
        script.start_call(Call::Put(vec![tuple![tag, 0]; MAX_CALL_PART_COUNT + 1]));
        let count = script.take_requests()[0].get_operation().get_new_tuples().len();
        assert_eq!(count, expected_count, "{tag}, {version:?}, {last_format_7_call}");
    }
}

#[test]
fn new_template_with_a_vector_is_refused_only_in_a_space_that_stores_its_order() {
    for (version, last_format_7_call, shape, is_refused) in [
        (SpaceVersion::Format3, 0, &[4][..], true),
        (SpaceVersion::Format3, 0, &[1, 4], true),
        (SpaceVersion::Format3, 0, &[2, 2], false),
        (SpaceVersion::Format3, 1, &[4], false),
        (SpaceVersion::Format4, 0, &[4], false),
    ] {
        let mut script = open_in_space(version, last_format_7_call);
        let array = tuplelog_protocol::value::Array::from_elements(shape, &[0.5; 4]).unwrap();
        let result =
            script.session.start_call(script.now, create_take(template!["cell", array], None));
        assert_eq!(result.is_err(), is_refused, "{version:?}, {shape:?}: {result:?}");
    }
}
