//! Measures how fast the servers store chunks while they have any to store.

use std::time::Duration;

use crate::control::clock::Uptime;

#[derive(Default)]
pub(super) struct BusyThroughput {
    byte_count: f64,
    busy_seconds: f64,
    last_stored_at: Uptime,
}

impl BusyThroughput {
    /// Counts a chunk that is stored now. Earlier ones lose half of their weight in each
    /// `half_life` of busy time.
    pub fn record_chunk(&mut self, length: u64, sent_at: Uptime, now: Uptime, half_life: Duration) {
        let busy_time = now - sent_at.max(self.last_stored_at);
        let weight = 0.5_f64.powf(busy_time.div_duration_f64(half_life));
        self.byte_count = self.byte_count * weight + length as f64;
        self.busy_seconds = self.busy_seconds * weight + busy_time.as_secs_f64();
        self.last_stored_at = now;
    }

    pub fn last_stored_at(&self) -> Uptime {
        self.last_stored_at
    }

    pub fn get_bytes_per_second(&self) -> Option<u64> {
        (self.busy_seconds > 0.0).then(|| (self.byte_count / self.busy_seconds).ceil() as u64)
    }
}
