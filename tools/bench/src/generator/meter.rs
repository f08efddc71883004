//! Paces and times the calls of one worker, and follows its replay.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc::UnboundedSender;

use super::timer::Timer;
use crate::channel::Recovery;
use crate::measurement::{Measurement, Sample};
use crate::plan::Schedule;
use crate::timeline::Phase;

/// The most samples that wait for the histograms.
const MAX_PENDING_SAMPLE_COUNT: usize = 1024;

/// The measured interval, which the workers of one generator share.
#[derive(Default)]
pub struct Interval {
    /// A standby runs without them until its promotion, because reading the schedule is a logged call.
    times: OnceCell<IntervalTimes>,
    measurement: RefCell<Measurement>,
    /// The samples that `measurement` lacks. Its histograms are large, and a worker with a process of
    /// its own would find none of them in the cache of its processor.
    samples: RefCell<Vec<Sample>>,
}

struct IntervalTimes {
    start: Instant,
    disturbance: Instant,
    end: Instant,
}

impl Interval {
    /// Takes the times from `schedule`, and starts the measurement.
    pub fn adopt_schedule(&self, schedule: &Schedule) {
        let histogram_count = if schedule.has_histogram_per_second { schedule.seconds } else { 1 };
        self.measurement.replace(Measurement::new(schedule.seconds, histogram_count));
        self.samples.replace(Vec::with_capacity(MAX_PENDING_SAMPLE_COUNT));
        self.times.get_or_init(|| IntervalTimes {
            start: schedule.get_instant(0),
            disturbance: schedule.get_instant(schedule.disturbance_second),
            end: schedule.get_instant(schedule.seconds),
        });
    }

    fn add_sample(&self, sample: Sample) {
        if self.times.get().is_some_and(|times| sample.completed_at >= times.start) {
            if self.samples.borrow().len() == MAX_PENDING_SAMPLE_COUNT {
                self.record_samples();
            }
            self.samples.borrow_mut().push(sample);
        }
    }

    fn record_samples(&self) {
        let mut measurement = self.measurement.borrow_mut();
        for sample in self.samples.borrow_mut().drain(..) {
            let times = self.times.get().expect("only an interval with times has samples");
            measurement.record_sample(times.start, sample);
            if sample.completed_at < times.disturbance {
                measurement.steady_durations.add_duration(sample.completed_at - sample.started_at);
            }
        }
    }

    /// Returns the measurement of all completed calls.
    pub fn take_measurement(&self) -> Measurement {
        self.record_samples();
        self.measurement.take()
    }

    pub fn get_end(&self) -> Option<Instant> {
        self.times.get().map(|times| times.end)
    }

    pub fn has_ended(&self) -> bool {
        self.get_end().is_some_and(|end| Instant::now() >= end)
    }

    pub fn is_disturbance_within(&self, lead: Duration) -> bool {
        self.times.get().is_some_and(|times| Instant::now() + lead >= times.disturbance)
    }
}

/// The intended start times of an open loop. They do not depend on how long calls take.
pub struct CallPacer {
    /// The time per operation.
    pub period: Duration,
    /// The intended start of the next call, or `None` before the first new one.
    pub next_start: Option<Instant>,
    pub timer: Timer,
}

/// A recovery in progress, and where to report its end.
pub struct Replay {
    pub recovery: Recovery,
    pub sender: UnboundedSender<Recovery>,
}

/// A call that has started.
pub struct Call {
    intended_at: Instant,
    started_at: Instant,
    is_replayed: bool,
}

/// What a call did.
#[derive(Clone, Copy)]
pub enum Transfer {
    /// It put this many items with this many payload bytes.
    Sent(usize, usize),
    /// It took or read this many items with this many payload bytes.
    Received(usize, usize),
}

/// The measuring state of one worker.
pub struct Meter {
    pub interval: Rc<Interval>,
    pacer: Option<CallPacer>,
    replay: Option<Replay>,
    created_at: Instant,
}

impl Meter {
    /// Creates the meter of a worker that is about to make its first step.
    pub fn new(interval: Rc<Interval>, pacer: Option<CallPacer>, replay: Option<Replay>) -> Self {
        Self { interval, pacer, replay, created_at: Instant::now() }
    }

    /// Returns whether the worker was restarted and has not completed a new call since.
    pub fn is_recovering(&self) -> bool {
        self.replay.is_some()
    }

    /// Waits for the turn of the next call. Neither a replay nor the first call after it waits.
    pub async fn start_call(&mut self, is_replayed: bool) -> Call {
        if let Some(replay) = self.replay.as_mut().filter(|_| !is_replayed) {
            replay.recovery.timeline.end_phase(Phase::Replay);
        }
        let mut started_at = Instant::now();
        let mut intended_at = started_at;
        if let Some(pacer) = self.pacer.as_mut().filter(|_| !is_replayed) {
            intended_at = *pacer.next_start.get_or_insert(started_at);
            if intended_at > started_at {
                pacer.timer.sleep_until(intended_at).await;
                started_at = Instant::now();
            }
        }
        Call { intended_at, started_at, is_replayed }
    }

    /// Records the completion of `call`.
    pub fn complete_call(&mut self, call: Call, transfer: Transfer) {
        let Call { intended_at, started_at, is_replayed } = call;
        let completed_at = Instant::now();
        if let Some(Replay { recovery, .. }) = self.replay.as_mut().filter(|_| is_replayed) {
            recovery.replayed_call_count += 1;
            recovery.replay_time = completed_at - self.created_at;
            if let Transfer::Received(_, byte_count) = transfer {
                recovery.replayed_bytes += byte_count as u64;
            }
            return;
        }
        self.end_recovery();
        let (Transfer::Sent(count, bytes) | Transfer::Received(count, bytes)) = transfer;
        if let Some(pacer) = &mut self.pacer {
            pacer.next_start = Some(intended_at + pacer.period * count as u32);
        }
        let (operation_count, byte_count) = (count as u64, bytes as u64);
        let sample = Sample { intended_at, started_at, completed_at, operation_count, byte_count };
        self.interval.add_sample(sample);
    }

    /// Reports the recovery, if one is in progress.
    pub fn end_recovery(&mut self) {
        if let Some(Replay { mut recovery, sender }) = self.replay.take() {
            recovery.timeline.end_phase(Phase::FirstNewCall);
            // The receiver is gone only if the generator is failing.
            let _ = sender.send(recovery);
        }
    }

    /// Records that a replay has repeated `duration` of computation.
    pub fn record_recomputation(&mut self, duration: Duration) {
        if let Some(replay) = &mut self.replay {
            replay.recovery.recomputation_time += duration;
        }
    }

    /// Records that a global sum has just ended, unless that is in the warm-up.
    pub fn record_cycle_end(&mut self) {
        let offset = (self.interval.times.get())
            .and_then(|times| Instant::now().checked_duration_since(times.start));
        self.interval.measurement.borrow_mut().cycle_ends.extend(offset);
    }
}
