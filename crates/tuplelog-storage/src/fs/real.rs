//! The file system of the operating system, with direct I/O.

use std::fs;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use rustix::fs::{Advice, AtFlags, FallocateFlags, Mode, OFlags, StatxFlags};
use rustix::io::{Errno, retry_on_intr};
use tuplelog_bulk::Share;

use super::bulk::{BulkQueue, QueuedFile, TimedFile};
use super::real_marker::{MarkerMedium, RealMarker};
use super::{
    Ballast, FenceDirectory, FenceFile, File, FileSystem, LogUsage, ROLLBACK_MARKER_BYTES,
    is_not_found,
};
use crate::ownership_epoch::OwnershipEpoch;

/// The blocks of a removed file are freed this many bytes at a time. That occupies a device for
/// about as long as one piece of a write.
const DISCARD_STEP_BYTES: u64 = 4 << 20;

/// A directory on disk and a memory-mapped rollback marker.
pub struct RealFileSystem {
    directory_path: PathBuf,
    directory: fs::File,
    rollback_marker: RealMarker,
    bulk_queue: Option<(Arc<BulkQueue>, LogTraffic)>,
    parent_epoch: Option<Arc<OwnershipEpoch>>,
    ballast: Option<Arc<Ballast>>,
    is_log_initialized: bool,
    /// With which existing files are opened.
    access_mode: OFlags,
}

/// What the frames of a log are to a [`BulkQueue`].
#[derive(Clone, Copy)]
pub enum LogTraffic {
    /// They and the reads of the log never wait, and slow commits shrink the window.
    Interactive,
    /// They wait in the queue, as do large reads.
    Bulk,
    /// Like `Bulk`, but calls wait for them, so those of all such logs pass in the order of their start.
    Chunks,
}

impl RealFileSystem {
    /// Opens the log directory, and creates it if needed. The log has no rollback marker, as after a
    /// reboot, unless [`Self::set_rollback_marker`] follows.
    pub fn open(directory_path: &Path) -> io::Result<Self> {
        let directory_path = std::path::absolute(directory_path)?;
        let directory = open_directory(&directory_path).map_err(add_path(&directory_path))?;
        Ok(Self {
            directory_path,
            directory,
            rollback_marker: RealMarker::new(None),
            bulk_queue: None,
            parent_epoch: None,
            ballast: None,
            is_log_initialized: false,
            access_mode: OFlags::RDWR,
        })
    }

    /// Gives the log the marker file at `path`, and creates its directory if needed. `path` must be
    /// outside the data directory, and specific to the cluster, the store and the log.
    pub fn set_rollback_marker(&mut self, path: &Path, medium: MarkerMedium) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        open_parent_directory(&path).map_err(add_path(&path))?;
        self.rollback_marker = RealMarker::new(Some((path, medium)));
        Ok(())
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

    /// Opens existing files only for reading, so that a log on a read-only file system can be inspected.
    pub fn set_read_only(&mut self) {
        self.access_mode = OFlags::RDONLY;
    }

    /// Lets the log be opened only while the process holds `epoch`, that of its data directory.
    pub fn set_parent_epoch(&mut self, epoch: Arc<OwnershipEpoch>) {
        self.parent_epoch = Some(epoch);
    }

    /// Returns whether the rollback marker of the open log has lost its file or its segment, as to
    /// systemd's `RemoveIPC`.
    pub fn is_rollback_marker_removed(&self) -> io::Result<bool> {
        self.rollback_marker.is_removed()
    }

    /// Stores the rollback marker of the open log again. `epoch` must be revoked before any successor
    /// opens the log.
    pub fn restore_rollback_marker(&self, epoch: &OwnershipEpoch) -> io::Result<()> {
        self.rollback_marker.restore(epoch)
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
    rustix::fs::openat(directory, path, flags | OFlags::CLOEXEC, Mode::from(0o600))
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
        let file = open_direct(
            &self.directory,
            name.as_ref(),
            OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC,
        )?;
        Ok(match self.bulk_queue.clone() {
            Some((queue, _)) => Box::new(QueuedFile { file, queue, has_chunk_frames: false }),
            None => Box::new(file),
        })
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = open_direct(&self.directory, name.as_ref(), self.access_mode)?;
        Ok(match self.bulk_queue.clone() {
            Some((queue, traffic @ (LogTraffic::Bulk | LogTraffic::Chunks))) => {
                let has_chunk_frames = matches!(traffic, LogTraffic::Chunks);
                Box::new(QueuedFile { file, queue, has_chunk_frames })
            }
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
        let file = open_descriptor(&self.directory, name.as_ref(), OFlags::RDWR)?;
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
        let Some(path) = self.rollback_marker.get_path() else { return Ok(()) };
        self.rollback_marker.detach(epoch).map_err(add_path(path))?;
        open_parent_directory(path)?.sync_all()
    }

    fn read_rollback_marker(&self) -> [u8; ROLLBACK_MARKER_BYTES] {
        self.rollback_marker.read_content()
    }

    fn write_rollback_marker(&self, offset: usize, bytes: &[u8]) {
        self.rollback_marker.write_bytes(offset, bytes);
    }

    fn sync_rollback_marker(&self) -> io::Result<()> {
        self.rollback_marker.sync()
    }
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
        let mut file_system = RealFileSystem::open(&log_path).unwrap();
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
