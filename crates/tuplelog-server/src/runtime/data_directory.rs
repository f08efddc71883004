//! The data directory of a server.
//!
//! ```text
//! lock, lock-probe       held while a server runs, so that a second one does not supersede it
//! EPOCH.fence            empty while the server that created it owns the directory
//! server-addresses       the last known addresses, in a cluster with seeds
//! store.json             the identity of the current store
//! store-ID/cluster-id    the cluster of the store, in case `store.json` is damaged
//! store-ID/uncommitted   exists until `store.json` names the store
//! store-ID/founder       lets the store create the control shard, until that has another voter
//! store-ID/started-TOKEN the token of the last start, with `replica_count` 1
//! store-ID/stopped       the token of the last clean stop
//! store-ID/marks.json    the mark of each log at the last start or clean stop
//! store-ID/history       the history of the cluster in which the store has served
//! store-ID/forked        exists from the discovery of a second history until an operator chooses one
//! store-ID/ENGINE/       one log, or a link to it on a further drive; other ids are retired stores that the cluster still lists
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::timing::SERVERS;
use tuplelog_protocol::version::OLDEST_WIRE_VERSION;
use tuplelog_storage::fs::{FenceDirectory, MarkerMedium, RealFileSystem, ignore_not_found};
use tuplelog_storage::marker_directory::{
    CleanupScope, MEMORY_PARENT, PERSISTENT_PARENT, link_marker_directory, open_marker_directory,
    remove_markers, remove_replaced_segments, remove_unused_segments,
};
use tuplelog_storage::{OwnershipEpoch, is_log_file_name};
use tuplelog_transport::{ClusterFile, check_restore_completion, create_trusted_directory};

use super::drives::{Drive, Drives};
use super::error::ServerError;
use super::identity::{
    CLUSTER_ID_FILE_NAME, IDENTITY_FILE_NAME, Identity, UNCOMMITTED_FILE_NAME,
    convert_to_format_version, find_founding_store, get_store_path, list_committed_stores,
    parse_store_id, read_compatible_identity,
};
use super::options::ServerConfig;
use crate::coordinator::DriveLayout;
use crate::engine::{DriveIndex, EngineId, EngineLayout};

/// A data directory that this server has taken over.
#[derive(Debug)]
pub(super) struct DataDirectory {
    path: PathBuf,
    rollback_marker_directory: PathBuf,
    marker_medium: MarkerMedium,
    identity: Identity,
    /// It replaces the `format_version` of `identity`.
    active_version: AtomicU32,
    /// Whether `store.json` names the store. It is written after every log exists, so that a log
    /// that is missing later is known to be lost.
    is_committed: AtomicBool,
    epoch: Arc<OwnershipEpoch>,
    drives: Drives,
}

impl DataDirectory {
    pub fn open(cluster: &ClusterFile, config: &ServerConfig) -> Result<Self, ServerError> {
        let path = create_private_directory(&config.data_directory)?;
        check_restore_completion(&path)?;
        let cluster_id = cluster.cluster_id().to_owned();
        config.drives.check_identities(&path, &cluster_id)?;
        let founding_store = find_founding_store(&path, &cluster_id)?;
        // A server with the wrong cluster file must not supersede the owner.
        let read_identity =
            || read_compatible_identity(&path, &cluster_id, config.settings.replica_count);
        let identity = read_identity()?;
        if let Some(identity) = &identity {
            config.drives.check_owners(&path, identity.store)?;
        }
        // A server of format 1 has no epoch, and would not notice a takeover.
        let is_fenced = identity.is_none_or(|identity| identity.format_version > 1);
        let data_drive =
            Drive::take_over(path.clone(), is_fenced.then_some(SERVERS.lock_holder_timeout))?;
        let epoch = Arc::clone(&data_drive.epoch);
        let drives = Drives::take_over(data_drive, &config.drives, &cluster_id)?;
        let marker_medium = match config.settings.replica_count {
            1 => MarkerMedium::File,
            _ => MarkerMedium::Segment,
        };
        let rollback_marker_directory =
            open_rollback_markers(config, marker_medium, &path, &cluster_id)?;
        epoch
            .cancel_replacements(&path.join(IDENTITY_FILE_NAME))
            .map_err(describe_io("take over", &path))?;
        let stored_identity = read_identity()?;
        let is_committed = stored_identity.is_some().into();
        let identity = stored_identity.unwrap_or(Identity {
            format_version: convert_to_format_version(OLDEST_WIRE_VERSION),
            cluster_id,
            store: founding_store.unwrap_or_else(generate_store_id),
            layout: config.initial_layout,
            seed: None,
        });
        let mut directory = Self {
            path,
            rollback_marker_directory,
            marker_medium,
            active_version: identity.get_active_version().into(),
            identity,
            is_committed,
            epoch,
            drives,
        };
        if directory.identity.format_version < convert_to_format_version(OLDEST_WIRE_VERSION) {
            directory.write_identity().map_err(describe_io("write to", &directory.path))?;
        }
        if *directory.is_committed.get_mut() {
            directory
                .remove_uncommitted_file()
                .map_err(describe_io("write to", &directory.path))?;
        }
        Ok(directory)
    }

