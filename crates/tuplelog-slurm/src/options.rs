//! The command line of `tuplelog slurm`.

use std::ffi::OsString;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

/// The options of `tuplelog slurm`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The number of servers; a later submission can raise it [default: 3, or that of the cluster]
    #[arg(long, env = "TUPLELOG_SERVER_COUNT", value_name = "COUNT")]
    pub(crate) servers: Option<NonZeroUsize>,
    /// The workers of each node [default: the CPUs of the batch host]
    #[arg(long, env = "TUPLELOG_SLOT_COUNT", value_name = "COUNT")]
    pub(crate) slots: Option<NonZeroU32>,
    /// An interface such as ib0, or a subnet [default: the network of the host name]
    #[arg(long, env = "TUPLELOG_NETWORK", default_value = "", hide_default_value = true)]
    pub(crate) network: String,
    /// Further options of `init`, separated by spaces
    #[arg(long, env = "TUPLELOG_INIT_OPTIONS", value_name = "OPTIONS", allow_hyphen_values = true)]
    pub(crate) init_options: Option<String>,
    /// Further options of `server`, separated by spaces
    #[arg(
        long,
        env = "TUPLELOG_SERVER_OPTIONS",
        value_name = "OPTIONS",
        allow_hyphen_values = true
    )]
    pub(crate) server_options: Option<String>,
    /// Further options of `agent`, separated by spaces
    #[arg(
        long,
        env = "TUPLELOG_AGENT_OPTIONS",
        value_name = "OPTIONS",
        allow_hyphen_values = true
    )]
    pub(crate) agent_options: Option<String>,
    /// A Bash command that runs once for each submission, while the servers run and the jobs are stopped
    #[arg(long, env = "TUPLELOG_PREPARE_COMMAND", value_name = "COMMAND")]
    pub(crate) prepare_command: Option<OsString>,
    /// Exit with 1 after this many consecutive time limits that change neither a checkpoint nor a tuple
    #[arg(
        long,
        env = "TUPLELOG_MAX_IDLE_ALLOCATION_COUNT",
        default_value = "3",
        value_name = "COUNT"
    )]
    pub(crate) max_idle_allocations: NonZeroU32,
    /// How long a suspension waits for checkpoints; make it longer than one step of the program
    #[arg(long, env = "TUPLELOG_SUSPEND_TIMEOUT_SECONDS", default_value = "120")]
    #[arg(value_name = "SECONDS", value_parser = parse_seconds)]
    pub(crate) suspend_timeout: Duration,
    /// The silence after which the batch host has failed, and the wait for slots after the loss of a node
    #[arg(long, env = "TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS", default_value = "60")]
    #[arg(value_name = "SECONDS", value_parser = parse_seconds)]
    pub(crate) heartbeat_timeout: Duration,
    /// Holds the cluster, on a file system that all nodes share
    pub(crate) directory: PathBuf,
    /// A job file that names its space, and then further options of `run`
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    #[arg(value_name = "JOB_FILE [RUN_OPTION]")]
    pub(crate) run_arguments: Vec<OsString>,
}

pub(crate) fn parse_seconds(text: &str) -> Result<Duration, &'static str> {
    let count: NonZeroU32 = text.parse().map_err(|_| "expected a positive integer")?;
    Ok(Duration::from_secs(count.get().into()))
}

pub(crate) fn split_words(options: &Option<String>) -> impl Iterator<Item = &str> {
    options.as_deref().unwrap_or_default().split_whitespace()
}
