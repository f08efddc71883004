//! Makes a checkpoint durable: waits for admission, stores one chunk at a time, and commits the manifest.
//!
//! The checkpoint is chosen at the admission. From then on it is never abandoned for a newer one, or
//! a process that checkpoints faster than it uploads would never commit one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::{CheckpointManifest, ChunkOwner, ChunkedValue, StoreChunk};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::flush::{FLUSH_RENEWAL_INTERVAL, FlushRequest};
use tuplelog_protocol::ids::{CheckpointId, DigestBuilder, ProcessId, ShardId};
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;
use tuplelog_protocol::message::{BusyCause, Request};

use crate::checkpoint::{Durability, SavedCheckpoint};
use crate::context::{CheckpointRequest, Context, Purpose};
use crate::execution::upload::split_into_chunks;

/// A small checkpoint needs no admission unless it stores this much more than its commit frees.
const MAX_UNADMITTED_GROWTH_BYTES: u64 = 8 << 10;
/// A request that waits is repeated if its deadline moves forward by more than this.
const DEADLINE_TOLERANCE: Duration = Duration::from_secs(1);

/// Returns where the chunks of a checkpoint are.
pub(crate) fn locate_checkpoint(
    process: ProcessId,
    id: CheckpointId,
    length: u64,
    shard_count: u32,
) -> ChunkedValue {
    ChunkedValue { process, owner: ChunkOwner::Checkpoint(id), length, shard_count }
}

/// Returns whether the servers refuse the flush for lack of disk space, and no other flush may free that.
pub(crate) fn is_flush_refused(context: &Context) -> bool {
    let is_depleted = context.router.get_pressure(context.now) == Pressure::Depleted;
    context.list_stalls().any(|(purpose, stall, _)| match (purpose, stall.cause) {
        (Purpose::Checkpoint(_), Some(BusyCause::NoCheckpointRoom { .. })) => true,
        (Purpose::Checkpoint(_), Some(BusyCause::Full)) => is_depleted,
        _ => false,
    })
}

struct CheckpointUpload {
    checkpoint: SavedCheckpoint,
    /// The first one is in flight.
    unstored: VecDeque<(ShardId, StoreChunk)>,
    stored_bytes: u64,
    /// Unused if the checkpoint was hashed for the agent.
    digest: DigestBuilder,
    /// When to renew the admission, if the flush has one and has not sent its manifest.
    renew_at: Option<Instant>,
    /// That of the rollback detector when the upload started.
    discontinuity_count: u64,
}

impl CheckpointUpload {
    fn new(context: &Context, checkpoint: &SavedCheckpoint, chunk_shard_count: u32) -> Self {
        let SavedCheckpoint { label, data, .. } = checkpoint;
        let length = data.len() as u64;
        let value = locate_checkpoint(label.process, label.id, length, chunk_shard_count);
        let header = context.create_header(label.last_call);
        Self {
            checkpoint: checkpoint.clone(),
            unstored: split_into_chunks(header, &value, data).collect(),
            stored_bytes: 0,
            digest: DigestBuilder::default(),
            renew_at: (length > SMALL_CHECKPOINT_BYTES)
                .then(|| context.now + FLUSH_RENEWAL_INTERVAL),
            discontinuity_count: context.rollback_detector.discontinuity_count,
        }
    }

    fn record_stored_chunk(&mut self) {
        let (_, store) = self.unstored.pop_front().expect("a chunk was in flight");
        self.stored_bytes += store.payload.0.len() as u64;
        if self.checkpoint.digest.is_none() {
            self.digest.update(&store.payload.0);
        }
    }

