//! Reads a streamed checkpoint ahead of its upload, on a thread of its own.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Waker;
use std::time::Instant;

use bytes::Bytes;
use tuplelog_session::{CheckpointData, ChunkSource, Session};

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
    /// The output of the thread, and the index of its next chunk. A drop ends the thread.
    chunks: Mutex<Option<(Receiver<ChunkResult>, u32)>>,
}

impl ChunkReader {
    fn start_thread(&self) -> Result<Receiver<ChunkResult>, String> {
        let (sender, receiver) = sync_channel(READ_AHEAD_CHUNK_COUNT);
        let (length, read_chunk) = (self.length, self.read_chunk.clone());
        let ReadNotifier { has_progress, waker } = self.notifier.clone();
        let read_chunks = move || {
            for offset in (0..length).step_by(CHUNK_BYTES) {
                let result = read_chunk(offset, (length - offset).min(CHUNK_BYTES as u64) as usize);
                if sender.send(result).is_err() {
                    return;
                }
                has_progress.store(true, Ordering::Release);
                waker.wake_by_ref();
            }
        };
        spawn_isolated_thread(|builder| builder.spawn(read_chunks))
            .map_err(|cause| format!("cannot start a thread to read a checkpoint: {cause}"))?;
        Ok(receiver)
    }
}

impl ChunkSource for ChunkReader {
    fn get_length(&self) -> u64 {
        self.length
    }

    fn poll_chunk(&self, index: u32) -> Option<ChunkResult> {
        let mut chunks = self.chunks.lock().unwrap_or_else(PoisonError::into_inner);
        let (receiver, next_index) = match &mut *chunks {
            Some(chunks) if chunks.1 == index => chunks,
            chunks => {
                assert_eq!(index, 0, "an upload reads its chunks in order");
                match self.start_thread() {
                    Ok(receiver) => chunks.insert((receiver, 0)),
                    Err(message) => return Some(Err(message)),
                }
            }
        };
        match receiver.try_recv() {
            Ok(result) => {
                *next_index += 1;
                Some(result)
            }
            Err(TryRecvError::Empty) => None,
            Err(TryRecvError::Disconnected) => {
                Some(Err("the reader of a checkpoint has panicked".into()))
            }
        }
    }
}
