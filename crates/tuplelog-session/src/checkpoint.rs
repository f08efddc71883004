//! Uploads and commits checkpoints in the background, one at a time.
//!
//! An upload is never abandoned for a newer checkpoint, or a process that checkpoints faster than
//! it uploads would never commit one. The newest checkpoint is queued instead.

use std::time::Instant;

use bytes::Bytes;
use tuplelog_protocol::call::{CheckpointMark, LastCall};
use tuplelog_protocol::chunk::{CheckpointManifest, ChunkOwner, ChunkedValue};
use tuplelog_protocol::control::{ControlRequest, Opened};
use tuplelog_protocol::ids::{CheckpointId, ProcessId};
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;

use crate::assembly::DigestBuilder;
use crate::context::{CheckpointRequest, Context, Purpose};
use crate::error::Error;
use crate::event::Event;
use crate::schedule::{CheckpointSchedule, Usage};
use crate::upload::Upload;

/// Returns where the chunks of a checkpoint are.
pub(crate) fn locate_checkpoint(
    process: ProcessId,
    id: CheckpointId,
    length: u64,
    shard_count: u32,
) -> ChunkedValue {
    ChunkedValue { process, owner: ChunkOwner::Checkpoint(id), length, shard_count }
}

struct PendingCheckpoint {
    id: CheckpointId,
    last_call: LastCall,
    length: u64,
    usage: Usage,
    started_at: Instant,
    upload: Upload,
    digest: DigestBuilder,
}

impl PendingCheckpoint {
    /// Sends more chunks, or the manifest once every chunk is stored.
    fn continue_upload(&mut self, context: &mut Context) {
        self.upload.fill_window(context, |chunk| {
            self.digest.update(chunk);
            Purpose::Checkpoint(CheckpointRequest::Chunk { length: chunk.len() })
        });
        if self.upload.is_complete() {
            let manifest = CheckpointManifest {
                mark: CheckpointMark { id: self.id, sequence: self.last_call.sequence },
                call_hash: self.last_call.call_hash,
                length: self.length,
                digest: self.digest.finish(),
            };
            let request = ControlRequest::CommitCheckpoint { process: context.process, manifest };
            context.send_control(request, Purpose::Checkpoint(CheckpointRequest::Commit));
        }
    }
}

pub(crate) struct Checkpointer {
    pub schedule: CheckpointSchedule,
    chunk_shard_count: u32,
    last_counter: u64,
    /// A suspension with a lower job revision has ended, or has been seen already.
    min_suspension_revision: u64,
    /// Whether no checkpoint has started since the last suspension was seen.
    is_due_for_suspension: bool,
    uploading: Option<PendingCheckpoint>,
    waiting: Option<PendingCheckpoint>,
}

impl Checkpointer {
    pub fn new(context: &mut Context, opened: &Opened) -> Self {
        let length = opened.checkpoint.map_or(0, |manifest| manifest.length);
        let limits = opened.space.settings.limits;
        Self {
            schedule: CheckpointSchedule::new(context.now, limits, length, &mut context.random),
            chunk_shard_count: opened.space.chunk_shard_count,
            last_counter: 0,
            min_suspension_revision: opened.job_revision,
            is_due_for_suspension: false,
            uploading: None,
            waiting: None,
        }
    }

    pub fn start(
        &mut self,
        context: &mut Context,
        last_call: LastCall,
        data: &Bytes,
    ) -> CheckpointId {
        self.last_counter += 1;
        self.is_due_for_suspension = false;
        let id = CheckpointId { incarnation: context.incarnation, counter: self.last_counter };
        let length = data.len() as u64;
        let value = locate_checkpoint(context.process, id, length, self.chunk_shard_count);
        let mut upload = Upload::for_checkpoint();
        upload.add_value(context.create_header(last_call), &value, data);
        self.waiting = Some(PendingCheckpoint {
            id,
            last_call,
            length,
            usage: self.schedule.record_checkpoint_start(context.now),
            started_at: context.now,
            upload,
            digest: DigestBuilder::default(),
        });
        self.start_waiting_checkpoint(context);
        id
    }

    fn start_waiting_checkpoint(&mut self, context: &mut Context) {
        let Some(checkpoint) = self.waiting.take_if(|_| self.uploading.is_none()) else { return };
        let checkpoint = self.uploading.insert(checkpoint);
        if checkpoint.length <= SMALL_CHECKPOINT_BYTES {
            return checkpoint.continue_upload(context);
        }
        let request = ControlRequest::AdmitCheckpoint {
            process: context.process,
            length: checkpoint.length,
            retained_bytes: self.schedule.get_retained_bytes(),
            deadline: std::time::Duration::ZERO,
        };
        context.send_control(request, Purpose::Checkpoint(CheckpointRequest::Admit));
    }

    pub fn handle_acknowledgement(&mut self, context: &mut Context, request: CheckpointRequest) {
        let checkpoint = self.uploading.as_mut().expect("only an upload sends requests");
        match request {
            CheckpointRequest::Admit => checkpoint.continue_upload(context),
            CheckpointRequest::Chunk { length } => {
                checkpoint.upload.acknowledge(length);
                checkpoint.continue_upload(context);
            }
            CheckpointRequest::Commit => {
                let PendingCheckpoint { id, usage, started_at, length, .. } = *checkpoint;
                let Context { now, ref mut random, .. } = *context;
                self.schedule.record_commit(now, usage, now - started_at, length, random);
                context.events.push_back(Event::CheckpointCommitted(id));
                self.uploading = None;
                self.start_waiting_checkpoint(context);
            }
        }
    }

    /// Makes one checkpoint due per suspension, however often and late the servers report it.
    pub fn handle_suspension(&mut self, job_revision: u64) {
        if job_revision >= self.min_suspension_revision {
            self.min_suspension_revision = job_revision.saturating_add(1);
            self.is_due_for_suspension = true;
        }
    }

    pub fn is_due(&self, context: &Context, now: Instant) -> bool {
        let pressure = context.router.get_pressure(now);
        self.is_due_for_suspension
            || self.schedule.is_urgent()
            || (self.uploading.is_none() && self.schedule.is_due(now, pressure))
    }

    /// Returns whether the process may log more determinants. At the retention limit it must wait
    /// for the checkpoint in progress; without one, waiting would never end.
    pub fn has_retention_capacity(&self, context: &Context) -> Result<bool, Error> {
        let retained_bytes = self.schedule.get_retained_bytes();
        let limit_bytes = self.schedule.get_retention_limit_bytes();
        if retained_bytes > limit_bytes && self.uploading.is_none() {
            let process = context.get_name();
            return Err(Error::RetentionLimit { process, retained_bytes, limit_bytes });
        }
        Ok(retained_bytes <= limit_bytes)
    }
}
