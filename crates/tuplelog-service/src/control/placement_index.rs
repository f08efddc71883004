//! The placements by server, so that the cost of a heartbeat does not grow with the number of shards.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::{MapVersion, ShardId, ShardKind, StoreId};
use tuplelog_state::control::{Cluster, PlacementRecord};

#[derive(Default)]
pub(super) struct PlacementIndex {
    version: MapVersion,
    /// The shards of which each store is a member.
    memberships: BTreeMap<StoreId, Vec<ShardId>>,
    /// Those from which it is retiring.
    retirements: BTreeMap<StoreId, Vec<ShardId>>,
    /// Indexed by `ShardKind`.
    shard_counts: [usize; ShardKind::ALL.len()],
}

impl PlacementIndex {
    /// Rebuilds the index if `cluster` has changed.
    pub fn refresh_index(&mut self, cluster: &Cluster) {
        if self.version == cluster.map_version() {
            return;
        }
        *self = Self { version: cluster.map_version(), ..Self::default() };
        for (&shard, PlacementRecord { placement, .. }) in cluster.placements() {
            self.shard_counts[shard.kind as usize] += 1;
            for member in &placement.members {
                self.memberships.entry(member.store).or_default().push(shard);
            }
            for member in &placement.retiring {
                self.retirements.entry(member.store).or_default().push(shard);
            }
        }
    }

    /// Iterates over the stores that are a member of any shard.
    pub fn iter_stores(&self) -> impl Iterator<Item = StoreId> {
        self.memberships.keys().copied()
    }

    pub fn get_memberships(&self, store: StoreId) -> &[ShardId] {
        self.memberships.get(&store).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the shards of which `store` is a member or a retiring member.
    pub fn iter_replicas(&self, store: StoreId) -> impl Iterator<Item = ShardId> {
        let retirements = self.retirements.get(&store).into_iter().flatten();
        self.get_memberships(store).iter().chain(retirements).copied()
    }

    /// Returns the thousandths of the data shards of one kind of which `store` is a member, for the kind with most.
    pub fn measure_stored_share(&self, store: StoreId) -> u64 {
        let measure = |kind| {
            let own = self.get_memberships(store).iter().filter(|shard| shard.kind == kind);
            (1000 * own.count()).div_ceil(self.shard_counts[kind as usize].max(1)) as u64
        };
        measure(ShardKind::Tuple).max(measure(ShardKind::Chunk)).max(measure(ShardKind::Checkpoint))
    }
}