    /// Returns whether `store.json` names the store.
    pub fn is_committed(&self) -> bool {
        self.is_committed.load(Ordering::Relaxed)
    }

    /// Returns the highest version that was passed to [`Self::record_active_version`], also before a restart.
    pub fn get_active_version(&self) -> u32 {
        self.active_version.load(Ordering::Relaxed)
    }

    /// Makes the releases that lack the wire version `version` refuse the directory.
    pub fn record_active_version(&self, version: u32) -> Result<(), ServerError> {
        if self.active_version.fetch_max(version, Ordering::Relaxed) < version
            && self.is_committed()
        {
            self.write_identity().map_err(describe_io("write to", &self.path))?;
        }
        Ok(())
    }

    /// Returns the seed at whose address the store last served, if it did.
    pub fn get_seed(&self) -> Option<&str> {
        self.identity.seed.as_deref()
    }

    pub fn set_seed(&mut self, seed: Option<String>) -> Result<(), ServerError> {
        if std::mem::replace(&mut self.identity.seed, seed) != self.identity.seed
            && self.is_committed()
        {
            self.write_identity().map_err(describe_io("write to", &self.path))?;
        }
        Ok(())
    }

    /// Fails if another server has taken over the directory or a further drive.
    pub fn check_ownership(&self) -> Result<(), ServerError> {
        self.drives.as_slice().iter().try_for_each(|Drive { path, epoch, .. }| {
            epoch.check().map_err(describe_io("use the data directory", path))
        })
    }

    pub fn get_epoch_number(&self) -> u64 {
        self.epoch.number()
    }

    pub fn store(&self) -> StoreId {
        self.identity.store
    }

    pub fn layout(&self) -> EngineLayout {
        self.identity.layout
    }

    /// Lists the data directory and the further drives.
    pub fn list_drive_paths(&self) -> Vec<PathBuf> {
        self.drives.as_slice().iter().map(|drive| drive.path.clone()).collect()
    }

    /// Lists the directory of the store on each drive. Those without a log need not exist.
    pub fn list_store_paths(&self) -> Vec<PathBuf> {
        self.drives
            .as_slice()
            .iter()
            .map(|drive| get_store_path(&drive.path, self.store()))
            .collect()
    }

    /// Returns the drive of the log of `engine`, or fails if the log is lost.
    pub fn locate_log(&self, engine: EngineId) -> Result<DriveIndex, ServerError> {
        match self.drives.find_log(self.store(), engine)? {
            Some(drive) => Ok(drive),
            None if !self.is_committed() => Ok(self.drives.choose_drive(engine)),
            None => {
                self.drives.check_loss(self.store(), engine)?;
                let log_path = self.drives.get_log_path(0, self.store(), engine);
                Err(ServerError::Damaged(format!("log {log_path:?} is missing")))
            }
        }
    }

    /// Returns the drive of each open log. Without a quota for each, the directories of one file system
    /// are one drive.
    pub fn describe_drives(&self, has_quota: bool) -> Result<DriveLayout, ServerError> {
        let (mut keys, mut engine_drives) = (Vec::new(), BTreeMap::new());
        for engine in self.layout().engines() {
            let drive = self.locate_log(engine)?;
            let path = &self.drives.as_slice()[drive].path;
            let device = fs::metadata(path).map_err(describe_io("inspect", path))?.dev();
            let key = (device, has_quota.then_some(drive));
            if !keys.contains(&key) {
                keys.push(key);
            }
            engine_drives.insert(engine, keys.iter().take_while(|own| **own != key).count() as u32);
        }
        Ok(DriveLayout::new(self.layout(), engine_drives))
    }

