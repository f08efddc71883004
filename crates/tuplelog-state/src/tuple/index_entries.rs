//! The entries of one tuple index: tuple ids by hash and then by age, in 8 bytes each.

use std::collections::BTreeMap;

use tuplelog_collections::PackedSet;
use tuplelog_protocol::ids::TupleId;

/// The hash of the bound fields of a tuple, and its id.
pub(super) type Entry = (u64, TupleId);

/// An entry keeps only the low bits of its hash, so a lookup may return ids of other hashes.
#[derive(Debug, Default)]
pub(super) struct IndexEntries {
    /// One set for each range of 2^32 ids that has an entry. A lookup visits them oldest first, and
    /// a shard starts a new one about once a day at 50,000 puts a second.
    partitions: BTreeMap<u64, PackedSet>,
    packing: Packing,
}

#[derive(Clone, Copy, Debug, Default)]
struct Packing {
    id_bit_count: u32,
}

impl Packing {
    fn get_id_mask(self) -> u64 {
        (1 << self.id_bit_count) - 1
    }

    fn get_partition_number(self, id: TupleId) -> u64 {
        id.0 >> self.id_bit_count
    }

    fn pack_entry(self, (hash, id): Entry) -> u64 {
        hash << self.id_bit_count | id.0 & self.get_id_mask()
    }
}

impl IndexEntries {
    pub fn new(id_bit_count: u32) -> Self {
        Self { partitions: BTreeMap::new(), packing: Packing { id_bit_count } }
    }

    /// Iterates over the ids that were inserted with `hash`, and perhaps others, oldest first.
    pub fn iter_candidates(&self, hash: u64) -> impl Iterator<Item = TupleId> {
        let start = self.packing.pack_entry((hash, TupleId(0)));
        self.partitions.iter().flat_map(move |(number, set)| {
            let values = set
                .iter_from(start)
                .take_while(move |value| value & !self.packing.get_id_mask() == start);
            values.map(move |value| {
                TupleId(number << self.packing.id_bit_count | value & self.packing.get_id_mask())
            })
        })
    }

    pub fn insert(&mut self, entry: Entry) {
        self.partitions
            .entry(self.packing.get_partition_number(entry.1))
            .or_default()
            .insert(self.packing.pack_entry(entry));
    }

    /// Adds `entries`, which are in order of id, several times faster than one by one.
    pub fn insert_all(&mut self, entries: impl Iterator<Item = Entry>) {
        let mut entries = entries.peekable();
        while let Some(number) =
            entries.peek().map(|entry| self.packing.get_partition_number(entry.1))
        {
            let is_in_partition =
                |entry: &Entry| self.packing.get_partition_number(entry.1) == number;
            let mut values: Vec<u64> = std::iter::from_fn(|| entries.next_if(is_in_partition))
                .map(|entry| self.packing.pack_entry(entry))
                .collect();
            values.sort_unstable();
            self.partitions.entry(number).or_default().insert_sorted(&values);
        }
    }

    pub fn remove(&mut self, entry: Entry) {
        let number = self.packing.get_partition_number(entry.1);
        if let Some(set) = self.partitions.get_mut(&number) {
            set.remove(self.packing.pack_entry(entry));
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
