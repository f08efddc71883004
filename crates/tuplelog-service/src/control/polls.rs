//! The `PollAssignments` requests that wait for a change.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::job::{AgentDescriptor, AgentEpoch};
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::timing::SUPERVISION;

use super::ControlService;
use super::clock::Uptime;
use super::leases::get_lease;
use crate::{Leader, Origin};

/// The next poll renews the lease, even if no home server of the agent reaches this leader.
const MIN_POLLS_PER_LEASE: u32 = 2;

#[derive(Default)]
pub(super) struct Polls {
    waiting: BTreeMap<AgentId, Vec<(Origin, AgentEpoch)>>,
    /// Oldest first. An entry whose poll has been answered is skipped.
    deadlines: VecDeque<(Uptime, AgentId, Origin)>,
}

impl Polls {
    /// Answers a poll if the list of `agent` is newer than `known_version`, and otherwise holds it.
    pub fn handle_poll(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        descriptor: &AgentDescriptor,
        known_version: Option<u64>,
        now: Uptime,
    ) {
        let (agent, epoch) = (descriptor.id, descriptor.epoch);
        let version = leader.state().agents().get(&agent).map(|record| record.list_version);
        if version > known_version {
            return send_list(leader, origin, agent, epoch);
        }
        let origins = self.waiting.entry(agent).or_default();
        if !origins.contains(&(origin, epoch)) {
            origins.push((origin, epoch));
            let lease = get_lease(leader.state()).unwrap_or(Duration::MAX);
            let hold_time = SUPERVISION.max_poll_hold_time.min(lease / MIN_POLLS_PER_LEASE);
            self.deadlines.push_back((now + hold_time, agent, origin));
        }
    }

    pub fn answer_agent(&mut self, leader: &mut impl Leader<ControlService>, agent: AgentId) {
        for (origin, epoch) in self.waiting.remove(&agent).unwrap_or_default() {
            send_list(leader, origin, agent, epoch);
        }
    }

    pub fn answer_expired(&mut self, leader: &mut impl Leader<ControlService>, now: Uptime) {
        while let Some((_, agent, origin)) = self.deadlines.pop_front_if(|poll| poll.0 <= now) {
            if self.waiting.get(&agent).into_iter().flatten().any(|poll| poll.0 == origin) {
                self.answer_agent(leader, agent);
            }
        }
    }
}

fn send_list(
    leader: &mut impl Leader<ControlService>,
    origin: Origin,
    agent: AgentId,
    epoch: AgentEpoch,
) {
    let state = leader.state();
    let result = match state.agents().get(&agent) {
        Some(_) if state.is_agent_fenced(agent, epoch) => Ok(ControlResponse::AgentFenced.into()),
        Some(record) => {
            Ok(ControlResponse::Assignments(state.build_assignment_list(record)).into())
        }
        None => Err(Refusal::Busy(BusyCause::Overloaded)),
    };
    leader.reply(origin, result);
}
