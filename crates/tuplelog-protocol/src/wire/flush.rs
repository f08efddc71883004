//! The pacing of flushes, which make checkpoints durable. None of it is stored.

use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{Incarnation, ProcessId};

/// What a late flush costs. A more urgent priority compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FlushPriority {
    /// A holder has the checkpoint, so only the retention grows.
    Background,
    /// A recovery after the deadline would exceed the replay budget.
    Recovery,
    /// The program, a suspension or a full disk waits. The flush is not paced.
    Urgent,
}

/// Asks for the permit to store the next chunk of a checkpoint, and returns the previous permit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushRequest {
    /// The sender.
    pub process: ProcessId,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// The length of the checkpoint.
    pub length: u64,
    /// The length of the chunks that are stored. It is less than `length`.
    pub stored_bytes: u64,
    /// The request is repeated if this rises.
    pub priority: FlushPriority,
    /// The time in which the flush should end.
    pub deadline: Duration,
}

/// The times from proposal to commit of a sample of the calls on tuple shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencySamples {
    count: u32,
    sum: Duration,
}

impl LatencySamples {
    /// Returns the mean, unless there is no sample.
    pub fn get_mean(self) -> Option<Duration> {
        self.sum.checked_div(self.count)
    }
}

impl From<Duration> for LatencySamples {
    fn from(latency: Duration) -> Self {
        Self { count: 1, sum: latency }
    }
}

impl AddAssign for LatencySamples {
    fn add_assign(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.sum = self.sum.saturating_add(other.sum);
    }
}
