//! Recreates a published file that is missing, from the copies that a replay writes.
//!
//! A path may be published repeatedly, so a later copy must replace an earlier one, also in another
//! incarnation. It must replace nothing else: no later copy, and no file of a live call or of another program.
//!
//! Each copy has a *marker*, a directory whose name has the process, the sequence number of the call and the
//! identity of the copy. A replay moves its copy into its marker, and only then lists the others. It yields to
//! a later one, and deletes the copies in the earlier ones. A live call of any process removes all markers of
//! its file. So the rename of a replay fails once its copy is obsolete, however long it has been paused.
//!
//! A replay also undoes publications: it restores its restart file, and repeats its downloads. A copy replaces such an
//! *undone* file too.

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use tempfile::TempPath;
use tuplelog_protocol::ids::Sequence;

use super::{Destination, STAGING_PREFIX, ignore_not_found, sync_directory};

const COPY_NAME: &str = "copy";
/// A replay adds markers only while it has one, or while the file is missing.
const MAX_REMOVAL_COUNT: u32 = 100;

/// The markers of one destination.
#[derive(Clone)]
pub(super) struct RecreationMarkers {
    /// The directory with the markers of all processes of this user, beside the destination.
    pub root: PathBuf,
    /// The directory in `root` that has these markers.
    parent: PathBuf,
    process_prefix: String,
}

struct Marker {
    path: PathBuf,
    sequence: Sequence,
    identity: String,
}

impl RecreationMarkers {
    pub fn new(destination: &Destination, process_prefix: &str) -> Self {
        let user_id = rustix::process::geteuid().as_raw();
        let root = destination.directory.join(format!("{STAGING_PREFIX}recreated-{user_id}"));
        let parent = root.join(&destination.file_name);
        Self { root, parent, process_prefix: process_prefix.into() }
    }

    /// Removes those of all processes, including any that a replay adds meanwhile.
    pub fn remove_markers(&self) -> io::Result<()> {
        for _ in 0..MAX_REMOVAL_COUNT {
            match fs::remove_dir_all(&self.parent) {
                Err(cause) if cause.kind() == ErrorKind::DirectoryNotEmpty => {}
                result => return ignore_not_found(result),
            }
        }
        Err(ErrorKind::DirectoryNotEmpty.into())
    }

    /// Returns whether `path` is missing, or may be a copy of this process.
    pub fn may_need_copy(&self, path: &Path) -> io::Result<bool> {
        Ok(read_metadata(path)?.is_none() || !self.list_markers()?.is_empty())
    }

    /// Makes `copy_path`, the file of the replayed call `sequence`, the file at `path`, if that is missing
    /// or the copy of an earlier call, a marked download or a restart file of the caller. Fails with `NotFound` if
    /// the copy has become obsolete meanwhile.
    pub fn recreate_file(
        &self,
        path: &Path,
        copy_path: &Path,
        sequence: Sequence,
        is_restart_file: bool,
    ) -> io::Result<()> {
        if is_restart_file {
            self.remove_own_markers()?;
        }
        let marker = self.add_marker(sequence, &format_identity(&copy_path.metadata()?))?;
        let marked_copy = marker.join(COPY_NAME);
        fs::rename(copy_path, &marked_copy)?;
        let mut earlier_markers = self.list_markers()?;
        if earlier_markers.iter().any(|other| other.sequence > sequence) {
            return fs::remove_dir_all(marker);
        }
        earlier_markers.retain(|other| other.sequence < sequence);
        for other in &earlier_markers {
            ignore_not_found(fs::remove_file(other.path.join(COPY_NAME)))?;
        }
        // A copy that outlasted its marker in a power loss would pass for the last version.
        self.parent.ancestors().take(3).try_for_each(sync_directory)?;
        let is_replaceable = |file: &Metadata| {
            let identities = [format_identity(file), format_origin(file)];
            is_restart_file
                || earlier_markers.iter().any(|other| identities.contains(&other.identity))
        };
        let is_recreated = match read_metadata(path)? {
            None => self.create_missing_file(&marked_copy, path)?,
            Some(file) if is_replaceable(&file) => fs::rename(&marked_copy, path).map(|()| true)?,
            Some(_) => false,
        };
        // For the same reason, the earlier copy must be gone before its marker is.
        sync_directory(self.root.parent().expect("it is beside the destination"))?;
        let obsolete_paths = earlier_markers.into_iter().map(|other| other.path);
        for obsolete_path in obsolete_paths.chain((!is_recreated).then_some(marker)) {
            let _ = fs::remove_dir_all(obsolete_path);
        }
        Ok(())
    }

