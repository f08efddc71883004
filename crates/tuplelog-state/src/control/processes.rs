//! The life of a logical process: open, spawn and finish.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::call::{CallHeader, LastCall};
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::{
    ControlResponse, FinishState, GroupOrigin, Open, OpenGuard, Opened, RecoveryProgress,
};
use tuplelog_protocol::format::{AddedIn, RemovedIn};
use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, CheckpointId, Incarnation, JobId, ProcessId, Sequence, SpaceId,
};
use tuplelog_protocol::inspect::ProcessState;
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::lineage::Lineage;
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::failures::{Failure, FailureCounter};
use super::feed::get_id_range;
use super::finished::FinishedProcess;
use super::groups::Groups;
use super::jobs::LaunchSource;
use super::retained_handles::Retention;

/// A process that has not finished, or whose worker has not yet exited.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub(super) space: SpaceId,
    pub(super) name: Arc<str>,
    pub(super) state: ProcessState,
    pub(super) incarnation: Incarnation,
    /// The token of the request that opened `incarnation`.
    pub(super) open_token: Option<u64>,
    pub(super) checkpoint: Option<CheckpointManifest>,
    /// The last incarnation before the job last stopped. Another program may resume the job, so the
    /// peer checkpoints up to this incarnation are void (R19).
    #[serde(with = "AddedIn::<2>")]
    pub(super) stopped_incarnation: Incarnation,
    #[serde(with = "AddedIn::<2>")]
    _lineage: RemovedIn<3, Vec<(u64, Option<Sequence>)>>,
    #[serde(with = "AddedIn::<3>")]
    pub(super) lineage: Lineage,
    /// See [`Opened::void_replay_incarnation`].
    #[serde(with = "AddedIn::<5>")]
    pub(super) void_replay_incarnation: Incarnation,
    /// The incarnation at which an operator accepted a divergence, until that log is trimmed (R25).
    #[serde(with = "AddedIn::<3>")]
    pub(super) accepted_incarnation: Option<Incarnation>,
    /// See [`Opened::last_format_2_call`].
    #[serde(with = "AddedIn::<3>")]
    pub(super) last_format_2_call: Option<Sequence>,
    pub(super) last_call: LastCall,
    pub(super) replay: Option<RecoveryProgress>,
    pub(super) job: Option<JobId>,
    pub(super) groups: Groups,
    /// The job of the worker that last opened it. Only commands of format 3 use it.
    #[serde(with = "AddedIn::<3>")]
    pub(super) format_3_worker_job: Option<JobId>,
    /// The assigned process of the worker that last opened it.
    #[serde(with = "AddedIn::<4>")]
    pub(super) worker: Option<ProcessId>,
    /// The epoch of that worker, unless a migration has only presumed it.
    #[serde(with = "AddedIn::<4>")]
    pub(super) worker_epoch: Option<AssignmentEpoch>,
    /// The assigned process of a worker that did not open it again in a hold, which then cleared `worker`.
    #[serde(with = "AddedIn::<5>")]
    pub(super) abandoning_worker: Option<ProcessId>,
    /// The assigned process whose workers have opened all its incarnations, if that is known.
    #[serde(with = "AddedIn::<6>")]
    pub(super) sole_worker: Option<ProcessId>,
    /// The assignment of its owner whose `finish` was refused, because this further handle was closed.
    #[serde(with = "AddedIn::<6>")]
    pub(super) refused_finish: Option<(ProcessId, AssignmentEpoch)>,
    /// The last assignment whose worker has created a further handle.
    #[serde(with = "AddedIn::<4>")]
    pub(super) new_name_epoch: Option<AssignmentEpoch>,
    /// Whether a worker has exited with 0 without opening it, while its job was held. The next one
    /// starts after the hold.
    #[serde(with = "AddedIn::<4>")]
    pub(super) has_exited_in_hold: bool,
    /// `None` for a process that only an outside launcher can start.
    pub(super) launch: Option<LaunchSource>,
    pub(super) agent: Option<AgentId>,
    pub(super) epoch: AssignmentEpoch,
    /// See `Assignment::placement_token`.
    #[serde(with = "AddedIn::<4>")]
    pub(super) placement_token: u64,
    /// The epoch whose exit started the current assignment, on the same agent.
    pub(super) restarted_epoch: Option<AssignmentEpoch>,
    /// Whether it has lost an agent, which entitles it to a spare slot.
    pub(super) is_displaced: bool,
    /// Whether the history of its job has an interruption of it, and no recovery since.
    #[serde(with = "AddedIn::<3>")]
    pub(super) is_interrupted: bool,
    #[serde(with = "AddedIn::<4>")]
    pub(super) is_cooperative: bool,
    /// The last incarnation that has asked `is_suspend_requested`.
    #[serde(with = "AddedIn::<4>")]
    pub(super) asking_incarnation: Incarnation,
    /// Whether it is known that no worker of it has used a further handle, unless that was held.
    #[serde(with = "AddedIn::<4>")]
    pub(super) has_only_own_handle: bool,
    #[serde(with = "AddedIn::<2>")]
    pub(super) standby_agent: Option<AgentId>,
    /// The epoch of the newest standby, which may have ended.
    #[serde(with = "AddedIn::<2>")]
    pub(super) standby_epoch: AssignmentEpoch,
    pub(super) failures: FailureCounter,
    #[serde(with = "AddedIn::<5>")]
    pub(super) retention: Retention,
}