    /// Sends the first chunk that is not stored, or else the manifest.
    fn send_request(&mut self, context: &mut Context, deadline: Duration) {
        let SavedCheckpoint { label, ref data, digest, is_deferred, durability, .. } =
            self.checkpoint;
        let length = data.len() as u64;
        if let Some((shard, store)) = self.unstored.front().cloned() {
            let request = match length {
                0..=SMALL_CHECKPOINT_BYTES => Request::StoreChunk(store),
                _ => Request::FlushChunk(store, deadline),
            };
            return context.send(shard, request, Purpose::Checkpoint(CheckpointRequest::Chunk));
        }
        // A renewal that followed the commit would reserve the space again.
        self.renew_at = None;
        context.cancel(|purpose| matches!(purpose, Purpose::RenewFlush));
        let manifest = CheckpointManifest {
            mark: CheckpointMark { id: label.id, sequence: label.last_call.sequence },
            call_hash: label.last_call.call_hash,
            length,
            digest: digest.unwrap_or_else(|| self.digest.finish()),
        };
        let process = context.process;
        assert!(
            !context.is_barrier_closed && !context.is_read_only(),
            "R24 or R26 forbids this commit"
        );
        let request = if durability == Durability::Final {
            ControlRequest::CommitFinalCheckpoint { process, manifest }
        } else if is_deferred || context.is_cooperative {
            ControlRequest::CommitDeferredCheckpoint { process, manifest }
        } else {
            ControlRequest::CommitCheckpoint { process, manifest }
        };
        context.send_control(request, Purpose::Checkpoint(CheckpointRequest::Commit));
    }
}

/// Why the newest checkpoint should be flushed.
#[derive(Clone, Copy)]
pub(crate) struct FlushGoal {
    /// The time in which the flush should end.
    pub deadline: Duration,
    /// The bytes of the log that its commit frees.
    pub trimmed_bytes: u64,
    /// Whether the program or its job cannot go on without the flush.
    pub is_awaited: bool,
    /// Present if the program is blocked until the commit: the tuples that it has taken since the last.
    pub blocked_bytes: Option<u64>,
    /// See [`FlushRequest::is_optional`].
    pub is_optional: bool,
}

struct Flush {
    requested_at: Instant,
    /// See [`FlushRequest::growth_bytes`].
    growth_bytes: u64,
    is_awaited: bool,
    blocked_bytes: Option<u64>,
    is_optional: bool,
    due_at: Instant,
    /// `None` before the admission.
    upload: Option<CheckpointUpload>,
}

impl Flush {
    /// Sends the one request that the flush waits for.
    fn send_request(&mut self, context: &mut Context, newest: &SavedCheckpoint) {
        match &mut self.upload {
            Some(upload) => upload.send_request(context, self.due_at - context.now),
            None => {
                let purpose = Purpose::Checkpoint(CheckpointRequest::Admission);
                context.send_control(self.create_admission_request(context, newest), purpose);
            }
        }
    }

    fn create_admission_request(
        &self,
        context: &Context,
        newest: &SavedCheckpoint,
    ) -> ControlRequest {
        let upload = self.upload.as_ref();
        ControlRequest::AdmitFlush(FlushRequest {
            process: context.process,
            incarnation: context.incarnation,
            length: upload.map_or(newest, |upload| &upload.checkpoint).data.len() as u64,
            stored_bytes: upload.map(|upload| upload.stored_bytes),
            growth_bytes: self.growth_bytes,
            is_awaited: self.is_awaited,
            blocked_bytes: self.blocked_bytes,
            is_optional: self.is_optional,
            deadline: self.due_at - context.now,
        })
    }

    /// Returns whether a server holds the request of the flush in deadline order.
    fn is_queued(&self) -> bool {
        self.upload.as_ref().is_none_or(|upload| upload.renew_at.is_some())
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

    pub fn is_awaiting_admission(&self) -> bool {
        !self.is_idle() && !self.is_uploading()
    }

    /// Returns whether a flush has chosen its checkpoint.
    pub fn is_uploading(&self) -> bool {
        self.flush.as_ref().is_some_and(|flush| flush.upload.is_some())
    }

    /// Returns whether a flush has started to store chunks that a full shard could refuse.
    pub fn needs_disk_space(&self) -> bool {
        self.poll_timeout().is_some()
    }

    /// Returns when [`Self::renew_admission`] has work.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.flush.as_ref()?.upload.as_ref()?.renew_at
    }

