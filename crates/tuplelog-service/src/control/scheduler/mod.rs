//! Decides which agent runs each process, and what follows a failure. Only the decisions are logged,
//! so the policy can change without changing the stored format.

mod config;
mod failures;
mod placement;
mod quarantine;

use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_protocol::job::ExitReport;
use tuplelog_state::control::{
    ControlCommand, ControlEvent, ControlOutput, ControlState, ProcessPlacement, Relocation,
};

use self::config::SchedulerConfig;
use self::placement::Planner;
use self::quarantine::QuarantineTimers;
use super::ControlService;
use super::clock::Uptime;
use super::holders::Holders;
use crate::Leader;

#[derive(Default)]
pub(super) struct Scheduler {
    config: SchedulerConfig,
    quarantine_timers: QuarantineTimers,
    /// Planning waits for the last plan, so that it never gives out a slot twice.
    is_plan_unapplied: bool,
}

impl Scheduler {
    /// Returns the command that logs `report` with the action that follows from it.
    pub fn judge_exit(&self, state: &ControlState, report: ExitReport) -> ControlCommand {
        let action = failures::judge_exit(&self.config, state, &report);
        ControlCommand::ReportExit(report, action)
    }

    pub fn handle_applied(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        output: &ControlOutput,
        holders: &Holders,
        now: Uptime,
    ) {
        if let Some(ControlEvent::FrontierReported(process)) = output.event
            && output.result.is_ok()
            && let Some(command) = failures::judge_frontier(&self.config, leader.state(), process)
        {
            leader.propose(command, None);
        }
        let is_plan = output.event == Some(ControlEvent::ProcessesAssigned);
        if is_plan || (output.needs_scheduling && !self.is_plan_unapplied) {
            let list_holders = |id| holders.list_holders(leader.state(), id, now);
            let placements =
                Planner::new(&self.config, leader.state()).place_waiting_processes(&list_holders);
            self.propose_plan(leader, placements);
        }
    }

    pub fn handle_tick(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        holders: &Holders,
        now: Uptime,
    ) {
        for command in self.quarantine_timers.find_expired(&self.config, leader.state(), now) {
            leader.propose(command, None);
        }
        if !self.is_plan_unapplied {
            let list_holders = |id| holders.list_holders(leader.state(), id, now);
            let placements =
                Planner::new(&self.config, leader.state()).place_all_processes(&list_holders);
            self.propose_plan(leader, placements);
        }
    }

    /// See [`Planner::place_standbys`].
    pub fn place_standbys(
        &self,
        state: &ControlState,
        processes: Vec<(ProcessId, AgentId)>,
        is_alive: impl Fn(AgentId) -> bool,
        list_holders: impl Fn(ProcessId) -> Vec<AgentId>,
    ) -> Vec<ProcessPlacement> {
        Planner::new(&self.config, state).place_standbys(processes, is_alive, list_holders)
    }

    fn propose_plan(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        placements: Vec<ProcessPlacement>,
    ) {
        self.is_plan_unapplied = !placements.is_empty();
        if self.is_plan_unapplied {
            leader.propose(ControlCommand::AssignProcesses(placements), None);
        }
    }
}

impl ControlService {
    /// Quarantines `agent` for every job, and moves `processes` from it without counting a failure.
    pub fn evacuate_processes(
        leader: &mut impl Leader<Self>,
        agent: AgentId,
        processes: impl IntoIterator<Item = ProcessId>,
        reason: String,
    ) {
        let get_assignment = |id| Some((id, leader.state().get_process(id)?.epoch()));
        let assignments = processes.into_iter().filter_map(get_assignment).collect();
        let relocation = Relocation { agent, assignments, quarantine_reason: Some(reason) };
        leader.propose(ControlCommand::MoveProcesses(relocation), None);
    }
}
