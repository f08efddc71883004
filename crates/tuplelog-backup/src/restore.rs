//! Creates a new cluster from a backup.
//!
//! Every directory that it writes has the subdirectory [`INCOMPLETE_RESTORE_NAME`] until it is complete.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::message::Role;
use tuplelog_server::{RestoredStore, StoppedStore};
use tuplelog_storage::fs::ignore_not_found;
use tuplelog_storage::map_in_parallel;
use tuplelog_transport::{
    ClusterFile, ClusterPaths, INCOMPLETE_RESTORE_NAME, list_entries, remove_tree,
};

use crate::backup::resolve_server_name;
use crate::cluster_directory::{add_local_servers, iter_free_server_paths, replace_server_links};
use crate::document::{read_document, write_document};
use crate::error::{BackupError, Result, describe_io};
use crate::files::{PRIVATE_MODE, copy_files, sync_directory};
use crate::manifest::{FILES_NAME, Manifest, StoreCopy};
use crate::plan::{RestorePlan, ShardLoss, plan_restore};
use crate::source::{Source, read_manifest};
use crate::target::{check_separation, fill_directory};

/// The directory beside the cluster files that has a [`PendingStore`] for each server, by its name.
const PENDING_STORES_NAME: &str = "pending-stores";
const CONCURRENT_STORE_COUNT: usize = 4;

/// What the operator decides about a restore.
#[derive(Debug, Default)]
pub struct RestoreOptions {
    /// The seeds of the new cluster. If it is empty, they are those of the original.
    pub seeds: Vec<String>,
    /// Whether an incomplete, damaged or mixed backup is restored from its longest logs.
    pub accepts_data_loss: bool,
}

/// What a restore has written.
#[derive(Debug, Serialize)]
pub struct RestoreReport {
    /// The id of the new cluster.
    pub cluster_id: String,
    /// The total length of the copied files.
    pub copied_bytes: u64,
    /// The servers whose data directory [`restore_server`] has yet to write.
    pub pending_servers: Vec<String>,
    /// The servers that take the place of a missing store. They start empty.
    pub replacement_servers: Vec<String>,
    /// What was wrong with the backup.
    pub problems: Vec<String>,
    /// The shards that may lack acknowledged writes. No other shard does.
    pub losses: Vec<ShardLoss>,
}

/// The permission to write one store of a new cluster. It is used once, so that no later restore sets
/// that cluster back.
#[derive(Serialize, Deserialize)]
struct PendingStore {
    cluster_id: String,
    /// Identifies the copy that was planned with. A replacement has none.
    copy_checksum: Option<String>,
    store: RestoredStore,
}

/// Creates a new cluster in the empty `directory` from `source_path`, which is a backup, a stopped cluster
/// directory or a `tar` archive of one.
pub fn restore_cluster(
    source_path: &Path,
    directory: &Path,
    options: &RestoreOptions,
) -> Result<RestoreReport> {
    check_separation(source_path, directory)?;
    fill_directory(directory, 0o755, INCOMPLETE_RESTORE_NAME, |directory| {
        let staging_path = directory.join(INCOMPLETE_RESTORE_NAME);
        let [scratch_path, identity_path] =
            ["archive", "identity"].map(|name| staging_path.join(name));
        DirBuilder::new()
            .mode(PRIVATE_MODE)
            .create(&scratch_path)
            .map_err(describe_io("create", &scratch_path))?;
        let mut source = Source::open(source_path, &scratch_path)?;
        let damage =
            if options.accepts_data_loss { source.remove_damaged_files() } else { Vec::new() };
        let manifests = source.list_manifests();
        let RestorePlan { problems, losses, mut stores } = plan_restore(&manifests)?;
        if !problems.is_empty() && !options.accepts_data_loss {
            return Err(describe_refusal(&problems, &losses));
        }
        let Manifest { settings, seeds, initial_wire_version, .. } = manifests[0];
        let seeds = if options.seeds.is_empty() { seeds } else { &options.seeds };
        let paths = ClusterFile::create_files(
            &identity_path,
            settings.clone(),
            seeds,
            *initial_wire_version,
        )?;
        ignore_not_found(fs::remove_file(&paths.bootstrap_token))
            .map_err(describe_io("remove", &paths.bootstrap_token))?;
        let mut report = RestoreReport {
            cluster_id: ClusterFile::load(&paths.server_file)?.cluster_id().to_owned(),
            copied_bytes: 0,
            pending_servers: Vec::new(),
            replacement_servers: Vec::new(),
            problems: [damage, problems].concat(),
            losses,
        };
        let copies = Vec::from_iter(manifests.iter().flat_map(|manifest| &manifest.stores));
        let mut named_stores = Vec::from_iter(copies.iter().map(|copy| {
            (copy.name.clone(), stores.remove(&copy.summary.id).expect("the plan has every store"))
        }));
        report.replacement_servers = match &source {
            Source::Directory { manifest, .. } => {
                iter_free_server_paths(&manifest.stores).take(stores.len()).collect()
            }
            Source::Servers(_) => {
                stores.keys().map(|store| format!("replacement-{store}")).collect()
            }
        };
        named_stores.extend(report.replacement_servers.iter().cloned().zip(stores.into_values()));
        if let Source::Servers(_) = source {
            report.pending_servers = named_stores.iter().map(|(name, _)| name.clone()).collect();
            write_pending_stores(&copies, directory, named_stores, &report.cluster_id)?;
        } else if let Source::Directory { root, manifest, locks } = &mut source {
            report.copied_bytes =
                write_stores(root, manifest, directory, named_stores, &report.cluster_id)?;
            locks.iter().try_for_each(StoppedStore::check_lock)?;
        }
        // An unpacked archive has open lock files, which NFS would keep under other names.
        drop(source);
        publish_identity(&identity_path, directory)?;
        complete_directory(directory).map(|()| report)
    })
}

