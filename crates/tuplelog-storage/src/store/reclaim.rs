//! Finds the files that nothing needs, and asks for what would free more.
//!
//! Each pass derives the references from scratch, so there is no count to keep in step.

use rustc_hash::FxHashMap;
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::ShardId;

use super::LogStore;
use super::cleaner::Candidate;
use super::snapshots::LOG_BYTES_PER_SNAPSHOT_BYTE;
use crate::disk::remove_files;
use crate::files::{FileInfo, FileState};
use crate::format::{FileId, FileKind};
use crate::fs::FileSystem;
use crate::job::JobQueue;
use crate::types::WriteTicket;

#[derive(Default)]
pub(super) struct Reclaim {
    pub is_due: bool,
    /// A background job has failed. The cleaner and the creation of spares wait for a second.
    pub is_paused: bool,
    pub is_cleaning: bool,
    pub cleaned_bytes: u64,
    /// The length of the recent frames. It loses a quarter each second.
    pub recent_written_bytes: u64,
    /// The lowest ticket that an unreferenced file waits for.
    awaited_ticket: Option<WriteTicket>,
    unremoved_files: Vec<FileId>,
}

impl Reclaim {
    pub(super) fn resume(&mut self) {
        (self.is_due, self.is_paused) = (true, false);
        self.recent_written_bytes -= self.recent_written_bytes / 4;
    }

    pub(super) fn handle_durable_ticket(&mut self, ticket: WriteTicket) {
        self.is_due |= self.awaited_ticket.take_if(|awaited| *awaited <= ticket).is_some();
    }
}

/// The strongest reason to keep a file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reference {
    /// Only a saved snapshot has payloads in it; a newer snapshot frees it.
    SavedPayloads,
    /// It has retained payloads; the cleaner can move them.
    LivePayloads,
    /// A job, a transfer or an import uses it, or it is a current snapshot or the head segment.
    InUse,
    /// It has entries behind a snapshot.
    TailEntries,
    /// It has entries that no snapshot covers.
    UnsavedEntries,
}

#[derive(Default)]
struct References {
    strongest: FxHashMap<FileId, Reference>,
    live_bytes: FxHashMap<FileId, u64>,
}

impl References {
    fn add_files(&mut self, files: impl IntoIterator<Item = FileId>, reference: Reference) {
        for file in files {
            let strongest = self.strongest.entry(file).or_insert(reference);
            *strongest = reference.max(*strongest);
        }
    }

    fn get(&self, file: FileId) -> Option<Reference> {
        self.strongest.get(&file).copied()
    }
}

impl LogStore {
    pub(super) fn reclaim_if_due(&mut self) {
        if !std::mem::take(&mut self.reclaim.is_due) {
            return;
        }
        self.update_pressure();
        let window_bytes = self.get_window_bytes();
        let cutoff = self.find_cutoff_segment(window_bytes / 2);
        self.drop_old_tails(cutoff);
        let references = self.collect_references();
        let log_bytes = self.sum_file_bytes(&references, |kept| kept >= Reference::TailEntries);
        let spare_bytes = (window_bytes + 2 * self.get_segment_bytes()).saturating_sub(log_bytes);
        // Checkpoints free segments in bursts, and discarding blocks and allocating others can cost
        // a device as much as writing them.
        self.free_unreferenced_files(&references, spare_bytes.max(self.get_turnover_bytes()));

        if self.sum_file_bytes(&references, |kept| kept == Reference::UnsavedEntries) > window_bytes
        {
            self.request_snapshots_of_old_entries(cutoff);
        }
        let dead_bytes = self.sum_file_bytes(&references, |kept| kept == Reference::SavedPayloads);
        if dead_bytes > window_bytes / 2 {
            self.request_snapshots_of_dead_files(&references);
        } else if !self.reclaim.is_paused && !self.is_waiting_for_removals() {
            self.clean_if_needed(self.list_candidates(&references));
        }
        self.update_pressure();
    }

    /// The reserve holds one pack of the cleaner, so the files that the last one emptied must be
    /// gone before the next starts.
    fn is_waiting_for_removals(&self) -> bool {
        let is_leaving = |(_, info): (FileId, FileInfo)| {
            matches!(info.state, FileState::Unreferenced(_) | FileState::Removing)
        };
        self.get_pressure() >= Pressure::Exhausted && self.files.iter().any(is_leaving)
    }

    /// Returns the length of log at which snapshots are worth their cost. Every replica writes
    /// one, so it grows with their number and their size.
    fn get_window_bytes(&self) -> u64 {
        let (segment_bytes, snapshot_bytes) = (self.get_segment_bytes(), self.sum_snapshot_bytes());
        match self.get_pressure() {
            Pressure::Normal => {
                let fixed_bytes = segment_bytes * (16 + self.replicas.len() as u64) / 4;
                fixed_bytes + LOG_BYTES_PER_SNAPSHOT_BYTE * snapshot_bytes
            }
            Pressure::High | Pressure::Full | Pressure::Critical => {
                2 * segment_bytes + snapshot_bytes
            }
            Pressure::Exhausted | Pressure::Depleted => 0,
        }
    }

