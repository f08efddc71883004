//! `soak`: a long job with repeated failures, during which resource use must level off.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::value_parser;
use fastrand::Rng;
use serde::Serialize;
use tuplelog_local::{LocalCluster, NodeRole, Signal};

use super::recovery::JobOptions;
use crate::driver::{Bench, Results, Run};
use crate::report::Report;
use crate::usage::{Usage, measure_servers};

/// A put, a read and a take.
const OPERATIONS_PER_STEP: u64 = 3;

/// The options of `soak`.
#[derive(Clone, Debug, clap::Args)]
pub struct SoakOptions {
    #[command(flatten)]
    pub job: JobOptions,
    /// The time between failures. A failed server or rack returns after half of it
    #[arg(long, value_name = "SECONDS", default_value_t = 40)]
    #[arg(value_parser = value_parser!(u32).range(2..))]
    fault_interval_seconds: u32,
}

/// The state of the cluster just before a failure, when every node is running.
#[derive(Clone, Copy, Debug, Serialize)]
struct Sample {
    second: usize,
    #[serde(flatten)]
    usage: Usage,
    live_bytes: u64,
    retained_bytes: u64,
    checkpoint_bytes: u64,
    determinant_count: u64,
    session_count: u64,
}

/// Runs the workload: a worker, a server and a rack fail in turn.
pub async fn run_soak(bench: &Bench, options: &SoakOptions) -> Result<Report> {
    let mut cluster = bench.target.open_local_cluster()?;
    let mut run = Run::prepare(bench, vec![options.job.create_group(&bench.options)]).await?;
    let schedule = run.start_load().await?;
    let mut rng = Rng::with_seed(bench.options.seed);
    let interval = options.fault_interval_seconds as usize;
    let (mut samples, mut fault_count) = (Vec::new(), 0);
    for second in (interval..schedule.seconds).step_by(interval) {
        run.wait_until(schedule.get_instant(second)).await?;
        samples.push(take_sample(bench, &cluster, second).await?);
        // Workers stop by the clock, so the last interval has no failure.
        if second + interval <= schedule.seconds {
            inject_fault(&cluster, fault_count, &mut rng)?;
            fault_count += 1;
            run.wait_until(Instant::now() + Duration::from_secs(interval as u64 / 2)).await?;
            cluster.start_stopped_nodes()?;
        }
    }
    let results = run.finish(&schedule).await?;

    let mut report = results.create_report();
    correct_rates(&mut report, &results, bench);
    report.add_detail("fault_count", fault_count);
    report.add_detail("recovery_count", results.recoveries.len());
    let mut add_growth = |name: &str, get_value: fn(&Sample) -> u64| {
        let (first_half, second_half) = samples.split_at(samples.len() / 2);
        let get_peak = |half: &[Sample]| half.iter().map(get_value).max().unwrap_or(0) as f64;
        report.add_detail(&format!("{name}_max"), samples.iter().map(get_value).max());
        report.add_detail(&format!("{name}_growth"), get_peak(second_half) / get_peak(first_half));
    };
    add_growth("disk_bytes", |sample| sample.usage.disk_bytes);
    add_growth("memory_bytes", |sample| sample.usage.memory_bytes);
    add_growth("descriptor_count", |sample| sample.usage.descriptor_count);
    add_growth("stored_bytes", |s| s.live_bytes + s.retained_bytes + s.checkpoint_bytes);
    report.add_detail("samples", samples);
    Ok(report)
}

/// A measurement dies with its worker, and a soak kills every worker many times. The step count is
/// in the checkpoint, so it covers every incarnation, and the warm-up.
fn correct_rates(report: &mut Report, results: &Results, bench: &Bench) {
    let seconds = f64::from(bench.options.seconds) + bench.options.get_warmup().as_secs_f64();
    let mean_bytes = report.bytes_per_second / report.ops_per_second;
    let operation_count = OPERATIONS_PER_STEP * results.get_step_counts().sum::<u64>();
    report.ops_per_second = operation_count as f64 / seconds;
    report.bytes_per_second = report.ops_per_second * mean_bytes;
    report.details.remove("ops_by_second");
}

async fn take_sample(bench: &Bench, cluster: &LocalCluster, second: usize) -> Result<Sample> {
    let totals = bench.target.get_status().await?.totals;
    Ok(Sample {
        second,
        usage: measure_servers(cluster)?,
        live_bytes: totals.live_bytes,
        retained_bytes: totals.retained_bytes,
        checkpoint_bytes: totals.checkpoint_bytes,
        determinant_count: totals.determinant_count,
        session_count: totals.session_count,
    })
}

fn inject_fault(cluster: &LocalCluster, fault_number: usize, rng: &mut Rng) -> Result<()> {
    let servers = cluster.nodes().iter().filter(|node| node.role == NodeRole::Server);
    let server = rng.choice(servers.collect::<Vec<_>>()).context("the cluster has no server")?;
    match fault_number % 3 {
        0 => {
            let worker = rng.choice(cluster.list_all_workers()?).context("no worker is running")?;
            worker.handle.send_signal(Signal::KILL);
        }
        1 => cluster.kill_node(&server.name)?,
        _ => drop(cluster.kill_rack(&server.rack)?),
    }
    Ok(())
}
