//! Makes a checkpoint durable: stores each chunk with a permit, and commits the manifest.
//!
//! The checkpoint is chosen when the first permit comes. From then on it is never abandoned for a
//! newer one, or a process that checkpoints faster than it uploads would never commit one.

use std::time::{Duration, Instant};

use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::{CheckpointManifest, ChunkOwner, ChunkedValue};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::flush::{FlushPriority, FlushRequest};
use tuplelog_protocol::ids::{CheckpointId, ProcessId};
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;

use crate::assembly::DigestBuilder;
use crate::checkpoint::SavedCheckpoint;
use crate::context::{CheckpointRequest, Context, Purpose};
use crate::upload::Upload;

/// A small checkpoint needs no permit unless it stores this much more than its commit frees.
const MAX_UNPERMITTED_GROWTH_BYTES: u64 = 8 << 10;

/// Returns where the chunks of a checkpoint are.
pub(crate) fn locate_checkpoint(
    process: ProcessId,
    id: CheckpointId,
    length: u64,
    shard_count: u32,
) -> ChunkedValue {
    ChunkedValue { process, owner: ChunkOwner::Checkpoint(id), length, shard_count }
}

struct CheckpointUpload {
    checkpoint: SavedCheckpoint,
    upload: Upload,
    stored_bytes: u64,
    /// Unused if the checkpoint was hashed for the agent.
    digest: DigestBuilder,
}

impl CheckpointUpload {
    fn new(context: &Context, checkpoint: &SavedCheckpoint, chunk_shard_count: u32) -> Self {
        let SavedCheckpoint { label, data, .. } = checkpoint;
        let value =
            locate_checkpoint(label.process, label.id, data.len() as u64, chunk_shard_count);
        let mut upload = Upload::for_checkpoint();
        upload.add_value(context.create_header(label.last_call), &value, data);
        let (checkpoint, digest) = (checkpoint.clone(), DigestBuilder::default());
        Self { checkpoint, upload, stored_bytes: 0, digest }
    }

    /// Sends the next chunk, or the manifest once every chunk is stored.
    fn continue_upload(&mut self, context: &mut Context) {
        let SavedCheckpoint { label, ref data, digest, is_deferred, .. } = self.checkpoint;
        self.upload.fill_window(context, |chunk| {
            if digest.is_none() {
                self.digest.update(chunk);
            }
            Purpose::Checkpoint(CheckpointRequest::Chunk { length: chunk.len() })
        });
        if !self.upload.is_complete() {
            return;
        }
        let manifest = CheckpointManifest {
            mark: CheckpointMark { id: label.id, sequence: label.last_call.sequence },
            call_hash: label.last_call.call_hash,
            length: data.len() as u64,
            digest: digest.unwrap_or_else(|| self.digest.finish()),
        };
        let process = context.process;
        let request = if is_deferred {
            ControlRequest::CommitDeferredCheckpoint { process, manifest }
        } else {
            ControlRequest::CommitCheckpoint { process, manifest }
        };
        context.send_control(request, Purpose::Checkpoint(CheckpointRequest::Commit));
    }
}

struct Flush {
    requested_at: Instant,
    priority: FlushPriority,
    due_at: Instant,
    is_awaiting_permit: bool,
    /// `None` before the first permit.
    upload: Option<CheckpointUpload>,
}

impl Flush {
    fn request_permit(&mut self, context: &mut Context, newest: &SavedCheckpoint) {
        let upload = self.upload.as_ref();
        let request = ControlRequest::AcquireFlushPermit(FlushRequest {
            process: context.process,
            incarnation: context.incarnation,
            length: upload.map_or(newest, |upload| &upload.checkpoint).data.len() as u64,
            stored_bytes: upload.map_or(0, |upload| upload.stored_bytes),
            priority: self.priority,
            deadline: self.due_at.saturating_duration_since(context.now),
        });
        context.send_control(request, Purpose::Checkpoint(CheckpointRequest::Permit));
        self.is_awaiting_permit = true;
    }
}

pub(crate) struct Flusher {
    chunk_shard_count: u32,
    committed_length: u64,
    flush: Option<Box<Flush>>,
}

impl Flusher {
    pub fn new(chunk_shard_count: u32, committed_length: u64) -> Self {
        Self { chunk_shard_count, committed_length, flush: None }
    }

    pub fn is_idle(&self) -> bool {
        self.flush.is_none()
    }

    /// Returns whether a flush has chosen its checkpoint.
    pub fn is_uploading(&self) -> bool {
        self.flush.as_ref().is_some_and(|flush| flush.upload.is_some())
    }

    /// Returns whether a flush has started to store chunks that a full shard could refuse.
    pub fn needs_disk_space(&self) -> bool {
        let upload = self.flush.as_ref().and_then(|flush| flush.upload.as_ref());
        upload.is_some_and(|CheckpointUpload { checkpoint, upload, .. }| {
            checkpoint.data.len() as u64 > SMALL_CHECKPOINT_BYTES && !upload.is_complete()
        })
    }

    /// Starts a flush that should end within `deadline`, or raises the priority of the current one.
    pub fn request_flush(
        &mut self,
        context: &mut Context,
        newest: &SavedCheckpoint,
        priority: FlushPriority,
        deadline: Duration,
    ) {
        let (requested_at, due_at) = (context.now, context.now + deadline);
        match &mut self.flush {
            Some(flush) if flush.priority < priority => {
                (flush.priority, flush.due_at) = (priority, due_at);
                if flush.is_awaiting_permit {
                    context.cancel(|purpose| matches!(purpose, Purpose::Checkpoint(_)));
                    flush.request_permit(context, newest);
                }
            }
            Some(_) => {}
            None => {
                let flush = Flush {
                    requested_at,
                    priority,
                    due_at,
                    is_awaiting_permit: false,
                    upload: None,
                };
                let flush = self.flush.insert(Box::new(flush));
                let freed_bytes = self.committed_length + newest.label.untrimmed_log.retained_bytes;
                let max_length =
                    SMALL_CHECKPOINT_BYTES.min(freed_bytes + MAX_UNPERMITTED_GROWTH_BYTES);
                if newest.data.len() as u64 > max_length {
                    flush.request_permit(context, newest);
                } else {
                    self.handle_acknowledgement(context, CheckpointRequest::Permit, newest);
                }
            }
        }
    }

    /// Returns the checkpoint and the duration of its flush, if `request` committed it.
    pub fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        request: CheckpointRequest,
        newest: &SavedCheckpoint,
    ) -> Option<(SavedCheckpoint, Duration)> {
        let flush = self.flush.as_mut().expect("a flush ends only when no request is pending");
        let upload = (flush.upload)
            .get_or_insert_with(|| CheckpointUpload::new(context, newest, self.chunk_shard_count));
        match request {
            CheckpointRequest::Permit => {
                flush.is_awaiting_permit = false;
                upload.continue_upload(context);
            }
            CheckpointRequest::Chunk { length } => {
                upload.upload.acknowledge(length);
                upload.stored_bytes += length as u64;
                if upload.upload.is_complete() {
                    upload.continue_upload(context);
                } else {
                    flush.request_permit(context, newest);
                }
            }
            CheckpointRequest::Commit => {
                let result = (upload.checkpoint.clone(), context.now - flush.requested_at);
                self.committed_length = result.0.data.len() as u64;
                self.flush = None;
                return Some(result);
            }
        }
        None
    }
}