    /// Returns about what the log writes in four seconds, if it can spare that much space.
    pub(super) fn get_turnover_bytes(&self) -> u64 {
        if self.get_pressure() > Pressure::Normal {
            return 0;
        }
        let limit_bytes = self.options.turnover_bytes.min(self.get_capacity_bytes() / 16);
        self.reclaim.recent_written_bytes.min(limit_bytes)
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

    fn drop_old_tails(&mut self, cutoff: Option<FileId>) {
        let Some(cutoff) = cutoff else { return };
        for shard in self.replicas.keys().copied().collect::<Vec<_>>() {
            self.compact_log(shard, self.get_replica(shard).log.find_last_index_through(cutoff));
        }
    }

    fn collect_references(&self) -> References {
        let mut references = References::default();
        for replica in self.replicas.values() {
            for (file, live_bytes) in replica.table.get_file_bytes() {
                *references.live_bytes.entry(*file).or_default() += live_bytes;
            }
            let all_runs = replica.log.list_runs_from(replica.log.get_first_index());
            let unsaved_segments = replica.list_unsaved_runs().map(|run| run.segment);
            let import_files = replica.import.iter().flat_map(|import| import.list_files());
            let saved_files = replica.snapshot.pinned_files.iter().copied();
            references.add_files(saved_files, Reference::SavedPayloads);
            references.add_files(replica.table.list_files(), Reference::LivePayloads);
            references.add_files(replica.state.snapshot.map(|saved| saved.file), Reference::InUse);
            references.add_files(import_files, Reference::InUse);
            references.add_files(all_runs.map(|run| run.segment), Reference::TailEntries);
            references.add_files(unsaved_segments, Reference::UnsavedEntries);
        }
        let transfer_files =
            self.transfers.values().flat_map(|transfer| transfer.table.list_files());
        references.add_files(transfer_files, Reference::InUse);
        references.add_files(self.retirement.pinned_files.iter().copied(), Reference::InUse);
        references.add_files(self.job_pins.values().flatten().copied(), Reference::InUse);
        for (file, _) in self.files.iter() {
            if file.kind() == FileKind::Segment && file >= self.commit.durable_end.file {
                references.strongest.insert(file, Reference::InUse);
            }
        }
        references
    }

    fn sum_file_bytes(&self, references: &References, filter: impl Fn(Reference) -> bool) -> u64 {
        let files =
            self.files.iter().filter(|(file, _)| references.get(*file).is_some_and(&filter));
        files.map(|(_, info)| info.length).sum()
    }

    /// A file loses its last reference in memory when a record that says so is queued, so it is
    /// free once every record queued so far is durable. Keeps up to `spare_bytes` for reuse.
    fn free_unreferenced_files(&mut self, references: &References, mut spare_bytes: u64) {
        let is_unreferenced = |(file, _): &(FileId, FileInfo)| references.get(*file).is_none();
        let mut removed_files = Vec::new();
        self.reclaim.awaited_ticket = None;
        for (file, info) in self.files.iter().filter(is_unreferenced).collect::<Vec<_>>() {
            let ticket = match info.state {
                FileState::Active => self.commit.frames.get_last_ticket(),
                FileState::Unreferenced(ticket) => ticket,
                FileState::Recyclable => WriteTicket(0),
                FileState::Removing => continue,
            };
            let state = if ticket > self.commit.durable_ticket {
                let awaited = self.reclaim.awaited_ticket.get_or_insert(ticket);
                *awaited = ticket.min(*awaited);
                FileState::Unreferenced(ticket)
            } else if info.length <= spare_bytes && self.is_worth_recycling(file, info.length) {
                spare_bytes -= info.length;
                FileState::Recyclable
            } else {
                removed_files.push(file);
                FileState::Removing
            };
            self.files.set_state(file, state);
        }
        self.start_removal(removed_files);
    }

    fn start_removal(&mut self, files: Vec<FileId>) {
        if files.is_empty() {
            return;
        }
        let work = move |file_system: &dyn FileSystem| (remove_files(file_system, &files), files);
        self.submit_job(JobQueue::Background, Vec::new(), work, |store, (result, files)| {
            if store.check_job_result(result).is_some() {
                files.into_iter().for_each(|file| store.files.remove(file));
                (store.commit.is_out_of_space, store.reclaim.is_due) = (false, true);
                store.measure_free_space();
            } else {
                store.reclaim.unremoved_files.extend(files);
            }
        });
    }

    /// Repeats the removals that failed. Such a file may be gone, so it must not be recycled.
    pub(super) fn retry_removals(&mut self) {
        let files = std::mem::take(&mut self.reclaim.unremoved_files);
        self.start_removal(files);
    }

    fn request_snapshots_of_old_entries(&mut self, cutoff: Option<FileId>) {
        let replicas = self.replicas.iter().filter(|(_, replica)| {
            replica.list_unsaved_runs().next().is_some_and(|run| Some(run.segment) <= cutoff)
        });
        let shards: Vec<ShardId> = replicas.map(|(shard, _)| *shard).collect();
        shards.into_iter().for_each(|shard| self.request_snapshot(shard));
    }

    fn request_snapshots_of_dead_files(&mut self, references: &References) {
        let is_dead = |file: &FileId| references.get(*file) == Some(Reference::SavedPayloads);
        let replicas = self
            .replicas
            .iter()
            .filter(|(_, replica)| replica.snapshot.pinned_files.iter().any(is_dead));
        let shards: Vec<ShardId> = replicas.map(|(shard, _)| *shard).collect();
        shards.into_iter().for_each(|shard| self.request_snapshot(shard));
    }

    fn list_candidates(&self, references: &References) -> Vec<Candidate> {
        let files = self
            .files
            .iter()
            .filter(|(file, _)| references.get(*file) == Some(Reference::LivePayloads));
        let describe = |(file, info): (FileId, FileInfo)| Candidate {
            file,
            length: info.length,
            live_bytes: references.live_bytes[&file],
        };
        files.map(describe).collect()
    }
}
