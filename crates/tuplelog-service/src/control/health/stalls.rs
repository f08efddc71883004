//! Finds the workers that cannot continue for want of a link. Only those leave a blamed machine: the
//! delay of a link may be load, and a worker whose calls complete is a survivor.

use std::time::Duration;

use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_state::control::ControlState;

use super::{HealthTable, LinkFault, Machine};
use crate::control::clock::Uptime;
use crate::control::leases::get_lease;

impl HealthTable {
    /// Returns whether `agent` is blamed for a link that is broken, rather than slow. That needs a confirmation
    /// of its own, because a slow machine too loses its link to a server that has just crashed.
    pub fn is_agent_cut_off(&self, agent: AgentId) -> bool {
        let diagnosis = self.diagnoses.get(&Machine::Agent(agent));
        diagnosis.is_some_and(|row| {
            row.is_blamed
                && row.fault > Some(LinkFault::Slow)
                && row.outage_suspicion >= self.config.confirmation_time
        })
    }

    /// Returns whether a server that `agent` cannot reach is suspected, or was blamed within `duration`.
    fn is_eviction_pending(&self, agent: AgentId, duration: Duration, now: Uptime) -> bool {
        self.diagnoses.iter().any(|(machine, diagnosis)| {
            machine
                .get_store()
                .is_some_and(|store| !self.can_reach_server(Machine::Agent(agent), store))
                && !diagnosis.suspicion.is_zero()
                && diagnosis.confirmed_at.is_none_or(|time| now - time < duration)
        })
    }

    /// Lists the processes of cut-off machines that have been unable to complete a call for the lease.
    /// An agent that cannot reach the leader neither starts workers nor reports their exits, so a
    /// process that has been silent there for the lease is listed too. The eviction of a server may
    /// end either condition, so it gets up to one further lease.
    pub fn list_stalled_processes(&self, state: &ControlState, now: Uptime) -> Vec<ProcessId> {
        let Some((lease, leader_store)) = get_lease(state).zip(self.leader_store) else {
            return Vec::new();
        };
        if now - self.evidence.server_outage_at < lease / 2 {
            return Vec::new();
        }
        let agents = self.iter_blamed_agents().filter(|(agent, _)| self.is_agent_cut_off(*agent));
        let list_processes = |(agent, blamed_at): (AgentId, Uptime)| {
            let stall_limit =
                if self.is_eviction_pending(agent, lease / 2, now) { 2 * lease } else { lease };
            // The worker may have completed calls until its next renewal was due, a fifth of the lease later.
            let silence_limit = stall_limit + lease / 4;
            // The confirmation of the blame took the other half of the lease.
            let is_unsupervised = now - blamed_at >= lease / 2
                && self.evidence.measure_relay_uptime(now) >= lease / 2
                && !self.can_reach_server(Machine::Agent(agent), leader_store);
            let is_stalled = move |&process: &ProcessId| {
                let epoch = state.get_process(process).expect("an assigned process exists").epoch();
                self.evidence.get_call_stall(AssignmentId { process, epoch }) >= stall_limit
                    || is_unsupervised
                        && self.evidence.processes.measure_silence(process, now) >= silence_limit
            };
            state
                .agents()
                .get(&agent)
                .into_iter()
                .flat_map(|row| row.processes())
                .filter(is_stalled)
        };
        agents.flat_map(list_processes).collect()
    }
}
