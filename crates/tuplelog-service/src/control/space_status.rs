//! The status that a credential for one space gets: the nodes, the totals, and what belongs to that space.

use tuplelog_protocol::authorization::ScopedId;
use tuplelog_protocol::inspect::ClusterStatus;
use tuplelog_protocol::message::Refusal;
use tuplelog_state::control::ControlState;

use super::ControlService;

impl ControlService {
    pub(super) fn build_space_status(
        &mut self,
        state: &ControlState,
        name: &str,
    ) -> Result<ClusterStatus, Refusal> {
        let (mut status, now) = (self.build_status(state)?, self.clock.now());
        let space = state.find_space(name).map(|space| space.id);
        let is_inside = |id| space.is_some_and(|space| state.is_in_space(id, space));
        let is_own_process = |process| is_inside(ScopedId::Process(process));
        // The pattern has no rest, so a new field does not compile until it is classified.
        let ClusterStatus {
            agents,
            spares,
            peer_checkpoint_warnings,
            recovery_targets,
            flushes,
            settings: _,
            is_initialized: _,
            servers: _,
            removed_servers: _,
            broken_links: _,
            idle_time: _,
            shards: _,
            feed_version: _,
        } = &mut status;
        for agent in agents {
            agent.shapes.retain(|&(process, _)| is_own_process(process));
            if let Some(reason) = &mut agent.quarantine_reason
                && let Some(job) = self.health.find_penalizing_job(agent.descriptor.id)
                && !is_inside(ScopedId::Job(job))
            {
                *reason = "a worker of another space has failed on it".into();
            }
        }
        spares.retain(|summary| is_inside(ScopedId::Job(summary.job)));
        // The warnings of the holders name only agents.
        *peer_checkpoint_warnings = self.parts.list_warnings(state, now, is_own_process);
        peer_checkpoint_warnings.extend(self.holders.list_warnings(state, now));
        recovery_targets.retain(|target| target.space == name);
        flushes.slow_recoveries.retain(|(report, _)| is_own_process(report.process));
        Ok(status)
    }
}
