//! Checks the messages of peers, and routes them within the replica.

use tuplelog_protocol::cluster::{Member, Pressure};
use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_state::StateMachine;

use super::Replica;
use super::admission::VerificationState;
use crate::config::ELECTION_TICKS;
use crate::consensus::{RaftKind, RaftMessage, Role};
use crate::context::{Context, Resources};
use crate::job::ReplicaFault;
use crate::message::{Body, CheckStage, LogPosition, PeerMessage};

impl<M: StateMachine, T> Replica<M, T> {
    pub fn handle_message(
        &mut self,
        context: &mut Context<M, T>,
        from: Member,
        message: PeerMessage,
    ) -> Result<(), ReplicaFault> {
        let tick = context.resources.tick;
        if let Body::CheckRequest(stage, evidence) = message.body {
            self.handle_check_request(&mut context.resources, from, message.mark, stage, evidence);
        }
        let is_superseded = self.peers.marks.is_superseded(from, message.mark);
        let is_excluded = self.is_excluded(from.replica);
        let is_ignored = self.ignores_stalled_follower(&context.resources, from);
        let Some(peer) = self.peers.register_peer(from, tick) else { return Ok(()) };
        if let Body::WriteStall = message.body {
            if !is_superseded {
                (peer.stall_tick, peer.quiet_tick) = (Some(tick), None);
            }
            return Ok(());
        }
        peer.quiet_tick = None;
        if let Body::CheckResponse(response) = message.body {
            return self.handle_check_response(context, from, message.mark, response);
        }
        if let Body::CheckRequest(CheckStage::Trusted, _) = message.body {
            peer.trusted_check_tick = Some(tick);
        }
        if peer.check.is_none() || self.admission == VerificationState::Checking {
            self.check_peers(context);
            return Ok(());
        }
        if let Body::CheckRequest(stage, _) = message.body {
            if is_excluded && stage == CheckStage::Trusted {
                self.start_readmission(&mut context.resources);
            }
            return Ok(());
        }
        if is_superseded {
            // The evidence in the response stops the sender.
            let resources = &mut context.resources;
            let response = self.build_check_response(&resources.store, from, message.mark.boot_id);
            resources.send_message(self.address, from, Body::CheckResponse(response));
            return Ok(());
        }
        if is_ignored {
            return Ok(());
        }
        if is_excluded {
            self.start_readmission(&mut context.resources);
            return Ok(());
        }
        (peer.heard_tick, peer.available, peer.eviction) =
            (Some(tick), message.available, message.eviction);
        if let Body::Raft(message) = &message.body {
            (peer.applied_index, peer.quiet_tick) =
                (message.applied_index, message.is_quiet.then_some(tick));
        }
        (peer.is_trusted, peer.unverified_boot) = (message.is_trusted, None);
        self.peers.marks.record_mark(from, message.mark);
        let resources = &mut context.resources;
        match message.body {
            Body::Raft(message) => self.handle_raft_message(context, from, message)?,
            Body::CheckRequest(..)
            | Body::CheckResponse(_)
            | Body::Contact
            | Body::Wake
            | Body::WriteStall => {}
            Body::LogTail { previous, entries, commit_index } => {
                self.append_log_tail(previous, entries, commit_index)
            }
            Body::Invitation(invitation) => self.handle_invitation(resources, from, invitation),
            Body::SnapshotRequest => self.handle_snapshot_request(from),
            Body::Offer(offer) => self.handle_offer(resources, from, offer),
            Body::OfferAccepted { index } => self.handle_offer_accepted(tick, from, index),
            Body::PieceRequest { index, request } => {
                self.handle_piece_request(resources, from, index, request);
            }
            Body::Piece { index, piece } => self.handle_piece(resources, index, piece),
            Body::SilentVoter(voter) => self.prepare_exclusion(resources, voter),
            Body::MarkRequest(token) => self.handle_mark_request(resources, from, token),
            Body::MarkResponse(token) => self.handle_mark_response(from, token),
            Body::PriorityRequest => self.handle_priority_request(resources),
            Body::PauseRequest => self.handle_pause_request(tick, from.replica),
            Body::RepairRequest(payload) => self.handle_repair_request(resources, from, payload),
            Body::RepairResponse(payload, bytes) => {
                self.repair_payload(resources, payload, bytes.0)
            }
        }
        Ok(())
    }

