//! The file system of one log: a flat directory, and a rollback marker file outside it.

mod ballast;
mod bulk;
mod memory;
mod paused;
mod real;
mod real_fence;
mod real_marker;

use std::io;

pub use ballast::Ballast;
pub use bulk::{BulkQueue, run_with_deadline};
pub use memory::{Fault, MemoryFileSystem};
pub use paused::PausedTask;
pub use real::{LogTraffic, RealFileSystem};
pub use real_marker::MarkerMedium;
pub(crate) use real_marker::read_stored_marker;

use crate::ownership_epoch::OwnershipEpoch;

/// The alignment of every file offset, transfer length and buffer address, as direct I/O requires.
pub const BLOCK_BYTES: usize = 4096;

/// The length of a rollback marker.
pub const ROLLBACK_MARKER_BYTES: usize = 128;

/// What a log knows about its use of the disk.
#[derive(Clone, Copy, Debug)]
pub struct LogUsage {
    /// The total length of its files.
    pub used_bytes: u64,
    /// Whether a write has failed with `EDQUOT` since the last measurement.
    pub has_exceeded_quota: bool,
}

/// The directory and the rollback marker of one log.
///
/// Creation, renaming and removal are durable only after [`FileSystem::sync_directory`].
pub trait FileSystem: Send + Sync {
    /// Returns the name and the length of each file.
    fn list_files(&self) -> io::Result<Vec<(String, u64)>>;
    /// Creates an empty file, or truncates an existing one.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens an existing file for reading and writing.
    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Renames a file atomically.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Removes a file.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes the changes to the directory durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns by how much a log that has `usage` may grow.
    fn measure_free_bytes(&self, usage: LogUsage) -> io::Result<u64>;
    /// Returns whether the first frame of the log is known to have been synced, so that a log without
    /// one is damaged and not new.
    fn is_log_initialized(&self) -> bool {
        false
    }
    /// Returns the operations on the fence files of the directory.
    fn as_fence_directory(&self) -> &dyn FenceDirectory;
    /// Replaces the rollback marker by a copy that no owner before `epoch` can write.
    fn detach_rollback_marker(&self, epoch: &OwnershipEpoch) -> io::Result<()>;
    /// Returns the rollback marker. A missing one reads as zeros.
    fn read_rollback_marker(&self) -> [u8; ROLLBACK_MARKER_BYTES];
    /// Overwrites a part of the rollback marker. This survives a crash of the process, but not of
    /// the machine.
    fn write_rollback_marker(&self, offset: usize, bytes: &[u8]);
    /// Makes the rollback marker durable.
    fn sync_rollback_marker(&self) -> io::Result<()>;
}

/// A directory that a [`OwnershipEpoch`] can own.
pub trait FenceDirectory {
    /// Returns the name of each file.
    fn list_names(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file. Fails with `AlreadyExists` if `name` exists.
    fn create_fence(&self, name: &str) -> io::Result<Box<dyn FenceFile>>;
    /// Makes a fence file nonempty, even on a full disk.
    fn revoke_fence(&self, name: &str) -> io::Result<()>;
    /// Removes a revoked fence file.
    fn remove_fence(&self, name: &str) -> io::Result<()>;
}

/// An open fence file.
pub trait FenceFile: Send + Sync {
    /// Returns whether a process on any machine has revoked it. No cache may answer this. Fails if
    /// the fence can no longer be revoked.
    fn is_revoked(&self) -> io::Result<bool>;
}

/// Turns the error for a missing file into success.
pub fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if is_not_found(&error) { Ok(()) } else { Err(error) })
}

/// NFS reports a stale handle for a cached name that another machine has removed.
fn is_not_found(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle)
}

/// An open file. Offsets, lengths and buffer addresses are multiples of [`BLOCK_BYTES`].
pub trait File: Send {
    /// Fills `buffer` from `offset`. Fails with `UnexpectedEof` if the file is too short.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Extends the file to `length` and reserves the space.
    fn allocate(&self, length: u64) -> io::Result<()>;
    /// Makes the content and the length durable.
    fn sync(&self) -> io::Result<()>;
    /// Makes later reads return what the device has. Linux keeps a page whose writeback has failed
    /// in its cache as clean, and no later sync writes it.
    fn drop_cached_pages(&self) -> io::Result<()>;
}