impl Process {
    /// Returns the current incarnation.
    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Returns the epoch of the newest assignment.
    pub fn epoch(&self) -> AssignmentEpoch {
        self.epoch
    }

    /// Returns the agent that the process is assigned to.
    pub fn agent(&self) -> Option<AgentId> {
        self.agent
    }

    /// Returns the job of the process.
    pub fn job(&self) -> Option<JobId> {
        self.job
    }

    /// Returns whether it has committed a checkpoint.
    pub fn has_checkpoint(&self) -> bool {
        self.checkpoint.is_some()
    }

    /// Returns the id of the last committed checkpoint.
    pub fn get_checkpoint_id(&self) -> Option<CheckpointId> {
        self.checkpoint.map(|manifest| manifest.mark.id)
    }

    /// Returns the length of the last committed checkpoint, or 0.
    pub fn get_checkpoint_length(&self) -> u64 {
        self.checkpoint.map_or(0, |manifest| manifest.length)
    }

    /// Returns whether the process has finished.
    pub fn is_finished(&self) -> bool {
        self.state == ProcessState::Finished
    }

    /// Returns whether it has ever called `suspend`, or expects to, and so may do that.
    pub fn is_cooperative(&self) -> bool {
        self.is_cooperative || self.has_asked_for_suspension()
    }

    /// Returns whether the program that runs now has asked `is_suspend_requested`, in any incarnation.
    pub(super) fn has_asked_for_suspension(&self) -> bool {
        self.asking_incarnation > self.stopped_incarnation
    }

    /// Returns the last incarnations.
    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Returns the lowest id of a peer checkpoint that a recovery may use (R19). A copy of the
    /// durable checkpoint qualifies, and saves its download.
    pub fn get_min_peer_checkpoint(&self) -> CheckpointId {
        let first_id = CheckpointId { incarnation: self.stopped_incarnation.next(), counter: 0 };
        self.checkpoint.map_or(first_id, |manifest| manifest.mark.id.max(first_id))
    }

    /// Returns whether its current worker has reached the frontier.
    pub fn is_live(&self) -> bool {
        self.state == ProcessState::Running
    }

    /// Returns whether its current worker has opened it.
    pub fn is_open(&self) -> bool {
        matches!(self.state, ProcessState::Recovering | ProcessState::Running)
    }

    /// Returns whether the call of `header` is new, rather than a repetition of the last one (R1).
    fn check_new_call(&self, header: &CallHeader) -> Result<bool, Refusal> {
        let LastCall { sequence, call_hash } = self.last_call;
        let checkpoint_sequence = self.checkpoint.map(|manifest| manifest.mark.sequence);
        let checkpoint_sequence = checkpoint_sequence.unwrap_or_default();
        if header.sequence < sequence || header.sequence <= checkpoint_sequence {
            return Err(Refusal::StaleSequence { current: sequence.max(checkpoint_sequence) });
        }
        if header.sequence == sequence && header.call_hash != call_hash {
            return Err(Refusal::Divergence { sequence });
        }
        Ok(header.sequence > sequence)
    }
}

