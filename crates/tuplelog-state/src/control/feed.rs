//! The control feed: checkpoints, finished processes and deleted spaces, in order of version.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, Range};

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::control::FeedUpdate;
use tuplelog_protocol::ids::{FeedVersion, ProcessId, SpaceId};
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;

/// How many finishes and deletions are kept as separate changes. It shapes the pages, but not the
/// state that a reader reaches.
pub(super) const RECENT_END_COUNT: usize = 4 * MAX_PAGE_LENGTH;

/// Holds one change for each unfinished process that has a checkpoint, and the recent finishes and
/// deletions. A reader from before those gets the complete sets instead, which is correct because
/// both only grow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Feed {
    pub(super) version: FeedVersion,
    pub(super) changes: BTreeMap<FeedVersion, Change>,
    pub(super) checkpoint_versions: BTreeMap<ProcessId, FeedVersion>,
    /// The versions of the finishes and deletions in `changes`, oldest first.
    pub(super) end_versions: VecDeque<FeedVersion>,
    /// The newest finish or deletion that was dropped from `changes`.
    pub(super) compacted_version: FeedVersion,
    pub(super) finished: RangeSet<u64>,
    pub(super) deleted_spaces: Vec<SpaceId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Change {
    Checkpoint(ProcessId, CheckpointMark),
    Finished(Range<u64>),
    /// A space, and its processes that had not finished. They are one change so that no page
    /// deletes a space whose processes could still write to it.
    SpaceDeleted(SpaceId, Vec<Range<u64>>),
}

impl Feed {
    pub fn version(&self) -> FeedVersion {
        self.version
    }

    /// Returns the last published checkpoint of an unfinished process.
    pub fn get_checkpoint(&self, process: ProcessId) -> Option<CheckpointMark> {
        match self.changes.get(self.checkpoint_versions.get(&process)?)? {
            Change::Checkpoint(_, mark) => Some(*mark),
            Change::Finished(_) | Change::SpaceDeleted(..) => None,
        }
    }

    pub fn publish_checkpoint(&mut self, process: ProcessId, mark: CheckpointMark) {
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

    pub fn publish_finish(&mut self, process: ProcessId) {
        self.mark_finished(process);
        self.append_end(Change::Finished(get_id_range(process)));
    }

    pub fn publish_deletion(&mut self, space: SpaceId, unfinished: &[ProcessId]) {
        unfinished.iter().for_each(|&process| self.mark_finished(process));
        let ranges: RangeSet<u64> = unfinished.iter().copied().map(get_id_range).collect();
        self.deleted_spaces.push(space);
        self.append_end(Change::SpaceDeleted(space, ranges.into_iter().collect()));
    }

    pub fn read_page(&self, after: FeedVersion) -> FeedUpdate {
        let mut update = FeedUpdate { from: after, to: after, ..FeedUpdate::default() };
        let mut finished = RangeSet::new();
        let changes = self.changes.range((Bound::Excluded(after), Bound::Unbounded));
        for (&version, change) in changes.take(MAX_PAGE_LENGTH) {
            update.to = version;
            match change {
                Change::Checkpoint(process, mark) => update.checkpoints.push((*process, *mark)),
                Change::Finished(range) => finished.insert(range.clone()),
                Change::SpaceDeleted(space, ranges) => {
                    update.deleted_spaces.push(*space);
                    finished.extend(ranges.iter().cloned());
                }
            }
        }
        if after < self.compacted_version {
            finished = self.finished.clone();
            update.deleted_spaces = self.deleted_spaces.clone();
        }
        update.finished = finished.into_iter().collect();
        update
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
