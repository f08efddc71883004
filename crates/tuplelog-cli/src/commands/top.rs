//! `tuplelog top`.

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use console::Term;
use tuplelog_admin::Admin;
use tuplelog_transport::config_value::parse_duration;

use super::status::{self, Overview};
use crate::GlobalOptions;
use crate::report::escape_lines;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Arguments {
    /// The time between updates
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_duration)]
    interval: Duration,
    /// Exit after this many updates [default: 1 unless the output is a terminal]
    #[arg(short = 'n', long, conflicts_with = "json", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    #[command(flatten)]
    status: status::Arguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&global.get_cluster_path()?)?.with_timeout(arguments.status.timeout);
    let terminal =
        Some(Term::buffered_stdout()).filter(|terminal| terminal.is_term() && !global.json);
    let count = arguments.count.unwrap_or(if terminal.is_some() { u64::MAX } else { 1 });
    let mut overview = Overview::sample(&admin).await?;
    for index in 0..count {
        if index > 0 {
            let (earlier, interval) = (&overview.status, arguments.interval);
            overview = Overview::sample_after(&admin, earlier, interval).await?;
        }
        let text = overview.format_text(&arguments.status);
        match &terminal {
            Some(terminal) => draw_screen(terminal, &text)?,
            None => global.print_report(&overview, &format!("{text}\n"))?,
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Replaces the screen with as much of `text` as fits.
fn draw_screen(mut terminal: &Term, text: &str) -> std::io::Result<()> {
    let (row_count, column_count) = terminal.size();
    terminal.clear_screen()?;
    for line in escape_lines(text).lines().take(usize::from(row_count).saturating_sub(1)) {
        writeln!(terminal, "{}", console::truncate_str(line, column_count.into(), ""))?;
    }
    terminal.flush()
}
