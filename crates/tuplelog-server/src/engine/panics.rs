//! Limits the effect of a panic in a service, which cannot change the replicated state.

use std::collections::VecDeque;
use std::panic::{self, AssertUnwindSafe};

use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::Refusal;
use tuplelog_service::Origin;

/// The number of requests that an engine remembers.
const MAX_SUSPECT_COUNT: usize = 1024;

/// Returns `None` if `function` panics. The caller must then drop whatever that may have changed.
pub(super) fn catch_panic<R>(shard: ShardId, function: impl FnOnce() -> R) -> Option<R> {
    let result = panic::catch_unwind(AssertUnwindSafe(function));
    result.inspect_err(|_| tracing::error!(%shard, "the service of a shard panicked")).ok()
}

/// Returns the final answer to a request that a service cannot handle.
pub(super) fn refuse_after_panic(shard: ShardId) -> Refusal {
    Refusal::Invalid(format!(
        "shard {shard} panics on this request, which may have taken effect; this is a bug in tuplelog, \
         and the log of its server has the cause"
    ))
}

/// The requests during which a service has panicked. Their clients repeat them with the same id.
#[derive(Default)]
pub(super) struct SuspectRequests(VecDeque<Origin>);

impl SuspectRequests {
    /// Returns whether an earlier service has panicked on this request too. One panic may come from the
    /// memory of that service.
    pub fn record_panic(&mut self, origin: Origin) -> bool {
        if self.0.contains(&origin) {
            return true;
        }
        self.0.truncate(MAX_SUSPECT_COUNT - 1);
        self.0.push_front(origin);
        false
    }
}
