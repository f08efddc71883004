//! Measures for how long each worker has signalled that it reaches no server.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::timing::SUPERVISION;

/// The ticks for which a signal counts. The runtime reads a new one each second. This is a count and
/// no timeout, because an agent that lacks a processor reads the signals as late as it ticks.
const TICKS_PER_SIGNAL: u32 = 10;
/// The most that one signal adds to a stall. The worker may have had an answer during a longer gap.
const MAX_STALL_INCREASE: Duration =
    SUPERVISION.heartbeat_interval.saturating_mul(TICKS_PER_SIGNAL);

struct Isolation {
    stall: Duration,
    signalled_at: Instant,
    /// The ticks since `signalled_at`.
    tick_count: u32,
}

#[derive(Default)]
pub(super) struct IsolatedWorkers(BTreeMap<AssignmentId, Isolation>);

impl IsolatedWorkers {
    pub fn record_signal(&mut self, now: Instant, worker: AssignmentId) {
        let stall = self.0.get(&worker).map_or(Duration::ZERO, |last| {
            last.stall + (now - last.signalled_at).min(MAX_STALL_INCREASE)
        });
        self.0.insert(worker, Isolation { stall, signalled_at: now, tick_count: 0 });
    }

    /// Returns the stalls for this tick.
    pub fn report_stalls(&mut self) -> Vec<(AssignmentId, Duration)> {
        self.0.retain(|_, isolation| {
            isolation.tick_count += 1;
            isolation.tick_count <= TICKS_PER_SIGNAL
        });
        self.0.iter().map(|(&worker, isolation)| (worker, isolation.stall)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_signal_continues_a_stall_and_missing_signals_end_it() {
        let worker = AssignmentId { process: 1.into(), epoch: 2.into() };
        let (mut workers, start) = (IsolatedWorkers::default(), Instant::now());
        for index in 0..3 {
            workers.record_signal(start + index * Duration::from_secs(20), worker);
            for _ in 0..TICKS_PER_SIGNAL {
                assert_eq!(workers.report_stalls(), [(worker, index * MAX_STALL_INCREASE)]);
            }
        }
        assert_eq!(workers.report_stalls(), []);
        workers.record_signal(start + Duration::from_secs(60), worker);
        assert_eq!(workers.report_stalls(), [(worker, Duration::ZERO)]);
    }
}
