//! The model time that the program reports, and the estimate of its end. Nothing here is logged.

use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::ModelProgress;
use tuplelog_protocol::tuple::ArgumentError;

const MAX_UNIT_BYTES: usize = 32;

#[derive(Default)]
pub(crate) struct ModelClock {
    /// The time and the model time from which the speed is measured. A replay is faster than the
    /// original, so each of its reports replaces this.
    start: Option<(Instant, f64)>,
    /// The last report and its time.
    last: Option<(Instant, ModelProgress)>,
}

impl ModelClock {
    pub fn record_report(
        &mut self,
        now: Instant,
        is_replaying: bool,
        model_time: f64,
        end_time: f64,
        unit: &str,
    ) -> Result<(), ArgumentError> {
        if !model_time.is_finite() || !end_time.is_finite() {
            return Err(ArgumentError::Other(format!(
                "model_time is {model_time} and end_time is {end_time}; both must be finite"
            )));
        }
        if unit.len() > MAX_UNIT_BYTES || unit.contains(char::is_control) {
            return Err(ArgumentError::Other(format!(
                "unit must have at most {MAX_UNIT_BYTES} bytes, and no control character"
            )));
        }
        let is_new_phase =
            |(_, last): &(_, ModelProgress)| model_time < last.model_time || last.unit != unit;
        if is_replaying || self.last.as_ref().is_none_or(is_new_phase) {
            self.start = Some((now, model_time));
        }
        let progress =
            ModelProgress { model_time, end_time, unit: unit.into(), remaining_time: None };
        self.last = Some((now, progress));
        Ok(())
    }

    /// Extrapolates the mean speed between `start` and the last report.
    pub fn build_progress(&self, now: Instant) -> Option<Box<ModelProgress>> {
        let ((started_at, start_time), (reported_at, last)) = self.start.zip(self.last.as_ref())?;
        let ratio = (last.end_time - last.model_time).max(0.0) / (last.model_time - start_time);
        let estimate =
            Duration::try_from_secs_f64((*reported_at - started_at).as_secs_f64() * ratio);
        let remaining_time = estimate.ok().map(|time| time.saturating_sub(now - *reported_at));
        Some(Box::new(ModelProgress { remaining_time, ..last.clone() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_needs_two_reports_and_ignores_the_speed_of_a_replay() {
        let (mut clock, start) = (ModelClock::default(), Instant::now());
        let mut report = |seconds, is_replaying, day| {
            let now = start + Duration::from_secs(seconds);
            clock.record_report(now, is_replaying, day, 30.0, "days").unwrap();
            clock.build_progress(now + Duration::from_secs(5)).unwrap().remaining_time
        };
        assert_eq!([report(0, true, 10.0), report(1, true, 17.0)], [None, None]);
        assert_eq!(report(101, false, 18.0), Some(Duration::from_secs(1195)));
        assert!(clock.record_report(start, false, f64::NAN, 30.0, "").is_err());
    }
}
