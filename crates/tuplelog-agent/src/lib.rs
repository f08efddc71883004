//! The agent: it starts the workers that the control shard assigns to one machine, restarts them
//! when they crash, and adopts those of its predecessor.
//!
//! [`core`] makes every decision and does no I/O. `runtime` connects it to sockets, signals and
//! shims. A shim is the parent process of one worker, and outlives the agent.
//! [`checkpoint_store`] is a second state machine, for the peer checkpoints of the machine.
//!
//! This crate depends on `tuplelog-bulk`, `tuplelog-protocol`, `tuplelog-router` and `tuplelog-transport`.

pub mod checkpoint_store;
pub mod context;
pub mod core;
mod devices;
mod directory;
mod error;
mod free_memory;
pub mod gang;
mod held_directory;
pub mod output;
mod priority;
pub mod process;
mod procfs;
mod runtime;
mod shim;
mod watchdog;

pub use directory::{DataDirectory, WorkerMetadata, list_workers};
pub use error::AgentError;
pub use runtime::{AgentOptions, run_agent};
pub use shim::descendants::{
    kill_all_at_once, kill_processes_with_variable, list_processes_with_variable,
};
pub use shim::{SHIM_SUBCOMMAND, kill_workers, read_worker_command, run_shim};
