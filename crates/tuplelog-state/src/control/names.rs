//! Finds the processes of a space by name and stream index.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{Digest, ProcessId, SpaceId};

use super::ControlState;
use super::spaces::iterate_ids;
use super::table::{Diff, Set};

type NameHash = [u8; 4];

/// Every process of one space, finished or not. It has only hashes, so no name is stored twice.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub(super) struct NameIndex {
    entries: Set<(NameHash, ProcessId)>,
}

fn hash_name(name: &str, stream_index: u32) -> NameHash {
    let digest = u128::from_le_bytes(Digest::compute(name.as_bytes()).0);
    (digest as u32).wrapping_add(stream_index).to_le_bytes()
}

impl NameIndex {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn insert(&mut self, name: &str, stream_index: u32, id: ProcessId) {
        self.entries.insert((hash_name(name, stream_index), id));
    }

    pub fn remove(&mut self, name: &str, stream_index: u32, id: ProcessId) {
        assert!(self.entries.remove(&(hash_name(name, stream_index), id)), "{name:?} is indexed");
    }
}

impl ControlState {
    /// Returns the name and the stream index of a process, finished or not.
    fn get_stream_name(&self, id: ProcessId) -> Option<(&Arc<str>, u32)> {
        let unfinished = self.tables.logs.get(&id).map(|log| (&log.name, log.stream_index));
        let finished =
            || self.tables.finished.get(&id).map(|row| (&row.name, row.get_stream(id).index));
        unfinished.or_else(finished)
    }

    /// Returns the name of a process, finished or not.
    pub fn get_process_name(&self, id: ProcessId) -> Option<Arc<str>> {
        Some(Arc::clone(self.get_stream_name(id)?.0))
    }

    pub(super) fn find_log(&self, space: SpaceId, name: &str, index: u32) -> Option<ProcessId> {
        let (entries, hash) =
            (&self.tables.spaces.records.get(&space)?.names.entries, hash_name(name, index));
        let candidates = entries.range((hash, ProcessId(0))..=(hash, ProcessId(u64::MAX)));
        candidates.map(|&(_, id)| id).find(|&id| {
            self.get_stream_name(id).is_some_and(|actual| (&**actual.0, actual.1) == (name, index))
        })
    }

    /// Returns stream `index` of the process `name` in `space`, finished or not. The streams after
    /// the first exist from the first open of their worker.
    pub fn find_stream(&self, space: &str, name: &str, index: u32) -> Option<ProcessId> {
        self.find_log(self.tables.spaces.find_id(space)?, name, index)
    }

    /// Lists the id, the name and the stream index of each process of `space`.
    pub(super) fn list_names(&self, space: SpaceId) -> Vec<(ProcessId, Arc<str>, u32)> {
        let get_row = |id| {
            let (name, index) = self.get_stream_name(id).expect("a space lists existing processes");
            (id, Arc::clone(name), index)
        };
        iterate_ids(&self.tables.spaces.records[&space].process_ids, ProcessId(0))
            .map(get_row)
            .collect()
    }
}
