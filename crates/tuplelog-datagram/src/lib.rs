//! Carries the small calls of a TLS connection in UDP datagrams: one packet for the request and one
//! for the reply, where TCP adds an acknowledgement to each.
//!
//! A *path* belongs to one connection, gets its keys through it, and ends with it. The connection
//! also does everything that must be reliable, so no datagram is ever acknowledged or repeated:
//!
//! 1. With its first call, a [`ClientPath`] asks for keys. Calls use the connection until the
//!    [`ServerPath`] has echoed a probe of the largest standard size.
//! 2. A call that fits is then sent as a datagram, and so is its reply if that fits. If the MTU allows
//!    jumbo datagrams, the first call or reply that needs one causes a second probe, of that size.
//! 3. The client reports an overdue call on the connection. If the server is still working on it,
//!    as on a take that blocks, it will reply there. Otherwise a datagram was lost: the client
//!    repeats the call on the connection, and probes the path again.
//!
//! The heartbeats of agents use a path too, and are never repeated.
//!
//! This crate does no I/O, and depends only on `tuplelog-protocol` and `tuplelog-collections`.

mod cipher;
mod client;
mod config;
mod packet;
mod replay_window;
mod server;
mod timeout;

pub use cipher::read_path_id;
pub use client::{ClientOutput, ClientPath, DatagramReply};
pub use config::PathConfig;
pub use packet::{MAX_DATAGRAM_BYTES, MAX_JUMBO_DATAGRAM_BYTES};
pub use server::{ServerInput, ServerPath};
pub use timeout::PeakDelay;
