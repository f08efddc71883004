//! The period of peer checkpoints, from what the last ones cost (R30).
//!
//! The cost is the pause of the program, the processor time of the transfer on both machines, and the
//! time by which calls were slower during the transfer than between transfers.
//!
//! In a coupled job the pause of one process stalls all, so pauses at different times would add up.
//! Each period is a power of two times the shortest, and starts at a multiple of itself on the wall
//! clock. So processes pause together without agreeing on a period: whenever one with a longer period
//! pauses, those with shorter ones do too.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::agent::PeerCheckpointConfig;
use crate::checkpoint::peer_replication::TransferCost;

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

/// The time that the program has waited in some calls.
#[derive(Default)]
struct Waits {
    count: u32,
    time: Duration,
}

pub(crate) struct CheckpointPeriod {
    pub config: PeerCheckpointConfig,
    /// The instant of `config.unix_time`.
    clock_origin: Instant,
    pause: RecentMedian,
    cpu_time: RecentMedian,
    call_delay: RecentMedian,
    transfer_time: RecentMedian,
    /// When the last checkpoint reached a holder, if it has.
    held_at: Option<Instant>,
    /// The calls since the last checkpoint that began before `held_at`, and those after it.
    transfer_waits: Waits,
    other_waits: Waits,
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
            cpu_time: RecentMedian::default(),
            call_delay: RecentMedian::default(),
            transfer_time: RecentMedian::default(),
            held_at: None,
            transfer_waits: Waits::default(),
            other_waits: Waits::default(),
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

    /// The longest recent delay until a holder had a checkpoint. The deadline must hold for each.
    pub fn transfer_time(&self) -> Duration {
        self.transfer_time.samples.iter().copied().max().unwrap_or_default()
    }

    pub fn record_checkpoint(&mut self, now: Instant, pause: Duration) {
        (self.last_checkpoint_at, self.held_at) = (now, None);
        self.pause.add_sample(pause);
        let Waits { count, time } = std::mem::take(&mut self.transfer_waits);
        let other = std::mem::take(&mut self.other_waits);
        if let Some(usual_time) = other.time.checked_div(other.count) {
            self.call_delay.add_sample(time.saturating_sub(usual_time * count));
        }
    }

    pub fn record_transfer(&mut self, now: Instant, cost: TransferCost) {
        self.held_at = Some(now);
        self.transfer_time.add_sample(cost.duration);
        self.cpu_time.add_sample(cost.cpu_time);
    }

    /// Learns that the program has waited in a call from `started_at` until `now`.
    pub fn record_wait(&mut self, started_at: Instant, now: Instant) {
        let waits = match self.held_at {
            Some(held_at) if held_at <= started_at => &mut self.other_waits,
            _ => &mut self.transfer_waits,
        };
        waits.count = waits.count.saturating_add(1);
        waits.time += now - started_at;
    }

    /// Chooses the period nearest to what the samples call for, but none above `max_duration`.
    pub fn update_duration(&mut self, max_duration: Duration) {
        let config = &self.config;
        let cost = self.pause.value + self.cpu_time.value + self.call_delay.value;
        let target = (cost * config.period_per_cost)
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
