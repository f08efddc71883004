//! The delay between connection attempts.

use std::time::Duration;

use tuplelog_protocol::timing::POLLING;

/// An exponential backoff from 20 ms to 1 s, with jitter. Replace it by the default after a success.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    ceiling: Duration,
}

impl Backoff {
    /// Records a failure, and returns how long to wait before the next attempt.
    pub fn next_delay(&mut self) -> Duration {
        self.ceiling = (2 * self.ceiling).clamp(POLLING.min_backoff, POLLING.max_backoff);
        self.ceiling.mul_f32(0.5 + fastrand::f32() / 2.0)
    }
}
