//! The processes that take part in a collective.

use tuplelog_protocol::group::GroupSpec;
use tuplelog_protocol::limits::MAX_GROUP_SIZE;
use tuplelog_protocol::tuple::validate_name;

use super::ResultLayout;
use crate::{ArgumentError, AsyncProcess, Result};

/// A set of processes, as one of them sees it. It forms in its first collective, from the running
/// processes of one job that give its name, and then keeps those members. If the name starts with `/`,
/// they may be any processes of the space.
///
/// Creating a group makes no call, so a restored program simply creates it again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    name: String,
    rank: u32,
    size: u32,
    pub(super) result_layout: Option<ResultLayout>,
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
        Ok(Self { name, rank, size, result_layout: None })
    }

    /// Makes all members abort a broadcast or a reduction whose result for this member would not have
    /// `layout`. Otherwise they would continue, while this one could not store the result.
    #[must_use]
    pub fn with_result_layout(self, layout: ResultLayout) -> Self {
        Self { result_layout: Some(layout), ..self }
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

    pub(super) fn is_root(&self, root: u32) -> Result<bool> {
        let Self { name, rank, size, .. } = self;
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

impl From<&Group> for GroupSpec {
    fn from(Group { name, rank, size, .. }: &Group) -> Self {
        Self { name: name.clone(), rank: *rank, size: *size }
    }
}
