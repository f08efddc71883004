//! The errors of a local cluster.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tuplelog_agent::AgentError;
use tuplelog_transport::{ClusterFileError, RequestError};

/// Why an operation on a local cluster failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum LocalError {
    #[error("cannot access {path:?}")]
    File { path: PathBuf, source: io::Error },
    #[error("{0:?} holds no local cluster; create one with `tuplelog local start --dir`")]
    NoCluster(PathBuf),
    #[error("{0}")]
    InvalidOptions(String),
    #[error("the local cluster has no node or rack named {0:?}; see its nodes.json")]
    UnknownName(String),
    #[error("{name} exited during startup; {log_path:?} ends with:\n{log_tail}")]
    NodeExited { name: String, log_path: PathBuf, log_tail: String },
    #[error("the cluster is not ready after {timeout:?}: {cause}; see the logs in {logs:?}{}", if *is_running { ". Its nodes run until `tuplelog local stop`" } else { "" })]
    StartTimeout { timeout: Duration, cause: String, logs: PathBuf, is_running: bool },
    #[error("cannot set up the event loop")]
    Runtime(#[source] io::Error),
    #[error(transparent)]
    ClusterFile(#[from] ClusterFileError),
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error(transparent)]
    Agent(#[from] AgentError),
}

impl LocalError {
    /// Returns a function that adds `path` to an I/O error.
    pub(crate) fn for_path(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::File { path: path.to_owned(), source }
    }
}
