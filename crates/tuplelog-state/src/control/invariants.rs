//! The counters and cross-references of the control state.

use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId};
use tuplelog_protocol::job::JobState;

use super::ControlState;
use super::assignments::AssignmentState;
use super::jobs::Job;
use super::logs::{Log, LogState};
use super::spaces::iterate_ids;
use super::workers::{Worker, WorkerState};

impl ControlState {
    pub(super) fn assert_tables_are_consistent(&self) {
        let tables = &self.tables;
        tables.logs.iter().for_each(|(&id, log)| self.assert_log_is_consistent(id, log));
        tables.workers.iter().for_each(|(&id, row)| self.assert_worker_is_consistent(id, row));
        tables.jobs.records.iter().for_each(|(&id, job)| self.assert_job_is_consistent(id, job));
        tables.assignments.keys().for_each(|&id| self.assert_assignment_is_consistent(id));
        for (&id, standby) in tables.standbys.iter() {
            let assignment = &tables.assignments[&id];
            assert!(self.agents()[&standby.agent].standbys.contains_key(&id), "worker {id}");
            assert!(self.get_standby_mode(id).is_some(), "worker {id} violates R22");
            assert!(standby.agent != assignment.agent && standby.epoch > assignment.epoch);
        }
        for (&id, agent) in self.agents().iter() {
            assert!(agent.processes().all(|worker| self.list_agents(worker).contains(&id)));
            self.assert_reservations_are_consistent(agent);
            assert!(agent.standbys().all(|worker| tables.standbys[&worker].agent == id));
            let assignment_bytes = agent.processes.values().chain(agent.standbys.values());
            assert_eq!(agent.list_bytes, assignment_bytes.sum(), "agent {id}");
        }
        assert!(tables.exited_gangs.iter().all(|id| tables.assignments.contains_key(id)));
        let pending_count: u64 = tables.jobs.records.values().map(|job| job.pending_count).sum();
        assert_eq!(tables.agents.queue.len() as u64, pending_count);
        for (&id, process) in &tables.finished {
            assert_eq!(
                self.find_log(process.space, &process.name, process.get_stream(id).index),
                Some(id)
            );
            assert!(tables.feed.is_finished(id) || self.is_retired(id), "process {id}");
            let mark = process.get_manifest().map(|manifest| manifest.mark);
            assert_eq!(tables.feed.get_checkpoint(id), mark, "process {id}");
        }
        let name_count: usize = tables.spaces.records.values().map(|row| row.names.len()).sum();
        assert_eq!(name_count, tables.logs.len() + tables.finished.len());
        assert!(tables.jobs.suspensions.keys().all(|job| tables.jobs.records.contains_key(job)));
    }

    fn assert_log_is_consistent(&self, id: ProcessId, log: &Log) {
        let feed = &self.tables.feed;
        assert_eq!(self.find_log(log.space, &log.name, log.stream_index), Some(id));
        assert!(self.tables.spaces.records[&log.space].process_ids.contains(&id.0));
        assert!(log.open_token.is_none() || log.incarnation > Incarnation(0), "process {id}");
        assert!(log.open_token.is_some() || log.state == LogState::Closed, "process {id}");
        assert!(log.stopped_incarnation <= log.incarnation, "process {id}");
        // Shards trim and free by the feed, so it must agree with what an open returns.
        assert!(!feed.is_finished(id), "process {id}");
        assert_eq!(feed.get_checkpoint(id), log.checkpoint.map(|manifest| manifest.mark));
        match log.worker.map(|worker| &self.tables.workers[&worker]) {
            Some(worker) => {
                assert_eq!(
                    (worker.streams[log.stream_index as usize], Some(worker.job)),
                    (id, log.job)
                );
                let is_assigned = worker.state == WorkerState::Assigned;
                assert!(is_assigned || log.state == LogState::Closed, "process {id}");
            }
            None => assert_ne!(log.state, LogState::Marked, "process {id}"),
        }
        if let Some(job) = log.job {
            let member = log.worker.unwrap_or(id);
            assert!(self.tables.jobs.records[&job].remaining.contains(&member), "process {id}");
        }
    }

