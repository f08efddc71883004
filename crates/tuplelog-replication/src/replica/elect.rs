//! Decides when a replica campaigns.

use tuplelog_state::StateMachine;

use super::Replica;
use crate::config::ELECTION_TICKS;
use crate::consensus::Role;
use crate::context::Context;
use crate::job::ReplicaFault;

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
    fn record_term(&mut self, term: u64, has_leader: bool) {
        let is_new_term = self.last_term.replace(term).is_some_and(|last| last != term);
        self.leaderless_term_count = match has_leader {
            false => self.leaderless_term_count + u32::from(is_new_term),
            true => 0,
        };
    }

    fn get_factor(&self) -> usize {
        1 << self.leaderless_term_count.saturating_sub(1).min(MAX_BACKOFF_EXPONENT)
    }
}

impl<M: StateMachine, T> Replica<M, T> {
    pub(super) fn tick_node(&mut self, context: &mut Context<M, T>) -> Result<(), ReplicaFault> {
        self.node.handle_tick()?;
        let has_leader = self.node.get_leader().is_some();
        let is_vote_durable =
            self.writes.vote_ticket <= context.resources.store.get_durable_ticket();
        self.election_backoff.record_term(self.node.get_term(), has_leader);
        if !has_leader && !is_vote_durable {
            // The vote or its request has not left yet, so a slow disk must not use up the timeout.
            self.node.set_election_ticks(0);
        }
        // A replica on an evicted server lets the others campaign first.
        let delay_ticks = context.resources.eviction.map_or(0, |_| *ELECTION_TICKS.end());
        if self.node.get_election_ticks() >= self.get_election_timeout_ticks() + delay_ticks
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
        let leader = self.node.get_leader();
        let mut followers =
            self.membership.voters.iter().filter(|voter| Some(voter.replica) != leader);
        match followers.position(|voter| voter.replica == self.address.replica) {
            Some(turn) if leader.is_some() => ELECTION_TICKS.start() + 1 + 2 * turn,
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
            && let Some((leader, message)) = self.timeout_now.take()
        {
            self.node.handle_message(leader, message)?;
        } else if self.node.get_role() == Role::Follower && self.is_first_candidate(context) {
            self.campaign(context)?;
        }
        self.update_leadership(context);
        Ok(())
    }

    /// Returns whether the replica is the sole voter, or the preferred leader of a new group.
    fn is_first_candidate(&self, context: &Context<M, T>) -> bool {
        let is_preferred = (self.placement.as_ref())
            .is_some_and(|placement| placement.preferred_leader == Some(context.store_id));
        self.node.get_leader().is_none()
            && (self.membership.voters.len() == 1 || (self.node.get_term() == 1 && is_preferred))
    }

    /// A candidate must know its membership, so it has applied all that is committed. raft-rs also
    /// asserts that a new leader has persisted its whole log.
    fn can_campaign(&self) -> bool {
        self.is_admitted()
            && !self.node.is_leader()
            && self.node.is_voter()
            && self.applied_index == self.node.get_commit_index()
            && self.node.get_persisted_index() == self.node.get_last_index()
    }

    fn campaign(&mut self, context: &mut Context<M, T>) -> Result<(), ReplicaFault> {
        if !self.can_campaign() {
            return Ok(());
        }
        self.election_timeout_ticks = context.rng.usize(ELECTION_TICKS);
        self.node.start_campaign()
    }
}
