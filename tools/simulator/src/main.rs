//! Simulates a range of seeds on all cores.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use tracing_subscriber::EnvFilter;
use tuplelog_simulator::{Scenario, simulate_variation};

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
    /// Run consecutive variations of one seed instead, from this one
    #[arg(long)]
    variation: Option<u64>,
}

fn main() -> ExitCode {
    let Arguments { seed: first_seed, count, variation: first_variation } = Arguments::parse();
    let filter = EnvFilter::builder()
        .with_default_directive(tracing::level_filters::LevelFilter::OFF.into())
        .from_env_lossy();
    tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    if count == 1 {
        println!("{:?}", Scenario::generate(first_seed));
    }
    let summaries: Vec<_> = (0..count)
        .into_par_iter()
        .filter_map(|offset| {
            let (seed, variation) = match first_variation {
                Some(first_variation) => (first_seed, first_variation + offset),
                None => (first_seed + offset, 0),
            };
            let violation = match simulate_variation(seed, variation) {
                Ok(summary) => return Some(summary),
                Err(violation) => violation.to_string(),
            };
            let line_count = if count == 1 { usize::MAX } else { 1 };
            let suffix =
                first_variation.map(|_| format!(", variation {variation}")).unwrap_or_default();
            println!(
                "seed {seed}{suffix}: {}",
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
