//! The file system of the operating system, with direct I/O.

use std::fs;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use memmap2::{MmapMut, MmapOptions};
use parking_lot::Mutex;
use rustix::fs::{Advice, AtFlags, FallocateFlags, Mode, OFlags, StatxFlags};
use rustix::io::{Errno, retry_on_intr};
use tuplelog_bulk::Share;

use super::bulk::{BulkQueue, QueuedFile, TimedFile};
use super::{
    Ballast, FenceDirectory, FenceFile, File, FileSystem, LogUsage, ROLLBACK_MARKER_BYTES,
    is_not_found,
};
use crate::marker_directory::is_on_memory_file_system;
use crate::ownership_epoch::OwnershipEpoch;

/// The blocks of a removed file are freed this many bytes at a time. That occupies a device for
/// about as long as one piece of a write.
const DISCARD_STEP_BYTES: u64 = 4 << 20;
const MARKER_IS_DETACHED: &str = "a log detaches its rollback marker when it opens";

/// A directory on disk and a memory-mapped rollback marker.
pub struct RealFileSystem {
    directory_path: PathBuf,
    directory: fs::File,
    rollback_marker_path: PathBuf,
    /// `None` until [`FileSystem::detach_rollback_marker`], as is `rollback_marker`.
    rollback_marker_file: Mutex<Option<fs::File>>,
    rollback_marker: Mutex<Option<MmapMut>>,
    bulk_queue: Option<(Arc<BulkQueue>, LogTraffic)>,
    parent_epoch: Option<Arc<OwnershipEpoch>>,
    ballast: Option<Arc<Ballast>>,
    is_log_initialized: bool,
}

/// What the frames of a log are to a [`BulkQueue`].
#[derive(Clone, Copy)]
pub enum LogTraffic {
    /// They and the reads of the log never wait, and slow commits shrink the window.
    Interactive,
    /// They wait in the queue, as do large reads.
    Bulk,
}

impl RealFileSystem {
    /// Opens the log directory. Creates it and the directory of the rollback marker if needed.
    ///
    /// `rollback_marker_path` must be outside the data directory, and specific to the store id and the log.
    pub fn open(directory_path: &Path, rollback_marker_path: &Path) -> io::Result<Self> {
        let directory_path = std::path::absolute(directory_path)?;
        let rollback_marker_path = std::path::absolute(rollback_marker_path)?;
        open_parent_directory(&rollback_marker_path).map_err(add_path(&rollback_marker_path))?;
        let directory = open_directory(&directory_path).map_err(add_path(&directory_path))?;
        Ok(Self {
            directory_path,
            directory,
            rollback_marker_path,
            rollback_marker_file: Mutex::default(),
            rollback_marker: Mutex::default(),
            bulk_queue: None,
            parent_epoch: None,
            ballast: None,
            is_log_initialized: false,
        })
    }

    /// Makes the snapshots, packs, spares and removals of this log wait in `queue`, which other logs
    /// may share. `traffic` says whether its frames do too.
    pub fn set_bulk_queue(&mut self, queue: Arc<BulkQueue>, traffic: LogTraffic) {
        self.bulk_queue = Some((queue, traffic));
    }

    /// Returns the share of the disk that its commits leave to bulk transfers.
    pub fn get_bulk_share(&self, now: Instant) -> Share {
        self.bulk_queue.as_ref().map_or(Share::FULL, |(queue, _)| queue.get_share(now))
    }

    /// Makes `ballast`, which other logs may share, reserve space for this log.
    pub fn set_ballast(&mut self, ballast: Arc<Ballast>) {
        self.ballast = Some(ballast);
    }

    /// Sets the result of [`FileSystem::is_log_initialized`].
    pub fn set_log_initialized(&mut self, is_log_initialized: bool) {
        self.is_log_initialized = is_log_initialized;
    }

    /// Lets the log be opened only while the process holds `epoch`, that of its data directory.
    pub fn set_parent_epoch(&mut self, epoch: Arc<OwnershipEpoch>) {
        self.parent_epoch = Some(epoch);
    }

    /// Returns whether the rollback marker of the open log has lost its name, as to systemd's
    /// `RemoveIPC`.
    pub fn is_rollback_marker_removed(&self) -> io::Result<bool> {
        let file = self.rollback_marker_file.lock();
        Ok(file.as_ref().expect(MARKER_IS_DETACHED).metadata()?.nlink() == 0)
    }

    /// Stores the rollback marker of the open log under its name again. `epoch` must be revoked
    /// before any successor opens the log.
    pub fn restore_rollback_marker(&self, epoch: &OwnershipEpoch) -> io::Result<()> {
        // The log writer waits meanwhile, so the new file misses no mark.
        let mut mapping = self.rollback_marker.lock();
        let content = mapping.as_ref().expect(MARKER_IS_DETACHED).to_vec();
        *mapping = Some(self.create_rollback_marker(epoch, &content)?);
        Ok(())
    }

