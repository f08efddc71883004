//! Immutable bytes that processes share by passing a descriptor.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use bytes::Bytes;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};
use rustix::process::{Resource, getrlimit};

const SEALS: SealFlags = SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);

/// A sealed `memfd`. The kernel frees it with its last descriptor or mapping, so no crash leaks it.
#[derive(Clone, Debug)]
pub struct SealedMemory(Arc<File>);

/// A [`SealedMemory`] that is being filled.
#[derive(Debug)]
pub struct MemoryWriter(File);

impl MemoryWriter {
    /// Creates an empty file for `length` bytes.
    pub fn new(length: u64) -> io::Result<Self> {
        // A write past that limit would kill the process with SIGXFSZ.
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| length > limit) {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        Ok(Self(memfd_create("tuplelog-checkpoint", flags)?.into()))
    }

    /// Appends `data`. Unlike a store through a mapping, this causes no page faults or zeroing.
    pub fn append(&mut self, data: &[u8]) -> io::Result<()> {
        self.0.write_all(data)
    }

    /// Forbids every further change.
    pub fn seal(self) -> io::Result<SealedMemory> {
        fcntl_add_seals(&self.0, SEALS)?;
        Ok(SealedMemory(Arc::new(self.0)))
    }
}

impl SealedMemory {
    /// Copies `data`.
    pub fn copy_from(data: &[u8]) -> io::Result<Self> {
        let mut writer = MemoryWriter::new(data.len() as u64)?;
        writer.append(data)?;
        writer.seal()
    }

    /// Maps the bytes, without touching them.
    pub fn map(&self) -> io::Result<Bytes> {
        // SAFETY: both constructors ensure the seals, so nobody can change or truncate the file.
        Ok(Bytes::from_owner(unsafe { memmap2::Mmap::map(&*self.0) }?))
    }
}

impl TryFrom<OwnedFd> for SealedMemory {
    type Error = io::Error;

    fn try_from(descriptor: OwnedFd) -> io::Result<Self> {
        if !fcntl_get_seals(&descriptor)?.contains(SEALS) {
            return Err(io::Error::other("the shared memory is not sealed"));
        }
        Ok(Self(Arc::new(descriptor.into())))
    }
}

impl AsFd for SealedMemory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
