//! A private directory that may be in `/tmp`, where a cleaner deletes old files and any user can
//! create a path that is free.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::io::{DupFlags, dup3};
use tuplelog_transport::{create_trusted_directory, touch_file};

/// An open directory. Its shared BSD lock makes systemd-tmpfiles skip it.
#[derive(Debug)]
pub(crate) struct HeldDirectory {
    path: PathBuf,
    descriptor: Mutex<OwnedFd>,
    descriptor_path: PathBuf,
}

impl HeldDirectory {
    /// Creates the directory if needed, for its owner alone.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let descriptor = open_directory(&path)?;
        let descriptor_path = format!("/proc/self/fd/{}", descriptor.as_raw_fd()).into();
        Ok(Self { path, descriptor: Mutex::new(descriptor), descriptor_path })
    }

    /// Returns the path for other processes and for messages.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns a path for this process, which never leads to a directory of another user.
    pub fn descriptor_path(&self) -> &Path {
        &self.descriptor_path
    }

    /// Makes both paths name one directory again, which is created if it was deleted. Returns whether
    /// that is another one.
    pub fn restore_directory(&self) -> io::Result<bool> {
        let held = self.descriptor_path.metadata();
        match (self.path.metadata(), held) {
            (Ok(named), Ok(held)) if (named.dev(), named.ino()) == (held.dev(), held.ino()) => {
                return Ok(false);
            }
            // Its file system is away, and nothing may be created below the mount point.
            (Err(error), Ok(held)) if held.nlink() > 0 => return Err(error),
            _ => {}
        }
        dup3(open_directory(&self.path)?, &mut self.descriptor.lock(), DupFlags::CLOEXEC)?;
        Ok(true)
    }

    /// Renews the times of the directory and its entries, for cleaners that ignore the lock.
    pub fn touch_files(&self) {
        let entries = fs::read_dir(&self.descriptor_path).into_iter().flatten().flatten();
        for path in entries.map(|entry| entry.path()).chain([self.descriptor_path.join(".")]) {
            let _ = touch_file(&path);
        }
    }
}

fn open_directory(path: &Path) -> io::Result<OwnedFd> {
    let directory = File::open(create_trusted_directory(path, 0o700)?)?;
    // It fails while a cleaner is in the directory, whose times then protect it.
    let _ = directory.try_lock_shared();
    Ok(directory.into())
}
