//! Counts and latencies, as one generator records them and as the driver sums them.

use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// The default chunk threshold of a space, less the other fields of an item.
const SMALL_TUPLE_BYTES: u64 = (32 << 10) - 64;

/// A histogram of call latencies in microseconds, with three significant digits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 is a valid number of digits"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        buckets.into_iter().for_each(|(value, count)| latencies.add_samples(value, count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

impl Latencies {
    /// Returns the latency in milliseconds that the fraction `quantile` of the calls do not exceed.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }

    /// Returns the mean latency in milliseconds.
    pub fn get_mean_ms(&self) -> f64 {
        self.0.mean() / 1000.0
    }

    /// Adds the latency of one call.
    pub fn add_duration(&mut self, duration: Duration) {
        self.add_samples(duration.as_micros() as u64, 1);
    }

    fn add_samples(&mut self, microseconds: u64, count: u64) {
        self.0.record_n(microseconds, count).expect("the histogram resizes itself");
    }

    fn add_histogram(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }
}

/// One completed call.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// When an open loop should have started the call; otherwise equal to `started_at`.
    pub intended_at: Instant,
    /// When the call was made.
    pub started_at: Instant,
    /// When it returned.
    pub completed_at: Instant,
    /// The number of tuples that it put, took or read.
    pub operation_count: u64,
    /// The size of their payloads.
    pub byte_count: u64,
}

/// What happened in the measured interval.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurement {
    /// The number of operations that completed in each second.
    pub operation_counts: Vec<u64>,
    /// The payload bytes of those operations.
    pub byte_count: u64,
    /// The latencies of each second if the plan asks for that, and otherwise one histogram of all.
    latencies: Vec<Latencies>,
    /// The latencies of the calls whose tuples have no chunks, and of the others.
    pub small_latencies: Latencies,
    /// See `small_latencies`.
    pub large_latencies: Latencies,
    /// The times from making a call to its return, before the disturbance.
    pub steady_durations: Latencies,
    /// The longest such time, in milliseconds, of the calls that completed in each second.
    pub longest_calls_ms: Vec<u64>,
    /// The longest time from making a call to its return.
    pub longest_call: Duration,
    /// When each global sum of an ensemble ended, from the start of the interval, in one member.
    pub cycle_ends: Vec<Duration>,
}

impl Measurement {
    /// Creates the measurement of an interval of `seconds`.
    pub fn new(seconds: usize, histogram_count: usize) -> Self {
        Self {
            operation_counts: vec![0; seconds],
            longest_calls_ms: vec![0; seconds],
            latencies: vec![Latencies::default(); histogram_count],
            ..Self::default()
        }
    }

    /// Adds `sample` to the interval that starts at `origin`. A call that completes before it is
    /// warm-up. One that completes after it adds no throughput, but its latency counts, so that a
    /// stall at the end is not hidden.
    pub fn record_sample(&mut self, origin: Instant, sample: Sample) {
        let Some(elapsed) = sample.completed_at.checked_duration_since(origin) else { return };
        let second = elapsed.as_secs() as usize;
        if let Some(operation_count) = self.operation_counts.get_mut(second) {
            *operation_count += sample.operation_count;
            self.byte_count += sample.byte_count;
            let duration_ms = (sample.completed_at - sample.started_at).as_millis() as u64;
            self.longest_calls_ms[second] = self.longest_calls_ms[second].max(duration_ms);
        }
        let latency = sample.completed_at - sample.intended_at;
        let histogram_index = second.min(self.latencies.len() - 1);
        self.latencies[histogram_index].add_duration(latency);
        let is_small = sample.byte_count <= SMALL_TUPLE_BYTES * sample.operation_count;
        let latencies =
            if is_small { &mut self.small_latencies } else { &mut self.large_latencies };
        latencies.add_duration(latency);
        self.longest_call = self.longest_call.max(sample.completed_at - sample.started_at);
    }

    /// Adds the measurement of other processes over the same interval.
    pub fn merge_measurement(&mut self, other: &Self) {
        merge_elements(&mut self.operation_counts, &other.operation_counts, |a, b| *a += b);
        merge_elements(&mut self.latencies, &other.latencies, Latencies::add_histogram);
        self.small_latencies.add_histogram(&other.small_latencies);
        self.large_latencies.add_histogram(&other.large_latencies);
        self.steady_durations.add_histogram(&other.steady_durations);
        merge_elements(&mut self.longest_calls_ms, &other.longest_calls_ms, |a, b| *a = *b.max(a));
        self.byte_count += other.byte_count;
        self.longest_call = self.longest_call.max(other.longest_call);
        if other.cycle_ends.len() > self.cycle_ends.len() {
            self.cycle_ends.clone_from(&other.cycle_ends);
        }
    }

    /// Returns the mean rate in `seconds`, which are clipped to the interval.
    pub fn compute_rate(&self, seconds: std::ops::Range<usize>) -> f64 {
        let counts = self.operation_counts.iter().take(seconds.end).skip(seconds.start);
        counts.clone().sum::<u64>() as f64 / counts.len().max(1) as f64
    }

    /// Returns the latencies in `seconds`, or in the whole interval if it has one histogram.
    pub fn collect_latencies(&self, seconds: std::ops::Range<usize>) -> Latencies {
        let mut total = Latencies::default();
        let histograms = self.latencies.iter().take(seconds.end).skip(seconds.start);
        histograms.for_each(|histogram| total.add_histogram(histogram));
        total
    }
}

/// Every second of a measurement.
pub const ALL_SECONDS: std::ops::Range<usize> = 0..usize::MAX;

fn merge_elements<T: Default>(target: &mut Vec<T>, source: &[T], merge: impl Fn(&mut T, &T)) {
    target.resize_with(target.len().max(source.len()), T::default);
    target.iter_mut().zip(source).for_each(|(total, element)| merge(total, element));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(start: Instant, [intended, started, completed]: [u64; 3]) -> Sample {
        let to_instant = |milliseconds| start + Duration::from_millis(milliseconds);
        Sample {
            intended_at: to_instant(intended),
            started_at: to_instant(started),
            completed_at: to_instant(completed),
            operation_count: 1,
            byte_count: 10,
        }
    }

    #[test]
    fn warm_up_is_excluded_and_latency_counts_from_the_intended_start() {
        let start = Instant::now();
        let origin = start + Duration::from_secs(1);
        let mut measurement = Measurement::new(2, 1);
        measurement.record_sample(origin, create_sample(start, [0, 0, 900]));
        measurement.record_sample(origin, create_sample(start, [2100, 2101, 2102]));
        assert_eq!(measurement.operation_counts, [0, 1]);
        assert_eq!(measurement.byte_count, 10);
        assert_eq!(measurement.collect_latencies(ALL_SECONDS).get_quantile_ms(1.0), 2.0);
        assert_eq!(measurement.longest_call, Duration::from_millis(1));
    }

    #[test]
    fn call_that_outlasts_the_interval_adds_latency_but_no_throughput() {
        let start = Instant::now();
        let mut measurement = Measurement::new(1, 1);
        measurement.record_sample(start, create_sample(start, [500, 500, 5500]));
        let encoded = serde_json::to_vec(&measurement).unwrap();
        let mut total = Measurement::default();
        total.merge_measurement(&serde_json::from_slice(&encoded).unwrap());
        assert_eq!(total.compute_rate(ALL_SECONDS), 0.0);
        assert!(total.collect_latencies(ALL_SECONDS).get_quantile_ms(0.5) >= 5000.0);
    }
}
