//! Read-only views of the state.

use std::ops::Bound;
use std::time::Duration;

use serde::Serialize;
use std::collections::BTreeSet;

use tuplelog_protocol::authorization::ScopedId;
use tuplelog_protocol::cluster::ClusterMap;
use tuplelog_protocol::codec;
use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, JobId, ProcessId, SpaceId};
use tuplelog_protocol::inspect::{
    JobSummary, ProcessFilter, ProcessState, ProcessSummary, ServerState,
};
use tuplelog_protocol::job::{AssignmentList, JobSpec, JobState};
use tuplelog_protocol::limits::LIST_PAGE_BYTES;
use tuplelog_protocol::message::Refusal;
use tuplelog_protocol::space::Space;

use super::spaces::iterate_ids;
use super::table::Table;
use super::{Agent, ControlState, SlotKind};

/// The most processes in one page. Each may carry 4 KiB of output.
const PROCESS_PAGE_LENGTH: usize = 1024;
const MAX_NAMED_PROCESS_COUNT: usize = 10;

fn take_page<T: Serialize>(rows: impl Iterator<Item = T>) -> Vec<T> {
    let mut page_bytes = 0;
    let has_capacity = |row: &T| {
        let has_capacity = page_bytes < LIST_PAGE_BYTES;
        page_bytes += codec::measure_encoded_length(row);
        has_capacity
    };
    rows.take_while(has_capacity).collect()
}

impl ControlState {
    /// Returns the registered agents.
    pub fn agents(&self) -> &Table<AgentId, Agent> {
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
        self.tables.agents.queue.range(range).map(|(.., process)| *process)
    }

    /// Returns everything that is assigned to `agent`.
    pub fn build_assignment_list(&self, agent: &Agent) -> AssignmentList {
        let assignments =
            agent.processes().filter_map(|id| self.build_assignment(id, agent.descriptor.id));
        let standbys = agent.standbys().filter_map(|id| self.build_standby_assignment(id));
        let assignments = assignments.chain(standbys).collect();
        let spare_groups = self.list_spare_groups(agent);
        let spare_contexts =
            spare_groups.iter().map(|spares| (spares.job, self.get_context(spares.job)));
        let contexts = self.iter_contexts(agent).chain(spare_contexts);
        let contexts = contexts.map(|(job, context)| (job, context.clone())).collect();
        let lease = self.cluster().settings().map(|settings| settings.lease).unwrap_or_default();
        AssignmentList { version: agent.list_version, assignments, spare_groups, contexts, lease }
    }

    /// Iterates over the contexts in the list of `agent`: one for each job that has a worker there.
    pub fn iter_contexts(&self, agent: &Agent) -> impl Iterator<Item = (JobId, &SubmitterContext)> {
        let workers = agent.processes().chain(agent.standbys());
        let jobs = BTreeSet::from_iter(workers.map(|id| self.tables.workers[&id].job));
        jobs.into_iter().map(|job| (job, self.get_context(job)))
    }

    /// Returns what the workers of `job` inherit from its submitter.
    pub fn get_context(&self, job: JobId) -> &SubmitterContext {
        &self.tables.jobs.records[&job].context
    }

