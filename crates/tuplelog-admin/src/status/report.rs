//! The health, redundancy and counters of a cluster.

use std::time::{Duration, Instant};

use serde::Serialize;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::inspect::ShardStatistics;

use super::flushes::FlushReport;
use super::racks::RackRow;

/// What the control shard reports, and the counters of every other shard.
#[derive(Clone, Debug, Serialize)]
pub struct StatusReport {
    /// Whether `problems` is empty: every shard serves and has all its replicas.
    pub healthy: bool,
    /// Whether the cluster is initialized and every shard answered.
    pub serving: bool,
    /// Why the cluster is not healthy.
    pub problems: Vec<String>,
    /// The number of shards that are not known to have all their replicas up to date.
    pub under_replicated_shard_count: usize,
    /// The number of shards that did not answer.
    pub unavailable_shard_count: usize,
    /// The sum of `copied_bytes` over the servers. A server that restarts counts from 0 again.
    pub copied_bytes_total: u64,
    /// The sums over the shards that answered. A quorum confirmed each term.
    #[serde(flatten)]
    pub totals: ShardStatistics,
    /// The flushes of checkpoints.
    #[serde(flatten)]
    pub flushes: FlushReport,
    /// Whether every process would resume within the recovery deadline after the loss of any one
    /// rack. `None` if the control shard did not answer.
    pub meets_recovery_deadline: Option<bool>,
    /// The same for each rack, and why not.
    pub racks: Vec<RackRow>,
    /// Every server. Empty if the control shard did not answer.
    pub servers: Vec<ServerRow>,
    /// The names of the servers that an operator removed. They hold nothing until activated.
    pub removed_servers: Vec<String>,
    /// Every agent. Empty if the control shard did not answer.
    pub agents: Vec<AgentRow>,
    /// Every group that has spares.
    pub spares: Vec<tuplelog_protocol::inspect::SpareSummary>,
    /// For each agent whose checkpoints lack peer copies, why.
    pub peer_checkpoint_warnings: Vec<String>,
    /// Each space whose workers save peer checkpoints.
    pub recovery_targets: Vec<super::RecoveryTargetRow>,
    /// Every shard.
    pub shards: Vec<ShardRow>,
    /// For how long every server is known to have been idle.
    #[serde(skip)]
    pub idle_time: Duration,
    /// When the shards were asked.
    #[serde(skip)]
    pub time: Instant,
}

/// How fast the counters of a cluster grow.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Rates {
    /// Puts, takes and reads.
    pub operations_per_second: u64,
    /// Scatter attempts, misses included.
    pub scatter_attempts_per_second: u64,
}

impl StatusReport {
    /// Returns the rates since `earlier`, over the shards that answered both times.
    pub fn compute_rates(&self, earlier: &Self) -> Rates {
        let seconds = self.time.duration_since(earlier.time).as_secs_f64();
        let compute_rate = |get_counter: fn(ShardStatistics) -> u64| {
            let increases = self.shards.iter().zip(&earlier.shards).filter_map(|(new, old)| {
                let increase =
                    get_counter(new.statistics?).checked_sub(get_counter(old.statistics?));
                increase.filter(|_| new.id == old.id)
            });
            (increases.sum::<u64>() as f64 / seconds).ceil() as u64
        };
        Rates {
            operations_per_second: compute_rate(|statistics| statistics.operation_count),
            scatter_attempts_per_second: compute_rate(|statistics| statistics.attempt_count),
        }
    }
}

/// One server.
#[derive(Clone, Debug, Serialize)]
pub struct ServerRow {
    /// Its name.
    pub name: String,
    /// Its failure domain.
    pub rack: String,
    /// The id of its data directory, in hexadecimal.
    pub store: String,
    /// Whether a recent heartbeat has arrived.
    pub up: bool,
    /// `active`, `draining` or `lost`.
    pub state: String,
    /// `normal`, `high`, `full` or `exhausted`.
    pub pressure: String,
    /// Why it should lead no shard: `slow`, `slow_disk`, `unreachable` or `full`.
    pub eviction: Option<String>,
    /// The number of replicas that are placed on it, retiring ones included.
    pub replica_count: usize,
    /// The number of shards that it leads.
    pub leader_count: usize,
    /// The bytes that repairs, moves and catch-ups have copied to it since it started.
    pub copied_bytes: u64,
    /// The bytes that its store occupies.
    pub disk_used_bytes: u64,
    /// The bytes that its store may occupy.
    pub disk_capacity_bytes: u64,
}

/// One agent.
#[derive(Clone, Debug, Serialize)]
pub struct AgentRow {
    /// Its name.
    pub name: String,
    /// Its failure domain.
    pub rack: String,
    /// Whether its lease is valid.
    pub up: bool,
    /// `active`, `quarantined` or `draining`.
    pub state: &'static str,
    /// The number of processes that are assigned to it.
    pub process_count: u32,
    /// The slots that they and its standbys occupy.
    pub used_slot_count: u32,
    /// The number of processes that it takes when jobs start.
    pub slot_count: u32,
    /// The number of further processes that it takes from lost agents.
    pub spare_slot_count: u32,
    /// The cores that no worker has reserved.
    pub free_cores: u32,
    /// The same for its memory.
    pub free_memory_bytes: u64,
    /// The same for its GPUs.
    pub free_gpus: u32,
    /// Why it is quarantined, if it is.
    pub quarantine_reason: Option<String>,
}

/// One shard.
#[derive(Clone, Debug, Serialize)]
pub struct ShardRow {
    /// The shard.
    #[serde(skip)]
    pub id: ShardId,
    /// For example `tuple-3`.
    pub name: String,
    /// Whether it answered.
    pub available: bool,
    /// The name of the server that leads it.
    pub leader: Option<String>,
    /// The names of the servers that should hold its replicas.
    pub servers: Vec<String>,
    /// The number of voters that are known to respond and to be up to date.
    pub current_replica_count: u32,
    /// The number of voters that it should have.
    pub target_replica_count: u32,
    /// Its counters. The control shard has none.
    pub statistics: Option<ShardStatistics>,
}
