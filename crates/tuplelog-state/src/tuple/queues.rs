//! The queues of a shard: the live tuples of a space that have the same tag.
//!
//! They are derived from the tuples. The admission of a leader reads their sizes, and an index
//! build or a scan visits one queue instead of the whole shard.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{SpaceId, TupleId};
use tuplelog_protocol::key::{FieldKey, Fields, TemplateKey};
use tuplelog_protocol::value::FieldType;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::byte_count::ByteCount;
use super::index_entries::IndexEntries;

/// A hash of a space and a tag. The tuples whose first field is not a string share one queue. A
/// snapshot names its indexes by it, so the hash function is stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueueId(u64);

impl QueueId {
    /// Returns the queue of the tuple with `fields`.
    pub fn new(space: SpaceId, mut fields: Fields<'_>) -> Self {
        let tag = fields.next().filter(|field| field.field_type() == Some(FieldType::Str));
        Self(xxh3_64_with_seed(tag.map_or(&[], FieldKey::as_bytes), space.0))
    }

    /// Returns the queue of every match of `template`, unless it accepts several tags.
    pub(super) fn from_template(space: SpaceId, template: &TemplateKey) -> Option<Self> {
        let first_field = template.fields().next()?;
        (first_field.field_type()? != FieldType::Str || first_field.is_bound())
            .then(|| Self::new(space, template.fields()))
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct QueueSize {
    pub tuple_count: usize,
    pub bytes: ByteCount,
}

/// The queues that are not empty.
#[derive(Debug, Default)]
pub(super) struct Queues {
    sizes: FxHashMap<QueueId, QueueSize>,
    members: IndexEntries,
}

impl Queues {
    pub fn get_size(&self, queue: QueueId) -> QueueSize {
        self.sizes.get(&queue).copied().unwrap_or_default()
    }

    /// Iterates over the tuples of `queue` from `start` on, and perhaps others, oldest first.
    pub fn iter_candidates(&self, queue: QueueId, start: TupleId) -> impl Iterator<Item = TupleId> {
        self.members.iter_candidates(queue.0, start)
    }

    pub fn add_tuple(&mut self, queue: QueueId, id: TupleId, length: ByteCount) {
        self.count_tuple(queue, length);
        self.members.insert((queue.0, id));
    }

    pub fn remove_tuple(&mut self, queue: QueueId, id: TupleId, length: ByteCount) {
        let Entry::Occupied(mut size) = self.sizes.entry(queue) else {
            unreachable!("a live tuple is in its queue")
        };
        size.get_mut().tuple_count -= 1;
        size.get_mut().bytes -= length;
        if size.get().tuple_count == 0 {
            size.remove();
        }
        self.members.remove((queue.0, id));
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        (2 * self.sizes.len() * size_of::<(QueueId, QueueSize)>()) as u64
            + self.members.estimate_memory_bytes()
    }

    fn count_tuple(&mut self, queue: QueueId, length: ByteCount) {
        let size = self.sizes.entry(queue).or_default();
        size.tuple_count += 1;
        size.bytes += length;
    }
}

impl FromIterator<(QueueId, TupleId, ByteCount)> for Queues {
    /// Takes the queue, the id and the length of each live tuple.
    fn from_iter<T: IntoIterator<Item = (QueueId, TupleId, ByteCount)>>(tuples: T) -> Self {
        let mut queues = Self::default();
        for (queue, id, length) in tuples {
            queues.count_tuple(queue, length);
            queues.members.load((queue.0, id));
        }
        queues.members.merge(1, usize::MAX);
        queues
    }
}
