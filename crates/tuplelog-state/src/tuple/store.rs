//! The tuples of a shard, their pins, and the outbox of the chunks that freed tuples leave behind.

use std::collections::BTreeMap;

use either::Either;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tuplelog_collections::{DecodedIdMapChanges, IdMap, IdMapChanges, PagedMap};
use tuplelog_protocol::call::{Match, MatchBody, TupleBody};
use tuplelog_protocol::chunk::{ChunkedValue, ReleaseBatch};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{OutboxPosition, SpaceId, TupleId};
use tuplelog_protocol::inspect::ShardStatistics;
use tuplelog_protocol::key::{Fields, TupleKey};
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;

use super::TupleState;
use super::byte_count::ByteCount;
use super::queues::{QueueId, Queues};
use super::scope::Scope;
use crate::PayloadChange;

/// The longest key that is stored inside its record. It makes a record 56 bytes long.
const SHORT_KEY_BYTES: usize = 38;
const _: () = assert!(size_of::<Option<TupleRecord>>() == 56);

/// The encoding of a match key.
#[derive(Clone, Debug)]
pub(super) enum StoredKey {
    Short { length: u8, bytes: [u8; SHORT_KEY_BYTES] },
    Long(Box<[u8]>),
}

impl StoredKey {
    fn new(key_bytes: &[u8]) -> Self {
        let mut bytes = [0; SHORT_KEY_BYTES];
        let Some(prefix) = bytes.get_mut(..key_bytes.len()) else {
            return Self::Long(key_bytes.into());
        };
        prefix.copy_from_slice(key_bytes);
        Self::Short { length: key_bytes.len() as u8, bytes }
    }

    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Short { length, bytes } => &bytes[..usize::from(*length)],
            Self::Long(bytes) => bytes,
        }
    }

    pub fn fields(&self) -> Fields<'_> {
        Fields::new(self.as_bytes())
    }

    fn measure_heap_bytes(&self) -> u64 {
        if let Self::Long(bytes) = self { bytes.len() as u64 } else { 0 }
    }
}

impl Serialize for StoredKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for StoredKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::new)
    }
}

/// A tuple that is live, or pinned, or both (I4).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TupleRecord {
    space: SpaceId,
    /// `None` once the tuple is removed.
    key: Option<StoredKey>,
    /// The length of the payload whose id equals that of the tuple, or 0 if there is none.
    payload_length: u32,
    /// The number of determinants that name the tuple.
    pin_count: u32,
}

impl TupleRecord {
    /// Returns the space of the tuple.
    pub fn space(&self) -> SpaceId {
        self.space
    }

    /// Returns the key of the tuple if it is live and in `space`.
    pub fn get_live_key(&self, space: SpaceId) -> Option<&StoredKey> {
        self.key.as_ref().filter(|_| self.space == space)
    }
}

/// The tuples of every space, in order of age.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct TupleStore {
    records: IdMap<TupleId, TupleRecord>,
    chunked_values: IdMap<TupleId, ChunkedValue>,
    last_id: TupleId,
    outbox: PagedMap<OutboxPosition, ChunkedValue>,
    outbox_end: OutboxPosition,
    /// The number of live tuples of each space that has had one and is not deleted.
    live_counts: BTreeMap<SpaceId, u64>,
    live_count: u64,
    live_bytes: ByteCount,
    retained_bytes: ByteCount,
    key_heap_bytes: u64,
    /// Everything that was added to `retained_bytes` since the store was loaded.
    #[serde(skip)]
    removed_bytes: u64,
    #[serde(skip)]
    queues: Queues,
}

/// The changes of the two maps of a [`TupleStore`] that have a row for each tuple.
pub(super) type RowChanges =
    (IdMapChanges<TupleId, TupleRecord>, IdMapChanges<TupleId, ChunkedValue>);
/// What the encoding of [`RowChanges`] decodes to.
pub(super) type DecodedRowChanges =
    (DecodedIdMapChanges<TupleId, TupleRecord>, DecodedIdMapChanges<TupleId, ChunkedValue>);

