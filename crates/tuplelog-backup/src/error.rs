//! The errors of a backup or a restore.

use std::io;
use std::path::{Path, PathBuf};

use tuplelog_local::LocalError;
use tuplelog_protocol::tuple::ArgumentError;
use tuplelog_server::ServerError;
use tuplelog_transport::ClusterFileError;

/// Why a backup or a restore has failed. It has then removed what it wrote.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum BackupError {
    #[error("cannot {verb} {path:?}: {cause}")]
    Io { verb: &'static str, path: PathBuf, cause: io::Error },
    #[error("the backup is damaged: {path:?} {damage}")]
    Damaged { path: PathBuf, damage: String },
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Argument(#[from] ArgumentError),
    #[error(transparent)]
    Server(#[from] ServerError),
    #[error(transparent)]
    ClusterFile(#[from] ClusterFileError),
    #[error(transparent)]
    Local(#[from] LocalError),
}

pub(crate) type Result<T> = std::result::Result<T, BackupError>;

pub(crate) fn describe_io(
    verb: &'static str,
    path: &Path,
) -> impl FnOnce(io::Error) -> BackupError {
    move |cause| BackupError::Io { verb, path: path.to_owned(), cause }
}
