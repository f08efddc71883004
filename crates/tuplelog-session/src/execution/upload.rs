//! Stores large values on the chunk shards, through a bounded window.

use std::collections::VecDeque;

use bytes::Bytes;
use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::chunk::{ChunkedValue, StoreChunk};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::limits::CHUNK_BYTES;

use crate::context::{Context, Purpose, StepRequest};

/// No chunk is sent while this many bytes are unacknowledged.
const WINDOW_BYTES: usize = 4 * CHUNK_BYTES;

/// Iterates over the chunks of `data`, which `value` describes, each with its shard.
pub(crate) fn split_into_chunks(
    header: CallHeader,
    value: &ChunkedValue,
    data: &Bytes,
) -> impl Iterator<Item = (ShardId, StoreChunk)> {
    value.chunks().zip(data.chunks(CHUNK_BYTES)).map(move |((shard, chunk), part)| {
        (shard, StoreChunk { header, chunk, payload: Payload(data.slice_ref(part)) })
    })
}

#[derive(Default)]
pub(crate) struct Upload {
    unsent: VecDeque<(ShardId, StoreChunk)>,
    unacknowledged_bytes: usize,
    chunk_count: usize,
    unstored_bytes: u64,
    stored_bytes: u64,
}

impl Upload {
    /// Queues the chunks of `data`, which `value` describes.
    pub fn add_value(&mut self, header: CallHeader, value: &ChunkedValue, data: &Bytes) {
        self.unsent.extend(split_into_chunks(header, value, data));
        self.chunk_count += value.chunks().len();
        self.unstored_bytes += value.length;
    }

    /// Sends chunks in order while the window has room.
    pub fn fill_window(&mut self, context: &mut Context) {
        let unstored_bytes = if self.chunk_count > 1 { self.unstored_bytes } else { 0 };
        context.backpressure.record_upload(self.stored_bytes, unstored_bytes);
        while self.unacknowledged_bytes < WINDOW_BYTES
            && let Some((shard, store)) = self.unsent.pop_front()
        {
            let length = store.payload.0.len();
            self.unacknowledged_bytes += length;
            let purpose = Purpose::Step(StepRequest::Chunk { length });
            let request = context.backpressure.create_chunk_request(store, context.now);
            context.send(shard, request, purpose);
        }
    }

    pub fn acknowledge(&mut self, length: usize) {
        self.unacknowledged_bytes -= length;
        self.unstored_bytes -= length as u64;
        self.stored_bytes += length as u64;
    }

    pub fn is_complete(&self) -> bool {
        self.unsent.is_empty() && self.unacknowledged_bytes == 0
    }
}
