//! Properties of match keys, routing and the codec.

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use tuplelog_protocol::call::{Call, CallHeader, NewTuple, Operation, TupleBody};
use tuplelog_protocol::chunk::{ChunkOwner, ChunkedValue};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::ids::{
    CallHash, Digest, Incarnation, ProcessId, Sequence, ShardId, SpaceId,
};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::limits::{MAX_CALL_PART_COUNT, MAX_STRUCTURE_BYTES, MAX_TUPLE_BYTES};
use tuplelog_protocol::message::{
    ClientMessage, ClientMessageBody, Request, RequestId, ServerMessage,
};
use tuplelog_protocol::space::{KeyDeclaration, KeyRouting, Space, SpaceSettings};
use tuplelog_protocol::tuple::{ANY, Pattern, Template, Tuple};
use tuplelog_protocol::value::{Array, FieldType, Value};
use tuplelog_protocol::{template, tuple};

/// Draws from small domains, so that independent values are often equal.
fn generate_value() -> impl Strategy<Value = Value> {
    prop_oneof![
        prop_oneof![-2..3_i64, Just(i64::MIN), Just(i64::MAX)].prop_map(Value::Int),
        proptest::sample::select(vec![0.0, -0.0, 1.0, f64::NAN, -f64::NAN]).prop_map(Value::Float),
        any::<bool>().prop_map(Value::Bool),
        "(x{28})?[ab]{0,2}".prop_map(Value::Str),
        "(x{28})?[ab]{0,2}".prop_map(|text| Value::from(text.into_bytes())),
        (0..2_i32, any::<bool>()).prop_map(|(element, is_row)| {
            let shape: &[u64] = if is_row { &[1, 2] } else { &[2, 1] };
            Value::Array(Array::from_elements(shape, &[element, 0]).unwrap())
        }),
    ]
}

fn generate_tuple_and_template() -> impl Strategy<Value = (Tuple, Template)> {
    let field = (generate_value(), generate_value(), 0..8).prop_map(|(value, other, choice)| {
        let pattern = match choice {
            0 => Pattern::Any,
            1 | 2 => Pattern::Type(value.field_type()),
            3 => Pattern::Type(other.field_type()),
            4 => Pattern::Equal(other),
            _ => Pattern::Equal(value.clone()),
        };
        (value, pattern)
    });
    (vec(field, 1..5), 0..10).prop_map(|(fields, choice)| {
        let (mut values, mut patterns): (Vec<_>, Vec<_>) = fields.into_iter().unzip();
        match choice {
            0 => values.push(Value::Int(0)),
            1 => patterns.push(Pattern::Any),
            _ => {}
        }
        (Tuple(values), Template(patterns))
    })
}

fn matches_by_value(template: &Template, tuple: &Tuple) -> bool {
    template.0.len() == tuple.0.len()
        && template.0.iter().zip(&tuple.0).all(|pair| match pair {
            (Pattern::Any, _) => true,
            (Pattern::Type(field_type), value) => *field_type == value.field_type(),
            (Pattern::Equal(Value::Float(left)), Value::Float(right)) if left.is_nan() => {
                right.is_nan()
            }
            (Pattern::Equal(expected), value) => expected == value,
        })
}

fn create_routing() -> KeyRouting {
    let key_declarations = vec![KeyDeclaration { tag: "a".into(), field_indexes: vec![2, 3] }];
    KeyRouting::new(&Space {
        id: SpaceId(1),
        name: "test".into(),
        tuple_shard_count: 40,
        chunk_shard_count: 1,
        checkpoint_shard_count: 0,
        tag_spread: 16,
        settings: SpaceSettings { key_declarations, ..SpaceSettings::default() },
        version: Default::default(),
    })
}

fn create_put(tuple: &Tuple) -> ClientMessage {
    let header = CallHeader {
        space: SpaceId(1),
        process: ProcessId(2),
        incarnation: Incarnation(3),
        sequence: Sequence(4),
        call_hash: CallHash([5; 8]),
    };
    let new_tuple =
        NewTuple { key: tuple.into(), body: TupleBody::Inline(Payload(tuple.encode())) };
    let request = Request::Call(Call { header, operation: Operation::Put(vec![new_tuple].into()) });
    ClientMessage { id: RequestId(1), body: ClientMessageBody::Shard(ShardId::tuple(0), request) }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn keys_match_exactly_when_values_match((tuple, template) in generate_tuple_and_template()) {
        let is_match = TemplateKey::from(&template).matches(TupleKey::from(&tuple).fields());
        prop_assert_eq!(is_match, matches_by_value(&template, &tuple));
    }

    #[test]
    fn matching_tuple_is_on_a_candidate_shard((tuple, template) in generate_tuple_and_template()) {
        let routing = create_routing();
        let tuple_shard = routing.route_tuple(&(&tuple).into());
        let mut candidates = routing.route_template(&(&template).into()).shards();
        prop_assert!(!matches_by_value(&template, &tuple) || candidates.any(|shard| shard == tuple_shard));
    }

    #[test]
    fn tuples_and_messages_survive_encoding((tuple, _) in generate_tuple_and_template()) {
        prop_assert_eq!(Tuple::decode(&tuple.encode()).unwrap().encode(), tuple.encode());
        let message = create_put(&tuple);
        prop_assert_eq!(codec::decode::<ClientMessage>(&codec::encode(&message)).unwrap(), message);
    }

    #[test]
    fn damaged_message_is_refused_or_decodes_to_a_valid_one(
        (tuple, _) in generate_tuple_and_template(),
        changes in vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let mut frame = codec::encode(&create_put(&tuple)).to_vec();
        for (index, byte) in changes {
            *index.get_mut(&mut frame) = byte;
        }
        let frame = Bytes::from(frame);
        if let Ok(message) = codec::decode::<ClientMessage>(&frame) {
            let description = format!("{:?}", message);
            prop_assert!(description.starts_with("ClientMessage"));
            prop_assert_eq!(codec::decode::<ClientMessage>(&codec::encode(&message)).unwrap(), message);
        }
        if let Ok(message) = codec::decode::<ServerMessage>(&frame) {
            prop_assert_eq!(codec::decode::<ServerMessage>(&codec::encode(&message)).unwrap(), message);
        }
    }
}

