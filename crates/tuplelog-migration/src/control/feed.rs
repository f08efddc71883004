//! The control feed: checkpoints, finished processes and deleted spaces, in order of version.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use crate::types::call::CheckpointMark;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{FeedVersion, ProcessId, SpaceId};

/// How many finishes and deletions are kept as separate changes. It shapes the pages, but not the
/// state that a reader reaches.
pub(super) const RECENT_END_COUNT: usize = 16_384;

/// Holds one change for each unfinished process that has a checkpoint, and the recent finishes and
/// deletions. A reader from before those gets the complete sets instead, which is correct because
/// both only grow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Feed {
    pub version: FeedVersion,
    pub changes: BTreeMap<FeedVersion, Change>,
    pub checkpoint_versions: BTreeMap<ProcessId, FeedVersion>,
    /// The versions of the finishes and deletions in `changes`, oldest first.
    pub end_versions: VecDeque<FeedVersion>,
    /// The newest finish or deletion that was dropped from `changes`.
    pub compacted_version: FeedVersion,
    pub finished: RangeSet<u64>,
    pub deleted_spaces: Vec<SpaceId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Checkpoint(ProcessId, CheckpointMark),
    Finished(Range<u64>),
    /// A space, and its processes that had not finished. They are one change so that no page
    /// deletes a space whose processes could still write to it.
    SpaceDeleted(SpaceId, Vec<Range<u64>>),
}

impl Feed {
    pub(crate) fn version(&self) -> FeedVersion {
        self.version
    }

    /// Returns the last published checkpoint of an unfinished process.
    pub(crate) fn get_checkpoint(&self, process: ProcessId) -> Option<CheckpointMark> {
        match self.changes.get(self.checkpoint_versions.get(&process)?)? {
            Change::Checkpoint(_, mark) => Some(*mark),
            Change::Finished(_) | Change::SpaceDeleted(..) => None,
        }
    }

    pub(crate) fn publish_checkpoint(&mut self, process: ProcessId, mark: CheckpointMark) {
        assert!(!self.finished.contains(&process.0), "process {process} has finished");
        assert!(
            (self.get_checkpoint(process))
                .is_none_or(|old| old.id < mark.id && old.sequence <= mark.sequence),
            "the checkpoint of process {process} went back to {mark:?} (R3)"
        );
        self.drop_checkpoint(process);
        self.append_change(Change::Checkpoint(process, mark));
        self.checkpoint_versions.insert(process, self.version);
    }

    pub(crate) fn publish_finish(&mut self, process: ProcessId) {
        self.mark_finished(process);
        self.append_end(Change::Finished(get_id_range(process)));
    }

    pub(crate) fn publish_deletion(&mut self, space: SpaceId, unfinished: &[ProcessId]) {
        unfinished.iter().for_each(|&process| self.mark_finished(process));
        let ranges: RangeSet<u64> = unfinished.iter().copied().map(get_id_range).collect();
        self.deleted_spaces.push(space);
        self.append_end(Change::SpaceDeleted(space, ranges.into_iter().collect()));
    }

    fn mark_finished(&mut self, process: ProcessId) {
        self.drop_checkpoint(process);
        self.finished.insert(get_id_range(process));
    }

    fn drop_checkpoint(&mut self, process: ProcessId) {
        if let Some(version) = self.checkpoint_versions.remove(&process) {
            self.changes.remove(&version);
        }
    }

    fn append_change(&mut self, change: Change) {
        self.version = self.version.next();
        self.changes.insert(self.version, change);
    }

    fn append_end(&mut self, change: Change) {
        self.append_change(change);
        self.end_versions.push_back(self.version);
        if self.end_versions.len() > RECENT_END_COUNT
            && let Some(version) = self.end_versions.pop_front()
        {
            self.changes.remove(&version);
            self.compacted_version = version;
        }
    }
}

/// Returns the range that holds only the id of `process`.
pub(super) fn get_id_range(process: ProcessId) -> Range<u64> {
    process.0..process.0 + 1
}
