//! Backups of stopped clusters, and their restore as a new cluster.
//!
//! A backup consists of *parts*. Each is a directory with `files/` and a `manifest.json`, which is
//! written last. The backup of a cluster directory is one part; a cluster on many machines has one part
//! for each server. A restore gives the copies a new cluster id and a new TLS authority, so nothing of
//! the original cluster can talk to them.
//!
//! This crate depends on the server, replication, storage, transport and local crates.

mod backup;
mod cluster_directory;
mod document;
mod error;
mod files;
mod manifest;
mod plan;
mod restore;
mod source;
mod target;

pub use backup::{BackupReport, back_up_directory, back_up_server};
pub use error::BackupError;
pub use plan::ShardLoss;
pub use restore::{RestoreOptions, RestoreReport, restore_cluster, restore_server};