#[test]
fn template_is_keyed_exactly_when_it_binds_its_routing_key() {
    let routing = create_routing();
    let count_shards =
        |template: Template| routing.route_template(&(&template).into()).shards().len();
    assert_eq!(count_shards(template!["halo", 7, FieldType::Array]), 1);
    assert_eq!(count_shards(template!["lock", ANY]), 1);
    assert_eq!(count_shards(template!["blob", FieldType::Bytes, ANY]), 1);
    assert_eq!(count_shards(template!["a", ANY, 1, 2]), 1);
    assert_eq!(count_shards(template!["a", 1, ANY, 2]), 16);
    assert_eq!(count_shards(template!["task", FieldType::Int, ANY]), 16);
    assert_eq!(count_shards(template![ANY, 7, ANY]), 40);
}

#[test]
fn keys_of_one_tag_spread_evenly() {
    let routing = create_routing();
    let mut tuple_counts = std::collections::BTreeMap::<_, u32>::new();
    for key in 0..16_000 {
        *tuple_counts.entry(routing.route_tuple(&(&tuple!["halo", key, 0]).into())).or_default() +=
            1;
    }
    assert_eq!(tuple_counts.len(), 16);
    assert!(tuple_counts.values().all(|count| (850..1150).contains(count)), "{tuple_counts:?}");
}

#[test]
fn decoded_payload_shares_the_memory_of_its_frame() {
    let frame = codec::encode(&Payload(Bytes::from_static(b"contents")));
    let Payload(payload) = codec::decode(&frame).unwrap();
    assert_eq!(payload.as_ptr(), frame[1..].as_ptr());
}

#[test]
fn oversized_tuple_is_refused_with_its_size_and_the_limit() {
    assert_eq!(tuple!["blob", 1, vec![0_u8; MAX_TUPLE_BYTES]].validate(), Ok(()));
    let error = tuple![vec![0_u8; MAX_TUPLE_BYTES + 4096]].validate().unwrap_err();
    assert_eq!(error.to_string(), "tuple is 4294971392 bytes; the limit is 4294967296; split it");
}

#[test]
fn template_key_displays_its_short_fields() {
    let key = TemplateKey::from(&template!["task", -7, 0.5, true, FieldType::Bytes, ANY]);
    assert_eq!(key.to_string(), r#"("task", -7, 0.5, true, bytes, any)"#);
}

#[test]
fn bounded_decoding_refuses_a_list_of_many_tiny_elements() {
    let encoded = codec::encode(&vec![""; MAX_STRUCTURE_BYTES + 1]);
    assert!(codec::decode::<Vec<String>>(&encoded).is_ok());
    let error = codec::decode_bounded::<Vec<String>>(&encoded).unwrap_err();
    assert!(error.to_string().contains("limit of 1048576 bytes"), "{error}");
}

#[test]
fn bounded_decoding_accepts_the_largest_put_and_nothing_after_it() {
    let digest = Digest::compute(b"");
    let owner = ChunkOwner::Put { sequence: Sequence(u64::MAX), index: u32::MAX, digest };
    let value =
        ChunkedValue { process: ProcessId(u64::MAX), owner, length: u64::MAX, shard_count: 16_384 };
    let key = TupleKey::from(&Tuple(vec![Value::Int(i64::MAX); 64]));
    let tuple = NewTuple { key, body: TupleBody::Chunked(Box::new(value)) };
    let operation = Operation::Put(vec![tuple; MAX_CALL_PART_COUNT].into());
    let encoded = codec::encode(&operation);
    assert!(encoded.len() > MAX_STRUCTURE_BYTES);
    assert!(codec::decode_bounded(&encoded) == Ok(operation));
    assert!(codec::decode_bounded::<Operation>(&[&encoded[..], &[0]].concat().into()).is_err());
}
