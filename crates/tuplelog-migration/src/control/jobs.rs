//! Jobs: their submission, and the changes that operators make.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::control::Refusal;
use crate::types::control::JobChange;
use crate::types::event::JobEventKind;
use crate::types::job::ProcessState;
use crate::types::job::{JobSpec, JobState, ProcessGroup};
use crate::types::space::Space;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{JobId, ProcessId, SpaceId};

use super::ControlState;
use super::events::EventLog;
use super::feed::get_id_range;
use super::groups::Groups;
use super::spaces::iterate_ids;
use super::verification::Verification;

/// The `max_failure_count` of a job that `spawn` created.
const IMPLICIT_MAX_FAILURE_COUNT: u32 = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Jobs {
    pub last_id: JobId,
    pub records: BTreeMap<JobId, Job>,
    /// Outlives the jobs, so that a delayed submission cannot bring back a deleted one.
    pub ids_by_token: BTreeMap<u64, JobId>,
    pub suspensions: BTreeMap<JobId, Suspension>,
    #[serde(with = "AddedIn::<3>")]
    pub with_untimed_events: BTreeSet<JobId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub space: SpaceId,
    pub state: JobState,
    pub revision: u64,
    pub groups: Arc<[ProcessGroup]>,
    pub output_directory: Option<String>,
    pub max_failure_count: u32,
    #[serde(with = "AddedIn::<2>")]
    pub progress_timeout: Option<Duration>,
    #[serde(with = "AddedIn::<2>")]
    pub uses_standbys: bool,
    pub process_ids: RangeSet<u64>,
    /// The processes that have not finished, or whose worker has not yet exited.
    pub remaining: BTreeSet<ProcessId>,
    pub process_count: u64,
    pub finished_count: u64,
    pub pending_count: u64,
    pub restart_count: u64,
    #[serde(with = "AddedIn::<3>")]
    pub resume_count: u64,
    /// Only commands of format 3 use it.
    #[serde(with = "AddedIn::<3>")]
    pub format_3_hold: BTreeSet<ProcessId>,
    #[serde(with = "AddedIn::<4>")]
    pub verification: Verification,
    /// For each name of a group that has formed in the job, the newest process at that time.
    #[serde(with = "AddedIn::<4>")]
    pub formed_groups: BTreeMap<String, ProcessId>,
    /// The same for the groups that formed in format 5 or later, whose names are local to their space.
    #[serde(with = "AddedIn::<5>")]
    pub formed_groups_by_space: BTreeMap<SpaceId, BTreeMap<String, ProcessId>>,
    #[serde(with = "AddedIn::<3>")]
    pub events: EventLog,
    /// The groups of which a worker has opened its process or succeeded since the last update. `None`
    /// stands for the children of a process without a group.
    #[serde(with = "AddedIn::<4>")]
    pub started_groups: BTreeSet<Option<usize>>,
    /// After an update, the commands of the groups that wrote the logs.
    #[serde(with = "AddedIn::<4>")]
    pub logged_commands: Option<Vec<Vec<String>>>,
    /// See `JobSummary::ancestor_jobs`.
    #[serde(with = "AddedIn::<5>")]
    pub ancestor_jobs: Option<BTreeSet<JobId>>,
    /// See `JobSummary::deleted_child`.
    #[serde(with = "AddedIn::<7>")]
    pub deleted_child: Option<(JobId, String)>,
}

/// The progress of a job in the state `Suspending`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspension {
    pub timeout: Duration,
    /// The processes that have not committed a checkpoint since the suspension began.
    pub awaited: BTreeSet<ProcessId>,
}

/// How to start a process, as a reference to a group of its job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LaunchSource {
    Group {
        group_index: usize,
        rank: u32,
    },
    /// It has the environment and working directory of the group, if there is one.
    Spawned {
        group_index: Option<usize>,
        command: Arc<[String]>,
    },
}

impl LaunchSource {
    pub(crate) fn inherit(parent: Option<&Self>, command: Vec<String>) -> Self {
        Self::Spawned {
            group_index: parent.and_then(Self::get_group_index),
            command: command.into(),
        }
    }

    pub(crate) fn get_group_index(&self) -> Option<usize> {
        match *self {
            Self::Group { group_index, .. } => Some(group_index),
            Self::Spawned { group_index, .. } => group_index,
        }
    }
}

