//! Moving payloads into a pack: out of files that are mostly garbage, or to repair one.
//!
//! The pack is durable before a table refers to it, and the old file stays pinned by the saved
//! snapshot until a newer one has the new locations.

use bytes::Bytes;
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{PayloadId, ShardId};

use super::LogStore;
use crate::disk::read_slots;
use crate::error::{IoError, ReadError};
use crate::format::pack::{get_pack_length, write_pack};
use crate::format::{Extent, FileId, FileKind, compute_checksum};
use crate::fs::FileSystem;
use crate::job::JobQueue;
use crate::table::{PayloadSlot, PayloadTable};

/// Bounds the time that the engine spends on the completion of one pass.
const MAX_MOVE_COUNT: usize = 32 << 10;

/// A file that only payloads keep.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub file: FileId,
    pub length: u64,
    pub live_bytes: u64,
}

/// A payload, and its new extent or the reason why it stays.
type Move = (ShardId, PayloadSlot, Result<Extent, ReadError>);

impl LogStore {
    /// Stores a new copy of a corrupt payload. Returns false if it is not retained or `bytes` do
    /// not match its checksum. If the write fails, the payload is reported again when it is read.
    pub fn repair_payload(&mut self, shard: ShardId, payload: PayloadId, bytes: Bytes) -> bool {
        let is_original = |slot: &PayloadSlot| {
            slot.extent.length as usize == bytes.len() && slot.checksum == compute_checksum(&bytes)
        };
        let slot = self.get_replica(shard).table.get(payload);
        let Some(slot) = slot.filter(is_original) else { return false };
        let file = self.files.allocate_id(FileKind::Pack, get_pack_length(bytes.len() as u64));
        let work =
            move |file_system: &dyn FileSystem| write_pack(file_system, file, [&bytes].into_iter());
        self.submit_job(JobQueue::Background, vec![file], work, move |store, result| {
            if let Some(extents) = store.check_job_result(result)
                && store.move_payload(shard, slot, extents[0])
            {
                store.require_snapshot(shard);
                store.replace_recovery_file(slot.extent.location.file);
            }
        });
        true
    }

    /// Starts a pass if `candidates` hold too much garbage. Payloads that are released in the order
    /// of their creation empty whole files, and cause none.
    pub(super) fn clean_if_needed(&mut self, mut candidates: Vec<Candidate>) {
        let segment_bytes = self.get_segment_bytes();
        let (length, live_bytes) = sum_candidates(&candidates);
        // An eighth of the live bytes is more than the space that is reserved for draining.
        let live_per_garbage = if self.get_pressure() >= Pressure::Full { 20 } else { 8 };
        let allowed_garbage_bytes = match self.get_pressure() {
            // Recent payloads are likely to be released soon, which frees their files without a copy.
            Pressure::Normal => live_bytes / 4 * 3 + 2 * segment_bytes + self.get_turnover_bytes(),
            _ => live_bytes / live_per_garbage + segment_bytes / 2,
        };
        if self.reclaim.is_cleaning || length <= live_bytes + allowed_garbage_bytes {
            return;
        }
        // The emptiest files free the most per byte copied.
        candidates.sort_by_key(|candidate| candidate.live_bytes * 1024 / candidate.length.max(1));
        let mut selected_bytes = 0;
        candidates.retain(|candidate| {
            let is_selected = selected_bytes < segment_bytes
                && candidate.live_bytes
                    <= candidate.length / (live_per_garbage + 1) * live_per_garbage;
            selected_bytes += if is_selected { candidate.live_bytes } else { 0 };
            is_selected
        });
        // The padding of a pack is garbage too; without a net gain the cleaner would never stop.
        let (length, live_bytes) = sum_candidates(&candidates);
        if get_pack_length(live_bytes) <= length / (live_per_garbage + 2) * (live_per_garbage + 1) {
            self.start_cleaning(candidates.iter().map(|victim| victim.file).collect(), live_bytes);
        }
    }

