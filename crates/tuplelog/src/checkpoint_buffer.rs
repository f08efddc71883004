//! The memory into which a checkpoint is copied, once.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{fmt, io, mem};

use bytes::Bytes;
use tuplelog_protocol::limits::MAX_CHECKPOINT_BYTES;
use tuplelog_transport::{BufferPool, SharedBuffer, SharedBytes};

use crate::fork::{ProcessLocal, defer_fork};
use crate::host_program::spawn_work;
use crate::streaming_copy::copy_streaming;
use crate::{ArgumentError, Result};

/// Contents up to this length stay on the heap, so that a short header does not choose the buffer.
const MAX_HEAP_BYTES: usize = 64 << 10;

/// The pool of the buffers that were created without a handle. It is locked only while forks are
/// deferred, and the child of a fork replaces it.
static DEFAULT_POOL: Mutex<Option<ProcessLocal<CheckpointPool>>> = Mutex::new(None);

/// The buffers of one handle: one, and another while a transfer or a flush reads the first (R27).
///
/// It is disabled unless checkpoints are shared with an agent. Each is then freed after its flush.
#[derive(Clone, Default)]
pub(crate) struct CheckpointPool(Arc<Mutex<Option<BufferPool>>>);

impl CheckpointPool {
    fn get_default() -> Self {
        let _guard = defer_fork();
        let mut pool = DEFAULT_POOL.lock().unwrap_or_else(PoisonError::into_inner);
        pool.take_if(|pool| pool.get().is_err());
        let pool = pool.get_or_insert_with(|| ProcessLocal::new(Self::default()));
        pool.get().expect("forks are deferred").clone()
    }

    fn lock_buffers(&self) -> MutexGuard<'_, Option<BufferPool>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Enables or disables this pool and the default one.
    pub fn set_enabled(&self, is_enabled: bool) {
        for pool in [self, &Self::get_default()] {
            let mut buffers = pool.lock_buffers();
            *buffers = is_enabled.then(|| buffers.take().unwrap_or_default());
        }
    }

    /// Returns a buffer that starts with `data`, and frees the other spare ones.
    fn create_buffer(&self, data: &[u8], expected_length: usize) -> io::Result<SharedBuffer> {
        let (mut buffer, spares) = self.update_buffers(|buffers| {
            io::Result::Ok((buffers.take_buffer(expected_length)?, buffers.remove_spares(0)))
        })?;
        if spares.sum_capacity() > 0 {
            // Freeing takes longer than the copy. If no thread starts, this one does it.
            let _ = spawn_work(|| drop(spares));
        }
        buffer.get_prefix_mut(data.len())?.copy_from_slice(data);
        Ok(buffer)
    }

    /// Makes sure that a spare buffer has its pages, so that a checkpoint of `length` bytes only copies.
    pub fn allocate_spare(&self, length: usize) -> io::Result<()> {
        // A program that uses the default pool would never use or free the buffer.
        let is_unused = Self::get_default().update_buffers(|buffers| buffers.sum_capacity() > 0);
        if !is_unused && !self.update_buffers(|buffers| buffers.has_spare()) {
            let mut buffer = self.create_buffer(&[], length)?;
            buffer.get_prefix_mut(length)?.fill(0);
            self.freeze_buffer(buffer, length);
        }
        Ok(())
    }

    /// A disabled pool forgets what `update` adds, so that buffer is never reused.
    fn update_buffers<T>(&self, update: impl FnOnce(&mut BufferPool) -> T) -> T {
        update(self.lock_buffers().as_mut().unwrap_or(&mut BufferPool::default()))
    }

    fn freeze_buffer(&self, buffer: SharedBuffer, length: usize) -> SharedBytes {
        self.update_buffers(|buffers| buffers.freeze_buffer(buffer, length))
    }

    /// Returns `data` in memory that an agent can map. It is copied unless it is there already.
    pub fn share_bytes(&self, data: &[u8]) -> io::Result<SharedBytes> {
        let mut pools = [self.clone(), Self::get_default()].into_iter();
        match pools.find_map(|pool| pool.lock_buffers().as_ref()?.find_bytes(data)) {
            Some(bytes) => Ok(bytes),
            None => Ok(self.freeze_buffer(self.create_buffer(data, data.len())?, data.len())),
        }
    }
}

enum Storage {
    /// Its length is that of the longest contents so far.
    Heap(Vec<u8>),
    Shared(SharedBuffer),
}

/// The contents of a checkpoint, in reused memory that the agent of the machine reads directly.
///
/// Passing it to `checkpoint` copies nothing. One from `create_checkpoint_buffer` of a handle
/// overwrites the previous checkpoint if that is safe elsewhere; the default one needs twice the memory.
pub struct CheckpointBuffer {
    /// The child of a fork would write into the memory of its parent.
    memory: ProcessLocal<(CheckpointPool, Storage)>,
    length: usize,
}

impl Default for CheckpointBuffer {
    fn default() -> Self {
        Self::new(CheckpointPool::get_default())
    }
}

impl fmt::Debug for CheckpointBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CheckpointBuffer").field("length", &self.length).finish()
    }
}

impl CheckpointBuffer {
    pub(crate) fn new(pool: CheckpointPool) -> Self {
        Self { memory: ProcessLocal::new((pool, Storage::Heap(Vec::new()))), length: 0 }
    }

