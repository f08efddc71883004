//! Ends the lease of a machine whose death an operator or the tooling of the site has confirmed.

use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::job::{AgentEpoch, AssignmentId};
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_state::control::{ControlState, LeaseExpiry};

use super::ControlService;

impl ControlService {
    /// Returns the expiry of `agents` and of their workers. A hot standby still promotes itself, which keeps its
    /// replay. The declaration is about one execution of an agent, so a delayed copy spares its successor.
    pub(super) fn expire_dead_agents(
        &self,
        state: &ControlState,
        agents: &[(AgentId, AgentEpoch)],
    ) -> Result<LeaseExpiry, Refusal> {
        let mut expiry = LeaseExpiry::default();
        for &(id, epoch) in agents {
            let Some(agent) = state.agents().get(&id) else { continue };
            if agent.descriptor.epoch != epoch {
                return Err(Refusal::Invalid(format!(
                    "agent {:?} has started again, so its machine is not dead",
                    agent.descriptor.name
                )));
            }
            // A mistyped name must not replace the workers of a running machine, even if its agent is down.
            let (evidence, config) = (&self.health.evidence, &self.health.config);
            let now = self.clock.now();
            let silence = evidence.agents.measure_silence(id, now);
            if silence < config.heartbeat_timeout
                || agent
                    .processes()
                    .any(|process| evidence.is_worker_heard_on(config, state, (process, id), now))
            {
                return Err(Refusal::Busy(BusyCause::OriginalAlive));
            }
            expiry.lost_agents.push(id);
            let get_lost_assignment = |process| {
                let row =
                    state.get_process(process).filter(|row| row.get_hot_standby().is_none())?;
                Some((AssignmentId { process, epoch: row.epoch() }, silence))
            };
            expiry.lost_assignments.extend(agent.processes().filter_map(get_lost_assignment));
        }
        self.activate_standbys(state, &mut expiry);
        Ok(expiry)
    }
}
