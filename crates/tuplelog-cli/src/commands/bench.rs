//! `tuplelog bench`: verified benchmarks.

use std::process::ExitCode;

use anyhow::ensure;
use tuplelog_bench::{GeneratorOptions, Workload};

use crate::GlobalOptions;
use crate::signals::{StopSignals, get_exit_code};

pub type Arguments = Workload;

#[tokio::main(worker_threads = 2)]
pub async fn execute(global: &GlobalOptions, workload: Arguments) -> anyhow::Result<ExitCode> {
    global.check_unlogged_change("bench")?;
    let cluster_path = global.cluster.as_ref().map(std::path::absolute).transpose()?;
    let mut signals = StopSignals::install()?;
    let bench = workload.set_up(cluster_path.as_deref()).await?;
    let result = tokio::select! {
        report = workload.run(&bench) => Ok(report),
        signal = signals.receive_signal() => Err(signal),
    };
    tokio::select! {
        () = bench.clean_up() => {}
        signal = signals.receive_signal() => return Ok(get_exit_code(signal)),
    }
    let report = match result {
        Ok(report) => report?,
        Err(signal) => return Ok(get_exit_code(signal)),
    };
    global.print_report(&report, report.to_string().trim_end())?;
    ensure!(report.verified, "verification failed: {}", report.problems.join("; "));
    Ok(ExitCode::SUCCESS)
}

/// Runs one load generator of a benchmark.
pub fn execute_generator(options: &GeneratorOptions) -> anyhow::Result<ExitCode> {
    tuplelog_bench::run_generator(options).map(|()| ExitCode::SUCCESS)
}
