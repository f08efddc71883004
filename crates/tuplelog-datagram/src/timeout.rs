//! Estimates after how long a call is overdue.

use std::time::{Duration, Instant};

use crate::config::PathConfig;

/// The longest recent network delay on any path of one client.
///
/// Reporting a call that is only queued triples its packets, which keeps the queue long. All processes
/// reach the slowest server together, and each calls it too rarely to learn its delay in time. So a
/// queue on one path postpones the reports on all.
#[derive(Debug, Default)]
pub struct PeakDelay {
    config: PathConfig,
    /// The timeout that the peak calls for, and until when.
    timeout: Option<(Duration, Instant)>,
}

impl PeakDelay {
    /// Records the `network_delay` of a [`PathSample`](tuplelog_protocol::datagram::PathSample).
    pub fn record_delay(&mut self, now: Instant, network_delay: Duration) {
        let timeout = (self.config.congestion_ratio * network_delay).min(self.config.max_timeout);
        if timeout > self.config.min_timeout && timeout >= self.get_timeout(now) {
            self.timeout = Some((timeout, now + self.config.congestion_memory));
        }
    }

    /// Returns the least age of an overdue call, which is zero without a recent queue.
    pub(crate) fn get_timeout(&self, now: Instant) -> Duration {
        self.timeout.filter(|&(_, end)| now < end).map_or(Duration::ZERO, |(timeout, _)| timeout)
    }
}

/// The smoothed latency and its deviation, with the gains that TCP uses.
#[derive(Debug, Default)]
pub(crate) struct TimeoutEstimator {
    mean_latency: Option<Duration>,
    deviation: Duration,
    lost_at: Option<Instant>,
}

impl TimeoutEstimator {
    pub fn record_latency(&mut self, latency: Duration) {
        let mean_latency = self.mean_latency.unwrap_or(latency);
        self.deviation = (3 * self.deviation + mean_latency.abs_diff(latency)) / 4;
        self.mean_latency = Some((7 * mean_latency + latency) / 8);
    }

    pub fn record_loss(&mut self, now: Instant) {
        self.lost_at = Some(now);
    }

    pub fn get_timeout(&self, config: &PathConfig, now: Instant) -> Duration {
        let Some(mean_latency) = self.mean_latency else { return config.min_timeout };
        let is_lossy = self.lost_at.is_some_and(|time| now - time < config.loss_memory);
        let min_timeout = if is_lossy { config.min_timeout_after_loss } else { config.min_timeout };
        (mean_latency + mean_latency.max(4 * self.deviation)).clamp(min_timeout, config.max_timeout)
    }
}
