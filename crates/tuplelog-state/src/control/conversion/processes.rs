//! Converts processes. Every further handle that still has a log becomes an unfinished external process.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tuplelog_migration::control as old;
use tuplelog_migration::control::jobs::LaunchSource as OldLaunchSource;
use tuplelog_migration::types::control::RecoveryProgress as OldProgress;
use tuplelog_migration::types::job::{ExitCause as OldExitCause, ProcessState as OldState};
use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::event::{InterruptionCause, JobEventKind, WorkerSite};
use tuplelog_protocol::group::{Membership, Memberships};
use tuplelog_protocol::ids::{AgentId, Incarnation, JobId, ProcessId, Sequence, SpaceId};
use tuplelog_protocol::job::JobState;

use super::jobs::{collect_evidence, convert_exit_cause};
use super::transcode;
use crate::control::assignments::AssignmentState;
use crate::control::failures::FailureCounter;
use crate::control::feed::get_id_range;
use crate::control::finished::FinishedProcess;
use crate::control::groups::Groups;
use crate::control::logs::{Log, LogState};
use crate::control::workers::{LaunchSource, Worker, WorkerState};
use crate::control::{ControlState, SlotKind};

impl ControlState {
    pub(super) fn convert_processes(&mut self, tables: &old::Tables) {
        let spawned_stream_counts: BTreeMap<_, _> = (tables.jobs.records.iter())
            .filter_map(|(id, job)| {
                Some((id, collect_evidence(tables, job).get(&None)?.get_stream_count()))
            })
            .collect();
        for (&id, row) in &tables.processes {
            if tables.feed.finished.contains(&id.0) {
                // Its log is freed, so its worker cannot be started again.
                self.add_finished_process(id, row.space, &row.name, row.incarnation, row.job);
                self.record_late_failure(row.job, &row.name, &OldExitCause::Unknown);
                continue;
            }
            self.add_converted_log(id, row, tables);
            let Some(job) = row.job else { continue };
            self.add_to_job(job, id);
            if let Some(launch) = &row.launch {
                let stream_count = spawned_stream_counts.get(&job).copied().unwrap_or(1);
                self.add_converted_worker(id, row, job, convert_launch(launch, stream_count));
                self.convert_assignment(id, row, tables);
            }
        }
        for row in tables.finished.iter() {
            // A replay spawns nothing, so a retained handle needs no job.
            if let Some(handle) = tables.retained_handles.get(&row.id) {
                self.add_converted_log(row.id, handle, tables);
                continue;
            }
            self.add_finished_process(row.id, row.space, &row.name, row.incarnation, row.job);
            if let Some(failure) = &row.late_failure {
                self.record_late_failure(row.job, &row.name, &failure.0);
            }
        }
    }

    fn add_name(&mut self, id: ProcessId, space: SpaceId, name: &Arc<str>) {
        let record = self.tables.spaces.get_mut(space).expect("the space of a process exists");
        record.names.insert(name, 0, id);
    }

    fn add_finished_process(
        &mut self,
        id: ProcessId,
        space: SpaceId,
        name: &Arc<str>,
        incarnation: Incarnation,
        job: Option<JobId>,
    ) {
        self.add_name(id, space, name);
        let (name, stream) = (Arc::clone(name), None);
        let record = FinishedProcess { space, name, stream, incarnation, job, checkpoint: None };
        self.tables.finished.insert(id, record);
        if let Some(job) = job.map(|job| self.get_job_mut(job)) {
            job.process_ids.insert(get_id_range(id));
            job.process_count += 1;
        }
    }

    /// Records in `job` that a worker has not exited with 0 after its `finish`.
    fn record_late_failure(&mut self, job: Option<JobId>, name: &str, cause: &OldExitCause) {
        let Some(job) = job else { return };
        self.get_job_mut(job).unconfirmed_worker.get_or_insert_with(|| name.into());
        let worker = WorkerSite { process: name.into(), agent: AgentId(0), host: "unknown".into() };
        let cause = InterruptionCause::Exit(convert_exit_cause(cause));
        self.record_event(
            job,
            JobEventKind::Interrupted { worker, cause, silence: Duration::ZERO },
        );
    }

