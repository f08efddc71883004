//! The history of each job. It stays until the space is deleted. Only a retirement depends on it.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::event::{InterruptionCause, JobEvent, JobEventKind, WorkerSite};
use tuplelog_protocol::ids::{JobId, ProcessId};
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::logs::LogState;
use super::table::{Diff, Table};

/// A month in which 5 machines with 8 workers fail each day has 2,400 events, and a lost rack 640.
pub(super) const MAX_EVENT_COUNT: usize = 8192;
/// The cause of an exit may have 4 KiB.
const EVENT_PAGE_LENGTH: usize = 1024;

/// The newest events of one job.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub(super) struct EventLog {
    /// The events by their number, which counts the dropped ones too.
    pub(super) events: Table<u64, JobEvent>,
}

impl EventLog {
    /// Counts the dropped events too.
    pub fn count_events(&self) -> u64 {
        self.events.keys().next_back().map_or(0, |number| number + 1)
    }
}

impl ControlState {
    pub(super) fn record_event(&mut self, job: JobId, kind: JobEventKind) {
        let Some(log) = self.tables.jobs.get_mut(job).map(|job| &mut job.events) else { return };
        let number = log.count_events();
        if log.events.len() == MAX_EVENT_COUNT {
            log.events.remove(&(number - MAX_EVENT_COUNT as u64));
        }
        log.events.insert(number, JobEvent { time: self.unix_time, kind });
    }

    /// Must precede the end of the assignment of process `id`.
    pub(super) fn record_interruption(&mut self, id: ProcessId, cause: InterruptionCause) {
        self.record_silent_interruption(id, cause, Duration::ZERO);
    }

    /// Like [`Self::record_interruption`], for an agent that the leader has not heard for `silence`.
    pub(super) fn record_silent_interruption(
        &mut self,
        id: ProcessId,
        cause: InterruptionCause,
        silence: Duration,
    ) {
        let Some((job, worker)) = self.locate_worker(id) else { return };
        self.get_worker_mut(id).is_interrupted = true;
        self.record_event(job, JobEventKind::Interrupted { worker, cause, silence });
    }

    /// Records the recovery of the interrupted worker `id`, once all its streams are at their frontiers.
    pub(super) fn record_recovery(&mut self, id: ProcessId) {
        let has_recovered = |stream| {
            !matches!(self.tables.logs[stream].state, LogState::Closed | LogState::Recovering)
        };
        let row = &self.tables.workers[&id];
        if row.is_interrupted
            && row.streams.iter().all(has_recovered)
            && let Some((job, worker)) = self.locate_worker(id)
        {
            self.get_worker_mut(id).is_interrupted = false;
            self.record_event(job, JobEventKind::Recovered(worker));
        }
    }

    pub(super) fn locate_worker(&self, id: ProcessId) -> Option<(JobId, WorkerSite)> {
        // An event of a gang names the machine that has caused it.
        let agent = self.find_lost_agent(id).or(self.find_draining_agent(id));
        let agent = agent.or(Some(self.tables.assignments.get(&id)?.get_failing_agent()))?;
        let host = self.agents()[&agent].descriptor.name.clone();
        let process = self.tables.logs[&id].name.to_string();
        Some((self.tables.workers[&id].job, WorkerSite { process, agent, host }))
    }

    /// Lists the names of the workers of `job` that have failed since the last `exit_count` exits of `name` began.
    pub(super) fn list_concurrent_failures(
        &self,
        job: JobId,
        name: &str,
        mut exit_count: u64,
    ) -> BTreeSet<&str> {
        let mut names = BTreeSet::new();
        for event in self.tables.jobs.records[&job].events.events.values().rev() {
            if exit_count == 0 {
                break;
            }
            if let JobEventKind::Interrupted { worker, cause: InterruptionCause::Exit(_), .. } =
                &event.kind
            {
                exit_count -= u64::from(worker.process == name);
                names.insert(worker.process.as_str());
            }
        }
        names
    }

    /// Returns one page of the events of `job` from the number `start` on, each with its number.
    pub fn list_job_events(&self, job: JobId, start: u64) -> Result<Vec<(u64, JobEvent)>, Refusal> {
        let events = self.tables.jobs.get(job)?.events.events.range(start..);
        Ok(events.take(EVENT_PAGE_LENGTH).map(|(&number, event)| (number, event.clone())).collect())
    }
}
