//! Times quarantines. A new leader starts every timer again.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::AgentId;
use tuplelog_state::control::{ControlCommand, ControlState};

use super::SchedulerConfig;
use crate::control::clock::Uptime;

#[derive(Default)]
pub(super) struct QuarantineTimers {
    /// When this leader first saw an agent with a `quarantine_count`, in or out of quarantine.
    starts: BTreeMap<(AgentId, u32, bool), Uptime>,
}

impl QuarantineTimers {
    pub fn find_expired(
        &mut self,
        config: &SchedulerConfig,
        state: &ControlState,
        now: Uptime,
    ) -> Vec<ControlCommand> {
        let old_starts = std::mem::take(&mut self.starts);
        let mut commands = Vec::new();
        for (&agent, record) in state.agents().iter().filter(|(_, row)| row.quarantine_count > 0) {
            let quarantine_count = record.quarantine_count;
            let is_quarantined = !record.quarantine_reasons.is_empty();
            let (duration, command) = if is_quarantined {
                let backoff =
                    config.min_quarantine.saturating_mul(2u32.saturating_pow(quarantine_count - 1));
                (
                    backoff.min(config.max_quarantine),
                    ControlCommand::ReleaseAgent { agent, quarantine_count },
                )
            } else {
                (config.backoff_reset_delay, ControlCommand::ResetQuarantineCount(agent))
            };
            let key = (agent, quarantine_count, is_quarantined);
            let start = old_starts.get(&key).copied().unwrap_or(now);
            if now - start >= duration {
                commands.push(command);
            } else {
                self.starts.insert(key, start);
            }
        }
        commands
    }
}
