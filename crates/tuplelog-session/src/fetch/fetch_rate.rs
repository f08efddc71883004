//! How fast a replay would download its payloads, from the large values that the process has fetched.

use std::time::{Duration, Instant};

/// The share of one process while its whole rack recovers, however fast it downloads alone.
const MAX_BYTES_PER_SECOND: f64 = 100e6;
/// A download that spans a failover says little about the network.
const MIN_BYTES_PER_SECOND: f64 = 5e6;
/// The time of a smaller download is mostly latency, which a replay hides by prefetching.
const MIN_SAMPLE_BYTES: usize = 1 << 20;
const SAMPLE_WEIGHT: f64 = 0.125;

#[derive(Default)]
pub(crate) struct FetchRate {
    /// An exponential moving average.
    seconds_per_byte: f64,
    /// When the fetch of the next payload of a live call began.
    started_at: Option<Instant>,
}

impl FetchRate {
    pub fn start_timer(&mut self, now: Instant) {
        self.started_at = Some(now);
    }

    pub fn record_payload(&mut self, now: Instant, length: usize) {
        let Some(started_at) = &mut self.started_at else { return };
        let elapsed = now - std::mem::replace(started_at, now);
        if length >= MIN_SAMPLE_BYTES {
            let sample = (elapsed.as_secs_f64() / length as f64).min(1.0 / MIN_BYTES_PER_SECOND);
            self.seconds_per_byte += SAMPLE_WEIGHT * (sample - self.seconds_per_byte);
        }
    }

    pub fn estimate_time(&self, length: u64) -> Duration {
        Duration::from_secs_f64(
            length as f64 * self.seconds_per_byte.max(1.0 / MAX_BYTES_PER_SECOND),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_slow_downloads_of_large_values_only() {
        for (length, milliseconds, expected_seconds) in
            [(1000, 200, 1), (2_000_000, 1, 1), (2_000_000, 200, 10)]
        {
            let (mut rate, mut now) = (FetchRate::default(), Instant::now());
            rate.start_timer(now);
            for _ in 0..50 {
                now += Duration::from_millis(milliseconds);
                rate.record_payload(now, length);
            }
            assert_eq!(
                rate.estimate_time(100_000_000).as_secs_f64().round() as u32,
                expected_seconds
            );
        }
    }
}