/// Copies the cluster directory `root` to `directory`, and turns the logs into `stores`, which are named
/// by their paths. Returns the total length of the files.
fn write_stores(
    root: &Path,
    manifest: &mut Manifest,
    directory: &Path,
    stores: Vec<(String, RestoredStore)>,
    cluster_id: &str,
) -> Result<u64> {
    replace_server_links(&mut manifest.files);
    let copied_bytes = copy_files(&mut manifest.list_transfers(root, directory))?;
    add_local_servers(directory, stores.iter().map(|(name, _)| name.as_str()))?;
    let results = map_in_parallel(CONCURRENT_STORE_COUNT, stores, |(name, store)| {
        let data_path = directory.join(name);
        store.commit(&data_path, cluster_id)?;
        sync_directory(&data_path.with_file_name(""))
    });
    results.into_iter().collect::<Result<()>>().map(|()| copied_bytes)
}

fn write_pending_stores(
    copies: &[&StoreCopy],
    directory: &Path,
    stores: Vec<(String, RestoredStore)>,
    cluster_id: &str,
) -> Result<()> {
    let path = directory.join(PENDING_STORES_NAME);
    DirBuilder::new().mode(0o755).create(&path).map_err(describe_io("create", &path))?;
    stores.into_iter().try_for_each(|(name, store)| {
        let copy_checksum =
            copies.iter().find(|copy| copy.name == name).map(|copy| copy.compute_checksum());
        write_document(
            &path.join(name),
            &PendingStore { cluster_id: cluster_id.into(), copy_checksum, store },
        )
    })
}

/// Moves the cluster files from `identity_path` to `directory`. No server can start without its file,
/// so that is last.
fn publish_identity(identity_path: &Path, directory: &Path) -> Result<()> {
    let mut paths = list_entries(identity_path).map_err(describe_io("list", identity_path))?;
    paths.sort_by_key(|path| *path == ClusterPaths::new(identity_path).server_file);
    paths.iter().try_for_each(|path| {
        sync_directory(directory)?;
        let target = directory.join(path.file_name().expect("an entry has a name"));
        fs::rename(path, &target).map_err(describe_io("create", &target))
    })
}

fn complete_directory(directory: &Path) -> Result<()> {
    let staging_path = directory.join(INCOMPLETE_RESTORE_NAME);
    sync_directory(directory)?;
    remove_tree(&staging_path).map_err(describe_io("remove", &staging_path))?;
    sync_directory(directory)
}

/// Writes the store of the server `name`, or of this host, to the empty `data_path`, for the cluster of
/// `server_file`, which [`restore_cluster`] has created from the backup in `backup_path`. Returns the total
/// length of its files.
pub fn restore_server(
    backup_path: &Path,
    server_file: &Path,
    name: Option<String>,
    data_path: &Path,
) -> Result<u64> {
    let name = resolve_server_name(name)?;
    let cluster = ClusterFile::load_for_role(server_file, Role::Server)?;
    let pending_path = cluster.path().with_file_name(PENDING_STORES_NAME).join(&name);
    let pending =
        pending_path.exists().then(|| read_document::<PendingStore>(&pending_path)).transpose()?;
    let Some(pending) = pending.filter(|pending| pending.cluster_id == cluster.cluster_id()) else {
        return Err(BackupError::Refused(format!(
            "the cluster of {server_file:?} awaits no server {name:?}, as it has no {pending_path:?}; give \
             the --name that `tuplelog restore --dir` has listed, and copy that file with the cluster \
             files. A store is restored once: to go back again, restore the whole cluster"
        )));
    };
    let part_path = backup_path.join(&name);
    let mut copy = None;
    if pending.copy_checksum.is_some() {
        copy = read_manifest(&part_path)?.stores.pop();
        check_separation(backup_path, data_path)?;
    }
    if copy.as_ref().map(StoreCopy::compute_checksum) != pending.copy_checksum {
        return Err(BackupError::Refused(format!(
            "{part_path:?} is of another backup than the one from which {server_file:?} was created"
        )));
    }
    fill_directory(data_path, PRIVATE_MODE, INCOMPLETE_RESTORE_NAME, |data_path| {
        let transfer = copy
            .as_mut()
            .map(|copy| copy.build_transfer(part_path.join(FILES_NAME), data_path.into()));
        let mut transfers = Vec::from_iter(transfer);
        let copied_bytes = copy_files(&mut transfers)?;
        pending.store.commit(data_path, &pending.cluster_id)?;
        // Of two concurrent commands, one fails here.
        fs::remove_file(&pending_path).map_err(describe_io("remove", &pending_path))?;
        sync_directory(&pending_path.with_file_name(""))?;
        complete_directory(data_path).map(|()| copied_bytes)
    })
}

fn describe_refusal(problems: &[String], losses: &[ShardLoss]) -> BackupError {
    let consequence = match losses {
        [] => {
            "which loses no acknowledged write, because every shard has a current majority".into()
        }
        _ => format!(
            "which may lose:\n  {}",
            Vec::from_iter(losses.iter().map(ShardLoss::to_string)).join("\n  ")
        ),
    };
    BackupError::Refused(format!(
        "the backup is incomplete, damaged or mixed:\n  {}\nSupply the matching copies or, to continue \
         from the longest logs, add --accept-data-loss, {consequence}",
        problems.join("\n  ")
    ))
}