impl Job {
    pub(crate) fn new(space: SpaceId) -> Self {
        Self {
            space,
            state: JobState::Running,
            revision: 0,
            groups: Arc::default(),
            output_directory: None,
            max_failure_count: IMPLICIT_MAX_FAILURE_COUNT,
            progress_timeout: None,
            uses_standbys: false,
            process_ids: RangeSet::new(),
            remaining: BTreeSet::new(),
            process_count: 0,
            finished_count: 0,
            pending_count: 0,
            restart_count: 0,
            resume_count: 0,
            format_3_hold: BTreeSet::new(),
            verification: Verification::default(),
            formed_groups: BTreeMap::new(),
            formed_groups_by_space: BTreeMap::new(),
            events: EventLog::default(),
            started_groups: BTreeSet::new(),
            logged_commands: None,
            ancestor_jobs: None,
            deleted_child: None,
        }
    }

    pub(crate) fn list_commands(&self) -> Vec<Vec<String>> {
        self.groups.iter().map(|group| group.launch.command.clone()).collect()
    }

    /// Returns whether its processes are started and restarted.
    pub(crate) fn is_active(&self) -> bool {
        matches!(self.state, JobState::Running | JobState::Suspending)
    }
}

impl Jobs {
    pub(crate) fn get(&self, job: JobId) -> Result<&Job, Refusal> {
        self.records.get(&job).ok_or(Refusal)
    }

    pub(crate) fn get_mut(&mut self, job: JobId) -> Option<&mut Job> {
        self.records.get_mut(&job)
    }

    pub(crate) fn delete_jobs_of(&mut self, space: SpaceId) {
        self.records.retain(|_, job| job.space != space);
        self.suspensions.retain(|job, _| self.records.contains_key(job));
    }

    /// Returns the existing jobs of which `job` is a direct or indirect child.
    fn collect_ancestors(&self, job: JobId) -> BTreeSet<JobId> {
        let (mut ancestors, mut unvisited) = (BTreeSet::new(), vec![job]);
        while let Some(id) = unvisited.pop() {
            let ids = self.records[&id].ancestor_jobs.iter().flatten();
            unvisited
                .extend(ids.filter(|&id| self.records.contains_key(id) && ancestors.insert(*id)));
        }
        ancestors
    }

    pub(crate) fn insert(&mut self, job: Job) -> JobId {
        self.last_id = self.last_id.next();
        self.records.insert(self.last_id, job);
        self.last_id
    }

    pub(crate) fn list_remaining(&self, job: JobId) -> Vec<ProcessId> {
        self.records.get(&job).into_iter().flat_map(|job| &job.remaining).copied().collect()
    }
}

fn iterate_members(groups: &[ProcessGroup]) -> impl Iterator<Item = (String, LaunchSource)> {
    groups.iter().enumerate().flat_map(|(group_index, group)| {
        (0..group.count).map(move |rank| {
            (format!("{}-{rank}", group.name), LaunchSource::Group { group_index, rank })
        })
    })
}

impl ControlState {
    pub(super) fn submit_job(&mut self, token: u64, spec: JobSpec) -> Result<JobId, Refusal> {
        if let Some(&job) = self.tables.jobs.ids_by_token.get(&token) {
            return Ok(job);
        }
        self.tables.spaces.check_unreserved(&spec.space)?;
        self.check_names_are_free(&spec)?;
        let space = self.get_or_create_space(spec.space, spec.space_settings)?;
        let groups = Arc::<[ProcessGroup]>::from(spec.groups);
        let job = self.tables.jobs.insert(Job {
            groups: Arc::clone(&groups),
            output_directory: spec.output_directory,
            max_failure_count: spec.max_failure_count,
            progress_timeout: spec.progress_timeout,
            uses_standbys: spec.uses_standbys,
            ..Job::new(space)
        });
        self.tables.jobs.ids_by_token.insert(token, job);
        self.record_event(job, JobEventKind::StateChanged(JobState::Running));
        for (name, launch) in iterate_members(&groups) {
            let process = self.create_process(space, &name, Groups::new(Some(job)))?;
            self.add_to_job(job, process, Some(launch));
        }
        Ok(job)
    }

    fn check_names_are_free(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let space = &spec.space;
        let mut members = iterate_members(&spec.groups);
        let is_taken = members.any(|(name, _)| self.find_process_id(space, &name).is_some());
        if is_taken { Err(Refusal) } else { Ok(()) }
    }

    /// Creates the job of the children of `parent`, which joins it, but is never started by it.
    pub(super) fn create_implicit_job(&mut self, space: SpaceId, parent: ProcessId) -> JobId {
        let ancestor_jobs = (self.format >= 5).then(BTreeSet::new);
        let job = self.tables.jobs.insert(Job { ancestor_jobs, ..Job::new(space) });
        self.add_to_job(job, parent, None);
        job
    }