    fn start_cleaning(&mut self, mut victims: Vec<FileId>, live_bytes: u64) {
        victims.sort();
        let has_victim = |table: &PayloadTable| {
            victims.iter().any(|victim| table.get_file_bytes().contains_key(victim))
        };
        let replicas = self.replicas.iter().filter(|(_, replica)| has_victim(&replica.table));
        let tables: Vec<_> =
            replicas.map(|(shard, replica)| (*shard, replica.table.clone())).collect();
        let file = self.files.allocate_id(FileKind::Pack, get_pack_length(live_bytes));
        let pins = victims.iter().copied().chain([file]).collect();
        let work = move |file_system: &dyn FileSystem| {
            copy_payloads(file_system, find_payloads(tables, &victims), file)
        };
        self.reclaim.is_cleaning = true;
        self.submit_job(JobQueue::Background, pins, work, move |store, result| {
            (store.reclaim.is_cleaning, store.reclaim.is_due) = (false, true);
            if let Some(moves) = store.check_job_result(result) {
                store.finish_cleaning(file, moves);
            }
        });
    }

    fn finish_cleaning(&mut self, file: FileId, moves: Vec<Move>) {
        let mut copied_bytes = 0;
        // A pass that can read nothing would be repeated at once.
        self.reclaim.is_paused |= moves.iter().all(|(_, _, result)| result.is_err());
        for (shard, slot, result) in moves {
            match result {
                Ok(extent) => {
                    copied_bytes += u64::from(extent.length);
                    self.move_payload(shard, slot, extent);
                }
                Err(error) => self.report_unreadable_payload(shard, slot, error),
            }
        }
        self.files.set_length(file, get_pack_length(copied_bytes));
        self.reclaim.cleaned_bytes += copied_bytes;
    }

    /// Points `slot` at `extent`. Returns false if the replica has released or moved it meanwhile.
    fn move_payload(&mut self, shard: ShardId, slot: PayloadSlot, extent: Extent) -> bool {
        let update_table = |table: &mut PayloadTable| {
            let is_current = table.get(slot.id) == Some(slot);
            if is_current {
                table.insert(PayloadSlot { extent, ..slot });
            }
            is_current
        };
        for transfer in self.transfers.values_mut().filter(|transfer| transfer.shard == shard) {
            update_table(&mut transfer.table);
        }
        let Some(replica) = self.replicas.get_mut(&shard) else { return false };
        let is_moved = update_table(&mut replica.table);
        replica.snapshot.has_moved_payloads |= is_moved;
        is_moved
    }
}

fn sum_candidates(candidates: &[Candidate]) -> (u64, u64) {
    candidates.iter().fold((0, 0), |(length, live_bytes), candidate| {
        (length + candidate.length, live_bytes + candidate.live_bytes)
    })
}

/// Finds the payloads in the sorted `victims`, in location order.
fn find_payloads(
    tables: Vec<(ShardId, PayloadTable)>,
    victims: &[FileId],
) -> Vec<(ShardId, PayloadSlot)> {
    let slots = tables.iter().flat_map(|(shard, table)| {
        table.iterate_from(PayloadId(0)).map(move |slot| (*shard, slot))
    });
    let mut found: Vec<_> = slots
        .filter(|(_, slot)| victims.binary_search(&slot.extent.location.file).is_ok())
        .collect();
    found.sort_by_key(|(_, slot)| slot.extent.location);
    found.truncate(MAX_MOVE_COUNT);
    found
}

fn copy_payloads(
    file_system: &dyn FileSystem,
    payloads: Vec<(ShardId, PayloadSlot)>,
    pack: FileId,
) -> Result<Vec<Move>, IoError> {
    let mut contents = Vec::with_capacity(payloads.len());
    // Each read buffer spans the garbage between its payloads, so it is dropped file by file.
    for group in
        payloads.chunk_by(|(_, a), (_, b)| a.extent.location.file == b.extent.location.file)
    {
        let slots: Vec<PayloadSlot> = group.iter().map(|(_, slot)| *slot).collect();
        let results = read_slots(file_system, &slots).into_iter();
        contents.extend(results.map(|result| result.map(|bytes| Bytes::copy_from_slice(&bytes))));
    }
    let mut extents = write_pack(file_system, pack, contents.iter().flatten())?.into_iter();
    let moves = payloads.into_iter().zip(contents).map(|((shard, slot), content)| {
        (shard, slot, content.map(|_| extents.next().expect("each readable payload was written")))
    });
    Ok(moves.collect())
}
