//! Moving payloads into a pack: out of files that are mostly garbage, or to repair one.
//!
//! The pack is durable before a table refers to it, and the old file stays pinned by the saved
//! snapshot until an increment has the new locations.

use bytes::Bytes;
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{PayloadId, ShardId};

use super::LogStore;
use super::file_index::{Candidate, RecentReferences, Reference};
use crate::disk::read_slots;
use crate::error::{IoError, ReadError};
use crate::format::pack::{get_pack_length, write_pack};
use crate::format::{Extent, FileId, FileKind, compute_checksum};
use crate::fs::FileSystem;
use crate::job::JobQueue;
use crate::table::{PayloadSlot, PayloadTable};

/// These bound the time that the engine spends on the start and the completion of one pass.
const MAX_MOVE_COUNT: usize = 16 << 10;
const MAX_VICTIM_COUNT: usize = 256;
/// A pass reads and then writes, one request at a time, so one alone leaves the device idle.
const MAX_PASS_COUNT: u64 = 3;
/// About the segments that one pass empties if an eighth of each is live.
const EMPTIED_SEGMENTS_PER_PASS: u64 = 8;
/// A taken tuple waits up to about a minute for the checkpoint of its taker. Processes save theirs at different
/// times, so the files of that minute hold the writes of this many seconds as garbage, and empty without a copy.
const GARBAGE_SECOND_COUNT: u64 = 30;
/// A log that has recently written fewer segments has no commits that the cleaner would delay much.
const MIN_WAVE_SEGMENT_COUNT: u64 = 4;
/// From [`Pressure::Full`] on, the cleaner allows one byte of garbage for this many live bytes.
pub(super) const FULL_LIVE_PER_GARBAGE: u64 = 20;

