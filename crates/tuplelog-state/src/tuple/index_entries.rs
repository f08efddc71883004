//! The entries of one tuple index: tuple ids by hash and then by age, in 8 bytes each.

use std::collections::BTreeMap;

use tuplelog_collections::{PackedSet, SetLoader};
use tuplelog_protocol::ids::TupleId;

/// The hash of the bound fields of a tuple, and its id.
pub(super) type Entry = (u64, TupleId);

/// An entry keeps only the low bits of its hash, so a lookup may return ids of other hashes.
#[derive(Debug)]
pub(super) struct IndexEntries {
    /// One for each range of 2^32 ids that has an entry. A lookup visits them oldest first, and a
    /// shard starts a new one about once a day at 50,000 puts a second.
    partitions: BTreeMap<u64, Partition>,
    packing: Packing,
}

#[derive(Debug, Default)]
struct Partition {
    set: PackedSet,
    /// The entries that are loaded and not merged yet.
    loader: Option<SetLoader>,
}

#[derive(Clone, Copy, Debug)]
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

impl Default for IndexEntries {
    fn default() -> Self {
        Self::new(u32::BITS)
    }
}

impl IndexEntries {
    pub fn new(id_bit_count: u32) -> Self {
        Self { partitions: BTreeMap::new(), packing: Packing { id_bit_count } }
    }

    /// Iterates over the ids from `start` on that were inserted with `hash`, and perhaps others,
    /// oldest first. Every loaded entry must be merged.
    pub fn iter_candidates(&self, hash: u64, start: TupleId) -> impl Iterator<Item = TupleId> {
        let (packing, id_mask) = (self.packing, self.packing.get_id_mask());
        let partitions = self.partitions.range(packing.get_partition_number(start)..);
        partitions.flat_map(move |(number, partition)| {
            debug_assert!(partition.loader.is_none(), "partition {number} is being loaded");
            let base = number << packing.id_bit_count;
            let first_value = packing.pack_entry((hash, start.max(TupleId(base))));
            (partition.set.iter_from(first_value))
                .take_while(move |value| value & !id_mask == first_value & !id_mask)
                .map(move |value| TupleId(base | value & id_mask))
        })
    }

    pub fn insert(&mut self, entry: Entry) {
        let number = self.packing.get_partition_number(entry.1);
        self.partitions.entry(number).or_default().set.insert(self.packing.pack_entry(entry));
    }

    /// Adds `entry` several times faster than [`Self::insert`], if [`Self::merge`] follows for many.
    pub fn load(&mut self, entry: Entry) {
        let number = self.packing.get_partition_number(entry.1);
        let loader = &mut self.partitions.entry(number).or_default().loader;
        loader.get_or_insert_default().toggle(self.packing.pack_entry(entry));
    }

    /// Merges about `budget` loaded entries, in batches of at least `min_batch_length`. Returns the
    /// rest of `budget`: if that is not 0, no such batch remains.
    pub fn merge(&mut self, min_batch_length: usize, mut budget: usize) -> usize {
        self.partitions.retain(|_, Partition { set, loader }| {
            if let Some(loader) = loader {
                budget = loader.merge_into(set, min_batch_length, budget);
            }
            loader.take_if(|loader| loader.count_changes() == 0);
            loader.is_some() || !set.is_empty()
        });
        budget
    }

    /// Removes `entry`, which must have been inserted or loaded.
    pub fn remove(&mut self, entry: Entry) {
        let (number, value) =
            (self.packing.get_partition_number(entry.1), self.packing.pack_entry(entry));
        let Partition { set, loader } =
            self.partitions.get_mut(&number).expect("an entry has a partition");
        if !set.remove(value) {
            loader.as_mut().expect("an entry that is not merged is loaded").toggle(value);
        } else if set.is_empty() && loader.is_none() {
            self.partitions.remove(&number);
        }
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        let estimate_bytes = |Partition { set, loader }: &Partition| {
            let loaded_count = loader.as_ref().map_or(0, SetLoader::count_changes);
            set.estimate_memory_bytes() + (loaded_count * size_of::<u64>()) as u64
        };
        self.partitions.values().map(estimate_bytes).sum()
    }

    /// Returns the sets, for a caller that frees them in steps.
    pub fn into_sets(self) -> impl Iterator<Item = PackedSet> {
        self.partitions.into_values().map(|partition| partition.set)
    }
}
