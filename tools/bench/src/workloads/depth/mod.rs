//! `depth`: the calls, the cleaner and the restart of servers that hold many tuples.

mod probes;
mod traffic;

use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use clap::value_parser;
use tuplelog_local::{LocalCluster, NodeRole};

use self::traffic::Traffic;
use crate::driver::Bench;
use crate::measurement::Measurement;
use crate::report::Report;
use crate::target::Target;
use crate::usage::measure_servers;

/// The length of the intervals of which `put_bytes_per_second_min` is the slowest.
const RATE_WINDOW_SECONDS: usize = 20;
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The options of `depth`.
#[derive(Clone, Debug, clap::Args)]
pub struct DepthOptions {
    /// The number of small tuples that fill the space
    #[arg(long, value_name = "COUNT", default_value_t = 1_000_000)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    tuples: u32,
    /// The quota of each server, which the local cluster gets. The puts end when half of it is live
    #[arg(long, value_name = "SIZE", default_value = "2GB")]
    pub disk_quota: ByteSize,
    /// One put in this many stays until the end. The others are taken at once
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    long_lived_one_in: u32,
    /// End the puts after this time, even if less than half of the quota is live
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    #[arg(value_parser = value_parser!(u32).range(1..=604_800))]
    max_put_seconds: u32,
    /// The number of tuples of the `read_all`, but at most --tuples
    #[arg(long, value_name = "COUNT", default_value_t = 800_000)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    read_all_tuples: u32,
}

/// Fills the space, and times small calls, puts with a mix of lifetimes, the first use of templates
/// and a `read_all`. On a local cluster it then restarts the servers. Last, it verifies the tuples.
pub async fn run_depth(bench: &Bench, options: &DepthOptions) -> Result<Report> {
    let target = &bench.target;
    let mut cluster = target.local.is_some().then(|| target.open_local_cluster()).transpose()?;
    let initial_count = target.get_status().await?.totals.tuple_count;
    let mut traffic = Traffic::new(bench)?;
    let empty = Report::new(&traffic.run_small_calls("empty").await?);
    let started_at = Instant::now();
    traffic.fill_space(options.tuples).await?;
    let mut figures = vec![("fill_seconds", started_at.elapsed().as_secs_f64())];
    tracing::info!(?figures, "filled the space");
    // Each tag of each shard builds an index at its first use, which `time_first_uses` measures.
    probes::read_sample(bench, "indexer", options.tuples, probes::INDEX_SAMPLE_COUNT).await?;
    let deep = Report::new(&traffic.run_small_calls("deep").await?);
    figures.extend([
        ("empty_ops_per_second", empty.ops_per_second),
        ("empty_p99_ms", empty.p99_ms),
        ("deep_ops_per_second", deep.ops_per_second),
        ("deep_p99_ms", deep.p99_ms),
    ]);

    let mut report = time_puts(target, cluster.as_ref(), &mut traffic, options).await?;
    tracing::info!(report.bytes_per_second, report.max_ms, "ended the puts");
    figures.extend(probes::time_first_uses(bench, options.tuples).await?);
    figures
        .extend(probes::time_read_all(bench, options.read_all_tuples.min(options.tuples)).await?);
    report.add_detail("restart_seconds", None::<f64>);
    if let Some(cluster) = &mut cluster {
        report.add_detail("server_memory_bytes", measure_servers(cluster)?.memory_bytes);
        figures.extend(time_restarts(bench, cluster, options.tuples).await?);
    }
    figures.into_iter().for_each(|(key, value)| report.add_detail(key, value));

    traffic.take_long_lived_items().await?;
    if let Err(error) = traffic.ledger.check_balance() {
        report.add_problem(error);
    }
    probes::read_sample(bench, "verifier", options.tuples, probes::VERIFIED_SAMPLE_COUNT).await?;
    let count = target.get_status().await?.totals.tuple_count;
    let expected_count = initial_count
        + u64::from(options.tuples)
        + u64::from(options.read_all_tuples.min(options.tuples));
    // Other spaces of a given cluster may change meanwhile.
    if cluster.is_some() && count != expected_count {
        report.add_problem(format!("{count} tuples remained; expected {expected_count}"));
    }
    Ok(report)
}

/// Puts until half of the quota is live, and reports those puts.
async fn time_puts(
    target: &Target,
    cluster: Option<&LocalCluster>,
    traffic: &mut Traffic,
    options: &DepthOptions,
) -> Result<Report> {
    let status = target.get_status().await?;
    let replica_count = u64::from(target.admin.get_cluster_status().await?.settings.replica_count);
    let final_live_bytes = options.disk_quota.0 / 2 * status.servers.len() as u64 / replica_count;
    let long_lived_bytes = final_live_bytes.saturating_sub(status.totals.live_bytes);
    let initial_usage = cluster.map(measure_servers).transpose()?;
    let (measurement, put_bytes) = traffic
        .run_puts(long_lived_bytes, options.long_lived_one_in, options.max_put_seconds)
        .await?;
    let usages = cluster.map(measure_servers).transpose()?.zip(initial_usage);
    let amplification = usages.map(|(usage, initial)| {
        (usage.written_bytes - initial.written_bytes) as f64 / (put_bytes * replica_count) as f64
    });
    let mut report = Report::new(&measurement);
    report.add_detail("write_amplification", amplification);
    report.add_detail("put_bytes_per_second_min", compute_lowest_byte_rate(&measurement));
    report.add_detail("longest_call_ms", 1000.0 * measurement.longest_call.as_secs_f64());
    report.add_detail("live_bytes", target.get_status().await?.totals.live_bytes);
    Ok(report)
}

fn compute_lowest_byte_rate(measurement: &Measurement) -> f64 {
    let counts = &measurement.operation_counts;
    let window_seconds = RATE_WINDOW_SECONDS.min(counts.len());
    let lowest_count =
        counts.windows(window_seconds).map(|window| window.iter().sum::<u64>()).min();
    let bytes_per_put = measurement.byte_count as f64 / counts.iter().sum::<u64>().max(1) as f64;
    lowest_count.unwrap_or(0) as f64 * bytes_per_put / window_seconds as f64
}

/// Kills one server and times its return, and then does the same with all of them.
async fn time_restarts(
    bench: &Bench,
    cluster: &mut LocalCluster,
    item_count: u32,
) -> Result<Vec<(&'static str, f64)>> {
    let mut figures = Vec::new();
    if bench.options.servers >= 3 {
        let server = cluster.nodes().iter().find(|node| node.role == NodeRole::Server);
        cluster.kill_node(&server.expect("a cluster has servers").name)?;
        let started_at = Instant::now();
        cluster.start_stopped_nodes()?;
        // The shards report the replicas of the server as current only once it has loaded them.
        probes::read_sample(bench, "first-reader", item_count, probes::SHARD_SAMPLE_COUNT).await?;
        while !bench.target.get_status().await?.healthy {
            tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
        }
        figures.push(("one_server_restart_seconds", started_at.elapsed().as_secs_f64()));
    }
    cluster.kill_all()?;
    let started_at = Instant::now();
    cluster.start_stopped_nodes()?;
    probes::read_sample(bench, "second-reader", item_count, probes::SHARD_SAMPLE_COUNT).await?;
    figures.push(("restart_seconds", started_at.elapsed().as_secs_f64()));
    Ok(figures)
}
