//! Fetches the newest checkpoint from its holder and flushes it, if no other has followed the release of
//! its buffer.
//!
//! The program may have failed while it wrote the next one, and go on. Nothing could then flush the newest
//! checkpoint, or send it again after the loss of its holder.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::peer::{CheckpointCopy, CheckpointLabel, CopyHeader, CopyQuery};
use tuplelog_protocol::timing::CHECKPOINTS;

use crate::agent::AgentRequest;
use crate::checkpoint::{Checkpointer, SavedCheckpoint};
use crate::context::Context;

const MIN_COPY_BYTES_PER_SECOND: u64 = 20_000_000;

pub(super) struct ReleasedCheckpoint {
    /// It has no data.
    checkpoint: SavedCheckpoint,
    fetch_at: Instant,
    has_discarded_copy: bool,
    /// Whether a fetch has returned no intact copy since `expedite_fetch`.
    has_fetch_failed: bool,
}

impl Checkpointer {
    pub(super) fn record_release(&mut self, now: Instant, checkpoint: SavedCheckpoint) {
        let copy_time =
            Duration::from_secs(checkpoint.data.get_length() / MIN_COPY_BYTES_PER_SECOND);
        self.released = (!self.is_flushed()).then(|| ReleasedCheckpoint {
            checkpoint: SavedCheckpoint { data: Bytes::new().into(), ..checkpoint },
            fetch_at: now + CHECKPOINTS.released_fetch_delay + copy_time,
            has_discarded_copy: false,
            has_fetch_failed: false,
        });
    }

    /// Makes the fetch due at `now`, because no other checkpoint can follow.
    pub(super) fn expedite_fetch(&mut self, now: Instant) {
        if let Some(released) = &mut self.released {
            (released.fetch_at, released.has_fetch_failed) = (now, false);
        }
    }

    pub(super) fn record_fetch_failure(&mut self) {
        self.released.iter_mut().for_each(|released| released.has_fetch_failed = true);
    }

    pub(super) fn has_fetch_failed(&self) -> bool {
        self.released.as_ref().is_some_and(|released| released.has_fetch_failed)
    }

    /// A worker has one request to its agent outstanding.
    pub(super) fn get_fetch_time(&self) -> Option<Instant> {
        let released = self.released.as_ref()?;
        (!self.is_awaiting_agent()).then_some(released.fetch_at)
    }

    pub(super) fn fetch_released_if_due(&mut self, context: &mut Context) {
        if self.get_fetch_time().is_some_and(|time| time <= context.now)
            && let Some(released) = &mut self.released
        {
            let CheckpointLabel { space, process, id: min_id, .. } = released.checkpoint.label;
            let end_id = CheckpointId { counter: min_id.counter + 1, ..min_id };
            let query = CopyQuery { space, process, min_id, end_id };
            context.agent_requests.push_back(AgentRequest::Restore(query));
            released.fetch_at = context.now + CHECKPOINTS.released_fetch_delay;
            self.is_fetching = true;
        }
    }

    pub(super) fn handle_fetched_copy(&mut self, context: &mut Context, copy: &CheckpointCopy) {
        let label = copy.header.label;
        let Some(mut released) =
            self.released.take_if(|released| released.checkpoint.label == label)
        else {
            return;
        };
        if Some(CopyHeader::compute(label, &copy.data).digest) == released.checkpoint.digest {
            self.newest =
                Some(SavedCheckpoint { data: copy.data.clone().into(), ..released.checkpoint });
            // The agent has discarded its copy, and so would not report the loss of the holder.
            self.requested_counter = self.last_counter;
            return;
        }
        // The copy on this machine is the buffer that the program has overwritten (R28).
        context.agent_requests.push_back(AgentRequest::Discard(label.process, label.id));
        match std::mem::replace(&mut released.has_discarded_copy, true) {
            false => released.fetch_at = context.now,
            // That of the holder is damaged too, and every further fetch would return it again.
            true => released.has_fetch_failed = true,
        }
        self.released = Some(released);
    }
}
