//! Data directories without a running server, as `init`, `backup` and `restore` use them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::ClusterHistory;
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::version::OLDEST_WIRE_VERSION;
use tuplelog_replication::{LogSummary, ReplicaEdit, edit_log};
use tuplelog_storage::fs::{FenceDirectory, RealFileSystem};
use tuplelog_storage::marker_directory::{
    MEMORY_PARENT, PERSISTENT_PARENT, list_marker_directories,
};
use tuplelog_storage::{OwnershipEpoch, is_recovery_file_name, map_in_parallel, read_stored_mark};
use tuplelog_transport::{DirectoryLock, check_restore_completion, create_trusted_directory};

use super::bootstrap::CLAIM_FILE_NAME;
use super::data_directory::{format_rollback_marker_name, generate_store_id};
use super::error::ServerError;
use super::history_file::{HISTORY_FILE_NAME, encode_history, read_history};
use super::identity::{
    CLUSTER_ID_FILE_NAME, IDENTITY_FILE_NAME, Identity, UNCOMMITTED_FILE_NAME,
    convert_to_format_version, get_store_path, list_committed_stores,
};
use super::record_file::write_record_file;
use super::saved_marks::SavedMarks;
use super::stop_record::read_run_tokens;
use crate::engine::EngineLayout;

/// What a backup records about a store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreSummary {
    /// The cluster of the store.
    pub cluster_id: String,
    /// The store.
    pub id: StoreId,
    /// Its engines.
    pub layout: EngineLayout,
    /// The token of its last clean stop, and with `replica_count` 1 that of its last start.
    pub run_tokens: Vec<String>,
    /// The history in which it has served, unless that file is damaged.
    pub history: Option<ClusterHistory>,
    /// The tokens that its last starts have offered to the history.
    #[serde(default)]
    pub start_tokens: Vec<u32>,
    /// That of its `store.json`.
    #[serde(default = "get_default_format_version")]
    pub format_version: u32,
    /// Its logs.
    pub logs: Vec<LogSummary>,
}

/// Returns the highest format of the releases that do not record it in a backup, which is that of 0.9.0.
fn get_default_format_version() -> u32 {
    convert_to_format_version(12)
}

impl StoreSummary {
    /// Lists the names of the logs that lack writes which the store has acknowledged.
    pub fn list_incomplete_logs(&self) -> Vec<String> {
        let logs = self.layout.engines().zip(&self.logs);
        logs.filter(|(_, log)| log.is_incomplete()).map(|(engine, _)| engine.to_string()).collect()
    }

    /// Returns the history of its replicas. A store without any may have the file of another history.
    pub fn get_served_history(&self) -> Option<&ClusterHistory> {
        self.history
            .as_ref()
            .filter(|_| self.logs.iter().any(|log| log.iter_shards().next().is_some()))
    }
}

/// A data directory that no server can open while this value exists.
#[derive(Debug)]
pub struct StoppedStore {
    path: PathBuf,
    identity: Identity,
    /// `None` if the directory is read-only and has no lock file.
    lock: Option<DirectoryLock>,
}

impl StoppedStore {
    /// Locks the data directory at `path`. Returns `None` if it has no store, and
    /// [`ServerError::Damaged`] if its identity is damaged.
    pub fn lock(path: &Path) -> Result<Option<Self>, ServerError> {
        let describe_io = || ServerError::from_io(format!("read {path:?}"));
        let refuse = |problem| ServerError::DataDirectory { path: path.to_owned(), problem };
        check_restore_completion(path)?;
        let identity_path = path.join(IDENTITY_FILE_NAME);
        if !identity_path.exists() && list_committed_stores(path).map_err(describe_io())?.is_empty()
        {
            return Ok(None);
        }
        let lock = DirectoryLock::acquire(path, None).or_else(|cause| match cause.kind() {
            io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::PermissionDenied => {
                DirectoryLock::acquire_shared(path)
            }
            _ => Err(cause),
        });
        let lock = match lock {
            Ok(Some(mut lock)) => {
                Some(lock.start_answering().map(|()| lock).map_err(describe_io())?)
            }
            Ok(None) => {
                return Err(refuse("is in use; stop every server of the cluster first".into()));
            }
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => None,
            Err(cause) => return Err(describe_io()(cause)),
        };
        let identity = (fs::read(&identity_path).map_err(|cause| cause.to_string()))
            .and_then(|text| Identity::decode(&text))
            .map_err(|damage| {
                ServerError::Damaged(format!("{identity_path:?} is invalid ({damage})"))
            })?;
        identity.check_format_version(path)?;
        Ok(Some(Self { path: path.to_owned(), identity, lock }))
    }

