//! Tells the faults of machines from those of programs. A process restarts in place once, and then
//! tries other agents. Its job fails when the failure has repeated on them, or when no slot is free
//! and the job does nothing that could free one.

use std::collections::BTreeSet;

use tuplelog_protocol::ids::{AgentId, JobId, ProcessId};
use tuplelog_protocol::job::{AssignmentId, ExitCause, ExitReport};
use tuplelog_state::control::{
    ControlCommand, ControlState, FailureAction, FailureCount, FailureHistory,
};

use super::SchedulerConfig;
use super::gang_failures::count_failures;
use crate::control::ControlService;
use crate::control::health::Machine;
use crate::control::leases::get_lease;

/// Returns the agents that may be the cause of the failures in `history`.
pub(super) fn list_suspects(
    config: &SchedulerConfig,
    history: &FailureHistory<'_>,
) -> BTreeSet<AgentId> {
    let is_suspect =
        |count: &FailureCount| count.crash_count > 0 || count.kill_count >= config.move_kill_count;
    history.counts.iter().filter(|(_, count)| is_suspect(count)).map(|(agent, _)| *agent).collect()
}

impl ControlService {
    pub(super) fn choose_exit_action(
        &mut self,
        state: &ControlState,
        report: &ExitReport,
    ) -> FailureAction {
        let agent =
            state.get_failing_agent(AssignmentId { process: report.process, epoch: report.epoch });
        let Some((agent, history)) = agent.zip(state.predict_failure_history(report)) else {
            return FailureAction::Restart;
        };
        self.scheduler.gang_failures.record_failure(state, report);
        // The worker may have made progress, which only the frontier of the next one can show.
        let is_provisional = !matches!(report.cause, ExitCause::MachineFault(_))
            && (state.get_failure_history(report.process))
                .is_some_and(|earlier| earlier.counts.get(&agent) == history.counts.get(&agent));
        let action = self.choose_action(state, report.process, agent, &history);
        if is_provisional && !is_move_after_kills(&action, &history) {
            return FailureAction::Restart;
        }
        self.penalize_agent(agent, (history.job, report.process), &action);
        action
    }

    /// Acts on the failure that the frontier of a restarted process has just settled.
    pub(super) fn classify_frontier(
        &mut self,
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
        let action = self.choose_action(state, id, agent, &history);
        if action == FailureAction::Restart || is_move_after_kills(&action, &history) {
            return None;
        }
        self.penalize_agent(agent, (history.job, id), &action);
        Some(ControlCommand::HandleFailures { process: id, epoch: process.epoch(), action })
    }

    fn penalize_agent(
        &mut self,
        agent: AgentId,
        worker: (JobId, ProcessId),
        action: &FailureAction,
    ) {
        if let FailureAction::Move(reason) = action {
            tracing::warn!(%agent, ?reason, "moving a process off its agent");
            self.health.record_failure(agent, worker, reason.clone(), self.clock.now());
        }
    }

