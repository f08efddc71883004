//! The period of peer checkpoints, from what the last ones cost.
//!
//! In a coupled job the pause of one process stalls all, so pauses at different times would add up.
//! Each period is a power of two times the shortest, and starts at a multiple of itself on the wall
//! clock. So processes pause together without agreeing on a period: whenever one with a longer period
//! pauses, those with shorter ones do too.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::agent::PeerCheckpointConfig;

/// The median of the last three samples, which ignores one outlier.
#[derive(Default)]
struct RecentMedian {
    samples: VecDeque<Duration>,
    value: Duration,
}

impl RecentMedian {
    fn add_sample(&mut self, sample: Duration) {
        self.samples.truncate(2);
        self.samples.push_front(sample);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort();
        self.value = sorted[(sorted.len() - 1) / 2];
    }
}

pub(crate) struct CheckpointPeriod {
    pub config: PeerCheckpointConfig,
    /// The instant of `config.unix_time`.
    clock_origin: Instant,
    pause: RecentMedian,
    transfer_time: RecentMedian,
    duration: Duration,
    last_checkpoint_at: Instant,
    ends_at: Instant,
}

impl CheckpointPeriod {
    pub fn new(config: PeerCheckpointConfig, clock_origin: Instant, now: Instant) -> Self {
        let mut period = Self {
            config,
            clock_origin,
            pause: RecentMedian::default(),
            transfer_time: RecentMedian::default(),
            duration: config.min_period,
            last_checkpoint_at: now,
            ends_at: now,
        };
        period.update_duration(config.min_period);
        period
    }

    pub fn duration(&self) -> Duration {
        self.duration
    }

    /// The end of the period of the last checkpoint.
    pub fn ends_at(&self) -> Instant {
        self.ends_at
    }

    /// The usual delay until a holder has a checkpoint.
    pub fn transfer_time(&self) -> Duration {
        self.transfer_time.value
    }

    pub fn record_checkpoint(&mut self, now: Instant, pause: Duration) {
        self.last_checkpoint_at = now;
        self.pause.add_sample(pause);
    }

    pub fn record_transfer(&mut self, transfer_time: Duration) {
        self.transfer_time.add_sample(transfer_time);
    }

    /// Chooses the period nearest to what the samples call for, but none above `max_duration`.
    pub fn update_duration(&mut self, max_duration: Duration) {
        let config = &self.config;
        let target = (self.pause.value * config.period_per_pause)
            .max(self.transfer_time.value * config.period_per_transfer);
        let limit = target.mul_f64(std::f64::consts::SQRT_2).min(max_duration);
        self.duration = config.min_period;
        while 2 * self.duration <= limit {
            self.duration *= 2;
        }
        let unix_time = config.unix_time + (self.last_checkpoint_at - self.clock_origin);
        let elapsed =
            Duration::from_nanos((unix_time.as_nanos() % self.duration.as_nanos()) as u64);
        self.ends_at = self.last_checkpoint_at + (self.duration - elapsed);
    }
}
