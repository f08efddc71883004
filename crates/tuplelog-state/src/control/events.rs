//! The history of each job. It stays until the space is deleted, and no decision depends on it.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::event::{EventTimes, InterruptionCause, JobEvent, JobEventKind, WorkerSite};
use tuplelog_protocol::ids::{AgentId, JobId, ProcessId};
use tuplelog_protocol::message::Refusal;

use super::ControlState;

/// A month in which 5 machines with 8 workers fail each day has 2,400 events, and a lost rack 640.
pub(super) const MAX_EVENT_COUNT: usize = 8192;
/// The cause of an exit may have 4 KiB.
const EVENT_PAGE_LENGTH: usize = 1024;

/// The newest events of one job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct EventLog {
    events: VecDeque<JobEvent>,
    dropped_count: u64,
}

impl EventLog {
    /// Counts the dropped events too.
    pub fn count_events(&self) -> u64 {
        self.dropped_count + self.events.len() as u64
    }
}

impl ControlState {
    pub(super) fn record_event(&mut self, job: JobId, kind: JobEventKind) {
        let Some(log) = self.tables.jobs.get_mut(job).map(|job| &mut job.events) else { return };
        if log.events.len() == MAX_EVENT_COUNT {
            log.events.pop_front();
            log.dropped_count += 1;
        }
        log.events.push_back(JobEvent { time: None, kind });
        self.tables.jobs.with_untimed_events.insert(job);
    }

    /// Must precede the end of the assignment of process `id`.
    pub(super) fn record_interruption(&mut self, id: ProcessId, cause: InterruptionCause) {
        let Some((job, worker)) = self.locate_worker(id) else { return };
        self.tables.processes.get_mut(&id).expect("a worker has a process").is_interrupted = true;
        self.record_event(
            job,
            JobEventKind::Interrupted { worker, cause, silence: Duration::ZERO },
        );
    }

    pub(super) fn record_recovery(&mut self, id: ProcessId) {
        if let Some(process) =
            self.tables.processes.get_mut(&id).filter(|process| process.is_open())
            && std::mem::take(&mut process.is_interrupted)
            && let Some((job, worker)) = self.locate_worker(id)
        {
            self.record_event(job, JobEventKind::Recovered(worker));
        }
    }

    fn locate_worker(&self, id: ProcessId) -> Option<(JobId, WorkerSite)> {
        let process = self.get_process(id).filter(|process| !process.is_finished())?;
        let agent = process.agent?;
        let host = self.agents()[&agent].descriptor.name.clone();
        Some((process.job?, WorkerSite { process: process.name.to_string(), agent, host }))
    }

    /// Returns `None` if every event has a time, and otherwise the silent agents of those that have none.
    pub fn list_untimed_silences(&self) -> Option<impl Iterator<Item = AgentId>> {
        let jobs = &self.tables.jobs;
        let logs =
            jobs.with_untimed_events.iter().filter_map(|id| Some(&jobs.records.get(id)?.events));
        let events =
            logs.flat_map(|log| log.events.iter().rev().take_while(|event| event.time.is_none()));
        let agents = events.filter_map(|event| match &event.kind {
            JobEventKind::Interrupted { worker, cause, .. } if cause.is_silence() => {
                Some(worker.agent)
            }
            _ => None,
        });
        (!jobs.with_untimed_events.is_empty()).then_some(agents)
    }

    pub(super) fn set_event_times(&mut self, EventTimes { time, silences }: EventTimes) {
        for job in std::mem::take(&mut self.tables.jobs.with_untimed_events) {
            let Some(job) = self.tables.jobs.get_mut(job) else { continue };
            for event in job.events.events.iter_mut().rev().take_while(|event| event.time.is_none())
            {
                event.time = Some(time);
                if let JobEventKind::Interrupted { worker, cause, silence } = &mut event.kind
                    && let Some(&(_, duration)) = silences.iter().find(|row| row.0 == worker.agent)
                    && cause.is_silence()
                {
                    *silence = duration;
                }
            }
        }
    }

    /// Returns one page of the events of `job` from the number `start` on, each with its number. One that
    /// has no time yet gets `unix_time`.
    pub fn list_job_events(
        &self,
        job: JobId,
        start: u64,
        unix_time: Duration,
    ) -> Result<Vec<(u64, JobEvent)>, Refusal> {
        let log = &self.tables.jobs.get(job)?.events;
        let events =
            (log.dropped_count..).zip(&log.events).skip_while(|&(number, _)| number < start);
        let page = events.take(EVENT_PAGE_LENGTH).map(|(number, event)| {
            (number, JobEvent { time: event.time.or(Some(unix_time)), ..event.clone() })
        });
        Ok(page.collect())
    }
}
