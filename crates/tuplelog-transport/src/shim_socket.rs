//! The Unix socket between a stream and its shim. Neither end needs an async runtime.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;

use bytes::Bytes;
use nix::sys::signal::Signal;
use nix::sys::socket::{UnixCredentials, getsockopt, sockopt::PeerCredentials};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvFlags, SendFlags};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{Domain, Socket, Type};
use tuplelog_protocol::codec;

use crate::fork::create_uninherited_socket;
use crate::local_socket::{MAX_MESSAGE_BYTES, run_with_address};

/// The signals with which a user, a batch system or a shutdown stops a worker, or warns it of a stop.
pub const STOP_SIGNALS: [Signal; 7] = [
    Signal::SIGHUP,
    Signal::SIGINT,
    Signal::SIGQUIT,
    Signal::SIGTERM,
    Signal::SIGUSR1,
    Signal::SIGUSR2,
    Signal::SIGXCPU,
];

/// The listening socket of a shim. It never blocks.
#[derive(Debug)]
pub struct ShimListener(Socket);

/// One end of a connection. That of the stream blocks, and that of the shim does not.
#[derive(Debug)]
pub struct ShimSocket(Socket);

impl ShimListener {
    /// Listens at `path`, replacing any file there.
    pub fn bind(path: &Path) -> io::Result<Self> {
        let _ = std::fs::remove_file(path);
        let socket = Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
        run_with_address(path, |address| socket.bind(address))?;
        socket.listen(i32::MAX)?;
        Ok(Self(socket))
    }

    /// Returns a waiting connection, or [`io::ErrorKind::WouldBlock`].
    pub fn accept(&self) -> io::Result<ShimSocket> {
        let (socket, _) = self.0.accept()?;
        socket.set_nonblocking(true)?;
        Ok(ShimSocket(socket))
    }
}

impl ShimSocket {
    /// Connects to the listener at `path`. No child inherits the connection, so it ends with this OS process.
    pub fn connect(path: &Path) -> io::Result<Self> {
        let socket =
            create_uninherited_socket(|| Socket::new(Domain::UNIX, Type::SEQPACKET, None))?;
        run_with_address(path, |address| socket.connect(address))?;
        Ok(Self(socket))
    }

    /// Returns the ids of the process at the other end. Its pid is 0 outside of this PID namespace.
    pub fn read_peer_credentials(&self) -> io::Result<UnixCredentials> {
        Ok(getsockopt(&self.0, PeerCredentials)?)
    }

    /// Returns another handle to this end.
    pub fn try_clone(&self) -> io::Result<Self> {
        self.0.try_clone().map(Self)
    }

    /// Sends `message`.
    pub fn send(&self, message: &impl Serialize) -> io::Result<()> {
        let encoded = codec::encode(message);
        assert!(encoded.len() <= MAX_MESSAGE_BYTES, "the receiver would truncate the message");
        retry_on_intr(|| rustix::net::send(&self.0, &encoded, SendFlags::NOSIGNAL))?;
        Ok(())
    }

    /// Returns the next message. Fails once the peer has closed the connection.
    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<T> {
        let mut buffer = [0; MAX_MESSAGE_BYTES];
        match retry_on_intr(|| rustix::io::read(&self.0, &mut buffer))? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            length => {
                codec::decode(&Bytes::copy_from_slice(&buffer[..length])).map_err(io::Error::other)
            }
        }
    }

    /// Returns whether the peer has closed the connection, or has sent a message. No request may be outstanding.
    pub fn is_closed(&self) -> bool {
        let flags = RecvFlags::DONTWAIT | RecvFlags::PEEK;
        !matches!(rustix::net::recv(&self.0, &mut [0], flags), Err(Errno::AGAIN))
    }
}

impl AsFd for ShimListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl AsFd for ShimSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
