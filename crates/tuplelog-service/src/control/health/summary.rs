//! Describes the evidence and the diagnoses for `status`.

use std::collections::BTreeSet;

use tuplelog_protocol::health::BrokenLink;
use tuplelog_protocol::ids::{AgentId, JobId};
use tuplelog_protocol::inspect::AgentSummary;
use tuplelog_state::control::{Agent, ControlState};

use super::{HealthTable, LinkFault, Machine};
use crate::control::clock::Uptime;
use crate::control::leases::get_lease;

impl HealthTable {
    pub fn list_broken_links(&self, state: &ControlState) -> Vec<BrokenLink> {
        let describe_link = |(&(source, store), &fault): (&(Machine, _), &LinkFault)| {
            let name = match source {
                Machine::Server(store) => &state.cluster().servers().get(&store)?.descriptor.name,
                Machine::Agent(agent) => &state.agents().get(&agent)?.descriptor.name,
                Machine::Clients => "a client without an agent",
            };
            match fault {
                LinkFault::Slow => None,
                LinkFault::IsolatedWorker => {
                    Some(BrokenLink { target: None, source: format!("workers of {name}") })
                }
                LinkFault::Unreachable => {
                    Some(BrokenLink { target: Some(store), source: name.to_owned() })
                }
            }
        };
        BTreeSet::from_iter(self.bad_links.iter().filter_map(describe_link)).into_iter().collect()
    }

    pub fn summarize_agents(&self, state: &ControlState, now: Uptime) -> Vec<AgentSummary> {
        let lease = get_lease(state).unwrap_or_default();
        let summarize = |(&id, agent): (&AgentId, &Agent)| AgentSummary {
            descriptor: agent.descriptor.clone(),
            is_up: !agent.is_lost && self.evidence.agents.measure_silence(id, now) < lease,
            process_count: agent.count_processes() as u32,
            used_slot_count: agent.count_used_slots() as u32,
            used_resources: agent.measure_usage().resources,
            shapes: agent.iter_shapes().collect(),
            is_draining: agent.is_draining,
            is_blamed: self.is_agent_blamed(id),
            quarantine_reason: self.describe_penalty(id, now),
        };
        state.agents().iter().map(summarize).collect()
    }

    /// Returns the job whose failure the `quarantine_reason` of `agent` describes, if it describes one.
    pub fn find_penalizing_job(&self, agent: AgentId) -> Option<JobId> {
        let ((job, _), _) = self.diagnoses.get(&Machine::Agent(agent))?.failure.as_ref()?;
        Some(*job)
    }

    fn describe_penalty(&self, agent: AgentId, now: Uptime) -> Option<String> {
        let diagnosis = self.diagnoses.get(&Machine::Agent(agent));
        let diagnosis =
            diagnosis.filter(|diagnosis| !diagnosis.penalty.get_duration(now).is_zero())?;
        if let Some((_, description)) = &diagnosis.failure {
            return Some(description.clone());
        }
        let reason = match diagnosis.fault? {
            LinkFault::Slow => "its links to the servers are slow or lose packets, or it pauses",
            LinkFault::IsolatedWorker => "its workers cannot reach the servers",
            LinkFault::Unreachable => "full-size packets do not pass its links to the servers",
        };
        Some(reason.to_owned())
    }
}
