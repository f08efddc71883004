//! Many Raft groups over one log: proposals, catch-up, membership and the detection of old disks.
//!
//! [`ReplicaHost`] does no I/O and reads no clock. `docs/internals/replication.md` gives the
//! safety argument.
//! This crate depends on the protocol, collections, state and storage crates.

mod append_window;
mod config;
mod consensus;
mod contacts;
mod context;
mod entry;
mod event;
mod host;
mod job;
mod lag_limit;
mod leadership;
mod marks;
mod membership;
mod message;
mod peers;
mod replica;
mod restore;
mod token;
mod transfer;

pub use config::HostConfig;
pub use contacts::ContactTable;
pub use event::{Event, RecoveryAction, StoreFailure};
pub use host::ReplicaHost;
pub use job::{DiskCompletion, DiskJob};
pub use message::{Lane, PeerMessage};
pub use restore::{CopySet, LogSummary, ReplicaEdit, ShardPlan, edit_log};
pub use token::{MemoryTokenStore, Token, TokenResult, TokenStore};
