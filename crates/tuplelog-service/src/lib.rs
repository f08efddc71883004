//! What the leader of a shard does with requests: validation, admission, replies, and the state
//! that is not logged, such as watches and leases.
//!
//! This crate does no I/O. It depends on `tuplelog-protocol` and `tuplelog-state`, and sees
//! replication only through [`Leader`]. It starts a thread only for a control state larger than any
//! simulated one.

mod admission;
pub mod chunk;
pub mod control;
mod service;
pub mod tuple;
mod validation;

pub use service::{Backlog, ConnectionId, Leader, Origin, Proposer, Service};
