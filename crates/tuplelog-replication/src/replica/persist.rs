//! Writes the output of the Raft node, and holds each message until what it promises is durable.

use std::collections::VecDeque;

use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{LogIndex, ReplicaId, Term};
use tuplelog_state::StateMachine;
use tuplelog_storage::{Entry, OwnershipTicket, SnapshotKind, SnapshotSource, WriteTicket};

use super::Replica;
use crate::consensus::{RaftKind, RaftMessage};
use crate::context::Resources;
use crate::job::{ReplicaFault, catch_panic};
use crate::message::Body;

/// The writes of a replica, and what waits for them.
pub(super) struct Writes {
    /// The last write of anything.
    pub entry_ticket: WriteTicket,
    /// The last write of the term or the vote.
    pub vote_ticket: WriteTicket,
    /// The numbers of the `Ready` values that are not yet reported as persisted.
    readies: VecDeque<(WriteTicket, u64)>,
    /// The last check of the fence that a message or a confirmation waits for.
    pub ownership_ticket: OwnershipTicket,
    held_messages: Vec<(WriteTicket, OwnershipTicket, ReplicaId, RaftMessage)>,
}

impl Writes {
    /// Starts with every message held until `ticket` is durable.
    pub fn new(ticket: WriteTicket) -> Self {
        Self {
            entry_ticket: ticket,
            vote_ticket: ticket,
            readies: VecDeque::new(),
            ownership_ticket: OwnershipTicket::default(),
            held_messages: Vec::new(),
        }
    }

    /// A process whose log has a successor must not count toward the quorum of a read: the
    /// successor may have helped to elect another leader.
    pub fn request_ownership_check(&mut self, resources: &mut Resources) -> OwnershipTicket {
        self.ownership_ticket = resources.store.request_ownership_check();
        self.ownership_ticket
    }

    fn hold_message(&mut self, resources: &mut Resources, to: ReplicaId, message: RaftMessage) {
        let write_ticket = self.get_required_ticket(&message);
        let mut ownership_ticket = OwnershipTicket::default();
        if message.kind == RaftKind::HeartbeatResponse && !message.context.0.is_empty() {
            if self.ownership_ticket > resources.store.get_passed_ownership_ticket() {
                // Slow checks must not cost the leader its quorum. This copy confirms no read.
                let copy = RaftMessage { context: Default::default(), ..message.clone() };
                self.held_messages.push((write_ticket, ownership_ticket, to, copy));
            }
            ownership_ticket = self.request_ownership_check(resources);
        }
        self.held_messages.push((write_ticket, ownership_ticket, to, message));
    }

    /// Heartbeats and their responses say nothing about the log of their sender, and a leader writes
    /// in parallel with its followers. But they do wait for the term: a sole voter leads before its
    /// term is durable, and after a crash it could send other entries under the same one.
    fn get_required_ticket(&self, message: &RaftMessage) -> WriteTicket {
        match message.kind {
            RaftKind::Append
            | RaftKind::Heartbeat
            | RaftKind::HeartbeatResponse
            | RaftKind::TimeoutNow => self.vote_ticket,
            _ => self.entry_ticket,
        }
    }
}

impl<M: StateMachine, T> Replica<M, T> {
    pub(super) fn handle_ready(&mut self, resources: &mut Resources) {
        let Some(ready) = self.node.take_ready() else { return };
        if ready.has_new_hard_state || !ready.entries.is_empty() {
            self.write_entries(resources, ready.entries);
        }
        if let Some(leadership) = &mut self.leadership {
            // A sole voter confirms itself, and cannot pass the leadership on if its disk hangs. It
            // waits for its own log instead, so that clients with a deadline notice the hang.
            let min_index = if self.node.is_sole_voter() { self.node.get_last_index() } else { 0 };
            for (context, index) in ready.confirmed_reads {
                leadership.confirmations.finish_round(&context, index.max(min_index));
            }
        }
        for (to, message) in ready.messages {
            self.writes.hold_message(resources, to, message);
        }
        self.writes.readies.push_back((self.writes.entry_ticket, ready.number));
        self.finish_durable_writes(resources);
    }

    /// The commit index is written with the entries. So a replica that has a membership change in
    /// its log knows, even after a restart, that the one before it is committed.
    fn write_entries(&mut self, resources: &mut Resources, entries: Vec<Entry>) {
        let (shard, hard_state) = (self.address.shard, self.node.get_hard_state());
        let stored = resources.store.get_hard_state(shard);
        assert!(hard_state.term >= stored.term, "the term of shard {shard} decreased");
        assert!(
            hard_state.term > stored.term || [ReplicaId(0), hard_state.vote].contains(&stored.vote),
            "shard {shard} changed its vote in term {}",
            stored.term
        );
        assert!(
            entries.first().is_none_or(|entry| entry.index.0 > self.applied_index),
            "shard {shard} overwrites an entry that it has applied"
        );
        let has_entries = !entries.is_empty();
        if has_entries {
            self.save_marks(resources);
        }
        let length = entries.iter().map(|entry| entry.data.len() as u64).sum();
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
            self.node.confirm_persisted(number);
        }
        let passed_ticket = resources.store.get_passed_ownership_ticket();
        let is_due = |(write_ticket, ownership_ticket, ..): &mut (_, _, _, _)| {
            *write_ticket <= durable_ticket && *ownership_ticket <= passed_ticket
        };
        let excluded = self.peers.marks.exclusion.map(|exclusion| exclusion.peer.replica);
        let mut held_messages = std::mem::take(&mut self.writes.held_messages);
        for (_, _, to, message) in held_messages.extract_if(.., is_due) {
            // These two promise nothing, and the response of an excluded peer starts its readmission.
            let is_probe = matches!(message.kind, RaftKind::Heartbeat | RaftKind::PreVote);
            if let Some(peer) = self.peers.get_peer(to)
                && peer.check.is_some()
                && (Some(to) != excluded || is_probe)
            {
                let is_quiet =
                    matches!(message.kind, RaftKind::Heartbeat | RaftKind::HeartbeatResponse)
                        && self.is_quiet_toward(peer.member);
                let message =
                    RaftMessage { applied_index: self.applied_index, is_quiet, ..message };
                resources.send_message(self.address, peer.member, Body::Raft(message));
            }
        }
        self.writes.held_messages = held_messages;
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
