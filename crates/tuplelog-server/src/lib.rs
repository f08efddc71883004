//! The tuplelog server.
//!
//! [`engine`], [`coordinator`] and [`dispatch`] hold its logic and do no I/O, so the simulator runs
//! them as they are. [`run_server`] runs them on threads, sockets and disks.
//!
//! This crate depends on the collections, service, replication, router and transport crates.

pub mod coordinator;
pub mod dispatch;
pub mod engine;
mod runtime;

pub use runtime::{
    RestoredStore, ServerError, ServerOptions, StoppedStore, StoreSummary, create_founding_store,
    read_run_records, run_server,
};
