//! The workloads that measure rates and latencies without any fault.

use anyhow::Result;
use clap::value_parser;

use crate::data::Sizes;
use crate::driver::{Bench, WRITE_RATE_KEY, run_groups};
use crate::options::{CommonOptions, KeyOptions, MAX_PROCESS_COUNT};
use crate::plan::{Group, Pattern};
use crate::report::Report;
use crate::usage::measure_servers;

/// The options of `put-take` and `hot-key`.
#[derive(Clone, Debug, clap::Args)]
pub struct BatchOptions {
    /// The number of tuples in each call
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    #[arg(value_parser = value_parser!(u32).range(1..=4096))]
    batch: u32,
}

/// The options of `bag`.
#[derive(Clone, Debug, clap::Args)]
pub struct BagOptions {
    /// The number of tasks; with fewer tasks than processes, the bag is nearly empty [default: 10
    /// per process]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    tasks: Option<u32>,
}

/// The options of `large-values`.
#[derive(Clone, Debug, clap::Args)]
pub struct LargeValueOptions {
    /// The number of further processes that put and take 1 KiB tuples
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    #[arg(value_parser = value_parser!(u32).range(1..=MAX_PROCESS_COUNT))]
    small_processes: u32,
    /// The operations per second that those processes offer
    #[arg(long, value_name = "OPERATIONS", default_value_t = 1000)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    small_rate: u32,
}

/// Each worker alternates a put and a take, at one of `key_count` keys.
pub async fn run_put_take(bench: &Bench, options: &BatchOptions, key_count: u32) -> Result<Report> {
    let group = create_group(bench, Pattern::PutTake { batch_length: options.batch, key_count }, 0);
    Ok(run_groups(bench, vec![group]).await?.create_report())
}

/// Each worker puts, reads and takes at Zipf keys.
pub async fn run_mixed(bench: &Bench, keys: KeyOptions) -> Result<Report> {
    let group = keys.create_mixed_group(&bench.options, bench.options.processes);
    let results = run_groups(bench, vec![group]).await?;
    let (mut report, measurement) =
        (results.create_report(), results.merge_measurements(|_, _| true));
    for (size, latencies) in
        [("small", &measurement.small_latencies), ("large", &measurement.large_latencies)]
    {
        for (name, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
            report.add_detail(&format!("{size}_{name}_ms"), latencies.get_quantile_ms(quantile));
        }
    }
    Ok(report)
}

/// Each worker takes any task and puts a new one.
pub async fn run_bag(bench: &Bench, options: &BagOptions) -> Result<Report> {
    let task_count = options.tasks.unwrap_or(10 * bench.options.processes);
    let initial_attempt_count = bench.target.get_status().await?.totals.attempt_count;
    let results = run_groups(bench, vec![create_group(bench, Pattern::Bag, task_count)]).await?;
    let attempt_count =
        bench.target.get_status().await?.totals.attempt_count - initial_attempt_count;
    let mut report = results.create_report();
    let taken_count = results.get_step_counts().sum::<u64>();
    report.add_detail("attempts_per_task", attempt_count as f64 / taken_count as f64);
    report.add_detail("tasks_per_process_min", results.get_step_counts().min());
    report.add_detail("tasks_per_process_max", results.get_step_counts().max());
    Ok(report)
}

/// Every worker reads the same tuple.
pub async fn run_broadcast(bench: &Bench) -> Result<Report> {
    let group = create_group(bench, Pattern::Broadcast, 1);
    Ok(run_groups(bench, vec![group]).await?.create_report())
}

/// Workers put and take large tuples, while others, in generators of their own, use small ones.
pub async fn run_large_values(bench: &Bench, options: &LargeValueOptions) -> Result<Report> {
    let pattern = Pattern::PutTake { batch_length: 1, key_count: u32::MAX };
    let common = CommonOptions { generators: None, ..bench.options.clone() };
    let small = Group {
        sizes: Sizes::Fixed(1024),
        rate: Some(options.small_rate.into()),
        ..common.create_group("small", pattern, options.small_processes)
    };
    let results = run_groups(bench, vec![create_group(bench, pattern, 0), small]).await?;
    let large = results.merge_measurements(|group, _| group.name != "small");
    let small = Report::new(&results.merge_measurements(|group, _| group.name == "small"));
    let mut report = results.create_report_of(&large);
    if let Some(write_rate) = results.costs.get(WRITE_RATE_KEY) {
        let replica_count = bench.target.admin.get_cluster_status().await?.settings.replica_count;
        // Half of the operations are puts.
        let put_rate = (report.bytes_per_second + small.bytes_per_second) / 2.0;
        report.add_detail("write_amplification", write_rate / put_rate / f64::from(replica_count));
    }
    if let Some(cluster) = &bench.target.local {
        report.add_detail("server_peak_memory_bytes", measure_servers(cluster)?.peak_memory_bytes);
    }
    report.add_detail("small_ops_per_second", small.ops_per_second);
    report.add_detail("small_p50_ms", small.p50_ms);
    report.add_detail("small_p99_ms", small.p99_ms);
    report.add_detail("small_max_ms", small.max_ms);
    Ok(report)
}

/// Returns the group of all `--processes` workers.
pub fn create_group(bench: &Bench, pattern: Pattern, initial_item_count: u32) -> Group {
    let group = bench.options.create_group("worker", pattern, bench.options.processes);
    Group { initial_item_count, ..group }
}
