//! `checkpoint-storm`: many processes checkpoint at once while the `mixed` traffic continues.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::value_parser;
use tuplelog_local::LocalOptions;

use super::recovery::plan_racks;
use crate::driver::{Bench, Run};
use crate::options::{CommonOptions, KeyOptions};
use crate::plan::{CheckpointPolicy, Group, Schedule};
use crate::report::Report;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const STEADY_CHECKPOINT_BYTES: usize = 4096;
const PROCESSES_PER_AGENT: u32 = 8;

/// The options of `checkpoint-storm`.
#[derive(Clone, Debug, clap::Args)]
pub struct StormOptions {
    #[command(flatten)]
    keys: KeyOptions,
    /// The number of processes that checkpoint at once [default: all]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    storm_processes: Option<u32>,
}

impl StormOptions {
    /// Returns the agents for `--on-agents`, under which each process of the storm is a worker.
    pub fn plan_agents(&self, common: &CommonOptions) -> LocalOptions {
        let storm_count = self.storm_processes.unwrap_or(common.processes);
        let steady =
            self.keys.create_mixed_group(common, common.processes.saturating_sub(storm_count));
        plan_racks(storm_count + steady.generator_count, PROCESSES_PER_AGENT, common.servers.max(2))
    }
}

/// How long after the start of the storm every checkpoint had reached each level.
#[derive(Default)]
struct StormTimes {
    /// On a holder, or durable.
    held: Option<Duration>,
    durable: Option<Duration>,
}

/// Runs the workload.
pub async fn run_storm(bench: &Bench, options: &StormOptions) -> Result<Report> {
    let common = &bench.options;
    let storm_count = options.storm_processes.unwrap_or(common.processes);
    ensure!(
        storm_count <= common.processes,
        "--storm-processes is {storm_count}; it must not exceed --processes, {}",
        common.processes
    );
    let mut storm = Group {
        name: "storm".to_owned(),
        checkpoint_policy: CheckpointPolicy::Storm,
        ..options.keys.create_mixed_group(common, storm_count)
    };
    if bench.uses_agents {
        storm.generator_count = storm_count;
    }
    let steady = Group {
        initial_item_count: 0,
        checkpoint_bytes: STEADY_CHECKPOINT_BYTES,
        ..options.keys.create_mixed_group(common, common.processes - storm_count)
    };
    let mut run = Run::prepare(bench, vec![storm, steady]).await?;
    let schedule = run.start_load().await?;
    let times = measure_storm(bench, &mut run, &schedule, storm_count as usize).await?;
    let results = run.finish(&schedule).await?;

    let measurement = results.merge_measurements(|_, _| true);
    let mut report = results.create_report_of(&measurement);
    let first_second = schedule.disturbance_second;
    let steady_rate = measurement.compute_rate(0..first_second);
    let worst_count = measurement.operation_counts[first_second..].iter().min().unwrap_or(&0);
    let end_second =
        times.durable.map_or(usize::MAX, |time| first_second + time.as_secs() as usize + 1);
    let get_p99_ms = |seconds| measurement.collect_latencies(seconds).get_quantile_ms(0.99);
    report.add_detail("throughput_ratio_min", *worst_count as f64 / steady_rate);
    report.add_detail("steady_p99_ms", get_p99_ms(0..first_second));
    report.add_detail("storm_p99_ms", get_p99_ms(first_second..end_second));
    report.add_detail("storm_seconds", times.durable.map(|time| time.as_secs_f64()));
    report.add_detail("storm_held_seconds", times.held.map(|time| time.as_secs_f64()));
    report.add_detail("storm_bytes", u64::from(storm_count) * common.checkpoint_bytes as u64);
    if times.held.is_none() {
        report.add_problem(
            "the checkpoints had not all left their machines at the end; raise --seconds",
        );
    }
    Ok(report)
}

async fn measure_storm(
    bench: &Bench,
    run: &mut Run<'_>,
    schedule: &Schedule,
    storm_count: usize,
) -> Result<StormTimes> {
    let started_at = schedule.get_instant(schedule.disturbance_second);
    let storm_length = bench.options.checkpoint_bytes as u64;
    run.wait_until(started_at).await?;
    let mut times = StormTimes::default();
    while times.durable.is_none() && Instant::now() < schedule.get_instant(schedule.seconds) {
        run.wait_until(Instant::now() + POLL_INTERVAL).await?;
        let mut processes = bench.target.list_processes().await?;
        processes.retain(|process| process.name.starts_with("storm-"));
        assert_eq!(processes.len(), storm_count, "every process has opened");
        processes.retain(|process| {
            process.checkpoint.is_none_or(|durable| durable.length != storm_length)
        });
        times.durable = processes.is_empty().then(|| started_at.elapsed());
        processes.retain(|process| {
            process.held_checkpoint.is_none_or(|held| held.length != storm_length)
        });
        times.held = times.held.or(processes.is_empty().then(|| started_at.elapsed()));
    }
    Ok(times)
}
