//! Reads a counter of a TCP socket that belongs to another process. It needs no privilege; see sock_diag(7).

use std::mem::offset_of;
use std::net::{IpAddr, SocketAddr};

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// The attribute that has a `tcp_info`.
const INET_DIAG_INFO: u16 = 2;
/// An `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 16 + 56;
/// An `nlmsghdr` and an `inet_diag_msg`, which the attributes follow.
const REPLY_HEADER_BYTES: usize = 16 + 72;
const ATTRIBUTE_HEADER_BYTES: usize = 4;

/// Returns the bytes that `remote` has acknowledged to `local`, or `None` if the socket is in another network namespace,
/// or the kernel lacks this interface.
pub(super) fn read_acknowledged_bytes(local: SocketAddr, remote: SocketAddr) -> Option<u64> {
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    let socket = socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol).ok()?;
    send(&socket, &encode_request(local, remote), SendFlags::empty()).ok()?;
    // The kernel has queued the reply within `send`. An error is too short for a `tcp_info`.
    let mut reply = [0; 4096];
    let (length, _) = recv(&socket, &mut reply, RecvFlags::DONTWAIT).ok()?;
    let info = find_attribute(reply.get(REPLY_HEADER_BYTES..length)?, INET_DIAG_INFO)?;
    let counter = info.get(offset_of!(libc::tcp_info, tcpi_bytes_acked)..)?;
    counter.first_chunk().copied().map(u64::from_ne_bytes)
}

fn encode_request(local: SocketAddr, remote: SocketAddr) -> Vec<u8> {
    let encode_ip = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let family = if local.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let (sequence_and_port_id, all_states) = ([0; 8], [u8::MAX; 4]);
    let (any_interface, any_cookie) = ([0; 4], [u8::MAX; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &sequence_and_port_id,
        &[family as u8, libc::IPPROTO_TCP as u8, 1 << (INET_DIAG_INFO - 1), 0],
        &all_states,
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &encode_ip(local),
        &encode_ip(remote),
        &any_interface,
        &any_cookie,
    ]
    .concat()
}

fn find_attribute(mut attributes: &[u8], kind: u16) -> Option<&[u8]> {
    loop {
        let &[length, own_kind, ..] = attributes.as_chunks().0 else { return None };
        let length = usize::from(u16::from_ne_bytes(length));
        let value = attributes.get(ATTRIBUTE_HEADER_BYTES..length)?;
        if u16::from_ne_bytes(own_kind) == kind {
            return Some(value);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn counter_advances_by_the_bytes_that_the_peer_has_received() {
        for address in ["127.0.0.1:0", "[::1]:0", "[::ffff:127.0.0.1]:0"] {
            // The machine may have no IPv6.
            let Ok(listener) = TcpListener::bind(address) else { continue };
            let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (mut receiver, _) = listener.accept().unwrap();
            let (local, remote) = (sender.local_addr().unwrap(), sender.peer_addr().unwrap());
            let first_count = read_acknowledged_bytes(local, remote).unwrap();
            sender.write_all(&[0; 1000]).unwrap();
            receiver.read_exact(&mut [0; 1000]).unwrap();
            // The reply carries the acknowledgement.
            receiver.write_all(&[0]).unwrap();
            sender.read_exact(&mut [0]).unwrap();
            assert_eq!(read_acknowledged_bytes(local, remote), Some(first_count + 1000));
            assert_eq!(read_acknowledged_bytes(local, local), None);
        }
    }
}
