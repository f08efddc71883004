//! The UDP sockets of a driver. Its links share them, since a machine has too few ports for one each.

use std::io;
use std::net::SocketAddr;
use std::task::Waker;

use smallvec::SmallVec;
use tuplelog_datagram::{MAX_DATAGRAM_BYTES, PeakDelay};
use tuplelog_protocol::datagram::{PathId, PathOffer};

use crate::connection::Connection;
use crate::datagram::{DatagramSocket, get_buffer_bytes, get_connection_ips};

/// Where the datagrams of a link go.
#[derive(Clone, Copy)]
pub(super) struct DatagramRoute {
    socket_index: usize,
    server_address: SocketAddr,
}

pub(super) struct DatagramSockets {
    /// One for each local IP address from which a link has opened a path.
    pub sockets: SmallVec<[DatagramSocket; 1]>,
    pub waker: Waker,
    pub peak_delay: PeakDelay,
}

impl DatagramSockets {
    /// Returns the route to the UDP port in `offer`, between the IP addresses of `connection`.
    ///
    /// A call may use all paths at once, and their ids count from 0. So this limits `offer` to standard datagrams
    /// unless a jumbo datagram of each path through `path_id` fits half of the socket buffer.
    pub fn open_route(
        &mut self,
        connection: &Connection,
        path_id: PathId,
        offer: &mut PathOffer,
    ) -> io::Result<DatagramRoute> {
        let [local_address, mut server_address] = get_connection_ips(connection)?;
        server_address.set_port(offer.port);
        let socket_index = (self.sockets.iter())
            .position(|socket| socket.local_address.ip() == local_address.ip())
            .unwrap_or(self.sockets.len());
        if socket_index == self.sockets.len() {
            self.sockets.push(DatagramSocket::bind(local_address, self.waker.clone())?);
            self.waker.wake_by_ref();
        }
        let needed_bytes = (path_id.0 as usize + 1) * get_buffer_bytes(offer.max_datagram_bytes);
        if needed_bytes > self.sockets[socket_index].buffer_bytes / 2 {
            offer.max_datagram_bytes = offer.max_datagram_bytes.min(MAX_DATAGRAM_BYTES);
        }
        Ok(DatagramRoute { socket_index, server_address })
    }

    pub fn send_datagram(&self, route: DatagramRoute, datagram: &[u8]) {
        self.sockets[route.socket_index].send_datagram(datagram, route.server_address);
    }
}
