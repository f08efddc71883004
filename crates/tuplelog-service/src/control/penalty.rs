//! The memory of repeated faults, with doubling and reset.

use std::time::Duration;

use tuplelog_protocol::timing::SUPERVISION;

use super::clock::Uptime;

/// The limits of the duration of a penalty.
#[derive(Clone, Copy, Debug)]
pub struct PenaltyConfig {
    /// The duration after a first fault.
    pub min_duration: Duration,
    /// The limit of the doubling.
    pub max_duration: Duration,
}

/// A period that outlasts a fault, and doubles with each relapse.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Penalty {
    duration: Duration,
    ends_at: Uptime,
}

impl Penalty {
    pub fn start(duration: Duration, now: Uptime) -> Self {
        Self { duration, ends_at: now + duration }
    }

    /// Records a fault at `now`. One during the penalty is the same fault, and only extends it.
    pub fn record_fault(&mut self, config: &PenaltyConfig, now: Uptime) {
        if !self.is_active(now) {
            self.duration =
                (2 * self.get_duration(now)).clamp(config.min_duration, config.max_duration);
        }
        self.ends_at = now + self.duration;
    }

    pub fn is_active(&self, now: Uptime) -> bool {
        now < self.ends_at
    }

    /// Returns the duration of the current or last penalty, or zero once that is forgotten.
    pub fn get_duration(&self, now: Uptime) -> Duration {
        if now < self.ends_at + SUPERVISION.penalty_reset_delay {
            self.duration
        } else {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn penalty_doubles_once_per_relapse_and_is_forgotten() {
        let [min_duration, max_duration] = [10, 30].map(Duration::from_secs);
        let (config, mut penalty) =
            (PenaltyConfig { min_duration, max_duration }, Penalty::default());
        for (fault_second, expected_seconds) in
            [(0, 10), (9, 10), (18, 10), (28, 20), (50, 30), (379, 30), (709, 10)]
        {
            let now = Duration::from_secs(fault_second);
            penalty.record_fault(&config, now);
            assert_eq!(penalty.get_duration(now).as_secs(), expected_seconds, "at {now:?}");
            assert!(!penalty.is_active(now + penalty.get_duration(now)));
        }
    }
}
