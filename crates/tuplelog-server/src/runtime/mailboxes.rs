//! The queues between the threads of a server.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tuplelog_protocol::admission::Reservation;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::limits::MAX_FRAME_BYTES;
use tuplelog_protocol::message::{Channel, ForwardedRequest, Role, ServerMessage, ServerRequest};
use tuplelog_service::{ConnectionId, Origin};
use tuplelog_transport::{Connection, Incoming};

use super::client_machines::ClientMachines;
use super::clients::ReplyBudget;
use super::error::ServerError;
use super::stall_gate::StallGate;
use super::thread_layout::ThreadLayout;
use super::upload::UploadBudget;
use crate::coordinator::Audience;
use crate::engine::{EngineInput, EngineLayout, EngineReport};

/// The bytes of requests that may wait for one engine. Beyond it, connections are not read.
const REQUEST_BUDGET_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// A request on an interactive connection that lacks at most this does not wait for the upload budget.
const EXEMPT_UPLOAD_BYTES: usize = 128 << 10;
/// The bytes of forwarded calls that may wait for their replies.
const FORWARD_BUDGET_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// The number of urgent requests that may wait for one engine.
const MAX_QUEUED_URGENT_COUNT: usize = 1024;

/// The sender of a call, and the share of the forwarding budget that the call occupies.
pub(super) type ForwardOrigin = (Origin, OwnedSemaphorePermit);

pub(super) enum EngineMessage {
    Input(EngineInput),
    /// See [`Destination::Urgent`](crate::dispatch::Destination::Urgent).
    Urgent(EngineInput, OwnedSemaphorePermit),
    /// An accepted replication connection.
    Peer {
        from: StoreId,
        lane: u32,
        connection: Connection,
    },
}

/// Requests and disconnects, in the order in which one thread read them.
#[derive(Default)]
pub(super) struct RequestBatch {
    pub inputs: Vec<EngineInput>,
    /// What the engine returns to its request budget.
    pub budget_bytes: usize,
}

pub(super) enum NetworkMessage {
    /// A connection for a bulk thread to authenticate.
    Accepted(Incoming),
    /// An authenticated connection for this thread to serve.
    Client(Connection, Role, Channel),
    Replies(Vec<(ConnectionId, ServerMessage)>),
    Announcement(Channel, Audience, ServerMessage),
    /// The reservation of each process has changed.
    Reservation(Reservation),
}

pub(super) enum ForwarderMessage {
    Call(ForwardedRequest, ForwardOrigin),
    Disconnected(ConnectionId),
}

#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation for each report")]
pub(super) enum CoordinatorMessage {
    Report(EngineReport),
    Request(Origin, ServerRequest, OwnedSemaphorePermit),
}

pub(super) struct EngineMailbox {
    pub messages: UnboundedSender<EngineMessage>,
    /// Separate from `messages`, so that a saturated engine can leave its requests waiting.
    pub requests: UnboundedSender<RequestBatch>,
    pub request_budget: Arc<Semaphore>,
    pub urgent_budget: Arc<Semaphore>,
}

pub(super) struct EngineInbox {
    pub index: usize,
    pub messages: UnboundedReceiver<EngineMessage>,
    pub requests: UnboundedReceiver<RequestBatch>,
}

pub(super) struct Inboxes {
    pub engines: Vec<EngineInbox>,
    pub networks: Vec<UnboundedReceiver<NetworkMessage>>,
    pub coordinator: UnboundedReceiver<CoordinatorMessage>,
    pub forwarder: UnboundedReceiver<ForwarderMessage>,
}

/// The sending ends of all queues. A send fails only while the server stops, so errors are ignored.
pub(super) struct Mailboxes {
    pub layout: EngineLayout,
    /// In the order of `layout.engines()`.
    pub engines: Vec<EngineMailbox>,
    /// One for each thread that serves client connections: the data threads, then the bulk threads.
    networks: Vec<UnboundedSender<NetworkMessage>>,
    pub threads: ThreadLayout,
    /// The number of open interactive connections with `Role::Client`.
    pub client_count: Arc<AtomicUsize>,
    /// The number of connections so far, indexed by `Channel`.
    assigned_counts: [AtomicUsize; 2],
    coordinator: UnboundedSender<CoordinatorMessage>,
    /// The number of requests that may wait for the coordinator.
    pub coordinator_budget: Arc<Semaphore>,
    /// Indexed by `Channel`, so that no call waits behind chunks.
    pub upload_budgets: [UploadBudget; 2],
    pub reply_budget: ReplyBudget,
    pub client_machines: ClientMachines,
    pub forwarder: UnboundedSender<ForwarderMessage>,
    pub forward_budget: Arc<Semaphore>,
    pub stall_gate: StallGate,
    is_stopped: watch::Sender<bool>,
    result: Mutex<Option<Result<(), ServerError>>>,
}

