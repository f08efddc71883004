//! The client connections of one thread.
//!
//! A pass reads the connections that are ready, hands their requests to the engines in one batch
//! each, and writes the replies with one system call for each connection.

mod back_pressure;
mod reply_budget;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker, ready};
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::UnboundedReceiver;
use tuplelog_collections::prefetch_value;
use tuplelog_protocol::admission::Reservation;
use tuplelog_protocol::call::MatchBody;
use tuplelog_protocol::datagram::{PathId, PathNotice};
use tuplelog_protocol::message::{Channel, Response, Role, ServerMessage};
use tuplelog_service::ConnectionId;
use tuplelog_transport::{
    ClusterClient, Connection, ConnectionError, DatagramRequest, DatagramServer, Dialer, ReadyList,
};

use self::back_pressure::BackPressureTimer;
use self::reply_budget::ReplyAccount;
pub(super) use self::reply_budget::ReplyBudget;
use super::call_rate::CallRateMeter;
use super::handshakes::admit_connection;
use super::intake::{Intake, Submission};
use super::mailboxes::{Mailboxes, NetworkMessage};
use super::metrics::Metrics;
use super::pacing::{Progress, RoundPacer};
use super::space_guard::SpaceGuard;
use super::upload::Upload;
use crate::coordinator::Audience;
use crate::dispatch::{build_refusal, decode_frame, set_reservation};

/// A connection is not read while it has this many bytes of unsent replies.
const READ_PAUSE_BYTES: usize = 8 << 20;
/// A connection with this many bytes of unsent replies is closed. Its client repeats its requests.
const MAX_UNSENT_BYTES: usize = 256 << 20;
/// The connections that one pass reads, so that commits and replies are not starved.
const PASS_CONNECTION_COUNT: usize = 128;
/// The same for datagrams.
const PASS_DATAGRAM_COUNT: usize = 256;
/// The bytes that one pass takes from a connection, so that the others are not starved.
const PASS_CONNECTION_BYTES: usize = 256 << 10;

/// Messages, each with the connection to send it on.
pub(super) type Replies = Vec<(ConnectionId, ServerMessage)>;

struct Client {
    connection: Connection,
    role: Role,
    /// Present if its credential is for one space.
    space_guard: Option<Box<SpaceGuard>>,
    channel: Channel,
    /// Adds the connection to the ready list.
    waker: Waker,
    upload: Upload,
    /// A request that waits for capacity at its destination. The connection is not read meanwhile.
    blocked_request: Option<BoxFuture<'static, ()>>,
    back_pressure: BackPressureTimer,
    reply_account: ReplyAccount,
    has_new_replies: bool,
    /// Its requests less its replies. Some requests get no reply, so this can be too high.
    unanswered_count: usize,
}

impl Client {
    fn is_interactive_client(&self) -> bool {
        (self.role, self.channel) == (Role::Client, Channel::Interactive)
    }

    fn update_reply_charge(&mut self, budget: &ReplyBudget) {
        let context = &mut Context::from_waker(&self.waker);
        self.reply_account.update_charge(context, &self.connection, budget);
    }

    /// Returns whether to tell the client now that its connection is unread.
    fn poll_back_pressure(&mut self) -> bool {
        let is_unread = self.blocked_request.is_some()
            || matches!(self.upload, Upload::Waiting(_))
            || self.connection.queued_bytes() >= READ_PAUSE_BYTES;
        let context = &mut Context::from_waker(&self.waker);
        self.back_pressure.poll_notice(context, &self.connection, is_unread)
    }
}

fn prefetch_client(clients: &FxHashMap<ConnectionId, Client>, id: ConnectionId) {
    clients.get(&id).inspect(|client| prefetch_value(*client));
}

pub(super) struct Clients {
    index: usize,
    inbox: UnboundedReceiver<NetworkMessage>,
    mailboxes: Arc<Mailboxes>,
    intake: Intake,
    clients: FxHashMap<ConnectionId, Client>,
    next_id: ConnectionId,
    ready_list: ReadyList<ConnectionId>,
    /// Taken from `ready_list` and not yet read.
    ready_ids: VecDeque<ConnectionId>,
    /// What the next [`Self::send_replies`] sends.
    replies: Replies,
    /// The path of a connection has the same id. `None` if the server offers no paths.
    datagrams: Option<DatagramServer>,
    /// `None` if the server forbids forwarding.
    call_rate_meter: Option<CallRateMeter>,
    metrics: Arc<Metrics>,
    reservation: Reservation,
    dialer: Dialer,
    /// Exists once a connection has had a space guard.
    control: Option<ClusterClient>,
}

