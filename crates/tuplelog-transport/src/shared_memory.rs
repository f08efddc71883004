//! Reused buffers that processes share by passing a descriptor.
//!
//! Allocating, mapping and freeing a page costs several times more than copying it. So a buffer stays
//! mapped, and returns to its [`BufferPool`] when the last [`SharedBytes`] that reads it is dropped.

use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::{io, slice};

use bytes::Bytes;
use memmap2::{MmapOptions, MmapRaw, RemapOptions};
use rustix::fs::{
    FallocateFlags, MemfdFlags, SealFlags, fallocate, fcntl_add_seals, fcntl_get_seals,
    memfd_create,
};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Resource, getrlimit};

/// The most that one `fallocate` adds. A signal undoes the whole call, so it must be short.
const ALLOCATION_STEP_BYTES: usize = 256 << 10;

/// A mapped `memfd` that cannot shrink, so no access to the mapping raises SIGBUS. The kernel frees
/// it with its last descriptor or mapping, so no crash leaks it.
#[derive(Debug)]
struct MappedFile {
    file: File,
    mapping: MmapRaw,
    /// The length of the prefix that has pages.
    capacity: usize,
}

/// A buffer that is being written, and that nothing reads.
#[derive(Debug)]
pub struct SharedBuffer(MappedFile);

impl SharedBuffer {
    fn create() -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(memfd_create("tuplelog-checkpoint", flags)?);
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        let mapping = MmapOptions::new().len(ALLOCATION_STEP_BYTES).map_raw(&file)?;
        Ok(Self(MappedFile { file, mapping, capacity: 0 }))
    }

    /// Returns the first `length` bytes, and allocates those that are missing. Bytes that have not
    /// been written are left from an earlier use.
    pub fn get_prefix_mut(&mut self, length: usize) -> io::Result<&mut [u8]> {
        if length > self.0.capacity {
            self.allocate_pages(length)?;
        }
        // SAFETY: the first `capacity` bytes are mapped and inside the file. No `SharedBytes` of this
        // process refers to them, and other processes only read.
        Ok(unsafe { slice::from_raw_parts_mut(self.0.mapping.as_mut_ptr(), length) })
    }

    fn allocate_pages(&mut self, length: usize) -> io::Result<()> {
        let MappedFile { file, mapping, capacity } = &mut self.0;
        let new_capacity = round_capacity(length);
        // Growing past that limit would kill the process with SIGXFSZ.
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| new_capacity as u64 > limit) {
            return Err(Errno::FBIG.into());
        }
        if new_capacity > mapping.len() {
            // SAFETY: `&mut self` excludes every reference into the mapping, so it may move.
            unsafe { mapping.remap(new_capacity, RemapOptions::new().may_move(true)) }?;
        }
        while *capacity < new_capacity {
            let step = ALLOCATION_STEP_BYTES.min(new_capacity - *capacity);
            let (offset, flags) = (*capacity as u64, FallocateFlags::empty());
            retry_on_intr(|| fallocate(&*file, flags, offset, step as u64))?;
            *capacity += step;
        }
        Ok(())
    }

    /// Frees the pages after `length` bytes, unless a slightly longer use could need them again.
    fn free_excess_pages(&mut self, length: usize) {
        let MappedFile { file, capacity, .. } = &mut self.0;
        let kept_bytes = round_capacity(length);
        if *capacity > kept_bytes + kept_bytes / 8 {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            if fallocate(file, flags, kept_bytes as u64, (*capacity - kept_bytes) as u64).is_ok() {
                *capacity = kept_bytes;
            }
        }
    }
}

/// Rounds `length` up, so that a series of small appends makes few system calls.
fn round_capacity(length: usize) -> usize {
    length.next_multiple_of(length.next_power_of_two().min(ALLOCATION_STEP_BYTES))
}

