//! What clients and servers measure of each other, and what the control leader concludes from it.
//! None of it is stored.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cluster::LeaseHolder;
use crate::ids::{AgentId, StoreId};
use crate::job::AssignmentId;
use crate::timing::SUPERVISION;

/// The sender of a [`LinkReport`] that is not a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reporter {
    /// Its reports also renew its lease.
    Agent(AgentId),
    /// The worker or the standby of an assignment.
    Worker(AssignmentId),
    /// Any other client, with a random number.
    Client(u64),
}

/// What one agent, client or server has measured. It replaces the sender's previous report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReport {
    /// The servers that it has probed recently.
    pub links: Vec<(StoreId, LinkQuality)>,
    /// Whether a running worker of the sending agent reaches no server.
    pub has_isolated_worker: bool,
    /// The sending worker, or the isolated workers of the sending agent, each with the time for which
    /// its current call has had no answer from a shard.
    pub stalled_workers: Vec<(AssignmentId, Duration)>,
    /// A server that the control leader does not hear, and that has just answered the sending agent promptly.
    pub reached_silent_store: Option<StoreId>,
    /// Whether its machine is so busy that messages may wait in its own queues.
    pub is_saturated: bool,
}

impl LinkReport {
    /// Returns whether it shows a stalled worker, or a link that is late or broken.
    pub fn has_fault(&self) -> bool {
        let is_prompt = |quality| matches!(quality, LinkQuality::Delay { median, stall_count: 0, .. } if median < SUPERVISION.min_slow_link_delay);
        !self.stalled_workers.is_empty()
            || !self.links.iter().all(|&(_, quality)| is_prompt(quality))
    }
}

/// Why a server should lead no shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EvictionCause {
    /// It is out of disk or memory while other servers have capacity. Its replicas move too.
    Full,
    /// Clients or most of its peers cannot reach it.
    Unreachable,
    /// It answers much later than the other servers, and its load does not explain that.
    Slow,
    /// Its disk is much slower than those of the other servers, or hangs.
    SlowDisk,
}

/// The recent latency of the writes and the reads of a server, on its slowest drive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskLatency {
    /// The lowest of the last few samples.
    pub lasting: Duration,
    /// The highest of them.
    pub peak: Duration,
    /// The longest time for which one of its logs has waited for the disk, or its engine has been blocked.
    pub stall: Duration,
}

/// What is wrong with the disk of a server that sends heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskFault {
    /// Its operations complete, but much later than those of the other servers.
    Slow {
        /// Its latency when it was last found slow.
        latency: Duration,
        /// The latency of the other servers at that time.
        reference_latency: Duration,
    },
    /// An operation has been pending for this long.
    Hung(Duration),
}

/// The result of the recent probes of one server. A worse one compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkQuality {
    /// The time from when a probe was due until its echo.
    Delay {
        /// It shows a lasting delay.
        median: Duration,
        /// The number of echoes.
        sample_count: u8,
        /// Those among them that waited for a retransmission or the end of a pause.
        stall_count: u8,
    },
    /// A probe is unanswered, and no connection has failed. One end may only be saturated.
    Overdue,
    /// A probe is unanswered, and a connection has failed. Kernels keep one alive under any load.
    Unreachable,
}

/// The work that a machine does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// On the shards that a server leads, or estimated from the packets of a worker machine.
    pub operations_per_second: u64,
    /// Written to the logs of a server or fetched from them, or sent and received by a worker machine.
    pub bytes_per_second: u64,
}

impl Load {
    /// From either rate on, a healthy machine can have a queue. It is an eighth of 1 Gbit/s.
    pub const MIN_BUSY: Self = Self { operations_per_second: 2_000, bytes_per_second: 16 << 20 };

    /// Applies `combine` to each rate of `self` and the same rate of `other`.
    pub fn combine_rates(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            operations_per_second: combine(self.operations_per_second, other.operations_per_second),
            bytes_per_second: combine(self.bytes_per_second, other.bytes_per_second),
        }
    }

    /// Returns whether either rate is at least that of `limit`.
    pub fn reaches_limit(self, limit: Self) -> bool {
        self.operations_per_second >= limit.operations_per_second
            || self.bytes_per_second >= limit.bytes_per_second
    }
}

/// The measurements in the heartbeat of a server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    /// What the sender has measured.
    pub own_report: LinkReport,
    /// Its recent load.
    pub load: Load,
    /// Whether it has just started, so that clients still report the connections that it refused.
    pub is_starting: bool,
    /// Whether it refuses connections at its descriptor limit. Most clients then time out in its backlog
    /// before they learn that.
    pub is_refusing: bool,
    /// The latency of its disk.
    pub disk_latency: DiskLatency,
    /// What agents and clients have sent to it since its last heartbeat.
    pub forwarded_reports: Vec<(Reporter, LinkReport)>,
    /// The eviction in the last reply to the sender, from which a new control leader learns it.
    pub eviction: Option<EvictionCause>,
    /// The duration of the penalty in that reply.
    pub penalty_duration: Duration,
    /// The lease usage in that reply, so that a new control leader continues the leases.
    pub lease_usage: Vec<(LeaseHolder, Duration)>,
    /// The time since that reply, if there was one and it had a lease usage.
    pub reply_age: Option<Duration>,
}

/// A fault between machines that are running.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BrokenLink {
    /// The server that cannot be reached, or `None` if none can.
    pub target: Option<StoreId>,
    /// A description of who cannot reach it: a server, an agent, its workers, or another client.
    pub source: String,
}

/// Returns the lower median of `values`, or the default if there is none.
pub fn find_lower_median<T: Ord + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1).map(|last| last / 2);
    index.map(|index| *values.select_nth_unstable(index).1).unwrap_or_default()
}
