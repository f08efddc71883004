//! Moves the membership and the leadership of a shard toward its placement.

use bytes::Bytes;
use tuplelog_protocol::cluster::{CONTROL_REPLICA_COUNT, Member, ShardPlacement};
use tuplelog_protocol::ids::ReplicaId;
use tuplelog_state::StateMachine;

use super::Replica;
use crate::config::count_ticks;
use crate::context::Context;
use crate::job::ReplicaFault;
use crate::membership::{Health, Membership, Step};

/// The preferred leader gets the leadership once it has been current for this long.
const STABLE_TICKS: u64 = count_ticks(2_000);
/// Proposals wait during a transfer of the leadership, so a failed one is not repeated sooner.
const TRANSFER_RETRY_TICKS: u64 = count_ticks(5_000);
/// Without `has_fixed_replica_count`, a current learner waits only this long for a placement that drops
/// the voter which it replaces.
const REPLACEMENT_TICKS: u64 = count_ticks(5_000);

impl<M: StateMachine, T> Replica<M, T> {
    /// Returns whether `placement` proves that the group no longer needs this replica.
    pub fn is_removed_by(&self, placement: &ShardPlacement) -> bool {
        let seen_version = self.placement.as_ref().map(|known| known.version).unwrap_or_default();
        let known_version = self.creation_version.max(self.membership.version).max(seen_version);
        let mut members = placement.members.iter().chain(&placement.retiring);
        placement.version >= known_version
            && members.all(|member| member.replica != self.address.replica)
    }

    pub fn handle_placement(&mut self, context: &mut Context<M, T>, placement: &ShardPlacement) {
        let seen_version = self.placement.as_ref().map(|known| known.version);
        if placement.version >= seen_version.unwrap_or(self.creation_version) {
            self.placement = Some(placement.clone());
        }
        self.check_peers(context);
    }

    /// Returns how well `member` follows this replica, which must lead. A restarted follower has its
    /// entries at once, but can neither lead nor serve until it has replayed them.
    pub(super) fn get_health(&self, member: Member, tick: u64) -> Health {
        if member.replica == self.address.replica {
            return Health::Current;
        }
        let peer = self.peers.get_peer(member.replica);
        let Some(peer) = peer.filter(|peer| peer.is_responsive(tick)) else {
            return Health::Silent;
        };
        match (&self.leadership, self.node.get_progress(member.replica)) {
            (Some(own), Some(progress))
                if progress.matched_index.min(peer.applied_index) >= own.get_current_index() =>
            {
                Health::Current
            }
            _ => Health::Lagging,
        }
    }

    /// Returns whether the other current voters form no quorum. This replica must lead.
    pub(super) fn is_needed_for_quorum(&self, member: Member, tick: u64) -> bool {
        self.membership.voters.contains(&member)
            && !self.membership.is_quorum(|voter| {
                *voter != member && self.get_health(*voter, tick) == Health::Current
            })
    }

    /// Takes at most one step. It is called on every tick.
    pub(super) fn reconcile_placement(&mut self, context: &mut Context<M, T>) {
        let tick = context.resources.tick;
        self.track_followers(tick);
        self.exclude_silent_followers(&mut context.resources);
        if self.detect_hung_disk(tick) {
            // A transfer would have to send the successor entries from that disk.
            tracing::warn!(shard = %self.address.shard, "stepping down: a disk operation blocks the shard");
            return self.resign_leadership(context);
        }
        if self.detect_lost_entries(tick) {
            tracing::warn!(shard = %self.address.shard, "stepping down: the connections for entries fail");
            return self.resign_leadership(context);
        }
        if context.resources.eviction.is_some() && self.detect_slow_transfer(tick) {
            tracing::warn!(shard = %self.address.shard, "stepping down: the server is evicted, and too slow for a transfer");
            // In this term, each entry that is still in transit would restart the election timeout.
            if let Some(voter) = self.find_best_voter(tick, |health| health != Health::Silent) {
                self.node.request_campaign(voter);
            }
            return self.resign_leadership(context);
        }
        let (Some(leadership), Some(placement)) = (&self.leadership, &self.placement) else {
            return;
        };
        if leadership.is_disk_stalled(self.node.get_persisted_index()) {
            // It applies only what it has synced, but its heartbeats would keep it in the lead.
            if let Some(successor) = self.find_best_successor(tick) {
                self.transfer_leadership(tick, successor);
            }
            return;
        }
        // A change needs an entry of this term to be committed, or it could race with the
        // uncommitted change of an earlier leader.
        if !leadership.is_started
            || self.applied_index < leadership.membership_barrier_index
            || self.node.has_unapplied_membership()
            || self.node.is_transferring_leadership()
        {
            return;
        }
        let get_health = |member| self.get_health(member, tick);
        let step = self.membership.plan_step(placement, self.address.replica, get_health);
        let step = step.filter(|step| !self.is_promotion_early(context, step));
        let successor = (self.find_stable_preferred_leader())
            .or_else(|| context.resources.eviction.and_then(|_| self.find_best_successor(tick)));
        let successor = successor.filter(|&successor| !self.is_evicted(successor));
        match step.or(successor.map(Step::TransferLeadership)) {
            Some(Step::Propose(membership)) if membership.is_well_formed() => {
                self.node.propose_membership(membership);
            }
            Some(Step::TransferLeadership(successor)) => self.transfer_leadership(tick, successor),
            Some(Step::Propose(_)) | None => {}
        }
    }

