//! The control shard of the formats 1 to 7, whose logs hold commands, so that the policy ran in apply.
//!
//! **This crate is frozen.** A stored log must apply as it did, including its bugs. The crate only applies
//! such logs and reads their snapshots; `tuplelog-state` converts the final tables. It has its own copy of
//! every stored type, and takes only the ids and the encoding from `tuplelog-protocol`. Comments describe
//! release 0.6.0.

#![allow(missing_docs, reason = "the fields are public only for the conversion")]

pub mod control;
pub mod types;

/// The last format that logged commands.
pub const LAST_FORMAT: u8 = 7;
