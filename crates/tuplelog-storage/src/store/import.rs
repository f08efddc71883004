//! The receiving side of a catch-up.
//!
//! Payloads and the snapshot go to files that nothing refers to, so a crash only leaves garbage.
//! One log record then switches the replica to them.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::ids::{PayloadId, ShardId};
use tuplelog_protocol::timing::SERVERS;

use super::LogStore;
use crate::entry_log::EntryLog;
use crate::error::IoError;
use crate::format::pack::{get_pack_length, write_pack};
use crate::format::record::Change;
use crate::format::snapshot::{SnapshotPart, TableSection};
use crate::format::{Extent, FileId, FileKind, compute_checksum};
use crate::fs::{FileSystem, run_with_deadline};
use crate::job::JobQueue;
use crate::snapshot_chain::SnapshotChain;
use crate::table::{PayloadSlot, PayloadTable};
use crate::types::{Event, HardState, PayloadInfo, SnapshotSource, WriteTicket};

pub(super) struct Import {
    id: u64,
    /// The staging table.
    table: PayloadTable,
    /// Every payload that this import and its predecessors have written, until it is discarded.
    copied: PayloadTable,
    pending_pack_count: usize,
    phase: Phase,
}

enum Phase {
    /// Payloads are copied ahead of a snapshot, and the staging table stays empty.
    Prefetching,
    Receiving,
    /// The snapshot waits for the packs.
    Waiting(SnapshotSource),
    Writing,
    Staged(SnapshotPart),
    Failed,
}

impl Import {
    pub(super) fn has_file(&self, file: FileId) -> bool {
        matches!(self.phase, Phase::Staged(staged) if staged.description.file == file)
            || self.table.has_file(file)
            || self.copied.has_file(file)
    }

    fn is_receiving(&self) -> bool {
        matches!(self.phase, Phase::Prefetching | Phase::Receiving)
    }

    fn stage_payload(&mut self, slot: PayloadSlot) {
        if !matches!(self.phase, Phase::Prefetching) {
            self.table.insert(slot);
        }
    }
}

impl LogStore {
    /// Starts an import that only copies payloads, for a later [`Self::begin_import`] to adopt.
    pub fn begin_prefetch(&mut self, shard: ShardId) {
        self.supersede_import(shard, Phase::Prefetching);
    }

    /// Starts an import with an empty staging table.
    pub fn begin_import(&mut self, shard: ShardId) {
        self.supersede_import(shard, Phase::Receiving);
    }

    /// Drops the events of any earlier import, and keeps the payloads that it has written.
    fn supersede_import(&mut self, shard: ShardId, phase: Phase) {
        let id = self.allocate_id();
        let copied = self.take_import(shard).map(|import| import.copied).unwrap_or_default();
        let table = PayloadTable::default();
        self.get_replica_mut(shard).import =
            Some(Import { id, table, copied, pending_pack_count: 0, phase });
    }

    /// Returns those of `payloads` that are not on disk. The others are added to the staging table,
    /// unless the import is a prefetch.
    pub fn adopt_payloads(&mut self, shard: ShardId, payloads: &[PayloadInfo]) -> Vec<PayloadInfo> {
        let replica = self.get_replica_mut(shard);
        let mut missing = payloads.to_vec();
        if let Some(import) = replica.import.as_mut().filter(|import| import.is_receiving()) {
            missing.retain(|info| {
                let tables = [&import.table, &replica.table, &import.copied];
                let is_same = |slot: &PayloadSlot| slot.get_info() == *info;
                let slot = tables.iter().find_map(|table| table.get(info.id).filter(is_same));
                slot.inspect(|slot| import.stage_payload(*slot)).is_none()
            });
        }
        missing
    }

    /// Frees up to `max_count` of the payloads in `ids` that the replica or its import has,
    /// and returns their number. The caller must know that a committed entry has released them.
    pub fn discard_payloads(
        &mut self,
        shard: ShardId,
        ids: Range<PayloadId>,
        max_count: usize,
    ) -> usize {
        let discard_from = |table: &mut PayloadTable, max_count| {
            let present = table.iterate_from(ids.start).map(|slot| slot.id);
            let present: Vec<_> = present.take_while(|id| *id < ids.end).take(max_count).collect();
            present.iter().for_each(|id| table.remove(*id));
            present.len()
        };
        let replica = self.get_replica_mut(shard);
        let mut count = discard_from(&mut replica.table, max_count);
        replica.snapshot.has_moved_payloads |= count > 0;
        if let Some(import) = &mut replica.import {
            count += discard_from(&mut import.copied, max_count - count);
        }
        self.reclaim.is_due |= count > 0;
        count
    }

