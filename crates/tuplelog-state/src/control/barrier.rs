//! The replay barrier: no stream changes anything until the streams that it depends on have shown that
//! the program reproduces their logs (R26). So all logs together are the history of one execution.
//!
//! A worker with several streams closes its barrier with each incarnation. A job closes its barrier
//! with each resume, because only that can change its program. A logged call depends only on completed
//! calls, so no replay needs a live one, and no barrier has a timeout.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId};
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::ControlState;
use super::table::{Diff, Set};
use super::workers::WorkerState;

/// The streams that have yet to be verified. The barrier is open when there are none.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub(super) struct ReplayBarrier {
    pub awaited_streams: Set<ProcessId>,
}

impl ReplayBarrier {
    pub fn is_closed(&self) -> bool {
        !self.awaited_streams.is_empty()
    }

    /// Returns whether it awaited any of `streams`.
    fn remove_streams(&mut self, streams: &[ProcessId]) -> bool {
        streams.iter().filter(|stream| self.awaited_streams.remove(stream)).count() > 0
    }
}

impl ControlState {
    /// Returns whether `job` runs, and waits for the verification of its last resume.
    pub fn is_job_barrier_closed(&self, job: JobId) -> bool {
        self.tables.jobs.get(job).is_ok_and(|job| job.is_active() && job.barrier.is_closed())
    }

    /// Returns the barrier among the streams of the current incarnation of `worker`.
    fn get_worker_barrier(&self, worker: ProcessId) -> Option<&ReplayBarrier> {
        Some(&self.tables.assignments.get(&worker)?.barrier)
    }

    /// Lists the streams of `worker` for which its other streams wait, in the order of their ids.
    pub fn list_unverified_streams(&self, worker: ProcessId) -> Vec<ProcessId> {
        let barrier = self.get_worker_barrier(worker).into_iter();
        barrier.flat_map(|barrier| barrier.awaited_streams.iter()).copied().collect()
    }

    /// Returns whether process `id` must change nothing. No barrier applies to an external process.
    pub fn is_barrier_closed(&self, id: ProcessId) -> bool {
        let Some(worker) = self.tables.logs.get(&id).and_then(|log| log.worker) else {
            return false;
        };
        self.get_worker_barrier(worker).is_some_and(ReplayBarrier::is_closed)
            || self.is_job_barrier_closed(self.tables.workers[&worker].job)
    }

    /// Returns whether a barrier waits for process `id`.
    pub(super) fn is_unverified(&self, id: ProcessId) -> bool {
        let Some(worker) = self.tables.logs[&id].worker else { return false };
        let job = &self.tables.jobs.records[&self.tables.workers[&worker].job];
        let mut barriers = self
            .get_worker_barrier(worker)
            .into_iter()
            .chain(job.is_active().then_some(&job.barrier));
        barriers.any(|barrier| barrier.awaited_streams.contains(&id))
    }

    /// Returns the streams of `job` for which any barrier waits.
    pub(super) fn collect_unverified_streams(&self, job: JobId) -> BTreeSet<ProcessId> {
        let job = &self.tables.jobs.records[&job];
        if !job.is_active() {
            return BTreeSet::new();
        }
        let ranges = job.process_ids.iter().map(|ids| ProcessId(ids.start)..ProcessId(ids.end));
        let assignments = ranges.flat_map(|ids| self.tables.assignments.range(ids));
        let barriers = assignments.map(|(_, row)| &row.barrier).chain([&job.barrier]);
        barriers.flat_map(|barrier| barrier.awaited_streams.iter()).copied().collect()
    }

    pub(super) fn check_barrier_is_open(&self, id: ProcessId) -> Result<(), Refusal> {
        if self.is_barrier_closed(id) {
            return Err(Refusal::Busy(BusyCause::ReplayBarrier));
        }
        Ok(())
    }