    /// Replaces the rollback marker by a new file with `content`, and maps that.
    fn create_rollback_marker(
        &self,
        epoch: &OwnershipEpoch,
        content: &[u8],
    ) -> io::Result<MmapMut> {
        assert_eq!(content.len(), ROLLBACK_MARKER_BYTES);
        let file = epoch.replace_file(&self.rollback_marker_path, content)?;
        // SAFETY: the file has at least `ROLLBACK_MARKER_BYTES`. No other server changes it: each writes
        // only the copy that it has created.
        let mapping = unsafe { MmapOptions::new().len(ROLLBACK_MARKER_BYTES).map_mut(&file) };
        // A marker that receives no further mark would vouch for an old copy.
        let mapping = mapping.inspect_err(|_| drop(file.set_len(0)))?;
        // Without this, the marker is only as easy to copy as one from before 0.6.0.
        _ = record_inode_number(&file);
        *self.rollback_marker_file.lock() = Some(file);
        Ok(mapping)
    }

    /// Shortens `file` in steps if it has no name left. A file system that is mounted with
    /// `discard` otherwise sends one request for the whole file, and every commit waits behind it.
    fn free_blocks_in_steps(&self, file: &fs::File) -> io::Result<()> {
        let metadata = file.metadata()?;
        let Some((queue, _)) = self.bulk_queue.as_ref().filter(|_| metadata.nlink() == 0) else {
            return Ok(());
        };
        (1..metadata.len().div_ceil(DISCARD_STEP_BYTES)).rev().try_for_each(|step| {
            queue.run_request(queue.get_piece_bytes(), || file.set_len(step * DISCARD_STEP_BYTES))
        })
    }
}

fn open_descriptor(directory: impl AsFd, path: &Path, flags: OFlags) -> Result<OwnedFd, Errno> {
    rustix::fs::openat(directory, path, flags | OFlags::RDWR | OFlags::CLOEXEC, Mode::from(0o600))
}

pub(super) fn open_direct(
    directory: impl AsFd,
    path: &Path,
    flags: OFlags,
) -> io::Result<fs::File> {
    let descriptor = match open_descriptor(&directory, path, flags | OFlags::DIRECT) {
        // The file system has no direct I/O.
        Err(Errno::INVAL) => open_descriptor(&directory, path, flags),
        result => result,
    }?;
    Ok(descriptor.into())
}

fn add_path(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot open {path:?}: {error}"))
}

/// Opens the directory at the absolute `path`, after creating it and its parents durably.
fn open_directory(path: &Path) -> io::Result<fs::File> {
    if let Some(parent_path) = path.parent().filter(|_| !path.is_dir()) {
        let parent = open_directory(parent_path)?;
        fs::create_dir_all(path)?;
        parent.sync_all()?;
    }
    fs::File::open(path)
}

fn open_parent_directory(path: &Path) -> io::Result<fs::File> {
    open_directory(path.parent().unwrap_or(path))
}

impl FenceDirectory for RealFileSystem {
    fn list_names(&self) -> io::Result<Vec<String>> {
        self.directory_path.as_path().list_names()
    }

    fn create_fence(&self, name: &str) -> io::Result<Box<dyn FenceFile>> {
        // If this passes, the epoch in `name` was chosen before a successor in the data directory
        // opened the log, so it cannot supersede that successor.
        self.parent_epoch.as_deref().map_or(Ok(()), OwnershipEpoch::check)?;
        self.directory_path.as_path().create_fence(name)
    }

    fn revoke_fence(&self, name: &str) -> io::Result<()> {
        self.directory_path.as_path().revoke_fence(name)
    }

    fn remove_fence(&self, name: &str) -> io::Result<()> {
        self.directory_path.as_path().remove_fence(name)
    }
}

