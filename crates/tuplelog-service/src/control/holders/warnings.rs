//! Says for `status` why the checkpoints of a machine have no peer copies, or miss their recovery target.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::peer::{CopyHeader, CopyReport};
use tuplelog_protocol::recovery_time::RecoveryTargetStatus;
use tuplelog_state::control::{Agent, ControlState};

use super::Holders;
use crate::control::clock::Uptime;

impl Holders {
    /// Returns one line for each running agent that has had a problem for some time.
    pub fn list_warnings(&self, state: &ControlState, now: Uptime) -> Vec<String> {
        let warnings = state.agents().iter().filter_map(|(id, agent)| {
            let (problem, since) = self.get_running_agent(*id)?.problem.as_ref()?;
            let name = &agent.descriptor.name;
            (now - *since >= self.config.warning_delay)
                .then(|| format!("peer checkpoints on {name}: {problem}"))
        });
        warnings.collect()
    }

    /// Compares the forecast in the newest checkpoint of each running stream with the target of its space.
    pub fn summarize_recovery_targets(&self, state: &ControlState) -> Vec<RecoveryTargetStatus> {
        let mut forecasts = BTreeMap::<_, Vec<_>>::new();
        for (&(process, agent), CopyHeader { label, .. }) in &self.copies {
            if self.find_owner(state, process) == Some(agent) {
                forecasts.entry(label.space).or_default().extend(label.forecast);
            }
        }
        let statuses = state.list_spaces().into_iter().filter_map(|space| {
            let (forecasts, target) =
                (forecasts.get(&space.id)?, space.settings.limits.schedule.recovery_target);
            Some(RecoveryTargetStatus {
                space: space.name,
                target,
                slowest: *forecasts.iter().max_by_key(|forecast| forecast.time)?,
                late_count: forecasts.iter().filter(|forecast| forecast.time > target).count()
                    as u64,
            })
        });
        statuses.collect()
    }

    /// Returns the problem of `agent`, whose `report` has been recorded and planned for.
    pub(super) fn find_problem(
        &self,
        state: &ControlState,
        agent: &Agent,
        report: &CopyReport,
    ) -> Option<String> {
        if report.problem.is_some() {
            return report.problem.clone();
        }
        let id = agent.descriptor.id;
        let has_other_agent =
            state.agents().iter().any(|(other, row)| *other != id && !row.is_lost);
        let plans = self.agents[&id].plans.iter().filter(|_| has_other_agent);
        for (process, plan) in plans.flat_map(|(&worker, plan)| {
            state.list_streams(worker).into_iter().map(move |stream| (stream, plan))
        }) {
            let Some(header) = self.copies.get(&(process, id)) else { continue };
            if self.find_held_copy(process, Some(id)).is_some() {
                continue;
            }
            if report.push_failure.is_some() {
                return report.push_failure.clone();
            }
            if plan.holders.is_empty() {
                return Some(format!(
                    "no healthy agent in another rack has capacity for a copy of {} bytes, so \
                     recoveries use the servers; unless the other agents are quarantined or draining, leave \
                     more memory free, or raise --checkpoint-memory",
                    header.length
                ));
            }
        }
        let bypasses_agent = |id: ProcessId| {
            state.get_process(id).is_some_and(|process| {
                let durable_id = process.get_min_peer_checkpoint();
                process.is_open()
                    && (durable_id.incarnation == process.incarnation() && durable_id.counter > 0)
                    && !report.local_processes.contains(&id)
            })
        };
        agent.local_processes().any(bypasses_agent).then(|| {
            "a worker saves checkpoints but does not reach the agent; in a container, bind the \
             --data-dir of the agent at the same path, writable"
                .to_owned()
        })
    }
}
