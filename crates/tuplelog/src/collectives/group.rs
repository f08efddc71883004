//! The processes that take part in a collective.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use tuplelog_protocol::ensemble::{EnsemblePosition, split_member_name};
use tuplelog_protocol::group::GroupSpec;
use tuplelog_protocol::join::MemberList;
use tuplelog_protocol::limits::{MAX_ELASTIC_RANK_COUNT, MAX_GROUP_SIZE};
use tuplelog_protocol::tuple::validate_name;

use super::ResultLayout;
use crate::async_process::Identity;
use crate::{ArgumentError, Result};

/// An element of the list of a [`Group`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupMember {
    /// The worker with this rank in the job group of the caller.
    JobRank(u32),
    /// The process with this name in the space.
    Name(String),
}

impl From<u32> for GroupMember {
    fn from(rank: u32) -> Self {
        Self::JobRank(rank)
    }
}

impl From<String> for GroupMember {
    fn from(name: String) -> Self {
        Self::Name(name)
    }
}

impl From<&str> for GroupMember {
    fn from(name: &str) -> Self {
        Self::Name(name.into())
    }
}

/// An ordered list of processes. The rank of a member is its index. The group forms in its first
/// collective, once every listed process has given the same name and list. Of a worker with several
/// streams, the member is the stream with the index of the caller.
///
/// Creating a group makes no call, so a restored program simply creates it again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    name: String,
    members: Members,
    result_layout: Option<ResultLayout>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Members {
    /// The job ranks below this.
    JobRanks(u32),
    Listed(Arc<[GroupMember]>),
}

impl Group {
    /// `members` are job ranks or process names, such as `4..8` or `["ocean-0", "coupler"]`.
    pub fn new(
        name: impl Into<String>,
        members: impl IntoIterator<Item: Into<GroupMember>>,
    ) -> Result<Self> {
        let name = name.into();
        validate_name(&name)?;
        let members = members.into_iter().take(MAX_GROUP_SIZE as usize + 1).map(Into::into);
        let members = Arc::<[_]>::from_iter(members);
        if members.is_empty() || members.len() > MAX_GROUP_SIZE as usize {
            return reject_group(format!("group {name:?} must have 1 to {MAX_GROUP_SIZE} members"));
        }
        Ok(Self { name, members: Members::Listed(members), result_layout: None })
    }

    /// Makes all members abort a broadcast or a reduction whose result for this member would not have
    /// `layout`. Otherwise they would continue, while this one could not store the result.
    #[must_use]
    pub fn with_result_layout(self, layout: ResultLayout) -> Self {
        Self { result_layout: Some(layout), ..self }
    }

    /// Returns the group of `process` in its job.
    pub(crate) fn from_job(process: &Identity) -> Result<Self> {
        if let Some(EnsemblePosition { group, .. }) = &process.ensemble {
            return reject_group(format!(
                "group {group:?} is elastic, so its workers have no default group; pass a group of \
                 the ranks that `update_members` returns"
            ));
        }
        let (name, size) = get_job_group(process)?;
        Ok(Self { name: name.into(), members: Members::JobRanks(size), result_layout: None })
    }

    /// The name of the group.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The number of members.
    pub fn size(&self) -> u32 {
        match &self.members {
            Members::JobRanks(size) => *size,
            Members::Listed(members) => members.len() as u32,
        }
    }

    fn list_names(&self, process: &Identity) -> Result<Vec<String>> {
        let format_name = |rank: u32| match get_job_group(process)? {
            (job_group, _) if process.ensemble.is_some() => Ok(format!("{job_group}-{rank}")),
            (_, size) if rank >= size => reject_group(format!(
                "group {:?} lists job rank {rank}; the job has ranks 0 to {}",
                self.name,
                size - 1
            )),
            (_, 1) => Ok(process.name.clone()),
            (job_group, _) => Ok(format!("{job_group}-{rank}")),
        };
        match &self.members {
            Members::JobRanks(size) => (0..*size).map(format_name).collect(),
            Members::Listed(members) => (members.iter())
                .map(|member| match member {
                    GroupMember::JobRank(rank) => format_name(*rank),
                    GroupMember::Name(name) => Ok(validate_name(name).map(|()| name.clone())?),
                })
                .collect(),
        }
    }
}

