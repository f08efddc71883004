//! Notices that a client no longer repeats a refused request.

use std::time::{Duration, Instant};

/// A silent client has crashed or is paused, and holds up no other. The timeout is twice its last
/// interval, within these limits, because the intervals grow with the load.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub(super) struct RepetitionTimer {
    last_seen_at: Instant,
    silence_timeout: Duration,
}

impl RepetitionTimer {
    pub fn restart(previous: Option<Self>, now: Instant) -> Self {
        let interval = previous.map_or(Duration::ZERO, |timer| now - timer.last_seen_at);
        let silence_timeout = (2 * interval).clamp(MIN_SILENCE_TIMEOUT, MAX_SILENCE_TIMEOUT);
        Self { last_seen_at: now, silence_timeout }
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        now >= self.last_seen_at + self.silence_timeout
    }

    /// Returns whether the request may be forgotten. It is then also silent.
    pub fn is_expired(&self, now: Instant) -> bool {
        now >= self.last_seen_at + MAX_SILENCE_TIMEOUT
    }
}