    /// Returns whether `incarnation` of process `id` must keep waiting. A deposed leader gives no wrong
    /// answer: if it knows the open, it knows the barriers that were closed by then.
    pub fn must_await_barrier(
        &self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<bool, Refusal> {
        let is_open_known = match self.tables.logs.get(&id) {
            Some(log) => (log.incarnation, log.open_token.is_some()) >= (incarnation, true),
            None => id <= self.tables.last_process,
        };
        if !is_open_known {
            return Err(Refusal::Busy(BusyCause::Overloaded));
        }
        self.check_opener(id, incarnation)?;
        Ok(self.is_barrier_closed(id))
    }

    /// Awaits the streams of a new incarnation of the worker `id`. The barrier of its job does so again
    /// even if it has verified an earlier one, which may have failed just after its frontier.
    pub(super) fn await_incarnation(&mut self, id: ProcessId) {
        let (job, streams) = (self.tables.workers[&id].job, self.list_streams(id));
        if self.is_job_barrier_closed(job) && self.tables.logs[&id].incarnation > Incarnation(1) {
            self.get_job_mut(job).barrier.awaited_streams.extend(streams.iter().copied());
        }
        if streams.len() > 1 {
            self.get_assignment_mut(id).barrier.awaited_streams = streams.into_iter().collect();
        }
    }

    /// Awaits every stream of the resumed `job` that may have a log or a checkpoint.
    pub(super) fn close_job_barrier(&mut self, job: JobId) {
        let had_opened = !self.tables.jobs.records[&job].barrier.is_closed();
        let mut awaited_streams = Set::default();
        for id in self.list_logs_of_job(job) {
            let log = self.get_log_mut(id);
            let acceptance = log.provisionally_accepted_incarnation.take();
            log.accepted_incarnation =
                acceptance.filter(|_| had_opened).or(log.accepted_incarnation);
            if log.worker.is_some() && log.incarnation > Incarnation(0) {
                awaited_streams.insert(id);
            }
        }
        self.get_job_mut(job).barrier = ReplayBarrier { awaited_streams };
    }

    /// Makes both barriers stop waiting for these `streams` of `worker`.
    pub(super) fn record_verification(&mut self, worker: ProcessId, streams: &[ProcessId]) {
        if let Some(assignment) = self.tables.assignments.get_mut(&worker) {
            assignment.barrier.remove_streams(streams);
        }
        self.exempt_from_job_barrier(self.tables.workers[&worker].job, streams);
    }

    /// Makes the barrier of `job` stop waiting for `streams`.
    pub(super) fn exempt_from_job_barrier(&mut self, job: JobId, streams: &[ProcessId]) {
        if self.is_job_barrier_closed(job) && self.get_job_mut(job).barrier.remove_streams(streams)
        {
            self.release_job_if_verified(job);
        }
    }

    /// Returns whether the barrier of its job awaited the worker `id`, which is about to be finished.
    pub(super) fn remove_from_job_barrier(&mut self, id: ProcessId) -> bool {
        let (job, streams) = (self.tables.workers[&id].job, self.list_streams(id));
        self.get_job_mut(job).barrier.remove_streams(&streams)
    }

    /// Does what the barrier of `job` has deferred, if that has opened.
    pub(super) fn release_job_if_verified(&mut self, job: JobId) {
        let record = &self.tables.jobs.records[&job];
        if record.is_active() && !record.barrier.is_closed() {
            self.return_lent_slots(job);
            for id in self.list_workers_in(job, &[WorkerState::Exited]) {
                self.complete_process(id);
            }
        }
    }

    pub(super) fn skip_verification(
        &mut self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        let log = self.tables.logs.get(&id).ok_or(Refusal::Finished)?;
        let name = &log.name;
        let Some(worker) = log.worker else {
            return Err(Refusal::Invalid(format!(
                "{name:?} is an external process, for which no replay barrier waits"
            )));
        };
        let job = self.tables.workers[&worker].job;
        if !self.tables.jobs.records[&job].is_active() {
            return Err(Refusal::Invalid(format!(
                "job {job} of {name:?} is stopped, and its next resume verifies every log; resume it first"
            )));
        }
        if log.incarnation != incarnation {
            return Err(log.build_fenced_refusal());
        }
        self.record_verification(worker, &self.list_streams(worker));
        Ok(())
    }
}
