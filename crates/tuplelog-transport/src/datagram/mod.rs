//! The UDP sockets of the paths that `tuplelog-datagram` defines.

mod server;
mod socket;

pub use server::{DatagramRequest, DatagramServer};
pub(crate) use socket::{DatagramSocket, ReceivedDatagram, get_connection_ips};
