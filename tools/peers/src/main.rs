//! Runs the work of `tuplelog bench put-take` on tuplelog, Valkey and etcd in turn.
//!
//! Each system has three replicas on this machine and syncs a majority before it acknowledges. The
//! tuples, their verification, the measurement and the report are those of `tuplelog-bench`.

mod etcd;
mod load;
mod servers;
mod valkey;

use std::num::NonZero;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Parser, ValueEnum, value_parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tuplelog_bench::Report;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The largest value that every system is configured to accept.
const MAX_TUPLE_BYTES: ByteSize = ByteSize::mib(4);

#[derive(Clone, Copy, Debug, ValueEnum)]
enum System {
    Tuplelog,
    Valkey,
    Etcd,
}

/// Runs the put-take benchmark on tuplelog, Valkey and etcd in turn. `valkey-server` and `etcd` must
/// be on PATH, and `tuplelog` in the directory of this program
#[derive(Clone, Debug, Parser)]
struct Options {
    /// The systems to run
    #[arg(long, value_delimiter = ',', default_value = "tuplelog,valkey,etcd")]
    systems: Vec<System>,
    /// How often to run each system
    #[arg(long, value_name = "COUNT", default_value = "3")]
    repeats: NonZero<u32>,
    /// The number of clients, each with a connection of its own
    #[arg(long, value_name = "COUNT", default_value_t = 64)]
    #[arg(value_parser = value_parser!(u32).range(1..=16_000))]
    processes: u32,
    /// The payload size, at most 4MiB
    #[arg(long, value_name = "SIZE", default_value = "1024")]
    tuple_bytes: ByteSize,
    /// The length of the measured interval
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u32).range(1..=3600))]
    seconds: u32,
    /// The time for which the load runs before it is measured
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    #[arg(value_parser = value_parser!(u32).range(0..=3600))]
    warmup_seconds: u32,
    /// Chooses the payloads
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of Valkey shards [default: 16, or 8 from 64KiB, and at most --processes]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=64))]
    valkey_shards: Option<u32>,
    /// How often Valkey's replicas are asked for their synced offsets [default: continuous for one
    /// process or below 64KiB, otherwise periodic]
    #[arg(long, value_name = "MODE")]
    valkey_offsets: Option<valkey::OffsetRequests>,
    /// Where each system keeps its data until the end of its run [default: $TMPDIR]
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir(), hide_default_value = true)]
    data_dir: PathBuf,
    /// Print one JSON report per line, not a table
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    let size = options.tuple_bytes;
    ensure!(size <= MAX_TUPLE_BYTES, "--tuple-bytes is {size}; the limit is {MAX_TUPLE_BYTES}");
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // Dropping the comparison kills its servers and removes their data.
    tokio::select! {
        biased;
        _ = interrupt.recv() => anyhow::bail!("interrupted"),
        _ = terminate.recv() => anyhow::bail!("terminated"),
        result = compare_systems(&options) => result,
    }
}

/// The systems alternate, so that a change in the machine's speed affects them all.
async fn compare_systems(options: &Options) -> Result<()> {
    if !options.json {
        println!("system         ops/s      MB/s    p50 ms    p99 ms  p99.9 ms    max ms");
    }
    for &system in (0..options.repeats.get()).flat_map(|_| &options.systems) {
        let name = format!("{system:?}").to_lowercase();
        let result = match system {
            System::Tuplelog => run_tuplelog(options).await,
            System::Valkey => valkey::run_valkey(options).await,
            System::Etcd => etcd::run_etcd(options).await,
        };
        let mut report = result.with_context(|| format!("the run of {name} failed"))?;
        ensure!(report.verified, "{name} failed verification: {}", report.problems.join("; "));
        if options.json {
            report.add_detail("system", name);
            println!("{}", serde_json::to_string(&report)?);
        } else {
            let Report { ops_per_second, p50_ms, p99_ms, p999_ms, max_ms, .. } = report;
            let megabytes = report.bytes_per_second / 1e6;
            println!(
                "{name:<10}{ops_per_second:>10.0}{megabytes:>10.1}{p50_ms:>10.3}{p99_ms:>10.3}\
                 {p999_ms:>10.3}{max_ms:>10.3}"
            );
        }
    }
    Ok(())
}

async fn run_tuplelog(options: &Options) -> Result<Report> {
    let executable = std::env::current_exe()?.with_file_name("tuplelog");
    let child = tokio::process::Command::new(&executable)
        .args(["bench", "put-take", "--json"])
        .args(["--processes", &options.processes.to_string()])
        .args(["--tuple-bytes", &options.tuple_bytes.0.to_string()])
        .args(["--seconds", &options.seconds.to_string()])
        .args(["--warmup-seconds", &options.warmup_seconds.to_string()])
        .args(["--seed", &options.seed.to_string()])
        .arg("--data-dir")
        .arg(&options.data_dir)
        .env_remove("TUPLELOG_CLUSTER")
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .with_context(|| format!("cannot run {executable:?}; build the package tuplelog-cli"))?;
    let output = child.wait_with_output().await?;
    ensure!(output.status.success(), "`tuplelog bench` ended with {}", output.status);
    Ok(serde_json::from_slice(&output.stdout)?)
}
