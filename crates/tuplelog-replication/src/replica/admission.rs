//! Keeps a replica out of Raft until its peers have had the chance to prove its disk old.

use tuplelog_protocol::cluster::{Member, ShardPlacement};
use tuplelog_protocol::ids::StoreId;
use tuplelog_state::StateMachine;
use tuplelog_storage::Trust;

use super::Replica;
use crate::context::{Context, Resources};
use crate::membership::Membership;
use crate::message::{CheckResponse, CheckStage, LogPosition, ReplicaView};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum VerificationState {
    /// The replica takes no part in Raft.
    Checking,
    /// No rollback marker vouches for the disk, so the replica may have forgotten entries that it
    /// acknowledged. It votes only for a log that reaches its vote floor.
    Restricted,
    Admitted,
}

impl<M: StateMachine, T> Replica<M, T> {
    pub fn is_admitted(&self) -> bool {
        self.admission == VerificationState::Admitted
    }

    pub(super) fn is_checking(&self) -> bool {
        self.admission == VerificationState::Checking
    }

    /// Returns whether the replica has neither a state nor a part in Raft yet. Each copy of its store
    /// creates it, and only one of them may join.
    pub(super) fn is_new(&self) -> bool {
        self.applied_index == 0 && self.admission == VerificationState::Checking
    }

    fn iter_peer_views(&self) -> impl Iterator<Item = &ReplicaView> {
        self.peers.iter().filter_map(|peer| Some(&peer.check.as_ref()?.view))
    }

    /// Returns the newest membership that the replica or a responding peer has applied.
    pub(super) fn find_newest_membership(&self) -> &Membership {
        let reported = self.iter_peer_views().filter_map(|view| match view {
            ReplicaView::Applied { index, membership, .. } => Some((*index, membership)),
            _ => None,
        });
        let newest = reported.filter(|(index, _)| *index > self.applied_index);
        newest.max_by_key(|(index, _)| *index).map_or(&self.membership, |(_, newest)| newest)
    }

    /// Returns the placement, unless a known membership is newer.
    fn get_current_placement(&self) -> Option<&ShardPlacement> {
        let version = self.find_newest_membership().version;
        self.placement.as_ref().filter(|placement| placement.version >= version)
    }

    /// Returns the other replicas of the group as it is now, not as an old disk remembers it.
    ///
    /// A change of the membership reaches a majority of the voters before it. So unless this replica
    /// was the sole voter, one of these peers reports a newer membership if there is one, or has
    /// been deleted.
    pub(super) fn list_required_peers(&self) -> Vec<Member> {
        let mut members: Vec<_> = match self.get_current_placement() {
            Some(placement) => {
                placement.members.iter().chain(&placement.retiring).copied().collect()
            }
            None => self.find_newest_membership().iter_members().collect(),
        };
        members.retain(|member| member.replica != self.address.replica);
        members
    }

    pub(super) fn get_response(&self, member: &Member) -> Option<&CheckResponse> {
        self.peers.get_peer(member.replica)?.check.as_ref()
    }

    pub(super) fn is_lost(&self, context: &Context<M, T>, store: StoreId) -> bool {
        context.lost_stores.contains(&store) || self.declared_lost_stores.contains(&store)
    }

    /// Returns whether the verification depends on `peer`.
    fn is_binding(&self, context: &Context<M, T>, peer: &Member) -> bool {
        !self.is_lost(context, peer.store) && !self.has_proven_exclusion(context, peer)
    }

    /// Returns the required peers whose response is missing or leaves something in doubt.
    ///
    /// A rollback marker rules out that this replica has forgotten anything. Without one, it may
    /// have formed a quorum with a retired peer, which therefore has to bound the terms and entries
    /// of that quorum.
    pub(super) fn list_awaited_peers(&self, context: &Context<M, T>) -> Vec<Member> {
        let is_trusted = context.resources.trust == Trust::Trusted;
        let is_membership_known = is_trusted || self.get_current_placement().is_some();
        let has_responded = |member: &Member| {
            self.get_response(member).is_some_and(|check| match check.view {
                ReplicaView::Absent | ReplicaView::Applied { .. } => true,
                ReplicaView::Deleted | ReplicaView::Applying => is_membership_known,
                ReplicaView::Retired => is_trusted || check.position != LogPosition::UNKNOWN,
            })
        };
        let mut members = self.list_required_peers();
        members.retain(|member| self.is_binding(context, member) && !has_responded(member));
        members
    }

    /// Returns the peers that have yet to store a mark of this boot, or none once a majority of the
    /// voters has.
    ///
    /// If the data directory was copied here, its source still has a valid rollback marker. Each
    /// majority that the source could join must have a member that proves it old.
    pub(super) fn list_uninformed_peers(&self, context: &Context<M, T>) -> Vec<Member> {
        let is_informed = |member: &Member| {
            self.get_response(member).is_some_and(|check| !check.needs_announcement)
        };
        if self.find_newest_membership().is_quorum(is_informed) {
            return Vec::new();
        }
        let mut members = self.list_required_peers();
        members.retain(|member| self.is_binding(context, member) && !is_informed(member));
        members
    }

