//! Converts jobs. A child job becomes an ordinary one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tuplelog_migration::control as old;
use tuplelog_migration::types::event as old_event;
use tuplelog_migration::types::job as old_job;
use tuplelog_protocol::control::SuspensionRequester;
use tuplelog_protocol::event::{InterruptionCause, JobEvent, JobEventKind};
use tuplelog_protocol::ids::{AssignmentEpoch, Incarnation, JobId, ProcessId};
use tuplelog_protocol::job::{ExitCause, JobState, ProcessGroup, StandbyMode};

use super::transcode;
use crate::control::ControlState;
use crate::control::events::EventLog;
use crate::control::jobs::{Job, Jobs};
use crate::control::table::Table;

/// Whether the workers of a group, or the spawned ones of a job, open their processes. Earlier formats
/// did not declare that, so it follows from what they have done. A higher variant overrides a lower one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum OpenEvidence {
    /// None has been started.
    #[default]
    None,
    /// One has been started, and has neither opened nor ended.
    Started,
    /// One has failed, perhaps on its way to the open.
    Failed,
    /// One has finished without an open.
    Succeeded,
    Opened,
}

impl OpenEvidence {
    /// A wrong count fails the job before any call. `job update` can then correct that of a group.
    pub fn get_stream_count(self) -> u32 {
        match self {
            Self::Started | Self::Succeeded => 0,
            Self::None | Self::Failed | Self::Opened => 1,
        }
    }
}

/// Returns the evidence of each group of `job` by index, and that of its spawned workers under `None`.
pub(super) fn collect_evidence(
    tables: &old::Tables,
    job: &old::jobs::Job,
) -> BTreeMap<Option<usize>, OpenEvidence> {
    // The members of the groups have the lowest ids, except in a branch, so only their names tell.
    let group_indexes: BTreeMap<_, _> = (job.groups.iter().enumerate())
        .map(|(index, group)| (&*group.name, (index, group.count)))
        .collect();
    let find_group = |name: &str| {
        let (prefix, rank) = name.rsplit_once('-')?;
        let &(index, count) = group_indexes.get(prefix)?;
        (rank.parse::<u32>().ok()? < count).then_some(index)
    };
    let mut evidence = BTreeMap::<_, OpenEvidence>::new();
    let has_external_parent = job.groups.is_empty();
    let ids = job.process_ids.iter().flat_map(Clone::clone).map(ProcessId);
    for id in ids.skip(has_external_parent.into()) {
        let (name, incarnation, unopened_evidence) = match tables.processes.get(&id) {
            Some(row) if row.failures.last_failure.is_some() => {
                (&row.name, row.incarnation, OpenEvidence::Failed)
            }
            Some(row) if row.epoch > AssignmentEpoch(0) => {
                (&row.name, row.incarnation, OpenEvidence::Started)
            }
            Some(row) => (&row.name, row.incarnation, OpenEvidence::None),
            None => {
                let row = tables.finished.get(id).expect("a job lists existing processes");
                (&row.name, row.incarnation, OpenEvidence::Succeeded)
            }
        };
        let own =
            if incarnation > Incarnation(0) { OpenEvidence::Opened } else { unopened_evidence };
        let known = evidence.entry(find_group(name)).or_default();
        *known = own.max(*known);
    }
    evidence
}

/// The members are added with the processes, and [`ControlState::settle_converted_job`] follows.
pub(super) fn convert_jobs(tables: &old::Tables) -> Jobs {
    let records = tables.jobs.records.iter();
    Jobs {
        last_id: tables.jobs.last_id,
        records: records.map(|(&id, job)| (id, convert_job(tables, job))).collect(),
        ids_by_token: transcode(&tables.jobs.ids_by_token),
        suspensions: Table::new(),
    }
}

