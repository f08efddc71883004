//! Lends the newest checkpoint to the agent, and tracks whether a holder has it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::peer::{OutputState, TransferCost};

use crate::agent::{AgentEvent, AgentRequest};
use crate::checkpoint::SavedCheckpoint;
use crate::checkpoint::data::CheckpointData;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct PeerReplication {
    /// The last checkpoint that the running agent was offered.
    offered_id: CheckpointId,
    /// One request at a time bounds the memory that a hung agent pins.
    is_awaiting_answer: bool,
    /// The checkpoints that the agent may be sending. A buffer is not reused while it has a
    /// reference, so these keep a transfer intact (R27).
    lent_checkpoints: BTreeMap<CheckpointId, Bytes>,
    reconnect_at: Option<Instant>,
    /// Since when a checkpoint has existed on this machine alone.
    unreplicated_since: Option<Instant>,
}

impl PeerReplication {
    pub fn is_awaiting_answer(&self) -> bool {
        self.is_awaiting_answer
    }

    pub fn unreplicated_since(&self) -> Option<Instant> {
        self.unreplicated_since
    }

    /// Returns whether another machine has the newest checkpoint `id`, and the agent does not read it.
    pub fn is_overwritable(&self, id: CheckpointId) -> bool {
        self.unreplicated_since.is_none()
            && !self.is_awaiting_answer
            && !self.lent_checkpoints.contains_key(&id)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.reconnect_at
    }

    pub fn record_checkpoint(&mut self, saved_at: Instant) {
        self.unreplicated_since.get_or_insert(saved_at);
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

    /// Offers `checkpoint` to the agent, unless that is busy or has had the offer. A holder should
    /// have it within the result of `get_deadline`. Returns whether it made the offer.
    pub fn offer_checkpoint(
        &mut self,
        context: &mut Context,
        checkpoint: Option<&SavedCheckpoint>,
        get_deadline: impl FnOnce() -> Duration,
        output: OutputState,
    ) -> bool {
        self.reconnect_at.take_if(|time| *time <= context.now);
        if let Some(SavedCheckpoint { label, data: CheckpointData::Memory(data), .. }) = checkpoint
            && label.id > self.offered_id
            && !self.is_awaiting_answer
            && self.reconnect_at.is_none()
        {
            (self.offered_id, self.is_awaiting_answer) = (label.id, true);
            let request = AgentRequest::Save {
                label: *label,
                data: data.clone(),
                deadline: get_deadline(),
                output,
            };
            context.agent_requests.push_back(request);
            return true;
        }
        false
    }

    /// Returns the duration and the cost of a transfer, if `event` ends one.
    pub fn handle_event(
        &mut self,
        context: &Context,
        event: AgentEvent,
        newest: Option<&mut SavedCheckpoint>,
    ) -> Option<(Duration, TransferCost)> {
        match event {
            AgentEvent::Saved(copy) => {
                self.is_awaiting_answer = false;
                self.lent_checkpoints.insert(copy.header.label.id, copy.data.clone());
                let newest = newest.filter(|newest| newest.label == copy.header.label)?;
                (newest.data, newest.digest) = (copy.data.into(), Some(copy.header.digest));
            }
            AgentEvent::Refused => self.is_awaiting_answer = false,
            AgentEvent::Released(id) => drop(self.lent_checkpoints.remove(&id)),
            AgentEvent::Held { id, cost } => {
                self.lent_checkpoints.remove(&id);
                return Some((self.record_replication(context.now, id, newest?)?, cost));
            }
            AgentEvent::CopyLost(id) if id == self.offered_id => {
                self.offered_id = CheckpointId::default();
                self.record_checkpoint(context.now);
            }
            AgentEvent::Disconnected => {
                let reconnect_delay = context.options.peer_checkpoints?.reconnect_delay;
                *self = Self {
                    reconnect_at: Some(context.now + reconnect_delay),
                    unreplicated_since: self.unreplicated_since,
                    ..Self::default()
                };
            }
            _ => {}
        }
        None
    }
}
