//! Why each file is kept, indexed so that a pass of the reclaimer visits few of them.
//!
//! The index only decides when a file is examined. Each examination derives the references of that
//! file from scratch, and one precedes each decision to free or to clean it. So an outdated entry
//! can delay the reuse of space, and cannot lose data.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::LogStore;
use super::replicas::Replica;
use super::transfer::Transfer;
use crate::files::FileState;
use crate::format::{FileId, FileKind};

/// These bound the duration of one pass. If more files have changed, another follows.
const MAX_CHANGED_FILE_COUNT: usize = 1024;
const MAX_PINNED_FILE_COUNT: usize = 256;

/// A file that only payloads keep, or the totals of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    pub length: u64,
    pub live_bytes: u64,
}

impl Candidate {
    fn get_order_key(self) -> u64 {
        self.live_bytes * 1024 / self.length.max(1)
    }
}

/// The strongest reason to keep a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reference {
    /// Only a saved snapshot has payloads in it; a newer snapshot frees it.
    SavedPayloads,
    /// It has payloads of a replica or of a transfer; the cleaner can move them.
    LivePayloads(Candidate),
    /// It is a part of a snapshot, or an import or a retired replica keeps it.
    Pinned,
    /// A job uses it, or it is the head segment.
    InUse,
    /// It has entries behind a snapshot.
    TailEntries,
    /// It has entries that no snapshot covers.
    UnsavedEntries,
}

/// The references of jobs and entries. Their number depends on the traffic alone.
pub(super) struct RecentReferences(FxHashMap<FileId, Reference>);

/// A file that is not being removed is transient, pinned or a candidate, or else has changed.
#[derive(Default)]
pub(super) struct FileIndex {
    /// The files that wait for an examination.
    changed_files: BTreeSet<FileId>,
    /// The files whose references end soon, or have ended. Each pass examines all of them.
    transient_files: BTreeSet<FileId>,
    /// The files that are [`Reference::Pinned`], and the candidates for which a transfer counts. No
    /// table reports when that ends, so each pass examines some, from `pinned_cursor` on.
    pinned_files: BTreeSet<FileId>,
    pinned_cursor: FileId,
    /// The files that are [`Reference::LivePayloads`]. They are examined when a table changes them.
    candidates: FxHashMap<FileId, Candidate>,
    /// The emptiest comes first.
    candidate_order: BTreeSet<(u64, FileId)>,
    candidate_totals: Candidate,
}

impl FileIndex {
    pub(super) fn mark_changed(&mut self, files: impl IntoIterator<Item = FileId>) {
        self.changed_files.extend(files);
    }

    pub(super) fn get_candidate_totals(&self) -> Candidate {
        self.candidate_totals
    }

    /// Lists the candidates of the cleaner, from the emptiest.
    pub(super) fn list_candidates(&self) -> impl Iterator<Item = FileId> {
        self.candidate_order.iter().map(|(_, file)| *file)
    }

    fn remove_file(&mut self, file: FileId) {
        if let Some(candidate) = self.candidates.remove(&file) {
            self.candidate_order.remove(&(candidate.get_order_key(), file));
            self.candidate_totals.length -= candidate.length;
            self.candidate_totals.live_bytes -= candidate.live_bytes;
        }
        self.transient_files.remove(&file);
        self.pinned_files.remove(&file);
    }

    fn insert_file(&mut self, file: FileId, reference: Option<Reference>) {
        match reference {
            Some(Reference::LivePayloads(candidate)) => {
                self.candidates.insert(file, candidate);
                self.candidate_order.insert((candidate.get_order_key(), file));
                self.candidate_totals.length += candidate.length;
                self.candidate_totals.live_bytes += candidate.live_bytes;
            }
            Some(Reference::Pinned) => drop(self.pinned_files.insert(file)),
            _ => drop(self.transient_files.insert(file)),
        }
    }

    /// Returns the next of the pinned files, wrapping around at most once.
    fn select_pinned_files(&mut self) -> Vec<FileId> {
        let (pinned, cursor) = (&self.pinned_files, self.pinned_cursor);
        let files = pinned.range(cursor..).chain(pinned.range(..cursor));
        let files: Vec<_> = files.take(MAX_PINNED_FILE_COUNT).copied().collect();
        self.pinned_cursor = files.last().copied().unwrap_or_default();
        files
    }
}

