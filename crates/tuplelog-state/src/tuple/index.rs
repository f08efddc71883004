//! One tuple index: the live tuples of a scope, for the templates of one shape.

use serde::{Deserialize, Serialize};
use tuplelog_collections::PackedSet;
use tuplelog_protocol::ids::TupleId;
use tuplelog_protocol::key::{Fields, TemplateKey};

use super::index_entries::IndexEntries;
use super::limits::TupleLimits;
use super::scope::Scope;
use super::shape::{Shape, hash_template};
use super::store::TupleStore;

/// A build step scans this many records for each tuple that it may load. Each step is one consensus
/// round, and a record that is only pinned, or is in another space, needs no hash.
const SCANNED_RECORDS_PER_TUPLE: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    /// The tuples before this one are loaded.
    Scanning(TupleId),
    /// Every tuple is loaded, and some are not merged.
    Merging,
    Complete,
}

impl Default for Progress {
    fn default() -> Self {
        Self::Scanning(TupleId::default())
    }
}

/// A snapshot has only the definition of an index.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Index {
    pub shape: Shape,
    /// The number of commands that the shard had applied at the last logged use.
    pub last_use: u64,
    /// The live tuples of the shape, by the hash of their bound fields and then by age.
    #[serde(skip)]
    entries: IndexEntries,
    #[serde(skip)]
    progress: Progress,
}

impl Index {
    /// Returns an index whose build has not started.
    pub fn new(shape: Shape, last_use: u64, limits: &TupleLimits) -> Self {
        let entries = IndexEntries::new(limits.index_id_bit_count);
        Self { shape, last_use, entries, progress: Progress::default() }
    }

    pub fn clone_definition(&self, limits: &TupleLimits) -> Self {
        Self::new(self.shape.clone(), self.last_use, limits)
    }

    pub fn is_complete(&self) -> bool {
        self.progress == Progress::Complete
    }

    /// Loads or merges about `step_length` tuples.
    pub fn advance_build(&mut self, scope: Scope, store: &TupleStore, step_length: usize) {
        let mut budget = step_length;
        if let Progress::Scanning(cursor) = self.progress {
            // A frequent value fills one batch, which no later step could merge in bounded time.
            budget = self.entries.merge(step_length, budget);
            let mut records = store.iter_scope(scope, cursor);
            let keys = (records.by_ref().take(budget.saturating_mul(SCANNED_RECORDS_PER_TUPLE)))
                .filter_map(|(id, key)| Some((id, key?)));
            for (id, key) in keys.take(budget) {
                budget -= 1;
                if let Some(hash) = self.shape.hash_tuple(key.fields()) {
                    self.entries.load((hash, id));
                }
            }
            self.progress =
                records.next().map_or(Progress::Merging, |(id, _)| Progress::Scanning(id));
        }
        if self.progress == Progress::Merging && self.entries.merge(1, budget) > 0 {
            self.progress = Progress::Complete;
        }
    }

    /// Iterates over the matches of `template` and perhaps other tuples, oldest first. The index
    /// must be complete.
    pub fn iter_candidates(&self, template: &TemplateKey) -> impl Iterator<Item = TupleId> {
        self.entries.iter_candidates(hash_template(template), TupleId::default())
    }

    /// Adds the newest tuple of the scope, unless the scan will reach it.
    pub fn insert(&mut self, id: TupleId, fields: Fields<'_>) {
        if let Some(hash) = self.hash_covered_tuple(id, fields) {
            self.entries.insert((hash, id));
        }
    }

    pub fn remove(&mut self, id: TupleId, fields: Fields<'_>) {
        if let Some(hash) = self.hash_covered_tuple(id, fields) {
            self.entries.remove((hash, id));
        }
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        self.entries.estimate_memory_bytes()
    }

    /// Returns the entries, for a caller that frees them in steps.
    pub fn into_sets(self) -> impl Iterator<Item = PackedSet> {
        self.entries.into_sets()
    }

    fn hash_covered_tuple(&self, id: TupleId, fields: Fields<'_>) -> Option<u64> {
        match self.progress {
            Progress::Scanning(cursor) if id >= cursor => None,
            _ => self.shape.hash_tuple(fields),
        }
    }
}
