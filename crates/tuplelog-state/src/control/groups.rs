//! The membership of processes in groups.
//!
//! No member logs a call of a collective before its group has formed. So a wrong list leaves
//! nothing that a corrected program would have to repeat, and a process never gets a message from
//! outside the group that it formed.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::group::{Formation, Membership, Memberships, SPACE_PREFIX};
use tuplelog_protocol::ids::{GroupId, Incarnation, JobId, ProcessId, SpaceId};
use tuplelog_protocol::join::{Join, JoinResult};
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::ControlState;
use super::logs::Log;

/// What a process has in order to form groups.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Groups {
    /// The job that created the process or its original, itself or through a worker.
    pub job: Option<JobId>,
    /// See [`Opened::memberships`](tuplelog_protocol::control::Opened::memberships).
    pub memberships: Option<Memberships>,
}

impl Groups {
    pub fn new(job: Option<JobId>) -> Self {
        Self { job, memberships: Some(Memberships::new()) }
    }

    /// Returns those of a process that the owner of these spawns, or of a further stream.
    pub fn inherit(&self) -> Self {
        Self { job: self.job, memberships: self.memberships.as_ref().map(|_| Memberships::new()) }
    }
}

/// What the state says about a [`Join`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupLookup {
    /// This is its answer.
    Decided(JoinResult),
    /// The process may form the group with others of this space.
    Candidate(SpaceId),
    /// The process is older than control format 4, and the name has no list yet. Its collectives form no
    /// group, and need not wait for each member. So a [`Formation`] of it alone registers the list.
    Unregistered,
}

impl Log {
    pub(super) fn get_membership(&self, name: &str) -> Option<&Membership> {
        self.groups.memberships.as_ref()?.get(name)
    }

    /// Returns what distinguishes the messages of the group `name` in versions 1 and 2.
    fn get_legacy_group_key(&self, name: &str) -> (Option<JobId>, String) {
        (self.groups.job.filter(|_| !name.starts_with(SPACE_PREFIX)), name.into())
    }
}

impl ControlState {
    /// A membership, a registered list and a final refusal are permanent, so a deposed leader gives no
    /// wrong answer.
    pub fn find_group(&self, join: &Join) -> Result<GroupLookup, Refusal> {
        let log = self.get_joining_log(join.process, join.incarnation)?;
        let (name, members_digest) = (&join.group.name, Some(join.members.digest));
        let result = match log.get_membership(name) {
            Some(&own) if own.members_digest.is_some() => JoinResult::Joined(own),
            Some(&own) if self.is_next_in_group(join, own) => {
                JoinResult::Joined(Membership { members_digest, ..own })
            }
            Some(_) => JoinResult::Conflict(self.describe_conflict(join)),
            None if log.groups.memberships.is_some() => {
                return Ok(GroupLookup::Candidate(log.space));
            }
            None => {
                let digests = &self.tables.spaces.get(log.space)?.legacy_group_digests;
                let (group, rank, size) = (GroupId(0), join.group.rank, join.group.size);
                match digests.get(&log.get_legacy_group_key(name)) {
                    None => return Ok(GroupLookup::Unregistered),
                    Some(digest) if *digest == join.members.digest => {
                        JoinResult::Joined(Membership { group, rank, size, members_digest })
                    }
                    Some(_) => JoinResult::Conflict(
                        "another process from before release 0.3.0 has given other members for it"
                            .into(),
                    ),
                }
            }
        };
        Ok(GroupLookup::Decided(result))
    }

    /// Returns the stream that `join` lists after its caller.
    pub fn find_next_member(&self, join: &Join) -> Option<ProcessId> {
        let log = self.tables.logs.get(&join.process)?;
        self.find_log(log.space, &join.members.next_member, log.stream_index)
    }

    /// Returns whether process `id` has formed the group of `join` with another list.
    pub fn has_other_members(&self, id: ProcessId, join: &Join) -> bool {
        let membership =
            self.tables.logs.get(&id).and_then(|log| log.get_membership(&join.group.name));
        membership.is_some_and(|other| other.members_digest != Some(join.members.digest))
    }

    /// Says that the process after the caller of `join` has another list.
    pub fn describe_conflict(&self, Join { process, group, members, .. }: &Join) -> String {
        format!(
            "process {:?} lists {:?} as rank {} of {}, but that process has other members for it",
            self.get_process_name(*process).unwrap_or_default(),
            members.next_member,
            (group.rank + 1) % group.size,
            group.size
        )
    }

    /// Checks a list against a group that formed without one. A member that has finished has no rank.
    fn is_next_in_group(&self, join: &Join, own: Membership) -> bool {
        let expected = Membership { rank: (own.rank + 1) % own.size, ..own };
        self.find_next_member(join).is_some_and(|id| {
            (self.tables.logs.get(&id))
                .is_none_or(|log| log.get_membership(&join.group.name) == Some(&expected))
        })
    }

    fn get_joining_log(&self, id: ProcessId, incarnation: Incarnation) -> Result<&Log, Refusal> {
        match self.tables.logs.get(&id) {
            Some(log) if log.incarnation == incarnation => Ok(log),
            Some(log) if log.incarnation > incarnation => Err(log.build_fenced_refusal()),
            None if id <= self.tables.last_process => Err(Refusal::Finished),
            _ => Err(Refusal::Busy(BusyCause::Overloaded)),
        }
    }

    pub(super) fn form_group(&mut self, Formation { name, members_digest, members }: Formation) {
        let get_log = |&(id, incarnation): &(ProcessId, Incarnation)| {
            self.get_joining_log(id, incarnation)
                .ok()
                .filter(|log| log.get_membership(&name).is_none())
        };
        let Some(logs) = members.iter().map(get_log).collect::<Option<Vec<_>>>() else { return };
        if let Some(log) = logs.iter().find(|log| log.groups.memberships.is_none()) {
            let (space, key) = (log.space, log.get_legacy_group_key(&name));
            let record = self.tables.spaces.get_mut(space).expect("the space of a log exists");
            if !record.legacy_group_digests.contains_key(&key) {
                record.legacy_group_digests.insert(key, members_digest);
            }
            return;
        }
        self.tables.last_group = self.tables.last_group.next();
        let (group, size) = (self.tables.last_group, members.len() as u32);
        for (rank, (id, _)) in (0..).zip(members) {
            let membership = Membership { group, rank, size, members_digest: Some(members_digest) };
            let memberships = self.get_log_mut(id).groups.memberships.as_mut();
            memberships.expect("a candidate has memberships").insert(name.clone(), membership);
        }
    }
}
