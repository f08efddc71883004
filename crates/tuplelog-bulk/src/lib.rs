//! Shares a disk or a link between bulk transfers and small calls, without I/O.
//!
//! Each device has one [`LatencyController`], which turns the latency of small calls into the share
//! of the device that bulk transfers may use. A [`BulkScheduler`] grants the pieces of transfers in
//! deadline order, within that share of its window. `journal/bulk-scheduler.md` has the reasons.
//!
//! This crate depends on no other tuplelog crate.

mod controller;
mod scheduler;
#[cfg(test)]
mod tests;

pub use controller::{ControllerConfig, LatencyController, Share};
pub use scheduler::{BulkScheduler, Grant, SchedulerConfig};