impl TupleStore {
    /// Returns a copy without the queues, for a snapshot.
    pub fn clone_records(&self) -> Self {
        let (records, chunked_values) = (self.records.clone(), self.chunked_values.clone());
        Self { records, chunked_values, ..self.clone_without_rows() }
    }

    /// Returns the rows that have changed since the previous call.
    pub fn take_row_changes(&mut self) -> RowChanges {
        (self.records.take_changes(), self.chunked_values.take_changes())
    }

    /// Changes the rows, and leaves the counters as they are.
    pub fn apply_row_changes(&mut self, (records, chunked_values): DecodedRowChanges) {
        self.records.apply_changes(records);
        self.chunked_values.apply_changes(chunked_values);
    }

    /// Replaces the rows by those of `other`, and leaves the counters as they are.
    pub fn adopt_rows(&mut self, other: Self) {
        (self.records, self.chunked_values) = (other.records, other.chunked_values);
    }

    /// Returns a copy without the rows and the queues, for an increment of a snapshot.
    pub fn clone_without_rows(&self) -> Self {
        Self {
            records: IdMap::default(),
            chunked_values: IdMap::default(),
            outbox: self.outbox.clone(),
            live_counts: self.live_counts.clone(),
            queues: Queues::default(),
            ..*self
        }
    }

    /// Computes the queues from the records of a snapshot.
    pub fn rebuild_queues(&mut self) {
        let tuples = self.records.iter().filter_map(|(id, record)| {
            let queue = QueueId::new(record.space, record.key.as_ref()?.fields());
            Some((queue, id, measure_tuple(&self.chunked_values, id, record.payload_length)))
        });
        self.queues = tuples.collect();
    }

    /// Completes the byte counts of a snapshot, and returns whether they lacked anything.
    pub fn restore_byte_counts(&mut self) -> bool {
        for (id, value) in self.chunked_values.iter() {
            let is_live = self.records.get(id).is_some_and(|record| record.key.is_some());
            let count = if is_live { &mut self.live_bytes } else { &mut self.retained_bytes };
            count.restore_excess(ByteCount::new(value.length));
        }
        self.live_bytes.has_excess() || self.retained_bytes.has_excess()
    }

    pub fn get_queue_size(&self, queue: QueueId) -> (u64, u64) {
        let size = self.queues.get_size(queue);
        (size.tuple_count as u64, size.bytes.get_total())
    }

    /// Returns the number of records that a scan of `scope` visits.
    pub fn count_scope(&self, scope: Scope) -> usize {
        scope.queue.map_or(self.record_count(), |queue| self.queues.get_size(queue).tuple_count)
    }

    /// Iterates over the records that a scan of `scope` visits from `start` on, oldest first. Those
    /// that are in the scope have a key.
    pub fn iter_scope(
        &self,
        Scope { space, queue }: Scope,
        start: TupleId,
    ) -> impl Iterator<Item = (TupleId, Option<&StoredKey>)> {
        let Some(queue) = queue else {
            let records = self.iter_from(start);
            return Either::Left(records.map(move |(id, record)| (id, record.get_live_key(space))));
        };
        let is_in_queue = move |key: &&StoredKey| QueueId::new(space, key.fields()) == queue;
        let candidates = self.iter_keys(space, self.queues.iter_candidates(queue, start));
        Either::Right(candidates.map(move |(id, key)| (id, key.filter(is_in_queue))))
    }

    /// Iterates over the records of `ids`. Those that are live and in `space` have a key.
    pub fn iter_keys(
        &self,
        space: SpaceId,
        ids: impl Iterator<Item = TupleId>,
    ) -> impl Iterator<Item = (TupleId, Option<&StoredKey>)> {
        self.records.get_each(ids).map(move |(id, record)| (id, record.get_live_key(space)))
    }

    /// Returns the number of records, live or only pinned.
    pub fn record_count(&self) -> usize {
        self.records.len()
    }

    /// Returns the id of the newest tuple that the shard has ever had.
    pub fn last_id(&self) -> TupleId {
        self.last_id
    }

    pub fn get(&self, id: TupleId) -> Option<&TupleRecord> {
        self.records.get(id)
    }

