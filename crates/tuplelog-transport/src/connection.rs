//! A framed TLS connection.

use std::cell::RefCell;
use std::future::poll_fn;
use std::mem::{self, MaybeUninit};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::{fmt, io};

use bytes::Bytes;
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tuplelog_protocol::codec;
use tuplelog_protocol::message::{ClientMessage, Role};
use tuplelog_protocol::version::{OLDEST_WIRE_VERSION, Release};

use crate::credentials;
use crate::error::ConnectionError;
use crate::frame::{FrameDecoder, FrameQueue};
use crate::tls::{Tls, TlsBuffers};

/// The most bytes that a connection reads at a time.
const MAX_READ_BYTES: usize = 256 << 10;
/// It also holds a batch of datagrams.
const READ_BUFFER_BYTES: usize = 288 << 10;
/// The limit on input that TLS cannot consume yet. A record is at most 17 KiB, so only a handshake
/// message that a peer fragments without end can reach it.
const MAX_UNPROCESSED_BYTES: usize = 64 << 10;

thread_local! {
    /// Shared by the sockets of a thread. Its pages are touched only as far as reads reach.
    static READ_BUFFER: RefCell<Box<[MaybeUninit<u8>]>> =
        RefCell::new(Box::new_uninit_slice(READ_BUFFER_BYTES));
}

/// Creates the read buffer of this thread now, and so registers its destructor.
pub fn initialize_read_buffer() {
    READ_BUFFER.with(|_| ());
}

/// Runs `read` with the read buffer of this thread.
pub(crate) fn with_read_buffer<T>(read: impl FnOnce(&mut [MaybeUninit<u8>]) -> T) -> T {
    READ_BUFFER.with_borrow_mut(|storage| read(storage))
}

/// A mutually authenticated connection that carries frames in both directions.
///
/// One task queues frames, and polls [`poll_flush`](Self::poll_flush) and
/// [`poll_receive`](Self::poll_receive) in any order; neither blocks the other. An idle connection
/// holds no buffer. The write queue is unbounded: the owner watches
/// [`queued_bytes`](Self::queued_bytes). Dropping the connection closes it and discards the queue.
pub struct Connection {
    socket: TcpStream,
    tls: Box<Tls>,
    /// Received bytes that are not yet a complete TLS record.
    unprocessed: Vec<u8>,
    decoder: FrameDecoder,
    queue: FrameQueue,
    ciphertext: Vec<u8>,
    /// The bytes of `ciphertext` that the socket has accepted.
    ciphertext_offset: usize,
    /// Present once the hellos have been exchanged.
    pub(crate) peer_release: Option<Arc<Release>>,
}

impl fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Connection").field(&self.socket).finish()
    }
}

impl Connection {
    /// The TLS handshake runs as the connection is polled, and queued frames wait for it.
    pub(crate) fn new(socket: TcpStream, tls: Tls) -> Self {
        Self {
            socket,
            tls: Box::new(tls),
            unprocessed: Vec::new(),
            decoder: FrameDecoder::default(),
            queue: FrameQueue::default(),
            ciphertext: Vec::new(),
            ciphertext_offset: 0,
            peer_release: None,
        }
    }

    /// Runs the TLS handshake of a dialer. The next flush sends its last records.
    pub(crate) async fn complete_handshake(&mut self) -> Result<(), ConnectionError> {
        self.process_input(&mut [])?;
        while self.tls.is_handshaking() {
            self.flush().await?;
            poll_fn(|context| self.poll_read(context)).await?;
        }
        Ok(())
    }

    /// Returns whether the TLS handshake has selected a protocol with ALPN.
    pub(crate) fn has_application_protocol(&self) -> bool {
        self.tls.has_application_protocol()
    }

    /// Returns the newest wire version that the peer decodes.
    pub fn get_peer_wire_version(&self) -> u32 {
        self.peer_release.as_ref().map_or(OLDEST_WIRE_VERSION, |release| release.wire_version)
    }

    /// Returns whether the server decodes `message`. Otherwise it would close the connection.
    pub(crate) fn can_send(&self, message: &ClientMessage) -> bool {
        message.body.get_wire_version() <= self.get_peer_wire_version()
    }

    /// Returns whether the handshake has resumed a TLS session, and so needed no signature.
    pub fn is_resumed(&self) -> bool {
        self.tls.is_resumed()
    }

    /// Registers the socket with the runtime of the calling thread instead of its original one.
    pub fn move_to_current_runtime(self) -> io::Result<Self> {
        Ok(Self { socket: TcpStream::from_std(self.socket.into_std()?)?, ..self })
    }

