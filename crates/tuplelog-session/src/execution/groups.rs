//! The groups of a process. A membership never changes, so a join needs no entry in the log.

use tuplelog_protocol::control::{ControlRequest, ControlResponse, GroupOrigin};
use tuplelog_protocol::group::{GroupSpec, Membership, Memberships};
use tuplelog_protocol::ids::{GroupId, ShardId};
use tuplelog_protocol::join::{Join, JoinResult};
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
    pub requested: Option<GroupSpec>,
    /// Whether `memberships` may lack a group of the log. Without a fence, the process can form one
    /// between the open and the gather.
    pub may_be_stale: bool,
}

impl Groups {
    /// Completes the outstanding join, if the process is a member.
    pub fn poll_membership(&mut self) -> Result<Option<GroupId>, Error> {
        let requested = self.requested.as_ref().expect("a join is outstanding");
        let memberships = self.memberships.as_ref();
        let Some(&Membership { group, rank, size }) =
            memberships.and_then(|memberships| memberships.get(&requested.name))
        else {
            return Ok(None);
        };
        if (rank, size) != (requested.rank, requested.size) {
            return Err(self.build_error(&format!(
                "this process gives rank {} and size {}, but the group has formed with rank {rank} \
                 and size {size} for it; another group needs another name",
                requested.rank, requested.size
            )));
        }
        self.requested = None;
        Ok(Some(group))
    }

    /// Sends the outstanding join.
    pub fn send_join(&self, context: &mut Context) -> Result<(), Error> {
        if self.memberships.as_ref().is_some_and(|groups| groups.len() >= MAX_GROUP_COUNT) {
            return Err(self.build_error(&format!(
                "this process has {MAX_GROUP_COUNT} groups, which is the limit; use each group for \
                 many collectives"
            )));
        }
        let Context { process, incarnation, .. } = *context;
        let group = self.requested.clone().expect("a join is outstanding");
        let request = ControlRequest::JoinGroup(Join { process, incarnation, group });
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
        let name = &self.requested.as_ref().expect("a join is outstanding").name;
        match result {
            JoinResult::Joined(membership) => {
                self.memberships.get_or_insert_default().insert(name.clone(), membership);
            }
            JoinResult::Retry { absence: None } => {}
            JoinResult::Retry { absence: Some(absence) } => {
                context.warning = Some(format!(
                    "group {name:?} waits to form; {absence}; each rank needs a running process that \
                     has not formed another group with this name"
                ));
            }
            JoinResult::Conflict(conflict) => {
                return Err(self.build_error(&format!(
                    "{conflict}; the members must give one size and different ranks"
                )));
            }
        }
        Ok(())
    }

    fn build_error(&self, cause: &str) -> Error {
        let group = self.requested.as_ref().expect("a join is outstanding").name.clone();
        let cause = format!("{cause}; nothing was sent, so correct the program and resume");
        Error::Collective { group, cause }
    }
}
