//! The errors of this crate.

use std::io;
use std::path::PathBuf;

use tuplelog_protocol::codec::DecodeError;
use tuplelog_protocol::ids::{AgentId, StoreId};
use tuplelog_protocol::limits::MAX_FRAME_BYTES;
use tuplelog_protocol::message::Role;
use tuplelog_protocol::version::WIRE_VERSION;

use crate::descriptors::find_exhausted_limit;

/// A cluster file, or a file that it names, cannot be created or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ClusterFileError {
    #[error("cannot read cluster file {path:?}: {cause}; `tuplelog init` creates one")]
    Read { path: PathBuf, cause: io::Error },
    #[error("invalid cluster file {path:?}: {cause}")]
    Invalid { path: PathBuf, cause: String },
    #[error("cannot use credential file {path:?}: {cause}; copy it from the cluster directory")]
    Credential { path: PathBuf, cause: String },
    #[error("{path:?} is a file for role {actual:?}; use the one for role {expected:?}")]
    WrongRole { path: PathBuf, expected: Role, actual: Role },
    #[error("{path:?} exists, so its directory already has a cluster; choose another directory")]
    AlreadyExists { path: PathBuf },
    #[error("{path:?} is not empty, as it has {entry:?}; choose a new or empty directory")]
    NotEmpty { path: PathBuf, entry: PathBuf },
    #[error(
        "the restore into {path:?} has not completed; unless it still runs, empty that directory and repeat it"
    )]
    IncompleteRestore { path: PathBuf },
    #[error("cannot write {path:?}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("cannot generate certificates: {0}")]
    Generate(#[from] rcgen::Error),
}

/// Why a connection ended. After any of these the connection must be dropped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ConnectionError {
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS error: {0}")]
    Tls(#[from] rustls::Error),
    #[error("frame is {length} bytes; the limit is {MAX_FRAME_BYTES}")]
    FrameTooLarge { length: usize },
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// Why a connection was not established.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ConnectError {
    #[error("{0}; use the cluster file and the credential that were created with the cluster")]
    Authentication(String),
    #[error(
        "the peer has wire version {peer_version} and this program {WIRE_VERSION}, which this cluster cannot \
         combine; upgrade the older one"
    )]
    WireVersion { peer_version: u32 },
    #[error("the address of store {0} is unknown")]
    UnknownAddress(StoreId),
    #[error("the address belongs to store {0}")]
    OtherStore(StoreId),
    #[error("the address belongs to agent {0}")]
    OtherAgent(AgentId),
    #[error("the address belongs to a node of another cluster")]
    OtherCluster,
    #[error(
        "a node refuses connections because it is near its limit of {descriptor_limit} open files; \
         raise its `ulimit -n`"
    )]
    TooManyConnections { descriptor_limit: usize },
    #[error(
        "this process has reached its limit of {descriptor_limit} open files, and cannot open a \
         connection; raise its `ulimit -n`"
    )]
    OwnDescriptorLimit { descriptor_limit: usize },
    #[error("the connection was not established within its timeout")]
    Timeout,
    #[error(transparent)]
    Connection(#[from] ConnectionError),
}

impl ConnectError {
    /// Returns whether retrying is useless, because the configuration must change first.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Authentication(_) | Self::WireVersion { .. })
    }
}

impl From<io::Error> for ConnectError {
    fn from(cause: io::Error) -> Self {
        match find_exhausted_limit(&cause) {
            Some(descriptor_limit) => Self::OwnDescriptorLimit { descriptor_limit },
            None => Self::Connection(cause.into()),
        }
    }
}

impl From<tokio::time::error::Elapsed> for ConnectError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::Timeout
    }
}
