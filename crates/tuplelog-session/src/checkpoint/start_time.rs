//! Measures the start of the program, which every recovery repeats (R30).

use std::time::Duration;

/// The time before the open, plus the set-up after it. A step ends at a call or a checkpoint. The set-up is the time
/// by which the longest step up to the first checkpoint exceeds every other one, because calls may precede it.
#[derive(Clone, Copy)]
pub(crate) struct StartTime {
    before_open: Duration,
    setup_step: Option<Duration>,
    longest_other_step: Option<Duration>,
    has_checkpoint: bool,
    /// The compute time of the process at the end of the last step.
    compute_time: Duration,
}

impl StartTime {
    pub fn new(before_open: Duration) -> Self {
        Self {
            before_open,
            setup_step: None,
            longest_other_step: None,
            has_checkpoint: false,
            compute_time: Duration::ZERO,
        }
    }

    /// Learns that a step has ended when the process had computed for `compute_time` in all.
    pub fn record_step(&mut self, compute_time: Duration) {
        let mut step = Some(
            compute_time.saturating_sub(std::mem::replace(&mut self.compute_time, compute_time)),
        );
        if !self.has_checkpoint && step > self.setup_step {
            std::mem::swap(&mut step, &mut self.setup_step);
        }
        self.longest_other_step = self.longest_other_step.max(step);
    }

    /// Like [`Self::record_step`], for a step that ends at a checkpoint.
    pub fn record_checkpoint(&mut self, compute_time: Duration) {
        self.record_step(compute_time);
        self.has_checkpoint = true;
    }

    /// Like [`Self::get_total`], with the current step, which lasts at least until `compute_time`. That counts
    /// toward the replay, and so not as the set-up.
    pub fn get_total_at(mut self, compute_time: Duration) -> Duration {
        if let Some(step) = &mut self.longest_other_step {
            *step = compute_time.saturating_sub(self.compute_time).max(*step);
        }
        self.get_total()
    }

    pub fn get_total(&self) -> Duration {
        let steps = self.setup_step.zip(self.longest_other_step);
        self.before_open
            + steps.map_or(Duration::ZERO, |(setup, other)| setup.saturating_sub(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn setup_is_a_long_step_that_precedes_the_first_checkpoint_and_does_not_recur() {
        // The end of each step in seconds. A checkpoint ends the third.
        for (step_ends, expected) in [
            ([15, 16, 17, 18], 14),
            ([0, 15, 16, 17], 14),
            ([0, 15, 16, 31], 0),
            ([1, 2, 3, 18], 0),
        ] {
            let mut start_time = StartTime::new(Duration::ZERO);
            for (index, end) in step_ends.map(Duration::from_secs).into_iter().enumerate() {
                if index == 2 {
                    start_time.record_checkpoint(end)
                } else {
                    start_time.record_step(end)
                }
            }
            assert_eq!(start_time.get_total(), Duration::from_secs(expected), "{step_ends:?}");
        }
    }
}
