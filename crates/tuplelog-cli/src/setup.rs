//! Settings of the whole process: logging, random numbers, limits and signals.

use std::io::IsTerminal;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing::Level;
use tracing_subscriber::EnvFilter;

/// The format of log lines.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Sends the log to standard error, filtered by `TUPLELOG_LOG` or else by `default_level`.
pub fn initialize_logging(format: LogFormat, default_level: Level) {
    let filter = EnvFilter::builder()
        .with_default_directive(default_level.into())
        .with_env_var("TUPLELOG_LOG")
        .from_env_lossy();
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // The report of a failed write would go to standard error too, and panic.
    let subscriber = subscriber.log_internal_errors(false);
    match format {
        LogFormat::Text => subscriber.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
}

/// Seeds the generator of this thread, which draws agent ids, job tokens and process names. Its
/// default seed is the clock, which processes that start together can share.
pub fn seed_random_numbers() {
    fastrand::seed(getrandom::u64().expect("the operating system provides random numbers"));
}

/// Raises the soft limit on descriptors to the hard limit: a server has one per connection.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Restores the default action of SIGCHLD. A launcher may pass it on as ignored, and the kernel then
/// discards the exit status of every child.
pub fn reset_sigchld() {
    // SAFETY: no handler is installed.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}
