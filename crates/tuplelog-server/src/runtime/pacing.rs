//! Rounds: a busy engine takes requests at intervals, so that they share entries, packets and syncs.
//!
//! A round delays a call by half its duration on average. A process makes one call at a time, so a
//! round that is a fixed fraction of the time between two of its calls slows it by a bounded share,
//! whether that time is computation, network delay or queueing (journal/rounds.md).
//!
//! Long rounds trade the time of every caller for that of the server, so they are used only while the
//! thread has to wait for a core (journal/cold-calls.md).

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tuplelog_protocol::ids::{ProcessId, Sequence};

use crate::engine::EngineInput;

/// The outcome of a pass.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Progress {
    /// Every source of input will wake the task.
    Idle { has_worked: bool },
    /// Another pass is needed without any further input.
    Busy,
}

/// What precedes the next pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    /// The first input wakes the thread.
    Input,
    /// Inputs accumulate for this long without waking the thread.
    Sleep(Duration),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PacingConfig {
    /// Zero disables rounds.
    max_round_duration: Duration,
    /// A thread that waits for its core may exceed that by up to this factor.
    max_starved_factor: u32,
    /// Such a round lasts the mean delay of a wakeup times this, and takes half the usual share of the period.
    round_per_wakeup_delay: u32,
    /// Processes that would need a shorter round are limited by latency, and get none.
    min_round_duration: Duration,
    /// A round lasts the call period of the faster processes, divided by this.
    period_divisor: u32,
    /// With fewer calls per second, too few would share a round, so there are none.
    min_call_rate: f64,
    /// Within a round, the thread polls its sockets and its disk this many times.
    round_poll_count: u32,
    /// The interval over which the load is measured. It is long, so that one burst, such as the
    /// halo exchanges of one time step, is not delayed.
    window_duration: Duration,
    /// The number of processes whose call period is being measured at a time.
    max_probe_count: usize,
    /// A process that makes no further call in this time gives up its probe.
    probe_timeout: Duration,
}

impl PacingConfig {
    pub fn new(max_round_duration: Duration) -> Self {
        Self {
            max_round_duration,
            max_starved_factor: 4,
            round_per_wakeup_delay: 16,
            min_round_duration: Duration::from_millis(2).min(max_round_duration),
            period_divisor: 4,
            min_call_rate: 2000.0,
            round_poll_count: 4,
            window_duration: Duration::from_millis(100),
            max_probe_count: 512,
            probe_timeout: Duration::from_secs(2),
        }
    }
}

/// Decides when a thread runs a pass, and in which passes its engine takes requests.
pub(super) struct RoundPacer {
    config: PacingConfig,
    /// Zero while the thread handles each input at once.
    round_duration: Duration,
    next_round_at: Instant,
    next_poll_at: Instant,
    window_start: Instant,
    window_call_count: u32,
    /// A recent call of some processes. Sequence numbers also count the calls to other servers.
    probes: FxHashMap<ProcessId, (Instant, Sequence)>,
    /// The mean time per call of each process whose probe has ended in this window.
    call_periods: Vec<Duration>,
    /// The moving average of the time by which a sleep exceeds its duration.
    wakeup_delay: Duration,
}

impl RoundPacer {
    pub fn new(now: Instant, config: PacingConfig) -> Self {
        Self {
            config,
            round_duration: Duration::ZERO,
            next_round_at: now,
            next_poll_at: now,
            window_start: now,
            window_call_count: 0,
            probes: FxHashMap::default(),
            call_periods: Vec::new(),
            wakeup_delay: Duration::ZERO,
        }
    }

    /// Called when the thread reads requests, and when its engine takes them: each is work.
    pub fn record_requests(&mut self, now: Instant, inputs: &[EngineInput]) {
        for call in inputs.iter().filter_map(EngineInput::get_call) {
            self.record_call(now, call.header.process, call.header.sequence);
        }
    }

    fn record_call(&mut self, now: Instant, process: ProcessId, sequence: Sequence) {
        self.window_call_count = self.window_call_count.saturating_add(1);
        let has_capacity =
            self.probes.len() + self.call_periods.len() < self.config.max_probe_count;
        match self.probes.entry(process) {
            Entry::Occupied(probe) if probe.get().1 != sequence => {
                let (started_at, first_sequence) = probe.remove();
                // The count is zero after a restart.
                let call_count = sequence.0.saturating_sub(first_sequence.0);
                self.call_periods.extend((now - started_at).checked_div(call_count as u32));
            }
            Entry::Vacant(probe) if has_capacity => {
                probe.insert((now, sequence));
            }
            _ => {}
        }
    }

    /// Records that a sleep has ended `delay` late.
    pub fn record_wakeup(&mut self, delay: Duration) {
        // One pause of the process must not lengthen the rounds for long.
        let delay = delay.min(self.config.max_round_duration);
        self.wakeup_delay = (63 * self.wakeup_delay + delay) / 64;
    }

    /// Returns whether the engine takes requests in this pass.
    pub fn start_pass(&mut self, now: Instant) -> bool {
        if now - self.window_start >= self.config.window_duration {
            self.end_window(now);
        }
        let is_round_due = self.round_duration.is_zero() || now >= self.next_round_at;
        if is_round_due {
            self.next_round_at = now + self.round_duration;
        }
        if now >= self.next_poll_at {
            self.next_poll_at = now + self.round_duration / self.config.round_poll_count;
        }
        is_round_due
    }

