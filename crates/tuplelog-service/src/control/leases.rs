//! Ends the assignments of machines that have been silent for the lease.

use std::time::Duration;

use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId, StoreId};
use tuplelog_state::control::{ControlCommand, ControlState, LeaseExpiry};

use super::ControlService;
use super::clock::Uptime;
use super::health::{HealthTable, Machine};
use crate::Leader;

/// After this many leases, an agent is lost even if most others are silent too: the agents of an
/// earlier allocation never return.
const MAX_LEASE_COUNT: u32 = 2;

/// How long a lost agent without processes stays in the status.
const LOST_AGENT_RETENTION: Duration = Duration::from_mins(15);

/// Returns the lease of the cluster, or `None` before it has settings.
pub(super) fn get_lease(state: &ControlState) -> Option<Duration> {
    state.cluster().settings().map(|settings| settings.lease)
}

impl ControlService {
    pub(super) fn check_leases(&mut self, leader: &mut impl Leader<Self>) {
        let (state, now) = (leader.state(), self.clock.now());
        let Some(lease) = get_lease(state).filter(|_| !self.is_expiry_unapplied) else { return };
        let leases = Leases { state, health: &self.health, lease, now };
        let mut commands = leases.list_registrations();
        let mut expiry = leases.find_expired();
        leases.retire_finished_processes(leader.store_id(), &mut expiry);
        self.is_expiry_unapplied = expiry != LeaseExpiry::default();
        commands.extend(self.is_expiry_unapplied.then_some(ControlCommand::ExpireLeases(expiry)));
        commands.into_iter().for_each(|command| leader.propose(command, None));
    }
}

struct Leases<'a> {
    state: &'a ControlState,
    health: &'a HealthTable,
    lease: Duration,
    now: Uptime,
}

impl Leases<'_> {
    /// Registers the lost agents that have been heard since.
    fn list_registrations(&self) -> Vec<ControlCommand> {
        let is_heard = |id| self.health.evidence.agents.is_heard_within(id, self.lease, self.now);
        (self.state.agents().iter())
            .filter(|(id, agent)| agent.is_lost && is_heard(**id))
            .map(|(_, agent)| ControlCommand::RegisterAgent(agent.descriptor.clone()))
            .collect()
    }

    /// Visits every agent, but only the processes of silent ones.
    fn find_expired(&self) -> LeaseExpiry {
        let (agents, mut expiry) = (&self.health.evidence.agents, LeaseExpiry::default());
        for (&id, agent) in self.state.agents() {
            let silence = agents.measure_silence(id, self.now);
            let shares_mass_silence = !agent.is_lost
                && silence < MAX_LEASE_COUNT * self.lease
                && agents.measure_own_silence(id, self.now) < self.lease;
            if silence < self.lease || shares_mass_silence {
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
            expiry
                .lost_assignments
                .extend(agent.processes().filter_map(|id| self.check_process(id)));
        }
        expiry
    }

    /// Returns the assignment of a process of a lost agent, if it must end. Every process lease starts
    /// again while no agent is heard, so the first to return does not take the processes of the others.
    fn check_process(&self, id: ProcessId) -> Option<(ProcessId, AssignmentEpoch)> {
        let (process, evidence) = (self.state.get_process(id)?, &self.health.evidence);
        let silence = evidence.processes.measure_silence(id, self.now);
        let is_expired = silence.min(evidence.agents.measure_contact(self.now)) >= self.lease;
        (is_expired && process.get_standby().is_none() || process.is_finished())
            .then_some((id, process.epoch()))
    }

    /// A blamed agent that reaches other servers than the leader keeps its lease, but cannot report
    /// the exits of its finished processes, so their job would never end.
    fn retire_finished_processes(&self, leader_store: StoreId, expiry: &mut LeaseExpiry) {
        let is_cut_off = |&(agent, blamed_at): &(AgentId, Uptime)| {
            self.now - blamed_at >= MAX_LEASE_COUNT * self.lease
                && !self.health.can_reach_server(Machine::Agent(agent), leader_store)
        };
        for (agent, _) in self.health.iter_blamed_agents().filter(is_cut_off) {
            let processes =
                self.state.agents().get(&agent).into_iter().flat_map(|row| row.processes());
            let get_assignment = |id| {
                Some((id, self.state.get_process(id).filter(|row| row.is_finished())?.epoch()))
            };
            let assignments = Vec::from_iter(processes.filter_map(get_assignment));
            expiry.lost_agents.extend((!assignments.is_empty()).then_some(agent));
            expiry.lost_assignments.extend(assignments);
        }
    }
}
