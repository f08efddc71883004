//! No input makes a decoder panic, and whatever it accepts can be shown and encoded again.

use std::fmt::Debug;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::codec;
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::message::{ClientMessage, ServerMessage};
use tuplelog_protocol::peer::{AgentMessage, HolderRequest, HolderResponse, WorkerMessage};
use tuplelog_protocol::shim::{ShimReply, ShimRequest};
use tuplelog_protocol::tuple::Tuple;
use tuplelog_protocol::value::{Array, Composite, FieldHeader, Value};
use tuplelog_replication::PeerMessage;
use tuplelog_wire_fixture::{Fuzzer, list_seeds};

const MUTATION_COUNT: usize = 20;

fn mutate_messages<T: DeserializeOwned + Serialize + Debug>(fuzzer: &mut Fuzzer) {
    let encoding = codec::encode(&fuzzer.generate_value::<T>());
    for _ in 0..MUTATION_COUNT {
        let Ok(message) = codec::decode_bounded::<T>(&fuzzer.mutate_bytes(&encoding)) else {
            continue;
        };
        let copy: T = codec::decode(&codec::encode(&message)).unwrap();
        assert_eq!(format!("{copy:?}"), format!("{message:?}"));
    }
}

#[test]
fn mutated_message_is_refused_or_survives_encoding() {
    for seed in list_seeds(2000) {
        let fuzzer = &mut Fuzzer::new(seed);
        mutate_messages::<ClientMessage>(fuzzer);
        mutate_messages::<ServerMessage>(fuzzer);
        mutate_messages::<PeerMessage>(fuzzer);
        mutate_messages::<WorkerMessage>(fuzzer);
        mutate_messages::<AgentMessage>(fuzzer);
        mutate_messages::<HolderRequest>(fuzzer);
        mutate_messages::<HolderResponse>(fuzzer);
        mutate_messages::<ShimRequest>(fuzzer);
        mutate_messages::<ShimReply>(fuzzer);
    }
}

fn decode_values(encoding: &Bytes) {
    if let Ok(tuple) = Tuple::decode(encoding) {
        let key = TupleKey::from(&tuple);
        assert_eq!(TupleKey::from_bytes(key.as_bytes()).as_ref(), Some(&key), "{tuple}");
        assert_eq!(Tuple::decode(&tuple.encode()).unwrap().to_string(), tuple.to_string());
    }
    let _ = Composite::decode(encoding);
    if let Ok((FieldHeader::Array(header), _)) = codec::decode_prefix(encoding) {
        let _ = header.validate();
    }
    if let Some(template) = TemplateKey::from_bytes(encoding) {
        let key = TupleKey::from_bytes(encoding);
        assert!(key.is_none_or(|key| template.matches(key.fields())), "{template}");
        assert!(!template.to_string().is_empty());
    }
}

#[test]
fn mutated_tuple_or_key_is_refused_or_valid() {
    let array = Array::from_elements(&[2, 1, 3], &[1_i16; 6]).unwrap();
    let arrays = vec![array.clone(), Array::from_elements::<f64>(&[0, 2], &[]).unwrap()];
    let composite = Composite { description: "{}".into(), is_elementwise: true, arrays };
    for seed in list_seeds(2000) {
        let mut fuzzer = Fuzzer::new(seed);
        let tuple =
            Tuple(vec![fuzzer.generate_value(), array.clone().into(), composite.clone().into()]);
        for encoding in [
            tuple.encode(),
            composite.encode(),
            codec::encode(&fuzzer.generate_value::<Value>()),
            Bytes::copy_from_slice(TupleKey::from(&tuple).as_bytes()),
        ] {
            (0..MUTATION_COUNT).for_each(|_| decode_values(&fuzzer.mutate_bytes(&encoding)));
        }
    }
}
