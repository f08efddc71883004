//! Frees the files that nothing needs, and asks for what would free more.

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::ShardId;

use super::LogStore;
use super::file_index::Reference;
use super::snapshots::{LOG_BYTES_PER_SNAPSHOT_BYTE, TAIL_BYTES_PER_SNAPSHOT_BYTE};
use crate::files::FileState;
use crate::format::FileId;
use crate::types::WriteTicket;

/// At a constant rate, `Reclaim::recent_written_bytes` is what the log writes in this many seconds.
const RECENT_SECOND_COUNT: u64 = 4;

#[derive(Default)]
pub(super) struct Reclaim {
    pub is_due: bool,
    /// A background job has failed. The cleaner and the creation of spares wait for a second.
    pub is_paused: bool,
    /// The length of the recent frames. It loses a quarter each second.
    pub recent_written_bytes: u64,
    /// The same for the released payloads.
    pub recent_released_bytes: u64,
    /// The lowest ticket that an unreferenced file waits for.
    awaited_ticket: Option<WriteTicket>,
}

impl Reclaim {
    pub(super) fn resume(&mut self) {
        (self.is_due, self.is_paused) = (true, false);
        self.recent_written_bytes -= self.recent_written_bytes / RECENT_SECOND_COUNT;
        self.recent_released_bytes -= self.recent_released_bytes / RECENT_SECOND_COUNT;
    }

    /// Returns whether the log has recently written at least `min_written_bytes`, and released half as much
    /// again. The rest of the payloads in its emptiest files is then usually released too.
    pub(super) fn is_in_release_wave(&self, min_written_bytes: u64) -> bool {
        self.recent_written_bytes >= min_written_bytes
            && self.recent_released_bytes > self.recent_written_bytes / 2 * 3
    }

    pub(super) fn handle_durable_ticket(&mut self, ticket: WriteTicket) {
        self.is_due |= self.awaited_ticket.take_if(|awaited| *awaited <= ticket).is_some();
    }
}

impl LogStore {
    pub(super) fn reclaim_if_due(&mut self) {
        if !std::mem::take(&mut self.reclaim.is_due) {
            return;
        }
        self.update_pressure();
        let window_bytes = self.get_window_bytes();
        self.drop_old_tails(window_bytes / 2);
        let references = self.collect_recent_references();
        let files = self.update_file_index(&references);
        let list_files =
            |expected| files.iter().filter(move |(_, own)| *own == expected).map(|(file, _)| *file);
        let [dead_bytes, tail_bytes, unsaved_bytes] =
            [Reference::SavedPayloads, Reference::TailEntries, Reference::UnsavedEntries]
                .map(|reference| self.sum_file_bytes(list_files(Some(reference))));
        let spare_bytes = (window_bytes + 2 * self.get_segment_bytes())
            .saturating_sub(tail_bytes + unsaved_bytes);
        // Checkpoints free segments in bursts, and discarding blocks and allocating others can cost
        // a device as much as writing them.
        self.free_unreferenced_files(list_files(None), spare_bytes.max(self.get_turnover_bytes()));

        if unsaved_bytes > window_bytes {
            self.request_snapshots_of_old_entries(window_bytes / 2);
        }
        if dead_bytes > window_bytes / 2 {
            self.request_snapshots_of_dead_files(list_files(Some(Reference::SavedPayloads)));
        }
        // A pass uses space at once, and returns it only when its victims are gone. At `Exhausted`
        // the limit is 0, because the reserve holds one pack.
        let is_waiting = |file: &FileId| {
            self.files
                .get(*file)
                .is_some_and(|info| matches!(info.state, FileState::Unreferenced(_)))
        };
        let leaving_bytes = dead_bytes
            + self.sum_file_bytes(list_files(None).filter(is_waiting))
            + self.removals.get_pending_bytes();
        if leaving_bytes <= window_bytes / 2 + self.get_cleaner_lead_bytes()
            && !self.reclaim.is_paused
        {
            self.clean_if_needed(&references);
        }
        self.update_pressure();
    }

    /// Returns the length of log at which snapshots are worth their cost. Every replica writes
    /// one, so it grows with their number and their overhead.
    fn get_window_bytes(&self) -> u64 {
        let segment_bytes = self.get_segment_bytes();
        let overhead_bytes = self.estimate_snapshots().map(|own| own.overhead_bytes).sum::<u64>();
        let normal_bytes = segment_bytes * (16 + self.replicas.len() as u64) / 4
            + LOG_BYTES_PER_SNAPSHOT_BYTE * overhead_bytes;
        let least_bytes = 2 * segment_bytes + overhead_bytes;
        match self.get_pressure() {
            Pressure::Normal => normal_bytes,
            Pressure::High => (self.get_capacity_bytes() / 32).clamp(least_bytes, normal_bytes),
            Pressure::Full => least_bytes,
            Pressure::Exhausted | Pressure::Depleted => 0,
        }
    }

