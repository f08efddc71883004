//! The history of each job. It stays until the space is deleted, and no decision depends on it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::types::event::{EventTimes, InterruptionCause, JobEvent, JobEventKind, WorkerSite};
use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{JobId, ProcessId};

use super::ControlState;

/// A month in which 5 machines with 8 workers fail each day has 2,400 events, and a lost rack 640.
pub(super) const MAX_EVENT_COUNT: usize = 8192;

/// The newest events of one job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventLog {
    pub events: VecDeque<JobEvent>,
    pub dropped_count: u64,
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
}
