//! The server's end of a path. It has no timer, and sends at most one datagram for each authentic
//! one that it receives.

use std::time::Instant;

use smallvec::SmallVec;
use tuplelog_protocol::datagram::{PacketNumber, PathId, PathNotice, PathOffer};
use tuplelog_protocol::message::{ClientMessage, RequestId, ServerMessage};

use crate::cipher::Cipher;
use crate::packet::{Packet, ServerLoad, SizeClass, TimedReply, WINDOW_CALL_COUNT};

/// What an authentic datagram asks of the server.
#[derive(Debug)]
pub enum ServerInput {
    /// To send this datagram back. It is no larger than the one received.
    Echo(Vec<u8>),
    /// To handle this request as if it had arrived on the connection.
    Request(ClientMessage),
}

/// The server's end of a path.
pub struct ServerPath {
    cipher: Cipher,
    /// The requests whose replies go into datagrams, and when each arrived. A reply to any other
    /// request uses the connection, so forgetting one is harmless.
    pending: SmallVec<[(RequestId, Instant); 1]>,
    /// The class of the last probe, which limits the replies. The client follows each loss with a standard one.
    size_class: SizeClass,
}

impl ServerPath {
    /// Creates the path that `offer` describes, to the client that asked with `client_path_id`.
    pub fn new(offer: &PathOffer, client_path_id: PathId) -> Self {
        let cipher = Cipher::for_server(offer, client_path_id);
        Self { cipher, pending: SmallVec::new(), size_class: SizeClass::Standard }
    }

    /// Opens a `datagram` that reached the machine no earlier than `arrived_at`. Returns `None` if
    /// it is forged, damaged or replayed.
    pub fn handle_datagram(
        &mut self,
        arrived_at: Instant,
        datagram: &mut [u8],
    ) -> Option<ServerInput> {
        match self.cipher.open_packet::<ClientMessage>(datagram)? {
            probe @ Packet::Probe(_) => {
                self.size_class = SizeClass::from_length(datagram.len());
                self.cipher.seal_packet(&probe, self.size_class).map(ServerInput::Echo)
            }
            Packet::Message(message) => {
                if self.pending.len() == WINDOW_CALL_COUNT {
                    self.pending.remove(0);
                }
                self.pending.push((message.id, arrived_at));
                Some(ServerInput::Request(message))
            }
        }
    }

    /// Handles `PathRequest::Recover`, and returns the message for the connection, if any.
    pub fn recover_request(
        &mut self,
        number: PacketNumber,
        id: RequestId,
    ) -> Option<ServerMessage> {
        self.cipher.refuse_number(number);
        let is_pending = self.remove_pending(id).is_some();
        (!is_pending).then_some(ServerMessage::Path(PathNotice::NotPending(id)))
    }

    /// Returns the datagram for `message`, or `None` if it must use the connection. With the
    /// `call_rate` of the server, the client gets a `PathSample` and may forward its calls.
    pub fn seal_reply(
        &mut self,
        now: Instant,
        call_rate: Option<u32>,
        message: &ServerMessage,
    ) -> Option<Vec<u8>> {
        let ServerMessage::Reply { id, .. } = message else { return None };
        let arrived_at = self.remove_pending(*id)?;
        let service_micros = (now - arrived_at).as_micros() as u64;
        let load = call_rate.map(|call_rate| ServerLoad { service_micros, call_rate });
        // The buffer of the client has capacity for one jumbo datagram from each path.
        let class = if self.pending.is_empty() { self.size_class } else { SizeClass::Standard };
        self.cipher.seal_packet(&Packet::Message(TimedReply { message, load }), class)
    }

    /// Treats the request `id`, which the server has dropped, as lost.
    pub fn forget_request(&mut self, id: RequestId) {
        self.remove_pending(id);
    }

    fn remove_pending(&mut self, id: RequestId) -> Option<Instant> {
        let index = self.pending.iter().position(|(pending_id, _)| *pending_id == id)?;
        Some(self.pending.remove(index).1)
    }
}
