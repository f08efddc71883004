//! Stores large values and checkpoints on the chunk shards, through a bounded window.

use std::collections::VecDeque;

use bytes::Bytes;
use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::chunk::{ChunkedValue, StoreChunk};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::Request;

use crate::context::{Context, Purpose};

pub(crate) struct Upload {
    /// No chunk is sent while this many bytes are unacknowledged.
    window_bytes: usize,
    unsent: VecDeque<(ShardId, StoreChunk)>,
    unacknowledged_bytes: usize,
}

impl Upload {
    /// Creates an upload that a call waits for.
    pub fn for_call() -> Self {
        Self { window_bytes: 4 * CHUNK_BYTES, unsent: VecDeque::new(), unacknowledged_bytes: 0 }
    }

    /// Creates an upload that sends one chunk at a time, as a permit allows.
    pub fn for_checkpoint() -> Self {
        Self { window_bytes: CHUNK_BYTES, ..Self::for_call() }
    }

    /// Queues the chunks of `data`, which `value` describes.
    pub fn add_value(&mut self, header: CallHeader, value: &ChunkedValue, data: &Bytes) {
        for ((shard, chunk), part) in value.chunks().zip(data.chunks(CHUNK_BYTES)) {
            let payload = Payload(data.slice_ref(part));
            self.unsent.push_back((shard, StoreChunk { header, chunk, payload }));
        }
    }

    /// Sends chunks in order while the window has room. `get_purpose` sees the bytes of each once.
    pub fn fill_window(
        &mut self,
        context: &mut Context,
        mut get_purpose: impl FnMut(&[u8]) -> Purpose,
    ) {
        while self.unacknowledged_bytes < self.window_bytes
            && let Some((shard, store)) = self.unsent.pop_front()
        {
            self.unacknowledged_bytes += store.payload.0.len();
            let purpose = get_purpose(&store.payload.0);
            context.send(shard, Request::StoreChunk(store), purpose);
        }
    }

    pub fn acknowledge(&mut self, length: usize) {
        self.unacknowledged_bytes -= length;
    }

    pub fn is_complete(&self) -> bool {
        self.unsent.is_empty() && self.unacknowledged_bytes == 0
    }
}
