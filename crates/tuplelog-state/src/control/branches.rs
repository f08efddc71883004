//! Branches: suspended copies of stopped jobs, each in a space of its own.

use std::sync::Arc;

use tuplelog_protocol::control::{Branch, ControlResponse, Open, SuspensionRequester};
use tuplelog_protocol::event::JobEventKind;
use tuplelog_protocol::ids::{JobId, ProcessId, SpaceId};
use tuplelog_protocol::job::{JobState, StreamPosition};
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::feed::get_id_range;
use super::groups::Groups;
use super::jobs::Job;
use super::logs::LogState;
use super::spaces::iterate_ids;

impl ControlState {
    /// Creates the target of a branch with `open`, whose token identifies a retry.
    pub(super) fn reserve_space(&mut self, open: Open) -> Result<ControlResponse, Refusal> {
        if self.tables.spaces.find_id(&open.space).is_none() {
            let space =
                self.get_or_create_space(open.space.clone(), open.space_settings.clone())?;
            self.tables.spaces.get_mut(space)?.is_reserved = true;
        } else if (self.find_stream(&open.space, &open.name, open.stream_index))
            .and_then(|id| self.tables.logs.get(&id))
            .is_none_or(|log| log.open_token != Some(open.token))
        {
            let name = &open.space;
            self.tables.spaces.check_unreserved(name)?;
            return Err(Refusal::Invalid(format!("space {name:?} exists; choose another name")));
        }
        self.open_external_process(open)
    }

    pub(super) fn branch_job(&mut self, branch: Branch) -> Result<JobId, Refusal> {
        if let Some(&job) = self.tables.jobs.ids_by_token.get(&branch.token) {
            return Ok(job);
        }
        self.check_branch(&branch)?;
        let Branch { token, source, space, output_directory, .. } = branch;
        let source = self.tables.jobs.get(source)?.clone();
        let job = self.tables.jobs.insert(Job {
            state: JobState::Suspended,
            groups: Arc::clone(&source.groups),
            output_directory,
            max_failure_count: source.max_failure_count,
            progress_timeout: source.progress_timeout,
            standby_mode: source.standby_mode,
            evacuates_slow_machines: source.evacuates_slow_machines,
            context: Arc::clone(&source.context),
            resume_count: source.resume_count,
            suspension_requester: Some(SuspensionRequester::Operator),
            opened_groups: source.opened_groups.clone(),
            ensembles: source.ensembles.clone(),
            ..Job::new(space)
        });
        self.tables.jobs.ids_by_token.insert(token, job);
        self.record_event(job, JobEventKind::StateChanged(JobState::Suspended));
        let mut finished = Vec::new();
        self.describe_finished_copies(source.space, space, Some((branch.source, job)));
        for original in iterate_ids(&source.process_ids, ProcessId(0)) {
            let name = self.get_process_name(original).expect("a job lists existing processes");
            let id = self.get_or_create_copy(space, &name, 0);
            let Some(worker) = self.tables.workers.get(&original).cloned() else {
                if self.tables.finished.contains_key(&id) {
                    let record = self.get_job_mut(job);
                    record.process_ids.insert(get_id_range(id));
                    record.process_count += 1;
                    continue;
                }
                finished.extend((!self.tables.logs.contains_key(&original)).then_some(id));
                self.add_to_job(job, id);
                continue;
            };
            self.add_worker(job, id, worker.launch);
            for index in 1..worker.streams.len() as u32 {
                let stream = self.get_or_create_copy(space, &name, index);
                self.add_stream(id, stream);
            }
        }
        finished.into_iter().for_each(|id| self.finish_process(id));
        self.copy_finished_names(source.space, space);
        self.copy_properties(source.space, space)?;
        Ok(job)
    }

    /// Ends the reservation of `target`, to which the tuples and the checkpoints of `source` were copied.
    pub(super) fn complete_space_copy(
        &mut self,
        source: SpaceId,
        target: SpaceId,
    ) -> Result<(), Refusal> {
        if !self.tables.spaces.get(target)?.is_reserved {
            return Ok(());
        }
        let name = &self.tables.spaces.get(source)?.space.name;
        if self.check_space_is_idle(source).is_err() {
            return Err(Refusal::Invalid(format!("space {name:?} got a job during the copy")));
        }
        // A free name must have no stream, or a later worker of that name could not create it.
        if self
            .list_names(target)
            .iter()
            .any(|(_, name, _)| self.find_log(target, name, 0).is_none())
        {
            return Err(Refusal::Invalid("the copy lacks the first stream of a process".into()));
        }
        self.check_finished_copies(source, target)?;
        self.describe_finished_copies(source, target, None);
        self.copy_finished_names(source, target);
        self.copy_properties(source, target)
    }

