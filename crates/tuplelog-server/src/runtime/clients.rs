//! A network thread: it reads requests from client connections and writes their replies.
//!
//! Each connection has a task that reads. Requests are handed to an engine in one batch after all
//! ready connections have been read, and replies are written without waking any task.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use prometheus_client::metrics::gauge::Gauge;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{Notify, SemaphorePermit};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::message::{Channel, Role, ServerMessage};
use tuplelog_service::ConnectionId;
use tuplelog_transport::{Accepted, Connection, ConnectionError, Incoming, Purpose};

use super::ServerError;
use super::mail::{CoordinatorMail, EngineMessage, Mailboxes, NetworkMail, RequestBatch};
use super::moderation::Moderator;
use super::peers::decode_lane;
use crate::dispatch::{Destination, dispatch_frame, raise_pressure};
use crate::engine::EngineInput;

/// What a request costs an engine's budget besides its frame.
const REQUEST_OVERHEAD_BYTES: usize = 512;
/// A connection is not read while it has this many bytes of unsent replies.
const READ_PAUSE_BYTES: usize = 8 << 20;
/// A connection with this many bytes of unsent replies is closed. Its client repeats its requests.
const MAX_UNSENT_BYTES: usize = 256 << 20;
/// After this long an incomplete frame returns its upload budget, so a paused sender blocks no other.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(1);

struct Client {
    connection: Connection,
    channel: Channel,
    /// The task that reads the connection, and finishes the writes that the socket did not take.
    task: Waker,
    has_new_replies: bool,
}

impl Client {
    /// Writes replies, and returns the connection unless too many are still unsent.
    fn poll_readable(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<&mut Connection, ConnectionError>> {
        self.task.clone_from(context.waker());
        let _ = self.connection.poll_flush(context)?;
        if self.connection.queued_bytes() >= READ_PAUSE_BYTES {
            return Poll::Pending;
        }
        Poll::Ready(Ok(&mut self.connection))
    }
}

struct NetworkThread {
    mailboxes: Arc<Mailboxes>,
    clients: RefCell<FxHashMap<ConnectionId, Client>>,
    /// The requests that are not yet handed over, for each engine.
    batches: RefCell<Vec<RequestBatch>>,
    batches_ready: Notify,
    /// Shared by all network threads.
    connection_count: Gauge,
    server_pressure: Cell<Pressure>,
}

/// Runs network thread `index`.
pub(super) async fn serve_clients(
    index: usize,
    mut inbox: UnboundedReceiver<NetworkMail>,
    mailboxes: Arc<Mailboxes>,
    connection_count: Gauge,
) -> Result<(), ServerError> {
    let mut connection_ids =
        (index as u64..).step_by(mailboxes.count_network_threads()).map(ConnectionId);
    let thread = Rc::new(NetworkThread {
        batches: RefCell::new(mailboxes.engines.iter().map(|_| RequestBatch::default()).collect()),
        mailboxes,
        clients: RefCell::default(),
        batches_ready: Notify::new(),
        connection_count,
        server_pressure: Cell::default(),
    });
    tokio::task::spawn_local(Rc::clone(&thread).hand_over_batches());
    while let Some(mail) = inbox.recv().await {
        match mail {
            NetworkMail::Accepted(incoming) => {
                let id = connection_ids.next().expect("connection ids do not run out");
                tokio::task::spawn_local(Rc::clone(&thread).serve_connection(id, incoming));
            }
            NetworkMail::Replies(replies) => thread.send_replies(replies),
            NetworkMail::Pressure(pressure) => thread.server_pressure.set(pressure),
            NetworkMail::Announcement(channel, message) => {
                thread.send_announcement(channel, &message)
            }
        }
    }
    Ok(())
}

impl NetworkThread {
    async fn serve_connection(self: Rc<Self>, id: ConnectionId, incoming: Incoming) {
        let address = incoming.peer_address();
        let Accepted { connection, role, purpose } = match incoming.handshake().await {
            Ok(Some(accepted)) => accepted,
            Ok(None) => return,
            Err(cause) if cause.is_permanent() => {
                return tracing::warn!(%address, %cause, "refused a connection");
            }
            Err(cause) => return tracing::debug!(%address, %cause, "a handshake failed"),
        };
        let channel = match purpose {
            Purpose::PeerCheckpoints => {
                unreachable!("the listener of a store refuses this purpose")
            }
            Purpose::Requests(channel) => channel,
            Purpose::Replication { from, lane } => {
                let engine_index = self.mailboxes.layout.get_index(decode_lane(lane));
                return self
                    .mailboxes
                    .send_to_engine(engine_index, EngineMessage::Peer(from, connection));
            }
        };
        let client =
            Client { connection, channel, task: Waker::noop().clone(), has_new_replies: false };
        self.clients.borrow_mut().insert(id, client);
        self.connection_count.inc();
        match self.read_requests(id, role, channel).await {
            Err(cause @ (ConnectionError::Decode(_) | ConnectionError::FrameTooLarge { .. })) => {
                tracing::warn!(%address, %cause, "closing a connection after an invalid frame");
            }
            result => tracing::trace!(%address, ?result, "a connection ended"),
        }
        self.clients.borrow_mut().remove(&id);
        self.connection_count.dec();
        for engine_index in 0..self.mailboxes.engines.len() {
            self.add_to_batch(engine_index, EngineInput::Disconnected(id), 0);
        }
    }

