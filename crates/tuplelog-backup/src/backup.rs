//! Writes one part of a backup.

use std::path::{Path, PathBuf};

use serde::Serialize;
use tuplelog_protocol::message::Role;
use tuplelog_protocol::tuple::validate_name;
use tuplelog_server::StoppedStore;
use tuplelog_transport::{ClusterFile, create_trusted_directory};

use crate::cluster_directory::lock_cluster_directory;
use crate::document::write_document;
use crate::error::{BackupError, Result, describe_io};
use crate::files::{FileRecord, PRIVATE_MODE, copy_files};
use crate::manifest::{FILES_NAME, MANIFEST_NAME, Manifest, StoreCopy};
use crate::plan::{describe_incomplete_logs, plan_restore};
use crate::target::{check_separation, fill_directory};

/// What a backup has written.
#[derive(Debug, Serialize)]
pub struct BackupReport {
    /// The directory of the part.
    pub directory: PathBuf,
    /// The names of its stores.
    pub stores: Vec<String>,
    /// The total length of its files.
    pub copied_bytes: u64,
    /// Why a restore of it will be refused, or will need `--accept-data-loss`.
    pub problems: Vec<String>,
}

/// Copies the stopped cluster in `directory`, that of `tuplelog local` or of the Slurm script, to the empty
/// directory `backup_path`.
pub fn back_up_directory(directory: &Path, backup_path: &Path) -> Result<BackupReport> {
    check_separation(directory, backup_path)?;
    let (mut manifest, locks) = lock_cluster_directory(directory)?;
    let problems = plan_restore(&[&manifest])
        .map_or_else(|refusal| vec![refusal.to_string()], |plan| plan.problems);
    fill_directory(backup_path, PRIVATE_MODE, FILES_NAME, |path| {
        let copied_bytes =
            copy_files(&mut manifest.list_transfers(directory, &path.join(FILES_NAME)))?;
        locks.iter().try_for_each(StoppedStore::check_lock)?;
        Ok(BackupReport { problems, ..commit_part(path, &manifest, copied_bytes)? })
    })
}

/// Copies the stopped server with the data directory `data_path` to the new part `name` of the backup in
/// `backup_path`. `name` defaults to the host name.
pub fn back_up_server(
    server_file: &Path,
    data_path: &Path,
    name: Option<String>,
    backup_path: &Path,
) -> Result<BackupReport> {
    let name = resolve_server_name(name)?;
    check_separation(data_path, backup_path)?;
    let cluster = ClusterFile::load_for_role(server_file, Role::Server)?;
    let store = StoppedStore::lock(data_path)?.ok_or_else(|| {
        BackupError::Refused(format!(
            "{data_path:?} is not the data directory of a server that has run"
        ))
    })?;
    let mut copy = StoreCopy::describe(name.clone(), data_path, &store)?;
    if copy.summary.cluster_id != cluster.cluster_id() {
        return Err(BackupError::Refused(format!(
            "{data_path:?} belongs to another cluster than {server_file:?}"
        )));
    }
    let mut manifest = Manifest::new(&cluster);
    if !cluster.seeds().is_empty() {
        // The rendezvous directory may be local, with outdated records of servers that have moved.
        manifest.run_records.retain(|store, _| *store == copy.summary.id);
    }
    if backup_path.join(MANIFEST_NAME).exists() {
        return Err(BackupError::Refused(format!(
            "{backup_path:?} is a complete backup; choose another directory"
        )));
    }
    create_trusted_directory(backup_path, PRIVATE_MODE)
        .map_err(describe_io("create", backup_path))?;
    fill_directory(&backup_path.join(&name), PRIVATE_MODE, FILES_NAME, |path| {
        let copied_bytes =
            copy_files(&mut [copy.build_transfer(data_path.into(), path.join(FILES_NAME))])?;
        store.check_lock()?;
        let problems = Vec::from_iter(describe_incomplete_logs(&copy));
        manifest.stores.push(copy);
        Ok(BackupReport { problems, ..commit_part(path, &manifest, copied_bytes)? })
    })
}

fn commit_part(path: &Path, manifest: &Manifest, copied_bytes: u64) -> Result<BackupReport> {
    write_document(&path.join(MANIFEST_NAME), manifest)?;
    let stores = manifest.stores.iter().map(|store| store.name.clone()).collect();
    Ok(BackupReport { directory: path.to_owned(), stores, copied_bytes, problems: Vec::new() })
}

/// Returns `name`, or else the host name, which must be usable as the name of a file.
pub(crate) fn resolve_server_name(name: Option<String>) -> Result<String> {
    let name =
        name.unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into_owned());
    validate_name(&name)?;
    if name.contains('/')
        || FileRecord::check_path(name.as_ref()).is_err()
        || [FILES_NAME, MANIFEST_NAME].contains(&&*name)
    {
        return Err(BackupError::Refused(format!(
            "a part of a backup cannot have the name {name:?}; give another --name"
        )));
    }
    Ok(name)
}
