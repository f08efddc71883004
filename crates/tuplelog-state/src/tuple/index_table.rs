//! The indexes of a shard: one for each tag and shape of template in use, built on demand.
//!
//! An index only makes a lookup faster. Without one the scope of the template is scanned, and every
//! candidate is compared with the template, so no result depends on which indexes exist.

use std::collections::BTreeMap;

use either::Either;
use serde::{Deserialize, Serialize};
use tuplelog_collections::PackedSet;
use tuplelog_protocol::ids::{SpaceId, TupleId};
use tuplelog_protocol::key::{Fields, TemplateKey};

use super::index::Index;
use super::limits::{IndexEviction, TupleLimits};
use super::queues::QueueId;
use super::scope::Scope;
use super::shape::Shape;
use super::store::TupleStore;

/// The indexes of the templates that determine their queue. `None` until `PartitionIndexes`, which
/// the logs of formats 1 and 2 lack: every index then covers a whole space.
pub(super) type QueueIndexes = Option<BTreeMap<Scope, Vec<Index>>>;

/// The approximate memory of an index without entries.
const INDEX_BYTES: u64 = 1400;

/// The indexes that a `DropIndexes` command drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSelection {
    /// An index stays if it was used once the shard had applied this many commands.
    pub used_before: u64,
    /// So do this many most recently used indexes of each scope that is too long to be scanned.
    pub kept_count: usize,
}

impl IndexSelection {
    /// Returns the last use before which one of `indexes`, of a scope of `record_count`, is dropped.
    fn get_threshold(self, indexes: &[Index], record_count: usize, limits: &TupleLimits) -> u64 {
        if record_count <= limits.max_scan_length || self.kept_count == 0 {
            return self.used_before;
        }
        let Some(position) = indexes.len().checked_sub(self.kept_count) else { return 0 };
        let mut last_uses: Vec<_> = indexes.iter().map(|index| index.last_use).collect();
        self.used_before.min(*last_uses.select_nth_unstable(position).1)
    }
}

/// Which indexes exist is a function of the log, so that a follower has the indexes of its leader,
/// and a snapshot can name those to rebuild.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct IndexTable {
    spaces: BTreeMap<SpaceId, Vec<Index>>,
    command_count: u64,
    /// A snapshot has them after the other fields of the state.
    #[serde(skip)]
    pub queues: QueueIndexes,
    /// The entries of dropped indexes, which maintenance frees in steps.
    #[serde(skip)]
    garbage: Vec<PackedSet>,
}

impl IndexTable {
    /// Returns a copy without entries, for a snapshot.
    pub fn clone_definitions(&self, limits: &TupleLimits) -> Self {
        let clone_all = |indexes: &Vec<Index>| -> Vec<Index> {
            indexes.iter().map(|index| index.clone_definition(limits)).collect()
        };
        Self {
            spaces: self.spaces.iter().map(|(&space, all)| (space, clone_all(all))).collect(),
            command_count: self.command_count,
            queues: (self.queues.as_ref())
                .map(|queues| queues.iter().map(|(&scope, all)| (scope, clone_all(all))).collect()),
            garbage: Vec::new(),
        }
    }

    /// Fills the indexes that a snapshot named.
    pub fn rebuild(&mut self, store: &TupleStore, limits: &TupleLimits) {
        self.retain_indexes(|scope, index| {
            *index = index.clone_definition(limits);
            index.advance_build(scope, store, usize::MAX);
            true
        });
    }

    pub fn is_partitioned(&self) -> bool {
        self.queues.is_some()
    }

    /// Drops the indexes of whole spaces, and from now on gives each queue its own.
    pub fn partition(&mut self) {
        if !self.is_partitioned() {
            self.retain_indexes(|_, _| false);
            self.queues = Some(BTreeMap::new());
        }
    }

    /// Creates the index for `template` if it is missing, and builds `step_length` more tuples of
    /// it. A short queue gets none, so that a tag for each tuple costs no index for each.
    pub fn prepare_index(
        &mut self,
        space: SpaceId,
        template: &TemplateKey,
        step_length: usize,
        store: &TupleStore,
        limits: &TupleLimits,
    ) {
        let scope = self.get_scope(space, template);
        let indexes = match self.queues.as_mut().filter(|_| scope.queue.is_some()) {
            None => self.spaces.entry(space).or_default(),
            Some(queues) if store.count_scope(scope) > limits.max_scan_length => {
                queues.entry(scope).or_default()
            }
            Some(_) => return,
        };
        let position = indexes.iter().position(|index| index.shape.is_shape_of(template));
        let position = position.unwrap_or_else(|| {
            while indexes.len() >= limits.max_index_count {
                let evicted = evict_index(indexes, limits.index_eviction, self.command_count);
                self.garbage.extend(evicted.into_sets());
            }
            indexes.push(Index::new(Shape::from(template), 0, limits));
            indexes.len() - 1
        });
        indexes[position].last_use = self.command_count;
        indexes[position].advance_build(scope, store, step_length);
    }

    /// Returns whether [`Self::find_matches`] needs no long scan for `template`.
    pub fn is_ready(
        &self,
        space: SpaceId,
        template: &TemplateKey,
        store: &TupleStore,
        limits: &TupleLimits,
    ) -> bool {
        let scope = self.get_scope(space, template);
        store.count_scope(scope) <= limits.max_scan_length
            || self.get_complete_index(scope, template).is_some()
    }

