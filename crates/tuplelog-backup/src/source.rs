//! What a restore reads: a backup, a stopped cluster directory, or a `tar` archive of one.

use std::path::{Path, PathBuf};
use std::process::Command;

use tuplelog_server::StoppedStore;
use tuplelog_transport::{ClusterPaths, list_entries};

use crate::cluster_directory::lock_cluster_directory;
use crate::document::read_document;
use crate::error::{BackupError, Result, describe_io};
use crate::files::{FileRecord, verify_files};
use crate::manifest::{FILES_NAME, MANIFEST_NAME, Manifest};

pub(crate) enum Source {
    /// A cluster directory at `root`, or the copy of one.
    Directory { root: PathBuf, manifest: Box<Manifest>, locks: Vec<StoppedStore> },
    /// The manifest of each server. Their files may be on other machines.
    Servers(Vec<Manifest>),
}

impl Source {
    /// Reads the manifests at `path`. An archive is unpacked into the empty `scratch_path`.
    pub fn open(path: &Path, scratch_path: &Path) -> Result<Self> {
        if path.metadata().map_err(describe_io("read", path))?.is_dir() {
            return Self::open_directory(path);
        }
        unpack_archive(path, scratch_path)?;
        let root = find_archive_root(scratch_path)?;
        // The parts of single servers are read again by the restore of each.
        let is_whole =
            ClusterPaths::new(&root).server_file.exists() || root.join(MANIFEST_NAME).exists();
        if !is_whole {
            return Err(BackupError::Refused(format!(
                "{path:?} is the archive of neither a cluster directory nor the backup of one; if it has \
                 the backups of single servers, unpack it, and restore that directory"
            )));
        }
        let source = Self::open_directory(&root)?;
        source.refuse_external_stores(path, scratch_path).map(|()| source)
    }

    fn open_directory(path: &Path) -> Result<Self> {
        if ClusterPaths::new(path).server_file.exists() {
            return Self::lock_directory(path);
        }
        if path.join(MANIFEST_NAME).exists() || path.join(FILES_NAME).exists() {
            let manifest = read_manifest(path)?;
            if manifest.stores.iter().any(|store| !store.name.contains('/')) {
                return Err(BackupError::Refused(format!(
                    "{path:?} is the backup of one server; give the directory that has those of all"
                )));
            }
            return Ok(Self::Directory {
                root: path.join(FILES_NAME),
                manifest: manifest.into(),
                locks: Vec::new(),
            });
        }
        let parts = list_entries(path)
            .map_err(describe_io("list", path))?
            .into_iter()
            .filter(|part| part.is_dir());
        let read_part = |part: PathBuf| {
            let manifest = read_manifest(&part)?;
            match &manifest.stores[..] {
                [store] if part.file_name() == Some(store.name.as_ref()) => Ok(manifest),
                _ => Err(BackupError::Refused(format!(
                    "{part:?} is not the backup of the server with that name; give one backup, and rename none of its directories"
                ))),
            }
        };
        parts.map(read_part).collect::<Result<_>>().map(Self::Servers)
    }

    fn lock_directory(path: &Path) -> Result<Self> {
        let (manifest, locks) = lock_cluster_directory(path)?;
        Ok(Self::Directory { root: path.to_owned(), manifest: manifest.into(), locks })
    }

    /// Fails if the archive that is unpacked in `scratch_path` has only a link to a data directory.
    fn refuse_external_stores(&self, archive_path: &Path, scratch_path: &Path) -> Result<()> {
        let Self::Directory { root, manifest, .. } = self else { return Ok(()) };
        let resolve_path = |path: &Path| path.canonicalize().map_err(describe_io("read", path));
        for store in &manifest.stores {
            let data_path = resolve_path(&root.join(&store.name))?;
            if !data_path.starts_with(resolve_path(scratch_path)?) {
                return Err(BackupError::Refused(format!(
                    "{archive_path:?} lacks {}, and has only a link to {data_path:?}; unpack it, \
                     replace each such link by the copy from the same time, and restore that directory",
                    store.name
                )));
            }
        }
        Ok(())
    }

    pub fn list_manifests(&self) -> Vec<&Manifest> {
        match self {
            Self::Directory { manifest, .. } => vec![manifest],
            Self::Servers(manifests) => manifests.iter().collect(),
        }
    }

    /// Reads every file, and leaves out each store and each other file that is damaged. Returns the
    /// damage to those other files.
    pub fn remove_damaged_files(&mut self) -> Vec<String> {
        let Self::Directory { root, manifest, .. } = self else { return Vec::new() };
        manifest.stores.retain(|store| {
            let result = verify_files(&root.join(&store.name), &store.files)
                .into_iter()
                .collect::<Result<()>>();
            result
                .map_err(|damage| {
                    manifest.unreadable_stores.push((store.name.clone(), damage.to_string()))
                })
                .is_ok()
        });
        let (mut results, mut problems) =
            (verify_files(root, &manifest.files).into_iter(), Vec::new());
        manifest.files.retain(|_| {
            let result = results.next().expect("each file has a result");
            result.map_err(|damage| problems.push(damage.to_string())).is_ok()
        });
        problems
    }
}

/// Reads the manifest of the part at `path`.
pub(crate) fn read_manifest(path: &Path) -> Result<Manifest> {
    if !path.join(MANIFEST_NAME).exists() {
        return Err(BackupError::Refused(format!(
            "{path:?} has no {MANIFEST_NAME}, so it is no backup, or its `tuplelog backup` has not completed"
        )));
    }
    let manifest: Manifest = read_document(&path.join(MANIFEST_NAME))?;
    manifest.stores.iter().try_for_each(|store| FileRecord::check_path(store.name.as_ref()))?;
    Ok(manifest)
}

/// Skips the directories that lead to the archived one, as in `tar -cf ocean.tar /scratch/ocean`.
fn find_archive_root(directory: &Path) -> Result<PathBuf> {
    match &list_entries(directory).map_err(describe_io("list", directory))?[..] {
        [entry] if entry.is_dir() && !entry.is_symlink() => find_archive_root(entry),
        _ => Ok(directory.to_owned()),
    }
}

fn unpack_archive(archive_path: &Path, directory: &Path) -> Result<()> {
    let mut command = Command::new("tar");
    command
        .args(["--extract", "--force-local", "--no-same-owner", "--no-overwrite-dir", "--file"])
        .arg(archive_path);
    let output = command
        .current_dir(directory)
        .output()
        .map_err(describe_io("run `tar` for", archive_path))?;
    if output.status.success() {
        return Ok(());
    }
    let damage =
        format!("cannot be unpacked: {}", String::from_utf8_lossy(&output.stderr).trim_end());
    Err(BackupError::Damaged { path: archive_path.to_owned(), damage })
}