/// A cheaply cloned reference to the contents of a buffer.
///
/// Those of a [`BufferPool`] are immutable. Those from [`SharedBytes::map_descriptor`] change if the
/// sending process reuses its buffer, so a reader must copy them, and verify the copy (R28).
#[derive(Clone, Debug)]
pub struct SharedBytes {
    file: Arc<MappedFile>,
    length: usize,
}

impl SharedBytes {
    /// Maps `length` bytes of the buffer of another process, without touching them. If `previous` is
    /// in the same buffer, its mapping is reused, with the page tables that reads have filled.
    pub fn map_descriptor(
        descriptor: OwnedFd,
        length: usize,
        previous: Option<&Self>,
    ) -> io::Result<Self> {
        let file = File::from(descriptor);
        let is_sealed = fcntl_get_seals(&file)?.contains(SealFlags::SHRINK);
        let metadata = file.metadata()?;
        if !is_sealed || metadata.len() < length as u64 {
            let message = format!("the shared memory is not a sealed file of {length} bytes");
            return Err(io::Error::other(message));
        }
        if let Some(Self { file: mapped, .. }) = previous
            && mapped.capacity >= length
            && mapped.file.metadata()?.ino() == metadata.ino()
        {
            return Ok(Self { file: mapped.clone(), length });
        }
        let capacity = metadata.len() as usize;
        let mapping = MmapOptions::new().len(capacity).map_raw_read_only(&file)?;
        Ok(Self { file: Arc::new(MappedFile { file, mapping, capacity }), length })
    }
}

impl AsRef<[u8]> for SharedBytes {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: `length` bytes are mapped and inside a file that cannot shrink. This process writes
        // only through a `SharedBuffer`, which cannot exist while `self.file` is shared.
        unsafe { slice::from_raw_parts(self.file.mapping.as_ptr(), self.length) }
    }
}

impl AsFd for SharedBytes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.file.as_fd()
    }
}

impl From<SharedBytes> for Bytes {
    fn from(bytes: SharedBytes) -> Self {
        Self::from_owner(bytes)
    }
}

/// Buffers that are being read, and spare ones that were, least recently written first.
#[derive(Debug, Default)]
pub struct BufferPool(Vec<Arc<MappedFile>>);

impl BufferPool {
    /// Removes the spare buffer whose capacity is nearest to `expected_length`, or creates one.
    pub fn take_buffer(&mut self, expected_length: usize) -> io::Result<SharedBuffer> {
        let nearest = (self.0.iter().enumerate().rev())
            .filter(|(_, file)| is_spare(file))
            .min_by_key(|(_, file)| file.capacity.abs_diff(expected_length));
        let Some((index, _)) = nearest else { return SharedBuffer::create() };
        let file = Arc::into_inner(self.0.remove(index));
        Ok(SharedBuffer(file.expect("R27: nothing reads a buffer that is reused")))
    }

    /// Ends the writing of `buffer`, and returns its first `length` bytes.
    pub fn freeze_buffer(&mut self, mut buffer: SharedBuffer, length: usize) -> SharedBytes {
        assert!(length <= buffer.0.capacity, "the contents have been written");
        buffer.free_excess_pages(length);
        let file = Arc::new(buffer.0);
        self.0.push(file.clone());
        SharedBytes { file, length }
    }

    /// Returns `data` with its descriptor, if it is at the start of one of these buffers.
    pub fn find_bytes(&self, data: &[u8]) -> Option<SharedBytes> {
        let file = self.0.iter().find(|file| file.mapping.as_ptr() == data.as_ptr())?;
        Some(SharedBytes { file: file.clone(), length: data.len() })
    }

    /// Returns whether [`Self::take_buffer`] would reuse a buffer.
    pub fn has_spare(&self) -> bool {
        self.0.iter().any(is_spare)
    }

    /// Returns the memory of all these buffers.
    pub fn sum_capacity(&self) -> u64 {
        self.0.iter().map(|file| file.capacity as u64).sum()
    }

