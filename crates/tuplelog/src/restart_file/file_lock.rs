//! An exclusive lock on a file, which also holds across a shared file system.
//!
//! A process loses a POSIX lock when it closes any descriptor of the file, as when it copies the
//! directory. So this is a lock of an open file description, which lasts until the last reference to
//! that is gone. The only reference is a mapping: it needs no descriptor, and no child inherits it.
//!
//! The bounds of the locked range identify the holder. Unlike contents, they appear and end with the lock.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use memmap2::{Advice, Mmap, MmapOptions};

/// Every locked range contains the byte before this offset, so any two conflict.
pub(super) const COMMON_OFFSET: i64 = 1 << 62;

/// The holder of a lock. Each id is in `0..COMMON_OFFSET`, and 0 if it is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LockHolder {
    /// The process and the incarnation of the handle.
    pub handle_id: i64,
    /// The process and the epoch of the assignment of its worker.
    pub worker_id: i64,
}

pub(super) struct FileLock {
    _mapping: Mmap,
    /// The device and the inode.
    identity: (u64, u64),
}

impl FileLock {
    /// Opens or creates a lock file. Whoever can read it can block the lock, so it is private.
    pub fn open_file(path: &Path) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        options.custom_flags(libc::O_NOFOLLOW).open(path)
    }

    /// Returns `None` if `file` is locked. Forks must have been deferred since it was opened.
    pub fn acquire(file: File, holder: LockHolder) -> io::Result<Option<Self>> {
        let range =
            create_range(holder.worker_id, COMMON_OFFSET + holder.handle_id - holder.worker_id);
        // SAFETY: the descriptor is open, and `range` outlives the call.
        if unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &raw const range) } != 0 {
            let error = io::Error::last_os_error();
            let is_locked = matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EACCES));
            return if is_locked { Ok(None) } else { Err(error) };
        }
        // SAFETY: the memory is never accessed.
        let mapping = unsafe { MmapOptions::new().len(1).map_copy_read_only(&file) }?;
        mapping.advise(Advice::DontFork)?;
        let metadata = file.metadata()?;
        Ok(Some(Self { _mapping: mapping, identity: (metadata.dev(), metadata.ino()) }))
    }

    /// Returns the holder of the lock on `file`, if it has one.
    pub fn find_holder(file: &File) -> Option<LockHolder> {
        let mut range = create_range(0, 0);
        // SAFETY: the descriptor is open, and `range` outlives the call.
        let status = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_GETLK, &raw mut range) };
        let handle_id = (range.l_start.saturating_add(range.l_len) - COMMON_OFFSET).max(0);
        (status == 0 && i32::from(range.l_type) != libc::F_UNLCK)
            .then_some(LockHolder { handle_id, worker_id: range.l_start })
    }

    /// Returns whether `path` names the locked file. Fails if it names none.
    pub fn is_at(&self, path: &Path) -> io::Result<bool> {
        Ok(self.is_file(&fs::metadata(path)?))
    }

    pub fn is_file(&self, metadata: &Metadata) -> bool {
        self.identity == (metadata.dev(), metadata.ino())
    }
}

/// A `length` of 0 selects the rest of the file.
fn create_range(start: i64, length: i64) -> libc::flock {
    // SAFETY: `flock` has only integers.
    libc::flock {
        l_type: libc::F_WRLCK as _,
        l_start: start,
        l_len: length,
        ..unsafe { std::mem::zeroed() }
    }
}
