//! The workers of resumed jobs that wait until every process has checked its log (R26).

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::control::JobRun;
use tuplelog_protocol::message::Response;
use tuplelog_state::control::ControlCommand;

use super::ControlService;
use super::clock::Uptime;
use crate::{Leader, Origin};

#[derive(Default)]
struct Verification {
    waiting: BTreeSet<Origin>,
    /// Since when no awaited process has had a slot.
    short_of_slots_since: Option<Uptime>,
}

#[derive(Default)]
pub(super) struct Verifications(BTreeMap<JobRun, Verification>);

impl Verifications {
    pub fn handle_request(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        run: JobRun,
    ) {
        self.0.entry(run).or_default().waiting.insert(origin);
        self.answer_ended(leader);
    }

    pub fn answer_ended(&mut self, leader: &mut impl Leader<ControlService>) {
        self.0.retain(|&run, verification| {
            let result = leader.state().is_verified(run);
            if result != Ok(false) {
                let result = result.clone().map(|_| Response::Done);
                verification
                    .waiting
                    .iter()
                    .for_each(|&origin| leader.reply(origin, result.clone()));
            }
            result == Ok(false)
        });
    }

    /// A process without a slot is awaited for one lease, because its agent may be about to register.
    /// A job with more processes than slots would otherwise wait for ever.
    pub fn handle_tick(&mut self, leader: &mut impl Leader<ControlService>, now: Uptime) {
        let Some(lease) = leader.state().cluster().settings().map(|settings| settings.lease) else {
            return;
        };
        for (&run, Verification { short_of_slots_since: since, .. }) in &mut self.0 {
            let is_short = leader.state().is_verification_short_of_slots(run);
            *since = since.or(Some(now)).filter(|_| is_short);
            if since.take_if(|since| now - *since >= lease).is_some() {
                leader.propose(ControlCommand::EndVerification(run), None);
            }
        }
    }
}
