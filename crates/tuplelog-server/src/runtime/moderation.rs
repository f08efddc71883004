//! Wakeup moderation: a busy network thread works in rounds of a minimum length.
//!
//! A thread that waits for its sockets is woken by every other request, and each wakeup costs about
//! as much as a request. While it sleeps on a timer instead, requests and replies accumulate without
//! any wakeup, and the engines get larger batches (journal/small-operations.md).

use std::time::{Duration, Instant};

/// The longest that moderation delays a request, and again its reply.
const ROUND_DURATION: Duration = Duration::from_micros(500);
/// Below this many requests in a round, the delay would cost more than the wakeups.
const MIN_ROUND_REQUEST_COUNT: u32 = 8;
/// The interval over which the request rate is measured. It is long, so that one burst, such as the
/// halo exchanges of one time step, is not delayed.
const WINDOW_DURATION: Duration = Duration::from_millis(50);

/// Decides how long a network thread sleeps after each round.
pub(super) struct Moderator {
    round_start: Instant,
    window_start: Instant,
    window_request_count: u32,
    /// Whether the rate in the previous window was high enough to fill a round.
    is_busy: bool,
}

impl Moderator {
    pub fn new(now: Instant) -> Self {
        Self { round_start: now, window_start: now, window_request_count: 0, is_busy: false }
    }

    /// Ends a round that has read `request_count` requests, and returns the time until the next. A
    /// saturated thread never sleeps, because its rounds are longer than the minimum.
    pub fn end_round(&mut self, now: Instant, request_count: u32) -> Duration {
        self.window_request_count += request_count;
        let elapsed = now - self.window_start;
        if elapsed >= WINDOW_DURATION {
            self.is_busy =
                ROUND_DURATION * self.window_request_count >= elapsed * MIN_ROUND_REQUEST_COUNT;
            (self.window_start, self.window_request_count) = (now, 0);
        }
        self.round_start =
            if self.is_busy { now.max(self.round_start + ROUND_DURATION) } else { now };
        self.round_start - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs rounds for 200 ms, and returns the last delay.
    fn run_rounds(
        moderator: &mut Moderator,
        now: &mut Instant,
        work_duration: Duration,
        request_count: u32,
    ) -> Duration {
        let (end, mut delay) = (*now + 4 * WINDOW_DURATION, Duration::ZERO);
        while *now < end {
            *now += work_duration;
            delay = moderator.end_round(*now, request_count);
            *now += delay;
        }
        delay
    }

    #[test]
    fn only_a_busy_thread_with_spare_time_sleeps() {
        let mut now = Instant::now();
        let mut moderator = Moderator::new(now);
        let short = Duration::from_micros(100);
        assert_eq!(run_rounds(&mut moderator, &mut now, short, 1), Duration::ZERO);
        assert_eq!(run_rounds(&mut moderator, &mut now, short, 10), ROUND_DURATION - short);
        assert_eq!(run_rounds(&mut moderator, &mut now, 2 * ROUND_DURATION, 50), Duration::ZERO);
        assert_eq!(run_rounds(&mut moderator, &mut now, short, 1), Duration::ZERO);
    }

    #[test]
    fn burst_after_an_idle_period_is_not_delayed() {
        let start = Instant::now();
        let mut moderator = Moderator::new(start);
        let burst_start = start + Duration::from_secs(1);
        for round in 0..100 {
            let now = burst_start + Duration::from_micros(50) * round;
            assert_eq!(moderator.end_round(now, 20), Duration::ZERO);
        }
    }
}
