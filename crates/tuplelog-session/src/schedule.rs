//! Decides when a checkpoint is due, from what a replay since the last one would cost.

use std::ops::Sub;
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::space::SpaceLimits;

/// What a determinant or a match retains besides payload. It makes the retention limit bound the
/// memory of the shards and of a replay, even for a process that only polls an empty space.
const RECORD_OVERHEAD_BYTES: u64 = 128;
/// A checkpoint is due before the log has this many determinants.
const MAX_DETERMINANT_COUNT: u64 = 250_000;
/// The assumed download rate of one process while its whole rack recovers.
const FETCH_BYTES_PER_SECOND: f64 = 100e6;
/// The assumed cost of answering one call from the log.
const REPLAY_SECONDS_PER_CALL: f64 = 5e-6;
/// How long the shards may take to learn of a checkpoint and to report the pressure after it.
pub(crate) const TRIM_DELAY: Duration = Duration::from_secs(3);
/// Under pressure, retaining this much and twice the last checkpoint is worth one without that delay.
pub(crate) const PRESSURE_RETAINED_BYTES: u64 = 1 << 20;
/// A checkpoint is due at a random fraction of each limit, so that processes drift apart.
const MIN_DUE_FRACTION: f64 = 0.7;
const MAX_DUE_FRACTION: f64 = 0.95;

/// What a process has done since it was opened.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    compute_time: Duration,
    call_count: u64,
    determinant_count: u64,
    retained_bytes: u64,
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            compute_time: self.compute_time.saturating_sub(earlier.compute_time),
            call_count: self.call_count - earlier.call_count,
            determinant_count: self.determinant_count - earlier.determinant_count,
            retained_bytes: self.retained_bytes - earlier.retained_bytes,
        }
    }
}

pub(crate) struct CheckpointSchedule {
    limits: SpaceLimits,
    usage: Usage,
    /// Since when the program has been computing; `None` while it waits for the session.
    computing_since: Option<Instant>,
    /// The usage that the newest checkpoint covers, committed or not.
    started_usage: Usage,
    /// The usage that the last committed checkpoint covers.
    committed_usage: Usage,
    committed_at: Instant,
    /// How long the next checkpoint is expected to take to commit, and then to download.
    transfer_time: Duration,
    /// The length of the last committed checkpoint.
    checkpoint_bytes: u64,
    due_fraction: f64,
}

impl CheckpointSchedule {
    pub fn new(
        now: Instant,
        limits: SpaceLimits,
        checkpoint_bytes: u64,
        random: &mut fastrand::Rng,
    ) -> Self {
        Self {
            limits,
            usage: Usage::default(),
            computing_since: None,
            started_usage: Usage::default(),
            committed_usage: Usage::default(),
            committed_at: now,
            transfer_time: 2 * estimate_fetch_time(checkpoint_bytes),
            checkpoint_bytes,
            due_fraction: draw_due_fraction(random),
        }
    }

    pub fn start_computing(&mut self, now: Instant) {
        self.computing_since = Some(now);
    }

    /// Time spent in calls does not count, because a replay does not wait.
    pub fn stop_computing(&mut self, now: Instant) {
        self.usage = self.get_usage(now);
        self.computing_since = None;
    }

    pub fn record_call(&mut self, determinant_count: usize) {
        self.usage.call_count += 1;
        self.usage.determinant_count += determinant_count as u64;
        self.usage.retained_bytes += determinant_count as u64 * RECORD_OVERHEAD_BYTES;
    }

    pub fn record_match(&mut self, length: usize) {
        self.usage.retained_bytes += length as u64 + RECORD_OVERHEAD_BYTES;
    }

    /// Returns the usage that a checkpoint of the current state covers.
    pub fn record_checkpoint_start(&mut self, now: Instant) -> Usage {
        self.started_usage = self.get_usage(now);
        self.started_usage
    }

    pub fn record_commit(
        &mut self,
        now: Instant,
        usage: Usage,
        upload_time: Duration,
        length: u64,
        random: &mut fastrand::Rng,
    ) {
        self.committed_usage = usage;
        self.committed_at = now;
        self.transfer_time = upload_time + estimate_fetch_time(length);
        self.checkpoint_bytes = length;
        self.due_fraction = draw_due_fraction(random);
    }

    pub fn get_retained_bytes(&self) -> u64 {
        (self.usage - self.committed_usage).retained_bytes
    }

    pub fn get_retention_limit_bytes(&self) -> u64 {
        self.limits.retention_limit_bytes
    }

    /// Returns whether a checkpoint is due even if one is uploading. Otherwise a program that
    /// follows the schedule could reach the retention limit with nothing to wait for.
    pub fn is_urgent(&self) -> bool {
        // The other half of the limit is for the calls that are made during the upload.
        let retained_bytes = (self.usage - self.started_usage).retained_bytes;
        self.is_near(retained_bytes as f64, self.limits.retention_limit_bytes as f64 / 2.0)
    }

    /// Returns whether a checkpoint is due, provided that none is uploading.
    pub fn is_due(&self, now: Instant, pressure: Pressure) -> bool {
        let unsaved = self.get_usage(now) - self.committed_usage;
        let budget = self.limits.replay_budget;
        // Without the cap, a large checkpoint would be due again as soon as it has committed.
        let transfer_time = self.transfer_time.min(budget / 2);
        let replay_seconds = unsaved.compute_time.as_secs_f64()
            + estimate_fetch_time(unsaved.retained_bytes).as_secs_f64()
            + unsaved.call_count as f64 * REPLAY_SECONDS_PER_CALL
            + transfer_time.as_secs_f64();
        // A consumer can empty a full space within the delay and then block, and pin all of it.
        let could_free_space = (unsaved.call_count > 0 && now >= self.committed_at + TRIM_DELAY)
            || unsaved.retained_bytes >= PRESSURE_RETAINED_BYTES.max(2 * self.checkpoint_bytes);
        self.is_near(replay_seconds, budget.as_secs_f64())
            || self.is_near(unsaved.determinant_count as f64, MAX_DETERMINANT_COUNT as f64)
            || (pressure >= Pressure::High && could_free_space)
    }

    fn is_near(&self, amount: f64, limit: f64) -> bool {
        amount >= limit * self.due_fraction
    }

    fn get_usage(&self, now: Instant) -> Usage {
        let elapsed = self.computing_since.map_or(Duration::ZERO, |since| now - since);
        Usage { compute_time: self.usage.compute_time + elapsed, ..self.usage }
    }
}

fn estimate_fetch_time(length: u64) -> Duration {
    Duration::from_secs_f64(length as f64 / FETCH_BYTES_PER_SECOND)
}

fn draw_due_fraction(random: &mut fastrand::Rng) -> f64 {
    MIN_DUE_FRACTION + random.f64() * (MAX_DUE_FRACTION - MIN_DUE_FRACTION)
}
