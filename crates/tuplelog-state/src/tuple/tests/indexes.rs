//! How much work index builds take, and what they find while tuples come and go.

use std::collections::BTreeMap;

use proptest::prelude::*;
use tuplelog_protocol::call::TupleBody;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{SpaceId, TupleId};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::tuple::{Template, Tuple};
use tuplelog_protocol::value::{FieldType, Value};
use tuplelog_protocol::{template, tuple};

use crate::StateMachine;
use crate::tuple::{TupleCommand, TupleLimits, TupleState};

const SPACE: SpaceId = SpaceId(1);
const FIELD_COUNT: usize = 9;

/// Cycles through `shape_count` shapes, and returns the share of the later uses without an index.
fn measure_miss_ratio(limits: TupleLimits, shape_count: usize) -> f64 {
    let mut state = TupleState::default();
    state.apply(TupleCommand::SetLimits(limits), &mut Vec::new());
    let key = TupleKey::from(&Tuple(vec![Value::Int(0); FIELD_COUNT]));
    for _ in 0..=limits.max_scan_length {
        state.store.insert(
            SPACE,
            Some(&key),
            &TupleBody::Inline(Payload::default()),
            &mut Vec::new(),
        );
    }
    let mut is_miss = |&use_number: &usize| {
        let create_field = |index: usize| match (use_number % shape_count) >> index & 1 {
            0 => FieldType::Int.into(),
            _ => Value::Int(0).into(),
        };
        let template = TemplateKey::from(&Template((0..FIELD_COUNT).map(create_field).collect()));
        let is_indexed = state.is_indexed(SPACE, &template);
        state.apply(TupleCommand::BuildIndex(SPACE, template), &mut Vec::new());
        !is_indexed
    };
    assert_eq!((0..shape_count).filter(&mut is_miss).count(), shape_count);
    (0..10 * shape_count).filter(is_miss).count() as f64 / (10 * shape_count) as f64
}

#[test]
fn one_more_shape_of_template_rebuilds_few_indexes() {
    assert_eq!(measure_miss_ratio(TupleLimits::INITIAL, 65), 1.0);
    assert_eq!(measure_miss_ratio(TupleLimits::PRODUCTION, 65), 0.0);
    assert_eq!(measure_miss_ratio(TupleLimits::PRODUCTION, 256), 0.0);
    assert!(measure_miss_ratio(TupleLimits::PRODUCTION, 257) < 0.02);
}

#[test]
fn records_that_are_not_live_in_the_space_add_few_steps_to_an_index_build() {
    let key = TupleKey::from(&Tuple(vec![Value::Int(0)]));
    let template = TemplateKey::from(&Template(vec![FieldType::Int.into()]));
    let count_build_steps = |space, key| {
        let mut state = TupleState::default();
        state.apply(TupleCommand::SetLimits(TupleLimits::TINY), &mut Vec::new());
        for _ in 0..640 {
            state.store.insert(space, key, &TupleBody::Inline(Payload::default()), &mut Vec::new());
        }
        (1..).find(|_| {
            state.apply(TupleCommand::BuildIndex(SPACE, template.clone()), &mut Vec::new());
            state.is_indexed(SPACE, &template)
        })
    };
    // 160 steps load the tuples, and the others merge them.
    assert_eq!(count_build_steps(SPACE, Some(&key)), Some(311));
    assert_eq!(count_build_steps(SPACE, None), Some(10));
    assert_eq!(count_build_steps(SpaceId(2), Some(&key)), Some(10));
}

fn create_partitioned_state(limits: TupleLimits) -> TupleState {
    let mut state = TupleState::default();
    state.apply(TupleCommand::SetLimits(limits), &mut Vec::new());
    state.apply(TupleCommand::PartitionIndexes, &mut Vec::new());
    state
}

fn put_tuple(state: &mut TupleState, tuple: &Tuple) -> TupleId {
    let (key, body) = (TupleKey::from(tuple), TupleBody::Inline(Payload::default()));
    let id = state.store.insert(SPACE, Some(&key), &body, &mut Vec::new());
    state.indexes.insert(SPACE, id, key.fields());
    id
}

fn count_build_steps(state: &mut TupleState, template: &Template) -> usize {
    let template = TemplateKey::from(template);
    let mut step_count = 0;
    while !state.is_indexed(SPACE, &template) {
        state.apply(TupleCommand::BuildIndex(SPACE, template.clone()), &mut Vec::new());
        step_count += 1;
    }
    step_count
}

#[test]
fn first_use_of_a_tag_does_not_visit_other_tags() {
    let mut state =
        create_partitioned_state(TupleLimits { index_step_length: 100, ..TupleLimits::PRODUCTION });
    for key in 0..10_000 {
        put_tuple(&mut state, &tuple![if key % 250 == 0 { "rare" } else { "common" }, key, 0]);
    }
    assert_eq!(count_build_steps(&mut state, &template!["new", 1, FieldType::Int]), 0);
    assert_eq!(count_build_steps(&mut state, &template!["rare", 250, FieldType::Int]), 1);
    assert!(count_build_steps(&mut state, &template!["common", 1, FieldType::Int]) > 100);
}

#[test]
fn tag_for_each_tuple_creates_no_index() {
    let mut state = create_partitioned_state(TupleLimits::PRODUCTION);
    for number in 0..1000 {
        let tag = format!("task {number}");
        let id = put_tuple(&mut state, &tuple![&*tag, 0]);
        let template = TemplateKey::from(&template![&*tag, FieldType::Int]);
        state.apply(TupleCommand::BuildIndex(SPACE, template.clone()), &mut Vec::new());
        assert_eq!(state.find_oldest_match(SPACE, &template), Some(id));
    }
    assert_eq!(state.indexes.queues.map(|queues| queues.len()), Some(0));
}

proptest! {
    #[test]
    fn index_built_during_puts_and_takes_has_exactly_the_live_tuples(seed: u64) {
        let mut random = fastrand::Rng::with_seed(seed);
        let limits = TupleLimits { min_idle_command_count: 1 << 20, ..TupleLimits::TINY };
        let (mut state, mut live_keys) = (create_partitioned_state(limits), BTreeMap::new());
        let create_template = |key: i64| TemplateKey::from(&template!["a", key]);
        for step in 0..600 {
            let (tag, key) = (if random.bool() { "a" } else { "b" }, random.i64(0..3));
            live_keys.insert(put_tuple(&mut state, &tuple![tag, key]), (tag, key));
            let id = TupleId(random.u64(..=step));
            if let Some(key) = state.store.remove(id, &mut Vec::new()) {
                state.indexes.remove(SPACE, id, key.fields());
                live_keys.remove(&id);
            }
            if step >= 300 {
                state.apply(TupleCommand::BuildIndex(SPACE, create_template(0)), &mut Vec::new());
            }
        }
        for key in 0..3 {
            let template = create_template(key);
            let expected: Vec<_> =
                live_keys.keys().copied().filter(|id| live_keys[id] == ("a", key)).collect();
            assert!(state.is_indexed(SPACE, &template));
            assert_eq!(state.count_matches(SPACE, &template, u64::MAX), expected.len() as u64);
            assert!(state.indexes.find_matches(SPACE, &template, &state.store).eq(expected));
        }
    }
}
