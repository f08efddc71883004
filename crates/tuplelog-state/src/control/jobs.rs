//! Jobs: their submission, and the changes that operators make.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::admission::Shortfall;
use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::control::{JobChange, SuspensionRequester};
use tuplelog_protocol::event::JobEventKind;
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{JobId, ProcessId, SpaceId};
use tuplelog_protocol::job::{JobSpec, JobState, ProcessGroup, SEARCH_PATH_VARIABLES, StandbyMode};
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::barrier::ReplayBarrier;
use super::ensembles::Ensemble;
use super::events::EventLog;
use super::feed::get_id_range;
use super::groups::Groups;
use super::programs::Programs;
use super::suspensions::Suspension;
use super::table::{Diff, IdRanges, Set, Table};
use super::workers::{LaunchSource, WorkerState};

/// The `max_failure_count` of a job that `spawn` created.
const IMPLICIT_MAX_FAILURE_COUNT: u32 = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub(super) struct Jobs {
    pub last_id: JobId,
    pub records: Table<JobId, Job>,
    /// Outlives the jobs, so that a delayed submission cannot bring back a deleted one.
    pub ids_by_token: Table<u64, JobId>,
    pub suspensions: Table<JobId, Suspension>,
}

#[derive(Clone, Debug, Serialize, Deserialize, Diff)]
pub(super) struct Job {
    pub space: SpaceId,
    pub state: JobState,
    pub revision: u64,
    /// See `JobSummary::suspension_requester`.
    pub suspension_requester: Option<SuspensionRequester>,
    pub groups: Arc<Vec<ProcessGroup>>,
    pub output_directory: Option<String>,
    pub max_failure_count: u32,
    pub progress_timeout: Option<Duration>,
    pub standby_mode: StandbyMode,
    pub evacuates_slow_machines: bool,
    pub context: Arc<SubmitterContext>,
    /// Its workers, and the external process that has created it with a `spawn`.
    pub process_ids: IdRanges,
    /// Those that have not finished.
    pub remaining: Set<ProcessId>,
    pub process_count: u64,
    pub pending_count: u64,
    pub restart_count: u64,
    pub resume_count: u64,
    /// The barrier of the last resume. It stays closed if the job stops before it opens.
    pub barrier: ReplayBarrier,
    /// For each worker in a lent slot, the worker that the scheduler gave that slot to.
    pub slot_lenders: Table<ProcessId, ProcessId>,
    pub events: EventLog,
    /// The groups of which a worker has opened its process or succeeded since the last update. `None`
    /// stands for the children of a process without a group.
    pub started_groups: BTreeSet<Option<usize>>,
    /// The groups of which a worker has ever opened its process. Their `stream_count` is fixed.
    pub opened_groups: BTreeSet<usize>,
    /// Empty while the job is stopped, so a resume pins the program anew.
    pub programs: Programs,
    /// See `JobSummary::unconfirmed_worker`.
    pub unconfirmed_worker: Option<Arc<str>>,
    /// What its last stalled worker waited for.
    #[serde(with = "AddedIn::<9>")]
    pub shortfall: Option<Shortfall>,
    /// By the index of each elastic group.
    #[serde(with = "AddedIn::<10>")]
    pub ensembles: Table<usize, Ensemble>,
}

impl Job {
    pub fn new(space: SpaceId) -> Self {
        Self {
            space,
            state: JobState::Running,
            revision: 0,
            suspension_requester: None,
            groups: Arc::default(),
            output_directory: None,
            max_failure_count: IMPLICIT_MAX_FAILURE_COUNT,
            progress_timeout: None,
            standby_mode: StandbyMode::Cold,
            evacuates_slow_machines: false,
            context: Arc::default(),
            process_ids: IdRanges::default(),
            remaining: Set::default(),
            process_count: 0,
            pending_count: 0,
            restart_count: 0,
            resume_count: 0,
            barrier: ReplayBarrier::default(),
            slot_lenders: Table::default(),
            events: EventLog::default(),
            started_groups: BTreeSet::new(),
            opened_groups: BTreeSet::new(),
            programs: Programs::default(),
            unconfirmed_worker: None,
            shortfall: None,
            ensembles: Table::default(),
        }
    }

    /// Returns whether its workers are started and restarted.
    pub fn is_active(&self) -> bool {
        matches!(self.state, JobState::Running | JobState::Suspending)
    }

    /// Returns what it waits for, if it is suspended for lack of capacity.
    pub fn get_shortfall(&self) -> Option<Shortfall> {
        self.shortfall.filter(|_| self.suspension_requester == Some(SuspensionRequester::Capacity))
    }

    /// Returns whether it can never run again.
    pub fn has_ended(&self) -> bool {
        matches!(self.state, JobState::Finished | JobState::Cancelled)
    }