    fn assert_worker_is_consistent(&self, id: ProcessId, worker: &Worker) {
        assert_eq!(worker.streams[0], id);
        assert!(worker.streams.iter().all(|stream| self.tables.logs[stream].worker == Some(id)));
        let declared_count = self.count_declared_streams(worker);
        assert!([1, declared_count as usize].contains(&worker.streams.len()), "worker {id}");
        let is_queued = self.tables.agents.queue.contains(&(worker.slot_kind, worker.job, id));
        assert_eq!(is_queued, worker.state == WorkerState::Queued, "worker {id}");
        let is_assigned = self.tables.assignments.contains_key(&id);
        assert_eq!(is_assigned, worker.state == WorkerState::Assigned, "worker {id}");
        let job = &self.tables.jobs.records[&worker.job];
        let is_possible = match worker.state {
            WorkerState::Stopped => !job.is_active(),
            WorkerState::Queued | WorkerState::Assigned => job.is_active(),
            WorkerState::Suspended => job.state == JobState::Suspending,
            WorkerState::Failed => matches!(job.state, JobState::Suspending | JobState::Failed),
            WorkerState::Exited => self.is_job_barrier_closed(worker.job),
        };
        assert!(is_possible, "worker {id} is {:?} in a job that is {:?}", worker.state, job.state);
    }

    fn assert_assignment_is_consistent(&self, id: ProcessId) {
        let (assignment, worker) = (&self.tables.assignments[&id], &self.tables.workers[&id]);
        self.assert_gang_is_consistent(id);
        assert!(assignment.epoch <= worker.last_epoch, "worker {id}");
        assert!(assignment.barrier.awaited_streams.iter().all(|id| worker.streams.contains(id)));
        let mut logs = worker.streams.iter().map(|stream| &self.tables.logs[stream]);
        if assignment.state == AssignmentState::Starting {
            return assert!(logs.all(|log| log.state == LogState::Closed), "worker {id}");
        }
        let incarnation = self.tables.logs[&id].incarnation;
        assert!(logs.clone().all(|log| log.incarnation == incarnation), "worker {id}");
        let is_marked = |log: &Log| log.state == LogState::Marked;
        let mut unverified = worker.streams.iter().filter(|&&stream| self.is_unverified(stream));
        assert!(!unverified.any(|stream| is_marked(&self.tables.logs[stream])), "worker {id}");
        let is_finishing = assignment.state == AssignmentState::Finishing;
        assert_eq!(is_finishing, logs.all(is_marked), "worker {id}");
    }

    fn assert_job_is_consistent(&self, id: JobId, job: &Job) {
        self.assert_ensembles_are_consistent(job);
        let members = Vec::from_iter(iterate_ids(&job.process_ids, ProcessId(0)));
        let unfinished = members.iter().filter(|member| self.tables.logs.contains_key(member));
        assert!(job.remaining.iter().eq(unfinished), "job {id}");
        let pending_count = self.list_workers_in(id, &[WorkerState::Queued]).len();
        assert_eq!(
            [job.process_count, job.pending_count],
            [members.len(), pending_count].map(|count| count as u64)
        );
        assert_eq!(job.has_ended(), job.remaining.is_empty(), "job {id} is {:?}", job.state);
        let is_stream_of_job =
            |stream| self.tables.logs[stream].worker.and(self.tables.logs[stream].job) == Some(id);
        assert!(job.barrier.awaited_streams.iter().all(is_stream_of_job), "job {id}");
        assert!(job.slot_lenders.is_empty() || self.is_job_barrier_closed(id), "job {id}");
        let awaited = self.get_awaited_processes(id);
        assert_eq!(awaited.is_some(), job.state == JobState::Suspending, "job {id}");
        if let Some(awaited) = awaited {
            assert!(!awaited.is_empty(), "job {id}");
            assert!(awaited.iter().all(|id| job.remaining.contains(id)), "job {id}");
        }
    }
}
