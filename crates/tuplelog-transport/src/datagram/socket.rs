//! A UDP socket that never fragments, and reports when each datagram reached the machine.

use std::io::{self, IoSlice};
use std::net::{SocketAddr, UdpSocket};
use std::task::{Context, Poll, Waker};

use nix::sys::socket::{setsockopt, sockopt};
use rustix::net::addr::SocketAddrArg;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg, sendto};
use smallvec::SmallVec;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tuplelog_datagram::MAX_JUMBO_DATAGRAM_BYTES;

use super::receive::{ReceivedDatagram, receive_batch};
use crate::connection::Connection;

/// The most datagrams in one system call.
pub(super) const MAX_BATCH_LENGTH: usize = 32;

/// The kernel lowers this to `net.core.rmem_max` and `net.core.wmem_max`. Only queued datagrams use memory.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// Returns what a datagram of a path with the limit `max_datagram_bytes` may occupy in a socket buffer. The
/// kernel rounds its allocation up to a power of two, and a network driver to a page.
pub(crate) fn get_buffer_bytes(max_datagram_bytes: usize) -> usize {
    const METADATA_BYTES: usize = 512;
    let length = max_datagram_bytes.min(MAX_JUMBO_DATAGRAM_BYTES) + METADATA_BYTES;
    length.next_power_of_two().max(4 << 10)
}

pub(crate) struct DatagramSocket {
    /// Registered for reads only. With write interest, every send would wake the reactor.
    socket: AsyncFd<UdpSocket>,
    pub local_address: SocketAddr,
    /// The size that the kernel has granted to the smaller of its two buffers.
    pub buffer_bytes: usize,
    waker: Waker,
}

/// Returns the local and the remote address of `connection`, with port 0.
pub(crate) fn get_connection_ips(connection: &Connection) -> io::Result<[SocketAddr; 2]> {
    let mut addresses = [connection.socket().local_addr()?, connection.socket().peer_addr()?];
    for address in &mut addresses {
        address.set_ip(address.ip().to_canonical());
        address.set_port(0);
    }
    Ok(addresses)
}

impl DatagramSocket {
    /// Binds a socket that wakes `waker` from its first read on. Must be called within a tokio runtime.
    pub fn bind(address: SocketAddr, waker: Waker) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        #[cfg(target_os = "linux")]
        forbid_fragmentation(&socket, address)?;
        let options = SockRef::from(&socket);
        options.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        options.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        Ok(Self {
            local_address: socket.local_addr()?,
            buffer_bytes: options.recv_buffer_size()?.min(options.send_buffer_size()?),
            // SAFETY: the socket owns its descriptor, and is never replaced inside the `AsyncFd`.
            socket: unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?,
            waker,
        })
    }

    /// A failure, such as a full buffer, a lower MTU or a packet filter, is a lost datagram.
    pub fn send_datagram(&self, datagram: &[u8], destination: SocketAddr) {
        if let Err(cause) = sendto(&self.socket, datagram, SendFlags::empty(), &destination) {
            tracing::debug!(%destination, %cause, "cannot send a datagram");
        }
    }

    /// Sends each datagram to its destination, with one system call unless one of them is lost.
    pub fn send_datagrams(&self, datagrams: &[(Vec<u8>, SocketAddr)]) {
        type Batch<T> = SmallVec<[T; MAX_BATCH_LENGTH]>;
        let parts: Batch<_> = (datagrams.iter())
            .map(|(bytes, destination)| ([IoSlice::new(bytes)], destination.as_any()))
            .collect();
        let mut controls: Batch<_> = parts.iter().map(|_| SendAncillaryBuffer::default()).collect();
        let mut headers: Batch<_> = (parts.iter().zip(&mut controls))
            .map(|((bytes, address), control)| MMsgHdr::new_with_addr(address, bytes, control))
            .collect();
        let mut unsent = &mut headers[..];
        while !unsent.is_empty() {
            let sent_count = sendmmsg(&self.socket, unsent, SendFlags::empty())
                .inspect_err(|cause| tracing::debug!(%cause, "cannot send a datagram"));
            unsent = &mut unsent[sent_count.unwrap_or(0).max(1)..];
        }
    }

    /// Passes up to `MAX_COUNT` datagrams to `handle_datagram`, and returns whether there may be
    /// more. If not, the waker is woken when there is one.
    pub fn receive_datagrams<const MAX_COUNT: usize>(
        &self,
        handle_datagram: impl FnMut(ReceivedDatagram<'_>),
    ) -> bool {
        let context = &mut Context::from_waker(&self.waker);
        let Poll::Ready(Ok(mut readiness)) = self.socket.poll_read_ready(context) else {
            return false;
        };
        let count = receive_batch::<MAX_COUNT>(self.socket.get_ref(), handle_datagram);
        // A short batch has emptied the socket, which saves the read that would say so.
        if count < MAX_COUNT {
            readiness.clear_ready();
        }
        self.socket.poll_read_ready(context).is_ready()
    }
}

/// Makes a datagram above the path MTU fail or get lost, instead of being fragmented.
#[cfg(target_os = "linux")]
fn forbid_fragmentation(socket: &UdpSocket, address: SocketAddr) -> rustix::io::Result<()> {
    use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};

    match address {
        SocketAddr::V4(_) => sockopt::set_ip_mtu_discover(socket, Ipv4PathMtuDiscovery::DO),
        SocketAddr::V6(_) => sockopt::set_ipv6_mtu_discover(socket, Ipv6PathMtuDiscovery::DO),
    }
}