impl Mailboxes {
    pub fn new(layout: EngineLayout, threads: ThreadLayout) -> (Arc<Self>, Inboxes) {
        let create_engine_queues = |(index, _)| {
            let (messages, message_receiver) = unbounded_channel();
            let (requests, request_receiver) = unbounded_channel();
            let mailbox = EngineMailbox {
                messages,
                requests,
                request_budget: Arc::new(Semaphore::new(REQUEST_BUDGET_BYTES)),
                urgent_budget: Arc::new(Semaphore::new(MAX_QUEUED_URGENT_COUNT)),
            };
            (mailbox, EngineInbox { index, messages: message_receiver, requests: request_receiver })
        };
        let (engines, engine_inboxes) =
            layout.engines().enumerate().map(create_engine_queues).unzip();
        let (networks, network_inboxes) =
            (0..threads.count_threads()).map(|_| unbounded_channel()).unzip();
        let (coordinator, coordinator_inbox) = unbounded_channel();
        let (forwarder, forwarder_inbox) = unbounded_channel();
        let mailboxes = Self {
            layout,
            engines,
            networks,
            threads,
            client_count: Arc::default(),
            assigned_counts: Default::default(),
            coordinator,
            coordinator_budget: Arc::new(Semaphore::new(1024)),
            upload_budgets: [EXEMPT_UPLOAD_BYTES, 0].map(UploadBudget::new),
            forwarder,
            reply_budget: ReplyBudget::default(),
            client_machines: ClientMachines::default(),
            forward_budget: Arc::new(Semaphore::new(FORWARD_BUDGET_BYTES)),
            stall_gate: StallGate::default(),
            is_stopped: watch::Sender::new(false),
            result: Mutex::new(None),
        };
        (
            Arc::new(mailboxes),
            Inboxes {
                engines: engine_inboxes,
                networks: network_inboxes,
                coordinator: coordinator_inbox,
                forwarder: forwarder_inbox,
            },
        )
    }

    pub fn count_network_threads(&self) -> usize {
        self.networks.len()
    }

    /// Gives `connection` to the next thread of its `channel`, in round-robin order.
    pub fn assign_client(&self, connection: Connection, role: Role, channel: Channel) {
        let indexes = self.threads.get_indexes(channel);
        let count = self.assigned_counts[channel as usize].fetch_add(1, Ordering::Relaxed);
        let index = indexes.start + count % indexes.len();
        self.send_to_network(index, NetworkMessage::Client(connection, role, channel));
    }

    /// Returns the thread that serves `connection`.
    pub fn get_network_index(&self, connection: ConnectionId) -> usize {
        (connection.0 % self.networks.len() as u64) as usize
    }

    pub fn send_to_engine(&self, index: usize, message: EngineMessage) {
        let _ = self.engines[index].messages.send(message);
    }

    pub fn send_to_network(&self, index: usize, message: NetworkMessage) {
        let _ = self.networks[index].send(message);
    }

    pub fn broadcast_to_networks(&self, create_mail: impl Fn() -> NetworkMessage) {
        (0..self.networks.len()).for_each(|index| self.send_to_network(index, create_mail()));
    }

    pub fn send_to_coordinator(&self, message: CoordinatorMessage) {
        let _ = self.coordinator.send(message);
    }

    /// Stops every thread. The first `result` is the one that the server returns.
    pub fn stop(&self, result: Result<(), ServerError>) {
        self.result.lock().get_or_insert(result);
        self.is_stopped.send_replace(true);
    }

    pub async fn wait_until_stopped(&self) {
        let _ = self.is_stopped.subscribe().wait_for(|is_stopped| *is_stopped).await;
    }

    pub fn take_result(&self) -> Result<(), ServerError> {
        self.result.lock().take().unwrap_or(Ok(()))
    }
}
