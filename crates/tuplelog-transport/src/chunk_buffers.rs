//! Reuses the buffers of chunks while a file or a directory is streamed.
//!
//! A client has the allocator of its program, which returns each such buffer to the kernel. Its page faults
//! then cost more than its decryption. No lock is waited for, because a fork may have left it taken.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use tuplelog_protocol::limits::CHUNK_BYTES;

/// A chunk with the rest of its frame.
const BUFFER_BYTES: usize = CHUNK_BYTES + 4096;
/// The chunks that a window releases at once.
const MAX_SPARE_COUNT: usize = 8;

static SPARE_BUFFERS: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());
static RECYCLER_COUNT: AtomicUsize = AtomicUsize::new(0);

/// While one exists, this OS process keeps some freed buffers of chunks.
#[derive(Debug)]
pub struct ChunkRecycler(());

impl ChunkRecycler {
    /// Starts to keep buffers.
    pub fn start() -> Self {
        RECYCLER_COUNT.fetch_add(1, Ordering::SeqCst);
        Self(())
    }
}

impl Drop for ChunkRecycler {
    fn drop(&mut self) {
        if RECYCLER_COUNT.fetch_sub(1, Ordering::SeqCst) == 1
            && let Ok(mut buffers) = SPARE_BUFFERS.try_lock()
        {
            *buffers = Vec::new();
        }
    }
}

/// Returns `length` bytes, each of which `fill` must overwrite: they may be those of another chunk.
pub fn create_chunk<E>(
    length: usize,
    fill: impl FnOnce(&mut [u8]) -> Result<(), E>,
) -> Result<Bytes, E> {
    let mut buffer = take_buffer(length).unwrap_or_else(|| vec![0; length]);
    buffer.resize(length, 0);
    fill(&mut buffer).map(|()| share_buffer(buffer))
}

/// Returns a buffer with old contents and capacity for `length` bytes, if those of that length are recycled.
pub(crate) fn take_buffer(length: usize) -> Option<Vec<u8>> {
    ((CHUNK_BYTES..=BUFFER_BYTES).contains(&length) && is_recycling()).then(|| {
        let spare = SPARE_BUFFERS.try_lock().ok().and_then(|mut buffers| buffers.pop());
        spare.unwrap_or_else(|| Vec::with_capacity(BUFFER_BYTES))
    })
}

/// Makes the drop of the result recycle `buffer`, if [`take_buffer`] has returned that.
pub(crate) fn share_buffer(buffer: Vec<u8>) -> Bytes {
    match buffer.capacity() {
        BUFFER_BYTES => Bytes::from_owner(RecycledBuffer(buffer)),
        _ => buffer.into(),
    }
}

fn is_recycling() -> bool {
    RECYCLER_COUNT.load(Ordering::SeqCst) > 0
}

struct RecycledBuffer(Vec<u8>);

impl AsRef<[u8]> for RecycledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for RecycledBuffer {
    fn drop(&mut self) {
        if let Ok(mut buffers) = SPARE_BUFFERS.try_lock()
            && is_recycling()
            && buffers.len() < MAX_SPARE_COUNT
        {
            buffers.push(std::mem::take(&mut self.0));
        }
    }
}
