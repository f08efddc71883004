//! Tuple indexes: one for each shape of template that a space uses, built on demand.
//!
//! An index only makes a lookup faster. The records that it does not cover yet are scanned, and
//! every candidate is compared with the template, so no result depends on which indexes exist.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tuplelog_collections::PackedSet;
use tuplelog_protocol::ids::{SpaceId, TupleId};
use tuplelog_protocol::key::{Fields, TemplateKey};

use super::index_entries::IndexEntries;
use super::limits::{IndexEviction, TupleLimits};
use super::shape::{Shape, hash_template};
use super::store::{TupleRecord, TupleStore};

/// A build step scans this many records for each tuple that it may insert. Each step is one consensus
/// round, and a record that is only pinned, or is in another space, needs no hash and no insertion.
const SCANNED_RECORDS_PER_TUPLE: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
struct Index {
    shape: Shape,
    /// The value of `command_count` at the last logged use.
    last_use: u64,
    /// The live tuples of the shape, by the hash of their bound fields and then by age.
    #[serde(skip)]
    entries: IndexEntries,
    /// The records from this one on are not in `entries` yet.
    #[serde(skip)]
    build_cursor: Option<TupleId>,
}

impl Index {
    fn new(shape: Shape, last_use: u64) -> Self {
        let build_cursor = Some(TupleId::default());
        Self { shape, last_use, entries: IndexEntries::default(), build_cursor }
    }

    /// Adds at most `tuple_count` of the live tuples that the index does not cover yet.
    fn advance_build(&mut self, space: SpaceId, store: &TupleStore, tuple_count: usize) {
        let Some(cursor) = self.build_cursor else { return };
        let mut records = store.iter_from(cursor);
        let entries = (records.by_ref())
            .take(tuple_count.saturating_mul(SCANNED_RECORDS_PER_TUPLE))
            .filter_map(|(id, record)| Some((record.get_live_key(space)?, id)))
            .take(tuple_count)
            .filter_map(|(key, id)| Some((self.shape.hash_tuple(key.fields())?, id)));
        self.entries.insert_all(entries);
        self.build_cursor = records.next().map(|(id, _)| id);
    }
}

fn evict_index(indexes: &mut Vec<Index>, eviction: IndexEviction, command_count: u64) -> Index {
    indexes.sort_by_key(|index| index.last_use);
    let candidate_count = match eviction {
        IndexEviction::LeastRecentlyUsed => 1,
        // The most recent ones may have been built for a batch that still waits for another.
        IndexEviction::Random => indexes.len() - indexes.len().div_ceil(8),
    };
    // Fibonacci hashing: the choice is stored format, so no library may change it.
    let hash = command_count.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    indexes.remove(hash as usize % candidate_count)
}

/// The indexes of every space. Which ones exist is a function of the log, so that a follower has
/// the indexes of its leader, and a snapshot can name those to rebuild.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct TupleIndexes {
    spaces: BTreeMap<SpaceId, Vec<Index>>,
    command_count: u64,
    /// The entries of dropped indexes, which maintenance frees in steps.
    #[serde(skip)]
    garbage: Vec<PackedSet>,
}

impl TupleIndexes {
    /// Returns a copy without entries, for a snapshot.
    pub fn clone_definitions(&self) -> Self {
        let clone_definition = |index: &Index| Index::new(index.shape.clone(), index.last_use);
        let spaces = self.spaces.iter();
        Self {
            spaces: spaces
                .map(|(&space, indexes)| (space, indexes.iter().map(clone_definition).collect()))
                .collect(),
            command_count: self.command_count,
            ..Self::default()
        }
    }

    /// Fills the indexes that a snapshot named.
    pub fn rebuild(&mut self, store: &TupleStore, limits: &TupleLimits) {
        for (&space, indexes) in &mut self.spaces {
            for index in indexes {
                index.entries = IndexEntries::new(limits.index_id_bit_count);
                index.build_cursor = Some(TupleId::default());
                index.advance_build(space, store, usize::MAX);
            }
        }
    }

