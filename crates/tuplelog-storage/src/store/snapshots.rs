//! Saving snapshots, and asking for them.

use std::collections::BTreeSet;

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{LogIndex, ShardId};

use super::LogStore;
use super::replicas::Replica;
use crate::format::snapshot::{SnapshotPart, TableSection, write_part};
use crate::format::{FileId, FileKind};
use crate::fs::{BLOCK_BYTES, FileSystem};
use crate::job::JobQueue;
use crate::snapshot_chain::{SnapshotChain, SnapshotEstimate};
use crate::types::{Event, SnapshotKind, SnapshotSource};

/// A snapshot replaces a log of this many times its overhead, which bounds the share of that in the
/// writes.
pub(super) const LOG_BYTES_PER_SNAPSHOT_BYTE: u64 = 4;
/// Without pressure, a follower needs a whole state only after it has missed this many times as much.
pub(super) const TAIL_BYTES_PER_SNAPSHOT_BYTE: u64 = 4;

/// The snapshot of a replica, and whether a newer one is needed or under way.
#[derive(Default)]
pub(super) struct SnapshotProgress {
    pub chain: SnapshotChain,
    /// The files that the table had emptied at the start of the last save. The saved snapshot may
    /// have payloads in them until a save succeeds.
    emptied_files: BTreeSet<FileId>,
    /// The bytes appended after the snapshot.
    pub log_bytes: u64,
    /// What [`LogStore::record_apply_work`] has reported since the start of the last save.
    work_bytes: u64,
    /// The table differs from the saved one even at the same index.
    pub has_moved_payloads: bool,
    /// A payload has been repaired since the start of the last save. An increment makes that durable.
    pub has_unsaved_repair: bool,
    /// A save has failed, or recovery would read a damaged file. The next snapshot is whole, because
    /// a failed save has consumed its changes.
    pub is_save_required: bool,
    is_requested: bool,
    /// The increments that were saved although a whole snapshot was due.
    deferral_count: u64,
    /// The file and the kind of the save in progress.
    pub save: Option<(FileId, SnapshotKind)>,
}

impl SnapshotProgress {
    pub(super) fn new(chain: SnapshotChain, log_bytes: u64) -> Self {
        Self { chain, log_bytes, ..Self::default() }
    }
}

impl Replica {
    fn estimate_snapshot(&self) -> SnapshotEstimate {
        self.snapshot.chain.estimate_lengths(self.table.len())
    }

    /// Returns whether the saved snapshot, or the one being saved, may have payloads in `file`,
    /// given that the table has none there.
    pub(super) fn may_have_saved_payloads_in(&self, file: FileId) -> bool {
        self.table.has_emptied_file(file) || self.snapshot.emptied_files.contains(&file)
    }

    /// Returns whether it is writing a whole snapshot that is much longer than its increments.
    fn is_replacing_long_chain(&self) -> bool {
        matches!(self.snapshot.save, Some((_, SnapshotKind::Whole)))
            && self.estimate_snapshot().has_short_increments()
    }
}

impl LogStore {
    /// Returns what a snapshot of `shard` at `index` should be, or `None` if nothing has changed or
    /// the snapshot has to wait. If it is needed, it is then requested again.
    pub fn plan_snapshot(&self, shard: ShardId, index: LogIndex) -> Option<SnapshotKind> {
        let replica = self.get_replica(shard);
        let (progress, estimate) = (&replica.snapshot, replica.estimate_snapshot());
        let needs_whole = replica.state.snapshot.is_none() || progress.is_save_required;
        let has_changed = index > replica.state.get_snapshot_index() || progress.has_moved_payloads;
        if progress.save.is_some() || !(needs_whole || has_changed) {
            return None;
        }
        // The reserve has capacity for only one of these. Replicas save together and in the order of their
        // shards, so the last would never get that capacity unless the others yielded it.
        let has_priority = |other: &Replica| {
            other.is_replacing_long_chain()
                || !needs_whole && other.snapshot.deferral_count > progress.deferral_count
        };
        if estimate.has_short_increments() && self.replicas.values().any(has_priority) {
            return (!needs_whole).then_some(SnapshotKind::Increment);
        }
        let is_whole = needs_whole || progress.chain.is_replacement_due(estimate.whole_bytes);
        Some(if is_whole { SnapshotKind::Whole } else { SnapshotKind::Increment })
    }