    /// Returns the responses of the peers that are neither declared lost nor proven to be excluded.
    pub(super) fn iter_binding_responses(
        &self,
        context: &Context<M, T>,
    ) -> impl Iterator<Item = (Member, &CheckResponse)> {
        let responses =
            self.peers.iter().filter_map(|peer| Some((peer.member, peer.check.as_ref()?)));
        responses.filter(|(member, _)| self.is_binding(context, member))
    }

    /// Returns whether the responses bound every vote and entry that the disk may have forgotten.
    fn is_verified(&self, context: &Context<M, T>) -> bool {
        // The membership in a snapshot may lack voters that the log adds: the bootstrap server has none.
        let knows_peers = self.applied_index >= self.node.get_commit_index()
            && (!self.membership.voters.is_empty() || self.placement.is_some());
        if self.list_required_peers().is_empty() {
            // No peer can tell a former sole voter that the group has moved on without it, so a
            // placement has to confirm it, unless shards have no redundancy anyway.
            let is_confirmed =
                self.placement.is_some() || context.resources.config.replica_count == 1;
            return knows_peers && is_confirmed;
        }
        (knows_peers && self.list_awaited_peers(context).is_empty())
            || self.leader_barrier.is_some()
            || self.is_proven_non_voter()
    }

    pub(super) fn get_check_stage(&self, context: &Context<M, T>) -> CheckStage {
        match self.admission {
            _ if context.resources.trust == Trust::Trusted => match self.is_new() {
                true => CheckStage::Announcing,
                false => CheckStage::Trusted,
            },
            VerificationState::Admitted => CheckStage::Trusted,
            VerificationState::Checking if self.is_verified(context) => CheckStage::Announcing,
            VerificationState::Checking => CheckStage::Verifying,
            VerificationState::Restricted => CheckStage::CatchingUp(self.node.get_last_position()),
        }
    }

    pub(super) fn finish_checking(&mut self, context: &Context<M, T>) {
        if self.admission != VerificationState::Checking {
            return;
        }
        let Resources { tick, trust, .. } = &context.resources;
        let has_timed_out = *tick >= self.check_deadline_tick;
        let is_verified = self.is_verified(context);
        match trust {
            Trust::Trusted if self.is_new() => {
                if !self.list_required_peers().is_empty()
                    && self.list_uninformed_peers(context).is_empty()
                {
                    self.admission = VerificationState::Admitted
                }
            }
            Trust::Trusted if is_verified || has_timed_out => {
                self.admission = VerificationState::Admitted
            }
            Trust::RollbackMarkerMissing
                if is_verified
                    && self.list_uninformed_peers(context).is_empty()
                    && (has_timed_out || !self.list_required_peers().is_empty()) =>
            {
                self.restrict_voting()
            }
            Trust::Trusted | Trust::RollbackMarkerMissing => {}
        }
    }

    /// Returns whether the committed membership does not count this replica, so that nothing depends
    /// on what it may have forgotten. It can then replace a dead peer without hearing from it.
    ///
    /// If a quorum of a membership has no later one, no later one is committed.
    fn is_proven_non_voter(&self) -> bool {
        let get_last_membership = |member: &Member| match &self.get_response(member)?.view {
            ReplicaView::Applied { membership, is_voter_without_later_change: true, .. } => {
                Some(membership)
            }
            _ => None,
        };
        self.peers.iter().filter_map(|peer| get_last_membership(&peer.member)).any(|membership| {
            membership.is_quorum(|voter| get_last_membership(voter) == Some(membership))
                && membership.voters.iter().all(|voter| voter.replica != self.address.replica)
        })
    }

    /// The replica may have forgotten a vote in any term that a peer has reached, so it enters the
    /// highest of them with its vote spent.
    fn restrict_voting(&mut self) {
        self.admission = VerificationState::Restricted;
        self.verification_peers =
            self.membership.iter_members().chain(self.list_required_peers()).collect();
        let peer_terms = self.peers.iter().filter_map(|peer| Some(peer.check.as_ref()?.term));
        self.node.enter_term_without_vote(peer_terms.fold(self.node.get_term(), u64::max));
    }

    /// Returns the log position below which a candidate gets no vote from a restricted replica.
    ///
    /// `leader_barrier` follows every entry that the replica can have helped to commit. It also
    /// cancels a forgotten vote in a higher term: that candidate lacks the barrier, so the majority
    /// that has the barrier refuses it.
    pub(super) fn get_vote_floor(&self, context: &Context<M, T>) -> LogPosition {
        let positions = self.iter_binding_responses(context).map(|(_, check)| check.position);
        self.leader_barrier.or(positions.max()).unwrap_or_default()
    }

    /// Once its own durable log reaches the floor, the ordinary voting rule is as strict.
    pub(super) fn lift_restriction(&mut self, context: &Context<M, T>) {
        if self.admission == VerificationState::Restricted
            && self.writes.vote_ticket <= context.resources.store.get_durable_ticket()
            && self.node.get_position(self.node.get_persisted_index())
                >= self.get_vote_floor(context)
        {
            self.admission = VerificationState::Admitted;
        }
    }
}
