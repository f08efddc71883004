//! Values that release 0.1 computed. Stored data is found by them, so none may change.

use tuplelog_protocol::chunk::{ChunkOwner, ChunkedValue};
use tuplelog_protocol::ids::{CheckpointId, Digest, Incarnation, ProcessId, Sequence, SpaceId};
use tuplelog_protocol::key::TupleKey;
use tuplelog_protocol::space::{KeyRouting, Space, SpaceSettings, SpaceVersion};
use tuplelog_protocol::tuple;
use tuplelog_protocol::tuple::Tuple;
use tuplelog_protocol::value::{Array, ElementType, Order};

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn build_tuple() -> Tuple {
    let array =
        Array::new(ElementType::Int16, Order::ColumnMajor, vec![1, 2], vec![1, 0, 2, 0].into());
    tuple!["tag", -300, 0.5, true, vec![7u8; 2], array.unwrap()]
}

#[test]
fn tuple_has_its_released_encoding_key_and_shard() {
    let (tuple, key) = (build_tuple(), TupleKey::from(&build_tuple()));
    let space = Space {
        id: SpaceId(1),
        name: "ocean".into(),
        tuple_shard_count: 16_000,
        chunk_shard_count: 1,
        checkpoint_shard_count: 0,
        tag_spread: 2_000,
        settings: SpaceSettings::default(),
        version: SpaceVersion::Format3,
    };
    assert_eq!(
        format_hex(&tuple.encode()),
        "06030374616700d70401000000000000e03f0201040207070501010201020401000200"
    );
    assert_eq!(
        format_hex(key.as_bytes()),
        "6374616702570228000000000000e03f4101820707be2de3a0b7943e0ec86fb2edc823c9b776"
    );
    assert_eq!(KeyRouting::new(&space).route_tuple(&key).number, 5879);
}

#[test]
fn chunks_have_their_released_shards() {
    let shards = [0, 127, 128, 70_000, u64::MAX].map(|number| {
        let put = ChunkOwner::Put {
            sequence: Sequence(number / 2),
            index: number as u32,
            digest: Digest([200; 16]),
        };
        let checkpoint = CheckpointId { incarnation: Incarnation(number / 3), counter: number };
        [put, ChunkOwner::Checkpoint(checkpoint)].map(|owner| {
            let value = ChunkedValue {
                process: ProcessId(number),
                owner,
                length: 5 << 20,
                shard_count: 16_000,
            };
            value.chunks().last().unwrap().0.number
        })
    });
    assert_eq!(shards, [[3282, 8632], [13183, 2290], [628, 6393], [1391, 14603], [3183, 15127]]);
}
