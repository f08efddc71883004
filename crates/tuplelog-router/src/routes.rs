//! What a router believes about leaders and servers, and its choice among servers.

use std::time::Instant;

use rustc_hash::FxHashMap;
use tuplelog_protocol::cluster::ShardRoute;
use tuplelog_protocol::ids::{ShardId, StoreId, Term};

use crate::failure_detector::FailureDetector;

#[derive(Debug)]
pub(crate) struct Routes {
    shards: FxHashMap<ShardId, ShardRoute>,
    /// The number of `shards` that each server leads, unless that is 0.
    leadership_counts: FxHashMap<StoreId, u32>,
    servers: Vec<StoreId>,
    replica_rotation: usize,
    /// A counter that other choices also advanced could skip the same servers in every round.
    server_rotation: usize,
}

impl Routes {
    pub fn new(rotation: usize) -> Self {
        Self {
            shards: FxHashMap::default(),
            leadership_counts: FxHashMap::default(),
            servers: Vec::new(),
            replica_rotation: rotation,
            server_rotation: rotation,
        }
    }

    pub fn get(&self, shard: ShardId) -> Option<&ShardRoute> {
        self.shards.get(&shard)
    }

    pub fn get_leader(&self, shard: ShardId) -> Option<(StoreId, Term)> {
        let route = self.shards.get(&shard)?;
        Some((route.leader?, route.term))
    }

    /// Returns whether the known shards have at least `count` leaders.
    pub fn has_leaders(&self, count: usize) -> bool {
        self.leadership_counts.len() >= count
    }

    /// Returns whether `store` leads no shard although three in four servers do. A dead or evicted server
    /// loses its leaderships seconds before the routes omit it, and a new client has no failure to go by.
    fn lacks_leadership(&self, store: StoreId) -> bool {
        4 * self.leadership_counts.len() >= 3 * self.servers.len().max(4)
            && !self.leadership_counts.contains_key(&store)
    }

    fn count_leader_change(&mut self, previous: Option<StoreId>, successor: Option<StoreId>) {
        if let Some(store) = successor {
            *self.leadership_counts.entry(store).or_default() += 1;
        }
        if let Some(store) = previous {
            let count = self.leadership_counts.get_mut(&store).expect("each leader is counted");
            *count -= 1;
            if *count == 0 {
                self.leadership_counts.remove(&store);
            }
        }
    }

    pub fn get_servers(&self) -> &[StoreId] {
        &self.servers
    }

    pub fn set_servers(&mut self, servers: Vec<StoreId>) {
        self.servers = servers;
    }

    /// Adopts `route` unless a better one is known. Only a leader itself can replace its route by one
    /// without a leader: a replica that lost an election may have a higher term than the live leader.
    pub fn update(&mut self, from: StoreId, route: ShardRoute) {
        let is_better = self.get_leader(route.shard).is_none_or(|(leader, term)| {
            route.term >= term && (route.leader.is_some() || leader == from)
        });
        if is_better {
            let successor = route.leader;
            let previous = self.shards.insert(route.shard, route);
            self.count_leader_change(previous.and_then(|route| route.leader), successor);
        }
    }

    pub fn forget_leader(&mut self, shard: ShardId, store: StoreId) {
        if let Some(route) = self.shards.get_mut(&shard) {
            let previous = route.leader.take_if(|leader| *leader == store);
            self.count_leader_change(previous, None);
        }
    }

    /// Chooses the replicas of `shard` in turn.
    pub fn choose_replica(
        &mut self,
        detector: &FailureDetector,
        now: Instant,
        shard: ShardId,
    ) -> Option<StoreId> {
        self.replica_rotation = self.replica_rotation.wrapping_add(1);
        Self::choose_among(detector, now, &self.shards.get(&shard)?.replicas, self.replica_rotation)
    }

    /// Chooses in turn among the replicas of `shard` that lead, are not slow and have no unresolved failure. A route
    /// lists a dead follower until its leader changes, and each attempt at it would cost a call its timeout.
    /// One that `is_congested` comes last, because its link limits the calls of all processes.
    pub fn choose_responsive_replica(
        &mut self,
        detector: &FailureDetector,
        now: Instant,
        shard: ShardId,
        prefers_leader: bool,
        is_congested: impl Fn(StoreId) -> bool,
    ) -> Option<StoreId> {
        let route = self.shards.get(&shard)?;
        let is_responsive = |store: &StoreId| {
            !detector.has_unresolved_failure(*store)
                && !detector.is_slow(now, *store)
                && !self.lacks_leadership(*store)
        };
        if prefers_leader && route.leader.is_some_and(|leader| is_responsive(&leader)) {
            return route.leader;
        }
        let responsive = route.replicas.iter().copied().filter(is_responsive);
        let has_alternative = responsive.clone().any(|store| !is_congested(store));
        let mut responsive = responsive.filter(|store| !has_alternative || !is_congested(*store));
        let index =
            self.replica_rotation.wrapping_add(1).checked_rem(responsive.clone().count())?;
        let replica = responsive.nth(index);
        self.replica_rotation = self.replica_rotation.wrapping_add(1);
        replica
    }

    /// Chooses the discovered servers in turn.
    pub fn choose_server(&mut self, detector: &FailureDetector, now: Instant) -> Option<StoreId> {
        self.server_rotation = self.server_rotation.wrapping_add(1);
        Self::choose_among(detector, now, &self.servers, self.server_rotation)
    }

    fn choose_among(
        detector: &FailureDetector,
        now: Instant,
        stores: &[StoreId],
        rotation: usize,
    ) -> Option<StoreId> {
        let (before, after) = stores.split_at(rotation.checked_rem(stores.len())?);
        let rotated = after.iter().chain(before).copied();
        let mut trusted = rotated.filter(|&store| !detector.is_suspected(now, store));
        let fast = trusted.clone().find(|&store| !detector.is_slow(now, store));
        fast.or_else(|| trusted.next()).or(Some(after[0]))
    }
}
