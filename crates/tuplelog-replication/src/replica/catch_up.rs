//! Accepts a snapshot from the leader, and installs it once it is durable.

use std::any::Any;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use tuplelog_protocol::cluster::{Member, Pressure};
use tuplelog_protocol::ids::LogIndex;
use tuplelog_state::StateMachine;
use tuplelog_storage::HardState;

use super::Replica;
use super::open::build_node;
use super::persist::Writes;
use crate::config::count_ticks;
use crate::context::{Context, Resources};
use crate::message::Body;
use crate::transfer::{Import, Offer, Piece, SnapshotHeader};

/// Longer than the timeout of an export, so that a replica with a full disk releases the pin.
const IMPORT_RETRY_TICKS: u64 = count_ticks(6_000);

impl<M: StateMachine, T> Replica<M, T> {
    pub(super) fn handle_offer(&mut self, resources: &mut Resources, from: Member, offer: Offer) {
        let raft = &self.node.raft;
        if offer.leader_term != raft.term
            || from.replica.0 != raft.leader_id
            || !offer.is_well_formed()
        {
            return;
        }
        let (index, tick) = (offer.header.index, resources.tick);
        if self.has_log_through(&offer.header) {
            self.node.raft.raft_log.commit_to(index);
            return self.acknowledge_commit_index();
        }
        let is_superseded = |import: &Import<M>| import.supersedes(&offer);
        if tick < self.next_import_tick
            || self.lacks_space_for_import(resources)
            || self.import.as_ref().is_some_and(is_superseded)
        {
            return;
        }
        if !self.import.as_mut().is_some_and(|import| import.resume(tick, from, &offer)) {
            self.import = Some(Import::begin(resources, self.address, from, offer));
        }
        resources.send_message(self.address, from, Body::OfferAccepted { index });
    }

    pub(super) fn handle_piece(&mut self, resources: &mut Resources, index: u64, piece: Piece) {
        resources.copied_bytes += piece.get_length() as u64;
        if let Some(import) = self.get_import(index) {
            import.handle_piece(resources, piece);
        }
    }

    pub fn handle_payloads_imported(&mut self) {
        if let Some(import) = &mut self.import {
            import.handle_payloads_imported();
        }
    }

    pub fn handle_snapshot_staged(&mut self) {
        if let Some(import) = &mut self.import {
            import.handle_staged();
        }
    }

    pub fn handle_restored(&mut self, tick: u64, index: u64, state: Option<Box<dyn Any + Send>>) {
        let Some(import) = self.get_import(index) else { return };
        match state.and_then(|state| state.downcast().ok()) {
            Some(state) => import.handle_restored(*state),
            None => self.handle_import_failed(tick),
        }
    }

    pub fn handle_import_failed(&mut self, tick: u64) {
        tracing::warn!(shard = %self.address.shard, "cannot import a snapshot; retrying");
        self.import = None;
        self.next_import_tick = tick + IMPORT_RETRY_TICKS;
    }

    pub(super) fn abort_import(&mut self, resources: &mut Resources) {
        self.import = None;
        resources.store.abort_import(self.address.shard);
    }

    pub(super) fn advance_import(&mut self, context: &mut Context<M, T>) {
        let resources = &mut context.resources;
        let Some(mut import) = self.import.take() else { return };
        // A log that reaches the snapshot may have acknowledged later entries, which must stay.
        if import.has_expired(resources.tick)
            || self.has_log_through(import.get_header())
            || self.node.raft.state == StateRole::Leader
        {
            return self.abort_import(resources);
        }
        if self.lacks_space_for_import(resources) {
            self.abort_import(resources);
            return self.handle_import_failed(resources.tick);
        }
        // The next import adopts what this one has written, and by then more may have been freed.
        if import.lacks_room(resources) {
            return self.handle_import_failed(resources.tick);
        }
        match import.advance(resources) {
            Some(state) => self.install_snapshot(resources, import.get_header().clone(), state),
            None => self.import = Some(import),
        }
    }

    /// The first snapshot of a replica frees nothing, so it must not use the reserve that the other
    /// replicas need in order to drain the disk. A later one may use half of it.
    fn lacks_space_for_import(&self, resources: &Resources) -> bool {
        self.applied_index == 0 && resources.store.get_pressure() >= Pressure::Exhausted
    }

    fn get_import(&mut self, index: u64) -> Option<&mut Import<M>> {
        self.import.as_mut().filter(|import| import.get_header().index == index)
    }

    fn has_log_through(&self, snapshot: &SnapshotHeader) -> bool {
        let log = &self.node.raft.raft_log;
        snapshot.index <= log.committed || log.match_term(snapshot.index, snapshot.term)
    }

    /// Replaces the Raft node too, as a restart would. It sends nothing until the write is durable.
    fn install_snapshot(&mut self, resources: &mut Resources, header: SnapshotHeader, state: M) {
        let shard = self.address.shard;
        tracing::info!(%shard, index = header.index, "installing a snapshot");
        let hard_state = HardState { commit: LogIndex(header.index), ..self.get_hard_state() };
        self.writes = Writes::new(resources.store.install_snapshot(shard, hard_state));
        let leader_id = self.node.raft.leader_id;
        self.node = build_node(&resources.store, self.address, &header);
        self.node.raft.leader_id = leader_id;
        resources.drop_later(shard, std::mem::replace(&mut self.state, state));
        (self.applied_index, self.membership) = (header.index, header.membership);
        self.apply_read = None;
        self.read_entries.clear();
        self.reported_leader = None;
        self.acknowledge_commit_index();
    }

    /// Committed entries are in the log of every later leader, so this is true for any of them.
    fn acknowledge_commit_index(&mut self) {
        let raft = &mut self.node.raft;
        let message = Message {
            msg_type: MessageType::MsgAppendResponse,
            from: raft.id,
            to: raft.leader_id,
            term: raft.term,
            index: raft.raft_log.committed,
            commit: raft.raft_log.committed,
            ..Default::default()
        };
        raft.msgs.push(message);
    }
}