    /// Records that `parent` has spawned a process in its job, if it is a handle of a worker of another job.
    pub(super) fn record_ancestor_jobs(&mut self, parent: ProcessId) {
        let Some(job) = self.get_process(parent).and_then(|row| row.job) else { return };
        let owner = self.get_logged_process(parent).and_then(|process| process.worker);
        let owner_job =
            owner.filter(|&owner| owner != parent).and_then(|id| self.get_owner_job(id));
        let Some(owner_job) = owner_job.filter(|&owner_job| owner_job != job) else { return };
        let records = &self.tables.jobs.records;
        let inherited = records.get(&owner_job).and_then(|row| row.ancestor_jobs.clone());
        let mut ancestors = inherited.unwrap_or_default();
        ancestors.retain(|id| records.get(id).is_some_and(|row| row.state != JobState::Finished));
        ancestors.insert(owner_job);
        if let Some(known) =
            self.tables.jobs.get_mut(job).and_then(|row| row.ancestor_jobs.as_mut())
        {
            known.extend(ancestors);
        }
    }

    /// Passes the outcome of each job in `space`, which is about to be deleted, to its ancestors. They keep its
    /// descendants only if it has succeeded: otherwise those may wait for it for ever.
    pub(super) fn transfer_jobs_to_ancestors(&mut self, space: &Space) {
        let (jobs, finished) = (&mut self.tables.jobs, &self.tables.finished);
        let ids = jobs.records.iter().filter(|(_, job)| job.space == space.id).map(|(id, _)| *id);
        for id in Vec::from_iter(ids) {
            let (job, ancestors) = (&jobs.records[&id], jobs.collect_ancestors(id));
            let has_succeeded = job.state == JobState::Finished
                && iterate_ids(&job.process_ids, ProcessId(0))
                    .all(|id| finished.get(id).is_none_or(|row| row.late_failure.is_none()));
            let mut orphans = BTreeSet::from_iter(jobs.records.keys().copied());
            orphans.retain(|&other| !has_succeeded && jobs.collect_ancestors(other).contains(&id));
            for (other_id, other) in &mut jobs.records {
                if !has_succeeded && ancestors.contains(other_id) {
                    other.deleted_child.get_or_insert_with(|| (id, space.name.clone()));
                }
                let Some(known) = &mut other.ancestor_jobs else { continue };
                if orphans.contains(other_id) {
                    known.retain(|ancestor| !ancestors.contains(ancestor));
                } else if known.contains(&id) {
                    known.extend(ancestors.iter().filter(|&ancestor| ancestor != other_id));
                }
            }
        }
    }

    pub(super) fn add_to_job(&mut self, job: JobId, id: ProcessId, launch: Option<LaunchSource>) {
        let Some(record) = self.tables.jobs.get_mut(job) else { return };
        let Some(process) = self.tables.processes.get_mut(&id) else { return };
        record.process_ids.insert(get_id_range(id));
        record.remaining.insert(id);
        record.process_count += 1;
        process.job = Some(job);
        process.launch = launch;
        self.requeue_process(id);
    }

    pub(super) fn remove_from_job(&mut self, job: JobId, process: ProcessId) {
        let Some(record) = self.tables.jobs.get_mut(job) else { return };
        record.remaining.remove(&process);
        if record.remaining.is_empty() && record.state != JobState::Cancelled {
            self.set_job_state(job, JobState::Finished);
        }
    }

    pub(super) fn change_job(
        &mut self,
        job: JobId,
        revision: u64,
        change: JobChange,
    ) -> Result<(), Refusal> {
        use JobState::{Cancelled, Failed, Finished, Running, Suspended, Suspending};
        let record = self.tables.jobs.get(job)?;
        // The sender may not have seen the start of this suspension.
        if let (JobChange::Suspend { timeout }, Suspending, 4..) =
            (change, record.state, self.format)
            && record.revision <= revision.saturating_add(1)
        {
            self.lower_suspension_timeout(job, timeout);
            return Ok(());
        }
        if record.revision != revision {
            return Ok(());
        }
        let accepts_divergence = change == JobChange::ResumeAcceptingDivergence;
        let is_resume =
            accepts_divergence || matches!(change, JobChange::Resume | JobChange::UnverifiedResume);
        match (change, record.state) {
            (_, Finished | Cancelled) if is_resume => return Err(Refusal),
            (_, Suspending) if is_resume => self.resume_suspending_job(job),
            (_, Suspended | Failed) if is_resume => {
                self.resume_job(job, self.tables.jobs.list_remaining(job));
                match (change, self.format) {
                    (JobChange::UnverifiedResume, _) => {}
                    (_, ..4) => self.begin_format_3_hold(job),
                    (_, 4..) => {
                        self.revert_unfinished_hold(job);
                        self.retain_reopened_handles(job);
                        self.void_peer_checkpoints(job);
                        self.begin_verification(job);
                    }
                }
            }
            (JobChange::Suspend { timeout }, Running) => self.begin_suspension(job, timeout),
            (JobChange::Cancel, Running | Suspending | Suspended | Failed) => self.cancel_job(job),
            (_, Running) if accepts_divergence => {}
            _ => return Ok(()),
        }
        if accepts_divergence {
            self.accept_divergence(job);
            self.record_event(job, JobEventKind::DivergenceAccepted);
        }
        if let Some(record) = self.tables.jobs.get_mut(job) {
            record.revision += 1;
        }
        Ok(())
    }

