//! Finds the shards that cannot commit for a while, so that their proposals stop no other shard of the host.

use tuplelog_protocol::cluster::Member;
use tuplelog_state::StateMachine;

use super::Replica;
use crate::config::count_ticks;
use crate::context::Resources;
use crate::membership::Health;

/// A follower that has lacked an entry for this long does not count, if those on other stores keep up.
const MAX_BACKLOG_TICKS: u64 = count_ticks(5_000);

impl<M: StateMachine, T> Replica<M, T> {
    /// Returns the length of the unapplied proposals, if the replica leads and its quorum needs a voter that
    /// is silent, copies a snapshot, or is far slower than the other followers of the host.
    ///
    /// If all followers are slow, no shard is blocked: back-pressure then costs less than refused uploads.
    pub fn measure_blocked_bytes(&self, resources: &Resources) -> Option<u64> {
        let (leadership, tick) = (self.leadership.as_ref()?, resources.tick);
        let is_advancing = |voter: &Member| {
            let Some(follower) = leadership.followers.get(&voter.replica) else { return true };
            let is_late = resources.has_few_late_followers
                && resources.has_punctual_follower
                && follower.backlog.is_some_and(|(_, start)| tick - start >= MAX_BACKLOG_TICKS);
            !is_late
                && self.get_health(*voter, tick) != Health::Silent
                && (self.node.get_progress(voter.replica))
                    .is_some_and(|progress| progress.next_index >= self.node.get_first_index())
        };
        // A slow follower ends a backlog now and then, which must not let the shard fill the host again.
        (resources.is_shard_overloaded(self.address.shard)
            || !self.membership.is_quorum(is_advancing))
        .then(|| leadership.proposals.sum_lengths())
    }
}
