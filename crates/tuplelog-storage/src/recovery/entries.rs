//! Rebuilds the index of the entries after each snapshot, and finds the replicas that lack some.

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::ids::{LogIndex, ShardId, Term};

use super::{Recovery, report_invalid_frame};
use crate::entry_log::{EntryLog, EntrySlot};
use crate::error::{Corruption, OpenError};
use crate::format::record::{Manifest, Record, ReplicaManifest, Run};
use crate::format::snapshot::SnapshotFile;
use crate::format::{FileId, Location};
use crate::types::Entry;

/// The index of one replica, while its segments are read.
struct LogBuilder {
    log: EntryLog,
    /// The last entry before each invalid frame, which may have replaced it.
    unconfirmed_entries: Vec<(LogIndex, Location)>,
    /// The first corruption or read error that has cost the replica an entry.
    error: Option<OpenError>,
}

impl LogBuilder {
    fn new(replica: &ReplicaManifest) -> Self {
        let log = match replica.state.snapshot {
            Some(snapshot) => EntryLog::new(snapshot.index, snapshot.term),
            None => EntryLog::default(),
        };
        Self { log, unconfirmed_entries: Vec::new(), error: None }
    }

    /// Of two entries with one index, the later counts.
    fn add_entry(&mut self, run: Run, location: Location, entry: &Entry) {
        let next_indexes = self.log.get_first_index()..=self.log.get_last_index().next();
        if !(run.first_index..=run.last_index).contains(&entry.index)
            || !next_indexes.contains(&entry.index)
        {
            return;
        }
        self.log.append_slot(entry.index, EntrySlot::new(location, entry));
        let first_index = run.first_index.max(self.log.get_first_index());
        self.unconfirmed_entries.retain_mut(|(index, frame)| {
            *index = LogIndex(index.0.min(entry.index.0 - 1));
            frame.file != run.segment || *index >= first_index
        });
    }

    fn skip_frame(&mut self, run: Run, frame: Location) {
        let last_index = self.log.get_last_index();
        if last_index >= run.first_index.max(self.log.get_first_index()) {
            self.unconfirmed_entries.push((last_index, frame));
        }
    }

    /// The leader of a term never replaces its own entries. So an entry is still part of the log if
    /// its successor has the same term, or if it is the last and its term is `current_term`.
    fn finish(self, current_term: Term) -> Result<EntryLog, OpenError> {
        let Self { log, unconfirmed_entries, error } = self;
        let is_confirmed = |index: LogIndex| {
            log.get_term(index) == Some(log.get_term(index.next()).unwrap_or(current_term))
        };
        let unconfirmed = unconfirmed_entries.into_iter().find(|(index, _)| !is_confirmed(*index));
        error
            .or(unconfirmed.map(|(_, frame)| report_invalid_frame(frame).into()))
            .map_or(Ok(log), Err)
    }
}

impl Recovery<'_> {
    /// Returns the log of each replica in `manifest`, or why it is incomplete. `visit` gets each entry
    /// that is read, including those that a later one replaces.
    pub(crate) fn read_entry_logs(
        &mut self,
        manifest: &Manifest,
        visit: &mut dyn FnMut(ShardId, &Entry),
    ) -> Result<BTreeMap<ShardId, Result<EntryLog, OpenError>>, OpenError> {
        let replicas = manifest.replicas.iter();
        let mut builders: BTreeMap<ShardId, LogBuilder> =
            replicas.map(|(shard, replica)| (*shard, LogBuilder::new(replica))).collect();
        let all_runs = manifest.replicas.values().flat_map(|replica| &replica.runs);
        for segment in all_runs.map(|run| run.segment).collect::<BTreeSet<_>>() {
            let frames_end = manifest.segment_ends.get(&segment).copied().unwrap_or(0);
            let find_run = |(shard, builder): (&ShardId, _)| {
                let run =
                    manifest.replicas[shard].runs.iter().find(|run| run.segment == segment)?;
                Some((*shard, (*run, builder)))
            };
            let mut runs = builders.iter_mut().filter_map(find_run).collect();
            let error = match self.index_segment(segment, frames_end, &mut runs, visit) {
                Err(error @ OpenError::UnsupportedVersion { .. }) => return Err(error),
                result => result.err(),
            };
            for (shard, (run, builder)) in runs {
                if builder.log.get_last_index() != run.last_index && builder.error.is_none() {
                    let reason = format!("{shard} lacks entries up to {}", run.last_index);
                    builder.error = error.clone().or(Some(Corruption::new(segment, reason).into()));
                }
            }
        }
        let finish = |(shard, builder): (ShardId, LogBuilder)| {
            (shard, builder.finish(manifest.replicas[&shard].state.hard_state.term))
        };
        Ok(builders.into_iter().map(finish).collect())
    }

    /// Returns the logs of the selected replicas from their commit index on, which damage to earlier
    /// entries does not affect.
    pub(crate) fn read_uncommitted_logs(
        &mut self,
        manifest: &Manifest,
        is_selected: impl Fn(&ShardId) -> bool,
    ) -> Result<BTreeMap<ShardId, Result<EntryLog, OpenError>>, OpenError> {
        let shorten_log = |(shard, replica): (&ShardId, &ReplicaManifest)| {
            let (mut replica, commit_index) = (replica.clone(), replica.state.hard_state.commit);
            let is_in_log = (replica.state.get_snapshot_index().next()..=replica.get_last_index())
                .contains(&commit_index);
            (is_selected(shard) && is_in_log).then_some(())?;
            replica.runs.retain(|run| run.last_index >= commit_index);
            let index = LogIndex(commit_index.0 - 1);
            replica.state.snapshot = Some(SnapshotFile { index, ..Default::default() });
            Some((*shard, replica))
        };
        let shortened = Manifest {
            replicas: manifest.replicas.iter().filter_map(shorten_log).collect(),
            segment_ends: manifest.segment_ends.clone(),
            ..Manifest::default()
        };
        self.read_entry_logs(&shortened, &mut |_, _| {})
    }

    /// Adds the entries that `runs` have in the valid frames of `segment`.
    fn index_segment(
        &mut self,
        segment: FileId,
        frames_end: u32,
        runs: &mut BTreeMap<ShardId, (Run, &mut LogBuilder)>,
        visit: &mut dyn FnMut(ShardId, &Entry),
    ) -> Result<(), OpenError> {
        let mut reader = self.open_segment(segment, frames_end.into())?;
        self.files.set_frames_end(segment, frames_end);
        while reader.position.offset < frames_end {
            let Some(records) = reader.read_frame() else {
                self.record_invalid_frame(reader.position);
                for (run, builder) in runs.values_mut() {
                    builder.skip_frame(*run, reader.position);
                }
                if reader.skip_invalid_frame() {
                    continue;
                }
                break;
            };
            for (location, record) in records {
                if let Record::Entry(shard, entry) = record
                    && let Some((run, builder)) = runs.get_mut(&shard)
                {
                    visit(shard, &entry);
                    builder.add_entry(*run, location, &entry);
                }
            }
        }
        Ok(())
    }
}
