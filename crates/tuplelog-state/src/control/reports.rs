//! Read-only views of the state.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use serde::Serialize;
use tuplelog_protocol::cluster::ClusterMap;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, JobId, ProcessId, SpaceId};
use tuplelog_protocol::inspect::{
    JobSummary, ProcessFilter, ProcessState, ProcessSummary, ServerState,
};
use tuplelog_protocol::job::{AssignmentList, JobSpec, JobState};
use tuplelog_protocol::limits::LIST_PAGE_BYTES;
use tuplelog_protocol::message::Refusal;
use tuplelog_protocol::space::Space;

use super::spaces::iterate_ids;
use super::{Agent, ControlState, Process, SlotKind};

/// The most processes in one page. Each may carry 4 KiB of output.
const PROCESS_PAGE_LENGTH: usize = 1024;
const MAX_NAMED_PROCESS_COUNT: usize = 10;

fn take_page<T: Serialize>(rows: impl Iterator<Item = T>) -> Vec<T> {
    let mut page_bytes = 0;
    let has_room = |row: &T| {
        let has_room = page_bytes < LIST_PAGE_BYTES;
        page_bytes += codec::measure_encoded_length(row);
        has_room
    };
    rows.take_while(has_room).collect()
}

impl ControlState {
    /// Returns the registered agents.
    pub fn agents(&self) -> &BTreeMap<AgentId, Agent> {
        &self.tables.agents.records
    }

    /// Iterates over the jobs that have a process without a slot, oldest first.
    pub fn waiting_jobs(&self) -> impl Iterator<Item = JobId> {
        let find_first = |kind, job: JobId| {
            let range = (kind, job, ProcessId(0))..(kind, JobId(u64::MAX), ProcessId(0));
            self.tables.agents.queue.range(range).next().map(|(_, job, _)| *job)
        };
        let find_next = move |job: &JobId| {
            [SlotKind::Ordinary, SlotKind::Spare]
                .into_iter()
                .filter_map(|kind| find_first(kind, job.next()))
                .min()
        };
        std::iter::successors(find_next(&JobId(0)), find_next)
    }

    /// Iterates over the waiting processes of `job` for which `kind` is the last usable kind of slot.
    pub fn waiting_processes(&self, job: JobId, kind: SlotKind) -> impl Iterator<Item = ProcessId> {
        let range = (kind, job, ProcessId(0))..(kind, job.next(), ProcessId(0));
        let is_held = self.get_held_revision(job).is_some();
        (self.tables.agents.queue.range(range).map(|(.., process)| *process)).filter(move |id| {
            !is_held || !self.tables.processes[id].has_exited_in_hold || self.has_awaited_logs(*id)
        })
    }

    /// Returns everything that is assigned to `agent`.
    pub fn build_assignment_list(&self, agent: &Agent) -> AssignmentList {
        let assignments = agent.processes().filter_map(|id| self.build_assignment(id));
        let standbys = agent.standbys().filter_map(|id| self.build_standby_assignment(id));
        let assignments = assignments.chain(standbys).collect();
        let finishing_workers = self.list_finishing_workers(agent.descriptor.id);
        AssignmentList { version: agent.list_version, assignments, finishing_workers }
    }

    /// Returns the current cluster map.
    pub fn build_map(&self) -> ClusterMap {
        let cluster = self.cluster();
        let lost = cluster.servers().iter().filter(|(_, server)| server.state == ServerState::Lost);
        ClusterMap {
            version: cluster.map_version(),
            placements: cluster.placements().values().map(|row| row.placement.clone()).collect(),
            lost_stores: lost.map(|(store, _)| *store).collect(),
            history: cluster.get_history().clone(),
            suspending_jobs: self.suspensions().map(|(job, revision, _)| (job, revision)).collect(),
        }
    }

    /// Iterates over the suspending jobs, each with its revision and its timeout.
    pub fn suspensions(&self) -> impl Iterator<Item = (JobId, u64, Duration)> {
        let jobs = &self.tables.jobs;
        jobs.suspensions.iter().filter_map(|(&job, suspension)| {
            Some((job, jobs.get(job).ok()?.revision, suspension.timeout))
        })
    }