    /// Returns about what the log writes in four seconds, if it can spare that much space.
    pub(super) fn get_turnover_bytes(&self) -> u64 {
        self.estimate_recent_bytes(RECENT_SECOND_COUNT)
    }

    /// Returns what the log writes in `second_count` at its current rate, if it can spare that much space.
    pub(super) fn estimate_recent_bytes(&self, second_count: u64) -> u64 {
        if self.get_pressure() > Pressure::High {
            return 0;
        }
        let limit_bytes = self.options.turnover_bytes.min(self.get_capacity_bytes() / 16);
        (self.reclaim.recent_written_bytes * second_count / RECENT_SECOND_COUNT).min(limit_bytes)
    }

    /// Returns the newest sealed segment with entries that is not within `recent_bytes` of them.
    fn find_cutoff_segment(&self, recent_bytes: u64) -> Option<FileId> {
        let logs = self.replicas.values().map(|replica| &replica.log);
        let runs = logs.flat_map(|log| log.list_runs_from(log.get_first_index()));
        let mut segments: Vec<FileId> = runs.map(|run| run.segment).collect();
        segments.retain(|segment| *segment < self.commit.durable_end.file);
        segments.sort_unstable();
        segments.dedup();
        let mut total_bytes = 0;
        segments.into_iter().rfind(|segment| {
            total_bytes += self.files.get(*segment).map_or(0, |info| info.length);
            total_bytes > recent_bytes
        })
    }

    /// Drops the entries behind snapshots that are not within `recent_bytes` of the end of the log.
    /// With spare capacity, large snapshots keep more: a follower that lacks them needs a whole state.
    fn drop_old_tails(&mut self, recent_bytes: u64) {
        let whole_bytes = self.estimate_snapshots().map(|own| own.whole_bytes).sum::<u64>();
        let tail_bytes =
            (TAIL_BYTES_PER_SNAPSHOT_BYTE * whole_bytes).min(self.get_capacity_bytes() / 16);
        let recent_bytes = recent_bytes.max(self.scale_by_put_capacity(tail_bytes));
        let Some(cutoff) = self.find_cutoff_segment(recent_bytes) else { return };
        for shard in self.replicas.keys().copied().collect::<Vec<_>>() {
            self.compact_log(shard, self.get_replica(shard).log.find_last_index_through(cutoff));
        }
    }

    fn sum_file_bytes(&self, files: impl Iterator<Item = FileId>) -> u64 {
        files.filter_map(|file| self.files.get(file)).map(|info| info.length).sum()
    }

    /// A file loses its last reference in memory when a record that says so is queued, so it is
    /// free once every record queued so far is durable. Keeps up to `spare_bytes` for reuse.
    fn free_unreferenced_files(
        &mut self,
        files: impl Iterator<Item = FileId>,
        mut spare_bytes: u64,
    ) {
        self.reclaim.awaited_ticket = None;
        for file in files {
            let info = *self.files.get(file).expect("the index has just examined the file");
            let ticket = match info.state {
                FileState::Active => self.commit.frames.get_last_ticket(),
                FileState::Unreferenced(ticket) => ticket,
                FileState::Recyclable => WriteTicket(0),
                FileState::Removing => {
                    unreachable!("the index omits {file}, which is being removed")
                }
            };
            if ticket > self.commit.durable_ticket {
                let awaited = self.reclaim.awaited_ticket.get_or_insert(ticket);
                *awaited = ticket.min(*awaited);
                self.files.set_state(file, FileState::Unreferenced(ticket));
            } else if info.length <= spare_bytes && self.is_worth_recycling(file, info.length) {
                spare_bytes -= info.length;
                self.files.set_state(file, FileState::Recyclable);
            } else {
                self.queue_removal(file);
            }
        }
        self.start_removals();
    }

    fn request_snapshots_of_old_entries(&mut self, recent_bytes: u64) {
        let cutoff = self.find_cutoff_segment(recent_bytes);
        let replicas = self.replicas.iter().filter(|(_, replica)| {
            replica.list_unsaved_runs().next().is_some_and(|run| Some(run.segment) <= cutoff)
        });
        let shards: Vec<ShardId> = replicas.map(|(shard, _)| *shard).collect();
        shards.into_iter().for_each(|shard| self.request_snapshot(shard));
    }

    fn request_snapshots_of_dead_files(&mut self, files: impl Iterator<Item = FileId> + Clone) {
        let replicas = (self.replicas.iter()).filter(|(_, replica)| {
            files.clone().any(|file| replica.may_have_saved_payloads_in(file))
        });
        let shards: Vec<ShardId> = replicas.map(|(shard, _)| *shard).collect();
        shards.into_iter().for_each(|shard| self.request_snapshot(shard));
    }
}
