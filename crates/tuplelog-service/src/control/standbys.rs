//! Starts standbys for the processes of silent machines, activates the waiting ones at the end of
//! the lease, and ends those that are no longer of use.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::control::Promotion;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId};
use tuplelog_protocol::job::{AssignmentId, ExitCause, ExitReport, StandbyMode};
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_state::control::{ControlCommand, ControlState, LeaseExpiry};

use super::ControlService;
use super::clock::Uptime;
use super::health::HealthTable;
use super::leases::get_lease;
use super::penalty::{Penalty, PenaltyConfig};
use crate::{Leader, Origin};

/// The further silence that a machine is allowed after a false suspicion.
const BACKOFF: PenaltyConfig = PenaltyConfig {
    min_duration: Duration::from_millis(500),
    max_duration: Duration::from_secs(16),
};

/// A cold standby needs only the time of a download, so it starts after this fraction of the lease. A shorter
/// outage then costs no transfer.
const COLD_SILENCE_DIVISOR: u32 = 4;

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
    /// The promotions that wait only for `SUPERVISION.min_promotion_uptime`. Retries would add their backoff to that.
    early_promotions: Vec<(Origin, Promotion)>,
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
            && *cause != ExitCause::ProgramOutdated
            && let Some(agent) = state.get_process(process).and_then(|row| row.agent())
            && let Some(failed_processes) = self.suspects.get_mut(&agent)
        {
            tracing::warn!(%process, ?cause, ?output_tail, "a standby exited before its promotion");
            failed_processes.insert(process);
        }
    }

    /// Returns whether `report` must wait, because the worker was killed and has a hot standby. A restart in
    /// place would begin the replay again. The agent repeats the report, also to the next leader.
    pub fn defer_exit(&mut self, state: &ControlState, report: &ExitReport) -> bool {
        let ExitReport { process, epoch, ref cause, .. } = *report;
        let original = state.get_process(process).filter(|row| row.epoch() == epoch);
        let standby =
            original.and_then(|row| row.get_hot_standby()).filter(|_| cause.is_external());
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
}

impl ControlService {
    /// Returns whether the worker `id` keeps renewing its lease although its agent is silent, as over another
    /// network. Its standby would occupy a slot without a deadline.
    fn is_renewing_without_agent(&self, state: &ControlState, id: ProcessId) -> bool {
        let lease = get_lease(state).unwrap_or_default();
        let timeout = SUPERVISION.activity_report_lifetime.min(lease / 2);
        let silence = self.health.evidence.processes.measure_silence(id, self.clock.now());
        silence < timeout && self.measure_agent_silence(state, id) >= silence + timeout
    }

    /// Lists the standbys whose original has been heard, or whose own machine has failed.
    fn list_obsolete_standbys(&self, state: &ControlState) -> Vec<AssignmentId> {
        let (Self { standbys, health, .. }, now) = (self, self.clock.now());
        let check_standby = |id| {
            let process = state.get_process(id)?;
            let (host, epoch) = process.get_standby()?;
            let standby = AssignmentId { process: id, epoch };
            let is_original_alive = !standbys.without_original.contains(&standby)
                && standbys.heard_since.get(&standby).is_some_and(|since| {
                    now - *since >= SUPERVISION.exit_report_timeout
                        || health.evidence.is_worker_heard(&health.config, id, now)
                });
            let has_host_failed = standbys.is_suspected(host)
                || health.is_agent_cut_off(host)
                || state.agents()[&host].is_lost;
            let is_useless =
                process.get_waiting_standby().is_some() && !state.agents()[&host].is_usable();
            let is_renewing = self.is_renewing_without_agent(state, id);
            (is_original_alive || is_renewing || has_host_failed || is_useless).then_some(standby)
        };
        let processes = state.agents().values().flat_map(|agent| agent.standbys());
        processes.filter_map(check_standby).collect()
    }

