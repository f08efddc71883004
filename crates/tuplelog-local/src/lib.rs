//! A tuplelog cluster on one machine, with one operating system process per node.
//!
//! This crate depends on `tuplelog-protocol`, `tuplelog-transport`, `tuplelog-admin` and
//! `tuplelog-agent`. It starts nodes by running the `tuplelog` executable.

mod cluster;
mod cores;
mod error;
mod node;
mod options;
mod rollback_markers;
mod startup;
mod temporary;

pub use cluster::LocalCluster;
pub use cores::CoreAssignment;
pub use error::LocalError;
pub use node::{Node, NodeRole, Worker};
pub use options::LocalOptions;
pub use temporary::clean_up_after_owner;
pub use tuplelog_agent::process::{ProcessHandle, Signal};
