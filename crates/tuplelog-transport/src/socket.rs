//! TCP sockets and their options.

use std::io;
use std::mem::MaybeUninit;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tuplelog_protocol::timing::NETWORK;

use crate::descriptors::{SocketUse, check_descriptor};
use crate::fork::create_uninherited_socket;

/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
/// What the kernel takes beyond the data in flight. Without a limit, each connection that waits for
/// its peer holds a copy of a whole chunk there.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;
/// The receive buffer of a connection that uploads chunks; Linux doubles it. Left to the kernel, it
/// grows to hold a whole chunk, and thousands of waiting uploads exhaust the memory of TCP.
const UPLOAD_BUFFER_BYTES: usize = 192 << 10;

pub(crate) fn limit_upload_buffer(socket: &TcpStream) -> io::Result<()> {
    SockRef::from(socket).set_recv_buffer_size(UPLOAD_BUFFER_BYTES)
}

/// Gives an accepted socket the timeout of a dialed one, for an owner that reconnects too.
pub(crate) fn shorten_user_timeout(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_user_timeout(Some(NETWORK.dialer_user_timeout))?;
    Ok(())
}

/// Sets `TCP_USER_TIMEOUT`, and returns its previous value.
pub(crate) fn replace_user_timeout(
    socket: &TcpStream,
    user_timeout: Option<Duration>,
) -> io::Result<Option<Duration>> {
    let options = SockRef::from(socket);
    let previous_timeout = options.tcp_user_timeout()?;
    options.set_tcp_user_timeout(user_timeout)?;
    Ok(previous_timeout)
}

/// Accepted sockets inherit the options of the listener.
pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket =
        create_socket(address, NETWORK.listener_keepalive_time, NETWORK.listener_user_timeout)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Listens on any free port of `ip`, for [`Listener::adopt_launch_socket`](crate::Listener::adopt_launch_socket)
/// in another process. Must be called within a tokio runtime.
pub fn bind_launch_socket(ip: IpAddr) -> io::Result<std::net::TcpListener> {
    let address = SocketAddr::new(ip, 0);
    let socket =
        create_socket(address, NETWORK.dialer_keepalive_time, NETWORK.launch_user_timeout)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)?.into_std()
}

/// How many sockets a connection attempt uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum SynRepetition {
    /// Beside the first socket, a second one starts over every `NETWORK.syn_interval`, for a network that
    /// returns from an outage.
    #[default]
    Frequent,
    /// Only the kernel repeats the SYN, because more would add to an overload.
    Kernel,
}

/// The first socket lasts, for a network that is slow.
pub(crate) async fn connect(
    address: SocketAddr,
    source: Option<IpAddr>,
    user_timeout: Duration,
    repetition: SynRepetition,
) -> io::Result<TcpStream> {
    let start_attempt = || connect_once(address, source, user_timeout);
    let repeat_attempts = async {
        sleep(NETWORK.syn_interval).await;
        loop {
            if let Ok(result) = timeout(NETWORK.syn_interval, start_attempt()).await {
                return result;
            }
        }
    };
    tokio::select! {
        result = start_attempt() => result,
        result = repeat_attempts, if repetition == SynRepetition::Frequent => result,
    }
}

pub(crate) fn read_tcp_info(socket: &TcpStream) -> io::Result<libc::tcp_info> {
    let mut info = MaybeUninit::<libc::tcp_info>::zeroed();
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (descriptor, pointer) = (socket.as_raw_fd(), info.as_mut_ptr().cast());
    // SAFETY: the descriptor is open, and `pointer` and `length` describe `info`. That has only
    // integers, so it is valid however much of it the kernel fills.
    unsafe {
        match libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length)
        {
            0 => Ok(info.assume_init()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

async fn connect_once(
    address: SocketAddr,
    source: Option<IpAddr>,
    user_timeout: Duration,
) -> io::Result<TcpStream> {
    let socket = create_uninherited_socket(|| {
        create_socket(address, NETWORK.dialer_keepalive_time, user_timeout)
    })?;
    check_descriptor(&socket, SocketUse::Outgoing)?;
    if let Some(source) = source {
        #[cfg(target_os = "linux")]
        defer_port_choice(&socket)?;
        socket.bind(SocketAddr::new(source, 0))?;
    }
    socket.connect(address).await
}

/// Asks the routing table which local address reaches `address`. Nothing is sent.
pub(crate) fn find_source_ip(address: SocketAddr) -> io::Result<IpAddr> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.connect(&address.into())?;
    Ok(UdpSocket::from(socket).local_addr()?.ip())
}

pub(crate) fn measure_queue_delay(socket: &TcpStream) -> io::Result<Duration> {
    let info = read_tcp_info(socket)?;
    Ok(Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into()))
}

fn create_socket(
    address: SocketAddr,
    keepalive_time: Duration,
    user_timeout: Duration,
) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    let keepalive =
        TcpKeepalive::new().with_time(keepalive_time).with_interval(NETWORK.keepalive_interval);
    options.set_tcp_keepalive(&keepalive)?;
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(user_timeout))?;
    #[cfg(target_os = "linux")]
    options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    Ok(socket)
}

/// Makes `connect` choose the port instead of `bind`, so that connections to different servers can
/// share one. Otherwise a source address has only about 28,000 connections in all.
#[cfg(target_os = "linux")]
fn defer_port_choice(socket: &TcpSocket) -> io::Result<()> {
    set_option(socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)
}

/// Makes TCP repeat a lost segment of a sparse stream soon, and without doubling the delay. Two losses
/// otherwise take 600 ms, which is an election timeout. A kernel that lacks an option keeps its default.
pub(crate) fn hasten_retransmissions(socket: &TcpStream) {
    /// Since Linux 6.15.
    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// Above the 40 ms by which Linux usually delays an acknowledgement.
    const MIN_TIMEOUT_MICROSECONDS: libc::c_int = 50_000;
    let _ = set_option(socket, libc::IPPROTO_TCP, libc::TCP_THIN_LINEAR_TIMEOUTS, 1);
    let _ = set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, MIN_TIMEOUT_MICROSECONDS);
}

fn set_option(
    socket: &impl AsRawFd,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `pointer` and `length` describe `value`.
    let status = unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn accepted_connection_outlasts_its_peer_by_at_most_30_seconds_whenever_it_sends() {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        let options = SockRef::from(&socket);
        let user_timeout = options.tcp_user_timeout().unwrap().unwrap();
        let idle_timeout =
            user_timeout.max(options.tcp_keepalive_time().unwrap()) + NETWORK.keepalive_interval;
        assert!(idle_timeout + user_timeout <= Duration::from_secs(30));
    }
}