    /// Lets each replayed call of any incarnation replace `path`, if that is still the download with `origin`.
    pub fn mark_download(&self, path: &Path, origin: &str) -> io::Result<()> {
        if read_metadata(path)?.is_none_or(|file| format_origin(&file) != origin) {
            return Ok(());
        }
        self.remove_own_markers()?;
        self.add_marker(Sequence(0), origin)?;
        self.parent.ancestors().take(3).try_for_each(sync_directory)
    }

    /// Must follow a write that has replaced their copies, so that no call yields to them.
    fn remove_own_markers(&self) -> io::Result<()> {
        let markers = self.list_markers()?;
        markers.into_iter().try_for_each(|marker| ignore_not_found(fs::remove_dir_all(marker.path)))
    }

    /// A parent stays unless it is then empty.
    pub fn remove_own_markers_and_parents(&self) -> io::Result<()> {
        self.remove_own_markers()?;
        let _ = fs::remove_dir(&self.parent).and(fs::remove_dir(&self.root));
        Ok(())
    }

    /// Another process may remove the parents of the marker while they are empty.
    fn add_marker(&self, sequence: Sequence, identity: &str) -> io::Result<PathBuf> {
        let marker = self.parent.join(format!("{}{}-{identity}", self.process_prefix, sequence.0));
        let has_directory = || self.root.parent().is_some_and(Path::is_dir);
        loop {
            match fs::create_dir_all(&marker) {
                Err(cause) if cause.kind() == ErrorKind::NotFound && has_directory() => {}
                result => return result.map(|()| marker),
            }
        }
    }

    /// Returns those of this process.
    fn list_markers(&self) -> io::Result<Vec<Marker>> {
        let parse_marker = |path: PathBuf| {
            let name = path.file_name()?.to_str()?.strip_prefix(&self.process_prefix)?;
            let (number, identity) = name.split_once('-')?;
            let (sequence, identity) = (Sequence(number.parse().ok()?), identity.to_owned());
            Some(Marker { path, sequence, identity })
        };
        match fs::read_dir(&self.parent) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries?
                .filter_map(|entry| entry.map(|entry| parse_marker(entry.path())).transpose())
                .collect(),
        }
    }

    /// Moves `source` to `path`, or returns false if that exists.
    fn create_missing_file(&self, source: &Path, path: &Path) -> io::Result<bool> {
        let mut source = TempPath::try_from_path(source)?;
        let result = match source.persist_noclobber(path) {
            // Some file systems have neither `RENAME_NOREPLACE` nor hard links between directories.
            Err(failure)
                if !matches!(
                    failure.error.kind(),
                    ErrorKind::AlreadyExists | ErrorKind::NotFound
                ) =>
            {
                source = failure.path;
                let directory = path.parent().expect("a destination has a directory");
                let sibling = (tempfile::Builder::new().prefix(&self.process_prefix))
                    .tempfile_in(directory)?
                    .into_temp_path();
                fs::rename(&source, &sibling)?;
                sibling.persist_noclobber(path)
            }
            result => result,
        };
        match result {
            Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => Ok(false),
            result => result.map(|()| true).map_err(|failure| failure.error),
        }
    }
}

/// Removes the markers of one process from `root`, and the directories that this leaves empty. The files are
/// complete even if their markers remain.
pub(super) fn remove_process_markers(root: &Path, process_prefix: &str) {
    let list_entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
    for parent in list_entries(root).map(|entry| entry.path()) {
        for marker in list_entries(&parent) {
            if marker.file_name().as_encoded_bytes().starts_with(process_prefix.as_bytes()) {
                let _ = fs::remove_dir_all(marker.path());
            }
        }
        let _ = fs::remove_dir(parent);
    }
    let _ = fs::remove_dir(root);
}

/// Returns `None` if `path` is missing.
fn read_metadata(path: &Path) -> io::Result<Option<Metadata>> {
    match path.symlink_metadata() {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// A rename keeps it. It omits the device number, which differs between the clients of a network file system.
fn format_identity(file: &Metadata) -> String {
    format!("{}.{}.{}.{}", file.ino(), file.len(), file.mtime(), file.mtime_nsec())
}

/// Like [`format_identity`], but a write keeps it too, if the file system has birth times.
pub(crate) fn format_origin(file: &Metadata) -> String {
    match file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()) {
        Some(birth_time) => format!("{}.{}", file.ino(), birth_time.as_nanos()),
        None => format_identity(file),
    }
}
