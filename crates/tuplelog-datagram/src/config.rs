//! The tuning of the client's end of a path.

use std::time::Duration;

/// The timeouts and limits of a [`ClientPath`](crate::ClientPath). The defaults assume one data
/// centre.
#[derive(Clone, Copy, Debug)]
pub struct PathConfig {
    /// The least time after which a call is overdue on a path without recent loss; that of TCP on
    /// Linux. With less, each short stall of a server would cost packets from all of its clients.
    pub min_timeout: Duration,
    /// The same within `loss_memory` of a loss.
    pub min_timeout_after_loss: Duration,
    /// How long a loss lowers the timeout.
    pub loss_memory: Duration,
    /// No call is overdue before this many times the [`PeakDelay`](crate::PeakDelay), if that
    /// product exceeds `min_timeout`.
    pub congestion_ratio: u32,
    /// How long a delay counts as the peak.
    pub congestion_memory: Duration,
    /// The upper limit of the timeout, which otherwise follows the latency of calls.
    pub max_timeout: Duration,
    /// The least time between the first two probes. It doubles until one is echoed.
    pub min_probe_interval: Duration,
    /// The upper limit of that time.
    pub max_probe_interval: Duration,
    /// The client asks for new keys after this many datagrams. The server sends no more than that.
    pub max_packets_per_key: u64,
}

impl Default for PathConfig {
    fn default() -> Self {
        Self {
            min_timeout: Duration::from_millis(200),
            min_timeout_after_loss: Duration::from_millis(5),
            loss_memory: Duration::from_secs(10),
            congestion_ratio: 4,
            congestion_memory: Duration::from_secs(30),
            max_timeout: Duration::from_secs(2),
            min_probe_interval: Duration::from_millis(10),
            max_probe_interval: Duration::from_secs(10),
            max_packets_per_key: 1 << 23,
        }
    }
}