    /// Returns why the job can get no new revision now. Workers tell suspensions apart by that.
    pub fn check_changeable(&self) -> Result<(), String> {
        match self.state {
            JobState::Suspending => Err("it is being suspended; wait until it has stopped".into()),
            JobState::Finished | JobState::Cancelled => Err("it has ended".into()),
            JobState::Running | JobState::Suspended | JobState::Failed => Ok(()),
        }
    }

    /// Returns why `spec` cannot replace the settings of this job, which has the id `id`.
    fn check_update(&self, id: JobId, spec: &JobSpec) -> Result<(), String> {
        self.check_changeable()?;
        let get_shape =
            |group: &ProcessGroup| (group.name.clone(), group.count, group.elasticity.is_some());
        if !self.groups.iter().map(get_shape).eq(spec.groups.iter().map(get_shape)) {
            return Err(
                "the names and sizes of its groups, and which have a min_count, are fixed".into()
            );
        }
        if self.is_active() && !self.has_same_launches(spec) {
            return Err(format!(
                "it is running, so only its supervision can change; stop it with `tuplelog job \
                 suspend {id}`"
            ));
        }
        // The mode decides, at the open of a worker, how often that renews its lease.
        if self.is_active()
            && spec.standby_mode == StandbyMode::Hot
            && self.standby_mode != spec.standby_mode
        {
            return Err(format!(
                "its running workers renew their leases too rarely for hot standbys; stop it with \
                 `tuplelog job suspend {id}`"
            ));
        }
        let mut opened =
            self.opened_groups.iter().map(|&index| (&self.groups[index], &spec.groups[index]));
        match opened.find(|(old, new)| old.stream_count != new.stream_count) {
            None => Ok(()),
            Some((old, new)) => Err(format!(
                "group {:?} has logs of {} streams, so its stream_count cannot become {}; submit a new job",
                old.name, old.stream_count, new.stream_count
            )),
        }
    }

    /// Returns whether `spec` starts each worker as this job does. Otherwise a recovery of a running job
    /// would mix two programs without R26. A worker of a group with spares lacks some variables.
    fn has_same_launches(&self, spec: &JobSpec) -> bool {
        let is_same = |(old, new): (&ProcessGroup, &ProcessGroup)| {
            let (spare_count, elasticity) = (old.spare_count, old.elasticity);
            *old == ProcessGroup { spare_count, elasticity, ..new.clone() }
                && (spare_count == 0) == (new.spare_count == 0)
        };
        self.groups.iter().zip(&spec.groups).all(is_same)
            && (&*self.context, &self.output_directory) == (&spec.context, &spec.output_directory)
    }

    /// Returns whether the job resumes without an operator, so that none would accept another program (R37).
    fn is_requeued(&self) -> bool {
        self.suspension_requester
            .is_some_and(|requester| requester != SuspensionRequester::Operator)
    }

    /// Returns whether `spec` has other search paths and the same commands, as that of a new allocation can.
    fn differs_only_in_search_paths(&self, spec: &JobSpec) -> bool {
        let remove_search_paths = |group: &ProcessGroup| {
            let mut group = group.clone();
            let environment = &mut group.launch.environment;
            environment.retain(|(name, _)| !SEARCH_PATH_VARIABLES.contains(&&**name));
            environment.sort();
            group
        };
        let [old, new] = [&self.groups[..], &spec.groups];
        old != new && old.iter().map(remove_search_paths).eq(new.iter().map(remove_search_paths))
    }
}

impl Jobs {
    pub fn get(&self, job: JobId) -> Result<&Job, Refusal> {
        self.records.get(&job).ok_or_else(|| Refusal::NotFound(format!("no job has the id {job}")))
    }

    pub fn get_mut(&mut self, job: JobId) -> Option<&mut Job> {
        self.records.get_mut(&job)
    }

    pub fn delete_jobs_of(&mut self, space: SpaceId) {
        self.records.retain(|_, job| job.space != space);
        self.suspensions.retain(|job, _| self.records.contains_key(job));
    }

    pub fn insert(&mut self, job: Job) -> JobId {
        self.last_id = self.last_id.next();
        self.records.insert(self.last_id, job);
        self.last_id
    }

