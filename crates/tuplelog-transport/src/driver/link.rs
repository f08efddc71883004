//! The connection and the datagram path for one store and channel, across reconnections.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tuplelog_collections::prefetch_value;
use tuplelog_datagram::{ClientOutput, ClientPath, DatagramReply, PathConfig};
use tuplelog_protocol::codec;
use tuplelog_protocol::datagram::{PathId, PathNotice};
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{Channel, ClientMessage, Refusal, ServerMessage};

use super::back_pressure::UserTimeoutSuspension;
use super::datagrams::{DatagramRoute, DatagramSockets};
use super::outage::OutageMonitor;
use super::silence::SilenceTimer;
use crate::backoff::Backoff;
use crate::connection::Connection;
use crate::dialer::Dialer;
use crate::error::{ConnectError, ConnectionError};
use crate::handshake::Purpose;
use crate::socket::SynRepetition;

/// Messages are encoded only while fewer bytes than this are queued, so that a window of chunks is
/// not copied all at once.
const MAX_QUEUED_BYTES: usize = 256 << 10;

enum State {
    /// A message starts a connection attempt from `retry_at` on. An earlier one fails at once, so
    /// that the endpoint can try another server.
    Closed {
        retry_at: Option<Instant>,
    },
    Connecting(BoxFuture<'static, Result<Connection, ConnectError>>, SilenceTimer),
    Open(Box<OpenLink>),
}

struct OpenLink {
    connection: Connection,
    address: SocketAddr,
    silence: SilenceTimer,
    outage: OutageMonitor,
    user_timeout: UserTimeoutSuspension,
    path: ClientPath,
    /// Without one the probes of `path` are lost, so it uses the connection.
    route: Option<DatagramRoute>,
    /// What `path` has left to the connection, and is not yet encoded.
    messages: VecDeque<Arc<ClientMessage>>,
}

/// The messages of a link may be lost.
pub(super) enum Disconnect {
    /// The link is waiting for its backoff.
    Backoff,
    Failed(ConnectError),
}

/// What one poll has shown of a connection, besides its messages.
#[derive(Default)]
pub(super) struct Activity {
    /// More bytes of an incomplete message have arrived.
    pub has_partial_message: bool,
    /// The socket was full, and has taken more bytes.
    pub has_upload_progress: bool,
    pub has_back_pressure: bool,
}

/// What has become of a message.
pub(super) enum Delivery {
    Sent,
    /// It waits for [`Link::poll`].
    Queued,
}

pub(super) struct Link {
    pub store: StoreId,
    pub channel: Channel,
    /// When it was last given a message.
    pub used_at: Instant,
    path_id: PathId,
    state: State,
    messages: VecDeque<Arc<ClientMessage>>,
    backoff: Backoff,
    /// When the last attempt to connect started.
    attempted_at: Instant,
    /// The attempts that have timed out since the last answer.
    timeout_count: u32,
    syn_repetition: SynRepetition,
    waker: Waker,
}

impl Link {
    pub fn new(
        now: Instant,
        store: StoreId,
        channel: Channel,
        path_id: PathId,
        waker: Waker,
    ) -> Self {
        Self {
            store,
            channel,
            used_at: now,
            path_id,
            state: State::Closed { retry_at: None },
            messages: VecDeque::new(),
            backoff: Backoff::default(),
            attempted_at: now,
            timeout_count: 0,
            syn_repetition: SynRepetition::Frequent,
            waker,
        }
    }

    /// A datagram is sent at once, without touching the connection or any queue.
    pub fn send_message(
        &mut self,
        now: Instant,
        message: Arc<ClientMessage>,
        sockets: &DatagramSockets,
    ) -> Delivery {
        self.used_at = now;
        if let State::Open(link) = &mut self.state
            && let Some(route) = link.route
            && link.connection.can_send(&message)
            && let Some(datagram) = link.path.seal_call(now, &message)
        {
            sockets.send_datagram(route, &datagram);
            return Delivery::Sent;
        }
        self.messages.push_back(message);
        Delivery::Queued
    }