    fn handle_raft_message(
        &mut self,
        context: &mut Context<M, T>,
        from: Member,
        message: RaftMessage,
    ) -> Result<(), ReplicaFault> {
        if !message.is_well_formed() {
            tracing::warn!(shard = %self.address.shard, peer = %from.store, "dropping a malformed message");
            return Ok(());
        }
        let (term, last_index) = (self.node.get_term(), self.node.get_last_index());
        let is_acceptable = match message.kind {
            // A leader announces only a commit index that this replica has acknowledged.
            RaftKind::Heartbeat if message.term >= term && message.commit > last_index => {
                return Err(ReplicaFault::Stale { peer: from.store });
            }
            RaftKind::Append if self.is_refusing_data(&context.resources) => false,
            // Each heartbeat response reopens the window of the leader, so that does not bound the
            // entries that wait for a stalled disk.
            RaftKind::Append => {
                let resources = &context.resources;
                resources.unwritten.get_total_bytes() / 2
                    <= resources.config.uncommitted_limit_bytes
            }
            RaftKind::AppendResponse => {
                message.term != term || !self.node.is_leader() || message.index <= last_index
            }
            RaftKind::PreVote | RaftKind::Vote
                if self.admission == VerificationState::Restricted =>
            {
                LogPosition { term: message.log_term, index: message.index }
                    >= self.get_vote_floor(context)
            }
            // A leader is elected with everything persisted, because its vote requests wait for that.
            RaftKind::VoteResponse if self.node.get_role() == Role::Candidate => {
                self.node.get_persisted_index() == last_index
            }
            _ => true,
        };
        if !is_acceptable {
            return Ok(());
        }
        if !message.entries.is_empty() {
            self.data_tick = context.resources.tick;
        }
        if message.kind == RaftKind::TimeoutNow {
            self.timeout_now = Some((from.replica, message));
            return Ok(());
        }
        self.node.handle_message(from.replica, message)
    }

    /// Returns whether the disk is full, and the leader no longer limits its entries to the capacity here.
    pub(super) fn is_refusing_data(&self, resources: &Resources) -> bool {
        self.is_bypassed(resources.eviction) && resources.get_pressure() >= Pressure::Full
    }

    /// Returns whether the shard continues without a replica that has `eviction`. Control entries
    /// are small, and are what moves the replicas.
    pub(super) fn is_bypassed(&self, eviction: Option<EvictionCause>) -> bool {
        eviction == Some(EvictionCause::Full)
            && self.membership.can_commit_without_one_voter()
            && self.address.shard != ShardId::CONTROL
    }

    /// Stops streaming entries to `store`. If it is the leader, only the variable part of the election
    /// timeout remains; pre-vote makes a false alarm harmless.
    pub fn handle_peer_unreachable(&mut self, store: StoreId, tick: u64) {
        for peer in self.peers.iter_mut().filter(|peer| peer.member.store == store) {
            let (id, leadership) = (peer.member.replica, self.leadership.as_mut());
            if let Some(follower) = leadership.and_then(|own| own.followers.get_mut(&id)) {
                let progress = self.node.get_progress(id).filter(|_| peer.is_responsive(tick));
                follower.connection_failure = progress
                    .filter(|progress| progress.matched_index < self.node.get_last_index())
                    .map(|progress| (progress.matched_index, tick));
            }
            (peer.heard_tick, peer.quiet_tick) = (None, None);
            self.node.stop_streaming(peer.member.replica);
            if self.node.get_leader() == Some(peer.member.replica) {
                let tick_count = self.node.get_election_ticks().max(*ELECTION_TICKS.start());
                self.node.set_election_ticks(tick_count);
            }
        }
    }
}
