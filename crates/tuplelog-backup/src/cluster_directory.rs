//! The directory of `tuplelog local` or of the Slurm script, which has the data of every node.

use std::path::{Path, PathBuf};

use tuplelog_local::LocalOptions;
use tuplelog_protocol::message::Role;
use tuplelog_replication::StoreFailure;
use tuplelog_server::{ServerError, StoppedStore};
use tuplelog_storage::{OpenError, map_in_parallel};
use tuplelog_transport::{
    ClusterFile, ClusterPaths, check_restore_completion, is_credential_file, list_entries,
};

use crate::error::{BackupError, Result, describe_io};
use crate::files::{FileKind, FileRecord, PRIVATE_MODE};
use crate::manifest::{Manifest, StoreCopy};

/// The path of the data directory of a server is one of these, and its index.
const SERVER_PREFIXES: [&str; 2] = ["data/server-", "servers/"];
const SERVER_PARENTS: [&str; 2] = ["data", "servers"];
const AGENT_PREFIXES: [&str; 2] = ["data/agent-", "agents/"];
/// A restore generates these, and must not inherit them.
const IDENTITY_NAMES: [&str; 8] = [
    "agent.pem",
    "agent.toml",
    "authority.pem",
    "client.pem",
    "client.toml",
    "rendezvous",
    "server.pem",
    "server.toml",
];
/// Each holds the snapshots of its logs in memory.
const CONCURRENT_STORE_COUNT: usize = 4;

/// Locks the stores in `directory`, and describes them and its other files. No server can start until
/// the locks are dropped.
pub(crate) fn lock_cluster_directory(directory: &Path) -> Result<(Manifest, Vec<StoppedStore>)> {
    check_restore_completion(directory)?;
    let cluster =
        ClusterFile::load_for_role(ClusterPaths::new(directory).server_file, Role::Server)?;
    let (mut files, mut server_paths) = (Vec::new(), Vec::new());
    list_files(directory, Path::new(""), &mut files, &mut server_paths)?;
    let (mut stores, mut unreadable_stores) = (Vec::new(), Vec::new());
    for name in server_paths.iter().map(|path| path.display().to_string()) {
        match StoppedStore::lock(&directory.join(&name)) {
            Ok(store) => stores.extend(store.map(|store| (name, store))),
            Err(ServerError::Damaged(damage)) => unreadable_stores.push((name, damage)),
            Err(error) => return Err(error.into()),
        }
    }
    if stores.is_empty() {
        return Err(BackupError::Refused(format!(
            "{directory:?} has no data directory of a server; for each server elsewhere, run \
             `tuplelog backup --data-dir DIR` on its machine"
        )));
    }
    let mut manifest = Manifest { files, unreadable_stores, ..Manifest::new(&cluster) };
    let copies =
        map_in_parallel(CONCURRENT_STORE_COUNT, Vec::from_iter(&stores), |(name, store)| {
            (name, StoreCopy::describe(name.clone(), &directory.join(name), store))
        });
    for (name, copy) in copies {
        match copy {
            Ok(copy) => manifest.stores.push(copy),
            Err(BackupError::Server(
                error @ (ServerError::Damaged(_)
                | ServerError::Store {
                    cause: StoreFailure::Open(OpenError::Corrupt(_) | OpenError::Io(_)),
                    ..
                }),
            )) => manifest.unreadable_stores.push((name.clone(), error.to_string())),
            Err(error) => return Err(error),
        }
    }
    Ok((manifest, stores.into_iter().map(|(_, store)| store).collect()))
}

/// Adds what `parent` contains to `files`, and the data directories of servers to `server_paths`.
fn list_files(
    root: &Path,
    parent: &Path,
    files: &mut Vec<FileRecord>,
    server_paths: &mut Vec<PathBuf>,
) -> Result<()> {
    let full_path = root.join(parent);
    for entry in list_entries(&full_path).map_err(describe_io("list", &full_path))? {
        let path = parent.join(entry.file_name().expect("an entry has a name"));
        let text = path.to_string_lossy();
        let is_identity = IDENTITY_NAMES.contains(&&*text) || text.starts_with("bootstrap-token");
        // Of an agent only the output of its workers is kept, and `processes` has the pids of local nodes.
        let is_transient = parent == Path::new("processes")
            || (find_suffix(parent, AGENT_PREFIXES).is_some() && !path.ends_with("output"));
        if find_server_index(&path).is_some() && entry.is_dir() {
            // It may be a link to another disk. The Slurm script counts even the empty ones.
            files
                .push(FileRecord { path: path.clone(), kind: FileKind::Directory { mode: 0o700 } });
            server_paths.push(path);
        } else if !is_identity && !is_transient {
            let Some(record) = FileRecord::describe(root, path.clone())? else { continue };
            // `credentials issue` writes one wherever it is asked to.
            if matches!(record.kind, FileKind::File { .. }) && is_credential_file(&entry) {
                continue;
            }
            let is_directory = matches!(record.kind, FileKind::Directory { .. });
            let holds_nodes = SERVER_PARENTS.contains(&&*text) && entry.is_dir();
            if is_directory || holds_nodes {
                files.extend(is_directory.then_some(record));
                list_files(root, &path, files, server_paths)?;
            } else if find_suffix(&path, AGENT_PREFIXES).is_none() && text != "agents" {
                files.push(record);
            }
        }
    }
    Ok(())
}

/// Turns each link in `files` that is the data directory of a server, or its parent, into an empty directory.
///
/// Such a link dangled when it was listed. Its disk can return, and belongs to the original cluster, so
/// neither a restore nor the restored cluster may write through it.
pub(crate) fn replace_server_links(files: &mut [FileRecord]) {
    for FileRecord { path, kind } in files {
        let is_parent = SERVER_PARENTS.iter().any(|parent| path == Path::new(parent));
        if matches!(kind, FileKind::Link { .. }) && (is_parent || find_server_index(path).is_some())
        {
            *kind = FileKind::Directory { mode: PRIVATE_MODE };
        }
    }
}

fn find_server_index(path: &Path) -> Option<u32> {
    find_suffix(path, SERVER_PREFIXES)?.parse().ok()
}

/// Returns the rest of `path` after one of `prefixes`, if that is within one component.
fn find_suffix<'a>(path: &'a Path, prefixes: [&str; 2]) -> Option<&'a str> {
    let suffix = prefixes.iter().find_map(|prefix| path.to_str()?.strip_prefix(prefix))?;
    Some(suffix).filter(|suffix| !suffix.contains('/'))
}

/// Iterates over the paths that the data directories beside those of `stores` can have, without theirs.
pub(crate) fn iter_free_server_paths(stores: &[StoreCopy]) -> impl Iterator<Item = String> {
    let is_used = |prefix: &&str| stores.iter().any(|store| store.name.starts_with(prefix));
    let prefix = SERVER_PREFIXES.into_iter().find(is_used).unwrap_or(SERVER_PREFIXES[0]);
    let paths = (0_u32..).map(move |index| format!("{prefix}{index}"));
    paths.filter(|path| stores.iter().all(|store| store.name != *path))
}

/// Makes `tuplelog local start` in `directory` start a server for each of `server_paths`.
pub(crate) fn add_local_servers<'a>(
    directory: &Path,
    server_paths: impl Iterator<Item = &'a str>,
) -> Result<()> {
    let Some(mut options) = LocalOptions::load(directory)? else { return Ok(()) };
    let indexes = server_paths.filter_map(|path| find_server_index(Path::new(path)));
    options.server_count = indexes.map(|index| index + 1).fold(options.server_count, u32::max);
    Ok(options.save(directory)?)
}
