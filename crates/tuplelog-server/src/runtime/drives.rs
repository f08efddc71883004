//! The directories on further drives, which hold chunk and checkpoint logs.
//!
//! ```text
//! lock, lock-probe, EPOCH.fence    as in the data directory
//! drive-cluster-id                 the cluster whose server uses the directory
//! store-ID/ENGINE/                 one log; the data directory has a link to it for backups
//! ```
//!
//! The path of a log names its store and its engine, so no other drive can stand in for it. An old copy
//! of a drive has old logs, which their rollback markers and their peers reject one by one.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tuplelog_protocol::ids::{ShardKind, StoreId};
use tuplelog_protocol::timing::SERVERS;
use tuplelog_storage::OwnershipEpoch;
use tuplelog_storage::fs::{FenceDirectory, ignore_not_found};
use tuplelog_transport::{DirectoryLock, create_trusted_directory};

use super::error::ServerError;
use super::identity::{IDENTITY_FILE_NAME, check_cluster_id, get_store_path, parse_store_id};
use crate::engine::{DriveIndex, EngineId};

const CLUSTER_ID_FILE_NAME: &str = "drive-cluster-id";

/// The directories of a server, and those that get the logs of a new store.
#[derive(Clone, Debug)]
pub(super) struct DriveConfig {
    /// Canonical and distinct. The first has index 1, because the data directory has 0.
    further_paths: Vec<PathBuf>,
    chunk_drives: Vec<DriveIndex>,
    checkpoint_drives: Vec<DriveIndex>,
}

impl DriveConfig {
    /// Each path but `data_path` must exist, so that a drive that is not mounted gets no logs.
    pub fn resolve(
        data_path: &Path,
        chunk_paths: &[PathBuf],
        checkpoint_paths: &[PathBuf],
    ) -> Result<Self, ServerError> {
        let mut further_paths = Vec::new();
        let mut find_index = |path: &PathBuf| {
            if path == data_path {
                return Ok(0);
            }
            let canonical_path = path.canonicalize().map_err(|cause| {
                refuse(path, format!("is unavailable ({cause}); mount its drive, or create it"))
            })?;
            if data_path.canonicalize().is_ok_and(|data_path| data_path == canonical_path) {
                return Ok(0);
            }
            if !further_paths.contains(&canonical_path) {
                further_paths.push(canonical_path.clone());
            }
            Ok(1 + further_paths.iter().take_while(|other| **other != canonical_path).count())
        };
        let mut list_indexes = |paths: &[PathBuf]| match paths {
            [] => Ok(vec![0]),
            paths => paths.iter().map(&mut find_index).collect::<Result<_, ServerError>>(),
        };
        let (chunk_drives, checkpoint_drives) =
            (list_indexes(chunk_paths)?, list_indexes(checkpoint_paths)?);
        Ok(Self { further_paths, chunk_drives, checkpoint_drives })
    }

    pub fn has_further_drives(&self) -> bool {
        !self.further_paths.is_empty()
    }

    /// Lists the drives that get the new logs of `kind` in turn.
    pub fn list_drives(&self, kind: ShardKind) -> &[DriveIndex] {
        match kind {
            ShardKind::Control | ShardKind::Tuple => &[0],
            ShardKind::Chunk => &self.chunk_drives,
            ShardKind::Checkpoint => &self.checkpoint_drives,
        }
    }

    /// Refuses directories that have changed their roles or belong to another cluster. It modifies nothing.
    pub fn check_identities(&self, data_path: &Path, cluster_id: &str) -> Result<(), ServerError> {
        if data_path.join(CLUSTER_ID_FILE_NAME).exists() {
            let problem = "was a --chunk-dir or --checkpoint-dir; check the mounts of the drives, or empty it";
            return Err(refuse(data_path, problem.into()));
        }
        self.further_paths.iter().try_for_each(|path| {
            if path.join(IDENTITY_FILE_NAME).exists() {
                let problem =
                    "is the --data-dir of a server; check the mounts of the drives, or empty it";
                return Err(refuse(path, problem.into()));
            }
            match fs::read_to_string(path.join(CLUSTER_ID_FILE_NAME)) {
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
                text => {
                    let stored_id = text.map_err(ServerError::from_io(format!("read {path:?}")))?;
                    check_cluster_id(path, &stored_id, cluster_id)
                }
            }
        })
    }

    /// Refuses a further drive of another server than that of `store`. It modifies nothing.
    pub fn check_owners(&self, data_path: &Path, store: StoreId) -> Result<(), ServerError> {
        // A drive keeps the store of a lost data directory beside the new one, until that is rebuilt.
        for path in self.further_paths.iter().filter(|path| !get_store_path(path, store).exists()) {
            if let Some(other) = find_unknown_store(path, data_path)? {
                let problem = format!(
                    "has store {other} of another server; check the mounts of the drives and the options \
                     --chunk-dir and --checkpoint-dir, or empty it"
                );
                return Err(refuse(path, problem));
            }
        }
        Ok(())
    }
}

/// Returns a store that has a directory in `drive_path`, but none in `data_path`.
fn find_unknown_store(drive_path: &Path, data_path: &Path) -> Result<Option<StoreId>, ServerError> {
    let names =
        drive_path.list_names().map_err(ServerError::from_io(format!("list {drive_path:?}")))?;
    let mut stores = names.iter().filter_map(|name| parse_store_id(name.as_ref()));
    Ok(stores.find(|store| !get_store_path(data_path, *store).exists()))
}

