//! The buffers of the copies from other machines, and the watch on the memory that they use (R29).

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tuplelog_protocol::ids::DigestBuilder;
use tuplelog_protocol::peer::CopyHeader;
use tuplelog_protocol::timing::POLLING;
use tuplelog_transport::{BufferPool, SharedBuffer, SharedBytes};

use super::{SharedStore, TransferError};
use crate::checkpoint_store::MemorySample;
use crate::free_memory::MemoryFiles;

/// Free memory is sampled again before workers could have used it up at this rate.
const MAX_ALLOCATION_BYTES_PER_SECOND: f64 = 8e9;

pub(super) struct BufferCache {
    pool: Mutex<BufferPool>,
    /// The bytes of the buffers that are out of `pool` to be written.
    writing_bytes: AtomicU64,
    /// When the last sample was taken. It is locked during a sample and the frees that follow, so
    /// that no buffer is missing both from the cache and from the free memory.
    sampled_at: Mutex<Option<Instant>>,
    memory_files: MemoryFiles,
}

impl BufferCache {
    pub fn new() -> Self {
        let (pool, writing_bytes, sampled_at) = Default::default();
        Self { pool, writing_bytes, sampled_at, memory_files: MemoryFiles::locate() }
    }

    /// Allocates a buffer for the copy of `header`, unless a spare one fits.
    pub fn start_copy(&self, header: CopyHeader) -> Result<CopyWriter<'_>, TransferError> {
        let mut pool = self.pool.lock();
        let buffer = Some(pool.take_buffer(header.length as usize)?);
        self.writing_bytes.fetch_add(header.length, Ordering::Relaxed);
        drop(pool);
        let digest = DigestBuilder::default();
        let mut writer = CopyWriter { cache: self, header, buffer, length: 0, digest };
        writer.get_contents()?;
        Ok(writer)
    }

    /// Updates the quota of `store`, frees the buffers beyond it, and returns when to do so again.
    pub fn check_memory(&self, store: &SharedStore) -> Duration {
        let mut sampled_at = self.sampled_at.lock();
        if sampled_at.is_some_and(|time| time.elapsed() < POLLING.local_interval) {
            return POLLING.local_interval;
        }
        let memory = self.memory_files.read_memory();
        let cache_bytes = {
            let pool = self.pool.lock();
            pool.sum_capacity() + self.writing_bytes.load(Ordering::Relaxed)
        };
        // Without a measurement, no memory is known to be free.
        let (total_bytes, available_bytes) = memory.as_ref().copied().unwrap_or((u64::MAX, 0));
        let spare_bytes = store.update(|store, now| {
            if let Err(cause) = memory {
                store.record_problem(now, format!("cannot measure the free memory: {cause}"));
            }
            let sample = MemorySample { total_bytes, available_bytes, cache_bytes };
            store.handle_memory_sample(now, sample);
            store.get_spare_bytes()
        });
        let spares = self.pool.lock().remove_spares(spare_bytes);
        drop(spares);
        *sampled_at = Some(Instant::now());
        let safe_time = available_bytes as f64 / MAX_ALLOCATION_BYTES_PER_SECOND;
        match cache_bytes {
            0 => POLLING.background_interval,
            _ => Duration::from_secs_f64(safe_time)
                .clamp(POLLING.local_interval, POLLING.background_interval),
        }
    }
}

/// A copy that is arriving. Its buffer is a spare one again unless the copy is verified.
pub(super) struct CopyWriter<'a> {
    cache: &'a BufferCache,
    header: CopyHeader,
    /// `None` once it is back in the pool.
    buffer: Option<SharedBuffer>,
    length: usize,
    digest: DigestBuilder,
}

impl CopyWriter<'_> {
    pub fn append_piece(&mut self, piece: &[u8]) -> Result<(), TransferError> {
        let range = self.length..self.length + piece.len();
        let destination = self.get_contents()?.get_mut(range);
        destination.ok_or(TransferError::UnexpectedMessage)?.copy_from_slice(piece);
        self.digest.update(piece);
        self.length += piece.len();
        Ok(())
    }

    /// Returns the data if it is whole and matches its digest (R28).
    pub fn verify_copy(mut self) -> Option<SharedBytes> {
        let is_whole = self.length as u64 == self.header.length;
        self.return_buffer().filter(|_| is_whole && self.digest.finish() == self.header.digest)
    }

    fn get_contents(&mut self) -> std::io::Result<&mut [u8]> {
        let buffer = self.buffer.as_mut().expect("only the end of the writer returns the buffer");
        buffer.get_prefix_mut(self.header.length as usize)
    }

    fn return_buffer(&mut self) -> Option<SharedBytes> {
        let (buffer, mut pool) = (self.buffer.take()?, self.cache.pool.lock());
        self.cache.writing_bytes.fetch_sub(self.header.length, Ordering::Relaxed);
        Some(pool.freeze_buffer(buffer, self.length))
    }
}

impl Drop for CopyWriter<'_> {
    fn drop(&mut self) {
        self.return_buffer();
    }
}
