//! The UDP sockets of the paths that `tuplelog-datagram` defines.

mod receive;
mod server;
mod socket;

pub(crate) use receive::ReceivedDatagram;
pub use server::{DatagramRequest, DatagramServer};
pub(crate) use socket::{DatagramSocket, get_buffer_bytes, get_connection_ips};