    /// Creates the index for `template` if it is missing, and builds one more step of it.
    pub fn prepare_index(
        &mut self,
        space: SpaceId,
        template: &TemplateKey,
        store: &TupleStore,
        limits: &TupleLimits,
    ) {
        let indexes = self.spaces.entry(space).or_default();
        let position = indexes
            .iter()
            .position(|index| index.shape.is_shape_of(template))
            .unwrap_or_else(|| {
                while indexes.len() >= limits.max_index_count {
                    let evicted = evict_index(indexes, limits.index_eviction, self.command_count);
                    self.garbage.extend(evicted.entries.into_sets());
                }
                let entries = IndexEntries::new(limits.index_id_bit_count);
                indexes.push(Index { entries, ..Index::new(Shape::from(template), 0) });
                indexes.len() - 1
            });
        let index = &mut indexes[position];
        index.last_use = self.command_count;
        index.advance_build(space, store, limits.index_step_length);
    }

    /// Returns whether [`Self::find_matches`] needs no long scan for `template`.
    pub fn is_ready(
        &self,
        space: SpaceId,
        template: &TemplateKey,
        store: &TupleStore,
        limits: &TupleLimits,
    ) -> bool {
        store.record_count() <= limits.max_scan_length
            || self.get_index(space, template).is_some_and(|index| index.build_cursor.is_none())
    }

    /// Iterates over the live tuples that `template` matches, oldest first.
    pub fn find_matches(
        &self,
        space: SpaceId,
        template: &TemplateKey,
        store: &TupleStore,
    ) -> impl Iterator<Item = TupleId> {
        let is_match = move |record: &TupleRecord| {
            record.get_live_key(space).is_some_and(|key| template.matches(key.fields()))
        };
        let index = self.get_index(space, template);
        let hash = hash_template(template);
        let indexed_matches = index
            .into_iter()
            .flat_map(move |index| index.entries.iter_candidates(hash))
            .filter(move |&id| store.get(id).is_some_and(is_match));
        let scanned_matches = index
            .map_or(Some(TupleId::default()), |index| index.build_cursor)
            .into_iter()
            .flat_map(|cursor| store.iter_from(cursor))
            .filter_map(move |(id, record)| is_match(record).then_some(id));
        indexed_matches.chain(scanned_matches)
    }

    /// Adds the newest tuple to the complete indexes. The others reach it when they are built.
    pub fn insert(&mut self, space: SpaceId, id: TupleId, fields: Fields<'_>) {
        for index in self.spaces.get_mut(&space).into_iter().flatten() {
            if index.build_cursor.is_none()
                && let Some(hash) = index.shape.hash_tuple(fields.clone())
            {
                index.entries.insert((hash, id));
            }
        }
    }

    pub fn remove(&mut self, space: SpaceId, id: TupleId, fields: Fields<'_>) {
        for index in self.spaces.get_mut(&space).into_iter().flatten() {
            if let Some(hash) = index.shape.hash_tuple(fields.clone()) {
                index.entries.remove((hash, id));
            }
        }
    }

    pub fn remove_space(&mut self, space: SpaceId) {
        let indexes = self.spaces.remove(&space).into_iter().flatten();
        self.garbage.extend(indexes.flat_map(|index| index.entries.into_sets()));
    }

    /// Advances the logical clock by one command, and drops the indexes that have become idle.
    pub fn count_command(&mut self, store: &TupleStore, limits: &TupleLimits) {
        let min_idle_count = u64::from(limits.min_idle_command_count);
        self.command_count += 1;
        if !self.command_count.is_multiple_of(min_idle_count / 4) {
            return;
        }
        let idle_limit = min_idle_count
            + u64::from(limits.idle_commands_per_record) * store.record_count() as u64;
        self.spaces.retain(|_, indexes| {
            let idle_indexes =
                indexes.extract_if(.., |index| self.command_count - index.last_use > idle_limit);
            self.garbage.extend(idle_indexes.flat_map(|index| index.entries.into_sets()));
            !indexes.is_empty()
        });
    }

    /// Frees some entries of dropped indexes, and returns whether more remain.
    pub fn free_garbage(&mut self, limits: &TupleLimits) -> bool {
        if let Some(entries) = self.garbage.last_mut() {
            entries.remove_lowest(limits.index_step_length);
            self.garbage.pop_if(|entries| entries.is_empty());
        }
        !self.garbage.is_empty()
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        let indexes = self.spaces.values().flatten();
        let index_bytes = indexes.map(|index| index.entries.estimate_memory_bytes());
        index_bytes.chain(self.garbage.iter().map(PackedSet::estimate_memory_bytes)).sum()
    }

    fn get_index(&self, space: SpaceId, template: &TemplateKey) -> Option<&Index> {
        self.spaces.get(&space)?.iter().find(|index| index.shape.is_shape_of(template))
    }
}
