//! The paths that a read-only replay may write.
//!
//! It runs beside the worker, which may use any path of the program, even one that is missing now. So it writes
//! only in its private directory, and in those that its caller has declared.

use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};

use super::{RestartFiles, resolve_links};
use crate::{AsyncProcess, Result};

impl RestartFiles {
    /// Confines the restores and downloads of the handle to `directories` and its private directory.
    pub(crate) fn restrict_writes(&mut self, directories: Vec<PathBuf>) {
        self.writable_directories = Some(directories);
    }

    /// Must precede every effect of a restore or a download into `path`.
    pub(crate) fn check_writable(&self, path: &Path) -> io::Result<()> {
        let Some(directories) = &self.writable_directories else { return Ok(()) };
        let target = resolve_missing_path(path)?;
        if self.is_private(&target)
            || directories.iter().any(|directory| target.starts_with(directory))
        {
            return Ok(());
        }
        Err(io::Error::other(
            "a read-only replay changes no path that the worker may use; pass `process replay` a \
             --writable-dir that contains it, and that no worker uses",
        ))
    }
}

impl AsyncProcess {
    /// Lets a read-only replay write below the canonical `directory`, which no other handle uses.
    #[doc(hidden)]
    pub fn add_writable_directory(&self, directory: &Path) -> Result<()> {
        if let Some(directories) = &mut self.lock_restart_files()?.writable_directories {
            directories.push(directory.to_owned());
        }
        Ok(())
    }

    /// Fails if this is a read-only replay that may not write `path`.
    #[doc(hidden)]
    pub fn check_writable(&self, path: &Path) -> Result<()> {
        (self.lock_restart_files()?.check_writable(path))
            .map_err(|cause| super::describe_error("write", path, &cause))
    }
}

/// Returns the canonical path that `path` has once its missing parents have been created.
pub(super) fn resolve_missing_path(path: &Path) -> io::Result<PathBuf> {
    match resolve_links(path, |_| Ok(())) {
        Err(cause) if cause.kind() == ErrorKind::NotFound && !path.is_symlink() => {
            let path = std::path::absolute(path)?;
            match (path.parent(), path.components().next_back()) {
                (Some(parent), Some(Component::Normal(name))) => {
                    Ok(resolve_missing_path(parent)?.join(name))
                }
                _ => Err(cause),
            }
        }
        result => result,
    }
}
