//! The client's end of a path: it chooses the transport of each message, and recovers lost calls.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use smallvec::SmallVec;
use tuplelog_collections::prefetch_value;
use tuplelog_protocol::call::Call;
use tuplelog_protocol::datagram::{PacketNumber, PathId, PathNotice, PathRequest, PathSample};
use tuplelog_protocol::message::{
    ClientMessage, ClientMessageBody, Request, RequestId, ServerMessage, ServerRequest,
};
use tuplelog_protocol::timing::SUPERVISION;

use crate::cipher::Cipher;
use crate::config::PathConfig;
use crate::packet::{Packet, SizeClass, TimedReply, WINDOW_CALL_COUNT};
use crate::timeout::{PeakDelay, TimeoutEstimator};

/// Something to send to the server.
#[derive(Debug)]
pub enum ClientOutput {
    /// A message for the connection.
    Message(Arc<ClientMessage>),
    /// A datagram for the port in the offer.
    Datagram(Vec<u8>),
}

/// A reply that arrived in a datagram.
#[derive(Debug)]
pub struct DatagramReply {
    /// The reply.
    pub message: ServerMessage,
    /// Absent if the server forbids forwarding, or if the call was repeated.
    pub sample: Option<PathSample>,
}

#[expect(clippy::large_enum_variant, reason = "a box would cost each call a TLB miss")]
enum Keys {
    Absent,
    /// A server without datagrams leaves the path in this state.
    Requested,
    Present(Cipher),
}

#[derive(Clone, Copy)]
enum Validation {
    /// Calls use the connection. The first one from `probe_at` on also sends a probe.
    Probing { probe_at: Instant, interval: Duration },
    /// A probe was echoed, and nothing has been lost since.
    Valid,
}

/// The validation of jumbo datagrams, which only a path with such calls or replies starts.
struct JumboValidation {
    /// The last echo was of a jumbo probe. Each loss is followed by a standard one.
    is_valid: bool,
    probe_at: Instant,
    /// It is never reset, so a path that keeps losing jumbo datagrams rarely has any.
    probe_interval: Duration,
}

struct SentCall {
    message: Arc<ClientMessage>,
    number: PacketNumber,
    sent_at: Instant,
    overdue_at: Instant,
}

/// Oldest first. A process mostly has one call at a time.
type SentCalls = SmallVec<[SentCall; 1]>;

/// The client's end of a path. Every message of the connection passes through it, in both
/// directions, and it must be dropped with the connection.
pub struct ClientPath {
    config: PathConfig,
    id: PathId,
    keys: Keys,
    validation: Validation,
    jumbo: JumboValidation,
    /// The arrival of the last authentic datagram.
    received_at: Instant,
    estimator: TimeoutEstimator,
    /// The calls that await a datagram.
    calls: SentCalls,
    /// The latest calls that were reported as overdue. Some never get a reply, so the oldest is
    /// dropped; at worst it then waits for the retransmission by its router.
    overdue_calls: SentCalls,
    outputs: VecDeque<ClientOutput>,
}

impl ClientPath {
    /// Creates a path to which the server addresses its datagrams by `id`.
    pub fn new(now: Instant, id: PathId, config: PathConfig) -> Self {
        Self {
            config,
            id,
            keys: Keys::Absent,
            validation: Validation::Probing { probe_at: now, interval: config.min_probe_interval },
            jumbo: JumboValidation {
                is_valid: false,
                probe_at: now,
                probe_interval: config.min_probe_interval,
            },
            received_at: now,
            estimator: TimeoutEstimator::default(),
            calls: SentCalls::new(),
            overdue_calls: SentCalls::new(),
            outputs: VecDeque::new(),
        }
    }

    /// Sends `message` in a datagram if it is a small call or a heartbeat and the path works, and otherwise on the
    /// connection.
    pub fn send_message(&mut self, now: Instant, message: Arc<ClientMessage>) {
        if get_call(&message).is_some() {
            self.request_keys_if_needed();
            self.send_probe_if_due(now);
            self.probe_jumbo_if_needed(now, &*message);
        } else if let ClientMessageBody::Server(ServerRequest::Heartbeat(_)) = message.body
            && let Some(datagram) = self.seal_heartbeat(now, &message)
        {
            return self.outputs.push_back(ClientOutput::Datagram(datagram));
        }
        let datagram = self.seal_call(now, &message);
        self.outputs
            .push_back(datagram.map_or(ClientOutput::Message(message), ClientOutput::Datagram));
    }