    /// Keeps the most recently written spare buffers within `max_bytes`, and returns the others.
    /// Dropping them frees their pages, which takes about 0.2 ms per MB.
    #[must_use]
    pub fn remove_spares(&mut self, max_bytes: u64) -> Self {
        let spares = self.0.iter().filter(|file| is_spare(file));
        let mut spare_bytes: u64 = spares.map(|file| file.capacity as u64).sum();
        let removed = self.0.extract_if(.., |file| {
            let is_removed = is_spare(file) && (spare_bytes > max_bytes || file.capacity == 0);
            spare_bytes = spare_bytes.saturating_sub(u64::from(is_removed) * file.capacity as u64);
            is_removed
        });
        Self(removed.collect())
    }
}

fn is_spare(file: &Arc<MappedFile>) -> bool {
    Arc::strong_count(file) == 1
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: usize = 3 << 20;

    fn write_bytes(pool: &mut BufferPool, value: u8, length: usize) -> SharedBytes {
        let mut buffer = pool.take_buffer(length).unwrap();
        buffer.get_prefix_mut(length).unwrap().fill(value);
        pool.freeze_buffer(buffer, length)
    }

    fn map_again(bytes: &SharedBytes, previous: Option<&SharedBytes>) -> SharedBytes {
        let descriptor = bytes.as_fd().try_clone_to_owned().unwrap();
        SharedBytes::map_descriptor(descriptor, bytes.length, previous).unwrap()
    }

    #[test]
    fn buffer_is_reused_only_after_its_last_reader() {
        let mut pool = BufferPool::default();
        let first = Bytes::from(write_bytes(&mut pool, 1, LENGTH));
        let (address, chunk) = (first.as_ptr(), first.slice(LENGTH - 10..));
        drop(first);
        let second = write_bytes(&mut pool, 2, LENGTH);
        assert_eq!(chunk, [1; 10][..]);
        drop(chunk);
        assert_eq!(write_bytes(&mut pool, 3, LENGTH).as_ref().as_ptr(), address);
        drop(pool.remove_spares(0));
        assert_eq!(pool.sum_capacity(), LENGTH as u64);
        assert!(pool.find_bytes(second.as_ref()).is_some() && pool.find_bytes(&[2]).is_none());
    }

    #[test]
    fn reused_buffer_follows_the_length_of_its_contents() {
        let mut pool = BufferPool::default();
        for length in [0, 10, LENGTH, 4 * LENGTH, LENGTH, 0, LENGTH] {
            let bytes = write_bytes(&mut pool, 7, length);
            assert_eq!(map_again(&bytes, None).as_ref(), vec![7; length]);
            let allocated_bytes = bytes.file.file.metadata().unwrap().blocks() * 512;
            assert!(allocated_bytes <= length as u64 + (2 << 20), "{allocated_bytes} for {length}");
            assert_eq!(pool.0.len(), 1);
        }
    }

    #[test]
    fn receiver_keeps_its_mapping_of_a_reused_buffer() {
        let mut pool = BufferPool::default();
        let first = map_again(&write_bytes(&mut pool, 1, LENGTH), None);
        let written = write_bytes(&mut pool, 2, LENGTH);
        assert!(Arc::ptr_eq(&map_again(&written, Some(&first)).file, &first.file));
        let other = map_again(&write_bytes(&mut pool, 3, LENGTH), Some(&first));
        assert_eq!(other.as_ref(), vec![3; LENGTH]);
    }

    /// Before Linux 6.7, a shared mapping of a file with a write seal fails with EPERM.
    #[test]
    fn buffer_is_sealed_against_shrinking_and_not_against_writes() {
        let bytes = write_bytes(&mut BufferPool::default(), 1, 10);
        assert_eq!(fcntl_get_seals(&bytes).unwrap() & !SealFlags::EXEC, SealFlags::SHRINK);
        let unsealed = memfd_create("test", MemfdFlags::ALLOW_SEALING).unwrap();
        assert!(SharedBytes::map_descriptor(unsealed, 0, None).is_err());
    }
}
