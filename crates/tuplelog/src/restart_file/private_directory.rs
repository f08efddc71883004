//! The temporary directory of one handle.
//!
//! Its handle holds a BSD lock on the directory itself, which cannot be deleted apart from it, and
//! which makes systemd-tmpfiles skip it. Only this kernel knows that lock, and other machines may share
//! `TMPDIR`. So the name has the boot id, and a handle deletes only directories of its own boot.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

pub(super) struct PrivateDirectory {
    path: PathBuf,
    _lock: File,
}

impl PrivateDirectory {
    /// Creates a directory in `parent`, and deletes those of handles that were killed.
    pub fn create(parent: &Path) -> io::Result<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let prefix = format!("tuplelog-restart-{}-", boot_id.trim_end());
        let parent = parent.canonicalize()?;
        let user_id = rustix::process::geteuid().as_raw();
        for entry in fs::read_dir(&parent)?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(&prefix)
                && entry
                    .metadata()
                    .is_ok_and(|metadata| metadata.is_dir() && metadata.uid() == user_id)
            {
                drop(Self::lock(entry.path()));
            }
        }
        loop {
            let suffix = getrandom::u64().map_err(io::Error::other)?;
            let path = parent.join(format!("{prefix}{suffix:016x}"));
            DirBuilder::new().mode(0o700).create(&path)?;
            // Another handle may take it for abandoned before it is locked.
            if let Some(directory) = Self::lock(path)? {
                return Ok(directory);
            }
        }
    }

    /// Returns `None` if another handle has the directory, or has deleted it.
    fn lock(path: PathBuf) -> io::Result<Option<Self>> {
        let lock = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        match lock.try_lock() {
            Ok(()) => Ok(path.exists().then(|| Self { path, _lock: lock })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for PrivateDirectory {
    fn drop(&mut self) {
        let _ = crate::restart_directory::remove_tree(&self.path);
    }
}
