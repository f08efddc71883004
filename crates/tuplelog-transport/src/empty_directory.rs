//! Directories that `init`, `backup` and `restore` fill.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::error::ClusterFileError;
use crate::trusted_directory::create_trusted_directory;

/// The subdirectory that exists from the first to the last write of a restore.
pub const INCOMPLETE_RESTORE_NAME: &str = "incomplete-restore";
/// `mkfs` creates it in each mount point.
const LOST_AND_FOUND: &str = "lost+found";

/// Creates `path` with `mode` if needed, and returns its canonical path. Fails unless it is empty.
pub fn create_empty_directory(path: &Path, mode: u32) -> Result<PathBuf, ClusterFileError> {
    let describe_io = |cause| ClusterFileError::Write { path: path.to_owned(), cause };
    let canonical_path = create_trusted_directory(path, mode).map_err(describe_io)?;
    match list_entries(&canonical_path).map_err(describe_io)?.pop() {
        Some(entry) => Err(ClusterFileError::NotEmpty { path: path.to_owned(), entry }),
        None => Ok(canonical_path),
    }
}

/// Lists the paths in `directory`, in order and without `lost+found`.
pub fn list_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| !path.ends_with(LOST_AND_FOUND));
    paths.sort_unstable();
    Ok(paths)
}

/// Fails if a restore into `directory` is running, or was interrupted.
pub fn check_restore_completion(directory: &Path) -> Result<(), ClusterFileError> {
    match directory.join(INCOMPLETE_RESTORE_NAME).exists() {
        true => Err(ClusterFileError::IncompleteRestore { path: directory.to_owned() }),
        false => Ok(()),
    }
}

/// Like `fs::remove_dir_all`, also for a tree with read-only directories.
pub fn remove_tree(path: &Path) -> io::Result<()> {
    if !path.symlink_metadata()?.is_dir() {
        return fs::remove_file(path);
    }
    fs::set_permissions(path, Permissions::from_mode(0o700))?;
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            remove_tree(&entry.path())?;
        }
    }
    fs::remove_dir_all(path)
}