    /// Returns whether `step` promotes a learner for a placement with surplus members. The next
    /// placement drops those, and one joint change can then exchange them.
    fn is_promotion_early(&self, context: &Context<M, T>, step: &Step) -> bool {
        let (Step::Propose(next), Some(placement)) = (step, &self.placement) else { return false };
        let (member_count, config) = (placement.members.len(), &context.resources.config);
        member_count != CONTROL_REPLICA_COUNT
            && member_count > config.replica_count.max(3) as usize
            && (next.voters.iter().filter(|voter| self.membership.learners.contains(voter)))
                .filter_map(|learner| self.leadership.as_ref()?.followers.get(&learner.replica))
                .any(|learner| {
                    config.has_fixed_replica_count || learner.current_tick_count < REPLACEMENT_TICKS
                })
    }

    fn track_followers(&mut self, tick: u64) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.record_commit_index(self.node.get_commit_index());
        for member in self.membership.iter_members() {
            let health = self.get_health(member, tick);
            let followers = self.leadership.as_mut().map(|own| &mut own.followers);
            if let Some(follower) = followers.and_then(|all| all.get_mut(&member.replica)) {
                follower.current_tick_count =
                    if health == Health::Current { follower.current_tick_count + 1 } else { 0 };
                follower.silent_tick_count =
                    if health == Health::Silent { follower.silent_tick_count + 1 } else { 0 };
            }
        }
    }

    /// Returns the preferred leader, if it is another voter that can take over without a pause.
    fn find_stable_preferred_leader(&self) -> Option<ReplicaId> {
        let (leadership, placement) = (self.leadership.as_ref()?, self.placement.as_ref()?);
        let preferred = (self.membership.voters.iter())
            .filter(|voter| placement.members.contains(voter))
            .find(|voter| Some(voter.store) == placement.preferred_leader)?;
        let follower = leadership.followers.get(&preferred.replica)?;
        let progress = self.node.get_progress(preferred.replica)?;
        let is_stable = placement.version >= self.membership.version
            && follower.current_tick_count >= STABLE_TICKS
            && progress.matched_index >= leadership.get_recent_commit_index();
        is_stable.then_some(preferred.replica)
    }

    fn find_best_successor(&self, tick: u64) -> Option<ReplicaId> {
        self.find_best_voter(tick, |health| health == Health::Current)
    }

    /// Returns the voter with the longest log whose health `is_accepted`, other than this replica. An evicted one is
    /// the last resort.
    fn find_best_voter(&self, tick: u64, is_accepted: fn(Health) -> bool) -> Option<ReplicaId> {
        let voters = self.membership.voters.iter().filter(|voter| {
            voter.replica != self.address.replica && is_accepted(self.get_health(**voter, tick))
        });
        let get_matched_index =
            |id: &ReplicaId| self.node.get_progress(*id).map(|own| own.matched_index);
        voters
            .map(|voter| voter.replica)
            .max_by_key(|id| (!self.is_evicted(*id), get_matched_index(id)))
    }

    /// Returns whether this replica leads, and a current voter that is not evicted could take over.
    pub(crate) fn has_successor(&self, tick: u64) -> bool {
        self.leadership.is_some()
            && self.find_best_successor(tick).is_some_and(|successor| !self.is_evicted(successor))
    }

    pub(super) fn is_evicted(&self, replica: ReplicaId) -> bool {
        self.peers.get_peer(replica).is_some_and(|peer| peer.eviction.is_some())
    }

    fn transfer_leadership(&mut self, tick: u64, successor: ReplicaId) {
        if let Some(leadership) = &mut self.leadership
            && tick >= leadership.next_transfer_tick
        {
            leadership.next_transfer_tick = tick + TRANSFER_RETRY_TICKS;
            self.node.transfer_leadership(successor);
        }
    }

    pub(super) fn apply_membership(
        &mut self,
        context: &mut Context<M, T>,
        membership: Membership,
    ) -> Result<(), ReplicaFault> {
        let own_id = self.address.replica;
        if self.leadership.is_some()
            && membership.voters.iter().all(|voter| voter.replica != own_id)
        {
            // It was elected with its own removal in its log. raft-rs would keep leading, and panic.
            self.node.step_down();
            self.end_leadership(context);
        }
        self.node.apply_membership(&self.membership, &membership)?;
        tracing::debug!(shard = %self.address.shard, ?membership, "membership changed");
        self.membership = membership;
        self.reported_leader = None;
        self.check_peers(context);
        if self.leadership.is_some() {
            self.node.abort_leadership_transfer();
            let barrier_index = self.node.append_entries([Bytes::new()]);
            self.forget_removed_followers(context, barrier_index);
        }
        Ok(())
    }

    fn forget_removed_followers(&mut self, context: &mut Context<M, T>, barrier_index: u64) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.membership_barrier_index = barrier_index;
        let is_removed = |id: &ReplicaId| self.node.get_progress(*id).is_none();
        for (_, follower) in leadership.followers.extract_if(.., |id, _| is_removed(id)) {
            if let Some(export) = follower.export {
                export.end(&mut context.resources);
            }
        }
    }
}
