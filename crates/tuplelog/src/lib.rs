//! The client of tuplelog: a replicated Linda tuple space that is also the recovery log of its
//! workers.
//!
//! A worker opens a named logical process. If it crashes, the next program that opens that name
//! gets its last checkpoint, and then the logged result of every later call, so a program that is
//! deterministic between calls continues exactly where it stopped.
//!
//! ```no_run
//! use tuplelog::{FieldType, template, tuple};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let mut process = tuplelog::open()?;
//! let mut step = match process.restored_checkpoint() {
//!     Some(checkpoint) => u64::from_le_bytes(checkpoint.try_into()?),
//!     None => 0,
//! };
//! while step < 1000 {
//!     let task = process.take(&template!["task", FieldType::Int, FieldType::Float])?;
//!     process.put(tuple!["result", task.get_int(1)?, task.get_float(2)?.sqrt()])?;
//!     step += 1;
//!     if process.is_checkpoint_due() {
//!         process.checkpoint(step.to_le_bytes().to_vec())?;
//!     }
//! }
//! process.finish()?;
//! # Ok(())
//! # }
//! ```
//!
//! [`Process`] blocks, and [`AsyncProcess`] has the same calls for tokio. Both retry every
//! transient fault, so a call waits while the cluster is unavailable. Every error but
//! [`Error::InvalidArgument`] and [`Error::MembershipChanged`] is fatal: the handle returns it from each later call, and the program
//! recovers by opening the process again.
//!
//! This crate has no protocol logic. It runs `tuplelog-session` on `tuplelog-transport`.

mod agent_directory;
mod agent_link;
mod array_order;
mod async_process;
mod background_thread;
mod calls;
mod checkpoint_buffer;
mod chunk_reader;
#[doc(hidden)]
pub mod collectives;
mod exit_hooks;
mod fork;
mod host_program;
mod library_buffers;
mod loaded_objects;
mod options;
mod output_buffers;
mod output_sync;
mod process;
mod program;
mod program_threads;
mod publish;
#[doc(hidden)]
mod read_parts;
mod replay_result;
pub mod restart_directory;
#[doc(hidden)]
pub mod restart_file;
mod session_driver;
mod shim_connection;
mod signal_exports;
mod stop_signals;
mod streaming_copy;
mod transfers;
mod variables;

#[doc(hidden)]
pub use array_order::iterate_in_other_order;
pub use async_process::AsyncProcess;
pub use bytes::Bytes;
pub use checkpoint_buffer::CheckpointBuffer;
pub use collectives::{Group, GroupMember, Reduction, ResultLayout};
#[doc(hidden)]
pub use exit_hooks::accept_termination;
#[doc(hidden)]
pub use fork::defer_fork;
#[doc(hidden)]
pub use host_program::{
    initialize_thread_locals, run_in_default_float_mode, spawn_isolated_thread,
};
pub use options::OpenOptions;
#[doc(hidden)]
pub use output_buffers::{OutputFile, flush_native_files, is_forked_child, list_output_files};
pub use process::Process;
#[doc(hidden)]
pub use program::{Script, get_start_time};
#[doc(hidden)]
pub use program_threads::{is_only_program_thread, map_without_deadlock};
#[doc(hidden)]
#[doc(hidden)]
pub use shim_connection::report_setup_error;
pub use stop_signals::{
    is_observing_stop_signals, prepare_signal_report, record_accepted_signal, report_exit,
    wrap_signal_handlers,
};
#[doc(hidden)]
pub use streaming_copy::copy_streaming;
pub use transfers::Selection;
pub use tuplelog_protocol::gang::{Resources, WorkerShape};
pub use tuplelog_protocol::ids::{Incarnation, ProcessId, Sequence};
pub use tuplelog_protocol::space::{KeyDeclaration, ScheduleLimits, SpaceLimits, SpaceSettings};
pub use tuplelog_protocol::tuple::{ANY, ArgumentError, Pattern, Template, Tuple};
pub use tuplelog_protocol::value::{
    Array, Composite, Element, ElementType, FieldType, Order, Value,
};
pub use tuplelog_protocol::{limits, template, tuple};
#[doc(hidden)]
pub use tuplelog_session::StreamedTuple;
pub use tuplelog_session::{DivergenceCause, Error, OpenMode, RecoveryStatistics};
pub use variables::{ArrayLayout, ArrayView, CheckpointBuilder, Variables};

/// The exit code of a program after [`Process::suspend`]: `EX_TEMPFAIL`. A job script would take 0 for a
/// complete run, and start its next stage.
pub const SUSPENDED_EXIT_CODE: u8 = 75;

/// The result of an open or a call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Opens the process that the environment names, as `tuplelog run` sets it up. [`OpenOptions`] has
/// the alternatives.
pub fn open() -> Result<Process> {
    OpenOptions::new().open()
}
