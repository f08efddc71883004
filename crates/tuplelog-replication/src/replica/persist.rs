//! Writes the output of the Raft node, and holds each message until what it promises is durable.

use std::collections::VecDeque;

use raft::eraftpb::{Message, MessageType};
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{LogIndex, ReplicaId, Term};
use tuplelog_state::StateMachine;
use tuplelog_storage::{Entry, HardState, SnapshotKind, SnapshotSource, WriteTicket};

use super::Replica;
use crate::context::Resources;
use crate::job::{ReplicaFault, catch_panic};
use crate::message::Body;
use crate::raft_message::RaftMessage;

/// The writes of a replica, and what waits for them.
pub(super) struct Writes {
    /// The last write of anything.
    pub entry_ticket: WriteTicket,
    /// The last write of the term or the vote.
    pub vote_ticket: WriteTicket,
    /// The numbers of the `Ready` values that are not yet reported as persisted.
    readies: VecDeque<(WriteTicket, u64)>,
    held_messages: Vec<(WriteTicket, Message)>,
}

impl Writes {
    /// Starts with every message held until `ticket` is durable.
    pub fn new(ticket: WriteTicket) -> Self {
        Self {
            entry_ticket: ticket,
            vote_ticket: ticket,
            readies: VecDeque::new(),
            held_messages: Vec::new(),
        }
    }

    /// Heartbeats and their responses say nothing about the log of their sender, and a leader writes
    /// in parallel with its followers. But they do wait for the term: a sole voter leads before its
    /// term is durable, and after a crash it could send other entries under the same one.
    fn get_required_ticket(&self, message: &Message) -> WriteTicket {
        match message.msg_type {
            MessageType::MsgAppend
            | MessageType::MsgHeartbeat
            | MessageType::MsgHeartbeatResponse
            | MessageType::MsgTimeoutNow => self.vote_ticket,
            _ => self.entry_ticket,
        }
    }
}

impl<M: StateMachine, T> Replica<M, T> {
    pub(super) fn get_hard_state(&self) -> HardState {
        let raft = &self.node.raft;
        HardState {
            term: Term(raft.term),
            vote: ReplicaId(raft.vote),
            commit: LogIndex(raft.raft_log.committed),
        }
    }

    pub(super) fn handle_ready(&mut self, resources: &mut Resources) {
        if !self.node.has_ready() {
            return;
        }
        let mut ready = self.node.ready();
        if ready.hs().is_some() || !ready.entries().is_empty() {
            self.write_entries(resources, ready.take_entries());
        }
        if let Some(leadership) = &mut self.leadership {
            // A sole voter confirms itself, and cannot pass the leadership on if its disk hangs. It
            // waits for its own log instead, so that clients with a deadline notice the hang.
            let raft = &self.node.raft;
            let min_index = if raft.prs().is_singleton() { raft.raft_log.last_index() } else { 0 };
            for read_state in ready.take_read_states() {
                leadership
                    .confirmations
                    .finish_round(&read_state.request_ctx, read_state.index.max(min_index));
            }
        }
        for message in ready.take_messages().into_iter().chain(ready.take_persisted_messages()) {
            self.writes.held_messages.push((self.writes.get_required_ticket(&message), message));
        }
        self.writes.readies.push_back((self.writes.entry_ticket, ready.number()));
        self.node.advance_append_async(ready);
        self.finish_durable_writes(resources);
    }

    /// The commit index is written with the entries. So a replica that has a membership change in
    /// its log knows, even after a restart, that the one before it is committed.
    fn write_entries(&mut self, resources: &mut Resources, entries: Vec<raft::eraftpb::Entry>) {
        let (shard, hard_state) = (self.address.shard, self.get_hard_state());
        let stored = resources.store.get_hard_state(shard);
        let has_entries = !entries.is_empty();
        if has_entries {
            self.save_marks(resources);
        }
        let length = entries.iter().map(|entry| entry.data.len() as u64).sum();
        for entry in &entries {
            self.node.mut_store().append_entry(entry);
        }
        let entries = entries.into_iter().map(|entry| Entry {
            index: LogIndex(entry.index),
            term: Term(entry.term),
            data: entry.data,
        });
        let ticket = resources.store.append(shard, entries, Some(hard_state));
        if has_entries {
            resources.unwritten.add_write(ticket, length);
        }
        if (stored.term, stored.vote) != (hard_state.term, hard_state.vote) {
            (self.writes.vote_ticket, self.writes.entry_ticket) = (ticket, ticket);
        } else if has_entries {
            self.writes.entry_ticket = ticket;
        }
    }

    pub(super) fn finish_durable_writes(&mut self, resources: &mut Resources) {
        let durable_ticket = resources.store.get_durable_ticket();
        while let Some((_, number)) =
            self.writes.readies.pop_front_if(|(ticket, _)| *ticket <= durable_ticket)
        {
            self.node.on_persist_ready(number);
        }
        let held_messages = &mut self.writes.held_messages;
        for (_, message) in held_messages.extract_if(.., |(ticket, _)| *ticket <= durable_ticket) {
            if let Some(peer) = self.peers.get_peer(ReplicaId(message.to))
                && peer.check.is_some()
                && let Some(message) = RaftMessage::from_raft(message, self.applied_index)
            {
                resources.send_message(self.address, peer.member, Body::Raft(message));
            }
        }
    }

    /// Saves the applied state, so that the store can truncate the log and free payloads.
    pub fn save_snapshot(&mut self, resources: &mut Resources) -> Result<(), ReplicaFault> {
        if self.applied_index == 0 {
            return Ok(());
        }
        let header = self.get_snapshot_header();
        let Some(kind) = resources.store.plan_snapshot(self.address.shard, LogIndex(header.index))
        else {
            return Ok(());
        };
        let snapshot = catch_panic(|| {
            // The next increment starts here in either case.
            let increment = self.state.take_increment();
            if kind == SnapshotKind::Whole { self.state.capture_snapshot() } else { increment }
        })?;
        let source = SnapshotSource {
            index: LogIndex(header.index),
            term: Term(header.term),
            metadata: codec::encode(&header.membership),
            writer: Box::new(move |writer| {
                catch_panic(|| snapshot.write_to(writer)).map_err(std::io::Error::other)?
            }),
        };
        resources.store.save_snapshot(self.address.shard, kind, source);
        Ok(())
    }
}
