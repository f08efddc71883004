//! The period of peer checkpoints, from what the last ones cost (R30).
//!
//! The cost is the pause of the program, the processor time of the transfer on both machines, and the
//! time for which calls have waited in the queue of the link.
//!
//! A checkpoint ages while it waits for the link. So that wait postpones the next checkpoint,
//! and the workers of a machine settle at different phases, each saving just before its turn.
//!
//! In a coupled job the pause of one process stalls all, so pauses at different times would add up.
//! Therefore a period ends at a multiple of an alignment on the wall clock, which is long compared to
//! the pause. Each alignment is a power of two times the shortest, so processes need not agree on one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tuplelog_protocol::peer::TransferCost;

use crate::agent::PeerCheckpointConfig;

/// The number of the shortest alignments in `min_period`.
const MAX_ALIGNMENTS_PER_MIN_PERIOD: u32 = 16;

/// The last three samples.
#[derive(Default)]
struct RecentSamples(VecDeque<Duration>);

impl RecentSamples {
    fn add_sample(&mut self, sample: Duration) {
        self.0.truncate(2);
        self.0.push_front(sample);
    }

    /// It ignores one outlier.
    fn compute_median(&self) -> Duration {
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort();
        sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}

pub(crate) struct CheckpointPeriod {
    config: PeerCheckpointConfig,
    /// The instant of `config.unix_time`.
    clock_origin: Instant,
    pauses: RecentSamples,
    cpu_times: RecentSamples,
    call_delays: RecentSamples,
    transfer_times: RecentSamples,
    /// The mean of the machine. With its own, each worker would choose another period, and they would
    /// keep meeting on the link.
    mean_transfer_time: Option<Duration>,
    /// The last [`TransferCost::queue_delay`].
    queue_delay: Duration,
    /// The time for which the calls since the last checkpoint may have waited in that queue.
    call_delay: Duration,
    last_checkpoint_at: Instant,
    /// How long that checkpoint has waited for its turn on the link, once a holder has it.
    wait_time: Option<Duration>,
    ends_at: Instant,
}

impl CheckpointPeriod {
    pub fn new(config: PeerCheckpointConfig, clock_origin: Instant, now: Instant) -> Self {
        config.assert_valid();
        Self {
            config,
            clock_origin,
            pauses: RecentSamples::default(),
            cpu_times: RecentSamples::default(),
            call_delays: RecentSamples::default(),
            transfer_times: RecentSamples::default(),
            mean_transfer_time: None,
            queue_delay: Duration::ZERO,
            call_delay: Duration::ZERO,
            last_checkpoint_at: now,
            wait_time: None,
            ends_at: now + config.min_period,
        }
    }

    pub fn get_duration(&self) -> Duration {
        self.ends_at - self.last_checkpoint_at
    }

    /// The end of the period of the last checkpoint.
    pub fn ends_at(&self) -> Instant {
        self.ends_at
    }

    /// Returns the end of that period during a replay. A second crash repeats the rest of the replay,
    /// so only the pause limits how often it saves.
    pub fn get_replay_end(&self) -> Instant {
        self.last_checkpoint_at + self.get_replay_duration()
    }

    pub fn get_replay_duration(&self) -> Duration {
        (self.estimate_pause() * self.config.period_per_cost).max(self.config.min_period)
    }

    /// Returns the longest recent delay until a holder had a checkpoint. The deadline must hold for each.
    pub fn get_max_transfer_time(&self) -> Duration {
        self.transfer_times.0.iter().copied().max().unwrap_or_default()
    }

    /// Returns whether the last checkpoint is on its way to a holder. A process whose checkpoints have
    /// not reached one may have none.
    pub fn is_in_transfer(&self) -> bool {
        self.wait_time.is_none() && self.mean_transfer_time.is_some()
    }

    /// Learns that the servers got the last checkpoint before any holder did.
    pub fn forget_holders(&mut self) {
        self.mean_transfer_time = None;
    }

    pub fn record_checkpoint(&mut self, now: Instant, pause: Duration) {
        (self.last_checkpoint_at, self.wait_time) = (now, None);
        self.pauses.add_sample(pause);
        self.call_delays.add_sample(std::mem::take(&mut self.call_delay));
    }

    /// Starts the period of the last checkpoint again, at `now`.
    pub fn restart_at(&mut self, now: Instant) {
        self.last_checkpoint_at = now;
    }

    /// Learns that a checkpoint has existed on this machine alone for `duration`.
    pub fn record_transfer(&mut self, duration: Duration, cost: TransferCost) {
        let TransferCost { cpu_time, wait_time, mean_duration, queue_delay } = cost;
        (self.wait_time, self.queue_delay) = (Some(wait_time), queue_delay);
        self.transfer_times.add_sample(duration);
        self.cpu_times.add_sample(cpu_time);
        self.mean_transfer_time = Some(mean_duration);
    }

    /// Learns that the program has waited in a call for `duration`.
    pub fn record_wait(&mut self, duration: Duration) {
        self.call_delay += duration.min(self.queue_delay);
    }

    /// Chooses the end that the samples call for, but no period above `max_duration`.
    /// `expected_transfer_time` stands for the samples until there is one.
    pub fn update_end(&mut self, max_duration: Duration, expected_transfer_time: Duration) {
        let PeerCheckpointConfig { min_period, period_per_cost, period_per_transfer, .. } =
            self.config;
        let costs = [&self.pauses, &self.cpu_times, &self.call_delays];
        let cost: Duration = costs.map(RecentSamples::compute_median).iter().sum();
        let transfer_time = self.mean_transfer_time.unwrap_or(expected_transfer_time);
        let max_duration = max_duration.max(min_period);
        let duration = (cost * period_per_cost)
            .max(transfer_time * period_per_transfer)
            .clamp(min_period, max_duration);
        let latest_end = self.last_checkpoint_at + max_duration;
        let end = self.last_checkpoint_at + self.wait_time.unwrap_or_default() + duration;
        let alignment = self.choose_alignment(duration);
        self.ends_at = self.round_down((end + alignment / 2).min(latest_end), alignment);
    }

    /// Returns the pause without the allocation of a buffer, which the first always includes, and
    /// without the wait for a core, which alignment itself may cause.
    fn estimate_pause(&self) -> Duration {
        let pauses = &self.pauses.0;
        pauses.iter().copied().min().filter(|_| pauses.len() > 1).unwrap_or_default()
    }

    fn choose_alignment(&self, duration: Duration) -> Duration {
        let min_alignment = self.estimate_pause() * self.config.alignment_per_pause;
        let mut alignment = self.config.min_period / MAX_ALIGNMENTS_PER_MIN_PERIOD;
        while alignment < min_alignment && 2 * alignment <= duration {
            alignment *= 2;
        }
        alignment
    }

    fn round_down(&self, time: Instant, alignment: Duration) -> Instant {
        let unix_time = self.config.unix_time + (time - self.clock_origin);
        time - Duration::from_nanos((unix_time.as_nanos() % alignment.as_nanos()) as u64)
    }
}
