//! The length of each queue: the live tuples of a space that have the same tag.
//!
//! This is derived from the tuples, and only the admission of a leader reads it.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::key::Fields;
use tuplelog_protocol::value::FieldType;

/// What a tuple adds to its queue besides its encoding, so that small tuples count for their memory.
const TUPLE_METADATA_BYTES: u64 = 256;

/// A hash of a space and a tag. The tuples whose first field is not a string share one queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QueueId(u64);

impl QueueId {
    /// Returns the queue of the tuple with `fields`.
    pub fn new(space: SpaceId, mut fields: Fields<'_>) -> Self {
        let tag = fields.next().filter(|field| field.field_type() == Some(FieldType::Str));
        Self(FxBuildHasher.hash_one((space, tag.map(|tag| tag.as_bytes()))))
    }
}

/// The bytes of each queue that is not empty.
#[derive(Debug, Default)]
pub(super) struct QueueLengths(FxHashMap<QueueId, u64>);

impl QueueLengths {
    pub fn get_bytes(&self, queue: QueueId) -> u64 {
        self.0.get(&queue).copied().unwrap_or(0)
    }

    pub fn add_tuple(&mut self, queue: QueueId, length: u64) {
        *self.0.entry(queue).or_default() += length + TUPLE_METADATA_BYTES;
    }

    pub fn remove_tuple(&mut self, queue: QueueId, length: u64) {
        let Entry::Occupied(mut entry) = self.0.entry(queue) else {
            unreachable!("a live tuple is in its queue")
        };
        *entry.get_mut() -= length + TUPLE_METADATA_BYTES;
        if *entry.get() == 0 {
            entry.remove();
        }
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        (2 * self.0.len() * size_of::<(QueueId, u64)>()) as u64
    }
}
