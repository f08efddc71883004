//! The durable state of a server: one segmented, checksummed log that many replicas share, the
//! payloads inside it, snapshots, space reclamation and the rollback marker that detects an old
//! disk.
//!
//! [`LogStore::open`] recovers synchronously. After that the store does no I/O: it yields
//! [`DiskJob`]s, which may run on any thread and in any order, and takes their
//! [`DiskCompletion`]s. `docs/internals/storage.md` describes the formats and the safety argument.
//!
//! This crate depends on `tuplelog-protocol` and `tuplelog-collections`. It does not interpret
//! entries or snapshots.

mod boots;
mod cache;
mod disk;
mod entry_log;
mod error;
mod files;
mod format;
pub mod fs;
mod inspection;
mod job;
pub mod marker_directory;
mod marker_segment;
mod options;
mod ownership;
mod ownership_epoch;
mod parallel;
mod recovery;
mod snapshot_chain;
mod store;
mod table;
mod types;
mod writer;

pub use boots::BootHistory;
pub use error::{Corruption, IoError, OpenError, ReadError};
pub use format::names::{is_log_file_name, is_recovery_file_name};
pub use format::rollback_marker::{read_last_mark, read_stored_mark, read_trusted_mark};
pub use fs::FileSystem;
pub use inspection::{InspectedLog, InspectedReplica, inspect_log};
pub use job::{DiskCompletion, DiskJob, JobQueue};
pub use marker_segment::MarkerSegment;
pub use options::{CorruptionPolicy, Options, PreviousStop};
pub use ownership_epoch::OwnershipEpoch;
pub use parallel::map_in_parallel;
pub use store::{LogStore, OwnershipTicket};
pub use types::*;
