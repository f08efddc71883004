//! Tells the faults of machines from those of programs: a failure is charged to its agent until it
//! has repeated on others.

use std::collections::BTreeSet;

use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_protocol::job::{ExitCause, ExitReport};
use tuplelog_state::control::{
    ControlCommand, ControlState, FailureAction, FailureCount, FailureHistory,
};

use super::SchedulerConfig;

/// Returns the agents that may be the cause of the failures in `history`.
pub(super) fn list_suspects(
    config: &SchedulerConfig,
    history: &FailureHistory<'_>,
) -> BTreeSet<AgentId> {
    let is_suspect =
        |count: &FailureCount| count.crash_count > 0 || count.kill_count >= config.move_kill_count;
    history.counts.iter().filter(|(_, count)| is_suspect(count)).map(|(agent, _)| *agent).collect()
}

pub(super) fn judge_exit(
    config: &SchedulerConfig,
    state: &ControlState,
    report: &ExitReport,
) -> FailureAction {
    let agent = state.get_assigned_agent(report.process, report.epoch);
    let Some((agent, history)) = agent.zip(state.predict_failure_history(report)) else {
        return FailureAction::Restart;
    };
    // The worker may have made progress, which only the frontier of the next one can show.
    let is_provisional = !matches!(report.cause, ExitCause::MachineFault(_))
        && (state.get_failure_history(report.process))
            .is_some_and(|earlier| earlier.counts.get(&agent) == history.counts.get(&agent));
    let action = choose_action(config, state, agent, &history);
    if is_provisional && !is_move_after_kills(&action, &history) {
        return FailureAction::Restart;
    }
    log_quarantine(state, agent, &action);
    action
}

/// Kills from outside may be days apart, and the worker that follows them may be healthy. So they
/// move a process only at its next exit.
fn is_move_after_kills(action: &FailureAction, history: &FailureHistory<'_>) -> bool {
    matches!(action, FailureAction::Move(_)) && history.last_cause.is_external()
}

fn log_quarantine(state: &ControlState, agent: AgentId, action: &FailureAction) {
    if let FailureAction::Move(reason) = action {
        tracing::warn!(agent = ?state.agents()[&agent].descriptor.name, ?reason, "quarantining an agent");
    }
}

/// Judges the failure that the frontier of a restarted process has just settled.
pub(super) fn judge_frontier(
    config: &SchedulerConfig,
    state: &ControlState,
    id: ProcessId,
) -> Option<ControlCommand> {
    let process = state.get_process(id)?;
    let history = state.get_failure_history(id)?;
    // The worker has started, so a fault that kept it from starting is over.
    if matches!(history.last_cause, ExitCause::MachineFault(_) | ExitCause::LaunchFailed(_)) {
        return None;
    }
    let agent = process.get_restarting_agent()?;
    let action = choose_action(config, state, agent, &history);
    if action == FailureAction::Restart || is_move_after_kills(&action, &history) {
        return None;
    }
    log_quarantine(state, agent, &action);
    Some(ControlCommand::HandleFailures { process: id, epoch: process.epoch(), action })
}

fn choose_action(
    config: &SchedulerConfig,
    state: &ControlState,
    agent: AgentId,
    history: &FailureHistory<'_>,
) -> FailureAction {
    let mut suspects = list_suspects(config, history);
    // A blocked process collects kills on every agent. They do not show that a crash would repeat there.
    if !history.last_cause.is_external() {
        suspects.retain(|id| *id == agent || history.counts[id].crash_count > 0);
    }
    let is_machine_fault = matches!(history.last_cause, ExitCause::MachineFault(_));
    if !suspects.contains(&agent) && !is_machine_fault {
        return FailureAction::Restart;
    }
    let is_at_limit = suspects.contains(&agent)
        && sum_failures(history, agent).has_reached(history.max_failure_count);
    let mut alternatives = (state.agents().iter())
        .filter(|&(id, other)| *id != agent && other.is_usable() && !suspects.contains(id))
        .map(|(_, other)| other)
        .peekable();
    if suspects.len() >= config.max_suspect_count || alternatives.peek().is_none() {
        return if is_at_limit {
            FailureAction::FlushAndFailJob(config.failure_flush_timeout)
        } else {
            FailureAction::Restart
        };
    }
    let is_move_due = is_machine_fault || suspects.len() > 1 || {
        let FailureCount { crash_count, kill_count } = history.counts[&agent];
        crash_count >= config.move_crash_count || kill_count >= config.move_kill_count
    };
    // Below the limit, another start on this agent is better than a wait for a slot.
    if is_at_limit
        || (is_move_due
            && alternatives
                .any(|other| other.has_free_slot() && !other.is_quarantined_for(history.job)))
    {
        let reason =
            format!("{} of job {} failed there: {}", history.name, history.job, history.last_cause);
        return FailureAction::Move(reason);
    }
    FailureAction::Restart
}

/// Each agent but `agent` adds at most one crash, so that a broken machine cannot use up the limit.
fn sum_failures(history: &FailureHistory<'_>, agent: AgentId) -> FailureCount {
    history.counts.iter().fold(FailureCount::default(), |sum, (id, count)| FailureCount {
        crash_count: sum.crash_count
            + if *id == agent { count.crash_count } else { count.crash_count.min(1) },
        kill_count: sum.kill_count + count.kill_count,
    })
}