    /// Iterates over the assigned and unfinished processes whose job has a `progress_timeout`, each
    /// with its agent and that timeout.
    pub fn progress_timeouts(&self) -> impl Iterator<Item = (ProcessId, AgentId, Duration)> {
        let jobs = self.tables.jobs.records.values();
        let jobs = jobs.filter_map(|job| Some((&job.remaining, job.progress_timeout?)));
        jobs.flat_map(move |(processes, timeout)| {
            processes.iter().filter_map(move |&id| {
                Some((id, self.get_process(id).filter(|row| !row.is_finished())?.agent?, timeout))
            })
        })
    }

    /// Iterates over the processes of `job` that occupy a slot.
    pub fn assigned_processes(&self, job: JobId) -> impl Iterator<Item = ProcessId> {
        let processes = self.tables.jobs.get(job).into_iter().flat_map(|job| &job.remaining);
        processes.copied().filter(|&id| self.get_process(id).is_some_and(|row| row.agent.is_some()))
    }

    /// Returns the state of `job`, if it exists.
    pub fn get_job_state(&self, job: JobId) -> Option<JobState> {
        self.tables.jobs.get(job).ok().map(|job| job.state)
    }

    /// Returns the processes for whose checkpoints the suspension of `job` waits.
    pub fn get_awaited_processes(&self, job: JobId) -> Option<&BTreeSet<ProcessId>> {
        Some(&self.tables.jobs.suspensions.get(&job)?.awaited)
    }

    /// Iterates over the processes that have not finished.
    pub fn unfinished_processes(&self) -> impl Iterator<Item = (ProcessId, &Process)> {
        let processes = self.tables.processes.iter().map(|(id, process)| (*id, process));
        processes.filter(|(_, process)| !process.is_finished())
    }

    /// Returns every space.
    pub fn list_spaces(&self) -> Vec<Space> {
        self.tables.spaces.iter().cloned().collect()
    }

    /// Returns one page of the spaces whose id is higher than `after`.
    pub fn list_space_page(&self, after: Option<SpaceId>) -> Vec<Space> {
        take_page(self.tables.spaces.iter().filter(|space| Some(space.id) > after).cloned())
    }

    /// Returns one page of the jobs whose id is higher than `after`.
    pub fn list_job_page(&self, after: Option<JobId>) -> Vec<JobSummary> {
        let ids = self.tables.jobs.records.keys().filter(|&&id| Some(id) > after);
        take_page(ids.filter_map(|&id| self.summarize_job(id).ok()))
    }

    /// Returns every job.
    pub fn list_jobs(&self) -> Vec<JobSummary> {
        self.tables.jobs.records.keys().filter_map(|&id| self.summarize_job(id).ok()).collect()
    }

    /// Returns what job `id` was submitted with, and the current settings of its space.
    pub fn get_job_spec(&self, id: JobId) -> Result<JobSpec, Refusal> {
        let job = self.tables.jobs.get(id)?;
        let space = &self.tables.spaces.get(job.space)?.space;
        Ok(JobSpec {
            space: space.name.clone(),
            space_settings: space.settings.clone(),
            groups: job.groups.to_vec(),
            output_directory: job.output_directory.clone(),
            max_failure_count: job.max_failure_count,
            progress_timeout: job.progress_timeout,
            uses_standbys: job.uses_standbys,
        })
    }

    pub(super) fn summarize_job(&self, id: JobId) -> Result<JobSummary, Refusal> {
        let job = self.tables.jobs.get(id)?;
        let unverified = job.verification.iter_awaited().filter(|_| job.is_active());
        let unverified = unverified.filter_map(|id| self.get_logged_process(id));
        Ok(JobSummary {
            id,
            revision: job.revision,
            space: self.tables.spaces.get(job.space)?.space.name.clone(),
            state: job.state,
            output_directory: job.output_directory.clone(),
            process_count: job.process_count,
            finished_count: job.finished_count,
            finishing_count: job.remaining.len() as u64 + job.finished_count - job.process_count,
            has_blocked_open: false,
            pending_count: job.pending_count,
            restart_count: job.restart_count,
            event_count: job.events.count_events(),
            unverified_count: unverified.clone().count() as u64,
            unverified_names: (unverified.take(MAX_NAMED_PROCESS_COUNT))
                .map(|process| process.name.to_string())
                .collect(),
            ancestor_jobs: job.ancestor_jobs.clone().map(Vec::from_iter),
            deleted_child: job.deleted_child.clone(),
            suspension_requester: None,
        })
    }

