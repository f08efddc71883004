//! Gives the newest checkpoint to the agent, and tracks whether a holder has it.

use std::time::{Duration, Instant};

use tuplelog_protocol::ids::CheckpointId;

use crate::agent::{AgentEvent, AgentRequest};
use crate::checkpoint::SavedCheckpoint;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Sharing {
    /// The last checkpoint that the running agent was offered.
    offered_id: CheckpointId,
    /// One request at a time bounds the memory that a hung agent pins.
    is_awaiting_answer: bool,
    reconnect_at: Option<Instant>,
    /// Since when a checkpoint has existed on this machine alone.
    unreplicated_since: Option<Instant>,
}

impl Sharing {
    pub fn is_awaiting_answer(&self) -> bool {
        self.is_awaiting_answer
    }

    pub fn unreplicated_since(&self) -> Option<Instant> {
        self.unreplicated_since
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.reconnect_at
    }

    pub fn record_checkpoint(&mut self, now: Instant) {
        self.unreplicated_since.get_or_insert(now);
    }

    /// Learns that a holder or the servers have the checkpoint `id`, and returns how long that took.
    pub fn record_replication(
        &mut self,
        now: Instant,
        id: CheckpointId,
        newest: &SavedCheckpoint,
    ) -> Option<Duration> {
        let since = self.unreplicated_since.take()?;
        self.unreplicated_since = (id < newest.label.id).then_some(newest.saved_at);
        Some(now - since)
    }

    /// Offers `checkpoint` to the agent, unless that is busy or has had the offer.
    pub fn offer_checkpoint(
        &mut self,
        context: &mut Context,
        checkpoint: Option<&SavedCheckpoint>,
    ) {
        self.reconnect_at.take_if(|time| *time <= context.now);
        if let Some(SavedCheckpoint { label, data, .. }) = checkpoint
            && label.id > self.offered_id
            && !self.is_awaiting_answer
            && self.reconnect_at.is_none()
        {
            (self.offered_id, self.is_awaiting_answer) = (label.id, true);
            context.agent_requests.push_back(AgentRequest::Save(*label, data.clone()));
        }
    }

    /// Returns how long a transfer took, if `event` ends one.
    pub fn handle_event(
        &mut self,
        context: &Context,
        event: AgentEvent,
        newest: &mut SavedCheckpoint,
    ) -> Option<Duration> {
        match event {
            AgentEvent::Held(id) => return self.record_replication(context.now, id, newest),
            AgentEvent::Restored(_) | AgentEvent::Finished => return None,
            AgentEvent::Saved(copy) if copy.header.label == newest.label => {
                (newest.data, newest.digest) = (copy.data, Some(copy.header.digest));
            }
            AgentEvent::Saved(_) | AgentEvent::Refused => {}
            AgentEvent::Disconnected => {
                let config = context.options.peer_checkpoints?;
                self.offered_id = CheckpointId::default();
                self.reconnect_at = Some(context.now + config.reconnect_delay);
            }
        }
        self.is_awaiting_answer = false;
        None
    }
}
