//! Format 1 of the control shard, which release 0.1 stored.
//!
//! One replica may restore a snapshot of format 1 while another applies the entries that the snapshot
//! covers, and both must reach the same state. So an entry of format 1 has exactly the effect that it
//! had in release 0.1, and leaves every newer field at the value that the migration gives it.

mod apply;
mod commands;
mod migration;
mod tables;
mod values;

pub use self::commands::Format1Command;
pub(super) use self::tables::decode_tables;
