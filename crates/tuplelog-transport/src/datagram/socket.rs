//! A UDP socket that never fragments, and reports when each datagram reached the machine.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tuplelog_datagram::MAX_DATAGRAM_BYTES;

use crate::connection::Connection;

/// Room for one control message with a timestamp, aligned for its header.
#[derive(Default)]
#[repr(align(8))]
struct ControlBuffer([u8; 32]);

pub(crate) struct ReceivedDatagram<'a> {
    pub bytes: &'a mut [u8],
    pub source: SocketAddr,
    /// When the kernel received it. A step of the wall clock falsifies this, which costs no more
    /// than one latency sample.
    pub arrived_at: Instant,
}

pub(crate) struct DatagramSocket {
    /// Registered for reads only. With write interest, every send would wake the reactor.
    socket: AsyncFd<UdpSocket>,
    pub local_address: SocketAddr,
    waker: Waker,
    buffer: Box<[u8; MAX_DATAGRAM_BYTES]>,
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
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
        #[cfg(target_os = "linux")]
        forbid_fragmentation(&socket, address)?;
        Ok(Self {
            local_address: socket.local_addr()?,
            // SAFETY: the socket owns its descriptor, and is never replaced inside the `AsyncFd`.
            socket: unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?,
            waker,
            buffer: Box::new([0; MAX_DATAGRAM_BYTES]),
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
        if let Err(cause) = self.socket.get_ref().send_to(datagram, destination) {
            tracing::debug!(%destination, %cause, "cannot send a datagram");
        }
    }

    /// Returns the next datagram. After `None`, the waker is woken when there is one.
    pub fn receive_datagram(&mut self) -> Option<ReceivedDatagram<'_>> {
        let context = &mut Context::from_waker(&self.waker);
        while let Poll::Ready(Ok(mut readiness)) = self.socket.poll_read_ready(context) {
            match readiness.try_io(|socket| read_datagram(socket.get_ref(), &mut *self.buffer)) {
                Ok(Ok((length, source, arrived_at))) => {
                    let bytes = &mut self.buffer[..length];
                    return Some(ReceivedDatagram { bytes, source, arrived_at });
                }
                Ok(Err(cause)) => {
                    tracing::debug!(%cause, "cannot receive a datagram");
                    readiness.clear_ready();
                }
                Err(_would_block) => {}
            }
        }
        None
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

/// A datagram that exceeds `buffer` is truncated, and then fails its authentication.
fn read_datagram(
    socket: &UdpSocket,
    buffer: &mut [u8],
) -> io::Result<(usize, SocketAddr, Instant)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], ControlBuffer::default());
    let message = recvmsg::<SockaddrStorage>(
        socket.as_raw_fd(),
        &mut slices,
        Some(&mut control.0),
        MsgFlags::empty(),
    )?;
    let source = message.address.and_then(convert_address).ok_or(io::ErrorKind::InvalidData)?;
    let age = match message.cmsgs()?.next() {
        Some(ControlMessageOwned::ScmTimestamp(timestamp)) => measure_age(timestamp),
        _ => Duration::ZERO,
    };
    let now = Instant::now();
    Ok((message.bytes, source, now.checked_sub(age).unwrap_or(now)))
}

fn convert_address(address: SockaddrStorage) -> Option<SocketAddr> {
    (address.as_sockaddr_in().map(|&address| address.into()))
        .or_else(|| address.as_sockaddr_in6().map(|&address| address.into()))
}

fn measure_age(timestamp: TimeVal) -> Duration {
    let time = UNIX_EPOCH + Duration::from_micros(timestamp.num_microseconds().unsigned_abs());
    time.elapsed().unwrap_or_default()
}