    /// Writes `payloads` to one file and adds them to the staging table, for
    /// [`Event::PayloadsImported`]. Pass megabytes at a time. Does nothing if the import has
    /// failed or its snapshot is being staged.
    pub fn import_payloads(&mut self, shard: ShardId, payloads: Vec<(PayloadId, Bytes)>) {
        let Some(import) = self.get_receiving_import(shard) else { return };
        import.pending_pack_count += 1;
        let id = import.id;
        let is_prefetch = matches!(import.phase, Phase::Prefetching);
        let deadline = if is_prefetch { SERVERS.prefetch_deadline } else { Duration::ZERO };
        let payload_bytes = payloads.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        let file = self.files.allocate_id(FileKind::Pack, get_pack_length(payload_bytes));
        self.update_pressure();
        let work = move |file_system: &dyn FileSystem| {
            run_with_deadline(deadline, || write_payloads(file_system, file, &payloads))
        };
        self.submit_job(JobQueue::Background, vec![file], work, move |store, result| {
            let slots = store.check_job_result(result);
            let Some(import) = store.find_import(shard, id) else { return };
            let Some(slots) = slots else { return store.fail_import(shard, id) };
            for slot in slots {
                import.copied.insert(slot);
                import.stage_payload(slot);
            }
            import.pending_pack_count -= 1;
            store.events.push_back(Event::PayloadsImported(shard));
            store.write_staged_snapshot_if_ready(shard, id);
        });
    }

    /// Writes `source` with the staging table once the imports so far are durable, for
    /// [`Event::SnapshotStaged`]. The replica is unchanged. Does nothing if the import has failed.
    pub fn stage_snapshot(&mut self, shard: ShardId, source: SnapshotSource) {
        let Some(import) = self.get_receiving_import(shard) else { return };
        assert!(matches!(import.phase, Phase::Receiving), "the import of {shard} is a prefetch");
        import.phase = Phase::Waiting(source);
        let id = import.id;
        self.write_staged_snapshot_if_ready(shard, id);
    }

    /// Replaces the log, the payload table and the snapshot with the staged ones, and sets
    /// `hard_state`: at once in memory, and atomically on disk.
    pub fn install_snapshot(&mut self, shard: ShardId, hard_state: HardState) -> WriteTicket {
        let Some(Import { table, phase: Phase::Staged(part), .. }) = self.take_import(shard) else {
            panic!("{shard} has no staged snapshot to install");
        };
        let (replica, snapshot) = (self.get_replica_mut(shard), part.description);
        replica.log = EntryLog::new(snapshot.index, snapshot.term);
        (replica.state.snapshot, replica.state.hard_state) = (Some(snapshot), hard_state);
        let change = Change::Install(shard, replica.state.clone());
        self.replace_content(shard, SnapshotChain::new(part), table);
        let ticket = self.write_change(&change);
        self.get_replica_mut(shard).last_ticket = ticket;
        ticket
    }

    /// Discards the import of `shard`, if any, failed or not, and frees its space.
    pub fn abort_import(&mut self, shard: ShardId) {
        self.take_import(shard);
    }

    /// Ends the import of `shard`, and drops its events that were not polled.
    fn take_import(&mut self, shard: ShardId) -> Option<Import> {
        self.events.retain(|event| match event {
            Event::PayloadsImported(other)
            | Event::SnapshotStaged(other)
            | Event::ImportFailed(other) => *other != shard,
            _ => true,
        });
        self.reclaim.is_due = true;
        self.replicas.get_mut(&shard)?.import.take()
    }

    fn get_receiving_import(&mut self, shard: ShardId) -> Option<&mut Import> {
        let import = self.get_replica_mut(shard).import.as_mut();
        import.filter(|import| import.is_receiving())
    }

    /// Returns the import `id` unless it has failed or ended.
    fn find_import(&mut self, shard: ShardId, id: u64) -> Option<&mut Import> {
        let import = self.replicas.get_mut(&shard)?.import.as_mut();
        import.filter(|import| import.id == id && !matches!(import.phase, Phase::Failed))
    }

    fn fail_import(&mut self, shard: ShardId, id: u64) {
        if let Some(import) = self.find_import(shard, id) {
            import.phase = Phase::Failed;
            self.events.push_back(Event::ImportFailed(shard));
        }
    }

    fn write_staged_snapshot_if_ready(&mut self, shard: ShardId, id: u64) {
        let Some(import) = self.find_import(shard, id) else { return };
        let source = match std::mem::replace(&mut import.phase, Phase::Writing) {
            Phase::Waiting(source) if import.pending_pack_count == 0 => source,
            phase => return import.phase = phase,
        };
        let table = TableSection::Whole(import.table.capture_rows());
        self.start_snapshot_write(shard, source, table, move |store, _, snapshot| {
            let Some(import) = store.find_import(shard, id) else { return };
            let Some(snapshot) = snapshot else { return store.fail_import(shard, id) };
            import.phase = Phase::Staged(snapshot);
            store.events.push_back(Event::SnapshotStaged(shard));
        });
    }
}

fn write_payloads(
    file_system: &dyn FileSystem,
    file: FileId,
    payloads: &[(PayloadId, Bytes)],
) -> Result<Vec<PayloadSlot>, IoError> {
    let extents = write_pack(file_system, file, payloads.iter().map(|(_, bytes)| bytes))?;
    let create_slot = |((id, bytes), extent): (&(PayloadId, Bytes), Extent)| PayloadSlot {
        id: *id,
        extent,
        checksum: compute_checksum(bytes),
    };
    Ok(payloads.iter().zip(extents).map(create_slot).collect())
}
