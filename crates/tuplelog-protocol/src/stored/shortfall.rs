//! What a request lacks on a full cluster.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Something of which a server has a limited amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    /// The quota or the file system of its data directory.
    Disk,
    /// The memory limit of one of its logs.
    Memory,
}

/// How much of a resource a request may use. Each priority has a reserve that the lower ones cannot use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// A put that lengthens a backlog. It has only the budget for live tuples.
    #[default]
    Backlog,
    /// A put into the guaranteed share of its tag.
    TagShare,
    /// A put that a call awaits or that replaces what its process took, a `record`, or a read.
    Drain,
    /// A checkpoint. No memory limit applies to this priority.
    Checkpoint,
}

/// Why a request waits for capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// The resource that is short.
    pub resource: Resource,
    /// The priority of the request.
    pub priority: Priority,
    /// What the request needs of one server, or a flush of the cluster.
    pub needed_bytes: u64,
    /// What must be freed or added first. It includes what older requests wait for.
    pub missing_bytes: u64,
}

impl fmt::Display for Shortfall {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { resource, priority, needed_bytes, missing_bytes } = *self;
        let (resource, option) = match resource {
            Resource::Disk => ("disk", "--disk-quota"),
            Resource::Memory => ("memory", "--memory-limit"),
        };
        let request = if priority == Priority::Checkpoint { "checkpoint" } else { "call" };
        let reason = match missing_bytes {
            0 => "other requests use or await the rest".to_owned(),
            _ => format!("the shortfall is {missing_bytes} bytes"),
        };
        write!(
            formatter,
            "the servers are out of {resource}: a {request} needs {needed_bytes} bytes, and \
             {reason}; take tuples, checkpoint, delete a space, raise {option}, or add servers"
        )
    }
}