impl FileSystem for RealFileSystem {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let describe = |name: String| {
            // A cached length may predate the last writes of an owner on another machine.
            let flags = AtFlags::STATX_FORCE_SYNC;
            let length =
                rustix::fs::statx(&self.directory, &name, flags, StatxFlags::SIZE)?.stx_size;
            Ok((name, length))
        };
        // A superseded owner may be removing files.
        let files = self.list_names()?.into_iter().map(describe);
        files.filter(|file| !file.as_ref().is_err_and(is_not_found)).collect()
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = open_direct(&self.directory, name.as_ref(), OFlags::CREATE | OFlags::TRUNC)?;
        Ok(match self.bulk_queue.clone() {
            Some((queue, _)) => Box::new(QueuedFile { file, queue }),
            None => Box::new(file),
        })
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = open_direct(&self.directory, name.as_ref(), OFlags::empty())?;
        Ok(match self.bulk_queue.clone() {
            Some((queue, LogTraffic::Bulk)) => Box::new(QueuedFile { file, queue }),
            Some((queue, LogTraffic::Interactive)) => {
                Box::new(TimedFile { file, queue, pending_commit: None.into() })
            }
            None => Box::new(file),
        })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.directory, old_name, &self.directory, new_name)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let file = open_descriptor(&self.directory, name.as_ref(), OFlags::empty())?;
        rustix::fs::unlinkat(&self.directory, name, AtFlags::empty())?;
        self.free_blocks_in_steps(&file.into())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn measure_free_bytes(&self, usage: LogUsage) -> io::Result<u64> {
        let get_visible_bytes = || {
            let statistics = rustix::fs::fstatvfs(&self.directory)?;
            Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
        };
        match &self.ballast {
            Some(ballast) => {
                ballast.measure_free_bytes(&self.directory_path, usage, get_visible_bytes)
            }
            None => get_visible_bytes(),
        }
    }

    fn is_log_initialized(&self) -> bool {
        self.is_log_initialized
    }

    fn as_fence_directory(&self) -> &dyn FenceDirectory {
        self
    }

    fn detach_rollback_marker(&self, epoch: &OwnershipEpoch) -> io::Result<()> {
        let path = &self.rollback_marker_path;
        let mapping = read_marker_file(path, epoch)
            .and_then(|content| self.create_rollback_marker(epoch, &content));
        *self.rollback_marker.lock() = Some(mapping.map_err(add_path(path))?);
        open_parent_directory(path)?.sync_all()
    }

    fn read_rollback_marker(&self) -> [u8; ROLLBACK_MARKER_BYTES] {
        self.rollback_marker.lock().as_ref().expect(MARKER_IS_DETACHED)[..]
            .try_into()
            .expect("the mapping has the length of a rollback marker")
    }

    fn write_rollback_marker(&self, offset: usize, bytes: &[u8]) {
        let mut mapping = self.rollback_marker.lock();
        mapping.as_mut().expect(MARKER_IS_DETACHED)[offset..][..bytes.len()].copy_from_slice(bytes);
    }

    fn sync_rollback_marker(&self) -> io::Result<()> {
        // This covers the mapped page too, and does not hold the lock that the log writer takes.
        self.rollback_marker_file.lock().as_ref().expect(MARKER_IS_DETACHED).sync_data()
    }
}

/// Appends the inode number of the rollback marker in `file`. A copy is in another inode, even if it
/// overwrites a later marker, because each open of the log creates a new file.
fn record_inode_number(file: &fs::File) -> io::Result<()> {
    file.write_all_at(&file.metadata()?.ino().to_le_bytes(), ROLLBACK_MARKER_BYTES as u64)
}

/// Returns the content of the rollback marker at `path`, or zeros if there is none or it is a copy.
fn read_marker_file(path: &Path, epoch: &OwnershipEpoch) -> io::Result<Vec<u8>> {
    epoch.cancel_replacements(path)?;
    let mut content = match fs::read(path) {
        Err(error) if is_not_found(&error) => Vec::new(),
        result => result?,
    };
    // Markers on a disk vouch for nothing, and their inode numbers may change at a reboot.
    if let Some(&inode_number) = content.get(ROLLBACK_MARKER_BYTES..).and_then(<[u8]>::first_chunk)
        && fs::metadata(path)
            .is_ok_and(|metadata| metadata.ino() != u64::from_le_bytes(inode_number))
        && is_on_memory_file_system(path)?
    {
        tracing::warn!("the rollback marker {path:?} is a copy; discarding it");
        content.clear();
    }
    // The write allocates the block, so a store through the mapping cannot run out of space.
    content.resize(ROLLBACK_MARKER_BYTES, 0);
    Ok(content)
}

/// Calls `fallocate`, which a signal can interrupt.
pub(super) fn allocate_range(file: &fs::File, offset: u64, length: u64) -> Result<(), Errno> {
    retry_on_intr(|| rustix::fs::fallocate(file, FallocateFlags::empty(), offset, length))
}

impl File for fs::File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        match allocate_range(self, 0, length) {
            Err(Errno::OPNOTSUPP) => self.set_len(length),
            result => Ok(result?),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn drop_cached_pages(&self) -> io::Result<()> {
        // The advice skips dirty pages.
        self.sync_data()?;
        Ok(rustix::fs::fadvise(self, 0, None, Advice::DontNeed)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removal_shortens_a_file_unless_it_has_another_name() {
        let root = tempfile::tempdir().unwrap();
        let (log_path, link_path) = (root.path().join("log"), root.path().join("link"));
        let mut file_system =
            RealFileSystem::open(&log_path, &root.path().join("rollback-marker")).unwrap();
        file_system.set_bulk_queue(Arc::new(BulkQueue::new(0)), LogTraffic::Bulk);
        let length = 3 * DISCARD_STEP_BYTES + 1;
        let files = ["linked", "unlinked"].map(|name| {
            let file = fs::File::create(log_path.join(name)).unwrap();
            file.set_len(length).unwrap();
            file
        });
        fs::hard_link(log_path.join("linked"), link_path).unwrap();
        file_system.remove_file("linked").unwrap();
        file_system.remove_file("unlinked").unwrap();
        assert_eq!(file_system.list_files().unwrap(), []);
        assert_eq!(files.map(|file| file.metadata().unwrap().len()), [length, DISCARD_STEP_BYTES]);
    }
}
