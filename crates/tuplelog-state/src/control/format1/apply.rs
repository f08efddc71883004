//! Applies the commands of format 1 as release 0.1 did.

use std::collections::BTreeSet;

use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{JobId, ProcessId};
use tuplelog_protocol::job::{Assignment, ExitCause, ExitReport};
use tuplelog_protocol::message::Refusal;

use super::commands::{Command, Format1Command};
use super::migration::Migrate;
use super::tables::FreeSlot;
use crate::control::agents::SlotKind;
use crate::control::{Agent, ControlCommand, ControlState, FailureAction, Process};

/// An agent got no further process once its assignments had this encoded length.
const MAX_LIST_BYTES: usize = 24 << 20;

impl ControlState {
    /// Drops the result, because the leader that would have replied with it is gone.
    pub(in crate::control) fn apply_format_1(&mut self, command: Format1Command) {
        self.is_applying_format_1 = true;
        let _ = self.execute_format_1(*command.0);
        self.assign_pending_processes();
        self.is_applying_format_1 = false;
    }

    fn execute_format_1(&mut self, command: Command) -> Result<(), Refusal> {
        use ControlCommand as Current;
        let command = match command {
            Command::UnguardedOpen(open) => return self.open_process(open.migrate()).map(drop),
            Command::UnguardedCreateSpace(name, settings) => {
                return self.get_or_create_space(name, settings.migrate()).map(drop);
            }
            Command::ReportExit(report) => {
                self.apply_exit(report.migrate());
                return Ok(());
            }
            Command::ReportRecovery(process, incarnation, progress) => {
                Current::ReportRecovery { process, incarnation, progress }
            }
            Command::CommitCheckpoint(process, manifest) => {
                Current::CommitCheckpoint { process, manifest: manifest.migrate() }
            }
            Command::Spawn(header, name, command) => Current::Spawn { header, name, command },
            Command::Finish(process, incarnation) => Current::Finish { process, incarnation },
            Command::SubmitJob(token, spec) => Current::SubmitJob { token, spec: spec.migrate() },
            Command::ChangeJob(job, revision, change) => {
                Current::ChangeJob { job, revision, change }
            }
            Command::SetSpaceLimits(space, limits) => {
                Current::SetSpaceLimits { space, limits: limits.migrate() }
            }
            Command::DeleteSpace(space) => Current::DeleteSpace { space },
            Command::EndSuspension(job, revision) => Current::EndSuspension { job, revision },
            Command::RegisterAgent(descriptor) => Current::RegisterAgent(descriptor.migrate()),
            Command::ExpireLeases(expiry) => Current::ExpireLeases(expiry.migrate()),
            Command::Cluster(command) => Current::Cluster(command.migrate()),
            Command::Open(open, guard) => Current::Open(open.migrate(), guard),
            Command::CreateSpace(name, settings, version) => {
                Current::CreateSpace { name, settings: settings.migrate(), version }
            }
            Command::Format2(_) => unreachable!("decoding unwraps a command of format 2"),
        };
        self.execute_command(command).map(drop)
    }

    /// Exit code 0 finished any process.
    fn apply_exit(&mut self, report: ExitReport) {
        let is_current =
            |process: &Process| process.agent.is_some() && process.epoch == report.epoch;
        if !self.get_process(report.process).is_some_and(is_current) {
            return;
        }
        if report.cause == ExitCause::Code(0) {
            self.finish_process(report.process);
        }
        let id = report.process;
        self.report_exit(report, FailureAction::Restart);
        self.enforce_failure_limit(id);
    }

    /// A job failed at its limit, whichever agents the failures had happened on.
    pub(in crate::control) fn enforce_failure_limit(&mut self, id: ProcessId) {
        if let Some(process) = self.get_process(id).filter(|process| process.agent.is_some())
            && let Some(job) = self.get_job_of(process)
            && process.failures.has_reached(job.max_failure_count)
        {
            self.fail_job(id);
        }
    }

    /// Every replica gave free slots to waiting processes after every command.
    pub(in crate::control) fn assign_pending_processes(&mut self) {
        if self.tables.agents.queue.is_empty() {
            return;
        }
        let mut free_slots: BTreeSet<_> =
            self.agents().values().filter_map(get_free_slot).collect();
        while let Some((slot_kind, .., agent)) = free_slots.pop_first()
            && let Some(id) = self.find_waiting_process(slot_kind)
        {
            let assignment = self.build_next_assignment(id);
            self.assign_process(id, agent, measure_assignment(assignment.as_ref()));
            free_slots.extend(get_free_slot(&self.agents()[&agent]));
        }
    }

    fn find_waiting_process(&self, slot_kind: SlotKind) -> Option<ProcessId> {
        let queue = &self.tables.agents.queue;
        let displaced = queue.range((SlotKind::Spare, JobId(0), ProcessId(0))..).next();
        let any = queue.first().filter(|_| slot_kind == SlotKind::Ordinary);
        let (.., process) = any.into_iter().chain(displaced).min_by_key(|(_, job, _)| *job)?;
        Some(*process)
    }
}

fn get_free_slot(agent: &Agent) -> Option<FreeSlot> {
    let (descriptor, process_count) = (&agent.descriptor, agent.processes.len());
    let slot_count = descriptor.slot_count as usize;
    let kind = if process_count < slot_count { SlotKind::Ordinary } else { SlotKind::Spare };
    let is_usable = !agent.is_lost && agent.list_bytes < MAX_LIST_BYTES;
    (is_usable && process_count < slot_count + descriptor.spare_slot_count as usize).then_some((
        kind,
        process_count,
        agent.index_in_rack,
        descriptor.id,
    ))
}

/// Returns the length that `assignment` had in wire version 2.
fn measure_assignment(assignment: Option<&Assignment>) -> usize {
    codec::measure_encoded_length(&assignment.map(|row| {
        let ids = (row.process, row.epoch, row.incarnation, row.job);
        let launch = (&row.launch.command, &row.launch.environment, &row.launch.working_directory);
        (ids, &row.space, &row.name, row.rank, row.size, launch, &row.output_directory)
    }))
}
