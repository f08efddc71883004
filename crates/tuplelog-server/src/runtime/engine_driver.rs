//! Connects one engine to its inbox, its disk and its replication connections.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Instant, UNIX_EPOCH};

use tokio::time::{Sleep, sleep_until};
use tuplelog_protocol::ids::{ShardKind, StoreId};
use tuplelog_transport::Dialer;

use super::clients::{Clients, Replies};
use super::disk::DiskQueues;
use super::error::ServerError;
use super::mailboxes::{CoordinatorMessage, EngineInbox, EngineMessage, Mailboxes, NetworkMessage};
use super::pacing::{Progress, RoundPacer};
use super::peers::Peers;
use crate::engine::{Engine, EngineId, EngineInput, EngineOutput};

/// The bytes of requests that one pass takes, so that commits are not starved.
const REQUEST_BATCH_BYTES: usize = 1 << 20;

pub(super) struct EngineDriver {
    id: EngineId,
    engine: Box<dyn Engine>,
    inbox: EngineInbox,
    disk: DiskQueues,
    peers: Peers,
    mailboxes: Arc<Mailboxes>,
    /// Created in the first pass, because it needs the runtime of the thread.
    timer: Option<Pin<Box<Sleep>>>,
    /// Whether requests of the current round may still be in the inbox.
    is_round_open: bool,
    outputs: Vec<EngineOutput>,
    /// The replies of this pass, for each thread.
    replies: Vec<Replies>,
}

impl EngineDriver {
    pub fn new(
        id: EngineId,
        store: StoreId,
        engine: Box<dyn Engine>,
        inbox: EngineInbox,
        disk: DiskQueues,
        dialer: Dialer,
        mailboxes: Arc<Mailboxes>,
    ) -> Self {
        Self {
            id,
            engine,
            inbox,
            disk,
            peers: Peers::new(dialer, store, id),
            replies: vec![Vec::new(); mailboxes.count_network_threads()],
            mailboxes,
            timer: None,
            is_round_open: false,
            outputs: Vec::new(),
        }
    }

    pub fn is_control(&self) -> bool {
        self.id.kind == ShardKind::Control
    }

    /// Processes the inputs that have arrived; requests only if `is_round_due`. `clients` are the
    /// connections of the calling thread, which get their replies without a message.
    pub fn run_pass(
        &mut self,
        context: &mut Context<'_>,
        is_round_due: bool,
        pacer: &mut RoundPacer,
        clients: Option<&mut Clients>,
    ) -> Result<Progress, ServerError> {
        let now = Instant::now();
        if self.is_control() {
            let time = UNIX_EPOCH.elapsed().unwrap_or_default();
            self.engine.handle_input(now, EngineInput::UnixTime(time));
        }
        self.receive_mail(context, now);
        let has_more_messages = self.receive_peer_messages(context, now);
        if is_round_due || self.is_round_open {
            self.is_round_open = self.receive_requests(context, now, pacer);
        }
        if self.id.kind.stores_chunks() {
            self.engine.handle_input(now, EngineInput::BulkShare(self.disk.get_bulk_share(now)));
        }
        self.engine.process(now, &mut self.outputs);
        let has_worked = !self.outputs.is_empty();
        self.dispatch_outputs(now)?;
        self.hand_over_replies(clients);
        for store in self.peers.flush(context, now) {
            self.engine.handle_input(now, EngineInput::PeerUnreachable(store));
        }
        let is_busy = has_more_messages
            || self.is_round_open && !self.engine.is_saturated()
            || self.poll_timer(context, now).is_ready();
        Ok(if is_busy { Progress::Busy } else { Progress::Idle { has_worked } })
    }

    fn receive_mail(&mut self, context: &mut Context<'_>, now: Instant) {
        while let Poll::Ready(Some(message)) = self.inbox.messages.poll_recv(context) {
            match message {
                EngineMessage::Input(input) => self.engine.handle_input(now, input),
                EngineMessage::Urgent(input, _permit) => self.engine.handle_input(now, input),
                EngineMessage::Peer { from, lane, connection } => {
                    self.peers.adopt_connection(from, lane, connection)
                }
            }
        }
    }

    fn receive_peer_messages(&mut self, context: &mut Context<'_>, now: Instant) -> bool {
        self.peers.receive(context, |from, message| {
            let engine_index = self.mailboxes.layout.get_index(message.get_shard());
            let input = EngineInput::Peer(from, Box::new(message));
            if engine_index == self.inbox.index {
                self.engine.handle_input(now, input);
            } else {
                self.mailboxes.send_to_engine(engine_index, EngineMessage::Input(input));
            }
        })
    }

    /// Returns whether it stopped before the queue was seen to be empty.
    fn receive_requests(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
        pacer: &mut RoundPacer,
    ) -> bool {
        let mut budget_bytes = 0;
        let mut may_have_more = true;
        while may_have_more && budget_bytes < REQUEST_BATCH_BYTES && !self.engine.is_saturated() {
            if let Poll::Ready(Some(batch)) = self.inbox.requests.poll_recv(context) {
                budget_bytes += batch.budget_bytes;
                self.engine.prefetch_inputs(&batch.inputs);
                pacer.record_requests(now, &batch.inputs);
                batch.inputs.into_iter().for_each(|input| self.engine.handle_input(now, input));
            } else {
                may_have_more = false;
            }
        }
        self.mailboxes.engines[self.inbox.index].request_budget.add_permits(budget_bytes);
        may_have_more
    }

    fn dispatch_outputs(&mut self, now: Instant) -> Result<(), ServerError> {
        for output in self.outputs.drain(..) {
            match output {
                EngineOutput::Reply(connection, message) => self.replies
                    [self.mailboxes.get_network_index(connection)]
                .push((connection, message)),
                EngineOutput::Peer(store, message) => {
                    self.peers.queue_message(now, store, *message)
                }
                EngineOutput::Disk(job) => self.disk.submit(job),
                EngineOutput::Report(report) => {
                    self.mailboxes.send_to_coordinator(CoordinatorMessage::Report(*report))
                }
                EngineOutput::Failed(cause) => {
                    return Err(ServerError::Store { engine: self.id, cause });
                }
            }
        }
        Ok(())
    }

    fn hand_over_replies(&mut self, clients: Option<&mut Clients>) {
        if let Some(clients) = clients {
            clients.take_own_replies(&mut self.replies);
        }
        for (index, replies) in self.replies.iter_mut().enumerate() {
            if !replies.is_empty() {
                self.mailboxes
                    .send_to_network(index, NetworkMessage::Replies(std::mem::take(replies)));
            }
        }
    }

    fn poll_timer(&mut self, context: &mut Context<'_>, now: Instant) -> Poll<()> {
        let deadline = self.engine.poll_timeout();
        if deadline <= now {
            return Poll::Ready(());
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(deadline.into())));
        if timer.is_elapsed() || deadline < timer.deadline().into_std() {
            timer.as_mut().reset(deadline.into());
        }
        timer.as_mut().poll(context)
    }
}
