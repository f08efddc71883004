//! Condenses the timings of the logs of a server into the [`DiskLatency`] of its heartbeats.
//!
//! Heartbeats need no disk, so they continue while a sync hangs. A slow drive delays all of its logs,
//! whereas load delays those with large frames. So a sample is the mean of the fastest log of a drive.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tuplelog_protocol::health::DiskLatency;
use tuplelog_protocol::timing::SERVERS;

use crate::engine::{DiskTiming, DriveIndex, EngineId};

/// A latency is lasting if this many consecutive samples have it.
const SAMPLE_COUNT: usize = 4;
/// A sample expires after this many intervals. Operations of 5 s, which count as a stall, just fit.
const MAX_SAMPLE_AGE: u32 = 48;

#[derive(Debug, Default)]
struct LogTimings {
    drive: DriveIndex,
    /// The writes and the read probes since the last sample.
    timings: [DiskTiming; 2],
    /// The time since the last report of the engine, which a hung disk may have blocked.
    silence: Duration,
}

#[derive(Debug)]
pub(super) struct DiskLatencyMeter {
    logs: BTreeMap<EngineId, LogTimings>,
    /// The last samples and their times, for each drive and each index of `LogTimings::timings`.
    samples: BTreeMap<(DriveIndex, usize), VecDeque<(Duration, Instant)>>,
    sampled_at: Instant,
}

impl DiskLatencyMeter {
    pub fn new(now: Instant) -> Self {
        Self { logs: BTreeMap::new(), samples: BTreeMap::new(), sampled_at: now }
    }

    pub fn record_report(&mut self, engine: EngineId, drive: DriveIndex, timings: [DiskTiming; 2]) {
        let log = self.logs.entry(engine).or_default();
        (log.drive, log.silence) = (drive, Duration::ZERO);
        log.timings.iter_mut().zip(timings).for_each(|(sum, timing)| sum.extend_interval(timing));
    }

    pub fn measure_latency(&mut self, now: Instant) -> DiskLatency {
        if now - self.sampled_at >= SERVERS.disk_sample_interval {
            self.take_samples(now);
        }
        let iter_latencies = |series: &VecDeque<(Duration, Instant)>| {
            Vec::from_iter(series.iter().map(|(latency, _)| *latency)).into_iter()
        };
        let full_series = self.samples.values().filter(|series| series.len() == SAMPLE_COUNT);
        let stalls = self
            .logs
            .values()
            .flat_map(|log| log.timings.iter().map(|timing| timing.pending_duration + log.silence));
        DiskLatency {
            lasting: full_series
                .filter_map(|series| iter_latencies(series).min())
                .max()
                .unwrap_or_default(),
            peak: self.samples.values().flat_map(iter_latencies).max().unwrap_or_default(),
            stall: stalls.max().unwrap_or_default(),
        }
    }

    fn take_samples(&mut self, now: Instant) {
        // A longer interval is a pause of the whole process, which the silence of the server shows.
        let interval = (now - std::mem::replace(&mut self.sampled_at, now))
            .min(2 * SERVERS.disk_sample_interval);
        let mut minimums = BTreeMap::new();
        for log in self.logs.values_mut() {
            log.silence += interval;
            for (index, timing) in log.timings.iter_mut().enumerate() {
                if let Some(latency) = timing.take_mean_latency() {
                    let minimum = minimums.entry((log.drive, index)).or_insert(latency);
                    *minimum = latency.min(*minimum);
                }
            }
        }
        for (key, latency) in minimums {
            let series = self.samples.entry(key).or_default();
            series.push_front((latency, now));
            series.truncate(SAMPLE_COUNT);
        }
        for series in self.samples.values_mut() {
            series.retain(|(_, time)| now - *time < MAX_SAMPLE_AGE * SERVERS.disk_sample_interval);
        }
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::ids::ShardKind;

    use super::*;

    const IDLE: DiskTiming = DiskTiming {
        total_duration: Duration::ZERO,
        operation_count: 0.0,
        pending_duration: Duration::ZERO,
    };

    fn build_timing(latency_ms: u64) -> DiskTiming {
        DiskTiming {
            total_duration: Duration::from_millis(latency_ms),
            operation_count: 1.0,
            ..IDLE
        }
    }

    /// Returns the latency after `sample_count` samples. `list_reports` gives the drive and the timings
    /// of each log that reports before a sample.
    fn measure_latency(
        sample_count: u32,
        list_reports: impl Fn(u32) -> Vec<(DriveIndex, [DiskTiming; 2])>,
    ) -> DiskLatency {
        let start = Instant::now();
        let mut meter = DiskLatencyMeter::new(start);
        let measure = |sample_index| {
            for (number, (drive, timings)) in (0..).zip(list_reports(sample_index)) {
                meter.record_report(EngineId { kind: ShardKind::Tuple, number }, drive, timings);
            }
            meter.measure_latency(start + (sample_index + 1) * SERVERS.disk_sample_interval)
        };
        Vec::from_iter((0..sample_count).map(measure)).pop().unwrap()
    }

    #[test]
    fn slow_writes_or_slow_reads_of_every_active_log_of_one_drive_are_lasting() {
        let (fast, slow) = (build_timing(1), build_timing(50));
        for (reports, expected_ms) in [
            (vec![(0, [slow, fast]), (0, [IDLE, fast])], 50),
            (vec![(0, [fast, slow]), (0, [fast, slow])], 50),
            (vec![(0, [fast, fast]), (1, [slow, fast])], 50),
            (vec![(0, [fast, fast]), (0, [slow, slow])], 1),
        ] {
            assert_eq!(measure_latency(4, |_| reports.clone()).lasting.as_millis(), expected_ms);
        }
    }

    #[test]
    fn one_long_write_before_an_idle_period_is_only_a_peak_and_expires() {
        let list_reports =
            |index| vec![(0, [if index == 0 { build_timing(2000) } else { IDLE }, IDLE])];
        let latency = measure_latency(10, list_reports);
        assert_eq!((latency.lasting.as_millis(), latency.peak.as_millis()), (0, 2000));
        assert_eq!(measure_latency(MAX_SAMPLE_AGE + 1, list_reports).peak, Duration::ZERO);
    }

    #[test]
    fn only_a_pending_operation_or_a_silent_engine_is_a_stall() {
        let hung = DiskTiming { pending_duration: 9 * SERVERS.disk_sample_interval, ..IDLE };
        let stalls = [
            measure_latency(10, |_| vec![(0, [build_timing(1), IDLE])]),
            measure_latency(10, |_| vec![(0, [hung, IDLE])]),
            measure_latency(10, |index| Vec::from_iter((index == 0).then_some((0, [IDLE; 2])))),
        ];
        assert_eq!(
            stalls.map(|latency| latency.stall),
            [1, 10, 10].map(|count| count * SERVERS.disk_sample_interval)
        );
    }

    #[test]
    fn pause_of_the_process_is_no_stall() {
        let start = Instant::now();
        let mut meter = DiskLatencyMeter::new(start);
        meter.record_report(EngineId { kind: ShardKind::Tuple, number: 0 }, 0, [IDLE; 2]);
        assert_eq!(
            meter.measure_latency(start + Duration::from_secs(100)).stall,
            2 * SERVERS.disk_sample_interval
        );
    }
}
