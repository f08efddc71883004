//! Decides which agent runs each process, and what follows a failure.

mod config;
mod failures;
mod gang_failures;
mod gangs;
mod placement;

use std::collections::BTreeSet;

use tuplelog_protocol::job::{AssignmentId, ExitCause, ExitReport};
use tuplelog_state::control::{
    ControlCommand, ControlEvent, ControlOutput, ControlState, LeaseExpiry, ProcessPlacement,
};

use self::config::SchedulerConfig;
use self::gang_failures::GangFailures;
use self::placement::Planner;
use super::ControlService;
use crate::Leader;

#[derive(Default)]
pub(super) struct Scheduler {
    config: SchedulerConfig,
    /// Planning waits for the last plan, so that it never gives out a slot twice.
    is_plan_unapplied: bool,
    /// The exited gangs whose exit has been proposed.
    concluded_gangs: BTreeSet<AssignmentId>,
    gang_failures: GangFailures,
}

impl ControlService {
    /// Returns the command that logs `report` with the action that follows from it.
    pub(super) fn classify_exit(
        &mut self,
        state: &ControlState,
        mut report: ExitReport,
    ) -> ControlCommand {
        // The file system of the program may be away, on this machine or on all.
        if let ExitCause::LaunchFailed(reason) = &report.cause
            && state.has_program_run(report.process)
        {
            report.cause = ExitCause::MachineFault(reason.clone());
        }
        if let ExitCause::StreamFailed { reason, .. } = &report.cause
            && let Some(reason) = reason.strip_prefix(ExitCause::LAUNCH_ERROR_PREFIX)
            && state.has_command_run(report.process)
        {
            report.cause = ExitCause::MachineFault(reason.into());
        }
        self.standbys.record_exit(state, &report);
        let action = self.choose_exit_action(state, &report);
        ControlCommand::ReportExit(report, action)
    }

    /// Fails the worker of `assignment` for a second open of one of its streams, unless that has ended.
    pub(super) fn fail_reopened_stream(
        &mut self,
        leader: &mut impl Leader<Self>,
        AssignmentId { process, epoch }: AssignmentId,
        stream_index: u32,
    ) {
        if leader.state().get_assigned_agent(process, epoch).is_some() {
            let cause =
                ExitCause::StreamFailed { stream_index, reason: "it was opened twice".into() };
            let report = ExitReport { process, epoch, cause, output_tail: String::new() };
            leader.propose(self.classify_exit(leader.state(), report), None);
        }
    }

    /// Logs the exit of each gang whose machines have all reported theirs.
    fn conclude_exited_gangs(&mut self, leader: &mut impl Leader<Self>) {
        let concluded = std::mem::take(&mut self.scheduler.concluded_gangs);
        for report in leader.state().list_gang_exits() {
            let assignment = AssignmentId { process: report.process, epoch: report.epoch };
            self.scheduler.concluded_gangs.insert(assignment);
            if !concluded.contains(&assignment) {
                leader.propose(self.classify_exit(leader.state(), report), None);
            }
        }
    }

    pub(super) fn schedule_after_commit(
        &mut self,
        leader: &mut impl Leader<Self>,
        output: &ControlOutput,
    ) {
        if let Some(ControlEvent::FrontierReported(process)) = output.event
            && output.result.is_ok()
            && let Some(command) = self.classify_frontier(leader.state(), process)
        {
            leader.propose(command, None);
        }
        if output.event == Some(ControlEvent::GangMachineExited) {
            self.conclude_exited_gangs(leader);
        }
        let is_plan = output.event == Some(ControlEvent::ProcessesAssigned);
        if is_plan || (output.needs_scheduling && !self.scheduler.is_plan_unapplied) {
            self.propose_plan(
                leader,
                self.create_planner(leader.state()).place_waiting_processes(),
            );
        }
    }

    pub(super) fn schedule_on_tick(&mut self, leader: &mut impl Leader<Self>) {
        self.conclude_exited_gangs(leader);
        if !self.scheduler.is_plan_unapplied {
            let mut placements = self.create_planner(leader.state()).place_all_processes();
            self.defer_handovers(leader, &mut placements);
            self.propose_plan(leader, placements);
        }
    }

    pub(super) fn create_planner<'a>(&'a self, state: &'a ControlState) -> Planner<'a> {
        Planner::new(self, state)
    }

    fn propose_plan(
        &mut self,
        leader: &mut impl Leader<Self>,
        mut placements: Vec<ProcessPlacement>,
    ) {
        // An expired assignment ends just before its process gets the slot.
        let mut expiry = LeaseExpiry::default();
        for ProcessPlacement { process, previous_agent, .. } in &mut placements {
            if let Some(epoch) = self.expired_processes.get_expired_epoch(leader.state(), *process)
            {
                let silence = self.measure_agent_silence(leader.state(), *process);
                expiry.lost_assignments.push((AssignmentId { process: *process, epoch }, silence));
                *previous_agent = None;
            }
        }
        if !expiry.lost_assignments.is_empty() {
            leader.propose(ControlCommand::ExpireLeases(expiry), None);
        }
        self.scheduler.is_plan_unapplied = !placements.is_empty();
        if self.scheduler.is_plan_unapplied {
            // Restored servers repeat ids and epochs, but not the time.
            let token = leader.get_unix_time().as_nanos() as u64;
            return leader.propose(ControlCommand::AssignProcesses(placements, token), None);
        }
        // No slot is free for any waiting worker.
        let state = leader.state();
        let borrowing_job = state.waiting_jobs().find(|&job| state.can_lend_slots(job));
        if let Some(job) = borrowing_job {
            self.scheduler.is_plan_unapplied = true;
            leader.propose(ControlCommand::LendSlots(job), None);
        }
    }
}