    /// Opens the directory of one log on `drive`, and creates it if the store is new.
    pub fn open_log(
        &self,
        engine: EngineId,
        drive: DriveIndex,
    ) -> Result<RealFileSystem, ServerError> {
        let log_path = self.drives.get_log_path(drive, self.store(), engine);
        if !self.is_committed() {
            let store_path = create_private_directory(&self.get_store_path())?;
            File::create(store_path.join(UNCOMMITTED_FILE_NAME))
                .and_then(|_| File::open(&store_path)?.sync_all())
                .map_err(describe_io("write to", &store_path))?;
            create_private_directory(&log_path)?;
        } else if log_path.as_path().list_names().map_or_else(
            |cause| cause.kind() == io::ErrorKind::NotFound,
            |names| !names.iter().any(|name| is_log_file_name(name)),
        ) {
            return Err(ServerError::Damaged(format!("log {log_path:?} is missing")));
        }
        self.drives
            .link_log(drive, self.store(), engine)
            .map_err(describe_io("link to", &log_path))?;
        let marker_path = self.prepare_rollback_marker_path(engine)?;
        let mut file_system =
            RealFileSystem::open(&log_path).map_err(describe_io("open", &log_path))?;
        (file_system.set_rollback_marker(&marker_path, self.marker_medium))
            .map_err(describe_io("open", &marker_path))?;
        file_system.set_log_initialized(self.is_committed());
        file_system.set_parent_epoch(Arc::clone(&self.drives.as_slice()[drive].epoch));
        Ok(file_system)
    }

    pub fn rollback_marker_directory(&self) -> &Path {
        &self.rollback_marker_directory
    }

    /// Returns whether the directory has the files of another store than the current one.
    pub fn has_other_store(&self) -> Result<bool, ServerError> {
        let entries = fs::read_dir(&self.path).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = entries.map_err(describe_io("list", &self.path))?;
        let mut stores = entries.iter().filter_map(|entry| parse_store_id(&entry.path()));
        Ok(stores.any(|store| store != self.store()))
    }

    /// Returns the stores that may have replicas, if `store.json` is missing or damaged.
    pub fn list_stores_without_identity(&self) -> Result<Vec<StoreId>, ServerError> {
        if self.is_committed() {
            return Ok(Vec::new());
        }
        let paths = list_committed_stores(&self.path).map_err(describe_io("list", &self.path))?;
        Ok(paths.iter().filter_map(|path| parse_store_id(path)).collect())
    }

