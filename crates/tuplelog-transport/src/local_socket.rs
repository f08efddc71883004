//! The Unix socket between a worker and its agent. A message may carry the descriptor of a buffer.
//!
//! The permissions of the directory of the socket decide who may connect.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::path::Path;

use bytes::Bytes;
use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use rustix::fs::{Mode, OFlags};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tuplelog_protocol::codec;

pub(crate) const MAX_MESSAGE_BYTES: usize = 512;

/// One end of a connection.
#[derive(Debug)]
pub struct LocalSocket(AsyncFd<Socket>);

/// The listening socket.
#[derive(Debug)]
pub struct LocalListener(AsyncFd<Socket>);

/// Passes an address for `path` to `attach`. An address holds only 107 bytes, so it names the directory
/// by a descriptor.
pub(crate) fn run_with_address(
    path: &Path,
    attach: impl FnOnce(&SockAddr) -> io::Result<()>,
) -> io::Result<()> {
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    let directory = rustix::fs::open(parent, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let short_path = Path::new("/proc/self/fd").join(directory.as_raw_fd().to_string()).join(name);
    attach(&SockAddr::unix(short_path)?)
}

fn create_socket(
    path: &Path,
    attach: impl FnOnce(&Socket, &SockAddr) -> io::Result<()>,
) -> io::Result<AsyncFd<Socket>> {
    let socket = Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
    run_with_address(path, |address| attach(&socket, address))?;
    register_socket(socket, Interest::READABLE)
}

/// With write interest, each message that the peer reads wakes the reactor. So only a blocked send has it.
fn register_socket(socket: Socket, interest: Interest) -> io::Result<AsyncFd<Socket>> {
    // SAFETY: `socket` owns its descriptor, and nothing replaces it while it is registered.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

impl LocalListener {
    /// Listens at `path`, replacing any file there. Must be called within a tokio runtime.
    pub fn bind(path: &Path) -> io::Result<Self> {
        let _ = std::fs::remove_file(path);
        create_socket(path, |socket, address| socket.bind(address).and(socket.listen(i32::MAX)))
            .map(Self)
    }

    /// Waits for a connection.
    pub async fn accept(&self) -> io::Result<LocalSocket> {
        let (socket, _) = self.0.async_io(Interest::READABLE, Socket::accept).await?;
        socket.set_nonblocking(true)?;
        register_socket(socket, Interest::READABLE).map(LocalSocket)
    }
}

impl LocalSocket {
    /// Connects to the listener at `path`. Must be called within a tokio runtime.
    pub fn connect(path: &Path) -> io::Result<Self> {
        create_socket(path, Socket::connect).map(Self)
    }

    /// Returns the user id of the process at the other end.
    pub fn read_peer_user_id(&self) -> io::Result<u32> {
        // The pid is 0 for a peer outside of the PID namespace, which `rustix` cannot represent.
        Ok(getsockopt(&self.0, PeerCredentials)?.uid())
    }

    /// Returns the pid of the peer, which is 0 outside of this PID namespace.
    pub fn read_peer_pid(&self) -> io::Result<i32> {
        Ok(getsockopt(&self.0, PeerCredentials)?.pid())
    }

    /// Sends `message`, and shares `descriptor` with the receiver.
    pub async fn send(
        &self,
        message: &impl Serialize,
        descriptor: Option<BorrowedFd<'_>>,
    ) -> io::Result<()> {
        let encoded = codec::encode(message);
        let send = |socket: &Socket| {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(descriptor.as_slice()));
            Ok(sendmsg(socket, &[IoSlice::new(&encoded)], &mut control, SendFlags::NOSIGNAL)?)
        };
        let result: io::Result<usize> = send(self.0.get_ref());
        if !result.as_ref().is_err_and(|cause| cause.kind() == io::ErrorKind::WouldBlock) {
            return result.map(drop);
        }
        let duplicate = register_socket(self.0.get_ref().try_clone()?, Interest::WRITABLE)?;
        duplicate.async_io(Interest::WRITABLE, send).await.map(drop)
    }

    /// Waits for a message. Fails once the peer has closed the connection. Cancel-safe.
    pub async fn receive<T: DeserializeOwned>(&self) -> io::Result<(T, Option<OwnedFd>)> {
        let receive = |socket: &Socket| {
            let mut buffer = [0; MAX_MESSAGE_BYTES];
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let buffers = &mut [IoSliceMut::new(&mut buffer)];
            let length = recvmsg(socket, buffers, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
            if length == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let descriptor = control.drain().find_map(|message| match message {
                RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
                _ => None,
            });
            let message = codec::decode(&Bytes::copy_from_slice(&buffer[..length]));
            Ok((message.map_err(io::Error::other)?, descriptor))
        };
        self.0.async_io(Interest::READABLE, receive).await
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    async fn connect_pair() -> (LocalSocket, LocalSocket) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let listener = LocalListener::bind(&path).unwrap();
        (LocalSocket::connect(&path).unwrap(), listener.accept().await.unwrap())
    }

    #[tokio::test]
    async fn read_of_the_peer_is_no_event_for_the_sender() {
        let (sender, receiver) = connect_pair().await;
        sender.send(&7_u8, None).await.unwrap();
        assert_eq!(receiver.receive::<u8>().await.unwrap().0, 7);
        tokio::task::yield_now().await;
        assert!(sender.0.writable().now_or_never().is_none());
    }

    #[tokio::test]
    async fn send_waits_while_the_socket_is_full() {
        let (sender, receiver) = connect_pair().await;
        let mut sent_count = 0_u32;
        while let Some(result) = sender.send(&sent_count, None).now_or_never() {
            result.unwrap();
            sent_count += 1;
        }
        let receive_all = async {
            for expected in 0..=sent_count {
                assert_eq!(receiver.receive::<u32>().await.unwrap().0, expected);
            }
        };
        tokio::join!(biased; sender.send(&sent_count, None), receive_all).0.unwrap();
    }
}