    pub fn prefetch_records(&self, ids: impl Iterator<Item = TupleId>) {
        self.records.prefetch_each(ids);
    }

    pub fn iter_from(&self, start: TupleId) -> impl Iterator<Item = (TupleId, &TupleRecord)> {
        self.records.iter_from(start)
    }

    pub fn iter_chunked_values(
        &self,
        start: TupleId,
    ) -> impl Iterator<Item = (TupleId, &ChunkedValue)> {
        self.chunked_values.iter_from(start)
    }

    /// Returns the length of the payload of tuple `id`, if this shard stores one.
    pub fn get_payload_length(&self, id: TupleId) -> Option<u32> {
        Some(self.get(id)?.payload_length).filter(|&length| length > 0)
    }

    /// Describes where the encoding of tuple `id`, which must exist, is stored.
    pub fn describe_match(&self, id: TupleId) -> Match {
        let body = if let Some(length) = self.get_payload_length(id) {
            MatchBody::Stored { length }
        } else if let Some(value) = self.chunked_values.get(id) {
            MatchBody::Chunked(Box::new(*value))
        } else {
            MatchBody::Inline(Payload::default())
        };
        Match { tuple: id, body }
    }

    /// Adds a tuple. Without a `key` it is already removed, and the caller must pin it.
    pub fn insert(
        &mut self,
        space: SpaceId,
        key: Option<&TupleKey>,
        body: &TupleBody,
        payload_changes: &mut Vec<PayloadChange>,
    ) -> TupleId {
        self.last_id = self.last_id.next();
        let id = self.last_id;
        let mut payload_length = 0;
        match body {
            TupleBody::Inline(Payload(bytes)) if bytes.is_empty() => {}
            TupleBody::Inline(Payload(bytes)) => {
                payload_length = bytes.len() as u32;
                payload_changes
                    .push(PayloadChange::Retain(TupleState::get_payload_id(id), bytes.clone()));
            }
            TupleBody::Chunked(value) => drop(self.chunked_values.insert(id, **value)),
        }
        let key = key.map(|key| StoredKey::new(key.as_bytes()));
        let length = measure_tuple(&self.chunked_values, id, payload_length);
        if let Some(key) = &key {
            *self.live_counts.entry(space).or_default() += 1;
            self.live_count += 1;
            self.live_bytes += length;
            self.queues.add_tuple(QueueId::new(space, key.fields()), id, length);
            self.key_heap_bytes += key.measure_heap_bytes();
        } else {
            self.retained_bytes += length;
            self.removed_bytes = self.removed_bytes.saturating_add(length.get_total());
        }
        self.records.insert(id, TupleRecord { space, key, payload_length, pin_count: 0 });
        id
    }

    /// Keeps each of `ids` until a matching [`Self::unpin`], and returns their encoded length.
    pub fn pin_all(&mut self, ids: &[TupleId]) -> ByteCount {
        let (mut pinned_count, mut total_length) = (0, ByteCount::default());
        self.records.update_each(ids, |id, record| {
            record.pin_count += 1;
            pinned_count += 1;
            total_length += measure_tuple(&self.chunked_values, id, record.payload_length);
        });
        assert_eq!(pinned_count, ids.len(), "a matched tuple exists");
        total_length
    }

    /// Drops one pin of tuple `id`, and returns its encoded length.
    pub fn unpin(&mut self, id: TupleId, payload_changes: &mut Vec<PayloadChange>) -> ByteCount {
        let record = self.records.get_mut(id).expect("a pinned tuple exists");
        record.pin_count -= 1;
        let is_unused = record.pin_count == 0 && record.key.is_none();
        let payload_length = record.payload_length;
        let length = measure_tuple(&self.chunked_values, id, payload_length);
        if is_unused {
            self.free(id, length, payload_changes);
        }
        length
    }

