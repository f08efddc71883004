//! `capacity`: a space with many live tuples.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::value_parser;

use crate::data::Selector;
use crate::driver::{Bench, Run};
use crate::plan::{Group, Pattern, Shape};
use crate::report::Report;
use crate::usage::measure_servers;

const SHAPES: [(&str, Shape); 5] = [
    ("key", Shape::Key),
    ("tag", Shape::Tag),
    ("tag_and_id", Shape::TagAndId),
    ("id", Shape::Id),
    ("missing_key", Shape::MissingKey),
];

/// Enough keys to reach every shard of a small cluster.
const PROBED_KEY_COUNT: i64 = 64;

/// The options of `capacity`.
#[derive(Clone, Debug, clap::Args)]
pub struct CapacityOptions {
    /// The number of live tuples
    #[arg(long, value_name = "COUNT", default_value_t = 1_000_000)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    tuples: u32,
    /// At the end, count the tuples instead of taking and comparing each, which reads the disk once
    /// per tuple
    #[arg(long)]
    count_only: bool,
}

/// Fills the space and reads it with each shape of template. On a local cluster it also measures
/// the memory of the servers, and then restarts them before the tuples are verified.
pub async fn run_capacity(bench: &Bench, options: &CapacityOptions) -> Result<Report> {
    let (target, common) = (&bench.target, &bench.options);
    let mut cluster = target.local.is_some().then(|| target.open_local_cluster()).transpose()?;
    let empty_usage = cluster.as_ref().map(measure_servers).transpose()?;
    let groups = SHAPES.map(|(name, shape)| {
        let pattern = Pattern::Lookup { shape, item_count: options.tuples };
        let worker_count = common.processes.div_ceil(SHAPES.len() as u32);
        let initial_item_count = if shape == Shape::Key { options.tuples } else { 0 };
        Group { initial_item_count, ..common.create_group(name, pattern, worker_count) }
    });
    let started_at = Instant::now();
    let mut run = Run::prepare(bench, groups.into()).await?;
    let mut figures = vec![("fill_seconds", started_at.elapsed().as_secs_f64())];
    let filled_usage = cluster.as_ref().map(measure_servers).transpose()?;
    figures.extend(measure_index_builds(bench).await?);
    let schedule = run.start_load().await?;
    run.wait_for_workers(&schedule).await?;

    if let (Some(cluster), Some(empty), Some(filled)) = (&mut cluster, empty_usage, filled_usage) {
        let replica_count = target.admin.get_cluster_status().await?.settings.replica_count;
        let copy_count = f64::from(options.tuples) * f64::from(replica_count);
        let divide = |total: u64, initial: u64| total.saturating_sub(initial) as f64 / copy_count;
        let indexed = measure_servers(cluster)?;
        cluster.kill_all()?;
        let restarted_at = Instant::now();
        cluster.start_stopped_nodes()?;
        figures.extend([
            ("restart_seconds", restarted_at.elapsed().as_secs_f64()),
            ("memory_bytes_per_tuple", divide(filled.memory_bytes, empty.memory_bytes)),
            ("indexed_memory_bytes_per_tuple", divide(indexed.memory_bytes, empty.memory_bytes)),
            ("disk_bytes_per_tuple", divide(filled.disk_bytes, empty.disk_bytes)),
        ]);
    }
    let (results, mut report);
    if options.count_only {
        results = run.into_results();
        report = Report::new(&results.merge_measurements(|_, _| true));
        let (count, expected_count) =
            (target.get_status().await?.totals.tuple_count, options.tuples);
        // The schedule is a tuple too, and a given cluster may have other spaces.
        if count <= expected_count.into()
            || (cluster.is_some() && count - 1 > expected_count.into())
        {
            report.add_problem(format!(
                "{count} tuples remained; expected {expected_count} and the schedule"
            ));
        }
    } else {
        results = run.finish(&schedule).await?;
        report = results.create_report();
    }
    figures.into_iter().for_each(|(key, value)| report.add_detail(key, value));
    for (name, _) in SHAPES {
        let lookups = Report::new(&results.merge_measurements(|group, _| group.name == name));
        report.add_detail(&format!("{name}_p99_ms"), lookups.p99_ms);
        report.add_detail(&format!("{name}_max_ms"), lookups.max_ms);
    }
    Ok(report)
}

/// Times the first read of each shape, which waits for the index on its shards. After the
/// keyed shape, another process reads by key, and its slowest read is the pause that the builds cause.
async fn measure_index_builds(bench: &Bench) -> Result<Vec<(&'static str, f64)>> {
    let open_process = async |name| bench.target.open_options().name(name).open_async().await;
    let (mut builder, mut reader) = (open_process("builder").await?, open_process("reader").await?);
    let mut time_first_use = async |selector: Selector| -> Result<f64> {
        let started_at = Instant::now();
        // Unlike a read, this needs every candidate shard.
        builder.read_all(&selector.to_template(), Some(1)).await?;
        Ok(started_at.elapsed().as_secs_f64())
    };
    let mut max_seconds = time_first_use(Selector::Key(0)).await?;
    for key in 0..PROBED_KEY_COUNT {
        reader.try_read(&Selector::Key(key).to_template()).await?;
    }
    let is_building = Cell::new(true);
    let build = async {
        for selector in [Selector::TagOf(0), Selector::TagAndId(0), Selector::Id(0)] {
            max_seconds = max_seconds.max(time_first_use(selector).await?);
        }
        is_building.set(false);
        anyhow::Ok(())
    };
    let read = async {
        let mut max_latency = Duration::ZERO;
        for key in (0..PROBED_KEY_COUNT).cycle().take_while(|_| is_building.get()) {
            let started_at = Instant::now();
            reader.try_read(&Selector::Key(key).to_template()).await?;
            max_latency = max_latency.max(started_at.elapsed());
        }
        Ok(max_latency)
    };
    let ((), max_latency) = tokio::try_join!(build, read)?;
    tokio::try_join!(builder.finish(), reader.finish())?;
    Ok(vec![
        ("first_use_seconds_max", max_seconds),
        ("index_build_pause_ms", 1000.0 * max_latency.as_secs_f64()),
    ])
}
