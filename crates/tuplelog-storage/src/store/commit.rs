//! The write path: records become frames, and frames become durable and raise the mark.

use tuplelog_protocol::cluster::Pressure;

use super::LogStore;
use crate::boots::BootHistory;
use crate::disk::sync_rollback_marker;
use crate::error::IoError;
use crate::format::record::{Change, Manifest, Record, ReplicaManifest};
use crate::format::{FileKind, Location};
use crate::fs::FileSystem;
use crate::job::{DiskJob, JobQueue};
use crate::options::CorruptionPolicy;
use crate::types::{DiskProgress, Event, LogMark, Trust, WriteTicket};
use crate::writer::{Frame, FrameQueue, FrameWriter, SegmentSource};

pub(super) struct Commit {
    pub frames: FrameQueue,
    /// `None` while a job has it.
    writer: Option<FrameWriter>,
    pub durable_ticket: WriteTicket,
    /// The end of the last synced frame.
    pub durable_end: Location,
    /// Only durable marks: a peer that remembered another would take this log for an old copy.
    boots: BootHistory,
    /// The mark of the next frame.
    next_mark: LogMark,
    /// The last manifest that [`LogStore::write_manifest`] has logged.
    manifest_ticket: WriteTicket,
    trust: Trust,
    /// The rollback marker gets `trust` with this write. An earlier frame may lack a retirement.
    trust_ticket: WriteTicket,
    /// The trust in the rollback marker, and in its last flush.
    written_trust: Trust,
    flushed_trust: Trust,
    /// The mark at the start of the last flush of the rollback marker.
    flushed_mark: LogMark,
    is_flushing_rollback_marker: bool,
    /// The next frame waits for free space.
    pub is_out_of_space: bool,
    pub written_bytes: u64,
}

impl Commit {
    pub(super) fn new(
        frames: FrameQueue,
        writer: FrameWriter,
        durable_end: Location,
        boots: BootHistory,
        boot_id: u64,
        trust: Trust,
    ) -> Self {
        let boot_epoch = boots.get_last_mark().boot_epoch + 1;
        Self {
            frames,
            writer: Some(writer),
            durable_ticket: WriteTicket(0),
            durable_end,
            boots,
            next_mark: LogMark { boot_epoch, boot_id, sync_count: 1 },
            trust,
            manifest_ticket: WriteTicket(0),
            trust_ticket: WriteTicket(0),
            written_trust: trust,
            flushed_trust: trust,
            flushed_mark: LogMark::default(),
            is_flushing_rollback_marker: false,
            is_out_of_space: false,
            written_bytes: 0,
        }
    }
}

impl LogStore {
    /// Returns the highest durable ticket.
    pub fn get_durable_ticket(&self) -> WriteTicket {
        self.commit.durable_ticket
    }

    /// Returns the mark of the last sync, for peers to remember.
    pub fn get_mark(&self) -> LogMark {
        self.commit.boots.get_last_mark()
    }

    /// Returns the progress of the writes of frames, each with its sync.
    pub fn get_write_progress(&self) -> DiskProgress {
        DiskProgress {
            completed_count: self.commit.next_mark.sync_count - 1,
            completed_bytes: self.commit.written_bytes,
            is_pending: self.commit.writer.is_none(),
        }
    }

    /// Returns whether a frame is being written, or waits for free space.
    pub fn has_pending_frame(&self) -> bool {
        self.commit.writer.is_none() || self.commit.is_out_of_space
    }

    /// Returns false if `mark`, which this log once reported, proves that the disk has been rolled
    /// back since. Later syncs do not change the answer, nor do the next 63 restarts.
    pub fn contains_mark(&self, mark: LogMark) -> bool {
        self.commit.boots.contains_mark(mark)
    }

    /// Records that the peers found a log with [`Trust::RollbackMarkerMissing`] current, so that the next
    /// open trusts it.
    pub fn confirm_trust(&mut self) {
        if std::mem::replace(&mut self.commit.trust, Trust::Trusted) != Trust::Trusted {
            // The rollback marker is written with a frame, so start an empty one.
            self.reserve_frame(0);
            self.commit.trust_ticket = self.commit.frames.issue_ticket();
        }
    }

