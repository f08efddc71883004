//! The rate of calls that a server states in its replies, from which clients decide to forward.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use tuplelog_protocol::timing::SERVERS;

/// Each thread has a clone, and reads the rate of all of them.
#[derive(Clone)]
pub(super) struct CallRateMeter {
    total_count: Arc<AtomicU64>,
    window_start: Instant,
    window_start_count: u64,
    rate: u32,
}

impl CallRateMeter {
    pub fn new(now: Instant) -> Self {
        Self { total_count: Arc::default(), window_start: now, window_start_count: 0, rate: 0 }
    }

    pub fn record_calls(&mut self, now: Instant, call_count: usize) {
        if call_count > 0 {
            self.total_count.fetch_add(call_count as u64, Ordering::Relaxed);
        }
        let elapsed = now - self.window_start;
        if elapsed >= SERVERS.call_rate_window {
            let count = self.total_count.load(Ordering::Relaxed);
            self.rate = ((count - self.window_start_count) as f64 / elapsed.as_secs_f64()) as u32;
            (self.window_start, self.window_start_count) = (now, count);
        }
    }

    /// Returns the calls per second in the last complete window.
    pub fn get_rate(&self) -> u32 {
        self.rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_sums_all_threads_and_falls_when_calls_end() {
        let start = Instant::now();
        let mut meter = CallRateMeter::new(start);
        meter.clone().record_calls(start, 700);
        meter.record_calls(start + SERVERS.call_rate_window, 300);
        assert_eq!(meter.get_rate(), 4000);
        meter.record_calls(start + 2 * SERVERS.call_rate_window, 0);
        assert_eq!(meter.get_rate(), 0);
    }
}