    fn choose_action(
        &self,
        state: &ControlState,
        id: ProcessId,
        agent: AgentId,
        history: &FailureHistory<'_>,
    ) -> FailureAction {
        let (config, health, now) = (&self.scheduler.config, &self.health, self.clock.now());
        let mut suspects = list_suspects(config, history);
        // A blocked process collects kills on every agent. They do not show that a crash would repeat there.
        if !history.last_cause.is_external() {
            suspects.retain(|id| *id == agent || history.counts[id].crash_count > 0);
        }
        let is_at_limit = suspects.contains(&agent) && has_reached_limit(history, agent);
        let is_repeated = suspects.contains(&agent) && {
            let FailureCount { crash_count, kill_count } = history.counts[&agent];
            suspects.len() > 1 || crash_count > 1 || kill_count >= config.move_kill_count
        };
        if !is_at_limit && !is_repeated && !matches!(history.last_cause, ExitCause::MachineFault(_))
        {
            return FailureAction::Restart;
        }
        let failing_agents = is_at_limit.then(|| self.find_stall(state, history.job, id)).flatten();
        let is_stalled = failing_agents.is_some();
        // A failure on an agent with a penalty proves little, so those are tried last.
        let may_try_any = failing_agents.is_some_and(|all| all.len() < config.max_suspect_count);
        let (shape, own_agents) = (state.get_shape(id), state.list_agents(id));
        // Any other agent can replace a machine that may explain all failures of a gang. A retirement cannot be
        // undone, so no limit applies before that.
        let common_agents = self.scheduler.gang_failures.list_common_agents(id, history);
        let has_common_agent = own_agents.iter().any(|agent| common_agents.contains(agent))
            && (count_failures(history) <= config.max_suspect_count as u64
                || state.may_be_retired(id));
        let mut untried_agents = (state.agents().iter())
            .filter(|(id, _)| {
                !own_agents.contains(id) && (has_common_agent || !suspects.contains(id))
            })
            .filter(|(_, other)| other.has_capacity_for(&shape) || other.is_lost)
            .filter(|_| has_common_agent || suspects.len() < config.max_suspect_count);
        let has_slot = untried_agents.clone().any(|(&id, other)| {
            other.can_take(&shape)
                && !health.is_agent_cut_off(id)
                && (may_try_any
                    || has_common_agent
                    || !health.get_penalty(Machine::Agent(id)).is_active(now))
        });
        // The lost agents of a resumed job are those of its last allocation, and its program may have changed.
        let may_await_agents = suspects.len() < 2 || !state.is_job_barrier_closed(history.job);
        let may_get_slot = untried_agents.any(|(&id, other)| match other.is_lost {
            true => {
                may_await_agents
                    && health.evidence.agents.measure_silence(id, now) < config.agent_return_timeout
            }
            false => other.is_usable() && !is_stalled,
        });
        if has_slot {
            let FailureHistory { name, job, last_cause, .. } = history;
            FailureAction::Move(format!("{name} of job {job} failed there: {last_cause}"))
        } else if is_at_limit && !may_get_slot {
            FailureAction::FailJob
        } else {
            FailureAction::Restart
        }
    }

    /// If every worker of `job` but that of `failing_id` is at its failure limit, or has been blocked in
    /// a call for the lease, returns the agents of the former.
    fn find_stall(
        &self,
        state: &ControlState,
        job: JobId,
        failing_id: ProcessId,
    ) -> Option<BTreeSet<AgentId>> {
        let is_expired = |id| self.expired_processes.get_expired_epoch(state, id).is_some();
        let mut failing_agents = BTreeSet::new();
        for id in state.assigned_processes(job).filter(|id| *id != failing_id && !is_expired(*id)) {
            let (agent, history) = (state.get_process(id)?.agent()?, state.get_failure_history(id));
            if history.is_some_and(|history| has_reached_limit(&history, agent)) {
                failing_agents.insert(agent);
            } else if self.progress.get_blocked_time(state, id) < get_lease(state)? {
                return None;
            }
        }
        Some(failing_agents)
    }
}

/// Kills from outside may be days apart, and the worker that follows them may be healthy. So they
/// move a process only at its next exit.
fn is_move_after_kills(action: &FailureAction, history: &FailureHistory<'_>) -> bool {
    matches!(action, FailureAction::Move(_)) && history.last_cause.is_external()
}

/// Each agent but `agent` adds at most one crash, so that a broken machine cannot use up the limit.
fn has_reached_limit(history: &FailureHistory<'_>, agent: AgentId) -> bool {
    let sum =
        history.counts.iter().fold(FailureCount::default(), |sum, (id, count)| FailureCount {
            crash_count: sum.crash_count
                + if *id == agent { count.crash_count } else { count.crash_count.min(1) },
            kill_count: sum.kill_count + count.kill_count,
        });
    history.counts.contains_key(&agent) && sum.has_reached(history.max_failure_count)
}
