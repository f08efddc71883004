//! Measures for how long the logs of a server have made no durable progress.
//!
//! Its heartbeats and those of its replicas need no disk, so they continue while a sync hangs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_storage::LogMark;

use crate::engine::EngineId;

/// A longer time between two measurements is a pause of the whole process, which its silence shows.
const MAX_STEP: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct WriteStalls {
    /// The pending write in the last report of each engine, and the time since its last progress.
    engines: BTreeMap<EngineId, (Option<LogMark>, Duration)>,
    measured_at: Instant,
}

impl WriteStalls {
    pub fn new(now: Instant) -> Self {
        Self { engines: BTreeMap::new(), measured_at: now }
    }

    /// Any report is progress, unless it has the `pending_write` of the previous one. So an engine that
    /// stops reporting is stalled too.
    pub fn record_report(&mut self, engine: EngineId, pending_write: Option<LogMark>) {
        let (last_write, stall) = self.engines.entry(engine).or_default();
        if std::mem::replace(last_write, pending_write) != pending_write || pending_write.is_none()
        {
            *stall = Duration::ZERO;
        }
    }

    /// Returns the longest stall of an engine. It can exceed the truth by the time since the last call.
    pub fn measure_longest_stall(&mut self, now: Instant) -> Duration {
        let step = MAX_STEP.min(now - std::mem::replace(&mut self.measured_at, now));
        self.engines.values_mut().for_each(|(_, stall)| *stall += step);
        self.engines.values().map(|(_, stall)| *stall).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::ids::ShardKind;

    use super::*;

    const ENGINE: EngineId = EngineId { kind: ShardKind::Tuple, number: 0 };

    /// Returns the stall after 10 s, with the report of each second.
    fn measure_stall(get_report: fn(u64) -> Option<Option<u64>>) -> u64 {
        let start = Instant::now();
        let mut stalls = WriteStalls::new(start);
        stalls.record_report(ENGINE, None);
        let measure = |second| {
            if let Some(write) = get_report(second) {
                stalls.record_report(
                    ENGINE,
                    write.map(|sync_count| LogMark { sync_count, ..LogMark::default() }),
                );
            }
            stalls.measure_longest_stall(start + Duration::from_secs(second)).as_secs()
        };
        Vec::from_iter((1..=10).map(measure))[9]
    }

    #[test]
    fn only_a_hung_write_or_a_silent_engine_is_a_stall() {
        let (idle, busy) =
            (measure_stall(|_| Some(None)), measure_stall(|second| Some(Some(second))));
        let (hung, silent) = (measure_stall(|_| Some(Some(7))), measure_stall(|_| None));
        assert_eq!([idle, busy, hung, silent], [1, 1, 10, 10]);
    }

    #[test]
    fn pause_of_the_process_is_no_stall() {
        let mut stalls = WriteStalls::new(Instant::now());
        stalls.record_report(ENGINE, None);
        assert_eq!(
            stalls.measure_longest_stall(Instant::now() + Duration::from_secs(100)),
            MAX_STEP
        );
    }
}