/// A directory that this server has taken over.
#[derive(Debug)]
pub(super) struct Drive {
    pub path: PathBuf,
    pub epoch: Arc<OwnershipEpoch>,
    _lock: DirectoryLock,
}

impl Drive {
    /// Supersedes the owner of `path` if that does not answer within `probe_timeout`. `None` supersedes no owner.
    pub fn take_over(path: PathBuf, probe_timeout: Option<Duration>) -> Result<Self, ServerError> {
        let describe_io = |verb| ServerError::from_io(format!("{verb} {path:?}"));
        let lock = DirectoryLock::acquire(&path, probe_timeout).map_err(describe_io("lock"))?;
        let mut lock = lock.ok_or_else(|| refuse(&path, "is in use by another server".into()))?;
        lock.start_answering().map_err(describe_io("lock"))?;
        let epoch = OwnershipEpoch::acquire(&path.as_path()).map_err(describe_io("take over"))?;
        Ok(Self { path, epoch: Arc::new(epoch), _lock: lock })
    }
}

/// The data directory and the further drives, by [`DriveIndex`].
#[derive(Debug)]
pub(super) struct Drives {
    config: DriveConfig,
    drives: Vec<Drive>,
}

impl Drives {
    pub fn take_over(
        data_drive: Drive,
        config: &DriveConfig,
        cluster_id: &str,
    ) -> Result<Self, ServerError> {
        let mut drives = vec![data_drive];
        for path in &config.further_paths {
            let describe_io = || ServerError::from_io(format!("write to {path:?}"));
            create_trusted_directory(path, 0o700).map_err(describe_io())?;
            // The holder of the lock is a predecessor only if it can have used this data directory.
            let is_predecessor = find_unknown_store(path, &drives[0].path)?.is_none();
            let probe_timeout = is_predecessor.then_some(SERVERS.lock_holder_timeout);
            let drive = Drive::take_over(path.clone(), probe_timeout)?;
            let id_path = path.join(CLUSTER_ID_FILE_NAME);
            if !id_path.exists() {
                (drive.epoch.replace_file(&id_path, cluster_id.as_bytes()))
                    .and_then(|_| File::open(path)?.sync_all())
                    .map_err(describe_io())?;
            }
            drives.push(drive);
        }
        Ok(Self { config: config.clone(), drives })
    }

    pub fn as_slice(&self) -> &[Drive] {
        &self.drives
    }

    /// Returns the drive that has the log of `engine`, if one has. An operator may have moved it there.
    pub fn find_log(
        &self,
        store: StoreId,
        engine: EngineId,
    ) -> Result<Option<DriveIndex>, ServerError> {
        let mut indexes = Vec::new();
        for index in 0..self.drives.len() {
            let path = self.get_log_path(index, store, engine);
            match path.symlink_metadata() {
                Ok(metadata) if metadata.is_dir() => indexes.push(index),
                Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
                    return Err(ServerError::from_io(format!("read {path:?}"))(cause));
                }
                _ => {}
            }
        }
        if let [first, second, ..] = indexes[..] {
            let problem = format!(
                "and {:?} both have the log {engine}; remove the older copy",
                self.drives[second].path
            );
            return Err(refuse(&self.drives[first].path, problem));
        }
        Ok(indexes.pop())
    }

    /// Fails if an option or a mount can explain why no drive has the log of `engine`. Otherwise it is lost.
    pub fn check_loss(&self, store: StoreId, engine: EngineId) -> Result<(), ServerError> {
        let link_path = self.get_log_path(0, store, engine);
        if let Ok(target) = link_path.read_link()
            && !self.drives.iter().any(|drive| target.starts_with(&drive.path))
        {
            let problem = format!(
                "has its log {engine} in {target:?}; give that drive with --chunk-dir or \
                 --checkpoint-dir or, if it is lost, remove {link_path:?} to rebuild this server"
            );
            return Err(refuse(&self.drives[0].path, problem));
        }
        Ok(())
    }

    /// Returns the drive for a new log of `engine`.
    pub fn choose_drive(&self, engine: EngineId) -> DriveIndex {
        let drives = self.config.list_drives(engine.kind);
        drives[engine.number as usize % drives.len()]
    }

    pub fn get_log_path(&self, index: DriveIndex, store: StoreId, engine: EngineId) -> PathBuf {
        get_store_path(&self.drives[index].path, store).join(engine.to_string())
    }

    /// Makes the data directory link to the log of `engine`, if that is on the further drive `index`.
    pub fn link_log(&self, index: DriveIndex, store: StoreId, engine: EngineId) -> io::Result<()> {
        let [link_path, log_path] = [0, index].map(|index| self.get_log_path(index, store, engine));
        if index == 0 || link_path.read_link().is_ok_and(|target| target == log_path) {
            return Ok(());
        }
        log_path.ancestors().skip(1).take(2).try_for_each(|path| File::open(path)?.sync_all())?;
        ignore_not_found(fs::remove_file(&link_path))?;
        symlink(&log_path, &link_path)?;
        File::open(link_path.with_file_name(""))?.sync_all()
    }
}

fn refuse(path: &Path, problem: String) -> ServerError {
    ServerError::DataDirectory { path: path.to_owned(), problem }
}