    /// Adds the log as that of an external process.
    fn add_converted_log(&mut self, id: ProcessId, row: &old::Process, tables: &old::Tables) {
        self.add_name(id, row.space, &row.name);
        let was_opened = row.open_token.is_some();
        let has_old_rules = !tables.spaces.records[&row.space].space.has_atomic_long_batches;
        let is_further_handle = row.worker.is_some_and(|worker| worker != id);
        let log = Log {
            checkpoint_time: None,
            space: row.space,
            name: Arc::clone(&row.name),
            worker: None,
            stream_index: 0,
            job: None,
            state: if is_further_handle { LogState::Closed } else { convert_state(row.state) },
            incarnation: row.incarnation,
            open_token: row.open_token,
            checkpoint: transcode(&row.checkpoint),
            restored: row.failures.restored,
            // No agent survives an upgrade, and so no peer checkpoint does.
            stopped_incarnation: row.incarnation,
            lineage: transcode(&row.lineage),
            accepted_incarnation: row.accepted_incarnation,
            provisionally_accepted_incarnation: None,
            last_format_2_call: if was_opened { row.last_format_2_call } else { Some(Sequence(0)) },
            last_format_7_call: (!was_opened || !has_old_rules).then_some(Sequence(0)),
            last_call: transcode(&row.last_call),
            replay: row.replay.and_then(convert_report),
            groups: Groups { job: row.groups.job, memberships: convert_memberships(row) },
            has_ever_suspended: row.is_cooperative,
            asking_incarnation: row.asking_incarnation,
        };
        self.tables.logs.insert(id, log);
    }

    fn add_converted_worker(
        &mut self,
        id: ProcessId,
        row: &old::Process,
        job: JobId,
        launch: LaunchSource,
    ) {
        let log = self.get_log_mut(id);
        (log.worker, log.state) = (Some(id), LogState::Closed);
        let worker = Worker {
            last_epoch: row.epoch.max(row.standby_epoch),
            slot_kind: if row.is_displaced { SlotKind::Spare } else { SlotKind::Ordinary },
            is_interrupted: row.is_interrupted,
            failures: convert_failures(&row.failures),
            ..Worker::new(id, job, launch)
        };
        self.tables.workers.insert(id, worker);
    }

    /// A worker keeps its agent, which starts it again. A standby ends.
    fn convert_assignment(&mut self, id: ProcessId, row: &old::Process, tables: &old::Tables) {
        let job_state = self.tables.jobs.records[&self.tables.workers[&id].job].state;
        match (row.agent, row.state, job_state) {
            (Some(agent), state, _) => {
                let assignment_bytes = tables.agents.records[&agent].processes[&id];
                self.assign_worker(id, &[agent], row.epoch, row.placement_token, assignment_bytes);
                self.get_assignment_mut(id).restarted_epoch = row.restarted_epoch;
                if state != OldState::Starting {
                    self.set_assignment_state(id, AssignmentState::Open);
                    self.get_log_mut(id).state = convert_state(state);
                }
            }
            (None, OldState::Failed, JobState::Suspending | JobState::Failed) => {
                self.unassign_worker(id, WorkerState::Failed);
            }
            (None, ..) => self.requeue_worker(id),
        }
    }
}

fn convert_state(state: OldState) -> LogState {
    match state {
        OldState::Recovering => LogState::Recovering,
        OldState::Running => LogState::Live,
        OldState::Suspended => LogState::Suspended,
        OldState::Pending | OldState::Starting | OldState::Failed | OldState::Finished => {
            LogState::Closed
        }
    }
}

fn convert_launch(launch: &OldLaunchSource, spawned_stream_count: u32) -> LaunchSource {
    match *launch {
        OldLaunchSource::Group { group_index, rank } => LaunchSource::Group { group_index, rank },
        OldLaunchSource::Spawned { group_index, ref command } => LaunchSource::Spawned {
            group_index,
            command: Arc::new(command.to_vec()),
            stream_count: spawned_stream_count,
            shape: Default::default(),
        },
    }
}

fn convert_report(report: OldProgress) -> Option<RecoveryProgress> {
    let OldProgress::Replaying { frontier, replay_bytes, restore_point, restored, .. } = report
    else {
        return None;
    };
    Some(RecoveryProgress::Replaying { frontier, replay_bytes, restore_point, restored })
}

fn convert_failures(failures: &old::failures::FailureCounter) -> FailureCounter {
    let last_failure = failures.last_failure.as_deref();
    FailureCounter {
        frontier: failures.frontier,
        provisional_weight: failures.provisional_weight,
        last_failure: last_failure
            .map(|(cause, output_tail)| Box::new((convert_exit_cause(cause), output_tail.clone()))),
        settled_counts: transcode(&failures.settled_counts),
        provisional_agent: failures.provisional_agent,
        restored: failures.restored,
        early_crash_count: failures.early_crash_count,
    }
}

fn convert_memberships(row: &old::Process) -> Option<Memberships> {
    let memberships = row.groups.memberships.as_ref()?.iter().map(|(name, old)| {
        let (group, rank, size) = (old.group, old.rank, old.size);
        (name.clone(), Membership { group, rank, size, members_digest: None })
    });
    Some(memberships.collect())
}
