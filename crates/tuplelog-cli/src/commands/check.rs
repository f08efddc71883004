//! `tuplelog check`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use tuplelog_checker::{CheckOptions, Report, check_history};
use tuplelog_transport::config_value::parse_duration;

use crate::GlobalOptions;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A directory of *.jsonl files, one for each worker that ran
    history: PathBuf,
    /// The limit for a recovery, and for a call that waits for no tuple
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    max_delay: Duration,
    /// The largest difference between the clocks of the machines that recorded the history
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    clock_uncertainty: Duration,
}

pub fn execute(global: &GlobalOptions, arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let &Arguments { max_delay, clock_uncertainty, .. } = arguments;
    let report = check_history(&arguments.history, CheckOptions { max_delay, clock_uncertainty })?;
    global.print_report(&report, &format_report(&report))?;
    ensure!(report.verified, "the history has violations: {:?}", report.violation_counts);
    Ok(ExitCode::SUCCESS)
}

fn format_report(report: &Report) -> String {
    let Report { process_count, call_count, replayed_call_count, restart_count, .. } = report;
    let Report { fault_count, recovery_seconds_max, call_seconds_max, .. } = report;
    let mut lines = vec![
        format!("{process_count} processes made {call_count} calls under {fault_count} faults"),
        format!("{restart_count} restarts replayed {replayed_call_count} calls"),
        format!(
            "longest recovery {recovery_seconds_max:.1} s, longest call {call_seconds_max:.1} s"
        ),
    ];
    lines.extend(
        report.violations.iter().map(|row| format!("{:?}: {}", row.check, row.description)),
    );
    lines.extend(report.verified.then(|| "no violation".into()));
    lines.join("\n")
}