    /// Returns the trust that an open after a power loss would report.
    pub fn get_durable_trust(&self) -> Trust {
        self.commit.flushed_trust
    }

    /// Logs `change`, which must already be applied in memory.
    pub(super) fn write_change(&mut self, change: &Change) -> WriteTicket {
        let record = Record::from_change(change);
        self.reserve_frame(record.get_encoded_length());
        self.commit.frames.push_record(record);
        self.commit.frames.issue_ticket()
    }

    /// Logs the whole manifest, so that damage to any earlier frame costs no more than the entries
    /// in that frame. Call it after creating replicas: such damage is then never theirs.
    pub fn write_manifest(&mut self) -> WriteTicket {
        let record = Record::from_change(&Change::Manifest(self.build_manifest()));
        // A new segment starts with a manifest. `record` must not replace that one: it was built
        // before the end of the previous segment was known.
        if self.commit.frames.reserve(record.get_encoded_length()) {
            self.commit.frames.push_record(record);
        } else {
            self.start_segment();
        }
        self.commit.manifest_ticket = self.commit.frames.issue_ticket();
        self.commit.manifest_ticket
    }

    /// Logs the manifest if a later write is durable. Damage to a frame that no manifest follows hides
    /// where the log of each replica ended, and rebooted peers then have to wait for an operator.
    pub(super) fn refresh_manifest(&mut self) {
        if self.options.corruption_policy == CorruptionPolicy::RetireReplicas
            && self.commit.durable_ticket > self.commit.manifest_ticket
            && self.get_pressure() < Pressure::Exhausted
        {
            self.write_manifest();
        }
    }

    /// Ensures capacity for records of `length` bytes that must be atomic.
    ///
    /// On a full disk a new segment is shorter than many records. It grows until its first frame is
    /// written, because a segment for each record would cost each two syncs of its own.
    pub(super) fn reserve_frame(&mut self, length: usize) {
        if self.commit.frames.reserve(length) {
            return;
        }
        let Some(new_length) = self.commit.frames.extend_segment(length, self.get_segment_bytes())
        else {
            return self.start_segment();
        };
        self.files.set_length(self.commit.frames.get_head_segment(), new_length);
        self.update_pressure();
    }

    /// Each boot starts a segment, so a torn tail is never overwritten. On a full disk the frame
    /// waits like any other, so that the server can start and free space.
    pub(super) fn write_first_frame(
        &mut self,
        file_system: &dyn FileSystem,
    ) -> Result<(), IoError> {
        self.start_segment();
        let job = self.poll_job().expect("the manifest is queued");
        self.handle_completion(job.run(file_system));
        match self.events.pop_back_if(|event| matches!(event, Event::Durable(_) | Event::Failed(_)))
        {
            Some(Event::Failed(error)) => Err(error),
            _ => Ok(()),
        }
    }

    pub(super) fn poll_write_job(&mut self) -> Option<DiskJob> {
        if self.commit.writer.is_none() || self.commit.is_out_of_space {
            return None;
        }
        // A commit index must not reach the disk before the entries that it covers.
        if self.commit.frames.is_next_frame_open() {
            self.push_commit_indexes();
        }
        let mut frame = self.commit.frames.pop_frame()?;
        let mut writer = self.commit.writer.take()?;
        let Commit { next_mark: mark, trust, trust_ticket, written_trust, .. } = self.commit;
        let trust = if frame.last_ticket >= trust_ticket { trust } else { written_trust };
        let write = move |file_system: &dyn FileSystem| {
            let result = writer.write_frame(file_system, &mut frame, mark, trust);
            (writer, frame, result)
        };
        Some(DiskJob::new(JobQueue::Writer, write, move |store, (writer, frame, result)| {
            if result.is_ok() {
                store.commit.written_trust = trust;
            }
            store.commit.writer = Some(writer);
            store.finish_write(frame, result);
        }))
    }

