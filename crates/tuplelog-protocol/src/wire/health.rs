//! What clients and servers measure of each other, and what the control leader concludes from it.
//! None of it is stored.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cluster::LeaseHolder;
use crate::ids::{AgentId, StoreId};

/// A broken link, as a client or an agent sees it. It is repeated while the fault lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OutageReport {
    /// The connections to one server keep failing.
    Unreachable {
        /// The sender, or `None` for a client that has opened no process.
        reporter: Option<LeaseHolder>,
        /// The server.
        store: StoreId,
    },
    /// A running worker of this agent reaches no server.
    IsolatedWorker(AgentId),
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

/// The decision of the control leader that a server leads no shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Eviction {
    /// The last fault that was observed.
    pub cause: EvictionCause,
    /// How long the eviction outlasts the fault.
    pub hold_time: Duration,
}

/// The result of the recent probes of one peer. A worse one compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkQuality {
    /// The median round-trip time.
    Latency(Duration),
    /// No probe was answered.
    Unreachable,
}

/// The work that a server does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// On the shards that it leads.
    pub operations_per_second: u64,
    /// Written to its logs, or fetched from them.
    pub bytes_per_second: u64,
}

/// The measurements in the heartbeat of a server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    /// The peers that the sender probes.
    pub links: Vec<(StoreId, LinkQuality)>,
    /// What clients have reported to the sender since its last heartbeat.
    pub outages: Vec<OutageReport>,
    /// The recent load on the sender.
    pub load: Load,
    /// The eviction in the last reply to the sender, from which a new control leader learns it.
    pub eviction: Option<Eviction>,
}

/// A fault between machines that are running.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BrokenLink {
    /// The server that cannot be reached, or `None` if none can.
    pub target: Option<StoreId>,
    /// A description of who cannot reach it: a server, an agent, its workers, or another client.
    pub source: String,
}
