//! A list of tuple ids in about one byte each, where a determinant row has 48.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::TupleId;

/// The entry of a block in its map, and the header of its allocation.
const OVERHEAD_BYTES: u64 = 80;

/// The difference of each id from the previous one, as a postcard varint. Matches are in ascending order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct MatchBlock(Arc<[u8]>);

impl MatchBlock {
    pub fn new(tuples: &[TupleId]) -> Self {
        let (mut bytes, mut previous) = (Vec::with_capacity(tuples.len()), 0);
        for &TupleId(id) in tuples {
            let difference = id.wrapping_sub(std::mem::replace(&mut previous, id));
            postcard::to_extend(&difference, &mut bytes).expect("a vector accepts every byte");
        }
        Self(bytes.into())
    }

    pub fn iter(&self) -> impl Iterator<Item = TupleId> {
        let (mut bytes, mut id) = (&*self.0, 0_u64);
        std::iter::from_fn(move || {
            let (difference, rest) = postcard::take_from_bytes(bytes).ok()?;
            (bytes, id) = (rest, id.wrapping_add(difference));
            Some(TupleId(id))
        })
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        self.0.len() as u64 + OVERHEAD_BYTES
    }
}
