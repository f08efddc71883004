//! Keeps a replica out of Raft until its peers have had the chance to prove its disk old.

use tuplelog_protocol::cluster::{Member, ShardPlacement};
use tuplelog_state::StateMachine;
use tuplelog_storage::Trust;

use super::Replica;
use crate::config::count_ticks;
use crate::context::{Context, Resources};
use crate::membership::Membership;
use crate::message::{CheckResponse, LogPosition, ReplicaView};

const WARNING_INTERVAL_TICKS: u64 = count_ticks(30_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    /// The replica takes no part in Raft.
    Checking,
    /// No rollback marker vouches for the disk, so the replica may have forgotten entries that it
    /// acknowledged. It votes only for a log that is as up to date as those of all its peers.
    Restricted,
    Admitted,
}

impl<M: StateMachine, T> Replica<M, T> {
    pub fn is_admitted(&self) -> bool {
        self.admission == Admission::Admitted
    }

    fn iter_peer_views(&self) -> impl Iterator<Item = &ReplicaView> {
        self.peers.iter().filter_map(|peer| Some(&peer.check.as_ref()?.view))
    }

    /// Returns the newest membership that the replica or a responding peer has applied.
    fn find_newest_membership(&self) -> &Membership {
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

    /// Returns the required peers whose response is missing or leaves something in doubt.
    ///
    /// A rollback marker rules out that this replica has forgotten anything. Without one, it may have formed
    /// a quorum with a retired peer, which therefore has to bound the terms and entries of that quorum.
    fn list_awaited_peers(&self, context: &Context<M, T>) -> Vec<Member> {
        let is_trusted = context.resources.trust == Trust::Trusted;
        let is_membership_known = is_trusted || self.get_current_placement().is_some();
        let has_responded = |member: &Member| {
            let check = self.peers.get_peer(member.replica).and_then(|peer| peer.check.as_ref());
            check.is_some_and(|check| match check.view {
                ReplicaView::Absent | ReplicaView::Applied { .. } => true,
                ReplicaView::Deleted | ReplicaView::Applying => is_membership_known,
                ReplicaView::Retired => {
                    is_trusted
                        || check.position != LogPosition::UNKNOWN
                        || context.resources.config.ignores_retired_peers
                }
            })
        };
        let mut members = self.list_required_peers();
        members.retain(|member| {
            !context.lost_stores.contains(&member.store) && !has_responded(member)
        });
        members
    }

    /// Returns the responses of the peers whose data the operator has not given up.
    fn iter_binding_responses(
        &self,
        context: &Context<M, T>,
    ) -> impl Iterator<Item = (Member, &CheckResponse)> {
        let responses =
            self.peers.iter().filter_map(|peer| Some((peer.member, peer.check.as_ref()?)));
        responses.filter(|(member, check)| {
            let is_ignored = context.resources.config.ignores_retired_peers
                && matches!(check.view, ReplicaView::Retired);
            !is_ignored && !context.lost_stores.contains(&member.store)
        })
    }

    pub(super) fn finish_checking(&mut self, context: &Context<M, T>) {
        if self.admission != Admission::Checking {
            return;
        }
        // The membership in a snapshot may lack voters that the log adds: the founder has none.
        let knows_peers = self.applied_index >= self.node.raft.raft_log.committed
            && (self.applied_index > 0 || self.placement.is_some());
        let has_heard_all = knows_peers && self.list_awaited_peers(context).is_empty();
        let Resources { config, tick, trust, .. } = &context.resources;
        let has_timed_out = *tick >= self.check_deadline_tick;
        // No peer can tell a former sole voter that the group has moved on without it. That is
        // acceptable only where shards have no redundancy anyway.
        let is_sole_member = self.list_required_peers().is_empty();
        let is_verified = match is_sole_member {
            true => has_heard_all && config.replica_count == 1,
            false => has_heard_all || self.is_proven_non_voter(),
        };
        match trust {
            Trust::Trusted if is_verified || has_timed_out => self.admission = Admission::Admitted,
            Trust::RollbackMarkerMissing if is_verified && (has_timed_out || !is_sole_member) => {
                self.restrict_voting()
            }
            Trust::Trusted | Trust::RollbackMarkerMissing => {}
        }
    }

    /// Returns the retired peers that may have acknowledged more than any other replica has.
    fn list_blocking_retired_peers(&self, context: &Context<M, T>) -> Vec<Member> {
        let (retired, running): (Vec<_>, Vec<_>) = (self.iter_binding_responses(context))
            .partition(|(_, check)| matches!(check.view, ReplicaView::Retired));
        let own_position = self.get_position(self.node.raft.raft_log.last_index());
        let position = running.iter().map(|(_, check)| check.position).fold(own_position, Ord::max);
        let blocking = retired.into_iter().filter(|(_, check)| check.position > position);
        blocking.map(|(member, _)| member).collect()
    }

    pub(super) fn warn_of_blocked_admission(&self, context: &Context<M, T>) {
        let tick = context.resources.tick;
        if self.is_admitted()
            || tick <= self.check_deadline_tick
            || !tick.is_multiple_of(WARNING_INTERVAL_TICKS)
        {
            return;
        }
        let list_stores = |peers: Vec<Member>| -> Vec<_> {
            peers.iter().map(|member| member.store.to_string()).collect()
        };
        let retired_peers = self.list_blocking_retired_peers(context);
        if !retired_peers.is_empty() {
            tracing::warn!(
                shard = %self.address.shard,
                stores = ?list_stores(retired_peers),
                "the data directory has no rollback marker, and the damaged replicas on these stores may have acknowledged writes that no other replica has; if no data directory is an old copy, or to accept that loss, restart the servers once with --ignore-retired-replicas"
            );
        } else if self.admission == Admission::Checking {
            tracing::warn!(
                shard = %self.address.shard,
                stores = ?list_stores(self.list_awaited_peers(context)),
                "the data directory has no rollback marker, so the replica waits for its peers or a cluster map; start the other servers, or declare them lost"
            );
        }
    }

    /// Returns whether the committed membership does not count this replica, so that nothing depends
    /// on what it may have forgotten. It can then replace a dead peer without hearing from it.
    ///
    /// If a majority of the voters of a membership has no later one, no later one is committed.
    fn is_proven_non_voter(&self) -> bool {
        let iter_last_memberships = || {
            self.iter_peer_views().filter_map(|view| match view {
                ReplicaView::Applied {
                    membership, is_voter_without_later_change: true, ..
                } => Some(membership),
                _ => None,
            })
        };
        iter_last_memberships().any(|membership| {
            let report_count = iter_last_memberships().filter(|other| *other == membership).count();
            report_count > membership.voters.len() / 2
                && membership.voters.iter().all(|voter| voter.replica != self.address.replica)
        })
    }

    /// The replica may have forgotten a vote in any term that a peer has reached, so it enters the
    /// highest of them with its vote spent.
    fn restrict_voting(&mut self) {
        self.admission = Admission::Restricted;
        let peer_terms = self.peers.iter().filter_map(|peer| Some(peer.check.as_ref()?.term));
        let raft = &mut self.node.raft;
        let term = peer_terms.fold(raft.term, u64::max);
        raft.become_follower(term, raft::INVALID_ID);
        if raft.vote == raft::INVALID_ID {
            raft.vote = raft.id;
        }
    }

    /// Returns the log position below which a candidate gets no vote from a restricted replica.
    pub(super) fn get_vote_floor(&self, context: &Context<M, T>) -> LogPosition {
        let positions = self.iter_binding_responses(context).map(|(_, check)| check.position);
        positions.max().unwrap_or_default()
    }

    /// Once its own durable log reaches the floor, the ordinary voting rule is as strict.
    pub(super) fn lift_restriction(&mut self, context: &Context<M, T>) {
        if self.admission == Admission::Restricted
            && self.writes.vote_ticket <= context.resources.store.get_durable_ticket()
            && self.get_position(self.node.raft.raft_log.persisted) >= self.get_vote_floor(context)
        {
            self.admission = Admission::Admitted;
        }
    }
}
