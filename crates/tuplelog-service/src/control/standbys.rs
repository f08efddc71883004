//! Starts standbys for the processes of silent machines, and ends those that are no longer of use.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_protocol::job::{AssignmentId, ExitReport};
use tuplelog_state::control::{ControlCommand, ControlState};

use super::ControlService;
use super::clock::Uptime;
use super::health::HealthTable;
use super::leases::get_lease;
use super::penalty::{Penalty, PenaltyConfig};
use crate::Leader;

/// The further silence that a machine is allowed after a false suspicion.
const BACKOFF: PenaltyConfig = PenaltyConfig {
    min_duration: Duration::from_millis(500),
    max_duration: Duration::from_secs(16),
};

/// A deposed leader answers liveness reports for up to two election timeouts, and until then the servers
/// in its partition confirm heartbeats. Their senders reach a new leader within this time of its election.
const MIN_PROMOTION_UPTIME: Duration = Duration::from_millis(1500);

/// An agent that has returned without a worker reports its exit within this time.
const EXIT_REPORT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Standbys {
    /// The suspected machines, each with its processes whose standby has exited. Those wait for the
    /// lease, because only a fenced incarnation can report why a replay fails (R21).
    suspects: BTreeMap<AgentId, BTreeSet<ProcessId>>,
    backoffs: BTreeMap<AgentId, Penalty>,
    /// For each standby, since when the machine of its original has been heard.
    heard_since: BTreeMap<AssignmentId, Uptime>,
    /// The standbys whose original has been killed, by the report of its agent.
    without_original: BTreeSet<AssignmentId>,
    pub is_change_unapplied: bool,
}

impl Standbys {
    /// Returns whether a recovery should not wait for `agent`.
    pub fn is_suspected(&self, agent: AgentId) -> bool {
        self.suspects.contains_key(&agent)
    }

    pub fn record_exit(&mut self, state: &ControlState, report: &ExitReport) {
        let ExitReport { process, epoch, ref cause, ref output_tail } = *report;
        if state.get_standby_agent(AssignmentId { process, epoch }).is_some()
            && let Some(agent) = state.get_process(process).and_then(|row| row.agent())
            && let Some(failed_processes) = self.suspects.get_mut(&agent)
        {
            tracing::warn!(%process, ?cause, ?output_tail, "a standby exited before its promotion");
            failed_processes.insert(process);
        }
    }

    /// Returns whether `report` must wait, because the worker was killed and has a standby. A restart in
    /// place would begin the replay again. The agent repeats the report, also to the next leader.
    pub fn defer_exit(&mut self, state: &ControlState, report: &ExitReport) -> bool {
        let ExitReport { process, epoch, ref cause, .. } = *report;
        let original = state.get_process(process).filter(|row| row.epoch() == epoch);
        let standby = original.and_then(|row| row.get_standby()).filter(|_| cause.is_external());
        self.without_original.extend(standby.map(|(_, epoch)| AssignmentId { process, epoch }));
        standby.is_some()
    }

    fn update_originals(&mut self, state: &ControlState, health: &HealthTable, now: Uptime) {
        self.without_original.retain(|standby| state.get_standby_agent(*standby).is_some());
        let get_heard_time = |id| {
            let process = state.get_process(id)?;
            let standby = AssignmentId { process: id, epoch: process.get_standby()?.1 };
            (health.is_machine_heard(process.agent()?, Duration::ZERO, now)?)
                .then(|| (standby, self.heard_since.get(&standby).copied().unwrap_or(now)))
        };
        let standbys = state.agents().values().flat_map(|agent| agent.standbys());
        self.heard_since = standbys.filter_map(get_heard_time).collect();
    }

