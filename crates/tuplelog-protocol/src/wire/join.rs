//! How a process joins a group.

use serde::{Deserialize, Serialize};

use crate::codec;
use crate::group::{GroupSpec, Membership};
use crate::ids::{Digest, Incarnation, ProcessId};

/// Stands for the list of the members of a group, whatever its length.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberList {
    /// Covers the names in their order, and the stream index.
    pub digest: Digest,
    /// The name after that of the caller, or else the first.
    pub next_member: String,
}

impl MemberList {
    /// Describes `names` for a stream of the member with `rank`. The digest is a stored format.
    pub fn new(names: &[String], rank: usize, stream_index: u32) -> Self {
        let digest = Digest::compute(&codec::encode(&(stream_index, names)));
        Self { digest, next_member: names[(rank + 1) % names.len()].clone() }
    }
}

/// Waits until every listed process is waiting with the same list. Nothing is logged before that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// The caller.
    pub process: ProcessId,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// The group, and the rank of the caller.
    pub group: GroupSpec,
    /// Its members.
    pub members: MemberList,
}

/// The answer to a [`Join`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinResult {
    /// The process is a member of a group with that name.
    Joined(Membership),
    /// The leader has forgotten the request, which must be sent again. `absence` names the ranks that
    /// the group has long been waiting for.
    Retry {
        /// Only one member gets it.
        absence: Option<String>,
    },
    /// A listed process gives another list, as this says.
    Conflict(String),
}
