//! Tuple indexes: one for each shape of template that a space uses, built on demand.
//!
//! An index only makes a lookup faster. The records that it does not cover yet are scanned, and
//! every candidate is compared with the template, so no result depends on which indexes exist.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tuplelog_collections::PackedSet;
use tuplelog_protocol::ids::{SpaceId, TupleId};
use tuplelog_protocol::key::{Fields, TemplateKey};

use super::index_entries::{Entry, IndexEntries};
use super::shape::{Shape, hash_template};
use super::store::{TupleRecord, TupleStore};

/// The records that one command adds to an incomplete index, or that one maintenance step frees.
/// A step of a build takes about 2 ms.
const STEP_LENGTH: usize = if cfg!(test) { 4 } else { 1 << 15 };
/// A store with at most this many records is scanned faster than a log entry commits.
const MAX_SCAN_LENGTH: usize = 128;
/// Every put updates each index of its space that has its types. This bounds that cost.
const MAX_INDEX_COUNT_PER_SPACE: usize = if cfg!(test) { 4 } else { 64 };
/// An index is dropped after it has been unused for this many commands plus
/// [`IDLE_COMMANDS_PER_RECORD`] per record, so rebuilding never costs much per command.
const MIN_IDLE_COMMAND_COUNT: u64 = if cfg!(test) { 16 } else { 1 << 20 };
const IDLE_COMMANDS_PER_RECORD: u64 = if cfg!(test) { 0 } else { 8 };
const EXPIRY_INTERVAL_COMMANDS: u64 = MIN_IDLE_COMMAND_COUNT / 4;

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

    /// Adds at most `record_count` of the records that the index does not cover yet.
    fn advance_build(&mut self, space: SpaceId, store: &TupleStore, record_count: usize) {
        let Some(cursor) = self.build_cursor else { return };
        let mut records = store.iter_from(cursor);
        let make_entry = |(id, record): (TupleId, &TupleRecord)| -> Option<Entry> {
            Some((self.shape.hash_tuple(record.get_live_key(space)?.fields())?, id))
        };
        self.entries.insert_all(records.by_ref().take(record_count).filter_map(make_entry));
        self.build_cursor = records.next().map(|(id, _)| id);
    }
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
    pub fn rebuild(&mut self, store: &TupleStore) {
        for (&space, indexes) in &mut self.spaces {
            for index in indexes {
                index.build_cursor = Some(TupleId::default());
                index.advance_build(space, store, usize::MAX);
            }
        }
    }

    /// Creates the index for `template` if it is missing, and builds one more step of it.
    pub fn prepare_index(&mut self, space: SpaceId, template: &TemplateKey, store: &TupleStore) {
        let indexes = self.spaces.entry(space).or_default();
        let position = indexes
            .iter()
            .position(|index| index.shape.is_shape_of(template))
            .unwrap_or_else(|| {
                if indexes.len() == MAX_INDEX_COUNT_PER_SPACE {
                    indexes.sort_by_key(|index| index.last_use);
                    self.garbage.extend(indexes.remove(0).entries.into_sets());
                }
                indexes.push(Index::new(Shape::from(template), 0));
                indexes.len() - 1
            });
        let index = &mut indexes[position];
        index.last_use = self.command_count;
        index.advance_build(space, store, STEP_LENGTH);
    }

    /// Returns whether [`Self::find_matches`] needs no long scan for `template`.
    pub fn is_ready(&self, space: SpaceId, template: &TemplateKey, store: &TupleStore) -> bool {
        store.record_count() <= MAX_SCAN_LENGTH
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
    pub fn count_command(&mut self, store: &TupleStore) {
        self.command_count += 1;
        if !self.command_count.is_multiple_of(EXPIRY_INTERVAL_COMMANDS) {
            return;
        }
        let idle_limit =
            MIN_IDLE_COMMAND_COUNT + IDLE_COMMANDS_PER_RECORD * store.record_count() as u64;
        self.spaces.retain(|_, indexes| {
            let idle_indexes =
                indexes.extract_if(.., |index| self.command_count - index.last_use > idle_limit);
            self.garbage.extend(idle_indexes.flat_map(|index| index.entries.into_sets()));
            !indexes.is_empty()
        });
    }

    /// Frees some entries of dropped indexes, and returns whether more remain.
    pub fn free_garbage(&mut self) -> bool {
        if let Some(entries) = self.garbage.last_mut() {
            entries.remove_lowest(STEP_LENGTH);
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
