//! The versions of the wire format and of the stored formats. docs/internals/versions.md has their rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::control::ControlRequest;
use crate::ids::AgentId;
use crate::inspect::Inspection;
use crate::message::{
    ClientMessageBody, ForwardableRequest, ForwardedRequest, RelayRequest, Request, ServerRequest,
};

/// The newest version of the wire format. It only adds variants to the earlier ones.
pub const WIRE_VERSION: u32 = 15;

/// The oldest version that a peer may have: that of release 0.8.0.
pub const OLDEST_WIRE_VERSION: u32 = 11;

/// The format in which the control shard writes its row changes and snapshots.
pub const CONTROL_FORMAT_VERSION: u8 = 10;

/// The format in which a tuple shard writes its commands and snapshots.
pub const TUPLE_FORMAT_VERSION: u8 = 6;

/// The format in which a chunk shard writes its commands and snapshots.
pub const CHUNK_FORMAT_VERSION: u8 = 2;

/// What a node or a client runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Such as `0.9.0`.
    pub name: String,
    /// Its [`WIRE_VERSION`].
    pub wire_version: u32,
}

impl Release {
    /// Returns the release of this program.
    pub fn get_own() -> Self {
        Self { name: env!("CARGO_PKG_VERSION").into(), wire_version: WIRE_VERSION }
    }

    /// Returns the release of a peer that names none.
    pub fn get_oldest() -> Self {
        Self { name: "0.8.0".into(), wire_version: OLDEST_WIRE_VERSION }
    }
}

/// What one server knows of the versions in its cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReport {
    /// Its own release.
    pub release: Release,
    /// The newest wire version whose requests it serves. No server of the cluster has an older one.
    pub active_version: u32,
    /// The agents that are connected to it, except those of the oldest release.
    pub agents: BTreeMap<AgentId, Release>,
}

impl ClientMessageBody {
    /// Returns the wire version that has added this request. Its sender gets `Refusal::Unsupported` from a server
    /// that is older.
    pub fn get_wire_version(&self) -> u32 {
        match self {
            Self::Server(ServerRequest::GetVersions | ServerRequest::ActivateVersion(_)) => 12,
            Self::Shard(_, Request::StageSlice(..) | Request::CollectSlice(..)) => 12,
            Self::Forward(ForwardedRequest { request: ForwardableRequest::Control(_), .. }) => 12,
            Self::Shard(_, Request::ReleaseValue(_) | Request::ListReleasesFrom(_)) => 13,
            Self::Shard(_, Request::InHistory(wrapped))
                if matches!(
                    wrapped.1,
                    RelayRequest::ReleaseValue(_) | RelayRequest::ListReleasesFrom(_)
                ) =>
            {
                13
            }
            Self::Shard(_, Request::Control(request))
                if matches!(**request, ControlRequest::GetRedactedJobSpec { .. }) =>
            {
                13
            }
            Self::Shard(
                _,
                Request::FetchChunkOfSpace(..)
                | Request::ReleaseAbandonedChunksOfSpace(..)
                | Request::Inspect(Inspection::ChunkOwnersOfSpace { .. }),
            ) => 14,
            Self::Shard(_, Request::Control(request))
                if matches!(
                    **request,
                    ControlRequest::GetStatusOfSpace(_)
                        | ControlRequest::ServerHeartbeatWithDrives(_)
                ) =>
            {
                14
            }
            Self::Shard(_, Request::FenceFrom(_))
            | Self::Forward(ForwardedRequest {
                request: ForwardableRequest::FenceFrom(_), ..
            }) => 15,
            Self::Shard(_, Request::Control(request))
                if matches!(**request, ControlRequest::ServerHeartbeatWithAges(_)) =>
            {
                15
            }
            _ => OLDEST_WIRE_VERSION,
        }
    }

    /// Returns whether a server with `active_version` serves this request. Otherwise its effects could reach a
    /// server of an earlier release, or prevent the return to that.
    pub fn is_active_in(&self, active_version: u32) -> bool {
        self.get_wire_version() <= active_version
            || matches!(
                self,
                Self::Server(ServerRequest::GetVersions | ServerRequest::ActivateVersion(_))
            )
    }
}
