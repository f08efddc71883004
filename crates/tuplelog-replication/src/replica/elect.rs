//! Decides when a replica campaigns.

use raft::StateRole;
use tuplelog_state::StateMachine;

use super::Replica;
use crate::config::ELECTION_TICKS;
use crate::context::Context;
use crate::job::{ReplicaFault, catch_panic};

/// Election timeouts double at most this often, which lets voters take 9 s for a sync.
const MAX_BACKOFF_EXPONENT: u32 = 4;

/// Doubles the election timeout with each term that ends without a leader, so that it comes to
/// exceed the time in which votes are synced and delivered. Voters count those terms as candidates
/// do. A failed pre-vote starts no term, so a partition causes no backoff.
#[derive(Default)]
pub(super) struct ElectionBackoff {
    last_term: Option<u64>,
    /// The terms that have started since the replica last had a leader.
    leaderless_term_count: u32,
}

impl ElectionBackoff {
    fn record_term(&mut self, term: u64, leader_id: u64) {
        let is_new_term = self.last_term.replace(term).is_some_and(|last| last != term);
        self.leaderless_term_count = match leader_id {
            raft::INVALID_ID => self.leaderless_term_count + u32::from(is_new_term),
            _ => 0,
        };
    }

    fn get_factor(&self) -> usize {
        1 << self.leaderless_term_count.saturating_sub(1).min(MAX_BACKOFF_EXPONENT)
    }
}

impl<M: StateMachine, T> Replica<M, T> {
    pub(super) fn tick_node(&mut self, context: &mut Context<M, T>) -> Result<(), ReplicaFault> {
        catch_panic(|| self.node.tick())?;
        let raft = &mut self.node.raft;
        let is_vote_durable =
            self.writes.vote_ticket <= context.resources.store.get_durable_ticket();
        self.election_backoff.record_term(raft.term, raft.leader_id);
        if raft.leader_id == raft::INVALID_ID && !is_vote_durable {
            // The vote or its request has not left yet, so a slow disk must not use up the timeout.
            raft.election_elapsed = 0;
        }
        // A replica on an evicted server lets the others campaign first.
        let delay_ticks = context.resources.eviction.map_or(0, |_| *ELECTION_TICKS.end());
        if self.node.raft.election_elapsed >= self.get_election_timeout_ticks() + delay_ticks
            || self.is_first_candidate(context)
        {
            self.campaign(context)?;
        }
        Ok(())
    }

    /// The followers of a leader campaign in turn, which is sooner than at random and splits no vote.
    /// Their ticks differ in phase, so the first waits one more than the others trust the leader, and
    /// the turns are two apart. Later rounds have no leader, and draw their timeouts.
    fn get_election_timeout_ticks(&self) -> usize {
        let raft = &self.node.raft;
        let mut followers =
            self.membership.voters.iter().filter(|voter| voter.replica.0 != raft.leader_id);
        match followers.position(|voter| voter.replica.0 == raft.id) {
            Some(turn) if raft.leader_id != raft::INVALID_ID => {
                ELECTION_TICKS.start() + 1 + 2 * turn
            }
            _ => self.election_timeout_ticks * self.election_backoff.get_factor(),
        }
    }

    /// Campaigns without a timeout if the leader asked for it, or if no other replica is expected to.
    pub(super) fn campaign_if_requested(
        &mut self,
        context: &mut Context<M, T>,
    ) -> Result<(), ReplicaFault> {
        if self.timeout_now.is_some()
            && self.can_campaign()
            && let Some(message) = self.timeout_now.take()
        {
            catch_panic(|| self.node.step(message)).map(drop)?;
        } else if self.node.raft.state == StateRole::Follower && self.is_first_candidate(context) {
            self.campaign(context)?;
        }
        self.update_leadership(context);
        Ok(())
    }

    /// Returns whether the replica is the sole voter, or the preferred leader of a new group.
    fn is_first_candidate(&self, context: &Context<M, T>) -> bool {
        let is_preferred = (self.placement.as_ref())
            .is_some_and(|placement| placement.preferred_leader == Some(context.store_id));
        let raft = &self.node.raft;
        raft.leader_id == raft::INVALID_ID
            && (self.membership.voters.len() == 1 || (raft.term == 1 && is_preferred))
    }

    /// A candidate must know its membership, so it has applied all that is committed. raft-rs also
    /// asserts that a new leader has persisted its whole log.
    fn can_campaign(&self) -> bool {
        let raft = &self.node.raft;
        self.is_admitted()
            && raft.state != StateRole::Leader
            && raft.promotable()
            && self.applied_index == raft.raft_log.committed
            && raft.raft_log.persisted == raft.raft_log.last_index()
    }

    fn campaign(&mut self, context: &mut Context<M, T>) -> Result<(), ReplicaFault> {
        if !self.can_campaign() {
            return Ok(());
        }
        self.node.raft.election_elapsed = 0;
        self.election_timeout_ticks = context.rng.usize(ELECTION_TICKS);
        catch_panic(|| self.node.campaign()).map(drop)
    }
}
