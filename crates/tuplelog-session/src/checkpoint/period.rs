//! The period of peer checkpoints (R30).
//!
//! It is what the recovery target leaves beside the transfer and the download, or less for a hot standby
//! if checkpoints are nearly free. Their measured cost and the link bound it from below, and the deadline from above.
//!
//! The program stalls during its pause, and while its calls wait in the queue of the link. The cost is that,
//! plus the processor time of the transfer on both machines.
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
use tuplelog_protocol::recovery_time::{PeriodLimit, RecoveryForecast};

use crate::agent::PeerCheckpointConfig;

/// The number of the shortest alignments in `min_period`.
const MAX_ALIGNMENTS_PER_MIN_PERIOD: u32 = 8;
/// The rest of the recovery target is for the variation of steps and transfers.
const TARGET_FRACTION: f64 = 0.9;
/// The first checkpoint allocates its buffers, and so costs about this many times what later ones do.
const FIRST_COST_FACTOR: u32 = 8;

/// The last three samples.
#[derive(Default)]
struct RecentSamples(VecDeque<Duration>);

impl RecentSamples {
    fn add_sample(&mut self, sample: Duration) {
        self.0.truncate(2);
        self.0.push_front(sample);
    }

    fn add_cost(&mut self, cost: Duration) {
        self.add_sample(if self.0.is_empty() { cost / FIRST_COST_FACTOR } else { cost });
    }

    /// It ignores one outlier.
    fn compute_median(&self) -> Duration {
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort();
        sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}

/// What the space and the job ask of the period.
#[derive(Clone, Copy)]
pub(crate) struct PeriodGoal {
    pub recovery_target: Duration,
    /// Whether a replacement replays before the lease has ended, so that the replay is most of a recovery.
    pub has_hot_standby: bool,
}

pub(crate) struct CheckpointPeriod {
    config: PeerCheckpointConfig,
    goal: PeriodGoal,
    /// The instant of `config.unix_time`.
    clock_origin: Instant,
    pauses: RecentSamples,
    /// The same without the first.
    later_pauses: RecentSamples,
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
    /// How long after the end of the previous period that checkpoint was saved.
    save_delay: Duration,
    /// How long that checkpoint has waited for its turn on the link, once a holder has it.
    wait_time: Option<Duration>,
    ends_at: Instant,
    limit: PeriodLimit,
}

impl CheckpointPeriod {
    pub fn new(
        config: PeerCheckpointConfig,
        goal: PeriodGoal,
        clock_origin: Instant,
        now: Instant,
    ) -> Self {
        config.assert_valid();
        Self {
            config,
            goal,
            clock_origin,
            pauses: RecentSamples::default(),
            later_pauses: RecentSamples::default(),
            cpu_times: RecentSamples::default(),
            call_delays: RecentSamples::default(),
            transfer_times: RecentSamples::default(),
            mean_transfer_time: None,
            queue_delay: Duration::ZERO,
            call_delay: Duration::ZERO,
            last_checkpoint_at: now,
            save_delay: Duration::ZERO,
            wait_time: None,
            ends_at: now + config.min_period,
            limit: PeriodLimit::Program,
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
    /// so only the pause limits how often it saves. The replay of one short period saves nothing.
    pub fn get_replay_end(&self) -> Instant {
        self.last_checkpoint_at + self.get_replay_duration()
    }

    pub fn get_replay_duration(&self) -> Duration {
        (self.estimate_pause() * self.config.max_period_per_cost).max(2 * self.config.min_period)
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
        self.save_delay = now.saturating_duration_since(self.ends_at);
        (self.last_checkpoint_at, self.wait_time) = (now, None);
        if !self.pauses.0.is_empty() {
            self.later_pauses.add_sample(pause);
        }
        self.pauses.add_cost(pause);
        self.call_delays.add_sample(std::mem::take(&mut self.call_delay));
    }

    /// Starts the period of the last checkpoint again, at `now`.
    pub fn restart_at(&mut self, now: Instant) {
        (self.last_checkpoint_at, self.save_delay) = (now, Duration::ZERO);
    }

    /// Learns that a checkpoint has existed on this machine alone for `duration`.
    pub fn record_transfer(&mut self, duration: Duration, cost: TransferCost) {
        let TransferCost { cpu_time, wait_time, mean_duration, queue_delay } = cost;
        (self.wait_time, self.queue_delay) = (Some(wait_time), queue_delay);
        self.transfer_times.add_sample(duration);
        self.cpu_times.add_cost(cpu_time);
        self.mean_transfer_time = Some(mean_duration);
    }

    /// Learns that the program has waited in a call for `duration`.
    pub fn record_wait(&mut self, duration: Duration) {
        self.call_delay += duration.min(self.queue_delay);
    }

    /// Chooses the end that the samples call for, but no period above `max_duration`.
    /// `expected_transfer_time` stands for the samples until there is one.
    pub fn update_end(&mut self, max_duration: Duration, expected_transfer_time: Duration) {
        let config = self.config;
        let stall = self.pauses.compute_median() + self.call_delays.compute_median();
        let cost = stall + self.cpu_times.compute_median();
        let transfer_time = self.mean_transfer_time.unwrap_or(expected_transfer_time);
        let cost_bound =
            (stall * config.min_period_per_stall).max(cost * config.min_period_per_cost);
        let link_bound = transfer_time * config.min_period_per_transfer;
        let target_duration = self
            .goal
            .recovery_target
            .mul_f64(TARGET_FRACTION)
            .saturating_sub(self.estimate_fixed_time());
        self.limit = match cost_bound.max(link_bound) {
            bound if bound <= target_duration => PeriodLimit::Program,
            bound if bound == link_bound => PeriodLimit::Link,
            _ => PeriodLimit::Cost,
        };
        let max_duration = max_duration.max(config.min_period);
        let min_duration = cost_bound.max(link_bound).clamp(config.min_period, max_duration);
        let duration = match self.goal.has_hot_standby {
            // Only a checkpoint shows what the next ones will cost.
            _ if self.pauses.0.is_empty() => min_duration,
            true => target_duration.min(cost * config.max_period_per_cost),
            false => target_duration,
        };
        let duration = duration.clamp(min_duration, max_duration);
        let alignment = self.choose_alignment(duration);
        // The program saves at the end of a step, and that delay must not lengthen every period.
        let starts_at = self.last_checkpoint_at - self.save_delay.min(duration / 2);
        let earliest_end =
            starts_at + self.wait_time.unwrap_or_default() + min_duration + alignment / 2;
        let end =
            earliest_end.max(starts_at + duration).min(self.last_checkpoint_at + max_duration);
        self.ends_at = self.round_down(end, alignment);
    }

    /// Returns what a recovery takes besides the replay of one period: that of the time until a holder has
    /// the next checkpoint, and a download, which shares a link as the transfers do.
    fn estimate_fixed_time(&self) -> Duration {
        self.transfer_times.compute_median() + self.mean_transfer_time.unwrap_or_default()
    }

    /// Returns the forecast for a period whose replay takes `replay_time`, once a transfer has been measured.
    pub fn forecast_recovery(&self, replay_time: Duration) -> Option<RecoveryForecast> {
        let time = replay_time + self.estimate_fixed_time();
        self.mean_transfer_time.map(|_| RecoveryForecast { time, limit: self.limit })
    }

    /// Returns the pause without the allocation of a buffer, and without the wait for a core, which
    /// alignment itself may cause.
    fn estimate_pause(&self) -> Duration {
        self.later_pauses.0.iter().copied().min().unwrap_or_default()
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
