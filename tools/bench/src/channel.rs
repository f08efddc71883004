//! The messages between the driver and the generators.
//!
//! They travel as tuples, so a generator can run on any machine of the cluster. Each [`Channel`] is
//! a logical process of its own that is never replayed, so its messages may depend on the clock.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tuplelog::{ANY, AsyncProcess, OpenOptions, template, tuple};

use crate::data::Ledger;
use crate::measurement::Measurement;
use crate::plan::Schedule;
use crate::timeline::Timeline;

/// Identifies a generator: the number of its group, and its rank in the group.
pub type GeneratorId = (u32, u32);

/// The name of a worker, and its timeline.
pub type WorkerTimeline = (String, Timeline);

/// What a generator tells the driver.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// Its workers are open and have put the initial items. The timeline is that of the last.
    Ready(GeneratorId, WorkerTimeline),
    /// A restarted worker has completed an operation that no earlier incarnation had started.
    Recovered(Recovery),
    /// Its workers have finished.
    Finished(GeneratorId, Box<Summary>),
    /// A call failed or returned a wrong result.
    Failed(String),
}

/// What a restarted worker did until it had caught up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovery {
    pub worker_name: String,
    pub timeline: Timeline,
    /// When the restored checkpoint was written, and its size.
    pub checkpoint: Option<(SystemTime, usize)>,
    pub replayed_call_count: u64,
    /// The payload bytes that replayed takes and reads returned.
    pub replayed_bytes: u64,
    /// From the start of the first replayed call to the end of the last.
    pub replay_time: Duration,
    /// The time for which the worker repeated its own computation.
    pub recomputation_time: Duration,
}

/// The results of the workers of one generator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    /// Covers every incarnation.
    pub ledger: Ledger,
    /// Covers the last incarnation.
    pub measurement: Measurement,
    /// The number of steps of each worker, warm-up included.
    pub step_counts: Vec<u64>,
    pub is_restarted: bool,
    /// The end of the worker that finished last.
    pub end: WorkerTimeline,
}

/// One end of the channel.
pub struct Channel(AsyncProcess);

impl Channel {
    /// Opens an end in the space that `options` name.
    pub async fn open(options: &OpenOptions) -> Result<Self> {
        let name = format!("channel-{:016x}", fastrand::u64(..));
        // It writes no file. Its `finish` would add a thread and a sync to the start of each worker.
        let options = options.clone().name(name).external(true).sync_output(false);
        Ok(Self(options.open_async().await?))
    }

    /// Sends `event` to the driver.
    pub async fn send_event(&mut self, event: &Event) -> Result<()> {
        Ok(self.0.put(tuple!["event", serde_json::to_vec(event)?]).await?)
    }

    /// Waits for at least one event.
    pub async fn receive_events(&mut self) -> Result<Vec<Event>> {
        if self.0.is_checkpoint_due() {
            self.0.checkpoint(Vec::new()).await?;
        }
        let tuples = self.0.take_many(&template!["event", ANY], 256).await?;
        tuples.iter().map(|tuple| Ok(serde_json::from_slice(tuple.get_bytes(1)?)?)).collect()
    }

    /// Starts the workers.
    pub async fn publish_schedule(&mut self, schedule: &Schedule) -> Result<()> {
        Ok(self.0.put(tuple!["schedule", serde_json::to_vec(schedule)?]).await?)
    }

    /// Waits until the driver has published the schedule.
    pub async fn read_schedule(&mut self) -> Result<Schedule> {
        let tuple = self.0.read(&template!["schedule", ANY]).await?;
        Ok(serde_json::from_slice(tuple.get_bytes(1)?)?)
    }

    /// Closes this end.
    pub async fn close(mut self) -> Result<()> {
        Ok(self.0.finish().await?)
    }
}