impl ControlState {
    pub(super) fn find_process_id(&self, space: &str, name: &str) -> Option<ProcessId> {
        self.process_ids.get(&self.tables.spaces.find_id(space)?)?.get(name).copied()
    }

    /// Adds a process whose name is not in use in `space`.
    pub(super) fn create_process(
        &mut self,
        space: SpaceId,
        name: &str,
        groups: Groups,
    ) -> Result<ProcessId, Refusal> {
        let id = self.tables.last_process.next();
        self.tables.spaces.get_mut(space)?.process_ids.insert(get_id_range(id));
        self.tables.last_process = id;
        let name = Arc::<str>::from(name);
        self.process_ids.entry(space).or_default().insert(Arc::clone(&name), id);
        let process = Process {
            space,
            name,
            state: ProcessState::Pending,
            incarnation: Incarnation(0),
            open_token: None,
            checkpoint: None,
            stopped_incarnation: Incarnation(0),
            _lineage: RemovedIn::default(),
            lineage: Lineage::default(),
            void_replay_incarnation: Incarnation(0),
            accepted_incarnation: None,
            last_format_2_call: None,
            last_call: LastCall::default(),
            replay: None,
            job: None,
            groups,
            format_3_worker_job: None,
            worker: None,
            abandoning_worker: None,
            worker_epoch: None,
            sole_worker: None,
            refused_finish: None,
            new_name_epoch: None,
            has_exited_in_hold: false,
            launch: None,
            agent: None,
            epoch: AssignmentEpoch(0),
            placement_token: 0,
            restarted_epoch: None,
            is_displaced: false,
            is_interrupted: false,
            is_cooperative: false,
            asking_incarnation: Incarnation(0),
            has_only_own_handle: true,
            standby_agent: None,
            standby_epoch: AssignmentEpoch(0),
            failures: FailureCounter::default(),
            retention: Retention::default(),
        };
        self.tables.processes.insert(id, process);
        Ok(id)
    }

    /// Undoes [`Self::create_process`] for a process without a log, unless it has joined a job.
    pub(super) fn delete_unused_process(&mut self, id: ProcessId) {
        if self.tables.processes[&id].job.is_some() {
            return;
        }
        let Process { space, name, .. } = self.tables.processes.remove(&id).expect("it was read");
        self.process_ids.entry(space).and_modify(|ids| _ = ids.remove(&name));
        let record = self.tables.spaces.get_mut(space).expect("the space of a process exists");
        record.process_ids.remove(get_id_range(id));
        self.tables.feed.publish_finish(id);
    }

    pub(super) fn get_unfinished(&mut self, id: ProcessId) -> Result<&mut Process, Refusal> {
        let process = self.tables.processes.get_mut(&id);
        process.filter(|process| !process.is_finished()).ok_or(Refusal::Finished)
    }