    /// Saves `source` with the current payload table, which must be that of `source.index`, and
    /// then truncates the log. `kind` must be the result of [`Self::plan_snapshot`]. A failed save
    /// is requested again.
    pub fn save_snapshot(&mut self, shard: ShardId, kind: SnapshotKind, source: SnapshotSource) {
        let (index, term) = (source.index, source.term);
        assert_eq!(Some(kind), self.plan_snapshot(shard, index), "the snapshot of {shard}");
        let replica = self.get_replica_mut(shard);
        assert!(
            index >= replica.state.get_snapshot_index()
                && replica.log.get_term(index) == Some(term),
            "a snapshot of {shard} at index {index} and term {term} does not match its log"
        );
        let whole_bytes = replica.estimate_snapshot().whole_bytes;
        let is_deferred = kind == SnapshotKind::Increment
            && replica.snapshot.chain.is_replacement_due(whole_bytes);
        replica.snapshot.deferral_count =
            if is_deferred { replica.snapshot.deferral_count + 1 } else { 0 };
        let (changes, emptied_files) = replica.table.take_changes();
        replica.snapshot.emptied_files.extend(emptied_files);
        let table = match replica.state.snapshot.filter(|_| kind == SnapshotKind::Increment) {
            Some(previous) => TableSection::Increment { previous, changes },
            None => TableSection::Whole(replica.table.capture_rows()),
        };
        let file = self.start_snapshot_write(shard, source, table, move |store, file, part| {
            store.finish_save(shard, (file, kind), part);
        });
        let progress = &mut self.get_replica_mut(shard).snapshot;
        (progress.save, progress.work_bytes) = (Some((file, kind)), 0);
        (progress.has_moved_payloads, progress.is_save_required) = (false, false);
        progress.has_unsaved_repair = false;
    }

    /// Writes a snapshot file in the background, and passes `None` to `finish` if that fails.
    pub(super) fn start_snapshot_write(
        &mut self,
        shard: ShardId,
        source: SnapshotSource,
        table: TableSection,
        finish: impl FnOnce(&mut Self, FileId, Option<SnapshotPart>) + Send + 'static,
    ) -> FileId {
        let estimate = self.get_replica(shard).estimate_snapshot();
        let length = match table {
            TableSection::Whole(_) => estimate.whole_bytes,
            TableSection::Increment { .. } => estimate.increment_bytes,
        };
        let file = self.files.allocate_id(FileKind::Snapshot, length);
        let work = move |file_system: &dyn FileSystem| write_part(file_system, file, source, table);
        self.submit_job(JobQueue::Background, vec![file], work, move |store, result| {
            let part = store.check_job_result(result);
            if let Some(part) = part {
                let length = part.description.length.next_multiple_of(BLOCK_BYTES as u64);
                store.files.set_length(file, length);
            }
            store.reclaim.is_due = true;
            finish(store, file, part);
        });
        file
    }

    pub(super) fn estimate_snapshots(&self) -> impl Iterator<Item = SnapshotEstimate> {
        self.replicas.values().map(Replica::estimate_snapshot)
    }

    /// Estimates the most that the saves of all replicas write at the same time.
    pub(super) fn estimate_concurrent_snapshot_bytes(&self) -> u64 {
        let (mut total_bytes, mut max_replacement_bytes) = (0, 0);
        for estimate in self.estimate_snapshots() {
            if estimate.has_short_increments() {
                total_bytes += estimate.increment_bytes;
                max_replacement_bytes =
                    max_replacement_bytes.max(estimate.whole_bytes - estimate.increment_bytes);
            } else {
                total_bytes += estimate.whole_bytes;
            }
        }
        total_bytes + max_replacement_bytes
    }

    pub(super) fn request_snapshot(&mut self, shard: ShardId) {
        let progress = &mut self.get_replica_mut(shard).snapshot;
        if progress.save.is_none() && !std::mem::replace(&mut progress.is_requested, true) {
            self.events.push_back(Event::SnapshotRequested(shard));
        }
    }