    /// Writes the replies of `connection` until `poll` is ready.
    async fn poll_connection<T>(
        &self,
        connection: ConnectionId,
        mut poll: impl FnMut(&mut Connection, &mut Context<'_>) -> Poll<Result<T, ConnectionError>>,
    ) -> Result<T, ConnectionError> {
        poll_fn(|context| match self.clients.borrow_mut().get_mut(&connection) {
            Some(client) => poll(ready!(client.poll_readable(context))?, context),
            None => Poll::Ready(Err(ConnectionError::Closed)),
        })
        .await
    }

    /// Receives a frame once the upload budget has room for it. Otherwise every connection would
    /// hold a whole chunk in memory.
    async fn receive_upload(
        &self,
        connection: ConnectionId,
    ) -> Result<(Bytes, Option<SemaphorePermit<'_>>), ConnectionError> {
        let missing_bytes =
            self.poll_connection(connection, Connection::poll_missing_bytes).await?;
        let receive = || self.poll_connection(connection, Connection::poll_receive);
        if missing_bytes == 0 {
            return Ok((receive().await?, None));
        }
        let permit = tokio::select! {
            biased;
            permit = self.mailboxes.upload_budget.acquire_many(missing_bytes as u32) => permit,
            result = self.poll_connection(connection, |_, _| Poll::Pending) => return result,
        };
        if let Ok(frame) = tokio::time::timeout(UPLOAD_TIMEOUT, receive()).await {
            return Ok((frame?, permit.ok()));
        }
        drop(permit);
        Ok((receive().await?, None))
    }

    async fn read_requests(
        &self,
        connection: ConnectionId,
        role: Role,
        channel: Channel,
    ) -> Result<(), ConnectionError> {
        loop {
            // The permit lasts until the budget of an engine covers the frame.
            let (frame, _permit) = match channel {
                Channel::Bulk => self.receive_upload(connection).await?,
                Channel::Interactive => {
                    (self.poll_connection(connection, Connection::poll_receive).await?, None)
                }
            };
            match dispatch_frame(self.mailboxes.layout, connection, role, &frame)? {
                Destination::Fetch(engine_index, input) => {
                    let engine = &self.mailboxes.engines[engine_index];
                    let permit = Arc::clone(&engine.fetch_budget).acquire_owned().await;
                    let permit = permit.expect("budgets are never closed");
                    let _ = engine.mail.send(EngineMessage::Fetch(input, permit));
                }
                Destination::Engine(engine_index, input) => {
                    let budget_bytes = frame.len() + REQUEST_OVERHEAD_BYTES;
                    let budget = &self.mailboxes.engines[engine_index].request_budget;
                    budget
                        .acquire_many(budget_bytes as u32)
                        .await
                        .expect("budgets are never closed")
                        .forget();
                    self.add_to_batch(engine_index, input, budget_bytes);
                }
                Destination::Refused(reply) => self.send_replies(vec![(connection, reply)]),
                // Without room the call is dropped, and its client sends it to the leader. Waiting
                // would let a dead leader stop this connection.
                Destination::Forwarder(origin, call) => {
                    let budget = Arc::clone(&self.mailboxes.forward_budget);
                    let budget_bytes = (frame.len() + REQUEST_OVERHEAD_BYTES) as u32;
                    if let Ok(permit) = budget.try_acquire_many_owned(budget_bytes) {
                        let _ = self.mailboxes.forwarder.send((call, (origin, permit)));
                    }
                }
                Destination::Coordinator(origin, request) => {
                    let permit =
                        Arc::clone(&self.mailboxes.coordinator_budget).acquire_owned().await;
                    let permit = permit.expect("budgets are never closed");
                    self.mailboxes
                        .send_to_coordinator(CoordinatorMail::Request(origin, request, permit));
                }
            }
        }
    }

    fn add_to_batch(&self, engine_index: usize, input: EngineInput, budget_bytes: usize) {
        let batch = &mut self.batches.borrow_mut()[engine_index];
        if batch.inputs.is_empty() {
            self.batches_ready.notify_one();
        }
        batch.inputs.push(input);
        batch.budget_bytes += budget_bytes;
    }

    /// Being woken puts this task behind every connection that is ready, which forms the batches.
    async fn hand_over_batches(self: Rc<Self>) {
        let mut moderator = Moderator::new(Instant::now());
        loop {
            self.batches_ready.notified().await;
            let mut request_count = 0;
            for (batch, engine) in self.batches.borrow_mut().iter_mut().zip(&self.mailboxes.engines)
            {
                if !batch.inputs.is_empty() {
                    request_count += batch.inputs.len() as u32;
                    let _ = engine.requests.send(std::mem::take(batch));
                }
            }
            // This blocks the event loop on purpose: while it waits for sockets, they wake it.
            std::thread::sleep(moderator.end_round(Instant::now(), request_count));
        }
    }

    /// Queues all of `replies` and then flushes, so that each connection gets one write.
    fn send_replies(&self, mut replies: Vec<(ConnectionId, ServerMessage)>) {
        let mut clients = self.clients.borrow_mut();
        for (id, message) in &mut replies {
            raise_pressure(message, self.server_pressure.get());
            let Some(client) = clients.get_mut(id) else { continue };
            client.has_new_replies = true;
            if client.connection.queued_bytes() > MAX_UNSENT_BYTES
                || client.connection.queue(message).is_err()
            {
                tracing::warn!("closing a connection whose replies exceed the size limit");
                client.task.wake_by_ref();
                clients.remove(id);
            }
        }
        for (id, _) in &replies {
            let Some(client) = clients.get_mut(id).filter(|client| client.has_new_replies) else {
                continue;
            };
            client.has_new_replies = false;
            let was_paused = client.connection.queued_bytes() >= READ_PAUSE_BYTES;
            let Client { connection, task, .. } = client;
            // Without `unconstrained`, tokio would refuse writes after 128 in one poll of this task.
            let flush = tokio::task::unconstrained(connection.flush());
            let result = std::pin::pin!(flush).poll(&mut Context::from_waker(task));
            if was_paused || matches!(result, Poll::Ready(Err(_))) {
                task.wake_by_ref();
            }
        }
    }

    fn send_announcement(&self, channel: Channel, message: &ServerMessage) {
        let replies = (self.clients.borrow().iter())
            .filter(|(_, client)| client.channel == channel)
            .map(|(&id, _)| (id, message.clone()))
            .collect();
        self.send_replies(replies);
    }
}