    /// A saturated thread never sleeps, because its passes are longer than the poll interval.
    pub fn get_wait(&self, now: Instant) -> Wait {
        match self.round_duration.is_zero() {
            true => Wait::Input,
            false => Wait::Sleep(self.next_poll_at.saturating_duration_since(now)),
        }
    }

    fn end_window(&mut self, now: Instant) {
        self.round_duration =
            self.choose_round_duration(now - self.window_start).unwrap_or_default();
        (self.window_start, self.window_call_count) = (now, 0);
        self.call_periods.clear();
        self.probes.retain(|_, (started_at, _)| now - *started_at < self.config.probe_timeout);
    }

    fn choose_round_duration(&mut self, elapsed: Duration) -> Option<Duration> {
        let config = &self.config;
        self.call_periods.sort_unstable();
        let lower_quartile = *self.call_periods.get(self.call_periods.len() / 4)?;
        let max_duration = (self.wakeup_delay * config.round_per_wakeup_delay)
            .min(lower_quartile / (2 * config.period_divisor))
            .clamp(
                config.max_round_duration,
                config.max_round_duration * config.max_starved_factor,
            );
        let duration = (lower_quartile / config.period_divisor).min(max_duration);
        let is_filled =
            f64::from(self.window_call_count) / elapsed.as_secs_f64() >= config.min_call_rate;
        (is_filled && duration >= config.min_round_duration).then_some(duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_ROUND_DURATION: Duration = Duration::from_millis(4);

    /// Processes that each call once per `period_ms`, and send every `stride`th call to this thread.
    struct Load {
        process_count: u32,
        period_ms: u64,
        stride: u32,
    }

    /// Applies `load` for two seconds, and returns the time at which it ends.
    fn apply_load(pacer: &mut RoundPacer, load: Load) -> Instant {
        let interval = Duration::from_millis(load.period_ms) * load.stride / load.process_count;
        let (start, mut now) = (pacer.window_start, pacer.window_start);
        for index in 0.. {
            if now >= start + Duration::from_secs(2) {
                break;
            }
            now += interval;
            pacer.start_pass(now);
            let process = ProcessId((index % load.process_count).into());
            pacer.record_call(
                now,
                process,
                Sequence((index / load.process_count * load.stride).into()),
            );
        }
        now
    }

    fn measure_round_duration(max_round_duration: Duration, load: Load) -> Duration {
        let mut pacer = RoundPacer::new(Instant::now(), PacingConfig::new(max_round_duration));
        apply_load(&mut pacer, load);
        pacer.round_duration
    }

    #[test]
    fn round_follows_the_call_period_whatever_the_share_of_this_thread() {
        for stride in [1, 40] {
            let load = Load { process_count: 2000, period_ms: 12, stride };
            assert_eq!(measure_round_duration(MAX_ROUND_DURATION, load), Duration::from_millis(3));
        }
    }

    #[test]
    fn round_does_not_exceed_the_maximum() {
        for max_duration in [Duration::ZERO, Duration::from_millis(1), MAX_ROUND_DURATION] {
            let load = Load { process_count: 6400, period_ms: 20, stride: 20 };
            assert_eq!(measure_round_duration(max_duration, load), max_duration);
        }
    }

    #[test]
    fn round_is_long_only_while_wakeups_are_late() {
        let mut pacer = RoundPacer::new(Instant::now(), PacingConfig::new(MAX_ROUND_DURATION));
        for (delay_us, period_ms, expected_ms) in
            [(60, 160, 4), (2000, 160, 16), (2000, 40, 5), (2000, 20, 4), (60, 160, 4)]
        {
            (0..1000).for_each(|_| pacer.record_wakeup(Duration::from_micros(delay_us)));
            pacer.probes.clear();
            apply_load(&mut pacer, Load { process_count: 500, period_ms, stride: 1 });
            assert_eq!(pacer.round_duration, Duration::from_millis(expected_ms), "{delay_us}");
        }
    }

    #[test]
    fn shorter_maximum_does_not_raise_the_rate_at_which_rounds_begin() {
        for max_duration in [Duration::from_millis(2), MAX_ROUND_DURATION] {
            let load = Load { process_count: 100, period_ms: 20, stride: 2 };
            assert_eq!(measure_round_duration(max_duration, load), max_duration);
        }
    }

    #[test]
    fn few_fast_processes_and_low_rates_get_no_rounds() {
        for (process_count, period_ms) in [(1, 1), (256, 2), (500, 500)] {
            let load = Load { process_count, period_ms, stride: 1 };
            assert_eq!(measure_round_duration(MAX_ROUND_DURATION, load), Duration::ZERO);
        }
    }

    #[test]
    fn engine_takes_requests_once_per_round_until_the_load_ends() {
        let mut pacer = RoundPacer::new(Instant::now(), PacingConfig::new(MAX_ROUND_DURATION));
        let mut now =
            apply_load(&mut pacer, Load { process_count: 6400, period_ms: 20, stride: 1 });
        let (load_end, mut round_starts) = (now, Vec::new());
        while let Wait::Sleep(duration) = pacer.get_wait(now) {
            now += duration;
            assert!(now - load_end <= 3 * pacer.config.window_duration);
            if pacer.start_pass(now) && !pacer.round_duration.is_zero() {
                round_starts.push(now);
            }
        }
        assert!(round_starts.len() > 1);
        assert!(round_starts.windows(2).all(|pair| pair[1] - pair[0] == MAX_ROUND_DURATION));
    }
}
