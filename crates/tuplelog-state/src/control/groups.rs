//! The membership of processes in groups.
//!
//! No member logs a call of a collective before its group has formed. So a wrong size or rank leaves
//! nothing that a corrected program would have to repeat, and a process never gets a message from
//! outside the group that it formed.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::group::{Formation, Membership, Memberships, SPACE_PREFIX};
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId, SpaceId};
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::ControlState;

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
    pub fn find_group(
        &self,
        id: ProcessId,
        incarnation: Incarnation,
        name: &str,
    ) -> Result<GroupLookup, Refusal> {
        let process = match self.tables.logs.get(&id) {
            Some(process) if process.incarnation == incarnation => process,
            Some(process) if process.incarnation > incarnation => {
                return Err(Refusal::Fenced { current: process.incarnation });
            }
            None if id <= self.tables.last_process => return Err(Refusal::Finished),
            _ => return Err(Refusal::Busy(BusyCause::Overloaded)),
        };
        let memberships = process.groups.memberships.as_ref().ok_or_else(|| {
            Refusal::Invalid(format!(
                "process {id} is older than control format 4, and has no groups"
            ))
        })?;
        let job = process.groups.job.filter(|_| !name.starts_with(SPACE_PREFIX));
        Ok(match memberships.get(name) {
            Some(&membership) => GroupLookup::Member(membership),
            None => GroupLookup::Candidate((process.space, job)),
        })
    }

    pub(super) fn form_group(&mut self, Formation { name, members }: Formation) {
        let is_candidate = |&(id, incarnation): &(ProcessId, Incarnation)| {
            matches!(self.find_group(id, incarnation, &name), Ok(GroupLookup::Candidate(_)))
        };
        if !members.iter().all(is_candidate) {
            return;
        }
        self.tables.last_group = self.tables.last_group.next();
        let (group, size) = (self.tables.last_group, members.len() as u32);
        for (rank, (id, _)) in (0..).zip(members) {
            let process = self.tables.logs.get_mut(&id);
            let memberships = process.and_then(|process| process.groups.memberships.as_mut());
            let memberships = memberships.expect("a candidate has memberships");
            memberships.insert(name.clone(), Membership { group, rank, size });
        }
    }
}
