//! Groups: the fixed sets of processes that make collectives.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{Digest, GroupId, Incarnation, ProcessId};

/// In version 2 of the collectives, a name that starts with this is unique in the space, not in the job.
pub const SPACE_PREFIX: char = '/';

/// A group and a position in it. The abort of a collective stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSpec {
    /// The name under which the members find each other.
    pub name: String,
    /// The index of the process among the members.
    pub rank: u32,
    /// The number of members.
    pub size: u32,
}

/// The position of a process in a group that has formed. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Distinguishes the messages of the group from those of any other with its name.
    pub group: GroupId,
    /// As in [`GroupSpec`].
    pub rank: u32,
    /// As in [`GroupSpec`].
    pub size: u32,
    /// Identifies the list of members. `None` for a group that formed before control format 8.
    pub members_digest: Option<Digest>,
}

/// The groups of one process, by name.
pub type Memberships = BTreeMap<String, Membership>;

/// Forms a group, if each of `members` is current and has no group called `name`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formation {
    /// The name of the group.
    pub name: String,
    /// As in [`Membership`].
    pub members_digest: Digest,
    /// The members in rank order.
    pub members: Vec<(ProcessId, Incarnation)>,
}
