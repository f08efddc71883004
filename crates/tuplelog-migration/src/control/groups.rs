//! The membership of processes in groups.
//!
//! No member logs a call of a collective before its group has formed. So a wrong size or rank leaves
//! nothing that a corrected program would have to repeat, and a process never gets a message from
//! outside the group that it formed.

use crate::control::Refusal;
use crate::types::group::{Formation, Membership, Memberships, SPACE_PREFIX};
use serde::{Deserialize, Serialize};
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId, SpaceId};

use super::ControlState;

/// What a process has in order to form groups.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Groups {
    /// The job that created the process or its original, itself or through a worker.
    #[serde(with = "AddedIn::<3>")]
    pub job: Option<JobId>,
    /// See `Opened::memberships`.
    #[serde(with = "AddedIn::<4>")]
    pub memberships: Option<Memberships>,
}

impl Groups {
    pub(crate) fn new(job: Option<JobId>) -> Self {
        Self { job, memberships: Some(Memberships::new()) }
    }

    /// Returns those of a process that the owner of these opens or spawns.
    pub(crate) fn inherit(&self) -> Self {
        Self { job: self.job, memberships: self.memberships.as_ref().map(|_| Memberships::new()) }
    }
}

/// Whether a process has a group with a given name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupLookup {
    /// It has.
    Member(Membership),
    /// It may form one with processes that have the same scope.
    Candidate(GroupScope),
}

/// The space, and the job unless the name belongs to the space.
pub type GroupScope = (SpaceId, Option<JobId>);

impl ControlState {
    /// Looks up the group `name` of a process. A membership and a final refusal are permanent, so
    /// a deposed leader gives no wrong answer.
    pub(crate) fn find_group(
        &self,
        id: ProcessId,
        incarnation: Incarnation,
        name: &str,
    ) -> Result<GroupLookup, Refusal> {
        let process = match self.get_process(id).filter(|process| !process.is_finished()) {
            Some(process) if process.incarnation == incarnation => process,
            Some(process) if process.incarnation > incarnation => {
                return Err(Refusal);
            }
            None if id <= self.tables.last_process => return Err(Refusal),
            _ => return Err(Refusal),
        };
        let memberships = process.groups.memberships.as_ref().ok_or(Refusal)?;
        let job = process.groups.job.filter(|_| !name.starts_with(SPACE_PREFIX));
        Ok(match memberships.get(name) {
            Some(&membership) => GroupLookup::Member(membership),
            None => GroupLookup::Candidate((process.space, job)),
        })
    }

    /// Returns whether a group called `name` has formed in the scope of process `id` after that was created.
    /// If it is no member, it has the rank of one, and only chance has decided between the two.
    pub(crate) fn has_missed_group(&self, id: ProcessId, name: &str) -> bool {
        let job = self.get_member(id).map(|(_, job)| &self.tables.jobs.records[&job]);
        let space =
            self.get_space_scope(id, name).and_then(|id| self.tables.spaces.records.get(&id));
        let newest_in_job = job.and_then(|job| {
            let groups = job.formed_groups_by_space.get(&self.get_process(id)?.space);
            groups.and_then(|groups| groups.get(name)).max(job.formed_groups.get(name))
        });
        let newest_in_space = space.and_then(|space| space.formed_groups.get(name));
        newest_in_job.max(newest_in_space).is_some_and(|&newest| id <= newest)
    }

    /// Returns the space of process `id`, unless its group `name` belongs to its job.
    fn get_space_scope(&self, id: ProcessId, name: &str) -> Option<SpaceId> {
        let process = self.get_process(id)?;
        (process.groups.job.is_none() || name.starts_with(SPACE_PREFIX)).then_some(process.space)
    }

    pub(super) fn form_group(&mut self, Formation { name, members }: Formation) {
        let is_candidate = |&(id, incarnation): &(ProcessId, Incarnation)| {
            matches!(self.find_group(id, incarnation, &name), Ok(GroupLookup::Candidate(_)))
                && (members.len() == 1 || !self.has_missed_group(id, &name))
        };
        if !members.iter().all(is_candidate) {
            return;
        }
        if let [(id, _), _, ..] = members[..]
            && !name.starts_with(SPACE_PREFIX)
            && let Some(space) = self.get_process(id).map(|process| process.space)
            && let Some(job) =
                self.get_member(id).and_then(|(_, job)| self.tables.jobs.get_mut(job))
        {
            let groups = if self.format >= 5 {
                job.formed_groups_by_space.entry(space).or_default()
            } else {
                &mut job.formed_groups
            };
            groups.insert(name.clone(), self.tables.last_process);
        }
        if self.format >= 5
            && let [(id, _), _, ..] = members[..]
            && let Some(space) = self.get_space_scope(id, &name)
            && let Some(record) = self.tables.spaces.records.get_mut(&space)
        {
            record.formed_groups.insert(name.clone(), self.tables.last_process);
        }
        self.tables.last_group = self.tables.last_group.next();
        let (group, size) = (self.tables.last_group, members.len() as u32);
        for (rank, (id, _)) in (0..).zip(members) {
            let process = self.tables.processes.get_mut(&id);
            let memberships = process.and_then(|process| process.groups.memberships.as_mut());
            let memberships = memberships.expect("a candidate has memberships");
            memberships.insert(name.clone(), Membership { group, rank, size });
        }
    }
}
