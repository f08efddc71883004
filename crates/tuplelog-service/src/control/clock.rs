//! The clock on which the control leader and the home servers measure silence.

use std::time::{Duration, Instant};

use tuplelog_protocol::timing::SERVERS;

/// How long the leader has been running in this term, not counting its own stalls.
pub(super) type Uptime = Duration;

/// A clock that stops while its owner does. A server that was paused or starved has not read the
/// renewals in its sockets, so that time is no evidence against anyone.
#[derive(Debug)]
pub struct Clock {
    last_reading: Instant,
    uptime: Uptime,
}

impl Clock {
    /// Creates a clock that reads zero at `now`.
    pub fn new(now: Instant) -> Self {
        Self { last_reading: now, uptime: Uptime::ZERO }
    }

    /// Returns the reading at `now`.
    pub fn advance_to(&mut self, now: Instant) -> Uptime {
        self.uptime += now.saturating_duration_since(self.last_reading).min(SERVERS.max_clock_step);
        self.last_reading = now;
        self.uptime
    }

    /// Returns the last reading.
    pub fn now(&self) -> Uptime {
        self.uptime
    }
}
