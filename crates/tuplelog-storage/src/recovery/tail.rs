//! Replays the last segment, which yields the manifest, and compares it with the rollback marker.

use tuplelog_protocol::codec;
use tuplelog_protocol::ids::LogIndex;

use super::{Recovery, report_invalid_frame};
use crate::error::{Corruption, OpenError, Operation};
use crate::format::frame::SegmentReader;
use crate::format::record::{Change, Manifest, Record, ReplicaManifest, Run};
use crate::format::rollback_marker::RollbackMarker;
use crate::format::{FileId, FileKind, Location};
use crate::fs::BLOCK_BYTES;
use crate::types::{LogMark, Trust};

/// The result of reading the last segment.
#[derive(Default)]
pub(crate) struct LogTail {
    pub manifest: Manifest,
    /// The salt and the end of the last valid frame. `None` for a new log.
    pub last_frame: Option<(u64, Location)>,
    /// A last segment whose first frame never became durable.
    pub torn_segment: Option<FileId>,
    /// Damage that no complete manifest follows. `manifest` is then outdated for any replica, and
    /// may lack some.
    pub corruption: Option<Corruption>,
    /// The start of the invalid frame at the end of the log, if the rollback marker shows it to be
    /// synced.
    synced_invalid_frame: Option<Location>,
}

impl Recovery<'_> {
    /// Returns the end of the log, and the rollback marker to continue from.
    pub(crate) fn read_tail(&mut self) -> Result<(LogTail, RollbackMarker), OpenError> {
        let rollback_marker = RollbackMarker::read(self.file_system)
            .map_err(|error| OpenError::from_format_error("the rollback marker", error))?;
        let mut tail = self.replay_last_segment(rollback_marker)?;
        let last_mark = tail.manifest.boots.get_last_mark();
        let trust = match rollback_marker {
            _ if tail.corruption.is_some() => Trust::RollbackMarkerMissing,
            Some(RollbackMarker { mark, .. }) if !tail.manifest.boots.contains_mark(mark) => {
                let stale = OpenError::Stale { log: last_mark, rollback_marker: mark };
                tail.corruption =
                    Some(report_invalid_frame(tail.synced_invalid_frame.ok_or(stale)?));
                Trust::RollbackMarkerMissing
            }
            // A rollback marker that missed the last boot, on another machine, proves nothing about
            // it.
            Some(RollbackMarker { mark, boot_id, trust, .. })
                if [mark.boot_id, boot_id].contains(&last_mark.boot_id) =>
            {
                trust
            }
            _ if tail.last_frame.is_none() && self.file_system.is_log_initialized() => {
                return Err(Corruption::new("the log", "no segment has a valid frame").into());
            }
            None if last_mark == LogMark::default() => Trust::Trusted,
            _ => Trust::RollbackMarkerMissing,
        };
        let generation = rollback_marker.map_or(0, |rollback_marker| rollback_marker.generation);
        Ok((
            tail,
            RollbackMarker {
                generation,
                mark: last_mark,
                boot_id: last_mark.boot_id,
                trust,
                failed_frame: None,
            },
        ))
    }

    fn replay_last_segment(
        &mut self,
        marker: Option<RollbackMarker>,
    ) -> Result<LogTail, OpenError> {
        let files = self.files.iter().rev().map(|(file, _)| file);
        // A segment is created only once its predecessor is synced, so at most one is torn.
        let segments: Vec<_> =
            files.filter(|file| file.kind() == FileKind::Segment).take(2).collect();
        let mut empty_tail = LogTail::default();
        for segment in segments {
            let mut tail = self.replay_segment(segment, marker)?;
            tail.synced_invalid_frame =
                tail.synced_invalid_frame.or(empty_tail.synced_invalid_frame);
            if tail.last_frame.is_some() || tail.corruption.is_some() {
                return Ok(LogTail { torn_segment: empty_tail.torn_segment, ..tail });
            }
            empty_tail =
                LogTail { torn_segment: empty_tail.torn_segment.or(Some(segment)), ..tail };
        }
        let other_file = self.files.iter().find(|(file, _)| Some(*file) != empty_tail.torn_segment);
        let corruption =
            other_file.map(|(file, _)| Corruption::new(file, "no segment has a manifest"));
        // If the rollback marker has any mark, the first frame was synced, however little of it is
        // legible.
        let synced_invalid_frame = empty_tail.torn_segment.map(|file| Location { file, offset: 0 });
        Ok(LogTail { corruption, synced_invalid_frame, ..empty_tail })
    }

    fn replay_segment(
        &mut self,
        segment: FileId,
        marker: Option<RollbackMarker>,
    ) -> Result<LogTail, OpenError> {
        let length = self.require_length(segment, 0)?;
        (self.file_system.open_file(&segment.to_string()))
            .and_then(|file| file.drop_cached_pages())
            .map_err(Operation::Sync.on(segment))?;
        let sealed_end = self.sealed_end.filter(|end| end.file == segment);
        let length = sealed_end.map_or(length, |end| length.min(end.offset.into()));
        let length = length - length % BLOCK_BYTES as u64;
        let failed_frame = marker.and_then(|marker| marker.failed_frame);
        let mut reader = match (self.open_segment(segment, length), failed_frame) {
            // On ext4, reads of a block whose writeback has failed return `EIO` until the next mount.
            (Err(OpenError::Io(_)), Some(frame)) if frame.file == segment => {
                self.open_segment(segment, length.min(frame.offset.into()))?
            }
            (reader, _) => reader?,
        };
        let mut tail = LogTail::default();
        tail.replay_frames(&mut reader)?;
        while reader.has_later_frame() {
            self.record_invalid_frame(reader.position);
            tail.corruption = Some(report_invalid_frame(reader.position));
            if !reader.skip_invalid_frame() {
                break;
            }
            tail.replay_frames(&mut reader)?;
        }
        let is_synced = marker.is_some_and(|marker| reader.is_at_damaged_frame(marker.mark));
        tail.synced_invalid_frame = is_synced.then_some(reader.position);
        for ReplicaManifest { state, runs } in tail.manifest.replicas.values_mut() {
            runs.retain(|run| run.last_index > state.get_snapshot_index());
        }
        if let Some(last_frame) = reader.last_frame {
            tail.manifest.boots.advance_to(last_frame.mark);
            tail.manifest.segment_ends.insert(segment, reader.position.offset);
            tail.last_frame = Some((last_frame.salt, reader.position));
        }
        Ok(tail)
    }
}

