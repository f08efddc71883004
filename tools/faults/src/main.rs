//! The fault harness: a recorded workload on a real cluster, a seeded schedule of faults, and a
//! check of the history.
//!
//! It uses tuplelog as a user does: through the public client, `tuplelog-local` and the command.

mod clock;
mod corrupt_copies;
mod delay;
mod disk;
mod full_disk;
mod harness;
mod impairments;
mod injector;
mod job;
mod network;
mod persistent;
mod program_change;
mod recovery;
mod schedule;
mod slow_consumer;
mod slow_disk;
mod upgrade;
mod workload;
mod zombies;

use clap::Parser;

/// Checks the promises of tuplelog on real processes.
#[derive(Parser)]
enum Command {
    /// Run the workload on a local cluster under faults, and check its history
    Run(harness::RunOptions),
    /// Run the workload on a given cluster while something else injects faults, and check its
    /// history. The cluster must be otherwise unused, and have agents on this machine only
    Record(harness::RecordOptions),
    #[command(hide = true)]
    Worker(workload::WorkerOptions),
}

fn main() -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    match Command::parse() {
        Command::Run(options) => harness::run_with_faults(&options),
        Command::Record(options) => harness::run_on_cluster(&options),
        Command::Worker(options) => workload::run_worker(&options),
    }
}
