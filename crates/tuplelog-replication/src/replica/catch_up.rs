//! Follows the invitation of a leader to catch up, and installs its snapshot once that is durable.

use std::any::Any;

use tuplelog_protocol::cluster::{Member, Pressure};
use tuplelog_protocol::ids::LogIndex;
use tuplelog_state::StateMachine;
use tuplelog_storage::HardState;

use super::Replica;
use super::persist::Writes;
use crate::consensus::RaftNode;
use crate::context::{Context, Resources};
use crate::message::{Body, LogPosition};
use crate::transfer::{Import, ImportStatus, Invitation, Offer, Piece, SnapshotHeader};

impl<M: StateMachine, T> Replica<M, T> {
    pub(super) fn handle_invitation(
        &mut self,
        resources: &mut Resources,
        from: Member,
        mut invitation: Invitation,
    ) {
        let (address, tick) = (self.address, resources.tick);
        if !self.is_following(from, invitation.leader_term)
            || self.import.as_ref().is_some_and(|import| import.is_suspended(tick))
            || self.lacks_space_for_import(resources)
        {
            return;
        }
        if !resources.import_slots.claim_slot(address.shard, tick) && !self.has_priority(tick) {
            return self.import.iter_mut().for_each(|import| import.postpone_expiry(tick));
        }
        invitation.sources.retain(|source| {
            let peer = self.peers.get_peer(source.replica);
            peer.is_some_and(|peer| peer.member == *source && peer.check.is_some())
        });
        let log_end = self.node.get_last_position();
        let import = self.import.get_or_insert_with(|| Import::new(address, log_end, from, tick));
        import.handle_invitation(tick, from, invitation);
    }

    pub(super) fn handle_offer(&mut self, resources: &mut Resources, from: Member, offer: Offer) {
        if !self.is_following(from, offer.leader_term) || !offer.is_well_formed() {
            return;
        }
        let (index, tick) = (offer.header.index, resources.tick);
        if self.has_log_through(&offer.header) {
            self.node.commit_through(index);
            return self.node.acknowledge_commit_index();
        }
        if self.import.as_mut().is_some_and(|import| import.handle_offer(tick, from, offer)) {
            resources.import_slots.claim_slot(self.address.shard, tick);
            resources.send_message(self.address, from, Body::OfferAccepted { index });
        }
    }

    fn is_following(&self, leader: Member, term: u64) -> bool {
        (self.node.get_leader(), self.node.get_term()) == (Some(leader.replica), term)
    }

    pub(super) fn handle_piece(
        &mut self,
        resources: &mut Resources,
        index: Option<u64>,
        piece: Piece,
    ) {
        resources.copied_bytes += piece.get_length() as u64;
        self.data_tick = resources.tick;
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

    pub fn handle_restored(
        &mut self,
        resources: &mut Resources,
        index: u64,
        state: Option<Box<dyn Any + Send>>,
    ) {
        let Some(import) = self.get_import(Some(index)) else { return };
        match state.and_then(|state| state.downcast().ok()) {
            Some(state) => import.handle_restored(*state),
            None => import.handle_failure(resources),
        }
    }

    pub fn handle_import_failed(&mut self, resources: &mut Resources) {
        if let Some(import) = &mut self.import {
            import.handle_failure(resources);
        }
    }

    pub(super) fn abort_import(&mut self, resources: &mut Resources) {
        self.import = None;
        resources.import_slots.release_slot(self.address.shard);
        resources.store.abort_import(self.address.shard);
    }

    pub(super) fn advance_import(&mut self, context: &mut Context<M, T>) {
        let resources = &mut context.resources;
        let Some(mut import) = self.import.take() else { return };
        // A log that has changed is reached by a leader again. One that reaches the snapshot may
        // have acknowledged later entries, which must stay.
        if import.log_end != self.node.get_last_position()
            || import.get_header().is_some_and(|header| self.has_log_through(header))
            || self.node.is_leader()
            || self.lacks_space_for_import(resources)
        {
            return self.abort_import(resources);
        }
        // An import frees disk space before it copies, but memory only when it installs a smaller state.
        let is_refusing_data = self.is_refusing_data(resources)
            && (resources.store.get_pressure() >= Pressure::Full
                || import.leader_memory_bytes >= self.state.estimate_memory_bytes());
        // A snapshot continues, because it is short, and its leader pins it.
        import.is_paused = import.get_index().is_none() && self.is_yielding(resources);
        match import.advance(resources, is_refusing_data) {
            ImportStatus::Pending => self.import = Some(import),
            ImportStatus::Complete(header, state) => {
                self.install_snapshot(resources, header, state)
            }
            ImportStatus::Expired => self.abort_import(resources),
        }
    }

    /// The first snapshot of a replica frees nothing, so it must not use the reserve that the other
    /// replicas need in order to drain the disk. A later one may use half of it.
    fn lacks_space_for_import(&self, resources: &Resources) -> bool {
        self.applied_index == 0 && resources.store.get_pressure() >= Pressure::Exhausted
    }

    fn get_import(&mut self, index: Option<u64>) -> Option<&mut Import<M>> {
        self.import.as_mut().filter(|import| import.get_index() == index)
    }

    fn has_log_through(&self, snapshot: &SnapshotHeader) -> bool {
        let SnapshotHeader { index, term, .. } = *snapshot;
        index <= self.node.get_commit_index()
            || self.node.contains_position(LogPosition { term, index })
    }

    /// Replaces the Raft node too, as a restart would. It sends nothing until the write is durable.
    fn install_snapshot(&mut self, resources: &mut Resources, header: SnapshotHeader, state: M) {
        let shard = self.address.shard;
        tracing::info!(%shard, index = header.index, "installing a snapshot");
        resources.import_slots.release_slot(shard);
        let hard_state = HardState { commit: LogIndex(header.index), ..self.node.get_hard_state() };
        self.writes = Writes::new(resources.store.install_snapshot(shard, hard_state));
        let leader = self.node.get_leader();
        self.node = RaftNode::new(&resources.store, self.address, &header);
        self.node.set_leader(leader);
        resources.drop_later(shard, std::mem::replace(&mut self.state, state));
        (self.applied_index, self.membership) = (header.index, header.membership);
        self.apply_read = None;
        self.read_entries.clear();
        self.reported_leader = None;
        self.node.acknowledge_commit_index();
    }
}
