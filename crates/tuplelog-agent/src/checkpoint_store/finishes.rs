//! Relays the `finish` of local workers that get no answer from the control shard.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::message::RequestId;
use tuplelog_protocol::peer::AgentMessage;

use super::context::{Context, WorkerId};

/// The request in flight for each worker, and its deadline.
#[derive(Default)]
pub(super) struct FinishRelay(BTreeMap<WorkerId, (RequestId, Instant)>);

impl FinishRelay {
    /// Sends `request`, or extends its deadline if it is in flight.
    pub fn relay_request<D>(
        &mut self,
        context: &mut Context<D>,
        worker: WorkerId,
        request: ControlRequest,
    ) {
        let deadline = context.now + context.config.finish_relay_timeout;
        self.0.entry(worker).or_insert_with(|| (context.send_control(request), deadline)).1 =
            deadline;
    }

    /// Answers the worker of the request `id`, if there is one. A refusal needs no answer, because the
    /// agent kills a worker that has been replaced.
    pub fn handle_success<D>(&mut self, context: &mut Context<D>, id: RequestId) {
        for (worker, _) in self.0.extract_if(.., |_, (request, _)| *request == id) {
            context.reply(worker, AgentMessage::Finished, None);
        }
    }

    pub fn cancel_expired_requests<D>(&mut self, context: &mut Context<D>) {
        for (_, (id, _)) in self.0.extract_if(.., |_, (_, deadline)| *deadline <= context.now) {
            context.router.cancel(id);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.0.values().map(|(_, deadline)| *deadline).min()
    }
}
