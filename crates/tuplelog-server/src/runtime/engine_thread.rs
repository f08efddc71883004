//! The event loop of one engine. It serves its own replication connections, which spares a commit
//! four handovers between threads.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use tokio::time::{Sleep, sleep_until};
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::ServerMessage;
use tuplelog_service::ConnectionId;
use tuplelog_transport::Dialer;

use super::ServerError;
use super::disk::{DiskQueues, FinishedJob};
use super::mail::{CoordinatorMail, EngineInbox, EngineMessage, Mailboxes, NetworkMail};
use super::peers::Peers;
use crate::engine::{Engine, EngineId, EngineInput, EngineOutput};

/// The bytes of requests that one iteration takes, so that commits are not starved.
const REQUEST_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    /// Every source of input will wake the task.
    Idle,
    /// Another iteration is needed without any further input.
    Busy,
}

pub(super) struct EngineThread {
    id: EngineId,
    engine: Box<dyn Engine>,
    inbox: EngineInbox,
    disk: DiskQueues,
    peers: Peers,
    mailboxes: Arc<Mailboxes>,
    timer: Pin<Box<Sleep>>,
    outputs: Vec<EngineOutput>,
    /// The replies of this iteration, for each network thread.
    replies: Vec<Vec<(ConnectionId, ServerMessage)>>,
}

impl EngineThread {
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
            timer: Box::pin(sleep_until(Instant::now().into())),
            outputs: Vec::new(),
        }
    }

    pub async fn run(mut self) -> Result<(), ServerError> {
        loop {
            let wait_until_busy = poll_fn(|context| match self.run_iteration(context) {
                Ok(Progress::Idle) => Poll::Pending,
                result => Poll::Ready(result),
            });
            wait_until_busy.await?;
            // Lets the runtime learn which sockets are ready.
            tokio::task::yield_now().await;
        }
    }

    fn run_iteration(&mut self, context: &mut Context<'_>) -> Result<Progress, ServerError> {
        let now = Instant::now();
        self.receive_mail(context, now);
        let has_more_messages = self.receive_peer_messages(context, now);
        let may_have_requests = self.receive_requests(context, now);
        self.engine.process(now, &mut self.outputs);
        self.dispatch_outputs(now)?;
        for store in self.peers.flush(context, now) {
            self.engine.handle_input(now, EngineInput::PeerUnreachable(store));
        }
        let is_busy = has_more_messages
            || may_have_requests && !self.engine.is_saturated()
            || self.poll_timer(context, now).is_ready();
        let progress = if is_busy { Progress::Busy } else { Progress::Idle };
        let Some(write) = self.disk.start_write(progress) else { return Ok(progress) };
        self.complete_job(Instant::now(), write);
        Ok(Progress::Busy)
    }

    fn complete_job(&mut self, now: Instant, job: FinishedJob) {
        self.engine.handle_input(now, EngineInput::Disk(self.disk.record_completion(job)));
    }

    fn receive_mail(&mut self, context: &mut Context<'_>, now: Instant) {
        while let Poll::Ready(Some(mail)) = self.inbox.mail.poll_recv(context) {
            match mail {
                EngineMessage::Input(input) => self.engine.handle_input(now, input),
                EngineMessage::Fetch(input, _permit) => self.engine.handle_input(now, input),
                EngineMessage::Disk(job) => self.complete_job(now, job),
                EngineMessage::Peer(from, connection) => {
                    self.peers.adopt_connection(from, connection)
                }
            }
        }
    }

    fn receive_peer_messages(&mut self, context: &mut Context<'_>, now: Instant) -> bool {
        self.peers.receive(context, |from, message| {
            let engine_index = self.mailboxes.layout.get_index(message.get_shard());
            let input = EngineInput::Peer(from, message);
            if engine_index == self.inbox.index {
                self.engine.handle_input(now, input);
            } else {
                self.mailboxes.send_to_engine(engine_index, EngineMessage::Input(input));
            }
        })
    }

    /// Returns whether it stopped before the queue was seen to be empty.
    fn receive_requests(&mut self, context: &mut Context<'_>, now: Instant) -> bool {
        let mut budget_bytes = 0;
        let mut may_have_more = true;
        while may_have_more && budget_bytes < REQUEST_BATCH_BYTES && !self.engine.is_saturated() {
            if let Poll::Ready(Some(batch)) = self.inbox.requests.poll_recv(context) {
                budget_bytes += batch.budget_bytes;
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
                EngineOutput::Peer(store, message) => self.peers.queue_message(now, store, message),
                EngineOutput::Disk(job) => self.disk.submit(job),
                EngineOutput::Report(report) => {
                    self.mailboxes.send_to_coordinator(CoordinatorMail::Report(report))
                }
                EngineOutput::Failed(cause) => {
                    return Err(ServerError::Store { engine: self.id, cause });
                }
            }
        }
        for (index, replies) in self.replies.iter_mut().enumerate() {
            if !replies.is_empty() {
                self.mailboxes
                    .send_to_network(index, NetworkMail::Replies(std::mem::take(replies)));
            }
        }
        Ok(())
    }

    fn poll_timer(&mut self, context: &mut Context<'_>, now: Instant) -> Poll<()> {
        let deadline = self.engine.poll_timeout();
        if deadline <= now {
            return Poll::Ready(());
        }
        if self.timer.is_elapsed() || deadline < self.timer.deadline().into_std() {
            self.timer.as_mut().reset(deadline.into());
        }
        self.timer.as_mut().poll(context)
    }
}
