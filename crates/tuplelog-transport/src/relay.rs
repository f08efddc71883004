//! A prototype of a per-machine relay, to measure what one would gain (journal/relay.md).
//!
//! With `TUPLELOG_RELAY=1`, each 8 async handles of a process reach a server through Unix sockets to
//! one task, which batches their frames on one TLS connection. The task runs on the thread of the
//! handles, so it costs none of the wakeups of a separate process, and its gain is an upper bound.
//! It is off by default because it has no flow control; turn it on only to repeat the measurement.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::UnixStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{Channel, ClientMessage, ServerMessage};

use crate::connection::Connection;
use crate::dialer::Dialer;
use crate::error::{ConnectError, ConnectionError};
use crate::frame::{FrameDecoder, FrameQueue};
use crate::handshake::Purpose;

const HANDLES_PER_RELAY: u32 = 8;

type Member = (u32, LocalConnection);

static RELAYS: Mutex<BTreeMap<(u32, StoreId, Channel), UnboundedSender<Member>>> =
    Mutex::new(BTreeMap::new());

/// Returns a handle number that no other user of a relay has, or 0 if relays are off.
pub fn allocate_handle() -> u32 {
    static IS_ENABLED: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("TUPLELOG_RELAY").is_some());
    static NEXT_HANDLE: AtomicU32 = AtomicU32::new(HANDLES_PER_RELAY);
    if *IS_ENABLED { NEXT_HANDLE.fetch_add(1, Ordering::Relaxed) } else { 0 }
}

/// A connection to a server, direct or through a relay.
pub(crate) enum Route {
    Direct(Connection),
    Relayed(LocalConnection),
}

impl Route {
    pub async fn connect(
        dialer: Dialer,
        handle: u32,
        store: StoreId,
        channel: Channel,
    ) -> Result<Self, ConnectError> {
        if handle == 0 {
            return Ok(Self::Direct(dialer.connect(store, Purpose::Requests(channel)).await?));
        }
        let (own_end, relay_end) = UnixStream::pair()?;
        let mut relays = RELAYS.lock();
        relays.retain(|_, sender| !sender.is_closed());
        let relay =
            relays.entry((handle / HANDLES_PER_RELAY, store, channel)).or_insert_with(|| {
                let (sender, receiver) = unbounded_channel();
                tokio::spawn(run_relay(dialer, store, channel, receiver));
                sender
            });
        let _ = relay.send((handle, LocalConnection::new(relay_end)));
        Ok(Self::Relayed(LocalConnection::new(own_end)))
    }

    pub fn queue(&mut self, message: &ClientMessage) -> Result<(), ConnectionError> {
        match self {
            Self::Direct(connection) => connection.queue(message),
            Self::Relayed(local) => {
                local.queue.push(|buffer| codec::encode_sharing_payloads(message, buffer))
            }
        }
    }

    pub fn queued_bytes(&self) -> usize {
        match self {
            Self::Direct(connection) => connection.queued_bytes(),
            Self::Relayed(local) => local.queue.queued_bytes(),
        }
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ConnectionError>> {
        match self {
            Self::Direct(connection) => connection.poll_flush(context),
            Self::Relayed(local) => local.poll_flush(context),
        }
    }

    pub fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Bytes, ConnectionError>> {
        match self {
            Self::Direct(connection) => connection.poll_receive(context),
            Self::Relayed(local) => local.poll_receive(context),
        }
    }
}

/// Frames on a Unix socket, without TLS.
pub(crate) struct LocalConnection {
    socket: UnixStream,
    decoder: FrameDecoder,
    queue: FrameQueue,
}

impl LocalConnection {
    fn new(socket: UnixStream) -> Self {
        Self { socket, decoder: FrameDecoder::default(), queue: FrameQueue::default() }
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ConnectionError>> {
        while self.queue.queued_bytes() > 0 {
            let write = Pin::new(&mut self.socket).poll_write(context, self.queue.peek_bytes());
            self.queue.consume_bytes(ready!(write)?);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes, ConnectionError>> {
        loop {
            if let Some(frame) = self.decoder.pop_frame() {
                return Poll::Ready(Ok(frame));
            }
            let mut storage = [std::mem::MaybeUninit::uninit(); 16 << 10];
            let mut input = ReadBuf::uninit(&mut storage);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut input))?;
            if input.filled().is_empty() {
                return Poll::Ready(Err(ConnectionError::Closed));
            }
            self.decoder.push_bytes(input.filled())?;
        }
    }
}

/// An error drops the members, whose routers then send their requests again.
async fn run_relay(
    dialer: Dialer,
    store: StoreId,
    channel: Channel,
    mut new_members: UnboundedReceiver<Member>,
) -> Result<(), ConnectError> {
    let mut upstream = dialer.connect(store, Purpose::Requests(channel)).await?;
    let mut members = Vec::new();
    poll_fn(|context| {
        while let Poll::Ready(Some(member)) = new_members.poll_recv(context) {
            members.push(member);
        }
        while let Poll::Ready(frame) = upstream.poll_receive(context)? {
            let recipient = match codec::decode(&frame).map_err(ConnectionError::from)? {
                ServerMessage::Reply { id, .. } => Some(id.handle),
                ServerMessage::LeadersChanged(_) => None,
            };
            for (handle, member) in &mut members {
                if recipient.is_none_or(|recipient| recipient == *handle) {
                    member.queue.push(|buffer| {
                        buffer.extend_from_slice(&frame);
                        Vec::new()
                    })?;
                }
            }
        }
        members.retain_mut(|(_, member)| forward_requests(member, &mut upstream, context).is_ok());
        let _ = upstream.poll_flush(context)?;
        Poll::Pending
    })
    .await
}

fn forward_requests(
    member: &mut LocalConnection,
    upstream: &mut Connection,
    context: &mut Context<'_>,
) -> Result<(), ConnectionError> {
    let _ = member.poll_flush(context)?;
    while let Poll::Ready(frame) = member.poll_receive(context)? {
        upstream.queue_with(|buffer| buffer.extend_from_slice(&frame))?;
    }
    Ok(())
}
