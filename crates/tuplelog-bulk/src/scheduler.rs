//! Grants the pieces of bulk transfers in deadline order, within a window of bytes in flight.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::Share;

/// The tuning of a [`BulkScheduler`].
#[derive(Clone, Copy, Debug)]
pub struct SchedulerConfig {
    /// The bytes in flight at [`Share::FULL`].
    pub max_window_bytes: u64,
    /// The floor of the share for a piece whose deadline has come.
    pub min_due_share: Share,
    /// The longest pause after a piece, so that a stall of the device is not multiplied.
    pub max_pause: Duration,
}

impl SchedulerConfig {
    /// Returns the default tuning for `max_window_bytes`.
    pub const fn new(max_window_bytes: u64) -> Self {
        Self { max_window_bytes, min_due_share: Share(0.25), max_pause: Duration::from_secs(1) }
    }
}

/// A piece that is in flight.
#[derive(Debug)]
#[must_use = "the window stays occupied until `complete_grant`"]
pub struct Grant {
    length: u64,
    granted_at: Instant,
}

/// The pieces that wait for a device. `T` identifies one to the caller.
///
/// A window that is smaller than a piece admits one piece at a time, and pauses after it for so
/// long that the mean number of bytes in flight is the window.
#[derive(Debug)]
pub struct BulkScheduler<T> {
    config: SchedulerConfig,
    /// The length and the token of each piece, by deadline and order of arrival.
    waiting: BTreeMap<(Instant, u64), (u64, T)>,
    arrival_count: u64,
    in_flight_bytes: u64,
    /// The piece that completed last, and when.
    last_completion: Option<(Grant, Instant)>,
}

impl<T> BulkScheduler<T> {
    /// Creates an empty scheduler.
    pub fn new(config: SchedulerConfig) -> Self {
        assert!(config.max_window_bytes > 0 && config.min_due_share <= Share::FULL, "{config:?}");
        let waiting = BTreeMap::new();
        Self { config, waiting, arrival_count: 0, in_flight_bytes: 0, last_completion: None }
    }

    /// Queues a piece of `length` bytes of a transfer that should end by `deadline`.
    pub fn push_piece(&mut self, deadline: Instant, length: u64, token: T) {
        self.arrival_count += 1;
        self.waiting.insert((deadline, self.arrival_count), (length, token));
    }

    /// Drops the waiting pieces whose token does not satisfy `is_kept`.
    pub fn retain_pieces(&mut self, mut is_kept: impl FnMut(&T) -> bool) {
        self.waiting.retain(|_, (_, token)| is_kept(token));
    }

    /// Lets the waiting pieces for which `get_key` has a key exchange their positions, so that they are granted
    /// in the order of their keys. The other pieces keep theirs.
    pub fn sort_pieces<K: Ord>(&mut self, get_key: impl Fn(&T) -> Option<K>) {
        let selected = self.waiting.extract_if(.., |_, (_, token)| get_key(token).is_some());
        let (positions, mut pieces): (Vec<_>, Vec<_>) = selected.unzip();
        pieces.sort_by_key(|(_, token)| get_key(token));
        self.waiting.extend(positions.into_iter().zip(pieces));
    }

    /// Returns the total length of the waiting pieces.
    pub fn sum_waiting_bytes(&self) -> u64 {
        self.waiting.values().map(|(length, _)| length).sum()
    }

    /// Returns whether no piece has been in flight after `time`.
    pub fn is_idle_since(&self, time: Instant) -> bool {
        self.in_flight_bytes == 0
            && self.last_completion.as_ref().is_none_or(|(_, completed_at)| *completed_at <= time)
    }

    /// Returns the piece with the earliest deadline, if it may start now.
    pub fn poll_grant(&mut self, now: Instant, share: Share) -> Option<(T, Grant)> {
        self.poll_timeout(now, share).filter(|start_at| *start_at <= now)?;
        let (_, (length, token)) = self.waiting.pop_first()?;
        self.in_flight_bytes += length;
        Some((token, Grant { length, granted_at: now }))
    }

    /// Learns that a piece has left the device, whether or not it succeeded.
    pub fn complete_grant(&mut self, now: Instant, grant: Grant) {
        self.in_flight_bytes -= grant.length;
        self.last_completion = Some((grant, now));
    }

    /// Returns when to call [`Self::poll_grant`], unless no piece waits or a grant must complete first.
    pub fn poll_timeout(&self, now: Instant, share: Share) -> Option<Instant> {
        let (&(deadline, _), &(length, _)) = self.waiting.first_key_value()?;
        let window_bytes = self.get_window_bytes(now, share, deadline);
        if self.in_flight_bytes > 0 {
            return (self.in_flight_bytes + length <= window_bytes).then_some(now);
        }
        let Some((grant, completed_at)) = &self.last_completion else { return Some(now) };
        let pause_ratio = grant.length.saturating_sub(window_bytes) as f64 / window_bytes as f64;
        let pause = (*completed_at - grant.granted_at).mul_f64(pause_ratio);
        let start_at = *completed_at + pause.min(self.config.max_pause);
        Some(if now < deadline { start_at.min(deadline) } else { start_at })
    }

    /// Returns the bytes that may be in flight when a piece with `deadline` starts.
    pub fn get_window_bytes(&self, now: Instant, share: Share, deadline: Instant) -> u64 {
        let floor = if deadline <= now { self.config.min_due_share.0 } else { 0.0 };
        (self.config.max_window_bytes as f64 * share.0.max(floor)).ceil() as u64
    }
}
