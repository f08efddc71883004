//! Detects an agent that is stopped or hangs, from the scheduler statistics of its main thread.
//!
//! That thread runs the event loop, which sleeps between two heartbeats. A file or a socket could hang
//! together with the agent, and its other threads may go on.

use std::fs;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use rustix::process::RawPid;

use super::connections::HAS_OPENED_STREAM;

/// Two heartbeat intervals of an agent.
const HANG_TIMEOUT: Duration = Duration::from_millis(400);
/// Ordinary waits for a processor are shorter than this.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(2);
/// The unit of the processor times in `/proc`.
const CLOCK_TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
struct ThreadSample {
    pid: RawPid,
    state: char,
    voluntary_switch_count: u64,
    cpu_time: Duration,
    time: Instant,
}

impl ThreadSample {
    fn read(pid: RawPid) -> Option<Self> {
        let read_file = |name| fs::read(format!("/proc/{pid}/task/{pid}/{name}")).ok();
        let (stat, status) = (read_file("stat")?, read_file("status")?);
        let (stat, status) = (String::from_utf8_lossy(&stat), String::from_utf8_lossy(&status));
        // These are the fields of proc(5) from number 3 on, of which 14 and 15 are processor times.
        let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' '));
        let parse_time = |number: usize| Some(CLOCK_TICK * fields.get(number - 3)?.parse().ok()?);
        let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        Some(Self {
            pid,
            state: fields.first()?.chars().next()?,
            voluntary_switch_count: count.and_then(|it| it.trim().parse().ok()).unwrap_or(0),
            cpu_time: parse_time(14)? + parse_time(15)?,
            time: Instant::now(),
        })
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct AgentMonitor {
    /// The first sample that had the current number of voluntary context switches.
    baseline: Option<ThreadSample>,
}

impl AgentMonitor {
    /// Returns whether the agent `pid` is stopped, or has blocked or spun since an earlier call. Until
    /// the worker has opened a stream, which renews its lease, a starved agent counts too.
    pub fn detect_hang(&mut self, pid: RawPid) -> bool {
        let is_unopened = || !HAS_OPENED_STREAM.load(Ordering::Relaxed);
        ThreadSample::read(pid).is_some_and(|sample| self.record_sample(sample, is_unopened))
    }

    fn record_sample(&mut self, sample: ThreadSample, is_unopened: impl Fn() -> bool) -> bool {
        // A kernel that counts no context switches reports 0.
        self.baseline.take_if(|it| {
            (it.pid, it.voluntary_switch_count) != (sample.pid, sample.voluntary_switch_count)
                || it.voluntary_switch_count == 0
        });
        let baseline = self.baseline.get_or_insert(sample);
        match sample.state {
            'T' | 't' => true,
            // Renewals by every shim would add to the load of a machine that only starves its agent.
            'R' => {
                sample.cpu_time.saturating_sub(baseline.cpu_time) >= HANG_TIMEOUT
                    || sample.time - baseline.time >= STARVATION_TIMEOUT && is_unopened()
            }
            _ => sample.time - baseline.time >= HANG_TIMEOUT,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starved_thread_hangs_for_a_worker_that_has_not_opened() {
        let own = ThreadSample::read(rustix::process::getpid().as_raw_pid()).unwrap();
        let first = ThreadSample { state: 'R', voluntary_switch_count: 1, ..own };
        let mut monitor = AgentMonitor::default();
        for (seconds, voluntary_switch_count, expected) in
            [(0, 1, false), (1, 1, false), (3, 1, true), (6, 2, false)]
        {
            let time = first.time + Duration::from_secs(seconds);
            let sample = ThreadSample { voluntary_switch_count, time, ..first };
            assert_eq!(monitor.record_sample(sample, || true), expected, "after {seconds} s");
        }
    }

    #[test]
    fn blocked_spinning_and_stopped_threads_hang_but_idle_and_starved_ones_do_not() {
        let own = ThreadSample::read(rustix::process::getpid().as_raw_pid()).unwrap();
        let first = ThreadSample { state: 'S', voluntary_switch_count: 1, ..own };
        for (state, voluntary_switch_count, cpu_seconds, expected) in [
            ('S', 2, 0, false),
            ('R', 2, 3, false),
            ('R', 1, 0, false),
            ('R', 1, 3, true),
            ('S', 1, 0, true),
            ('D', 1, 0, true),
            ('T', 2, 0, true),
        ] {
            let mut monitor = AgentMonitor::default();
            assert!(!monitor.record_sample(first, || false));
            let cpu_time = first.cpu_time + Duration::from_secs(cpu_seconds);
            let time = first.time + Duration::from_secs(3);
            let second = ThreadSample { state, voluntary_switch_count, cpu_time, time, ..first };
            assert_eq!(monitor.record_sample(second, || false), expected, "{state} {cpu_seconds}");
        }
    }
}
