//! A deterministic harness in which a test decides when each message arrives.
//!
//! It connects real client sessions to real services and state machines, without Raft, disks or
//! sockets. The tests in `tests/scenarios` use it to replay the interleaving behind each of the rules
//! R1-R24. Nothing depends on this crate. Its functions panic when a scenario cannot proceed.

mod agents;
mod client;
mod cluster;
mod coordinator;
mod message;
mod shard;

pub use client::Client;
pub use cluster::{CHUNK_SHARD_COUNT, Cluster, SPACE_NAME, TUPLE_SHARD_COUNT};
pub use message::Message;
