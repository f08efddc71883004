//! Groups: the fixed sets of processes that make collectives.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use tuplelog_protocol::ids::{GroupId, Incarnation, ProcessId};

/// A group whose name starts with this may have members from any job of the space.
pub const SPACE_PREFIX: char = '/';

/// The position of a process in a group that has formed. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Distinguishes the messages of the group from those of any other with its name.
    pub group: GroupId,
    /// As in [`GroupSpec`].
    pub rank: u32,
    /// As in [`GroupSpec`].
    pub size: u32,
}

/// The groups of one process, by name.
pub type Memberships = BTreeMap<String, Membership>;

/// Forms a group, if each of `members` is current and has no group called `name`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formation {
    /// The name of the group.
    pub name: String,
    /// The members in rank order.
    pub members: Vec<(ProcessId, Incarnation)>,
}
