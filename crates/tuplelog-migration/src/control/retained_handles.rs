//! Finished further handles whose logs are kept, because a later worker of their owner may open them
//! again (R31).
//!
//! A *retained* handle is in the table of finished processes, but not in the feed, so the shards keep its
//! log and its checkpoint. The open of a later worker makes it unfinished again. Its *release* publishes
//! the finish. The version of the feed orders finishes and checkpoint commits.

use std::collections::BTreeSet;

use crate::control::Refusal;
use crate::types::control::{Open, RecoveryProgress};
use crate::types::job::{AssignmentId, is_shell_process_name};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{
    AssignmentEpoch, CheckpointId, FeedVersion, Incarnation, JobId, ProcessId, SpaceId,
};

use super::feed::get_id_range;
use super::standby_handles::StandbyHandles;
use super::{ControlState, Process};

/// The part of a process row that decides when retained handles are released.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Retention {
    /// The retained handles that it owns.
    pub handles: BTreeSet<ProcessId>,
    /// The feed versions of the last three commits of this incarnation, oldest first, or 0.
    pub commit_versions: [FeedVersion; 3],
    /// Whether it was created after its worker had saved a checkpoint, and opened only once. Any other
    /// handle may be one that the program opens at every start, whichever checkpoint it restores.
    pub is_transient: bool,
    /// The feed version at its last `finish`, if that has retained it.
    pub finish_version: Option<FeedVersion>,
    /// The durable checkpoint of its owner at that `finish`.
    pub owner_checkpoint: Option<CheckpointId>,
    /// The incarnation of its owner at that `finish`.
    pub owner_incarnation: Incarnation,
    /// The last incarnation during which its worker has created a transient handle.
    pub creating_incarnation: Incarnation,
    /// Whether any of its workers has opened a retained handle. It spares other owners a scan of all rows.
    pub has_reopened_handle: bool,
    /// Whether a worker has tried to open it after its own `finish`. The program then expects a refusal
    /// from there on.
    pub was_refused: bool,
    /// The feed version of the last commit of a `suspend`, after whose saving the program did nothing.
    pub suspend_version: FeedVersion,
    /// See `Opened::missed_polls`.
    #[serde(with = "AddedIn::<6>")]
    pub missed_polls: Option<Vec<u64>>,
    #[serde(with = "AddedIn::<6>")]
    pub standby_handles: StandbyHandles,
}

impl Retention {
    pub(crate) fn start_incarnation(&mut self) {
        (self.commit_versions, self.is_transient) = Default::default();
    }

    /// Returns a feed version that precedes the saving of the durable checkpoint. A commit can follow
    /// the saving by minutes. But each flush starts after the previous commit, with the newest
    /// checkpoint, so a checkpoint is newer than the second commit before its own.
    fn get_version_before_checkpoint(&self) -> FeedVersion {
        self.commit_versions[0]
    }

    /// The first commit of an incarnation may be that of the checkpoint that it has restored.
    fn has_saved_checkpoint(&self) -> bool {
        self.commit_versions[1] > FeedVersion(0)
    }
}

impl Process {
    /// Returns the checkpoint that its current worker has restored, once that has reported it.
    fn get_restored_checkpoint(&self) -> Option<CheckpointId> {
        match self.replay {
            Some(RecoveryProgress::Replaying { restored, .. }) if self.is_open() => {
                restored.map(|(id, _)| id)
            }
            _ => None,
        }
    }
}

impl ControlState {
    /// Returns a process whose log exists: an unfinished one, or a retained handle.
    pub(super) fn get_logged_process(&self, id: ProcessId) -> Option<&Process> {
        let process = self.get_process(id).filter(|process| !process.is_finished());
        process.or_else(|| self.tables.retained_handles.get(&id))
    }

    /// Returns the row of process `id`, which may be a retained handle.
    pub(super) fn get_process_row_mut(&mut self, id: ProcessId) -> Option<&mut Process> {
        self.tables.processes.get_mut(&id).or_else(|| self.tables.retained_handles.get_mut(&id))
    }

