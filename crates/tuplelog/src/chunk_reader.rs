//! Reads and hashes a streamed checkpoint ahead of its upload, on a thread of its own.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Waker;
use std::time::Instant;

use bytes::Bytes;
use tuplelog_protocol::ids::{Digest, DigestBuilder};
use tuplelog_session::{CheckpointData, ChunkSource, Session};
use tuplelog_transport::ChunkRecycler;

use crate::limits::CHUNK_BYTES;
use crate::spawn_isolated_thread;

const READ_AHEAD_CHUNK_COUNT: usize = 2;

type ChunkResult = Result<Bytes, String>;

/// Tells a session that one of its readers has another chunk.
#[derive(Clone)]
pub(crate) struct ReadNotifier {
    has_progress: Arc<AtomicBool>,
    /// Wakes the driver of the session.
    waker: Waker,
}

impl ReadNotifier {
    pub fn new(waker: Waker) -> Self {
        Self { has_progress: Arc::default(), waker }
    }

    pub fn deliver_progress(&self, session: &mut Session) {
        if self.has_progress.swap(false, Ordering::Acquire) {
            session.handle_source_progress(Instant::now());
        }
    }

    /// Returns a checkpoint of `length` bytes. `read_chunk` gets an offset and a length, and may block.
    pub fn create_checkpoint(
        self,
        length: u64,
        read_chunk: impl Fn(u64, usize) -> ChunkResult + Send + Sync + 'static,
    ) -> CheckpointData {
        let (read_chunk, chunks) = (Arc::new(read_chunk), Mutex::default());
        CheckpointData::Streamed(Arc::new(ChunkReader {
            length,
            read_chunk,
            notifier: self,
            chunks,
        }))
    }
}

struct ChunkReader {
    length: u64,
    read_chunk: Arc<dyn Fn(u64, usize) -> ChunkResult + Send + Sync>,
    notifier: ReadNotifier,
    chunks: Mutex<Option<ReadChunks>>,
}

/// The output of the thread. A drop ends that.
struct ReadChunks {
    /// Each chunk, with the digest of all up to it.
    receiver: Receiver<(ChunkResult, Digest)>,
    next_index: u32,
    /// Of the chunks before `next_index`.
    digest: Digest,
}

impl ChunkReader {
    fn start_thread(&self) -> Result<ReadChunks, String> {
        let (sender, receiver) = sync_channel(READ_AHEAD_CHUNK_COUNT);
        let (length, read_chunk) = (self.length, self.read_chunk.clone());
        let ReadNotifier { has_progress, waker } = self.notifier.clone();
        let read_chunks = move || {
            let (mut digest, _recycler) = (DigestBuilder::default(), ChunkRecycler::start());
            for offset in (0..length).step_by(CHUNK_BYTES) {
                let result = read_chunk(offset, (length - offset).min(CHUNK_BYTES as u64) as usize);
                result.iter().for_each(|chunk| digest.update(chunk));
                if sender.send((result, digest.finish())).is_err() {
                    return;
                }
                has_progress.store(true, Ordering::Release);
                waker.wake_by_ref();
            }
        };
        spawn_isolated_thread(|builder| builder.spawn(read_chunks))
            .map_err(|cause| format!("cannot start a thread to read a checkpoint: {cause}"))?;
        Ok(ReadChunks { receiver, next_index: 0, digest: DigestBuilder::default().finish() })
    }
}

impl ChunkSource for ChunkReader {
    fn get_length(&self) -> u64 {
        self.length
    }

    fn get_digest(&self) -> Digest {
        let chunks = self.chunks.lock().unwrap_or_else(PoisonError::into_inner);
        chunks.as_ref().expect("a streamed checkpoint has a chunk").digest
    }

    fn poll_chunk(&self, index: u32) -> Option<ChunkResult> {
        let mut chunks = self.chunks.lock().unwrap_or_else(PoisonError::into_inner);
        let chunks = match &mut *chunks {
            Some(chunks) if chunks.next_index == index => chunks,
            chunks => {
                assert_eq!(index, 0, "an upload reads its chunks in order");
                match self.start_thread() {
                    Ok(started) => chunks.insert(started),
                    Err(message) => return Some(Err(message)),
                }
            }
        };
        match chunks.receiver.try_recv() {
            Ok((result, digest)) => {
                (chunks.next_index, chunks.digest) = (index + 1, digest);
                Some(result)
            }
            Err(TryRecvError::Empty) => None,
            Err(TryRecvError::Disconnected) => {
                Some(Err("the reader of a checkpoint has panicked".into()))
            }
        }
    }
}
