//! The feedback loop of one device.

use std::time::{Duration, Instant};

/// The fraction of its window that a [`BulkScheduler`](crate::BulkScheduler) uses, above 0 and up to 1.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Share(pub f64);

impl Share {
    /// The share of a device on which no call is delayed.
    pub const FULL: Self = Self(1.0);
}

/// The mean latency without bulk transfers spans about this many calls.
const IDLE_SAMPLE_COUNT: u32 = 16;

/// The tuning of a [`LatencyController`].
#[derive(Clone, Copy, Debug)]
pub struct ControllerConfig {
    /// The share settles where the latency, averaged over time, has this value.
    pub target_latency: Duration,
    /// On a slow device the target is this many times the latency without bulk transfers.
    pub target_slowdown: u32,
    /// That latency is between one and this many times the lowest recent one. Its mean may be old,
    /// whereas a single fast call gets through any load.
    pub max_idle_ratio: u32,
    /// A latency is recent for one to two times this long.
    pub minimum_period: Duration,
    /// The floor of the share. It is relative to the device, so it never disables the feedback.
    pub min_share: Share,
    /// Without calls, the share grows by a factor of e in this time.
    pub time_constant: Duration,
    /// A sample stands for the time since the previous one, up to this or its own latency.
    pub max_sample_interval: Duration,
    /// A latency counts as at most this many times the target, which bounds the effect of a stall.
    pub max_latency_ratio: f64,
}

impl ControllerConfig {
    /// Returns the default tuning for `target_latency`.
    pub const fn new(target_latency: Duration) -> Self {
        Self {
            target_latency,
            target_slowdown: 2,
            max_idle_ratio: 2,
            minimum_period: Duration::from_secs(10),
            min_share: Share(1.0 / 64.0),
            time_constant: Duration::from_millis(500),
            max_sample_interval: Duration::from_millis(100),
            max_latency_ratio: 8.0,
        }
    }
}

/// Finds the share of a device at which the latency of small calls meets its target.
///
/// The logarithm of the share is the integral of `1 - latency / target` over time. So the loop has
/// the same speed at any rate of calls, and an interval without calls counts as a latency of zero.
#[derive(Debug)]
pub struct LatencyController {
    config: ControllerConfig,
    share: Share,
    sampled_at: Instant,
    /// The lowest latencies of the previous and the current period.
    minimums: [Duration; 2],
    period_ends_at: Instant,
    /// The moving average of the latency of the calls that met no bulk transfer.
    idle_latency: Duration,
}

impl LatencyController {
    /// Creates a controller with the full share.
    pub fn new(config: ControllerConfig, now: Instant) -> Self {
        assert!(!config.target_latency.is_zero() && !config.time_constant.is_zero(), "{config:?}");
        assert!(Share(0.0) < config.min_share && config.min_share <= Share::FULL, "{config:?}");
        assert!(config.max_latency_ratio > 1.0, "the share could never fall: {config:?}");
        assert!(config.target_slowdown > 1 && config.max_idle_ratio > 0, "{config:?}");
        let (minimums, idle_latency) = ([Duration::MAX; 2], Duration::ZERO);
        Self {
            config,
            share: Share::FULL,
            sampled_at: now,
            minimums,
            period_ends_at: now,
            idle_latency,
        }
    }

    /// Like [`Self::record_latency`], for a call during which no piece was in flight.
    pub fn record_idle_latency(&mut self, now: Instant, latency: Duration) {
        self.idle_latency =
            (self.idle_latency * (IDLE_SAMPLE_COUNT - 1) + latency) / IDLE_SAMPLE_COUNT;
        self.record_latency(now, latency);
    }

    /// Learns the `latency` of a small call that has ended at `now`.
    pub fn record_latency(&mut self, now: Instant, latency: Duration) {
        let min_latency = self.update_minimum(now, latency);
        let config = &self.config;
        let idle_latency =
            self.idle_latency.clamp(min_latency, min_latency * config.max_idle_ratio);
        let target = config.target_latency.max(idle_latency * config.target_slowdown);
        let interval = (now - self.sampled_at).min(latency.max(config.max_sample_interval));
        let ratio = latency.div_duration_f64(target).min(config.max_latency_ratio);
        // The time before `interval` had no calls.
        let initial_share = self.get_share(now - interval);
        let exponent = (1.0 - ratio) * interval.div_duration_f64(config.time_constant);
        self.share = Share((initial_share.0 * exponent.exp()).clamp(config.min_share.0, 1.0));
        self.sampled_at = self.sampled_at.max(now);
    }

    /// Returns the share that bulk transfers may use.
    pub fn get_share(&self, now: Instant) -> Share {
        let exponent = (now - self.sampled_at).div_duration_f64(self.config.time_constant);
        Share((self.share.0 * exponent.exp()).min(1.0))
    }

    /// Returns the lowest recent latency, `latency` included.
    fn update_minimum(&mut self, now: Instant, latency: Duration) -> Duration {
        let [previous, current] = &mut self.minimums;
        if now >= self.period_ends_at {
            *previous = std::mem::replace(current, latency);
            self.period_ends_at = now + self.config.minimum_period;
        }
        *current = latency.min(*current);
        (*previous).min(*current)
    }
}