    /// Returns the retained handle `id`, if an earlier worker of the same owner as `worker` has finished it.
    pub(super) fn get_reopenable_handle(
        &self,
        id: ProcessId,
        worker: AssignmentId,
    ) -> Option<&Process> {
        let handle = self.tables.retained_handles.get(&id)?;
        let opener = handle.get_opener()?;
        if opener.process != worker.process || opener.epoch == worker.epoch {
            return None;
        }
        let owner = &self.tables.processes[&worker.process];
        // The report is that of the original, and a standby sends none.
        let restored = match owner.epoch == worker.epoch {
            true => owner.get_restored_checkpoint(),
            false => owner.checkpoint.map(|manifest| manifest.mark.id),
        };
        let Retention { was_refused, owner_checkpoint, .. } = handle.retention;
        (!was_refused || restored <= owner_checkpoint).then_some(handle)
    }

    /// Refuses `open` of process `id` if that has called `finish`, unless the opener may replay it.
    /// Returns the last incarnation of a retained handle.
    pub(super) fn check_open_after_finish(
        &mut self,
        id: ProcessId,
        open: &Open,
    ) -> Result<Option<Incarnation>, Refusal> {
        let worker = open.worker.zip(open.worker_epoch);
        let worker = worker.map(|(process, epoch)| AssignmentId { process, epoch });
        if let Some(worker) = worker {
            self.check_no_repeated_finish(worker, id, open.token)?;
        }
        if let Some(handle) = worker.and_then(|worker| self.get_reopenable_handle(id, worker)) {
            return Ok(Some(handle.incarnation));
        }
        if let Some(handle) = self.tables.retained_handles.get(&id) {
            if let Some(worker) = worker.filter(|&other| handle.get_opener() == Some(other))
                && handle.open_token != Some(open.token)
            {
                self.record_refused_open(id, worker.process);
            }
            return Err(Refusal);
        }
        let is_foreign = |handle: &Process| {
            handle.retention.finish_version.is_some()
                && handle.worker.or(handle.abandoning_worker) != open.worker
        };
        if self.get_process(id).is_some_and(is_foreign) { Err(Refusal) } else { Ok(None) }
    }

    /// Records that a worker of `owner` has tried to open the handle `id` after its own `finish` of that.
    pub(super) fn record_refused_open(&mut self, id: ProcessId, owner: ProcessId) {
        let Some(handle) = self.get_process_row_mut(id) else { return };
        if !std::mem::replace(&mut handle.retention.was_refused, true)
            && self.format >= 6
            && let Some((_, job)) = self.get_member(owner)
            && self.get_held_revision(job).is_some()
        {
            self.get_verification_mut(job).refused_handles.insert(id);
        }
    }

    /// Lets the next incarnation of `owner` open the handles that were finished beside the current one,
    /// even under the same epoch. A program can open its own process again, and an agent that has lost the
    /// record of a worker starts it again. No worker has epoch 0.
    pub(super) fn detach_retained_handles(&mut self, owner: ProcessId) {
        let Process { worker_epoch, epoch, .. } = self.tables.processes[&owner];
        if worker_epoch != Some(epoch) {
            self.pin_retained_handles(owner);
        }
        let process = self.tables.processes.get_mut(&owner).expect("it was read");
        let standby_handles = &mut process.retention.standby_handles;
        if worker_epoch == Some(epoch) || standby_handles.has_opened(epoch, owner) {
            standby_handles.forget_finishes(epoch);
        }
        let process = &self.tables.processes[&owner];
        for id in &process.retention.handles {
            let handle = self.tables.retained_handles.get_mut(id).expect("it is retained");
            if handle.get_opener() == process.get_opener() {
                handle.worker_epoch = Some(AssignmentEpoch(0));
            }
        }
    }

    /// Keeps the retained handles of `owner`, which has a new worker, until it finishes. A thread of that worker
    /// can take any number of checkpoints to reach an open.
    pub(super) fn pin_retained_handles(&mut self, owner: ProcessId) {
        for id in &self.tables.processes[&owner].retention.handles {
            self.tables
                .retained_handles
                .entry(*id)
                .and_modify(|row| row.retention.is_transient = false);
        }
    }

