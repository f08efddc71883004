//! The wait after a resume, until every process has checked its whole log (R26).
//!
//! The program may have changed. If one process logged calls of the new program while another could
//! replay only with the old one, neither version could continue the job.
//!
//! A *member* is a process of the job. A *child* is a further handle that a worker has opened. Nothing
//! but the program knows whether and when it opens a child again, so the wait for one is bounded.

use std::time::Duration;

use tuplelog_protocol::control::JobRun;
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId};
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::jobs::Job;
use super::processes::Process;
use super::{Agent, ControlState, SlotKind};

impl ControlState {
    /// Longer than a replay under the default budget, and within the 60 s of a recovery (P6).
    pub const CHILD_VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30);

    /// Awaits each member of `job` that may have a log and that agents start, and each child.
    pub(super) fn begin_verification(&mut self, job: JobId) {
        let Some(record) = self.tables.jobs.get_mut(job) else { return };
        record.unverified.clear();
        for (&id, process) in &mut self.tables.processes {
            let is_child = process.job.is_none() && process.worker_job == Some(job);
            let is_started = process.job == Some(job) && process.launch.is_some();
            if (is_child || is_started)
                && process.incarnation > Incarnation(0)
                && !process.is_finished()
            {
                process.stopped_incarnation = process.incarnation;
                record.unverified.insert(id);
            }
        }
    }

    pub(super) fn stop_awaiting_verification(&mut self, id: ProcessId) {
        let job = self.get_process(id).and_then(|process| process.job.or(process.worker_job));
        if let Some(job) = job.and_then(|job| self.tables.jobs.get_mut(job)) {
            job.unverified.remove(&id);
        }
    }

    /// Stops awaiting the processes of `run`, if no agent can start any of them. If a worker has
    /// crashed while one was replaying, that one has probably diverged, so the job fails instead.
    pub(super) fn end_verification(&mut self, run: JobRun) {
        if self.get_verification_timeout(run).is_none() {
            return;
        }
        let job = self.tables.jobs.get(run.job).expect("an active job exists");
        let is_child_replaying = self.iter_unverified(job).any(|process| {
            process.job.is_none() && process.incarnation > process.stopped_incarnation
        });
        let mut suspects = if is_child_replaying { &job.remaining } else { &job.unverified }.iter();
        let has_crashed =
            |process: &Process| process.job.is_some() && process.failures.has_reached(1);
        if let Some(&id) = suspects.find(|&&id| self.get_process(id).is_some_and(has_crashed)) {
            return self.fail_job(id);
        }
        let job = self.tables.jobs.get_mut(run.job).expect("an active job exists");
        for id in std::mem::take(&mut job.unverified) {
            // The next resume does not wait for a child that the program has abandoned.
            if let Some(process) = self.tables.processes.get_mut(&id)
                && process.job.is_none()
                && process.incarnation == process.stopped_incarnation
            {
                process.worker_job = None;
            }
        }
    }

    /// Returns how long `run` waits, if it is active and awaits only children and members for which
    /// no agent has a slot. An agent may be about to register, and a child may take a whole replay.
    pub fn get_verification_timeout(&self, run: JobRun) -> Option<Duration> {
        let job = self.tables.jobs.get(run.job).ok()?;
        let has_free_slot = |agent: &Agent| {
            agent.get_slot_kind(agent.count_used_slots()) == Some(SlotKind::Ordinary)
        };
        let mut timeout = self.cluster().settings()?.lease;
        let has_no_slot = !self.agents().values().any(has_free_slot);
        for process in self.iter_unverified(job) {
            if process.job != Some(run.job) {
                timeout = timeout.max(Self::CHILD_VERIFICATION_TIMEOUT);
            } else if process.agent.is_some() || !has_no_slot {
                return None;
            }
        }
        (job.resume_count == run.resume_count && job.is_active()).then_some(timeout)
    }

    /// Returns whether `run` awaits `process`.
    pub fn is_awaited(&self, run: JobRun, process: ProcessId) -> bool {
        self.tables.jobs.get(run.job).is_ok_and(|job| job.unverified.contains(&process))
    }

    /// Leaves out a child whose space has been deleted.
    pub(super) fn iter_unverified(&self, job: &Job) -> impl Iterator<Item = &Process> + Clone {
        job.unverified.iter().filter_map(|&id| self.get_process(id))
    }

    /// Returns whether the workers of `run` may go beyond their logs. The state of a deposed leader
    /// gives no wrong answer, because a verification never restarts.
    pub fn is_verified(&self, run: JobRun) -> Result<bool, Refusal> {
        let jobs = &self.tables.jobs;
        match jobs.records.get(&run.job) {
            Some(job) if job.resume_count == run.resume_count => Ok(job.unverified.is_empty()),
            Some(job) if job.resume_count > run.resume_count => {
                Err(Refusal::Fenced { current: Incarnation(0) })
            }
            None if run.job <= jobs.last_id => Err(Refusal::Finished),
            _ => Err(Refusal::Busy(BusyCause::Overloaded)),
        }
    }
}
