//! The leases of agents and processes. They exist only in the memory of the leader.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId};
use tuplelog_protocol::inspect::AgentSummary;
use tuplelog_protocol::job::AgentDescriptor;
use tuplelog_state::control::{Agent, ControlState, LeaseExpiry};

use super::clock::Uptime;

/// While most agents are silent, a lease lasts this many times as long.
pub(super) const MASS_SILENCE_LEASE_FACTOR: u32 = 2;

/// How long a renewal of a standby keeps its process from being reassigned: two renewal intervals, and
/// the time to forward one.
const STANDBY_LEASE: Duration = Duration::from_secs(5);

/// How long a lost agent without processes stays in the status.
const LOST_AGENT_RETENTION: Duration = Duration::from_secs(15 * 60);

/// The last renewal of each holder. One that has none counts as renewed at the start of the term.
#[derive(Default)]
pub(super) struct Leases {
    agents: FxHashMap<AgentId, Uptime>,
    processes: FxHashMap<ProcessId, Uptime>,
    standbys: FxHashMap<ProcessId, Uptime>,
    /// The last time at which no agent at all was heard. Every process lease starts again there, so
    /// that the first agent to return from an outage does not take the processes of the others.
    last_total_silence: Uptime,
    next_cleanup: Uptime,
}

/// Returns the lease of the cluster, or `None` before it has settings.
pub(super) fn get_lease(state: &ControlState) -> Option<Duration> {
    state.cluster().settings().map(|settings| settings.lease)
}

impl Leases {
    pub fn renew_lease(&mut self, state: &ControlState, holder: LeaseHolder, now: Uptime) {
        match holder {
            LeaseHolder::Agent(agent) if state.agents().contains_key(&agent) => {
                self.renew_agent(agent, now);
            }
            LeaseHolder::Process(process, incarnation)
                if state
                    .get_process(process)
                    .is_some_and(|row| row.incarnation() == incarnation) =>
            {
                self.processes.insert(process, now);
            }
            // A standby renews under the incarnation that its promotion would start.
            LeaseHolder::Process(process, incarnation)
                if state
                    .get_process(process)
                    .is_some_and(|row| row.incarnation().next() == incarnation) =>
            {
                self.standbys.insert(process, now);
            }
            _ => {}
        }
    }

    pub fn renew_agent(&mut self, agent: AgentId, now: Uptime) {
        self.agents.insert(agent, now);
    }

    pub fn measure_silence(&self, agent: &Agent, now: Uptime) -> Duration {
        now - self.agents.get(&agent.descriptor.id).copied().unwrap_or_default()
    }

    /// Returns the lost agents that have renewed their lease since.
    pub fn list_returned_agents(&self, state: &ControlState, now: Uptime) -> Vec<AgentDescriptor> {
        let lease = get_lease(state).unwrap_or_default();
        let is_renewed = |id| self.agents.get(id).is_some_and(|&renewal| now - renewal < lease);
        let returned = state.agents().iter().filter(|(id, agent)| agent.is_lost && is_renewed(*id));
        returned.map(|(_, agent)| agent.descriptor.clone()).collect()
    }

    /// Returns what has expired, if anything. It visits every agent, but only the processes of
    /// silent ones.
    pub fn find_expired(&mut self, state: &ControlState, now: Uptime) -> Option<LeaseExpiry> {
        let lease = get_lease(state)?;
        self.drop_obsolete_renewals(state, lease, now);
        let agent_lease = self.choose_agent_lease(state, lease, now);
        let mut expiry = LeaseExpiry::default();
        for (&id, agent) in state.agents() {
            let silence = self.measure_silence(agent, now);
            if silence < if agent.is_lost { lease } else { agent_lease } {
                continue;
            }
            if !agent.is_lost {
                tracing::warn!(agent = ?agent.descriptor.name, ?silence, "agent lease expired");
                expiry.lost_agents.push(id);
            } else if silence >= LOST_AGENT_RETENTION
                && agent.processes().len() == 0
                && !agent.is_draining
            {
                expiry.forgotten_agents.push(id);
            }
            let lost = agent.processes().filter_map(|id| self.check_process(state, id, lease, now));
            expiry.lost_assignments.extend(lost);
        }
        (expiry != LeaseExpiry::default()).then_some(expiry)
    }

    /// When most agents fall silent together, the likelier fault is near the control shard.
    fn choose_agent_lease(
        &mut self,
        state: &ControlState,
        lease: Duration,
        now: Uptime,
    ) -> Duration {
        let agents = state.agents().values().filter(|agent| !agent.is_lost);
        let (mut heard_count, mut silent_count) = (0, 0);
        for agent in agents {
            let is_silent = self.measure_silence(agent, now) > lease / 2;
            *(if is_silent { &mut silent_count } else { &mut heard_count }) += 1;
        }
        if heard_count == 0 {
            self.last_total_silence = now;
        }
        if silent_count > heard_count.max(1) { lease * MASS_SILENCE_LEASE_FACTOR } else { lease }
    }

    /// Returns the assignment of a process of a lost agent, if it must end.
    fn check_process(
        &self,
        state: &ControlState,
        id: ProcessId,
        lease: Duration,
        now: Uptime,
    ) -> Option<(ProcessId, AssignmentEpoch)> {
        let process = state.get_process(id)?;
        let is_standby_running = process.get_standby().is_some()
            && self.standbys.get(&id).is_some_and(|&renewal| now - renewal < STANDBY_LEASE);
        let is_expired = self.is_process_expired(id, lease, now) && !is_standby_running;
        (is_expired || process.is_finished()).then_some((id, process.epoch()))
    }

    pub fn is_process_expired(&self, id: ProcessId, lease: Duration, now: Uptime) -> bool {
        let renewal = self.processes.get(&id).copied().unwrap_or_default();
        now - renewal.max(self.last_total_silence) >= lease
    }

    fn drop_obsolete_renewals(&mut self, state: &ControlState, lease: Duration, now: Uptime) {
        if now >= self.next_cleanup {
            self.next_cleanup = now + lease;
            self.processes.retain(|_, renewal| now - *renewal < lease);
            self.standbys.retain(|_, renewal| now - *renewal < STANDBY_LEASE);
            self.agents
                .retain(|id, renewal| now - *renewal < lease || state.agents().contains_key(id));
        }
    }

    pub fn summarize_agents(&self, state: &ControlState, now: Uptime) -> Vec<AgentSummary> {
        let lease = get_lease(state).unwrap_or_default();
        let summarize = |agent: &Agent| AgentSummary {
            descriptor: agent.descriptor.clone(),
            is_up: !agent.is_lost && self.measure_silence(agent, now) < lease,
            process_count: agent.processes().len() as u32,
            is_draining: agent.is_draining,
            quarantine_reason: agent.quarantine_reasons.values().next().cloned(),
        };
        state.agents().values().map(summarize).collect()
    }
}