    /// Makes process `id` unfinished again, if it is a retained handle.
    pub(super) fn restore_retained_handle(&mut self, id: ProcessId) {
        if let Some(mut handle) = self.remove_retained_handle(id) {
            // Its job may have ended. It leaves that job, because a replay spawns nothing.
            if let Some(job) = handle.job.take().and_then(|job| self.tables.jobs.get_mut(job)) {
                job.process_ids.remove(get_id_range(id));
                job.process_count -= 1;
                job.finished_count -= 1;
            }
            let owner = handle.worker.expect("a retained handle has an owner");
            self.tables
                .processes
                .entry(owner)
                .and_modify(|row| row.retention.has_reopened_handle = true);
            self.tables.finished.remove(id);
            self.tables.processes.insert(id, handle);
        }
    }

    fn remove_retained_handle(&mut self, id: ProcessId) -> Option<Process> {
        let handle = self.tables.retained_handles.remove(&id)?;
        let owner = handle.worker.and_then(|owner| self.tables.processes.get_mut(&owner));
        owner.expect("a retained handle has an owner").retention.handles.remove(&id);
        Some(handle)
    }

    /// Notes whether the process `id`, which a worker has just opened, is a transient further handle.
    pub(super) fn classify_opened_handle(&mut self, id: ProcessId) {
        let Some(owner_id) = self.get_owner(id) else { return };
        let (owner, handle) = (&self.tables.processes[&owner_id], &self.tables.processes[&id]);
        let is_transient = handle.incarnation == Incarnation(1)
            && handle.get_opener() == owner.get_opener()
            && owner.retention.has_saved_checkpoint();
        self.tables.processes.entry(id).and_modify(|row| row.retention.is_transient = is_transient);
        if is_transient {
            let owner = self.tables.processes.get_mut(&owner_id).expect("it was read");
            owner.retention.creating_incarnation = owner.incarnation;
        }
    }

    /// Finishes process `id` as a retained handle, if its worker can be restarted. Returns whether it did.
    pub(super) fn retain_handle(&mut self, id: ProcessId, missed_polls: Vec<u64>) -> bool {
        let Some(owner) = self.get_owner(id).filter(|_| self.format >= 5) else { return false };
        let handle = &self.tables.processes[&id];
        // A `spawn` in another space has made the handle a member of an implicit job, without a launch.
        let implicit_job = handle.job;
        if self.tables.processes[&owner].is_finished()
            || (handle.job.is_some() && (self.format < 6 || handle.launch.is_some()))
            || is_shell_process_name(&handle.name)
        {
            return false;
        }
        // A repeated `finish` does not wait for a hold, and so may overtake this report.
        self.advance_verification(id, RecoveryProgress::Live);
        self.stop_awaiting_verification(id);
        let job = self.get_supervising_job(id);
        let version = self.feed_version();
        let checkpoint = self.tables.processes[&owner].checkpoint.map(|manifest| manifest.mark.id);
        let owner_incarnation = self.tables.processes[&owner].incarnation;
        let retention = &mut self.tables.processes.get_mut(&id).expect("it was read").retention;
        retention.owner_incarnation = owner_incarnation;
        // A successor that has restored a checkpoint knows only the polls after it.
        if self.format >= 6 && retention.finish_version.is_none() {
            retention.missed_polls = Some(missed_polls);
        }
        (retention.finish_version, retention.owner_checkpoint) = (Some(version), checkpoint);
        if let Some(job) = implicit_job.and_then(|job| self.tables.jobs.get_mut(job)) {
            job.finished_count += 1;
        }
        self.move_to_retained_handles(id, owner);
        self.stop_awaiting_checkpoint(implicit_job, id);
        self.stop_awaiting_checkpoint(job, id);
        true
    }

