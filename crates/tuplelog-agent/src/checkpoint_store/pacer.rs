//! The rate at which one machine sends checkpoints.
//!
//! TCP fills the queue of the slowest link, and every call of every worker on the machine would wait
//! in it. So the rate falls while the transfers see a queue, and rises again while they see none.

use std::time::{Duration, Instant};

/// The tuning of a [`Pacer`].
#[derive(Clone, Debug)]
pub struct PacerConfig {
    /// The highest rate.
    pub max_bytes_per_second: f64,
    /// The rate that transfers keep on a congested network, because recovery depends on them.
    pub min_bytes_per_second: f64,
    /// The rate also stays high enough to send one checkpoint of every local worker in this time.
    pub max_round_time: Duration,
    /// The rate falls while packets queue for longer than this.
    pub target_queue_delay: Duration,
    /// The shortest time between two changes of the rate.
    pub adjustment_interval: Duration,
    /// The factor of one decrease.
    pub decrease_factor: f64,
    /// The factor of one increase.
    pub increase_factor: f64,
    /// The unused rate of this much time may be spent at once, which makes up for late timers.
    pub burst_time: Duration,
}

impl PacerConfig {
    /// Returns the default tuning.
    pub fn new(max_bytes_per_second: u64) -> Self {
        Self {
            max_bytes_per_second: max_bytes_per_second as f64,
            min_bytes_per_second: max_bytes_per_second as f64 / 10.0,
            max_round_time: Duration::from_secs(4),
            target_queue_delay: Duration::from_millis(2),
            adjustment_interval: Duration::from_millis(10),
            decrease_factor: 0.8,
            increase_factor: 1.02,
            burst_time: Duration::from_millis(3),
        }
    }
}

/// Gives each piece of every transfer its time to be sent.
pub struct Pacer {
    config: PacerConfig,
    bytes_per_second: f64,
    next_send_at: Instant,
    next_adjustment_at: Instant,
}

impl Pacer {
    /// Creates a pacer at its highest rate.
    pub fn new(now: Instant, config: PacerConfig) -> Self {
        let bytes_per_second = config.max_bytes_per_second;
        Self { config, bytes_per_second, next_send_at: now, next_adjustment_at: now }
    }

    /// Returns when `length` more bytes may be sent.
    pub fn reserve_bytes(&mut self, now: Instant, length: usize) -> Instant {
        let send_at = self.next_send_at.max(now - self.config.burst_time);
        self.next_send_at =
            send_at + Duration::from_secs_f64(length as f64 / self.bytes_per_second);
        send_at
    }

    /// Learns by how much the round-trip time of a transfer exceeds the lowest of its connection.
    /// `round_bytes` is the length of the newest checkpoints of all local workers.
    pub fn adjust_rate(&mut self, now: Instant, delay: Duration, round_bytes: u64) {
        if now < self.next_adjustment_at {
            return;
        }
        let config = &self.config;
        let factor = if delay > config.target_queue_delay {
            config.decrease_factor
        } else {
            config.increase_factor
        };
        let needed_rate = round_bytes as f64 / config.max_round_time.as_secs_f64();
        self.bytes_per_second = (self.bytes_per_second * factor)
            .max(needed_rate)
            .clamp(config.min_bytes_per_second, config.max_bytes_per_second);
        self.next_adjustment_at = now + config.adjustment_interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE_BYTES: usize = 128 << 10;

    /// Sends through a link with a FIFO queue. Returns the rate and the longest delay after a warm-up.
    fn run_link(link_bytes_per_second: f64, round_bytes: u64) -> (f64, Duration) {
        let mut now = Instant::now();
        let mut pacer = Pacer::new(now, PacerConfig::new(600_000_000));
        let mut drained_at = now;
        let [_, result] = [(); 2].map(|()| {
            let (started_at, mut max_delay) = (now, Duration::ZERO);
            for _ in 0..5000 {
                now = now.max(pacer.reserve_bytes(now, PIECE_BYTES));
                max_delay = max_delay.max(drained_at - now);
                pacer.adjust_rate(now, drained_at - now, round_bytes);
                drained_at = drained_at.max(now)
                    + Duration::from_secs_f64(PIECE_BYTES as f64 / link_bytes_per_second);
            }
            (5000.0 * PIECE_BYTES as f64 / (now - started_at).as_secs_f64(), max_delay)
        });
        result
    }

    #[test]
    fn rate_uses_most_of_a_slow_link_without_filling_its_queue() {
        let (rate, delay) = run_link(125e6, 160_000_000);
        assert!(rate > 90e6 && delay < Duration::from_millis(5), "{rate} {delay:?}");
    }

    #[test]
    fn rate_stays_between_its_limits() {
        let cases = [(10e9, 0), (10e6, 0), (125e6, 800_000_000)];
        let rates = cases.map(|(link, round_bytes)| (run_link(link, round_bytes).0 / 1e7).round());
        assert_eq!(rates, [60.0, 6.0, 20.0]);
    }
}