    /// Makes the identity of a new store durable. The store must not get a replica before.
    pub fn commit_store(&self) -> Result<(), ServerError> {
        if !self.is_committed() {
            File::open(self.get_store_path())
                .and_then(|store_directory| store_directory.sync_all())
                .and_then(|()| self.write_identity())
                .and_then(|()| self.remove_uncommitted_file())
                .map_err(describe_io("write to", &self.path))?;
            self.is_committed.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Removes the rollback markers of the store, because they vouch for an old copy.
    pub fn discard_rollback_markers(&self) -> Result<(), ServerError> {
        let directory = &self.rollback_marker_directory;
        ignore_not_found(remove_rollback_markers(directory, self.store()))
            .map_err(describe_io("remove the rollback markers in", directory))
    }

    /// Recreates the rollback marker of the open `log` of `engine` if another program has removed it.
    pub fn restore_rollback_marker(
        &self,
        engine: EngineId,
        log: &RealFileSystem,
    ) -> Result<(), ServerError> {
        let directory = &self.rollback_marker_directory;
        if log.is_rollback_marker_removed().map_err(describe_io("inspect", directory))? {
            // A successor replaces the marker too.
            self.check_ownership()?;
            let path = self.prepare_rollback_marker_path(engine)?;
            log.restore_rollback_marker(&self.epoch).map_err(describe_io("recreate", &path))?;
            tracing::warn!("the rollback marker {path:?} or its segment was missing; recreated it");
        }
        Ok(())
    }

    /// Replaces the file at `path` atomically and durably, unless the directory has been taken over.
    pub fn replace_file(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        self.epoch.cancel_replacements(path)?;
        self.epoch.replace_file(path, content)?;
        File::open(path.with_file_name(""))?.sync_all()
    }

    /// Switches to a new and empty store. Until [`Self::commit_store`], the next start opens the old
    /// store again.
    pub fn retire_store(&mut self) {
        self.identity.store = generate_store_id();
        self.is_committed = false.into();
    }

    /// Returns a blocking function that deletes the retired stores other than `kept_stores`.
    pub fn prepare_deletion_of_replaced_stores(
        &self,
        mut kept_stores: BTreeSet<StoreId>,
    ) -> impl FnOnce() -> io::Result<()> + use<> {
        kept_stores.insert(self.store());
        let rollback_marker_directory = self.rollback_marker_directory.clone();
        // The data directory is last, so that no store on a further drive looks like that of another server.
        let drives = self.drives.as_slice().iter().rev();
        let drives =
            Vec::from_iter(drives.map(|drive| (drive.path.clone(), Arc::clone(&drive.epoch))));
        move || {
            drives.iter().try_for_each(|(path, epoch)| {
                delete_other_stores(epoch, path, &rollback_marker_directory, &kept_stores)
            })
        }
    }

    pub fn get_store_path(&self) -> PathBuf {
        get_store_path(&self.path, self.store())
    }

    /// A cleanup of temporary files may have removed the marker directory since the start, and other
    /// users know its name by then.
    fn prepare_rollback_marker_path(&self, engine: EngineId) -> Result<PathBuf, ServerError> {
        let directory = create_private_directory(&self.rollback_marker_directory)?;
        link_marker_directory(&directory, &self.path)
            .map_err(describe_io("write to", &directory))?;
        Ok(directory.join(format_rollback_marker_name(&self.identity, engine)))
    }

    fn remove_uncommitted_file(&self) -> io::Result<()> {
        let store_path = self.get_store_path();
        let removal = fs::remove_file(store_path.join(UNCOMMITTED_FILE_NAME));
        ignore_not_found(removal.and_then(|()| File::open(store_path)?.sync_all()))
    }

    fn write_identity(&self) -> io::Result<()> {
        // If the store directory is missing, the open of its logs reports that.
        let cluster_id_path = self.get_store_path().join(CLUSTER_ID_FILE_NAME);
        ignore_not_found(
            self.epoch
                .replace_file(&cluster_id_path, self.identity.cluster_id.as_bytes())
                .map(drop),
        )?;
        let format_version = convert_to_format_version(self.get_active_version());
        let identity = Identity { format_version, ..self.identity.clone() };
        self.epoch.replace_file(&self.path.join(IDENTITY_FILE_NAME), &identity.encode())?;
        self.path.ancestors().take(2).try_for_each(|directory| File::open(directory)?.sync_all())
    }
}

/// Returns the directory for the rollback markers of `data_path`, without those of other clusters. A
/// restore keeps the store ids, and may reuse the path.
fn open_rollback_markers(
    config: &ServerConfig,
    medium: MarkerMedium,
    data_path: &Path,
    cluster_id: &str,
) -> Result<PathBuf, ServerError> {
    let parent = match (&config.rollback_marker_directory, medium) {
        // It may be shared, as the default is.
        (Some(path), _) => {
            create_trusted_directory(path, 0o1700).map_err(describe_io("create", path))?
        }
        (None, MarkerMedium::Segment) => MEMORY_PARENT.into(),
        (None, MarkerMedium::File) => PERSISTENT_PARENT.into(),
    };
    if parent.starts_with(data_path) {
        let problem = format!(
            "would be replaced together with its rollback markers in {parent:?}; give \
             --rollback-marker-dir a directory outside it, such as {MEMORY_PARENT}"
        );
        return Err(ServerError::DataDirectory { path: data_path.to_owned(), problem });
    }
    let open_directory = || {
        let directory = open_marker_directory(&parent, data_path)?.canonicalize()?;
        remove_markers(&directory, |name| !name.contains(cluster_id))?;
        if medium == MarkerMedium::Segment {
            remove_replaced_segments(&directory)?;
            remove_unused_segments(CleanupScope::OwnMountNamespace)?;
        }
        Ok(directory)
    };
    open_directory().map_err(describe_io("keep rollback markers in", &parent))
}

/// Deletes the stores in `data_path` other than `kept_stores`, with their rollback markers.
fn delete_other_stores(
    epoch: &OwnershipEpoch,
    data_path: &Path,
    rollback_marker_directory: &Path,
    kept_stores: &BTreeSet<StoreId>,
) -> io::Result<()> {
    let names = data_path.list_names()?;
    // The listing has no store that a successor has created.
    epoch.check()?;
    for store_path in names.iter().map(|name| data_path.join(name)) {
        let Some(store) = parse_store_id(&store_path).filter(|store| !kept_stores.contains(store))
        else {
            continue;
        };
        tracing::info!(?store_path, "deleting a retired store");
        fs::remove_dir_all(store_path)?;
        remove_rollback_markers(rollback_marker_directory, store)?;
    }
    Ok(())
}

pub(super) fn format_rollback_marker_name(identity: &Identity, engine: EngineId) -> String {
    format!("{}-{engine}-{}", identity.store, identity.cluster_id)
}

fn remove_rollback_markers(rollback_marker_directory: &Path, store: StoreId) -> io::Result<()> {
    remove_markers(rollback_marker_directory, |name| name.starts_with(&format!("{store}-")))
}

pub(super) fn generate_store_id() -> StoreId {
    StoreId(getrandom::u64().expect("the operating system provides random numbers"))
}

fn create_private_directory(path: &Path) -> Result<PathBuf, ServerError> {
    create_trusted_directory(path, 0o700).map_err(describe_io("create", path))
}

fn describe_io(verb: &str, path: &Path) -> impl FnOnce(io::Error) -> ServerError {
    ServerError::from_io(format!("{verb} {path:?}"))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, chown};

    use super::*;
    use crate::runtime::drives::DriveConfig;

    #[test]
    fn removed_marker_directory_is_recreated_private_and_refused_if_another_user_owns_it() {
        let [data, marker_parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::set_permissions(&marker_parent, fs::Permissions::from_mode(0o1777)).unwrap();
        let marker_directory = marker_parent.path().join("markers");
        let identity_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("testdata/format-1");
        let drive = Drive::take_over(data.path().to_owned(), None).unwrap();
        let drive_config = DriveConfig::resolve(data.path(), &[], &[]).unwrap();
        let directory = DataDirectory {
            active_version: OLDEST_WIRE_VERSION.into(),
            path: data.path().to_owned(),
            rollback_marker_directory: marker_directory.clone(),
            marker_medium: MarkerMedium::File,
            identity: Identity::decode(
                &fs::read(identity_directory.join(IDENTITY_FILE_NAME)).unwrap(),
            )
            .unwrap(),
            is_committed: false.into(),
            epoch: Arc::clone(&drive.epoch),
            drives: Drives::take_over(drive, &drive_config, "").unwrap(),
        };
        let open_log =
            || directory.open_log(directory.layout().engines().next().unwrap(), 0).map(drop);
        open_log().unwrap();
        assert_eq!(marker_directory.metadata().unwrap().mode() & 0o777, 0o700);
        // Only root can change the owner.
        if rustix::process::geteuid().is_root() {
            chown(&marker_directory, Some(12345), None).unwrap();
            assert!(open_log().unwrap_err().to_string().contains("user id 12345"));
        }
    }

    #[test]
    fn retired_store_is_deleted_with_its_rollback_markers_and_no_others() {
        let [data, rollback_markers] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let stores @ [current, retired, _of_other_server] = [1, 2, 3].map(StoreId);
        let get_store_path = |store| data.path().join(format!("store-{store}"));
        let get_rollback_marker_path =
            |store| rollback_markers.path().join(format!("{store}-tuple-0"));
        for store in [current, retired] {
            fs::create_dir(get_store_path(store)).unwrap();
        }
        for store in stores {
            fs::write(get_rollback_marker_path(store), "").unwrap();
        }
        let [superseded, owner] = [(); 2].map(|()| OwnershipEpoch::acquire(&data.path()).unwrap());
        let delete_all_but = |epoch, kept_store| {
            delete_other_stores(epoch, data.path(), rollback_markers.path(), &[kept_store].into())
        };
        delete_all_but(&superseded, retired).unwrap_err();
        delete_all_but(&owner, current).unwrap();
        assert_eq!(stores.map(|store| get_store_path(store).exists()), [true, false, false]);
        assert_eq!(
            stores.map(|store| get_rollback_marker_path(store).exists()),
            [true, false, true]
        );
    }
}