    /// Undoes the opens of retained handles by the stopped workers of `job`. The program that resumes it
    /// may be another one, which does not open them.
    pub(super) fn retain_reopened_handles(&mut self, job: JobId) {
        for id in self.list_handles(job) {
            let handle = &self.tables.processes[&id];
            if handle.retention.finish_version.is_some()
                && handle.job.is_none()
                && let Some(owner) = handle.worker
                && !self.tables.processes[&owner].is_finished()
            {
                self.move_to_retained_handles(id, owner);
            }
        }
    }

    fn move_to_retained_handles(&mut self, id: ProcessId, owner: ProcessId) {
        let mut handle = self.tables.processes[&id].clone();
        // Agents drop the peer checkpoints of a finished process.
        handle.stopped_incarnation = handle.incarnation;
        self.retire_process(id, None);
        self.tables.retained_handles.insert(id, handle);
        self.tables.processes.entry(owner).and_modify(|row| _ = row.retention.handles.insert(id));
    }

    /// Frees the log of process `id`, if it is a retained handle.
    pub(super) fn release_handle(&mut self, id: ProcessId) {
        if self.remove_retained_handle(id).is_some() {
            self.tables.feed.publish_finish(id);
        }
    }

    /// Frees the logs of the retained and the skipped handles of `owner`, which finishes.
    pub(super) fn release_handles_of(&mut self, owner: ProcessId) {
        let Some(retention) = self.get_process(owner).map(|row| row.retention.clone()) else {
            return;
        };
        retention.handles.into_iter().for_each(|id| self.release_handle(id));
        if retention.has_reopened_handle {
            let skipped = self
                .unfinished_processes()
                .filter(|(_, other)| self.is_skipped_handle(other, owner));
            for id in skipped.map(|(id, _)| id).collect::<Vec<_>>() {
                self.finish_process(id);
            }
        }
    }

    /// Returns whether only an earlier worker of `owner` has opened `handle` again after its `finish`. Its
    /// work is complete, and the current worker may have restored a newer checkpoint than that one.
    pub(super) fn is_skipped_handle(&self, handle: &Process, owner: ProcessId) -> bool {
        handle.retention.finish_version.is_some()
            && handle.job.is_none()
            && handle.worker.or(handle.abandoning_worker) == Some(owner)
            && handle.worker_epoch != Some(self.tables.processes[&owner].epoch)
    }

    /// Returns whether the current worker of `owner` has finished one of its retained handles.
    pub(super) fn has_finished_handle(&self, owner: ProcessId) -> bool {
        let Process { epoch, retention, .. } = &self.tables.processes[&owner];
        retention
            .handles
            .iter()
            .any(|id| self.tables.retained_handles[id].worker_epoch == Some(*epoch))
    }

    /// Releases the retained handles that are in `space`, or whose owners are.
    pub(super) fn release_handles_in(&mut self, space: SpaceId) {
        let is_selected = |handle: &Process| {
            let owner = handle.worker.and_then(|owner| self.get_process(owner));
            handle.space == space || owner.is_some_and(|owner| owner.space == space)
        };
        let handles = self.tables.retained_handles.iter();
        let ids: Vec<_> =
            handles.filter(|(_, other)| is_selected(other)).map(|(&id, _)| id).collect();
        ids.into_iter().for_each(|id| self.release_handle(id));
    }

    /// Learns that process `id` has committed a checkpoint, which is the newest change of the feed.
    pub(super) fn record_commit(&mut self, id: ProcessId) {
        let version = self.feed_version();
        self.tables.processes.entry(id).and_modify(|process| {
            let [_, older, newer] = process.retention.commit_versions;
            process.retention.commit_versions = [older, newer, version];
        });
        for handle in self.list_obsolete_handles(id) {
            self.release_handle(handle);
        }
    }

