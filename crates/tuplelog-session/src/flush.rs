//! Makes a checkpoint durable: waits for a turn, stores the chunks, and commits the manifest.
//!
//! The checkpoint is chosen when the turn comes. From then on it is never abandoned for a newer one,
//! or a process that checkpoints faster than it uploads would never commit one.

use std::time::{Duration, Instant};

use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::{CheckpointManifest, ChunkOwner, ChunkedValue};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{CheckpointId, ProcessId};
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;

use crate::assembly::DigestBuilder;
use crate::checkpoint::SavedCheckpoint;
use crate::context::{CheckpointRequest, Context, Purpose};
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

struct CheckpointUpload {
    checkpoint: SavedCheckpoint,
    upload: Upload,
    /// Unused if the checkpoint was hashed for the agent.
    digest: DigestBuilder,
}

impl CheckpointUpload {
    /// Sends more chunks, or the manifest once every chunk is stored.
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

enum FlushState {
    Idle,
    AwaitingTurn { deadline: Duration },
    Uploading(Box<CheckpointUpload>),
}

pub(crate) struct Flusher {
    chunk_shard_count: u32,
    state: FlushState,
    requested_at: Instant,
}

impl Flusher {
    pub fn new(now: Instant, chunk_shard_count: u32) -> Self {
        Self { chunk_shard_count, state: FlushState::Idle, requested_at: now }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state, FlushState::Idle)
    }

    /// Starts a flush that should end within `deadline`, unless one is in progress. If that one
    /// still waits for its turn, a `deadline` of zero replaces its own.
    pub fn request_flush(
        &mut self,
        context: &mut Context,
        newest: &SavedCheckpoint,
        retained_bytes: u64,
        deadline: Duration,
    ) {
        match self.state {
            FlushState::Idle => self.requested_at = context.now,
            FlushState::AwaitingTurn { deadline: old } if deadline.is_zero() && !old.is_zero() => {
                context.cancel(|purpose| matches!(purpose, Purpose::Checkpoint(_)));
            }
            _ => return,
        }
        let (process, length) = (context.process, newest.data.len() as u64);
        if length <= SMALL_CHECKPOINT_BYTES {
            return self.start_upload(context, newest);
        }
        self.state = FlushState::AwaitingTurn { deadline };
        let request = ControlRequest::AdmitCheckpoint { process, length, retained_bytes, deadline };
        context.send_control(request, Purpose::Checkpoint(CheckpointRequest::Admit));
    }

    fn start_upload(&mut self, context: &mut Context, checkpoint: &SavedCheckpoint) {
        let SavedCheckpoint { label, data, .. } = checkpoint;
        let value =
            locate_checkpoint(label.process, label.id, data.len() as u64, self.chunk_shard_count);
        let mut upload = Upload::for_checkpoint();
        upload.add_value(context.create_header(label.last_call), &value, data);
        let (checkpoint, digest) = (checkpoint.clone(), DigestBuilder::default());
        let mut upload = Box::new(CheckpointUpload { checkpoint, upload, digest });
        upload.continue_upload(context);
        self.state = FlushState::Uploading(upload);
    }

    /// Returns the checkpoint and the duration of its flush, if `request` committed it.
    pub fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        request: CheckpointRequest,
        newest: &SavedCheckpoint,
    ) -> Option<(SavedCheckpoint, Duration)> {
        match (request, &mut self.state) {
            (CheckpointRequest::Admit, FlushState::AwaitingTurn { .. }) => {
                self.start_upload(context, newest);
            }
            (CheckpointRequest::Chunk { length }, FlushState::Uploading(upload)) => {
                upload.upload.acknowledge(length);
                upload.continue_upload(context);
            }
            (CheckpointRequest::Commit, FlushState::Uploading(upload)) => {
                let checkpoint = upload.checkpoint.clone();
                self.state = FlushState::Idle;
                return Some((checkpoint, context.now - self.requested_at));
            }
            _ => unreachable!("a flush changes its state only when no request is pending"),
        }
        None
    }
}
