//! The thresholds on the evidence. `journal/blame.md` gives the reasons for the defaults.

use std::time::Duration;

use tuplelog_protocol::health::Load;
use tuplelog_protocol::timing::SUPERVISION;

use crate::control::penalty::PenaltyConfig;

/// When a machine counts as silent, a link as slow, and either as blamed.
#[derive(Clone, Copy, Debug)]
pub struct HealthConfig {
    /// A server is down after this long without a heartbeat, and blamed when the decision has named it
    /// for this long. For a worker machine, whose move costs a recovery, that is at least half the lease.
    pub confirmation_time: Duration,
    /// A worker machine is suspected after this long without a heartbeat at any server.
    pub heartbeat_timeout: Duration,
    /// A slow link has at least this many times the median delay of all links, and a machine that
    /// loses packets this many times their share of stalls.
    pub slowness_ratio: u32,
    /// From either rate on, the load of a server can explain the delay of its links.
    pub min_busy_load: Load,
    /// Congestion evicts at most one in this many servers, which bounds the capacity that it costs an overloaded cluster.
    pub servers_per_congested_server: usize,
    /// A server with fewer calls per second holds up too few processes to count as congested.
    pub min_congested_call_rate: u64,
    /// How long a server stays evicted after its blame, and an agent counts as broken.
    pub penalty: PenaltyConfig,
}

impl Default for HealthConfig {
    fn default() -> Self {
        Self {
            confirmation_time: Duration::from_secs(3),
            heartbeat_timeout: SUPERVISION.heartbeat_timeout,
            slowness_ratio: 5,
            min_busy_load: Load::MIN_BUSY,
            servers_per_congested_server: 10,
            min_congested_call_rate: 200,
            penalty: PenaltyConfig {
                min_duration: Duration::from_secs(10),
                max_duration: Duration::from_secs(40),
            },
        }
    }
}