    /// Fails if a server has taken the directory over, because this process answered no probe.
    pub fn check_lock(&self) -> Result<(), ServerError> {
        if !self.lock.as_ref().is_some_and(DirectoryLock::is_deleted) {
            return Ok(());
        }
        let problem = "was taken over by a server during the copy; stop it, and try again".into();
        Err(ServerError::DataDirectory { path: self.path.clone(), problem })
    }

    /// Reads every log in parallel, and compares it with its saved mark and its rollback marker. It modifies
    /// nothing.
    pub fn read_summary(&self) -> Result<StoreSummary, ServerError> {
        let Identity { cluster_id, store, layout, format_version, .. } = self.identity.clone();
        let store_path = get_store_path(&self.path, store);
        let saved_marks = SavedMarks::read(&store_path)?;
        let marker_directories = self.find_marker_directories(&saved_marks)?;
        let engines = Vec::from_iter(layout.engines());
        let logs = map_in_parallel(engines.len(), engines, |engine| {
            let path = store_path.join(engine.to_string());
            if !path.is_dir() {
                return Err(ServerError::Damaged(format!("log {path:?} is missing")));
            }
            let mut file_system = open_log(&path)?;
            file_system.set_log_initialized(true);
            file_system.set_read_only();
            let mut known_marks = Vec::from_iter(saved_marks.get_mark(engine));
            for directory in &marker_directories {
                let path = directory.join(format_rollback_marker_name(&self.identity, engine));
                let mark = read_stored_mark(&path);
                known_marks.extend(mark.map_err(ServerError::from_io(format!("read {path:?}")))?);
            }
            LogSummary::read(&file_system, &known_marks)
                .map_err(|cause| ServerError::Store { engine, cause })
        });
        let logs = logs.into_iter().collect::<Result<Vec<_>, _>>()?;
        self.refuse_later_drives(&logs, &saved_marks)?;
        Ok(StoreSummary {
            cluster_id,
            id: store,
            layout,
            logs,
            run_tokens: read_run_tokens(&store_path)
                .map_err(ServerError::from_io(format!("read {store_path:?}")))?,
            history: read_history(&store_path).ok(),
            start_tokens: saved_marks.start_tokens,
            format_version,
        })
    }

    /// Returns the directories in which a start on this machine would find rollback markers.
    fn find_marker_directories(
        &self,
        saved_marks: &SavedMarks,
    ) -> Result<Vec<PathBuf>, ServerError> {
        let data_path = (self.path.canonicalize())
            .map_err(ServerError::from_io(format!("read {:?}", self.path)))?;
        let parents = [MEMORY_PARENT, PERSISTENT_PARENT].map(Path::new).into_iter();
        let parents = BTreeSet::from_iter(parents.chain(saved_marks.marker_parent.as_deref()));
        // Another machine may lack a parent.
        let directories = parents.into_iter().flat_map(list_marker_directories).flatten();
        Ok(directories.filter(|(_, target)| *target == data_path).map(|(path, _)| path).collect())
    }

    /// Fails if a linked log has been opened by a server of which the data directory has no trace. The
    /// links in a copy of a data directory still lead to the drives of its original.
    fn refuse_later_drives(
        &self,
        logs: &[LogSummary],
        saved_marks: &SavedMarks,
    ) -> Result<(), ServerError> {
        let store_path = get_store_path(&self.path, self.identity.store);
        let epoch = OwnershipEpoch::read_last_number(&self.path.as_path())
            .map_err(ServerError::from_io(format!("list {:?}", self.path)))?;
        // The opens of each log since `saved_marks`, or else since its creation.
        let open_counts = self.identity.layout.engines().zip(logs).map(|(engine, log)| {
            let saved_epoch = saved_marks.get_mark(engine).unwrap_or_default().boot_epoch;
            (store_path.join(engine.to_string()), log.get_boot_epoch().saturating_sub(saved_epoch))
        });
        let (linked, own): (Vec<_>, Vec<_>) = open_counts.partition(|(path, _)| path.is_symlink());
        // A start that fails may open only some logs, and a restore opens them without a start.
        let start_count = epoch.saturating_sub(saved_marks.epoch);
        let max_open_count = own.iter().map(|(_, count)| *count).fold(start_count, u64::max);
        match linked.iter().find(|(_, count)| *count > max_open_count) {
            None => Ok(()),
            Some((path, _)) => Err(ServerError::Damaged(format!(
                "{path:?} is a link to {:?}, which a server has used since this copy of its data \
                 directory was made; replace each link in {store_path:?} by the directory of that \
                 log from the same archive",
                path.read_link().unwrap_or_default()
            ))),
        }
    }

