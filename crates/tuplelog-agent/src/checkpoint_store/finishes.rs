//! Asks whether the `finish` of a local worker has committed, if that gets no answer.
//!
//! The agent never sends the `finish` itself: only the session can tell that the servers have not been
//! restored from a backup that lacks its calls.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::peer::AgentMessage;

use super::context::{Context, StorePurpose, WorkerId};

/// The deadline of the request in flight for each worker.
#[derive(Default)]
pub(super) struct FinishRelay(BTreeMap<WorkerId, Instant>);

impl FinishRelay {
    /// Sends `request`, or extends its deadline if it is in flight.
    pub fn relay_request<D>(
        &mut self,
        context: &mut Context<D>,
        worker: WorkerId,
        request: ControlRequest,
    ) {
        if self.0.insert(worker, context.now + context.config.finish_relay_timeout).is_none() {
            context.send_control(StorePurpose::Finish(worker), request);
        }
    }

    /// A refusal needs no answer, because the worker asks again.
    pub fn handle_result<D>(
        &mut self,
        context: &mut Context<D>,
        worker: WorkerId,
        is_finished: bool,
    ) {
        self.0.remove(&worker);
        if is_finished {
            context.notify_worker(worker, AgentMessage::Finished);
        }
    }

    pub fn cancel_expired_requests<D>(&mut self, context: &mut Context<D>) {
        let now = context.now;
        for (worker, _) in self.0.extract_if(.., |_, deadline| *deadline <= now) {
            context.cancel_control(StorePurpose::Finish(worker));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.0.values().copied().min()
    }
}
