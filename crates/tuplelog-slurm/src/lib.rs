//! `tuplelog slurm`: runs the servers, an agent on each node and one job inside a Slurm allocation, and
//! requeues the allocation until the job ends.
//!
//! The *supervisor* is the batch script. Everything else is a step, which [`run_step`] runs on its node.
//! The allocations of one directory coordinate through its files alone, because a node that Slurm cannot
//! reach may still reach the file system.

/// Writes a line to the Slurm output, whose file system may be full.
macro_rules! log {
    ($($argument:tt)*) => {{
        use std::io::Write;
        let time = humantime::format_rfc3339_seconds(std::time::SystemTime::now());
        let line = format!("tuplelog slurm: {time} {}\n", format_args!($($argument)*));
        let _ = std::io::stderr().write_all(line.as_bytes());
    }};
}

mod agents;
mod allocation;
mod directory;
mod heartbeat;
mod job;
mod lock;
mod node;
mod options;
mod process;
mod progress;
mod record;
mod scheduler;
mod servers;
mod supervisor;
mod timing;

pub use allocation::run_allocation;
pub use node::{STEP_SUBCOMMAND, Step, run_step};
pub use options::Options;

/// The exit code of `run` for a suspended job, and of an allocation that leaves its job to another.
const SUSPENDED_CODE: u8 = 75;
const USAGE_CODE: u8 = 2;

/// An error that ends the allocation with an exit code of its own.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct Exit {
    code: u8,
    message: String,
}

impl Exit {
    fn create_error(code: u8, message: impl Into<String>) -> anyhow::Error {
        Self { code, message: message.into() }.into()
    }
}
