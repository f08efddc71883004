//! Starts standbys for the processes of suspected machines, and ends those that are no longer of use.

mod detector;

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::cluster::LivenessReport;
use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_protocol::job::{AssignmentId, ExitReport};
use tuplelog_state::control::{ControlCommand, ControlState};

use self::detector::{Detector, Liveness};
use super::ControlService;
use super::clock::Uptime;
use crate::Leader;

#[derive(Default)]
pub(super) struct Standbys {
    detector: Detector,
    /// The processes of each suspected machine whose standby has exited. They wait for the lease,
    /// because only a fenced incarnation can report why a replay fails (R21).
    failed_processes: BTreeMap<AgentId, BTreeSet<ProcessId>>,
    pub is_change_unapplied: bool,
}

impl Standbys {
    pub fn record_liveness(&mut self, report: LivenessReport, now: Uptime) {
        self.detector.record_report(report, now);
    }

    /// Returns whether a recovery should not wait for `agent`.
    pub fn is_suspected(&self, agent: AgentId) -> bool {
        self.detector.get_liveness(agent) == Liveness::Suspected
    }

    pub fn record_open(&mut self, state: &ControlState, process: ProcessId, now: Uptime) {
        if let Some(agent) = state.get_process(process).and_then(|row| row.agent()) {
            self.detector.record_open(agent, now);
        }
    }

    pub fn record_exit(&mut self, state: &ControlState, report: &ExitReport) {
        let ExitReport { process, epoch, ref cause, ref output_tail } = *report;
        if state.get_standby_agent(AssignmentId { process, epoch }).is_some()
            && let Some(agent) = state.get_process(process).and_then(|row| row.agent())
        {
            tracing::warn!(%process, ?cause, ?output_tail, "a standby exited before its promotion");
            self.failed_processes.entry(agent).or_default().insert(process);
        }
    }

    /// Lists the standbys whose original has been heard, or whose own machine is suspected.
    fn list_obsolete_standbys(&self, state: &ControlState) -> Vec<AssignmentId> {
        let check_standby = |id| {
            let process = state.get_process(id)?;
            let (host, epoch) = process.get_standby()?;
            let original = self.detector.get_liveness(process.agent()?);
            (matches!(original, Liveness::Alive | Liveness::Unsupervised)
                || self.is_suspected(host))
            .then_some(AssignmentId { process: id, epoch })
        };
        state
            .agents()
            .values()
            .flat_map(|agent| agent.standbys())
            .filter_map(check_standby)
            .collect()
    }

    /// Lists the processes that need a standby, each with its suspected agent.
    fn list_unprotected_processes(&self, state: &ControlState) -> Vec<(ProcessId, AgentId)> {
        let needs_standby = |&(id, agent): &(ProcessId, AgentId)| {
            state.is_eligible_for_standby(id)
                && state.get_process(id).is_some_and(|process| process.get_standby().is_none())
                && !self.failed_processes.get(&agent).is_some_and(|failed| failed.contains(&id))
        };
        (state.agents().iter())
            .filter(|(id, _)| self.is_suspected(**id))
            .flat_map(|(&id, agent)| agent.processes().map(move |process| (process, id)))
            .filter(needs_standby)
            .collect()
    }
}

impl ControlService {
    pub(super) fn check_standbys(&mut self, leader: &mut impl Leader<Self>) {
        let (standbys, state, now) = (&mut self.standbys, leader.state(), self.clock.now());
        if standbys.is_change_unapplied || !standbys.detector.is_warm(now) {
            return;
        }
        standbys.detector.classify_machines(state, now);
        let detector = &standbys.detector;
        standbys.failed_processes.retain(|id, _| detector.get_liveness(*id) == Liveness::Suspected);
        let ended = standbys.list_obsolete_standbys(state);
        let started = self.scheduler.place_standbys(
            state,
            standbys.list_unprotected_processes(state),
            |agent| detector.get_liveness(agent) == Liveness::Alive,
            |process| self.holders.list_holders(state, process, now),
        );
        if !ended.is_empty() || !started.is_empty() {
            tracing::info!(
                ended_count = ended.len(),
                started_count = started.len(),
                "standbys change"
            );
            standbys.is_change_unapplied = true;
            leader.propose(ControlCommand::ChangeStandbys { ended, started }, None);
        }
    }
}
