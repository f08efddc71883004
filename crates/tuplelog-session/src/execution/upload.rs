//! Stores large values on the chunk shards, through a bounded window.

use std::collections::VecDeque;

use bytes::Bytes;
use tuplelog_protocol::admission::{PerResource, Priority};
use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::chunk::{ChunkedValue, StoreChunk};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{ShardId, ShardKind};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::Request;

use crate::context::{Context, Purpose, StepRequest};
use crate::execution::claims::UploadClaim;

/// No chunk is sent while this many bytes are unacknowledged.
const WINDOW_BYTES: usize = 4 * CHUNK_BYTES;

/// Iterates over the chunks of `data`, which `value` describes, each with its shard of `kind`.
pub(crate) fn split_into_chunks(
    header: CallHeader,
    value: &ChunkedValue,
    kind: ShardKind,
    data: &Bytes,
) -> impl Iterator<Item = (ShardId, StoreChunk)> {
    value.locate_chunks(kind).zip(data.chunks(CHUNK_BYTES)).map(move |((shard, chunk), part)| {
        (shard, StoreChunk { header, chunk, payload: Payload(data.slice_ref(part)) })
    })
}

#[derive(Default)]
pub(crate) struct Upload {
    unsent: VecDeque<(ShardId, StoreChunk)>,
    unacknowledged_bytes: usize,
    pub claim: UploadClaim,
}

impl Upload {
    /// Queues the chunks of `data`, which `value` describes.
    pub fn add_value(&mut self, header: CallHeader, value: &ChunkedValue, data: &Bytes) {
        self.unsent.extend(split_into_chunks(header, value, ShardKind::Chunk, data));
    }

    /// Starts the claim of the queued chunks.
    pub fn set_priorities(&mut self, priorities: PerResource<Priority>) {
        let length = self.unsent.iter().map(|(_, store)| store.payload.0.len() as u64).sum();
        self.claim = UploadClaim::new(priorities, length, self.unsent.len());
    }

    /// Sends chunks in order while the window has room.
    pub fn fill_window(&mut self, context: &mut Context) {
        while self.unacknowledged_bytes < WINDOW_BYTES
            && let Some((shard, store)) = self.unsent.pop_front()
        {
            let length = store.payload.0.len();
            self.unacknowledged_bytes += length;
            let purpose = Purpose::Step(StepRequest::Chunk { length });
            context.send(shard, Request::PutChunk(store, self.claim.claim), purpose);
        }
    }

    pub fn acknowledge(&mut self, length: usize) {
        self.unacknowledged_bytes -= length;
        self.claim.record_stored_chunk(length as u64);
    }

    pub fn is_complete(&self) -> bool {
        self.unsent.is_empty() && self.unacknowledged_bytes == 0
    }
}
