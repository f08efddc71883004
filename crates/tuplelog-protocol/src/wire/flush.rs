//! Flushes, which make checkpoints durable. None of it is stored.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{AgentId, Incarnation, ProcessId};
use crate::recovery_time::SlowRecovery;

/// What a chunk costs however small it is: a sync on a chunk shard and one on the control shard.
pub const MIN_FLUSH_CHARGE_BYTES: u64 = 256 << 10;

/// A part has one chunk in flight for each this many bytes of its length,
const BYTES_PER_WINDOW_CHUNK: u64 = 64 << 20;
/// and at most this many.
const MAX_WINDOW_CHUNK_COUNT: u64 = 16;

/// Returns how many chunks a flush of `length` bytes in `part_count` parts has in flight.
pub fn get_flush_window(length: u64, part_count: u64) -> u64 {
    (length / BYTES_PER_WINDOW_CHUNK).clamp(part_count, part_count * MAX_WINDOW_CHUNK_COUNT)
}

/// Asks to start a flush, or renews the admission of one that has started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushRequest {
    /// The sender.
    pub process: ProcessId,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// The length of the checkpoint, with all its parts.
    pub length: u64,
    /// The number of its parts.
    pub part_count: u32,
    /// The length of the chunks that are stored, or `None` until the flush is admitted.
    pub stored_bytes: Option<u64>,
    /// By how much the checkpoint exceeds what its commit frees. The flush starts only if that leaves
    /// capacity for larger checkpoints and, unless it `is_awaited`, for the next one of its process.
    pub growth_bytes: u64,
    /// Whether the program cannot go on without the flush.
    pub is_awaited: bool,
    /// Present if the program is blocked until the flush commits: the bytes that nothing else can
    /// free, which are its committed checkpoint and the tuples that it has taken since.
    pub blocked_bytes: Option<u64>,
    /// Whether a `finish` waits for the flush, and drops it after `BusyCause::NoCheckpointCapacity`.
    pub is_optional: bool,
    /// The time in which the flush should end.
    pub deadline: Duration,
}

/// What the control leader has measured of flushes during its term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushStatus {
    /// The number of flushes that wait for admission.
    pub waiting_count: u64,
    /// The rate at which the open processes have been committing checkpoints.
    pub bytes_per_second: u64,
    /// The time in which that rate flushes each of their checkpoints once.
    pub round_time: Option<Duration>,
    /// The rate while any flush was in progress. A suspension reaches at least that.
    pub busy_bytes_per_second: Option<u64>,
    /// How long the flushes would take if every job were suspended now.
    pub suspension_time: Option<Duration>,
    /// The current reports, the longest recovery first, each with the agent of its process.
    pub slow_recoveries: Vec<(SlowRecovery, Option<AgentId>)>,
}