    /// Lists the transient handles of `owner` that have finished before every checkpoint from which a
    /// successor could reach their open: that of `owner`, and those of the older handles of the same worker
    /// that were open at that `finish`.
    ///
    /// After another open of `owner`, the program may have yet to open a detached handle again. That is kept
    /// until the second such open, and until the program has restored a newer checkpoint and created a handle.
    fn list_obsolete_handles(&self, owner: ProcessId) -> Vec<ProcessId> {
        let process = &self.tables.processes[&owner];
        let saved_version = process.retention.get_version_before_checkpoint();
        let is_of_worker = |handle: &Process| handle.get_opener() == process.get_opener();
        let is_superseded = |handle: &Process| {
            handle.worker_epoch == Some(AssignmentEpoch(0))
                && handle.retention.owner_incarnation.next() < process.incarnation
                && handle.retention.owner_incarnation < process.retention.creating_incarnation
                && handle.retention.owner_checkpoint < process.get_restored_checkpoint()
        };
        let is_candidate = |handle: &Process| {
            handle.retention.is_transient
                && (is_of_worker(handle) || is_superseded(handle))
                && handle.retention.finish_version.is_some_and(|version| version < saved_version)
        };
        let retained = process.retention.handles.iter();
        let mut handles: Vec<_> =
            retained.map(|&id| (id, &self.tables.retained_handles[&id])).collect();
        if !handles.iter().any(|(_, handle)| is_candidate(handle)) {
            return Vec::new();
        }
        handles.extend(self.iter_further_handles(owner));
        handles.retain(|(_, handle)| !is_shell_process_name(&handle.name));
        handles.sort_unstable_by_key(|&(id, _)| id);
        // The versions that the replay of a kept handle may span, for those of this worker and for all.
        let (mut worker_versions, mut all_versions) =
            (RangeInclusiveSet::new(), RangeInclusiveSet::new());
        let mut obsolete = Vec::new();
        for (id, handle) in handles {
            let finish_version = handle.retention.finish_version;
            let end = finish_version.filter(|_| self.get_process(id).is_none());
            let end = end.map_or(u64::MAX, |version| version.0);
            let replayed_versions =
                if is_of_worker(handle) { &worker_versions } else { &all_versions };
            if is_candidate(handle) && !replayed_versions.contains(&end) {
                obsolete.push(id);
                continue;
            }
            // A resume can retain a handle again whose commits follow its `finish`.
            let versions = handle.retention.get_version_before_checkpoint().0.min(end)..=end;
            // A promoted standby takes a handle over only when it next changes it.
            let is_open_in_standby = match self.format {
                ..6 => process.epoch == process.standby_epoch,
                6.. => process.retention.standby_handles.has_opened(process.epoch, id),
            };
            if is_of_worker(handle) || (is_open_in_standby && end == u64::MAX) {
                worker_versions.insert(versions.clone());
            }
            all_versions.insert(versions);
        }
        obsolete
    }

    /// Lists the retained handles of `owner` that have finished after every durable checkpoint of its
    /// worker, each with its incarnation. An unchanged program opens them again after a resume.
    pub(super) fn list_replayed_handles(&self, owner: ProcessId) -> Vec<(ProcessId, Incarnation)> {
        let retained = &self.tables.processes[&owner].retention.handles;
        if retained.is_empty() {
            return Vec::new();
        }
        let ids = self.iter_further_handles(owner).map(|(id, _)| id).chain([owner]);
        let commit_version =
            ids.filter_map(|id| self.tables.feed.checkpoint_versions.get(&id)).max();
        (retained.iter().map(|&id| (id, &self.tables.retained_handles[&id])))
            .filter(|(_, handle)| handle.retention.finish_version.as_ref() >= commit_version)
            .map(|(id, handle)| (id, handle.incarnation))
            .collect()
    }

    /// Returns a retained handle of `owner` that may have finished after the newest checkpoint of its
    /// worker was saved, so that the next worker opens it again.
    pub(super) fn find_handle_to_replay(&self, owner: ProcessId) -> Option<&Process> {
        let process = self.get_process(owner).filter(|row| !row.retention.handles.is_empty())?;
        let handles = self.iter_further_handles(owner).map(|(_, handle)| handle).chain([process]);
        let saved_version = handles
            .map(|row| {
                row.retention.get_version_before_checkpoint().max(row.retention.suspend_version)
            })
            .max();
        (process.retention.handles.iter().map(|id| &self.tables.retained_handles[id]))
            .find(|handle| handle.retention.finish_version >= saved_version)
    }
}
