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

/// How often a process repeats its [`SlowRecovery`] while that is true.
pub const SLOW_RECOVERY_INTERVAL: Duration = Duration::from_secs(10);

/// Says that the recovery of a process would exceed its replay budget, if its machine died now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowRecovery {
    /// The sender.
    pub process: ProcessId,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// The time to fetch its newest checkpoint that another machine has, and to replay from there.
    pub replay_time: Duration,
    /// The budget. A `replay_time` within it withdraws the previous report.
    pub replay_budget: Duration,
}

/// What the control leader has measured of flushes during its term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushStatus {
    /// The number of flushes that wait for a permit.
    pub waiting_count: u64,
    /// The rate at which the open processes have been committing checkpoints.
    pub bytes_per_second: u64,
    /// The time in which that rate flushes each of their checkpoints once.
    pub round_time: Option<Duration>,
    /// The rate while any chunk was in flight. Unpaced flushes reach at least that.
    pub busy_bytes_per_second: Option<u64>,
    /// How long the flushes would take if every job were suspended now.
    pub suspension_time: Option<Duration>,
    /// The current reports, the longest replay first.
    pub slow_recoveries: Vec<SlowRecovery>,
}
