//! Stores one checkpoint, or one part, on the servers, through a bounded window of chunks.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::time::Instant;

use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::{CheckpointManifest, CheckpointShards, ChunkId, StoreChunk};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::flush::get_flush_window;
use tuplelog_protocol::ids::{DigestBuilder, ShardId};
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;
use tuplelog_protocol::message::Request;

use crate::CheckpointData;
use crate::checkpoint::SavedCheckpoint;
use crate::context::{CheckpointRequest, Context, Purpose};
use crate::error::Error;

pub(super) struct CheckpointUpload {
    pub checkpoint: SavedCheckpoint,
    pub stored_bytes: u64,
    checkpoint_shards: CheckpointShards,
    unsent: Peekable<Box<dyn Iterator<Item = (ShardId, ChunkId)> + Send + Sync>>,
    /// By the index of the chunk.
    in_flight: BTreeMap<u32, (ShardId, StoreChunk)>,
    /// Of the chunks that were sent. Unused if the checkpoint was hashed for the agent, or is by its source.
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
            checkpoint_shards.describe_checkpoint(label.process, label.id, data.get_length());
        let chunks: Box<dyn Iterator<Item = _> + Send + Sync> =
            Box::new(value.locate_chunks(checkpoint_shards.kind));
        Self {
            checkpoint: checkpoint.clone(),
            stored_bytes: 0,
            checkpoint_shards,
            unsent: chunks.peekable(),
            in_flight: BTreeMap::new(),
            digest: DigestBuilder::default(),
            discontinuity_count: context.rollback_detector.discontinuity_count,
        }
    }

    pub fn record_stored_chunk(&mut self, index: u32) {
        let (_, store) = self.in_flight.remove(&index).expect("the chunk was in flight");
        self.stored_bytes += store.payload.0.len() as u64;
    }

    /// Starts over if a restore of the servers may have lost chunks, and returns whether it did. The
    /// rollback detector has then cancelled the requests of the upload.
    pub fn restart_if_interrupted(&mut self, context: &Context) -> bool {
        let is_interrupted =
            self.discontinuity_count != context.rollback_detector.discontinuity_count;
        if is_interrupted {
            *self = Self::new(context, &self.checkpoint, self.checkpoint_shards);
        }
        is_interrupted
    }

    /// Sends the chunks that the source has read and the window has capacity for. The upload should end at
    /// `due_at`.
    pub fn fill_window(&mut self, context: &mut Context, due_at: Instant) -> Result<(), Error> {
        let window = get_flush_window(self.checkpoint.data.get_length(), 1);
        while (self.in_flight.len() as u64) < window
            && let Some(&(shard, chunk)) = self.unsent.peek()
            && let Some(result) = self.checkpoint.data.poll_chunk(chunk.part)
        {
            let payload = Payload(result.map_err(Error::Configuration)?);
            if self.checkpoint.digest.is_none() && !self.checkpoint.data.is_streamed() {
                self.digest.update(&payload.0);
            }
            let header = context.create_header(self.checkpoint.label.last_call);
            self.in_flight.insert(chunk.part, (shard, StoreChunk { header, chunk, payload }));
            self.unsent.next();
            self.send_chunk(context, chunk.part, due_at);
        }
        Ok(())
    }

    /// Repeats the requests in flight, for an earlier `due_at`.
    pub fn expedite_chunks(&self, context: &mut Context, due_at: Instant) {
        context
            .cancel(|purpose| matches!(purpose, Purpose::Checkpoint(CheckpointRequest::Chunk(_))));
        self.in_flight.keys().for_each(|&index| self.send_chunk(context, index, due_at));
    }

    fn send_chunk(&self, context: &mut Context, index: u32, due_at: Instant) {
        let (shard, store) = self.in_flight[&index].clone();
        let request = match self.checkpoint.data.get_length() {
            0..=SMALL_CHECKPOINT_BYTES => Request::StoreChunk(store),
            _ => Request::FlushChunk(store, due_at - context.now),
        };
        context.send(shard, request, Purpose::Checkpoint(CheckpointRequest::Chunk(index)));
    }

    /// Returns the manifest, once every chunk is stored.
    pub fn get_manifest(&self) -> Option<CheckpointManifest> {
        let SavedCheckpoint { label, data, digest, .. } = &self.checkpoint;
        (self.stored_bytes == data.get_length()).then(|| CheckpointManifest {
            mark: CheckpointMark { id: label.id, sequence: label.last_call.sequence },
            call_hash: label.last_call.call_hash,
            length: data.get_length(),
            digest: digest.unwrap_or_else(|| match data {
                CheckpointData::Memory(_) => self.digest.finish(),
                CheckpointData::Streamed(source) => source.get_digest(),
            }),
            is_streamed: data.is_streamed(),
        })
    }
}
