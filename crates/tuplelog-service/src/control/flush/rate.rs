//! Finds the highest rate of flushes at which the latency of calls stays near its baseline.
//!
//! The baseline rises only while flushes are near their floor. If the program itself makes its calls
//! slower, the rate therefore falls to the floor, the baseline follows, and the rate recovers.

use std::time::Duration;

use tuplelog_protocol::limits::CHUNK_BYTES;

use super::config::FlushConfig;

/// What happened in one feedback interval.
pub(super) struct Feedback {
    /// The mean latency of calls, if there were any.
    pub latency: Option<Duration>,
    /// The bytes per second and server that were granted.
    pub used_rate: f64,
    /// By how much the bytes that were in flight at any time exceed `baseline_rate`.
    pub excess_bytes: u64,
    /// Whether the rate is too low for a deadline of priority `Recovery`.
    pub is_late: bool,
}

pub(super) struct RateController {
    config: FlushConfig,
    rate: f64,
    baseline_seconds: Option<f64>,
    /// Whether the previous interval was near the floor. Latencies arrive up to one interval late.
    was_near_floor: bool,
}

impl RateController {
    pub fn new(config: FlushConfig) -> Self {
        Self { config, rate: config.initial_rate, baseline_seconds: None, was_near_floor: true }
    }

    /// Returns the bytes per second and server.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn adjust_rate(&mut self, feedback: &Feedback) {
        let FlushConfig { min_rate, initial_rate, min_gain, max_gain, .. } = self.config;
        // At any rate, one chunk can cross each end of the interval.
        let tolerance_bytes =
            if self.rate <= self.config.baseline_rate { 2 * CHUNK_BYTES as u64 } else { 0 };
        let is_near_floor = feedback.excess_bytes <= tolerance_bytes;
        let is_baseline =
            std::mem::replace(&mut self.was_near_floor, is_near_floor) && is_near_floor;
        let gain = feedback.latency.map_or(max_gain, |latency| {
            let baseline_seconds = self.update_baseline(latency.as_secs_f64(), is_baseline);
            let target =
                if feedback.is_late { self.config.late_target } else { self.config.normal_target };
            let target_seconds = baseline_seconds * target.factor + target.margin.as_secs_f64();
            (target_seconds / latency.as_secs_f64()).clamp(min_gain, max_gain)
        });
        // A rate that was not used has not been shown to be harmless.
        let max_rate = initial_rate.max(feedback.used_rate * max_gain * max_gain);
        self.rate = (self.rate * gain).clamp(min_rate, max_rate);
    }

    /// A leader that starts amid flushes has a baseline of zero until it has measured one.
    fn update_baseline(&mut self, latency_seconds: f64, is_baseline: bool) -> f64 {
        if is_baseline || self.baseline_seconds.is_some_and(|baseline| latency_seconds < baseline) {
            let baseline = self.baseline_seconds.get_or_insert(latency_seconds);
            *baseline += (latency_seconds - *baseline) * self.config.baseline_weight;
        }
        self.baseline_seconds.unwrap_or(0.0)
    }
}
