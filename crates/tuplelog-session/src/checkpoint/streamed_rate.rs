//! How fast a streamed checkpoint would be restored, from the transfers of this incarnation.

use std::time::{Duration, Instant};

/// The time of a shorter transfer is mostly latency.
const MIN_SAMPLE_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Default)]
pub(crate) struct StreamedRate {
    download_started_at: Option<Instant>,
    download_seconds_per_byte: Option<f64>,
    /// A flush writes every replica, so it stands for a download only as an upper bound.
    flush_seconds_per_byte: Option<f64>,
}

impl StreamedRate {
    pub fn record_download_step(&mut self, now: Instant, offset: u64) {
        let started_at = *self.download_started_at.get_or_insert(now);
        self.download_seconds_per_byte = measure_seconds_per_byte(offset, now - started_at);
    }

    pub fn record_flush(&mut self, length: u64, duration: Duration) {
        self.flush_seconds_per_byte =
            measure_seconds_per_byte(length, duration).or(self.flush_seconds_per_byte);
    }

    pub fn estimate_download_time(&self, length: u64) -> Option<Duration> {
        let seconds_per_byte = self.download_seconds_per_byte.or(self.flush_seconds_per_byte)?;
        Some(Duration::from_secs_f64(seconds_per_byte * length as f64))
    }
}

fn measure_seconds_per_byte(length: u64, duration: Duration) -> Option<f64> {
    (length >= MIN_SAMPLE_BYTES).then(|| duration.as_secs_f64() / length as f64)
}
