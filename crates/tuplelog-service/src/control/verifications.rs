//! The workers of resumed jobs that wait until every process has checked its log (R26).

use std::collections::BTreeMap;

use tuplelog_protocol::control::JobRun;
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::message::Response;
use tuplelog_state::control::{ControlCommand, ControlState};

use super::ControlService;
use super::clock::Uptime;
use crate::{Leader, Origin};

#[derive(Default)]
struct Verification {
    waiting: BTreeMap<Origin, Waiter>,
    /// Since when no agent could start any awaited process.
    stalled_since: Option<Uptime>,
}

struct Waiter {
    /// The member whose worker has opened the waiting process, if that is a child.
    parent: Option<ProcessId>,
    /// `None` until the next tick.
    since: Option<Uptime>,
}

#[derive(Default)]
pub(super) struct Verifications(BTreeMap<JobRun, Verification>);

impl Verifications {
    pub fn handle_request(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        run: JobRun,
        parent: Option<ProcessId>,
    ) {
        self.0
            .entry(run)
            .or_default()
            .waiting
            .entry(origin)
            .or_insert(Waiter { parent, since: None });
        self.answer_ended(leader);
    }

    pub fn answer_ended(&mut self, leader: &mut impl Leader<ControlService>) {
        self.0.retain(|&run, verification| {
            let result = leader.state().is_verified(run);
            if result != Ok(false) {
                let result = result.clone().map(|_| Response::Done);
                verification
                    .waiting
                    .keys()
                    .for_each(|&origin| leader.reply(origin, result.clone()));
            }
            result == Ok(false)
        });
    }

    /// Ends the waits that might otherwise last for ever: for a process that nothing starts, and of a
    /// child whose new call precedes the rest of the replay of its parent in the program.
    pub fn handle_tick(&mut self, leader: &mut impl Leader<ControlService>, now: Uptime) {
        for (&run, Verification { waiting, stalled_since }) in &mut self.0 {
            let timeout = leader.state().get_verification_timeout(run);
            *stalled_since = timeout.and(stalled_since.or(Some(now)));
            if stalled_since.take_if(|since| Some(now - *since) >= timeout).is_some() {
                leader.propose(ControlCommand::EndVerification(run), None);
            }
            waiting.retain(|&origin, Waiter { parent, since }| {
                let blocks_parent = now - *since.get_or_insert(now)
                    >= ControlState::CHILD_VERIFICATION_TIMEOUT
                    && parent.is_some_and(|parent| leader.state().is_awaited(run, parent));
                if blocks_parent {
                    leader.reply(origin, Ok(Response::Done));
                }
                !blocks_parent
            });
        }
    }
}
