//! Finds the machines that may explain all failures of a gang, whose launcher does not say on which one a
//! rank has failed.
//!
//! Each move leaves out at least one of them, so a single broken machine is gone after at most
//! `machine_count` moves. Nothing here is logged: a new leader suspects all machines of the next failure.

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId};
use tuplelog_protocol::job::{ExitCause, ExitReport};
use tuplelog_state::control::{ControlState, FailureHistory};

#[derive(Default)]
struct ObservedFailures {
    last_epoch: AssignmentEpoch,
    failure_count: u64,
    /// For each agent of the last failure, the number of consecutive failures that have included it.
    consecutive_counts: BTreeMap<AgentId, u64>,
}

#[derive(Default)]
pub(super) struct GangFailures(BTreeMap<ProcessId, ObservedFailures>);

/// Returns the number of failures in `history`, whatever their weights.
pub(super) fn count_failures(history: &FailureHistory<'_>) -> u64 {
    history.counts.values().map(|count| count.crash_count + count.kill_count).sum()
}

impl GangFailures {
    /// Records the failure in `report` once, if that is of a gang and names no machine.
    pub fn record_failure(&mut self, state: &ControlState, report: &ExitReport) {
        if !state.is_gang(report.process) || matches!(report.cause, ExitCause::MachineFault(_)) {
            return;
        }
        self.0.retain(|&id, _| state.get_process(id).is_some());
        let observed = self.0.entry(report.process).or_default();
        if std::mem::replace(&mut observed.last_epoch, report.epoch) != report.epoch {
            let get_count =
                |agent| observed.consecutive_counts.get(&agent).map_or(1, |count| count + 1);
            let agents = state.list_agents(report.process).into_iter();
            observed.consecutive_counts = agents.map(|agent| (agent, get_count(agent))).collect();
            observed.failure_count += 1;
        }
    }

    /// Returns the agents that the worker `id` had in every observed failure of `history`, unless the last of
    /// those names its machine.
    pub fn list_common_agents(
        &self,
        id: ProcessId,
        history: &FailureHistory<'_>,
    ) -> BTreeSet<AgentId> {
        let observed =
            self.0.get(&id).filter(|_| !matches!(history.last_cause, ExitCause::MachineFault(_)));
        let Some(observed) = observed else { return BTreeSet::new() };
        let min_count = count_failures(history).min(observed.failure_count);
        let counts = observed.consecutive_counts.iter();
        counts.filter(|(_, count)| **count >= min_count).map(|(agent, _)| *agent).collect()
    }
}
