//! The control feed: checkpoints, finished processes and deleted spaces, in order of version.

use std::ops::{Bound, Range};

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::control::FeedUpdate;
use tuplelog_protocol::ids::{FeedVersion, ProcessId, SpaceId};
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;

use super::table::{Diff, IdRanges, Set, Table};

/// How many finishes and deletions are kept as separate changes. It shapes the pages, but not the
/// state that a reader reaches.
pub(super) const RECENT_END_COUNT: usize = 4 * MAX_PAGE_LENGTH;

/// Holds one change for each process that has a checkpoint, and the recent finishes and deletions. A
/// reader from before those gets the complete sets instead, which is correct because both only grow.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub(super) struct Feed {
    pub(super) version: FeedVersion,
    pub(super) changes: Table<FeedVersion, Change>,
    /// The versions of the `Checkpoint` and `Retained` changes.
    pub(super) checkpoint_versions: Table<ProcessId, FeedVersion>,
    /// The versions of the other changes.
    pub(super) end_versions: Set<FeedVersion>,
    /// The newest of those that was dropped from `changes`.
    pub(super) compacted_version: FeedVersion,
    /// The finished processes that retain no checkpoint.
    pub(super) finished: IdRanges,
    pub(super) deleted_spaces: Set<SpaceId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Change {
    Checkpoint(ProcessId, CheckpointMark),
    Finished(Range<u64>),
    /// A space, and its processes that were not in `finished`. They are one change so that no page
    /// deletes a space whose processes could still write to it.
    SpaceDeleted(SpaceId, Vec<Range<u64>>),
    /// The process has finished, and keeps this checkpoint until a `Finished` change replaces this one.
    Retained(ProcessId, CheckpointMark),
}

impl Feed {
    pub fn version(&self) -> FeedVersion {
        self.version
    }

    /// Returns the last published checkpoint of a process that is unfinished or retains it.
    pub fn get_checkpoint(&self, process: ProcessId) -> Option<CheckpointMark> {
        match self.get_checkpoint_change(process)? {
            Change::Checkpoint(_, mark) | Change::Retained(_, mark) => Some(*mark),
            Change::Finished(_) | Change::SpaceDeleted(..) => None,
        }
    }

    /// Returns whether the finish of `process` is published, with or without a retained checkpoint.
    pub fn is_finished(&self, process: ProcessId) -> bool {
        self.finished.contains(&process.0)
            || matches!(self.get_checkpoint_change(process), Some(Change::Retained(..)))
    }

    pub fn publish_checkpoint(&mut self, process: ProcessId, mark: CheckpointMark) {
        assert!(!self.is_finished(process), "process {process} has finished");
        assert!(
            (self.get_checkpoint(process))
                .is_none_or(|old| old.id < mark.id && old.sequence <= mark.sequence),
            "the checkpoint of process {process} went back to {mark:?} (R3)"
        );
        self.replace_checkpoint_change(process, Change::Checkpoint(process, mark));
    }

    /// Lets the shards free the log of `process` and its checkpoint, even a retained one.
    pub fn publish_finish(&mut self, process: ProcessId) {
        if self.mark_finished(process) {
            self.append_end(Change::Finished(get_id_range(process)));
        }
    }

    /// Lets the shards free the log of `process`, but not its last committed checkpoint.
    pub fn publish_retained_finish(&mut self, process: ProcessId) {
        match self.get_checkpoint(process) {
            Some(mark) => self.replace_checkpoint_change(process, Change::Retained(process, mark)),
            None => self.publish_finish(process),
        }
    }

    /// Lets the shards free everything in `space`, whose processes are `process_ids`.
    pub fn publish_deletion(&mut self, space: SpaceId, process_ids: &IdRanges) {
        let ids = process_ids.iter().flatten().map(ProcessId);
        let ranges: RangeSet<u64> =
            ids.filter(|&id| self.mark_finished(id)).map(get_id_range).collect();
        self.deleted_spaces.insert(space);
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
                Change::Retained(process, mark) => {
                    update.checkpoints.push((*process, *mark));
                    finished.insert(get_id_range(*process));
                }
                Change::Finished(range) => finished.insert(range.clone()),
                Change::SpaceDeleted(space, ranges) => {
                    update.deleted_spaces.push(*space);
                    finished.extend(ranges.iter().cloned());
                }
            }
        }
        if after < self.compacted_version {
            finished.extend(self.finished.iter());
            update.deleted_spaces = self.deleted_spaces.iter().copied().collect();
        }
        update.finished = finished.into_iter().collect();
        update
    }

    fn get_checkpoint_change(&self, process: ProcessId) -> Option<&Change> {
        Some(&self.changes[self.checkpoint_versions.get(&process)?])
    }

    /// Adds `process` to `finished`, and returns whether it was missing there.
    fn mark_finished(&mut self, process: ProcessId) -> bool {
        let is_new = !self.finished.contains(&process.0);
        if is_new {
            self.drop_checkpoint_change(process);
            self.finished.insert(get_id_range(process));
        }
        is_new
    }

    fn drop_checkpoint_change(&mut self, process: ProcessId) {
        if let Some(version) = self.checkpoint_versions.remove(&process) {
            self.changes.remove(&version);
        }
    }

    fn replace_checkpoint_change(&mut self, process: ProcessId, change: Change) {
        self.drop_checkpoint_change(process);
        self.append_change(change);
        self.checkpoint_versions.insert(process, self.version);
    }

    fn append_change(&mut self, change: Change) {
        self.version = self.version.next();
        self.changes.insert(self.version, change);
    }

    fn append_end(&mut self, change: Change) {
        self.append_change(change);
        self.end_versions.insert(self.version);
        if self.end_versions.len() > RECENT_END_COUNT
            && let Some(&version) = self.end_versions.first()
        {
            self.end_versions.remove(&version);
            self.changes.remove(&version);
            self.compacted_version = version;
        }
    }
}

/// Returns the range that holds only the id of `process`.
pub(super) fn get_id_range(process: ProcessId) -> Range<u64> {
    process.0..process.0 + 1
}