#[derive(Default)]
pub(super) struct Cleaner {
    running_pass_count: u64,
    pub cleaned_bytes: u64,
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
                store.get_replica_mut(shard).snapshot.has_unsaved_repair = true;
                store.request_snapshot(shard);
                store.replace_recovery_file(slot.extent.location.file);
            }
        });
        true
    }

    /// Returns how many more bytes than usual may wait to be freed before the cleaner pauses.
    pub(super) fn get_cleaner_lead_bytes(&self) -> u64 {
        (self.get_max_pass_count() - 1) * EMPTIED_SEGMENTS_PER_PASS * self.get_segment_bytes()
    }

    /// From [`Pressure::Full`] on, the reserve has to hold the packs, and it has capacity for one.
    fn get_max_pass_count(&self) -> u64 {
        if self.get_pressure() < Pressure::Full { MAX_PASS_COUNT } else { 1 }
    }

    /// Starts a pass if the candidates hold too much garbage. Payloads that are released in the
    /// order of their creation empty whole files, and cause none.
    pub(super) fn clean_if_needed(&mut self, references: &RecentReferences) {
        let segment_bytes = self.get_segment_bytes();
        let Candidate { length, live_bytes } = self.file_index.get_candidate_totals();
        // An eighth of the live bytes is more than the space that is reserved for draining.
        let live_per_garbage =
            if self.get_pressure() >= Pressure::Full { FULL_LIVE_PER_GARBAGE } else { 8 };
        // Recent payloads are likely to be released soon, which frees their files without a copy.
        let recent_bytes = (self.estimate_recent_bytes(GARBAGE_SECOND_COUNT).min(2 * live_bytes))
            .max(self.get_turnover_bytes());
        let is_in_wave = self.reclaim.is_in_release_wave(MIN_WAVE_SEGMENT_COUNT * segment_bytes);
        let wave_bytes = if is_in_wave { length } else { 0 };
        let optional_bytes = live_bytes / 8 * 5 + segment_bytes / 2 * 3 + recent_bytes + wave_bytes;
        let allowed_bytes = live_bytes / live_per_garbage
            + segment_bytes / 2
            + self.scale_by_put_capacity(optional_bytes);
        let excess_bytes = length.saturating_sub(live_bytes + allowed_bytes);
        // Each pass delays commits, so their number follows the ratio of the excess to the capacity.
        let needed_count = (MAX_PASS_COUNT * excess_bytes).div_ceil(self.get_put_bytes().max(1));
        if self.cleaner.running_pass_count >= needed_count.min(self.get_max_pass_count()) {
            return;
        }
        let (victims, Candidate { length, live_bytes }) =
            self.select_victims(live_per_garbage, references);
        // The padding of a pack is garbage too; without a net gain the cleaner would never stop.
        if get_pack_length(live_bytes) <= length / (live_per_garbage + 2) * (live_per_garbage + 1) {
            self.start_cleaning(&victims);
        }
    }

    /// Selects about a segment of live bytes from the emptiest files, which free the most per byte
    /// copied. Also returns their totals.
    fn select_victims(
        &mut self,
        live_per_garbage: u64,
        references: &RecentReferences,
    ) -> (Vec<FileId>, Candidate) {
        let (mut victims, mut totals) = (Vec::new(), Candidate::default());
        let emptiest: Vec<_> = self.file_index.list_candidates().take(MAX_VICTIM_COUNT).collect();
        for file in emptiest {
            let Some(Reference::LivePayloads(candidate)) = self.examine_file(file, references)
            else {
                continue;
            };
            if totals.live_bytes >= self.get_segment_bytes()
                || candidate.live_bytes
                    > candidate.length / (live_per_garbage + 1) * live_per_garbage
            {
                break;
            }
            victims.push(file);
            totals.length += candidate.length;
            totals.live_bytes += candidate.live_bytes;
        }
        (victims, totals)
    }

    /// Iterates over the payloads in `file`: those of the replicas, and those that only transfers keep.
    fn iterate_payloads(&self, file: FileId) -> impl Iterator<Item = (ShardId, PayloadSlot)> {
        let retained = self.replicas.iter().flat_map(move |(shard, replica)| {
            replica.table.iterate_file(file).map(|slot| (*shard, slot))
        });
        let pinned = self.transfers.values().flat_map(move |transfer| {
            let replica = self.replicas.get(&transfer.shard);
            let is_released = move |slot: &PayloadSlot| {
                replica.and_then(|replica| replica.table.get(slot.id)) != Some(*slot)
            };
            transfer.table.iterate_file(file).filter(is_released).map(|slot| (transfer.shard, slot))
        });
        retained.chain(pinned)
    }

    fn start_cleaning(&mut self, victims: &[FileId]) {
        let slots = victims.iter().flat_map(|victim| self.iterate_payloads(*victim));
        let payloads: Vec<(ShardId, PayloadSlot)> = slots.take(MAX_MOVE_COUNT).collect();
        let live_bytes = payloads.iter().map(|(_, slot)| slot.get_weight()).sum();
        let file = self.files.allocate_id(FileKind::Pack, get_pack_length(live_bytes));
        let mut pins: Vec<_> = payloads.iter().map(|(_, slot)| slot.extent.location.file).collect();
        pins.dedup();
        // The next call finds the victims in use, and starts another pass if the rest need one.
        self.file_index.mark_changed(pins.iter().copied());
        pins.push(file);
        self.reclaim.is_due = true;
        self.cleaner.running_pass_count += 1;
        let work = move |file_system: &dyn FileSystem| copy_payloads(file_system, payloads, file);
        self.submit_job(JobQueue::Background, pins, work, move |store, result| {
            store.cleaner.running_pass_count -= 1;
            store.reclaim.is_due = true;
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
        self.cleaner.cleaned_bytes += copied_bytes;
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

fn copy_payloads(
    file_system: &dyn FileSystem,
    mut payloads: Vec<(ShardId, PayloadSlot)>,
    pack: FileId,
) -> Result<Vec<Move>, IoError> {
    payloads.sort_by_key(|(shard, slot)| (slot.extent.location, *shard, slot.id));
    // Several transfers may keep one payload.
    payloads.dedup();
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
