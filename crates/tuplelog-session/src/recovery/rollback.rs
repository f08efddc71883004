//! Stops a session that has outlived a restore of the servers from a backup.
//!
//! Its program has seen results that the restored log lacks, so it would take tuples twice and leave
//! a gap in that log. A restore breaks every connection. After that, the session therefore writes
//! nothing until the shard that last acknowledged a call has shown that it still has the call.

use std::collections::VecDeque;
use std::time::Instant;

use tuplelog_protocol::call::DeterminantPosition;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{Sequence, ShardId, StoreId};
use tuplelog_protocol::message::{ClientMessageBody, Request, Response};
use tuplelog_router::{Endpoint, Transmit};

use crate::context::{Context, Purpose, reject_response};
use crate::error::Error;

#[derive(Default)]
pub(crate) struct RollbackDetector {
    last_acknowledged_call: Option<(ShardId, Sequence)>,
    /// The servers that have sent a message since their last disconnect.
    connected_stores: Vec<StoreId>,
    is_checking: bool,
    /// The latest transmission of each write since the check began.
    deferred_writes: VecDeque<Transmit>,
    /// When the first of them was deferred. Until then the check holds up no call.
    pub deferred_since: Option<Instant>,
}

impl RollbackDetector {
    pub fn record_message(&mut self, store: StoreId) {
        if let Err(index) = self.connected_stores.binary_search(&store) {
            self.connected_stores.insert(index, store);
        }
    }

    pub fn record_acknowledged_call(&mut self, shard: ShardId, sequence: Sequence) {
        self.last_acknowledged_call = Some((shard, sequence));
    }
}

impl Context {
    /// Starts the check if `store` was the last connected server.
    pub fn record_disconnect(&mut self, store: StoreId) {
        let detector = &mut self.rollback_detector;
        detector.connected_stores.retain(|&other| other != store);
        if detector.connected_stores.is_empty()
            && !detector.is_checking
            && let Some((shard, sequence)) = detector.last_acknowledged_call
        {
            detector.is_checking = true;
            // No determinant is needed, so the page starts after the last one.
            let start = DeterminantPosition { sequence: Sequence(u64::MAX), ..Default::default() };
            let request = Request::Gather { process: self.process, start };
            self.send(shard, request, Purpose::RollbackCheck(sequence));
        }
    }

    pub fn handle_rollback_check(
        &mut self,
        shard: ShardId,
        acknowledged: Sequence,
        response: Response,
    ) -> Result<(), Error> {
        match response {
            Response::Gathered(row) if row.last_call.sequence < acknowledged => {
                Err(Error::Refused(format!(
                    "shard {shard} has lost call {acknowledged} of process {:?}, so the servers \
                     were restored from a backup; open the process again to continue from there",
                    self.options.name
                )))
            }
            // `Done` stands for a finished process, whose writes every shard refuses by itself.
            Response::Gathered(_) | Response::Done => {
                self.rollback_detector.is_checking = false;
                self.rollback_detector.deferred_since = None;
                Ok(())
            }
            _ => Err(reject_response(shard, "the row of the process")),
        }
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        let RollbackDetector { is_checking, deferred_writes, deferred_since, .. } =
            &mut self.rollback_detector;
        if !*is_checking {
            return deferred_writes.pop_front().or_else(|| self.router.poll_transmit());
        }
        loop {
            let transmit = self.router.poll_transmit()?;
            if !is_write(&transmit.message.body) {
                return Some(transmit);
            }
            deferred_writes.retain(|earlier| earlier.message.id != transmit.message.id);
            deferred_writes.push_back(transmit);
            deferred_since.get_or_insert(self.now);
        }
    }
}

/// Returns whether `body` continues the history of the process.
fn is_write(body: &ClientMessageBody) -> bool {
    match body {
        ClientMessageBody::Shard(_, Request::Control(request)) => matches!(
            **request,
            ControlRequest::CommitCheckpoint { .. }
                | ControlRequest::CommitDeferredCheckpoint { .. }
                | ControlRequest::CommitFinalCheckpoint { .. }
                | ControlRequest::Spawn { .. }
                | ControlRequest::Finish { .. }
        ),
        ClientMessageBody::Shard(_, request) => {
            matches!(
                request,
                Request::Call(_)
                    | Request::ClaimedPut(..)
                    | Request::DiscardChunks(_)
                    | Request::StoreChunk(_)
                    | Request::FlushChunk(..)
            )
        }
        ClientMessageBody::Forward(_) => true,
        ClientMessageBody::Server(_) | ClientMessageBody::Path(_) => false,
    }
}
