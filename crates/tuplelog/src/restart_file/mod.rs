//! Checkpoints that are the contents of a file.
//!
//! A standby, a read-only replay and a fenced incarnation run the same program beside the live
//! incarnation. So a handle uses a path only while it holds the [`claim`] on it.

mod claim;
mod stable_read;

use std::collections::VecDeque;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use tuplelog_protocol::ids::{Incarnation, ProcessId};

use self::claim::{Claimant, DirectoryClaim};
pub use self::stable_read::{RestartFileReader, read_restart_file};
use crate::{ArgumentError, Error, Result};

const PRIVATE_PREFIX: &str = "tuplelog-restart-";
/// Each claim has a descriptor, and a model may use a new path for each checkpoint.
const MAX_CLAIM_COUNT: usize = 8;
/// That of Linux.
const MAX_LINK_COUNT: usize = 40;

/// The restart files of one handle.
pub struct RestartFiles {
    claimant: Claimant,
    /// From the least recently used.
    claims: VecDeque<DirectoryClaim>,
    private_directory: Option<DirectoryClaim>,
}

impl RestartFiles {
    /// `incarnation` is `None` unless the handle has fenced its predecessors.
    pub fn new(incarnation: Option<(ProcessId, Incarnation)>) -> Self {
        Self {
            claimant: Claimant::new(incarnation),
            claims: VecDeque::new(),
            private_directory: None,
        }
    }

    /// Returns a path in a temporary directory that exists until `self` is dropped.
    pub fn create_private_path(&mut self) -> Result<PathBuf> {
        let directory = match self.private_directory.take() {
            Some(directory) => directory,
            None => self.create_private_directory().map_err(|cause| {
                describe_error("create a directory in", &std::env::temp_dir(), &cause)
            })?,
        };
        Ok(self.private_directory.insert(directory).path().join("restart"))
    }

    /// Also deletes the directories of handles that were killed.
    fn create_private_directory(&self) -> io::Result<DirectoryClaim> {
        let parent = std::env::temp_dir().canonicalize()?;
        let user_id = rustix::process::geteuid().as_raw();
        for entry in fs::read_dir(&parent)?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(PRIVATE_PREFIX)
                && entry.metadata().is_ok_and(|it| it.is_dir() && it.uid() == user_id)
                && let Ok(claim) = DirectoryClaim::acquire(entry.path(), Claimant::new(None))
            {
                let _ = fs::remove_dir_all(claim.path());
            }
        }
        let name = format!("{PRIVATE_PREFIX}{:016x}", getrandom::u64().map_err(io::Error::other)?);
        let claim = DirectoryClaim::acquire(parent.join(name), Claimant::new(None))?;
        DirBuilder::new().mode(0o700).create(claim.path())?;
        Ok(claim)
    }

    /// Claims `path` for a checkpoint, or for a restore that has nothing to write.
    pub fn claim_path(&mut self, path: &Path) -> Result<()> {
        use ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
        match self.claim_target(path) {
            // No restore can replace a file in such a directory either.
            Err(cause)
                if matches!(cause.kind(), NotFound | PermissionDenied | ReadOnlyFilesystem) =>
            {
                Ok(())
            }
            result => {
                result.map(drop).map_err(|cause| describe_error("use restart file", path, &cause))
            }
        }
    }

    /// Replaces the file that `path` names or links to. It keeps its permissions, and a new file
    /// gets 0600, which is never wider than those of the file that was stored.
    pub fn write_file(&mut self, path: &Path, data: &[u8]) -> Result<()> {
        let mut write_target = || -> io::Result<()> {
            let target = self.claim_target(path)?;
            self.claims.back_mut().into_iter().for_each(DirectoryClaim::record_restore);
            let mut file = tempfile::NamedTempFile::new_in(target.parent().unwrap_or(&target))?;
            if let Ok(metadata) = fs::metadata(&target) {
                file.as_file().set_permissions(metadata.permissions())?;
            }
            file.write_all(data)?;
            file.persist(&target)?;
            Ok(())
        };
        write_target().map_err(|cause| describe_error("write restart file", path, &cause))
    }

    /// Returns the canonical path, so that all names of a file have one claim.
    fn claim_target(&mut self, path: &Path) -> io::Result<PathBuf> {
        let target = resolve_links(path)?;
        if fs::metadata(&target).is_ok_and(|metadata| !metadata.is_file()) {
            return Err(io::Error::other("it is not a regular file"));
        }
        let index = self.claims.iter().position(|claim| claim.path() == target);
        let claim = match index.and_then(|index| self.claims.remove(index)) {
            Some(claim) if claim.is_held() => claim,
            _ => DirectoryClaim::acquire(target.clone(), self.claimant)?,
        };
        self.claims.push_back(claim);
        if self.claims.len() > MAX_CLAIM_COUNT {
            self.claims.pop_front();
        }
        self.claims.back().map_or(Ok(()), DirectoryClaim::renew)?;
        Ok(target)
    }
}

impl Drop for RestartFiles {
    fn drop(&mut self) {
        if let Some(directory) = &self.private_directory {
            let _ = fs::remove_dir_all(directory.path());
        }
    }
}

/// Like `canonicalize`, but the file need not exist.
fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINK_COUNT {
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else {
            return path.canonicalize();
        };
        let parent = parent.canonicalize()?;
        match fs::read_link(parent.join(name)) {
            Ok(target) => path = parent.join(target),
            Err(_) => return Ok(parent.join(name)),
        }
    }
    Err(rustix::io::Errno::LOOP.into())
}

fn describe_error(action: &str, path: &Path, cause: &io::Error) -> Error {
    ArgumentError::Other(format!("cannot {action} {path:?}: {cause}")).into()
}
