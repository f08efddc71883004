//! What clients and servers measure of each other, and what the control leader concludes from it.
//! None of it is stored.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{AgentId, StoreId};
use crate::job::AssignmentId;

/// A link with a shorter delay is never slow.
pub const MIN_SLOW_DELAY: Duration = Duration::from_millis(20);
/// The time between two [`LinkReport`]s of an agent or a client.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(500);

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
    /// The recent load on its machine.
    pub load: Load,
    /// Whether a running worker of the sending agent reaches no server.
    pub has_isolated_worker: bool,
    /// Whether the timers of the sending agent are late by half of [`MIN_SLOW_DELAY`] on average.
    pub is_starved: bool,
}

/// Why a server should lead no shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EvictionCause {
    /// It is out of disk or memory while other servers have room. Its replicas move too.
    Full,
    /// Clients or most of its peers cannot reach it.
    Unreachable,
    /// It answers much later than the other servers, and its load does not explain that.
    Slow,
}

/// The result of the recent probes of one server. A worse one compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkQuality {
    /// The mean round-trip time, plus the mean time for which the sender was paused.
    Delay(Duration),
    /// No probe was answered.
    Unreachable,
}

/// The work that a machine does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// On the shards that a server leads.
    pub operations_per_second: u64,
    /// Written to the logs of a server or fetched from them, or sent and received by a worker machine.
    pub bytes_per_second: u64,
}

/// The measurements in the heartbeat of a server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    /// What the sender has measured.
    pub own_report: LinkReport,
    /// What agents and clients have sent to it since its last heartbeat.
    pub forwarded_reports: Vec<(Reporter, LinkReport)>,
    /// The eviction in the last reply to the sender, from which a new control leader learns it.
    pub eviction: Option<EvictionCause>,
}

/// A fault between machines that are running.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BrokenLink {
    /// The server that cannot be reached, or `None` if none can.
    pub target: Option<StoreId>,
    /// A description of who cannot reach it: a server, an agent, its workers, or another client.
    pub source: String,
}
