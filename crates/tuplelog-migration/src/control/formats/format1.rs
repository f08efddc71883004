//! The commands of format 1, and the effects that only they have: release 0.1 scheduled processes and
//! failed jobs in apply.

use std::collections::BTreeSet;

use crate::control::Refusal;
use crate::types::call::CallHeader;
use crate::types::chunk::CheckpointManifest;
use crate::types::control::{JobChange, Open, OpenGuard, RecoveryProgress, SpaceTableVersion};
use crate::types::job::{AgentDescriptor, Assignment, ExitCause, ExitReport, JobSpec};
use crate::types::space::{SpaceLimits, SpaceSettings};
use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::ids::{AgentId, Incarnation, JobId, ProcessId, SpaceId};

use super::InFormat;
use crate::control::agents::SlotKind;
use crate::control::{
    Agent, ClusterCommand, ControlCommand, ControlState, FailureAction, LeaseExpiry, Process,
};

/// An agent got no further process once its assignments had this encoded length.
const MAX_LIST_BYTES: usize = 24 << 20;

/// A command in the log. Format 1 has no version number, so each later format is one more variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Format1Command {
    UnguardedOpen(Open),
    ReportRecovery(ProcessId, Incarnation, RecoveryProgress),
    CommitCheckpoint(ProcessId, CheckpointManifest),
    Spawn(CallHeader, String, Vec<String>),
    Finish(ProcessId, Incarnation),
    ReportExit(ExitReport),
    SubmitJob(u64, JobSpec),
    ChangeJob(JobId, u64, JobChange),
    UnguardedCreateSpace(String, SpaceSettings),
    SetSpaceLimits(SpaceId, SpaceLimits),
    DeleteSpace(SpaceId),
    EndSuspension(JobId, u64),
    RegisterAgent(AgentDescriptor),
    ExpireLeases(LeaseExpiry),
    Cluster(ClusterCommand),
    Open(Open, OpenGuard),
    CreateSpace(String, SpaceSettings, SpaceTableVersion),
    Format2(#[serde(with = "InFormat::<2>")] ControlCommand),
    Format3(#[serde(with = "InFormat::<3>")] ControlCommand),
    Format4(#[serde(with = "InFormat::<4>")] ControlCommand),
    Format5(#[serde(with = "InFormat::<5>")] ControlCommand),
    Format6(#[serde(with = "InFormat::<6>")] ControlCommand),
    Format7(#[serde(with = "InFormat::<7>")] ControlCommand),
    Later(Payload),
}

impl ControlState {
    pub(super) fn apply_format_1(&mut self, command: Format1Command) {
        let _ = self.execute_format_1(command);
        self.assign_pending_processes();
    }

    fn execute_format_1(&mut self, command: Format1Command) -> Result<(), Refusal> {
        use {ControlCommand as Current, Format1Command as Old};
        let command = match command {
            Old::UnguardedOpen(open) => return self.open_process(open).map(drop),
            Old::UnguardedCreateSpace(name, settings) => {
                return self.get_or_create_space(name, settings).map(drop);
            }
            Old::ReportExit(report) => {
                self.apply_exit(report);
                return Ok(());
            }
            Old::ReportRecovery(id, incarnation, progress) => {
                let process = self.get_unfinished(id)?;
                let is_first_report = process.replay.is_none() && process.is_open();
                self.report_recovery(id, incarnation, progress)?;
                if is_first_report && progress != RecoveryProgress::Live {
                    self.enforce_failure_limit(id);
                }
                return Ok(());
            }
            Old::CommitCheckpoint(process, manifest) => {
                Current::CommitCheckpoint { process, manifest }
            }
            Old::Spawn(header, name, command) => Current::Spawn { header, name, command },
            Old::Finish(process, incarnation) => Current::UnguardedFinish { process, incarnation },
            Old::SubmitJob(token, spec) => Current::SubmitJob { token, spec },
            Old::ChangeJob(job, revision, change) => Current::ChangeJob { job, revision, change },
            Old::SetSpaceLimits(space, limits) => Current::SetSpaceLimits { space, limits },
            Old::DeleteSpace(space) => Current::DeleteSpace { space },
            Old::EndSuspension(job, revision) => Current::EndSuspension { job, revision },
            Old::RegisterAgent(descriptor) => Current::RegisterAgent(descriptor),
            Old::ExpireLeases(expiry) => Current::ExpireLeases(expiry),
            Old::Cluster(command) => Current::Cluster(command),
            Old::Open(open, guard) => Current::Open(open, guard),
            Old::CreateSpace(name, settings, version) => {
                Current::CreateSpace { name, settings, version }
            }
            Old::Format2(_)
            | Old::Format3(_)
            | Old::Format4(_)
            | Old::Format5(_)
            | Old::Format6(_)
            | Old::Format7(_)
            | Old::Later(_) => {
                unreachable!("the caller unwraps later formats")
            }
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
    fn enforce_failure_limit(&mut self, id: ProcessId) {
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

fn get_free_slot(agent: &Agent) -> Option<(SlotKind, usize, u64, AgentId)> {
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