impl Clients {
    pub fn new(
        index: usize,
        inbox: UnboundedReceiver<NetworkMessage>,
        mailboxes: Arc<Mailboxes>,
        datagrams: Option<DatagramServer>,
        call_rate_meter: Option<CallRateMeter>,
        metrics: Arc<Metrics>,
        dialer: Dialer,
    ) -> Self {
        Self {
            index,
            inbox,
            intake: Intake::new(Arc::clone(&mailboxes), dialer.clone()),
            mailboxes,
            clients: FxHashMap::default(),
            next_id: ConnectionId(index as u64),
            ready_list: ReadyList::default(),
            ready_ids: VecDeque::new(),
            replies: Vec::new(),
            datagrams,
            call_rate_meter,
            metrics,
            reservation: Reservation::default(),
            dialer,
            control: None,
        }
    }

    pub fn read_requests(&mut self, now: Instant, pacer: &mut RoundPacer) {
        // After a stall, a datagram should be seen before the report that it is overdue.
        self.read_datagrams();
        if self.ready_ids.is_empty() {
            self.ready_list.take_sources(&mut self.ready_ids);
        }
        for _ in 0..PASS_CONNECTION_COUNT {
            let Some(id) = self.ready_ids.pop_front() else { break };
            if let Poll::Ready(Err(cause)) = self.poll_client(id) {
                self.close_connection(id, &cause);
            } else if let Some(client) = self.clients.get_mut(&id) {
                client.update_reply_charge(&self.mailboxes.reply_budget);
                if client.poll_back_pressure() {
                    self.replies.push((id, ServerMessage::Path(PathNotice::BackPressure)));
                }
            }
        }
        if let Some(meter) = &mut self.call_rate_meter {
            meter.record_calls(now, self.intake.count_batched_calls());
        }
        self.intake.hand_over_batches(now, pacer);
    }

    /// Takes those of `replies`, which are grouped by thread, that are for this thread.
    pub fn take_own_replies(&mut self, replies: &mut [Replies]) {
        self.replies.append(&mut replies[self.index]);
    }

    /// Ends a pass. It queues all replies and then flushes, so that each connection gets one write.
    pub fn send_replies(&mut self, context: &mut Context<'_>) -> Progress {
        self.receive_mail(context);
        let mut replies = std::mem::take(&mut self.replies);
        let has_worked = self.intake.take_has_submitted() || !replies.is_empty();
        let call_rate = self.call_rate_meter.as_ref().map(CallRateMeter::get_rate);
        self.prefetch_replies(&replies);
        for (id, message) in &mut replies {
            set_reservation(message, self.reservation);
            let Some(client) = self.clients.get_mut(id) else { continue };
            if let Some(guard) = &mut client.space_guard {
                guard.handle_reply(message);
            }
            if let ServerMessage::Reply { .. } = message {
                client.unanswered_count = client.unanswered_count.saturating_sub(1);
            }
            if let Some(paths) = &mut self.datagrams
                && paths.queue_reply(PathId(id.0), call_rate, message)
            {
                continue;
            }
            client.has_new_replies = true;
            let budget = &self.mailboxes.reply_budget;
            client.reply_account.limit_reply(budget, message, client.connection.queued_bytes());
            if client.connection.queued_bytes() > MAX_UNSENT_BYTES
                || client.connection.queue(message).is_err()
            {
                tracing::warn!("closing a connection whose replies exceed the size limit");
                // The next pass hands over the disconnect.
                client.waker.wake_by_ref();
                self.close_connection(*id, &ConnectionError::Closed);
            } else {
                client.update_reply_charge(&self.mailboxes.reply_budget);
            }
        }
        self.datagrams.iter_mut().for_each(DatagramServer::flush_replies);
        for (id, _) in replies.drain(..) {
            if let Some(client) = self.clients.get_mut(&id)
                && std::mem::take(&mut client.has_new_replies)
            {
                let was_paused = client.connection.queued_bytes() >= READ_PAUSE_BYTES;
                let result = client.connection.poll_flush(&mut Context::from_waker(&client.waker));
                client.update_reply_charge(&self.mailboxes.reply_budget);
                if was_paused || matches!(result, Poll::Ready(Err(_))) {
                    client.waker.wake_by_ref();
                }
            }
        }
        self.replies = replies;
        self.ready_list.register_task(context.waker());
        if let Some(datagrams) = &self.datagrams {
            datagrams.register_task(context.waker());
            if datagrams.has_backlog() {
                return Progress::Busy;
            }
        }
        if self.ready_ids.is_empty() { Progress::Idle { has_worked } } else { Progress::Busy }
    }

