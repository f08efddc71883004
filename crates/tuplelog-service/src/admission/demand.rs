//! Tells the puts that lengthen a backlog from those that a consumer needs.
//!
//! The live tuples of each tag may grow to a share of what is left for such puts. In a pipeline of any
//! depth, the stage after the last long queue therefore has both input and capacity for its output.

use std::time::Instant;

use tuplelog_protocol::admission::{Available, CapacityRequest, Priority, TUPLE_MEMORY_BYTES};
use tuplelog_protocol::ids::{ProcessId, SpaceId};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::timing::CALLS;
use tuplelog_state::tuple::{QueueId, TemplateMap, TupleState};

/// A share is this fraction of what is left, so that any number of long queues leave some for a new one.
const SHARE_DIVISOR: i64 = 32;
const MIN_SHARE_BYTES: i64 = 128 << 10;
/// With this many uploading tuples, every queue counts as long.
const MAX_UPLOAD_COUNT: usize = 256;

/// A tuple that is not in the state yet, and whose chunks are admitted because of its demand.
#[derive(Debug)]
struct Upload {
    process: ProcessId,
    queue: QueueId,
    length: u64,
    priority: Priority,
    expires_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct DemandEstimator {
    /// Without these, every blocked producer would be told of the same gap in a queue.
    uploads: Vec<Upload>,
    /// The templates of the recent polls that found no match on a full shard, and when they expire.
    polls: TemplateMap<Instant>,
}

impl DemandEstimator {
    /// Returns the highest priority of one of `keys`. `is_watched` tells whether a scatter waits for a tuple.
    pub fn estimate_priority(
        &mut self,
        now: Instant,
        (state, available): (&TupleState, Available),
        request: &CapacityRequest,
        keys: &[TupleKey],
        is_watched: impl Fn(&TupleKey) -> bool,
    ) -> Priority {
        let (space, process) = (request.header.space, request.header.process);
        self.uploads.retain(|upload| now < upload.expires_at);
        let is_polled = |template: &TemplateKey, expires_at: &Instant| {
            now < *expires_at && state.find_oldest_match(space, template).is_none()
        };
        let [disk_share, memory_share] = [available.disk, available.memory].map(|budgets| {
            (budgets[Priority::TagShare] / SHARE_DIVISOR).max(MIN_SHARE_BYTES) as u64
        });
        let estimate = |key: &TupleKey| {
            let queue = QueueId::new(space, key.fields());
            let uploads = (self.uploads.iter())
                .filter(|upload| upload.queue == queue && upload.process != process);
            let (tuple_count, bytes) = state.get_queue_size(queue);
            if self.uploads.len() >= MAX_UPLOAD_COUNT {
                Priority::Backlog
            } else if (state.has_waiter(space, key)
                || is_watched(key)
                || self.polls.has_match(space, key, is_polled))
                && uploads.clone().all(|upload| upload.priority < Priority::Drain)
            {
                Priority::Drain
            } else if uploads.map(|upload| upload.length).fold(bytes, u64::saturating_add)
                < disk_share
                && tuple_count * TUPLE_MEMORY_BYTES < memory_share
            {
                Priority::TagShare
            } else {
                Priority::Backlog
            }
        };
        keys.iter().map(estimate).max().unwrap_or_default()
    }

    /// Learns that a process has polled for `template` without a match.
    pub fn record_missed_poll(&mut self, now: Instant, space: SpaceId, template: &TemplateKey) {
        *self.polls.get_or_insert_with(space, template, || now) = now + CALLS.demand_timeout;
    }

    pub fn remove_expired_polls(&mut self, now: Instant) {
        self.polls.retain(|expires_at| now < *expires_at);
    }

    /// Counts the tuples of `request` toward their queues until [`Self::finish_upload`].
    pub fn start_upload(
        &mut self,
        now: Instant,
        request: &CapacityRequest,
        keys: &[TupleKey],
        priority: Priority,
    ) {
        let (space, process) = (request.header.space, request.header.process);
        self.finish_upload(process);
        let mut queues = Vec::from_iter(keys.iter().map(|key| QueueId::new(space, key.fields())));
        queues.dedup();
        let (length, expires_at) = (request.length, now + CALLS.demand_timeout);
        let uploads =
            queues.into_iter().map(|queue| Upload { process, queue, length, priority, expires_at });
        self.uploads.extend(uploads);
        self.uploads.truncate(MAX_UPLOAD_COUNT);
    }

    pub fn finish_upload(&mut self, process: ProcessId) {
        self.uploads.retain(|upload| upload.process != process);
    }
}