    /// Returns one page of the processes that `filter` selects and whose id is higher than `after`.
    pub fn list_processes(
        &self,
        filter: &ProcessFilter,
        after: ProcessId,
    ) -> Result<Vec<ProcessSummary>, Refusal> {
        let ids = match filter {
            ProcessFilter::Job(job) => &self.tables.jobs.get(*job)?.process_ids,
            ProcessFilter::Space(name) => {
                let space = self.tables.spaces.find_id(name);
                let space = space
                    .ok_or_else(|| Refusal::NotFound(format!("no space is named {name:?}")))?;
                &self.tables.spaces.get(space)?.process_ids
            }
            &ProcessFilter::FurtherHandles(owner) => {
                let finished = self.get_process(owner).map(|_| self.list_replayed_handles(owner));
                let mut ids = Vec::from_iter(finished.into_iter().flatten().map(|(id, _)| id));
                ids.extend(self.iter_further_handles(owner).map(|(id, _)| id));
                ids.sort_unstable();
                return Ok(self.summarize_page(ids.into_iter().filter(|&id| id > after)));
            }
            ProcessFilter::Streams(id) => return Ok(self.summarize_page([*id].into_iter())),
            ProcessFilter::Unfinished => {
                let rows = self.tables.processes.range((Bound::Excluded(after), Bound::Unbounded));
                let unfinished = rows.filter(|(_, process)| !process.is_finished());
                return Ok(self.summarize_page(unfinished.map(|(id, _)| *id)));
            }
        };
        Ok(self.summarize_page(iterate_ids(ids, after)))
    }

    fn summarize_page(&self, ids: impl Iterator<Item = ProcessId>) -> Vec<ProcessSummary> {
        ids.filter_map(|id| self.summarize_process(id).or_else(|| self.summarize_finished(id)))
            .take(PROCESS_PAGE_LENGTH)
            .collect()
    }

    fn summarize_process(&self, id: ProcessId) -> Option<ProcessSummary> {
        let process = self.get_process(id)?;
        let last_failure = process.failures.last_failure.as_deref();
        let get_launch_group = |it: &Process| it.job.zip(it.launch.as_ref()?.get_group_index());
        Some(ProcessSummary {
            id,
            space: self.tables.spaces.get(process.space).ok()?.space.name.clone(),
            name: process.name.to_string(),
            job: process.job,
            origin_job: process.groups.job,
            owner: self.summarize_owner(id),
            group_position: self.get_group_position(id),
            launch_group: self.get_process(process.worker.unwrap_or(id)).and_then(get_launch_group),
            state: process.state,
            incarnation: process.incarnation,
            agent: process.agent,
            standby_agent: process.standby_agent,
            epoch: process.epoch,
            checkpoint: process.checkpoint,
            held_checkpoint: None,
            replay: process.replay,
            last_failure: last_failure.filter(|_| !process.is_finished()).cloned(),
            activity: None,
            is_unverified: false,
            stream: tuplelog_protocol::job::StreamPosition::single(id),
        })
    }

    fn summarize_finished(&self, id: ProcessId) -> Option<ProcessSummary> {
        let process = self.tables.finished.get(id)?;
        Some(ProcessSummary {
            id,
            space: self.tables.spaces.get(process.space).ok()?.space.name.clone(),
            name: process.name.to_string(),
            job: process.job,
            origin_job: None,
            owner: self.summarize_owner(id),
            group_position: None,
            launch_group: None,
            state: ProcessState::Finished,
            incarnation: process.incarnation,
            agent: None,
            standby_agent: None,
            epoch: AssignmentEpoch::default(),
            checkpoint: None,
            held_checkpoint: None,
            replay: None,
            last_failure: process.late_failure.as_deref().cloned(),
            activity: None,
            is_unverified: false,
            stream: tuplelog_protocol::job::StreamPosition::single(id),
        })
    }
}
