//! The connection for one store and channel, across reconnections.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{Channel, ClientMessage, ServerMessage};

use crate::backoff::Backoff;
use crate::connection::Connection;
use crate::dialer::Dialer;
use crate::error::{ConnectError, ConnectionError};
use crate::handshake::Purpose;

/// Messages are encoded only while fewer bytes than this are queued, so that a window of chunks is
/// not copied all at once.
const MAX_QUEUED_BYTES: usize = 256 << 10;

enum State {
    /// A message starts a connection attempt from `retry_at` on. An earlier one fails at once, so
    /// that the endpoint can try another server.
    Closed {
        retry_at: Option<Instant>,
    },
    Connecting(BoxFuture<'static, Result<Connection, ConnectError>>),
    Open(Box<Connection>),
}

/// The messages of a link may be lost.
pub(super) enum Disconnect {
    /// The link is waiting for its backoff.
    Backoff,
    Failed(ConnectError),
}

pub(super) struct Link {
    pub store: StoreId,
    pub channel: Channel,
    state: State,
    messages: VecDeque<Arc<ClientMessage>>,
    backoff: Backoff,
    waker: Waker,
}

impl Link {
    pub fn new(store: StoreId, channel: Channel, waker: Waker) -> Self {
        let (messages, backoff) = Default::default();
        Self { store, channel, state: State::Closed { retry_at: None }, messages, backoff, waker }
    }

    pub fn queue_message(&mut self, message: Arc<ClientMessage>) {
        self.messages.push_back(message);
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    /// Drops the connection and the queued messages. The next message opens a new one.
    pub fn close(&mut self) {
        self.messages.clear();
        self.state = State::Closed { retry_at: None };
    }

    /// Connects if needed, writes the queued messages, and passes on those that have arrived.
    pub fn poll(
        &mut self,
        now: Instant,
        dialer: &Dialer,
        handle_message: impl FnMut(ServerMessage),
    ) -> Result<(), Disconnect> {
        if let State::Closed { retry_at } = self.state
            && !self.messages.is_empty()
        {
            if retry_at.is_some_and(|retry_at| now < retry_at) {
                self.messages.clear();
                return Err(Disconnect::Backoff);
            }
            let (dialer, store) = (dialer.clone(), self.store);
            let purpose = Purpose::Requests(self.channel);
            self.state =
                State::Connecting(async move { dialer.connect(store, purpose).await }.boxed());
        }
        self.poll_connection(handle_message).map_err(|cause| {
            self.messages.clear();
            self.state = State::Closed { retry_at: Some(now + self.backoff.next_delay()) };
            Disconnect::Failed(cause)
        })
    }

    fn poll_connection(
        &mut self,
        mut handle_message: impl FnMut(ServerMessage),
    ) -> Result<(), ConnectError> {
        let context = &mut Context::from_waker(&self.waker);
        if let State::Connecting(attempt) = &mut self.state
            && let Poll::Ready(connection) = attempt.poll_unpin(context)?
        {
            self.state = State::Open(Box::new(connection));
        }
        let State::Open(connection) = &mut self.state else { return Ok(()) };
        write_messages(connection, &mut self.messages, context)?;
        while let Poll::Ready(frame) = connection.poll_receive(context)? {
            handle_message(codec::decode(&frame).map_err(ConnectionError::from)?);
            // Only a server that answers ends the backoff, not one that accepts and then closes.
            self.backoff = Backoff::default();
        }
        Ok(())
    }
}

fn write_messages(
    connection: &mut Connection,
    messages: &mut VecDeque<Arc<ClientMessage>>,
    context: &mut Context<'_>,
) -> Result<(), ConnectionError> {
    loop {
        while let Some(message) =
            messages.pop_front_if(|_| connection.queued_bytes() < MAX_QUEUED_BYTES)
        {
            connection.queue(&*message)?;
        }
        if connection.poll_flush(context)?.is_pending() || messages.is_empty() {
            return Ok(());
        }
    }
}
