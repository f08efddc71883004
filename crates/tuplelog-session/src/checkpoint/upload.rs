//! Stores one checkpoint, or one part, on the servers, a chunk at a time.

use std::collections::VecDeque;
use std::time::Instant;

use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::{CheckpointManifest, CheckpointShards, StoreChunk};
use tuplelog_protocol::ids::{DigestBuilder, ShardId};
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;
use tuplelog_protocol::message::Request;

use crate::checkpoint::SavedCheckpoint;
use crate::context::{CheckpointRequest, Context, Purpose};
use crate::execution::upload::split_into_chunks;

pub(super) struct CheckpointUpload {
    pub checkpoint: SavedCheckpoint,
    pub stored_bytes: u64,
    checkpoint_shards: CheckpointShards,
    /// The first one is in flight.
    unstored: VecDeque<(ShardId, StoreChunk)>,
    /// Unused if the checkpoint was hashed for the agent.
    digest: DigestBuilder,
    /// That of the rollback detector when the upload started.
    discontinuity_count: u64,
}

impl CheckpointUpload {
    pub fn new(
        context: &Context,
        checkpoint: &SavedCheckpoint,
        checkpoint_shards: CheckpointShards,
    ) -> Self {
        let SavedCheckpoint { label, data, .. } = checkpoint;
        let value =
            checkpoint_shards.describe_checkpoint(label.process, label.id, data.len() as u64);
        let header = context.create_header(label.last_call);
        Self {
            checkpoint: checkpoint.clone(),
            stored_bytes: 0,
            checkpoint_shards,
            unstored: split_into_chunks(header, &value, checkpoint_shards.kind, data).collect(),
            digest: DigestBuilder::default(),
            discontinuity_count: context.rollback_detector.discontinuity_count,
        }
    }

    pub fn record_stored_chunk(&mut self) {
        let (_, store) = self.unstored.pop_front().expect("a chunk was in flight");
        self.stored_bytes += store.payload.0.len() as u64;
        if self.checkpoint.digest.is_none() {
            self.digest.update(&store.payload.0);
        }
    }

    /// Starts over if a restore of the servers may have lost chunks, and returns whether it did. The
    /// rollback detector has then cancelled the request of the upload.
    pub fn restart_if_interrupted(&mut self, context: &Context) -> bool {
        let is_interrupted =
            self.discontinuity_count != context.rollback_detector.discontinuity_count;
        if is_interrupted {
            *self = Self::new(context, &self.checkpoint, self.checkpoint_shards);
        }
        is_interrupted
    }

    /// Sends the first chunk that is not stored, if any. The upload should end at `due_at`.
    pub fn send_chunk(&self, context: &mut Context, due_at: Instant) {
        let Some((shard, store)) = self.unstored.front().cloned() else { return };
        let request = match self.checkpoint.data.len() as u64 {
            0..=SMALL_CHECKPOINT_BYTES => Request::StoreChunk(store),
            _ => Request::FlushChunk(store, due_at - context.now),
        };
        context.send(shard, request, Purpose::Checkpoint(CheckpointRequest::Chunk));
    }

    /// Returns the manifest, once every chunk is stored.
    pub fn get_manifest(&self) -> Option<CheckpointManifest> {
        let SavedCheckpoint { label, data, digest, .. } = &self.checkpoint;
        self.unstored.is_empty().then(|| CheckpointManifest {
            mark: CheckpointMark { id: label.id, sequence: label.last_call.sequence },
            call_hash: label.last_call.call_hash,
            length: data.len() as u64,
            digest: digest.unwrap_or_else(|| self.digest.finish()),
        })
    }
}
