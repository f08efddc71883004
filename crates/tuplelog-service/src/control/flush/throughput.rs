//! Measures how fast the servers store chunks while they have any to store.

use std::time::Duration;

use tuplelog_protocol::timing::SERVERS;

use crate::control::clock::Uptime;

#[derive(Default)]
pub(super) struct BusyThroughput {
    byte_count: f64,
    busy_seconds: f64,
    last_stored_at: Uptime,
}

impl BusyThroughput {
    /// Counts `length` bytes that were stored between `started_at` and `now`.
    pub fn record_bytes(&mut self, length: u64, started_at: Uptime, now: Uptime) {
        let busy_time = now - started_at.max(self.last_stored_at);
        let weight = 0.5_f64.powf(busy_time.div_duration_f64(SERVERS.load_average_window));
        self.byte_count = self.byte_count * weight + length as f64;
        self.busy_seconds = self.busy_seconds * weight + busy_time.as_secs_f64();
        self.last_stored_at = now;
    }

    pub fn last_stored_at(&self) -> Uptime {
        self.last_stored_at
    }

    /// Returns `None` if `byte_count` is positive and nothing has been measured.
    pub fn estimate_time(&self, byte_count: u64) -> Option<Duration> {
        let bytes_per_second =
            if byte_count == 0 { 1 } else { self.get_bytes_per_second()?.max(1) };
        Some(Duration::from_secs(byte_count.div_ceil(bytes_per_second)))
    }

    pub fn get_bytes_per_second(&self) -> Option<u64> {
        (self.busy_seconds > 0.0).then(|| (self.byte_count / self.busy_seconds).ceil() as u64)
    }
}