    /// Makes tuple `id` unmatchable and frees it unless it is pinned. Returns its key if it was live.
    pub fn remove(
        &mut self,
        id: TupleId,
        payload_changes: &mut Vec<PayloadChange>,
    ) -> Option<StoredKey> {
        let record = self.records.get_mut(id)?;
        let key = record.key.take()?;
        let TupleRecord { space, payload_length, pin_count, .. } = *record;
        let length = measure_tuple(&self.chunked_values, id, payload_length);
        if let Some(live_count) = self.live_counts.get_mut(&space) {
            *live_count -= 1;
        }
        self.live_count -= 1;
        self.live_bytes -= length;
        self.queues.remove_tuple(QueueId::new(space, key.fields()), id, length);
        self.retained_bytes += length;
        self.removed_bytes = self.removed_bytes.saturating_add(length.get_total());
        self.key_heap_bytes -= key.measure_heap_bytes();
        if pin_count == 0 {
            self.free(id, length, payload_changes);
        }
        Some(key)
    }

    /// Stops counting the tuples of a deleted space, and returns whether it has live ones.
    pub fn forget_space(&mut self, space: SpaceId) -> bool {
        self.live_counts.remove(&space).is_some_and(|live_count| live_count > 0)
    }

    pub fn has_releases(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub fn list_releases(&self, start: OutboxPosition) -> ReleaseBatch {
        let mut entries = self.outbox.iter_from(start);
        let values = entries.by_ref().take(MAX_PAGE_LENGTH).map(|entry| entry.1).collect();
        ReleaseBatch { values, end: entries.next().map_or(self.outbox_end, |entry| entry.0) }
    }

    pub fn acknowledge_releases(&mut self, end: OutboxPosition) {
        while self.outbox.pop_first_if(|position| position < end).is_some() {}
    }

    pub fn removed_bytes(&self) -> u64 {
        self.removed_bytes
    }

    pub fn get_statistics(&self) -> ShardStatistics {
        ShardStatistics {
            tuple_count: self.live_count,
            live_bytes: self.live_bytes.get_total(),
            retained_bytes: self.retained_bytes.get_total(),
            pending_release_count: self.outbox.len() as u64,
            ..ShardStatistics::default()
        }
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        self.records.estimate_memory_bytes()
            + self.chunked_values.estimate_memory_bytes()
            + self.outbox.estimate_memory_bytes()
            + self.queues.estimate_memory_bytes()
            + self.key_heap_bytes
    }

    /// Returns the encoded length of tuple `id`, which must exist.
    pub fn get_length(&self, id: TupleId) -> ByteCount {
        measure_tuple(
            &self.chunked_values,
            id,
            self.get(id).expect("the tuple exists").payload_length,
        )
    }

    /// Panics unless the counters agree with the records, and the pins with `pin_counts`.
    pub fn assert_invariants(&self, pin_counts: &BTreeMap<TupleId, u32>) {
        let (mut live_count, mut live_bytes, mut retained_bytes) =
            <(u64, ByteCount, ByteCount)>::default();
        for (id, record) in self.iter_from(TupleId::default()) {
            assert_eq!(record.pin_count, pin_counts.get(&id).copied().unwrap_or(0), "pins of {id}");
            if record.key.is_some() {
                live_count += 1;
                live_bytes += self.get_length(id);
            } else {
                assert!(record.pin_count > 0, "I4: tuple {id} is neither live nor pinned");
                retained_bytes += self.get_length(id);
            }
        }
        assert_eq!((self.live_count, self.live_bytes), (live_count, live_bytes));
        assert_eq!(self.retained_bytes, retained_bytes);
    }

    fn free(&mut self, id: TupleId, length: ByteCount, payload_changes: &mut Vec<PayloadChange>) {
        self.retained_bytes -= length;
        if self.records.remove(id).is_some_and(|record| record.payload_length > 0) {
            payload_changes.push(PayloadChange::Release(TupleState::get_payload_id(id)));
        } else if let Some(value) = self.chunked_values.remove(id) {
            self.outbox.insert(self.outbox_end, value);
            self.outbox_end = self.outbox_end.next();
        }
    }
}

fn measure_tuple(
    chunked_values: &IdMap<TupleId, ChunkedValue>,
    id: TupleId,
    payload_length: u32,
) -> ByteCount {
    if payload_length > 0 {
        return ByteCount::new(payload_length.into());
    }
    ByteCount::new(chunked_values.get(id).map_or(0, |value| value.length))
}
