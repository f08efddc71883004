//! The unanswered requests of blocked keyed takes and reads, and of parked attempts.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::ids::{AttemptNumber, ProcessId};
use tuplelog_protocol::message::{BusyCause, Refusal, Response};

use super::TupleService;
use super::responses::{respond_to_attempt, respond_with_determinants};
use crate::{Leader, Origin};

/// The most copies of one request that are answered. The copy that arrived last may be a delayed one
/// from a connection that its client has left.
const MAX_ORIGIN_COUNT: usize = 4;

/// What a blocked request waits for.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum AwaitedOutcome {
    /// A determinant for each of these operations of a `Wait`.
    Determinants(SmallVec<[u32; 4]>),
    /// The end of a parked attempt of the operation `index`.
    Attempt { index: u32, number: AttemptNumber },
}

#[derive(Debug)]
struct BlockedWait {
    header: CallHeader,
    outcome: AwaitedOutcome,
    origins: SmallVec<[Origin; 1]>,
}

impl BlockedWait {
    /// Returns `None` while the request must wait.
    fn build_response(
        &self,
        leader: &impl Leader<TupleService>,
    ) -> Result<Option<Response>, Refusal> {
        let Self { header, outcome, .. } = self;
        match *outcome {
            AwaitedOutcome::Determinants(ref indexes) => {
                respond_with_determinants(leader, header, indexes)
            }
            AwaitedOutcome::Attempt { number, .. }
                if leader.state().get_parked_attempt(header.process) == Some(number) =>
            {
                // The parked attempt may be one of a later call, which has the same number.
                leader.state().sessions().check_call(header).map(|_| None)
            }
            // An attempt that has been applied and is not parked can never match again.
            AwaitedOutcome::Attempt { index, .. } => {
                respond_to_attempt(leader, header, index, false).map(Some)
            }
        }
    }

    /// Replies if the call is complete or refused, and returns whether it did.
    fn try_reply(&self, leader: &mut impl Leader<TupleService>) -> bool {
        let Some(result) = self.build_response(leader).transpose() else { return false };
        self.send_reply(leader, result);
        true
    }

    fn send_reply(
        &self,
        leader: &mut impl Leader<TupleService>,
        result: Result<Response, Refusal>,
    ) {
        let results = std::iter::repeat_n(result, self.origins.len());
        self.origins.iter().zip(results).for_each(|(&origin, result)| leader.reply(origin, result));
    }
}

/// At most one call per process that has a waiter in the replicated state.
#[derive(Debug, Default)]
pub(super) struct BlockedWaits(FxHashMap<ProcessId, BlockedWait>);

impl BlockedWaits {
    /// Answers `origin` once the applied call `header` has its `outcome`.
    pub fn attach_origin(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        origin: Origin,
        header: CallHeader,
        outcome: AwaitedOutcome,
    ) {
        let mut wait = BlockedWait { header, outcome, origins: SmallVec::from_buf([origin]) };
        if wait.try_reply(leader) {
            return;
        }
        if let Some(previous) = self.0.remove(&header.process)
            && !previous.try_reply(leader)
            && (previous.header, &previous.outcome) == (header, &wait.outcome)
        {
            let other_origins = previous.origins.into_iter().filter(|&other| other != origin);
            wait.origins.extend(other_origins.take(MAX_ORIGIN_COUNT - 1));
        }
        self.0.insert(header.process, wait);
    }

    /// Answers the wait of `process`, whose last waiter was resolved, cancelled or withdrawn.
    pub fn handle_unblocked(&mut self, leader: &mut impl Leader<TupleService>, process: ProcessId) {
        let Entry::Occupied(wait) = self.0.entry(process) else { return };
        if wait.get().try_reply(leader) {
            wait.remove();
        } else if !leader.state().is_waiting(process) {
            // The caller may have reconnected while the withdrawal was committing. A transient
            // refusal makes it repeat the call now, instead of after its retransmission timeout.
            wait.remove().send_reply(leader, Err(Refusal::Busy(BusyCause::Withdrawn)));
        }
    }
}
