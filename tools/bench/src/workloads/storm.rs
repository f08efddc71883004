//! `checkpoint-storm`: many processes checkpoint at once while the `mixed` traffic continues.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::value_parser;

use crate::driver::{Bench, Run};
use crate::options::KeyOptions;
use crate::plan::{CheckpointPolicy, Group, Schedule};
use crate::report::Report;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const STEADY_CHECKPOINT_BYTES: usize = 4096;

/// The options of `checkpoint-storm`.
#[derive(Clone, Debug, clap::Args)]
pub struct StormOptions {
    #[command(flatten)]
    keys: KeyOptions,
    /// The number of processes that checkpoint at once [default: all]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    storm_processes: Option<u32>,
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
    let storm = Group {
        name: "storm".to_owned(),
        checkpoint_policy: CheckpointPolicy::Storm,
        ..options.keys.create_mixed_group(common, storm_count)
    };
    let steady = Group {
        initial_item_count: 0,
        checkpoint_bytes: STEADY_CHECKPOINT_BYTES,
        ..options.keys.create_mixed_group(common, common.processes - storm_count)
    };
    let mut run = Run::prepare(bench, vec![storm, steady]).await?;
    let schedule = run.start_load().await?;
    let storm_time = measure_storm(bench, &mut run, &schedule, storm_count as usize).await?;
    let results = run.finish(&schedule).await?;

    let measurement = results.merge_measurements(|_, _| true);
    let mut report = results.create_report_of(&measurement);
    let first_second = schedule.disturbance_second;
    let steady_rate = measurement.compute_rate(0..first_second);
    let worst_count = measurement.operation_counts[first_second..].iter().min().unwrap_or(&0);
    let end_second =
        storm_time.map_or(usize::MAX, |time| first_second + time.as_secs() as usize + 1);
    let get_p99_ms = |seconds| measurement.collect_latencies(seconds).get_quantile_ms(0.99);
    report.add_detail("throughput_ratio_min", *worst_count as f64 / steady_rate);
    report.add_detail("steady_p99_ms", get_p99_ms(0..first_second));
    report.add_detail("storm_p99_ms", get_p99_ms(first_second..end_second));
    report.add_detail("storm_seconds", storm_time.map(|time| time.as_secs_f64()));
    report.add_detail("storm_bytes", u64::from(storm_count) * common.checkpoint_bytes as u64);
    if storm_time.is_none() {
        report.add_problem("the checkpoints had not all committed at the end; raise --seconds");
    }
    Ok(report)
}

/// Returns the time until every checkpoint of the storm has committed, if that is before the end.
async fn measure_storm(
    bench: &Bench,
    run: &mut Run<'_>,
    schedule: &Schedule,
    storm_count: usize,
) -> Result<Option<Duration>> {
    let started_at = schedule.get_instant(schedule.disturbance_second);
    let storm_length = bench.options.checkpoint_bytes as u64;
    run.wait_until(started_at).await?;
    while Instant::now() < schedule.get_instant(schedule.seconds) {
        run.wait_until(Instant::now() + POLL_INTERVAL).await?;
        let mut processes = bench.target.list_processes().await?;
        processes.retain(|process| process.name.starts_with("storm-"));
        let checkpoints = processes.iter().filter_map(|process| process.checkpoint.as_ref());
        if checkpoints.filter(|manifest| manifest.length == storm_length).count() == storm_count {
            return Ok(Some(started_at.elapsed()));
        }
    }
    Ok(None)
}
