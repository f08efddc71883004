//! Times one sequence of disk operations of a log: its frames, or its read probes.

use std::time::Duration;

use tuplelog_storage::DiskProgress;

/// An operation counts as one more for each this many bytes, so a large frame is not slow for its size.
const BYTES_PER_OPERATION: f64 = (1 << 20) as f64;

/// The operations of one kind that a log has completed in some interval.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct DiskTiming {
    /// The sum of their durations.
    pub total_duration: Duration,
    /// Their number, weighted by length.
    pub operation_count: f64,
    /// For how long the unfinished operation had run at the end of the interval.
    pub pending_duration: Duration,
}

impl DiskTiming {
    /// Extends the interval by the `next` one.
    pub(crate) fn extend_interval(&mut self, next: Self) {
        self.total_duration += next.total_duration;
        self.operation_count += next.operation_count;
        self.pending_duration = next.pending_duration;
    }

    /// Returns the mean latency of the completed operations, if there are any, and starts a new interval.
    pub(crate) fn take_mean_latency(&mut self) -> Option<Duration> {
        let Self { total_duration, operation_count, .. } = self.take_interval();
        (operation_count > 0.0).then(|| total_duration.div_f64(operation_count))
    }

    fn take_interval(&mut self) -> Self {
        std::mem::replace(self, Self { pending_duration: self.pending_duration, ..Self::default() })
    }
}

#[derive(Default)]
pub(super) struct DiskTimer {
    progress: DiskProgress,
    timing: DiskTiming,
}

impl DiskTimer {
    /// Records the `progress` of the log, `elapsed` after the previous call.
    pub fn record_progress(&mut self, progress: DiskProgress, elapsed: Duration) {
        let (previous, timing) =
            (std::mem::replace(&mut self.progress, progress), &mut self.timing);
        if !previous.is_pending {
            return;
        }
        timing.pending_duration += elapsed;
        if progress.completed_count > previous.completed_count {
            let byte_count = progress.completed_bytes - previous.completed_bytes;
            timing.total_duration += std::mem::take(&mut timing.pending_duration);
            timing.operation_count += 1.0 + byte_count as f64 / BYTES_PER_OPERATION;
        } else if !progress.is_pending {
            // The operation has found the disk full, which the pressure reports.
            timing.pending_duration = Duration::ZERO;
        }
    }

    /// Returns the timing since the previous call.
    pub fn take_timing(&mut self) -> DiskTiming {
        self.timing.take_interval()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mean_latency_omits_idle_time_and_failed_writes_and_is_weighted_by_length() {
        let mut timer = DiskTimer::default();
        for (elapsed_ms, completed_count, mebibyte_count, is_pending) in [
            (900, 0, 0, true),
            (10, 1, 0, true),
            (20, 1, 0, true),
            (20, 2, 3, false),
            (900, 2, 3, true),
            (900, 2, 3, false),
            (900, 2, 3, true),
            (7, 2, 3, true),
        ] {
            let progress =
                DiskProgress { completed_count, completed_bytes: mebibyte_count << 20, is_pending };
            timer.record_progress(progress, Duration::from_millis(elapsed_ms));
        }
        let mut timing = timer.take_timing();
        assert_eq!(timing.take_mean_latency(), Some(Duration::from_millis(10)));
        assert_eq!(timing.pending_duration, Duration::from_millis(7));
        assert_eq!(timer.take_timing().take_mean_latency(), None);
    }
}