    /// Only the streams that have a checkpoint have been copied.
    fn get_or_create_copy(&mut self, space: SpaceId, name: &str, index: u32) -> ProcessId {
        let copy = self.find_log(space, name, index);
        copy.unwrap_or_else(|| self.create_log(space, name, index, Groups::default()))
    }

    fn check_branch(&self, branch: &Branch) -> Result<(), Refusal> {
        let source = self.tables.jobs.get(branch.source)?;
        let copies = self.list_names(self.tables.spaces.get(branch.space)?.space.id);
        // A finished process is the copy of such a one, or has put the tuples under a name of its own.
        let is_in_use = |(id, name, index): &(ProcessId, Arc<str>, u32)| {
            let original = self.find_log(source.space, name, *index);
            match self.tables.logs.get(id) {
                Some(copy) => copy.job.is_some() || (*index > 0 && original.is_none()),
                None => original.map_or(*index > 0, |id| self.tables.logs.contains_key(&id)),
            }
        };
        let cause = if source.revision != branch.revision {
            "it was resumed or changed during the copy"
        } else if !matches!(source.state, JobState::Suspended | JobState::Failed) {
            "it is not stopped"
        } else if copies.iter().any(is_in_use) {
            "the new space is in use"
        } else {
            return self.check_finished_copies(source.space, branch.space);
        };
        Err(Refusal::Invalid(format!("cannot branch job {}: {cause}", branch.source)))
    }

    /// Refuses a `target` in which no finished process has a checkpoint that one retains in `source`.
    fn check_finished_copies(&self, source: SpaceId, target: SpaceId) -> Result<(), Refusal> {
        let get_digest = |id| Some(self.tables.finished.get(&id)?.get_manifest()?.digest);
        for (id, name, index) in self.list_names(source) {
            if let Some(digest) = get_digest(id)
                && self.find_log(target, &name, index).and_then(get_digest) != Some(digest)
            {
                return Err(Refusal::Invalid(format!(
                    "the copy lacks the last checkpoint of the finished process {name:?}; try again, \
                     with the command of release 0.10.0 or later"
                )));
            }
        }
        Ok(())
    }

    /// Gives the copies that have finished as external processes the streams and the checkpoint times of their
    /// originals. With `jobs`, those of the first job become part of the second.
    fn describe_finished_copies(
        &mut self,
        source: SpaceId,
        target: SpaceId,
        jobs: Option<(JobId, JobId)>,
    ) {
        for (id, name, index) in self.list_names(source) {
            let (Some(original), Some(copy_id)) =
                (self.tables.finished.get(&id), self.find_log(target, &name, index))
            else {
                continue;
            };
            let Some(mut copy) = self.tables.finished.get(&copy_id).cloned() else { continue };
            let worker = self.find_log(target, &name, 0).unwrap_or(copy_id);
            copy.stream = (original.stream.as_deref())
                .map(|&position| Box::new(StreamPosition { worker, ..position }));
            copy.job = jobs.filter(|&(job, _)| original.job == Some(job)).map(|(_, job)| job);
            if let Some((checkpoint, original)) =
                copy.checkpoint.as_mut().zip(original.checkpoint.as_ref())
            {
                checkpoint.time = original.time;
            }
            self.tables.finished.insert(copy_id, copy);
        }
    }

    /// A program may do something once by opening a name of its own, whose effects the copy has.
    fn copy_finished_names(&mut self, source: SpaceId, target: SpaceId) {
        for (id, name, index) in &self.list_names(source) {
            let is_finished = !self.tables.logs.contains_key(id);
            if *index == 0 && is_finished && self.find_log(target, name, 0).is_none() {
                let copy = self.create_log(target, name, 0, Groups::default());
                self.finish_process(copy);
            }
        }
    }

    /// The copies stay in the groups of their originals, whose messages the copied tuples may be.
    fn copy_properties(&mut self, source: SpaceId, target: SpaceId) -> Result<(), Refusal> {
        let is_of_format_3 = self.tables.spaces.get(source)?.is_of_format_3;
        let record = self.tables.spaces.get_mut(target)?;
        (record.is_of_format_3, record.is_reserved) = (is_of_format_3, false);
        for (id, name, index) in &self.list_names(target) {
            let original = self.find_log(source, name, *index);
            let original = original.and_then(|id| self.tables.logs.get(&id)).cloned();
            let Some(copy) = self.tables.logs.get_mut(id) else { continue };
            copy.groups = original.as_ref().map(|log| log.groups.clone()).unwrap_or_default();
            if copy.worker.is_some() {
                copy.state = LogState::Closed;
            }
            if let Some(original) = original {
                copy.checkpoint_time = original.checkpoint_time;
                copy.has_ever_suspended = original.has_ever_suspended;
                copy.asking_incarnation = original.asking_incarnation.min(copy.incarnation);
            }
        }
        Ok(())
    }
}
