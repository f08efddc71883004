//! Measures the start of the program, which every recovery repeats (R30).

use std::time::Duration;

/// The time before the open, plus the set-up after it. The set-up is the time by which the first
/// step exceeds every later one, where a step ends at a call or a checkpoint.
#[derive(Clone, Copy)]
pub(crate) struct StartTime {
    before_open: Duration,
    first_step: Option<Duration>,
    longest_later_step: Option<Duration>,
    /// The compute time of the process at the end of the last step.
    compute_time: Duration,
}

impl StartTime {
    pub fn new(before_open: Duration) -> Self {
        Self {
            before_open,
            first_step: None,
            longest_later_step: None,
            compute_time: Duration::ZERO,
        }
    }

    /// Learns that a step has ended when the process had computed for `compute_time` in all.
    pub fn record_step(&mut self, compute_time: Duration) {
        let step =
            compute_time.saturating_sub(std::mem::replace(&mut self.compute_time, compute_time));
        match self.first_step {
            None => self.first_step = Some(step),
            Some(_) => self.longest_later_step = self.longest_later_step.max(Some(step)),
        }
    }

    /// Like [`Self::get_total`], with the current step, which lasts at least until `compute_time`.
    pub fn get_total_at(mut self, compute_time: Duration) -> Duration {
        if self.longest_later_step.is_some() {
            self.record_step(compute_time);
        }
        self.get_total()
    }

    pub fn get_total(&self) -> Duration {
        let steps = self.first_step.zip(self.longest_later_step);
        self.before_open
            + steps.map_or(Duration::ZERO, |(first, later)| first.saturating_sub(later))
    }
}