    pub fn list_remaining(&self, job: JobId) -> Vec<ProcessId> {
        self.records[&job].remaining.iter().copied().collect()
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
    pub(super) fn get_job_mut(&mut self, job: JobId) -> &mut Job {
        self.tables.jobs.get_mut(job).expect("the job of a process exists")
    }

    pub(super) fn list_workers_in(&self, job: JobId, states: &[WorkerState]) -> Vec<ProcessId> {
        let mut workers = self.tables.jobs.list_remaining(job);
        workers.retain(|id| {
            self.tables.workers.get(id).is_some_and(|row| states.contains(&row.state))
        });
        workers
    }

    /// Lists the unfinished streams and external processes of `job`.
    pub(super) fn list_logs_of_job(&self, job: JobId) -> Vec<ProcessId> {
        let remaining = self.tables.jobs.records[&job].remaining.iter();
        remaining.flat_map(|&id| self.list_streams(id)).collect()
    }

    pub(super) fn submit_job(&mut self, token: u64, spec: JobSpec) -> Result<JobId, Refusal> {
        if let Some(&job) = self.tables.jobs.ids_by_token.get(&token) {
            return Ok(job);
        }
        self.tables.spaces.check_unreserved(&spec.space)?;
        self.tables.spaces.check_version(&spec.space)?;
        self.check_names_are_free(&spec)?;
        let space = self.get_or_create_space(spec.space, spec.space_settings)?;
        let groups = Arc::new(spec.groups);
        let job = self.tables.jobs.insert(Job {
            groups: Arc::clone(&groups),
            output_directory: spec.output_directory,
            max_failure_count: spec.max_failure_count,
            progress_timeout: spec.progress_timeout,
            standby_mode: spec.standby_mode,
            evacuates_slow_machines: spec.evacuates_slow_machines,
            context: spec.context.into(),
            ..Job::new(space)
        });
        self.tables.jobs.ids_by_token.insert(token, job);
        self.record_event(job, JobEventKind::StateChanged(JobState::Running));
        self.create_ensembles(job);
        for (name, launch) in iterate_members(&groups) {
            let id = self.create_log(space, &name, 0, Groups::new(Some(job)));
            self.add_worker(job, id, launch);
        }
        Ok(job)
    }

    fn check_names_are_free(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let space = &spec.space;
        let conflict = iterate_members(&spec.groups)
            .find_map(|(name, _)| Some((self.find_stream(space, &name, 0)?, name)));
        let Some((id, name)) = conflict else { return Ok(()) };
        let remedy = match self.tables.logs.get(&id).and_then(|log| log.job) {
            Some(job) if self.tables.jobs.records[&job].is_active() => {
                format!("follow its job with `tuplelog job attach {job}`, ")
            }
            Some(job) => format!("continue its job with `tuplelog job resume {job}`, "),
            None => String::new(),
        };
        Err(Refusal::Invalid(format!(
            "space {space:?} already has a process named {name:?}; {remedy}choose another space or \
             name, or discard the space with `tuplelog space delete`"
        )))
    }

    /// Creates the job of the children of the external process `parent`, which joins it, but is never
    /// started by it.
    pub(super) fn create_implicit_job(&mut self, space: SpaceId, parent: ProcessId) -> JobId {
        let job = self.tables.jobs.insert(Job::new(space));
        self.add_to_job(job, parent);
        job
    }

    pub(super) fn add_to_job(&mut self, job: JobId, id: ProcessId) {
        self.get_log_mut(id).job = Some(job);
        let record = self.get_job_mut(job);
        record.process_ids.insert(get_id_range(id));
        record.remaining.insert(id);
        record.process_count += 1;
    }

    pub(super) fn remove_from_job(&mut self, job: JobId, process: ProcessId) {
        let record = self.get_job_mut(job);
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
        let record = self.tables.jobs.get(job)?;
        let has_changed = match change {
            JobChange::Suspend { timeout, requester } => {
                self.request_suspension(job, revision, timeout, requester)
            }
            _ if record.revision != revision => false,
            JobChange::Cancel if record.has_ended() => false,
            JobChange::Cancel => {
                self.cancel_job(job);
                true
            }
            JobChange::Resume => self.resume_job(job)?,
            JobChange::ResumeAcceptingDivergence => {
                self.resume_job(job)?;
                self.accept_divergence(job);
                self.record_event(job, JobEventKind::DivergenceAccepted);
                true
            }
        };
        self.get_job_mut(job).revision += u64::from(has_changed);
        Ok(())
    }

    /// Returns whether the job needs a new revision.
    fn request_suspension(
        &mut self,
        job: JobId,
        revision: u64,
        timeout: Duration,
        requester: SuspensionRequester,
    ) -> bool {
        let record = self.get_job_mut(job);
        if record.state == JobState::Running && record.revision == revision {
            record.suspension_requester = Some(requester);
            self.begin_suspension(job, timeout);
            return true;
        }
        // The sender may not have seen the start of this suspension.
        let is_current = record.revision <= revision.saturating_add(1);
        if !is_current || !matches!(record.state, JobState::Suspending | JobState::Suspended) {
            return false;
        }
        let replaces_requester = requester == SuspensionRequester::Operator
            && record.suspension_requester.replace(requester) != Some(requester);
        // The new revision refuses the resume of an allocation that has read the old requester. Workers
        // would take one during the suspension for another suspension.
        let needs_revision = replaces_requester && record.state == JobState::Suspended;
        if needs_revision {
            record.programs.clear();
        }
        self.lower_suspension_timeout(job, timeout);
        needs_revision
    }

    /// Returns `false` if the job was running.
    fn resume_job(&mut self, job: JobId) -> Result<bool, Refusal> {
        let state = self.tables.jobs.records[&job].state;
        match state {
            JobState::Running => return Ok(false),
            JobState::Finished | JobState::Cancelled => {
                let state =
                    if state == JobState::Finished { "has finished" } else { "was cancelled" };
                return Err(Refusal::Invalid(format!("cannot resume job {job}: it {state}")));
            }
            // The other workers have not stopped, so the program stays the same.
            JobState::Suspending => {}
            JobState::Suspended | JobState::Failed => {
                // An external process may have been opened while the job was stopped.
                self.void_peer_checkpoints(job);
                self.close_job_barrier(job);
            }
        }
        self.set_job_state(job, JobState::Running);
        self.get_job_mut(job).resume_count += 1;
        let stopped = [WorkerState::Stopped, WorkerState::Suspended, WorkerState::Failed];
        for id in self.list_workers_in(job, &stopped) {
            self.get_worker_mut(id).failures.reset_weight();
            self.requeue_worker(id);
        }
        Ok(true)
    }

    pub(super) fn update_job(
        &mut self,
        id: JobId,
        revision: u64,
        spec: JobSpec,
    ) -> Result<(), Refusal> {
        let job = self.tables.jobs.get(id)?;
        if job.revision != revision {
            return Ok(());
        }
        job.check_update(id, &spec)
            .map_err(|cause| Refusal::Invalid(format!("cannot update job {id}: {cause}")))?;
        let keeps_programs = job.is_requeued() && job.differs_only_in_search_paths(&spec);
        if job.standby_mode != spec.standby_mode {
            // The mode of a standby never changes, so the leader starts others.
            self.tables.jobs.list_remaining(id).into_iter().for_each(|id| self.end_standby(id));
        }
        let job = self.get_job_mut(id);
        job.groups = spec.groups.into();
        job.output_directory = spec.output_directory;
        job.max_failure_count = spec.max_failure_count;
        job.progress_timeout = spec.progress_timeout;
        job.standby_mode = spec.standby_mode;
        job.evacuates_slow_machines = spec.evacuates_slow_machines;
        job.context = spec.context.into();
        job.revision += 1;
        if job.is_active() {
            self.announce_spares(id);
        } else {
            job.started_groups.clear();
            if !keeps_programs {
                job.programs.clear();
            }
        }
        self.record_event(id, JobEventKind::Updated);
        Ok(())
    }

    pub(super) fn set_job_state(&mut self, job: JobId, state: JobState) {
        let record = self.get_job_mut(job);
        record.state = state;
        if !matches!(state, JobState::Suspending | JobState::Suspended) {
            record.suspension_requester = None;
        }
        if !record.is_active() && !record.is_requeued() {
            record.programs.clear();
        }
        self.record_event(job, JobEventKind::StateChanged(state));
        self.announce_spares(job);
        if self.tables.jobs.suspensions.remove(&job).is_some() {
            self.tables.cluster.advance_map_version();
        }
    }

    /// Takes the workers from their agents, which kill them.
    pub(super) fn stop_job(&mut self, job: JobId, state: JobState) {
        self.set_job_state(job, state);
        self.void_peer_checkpoints(job);
        self.get_job_mut(job).slot_lenders = Table::default();
        for id in self.tables.jobs.list_remaining(job) {
            let Some(worker) = self.tables.workers.get_mut(&id) else { continue };
            (worker.is_interrupted, worker.complete_checkpoint) = (false, None);
            if worker.state != WorkerState::Failed {
                self.unassign_worker(id, WorkerState::Stopped);
            }
        }
    }

    /// Another program may resume the job, and could not read them (R19). That covers the checkpoints
    /// of the replays behind a barrier that never opens.
    fn void_peer_checkpoints(&mut self, job: JobId) {
        for id in self.list_logs_of_job(job) {
            let log = self.get_log_mut(id);
            log.stopped_incarnation = log.incarnation;
        }
    }

    fn cancel_job(&mut self, job: JobId) {
        self.set_job_state(job, JobState::Cancelled);
        self.get_job_mut(job).slot_lenders = Table::default();
        for id in self.tables.jobs.list_remaining(job) {
            self.finish_process(id);
        }
    }
}