fn convert_job(tables: &old::Tables, job: &old::jobs::Job) -> Job {
    let evidence = collect_evidence(tables, job);
    let get_evidence = |index| evidence.get(&Some(index)).copied().unwrap_or_default();
    let groups = job.groups.iter().enumerate().map(|(index, group)| ProcessGroup {
        name: group.name.clone(),
        count: group.count,
        launch: transcode(&group.launch),
        stream_count: get_evidence(index).get_stream_count(),
        program_files: Vec::new(),
        spare_count: 0,
        elasticity: None,
        shape: Default::default(),
    });
    let state = transcode(&job.state);
    Job {
        state,
        revision: job.revision,
        // The next allocation resumed a suspended job, whoever had suspended it.
        suspension_requester: matches!(state, JobState::Suspending | JobState::Suspended)
            .then_some(SuspensionRequester::Allocation),
        groups: Arc::new(groups.collect()),
        output_directory: job.output_directory.clone(),
        max_failure_count: job.max_failure_count,
        progress_timeout: job.progress_timeout,
        standby_mode: if job.uses_standbys { StandbyMode::Hot } else { StandbyMode::Cold },
        evacuates_slow_machines: false,
        restart_count: job.restart_count,
        resume_count: job.resume_count,
        events: convert_events(&job.events),
        started_groups: job.started_groups.iter().copied().collect(),
        opened_groups: (0..job.groups.len())
            .filter(|&index| get_evidence(index) == OpenEvidence::Opened)
            .collect(),
        ..Job::new(job.space)
    }
}

/// An event whose time was not logged yet gets that of its predecessor.
fn convert_events(log: &old::events::EventLog) -> EventLog {
    let mut time = Duration::ZERO;
    let events = log.events.iter().map(|event| {
        time = event.time.unwrap_or(time);
        let kind = match &event.kind {
            old_event::JobEventKind::Interrupted {
                worker,
                cause: old_event::InterruptionCause::Exit(cause),
                silence,
            } => JobEventKind::Interrupted {
                worker: transcode(worker),
                cause: InterruptionCause::Exit(convert_exit_cause(cause)),
                silence: *silence,
            },
            kind => transcode(kind),
        };
        JobEvent { time, kind }
    });
    EventLog { events: (log.dropped_count..).zip(events).collect() }
}

pub(super) fn find_last_event_time(tables: &old::Tables) -> Duration {
    let events = tables.jobs.records.values().flat_map(|job| &job.events.events);
    events.filter_map(|event| event.time).max().unwrap_or_default()
}

pub(super) fn convert_exit_cause(cause: &old_job::ExitCause) -> ExitCause {
    use old_job::ExitCause as Old;
    let reason = match cause {
        Old::Code(code) => return ExitCause::Code(*code),
        Old::Signal(signal) => return ExitCause::Signal(*signal),
        Old::LaunchFailed(reason) => return ExitCause::LaunchFailed(reason.clone()),
        Old::Unknown => return ExitCause::Unknown,
        Old::MachineFault(reason) => return ExitCause::MachineFault(reason.clone()),
        Old::ProgressTimeout(timeout) => return ExitCause::ProgressTimeout(*timeout),
        Old::BlockedReplay(name) | Old::UnverifiedHandle(name) => {
            format!("the program diverged from the log of process {name:?}")
        }
        Old::UnfinishedHandle(name) => format!("it left process {name:?} unfinished"),
        Old::KilledDescendants => "exit code 0 without an open, after a descendant failed".into(),
    };
    ExitCause::StreamFailed { stream_index: 0, reason }
}

impl ControlState {
    /// No worker survives an upgrade, and its program may have changed with it. So a running job continues
    /// as after a resume, and a suspension ends at once.
    pub(super) fn settle_converted_job(&mut self, id: JobId, old_job: &old::jobs::Job) {
        let job = &self.tables.jobs.records[&id];
        if job.has_ended() {
            return;
        }
        if job.remaining.is_empty() {
            return self.set_job_state(id, JobState::Finished);
        }
        if job.state == JobState::Suspending {
            self.complete_suspension(id);
        }
        let hold = &old_job.verification;
        let is_running = old_job.state == old_job::JobState::Running;
        let is_held = !hold.workers.is_empty() || !old_job.format_3_hold.is_empty();
        if is_running || is_held {
            self.close_job_barrier(id);
        }
        for (process, &replaced) in hold.replaced_acceptances.iter().filter(|_| is_held) {
            if let Some(log) = self.tables.logs.get_mut(process) {
                let acceptance = std::mem::replace(&mut log.accepted_incarnation, replaced);
                // No resume would discard that of an external process.
                log.provisionally_accepted_incarnation =
                    acceptance.filter(|_| is_running || log.job == Some(id));
            }
        }
        if self.is_job_barrier_closed(id) {
            self.get_job_mut(id).slot_lenders = transcode(&hold.loans.lenders);
        }
    }
}