    /// Starts to load the state of the connection and its path, and returns the path.
    pub fn prefetch_path(&self) -> Option<&ClientPath> {
        let State::Open(link) = &self.state else { return None };
        prefetch_value(&**link);
        Some(&link.path)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    /// Drops the connection and the queued messages. The next message opens a new one.
    pub fn close(&mut self) {
        self.messages.clear();
        self.state = State::Closed { retry_at: None };
    }

    /// Returns the reply in `datagram`, if it is authentic.
    pub fn handle_datagram(&mut self, now: Instant, datagram: &mut [u8]) -> Option<DatagramReply> {
        let State::Open(link) = &mut self.state else { return None };
        link.path.handle_datagram(now, datagram).inspect(|_| link.silence.record_answer())
    }

    /// Returns when the link must be polled, even if nothing wakes it.
    pub fn poll_timeout(&self) -> Option<Instant> {
        if let State::Connecting(_, silence) = &self.state {
            return silence.poll_timeout();
        }
        let State::Open(link) = &self.state else { return None };
        [link.path.poll_timeout(), link.silence.poll_timeout(), link.outage.poll_timeout()]
            .into_iter()
            .flatten()
            .chain(link.user_timeout.poll_timeout())
            .min()
    }

    /// Returns the address of the server, if that has been silent for so long that it may be stale.
    pub fn poll_silent_address(&mut self, now: Instant) -> Option<SocketAddr> {
        let State::Open(link) = &mut self.state else { return None };
        link.silence.poll_check(now).then_some(link.address)
    }

    pub fn is_connecting(&self) -> bool {
        matches!(self.state, State::Connecting(..))
    }

    /// Returns whether the attempt to connect has lasted for another check interval.
    pub fn poll_slow_attempt(&mut self, now: Instant) -> bool {
        let State::Connecting(_, silence) = &mut self.state else { return false };
        silence.poll_check(now)
    }

    /// Returns whether the link is connected to another address than `dialer` knows for its store.
    pub fn has_stale_address(&self, dialer: &Dialer) -> bool {
        matches!(&self.state, State::Open(link) if dialer.get_address(self.store) != Some(link.address))
    }

    /// Starts an attempt to connect, unless the link has one, is open or waits for its backoff. Returns whether it
    /// has started one, which [`Self::poll`] continues.
    pub fn connect_if_closed(&mut self, now: Instant, dialer: &Dialer) -> bool {
        let State::Closed { retry_at } = self.state else { return false };
        if retry_at.is_some_and(|retry_at| now < retry_at) {
            return false;
        }
        let (dialer, store) = (dialer.clone(), self.store);
        let (purpose, repetition) = (Purpose::Requests(self.channel), self.syn_repetition);
        let attempt =
            async move { dialer.connect_with_repetition(store, purpose, repetition).await };
        (self.attempted_at, self.used_at) = (now, now);
        self.state = State::Connecting(attempt.boxed(), SilenceTimer::start(now));
        true
    }

    /// Connects if needed, writes the queued messages, and passes on those that have arrived.
    /// `received_at` is the time of the last message on any link.
    pub fn poll(
        &mut self,
        now: Instant,
        received_at: Option<Instant>,
        dialer: &Dialer,
        sockets: &mut DatagramSockets,
        handle_message: impl FnMut(ServerMessage),
    ) -> Result<Activity, Disconnect> {
        if matches!(self.state, State::Closed { .. })
            && !self.messages.is_empty()
            && !self.connect_if_closed(now, dialer)
        {
            self.messages.clear();
            return Err(Disconnect::Backoff);
        }
        self.poll_connection(now, sockets, handle_message).map_err(|cause| {
            self.messages.clear();
            if let ConnectError::Timeout = cause {
                self.record_timeout(received_at);
            }
            self.state = State::Closed { retry_at: Some(now + self.backoff.next_delay()) };
            Disconnect::Failed(cause)
        })
    }

    /// An attempt that timed out has waited already, and an outage may end at any moment. But if attempts
    /// keep timing out while other servers answer, the cause is an overload or a dead server.
    fn record_timeout(&mut self, received_at: Option<Instant>) {
        self.timeout_count += 1;
        if self.timeout_count > 1 && received_at > Some(self.attempted_at) {
            self.syn_repetition = SynRepetition::Kernel;
        } else {
            (self.backoff, self.syn_repetition) = Default::default();
        }
    }

    fn poll_connection(
        &mut self,
        now: Instant,
        sockets: &mut DatagramSockets,
        mut handle_message: impl FnMut(ServerMessage),
    ) -> Result<Activity, ConnectError> {
        let context = &mut Context::from_waker(&self.waker);
        if let State::Connecting(attempt, _) = &mut self.state
            && let Poll::Ready(connection) = attempt.poll_unpin(context)?
        {
            let path = ClientPath::new(now, self.path_id, PathConfig::default());
            let link = OpenLink {
                address: connection.get_peer_address()?,
                connection,
                silence: SilenceTimer::default(),
                outage: OutageMonitor::Idle,
                user_timeout: UserTimeoutSuspension::default(),
                path,
                route: None,
                messages: VecDeque::new(),
            };
            self.state = State::Open(Box::new(link));
        }
        let mut activity = Activity::default();
        let State::Open(link) = &mut self.state else { return Ok(activity) };
        let (missing_bytes, queued_bytes) =
            (link.connection.get_missing_bytes(), link.connection.queued_bytes());
        if queued_bytes > 0 {
            let _ = link.connection.poll_flush(context)?;
            activity.has_upload_progress = link.connection.queued_bytes() < queued_bytes;
        }
        link.path.handle_timeout(now, &sockets.peak_delay);
        for message in self.messages.drain(..) {
            if !link.connection.can_send(&message) {
                let (reservation, result) = (Default::default(), Err(Refusal::Unsupported));
                handle_message(ServerMessage::Reply { id: message.id, reservation, result });
                continue;
            }
            link.silence.record_request(now, &message);
            link.path.send_message(now, message);
        }
        link.send_outputs(context, now, sockets)?;
        while let Poll::Ready(frame) = link.connection.poll_receive(context)? {
            let mut message = codec::decode(&frame).map_err(ConnectionError::from)?;
            if let ServerMessage::Path(PathNotice::Offer(offer)) = &mut message {
                link.route = (sockets.open_route(&link.connection, self.path_id, offer))
                    .inspect_err(|cause| tracing::debug!(%cause, "cannot open a UDP socket"))
                    .ok();
            }
            activity.has_back_pressure |=
                matches!(message, ServerMessage::Path(PathNotice::BackPressure));
            if let Some(message) = link.path.handle_message(now, message) {
                handle_message(message);
            }
            if link.path.has_output() {
                link.send_outputs(context, now, sockets)?;
            }
            link.silence.record_answer();
            link.outage = OutageMonitor::Idle;
            // Only a server that answers ends the backoff, not one that accepts and then closes.
            (self.backoff, self.timeout_count, self.syn_repetition) = Default::default();
        }
        activity.has_partial_message =
            link.connection.get_missing_bytes().is_some_and(|bytes| Some(bytes) != missing_bytes);
        if activity.has_partial_message {
            link.outage = OutageMonitor::Idle;
        }
        // The notice of a server that has too many unsent replies waits behind those.
        if activity.has_back_pressure
            || activity.has_partial_message && link.connection.queued_bytes() > 0
        {
            link.user_timeout.extend_suspension(now, &link.connection)?;
        }
        link.user_timeout.handle_timeout(now, &link.connection)?;
        link.outage.poll(context, now, &link.connection)?;
        Ok(activity)
    }
}

impl OpenLink {
    fn send_outputs(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
        sockets: &DatagramSockets,
    ) -> Result<(), ConnectionError> {
        while let Some(output) = self.path.poll_output() {
            match (output, self.route) {
                (ClientOutput::Message(message), _) => {
                    self.outage.record_write(now);
                    self.messages.push_back(message);
                }
                (ClientOutput::Datagram(bytes), Some(route)) => {
                    sockets.send_datagram(route, &bytes)
                }
                (ClientOutput::Datagram(_), None) => {}
            }
        }
        let Self { connection, messages, .. } = self;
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
}
