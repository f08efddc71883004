//! The contents of a checkpoint: in memory, or behind a source that the driver reads.

use std::sync::Arc;

use bytes::Bytes;
use tuplelog_protocol::ids::Digest;
use tuplelog_protocol::limits::CHUNK_BYTES;

/// The contents of a streamed checkpoint. They do not change until the source is dropped.
pub trait ChunkSource: Send + Sync {
    /// Returns their length.
    fn get_length(&self) -> u64;

    /// Returns the chunk that starts at `index * CHUNK_BYTES`, without blocking. After `None`, the driver
    /// calls [`Session::handle_source_progress`](crate::Session::handle_source_progress) once it has been
    /// read. `index` is the successor of the last one that was returned, or 0.
    fn poll_chunk(&self, index: u32) -> Option<Result<Bytes, String>>;

    /// Returns the digest of the chunks that were returned, once those are all. The source computes it, because
    /// the thread of the session limits the rate of an upload.
    fn get_digest(&self) -> Digest;
}

/// What a checkpoint stores.
#[derive(Clone)]
pub enum CheckpointData {
    /// The next open returns it. It can be a peer checkpoint.
    Memory(Bytes),
    /// It goes only to the servers, and the next incarnation downloads it after its open (R45).
    Streamed(Arc<dyn ChunkSource>),
}

impl From<Bytes> for CheckpointData {
    fn from(bytes: Bytes) -> Self {
        Self::Memory(bytes)
    }
}

impl CheckpointData {
    pub(crate) fn get_length(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::Streamed(source) => source.get_length(),
        }
    }

    pub(crate) fn is_streamed(&self) -> bool {
        matches!(self, Self::Streamed(_))
    }

    pub(crate) fn poll_chunk(&self, index: u32) -> Option<Result<Bytes, String>> {
        match self {
            Self::Memory(bytes) => {
                let chunk = bytes.chunks(CHUNK_BYTES).nth(index as usize);
                Some(Ok(bytes.slice_ref(chunk.expect("an upload requests no chunk past the end"))))
            }
            Self::Streamed(source) => source.poll_chunk(index),
        }
    }
}
