//! The rack invariant: no change of members gives one rack a majority of a shard.
//!
//! Every quorum then spans two racks, so the loss of any rack loses no acknowledged write, even
//! after other losses. A shard whose next member would break the invariant waits for capacity in another
//! rack. It applies while the cluster has enough racks, and a rack counts until an operator has
//! drained or removed its servers, whether or not those are up.

use std::collections::{BTreeMap, BTreeSet};

use super::{Health, Plan, ServerIndex, ServerView, ShardPlan};

/// Returns whether `servers` can hold `replica_count` members without a majority in one rack.
pub(super) fn has_enough_racks(servers: &[ServerView], replica_count: usize) -> bool {
    let remaining = servers.iter().filter(|server| !server.is_leaving);
    count_spread_servers(remaining, replica_count / 2).0 >= replica_count
}

/// Counts `servers`, up to `rack_limit` in each rack, and their racks. A store that is being replaced
/// and its successor have one name, and count once.
pub(super) fn count_spread_servers<'a>(
    servers: impl Iterator<Item = &'a ServerView>,
    rack_limit: usize,
) -> (usize, usize) {
    let mut names_by_rack = BTreeMap::<&str, BTreeSet<&str>>::new();
    for ServerView { descriptor, .. } in servers {
        names_by_rack.entry(&descriptor.rack).or_default().insert(&descriptor.name);
    }
    let names = names_by_rack.values().flat_map(|names| names.iter().take(rack_limit));
    (BTreeSet::from_iter(names).len(), names_by_rack.len())
}

impl Plan<'_> {
    /// The invariant. A shard that already has a majority in one rack, because the cluster had fewer
    /// racks, may keep it until a further rack has capacity.
    pub(super) fn allows_members(&self, shard: &ShardPlan, members: &[ServerIndex]) -> bool {
        !self.has_enough_racks || shard.had_rack_majority || !self.has_rack_majority(members)
    }

    pub(super) fn has_rack_majority(&self, members: &[ServerIndex]) -> bool {
        (members.iter()).any(|&member| self.count_rack_peers(members, member) >= members.len() / 2)
    }

    /// Returns how many members `shard` needs beyond `members`. Those of one rack count only while
    /// they are a minority of `target_count`.
    pub(super) fn count_missing_members(
        &self,
        shard: &ShardPlan,
        members: &[ServerIndex],
    ) -> usize {
        let is_counted =
            |&index: &usize| self.has_rack_capacity(shard, &members[..index], members[index]);
        shard.target_count.saturating_sub((0..members.len()).filter(is_counted).count())
    }

    /// Returns whether `server` would count as a member of `shard` beside `members`.
    pub(super) fn has_rack_capacity(
        &self,
        shard: &ShardPlan,
        members: &[ServerIndex],
        server: ServerIndex,
    ) -> bool {
        !self.has_enough_racks || self.count_rack_peers(members, server) < shard.target_count / 2
    }

    /// Returns the racks in which `shard` awaits a server with capacity, if it lacks a member that only
    /// the invariant keeps from a server in another rack.
    pub(super) fn list_awaited_racks(&self, shard: &ShardPlan) -> BTreeSet<String> {
        let staying = self.list_members(shard, Health::Silent);
        let has_capacity = |&server: &ServerIndex| self.has_rack_capacity(shard, &staying, server);
        // A missing copy may also go to a draining server.
        let mut targets = (0..self.servers.len()).filter(|&server| {
            matches!(self.get_health(server), Health::Up | Health::Draining)
                && shard.can_add_member(server)
        });
        if self.count_missing_members(shard, &staying) == 0
            || staying.len() < shard.target_count && targets.all(|server| has_capacity(&server))
        {
            return BTreeSet::new();
        }
        let servers = (0..self.servers.len()).filter(|server| {
            !self.servers[*server].view.is_leaving
                && !staying.contains(server)
                && has_capacity(server)
        });
        servers.map(|server| self.servers[server].view.descriptor.rack.clone()).collect()
    }
}