impl LogTail {
    /// Applies the frames up to the next invalid one. After damage, only a whole manifest applies.
    fn replay_frames(&mut self, reader: &mut SegmentReader) -> Result<(), Corruption> {
        for (location, record) in std::iter::from_fn(|| reader.read_frame()).flatten() {
            self.apply_record(location.file, record).ok_or_else(|| {
                let reason = format!("the record at {} is inconsistent", location.offset);
                Corruption::new(location.file, reason)
            })?;
        }
        Ok(())
    }

    /// Returns `None` if `record` cannot follow the manifest.
    fn apply_record(&mut self, segment: FileId, record: Record) -> Option<()> {
        match record {
            Record::Entry(..) if self.corruption.is_some() => Some(()),
            Record::Entry(shard, entry) => {
                extend_runs(&mut self.manifest.replicas.get_mut(&shard)?.runs, segment, entry.index)
            }
            Record::Change(encoded) => {
                let change = codec::decode(&encoded).ok()?;
                self.corruption.take_if(|_| matches!(change, Change::Manifest(_)));
                match self.corruption {
                    Some(_) => Some(()),
                    None => apply_change(&mut self.manifest, change),
                }
            }
        }
    }
}

/// Records that `index` is the last entry, and is in `segment`.
fn extend_runs(runs: &mut Vec<Run>, segment: FileId, index: LogIndex) -> Option<()> {
    let previous_index = LogIndex(index.0.checked_sub(1)?);
    while runs.pop_if(|run| run.first_index >= index).is_some() {}
    match runs.last_mut() {
        Some(run) if run.last_index < previous_index => return None,
        Some(run) if run.segment == segment => run.last_index = index,
        last_run => {
            if let Some(run) = last_run {
                run.last_index = previous_index;
            }
            runs.push(Run { segment, first_index: index, last_index: index });
        }
    }
    Some(())
}

fn apply_change(manifest: &mut Manifest, change: Change) -> Option<()> {
    match change {
        Change::Manifest(replacement) => *manifest = replacement,
        Change::State(shard, state) => {
            let runs = manifest.replicas.remove(&shard).map_or(Vec::new(), |old| old.runs);
            manifest.replicas.insert(shard, ReplicaManifest { state, runs });
        }
        Change::Install(shard, state) => {
            manifest.replicas.insert(shard, ReplicaManifest { state, runs: Vec::new() });
        }
        Change::HardState(shard, hard_state) => {
            manifest.replicas.get_mut(&shard)?.state.hard_state = hard_state;
        }
        Change::LazyRecord(shard, record) => {
            manifest.replicas.get_mut(&shard)?.state.lazy_record = record;
        }
        Change::Remove(shard, removed) => {
            let tombstone = manifest.tombstones.entry(shard).or_default();
            *tombstone = removed.max(*tombstone);
            manifest.replicas.retain(|key, old| *key != shard || old.state.replica > removed);
        }
    }
    Some(())
}