    /// Returns the length of the contents.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether it has no contents.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Shortens the contents to at most `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    /// Removes `range` from the contents, and moves the later bytes to its start.
    pub(crate) fn remove_range(&mut self, range: Range<usize>) -> Result<()> {
        let (pool, storage) = self.memory.get_mut()?;
        let contents = storage.get_prefix_mut(pool, self.length, self.length);
        contents.expect("the contents are allocated").copy_within(range.end.., range.start);
        self.length -= range.len();
        Ok(())
    }

    /// Appends `data`. After an error the contents are unchanged.
    pub fn append_bytes(&mut self, data: &[u8]) -> Result<()> {
        self.append_with(data.len(), |destination| {
            copy_streaming(destination, data);
            Ok(())
        })
    }

    /// Appends `length` bytes, all of which `fill` must write: its argument holds stale data. After
    /// an error the contents are unchanged.
    pub fn append_with(
        &mut self,
        length: usize,
        fill: impl FnOnce(&mut [u8]) -> Result<()>,
    ) -> Result<()> {
        let (start, end) = (self.length, self.length.saturating_add(length));
        check_checkpoint_length(end)?;
        let (pool, storage) = self.memory.get_mut()?;
        let prefix = storage.get_prefix_mut(pool, start, end).map_err(|cause| {
            ArgumentError::Other(format!("cannot allocate a checkpoint of {end} bytes: {cause}"))
        })?;
        fill(&mut prefix[start..])?;
        self.length = end;
        Ok(())
    }
}

impl Storage {
    /// Returns `length` bytes, of which the first `kept_length` are the contents so far.
    ///
    /// Without shared memory, as under `ulimit -f`, it uses the heap. The checkpoint then goes to the
    /// servers, and the failure of [`CheckpointPool::share_bytes`] reports why.
    fn get_prefix_mut(
        &mut self,
        pool: &CheckpointPool,
        kept_length: usize,
        length: usize,
    ) -> io::Result<&mut [u8]> {
        if let Self::Heap(bytes) = self
            && (bytes.len()..length).contains(&MAX_HEAP_BYTES)
            && pool.lock_buffers().is_some()
            && let Ok(buffer) = pool.create_buffer(&bytes[..kept_length], length)
        {
            *self = Self::Shared(buffer);
        }
        if let Self::Shared(buffer) = self
            && buffer.get_prefix_mut(length).is_err()
        {
            let mut bytes = Vec::new();
            bytes.try_reserve(length)?;
            bytes.extend_from_slice(buffer.get_prefix_mut(kept_length)?);
            *self = Self::Heap(bytes);
        }
        match self {
            Self::Shared(buffer) => buffer.get_prefix_mut(length),
            Self::Heap(bytes) => {
                bytes.try_reserve(length.saturating_sub(bytes.len()))?;
                bytes.resize(length.max(bytes.len()), 0);
                Ok(&mut bytes[..length])
            }
        }
    }
}

impl From<CheckpointBuffer> for Bytes {
    /// # Panics
    ///
    /// If `buffer` has contents, and was created before the `fork` that started this process.
    fn from(mut buffer: CheckpointBuffer) -> Self {
        if buffer.is_empty() {
            return Self::new();
        }
        let (pool, storage) = buffer.memory.get_mut().expect("the buffer belongs to this process");
        match mem::replace(storage, Storage::Heap(Vec::new())) {
            Storage::Heap(bytes) => Self::from(bytes).slice(..buffer.length),
            Storage::Shared(shared) => pool.freeze_buffer(shared, buffer.length).into(),
        }
    }
}

pub(crate) fn check_checkpoint_length(length: usize) -> Result<()> {
    let (length, limit) = (length as u64, MAX_CHECKPOINT_BYTES);
    if length > limit {
        return Err(ArgumentError::TooLarge { subject: "checkpoint", length, limit }.into());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_checkpoint(pool: &CheckpointPool, value: u8) -> Bytes {
        let mut buffer = CheckpointBuffer::new(pool.clone());
        for length in [10, MAX_HEAP_BYTES, 1 << 20] {
            buffer.append_bytes(&vec![value; length]).unwrap();
            let error = ArgumentError::Other("failed".into()).into();
            buffer.append_with(5, |_| Err(error)).unwrap_err();
        }
        buffer.append_with(usize::MAX, |_| unreachable!()).unwrap_err();
        buffer.into()
    }

    #[test]
    fn checkpoint_takes_the_spare_buffer_that_was_allocated_while_another_is_read() {
        let pool = CheckpointPool::default();
        pool.set_enabled(true);
        let flushed = write_checkpoint(&pool, 1);
        let sum_capacity = || pool.update_buffers(|buffers| buffers.sum_capacity());
        let capacity = sum_capacity();
        (0..2).for_each(|_| pool.allocate_spare(flushed.len()).unwrap());
        assert_eq!(sum_capacity(), 2 * capacity);
        let newest = write_checkpoint(&pool, 2);
        assert_eq!((sum_capacity(), flushed[0], newest[0]), (2 * capacity, 1, 2));
    }

    #[test]
    fn contents_are_shared_without_a_copy_and_their_memory_is_reused() {
        let pool = CheckpointPool::default();
        pool.set_enabled(true);
        let first = write_checkpoint(&pool, 1);
        assert_eq!(first, vec![1; 10 + MAX_HEAP_BYTES + (1 << 20)]);
        let address = first.as_ptr();
        assert_eq!(pool.share_bytes(&first).unwrap().as_ref().as_ptr(), address);
        drop(first);
        assert_eq!(write_checkpoint(&pool, 2).as_ptr(), address);
    }
}