    /// Returns an unfinished process if `incarnation` is its current one.
    pub(super) fn get_incarnation(
        &mut self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<&mut Process, Refusal> {
        let process = self.get_unfinished(id)?;
        if process.incarnation != incarnation || process.open_token.is_none() {
            return Err(Refusal::Fenced { current: process.incarnation });
        }
        Ok(process)
    }

    pub(super) fn open_guarded_process(
        &mut self,
        open: Open,
        guard: OpenGuard,
    ) -> Result<ControlResponse, Refusal> {
        let spaces = &self.tables.spaces;
        match guard {
            OpenGuard::Process(id) if self.find_process_id(&open.space, &open.name) != Some(id) => {
                Err(Refusal::Finished)
            }
            OpenGuard::Spaces(version) | OpenGuard::NewSpace(version)
                if spaces.may_have_deleted(&open.space, version) =>
            {
                Ok(ControlResponse::SpacesChanged(spaces.get_version()))
            }
            OpenGuard::NewSpace(_) => self.reserve_space(open),
            OpenGuard::ReservedSpace(id) => {
                let record = spaces.get(id)?;
                if !record.is_reserved || record.space.name != open.space {
                    let message = format!("space {id} is not an incomplete copy");
                    return Err(Refusal::Invalid(message));
                }
                self.open_process(open)
            }
            OpenGuard::Process(_) | OpenGuard::Spaces(_) => {
                spaces.check_unreserved(&open.space)?;
                self.open_process(open)
            }
        }
    }

    pub(super) fn open_process(&mut self, open: Open) -> Result<ControlResponse, Refusal> {
        let existing = self.find_process_id(&open.space, &open.name);
        let opener = open.worker.zip(open.worker_epoch);
        if open.assignment.is_none()
            && opener.is_some_and(|(process, epoch)| {
                !self.is_current_worker(AssignmentId { process, epoch })
            })
        {
            let current = existing.and_then(|id| self.get_process(id)).map(Process::incarnation);
            return Err(Refusal::Fenced { current: current.unwrap_or_default() });
        }
        if self.format >= 5 {
            self.check_job_is_not_suspended(&open)?;
        }
        if self.format >= 7 {
            self.check_owner_is_not_suspended(&open)?;
        }
        let id = match existing {
            Some(id) => id,
            // An assignment names a process that existed, so its space has been deleted.
            None if open.assignment.is_some() => return Err(Refusal::Finished),
            None if open.expected_incarnation != Incarnation(0) => {
                return Ok(ControlResponse::IncarnationChanged(Incarnation(0)));
            }
            None => {
                let space =
                    self.get_or_create_space(open.space.clone(), open.space_settings.clone())?;
                let groups = match open.worker.and_then(|id| self.get_process(id)) {
                    Some(worker) => worker.groups.inherit(),
                    None => Groups::new(None),
                };
                self.create_process(space, &open.name, groups)?
            }
        };
        if let Some(incarnation) = self.check_open_after_finish(id, &open)? {
            if incarnation != open.expected_incarnation {
                return Ok(ControlResponse::IncarnationChanged(incarnation));
            }
            self.restore_retained_handle(id);
        }
        let process = self.get_unfinished(id)?;
        if open.assignment.is_some_and(|epoch| epoch != process.epoch || process.agent.is_none()) {
            return Err(Refusal::Fenced { current: process.incarnation });
        }
        if process.open_token != Some(open.token) {
            if process.incarnation != open.expected_incarnation {
                return Ok(ControlResponse::IncarnationChanged(process.incarnation));
            }
            let (current, state) = (process.incarnation, process.state);
            if open.assignment.is_none() {
                self.unassign_process(id);
            } else if self.format >= 7
                && state == ProcessState::Suspended
                && self.stop_suspended_process(id)
            {
                // A wrapper has restarted the program after its `suspend`, so the worker would never exit.
                return Err(Refusal::Fenced { current });
            }
            self.detach_retained_handles(id);
            self.start_incarnation(id, open.token)?;
            match self.format {
                _ => self.set_worker(id, open.worker, open.worker_epoch),
            }
            self.classify_opened_handle(id);
        }
        self.describe_process_id(id).map(ControlResponse::Opened)
    }

    pub(super) fn start_incarnation(&mut self, id: ProcessId, token: u64) -> Result<(), Refusal> {
        self.end_standby(id);
        let process = self.get_unfinished(id)?;
        process.lineage.add_incarnation(token);
        let is_restart = process.open_token.replace(token).is_some();
        if !is_restart {
            process.last_format_2_call = Some(Sequence(0));
        }
        process.incarnation = process.incarnation.next();
        process.replay = None;
        process.retention.start_incarnation();
        process.state = if is_restart { ProcessState::Recovering } else { ProcessState::Running };
        if let Some(job) = process.job.and_then(|job| self.tables.jobs.get_mut(job)) {
            job.restart_count += u64::from(is_restart);
        }
        self.void_replay_in_failed_hold(id);
        self.record_start(id);
        if !is_restart {
            self.record_recovery(id);
        }
        Ok(())
    }

    /// Returns what `Open` would, for the current incarnation of the process `name` in `space`.
    pub fn describe_process(&self, space: &str, name: &str) -> Result<Opened, Refusal> {
        let id = self.find_process_id(space, name).ok_or_else(|| {
            Refusal::NotFound(format!("space {space:?} has no process named {name:?}"))
        })?;
        self.describe_process_id(id)
    }

    /// Like [`Self::describe_process`], for the `id` that an open has returned.
    pub fn describe_opened_process(
        &self,
        id: ProcessId,
        space: SpaceId,
        name: &str,
    ) -> Result<Opened, Refusal> {
        let has_open = match self.tables.spaces.get(space) {
            Ok(_) => self.process_ids.get(&space).and_then(|ids| ids.get(name)) == Some(&id),
            Err(_) => space <= self.tables.spaces.last_id && id <= self.tables.last_process,
        };
        if !has_open {
            return Err(Refusal::NotFound(format!(
                "the control shard has lost the open of process {name:?}, so the servers were restored \
                 from a backup; open the process again to continue from there"
            )));
        }
        self.describe_process_id(id)
    }

    pub(super) fn describe_process_id(&self, id: ProcessId) -> Result<Opened, Refusal> {
        let process = self.get_logged_process(id).ok_or(Refusal::Finished)?;
        let is_retained = self.tables.retained_handles.contains_key(&id);
        let supervised_id = process.worker.filter(|_| is_retained).unwrap_or(id);
        let job_id = self.get_supervising_job(supervised_id);
        let job = job_id.and_then(|job| self.tables.jobs.get(job).ok());
        let space = self.tables.spaces.get(process.space)?;
        let owner = self.get_member(supervised_id).map(|(_, job)| &self.tables.jobs.records[&job]);
        Ok(Opened {
            space: space.space.clone(),
            process: id,
            incarnation: process.incarnation,
            job: job_id,
            job_revision: job.map_or(0, |job| job.revision),
            uses_standbys: self.is_eligible_for_standby(id),
            lease: self.cluster().settings().map(|settings| settings.lease).unwrap_or_default(),
            checkpoint: process.checkpoint,
            min_peer_checkpoint: process.get_min_peer_checkpoint(),
            lineage: process.lineage.clone(),
            void_replay_incarnation: match self.format < 5 && self.is_held(id) {
                true => process.incarnation,
                false => process.void_replay_incarnation,
            },
            last_call: process.last_call,
            resume_count: owner.map(|job| job.resume_count),
            is_held: self.is_held(id),
            is_barrier_closed: self.is_held(id),
            finish_state: match process.retention.finish_version {
                None => FinishState::Unfinished,
                Some(_) if is_retained => FinishState::Retained,
                Some(_) => FinishState::Reopened,
            },
            missed_polls: process.retention.missed_polls.clone(),
            // Commands of older formats fill this field until the migration resets it.
            memberships: process.groups.memberships.clone().filter(|_| self.format >= 4),
            group_origin: GroupOrigin {
                job: process.groups.job,
                is_format_2_space: !space.is_of_format_3,
            },
            accepts_divergence: process.accepted_incarnation.is_some(),
            last_format_2_call: process
                .open_token
                .map_or(Some(Sequence(0)), |_| process.last_format_2_call),
            stream: tuplelog_protocol::job::StreamPosition::single(id),
        })
    }

    /// Adds the child and advances the last call of the parent in one step, so that a recovery
    /// sees the `spawn` exactly if it took effect (R15).
    pub(super) fn spawn_process(
        &mut self,
        header: CallHeader,
        name: &str,
        command: Vec<String>,
    ) -> Result<(), Refusal> {
        let parent = self.get_incarnation(header.process, header.incarnation)?;
        if !parent.check_new_call(&header)? {
            return Ok(());
        }
        let (space, groups) = (parent.space, parent.groups.inherit());
        // A further handle spawns for its worker, unless the job of that has another space.
        let owner = self.get_owner(header.process).map(|owner| &self.tables.processes[&owner]);
        let parent = &self.tables.processes[&header.process];
        let parent = owner.filter(|it| it.space == space && parent.job.is_none()).unwrap_or(parent);
        let job = parent.job;
        let launch = LaunchSource::inherit(parent.launch.as_ref(), command);
        if self.process_ids.get(&space).is_some_and(|ids| ids.contains_key(name)) {
            return Err(Refusal::Invalid(format!(
                "cannot spawn {name:?}: the space already has a process with that name"
            )));
        }
        self.get_unfinished(header.process)?.last_call =
            LastCall { sequence: header.sequence, call_hash: header.call_hash };
        let job = job.unwrap_or_else(|| self.create_implicit_job(space, header.process));
        let child = self.create_process(space, name, groups)?;
        self.add_to_job(job, child, Some(launch));
        Ok(())
    }

    /// Refuses the `finish` of a worker whose assignment has ended (R10). Its agent kills it, perhaps
    /// before it has written its results, and no successor could open the process to write them.
    pub(super) fn check_worker_is_current(&self, id: ProcessId) -> Result<(), Refusal> {
        match self.get_process(id) {
            Some(process) if !process.is_open() && !process.is_finished() => {
                Err(Refusal::Fenced { current: process.incarnation })
            }
            _ => Ok(()),
        }
    }

    /// Only the current incarnation may finish the process (R10), and it may repeat that.
    pub(super) fn check_finishing_incarnation(
        &self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        let current = self.get_process(id).map(Process::incarnation);
        let current = current.or_else(|| Some(self.tables.finished.get(id)?.incarnation));
        let current = current.ok_or(Refusal::Finished)?;
        if incarnation != current || current == Incarnation(0) {
            return Err(Refusal::Fenced { current });
        }
        Ok(())
    }

    pub(super) fn check_finish(
        &self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        self.check_worker_is_current(id)?;
        self.check_opener(id)?;
        self.check_handles_are_not_suspended(id)?;
        self.check_finishing_incarnation(id, incarnation)
    }

    /// Applies the `finish` that a program has called. See [`Opened::missed_polls`].
    pub(super) fn finish_for_worker(
        &mut self,
        id: ProcessId,
        incarnation: Incarnation,
        missed_polls: Vec<u64>,
    ) -> Result<(), Refusal> {
        self.check_finish(id, incarnation)?;
        if !self.retain_handle(id, missed_polls) {
            self.finish_opened_process(id);
        }
        Ok(())
    }

    pub(super) fn finish_opened_process(&mut self, id: ProcessId) {
        // The report of the frontier call may still be on its way.
        self.record_recovery(id);
        self.finish_process(id);
    }

    /// Ends the logical process. Its worker keeps its slot until it has exited.
    pub(super) fn finish_process(&mut self, id: ProcessId) {
        self.end_standby(id);
        self.stop_awaiting_verification(id);
        self.release_handles_of(id);
        let supervising_job = self.get_supervising_job(id);
        let Ok(process) = self.get_unfinished(id) else { return };
        // A worker that has not opened the process never will, so there is no exit to wait for.
        let has_worker = process.agent.is_some() && process.is_open();
        let job = process.job;
        process.state = ProcessState::Finished;
        process.checkpoint = None;
        self.tables.feed.publish_finish(id);
        if let Some(job) = job.and_then(|job| self.tables.jobs.get_mut(job)) {
            job.finished_count += 1;
        }
        if !has_worker {
            self.retire_process(id, None);
        }
        self.stop_awaiting_checkpoint(job, id);
        self.stop_awaiting_checkpoint(supervising_job, id);
    }

    /// Replaces the record of a finished process by the compact one.
    pub(super) fn retire_process(&mut self, id: ProcessId, late_failure: Option<Failure>) {
        self.unassign_process(id);
        let Some(process) = self.tables.processes.remove(&id) else { return };
        let Process { space, name, incarnation, job, .. } = process;
        let late_failure = late_failure.map(Box::new);
        let record = FinishedProcess { id, space, name, incarnation, job, late_failure };
        self.tables.finished.insert(record);
        if let Some(job) = job {
            self.remove_from_job(job, id);
            self.stop_awaiting_handles_of(job, id);
        }
    }
}
