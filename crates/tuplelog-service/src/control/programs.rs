//! Answers the program checks that need no change of the state, and asks one worker for each new list of files.

use std::collections::BTreeMap;

use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::ids::Digest;
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::program::{ProgramCheck, ProgramCheckResult};
use tuplelog_protocol::timing::CALLS;
use tuplelog_state::control::{ControlCommand, ProgramComparison};

use super::ControlService;
use super::clock::Uptime;
use crate::{Leader, Origin};

/// A list has thousands of files, and all workers of a job open at once with the same one.
#[derive(Default)]
pub(super) struct ProgramLists {
    requests: BTreeMap<Digest, ListRequest>,
}

struct ListRequest {
    /// The assignment and the stream index that were asked.
    sender: (AssignmentId, u32),
    deadline: Uptime,
}

impl ProgramLists {
    pub fn handle_check(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        check: ProgramCheck,
        now: Uptime,
    ) {
        let result = match leader.state().compare_program(&check) {
            Ok(ProgramComparison::Known(ProgramCheckResult::Pinned)) => {
                Ok(ProgramCheckResult::Pinned)
            }
            Ok(ProgramComparison::Known(ProgramCheckResult::FilesNeeded)) => {
                self.request_list(check.list_digest, (check.assignment, check.stream_index), now)
            }
            // A deposed leader may lack the assignment, so a refusal goes through the log too.
            _ => {
                // From the next tick, another group may be asked for the same list.
                if let Some(request) =
                    self.requests.get_mut(&check.list_digest).filter(|_| check.files.is_some())
                {
                    request.deadline = now;
                }
                return leader.propose(ControlCommand::CheckProgram(check), Some(origin));
            }
        };
        leader.reply(
            origin,
            result.map(|check_result| ControlResponse::Program(check_result).into()),
        );
    }

    pub fn handle_tick(&mut self, now: Uptime) {
        self.requests.retain(|_, request| now < request.deadline);
    }

    /// A sender that has lost the answer gets it again, without a later deadline.
    fn request_list(
        &mut self,
        digest: Digest,
        sender: (AssignmentId, u32),
        now: Uptime,
    ) -> Result<ProgramCheckResult, Refusal> {
        let request = ListRequest { sender, deadline: now + CALLS.grant_timeout };
        if self.requests.entry(digest).or_insert(request).sender != sender {
            return Err(Refusal::Busy(BusyCause::AwaitingProgram));
        }
        Ok(ProgramCheckResult::FilesNeeded)
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::ids::{AssignmentEpoch, ProcessId};

    use super::*;

    #[test]
    fn one_worker_at_a_time_is_asked_for_a_list() {
        let mut lists = ProgramLists::default();
        let assignment = AssignmentId { process: ProcessId(1), epoch: AssignmentEpoch(1) };
        let mut is_asked = |digest: u8, stream_index: u32, now: Uptime| {
            lists.handle_tick(now);
            lists.request_list(Digest([digest; 16]), (assignment, stream_index), now).is_ok()
        };
        assert!(is_asked(1, 0, Uptime::ZERO) && is_asked(2, 1, Uptime::ZERO));
        assert!(
            is_asked(1, 0, CALLS.grant_timeout / 2) && !is_asked(1, 1, CALLS.grant_timeout / 2)
        );
        assert!(is_asked(1, 1, CALLS.grant_timeout));
    }
}
