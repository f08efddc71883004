//! Simulates a range of seeds on all cores.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use tracing_subscriber::EnvFilter;
use tuplelog_simulator::{Scenario, simulate};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a tuplelog cluster under faults. Set RUST_LOG=debug to follow one seed.
#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
}

fn main() -> ExitCode {
    let Arguments { seed: first_seed, count } = Arguments::parse();
    let filter = EnvFilter::builder()
        .with_default_directive(tracing::level_filters::LevelFilter::OFF.into())
        .from_env_lossy();
    tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    if count == 1 {
        println!("{:?}", Scenario::generate(first_seed));
    }
    let summaries: Vec<_> = (first_seed..first_seed.saturating_add(count))
        .into_par_iter()
        .filter_map(|seed| {
            let violation = match simulate(seed) {
                Ok(summary) => return Some(summary),
                Err(violation) => violation.to_string(),
            };
            let line_count = if count == 1 { usize::MAX } else { 1 };
            println!(
                "seed {seed}: {}",
                violation.lines().take(line_count).collect::<Vec<_>>().join("\n")
            );
            None
        })
        .collect();
    let mut counts = BTreeMap::<_, u64>::new();
    for (name, occurrence_count) in summaries.iter().flat_map(|summary| &summary.counts) {
        *counts.entry(name).or_default() += occurrence_count;
    }
    counts.iter().for_each(|(name, occurrence_count)| println!("{occurrence_count:>12}  {name}"));
    let duration: Duration = summaries.iter().map(|summary| summary.duration).sum();
    let failure_count = count - summaries.len() as u64;
    println!(
        "{count} seeds, {failure_count} failed, {:.1} simulated hours",
        duration.as_secs_f64() / 3600.0
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
