//! The life of a logical process: open, spawn and finish.

use std::sync::Arc;

use crate::control::Refusal;
use crate::types::call::{CallHeader, LastCall};
use crate::types::chunk::CheckpointManifest;
use crate::types::control::{Open, OpenGuard, RecoveryProgress};
use crate::types::job::AssignmentId;
use crate::types::job::ProcessState;
use crate::types::lineage::Lineage;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::format::{AddedIn, RemovedIn};
use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, Incarnation, JobId, ProcessId, Sequence, SpaceId,
};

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
    pub space: SpaceId,
    pub name: Arc<str>,
    pub state: ProcessState,
    pub incarnation: Incarnation,
    /// The token of the request that opened `incarnation`.
    pub open_token: Option<u64>,
    pub checkpoint: Option<CheckpointManifest>,
    /// The last incarnation before the job last stopped. Another program may resume the job, so the
    /// peer checkpoints up to this incarnation are void (R19).
    #[serde(with = "AddedIn::<2>")]
    pub stopped_incarnation: Incarnation,
    #[serde(with = "AddedIn::<2>")]
    _lineage: RemovedIn<3, Vec<(u64, Option<Sequence>)>>,
    #[serde(with = "AddedIn::<3>")]
    pub lineage: Lineage,
    /// See `Opened::void_replay_incarnation`.
    #[serde(with = "AddedIn::<5>")]
    pub void_replay_incarnation: Incarnation,
    /// The incarnation at which an operator accepted a divergence, until that log is trimmed (R25).
    #[serde(with = "AddedIn::<3>")]
    pub accepted_incarnation: Option<Incarnation>,
    /// See `Opened::last_format_2_call`.
    #[serde(with = "AddedIn::<3>")]
    pub last_format_2_call: Option<Sequence>,
    pub last_call: LastCall,
    pub replay: Option<RecoveryProgress>,
    pub job: Option<JobId>,
    pub groups: Groups,
    /// The job of the worker that last opened it. Only commands of format 3 use it.
    #[serde(with = "AddedIn::<3>")]
    pub format_3_worker_job: Option<JobId>,
    /// The assigned process of the worker that last opened it.
    #[serde(with = "AddedIn::<4>")]
    pub worker: Option<ProcessId>,
    /// The epoch of that worker, unless a migration has only presumed it.
    #[serde(with = "AddedIn::<4>")]
    pub worker_epoch: Option<AssignmentEpoch>,
    /// The assigned process of a worker that did not open it again in a hold, which then cleared `worker`.
    #[serde(with = "AddedIn::<5>")]
    pub abandoning_worker: Option<ProcessId>,
    /// The assigned process whose workers have opened all its incarnations, if that is known.
    #[serde(with = "AddedIn::<6>")]
    pub sole_worker: Option<ProcessId>,
    /// The assignment of its owner whose `finish` was refused, because this further handle was closed.
    #[serde(with = "AddedIn::<6>")]
    pub refused_finish: Option<(ProcessId, AssignmentEpoch)>,
    /// The last assignment whose worker has created a further handle.
    #[serde(with = "AddedIn::<4>")]
    pub new_name_epoch: Option<AssignmentEpoch>,
    /// Whether a worker has exited with 0 without opening it, while its job was held. The next one
    /// starts after the hold.
    #[serde(with = "AddedIn::<4>")]
    pub has_exited_in_hold: bool,
    /// `None` for a process that only an outside launcher can start.
    pub launch: Option<LaunchSource>,
    pub agent: Option<AgentId>,
    pub epoch: AssignmentEpoch,
    /// See `Assignment::placement_token`.
    #[serde(with = "AddedIn::<4>")]
    pub placement_token: u64,
    /// The epoch whose exit started the current assignment, on the same agent.
    pub restarted_epoch: Option<AssignmentEpoch>,
    /// Whether it has lost an agent, which entitles it to a spare slot.
    pub is_displaced: bool,
    /// Whether the history of its job has an interruption of it, and no recovery since.
    #[serde(with = "AddedIn::<3>")]
    pub is_interrupted: bool,
    #[serde(with = "AddedIn::<4>")]
    pub is_cooperative: bool,
    /// The last incarnation that has asked `is_suspend_requested`.
    #[serde(with = "AddedIn::<4>")]
    pub asking_incarnation: Incarnation,
    /// Whether it is known that no worker of it has used a further handle, unless that was held.
    #[serde(with = "AddedIn::<4>")]
    pub has_only_own_handle: bool,
    #[serde(with = "AddedIn::<2>")]
    pub standby_agent: Option<AgentId>,
    /// The epoch of the newest standby, which may have ended.
    #[serde(with = "AddedIn::<2>")]
    pub standby_epoch: AssignmentEpoch,
    pub failures: FailureCounter,
    #[serde(with = "AddedIn::<5>")]
    pub retention: Retention,
}

impl Process {
    /// Returns the current incarnation.
    pub(crate) fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Returns whether the process has finished.
    pub(crate) fn is_finished(&self) -> bool {
        self.state == ProcessState::Finished
    }