    /// Lists the files that the logs need, relative to the data directory.
    pub fn list_log_files(&self) -> Result<Vec<PathBuf>, ServerError> {
        let mut paths = Vec::new();
        for engine in self.identity.layout.engines() {
            let log = get_store_path(Path::new(""), self.identity.store).join(engine.to_string());
            let path = self.path.join(&log);
            let names = path
                .as_path()
                .list_names()
                .map_err(ServerError::from_io(format!("list {path:?}")))?;
            paths.extend(
                names.iter().filter(|name| is_recovery_file_name(name)).map(|name| log.join(name)),
            );
        }
        Ok(paths)
    }
}

/// A store of a restored cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoredStore {
    /// The id that it had in the original cluster. The memberships of its shards refer to it.
    pub id: StoreId,
    /// Its engines.
    pub layout: EngineLayout,
    /// That of the original, so that a restore does not finish an upgrade.
    #[serde(default = "get_default_format_version")]
    pub format_version: u32,
    /// `None` lets it join any history.
    pub history: Option<ClusterHistory>,
    /// The changes to its replicas.
    pub edits: Vec<(ShardId, ReplicaEdit)>,
}

impl RestoredStore {
    /// Turns the log files in `data_path` into a store of the cluster `cluster_id`. It creates an empty
    /// log for each that `data_path` lacks.
    pub fn commit(&self, data_path: &Path, cluster_id: &str) -> Result<(), ServerError> {
        let (store_path, layout) = (get_store_path(data_path, self.id), self.layout);
        let describe_io = || ServerError::from_io(format!("write to {store_path:?}"));
        let mut identity = Identity {
            format_version: self.format_version,
            cluster_id: cluster_id.to_owned(),
            store: self.id,
            layout,
            seed: None,
        };
        identity.check_format_version(data_path)?;
        create_trusted_directory(&store_path, 0o700).map_err(describe_io())?;
        let engines = Vec::from_iter(layout.engines());
        let results = map_in_parallel(engines.len(), engines, |engine| {
            let path = store_path.join(engine.to_string());
            let edits = Vec::from_iter(
                self.edits.iter().filter(|(shard, _)| layout.get_engine(*shard) == engine),
            );
            if edits.is_empty() && path.exists() {
                return Ok(());
            }
            edit_log(&open_log(&path)?, edits, generate_store_id().0)
                .map_err(|cause| ServerError::Store { engine, cause })
        });
        results.into_iter().collect::<Result<(), _>>()?;
        if !self.edits.is_empty() {
            // An edit writes to the log as a start of this release does.
            identity.format_version =
                self.format_version.max(convert_to_format_version(OLDEST_WIRE_VERSION));
        }
        let files = BTreeMap::from([
            (
                store_path.join(HISTORY_FILE_NAME),
                self.history.as_ref().map(encode_history).unwrap_or_default(),
            ),
            (store_path.join(CLUSTER_ID_FILE_NAME), cluster_id.into()),
            (data_path.join(IDENTITY_FILE_NAME), identity.encode()),
        ]);
        let write_file = |(path, content): (PathBuf, Vec<u8>)| {
            fs::write(&path, content)?;
            path.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())
        };
        files.into_iter().try_for_each(write_file).map_err(describe_io())
    }
}

fn open_log(path: &Path) -> Result<RealFileSystem, ServerError> {
    RealFileSystem::open(path).map_err(ServerError::from_io(format!("open {path:?}")))
}

/// Creates, in the empty `data_path`, the only store that can found the cluster `cluster_id`. Its first
/// start adds the logs, whose number depends on the options of the server.
pub fn create_founding_store(data_path: &Path, cluster_id: &str) -> io::Result<()> {
    let store_path =
        create_trusted_directory(&get_store_path(data_path, generate_store_id()), 0o700)?;
    let records =
        [(UNCOMMITTED_FILE_NAME, ""), (CLUSTER_ID_FILE_NAME, cluster_id), (CLAIM_FILE_NAME, "")];
    records.iter().try_for_each(|(name, text)| write_record_file(&store_path.join(name), text))?;
    store_path.ancestors().skip(1).take(2).try_for_each(|path| File::open(path)?.sync_all())
}