/// Returns the name and the size of the job group of `process`, whose members are named `GROUP-RANK`.
fn get_job_group(Identity { name, group_position, .. }: &Identity) -> Result<(&str, u32)> {
    if let Some(position) = group_position
        && let Some(group_name) = (name.strip_suffix(&format!("-{}", position.rank)))
            .or((position.size == 1).then_some(name))
    {
        return Ok((group_name, position.size));
    }
    reject_group(format!(
        "process {name:?} has no default group and no job ranks, which need TUPLELOG_RANK, \
         TUPLELOG_SIZE and a name of the form GROUP-RANK; pass a group of process names, or start \
         the program with `tuplelog run`"
    ))
}

/// A process outside the elastic group would not learn of its changes, so no group may have both kinds.
fn list_elastic_ranks(own: &EnsemblePosition, group: &str, names: &[String]) -> Result<Arc<[u32]>> {
    let get_rank = |name: &String| match split_member_name(name) {
        Some((job_group, rank)) if job_group == own.group && rank < MAX_ELASTIC_RANK_COUNT => {
            Ok(rank)
        }
        _ => reject_group(format!(
            "group {group:?} lists {name:?}, which is no member of the elastic group {:?}; exchange \
             tuples with it instead",
            own.group
        )),
    };
    names.iter().map(get_rank).collect()
}

fn reject_group<T>(message: String) -> Result<T> {
    Err(ArgumentError::Other(message).into())
}

/// The last group of each name that one process has used, so that a collective need not hash its list.
#[derive(Default)]
pub(crate) struct GroupCache(BTreeMap<String, (Members, BoundGroup)>);

impl GroupCache {
    pub fn bind_group(&mut self, process: &Identity, group: &Group) -> Result<BoundGroup> {
        let Group { name, members, result_layout } = group;
        if self.0.get(name).is_none_or(|(cached_members, _)| cached_members != members) {
            let names = group.list_names(process)?;
            let mut bound = BoundGroup::new(name, &names, &process.name, process.stream_index)?;
            if let Some(position) = &process.ensemble {
                bound.elastic_ranks = Some(list_elastic_ranks(position, name, &names)?);
            }
            self.0.insert(name.clone(), (members.clone(), bound));
        }
        Ok(BoundGroup { result_layout: result_layout.clone(), ..self.0[name].1.clone() })
    }
}

/// A group, as one of its members sees it.
#[derive(Clone, Debug)]
pub struct BoundGroup {
    /// Its name, its size and the rank of that member.
    pub spec: GroupSpec,
    /// `None` for a group that is known to have formed.
    pub members: Option<MemberList>,
    pub(super) result_layout: Option<ResultLayout>,
    /// The job ranks of its members, if those belong to an elastic group.
    pub(super) elastic_ranks: Option<Arc<[u32]>>,
}

impl BoundGroup {
    /// Binds the group `name` of the processes `names` to a stream of the process `own_name`.
    pub fn new(name: &str, names: &[String], own_name: &str, stream_index: u32) -> Result<Self> {
        let mut distinct_names = HashSet::with_capacity(names.len());
        if let Some(repeated) = names.iter().find(|name| !distinct_names.insert(*name)) {
            return reject_group(format!("group {name:?} lists process {repeated:?} twice"));
        }
        let Some(rank) = names.iter().position(|name| name == own_name) else {
            return reject_group(format!(
                "group {name:?} does not list process {own_name:?}; only its members may use it"
            ));
        };
        let spec = GroupSpec { name: name.into(), rank: rank as u32, size: names.len() as u32 };
        Ok(Self { members: Some(MemberList::new(names, rank, stream_index)), ..spec.into() })
    }

    pub(crate) fn name(&self) -> &str {
        &self.spec.name
    }

    pub(crate) fn rank(&self) -> u32 {
        self.spec.rank
    }

    pub(crate) fn size(&self) -> u32 {
        self.spec.size
    }

    pub(super) fn is_root(&self, root: u32) -> Result<bool> {
        let GroupSpec { name, rank, size } = &self.spec;
        if root >= *size {
            return reject_group(format!(
                "root is {root}; group {name:?} has ranks 0 to {}",
                size - 1
            ));
        }
        Ok(root == *rank)
    }

    pub(super) fn list_other_ranks(&self) -> Vec<u32> {
        (0..self.size()).filter(|&rank| rank != self.rank()).collect()
    }
}

impl From<GroupSpec> for BoundGroup {
    fn from(spec: GroupSpec) -> Self {
        Self { spec, members: None, result_layout: None, elastic_ranks: None }
    }
}
