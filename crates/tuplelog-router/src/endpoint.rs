//! The interface between the client side of the protocol and whatever carries its messages.

use std::sync::Arc;
use std::time::Instant;

use tuplelog_protocol::datagram::PathSample;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{Channel, ClientMessage, ServerMessage};

/// A message to send. It may be lost, delayed, reordered or duplicated.
#[derive(Clone, Debug)]
pub struct Transmit {
    /// The receiver.
    pub store: StoreId,
    /// The connection to use, which is opened if needed.
    pub channel: Channel,
    /// The message, shared with its retransmissions.
    pub message: Arc<ClientMessage>,
}

/// A state machine that talks to servers. After any call, its driver polls it for output.
pub trait Endpoint {
    /// Replaces the list of servers that discovery has found. It may include dead ones.
    fn handle_servers(&mut self, now: Instant, servers: Vec<StoreId>);

    /// Handles a message from the server of `from`.
    fn handle_message(&mut self, now: Instant, from: StoreId, message: ServerMessage);

    /// Learns that more bytes of a message of `store` have arrived, which is still incomplete.
    fn handle_partial_message(&mut self, _now: Instant, _store: StoreId) {}

    /// Learns that `store` has taken more bytes of the messages that wait for its connection.
    fn handle_upload_progress(&mut self, _now: Instant, _store: StoreId) {}

    /// Learns that `store` leaves a connection unread until it has capacity for the next request.
    fn handle_back_pressure(&mut self, _now: Instant, _store: StoreId, _channel: Channel) {}

    /// Learns what a reply of `store` has revealed about the network, before that reply.
    fn handle_path_sample(&mut self, _now: Instant, _store: StoreId, _sample: PathSample) {}

    /// Learns that a connection broke or could not be opened, and that its messages may be lost.
    fn handle_disconnect(&mut self, now: Instant, store: StoreId, channel: Channel);

    /// Learns that a limit of a server or of this process prevents a connection, in addition to [`Self::handle_disconnect`].
    fn handle_connection_refusal(&mut self, _now: Instant, _store: StoreId, _cause: String) {}

    /// Returns whether its driver may close an idle connection now, and if so forgets that. No
    /// [`Self::handle_disconnect`] follows.
    fn release_connection(&mut self, _store: StoreId, _channel: Channel) -> bool {
        false
    }

    /// Starts to load what a reply of `store` and the next request will touch into the cache of the processor.
    fn prefetch_state(&mut self, _store: StoreId) {}

    /// Does the work that is due. Calling it early is harmless.
    fn handle_timeout(&mut self, now: Instant);

    /// Returns when [`Self::handle_timeout`] must next be called.
    fn poll_timeout(&self) -> Option<Instant>;

    /// Returns the next message to send.
    fn poll_transmit(&mut self) -> Option<Transmit>;

    /// Returns a connection that a later message will probably need, so that its handshake overlaps the
    /// wait for that message. The driver may ignore it.
    fn poll_expected_connection(&mut self) -> Option<(StoreId, Channel)> {
        None
    }
}
