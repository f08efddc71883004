//! Passes the requests that one thread has read to their destinations, within the budgets of those.

use std::sync::Arc;
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tuplelog_protocol::datagram::PathRequest;
use tuplelog_protocol::message::{BusyCause, ClientMessage, Refusal, Request, Role, ServerMessage};
use tuplelog_service::ConnectionId;
use tuplelog_transport::Dialer;

use super::mailboxes::{
    CoordinatorMessage, EngineMessage, ForwarderMessage, Mailboxes, RequestBatch,
};
use super::pacing::RoundPacer;
use super::space_guard::SpaceGuard;
use crate::dispatch::{Destination, build_refusal, dispatch_message};
use crate::engine::EngineInput;

/// What a request costs a budget besides its frame.
const REQUEST_OVERHEAD_BYTES: usize = 512;

/// What has become of a request.
pub(super) enum Submission {
    Submitted,
    /// This is its reply.
    Refused(ServerMessage),
    /// It is for the datagram path of its connection.
    Path(PathRequest),
    /// Its destination has no capacity. The future submits it, and must be polled only after the next
    /// [`Intake::hand_over_batches`], so that the requests of a connection keep their order.
    Blocked(BoxFuture<'static, ()>),
}

pub(super) struct Intake {
    mailboxes: Arc<Mailboxes>,
    /// It has the active version.
    dialer: Dialer,
    /// The requests that are not yet handed over, for each engine.
    batches: Vec<RequestBatch>,
    has_submitted: bool,
}

impl Intake {
    pub fn new(mailboxes: Arc<Mailboxes>, dialer: Dialer) -> Self {
        let batches = mailboxes.engines.iter().map(|_| RequestBatch::default()).collect();
        Self { mailboxes, dialer, batches, has_submitted: false }
    }

    /// Every request of a client passes through here, from its connection or its datagram path.
    pub fn submit_message(
        &mut self,
        connection: ConnectionId,
        (role, space_guard): (Role, Option<&mut SpaceGuard>),
        mut message: ClientMessage,
        encoded_bytes: usize,
    ) -> Submission {
        if !message.body.is_active_in(self.dialer.versions().get_active_version()) {
            return Submission::Refused(build_refusal(message.id, Refusal::Unsupported));
        }
        message.body.restrict_to_role(role);
        if let Some(Err(refusal)) = space_guard.map(|guard| guard.check_message(&mut message.body))
        {
            return Submission::Refused(build_refusal(message.id, refusal));
        }
        let destination = dispatch_message(self.mailboxes.layout, connection, role, message);
        self.submit_to(destination, encoded_bytes)
    }

    fn submit_to(&mut self, destination: Destination, encoded_bytes: usize) -> Submission {
        let mailboxes = &self.mailboxes;
        let budget_bytes = encoded_bytes + REQUEST_OVERHEAD_BYTES;
        match destination {
            Destination::Engine(index, input) => self.submit_request(index, input, budget_bytes),
            Destination::Urgent(index, input) => self.submit_with_permit(
                &mailboxes.engines[index].urgent_budget,
                move |mailboxes, permit| {
                    mailboxes.send_to_engine(index, EngineMessage::Urgent(input, permit));
                },
            ),
            Destination::Coordinator(origin, request) => {
                self.submit_with_permit(&mailboxes.coordinator_budget, move |mailboxes, permit| {
                    mailboxes
                        .send_to_coordinator(CoordinatorMessage::Request(origin, request, permit));
                })
            }
            // Without capacity the call is refused, and its client sends it to the leader. Waiting
            // would let a dead leader stop this connection.
            Destination::Forwarder(origin, call) => {
                let budget = Arc::clone(&mailboxes.forward_budget);
                let Ok(permit) = budget.try_acquire_many_owned(budget_bytes as u32) else {
                    let refusal = Refusal::Busy(BusyCause::Overloaded);
                    return Submission::Refused(build_refusal(origin.request, refusal));
                };
                let _ = mailboxes.forwarder.send(ForwarderMessage::Call(call, (origin, permit)));
                Submission::Submitted
            }
            Destination::Refused(reply) => Submission::Refused(reply),
            Destination::Path(request) => Submission::Path(request),
        }
    }

    pub fn submit_disconnect(&mut self, connection: ConnectionId) {
        let _ = self.mailboxes.forwarder.send(ForwarderMessage::Disconnected(connection));
        for batch in &mut self.batches {
            batch.inputs.push(EngineInput::Disconnected(connection));
        }
    }

    /// Returns the number of calls that the next [`Self::hand_over_batches`] sends.
    pub fn count_batched_calls(&self) -> usize {
        let inputs = self.batches.iter().flat_map(|batch| &batch.inputs);
        inputs.filter_map(EngineInput::get_call).count()
    }

    /// Sends each engine its requests as one message, and records them in `pacer`.
    pub fn hand_over_batches(&mut self, now: Instant, pacer: &mut RoundPacer) {
        for (batch, engine) in self.batches.iter_mut().zip(&self.mailboxes.engines) {
            if !batch.inputs.is_empty() {
                self.has_submitted = true;
                pacer.record_requests(now, &batch.inputs);
                let _ = engine.requests.send(std::mem::take(batch));
            }
        }
    }

    /// Returns whether an engine has been sent requests since the last call.
    pub fn take_has_submitted(&mut self) -> bool {
        std::mem::take(&mut self.has_submitted)
    }

    fn submit_request(
        &mut self,
        engine_index: usize,
        input: EngineInput,
        budget_bytes: usize,
    ) -> Submission {
        let budget = &self.mailboxes.engines[engine_index].request_budget;
        if let Ok(permit) = budget.try_acquire_many(budget_bytes as u32) {
            permit.forget();
            let batch = &mut self.batches[engine_index];
            batch.inputs.push(input);
            batch.budget_bytes += budget_bytes;
            return Submission::Submitted;
        }
        // The fences of tuple shards share the rounds of the calls, unless they would wait behind data.
        if let EngineInput::Request(
            _,
            _,
            Request::Fence(_) | Request::FenceFrom(_) | Request::Gather { .. },
        ) = input
        {
            return self.submit_to(Destination::Urgent(engine_index, input), 0);
        }
        let mailboxes = Arc::clone(&self.mailboxes);
        Submission::Blocked(Box::pin(async move {
            let engine = &mailboxes.engines[engine_index];
            acquire_budget(Arc::clone(&engine.request_budget), budget_bytes).await.forget();
            let _ = engine.requests.send(RequestBatch { inputs: vec![input], budget_bytes });
        }))
    }

    fn submit_with_permit(
        &self,
        budget: &Arc<Semaphore>,
        send: impl FnOnce(&Mailboxes, OwnedSemaphorePermit) + Send + 'static,
    ) -> Submission {
        if let Ok(permit) = Arc::clone(budget).try_acquire_owned() {
            send(&self.mailboxes, permit);
            return Submission::Submitted;
        }
        let mailboxes = Arc::clone(&self.mailboxes);
        let permit = acquire_budget(Arc::clone(budget), 1);
        Submission::Blocked(permit.map(move |permit| send(&mailboxes, permit)).boxed())
    }
}

pub(super) async fn acquire_budget(budget: Arc<Semaphore>, count: usize) -> OwnedSemaphorePermit {
    budget.acquire_many_owned(count as u32).await.expect("budgets are never closed")
}
