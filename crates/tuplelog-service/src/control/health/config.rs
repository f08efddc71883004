//! The thresholds of the health monitor.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct HealthConfig {
    /// A server is slow if most of its observers measure at least this round-trip time.
    pub min_slow_latency: Duration,
    /// It must also be this many times the median of the other servers.
    pub slowness_ratio: u32,
    /// From this median on, the other servers have queues too.
    pub min_congested_latency: Duration,
    /// This then replaces `slowness_ratio` for a loaded server. The longest queue of a saturated
    /// cluster forms at its weakest server, and an eviction would only take its capacity away.
    pub congested_slowness_ratio: u32,
    /// Load explains the latency of a server from this rate on, since a hot key would make its next
    /// leader just as slow.
    pub min_busy_operations_per_second: u64,
    /// The same for large values.
    pub min_busy_bytes_per_second: u64,
    /// The rate must also be this many times the median of the other servers.
    pub load_ratio: f64,
    /// A server counts as idle up to this rate, which a blocked program causes by renewing a timeout.
    pub max_idle_operations_per_second: u64,
    /// How long a server must be slow, or have one broken link to a peer, before it is evicted.
    pub confirmation_time: Duration,
    /// How long a first eviction outlasts its fault. It doubles with each relapse.
    pub min_hold_time: Duration,
    /// The upper limit of the hold time. A server that has worked for this long starts over.
    pub max_hold_time: Duration,
    /// A longer gap between heartbeats means that a server was down, whatever clients report.
    pub max_heartbeat_gap: Duration,
    /// For this long after such a gap, failed connections may still stem from it.
    pub reconnect_time: Duration,
    /// How long the report of an unreachable server counts. A client repeats it within 4 s.
    pub outage_lifetime: Duration,
    /// How long the report of an isolated worker counts. An agent repeats it within 3 s.
    pub isolation_lifetime: Duration,
    /// How long reports must show a worker to be cut off before it is moved.
    pub evacuation_delay: Duration,
}

impl Default for HealthConfig {
    fn default() -> Self {
        Self {
            min_slow_latency: Duration::from_millis(20),
            slowness_ratio: 5,
            min_congested_latency: Duration::from_millis(5),
            congested_slowness_ratio: 25,
            min_busy_operations_per_second: 2_000,
            min_busy_bytes_per_second: 16 << 20,
            load_ratio: 2.0,
            max_idle_operations_per_second: 2,
            confirmation_time: Duration::from_secs(3),
            min_hold_time: Duration::from_secs(10),
            max_hold_time: Duration::from_secs(3600),
            max_heartbeat_gap: Duration::from_millis(1500),
            reconnect_time: Duration::from_secs(3),
            outage_lifetime: Duration::from_secs(6),
            isolation_lifetime: Duration::from_millis(3500),
            evacuation_delay: Duration::from_secs(4),
        }
    }
}