    /// Asks for a snapshot until one is saved, even at the index of the last.
    pub(super) fn require_snapshot(&mut self, shard: ShardId) {
        self.get_replica_mut(shard).snapshot.is_save_required = true;
        self.request_snapshot(shard);
    }

    pub(super) fn request_snapshot_if_log_is_long(&mut self, shard: ShardId) {
        let replica = self.get_replica(shard);
        let log_bytes = replica.snapshot.log_bytes;
        if log_bytes > self.options.snapshot_log_bytes
            && log_bytes > LOG_BYTES_PER_SNAPSHOT_BYTE * replica.estimate_snapshot().overhead_bytes
        {
            self.request_snapshot(shard);
        }
    }

    /// Learns that the entries of `shard` took as long to apply as `work_bytes` more of log would.
    pub fn record_apply_work(&mut self, shard: ShardId, work_bytes: u64) {
        self.get_replica_mut(shard).snapshot.work_bytes += work_bytes;
    }

    /// One thread replays all replicas of the log, so the limit is on their sum.
    fn request_snapshots_if_replay_is_slow(&mut self) {
        let total_bytes: u64 = self.replicas.values().map(|own| own.snapshot.work_bytes).sum();
        if total_bytes <= self.options.snapshot_log_bytes {
            return;
        }
        let min_bytes = total_bytes / self.replicas.len() as u64 / 2;
        let replicas = self.replicas.iter().filter(|(_, replica)| {
            let overhead_bytes = replica.estimate_snapshot().overhead_bytes;
            replica.snapshot.work_bytes
                > min_bytes.max(LOG_BYTES_PER_SNAPSHOT_BYTE * overhead_bytes)
        });
        let shards: Vec<ShardId> = replicas.map(|(shard, _)| *shard).collect();
        shards.into_iter().for_each(|shard| self.request_snapshot(shard));
    }

    /// Lets requests that were ignored, failed or changed nothing be made again.
    pub(super) fn repeat_snapshot_requests(&mut self) {
        for shard in self.replicas.keys().copied().collect::<Vec<_>>() {
            let progress = &mut self.get_replica_mut(shard).snapshot;
            progress.is_requested = false;
            if progress.is_save_required || progress.has_unsaved_repair {
                self.request_snapshot(shard);
            }
            self.request_snapshot_if_log_is_long(shard);
        }
        self.request_snapshots_if_replay_is_slow();
    }

    /// Drops the entries up to `index`, except those that recovery, a transfer or a follower needs.
    pub(super) fn compact_log(&mut self, shard: ShardId, index: LogIndex) {
        let index = self.get_lowest_pinned_index(shard).map_or(index, |lowest| lowest.min(index));
        let replica = self.get_replica_mut(shard);
        replica.log.compact_through(index.min(replica.state.get_snapshot_index()));
    }

    fn finish_save(
        &mut self,
        shard: ShardId,
        save @ (_, kind): (FileId, SnapshotKind),
        part: Option<SnapshotPart>,
    ) {
        let has_pressure = self.get_pressure() > Pressure::Normal;
        // The replica may have been removed, or have installed another snapshot.
        let is_saving = |replica: &&mut Replica| replica.snapshot.save == Some(save);
        let Some(replica) = self.replicas.get_mut(&shard).filter(is_saving) else { return };
        let progress = &mut replica.snapshot;
        (progress.save, progress.is_requested) = (None, part.is_none());
        let Some(part) = part else { return progress.is_save_required = true };
        let index = part.description.index;
        progress.log_bytes = replica.log.sum_bytes_after(index);
        progress.emptied_files.clear();
        self.file_index.mark_changed(progress.chain.add_part(kind, part));
        replica.state.snapshot = Some(part.description);
        let whole_bytes = if has_pressure { 0 } else { replica.estimate_snapshot().whole_bytes };
        let tail_bytes = self.options.tail_bytes.max(TAIL_BYTES_PER_SNAPSHOT_BYTE * whole_bytes);
        let tail_base = replica.log.find_tail_base(index, tail_bytes);
        self.write_state(shard);
        self.compact_log(shard, tail_base);
    }
}
