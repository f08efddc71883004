//! The directory that holds the rollback markers of one data directory.
//!
//! Its parent, such as `/dev/shm`, is writable by every user. So it has a random name, which no
//! other user can occupy first, and is recognized by its owner, its mode and a symbolic link to its
//! data directory. A copy of the data directory at another path therefore has its own markers.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use crate::fs::ignore_not_found;

/// The default parent. No backup or disk snapshot contains it, and a reboot empties it.
pub const MEMORY_PARENT: &str = "/dev/shm";
/// The default parent with `replica_count` 1. A sole replica serves with or without a marker, so
/// there a marker can only reveal an old copy, and should survive a reboot.
pub const PERSISTENT_PARENT: &str = "/var/tmp";

const NAME_PREFIX: &str = "tuplelog-markers-";
const LINK_NAME: &str = "data-directory";
/// A link whose target is the change time of [`LINK_NAME`], which no copy preserves.
const CREATION_LINK_NAME: &str = "created";
/// `TMPFS_MAGIC` and `RAMFS_MAGIC` of `statfs(2)`.
const MEMORY_FILE_SYSTEM_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Returns whether `path` is on a file system whose contents end with the boot of the machine.
pub fn is_on_memory_file_system(path: &Path) -> io::Result<bool> {
    Ok(MEMORY_FILE_SYSTEM_TYPES.contains(&(rustix::fs::statfs(path)?.f_type as u32)))
}

/// Returns the marker directory in `parent` for the canonical `data_path`, and creates it if needed.
/// The caller holds the lock of `data_path`.
pub fn open_marker_directory(parent: &Path, data_path: &Path) -> io::Result<PathBuf> {
    let directories = list_marker_directories(parent)?.into_iter();
    for (path, _) in directories.filter(|(_, target)| target == data_path) {
        // A copy would vouch for the data directory of the same backup. Markers on a disk vouch for nothing.
        if !is_copy(&path) || !is_on_memory_file_system(parent)? {
            return Ok(path);
        }
        tracing::warn!("the rollback markers in {path:?} are a copy; discarding them");
        fs::remove_dir_all(path)?;
    }
    let directory = tempfile::Builder::new()
        .prefix(NAME_PREFIX)
        .permissions(Permissions::from_mode(0o700))
        .tempdir_in(parent)?;
    link_marker_directory(directory.path(), data_path)?;
    fs::File::open(parent)?.sync_all()?;
    Ok(directory.keep())
}

/// Makes the private `directory` the marker directory of `data_path`, unless it already is one.
pub fn link_marker_directory(directory: &Path, data_path: &Path) -> io::Result<()> {
    match symlink(data_path, directory.join(LINK_NAME)) {
        Err(cause) if cause.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        Err(cause) => Err(cause),
        Ok(()) => {
            let path = directory.join(CREATION_LINK_NAME);
            ignore_not_found(fs::remove_file(&path))?;
            symlink(read_creation_time(directory)?, path)
        }
    }
}

fn read_creation_time(directory: &Path) -> io::Result<PathBuf> {
    let metadata = directory.join(LINK_NAME).symlink_metadata()?;
    Ok(format!("{}.{:09}", metadata.ctime(), metadata.ctime_nsec()).into())
}

/// Returns false for a `directory` from before 0.5.0, which has no [`CREATION_LINK_NAME`].
fn is_copy(directory: &Path) -> bool {
    let recorded_time = fs::read_link(directory.join(CREATION_LINK_NAME));
    recorded_time.is_ok_and(|time| read_creation_time(directory).ok() != Some(time))
}

/// Removes this user's marker directories in `parent` whose data directory `is_selected` accepts.
/// That never risks data: a log without a marker is verified by its peers.
pub fn remove_marker_directories(
    parent: &Path,
    is_selected: impl Fn(&Path) -> bool,
) -> io::Result<()> {
    let directories = list_marker_directories(parent)?.into_iter();
    directories.filter(|(_, data_path)| is_selected(data_path)).try_for_each(|(path, _)| {
        // Other servers may be removing it too.
        fs::remove_dir_all(path).or_else(|cause| match cause.kind() {
            io::ErrorKind::NotFound => Ok(()),
            _ => Err(cause),
        })
    })
}

/// Lists this user's marker directories in `parent`, in order, each with its data directory.
pub fn list_marker_directories(parent: &Path) -> io::Result<Vec<(PathBuf, PathBuf)>> {
    let user_id = rustix::process::geteuid().as_raw();
    let read_entry = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        entry.file_name().to_str()?.strip_prefix(NAME_PREFIX)?;
        // This does not follow a symbolic link.
        let metadata = entry.metadata().ok()?;
        let is_private = metadata.uid() == user_id && metadata.mode() & 0o077 == 0;
        (metadata.is_dir() && is_private).then_some(())?;
        Some((entry.path(), fs::read_link(entry.path().join(LINK_NAME)).ok()?))
    };
    let mut directories: Vec<_> = fs::read_dir(parent)?.filter_map(read_entry).collect();
    directories.sort_unstable();
    Ok(directories)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_data_directory_has_its_own_markers() {
        let parent = tempfile::tempdir().unwrap();
        let open = |data_path| open_marker_directory(parent.path(), Path::new(data_path)).unwrap();
        let (original, copy) = (open("/original"), open("/copy"));
        assert_ne!(original, copy);
        remove_marker_directories(parent.path(), |data_path| data_path == "/copy").unwrap();
        assert_eq!((open("/original"), copy.exists()), (original, false));
    }

    #[test]
    fn symbolic_link_and_directory_that_others_can_write_are_neither_used_nor_removed() {
        let [parent, other_parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open = |parent: &Path| open_marker_directory(parent, Path::new("/data")).unwrap();
        let (writable, link) = (open(parent.path()), parent.path().join("tuplelog-markers-link"));
        fs::set_permissions(&writable, Permissions::from_mode(0o777)).unwrap();
        symlink(open(other_parent.path()), &link).unwrap();
        assert!(![&writable, &link].contains(&&open(parent.path())));
        remove_marker_directories(parent.path(), |_| true).unwrap();
        assert!(writable.exists() && link.exists());
    }
}
