//! A UDP socket that never fragments, and reports when each datagram reached the machine.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg, setsockopt,
    sockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};
use smallvec::SmallVec;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tuplelog_datagram::MAX_DATAGRAM_BYTES;

use crate::connection::Connection;

type Buffer = [u8; MAX_DATAGRAM_BYTES];
/// The length, the source and the arrival of a datagram. A source that is not IP is `None`.
type Metadata = (usize, Option<SocketAddr>, Instant);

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

    /// Sends each datagram to its destination, with one system call unless one of them is lost.
    pub fn send_datagrams(&self, mut datagrams: &[(Vec<u8>, SocketAddr)]) {
        while !datagrams.is_empty() {
            let (slices, destinations): (Vec<_>, Vec<_>) = (datagrams.iter())
                .map(|(bytes, to)| ([IoSlice::new(bytes)], Some(SockaddrStorage::from(*to))))
                .unzip();
            let mut headers = MultiHeaders::preallocate(datagrams.len(), None);
            let descriptor = self.socket.as_raw_fd();
            let result =
                sendmmsg(descriptor, &mut headers, &slices, destinations, [], MsgFlags::empty());
            let sent_count = result
                .inspect_err(|cause| tracing::debug!(%cause, "cannot send a datagram"))
                .map_or(1, Iterator::count);
            datagrams = &datagrams[sent_count.max(1)..];
        }
    }

    /// Passes up to `MAX_COUNT` datagrams to `handle_datagram`, and returns whether there may be
    /// more. If not, the waker is woken when there is one.
    pub fn receive_datagrams<const MAX_COUNT: usize>(
        &self,
        mut handle_datagram: impl FnMut(ReceivedDatagram<'_>),
    ) -> bool {
        let context = &mut Context::from_waker(&self.waker);
        let Poll::Ready(Ok(mut readiness)) = self.socket.poll_read_ready(context) else {
            return false;
        };
        // The stack is in the cache, however rarely each socket of a thread is read.
        let mut buffers = [[0; MAX_DATAGRAM_BYTES]; MAX_COUNT];
        let batch = read_datagrams(self.socket.get_ref(), &mut buffers);
        for (&(length, source, arrived_at), buffer) in batch.iter().zip(&mut buffers) {
            if let Some(source) = source {
                handle_datagram(ReceivedDatagram {
                    bytes: &mut buffer[..length],
                    source,
                    arrived_at,
                });
            }
        }
        // A short batch has emptied the socket, which saves the read that would say so.
        if batch.len() < MAX_COUNT {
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

/// A datagram that exceeds its buffer is truncated, and then fails its authentication.
fn read_datagrams<const COUNT: usize>(
    socket: &UdpSocket,
    buffers: &mut [Buffer; COUNT],
) -> SmallVec<[Metadata; COUNT]> {
    let mut headers = MultiHeaders::preallocate(COUNT, Some(nix::cmsg_space!(TimeVal)));
    let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
    let result = recvmmsg(socket.as_raw_fd(), &mut headers, &mut slices, MsgFlags::empty(), None);
    if let Some(cause) = result.as_ref().err().filter(|&&cause| cause != Errno::EAGAIN) {
        tracing::debug!(%cause, "cannot receive datagrams");
    }
    let (now, wall_time) = (Instant::now(), SystemTime::now());
    (result.into_iter().flatten())
        .map(|message| {
            let age = match message.cmsgs().into_iter().flatten().next() {
                Some(ControlMessageOwned::ScmTimestamp(time)) => measure_age(wall_time, time),
                _ => Duration::ZERO,
            };
            let source = message.address.and_then(convert_address);
            (message.bytes, source, now.checked_sub(age).unwrap_or(now))
        })
        .collect()
}

fn convert_address(address: SockaddrStorage) -> Option<SocketAddr> {
    (address.as_sockaddr_in().map(|&address| address.into()))
        .or_else(|| address.as_sockaddr_in6().map(|&address| address.into()))
}

fn measure_age(now: SystemTime, timestamp: TimeVal) -> Duration {
    let time = UNIX_EPOCH + Duration::from_micros(timestamp.num_microseconds().unsigned_abs());
    now.duration_since(time).unwrap_or_default()
}
