//! The errors that stop an agent.

use std::io;
use std::path::{Path, PathBuf};

use tuplelog_protocol::tuple::ArgumentError;
use tuplelog_transport::{ClusterFileError, RequestError};

/// Why an agent could not start or continue.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum AgentError {
    #[error("cannot access {path:?}")]
    File { path: PathBuf, source: io::Error },
    #[error("another agent uses the data directory {0:?}; stop it, or choose another --data-dir")]
    Locked(PathBuf),
    #[error(
        "another agent has registered with the id in {0:?}, so one directory is a copy of the \
         other; this agent has killed its workers, and takes a new id when it is started again"
    )]
    Fenced(PathBuf),
    #[error(
        "the data directory {path:?} has a running worker (pid {pid}) of another cluster, such as the one \
         from which this one was restored; end its workers, or choose another --data-dir"
    )]
    OtherCluster { path: PathBuf, pid: u32 },
    #[error("{option} is {count}, but {limit} of the agent has only {available_count}")]
    MissingDevices {
        option: &'static str,
        count: usize,
        limit: &'static str,
        available_count: usize,
    },
    #[error("cannot set up the event loop")]
    Runtime(#[source] io::Error),
    #[error("cannot reload the agent; its workers continue, so start it again")]
    Reload(#[source] io::Error),
    #[error("the cluster does not accept the agent")]
    Registration(#[source] RequestError),
    #[error(transparent)]
    Name(#[from] ArgumentError),
    #[error(transparent)]
    ClusterFile(#[from] ClusterFileError),
}

impl AgentError {
    /// Returns a function that adds `path` to an I/O error.
    pub(crate) fn for_path(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::File { path: path.to_owned(), source }
    }
}
