//! The groups of a process. A membership never changes, so a join needs no entry in the log.

use tuplelog_protocol::control::{ControlRequest, ControlResponse, GroupOrigin};
use tuplelog_protocol::group::{GroupSpec, Membership, Memberships};
use tuplelog_protocol::ids::{GroupId, ShardId};
use tuplelog_protocol::join::{Join, JoinResult, MemberList};
use tuplelog_protocol::limits::MAX_GROUP_COUNT;
use tuplelog_protocol::message::{Refusal, Response};

use crate::context::{Context, Purpose, expect_control, reject_response};
use crate::error::Error;

pub(crate) struct Groups {
    /// As in `Opened::memberships`.
    pub memberships: Option<Memberships>,
    /// As in `Opened::group_origin`.
    pub origin: GroupOrigin,
    /// The argument of the outstanding `Call::JoinGroup`.
    pub requested: Option<(GroupSpec, Option<MemberList>)>,
    /// Without `memberships`, the lists that this incarnation has registered.
    pub registrations: Memberships,
    /// Whether `memberships` may lack a group of the log. Without a fence, the process can form one
    /// between the open and the gather.
    pub may_be_stale: bool,
}

impl Groups {
    /// Completes the outstanding join, if the process is a member. A group from before control format 8
    /// has no stored list, so the control shard checks that once the process `is_live`.
    pub fn poll_membership(&mut self, is_live: bool) -> Result<Option<GroupId>, Error> {
        let (requested, members) = self.requested.as_ref().expect("a join is outstanding");
        let digest = members.as_ref().map(|members| members.digest);
        let memberships = self.memberships.as_ref().unwrap_or(&self.registrations);
        let group = match memberships.get(&requested.name) {
            Some(&Membership { group, rank, size, members_digest }) => {
                if (rank, size) != (requested.rank, requested.size)
                    || digest.zip(members_digest).is_some_and(|(given, known)| given != known)
                {
                    return Err(self.build_error(&format!(
                        "this process has rank {} of {} in its list, but the group has formed with \
                         another list, in which it has rank {rank} of {size}; another group needs \
                         another name",
                        requested.rank, requested.size
                    )));
                }
                (members_digest.is_some() || digest.is_none() || !is_live).then_some(group)
            }
            None => (self.memberships.is_none() && !is_live).then_some(GroupId(0)),
        };
        self.requested.take_if(|_| group.is_some());
        Ok(group)
    }

    /// Sends the outstanding join.
    pub fn send_join(&self, context: &mut Context) -> Result<(), Error> {
        let (group, members) = self.requested.clone().expect("a join is outstanding");
        if self.memberships.as_ref().is_some_and(|groups| {
            groups.len() >= MAX_GROUP_COUNT && !groups.contains_key(&group.name)
        }) {
            return Err(self.build_error(&format!(
                "this process has {MAX_GROUP_COUNT} groups, which is the limit; use each group for \
                 many collectives"
            )));
        }
        let Context { process, incarnation, .. } = *context;
        let members = members.ok_or_else(|| self.build_error("this process is no member"))?;
        let request = ControlRequest::JoinGroup(Join { process, incarnation, group, members });
        context.send_control(request, Purpose::Join);
        Ok(())
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        response: Response,
    ) -> Result<(), Error> {
        let result = match expect_control(response)? {
            ControlResponse::Join(result) => result,
            ControlResponse::Opened(opened) if opened.process == context.process => {
                (self.memberships, self.may_be_stale) = (opened.memberships, false);
                return Ok(());
            }
            ControlResponse::Opened(_) => return Err(context.convert_refusal(Refusal::Finished)),
            _ => return Err(reject_response(ShardId::CONTROL, "the result of a join")),
        };
        let name = &self.requested.as_ref().expect("a join is outstanding").0.name;
        match result {
            JoinResult::Joined(membership) => {
                self.memberships
                    .as_mut()
                    .unwrap_or(&mut self.registrations)
                    .insert(name.clone(), membership);
            }
            JoinResult::Retry { absence: None } => {}
            JoinResult::Retry { absence: Some(absence) } => {
                context.warning = Some(format!(
                    "group {name:?} waits to form; {absence}; each listed process must give this name and list"
                ));
            }
            JoinResult::Conflict(conflict) => {
                return Err(
                    self.build_error(&format!("{conflict}; every member must give the same list"))
                );
            }
        }
        Ok(())
    }

    fn build_error(&self, cause: &str) -> Error {
        let group = self.requested.as_ref().expect("a join is outstanding").0.name.clone();
        let cause = format!("{cause}; nothing was sent, so correct the program and resume");
        Error::Collective { group, cause }
    }
}