    /// Returns the datagram of `message` if that is a small call and the path works. The caller must
    /// send it. Otherwise nothing has changed, and `message` belongs to [`Self::send_message`].
    pub fn seal_call(&mut self, now: Instant, message: &Arc<ClientMessage>) -> Option<Vec<u8>> {
        get_call(message)?;
        if !matches!(self.validation, Validation::Valid) || self.calls.len() == WINDOW_CALL_COUNT {
            return None;
        }
        // The buffer of the server has capacity for one jumbo datagram from each path.
        let class = match self.jumbo.is_valid && self.calls.is_empty() {
            true => SizeClass::Jumbo,
            false => SizeClass::Standard,
        };
        let cipher = self.get_sealing_cipher()?;
        let number = cipher.get_next_number();
        let datagram = cipher.seal_packet(&Packet::Message(&**message), class)?;
        let overdue_at = now + self.estimator.get_timeout(&self.config, now);
        self.calls.push(SentCall {
            message: Arc::clone(message),
            number,
            sent_at: now,
            overdue_at,
        });
        Some(datagram)
    }

    /// Handles a `message` from the connection, and returns it unless it was meant for the path.
    pub fn handle_message(
        &mut self,
        now: Instant,
        message: ServerMessage,
    ) -> Option<ServerMessage> {
        match message {
            ServerMessage::Path(notice) => {
                self.handle_notice(now, notice);
                return None;
            }
            ServerMessage::Reply { id, .. } => {
                if self.calls.iter().any(|call| call.message.id == id) {
                    self.probe_jumbo_if_needed(now, &message);
                }
                self.complete_call(now, id);
            }
            ServerMessage::LeadersChanged(_) => {}
        }
        Some(message)
    }

    /// Opens `datagram`. Returns `None` if it is an echo, or is forged, damaged or replayed.
    pub fn handle_datagram(&mut self, now: Instant, datagram: &mut [u8]) -> Option<DatagramReply> {
        let Keys::Present(cipher) = &mut self.keys else { return None };
        let packet = cipher.open_packet(datagram)?;
        self.received_at = now;
        let Packet::Message(TimedReply { message, load }) = packet else {
            self.validation = Validation::Valid;
            self.jumbo.is_valid = SizeClass::from_length(datagram.len()) == SizeClass::Jumbo;
            return None;
        };
        let ServerMessage::Reply { id, .. } = message else { return None };
        let sample = self.complete_call(now, id).zip(load).map(|(latency, load)| PathSample {
            network_delay: latency.saturating_sub(Duration::from_micros(load.service_micros)),
            call_rate: load.call_rate,
        });
        Some(DatagramReply { message, sample })
    }

    /// Reports the overdue calls. That also tests the connection, which fails if the server is gone.
    pub fn handle_timeout(&mut self, now: Instant, peak_delay: &PeakDelay) {
        while let Some(call) = self.calls.first_mut().filter(|call| call.overdue_at <= now) {
            call.overdue_at = call.overdue_at.max(call.sent_at + peak_delay.get_timeout(now));
            if call.overdue_at > now {
                break;
            }
            let call = self.calls.remove(0);
            self.send_request(PathRequest::Recover(call.number, call.message.id));
            if self.overdue_calls.len() == WINDOW_CALL_COUNT {
                self.overdue_calls.remove(0);
            }
            self.overdue_calls.push(call);
        }
    }

