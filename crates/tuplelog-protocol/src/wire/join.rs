//! How a process joins a group.

use serde::{Deserialize, Serialize};

use crate::group::{GroupSpec, Membership};
use crate::ids::{Incarnation, ProcessId};

/// Waits until one process for each rank is waiting. Nothing is logged before that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// The caller.
    pub process: ProcessId,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// The group, and the rank of the caller.
    pub group: GroupSpec,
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
    /// The waiting processes disagree about the size or the ranks, in this way.
    Conflict(String),
}
