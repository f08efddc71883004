//! The wait after a resume, until every process has checked its whole log (R26).
//!
//! The program may have changed. If one process logged calls of the new program while another could
//! replay only with the old one, neither version could continue the job.

use tuplelog_protocol::control::JobRun;
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId};
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::{Agent, ControlState, SlotKind};

impl ControlState {
    /// Awaits each process of `job` that may have a log, and that agents start.
    pub(super) fn begin_verification(&mut self, job: JobId) {
        let Some(record) = self.tables.jobs.get_mut(job) else { return };
        let has_log = |id: &&ProcessId| {
            let process = &self.tables.processes[id];
            process.incarnation > Incarnation(0)
                && process.launch.is_some()
                && !process.is_finished()
        };
        record.unverified = record.remaining.iter().filter(has_log).copied().collect();
    }

    pub(super) fn stop_awaiting_verification(&mut self, id: ProcessId) {
        let job = self.get_process(id).and_then(|process| process.job);
        if let Some(job) = job.and_then(|job| self.tables.jobs.get_mut(job)) {
            job.unverified.remove(&id);
        }
    }

    /// Stops awaiting the processes of `run`, if there is no slot for any of them. One that has crashed
    /// since the resume has probably diverged, so the job then fails instead.
    pub(super) fn end_verification(&mut self, run: JobRun) {
        if !self.is_verification_short_of_slots(run) {
            return;
        }
        let job = self.tables.jobs.get_mut(run.job).expect("an active job exists");
        let has_crashed = |id: &&ProcessId| self.tables.processes[id].failures.has_reached(1);
        match job.unverified.iter().find(has_crashed) {
            Some(&id) => self.fail_job(id),
            None => job.unverified.clear(),
        }
    }

    /// Returns whether `run` is active, and awaits only processes for which no agent has a slot.
    pub fn is_verification_short_of_slots(&self, run: JobRun) -> bool {
        let has_free_slot = |agent: &Agent| {
            agent.get_slot_kind(agent.count_used_slots()) == Some(SlotKind::Ordinary)
        };
        self.tables.jobs.get(run.job).is_ok_and(|job| {
            job.resume_count == run.resume_count
                && job.is_active()
                && job.unverified.iter().all(|id| self.tables.processes[id].agent.is_none())
                && !self.agents().values().any(has_free_slot)
        })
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
