//! The creation and removal of replicas, and their opaque records.

use std::mem;

use bytes::Bytes;
use tuplelog_protocol::ids::{LogIndex, ReplicaId, ShardId};

use super::LogStore;
use super::import::Import;
use super::snapshots::SnapshotProgress;
use crate::entry_log::EntryLog;
use crate::format::record::{Change, ReplicaState, Run};
use crate::job::JobQueue;
use crate::snapshot_chain::SnapshotChain;
use crate::table::PayloadTable;
use crate::types::{RecoveredReplica, Snapshot, WriteTicket};

/// A payload table with more rows is freed by a background job.
const MAX_INLINE_DROP_COUNT: u64 = 100_000;

pub(crate) struct Replica {
    pub state: ReplicaState,
    pub log: EntryLog,
    pub table: PayloadTable,
    pub(super) snapshot: SnapshotProgress,
    pub(super) import: Option<Import>,
    /// Followers need the entries after this index.
    pub follower_index: Option<LogIndex>,
    /// The ticket of the last write that the caller may be waiting for.
    pub last_ticket: WriteTicket,
    pub has_unwritten_commit: bool,
    pub has_unwritten_lazy_record: bool,
}

impl Replica {
    /// `chain` and `table` are those of the snapshot in `state`.
    pub(super) fn new(
        state: ReplicaState,
        log: EntryLog,
        chain: SnapshotChain,
        table: PayloadTable,
    ) -> Self {
        Self {
            snapshot: SnapshotProgress::new(chain, log.sum_bytes_after(state.get_snapshot_index())),
            state,
            log,
            table,
            import: None,
            follower_index: None,
            last_ticket: WriteTicket(0),
            has_unwritten_commit: false,
            has_unwritten_lazy_record: false,
        }
    }

    /// Describes the replica, whose decoded snapshot is `snapshot`.
    pub(crate) fn describe(&self, shard: ShardId, snapshot: Option<Snapshot>) -> RecoveredReplica {
        RecoveredReplica {
            shard,
            replica: self.state.replica,
            metadata: self.state.metadata.clone().into(),
            lazy_record: self.state.lazy_record.clone().into(),
            hard_state: self.state.hard_state,
            snapshot,
            last_index: self.log.get_last_index(),
        }
    }

    /// Lists the segments of the entries after the snapshot, which recovery needs.
    pub(super) fn list_unsaved_runs(&self) -> impl Iterator<Item = Run> {
        self.log.list_runs_from(self.state.get_snapshot_index().next())
    }
}

impl LogStore {
    /// Creates a replica with an empty log. The store must have none of `shard`.
    pub fn create_replica(
        &mut self,
        shard: ShardId,
        replica: ReplicaId,
        metadata: Bytes,
    ) -> WriteTicket {
        assert!(
            !self.replicas.contains_key(&shard) && self.get_retired_replica(shard).is_none(),
            "the log already has a replica of {shard}"
        );
        let state = ReplicaState { replica, ..ReplicaState::default() };
        let replica = Replica::new(
            state,
            EntryLog::default(),
            SnapshotChain::default(),
            PayloadTable::default(),
        );
        self.replicas.insert(shard, replica);
        self.set_metadata(shard, metadata)
    }

    /// Replaces the metadata of a replica, which should be small.
    pub fn set_metadata(&mut self, shard: ShardId, metadata: Bytes) -> WriteTicket {
        self.get_replica_mut(shard).state.metadata = metadata.into();
        let ticket = self.write_state(shard);
        self.get_replica_mut(shard).last_ticket = ticket;
        ticket
    }

    /// Sets a small opaque record that becomes durable with the next append that writes, or else
    /// within about a second.
    pub fn set_lazy_record(&mut self, shard: ShardId, record: Bytes) {
        let replica = self.get_replica_mut(shard);
        replica.has_unwritten_lazy_record |= replica.state.lazy_record != record;
        replica.state.lazy_record = record.into();
    }

    /// Raises the tombstone of `shard` to `replica`, and removes its replica, if there is one with
    /// that id or a lower one.
    pub fn remove_replica(&mut self, shard: ShardId, replica: ReplicaId) -> WriteTicket {
        let tombstone = self.tombstones.entry(shard).or_default();
        *tombstone = replica.max(*tombstone);
        if self.replicas.get(&shard).is_some_and(|existing| existing.state.replica <= replica) {
            self.abort_import(shard);
            self.drop_replica(shard);
        }
        self.retirement.states.retain(|other, state| *other != shard || state.replica > replica);
        self.unreadable.retain(|other, own| *other != shard || own.get_id() > replica);
        self.write_change(&Change::Remove(shard, replica))
    }

    /// Removes any replica of `shard` and its tombstone, so that each id can be created again. That is
    /// safe only in a restored cluster.
    pub fn forget_shard(&mut self, shard: ShardId) {
        self.remove_replica(shard, ReplicaId(u64::MAX));
        self.tombstones.remove(&shard);
        self.write_manifest();
    }

    /// Returns the highest removed replica id of `shard`, which need not have a replica.
    pub fn get_tombstone(&self, shard: ShardId) -> Option<ReplicaId> {
        self.tombstones.get(&shard).copied()
    }

    pub(super) fn get_replica(&self, shard: ShardId) -> &Replica {
        self.replicas.get(&shard).unwrap_or_else(|| panic!("the log has no replica of {shard}"))
    }

    pub(super) fn get_replica_mut(&mut self, shard: ShardId) -> &mut Replica {
        self.replicas.get_mut(&shard).unwrap_or_else(|| panic!("the log has no replica of {shard}"))
    }

    /// Forgets the replica of `shard` in memory. The caller logs that.
    pub(super) fn drop_replica(&mut self, shard: ShardId) {
        self.replace_content(shard, SnapshotChain::default(), PayloadTable::default());
        self.replicas.remove(&shard);
    }

    /// Gives the replica of `shard` the snapshot `chain`, whose payloads are `table`.
    pub(super) fn replace_content(
        &mut self,
        shard: ShardId,
        chain: SnapshotChain,
        mut table: PayloadTable,
    ) {
        table.take_changes();
        let replica = self.get_replica_mut(shard);
        let log_bytes = replica.log.sum_bytes_after(replica.state.get_snapshot_index());
        let old_progress =
            mem::replace(&mut replica.snapshot, SnapshotProgress::new(chain, log_bytes));
        let mut old_table = mem::replace(&mut replica.table, table);
        self.file_index.mark_changed(old_table.take_changed_files());
        self.file_index.mark_changed(old_table.list_files().chain(old_progress.chain.list_files()));
        self.reclaim.is_due = true;
        if old_table.len() > MAX_INLINE_DROP_COUNT {
            self.submit_job(JobQueue::Background, Vec::new(), move |_| drop(old_table), |_, ()| {});
        }
    }

    /// Logs the current state of the replica of `shard`.
    pub(super) fn write_state(&mut self, shard: ShardId) -> WriteTicket {
        let replica = self.get_replica_mut(shard);
        (replica.has_unwritten_commit, replica.has_unwritten_lazy_record) = (false, false);
        let change = Change::State(shard, replica.state.clone());
        self.write_change(&change)
    }

    pub(super) fn write_lazy_records(&mut self) {
        let changed = self.replicas.iter().filter(|(_, replica)| replica.has_unwritten_lazy_record);
        for shard in changed.map(|(shard, _)| *shard).collect::<Vec<_>>() {
            self.write_state(shard);
        }
    }
}