    fn update_suspects(&mut self, state: &ControlState, health: &HealthTable, now: Uptime) {
        self.backoffs.retain(|_, backoff| !backoff.get_duration(now).is_zero());
        let mut old_suspects = std::mem::take(&mut self.suspects);
        for &agent in state.agents().keys() {
            let failed_processes = old_suspects.remove(&agent);
            let backoff = self.backoffs.get(&agent).filter(|_| failed_processes.is_none());
            let timeout = backoff.map_or(Duration::ZERO, |backoff| backoff.get_duration(now));
            match health.is_machine_heard(agent, timeout, now) {
                Some(false) => {
                    _ = self.suspects.insert(agent, failed_processes.unwrap_or_default())
                }
                Some(true) if failed_processes.is_some() => {
                    self.backoffs.entry(agent).or_default().record_fault(&BACKOFF, now);
                }
                Some(true) | None => {}
            }
        }
    }

    /// Lists the standbys whose original has been heard, or whose own machine has failed.
    fn list_obsolete_standbys(
        &self,
        state: &ControlState,
        health: &HealthTable,
        now: Uptime,
    ) -> Vec<AssignmentId> {
        let check_standby = |id| {
            let process = state.get_process(id)?;
            let (host, epoch) = process.get_standby()?;
            let standby = AssignmentId { process: id, epoch };
            let is_original_alive = !self.without_original.contains(&standby)
                && self.heard_since.get(&standby).is_some_and(|since| {
                    now - *since >= EXIT_REPORT_TIMEOUT
                        || health.evidence.is_worker_heard(&health.config, id, now)
                });
            let has_host_failed = self.is_suspected(host)
                || health.is_agent_cut_off(host)
                || state.agents()[&host].is_lost;
            (is_original_alive || has_host_failed).then_some(standby)
        };
        let standbys = state.agents().values().flat_map(|agent| agent.standbys());
        standbys.filter_map(check_standby).collect()
    }

    /// Lists the processes that need a standby.
    fn list_unprotected_processes(&self, state: &ControlState) -> Vec<ProcessId> {
        let processes = self.suspects.iter().flat_map(|(agent, failed_processes)| {
            state.agents()[agent].processes().filter(|id| !failed_processes.contains(id))
        });
        let has_standby = |id| state.get_process(id).and_then(|row| row.get_standby()).is_some();
        let needs_standby = |&id: &ProcessId| state.is_eligible_for_standby(id) && !has_standby(id);
        processes.filter(needs_standby).collect()
    }
}

impl ControlService {
    /// Returns `false` unless the original of `standby` is known to be dead, or its machine to be silent. A new
    /// leader does not know that yet. A standby that has ended or been promoted gets its answer from the log.
    pub(super) fn may_promote(&self, state: &ControlState, standby: AssignmentId) -> bool {
        let original = state.get_standby_agent(standby).and(state.get_process(standby.process));
        let Some(agent) = original.and_then(|process| process.agent()) else { return true };
        if self.standbys.without_original.contains(&standby) {
            return true;
        }
        let (evidence, now) = (&self.health.evidence, self.clock.now());
        let timeout = self.health.config.heartbeat_timeout;
        let is_silent = match self.health.is_machine_heard(agent, Duration::ZERO, now) {
            Some(is_heard) => !is_heard,
            None => {
                state.agents()[&agent].is_lost
                    && Some(evidence.processes.measure_silence(standby.process, now))
                        >= get_lease(state)
            }
        };
        is_silent
            && now >= MIN_PROMOTION_UPTIME
            && !evidence.agents.is_heard_within(agent, timeout, now)
            && !evidence.is_worker_heard(&self.health.config, standby.process, now)
    }

    pub(super) fn check_standbys(&mut self, leader: &mut impl Leader<Self>) {
        let (standbys, state, now) = (&mut self.standbys, leader.state(), self.clock.now());
        standbys.update_suspects(state, &self.health, now);
        standbys.update_originals(state, &self.health, now);
        if standbys.is_change_unapplied {
            return;
        }
        let ended = standbys.list_obsolete_standbys(state, &self.health, now);
        let processes = standbys.list_unprotected_processes(state);
        let started = self.create_planner(state).place_standbys(processes);
        if !ended.is_empty() || !started.is_empty() {
            tracing::info!(
                ended_count = ended.len(),
                started_count = started.len(),
                "standbys change"
            );
            self.standbys.is_change_unapplied = true;
            leader.propose(ControlCommand::ChangeStandbys { ended, started }, None);
        }
    }
}