    /// Each loop is short and has independent iterations, so the processor overlaps their misses.
    fn prefetch_replies(&self, replies: &Replies) {
        replies.iter().for_each(|(id, _)| prefetch_client(&self.clients, *id));
        if let Some(datagrams) = &self.datagrams {
            replies.iter().for_each(|(id, _)| datagrams.prefetch_path(PathId(id.0)));
        }
        for (_, message) in replies {
            if let ServerMessage::Reply { result: Ok(Response::Determinants(all)), .. } = message
                && let [determinant] = &all[..]
                && let [matched] = &determinant.matches[..]
                && let MatchBody::Inline(payload) = &matched.body
            {
                prefetch_value(&*payload.0);
            }
        }
    }

    fn receive_mail(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some(message)) = self.inbox.poll_recv(context) {
            match message {
                NetworkMessage::Accepted(incoming) => {
                    tokio::spawn(admit_connection(incoming, Arc::clone(&self.mailboxes)));
                }
                NetworkMessage::Client(connection, role, channel) => {
                    self.adopt_connection(connection, role, channel)
                }
                NetworkMessage::Replies(mut replies) => self.replies.append(&mut replies),
                NetworkMessage::Reservation(reservation) => self.reservation = reservation,
                NetworkMessage::Announcement(channel, audience, message) => {
                    let clients = self.clients.iter().filter(|(_, client)| {
                        client.channel == channel
                            && (audience == Audience::All || client.unanswered_count > 0)
                    });
                    self.replies.extend(clients.map(|(&id, _)| (id, message.clone())));
                }
            }
        }
    }

    fn adopt_connection(&mut self, connection: Connection, role: Role, channel: Channel) {
        let connection = match connection.move_to_current_runtime() {
            Ok(connection) => connection,
            Err(cause) => return tracing::warn!(%cause, "cannot serve a client connection"),
        };
        let machine = match connection.get_peer_address() {
            Ok(address) => self.mailboxes.client_machines.get_machine(address.ip()),
            Err(cause) => return tracing::trace!(%cause, "a new connection has ended"),
        };
        let id = self.next_id;
        self.next_id.0 += self.mailboxes.count_network_threads() as u64;
        let space_guard = connection.read_peer_space().map(|space| {
            let control =
                self.control.get_or_insert_with(|| ClusterClient::new(self.dialer.clone()));
            Box::new(SpaceGuard::new(space, control.clone()))
        });
        let client = Client {
            connection,
            role,
            space_guard,
            channel,
            waker: self.ready_list.create_waker(id),
            upload: Upload::default(),
            blocked_request: None,
            back_pressure: BackPressureTimer::default(),
            reply_account: ReplyAccount::new(machine),
            has_new_replies: false,
            unanswered_count: 0,
        };
        self.mailboxes
            .client_count
            .fetch_add(client.is_interactive_client().into(), Ordering::Relaxed);
        self.clients.insert(id, client);
        self.ready_ids.push_back(id);
        self.metrics.connection_count.inc();
    }

    fn close_connection(&mut self, id: ConnectionId, cause: &ConnectionError) {
        let Some(mut client) = self.clients.remove(&id) else { return };
        client.reply_account.set_charge(&self.mailboxes.reply_budget, 0);
        self.mailboxes
            .client_count
            .fetch_sub(client.is_interactive_client().into(), Ordering::Relaxed);
        let connection = client.connection;
        if matches!(cause, ConnectionError::Decode(_) | ConnectionError::FrameTooLarge { .. }) {
            let address = connection.get_peer_address().ok().map(tracing::field::display);
            tracing::warn!(address, %cause, "closing a connection after an invalid frame");
        } else {
            tracing::trace!(?connection, %cause, "a connection ended");
        }
        if let Some(datagrams) = &mut self.datagrams {
            datagrams.close_path(PathId(id.0));
        }
        self.metrics.connection_count.dec();
        self.intake.submit_disconnect(id);
    }

    /// A request that its connection would not be read for is dropped, and recovered as a lost one.
    fn read_datagrams(&mut self) {
        let Some(datagrams) = &mut self.datagrams else { return };
        let requests = datagrams.receive_requests(PASS_DATAGRAM_COUNT);
        self.metrics.datagram_call_count.inc_by(requests.len() as u64);
        for request in &requests {
            prefetch_client(&self.clients, ConnectionId(request.path_id.0));
        }
        for DatagramRequest { path_id, message, datagram_bytes } in requests {
            let id = ConnectionId(path_id.0);
            let client = self.clients.get_mut(&id).expect("a path ends with its connection");
            if client.blocked_request.is_some()
                || client.connection.queued_bytes() >= READ_PAUSE_BYTES
            {
                datagrams.forget_request(path_id, message.id);
                continue;
            }
            client.unanswered_count += 1;
            let credential = (client.role, client.space_guard.as_deref_mut());
            match self.intake.submit_message(id, credential, message, datagram_bytes) {
                // Only the connection controls its path.
                Submission::Submitted | Submission::Path(_) => {}
                Submission::Refused(reply) => self.replies.push((id, reply)),
                Submission::Blocked(request) => {
                    client.blocked_request = Some(request);
                    client.waker.wake_by_ref();
                }
            }
        }
    }

    /// Finishes the writes that the socket of `id` did not take, and submits its requests.
    fn poll_client(&mut self, id: ConnectionId) -> Poll<Result<(), ConnectionError>> {
        let Some(client) = self.clients.get_mut(&id) else { return Poll::Ready(Ok(())) };
        let Client { connection, upload, blocked_request, .. } = client;
        let context = &mut Context::from_waker(&client.waker);
        let _ = connection.poll_flush(context)?;
        if let Some(request) = blocked_request {
            ready!(request.poll_unpin(context));
            *blocked_request = None;
        }
        if connection.queued_bytes() >= READ_PAUSE_BYTES {
            // Its permits, and its turn to get them, would delay other connections.
            *upload = Upload::Idle;
            return Poll::Pending;
        }
        let mut received_bytes = 0;
        while received_bytes < PASS_CONNECTION_BYTES && blocked_request.is_none() {
            let (frame, upload_permit) = match (client.channel, client.role) {
                // Their heartbeats and reports must not wait behind the calls of clients.
                (Channel::Interactive, Role::Server | Role::Agent) => {
                    (ready!(connection.poll_receive(context))?, None)
                }
                (channel, _) => {
                    let budget = &self.mailboxes.upload_budgets[channel as usize];
                    let window = &client.reply_account.machine.upload_windows[channel as usize];
                    ready!(upload.poll_receive(context, connection, budget, window))?
                }
            };
            received_bytes += frame.len();
            let (message, credential) = (
                decode_frame(client.role, &frame)?,
                (client.role, client.space_guard.as_deref_mut()),
            );
            let budget = &self.mailboxes.reply_budget;
            let submission = match client.reply_account.check_fetch(budget, &message.body) {
                Ok(()) => self.intake.submit_message(id, credential, message, frame.len()),
                Err(refusal) => Submission::Refused(build_refusal(message.id, refusal)),
            };
            client.unanswered_count += usize::from(!matches!(submission, Submission::Path(_)));
            match submission {
                Submission::Submitted => {}
                Submission::Refused(reply) => self.replies.push((id, reply)),
                // A server forwards calls in batches, which take fewer packets on a connection.
                Submission::Path(_) if client.role == Role::Server => {}
                Submission::Path(request) => {
                    let notice = (self.datagrams.as_mut())
                        .and_then(|paths| paths.handle_request(PathId(id.0), connection, request));
                    self.replies.extend(notice.map(|notice| (id, notice)));
                }
                Submission::Blocked(request) => {
                    *blocked_request = Some(request.map(|()| drop(upload_permit)).boxed());
                }
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}