    /// Returns when [`Self::handle_timeout`] must next be called.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.calls.first().map(|call| call.overdue_at)
    }

    /// Returns whether [`Self::poll_output`] has anything to send.
    pub fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    /// Starts to load the oldest call that awaits a datagram into the cache of the processor.
    pub fn prefetch_call(&self) {
        self.calls.first().inspect(|call| prefetch_value(&*call.message));
    }

    /// Returns the next thing to send.
    pub fn poll_output(&mut self) -> Option<ClientOutput> {
        self.outputs.pop_front()
    }

    fn handle_notice(&mut self, now: Instant, notice: PathNotice) {
        match notice {
            PathNotice::Offer(offer) => {
                // Installing the keys of a repeated offer would restart their nonces.
                let Keys::Requested = self.keys else { return };
                self.keys = Keys::Present(Cipher::for_client(&offer));
            }
            PathNotice::BackPressure => return,
            PathNotice::NotPending(id) => {
                // A reply that was only late has arrived by now.
                let Some(call) = remove_call(&mut self.overdue_calls, id) else { return };
                self.estimator.record_loss(now);
                self.outputs.push_back(ClientOutput::Message(call.message));
            }
        }
        let interval = self.config.min_probe_interval;
        self.validation = Validation::Probing { probe_at: now, interval };
        self.send_probe_if_due(now);
    }

    /// Sends a jumbo probe if one is due, and if only its echo keeps `message` from using a datagram.
    fn probe_jumbo_if_needed(&mut self, now: Instant, message: &impl Serialize) {
        let JumboValidation { is_valid, probe_at, probe_interval } = self.jumbo;
        if is_valid || now < probe_at || !matches!(self.validation, Validation::Valid) {
            return;
        }
        let Some(cipher) = self.get_sealing_cipher() else { return };
        let datagram_bytes = Packet::Message(message).measure_datagram();
        if SizeClass::from_length(datagram_bytes) == SizeClass::Jumbo
            && datagram_bytes <= cipher.get_max_bytes(SizeClass::Jumbo)
            && let Some(probe) = cipher.seal_probe(SizeClass::Jumbo)
        {
            self.outputs.push_back(ClientOutput::Datagram(probe));
            self.jumbo.probe_at = now + probe_interval;
            self.jumbo.probe_interval = (2 * probe_interval).min(self.config.max_probe_interval);
        }
    }

    /// Returns the cipher, unless its key has reached the limit.
    fn get_sealing_cipher(&mut self) -> Option<&mut Cipher> {
        let Keys::Present(cipher) = &mut self.keys else { return None };
        (cipher.get_next_number().0 < self.config.max_packets_per_key).then_some(cipher)
    }

    fn request_keys_if_needed(&mut self) {
        if self.get_sealing_cipher().is_none()
            && self.calls.is_empty()
            && !matches!(self.keys, Keys::Requested)
        {
            self.keys = Keys::Requested;
            self.send_request(PathRequest::Open(self.id));
        }
    }

    fn send_probe_if_due(&mut self, now: Instant) {
        if let Validation::Probing { probe_at, interval } = self.validation
            && probe_at <= now
            && let Some(datagram) =
                self.get_sealing_cipher().and_then(|cipher| cipher.seal_probe(SizeClass::Standard))
        {
            self.outputs.push_back(ClientOutput::Datagram(datagram));
            self.validation = Validation::Probing {
                probe_at: now + interval,
                interval: (2 * interval).min(self.config.max_probe_interval),
            };
        }
    }

    /// A lost heartbeat is not recovered, so only the missing replies show that the path has failed.
    fn seal_heartbeat(&mut self, now: Instant, message: &ClientMessage) -> Option<Vec<u8>> {
        if matches!(self.validation, Validation::Valid)
            && now - self.received_at >= SUPERVISION.datagram_fallback_timeout
        {
            let interval = self.config.min_probe_interval;
            self.validation = Validation::Probing { probe_at: now, interval };
        }
        self.request_keys_if_needed();
        self.send_probe_if_due(now);
        matches!(self.validation, Validation::Valid).then_some(())?;
        self.get_sealing_cipher()?.seal_packet(&Packet::Message(message), SizeClass::Standard)
    }

    /// Returns the latency of the call `id`, if it was sent in a datagram and not repeated.
    fn complete_call(&mut self, now: Instant, id: RequestId) -> Option<Duration> {
        let call = remove_call(&mut self.calls, id)
            .or_else(|| remove_call(&mut self.overdue_calls, id))?;
        let latency = now - call.sent_at;
        // A long wait for a tuple says nothing about the server or the network.
        if now < call.overdue_at || !get_call(&call.message)?.operation.may_block() {
            self.estimator.record_latency(latency);
        }
        Some(latency)
    }

    fn send_request(&mut self, request: PathRequest) {
        let (id, body) = (RequestId::default(), ClientMessageBody::Path(request));
        self.outputs.push_back(ClientOutput::Message(Arc::new(ClientMessage { id, body })));
    }
}

fn get_call(message: &ClientMessage) -> Option<&Call> {
    match &message.body {
        ClientMessageBody::Shard(_, Request::Call(call)) => Some(call),
        ClientMessageBody::Forward(forwarded) => forwarded.request.get_call(),
        _ => None,
    }
}

fn remove_call(calls: &mut SentCalls, id: RequestId) -> Option<SentCall> {
    Some(calls.remove(calls.iter().position(|call| call.message.id == id)?))
}