impl LogStore {
    pub(super) fn collect_recent_references(&self) -> RecentReferences {
        let mut references = FxHashMap::default();
        references.extend(self.job_pins.values().flatten().map(|file| (*file, Reference::InUse)));
        let logs = self.replicas.values().map(|replica| &replica.log);
        let all_runs = logs.flat_map(|log| log.list_runs_from(log.get_first_index()));
        references.extend(all_runs.map(|run| (run.segment, Reference::TailEntries)));
        let unsaved_runs = self.replicas.values().flat_map(Replica::list_unsaved_runs);
        references.extend(unsaved_runs.map(|run| (run.segment, Reference::UnsavedEntries)));
        RecentReferences(references)
    }

    /// Examines the files whose references may have changed. Returns the transient ones in order,
    /// each with its reference.
    pub(super) fn update_file_index(
        &mut self,
        references: &RecentReferences,
    ) -> Vec<(FileId, Option<Reference>)> {
        self.file_index.mark_changed(self.files.take_new_files());
        for replica in self.replicas.values_mut() {
            self.file_index.mark_changed(replica.table.take_changed_files());
        }
        for file in self.file_index.select_pinned_files() {
            // A pin that has ended is likely to have covered the following files too.
            self.examine_file(file, references);
            self.reclaim.is_due |= !self.file_index.pinned_files.contains(&file);
        }
        for _ in 0..MAX_CHANGED_FILE_COUNT {
            let Some(file) = self.file_index.changed_files.pop_first() else { break };
            self.examine_file(file, references);
        }
        self.reclaim.is_due |= !self.file_index.changed_files.is_empty();
        let files: Vec<_> = self.file_index.transient_files.iter().copied().collect();
        let examine = |file| {
            let reference = self.examine_file(file, references);
            self.file_index.transient_files.contains(&file).then_some((file, reference))
        };
        files.into_iter().filter_map(examine).collect()
    }

    /// Returns the reference of `file`, and moves it to the matching set. A file that is gone or is
    /// being removed has none, and leaves the index.
    pub(super) fn examine_file(
        &mut self,
        file: FileId,
        references: &RecentReferences,
    ) -> Option<Reference> {
        self.file_index.remove_file(file);
        let length = self.files.get(file).filter(|info| info.state != FileState::Removing)?.length;
        let reference = self.find_reference(file, length, references);
        self.file_index.insert_file(file, reference);
        if matches!(reference, Some(Reference::LivePayloads(_)))
            && self.sum_transfer_bytes(file) > 0
        {
            self.file_index.pinned_files.insert(file);
        }
        reference
    }

    fn find_reference(
        &self,
        file: FileId,
        length: u64,
        references: &RecentReferences,
    ) -> Option<Reference> {
        if file.kind() == FileKind::Segment && file >= self.commit.durable_end.file {
            return Some(Reference::InUse);
        }
        if let Some(reference) = references.0.get(&file) {
            return Some(*reference);
        }
        let mut replicas = self.replicas.values();
        let is_pinned_by = |replica: &Replica| {
            replica.snapshot.chain.find_file(file).is_some()
                || replica.import.as_ref().is_some_and(|import| import.has_file(file))
        };
        if replicas.clone().any(is_pinned_by) || self.retirement.pinned_files.contains(&file) {
            return Some(Reference::Pinned);
        }
        let replica_bytes = replicas.clone().map(|replica| replica.table.get_live_bytes(file));
        match replica_bytes.sum::<u64>() + self.sum_transfer_bytes(file) {
            0 => (replicas.any(|replica| replica.may_have_saved_payloads_in(file)))
                .then_some(Reference::SavedPayloads),
            live_bytes => Some(Reference::LivePayloads(Candidate { length, live_bytes })),
        }
    }

    /// Returns about how many bytes of `file` only transfers keep. If no replica has payloads in
    /// it, the result is 0 only if no transfer has any either.
    fn sum_transfer_bytes(&self, file: FileId) -> u64 {
        let get_extra_bytes = |transfer: &Transfer| {
            let replica = self.replicas.get(&transfer.shard);
            let replica_bytes = replica.map_or(0, |replica| replica.table.get_live_bytes(file));
            transfer.table.get_live_bytes(file).saturating_sub(replica_bytes)
        };
        self.transfers.values().map(get_extra_bytes).sum()
    }
}
