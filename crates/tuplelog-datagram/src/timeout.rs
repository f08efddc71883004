//! Estimates after how long a call is overdue.

use std::time::{Duration, Instant};

use crate::config::PathConfig;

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
