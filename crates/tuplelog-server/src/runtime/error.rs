//! The errors that stop a server.

use std::io;
use std::path::PathBuf;

use tuplelog_protocol::tuple::ArgumentError;
use tuplelog_replication::{RecoveryAction, StoreFailure};
use tuplelog_transport::ClusterFileError;

use crate::engine::EngineId;

/// Why a server cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ServerError {
    #[error(transparent)]
    ClusterFile(#[from] ClusterFileError),
    #[error(transparent)]
    Argument(#[from] ArgumentError),
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
    #[error("data directory {path:?} {problem}")]
    DataDirectory { path: PathBuf, problem: String },
    #[error("the data of this server is damaged: {0}")]
    Damaged(String),
    #[error("log {engine} failed: {cause}")]
    Store { engine: EngineId, cause: StoreFailure },
    #[error("thread {0} panicked")]
    Panic(String),
}

impl ServerError {
    pub(super) fn from_io(action: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { action: action.into(), cause }
    }

    pub(super) fn get_recovery_action(&self) -> RecoveryAction {
        match self {
            Self::Damaged(_) => RecoveryAction::RetireStore,
            Self::Store { cause, .. } => cause.get_recovery_action(),
            _ => RecoveryAction::Stop,
        }
    }
}
