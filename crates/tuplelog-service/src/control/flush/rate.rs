//! Finds the highest rate of flushes at which the latency of calls stays near its baseline.
//!
//! The baseline rises only while flushes are near their floor. If the program itself makes its calls
//! slower, the rate therefore falls to the floor, the baseline follows, and the rate recovers.
//!
//! A throttled disk shows no latency until it is saturated, and then a long queue. So the rate
//! approaches the last one that saturated the disks slowly, as in TCP CUBIC.

use std::time::Duration;

use tuplelog_protocol::limits::CHUNK_BYTES;

use super::config::FlushConfig;

/// How the flushes of priority `Recovery` stand against their deadlines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lateness {
    OnTime,
    /// The rate is too low for a deadline.
    Late,
    /// A deadline has passed.
    Overdue,
}

/// What happened in one feedback interval.
pub(super) struct Feedback {
    /// The mean latency of calls, if there were any.
    pub latency: Option<Duration>,
    /// The bytes per second and server that were granted.
    pub used_rate: f64,
    /// By how much the bytes that were in flight at any time exceed `baseline_rate`.
    pub excess_bytes: u64,
    pub lateness: Lateness,
}

pub(super) struct RateController {
    config: FlushConfig,
    rate: f64,
    baseline_seconds: Option<f64>,
    /// Whether the previous interval was near the floor. Latencies arrive up to one interval late.
    was_near_floor: bool,
    was_saturated: bool,
    /// Above this rate, growth is slow.
    safe_rate: Option<f64>,
    /// The number of intervals for which the rate has been above `safe_rate`.
    probe_count: u32,
}

impl RateController {
    pub fn new(config: FlushConfig) -> Self {
        Self {
            config,
            rate: config.initial_rate,
            baseline_seconds: None,
            was_near_floor: true,
            was_saturated: false,
            safe_rate: None,
            probe_count: 0,
        }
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
        let target = match feedback.lateness {
            Lateness::OnTime => self.config.normal_target,
            Lateness::Late => self.config.late_target,
            Lateness::Overdue => self.config.overdue_target,
        };
        let gain = feedback.latency.map_or(max_gain, |latency| {
            let baseline_seconds = self.update_baseline(latency.as_secs_f64(), is_baseline);
            let target_seconds = baseline_seconds * target.factor + target.margin.as_secs_f64();
            (target_seconds / latency.as_secs_f64()).clamp(min_gain, max_gain)
        });
        let is_saturated = gain * self.config.saturation_ratio < 1.0;
        if !std::mem::replace(&mut self.was_saturated, is_saturated) && is_saturated && !is_baseline
        {
            self.lower_safe_rate(feedback.used_rate);
        }
        let safe_rate = self.safe_rate.unwrap_or(f64::INFINITY);
        self.probe_count =
            if self.rate < safe_rate { 0 } else { self.probe_count.saturating_add(1) };
        let probe_gain = 1.0 + target.probe_acceleration * f64::from(self.probe_count);
        // A rate that was not used has not been shown to be harmless.
        let proven_rate = initial_rate.min(safe_rate).max(feedback.used_rate * max_gain * max_gain);
        let max_rate = proven_rate.min(safe_rate.max(self.rate * probe_gain));
        self.rate = (self.rate * gain).min(max_rate).max(min_rate);
    }

    /// A stall can have another cause, so one saturation lowers a known rate only by one step.
    fn lower_safe_rate(&mut self, used_rate: f64) {
        let saturating_rate = used_rate.max(self.safe_rate.unwrap_or(self.rate));
        let safe_rate = saturating_rate * self.config.safe_fraction;
        self.safe_rate = Some(safe_rate.max(self.config.min_rate));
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