    /// Lists the processes that need a standby.
    fn list_unprotected_processes(&self, state: &ControlState) -> Vec<ProcessId> {
        let cold_silence = get_lease(state).unwrap_or_default() / COLD_SILENCE_DIVISOR;
        let needs_standby = |id, is_lost: bool| match state.get_standby_mode(id) {
            None => false,
            Some(StandbyMode::Hot) => true,
            Some(StandbyMode::Cold) if self.measure_agent_silence(state, id) < cold_silence => {
                false
            }
            Some(StandbyMode::Cold | StandbyMode::Warm) => !is_lost,
        };
        let has_standby = |id| state.get_process(id).and_then(|row| row.get_standby()).is_some();
        let mut processes = Vec::new();
        for (agent, failed_processes) in &self.standbys.suspects {
            let agent = &state.agents()[agent];
            processes.extend(agent.processes().filter(|&id| {
                !failed_processes.contains(&id)
                    && !has_standby(id)
                    && needs_standby(id, agent.is_lost)
                    && !self.is_renewing_without_agent(state, id)
            }));
        }
        processes
    }

    /// Returns the waiting standby of the worker `id`, if its agent can take the process now.
    pub(super) fn find_ready_standby(
        &self,
        state: &ControlState,
        id: ProcessId,
    ) -> Option<(AgentId, AssignmentEpoch)> {
        state.get_process(id)?.get_waiting_standby().filter(|&(host, _)| {
            state.agents()[&host].is_usable()
                && !self.standbys.is_suspected(host)
                && self.can_run_successor(state, host)
        })
    }

    /// Makes `expiry` replace its lost assignments by their standbys, so that they need no further commit.
    pub(super) fn activate_standbys(&self, state: &ControlState, expiry: &mut LeaseExpiry) {
        expiry.lost_assignments.retain(|&(AssignmentId { process, .. }, silence)| {
            let Some((_, epoch)) = self.find_ready_standby(state, process) else { return true };
            expiry.activated_standbys.push((AssignmentId { process, epoch }, silence));
            false
        });
    }

    /// Proposes `promotion` once its original is known to be dead, or its machine to be silent. A standby that has
    /// ended or been promoted gets its answer from the log.
    pub(super) fn handle_promotion(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        promotion: Promotion,
    ) {
        let (state, standby) = (leader.state(), promotion.standby);
        let original = state.get_standby_agent(standby).and(state.get_process(standby.process));
        let agent = original.and_then(|process| process.agent());
        if let Some(agent) = agent.filter(|_| !self.standbys.without_original.contains(&standby)) {
            if !self.is_original_silent(state, standby, agent) {
                return leader.reply(origin, Err(Refusal::Busy(BusyCause::OriginalAlive)));
            }
            if self.clock.now() < SUPERVISION.min_promotion_uptime {
                return self.standbys.early_promotions.push((origin, promotion));
            }
        }
        let silence = self.measure_agent_silence(state, standby.process);
        leader.propose(ControlCommand::Promote(promotion, silence), Some(origin));
    }

    /// Before the lease of the original has expired, its whole machine must be silent. A new leader knows neither yet.
    fn is_original_silent(
        &self,
        state: &ControlState,
        standby: AssignmentId,
        agent: AgentId,
    ) -> bool {
        let (evidence, now) = (&self.health.evidence, self.clock.now());
        let is_worker_heard = |id| {
            evidence.is_worker_heard(&self.health.config, id, now)
                || evidence.processes.is_heard_within(id, SUPERVISION.max_renewal_gap, now)
        };
        let is_machine_silent = || {
            self.health.is_machine_heard(agent, Duration::ZERO, now) == Some(false)
                && !state.agents()[&agent].local_processes().any(is_worker_heard)
        };
        !evidence.agents.is_heard_within(agent, self.health.config.heartbeat_timeout, now)
            && (self.has_lease_expired(state, standby.process) || is_machine_silent())
    }

    pub(super) fn check_standbys(&mut self, leader: &mut impl Leader<Self>) {
        for (origin, promotion) in std::mem::take(&mut self.standbys.early_promotions) {
            self.handle_promotion(leader, origin, promotion);
        }
        let (standbys, state, now) = (&mut self.standbys, leader.state(), self.clock.now());
        standbys.update_suspects(state, &self.health, now);
        standbys.update_originals(state, &self.health, now);
        if standbys.is_change_unapplied {
            return;
        }
        let ended = self.list_obsolete_standbys(state);
        let processes = self.list_unprotected_processes(state);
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
