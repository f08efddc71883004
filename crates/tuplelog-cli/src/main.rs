//! The `tuplelog` command. Each subcommand has one module in `commands`.

mod awaited_streams;
mod commands;
mod data_arguments;
mod exec;
mod export;
mod fields;
mod finished_peers;
#[cfg(test)]
mod fuzzing;
mod history;
mod in_worker;
mod job_branch;
mod job_comparison;
mod job_events;
mod job_file;
mod job_monitor;
mod job_reference;
mod job_update;
mod npz;
mod output_directory;
mod payloads;
mod replay;
mod report;
mod setup;
mod shape_options;
mod signals;
mod space_copy;
mod space_options;
mod stored_file;
mod submitter_context;
mod submitter_input;
mod tuple_calls;
mod worker_output;

use std::any::TypeId;
use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{ArgMatches, Args, CommandFactory, FromArgMatches, Parser};
use rustix::process::Signal;
use tuplelog_protocol::job::environment;
use tuplelog_transport::config_value::expand_home;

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
    /// Inside a worker, allow a command that adds or removes data. It is not logged, so a restart of the
    /// worker repeats it
    #[arg(long, global = true)]
    external: bool,
    /// The format of the log on standard error; TUPLELOG_LOG sets its level
    #[arg(long, global = true, env = "TUPLELOG_LOG_FORMAT", default_value = "text")]
    log_format: setup::LogFormat,
}

impl GlobalOptions {
    /// Returns the absolute path of the cluster file, for a command that requires one.
    fn get_cluster_path(&self) -> anyhow::Result<PathBuf> {
        self.cluster.clone().context(
            "no cluster file; pass --cluster FILE or set TUPLELOG_CLUSTER \
             (`tuplelog local start --dir DIR` writes DIR/client.toml)",
        )
    }
}

/// Makes every path argument of `command` and its subcommands absolute, with `~` expanded.
fn resolve_path_arguments(command: clap::Command) -> clap::Command {
    let resolve_path = |path: PathBuf| anyhow::Ok(std::path::absolute(expand_home(&path)?)?);
    command.mut_subcommands(resolve_path_arguments).mut_args(|argument| {
        if argument.get_value_parser().type_id() != TypeId::of::<PathBuf>() {
            return argument;
        }
        argument.value_parser(PathBufValueParser::new().try_map(resolve_path))
    })
}

fn parse_arguments(arguments: Vec<OsString>) -> Result<ArgMatches, clap::Error> {
    let command = resolve_path_arguments(CommandLine::command());
    let arguments = data_arguments::separate_data_arguments(&command, arguments)?;
    command.try_get_matches_from(arguments)
}

fn parse_command_line() -> CommandLine {
    parse_arguments(std::env::args_os().collect())
        .and_then(|matches| CommandLine::from_arg_matches(&matches))
        .unwrap_or_else(|error| error.exit())
}

fn main() -> ExitCode {
    commands::execute_if_launch_command();
    let CommandLine { global, command } = parse_command_line();
    setup::initialize_logging(global.log_format, command.get_default_log_level());
    // Its command would inherit the limit.
    if !matches!(command, commands::Command::Exec(_)) {
        setup::raise_descriptor_limit();
    }
    setup::reset_sigchld();
    setup::seed_random_numbers();
    command.execute(&global).unwrap_or_else(|error| {
        // A reader such as `head` has seen enough.
        if signals::is_broken_pipe(&error) {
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