    /// Returns the current cluster map.
    pub fn build_map(&self) -> ClusterMap {
        let cluster = self.cluster();
        let lost = cluster.servers().iter().filter(|(_, server)| server.state == ServerState::Lost);
        ClusterMap {
            version: cluster.map_version(),
            placements: cluster.placements().values().map(|row| row.placement.clone()).collect(),
            racks: (cluster.servers().iter())
                .map(|(store, server)| (*store, server.descriptor.rack.clone()))
                .collect(),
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

    /// Iterates over the assigned workers whose job has a `progress_timeout`, each with its agent and
    /// that timeout. A worker that has marked every stream makes no further call, and is exempt.
    pub fn progress_timeouts(&self) -> impl Iterator<Item = (ProcessId, AgentId, Duration)> {
        let jobs = self.tables.jobs.records.values();
        let jobs = jobs.filter_map(|job| Some((&job.remaining, job.progress_timeout?)));
        jobs.flat_map(move |(processes, timeout)| {
            processes.iter().filter_map(move |&id| {
                let process = self.get_process(id).filter(|process| !process.is_finishing())?;
                Some((id, process.agent()?, timeout))
            })
        })
    }

    /// Iterates over the workers of `job` that occupy a slot.
    pub fn assigned_processes(&self, job: JobId) -> impl Iterator<Item = ProcessId> {
        let processes = self.tables.jobs.get(job).into_iter().flat_map(|job| job.remaining.iter());
        processes.copied().filter(|id| self.tables.assignments.contains_key(id))
    }

    /// Returns the state of `job`, if it exists.
    pub fn get_job_state(&self, job: JobId) -> Option<JobState> {
        self.tables.jobs.get(job).ok().map(|job| job.state)
    }

    /// Returns [`JobSpec::evacuates_slow_machines`] of the job of the worker `id`.
    pub fn is_evacuation_enabled(&self, id: ProcessId) -> bool {
        let worker = self.tables.workers.get(&id);
        worker.is_some_and(|worker| self.tables.jobs.records[&worker.job].evacuates_slow_machines)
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

    /// The same for the jobs of the space `name`.
    pub fn list_space_job_page(&self, name: &str, after: Option<JobId>) -> Vec<JobSummary> {
        let space = self.tables.spaces.find_id(name);
        let jobs = self.tables.jobs.records.iter();
        let jobs = jobs.filter(|(id, job)| Some(**id) > after && Some(job.space) == space);
        take_page(jobs.filter_map(|(&id, _)| self.summarize_job(id).ok()))
    }

    /// Returns the space `name`, if it exists.
    pub fn find_space(&self, name: &str) -> Option<&Space> {
        Some(&self.tables.spaces.records[&self.tables.spaces.find_id(name)?].space)
    }

    /// Returns whether `id` exists, and belongs to the existing `space`.
    pub fn is_in_space(&self, id: ScopedId, space: SpaceId) -> bool {
        match id {
            ScopedId::Space(id) => id == space,
            ScopedId::Job(id) => self.tables.jobs.get(id).is_ok_and(|job| job.space == space),
            ScopedId::Process(id) => self.tables.spaces.records[&space].process_ids.contains(&id.0),
        }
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
            standby_mode: job.standby_mode,
            evacuates_slow_machines: job.evacuates_slow_machines,
            context: (*job.context).clone(),
        })
    }

    pub(super) fn summarize_job(&self, id: JobId) -> Result<JobSummary, Refusal> {
        let job = self.tables.jobs.get(id)?;
        let unverified = self.collect_unverified_streams(id);
        let format_name = |&id| {
            let process = self.get_process(id).expect("an awaited stream is unfinished");
            process.get_stream().format_name(&process.log.name)
        };
        Ok(JobSummary {
            id,
            revision: job.revision,
            space: self.tables.spaces.get(job.space)?.space.name.clone(),
            state: job.state,
            suspension_requester: job.suspension_requester,
            shortfall: job.get_shortfall(),
            unconfirmed_worker: job.unconfirmed_worker.as_deref().map(String::from),
            output_directory: job.output_directory.clone(),
            process_count: job.process_count,
            finished_count: job.process_count - job.remaining.len() as u64,
            pending_count: job.pending_count,
            shortage: [SlotKind::Spare, SlotKind::Ordinary].into_iter().find_map(|kind| {
                self.describe_shortage(self.waiting_processes(id, kind).next()?, kind)
            }),
            restart_count: job.restart_count,
            event_count: job.events.count_events(),
            ensembles: job.summarize_ensembles(),
            unverified_count: unverified.len() as u64,
            unverified_names: (unverified.iter().take(MAX_NAMED_PROCESS_COUNT))
                .map(format_name)
                .collect(),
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
            &ProcessFilter::Streams(worker) => {
                let mut ids = self.list_streams(worker);
                ids.sort_unstable();
                return Ok(self.summarize_page(ids.into_iter().filter(|&id| id > after)));
            }
            ProcessFilter::Unfinished => {
                let rows = self.tables.logs.range((Bound::Excluded(after), Bound::Unbounded));
                return Ok(self.summarize_page(rows.map(|(id, _)| *id)));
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
        let (log, stream, worker) = (process.log, process.get_stream(), process.get_worker());
        let failures = self.tables.workers.get(&id).map(|worker| &worker.failures);
        Some(ProcessSummary {
            id,
            space: self.tables.spaces.get(log.space).ok()?.space.name.clone(),
            name: log.name.to_string(),
            stream,
            is_unverified: self.is_unverified(id),
            job: log.job,
            group_position: self.get_group_position(stream.worker),
            launch_group: log.job.zip(worker.and_then(|worker| worker.launch.get_group_index())),
            state: process.summarize_state(),
            is_retired: false,
            incarnation: log.incarnation,
            agent: process.agent(),
            further_agents: self.list_agents(id).into_iter().skip(1).collect(),
            standby_agent: process.get_standby().map(|(agent, _)| agent),
            epoch: process.epoch(),
            checkpoint: log.checkpoint,
            checkpoint_time: log.checkpoint_time,
            held_checkpoint: None,
            replay: log.replay,
            last_failure: failures.and_then(|failures| failures.last_failure.as_deref()).cloned(),
            activity: None,
        })
    }

    fn summarize_finished(&self, id: ProcessId) -> Option<ProcessSummary> {
        let process = self.tables.finished.get(&id)?;
        Some(ProcessSummary {
            id,
            space: self.tables.spaces.get(process.space).ok()?.space.name.clone(),
            name: process.name.to_string(),
            stream: process.get_stream(id),
            is_unverified: false,
            job: process.job,
            group_position: None,
            launch_group: None,
            state: ProcessState::Finished,
            is_retired: self.is_retired(id),
            incarnation: process.incarnation,
            agent: None,
            further_agents: Vec::new(),
            standby_agent: None,
            epoch: AssignmentEpoch::default(),
            checkpoint: process.get_manifest(),
            checkpoint_time: process.checkpoint.as_ref().and_then(|checkpoint| checkpoint.time),
            held_checkpoint: None,
            replay: None,
            last_failure: None,
            activity: None,
        })
    }
}
