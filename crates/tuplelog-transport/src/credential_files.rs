//! The PEM files of a cluster directory, and their renewal.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use crate::cluster_file::{ClusterFile, ClusterPaths, DIRECTORY_MODE};
use crate::credentials::{Authority, CLUSTER_ID_PREFIX, ROLES, get_role_name, read_cluster_id};
use crate::error::ClusterFileError;
use crate::rendezvous::remove_entries;
use crate::trusted_directory::check_permissions;

pub(crate) const AUTHORITY_FILE: &str = "authority.pem";

/// The path, the mode and the contents of a file.
pub(crate) type FileContents = (PathBuf, u32, String);

/// Returns the files of a new authority. Without `cluster_id` they start a new cluster.
pub(crate) fn generate_credential_files(
    directory: &Path,
    cluster_id: Option<&str>,
) -> Result<Vec<FileContents>, ClusterFileError> {
    let authority = Authority::generate()?;
    let id_line = cluster_id.map(|id| format!("{CLUSTER_ID_PREFIX}{id}\n")).unwrap_or_default();
    let mut files =
        vec![(directory.join(AUTHORITY_FILE), 0o644, id_line + &authority.encode_certificate())];
    for role in ROLES {
        let path = directory.join(format!("{}.pem", get_role_name(role)));
        files.push((path, 0o600, authority.issue_credential(role)?));
    }
    Ok(files)
}

/// Replaces the authority and the credentials in `directory`, and returns the paths of the files.
/// The cluster keeps its id, which is `cluster_id` or else that of the present authority file. So an
/// interrupted renewal can be repeated.
pub fn renew_credentials(
    directory: &Path,
    cluster_id: Option<u128>,
) -> Result<Vec<PathBuf>, ClusterFileError> {
    std::path::absolute(directory)
        .and_then(|path| check_permissions(&path, DIRECTORY_MODE))
        .map_err(|cause| ClusterFileError::Write { path: directory.to_owned(), cause })?;
    let cluster_id = match cluster_id {
        Some(id) => format!("{id:032x}"),
        None => read_cluster_id(&directory.join(AUTHORITY_FILE))?,
    };
    let files = generate_credential_files(directory, Some(&cluster_id))?;
    replace_files(directory, &files)
        .map_err(|cause| ClusterFileError::Write { path: directory.to_owned(), cause })?;
    // Killed servers leave entries of the old authority, which would pass for another cluster.
    let cluster = ClusterFile::load(&ClusterPaths::new(directory).client_file)?;
    if let Some(path) = cluster.get_rendezvous_directory() {
        remove_entries(&path).map_err(|cause| ClusterFileError::Write { path, cause })?;
    }
    Ok(files.into_iter().map(|(path, ..)| path).collect())
}

fn replace_files(directory: &Path, files: &[FileContents]) -> io::Result<()> {
    for (path, mode, text) in files {
        let mut builder = tempfile::Builder::new();
        let mut file = builder.permissions(Permissions::from_mode(*mode)).tempfile_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
    }
    fs::File::open(directory)?.sync_all()
}
