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

use super::receive::{ReceivedDatagram, receive_batch};
use crate::connection::Connection;

/// The most datagrams in one system call.
pub(super) const MAX_BATCH_LENGTH: usize = 32;

pub(crate) struct DatagramSocket {
    /// Registered for reads only. With write interest, every send would wake the reactor.
    socket: AsyncFd<UdpSocket>,
    pub local_address: SocketAddr,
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
        Ok(Self {
            local_address: socket.local_addr()?,
            // SAFETY: the socket owns its descriptor, and is never replaced inside the `AsyncFd`.
            socket: unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?,
            waker,
        })
    }

    /// Asks for kernel buffers of `buffer_bytes`, and returns the size granted for receiving.
    pub fn enlarge_buffers(&self, buffer_bytes: usize) -> io::Result<usize> {
        let options = SockRef::from(self.socket.get_ref());
        options.set_send_buffer_size(buffer_bytes)?;
        options.set_recv_buffer_size(buffer_bytes)?;
        options.recv_buffer_size()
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
