//! Branches: suspended copies of stopped jobs, each in a space of its own.

use std::sync::Arc;

use crate::control::Refusal;
use crate::types::control::{Branch, Open};
use crate::types::event::JobEventKind;
use crate::types::job::JobState;
use tuplelog_protocol::ids::{AssignmentEpoch, JobId, ProcessId, SpaceId};

use super::ControlState;
use super::groups::Groups;
use super::jobs::Job;
use super::spaces::iterate_ids;

impl ControlState {
    /// Creates the target of a branch with `open`, whose token identifies a retry.
    pub(super) fn reserve_space(&mut self, open: Open) -> Result<(), Refusal> {
        if self.tables.spaces.find_id(&open.space).is_none() {
            let space =
                self.get_or_create_space(open.space.clone(), open.space_settings.clone())?;
            self.tables.spaces.get_mut(space)?.is_reserved = true;
        } else if (self.find_process_id(&open.space, &open.name))
            .and_then(|id| self.get_process(id))
            .is_none_or(|process| process.open_token != Some(open.token))
        {
            return Err(Refusal);
        }
        self.open_process(open)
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
            uses_standbys: source.uses_standbys,
            resume_count: source.resume_count,
            ancestor_jobs: (self.format >= 5).then(Default::default),
            ..Job::new(space)
        });
        self.tables.jobs.ids_by_token.insert(token, job);
        self.record_event(job, JobEventKind::StateChanged(JobState::Suspended));
        let mut finished = Vec::new();
        for original in iterate_ids(&source.process_ids, ProcessId(0)) {
            let name = self.get_process_name(original).expect("a job lists existing processes");
            let id = match self.process_ids.get(&space).and_then(|ids| ids.get(&name)) {
                Some(&id) => id,
                None => self.create_process(space, &name, Groups::default())?,
            };
            let original = self.get_process(original).filter(|process| !process.is_finished());
            finished.extend(original.is_none().then_some(id));
            self.add_to_job(job, id, original.and_then(|process| process.launch.clone()));
        }
        finished.into_iter().for_each(|id| self.finish_process(id));
        self.copy_finished_names(source.space, space)?;
        self.copy_properties(source.space, space)?;
        Ok(job)
    }

    fn check_branch(&self, branch: &Branch) -> Result<(), Refusal> {
        let source = self.tables.jobs.get(branch.source)?;
        let mut copies =
            iterate_ids(&self.tables.spaces.get(branch.space)?.process_ids, ProcessId(0));
        // A finished process is the one that has put the tuples, and its name is not that of a member.
        let is_in_use = |id| match self.get_process(id) {
            Some(copy) => copy.job.is_some(),
            None => (self.get_process_name(id).zip(self.process_ids.get(&source.space)))
                .is_some_and(|(name, originals)| originals.contains_key(&name)),
        };
        let is_refused = source.revision != branch.revision
            || !matches!(source.state, JobState::Suspended | JobState::Failed)
            || copies.any(is_in_use)
            || source.remaining.iter().any(|&owner| self.find_handle_to_replay(owner).is_some());
        if is_refused { Err(Refusal) } else { Ok(()) }
    }

    /// A program may do something once by opening a name of its own, whose effects the copy has.
    fn copy_finished_names(&mut self, source: SpaceId, target: SpaceId) -> Result<(), Refusal> {
        let is_finished = |id| self.get_process(id).is_none_or(|process| process.is_finished());
        let is_copied =
            |name: &str| self.process_ids.get(&target).is_some_and(|ids| ids.contains_key(name));
        let names: Vec<_> = iterate_ids(&self.tables.spaces.get(source)?.process_ids, ProcessId(0))
            .filter(|&id| is_finished(id))
            .filter_map(|id| self.get_process_name(id))
            .filter(|name| !is_copied(name))
            .collect();
        for name in names {
            let id = self.create_process(target, &name, Groups::default())?;
            self.finish_process(id);
        }
        Ok(())
    }

    /// The copies stay in the groups of their originals, whose messages the copied tuples may be. A
    /// further handle belongs to the copy of its owner, under an epoch that no worker will have.
    fn copy_properties(&mut self, source: SpaceId, target: SpaceId) -> Result<(), Refusal> {
        let is_of_format_3 = self.tables.spaces.get(source)?.is_of_format_3;
        let record = self.tables.spaces.get_mut(target)?;
        (record.is_of_format_3, record.is_reserved) = (is_of_format_3, false);
        for (name, id) in &self.process_ids[&target] {
            let original = self.process_ids[&source].get(name).and_then(|&id| self.get_process(id));
            let original = original.cloned();
            let worker = original.as_ref().and_then(|original| {
                let name = self.get_process_name(original.worker?)?;
                let is_in_source = self.process_ids[&source].get(&name) == original.worker.as_ref();
                self.process_ids[&target].get(&name).copied().filter(|_| is_in_source)
            });
            let Some(copy) = self.tables.processes.get_mut(id) else { continue };
            copy.groups = original.as_ref().map(|row| row.groups.clone()).unwrap_or_default();
            let Some(original) = original else { continue };
            copy.is_cooperative = original.is_cooperative;
            if self.format >= 7 {
                copy.asking_incarnation = original.asking_incarnation.min(copy.incarnation);
            }
            copy.has_only_own_handle = original.has_only_own_handle;
            copy.worker = worker;
            copy.sole_worker = worker.filter(|_| original.sole_worker.is_some());
            copy.worker_epoch = worker.and(original.worker_epoch).map(|_| AssignmentEpoch(0));
        }
        Ok(())
    }

    /// Returns the name of a process, finished or not.
    pub(crate) fn get_process_name(&self, id: ProcessId) -> Option<Arc<str>> {
        let name = self.get_process(id).map(|process| &process.name);
        name.or_else(|| Some(&self.tables.finished.get(id)?.name)).cloned()
    }
}
