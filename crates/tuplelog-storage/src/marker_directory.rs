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
use crate::marker_segment::MarkerSegment;

/// The default parent. A reboot empties it, and also erases the segments that its files name.
pub const MEMORY_PARENT: &str = "/dev/shm";
/// The default parent with `replica_count` 1. A sole replica serves with or without a marker, so
/// there a marker can only reveal an old copy, and should survive a reboot.
pub const PERSISTENT_PARENT: &str = "/var/tmp";

const NAME_PREFIX: &str = "tuplelog-markers-";
const LINK_NAME: &str = "data-directory";

/// The segments that [`remove_unused_segments`] judges.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CleanupScope {
    /// Those whose paths mean to this process what they meant to their creator.
    OwnMountNamespace,
    /// All of this user. One of a stopped server in a container may be taken for unused, so this is
    /// only for a machine that has no free segment.
    AllMountNamespaces,
}

/// Returns the marker directory in `parent` for the canonical `data_path`, and creates it if needed.
/// The caller holds the lock of `data_path`.
pub fn open_marker_directory(parent: &Path, data_path: &Path) -> io::Result<PathBuf> {
    let mut directories = list_marker_directories(parent)?.into_iter();
    if let Some((path, _)) = directories.find(|(_, target)| target == data_path) {
        return Ok(path);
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
        result => result,
    }
}

/// Removes the marker files in `directory` whose name `is_selected` accepts, with their segments.
/// That never risks data: a log without a marker is verified by its peers.
pub fn remove_markers(directory: &Path, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if !entry.path().is_symlink() && is_selected(&entry.file_name().to_string_lossy()) {
            if let Some(segment) = MarkerSegment::open(&entry.path())? {
                segment.remove();
            }
            ignore_not_found(fs::remove_file(entry.path()))?;
        }
    }
    Ok(())
}

/// Removes this user's marker directories in `parent` whose data directory `is_selected` accepts.
pub fn remove_marker_directories(
    parent: &Path,
    is_selected: impl Fn(&Path) -> bool,
) -> io::Result<()> {
    let directories = list_marker_directories(parent)?.into_iter();
    directories.filter(|(_, data_path)| is_selected(data_path)).try_for_each(|(path, _)| {
        // Other processes may be removing it too.
        ignore_not_found(remove_markers(&path, |_| true).and_then(|()| fs::remove_dir_all(path)))
    })
}

/// Removes the segments that no server has attached, if their marker file no longer names them or their
/// data directory is gone. Its parent must be gone too, unless no segment is free: a data directory
/// that is missing may be about to be replaced by an old copy, which its markers reveal.
pub fn remove_unused_segments(scope: CleanupScope) -> io::Result<()> {
    let is_unused = |segment: &MarkerSegment| -> io::Result<bool> {
        let is_exhausted = scope == CleanupScope::AllMountNamespaces;
        if segment.is_in_use()? || !(is_exhausted || segment.is_in_own_mount_namespace()?) {
            return Ok(false);
        }
        if !segment.is_referenced()? {
            return Ok(true);
        }
        let mut path = fs::read_link(segment.read_file_path().with_file_name(LINK_NAME))?;
        if !is_exhausted {
            path.pop();
        }
        Ok(!path.try_exists()?)
    };
    let segments = MarkerSegment::iter_own_segments()?;
    segments.filter(|segment| is_unused(segment).unwrap_or(false)).for_each(MarkerSegment::remove);
    Ok(())
}

/// Removes the segments of `directory` that their marker file does not name. A server that was killed
/// while it replaced one leaves the previous segment, which must not outlast the next acknowledged write.
pub fn remove_replaced_segments(directory: &Path) -> io::Result<()> {
    for segment in MarkerSegment::iter_own_segments()? {
        if segment.read_file_path().parent() == Some(directory) && !segment.is_referenced()? {
            segment.remove();
        }
    }
    Ok(())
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

    /// Creates a marker with a segment in `directory`, and returns the path of its file.
    fn create_marker(directory: &Path) -> (PathBuf, MarkerSegment) {
        let path = directory.join("marker");
        let segment = MarkerSegment::create(&path, &[0; _]).unwrap();
        fs::write(&path, segment.format_reference()).unwrap();
        (path, segment)
    }

    #[test]
    fn segment_is_removed_only_when_it_is_detached_and_its_data_directory_is_gone() {
        let [parent, cluster] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let directory = open_marker_directory(parent.path(), &cluster.path().join("data")).unwrap();
        let (path, segment) = create_marker(&directory);
        let survives_cleanup = || {
            remove_unused_segments(CleanupScope::OwnMountNamespace).unwrap();
            MarkerSegment::open(&path).unwrap()
        };
        drop(segment);
        let segment = survives_cleanup().unwrap();
        drop(cluster);
        assert!(survives_cleanup().is_some());
        drop(segment);
        // The cleanup of another process attaches each segment for a moment.
        assert!((0..1000).any(|_| survives_cleanup().is_none()));
    }

    #[test]
    fn segment_that_a_killed_server_has_replaced_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let [(path, replaced), (_, current)] = [(); 2].map(|()| create_marker(directory.path()));
        remove_replaced_segments(directory.path()).unwrap();
        assert_eq!(
            [&replaced, &current].map(|segment| segment.is_removed().unwrap()),
            [true, false]
        );
        remove_markers(directory.path(), |_| true).unwrap();
        assert!(current.is_removed().unwrap() && !path.exists());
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
