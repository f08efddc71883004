//! The processes that take part in a collective.

use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::tuple::validate_name;

use crate::{ArgumentError, AsyncProcess, Result};

const MAX_GROUP_SIZE: u32 = 1 << 20;

/// A group whose name starts with this belongs to the space, even in a job.
const SPACE_PREFIX: char = '/';

/// The processes among which the name of a group is unique. It enters the call hashes, so it is
/// constant for the life of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The processes of one job. The messages that a cancelled job leaves behind match no other.
    Job(JobId),
    /// The processes of the space.
    Space,
    /// The processes of a space of control format 2 or older, whose logs and messages may be those
    /// of version 1 of the algorithms.
    Version1,
}

/// A set of processes in one job, as one of them sees it. Outside a job, or if its name starts with
/// `/`, the members may be any processes of the space.
///
/// Creating a group makes no call, so a restored program simply creates it again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    name: String,
    rank: u32,
    size: u32,
}

impl Group {
    /// Every member must give the same `name` and `size`, and a different `rank` below `size`.
    pub fn new(name: impl Into<String>, rank: u32, size: u32) -> Result<Self> {
        let name = name.into();
        validate_name(&name)?;
        if rank >= size || size > MAX_GROUP_SIZE {
            let message = format!(
                "group {name:?} has rank {rank} and size {size}; rank must be less than size, and \
                 size at most {MAX_GROUP_SIZE}"
            );
            return Err(ArgumentError::Other(message).into());
        }
        Ok(Self { name, rank, size })
    }

    /// Returns the group of `process` in its job, whose members are named `GROUP-RANK`.
    pub(crate) fn from_job(process: &AsyncProcess) -> Result<Self> {
        let name = process.name();
        if let Some((rank, size)) = process.rank().zip(process.size())
            && let Some(group_name) =
                name.strip_suffix(&format!("-{rank}")).or((size == 1).then_some(name))
        {
            return Self::new(group_name, rank, size);
        }
        let message = format!(
            "process {name:?} has no default group, which needs TUPLELOG_RANK, TUPLELOG_SIZE and a \
             name of the form GROUP-RANK; pass a group, or start the program with `tuplelog run`"
        );
        Err(ArgumentError::Other(message).into())
    }

    /// The name of the group.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The index of this member, from 0.
    pub fn rank(&self) -> u32 {
        self.rank
    }

    /// The number of members.
    pub fn size(&self) -> u32 {
        self.size
    }

    pub(crate) fn select_scope(&self, job: Option<JobId>, is_format_2_space: bool) -> Scope {
        match job.filter(|_| !self.name.starts_with(SPACE_PREFIX)) {
            Some(job) => Scope::Job(job),
            None if is_format_2_space => Scope::Version1,
            None => Scope::Space,
        }
    }

    pub(super) fn is_root(&self, root: u32) -> Result<bool> {
        let Self { name, rank, size } = self;
        if root >= *size {
            let message = format!("root is {root}; group {name:?} has ranks 0 to {}", size - 1);
            return Err(ArgumentError::Other(message).into());
        }
        Ok(root == *rank)
    }

    pub(super) fn list_other_ranks(&self) -> Vec<u32> {
        (0..self.size).filter(|&rank| rank != self.rank).collect()
    }
}
