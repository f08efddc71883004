//! What an operator asks of a cluster: the requests of [`Admin`], and the [`status`] reports.
//!
//! This crate depends on `tuplelog-protocol` and `tuplelog-transport`.

mod abandoned_chunks;
mod client;
pub mod loss;
mod peer_checkpoints;
mod propagation;
pub mod status;
pub mod upgrade;

pub use client::{Admin, AdminError};
pub use propagation::DelayReporter;

#[cfg(test)]
mod test_support;