    pub(super) fn flush_rollback_marker(&mut self) {
        let mark = self.get_mark();
        if self.commit.is_flushing_rollback_marker || self.commit.flushed_mark == mark {
            return;
        }
        (self.commit.is_flushing_rollback_marker, self.commit.flushed_mark) = (true, mark);
        let trust = self.commit.written_trust;
        self.submit_job(JobQueue::Read, Vec::new(), sync_rollback_marker, move |store, result| {
            store.commit.is_flushing_rollback_marker = false;
            match store.check_job_result(result) {
                Some(()) => store.commit.flushed_trust = trust,
                None => store.commit.flushed_mark = LogMark::default(),
            }
        });
    }

    fn finish_write(&mut self, frame: Frame, result: Result<(), IoError>) {
        match result {
            Ok(()) => {
                self.record_durable_frame(&frame);
                self.events.push_back(Event::Durable(frame.last_ticket));
            }
            Err(error) if error.is_out_of_space() => {
                tracing::warn!(%error, "the log waits for free space");
                self.commit.frames.restore_frame(frame);
                self.commit.is_out_of_space = true;
                self.record_lack_of_space(&error);
            }
            Err(error) => self.stop_on_error(error),
        }
    }

    fn record_durable_frame(&mut self, frame: &Frame) {
        let end = frame.location.advance(frame.get_padded_length());
        self.commit.boots.advance_to(self.commit.next_mark);
        self.commit.next_mark.sync_count += 1;
        (self.commit.durable_ticket, self.commit.durable_end) = (frame.last_ticket, end);
        self.commit.written_bytes += frame.get_padded_length() as u64;
        self.reclaim.recent_written_bytes += frame.get_padded_length() as u64;
        if self.files.get(end.file).is_some_and(|info| info.length < end.offset.into()) {
            self.files.set_length(end.file, end.offset.into());
        }
        self.cache.evict_entries(self.options.cache_bytes, end);
        self.reclaim.is_due |= frame.location.offset == 0;
        self.reclaim.handle_durable_ticket(frame.last_ticket);
        self.prepare_spare_if_needed();
    }

    fn push_commit_indexes(&mut self) {
        for (shard, replica) in &mut self.replicas {
            if std::mem::take(&mut replica.has_unwritten_commit) {
                let change = Change::HardState(*shard, replica.state.hard_state);
                self.commit.frames.push_record(Record::from_change(&change));
            }
        }
    }

    pub(super) fn start_segment(&mut self) {
        let end = self.commit.frames.seal_segment();
        if end.offset > 0 {
            self.files.set_frames_end(end.file, end.offset);
        }
        let recyclable = self.files.list_recyclable().next();
        let (length, source) = match recyclable {
            Some((old_file, info)) => {
                self.files.remove(old_file);
                (info.length, SegmentSource::Rename(old_file))
            }
            None => {
                let length = self.get_next_segment_bytes();
                (length, SegmentSource::Create { length })
            }
        };
        let file = self.files.allocate_id(FileKind::Segment, length);
        self.record_new_segment(length);
        self.commit.frames.start_segment(file, length, source);
        let manifest = Change::Manifest(self.build_manifest());
        self.commit.frames.push_record(Record::from_change(&manifest));
    }

    fn build_manifest(&self) -> Manifest {
        let mut manifest = Manifest {
            boots: self.commit.boots.clone(),
            tombstones: self.tombstones.clone(),
            replicas: self.retirement.build_manifests(),
            ..Manifest::default()
        };
        for (shard, replica) in &self.replicas {
            let runs: Vec<_> = replica.list_unsaved_runs().collect();
            for run in &runs {
                let info = self.files.get(run.segment).expect("entries pin their segment");
                manifest.segment_ends.insert(run.segment, info.frames_end);
            }
            manifest
                .replicas
                .insert(*shard, ReplicaManifest { state: replica.state.clone(), runs });
        }
        self.unreadable.iter().for_each(|(shard, own)| own.add_to_manifest(*shard, &mut manifest));
        manifest
    }
}
