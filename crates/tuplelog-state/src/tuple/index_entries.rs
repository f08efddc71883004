//! The entries of one tuple index: tuple ids by hash and then by age, in 8 bytes each.

use std::collections::BTreeMap;

use tuplelog_collections::PackedSet;
use tuplelog_protocol::ids::TupleId;

/// The bits of a tuple id that an entry holds. The others choose its partition.
const ID_BIT_COUNT: u32 = if cfg!(test) { 5 } else { 32 };
const ID_MASK: u64 = (1 << ID_BIT_COUNT) - 1;

/// The hash of the bound fields of a tuple, and its id.
pub(super) type Entry = (u64, TupleId);

/// An entry keeps only the low bits of its hash, so a lookup may return ids of other hashes.
#[derive(Debug, Default)]
pub(super) struct IndexEntries {
    /// One set for each range of 2^32 ids that has an entry. A lookup visits them oldest first, and
    /// a shard starts a new one about once a day at 50,000 puts a second.
    partitions: BTreeMap<u64, PackedSet>,
}

fn get_partition_number(id: TupleId) -> u64 {
    id.0 >> ID_BIT_COUNT
}

fn pack_entry((hash, id): Entry) -> u64 {
    hash << ID_BIT_COUNT | id.0 & ID_MASK
}

impl IndexEntries {
    /// Iterates over the ids that were inserted with `hash`, and perhaps others, oldest first.
    pub fn iter_candidates(&self, hash: u64) -> impl Iterator<Item = TupleId> {
        let start = pack_entry((hash, TupleId(0)));
        self.partitions.iter().flat_map(move |(number, set)| {
            let values = set.iter_from(start).take_while(move |value| value & !ID_MASK == start);
            values.map(move |value| TupleId(number << ID_BIT_COUNT | value & ID_MASK))
        })
    }

    pub fn insert(&mut self, entry: Entry) {
        self.partitions.entry(get_partition_number(entry.1)).or_default().insert(pack_entry(entry));
    }

    /// Adds `entries`, which are in order of id, several times faster than one by one.
    pub fn insert_all(&mut self, entries: impl Iterator<Item = Entry>) {
        let mut entries = entries.peekable();
        while let Some(number) = entries.peek().map(|entry| get_partition_number(entry.1)) {
            let is_in_partition = |entry: &Entry| get_partition_number(entry.1) == number;
            let mut values: Vec<u64> =
                std::iter::from_fn(|| entries.next_if(is_in_partition)).map(pack_entry).collect();
            values.sort_unstable();
            self.partitions.entry(number).or_default().insert_sorted(&values);
        }
    }

    pub fn remove(&mut self, entry: Entry) {
        let number = get_partition_number(entry.1);
        if let Some(set) = self.partitions.get_mut(&number) {
            set.remove(pack_entry(entry));
            if set.is_empty() {
                self.partitions.remove(&number);
            }
        }
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        self.partitions.values().map(PackedSet::estimate_memory_bytes).sum()
    }

    /// Returns the sets, for a caller that frees them in steps.
    pub fn into_sets(self) -> impl Iterator<Item = PackedSet> {
        self.partitions.into_values()
    }
}
