//! The `tuplelog` command. Each subcommand has one module in `commands`.

mod commands;
mod fields;
mod history;
mod job_file;
mod job_monitor;
mod output_directory;
mod payloads;
mod report;
mod setup;
mod signals;
mod space_options;
mod worker_output;

use std::io::{self, ErrorKind::BrokenPipe};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Parser};
use rustix::process::Signal;
use tuplelog_protocol::job::environment;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated tuple space that is also the recovery log of its workers.
#[derive(Debug, Parser)]
#[command(name = "tuplelog", version, args_override_self = true)]
struct CommandLine {
    #[command(flatten)]
    global: GlobalOptions,
    #[command(subcommand)]
    command: commands::Command,
}

/// The options that every subcommand accepts.
#[derive(Debug, Args)]
#[command(next_help_heading = "Global options")]
struct GlobalOptions {
    /// The cluster file, which `init` or `local start` wrote
    #[arg(long, global = true, env = environment::CLUSTER, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Print one JSON value on standard output, and nothing else there
    #[arg(long, global = true)]
    json: bool,
    /// The format of the log on standard error; TUPLELOG_LOG sets its level
    #[arg(long, global = true, env = "TUPLELOG_LOG_FORMAT", default_value = "text")]
    log_format: setup::LogFormat,
}

impl GlobalOptions {
    /// Returns the absolute path of the cluster file, for a command that requires one.
    fn get_cluster_path(&self) -> anyhow::Result<PathBuf> {
        let path = self.cluster.as_ref().context(
            "no cluster file; pass --cluster FILE or set TUPLELOG_CLUSTER \
             (`tuplelog local start --dir DIR` writes DIR/client.toml)",
        )?;
        Ok(std::path::absolute(path)?)
    }
}

fn main() -> ExitCode {
    let CommandLine { global, command } = CommandLine::parse();
    setup::initialize_logging(global.log_format, command.get_default_log_level());
    setup::raise_descriptor_limit();
    setup::seed_random_numbers();
    command.execute(&global).unwrap_or_else(|error| {
        // A reader such as `head` has seen enough.
        if error.downcast_ref().is_some_and(|error: &io::Error| error.kind() == BrokenPipe) {
            return signals::get_exit_code(Signal::PIPE);
        }
        match global.log_format {
            setup::LogFormat::Text => {
                report::print_notice!("error: {}", report::escape_lines(&format!("{error:#}")))
            }
            setup::LogFormat::Json => tracing::error!("{error:#}"),
        }
        ExitCode::FAILURE
    })
}