    /// Encodes `message` into the write queue as one frame. Nothing is sent until a flush.
    ///
    /// Fails only with `FrameTooLarge`, which queues nothing and leaves the connection usable.
    pub fn queue<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), ConnectionError> {
        self.queue.push(|buffer| codec::encode_sharing_payloads(message, buffer))
    }

    /// Like [`queue`](Self::queue), with the bytes that `encode` appends to its argument.
    pub fn queue_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Result<(), ConnectionError> {
        self.queue.push(|buffer| {
            encode(buffer);
            Vec::new()
        })
    }

    /// The bytes that are queued and that the socket has not accepted yet.
    pub fn queued_bytes(&self) -> usize {
        self.queue.queued_bytes() + self.ciphertext.len() - self.ciphertext_offset
    }

    /// Writes the queued frames, with one system call per 256 KiB. Ready when none is left.
    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ConnectionError>> {
        loop {
            if self.ciphertext.is_empty() && self.queue.queued_bytes() > 0 {
                let buffers = TlsBuffers {
                    decoder: &mut self.decoder,
                    queue: Some(&mut self.queue),
                    ciphertext: &mut self.ciphertext,
                };
                let consumed = self.tls.process_records(&mut self.unprocessed, buffers)?;
                self.unprocessed.drain(..consumed);
            }
            if self.ciphertext.is_empty() {
                return Poll::Ready(Ok(()));
            }
            let rest = &self.ciphertext[self.ciphertext_offset..];
            self.ciphertext_offset += ready!(Pin::new(&mut self.socket).poll_write(context, rest))?;
            if self.ciphertext_offset == self.ciphertext.len() {
                (self.ciphertext, self.ciphertext_offset) = (Vec::new(), 0);
            }
        }
    }

    /// Returns the next frame. One system call reads a batch of up to 256 KiB, and the socket is
    /// not touched again until that batch is consumed, so call this until it is pending.
    pub fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Bytes, ConnectionError>> {
        loop {
            if let Some(frame) = self.decoder.pop_frame() {
                return Poll::Ready(Ok(frame));
            }
            ready!(self.poll_read(context))?;
        }
    }

    /// Reads until the next frame has begun, and returns how many of its bytes are still to come.
    /// The owner can then find capacity for them before it calls [`poll_receive`](Self::poll_receive).
    pub fn poll_missing_bytes(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<usize, ConnectionError>> {
        loop {
            if let Some(missing_bytes) = self.decoder.get_missing_bytes() {
                return Poll::Ready(Ok(missing_bytes));
            }
            ready!(self.poll_read(context))?;
        }
    }

    /// Returns how many bytes of the next frame are still to come, if it has begun.
    pub fn get_missing_bytes(&self) -> Option<usize> {
        self.decoder.get_missing_bytes()
    }

    /// Waits until every queued frame is written. Cancel-safe.
    pub async fn flush(&mut self) -> Result<(), ConnectionError> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Waits for the next frame, and writes the queued frames meanwhile. Cancel-safe.
    pub async fn receive(&mut self) -> Result<Bytes, ConnectionError> {
        poll_fn(|context| {
            loop {
                if let Some(frame) = self.decoder.pop_frame() {
                    return Poll::Ready(Ok(frame));
                }
                // During the handshake, each read can produce records to send.
                let _ = self.poll_flush(context)?;
                ready!(self.poll_read(context))?;
            }
        })
        .await
    }

    /// Returns the address of the other end.
    pub fn get_peer_address(&self) -> io::Result<std::net::SocketAddr> {
        self.socket.peer_addr()
    }

    /// Returns by how much the round-trip time of TCP exceeds its minimum. That is time in the queues of
    /// the network, whether or not the peer is busy.
    pub fn measure_queue_delay(&self) -> Result<std::time::Duration, ConnectionError> {
        Ok(crate::socket::measure_queue_delay(&self.socket)?)
    }

    /// Returns the bytes that the TCP of the peer has acknowledged, or 0 if the socket has failed.
    pub fn count_acknowledged_bytes(&self) -> u64 {
        crate::socket::read_tcp_info(&self.socket).map_or(0, |info| info.tcpi_bytes_acked)
    }

    /// Tunes the connection for a few small messages that must survive the losses of a congested link.
    pub fn hasten_retransmissions(&self) {
        crate::socket::hasten_retransmissions(&self.socket)
    }

    /// Returns whether a retransmission timeout of TCP has expired, and nothing has been acknowledged since.
    pub fn is_retransmitting(&self) -> bool {
        crate::socket::read_tcp_info(&self.socket).is_ok_and(|info| info.tcpi_retransmits > 0)
    }

    pub(crate) fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Returns the role in the certificate of the peer, once the handshake has verified it.
    pub(crate) fn read_peer_role(&self) -> Option<Role> {
        credentials::read_role(self.tls.peer_certificate()?)
    }

    /// Returns the space to which the verified certificate of the peer limits it, if it does.
    pub fn read_peer_space(&self) -> Option<String> {
        crate::Restriction::read(self.tls.peer_certificate()?)?.into_space()
    }

    /// Reads once. After a short read tokio clears the readiness, so no further system call is
    /// spent on learning that the socket is empty.
    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ConnectionError>> {
        ready!(self.socket.poll_read_ready(context))?;
        with_read_buffer(|storage| {
            let mut input = ReadBuf::uninit(&mut storage[..MAX_READ_BYTES]);
            input.put_slice(&self.unprocessed);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut input))?;
            if input.filled().len() == self.unprocessed.len() {
                return Poll::Ready(Err(ConnectionError::Closed));
            }
            Poll::Ready(self.process_input(input.filled_mut()))
        })
    }

    fn process_input(&mut self, input: &mut [u8]) -> Result<(), ConnectionError> {
        let buffers = TlsBuffers {
            decoder: &mut self.decoder,
            queue: None,
            ciphertext: &mut self.ciphertext,
        };
        let consumed =
            self.tls.process_records(input, buffers).inspect_err(|_| self.send_alert())?;
        if input.len() - consumed > MAX_UNPROCESSED_BYTES {
            let cause = format!("TLS message exceeds the limit of {MAX_UNPROCESSED_BYTES} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause).into());
        }
        self.unprocessed = input[consumed..].to_vec();
        Ok(())
    }

    /// Tells the peer why TLS failed, if the socket has capacity: a rejected client needs to know.
    fn send_alert(&mut self) {
        let ciphertext = mem::take(&mut self.ciphertext);
        let _ = self.socket.try_write(&ciphertext[mem::take(&mut self.ciphertext_offset)..]);
    }
}
