//! Measures the load of each tuple shard from the command counts in heartbeats.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::ids::{ShardId, ShardKind, Term};

use crate::control::clock::Uptime;

/// What the planner weights the leaders of tuple shards by.
#[derive(Clone, Debug, Default, PartialEq)]
pub(in crate::control) enum ShardLoads {
    /// No shard has been busy, so all count the same.
    #[default]
    Idle,
    /// The previous control leader may have balanced them by load, so they stay for one window.
    Unknown,
    /// Commands per second in the last busy period, of which at least one is positive. They stay in
    /// force through idle periods.
    Measured(BTreeMap<ShardId, f64>),
}

struct LoadConfig {
    window_duration: Duration,
    /// A window is busy if some shard has this many commands per second in it.
    min_busy_rate: f64,
    /// Loads, and so leaders, change at most this often. Shorter phases of a job are averaged.
    min_update_interval: Duration,
}

impl Default for LoadConfig {
    fn default() -> Self {
        Self {
            window_duration: Duration::from_secs(4),
            min_busy_rate: 2_000.0,
            min_update_interval: Duration::from_secs(20),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Sample {
    command_count: u64,
    duration: Duration,
}

impl Sample {
    fn add_sample(&mut self, other: Self) {
        self.command_count = self.command_count.saturating_add(other.command_count);
        self.duration += other.duration;
    }

    fn compute_rate(&self) -> f64 {
        self.command_count as f64 / self.duration.as_secs_f64()
    }
}

#[derive(Default)]
pub(in crate::control) struct LoadMonitor {
    config: LoadConfig,
    /// The term, the command count and the time of the last report of each leader.
    reports: BTreeMap<ShardId, (Term, u64, Uptime)>,
    window_start: Uptime,
    window_samples: BTreeMap<ShardId, Sample>,
    /// The consecutive busy windows since `updated_at`.
    busy_samples: BTreeMap<ShardId, Sample>,
    updated_at: Option<Uptime>,
    loads: ShardLoads,
}

impl LoadMonitor {
    pub fn get_loads(&self) -> &ShardLoads {
        &self.loads
    }

    /// Records that the leader of `shard` has proposed `command_count` commands in `term`.
    pub fn record_report(&mut self, shard: ShardId, term: Term, command_count: u64, now: Uptime) {
        if shard.kind != ShardKind::Tuple {
            return;
        }
        if self.window_start.is_zero() && self.is_busy(command_count) {
            self.loads = ShardLoads::Unknown;
        }
        if let Some((old_term, old_count, reported_at)) =
            self.reports.insert(shard, (term, command_count, now))
            && old_term == term
            && reported_at < now
        {
            let sample = Sample {
                command_count: command_count.saturating_sub(old_count),
                duration: now - reported_at,
            };
            self.window_samples.entry(shard).or_default().add_sample(sample);
        }
    }

    /// Ends the window if it is due.
    pub fn update_loads(&mut self, now: Uptime) {
        if now - self.window_start < self.config.window_duration {
            return;
        }
        self.window_start = now;
        let samples = std::mem::take(&mut self.window_samples);
        if self.loads == ShardLoads::Unknown {
            self.loads = ShardLoads::Idle;
        }
        if !samples.values().any(|sample| self.is_busy(sample.command_count)) {
            return self.busy_samples.clear();
        }
        for (shard, sample) in samples {
            self.busy_samples.entry(shard).or_default().add_sample(sample);
        }
        if self.updated_at.is_none_or(|time| now - time >= self.config.min_update_interval) {
            self.updated_at = Some(now);
            let samples = std::mem::take(&mut self.busy_samples).into_iter();
            let rates = samples.map(|(shard, sample)| (shard, sample.compute_rate()));
            self.loads = ShardLoads::Measured(rates.collect());
        }
    }

    fn is_busy(&self, window_command_count: u64) -> bool {
        let LoadConfig { min_busy_rate, window_duration, .. } = self.config;
        window_command_count as f64 >= min_busy_rate * window_duration.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One shard whose leader reports every second.
    #[derive(Default)]
    struct Model {
        monitor: LoadMonitor,
        now: Uptime,
        term: u64,
        command_count: u64,
    }

    impl Model {
        fn apply_load(&mut self, rate: u64, second_count: u32) -> ShardLoads {
            for _ in 0..second_count {
                self.now += Duration::from_secs(1);
                self.command_count += rate;
                self.monitor.record_report(
                    ShardId::tuple(0),
                    Term(self.term),
                    self.command_count,
                    self.now,
                );
                self.monitor.update_loads(self.now);
            }
            self.monitor.get_loads().clone()
        }
    }

    fn build_loads(rate: f64) -> ShardLoads {
        ShardLoads::Measured([(ShardId::tuple(0), rate)].into())
    }

    #[test]
    fn loads_average_short_phases_and_outlast_idle_periods() {
        let mut model = Model::default();
        assert_eq!(model.apply_load(100, 8), ShardLoads::Idle);
        assert_eq!(model.apply_load(5_000, 4), build_loads(5_000.0));
        assert_eq!(model.apply_load(20_000, 10), build_loads(5_000.0));
        assert_eq!(model.apply_load(10_000, 10), build_loads(15_000.0));
        assert_eq!(model.apply_load(0, 600), build_loads(15_000.0));
    }

    #[test]
    fn new_control_leader_measures_before_it_moves_the_leaders_of_a_used_cluster() {
        for (rate, expected) in [(0, ShardLoads::Idle), (5_000, build_loads(5_000.0))] {
            let mut model = Model { command_count: 1_000_000, ..Model::default() };
            assert_eq!(model.apply_load(rate, 1), ShardLoads::Unknown);
            assert_eq!(model.apply_load(rate, 3), expected);
        }
    }

    #[test]
    fn change_of_shard_leader_does_not_distort_the_rate() {
        let mut model = Model::default();
        model.apply_load(5_000, 2);
        (model.term, model.command_count) = (1, 0);
        assert_eq!(model.apply_load(5_000, 2), build_loads(5_000.0));
    }
}
