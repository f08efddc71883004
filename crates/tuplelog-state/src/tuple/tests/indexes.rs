//! How often a program with many shapes of template rebuilds an index.

use tuplelog_protocol::call::TupleBody;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::tuple::{Template, Tuple};
use tuplelog_protocol::value::{FieldType, Value};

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
    assert_eq!(count_build_steps(SPACE, Some(&key)), Some(160));
    assert_eq!(count_build_steps(SPACE, None), Some(10));
    assert_eq!(count_build_steps(SpaceId(2), Some(&key)), Some(10));
}
