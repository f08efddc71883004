//! The file system of the operating system, with direct I/O.

use std::fs;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use memmap2::{MmapMut, MmapOptions};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, Mode, OFlags};
use rustix::io::Errno;

use super::bulk::{BulkQueue, QueuedFile, TimedFile};
use super::{File, FileSystem, ROLLBACK_MARKER_BYTES};

/// The blocks of a removed file are freed this many bytes at a time.
const DISCARD_STEP_BYTES: u64 = 4 << 20;
/// The length of a write that occupies a device for about as long as one such step.
const DISCARD_STEP_CHARGE_BYTES: usize = 1 << 20;

/// A directory on disk and a memory-mapped rollback marker. The caller must hold a lock that excludes
/// other processes from both.
pub struct RealFileSystem {
    directory_path: PathBuf,
    directory: fs::File,
    rollback_marker_file: fs::File,
    rollback_marker: Mutex<MmapMut>,
    bulk_queue: Option<(Arc<BulkQueue>, LogTraffic)>,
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
    /// Opens the log directory and the rollback marker, and creates them and their parents if needed.
    ///
    /// `rollback_marker_path` must be outside the data directory, and specific to the store id and the log.
    pub fn open(directory_path: &Path, rollback_marker_path: &Path) -> io::Result<Self> {
        let directory_path = std::path::absolute(directory_path)?;
        let rollback_marker_path = std::path::absolute(rollback_marker_path)?;
        let rollback_marker_file =
            open_rollback_marker(&rollback_marker_path).map_err(add_path(&rollback_marker_path))?;
        // SAFETY: the file is at least `ROLLBACK_MARKER_BYTES` long, and the lock of the caller keeps
        // other processes from changing it.
        let rollback_marker = unsafe {
            MmapOptions::new().len(ROLLBACK_MARKER_BYTES).map_mut(&rollback_marker_file)
        }?;
        let directory = open_directory(&directory_path).map_err(add_path(&directory_path))?;
        Ok(Self {
            directory_path,
            directory,
            rollback_marker_file,
            rollback_marker: Mutex::new(rollback_marker),
            bulk_queue: None,
        })
    }

    /// Makes the snapshots, packs, spares and removals of this log wait in `queue`, which other logs
    /// may share. `traffic` says whether its frames do too.
    pub fn set_bulk_queue(&mut self, queue: Arc<BulkQueue>, traffic: LogTraffic) {
        self.bulk_queue = Some((queue, traffic));
    }

    fn open_descriptor(&self, name: &str, flags: OFlags) -> Result<OwnedFd, Errno> {
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        rustix::fs::openat(&self.directory, name, flags, Mode::from(0o600))
    }

    fn open_direct(&self, name: &str, flags: OFlags) -> io::Result<fs::File> {
        let descriptor = match self.open_descriptor(name, flags | OFlags::DIRECT) {
            // The file system has no direct I/O.
            Err(Errno::INVAL) => self.open_descriptor(name, flags),
            result => result,
        }?;
        Ok(descriptor.into())
    }

    /// Shortens `file` in steps if it has no name left. A file system that is mounted with
    /// `discard` otherwise sends one request for the whole file, and every commit waits behind it.
    fn free_blocks_in_steps(&self, file: &fs::File) -> io::Result<()> {
        let metadata = file.metadata()?;
        let Some((queue, _)) = self.bulk_queue.as_ref().filter(|_| metadata.nlink() == 0) else {
            return Ok(());
        };
        (1..metadata.len().div_ceil(DISCARD_STEP_BYTES)).rev().try_for_each(|step| {
            queue.run_request(DISCARD_STEP_CHARGE_BYTES, || file.set_len(step * DISCARD_STEP_BYTES))
        })
    }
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

fn open_rollback_marker(path: &Path) -> io::Result<fs::File> {
    let parent = open_directory(path.parent().unwrap_or(path))?;
    let mut options = fs::File::options();
    let file = options.read(true).write(true).create(true).mode(0o600).open(path)?;
    if file.metadata()?.len() < ROLLBACK_MARKER_BYTES as u64 {
        // A write allocates the block, so a store through the mapping cannot run out of space.
        file.write_all_at(&[0; ROLLBACK_MARKER_BYTES], 0)?;
        parent.sync_all()?;
    }
    Ok(file)
}

impl FileSystem for RealFileSystem {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let describe = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            Ok((entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len()))
        };
        fs::read_dir(&self.directory_path)?.map(describe).collect()
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = self.open_direct(name, OFlags::CREATE | OFlags::TRUNC)?;
        Ok(match self.bulk_queue.clone() {
            Some((queue, _)) => Box::new(QueuedFile { file, queue }),
            None => Box::new(file),
        })
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = self.open_direct(name, OFlags::empty())?;
        Ok(match self.bulk_queue.clone() {
            Some((queue, LogTraffic::Bulk)) => Box::new(QueuedFile { file, queue }),
            Some((queue, LogTraffic::Interactive)) => {
                Box::new(TimedFile { file, queue, commit_started_at: None.into() })
            }
            None => Box::new(file),
        })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.directory, old_name, &self.directory, new_name)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let file = self.open_descriptor(name, OFlags::empty())?;
        rustix::fs::unlinkat(&self.directory, name, rustix::fs::AtFlags::empty())?;
        self.free_blocks_in_steps(&file.into())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn read_rollback_marker(&self) -> [u8; ROLLBACK_MARKER_BYTES] {
        self.rollback_marker.lock()[..]
            .try_into()
            .expect("the mapping has the length of a rollback marker")
    }

    fn write_rollback_marker(&self, offset: usize, bytes: &[u8]) {
        self.rollback_marker.lock()[offset..offset + bytes.len()].copy_from_slice(bytes);
    }

    fn sync_rollback_marker(&self) -> io::Result<()> {
        // This covers the mapped page too, and does not hold the lock that the log writer takes.
        self.rollback_marker_file.sync_data()
    }
}

impl File for fs::File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        match rustix::fs::fallocate(self, FallocateFlags::empty(), 0, length) {
            Err(Errno::OPNOTSUPP) => self.set_len(length),
            result => Ok(result?),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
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