    /// Stores every chunk again if a restore of the servers may have lost some. The rollback detector
    /// has cancelled the request of the upload.
    pub fn restart_interrupted_upload(&mut self, context: &mut Context) {
        if let Some(flush) = &mut self.flush
            && let Some(upload) = &mut flush.upload
            && upload.discontinuity_count != context.rollback_detector.discontinuity_count
        {
            // The manifest may have committed, and then no renewal may follow.
            *upload = CheckpointUpload {
                renew_at: upload.renew_at,
                ..CheckpointUpload::new(context, &upload.checkpoint, self.chunk_shard_count)
            };
            upload.send_request(context, flush.due_at - context.now);
        }
    }

    /// Tells the control leader of the progress of the upload, if that is due.
    pub fn renew_admission(&mut self, context: &mut Context, newest: &SavedCheckpoint) {
        if let Some(flush) = &mut self.flush
            && let Some(CheckpointUpload { renew_at: Some(renew_at), .. }) = &mut flush.upload
            && *renew_at <= context.now
        {
            *renew_at = context.now + FLUSH_RENEWAL_INTERVAL;
            context.cancel(|purpose| matches!(purpose, Purpose::RenewFlush));
            context
                .send_control(flush.create_admission_request(context, newest), Purpose::RenewFlush);
        }
    }

    /// Starts a flush, or repeats the request of the current one if `goal` would serve it sooner.
    pub fn request_flush(
        &mut self,
        context: &mut Context,
        newest: &SavedCheckpoint,
        goal: FlushGoal,
    ) {
        let (requested_at, due_at) = (context.now, context.now + goal.deadline);
        let length = newest.data.len() as u64;
        let growth_bytes = length.saturating_sub(self.committed_length + goal.trimmed_bytes);
        let FlushGoal { is_awaited, is_optional, .. } = goal;
        let blocked_bytes = goal.blocked_bytes.map(|bytes| bytes + self.committed_length);
        let Some(flush) = &mut self.flush else {
            let upload = (length <= SMALL_CHECKPOINT_BYTES
                && growth_bytes <= MAX_UNADMITTED_GROWTH_BYTES)
                .then(|| CheckpointUpload::new(context, newest, self.chunk_shard_count));
            let flush = Box::new(Flush {
                requested_at,
                growth_bytes,
                is_awaited,
                blocked_bytes,
                is_optional,
                due_at,
                upload,
            });
            return self.flush.insert(flush).send_request(context, newest);
        };
        let has_new_need = growth_bytes < flush.growth_bytes
            || (is_awaited, blocked_bytes, is_optional)
                != (flush.is_awaited, flush.blocked_bytes, flush.is_optional);
        if (due_at + DEADLINE_TOLERANCE < flush.due_at && flush.is_queued())
            || (has_new_need && flush.upload.is_none())
        {
            (flush.due_at, flush.growth_bytes) = (due_at.min(flush.due_at), growth_bytes);
            (flush.is_awaited, flush.blocked_bytes, flush.is_optional) =
                (is_awaited, blocked_bytes, is_optional);
            context.cancel(|purpose| matches!(purpose, Purpose::Checkpoint(_)));
            flush.send_request(context, newest);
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
            CheckpointRequest::Admission => {}
            CheckpointRequest::Chunk => upload.record_stored_chunk(),
            CheckpointRequest::Commit => {
                let result = (upload.checkpoint.clone(), context.now - flush.requested_at);
                self.committed_length = result.0.data.len() as u64;
                self.flush = None;
                return Some(result);
            }
        }
        flush.send_request(context, newest);
        None
    }
}
