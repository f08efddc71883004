//! Saving snapshots, and asking for them.

use tuplelog_protocol::ids::{LogIndex, ShardId};

use super::LogStore;
use super::replicas::Replica;
use crate::format::snapshot::{SnapshotFile, write_snapshot};
use crate::format::{FileId, FileKind};
use crate::fs::{BLOCK_BYTES, FileSystem};
use crate::job::JobQueue;
use crate::table::PayloadTable;
use crate::types::{Event, SnapshotSource};

/// A snapshot replaces a log of this many times its size, which bounds its share of the writes.
pub(super) const LOG_BYTES_PER_SNAPSHOT_BYTE: u64 = 4;

/// What the snapshot of a replica pins, and whether a newer one is needed or under way.
pub(super) struct SnapshotProgress {
    /// The files of the payloads in the snapshot.
    pub pinned_files: Vec<FileId>,
    payload_count: u64,
    /// The bytes appended after the snapshot.
    pub log_bytes: u64,
    /// The table differs from the saved one even at the same index.
    pub has_moved_payloads: bool,
    /// A save has failed, a repair is not durable yet, or recovery would read a damaged file.
    pub is_save_required: bool,
    is_requested: bool,
    /// The file of the save in progress.
    pub saving_file: Option<FileId>,
}

impl SnapshotProgress {
    pub(super) fn new(saved_table: &PayloadTable, log_bytes: u64) -> Self {
        Self {
            pinned_files: saved_table.list_files().collect(),
            payload_count: saved_table.len(),
            log_bytes,
            has_moved_payloads: false,
            is_save_required: false,
            is_requested: false,
            saving_file: None,
        }
    }
}

impl Replica {
    /// Estimates the size of a new snapshot: that of the last, less if the replica has drained.
    pub(super) fn estimate_snapshot_bytes(&self) -> u64 {
        const SMOOTHING_COUNT: u64 = 1024;
        let length = self.state.snapshot.map_or(0, |snapshot| snapshot.length);
        let saved_count = self.snapshot.payload_count + SMOOTHING_COUNT;
        let count = (self.table.len() + SMOOTHING_COUNT).min(saved_count);
        (u128::from(length) * u128::from(count) / u128::from(saved_count)) as u64
    }
}

impl LogStore {
    /// Saves `source` with the current payload table, which must be that of `source.index`, and
    /// then truncates the log. Does nothing if a save is in progress or nothing has changed. A
    /// failed save is requested again.
    pub fn save_snapshot(&mut self, shard: ShardId, source: SnapshotSource) {
        let replica = self.get_replica(shard);
        let (index, term) = (source.index, source.term);
        assert!(
            index >= replica.state.get_snapshot_index()
                && replica.log.get_term(index) == Some(term),
            "a snapshot of {shard} at index {index} and term {term} does not match its log"
        );
        let is_unchanged = index == replica.state.get_snapshot_index()
            && replica.state.snapshot.is_some()
            && !replica.snapshot.has_moved_payloads
            && !replica.snapshot.is_save_required;
        if is_unchanged || replica.snapshot.saving_file.is_some() {
            return;
        }
        let table = replica.table.clone();
        let saved = SnapshotProgress::new(&table, 0);
        let file = self.start_snapshot_write(shard, source, table, move |store, file, result| {
            store.finish_save(shard, file, result, saved);
        });
        let progress = &mut self.get_replica_mut(shard).snapshot;
        progress.saving_file = Some(file);
        (progress.has_moved_payloads, progress.is_save_required) = (false, false);
    }

    /// Writes a snapshot file in the background, and passes `None` to `finish` if that fails.
    pub(super) fn start_snapshot_write(
        &mut self,
        shard: ShardId,
        source: SnapshotSource,
        table: PayloadTable,
        finish: impl FnOnce(&mut Self, FileId, Option<SnapshotFile>) + Send + 'static,
    ) -> FileId {
        let estimate = self.get_replica(shard).estimate_snapshot_bytes();
        let file = self.files.allocate_id(FileKind::Snapshot, estimate);
        let pins = table.list_files().chain([file]).collect();
        let work =
            move |file_system: &dyn FileSystem| write_snapshot(file_system, file, source, table);
        self.submit_job(JobQueue::Background, pins, work, move |store, result| {
            let snapshot = store.check_job_result(result);
            if let Some(snapshot) = snapshot {
                store.files.set_length(file, snapshot.length.next_multiple_of(BLOCK_BYTES as u64));
            }
            store.reclaim.is_due = true;
            finish(store, file, snapshot);
        });
        file
    }

    pub(super) fn request_snapshot(&mut self, shard: ShardId) {
        let progress = &mut self.get_replica_mut(shard).snapshot;
        if progress.saving_file.is_none() && !std::mem::replace(&mut progress.is_requested, true) {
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
            && log_bytes > LOG_BYTES_PER_SNAPSHOT_BYTE * replica.estimate_snapshot_bytes()
        {
            self.request_snapshot(shard);
        }
    }

    /// Lets requests that were ignored, failed or changed nothing be made again.
    pub(super) fn repeat_snapshot_requests(&mut self) {
        for shard in self.replicas.keys().copied().collect::<Vec<_>>() {
            let progress = &mut self.get_replica_mut(shard).snapshot;
            progress.is_requested = false;
            if progress.is_save_required {
                self.request_snapshot(shard);
            }
            self.request_snapshot_if_log_is_long(shard);
        }
    }

    /// Drops the entries up to `index`, except those that recovery or a transfer needs.
    pub(super) fn compact_log(&mut self, shard: ShardId, index: LogIndex) {
        let index = self.get_lowest_transfer_index(shard).map_or(index, |lowest| lowest.min(index));
        let replica = self.get_replica_mut(shard);
        replica.log.compact_through(index.min(replica.state.get_snapshot_index()));
    }

    fn finish_save(
        &mut self,
        shard: ShardId,
        file: FileId,
        snapshot: Option<SnapshotFile>,
        saved: SnapshotProgress,
    ) {
        // The replica may have been removed, or have installed another snapshot.
        let is_saving = |replica: &&mut Replica| replica.snapshot.saving_file == Some(file);
        let Some(replica) = self.replicas.get_mut(&shard).filter(is_saving) else { return };
        let progress = &mut replica.snapshot;
        let Some(snapshot) = snapshot else {
            (progress.saving_file, progress.is_requested) = (None, true);
            (progress.has_moved_payloads, progress.is_save_required) = (true, true);
            return;
        };
        *progress = SnapshotProgress {
            log_bytes: replica.log.sum_bytes_after(snapshot.index),
            has_moved_payloads: progress.has_moved_payloads,
            is_save_required: progress.is_save_required,
            ..saved
        };
        replica.state.snapshot = Some(snapshot);
        let tail_base = replica.log.find_tail_base(snapshot.index, self.options.tail_bytes);
        self.write_state(shard);
        self.compact_log(shard, tail_base);
    }
}
