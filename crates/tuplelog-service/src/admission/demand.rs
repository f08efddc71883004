//! Tells the puts that lengthen a backlog from those that a consumer needs.
//!
//! Every queue may grow to `SHORT_QUEUE_BYTES` on a full shard. In a pipeline of any depth, the
//! stage after the last long queue therefore has both input and room for its output.

use std::time::{Duration, Instant};

use tuplelog_protocol::claim::{Demand, DemandQuery};
use tuplelog_protocol::ids::{ProcessId, SpaceId};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_state::tuple::{QueueId, TemplateMap, TupleState};

const SHORT_QUEUE_BYTES: u64 = 128 << 10;
/// How long a tuple whose chunks are uploading counts toward its queue, if its put does not arrive.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a poll that found no match counts as a blocked call. A refused put is repeated sooner.
const POLL_DURATION: Duration = Duration::from_secs(5);
/// With this many uploading tuples, every queue counts as long.
const MAX_UPLOAD_COUNT: usize = 256;

/// A tuple that is not in the state yet, and whose chunks are admitted because of its demand.
#[derive(Debug)]
struct Upload {
    process: ProcessId,
    queue: QueueId,
    length: u64,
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
    /// Returns the highest demand for one of `keys`. `is_watched` tells whether a scatter waits for
    /// a tuple.
    pub fn estimate_demand<'a>(
        &mut self,
        now: Instant,
        state: &TupleState,
        (space, process): (SpaceId, ProcessId),
        keys: impl Iterator<Item = &'a TupleKey>,
        is_watched: impl Fn(&TupleKey) -> bool,
    ) -> Demand {
        self.uploads.retain(|upload| now < upload.expires_at);
        let is_polled = |template: &TemplateKey, expires_at: &Instant| {
            now < *expires_at && state.find_oldest_match(space, template).is_none()
        };
        let estimate = |key: &TupleKey| {
            let queue = QueueId::new(space, key.fields());
            let uploading_bytes: u64 = (self.uploads.iter())
                .filter(|upload| upload.queue == queue && upload.process != process)
                .map(|upload| upload.length)
                .sum();
            if uploading_bytes >= SHORT_QUEUE_BYTES || self.uploads.len() >= MAX_UPLOAD_COUNT {
                Demand::Backlog
            } else if state.has_waiter(space, key)
                || is_watched(key)
                || self.polls.has_match(space, key, is_polled)
            {
                Demand::Awaited
            } else if state.get_queue_bytes(queue) + uploading_bytes < SHORT_QUEUE_BYTES {
                Demand::ShortQueue
            } else {
                Demand::Backlog
            }
        };
        keys.map(estimate).max().unwrap_or_default()
    }

    /// Learns that a process has polled for `template` without a match.
    pub fn record_missed_poll(&mut self, now: Instant, space: SpaceId, template: &TemplateKey) {
        *self.polls.get_or_insert_with(space, template, || now) = now + POLL_DURATION;
    }

    pub fn remove_expired_polls(&mut self, now: Instant) {
        self.polls.retain(|expires_at| now < *expires_at);
    }

    /// Counts the tuples of `query` toward their queues until [`Self::finish_upload`].
    pub fn start_upload(&mut self, now: Instant, query: &DemandQuery) {
        self.finish_upload(query.process);
        self.uploads.extend(query.tuples.iter().map(|(key, length)| Upload {
            process: query.process,
            queue: QueueId::new(query.space, key.fields()),
            length: u64::from(*length),
            expires_at: now + UPLOAD_TIMEOUT,
        }));
        self.uploads.truncate(MAX_UPLOAD_COUNT);
    }

    pub fn finish_upload(&mut self, process: ProcessId) {
        self.uploads.retain(|upload| upload.process != process);
    }
}