    /// A running job is refused, because a recovery would then mix two programs without R26.
    pub(super) fn update_job(
        &mut self,
        id: JobId,
        revision: u64,
        spec: JobSpec,
    ) -> Result<(), Refusal> {
        if self.tables.jobs.get(id)?.revision != revision {
            return Ok(());
        }
        let job = self.tables.jobs.get_mut(id).expect("the job was found");
        let get_size = |group: &ProcessGroup| (group.name.clone(), group.count);
        if !matches!(job.state, JobState::Suspended | JobState::Failed)
            || !job.groups.iter().map(get_size).eq(spec.groups.iter().map(get_size))
        {
            return Err(Refusal);
        }
        if self.format >= 4 {
            job.output_directory = spec.output_directory;
            job.started_groups.clear();
            let commands = job.list_commands();
            job.logged_commands.get_or_insert(commands);
        }
        job.groups = spec.groups.into();
        job.max_failure_count = spec.max_failure_count;
        job.progress_timeout = spec.progress_timeout;
        job.uses_standbys = spec.uses_standbys;
        job.revision += 1;
        self.record_event(id, JobEventKind::Updated);
        Ok(())
    }

    pub(super) fn set_job_state(&mut self, job: JobId, state: JobState) {
        if let Some(record) = self.tables.jobs.get_mut(job) {
            record.state = state;
        }
        self.record_event(job, JobEventKind::StateChanged(state));
        if self.tables.jobs.suspensions.remove(&job).is_some() {
            self.tables.cluster.advance_map_version();
        }
    }

    /// Takes the unfinished processes from their agents, which kill the workers. The worker of a
    /// finished process may be writing its results, and would never be started again, so it stays.
    pub(super) fn stop_job(&mut self, job: JobId, state: JobState) {
        self.set_job_state(job, state);
        if let Some(record) = self.tables.jobs.get_mut(job) {
            record.logged_commands.take_if(|_| record.verification.is_complete());
        }
        for id in self.tables.jobs.list_remaining(job) {
            if let Some(process) = self.tables.processes.get_mut(&id) {
                process.stopped_incarnation = process.incarnation;
                process.is_interrupted = false;
            }
            self.requeue_process(id);
        }
    }

    /// Covers what `stop_job` does not: children, and opens by hand while the job was stopped (R19).
    fn void_peer_checkpoints(&mut self, job: JobId) {
        for id in self.list_handles(job) {
            let process = self.tables.processes.get_mut(&id).expect("a listed process exists");
            process.stopped_incarnation = process.incarnation;
        }
    }

    /// The other processes have not stopped, so there is nothing to hold back.
    pub(super) fn resume_suspending_job(&mut self, job: JobId) {
        let states = [ProcessState::Failed, ProcessState::Suspended];
        let mut stopped = self.list_processes_in(job, &states);
        stopped.retain(|id| self.tables.processes[id].agent.is_none());
        self.resume_job(job, stopped);
    }

    fn resume_job(&mut self, job: JobId, stopped_processes: Vec<ProcessId>) {
        self.set_job_state(job, JobState::Running);
        self.tables.jobs.get_mut(job).expect("a resumed job exists").resume_count += 1;
        for id in stopped_processes {
            if let Some(process) = self.tables.processes.get_mut(&id) {
                process.failures.reset_weight();
            }
            self.requeue_process(id);
        }
    }

    fn cancel_job(&mut self, job: JobId) {
        self.set_job_state(job, JobState::Cancelled);
        self.finish_handles_of_job(job);
        for id in self.tables.jobs.list_remaining(job) {
            self.finish_process(id);
            self.retire_process(id, None);
        }
    }

    /// Stops the job of process `id`, which has failed too often.
    pub(super) fn fail_job(&mut self, id: ProcessId) {
        let Some(job) = self.get_process(id).and_then(|process| process.job) else { return };
        self.stop_job(job, JobState::Failed);
        if let Some(process) = self.tables.processes.get_mut(&id) {
            process.state = ProcessState::Failed;
        }
    }
}
