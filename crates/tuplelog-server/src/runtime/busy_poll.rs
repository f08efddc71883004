//! Busy polling: with few clients, a thread polls for its next input instead of blocking.
//!
//! The latency of a call is then mostly the wakeups of idle cores (journal/rounds.md). With more
//! clients than cores, or with few inputs, polling would take processor time and gain little.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug)]
pub(super) struct BusyPollConfig {
    /// How long a thread polls after its last work. Zero disables polling.
    duration: Duration,
    max_client_count: usize,
    window_duration: Duration,
    /// The passes with work that the previous window must have had. Heartbeats cause far fewer.
    min_window_pass_count: u32,
    /// The time in one window for which a polling thread may lose its core to compute-bound threads.
    max_window_delay: Duration,
    /// After more than that, it blocks for this long: a blocked thread preempts them when it wakes.
    contention_backoff: Duration,
}

impl BusyPollConfig {
    pub fn new(duration: Duration, max_client_count: usize) -> Self {
        Self {
            duration,
            max_client_count,
            window_duration: Duration::from_millis(100),
            min_window_pass_count: 50,
            max_window_delay: Duration::from_millis(5),
            contention_backoff: Duration::from_secs(1),
        }
    }
}

pub(super) struct BusyPoller {
    config: BusyPollConfig,
    /// The interactive connections of workers and tools to the whole server.
    client_count: Arc<AtomicUsize>,
    window_start: Instant,
    window_pass_count: u32,
    window_delay: Duration,
    is_enabled: bool,
    backoff_until: Instant,
    polls_until: Instant,
}

impl BusyPoller {
    pub fn new(now: Instant, config: BusyPollConfig, client_count: Arc<AtomicUsize>) -> Self {
        Self {
            config,
            client_count,
            window_start: now,
            window_pass_count: 0,
            window_delay: Duration::ZERO,
            is_enabled: false,
            backoff_until: now,
            polls_until: now,
        }
    }

    pub fn record_work(&mut self, now: Instant) {
        let (config, elapsed) = (&self.config, now - self.window_start);
        self.window_pass_count += 1;
        if elapsed >= config.window_duration {
            self.is_enabled = config.window_duration * self.window_pass_count
                >= elapsed * config.min_window_pass_count
                && (1..=config.max_client_count)
                    .contains(&self.client_count.load(Ordering::Relaxed));
            (self.window_start, self.window_pass_count) = (now, 0);
            self.window_delay = Duration::ZERO;
        }
        if self.is_enabled && now >= self.backoff_until {
            self.polls_until = now + config.duration;
        }
    }

    /// Records that other threads had the core for `delay` while this one was polling.
    pub fn record_yield(&mut self, now: Instant, delay: Duration) {
        if delay > self.config.duration {
            self.window_delay += delay;
        }
        if self.window_delay > self.config.max_window_delay {
            self.backoff_until = now + self.config.contention_backoff;
        }
    }

    pub fn is_polling(&self, now: Instant) -> bool {
        now < self.polls_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_polls_briefly_and_only_for_frequent_calls_of_few_clients() {
        let duration = Duration::from_millis(1);
        for (client_count, interval_ms, expected) in
            [(1, 1, true), (8, 1, true), (9, 1, false), (0, 1, false), (1, 10, false)]
        {
            let mut now = Instant::now();
            let config = BusyPollConfig::new(duration, 8);
            let mut poller = BusyPoller::new(now, config, Arc::new(client_count.into()));
            for _ in 0..300 {
                now += Duration::from_millis(interval_ms);
                poller.record_work(now);
            }
            assert_eq!(
                poller.is_polling(now),
                expected,
                "{client_count} clients, {interval_ms} ms"
            );
            assert!(!poller.is_polling(now + duration));

            poller.record_yield(now, 2 * config.max_window_delay);
            now += 2 * config.max_window_delay;
            poller.record_work(now);
            assert!(!poller.is_polling(now), "the core is contended");
        }
    }
}
