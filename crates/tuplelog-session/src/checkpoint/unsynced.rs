//! The checkpoints that wait for a sync of the output of the program, before they count (R32).
//!
//! An idle agent gets such a checkpoint at once, and syncs for all its workers together. The process syncs
//! by itself if it has declared its file systems or has no such agent, if the agent fails or hangs, and if something waits for a flush.

use std::time::Instant;

use tuplelog_protocol::peer::CheckpointLabel;

use crate::checkpoint::{Checkpointer, SavedCheckpoint};
use crate::context::Context;
use crate::output_sync::SyncNumber;

pub(super) struct UnsyncedCheckpoint {
    pub checkpoint: SavedCheckpoint,
    /// The sync of this process that covers it. `None` while only the agent syncs.
    own_sync: Option<SyncNumber>,
}

impl Checkpointer {
    /// Makes `checkpoint` the newest once the output of the program is synced.
    pub(super) fn add_checkpoint(&mut self, context: &mut Context, checkpoint: SavedCheckpoint) {
        let is_delegated = context.options.syncs_output
            && !context.options.syncs_gang
            && context.options.output_directories.is_empty()
            && self.unsynced.is_empty()
            && self.offer_checkpoint(context, Some(&checkpoint));
        let own_sync = (!is_delegated).then(|| context.request_output_sync());
        if let Some(older) = self.unsynced.back_mut() {
            older.own_sync = older.own_sync.or(own_sync);
        }
        // A part stays, because the other streams may complete or flush its checkpoint (R33).
        self.unsynced.pop_back_if(|older| self.parts.is_none() && older.own_sync == own_sync);
        self.unsynced.push_back(UnsyncedCheckpoint { checkpoint, own_sync });
        self.adopt_synced(context);
    }

    /// Starts a sync of this process if one is needed, and adopts the checkpoints that those have covered.
    pub(super) fn adopt_synced(&mut self, context: &mut Context) {
        if let Some(timeout_at) = self.get_agent_sync_timeout()
            && (timeout_at <= context.now || !self.is_awaiting_agent() || self.is_flush_awaited())
        {
            self.unsynced[0].own_sync = Some(context.request_output_sync());
        }
        let is_synced = |oldest: &mut UnsyncedCheckpoint| {
            oldest.own_sync.is_some_and(|sync| context.is_output_synced(sync))
        };
        while let Some(oldest) = self.unsynced.pop_front_if(is_synced) {
            self.set_newest(oldest.checkpoint);
        }
    }

    /// Learns that the agent has synced the output before the checkpoint of `label`.
    pub(super) fn handle_agent_sync(&mut self, label: &CheckpointLabel) {
        if let Some(oldest) = self.unsynced.pop_front_if(|oldest| oldest.checkpoint.label == *label)
        {
            self.set_newest(oldest.checkpoint);
        }
    }

    /// Returns when the process stops waiting for the sync of its agent.
    pub(super) fn get_agent_sync_timeout(&self) -> Option<Instant> {
        let oldest = self.unsynced.front().filter(|oldest| oldest.own_sync.is_none())?;
        Some(oldest.checkpoint.saved_at + self.schedule.get_holder_timeout())
    }

    /// Returns whether something waits for one of these checkpoints, which an older flush would delay.
    pub(super) fn is_awaiting_sync(&self) -> bool {
        let counter = self.unsynced.front().map(|oldest| oldest.checkpoint.label.id.counter);
        counter.is_some_and(|counter| self.is_finishing || counter <= self.urgent_counter)
    }
}
