//! Reads a batch of datagrams, with their sources and times of arrival.
//!
//! The `recvmmsg` of `nix` allocates four buffers and needs initialized memory, and `rustix` has none.
//! This one touches only the stack and the read buffer of the thread, and of that only what the kernel fills.

use std::mem::{self, MaybeUninit};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{io, ptr};

use rustix::net::SocketAddrAny;
use tuplelog_datagram::{MAX_JUMBO_DATAGRAM_BYTES, read_path_id};
use tuplelog_protocol::datagram::PathId;

use crate::connection::with_read_buffer;

pub(crate) struct ReceivedDatagram<'a> {
    pub bytes: &'a mut [u8],
    pub source: SocketAddr,
    /// When the kernel received it. A step of the wall clock falsifies this, which costs no more
    /// than one latency sample.
    pub arrived_at: Instant,
    /// The path that the next datagram of the batch claims to belong to.
    pub next_path_id: Option<PathId>,
}

/// The only control message that the socket has enabled.
#[repr(C)]
struct Timestamp {
    header: libc::cmsghdr,
    time: libc::timespec,
}

/// What the header of one datagram points to, except its bytes.
struct Metadata {
    vector: libc::iovec,
    /// Large enough for either family.
    source: libc::sockaddr_in6,
    timestamp: Timestamp,
}

/// Passes up to `MAX_COUNT` datagrams to `handle_datagram`, and returns their number. One that exceeds
/// `MAX_JUMBO_DATAGRAM_BYTES` is truncated, and then fails its authentication. `handle_datagram` must not
/// read from a socket.
pub(super) fn receive_batch<const MAX_COUNT: usize>(
    socket: &UdpSocket,
    handle_datagram: impl FnMut(ReceivedDatagram<'_>),
) -> usize {
    with_read_buffer(|storage| {
        let buffers = storage.as_chunks_mut().0.first_chunk_mut::<MAX_COUNT>();
        receive_into(socket, buffers.expect("the read buffer holds a batch"), handle_datagram)
    })
}

fn receive_into<const MAX_COUNT: usize>(
    socket: &UdpSocket,
    buffers: &mut [[MaybeUninit<u8>; MAX_JUMBO_DATAGRAM_BYTES]; MAX_COUNT],
    mut handle_datagram: impl FnMut(ReceivedDatagram<'_>),
) -> usize {
    // SAFETY: both types consist of integers and raw pointers.
    let (mut metadata, mut headers): ([Metadata; MAX_COUNT], [libc::mmsghdr; MAX_COUNT]) =
        unsafe { mem::zeroed() };
    for ((header, metadata), buffer) in headers.iter_mut().zip(&mut metadata).zip(&mut *buffers) {
        metadata.vector =
            libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        let header = &mut header.msg_hdr;
        (header.msg_iov, header.msg_iovlen) = (&raw mut metadata.vector, 1);
        header.msg_name = (&raw mut metadata.source).cast();
        header.msg_namelen = size_of_val(&metadata.source) as _;
        header.msg_control = (&raw mut metadata.timestamp).cast();
        header.msg_controllen = size_of::<Timestamp>() as _;
    }
    // SAFETY: each pointer in `headers` refers to a local array or to `buffers`, with the length beside it.
    let result = unsafe {
        libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), MAX_COUNT as _, 0, ptr::null_mut())
    };
    let Ok(count) = usize::try_from(result) else {
        let cause = io::Error::last_os_error();
        if cause.kind() != io::ErrorKind::WouldBlock {
            tracing::debug!(%cause, "cannot receive datagrams");
        }
        return 0;
    };
    let (now, wall_time) = (Instant::now(), SystemTime::now());
    let datagrams = headers[..count].iter().zip(&metadata).zip(buffers);
    let datagrams = datagrams.map(|((header, metadata), buffer)| {
        // SAFETY: the kernel has written that many bytes, and an IP address of that length.
        let (bytes, source) = unsafe {
            let source = (&raw const metadata.source).cast();
            let bytes = buffer[..header.msg_len as usize].assume_init_mut();
            (bytes, SocketAddrAny::read(source, header.msg_hdr.msg_namelen))
        };
        let age = metadata.timestamp.measure_age(wall_time).unwrap_or_default();
        ReceivedDatagram {
            bytes,
            source: source.try_into().expect("an IP socket receives from IP addresses"),
            arrived_at: now.checked_sub(age).unwrap_or(now),
            next_path_id: None,
        }
    });
    let mut datagrams = datagrams.peekable();
    while let Some(datagram) = datagrams.next() {
        let next_path_id = datagrams.peek().and_then(|next| read_path_id(next.bytes));
        handle_datagram(ReceivedDatagram { next_path_id, ..datagram });
    }
    count
}

impl Timestamp {
    fn measure_age(&self, now: SystemTime) -> Option<Duration> {
        let time = (self.header.cmsg_type == libc::SCM_TIMESTAMPNS).then_some(self.time)?;
        let time = Duration::new(time.tv_sec.try_into().ok()?, time.tv_nsec.try_into().ok()?);
        now.duration_since(UNIX_EPOCH + time).ok()
    }
}

#[cfg(test)]
mod tests {
    use nix::sys::socket::{setsockopt, sockopt};

    use super::*;

    #[test]
    fn batch_has_the_bytes_the_source_and_the_arrival_of_each_datagram() {
        let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        setsockopt(&receiver, sockopt::ReceiveTimestampns, &true).unwrap();
        let sent_at = Instant::now();
        for length in [3, 2 * MAX_JUMBO_DATAGRAM_BYTES] {
            sender.send_to(&vec![7; length], receiver.local_addr().unwrap()).unwrap();
        }
        let mut datagrams = Vec::new();
        let count = receive_batch::<2>(&receiver, |datagram| {
            assert_eq!(datagram.source, sender.local_addr().unwrap());
            datagrams.push((datagram.bytes.to_vec(), datagram.arrived_at));
        });
        assert_eq!(count, 2);
        assert_eq!(
            [&datagrams[0].0[..], &datagrams[1].0],
            [&[7; 3][..], &[7; MAX_JUMBO_DATAGRAM_BYTES]]
        );
        // Without the time of the kernel, both would have the time of the read.
        assert!(datagrams[0].1 < datagrams[1].1);
        assert!(datagrams[0].1 + Duration::from_secs(1) > sent_at);
        receiver.set_nonblocking(true).unwrap();
        assert_eq!(receive_batch::<2>(&receiver, |_| unreachable!()), 0);
    }
}
