//! Everything between a sans-IO tuplelog component and the network: cluster files, credentials,
//! address discovery, and framed TLS connections.
//!
//! - [`create_cluster_files`] writes the files of a cluster, and [`ClusterFile`] loads one.
//! - A [`Dialer`] finds a store and opens a [`Connection`] to it; a [`Listener`] accepts one.
//! - A [`Driver`] runs a sans-IO client on such connections, and a [`ClusterClient`] is the
//!   simplest such client.
//! - A [`LocalSocket`] passes the [`SharedBytes`] of a [`BufferPool`] between a worker and its agent.
//! - A [`DatagramServer`] receives the small calls that a driver sends by UDP.
//!
//! This crate depends on the protocol, collections, datagram and router crates, and needs a
//! tokio runtime with I/O and timers.

mod address_book;
mod agent_verifier;
mod backoff;
mod blocking_lookup;
mod broadcast;
mod chunk_buffers;
mod cluster_client;
mod cluster_file;
pub mod config_value;
mod connection;
mod cpu_time;
mod credential_files;
mod credentials;
mod datagram;
mod descriptor_timer;
mod descriptors;
mod dialer;
mod directory_lock;
mod driver;
mod empty_directory;
mod error;
mod fork;
mod frame;
mod handshake;
mod listener;
mod local_socket;
mod machine_sync;
mod output_monitor;
mod output_scope;
mod publication;
mod rendezvous;
mod restricted;
mod shared_memory;
mod shim_socket;
mod short_record;
mod socket;
mod ticketer;
mod tls;
mod trusted_directory;
mod versions;
mod write_errors;

pub use backoff::Backoff;
pub use chunk_buffers::{ChunkRecycler, create_chunk};
pub use cluster_client::{ClusterClient, RequestError};
pub use cluster_file::{ClusterFile, ClusterPaths, create_cluster_files};
pub use connection::{Connection, initialize_read_buffer};
pub use cpu_time::{
    StarvationMeter, measure_cpu_time, read_process_cpu_time, read_thread_cpu_time,
};
pub use credential_files::renew_credentials;
pub use credentials::is_credential_file;
pub use datagram::{DatagramRequest, DatagramServer};
pub use descriptor_timer::DescriptorTimer;
pub use dialer::Dialer;
pub use directory_lock::DirectoryLock;
pub use driver::{Driver, IdleConfig, ReadyList};
pub use empty_directory::{
    INCOMPLETE_RESTORE_NAME, check_restore_completion, create_empty_directory, list_entries,
    remove_tree,
};
pub use error::{ClusterFileError, ConnectError, ConnectionError};
pub use fork::{defer_fork, get_fork_count, register_fork_handlers};
pub use handshake::{NodeId, Purpose};
pub use listener::{Accepted, Incoming, Listener};
pub use local_socket::{LocalListener, LocalSocket};
pub use output_monitor::{NetworkOutput, OutputMonitor, count_write_errors};
pub use output_scope::OutputScope;
pub use publication::Publication;
pub use restricted::Restriction;
pub use shared_memory::{BufferPool, SharedBuffer, SharedBytes};
pub use shim_socket::{STOP_SIGNALS, ShimListener, ShimSocket};
pub use short_record::{create_short_record, read_short_record};
pub use socket::bind_launch_socket;
pub use trusted_directory::{create_directory_for_user, create_trusted_directory, touch_file};
pub use versions::Versions;
pub use write_errors::WriteErrorCount;