    /// Returns whether the program that runs now has asked `is_suspend_requested`, in any incarnation.
    pub(super) fn has_asked_for_suspension(&self) -> bool {
        self.asking_incarnation > self.stopped_incarnation
    }

    /// Returns whether its current worker has reached the frontier.
    pub(crate) fn is_live(&self) -> bool {
        self.state == ProcessState::Running
    }

    /// Returns whether its current worker has opened it.
    pub(crate) fn is_open(&self) -> bool {
        matches!(self.state, ProcessState::Recovering | ProcessState::Running)
    }

    /// Returns whether the call of `header` is new, rather than a repetition of the last one (R1).
    fn check_new_call(&self, header: &CallHeader) -> Result<bool, Refusal> {
        let LastCall { sequence, call_hash } = self.last_call;
        let checkpoint_sequence = self.checkpoint.map(|manifest| manifest.mark.sequence);
        let checkpoint_sequence = checkpoint_sequence.unwrap_or_default();
        if header.sequence < sequence || header.sequence <= checkpoint_sequence {
            return Err(Refusal);
        }
        if header.sequence == sequence && header.call_hash != call_hash {
            return Err(Refusal);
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

    /// Undoes `Self::create_process` for a process without a log, unless it has joined a job.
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
        process.filter(|process| !process.is_finished()).ok_or(Refusal)
    }

    /// Returns an unfinished process if `incarnation` is its current one.
    pub(super) fn get_incarnation(
        &mut self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<&mut Process, Refusal> {
        let process = self.get_unfinished(id)?;
        if process.incarnation != incarnation || process.open_token.is_none() {
            return Err(Refusal);
        }
        Ok(process)
    }

    pub(super) fn open_guarded_process(
        &mut self,
        open: Open,
        guard: OpenGuard,
    ) -> Result<(), Refusal> {
        let spaces = &self.tables.spaces;
        match guard {
            OpenGuard::Process(id) if self.find_process_id(&open.space, &open.name) != Some(id) => {
                Err(Refusal)
            }
            OpenGuard::Spaces(version) | OpenGuard::NewSpace(version)
                if spaces.may_have_deleted(&open.space, version) =>
            {
                Ok(())
            }
            OpenGuard::NewSpace(_) => self.reserve_space(open),
            OpenGuard::ReservedSpace(id) => {
                let record = spaces.get(id)?;
                if !record.is_reserved || record.space.name != open.space {
                    return Err(Refusal);
                }
                self.open_process(open)
            }
            OpenGuard::Process(_) | OpenGuard::Spaces(_) => {
                spaces.check_unreserved(&open.space)?;
                self.open_process(open)
            }
        }
    }

    pub(super) fn open_process(&mut self, open: Open) -> Result<(), Refusal> {
        let existing = self.find_process_id(&open.space, &open.name);
        let opener = open.worker.zip(open.worker_epoch);
        if open.assignment.is_none()
            && opener.is_some_and(|(process, epoch)| {
                !self.is_current_worker(AssignmentId { process, epoch })
            })
        {
            return Err(Refusal);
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
            None if open.assignment.is_some() => return Err(Refusal),
            None if open.expected_incarnation != Incarnation(0) => {
                return Ok(());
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
                return Ok(());
            }
            self.restore_retained_handle(id);
        }
        let process = self.get_unfinished(id)?;
        if open.assignment.is_some_and(|epoch| epoch != process.epoch || process.agent.is_none()) {
            return Err(Refusal);
        }
        if process.open_token != Some(open.token) {
            if process.incarnation != open.expected_incarnation {
                return Ok(());
            }
            let state = process.state;
            if open.assignment.is_none() {
                self.unassign_process(id);
            } else if self.format >= 7
                && state == ProcessState::Suspended
                && self.stop_suspended_process(id)
            {
                // A wrapper has restarted the program after its `suspend`, so the worker would never exit.
                return Err(Refusal);
            }
            self.detach_retained_handles(id);
            self.start_incarnation(id, open.token)?;
            match self.format {
                ..4 => self.set_format_3_worker(id, open.worker),
                4.. => self.set_worker(id, open.worker, open.worker_epoch),
            }
            self.classify_opened_handle(id);
        }
        Ok(())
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
        let parent =
            owner.filter(|row| row.space == space && parent.job.is_none()).unwrap_or(parent);
        let job = parent.job;
        let launch = LaunchSource::inherit(parent.launch.as_ref(), command);
        if self.process_ids.get(&space).is_some_and(|ids| ids.contains_key(name)) {
            return Err(Refusal);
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
            Some(process) if !process.is_open() && !process.is_finished() => Err(Refusal),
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
        let current = current.ok_or(Refusal)?;
        if incarnation != current || current == Incarnation(0) {
            return Err(Refusal);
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

    /// Applies the `finish` that a program has called. See `Opened::missed_polls`.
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
        self.leave_format_3_hold(id);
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