    /// Iterates over the live tuples that `template` matches, oldest first.
    pub fn find_matches(
        &self,
        space: SpaceId,
        template: &TemplateKey,
        store: &TupleStore,
    ) -> impl Iterator<Item = TupleId> {
        let scope = self.get_scope(space, template);
        let candidates = match self.get_complete_index(scope, template) {
            Some(index) => Either::Left(store.iter_keys(space, index.iter_candidates(template))),
            None => Either::Right(store.iter_scope(scope, TupleId::default())),
        };
        candidates.filter_map(|(id, key)| template.matches(key?.fields()).then_some(id))
    }

    /// Counts the matches of `template`, up to `max_count`. With an index it reads no record, so it
    /// also counts the tuples whose hash collides.
    pub fn estimate_match_count(
        &self,
        space: SpaceId,
        template: &TemplateKey,
        store: &TupleStore,
        max_count: usize,
    ) -> usize {
        match self.get_complete_index(self.get_scope(space, template), template) {
            Some(index) => index.iter_candidates(template).take(max_count).count(),
            None => self.find_matches(space, template, store).take(max_count).count(),
        }
    }

    /// Adds the newest tuple.
    pub fn insert(&mut self, space: SpaceId, id: TupleId, fields: Fields<'_>) {
        for index in self.iter_covering_indexes(space, fields.clone()) {
            index.insert(id, fields.clone());
        }
    }

    pub fn remove(&mut self, space: SpaceId, id: TupleId, fields: Fields<'_>) {
        for index in self.iter_covering_indexes(space, fields.clone()) {
            index.remove(id, fields.clone());
        }
    }

    pub fn remove_space(&mut self, space: SpaceId) {
        self.retain_indexes(|scope, _| scope.space != space);
    }

    /// Advances the logical clock by one command, and drops the indexes that have become idle.
    pub fn count_command(&mut self, store: &TupleStore, limits: &TupleLimits) {
        let min_idle_count = u64::from(limits.min_idle_command_count);
        self.command_count += 1;
        let command_count = self.command_count;
        if command_count.is_multiple_of(min_idle_count / 4) {
            self.retain_indexes(|scope, index| {
                let record_count = store.count_scope(scope) as u64;
                command_count - index.last_use
                    <= min_idle_count + u64::from(limits.idle_commands_per_record) * record_count
            });
        }
    }

    pub fn command_count(&self) -> u64 {
        self.command_count
    }

    /// Returns whether [`Self::drop_indexes`] would drop any.
    pub fn has_selected(
        &self,
        selection: IndexSelection,
        store: &TupleStore,
        limits: &TupleLimits,
    ) -> bool {
        self.iter_scopes().any(|(scope, indexes)| {
            let threshold = selection.get_threshold(indexes, store.count_scope(scope), limits);
            indexes.iter().any(|index| index.last_use < threshold)
        })
    }

    pub fn drop_indexes(
        &mut self,
        selection: IndexSelection,
        store: &TupleStore,
        limits: &TupleLimits,
    ) {
        let thresholds: BTreeMap<_, _> = (self.iter_scopes())
            .map(|(scope, indexes)| {
                (scope, selection.get_threshold(indexes, store.count_scope(scope), limits))
            })
            .collect();
        self.retain_indexes(|scope, index| index.last_use >= thresholds[&scope]);
    }

    /// Returns the number of records that apply would visit in order to index `template`.
    pub fn measure_build(
        &self,
        space: SpaceId,
        template: &TemplateKey,
        store: &TupleStore,
        limits: &TupleLimits,
    ) -> usize {
        match self.is_ready(space, template, store, limits) {
            true => 0,
            false => store.count_scope(self.get_scope(space, template)),
        }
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
        let indexes = self.iter_scopes().flat_map(|(_, indexes)| indexes);
        let garbage_bytes = self.garbage.iter().map(PackedSet::estimate_memory_bytes);
        indexes.map(|index| INDEX_BYTES + index.estimate_memory_bytes()).chain(garbage_bytes).sum()
    }

    fn iter_scopes(&self) -> impl Iterator<Item = (Scope, &[Index])> {
        let spaces = self.spaces.iter().map(|(&space, indexes)| (space.into(), &indexes[..]));
        spaces.chain(self.queues.iter().flatten().map(|(&scope, indexes)| (scope, &indexes[..])))
    }

    fn get_scope(&self, space: SpaceId, template: &TemplateKey) -> Scope {
        if self.is_partitioned() { Scope::enclose_template(space, template) } else { space.into() }
    }

    fn get_complete_index(&self, scope: Scope, template: &TemplateKey) -> Option<&Index> {
        let indexes = match scope.queue {
            Some(_) => self.queues.as_ref()?.get(&scope),
            None => self.spaces.get(&scope.space),
        };
        indexes?.iter().find(|index| index.shape.is_shape_of(template) && index.is_complete())
    }

    fn iter_covering_indexes(
        &mut self,
        space: SpaceId,
        fields: Fields<'_>,
    ) -> impl Iterator<Item = &mut Index> {
        let scope = Scope { space, queue: Some(QueueId::new(space, fields)) };
        let queue_indexes = self.queues.as_mut().and_then(|queues| queues.get_mut(&scope));
        self.spaces.get_mut(&space).into_iter().chain(queue_indexes).flatten()
    }

    fn retain_indexes(&mut self, mut should_retain: impl FnMut(Scope, &mut Index) -> bool) {
        let mut retain_in_scope = |scope: Scope, indexes: &mut Vec<Index>| {
            let dropped = indexes.extract_if(.., |index| !should_retain(scope, index));
            self.garbage.extend(dropped.flat_map(Index::into_sets));
            !indexes.is_empty()
        };
        self.spaces.retain(|&space, indexes| retain_in_scope(space.into(), indexes));
        if let Some(queues) = &mut self.queues {
            queues.retain(|&scope, indexes| retain_in_scope(scope, indexes));
        }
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
