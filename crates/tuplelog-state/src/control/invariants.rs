//! The counters and cross-references of the control state.

use std::collections::BTreeSet;

use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId};
use tuplelog_protocol::inspect::ProcessState;
use tuplelog_protocol::job::JobState;

use super::jobs::Job;
use super::spaces::iterate_ids;
use super::{ControlState, Process};

impl ControlState {
    pub(super) fn assert_tables_are_consistent(&self) {
        let tables = &self.tables;
        for (&id, process) in &tables.processes {
            self.assert_process_is_consistent(id, process);
        }
        for (&id, job) in &tables.jobs.records {
            self.assert_job_is_consistent(id, job);
        }
        for (&id, agent) in self.agents() {
            for process in agent.processes() {
                assert_eq!(tables.processes[&process].agent, Some(id), "process {process}");
            }
            for process in agent.standbys() {
                assert_eq!(tables.processes[&process].standby_agent, Some(id), "process {process}");
            }
            let assignment_bytes = agent.processes.values().chain(agent.standbys.values());
            assert_eq!(agent.list_bytes, assignment_bytes.sum(), "agent {id}");
        }
        for &(_, job, id) in &tables.agents.queue {
            let process = &tables.processes[&id];
            let expected = (Some(job), ProcessState::Pending, None);
            assert_eq!((process.job, process.state, process.agent), expected, "process {id}");
        }
        for process in tables.finished.iter() {
            assert_eq!(self.process_ids[&process.space][&process.name], process.id);
            let is_freed = tables.feed.finished.contains(&process.id.0);
            let is_retained = tables.retained_handles.contains_key(&process.id);
            assert_ne!(is_freed, is_retained, "process {}", process.id);
        }
        for (&id, handle) in &tables.retained_handles {
            let owner = &tables.processes[&handle.worker.expect("a retained handle has an owner")];
            assert!(!owner.is_finished() && owner.retention.handles.contains(&id), "process {id}");
            assert!(tables.finished.get(id).is_some(), "process {id}");
            assert_eq!(tables.feed.get_checkpoint(id), handle.checkpoint.map(|it| it.mark));
        }
        let retained_count = tables.processes.values().map(|it| it.retention.handles.len()).sum();
        assert_eq!(tables.retained_handles.len(), retained_count);
        let name_count: usize = self.process_ids.values().map(|ids| ids.len()).sum();
        assert_eq!(name_count, tables.processes.len() + tables.finished.len());
        assert!(tables.jobs.suspensions.keys().all(|job| tables.jobs.records.contains_key(job)));
    }

    fn assert_process_is_consistent(&self, id: ProcessId, process: &Process) {
        let feed = &self.tables.feed;
        assert_eq!(self.process_ids[&process.space][&process.name], id);
        assert!(self.tables.spaces.records[&process.space].process_ids.contains(&id.0));
        assert_eq!(
            process.open_token.is_some(),
            process.incarnation > Incarnation(0),
            "process {id}"
        );
        assert!(process.stopped_incarnation <= process.incarnation, "process {id}");
        // Shards trim and free by the feed, so it must agree with what `open` returns.
        assert_eq!(feed.finished.contains(&id.0), process.is_finished(), "process {id}");
        assert_eq!(feed.get_checkpoint(id), process.checkpoint.map(|manifest| manifest.mark));
        if let Some(job) = process.job {
            assert!(self.tables.jobs.records[&job].remaining.contains(&id), "process {id}");
        }
        if let Some(job) =
            process.job.filter(|job| self.tables.jobs.records[job].state == JobState::Running)
            && matches!(process.state, ProcessState::Pending | ProcessState::Failed)
        {
            assert!(self.tables.agents.is_waiting(job, id), "nothing will start process {id}");
        }
        if let Some(agent) = process.agent {
            assert!(self.agents()[&agent].processes.contains_key(&id), "process {id}");
        }
        if let Some((agent, epoch)) = process.get_standby() {
            assert!(self.agents()[&agent].standbys.contains_key(&id), "process {id}");
            assert!(process.agent.is_some_and(|original| original != agent), "process {id}");
            assert!(process.is_open() && epoch > process.epoch, "process {id} violates R22");
        }
    }

    fn assert_job_is_consistent(&self, id: JobId, job: &Job) {
        let members: Vec<_> = iterate_ids(&job.process_ids, ProcessId(0)).collect();
        let mut remaining = BTreeSet::from_iter(members.iter().copied());
        remaining.retain(|&member| self.get_process(member).is_some());
        assert_eq!(job.remaining, remaining, "job {id}");
        let unfinished: BTreeSet<_> =
            remaining.iter().filter(|id| !self.tables.processes[id].is_finished()).collect();
        let pending = members.iter().filter(|&&member| self.tables.agents.is_waiting(id, member));
        assert_eq!(
            [job.process_count, job.finished_count, job.pending_count],
            [members.len(), members.len() - unfinished.len(), pending.count()]
                .map(|count| count as u64),
            "job {id}"
        );
        let has_ended = matches!(job.state, JobState::Finished | JobState::Cancelled);
        assert_eq!(has_ended, remaining.is_empty(), "job {id} is {:?}", job.state);
        let is_stopped = unfinished.iter().all(|id| self.tables.processes[id].agent.is_none());
        assert!(job.is_active() || (is_stopped && job.pending_count == 0), "job {id}");
        let mut awaited_members = job.verification.iter_awaited().filter(|id| members.contains(id));
        assert!(awaited_members.all(|id| unfinished.contains(&id)), "job {id}");
        let awaited = self.get_awaited_processes(id);
        assert_eq!(awaited.is_some(), job.state == JobState::Suspending, "job {id}");
        assert!(awaited.is_none_or(|awaited| !awaited.is_empty()), "job {id}");
        let mut awaited_members = awaited.into_iter().flatten().filter(|id| members.contains(id));
        assert!(awaited_members.all(|id| remaining.contains(id)), "job {id}");
    }
}
