//! Reads the snapshots and segments that recovery would read, once in each scrub period.
//!
//! Damage to one of them costs replicas at the next start, and all servers of a cluster start
//! together. While the store runs, the state is in memory, and a new snapshot replaces the file.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use crc_fast::{CrcAlgorithm, Digest};
use tuplelog_protocol::timing::POLLING;

use super::LogStore;
use super::replicas::Replica;
use crate::disk::read_range;
use crate::format::FileId;
use crate::format::frame::SegmentReader;
use crate::format::snapshot::SnapshotFile;
use crate::fs::FileSystem;
use crate::job::JobQueue;

const SNAPSHOT_READ_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct RecoveryScrub {
    /// The time since the last pass began. Opening the log counts as a pass.
    elapsed: Duration,
    /// The files that the current pass has yet to read, one in each maintenance interval.
    remaining_files: BTreeSet<FileId>,
    is_reading: bool,
}

enum RecoveryFile {
    Snapshot(SnapshotFile),
    Segment { file: FileId, frames_end: u32 },
}

impl RecoveryFile {
    fn is_intact(&self, file_system: &dyn FileSystem) -> io::Result<bool> {
        match *self {
            Self::Snapshot(SnapshotFile { file, length, checksum, .. }) => {
                let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
                for offset in (0..length).step_by(SNAPSHOT_READ_BYTES as usize) {
                    let read_length = SNAPSHOT_READ_BYTES.min(length - offset) as usize;
                    digest.update(&read_range(file_system, file, offset, read_length)?);
                }
                Ok(digest.finalize() as u32 == checksum)
            }
            Self::Segment { file, frames_end } => {
                let content = read_range(file_system, file, 0, frames_end as usize)?;
                let Ok(mut reader) = SegmentReader::new(file, content) else { return Ok(false) };
                while reader.read_frame().is_some() {}
                Ok(reader.position.offset == frames_end)
            }
        }
    }
}

impl Replica {
    fn list_recovery_files(&self) -> impl Iterator<Item = FileId> {
        let segments = self.list_unsaved_runs().map(|run| run.segment);
        segments.chain(self.snapshot.chain.list_files())
    }
}

impl LogStore {
    pub(super) fn advance_recovery_scrub(&mut self) {
        let Some(period) = self.options.scrub_period else { return };
        let scrub = &mut self.recovery_scrub;
        scrub.elapsed += POLLING.background_interval;
        if scrub.is_reading {
            return;
        }
        if scrub.remaining_files.is_empty() && scrub.elapsed >= period {
            let files = self.replicas.values().flat_map(Replica::list_recovery_files);
            scrub.remaining_files = files.chain([self.commit.durable_end.file]).collect();
            scrub.elapsed = Duration::ZERO;
        }
        let Some(file) = scrub.remaining_files.pop_first() else { return };
        let Some(target) = self.find_recovery_file(file) else { return };
        self.recovery_scrub.is_reading = true;
        let work = move |file_system: &dyn FileSystem| target.is_intact(file_system);
        self.submit_job(JobQueue::Background, vec![file], work, move |store, result| {
            store.recovery_scrub.is_reading = false;
            if !matches!(result, Ok(true)) {
                tracing::warn!(%file, error = ?result.err(), "a file is damaged; replacing it");
                store.replace_recovery_file(file);
            }
        });
    }

    /// Makes recovery stop needing `damaged_file`, for any replica and as the last segment.
    pub(super) fn replace_recovery_file(&mut self, damaged_file: FileId) {
        if self.commit.frames.get_head_segment() == damaged_file {
            self.start_segment();
            self.commit.frames.issue_ticket();
        }
        let replicas = (self.replicas.iter())
            .filter(|(_, replica)| replica.list_recovery_files().any(|file| file == damaged_file));
        for shard in replicas.map(|(shard, _)| *shard).collect::<Vec<_>>() {
            self.require_snapshot(shard);
        }
    }

    /// Describes the durable part of `file`, if recovery would still read it.
    fn find_recovery_file(&self, file: FileId) -> Option<RecoveryFile> {
        let durable_end = self.commit.durable_end;
        let mut chains = self.replicas.values().map(|replica| &replica.snapshot.chain);
        if let Some(snapshot) = chains.find_map(|chain| chain.find_file(file)) {
            return Some(RecoveryFile::Snapshot(snapshot));
        }
        if file == durable_end.file {
            return Some(RecoveryFile::Segment { file, frames_end: durable_end.offset });
        }
        let mut files = self.replicas.values().flat_map(Replica::list_recovery_files);
        let is_needed = file < durable_end.file && files.any(|other| other == file);
        let info = self.files.get(file).filter(|_| is_needed)?;
        Some(RecoveryFile::Segment { file, frames_end: info.frames_end })
    }
}
