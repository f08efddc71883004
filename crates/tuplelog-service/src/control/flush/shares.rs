//! The share of a checkpoint that each server stores.

use std::collections::BTreeMap;

use tuplelog_protocol::cluster::DiskCapacity;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_state::control::Cluster;

use super::budget::ClusterDiskCapacity;

#[derive(Default)]
pub(in crate::control) struct ChunkShares {
    shard_count: u64,
    replica_counts: BTreeMap<StoreId, u64>,
}

impl ChunkShares {
    pub fn new(cluster: &Cluster) -> Self {
        let mut shares = Self::default();
        let kind = cluster.settings().map(|settings| settings.get_checkpoint_shards().kind);
        for (_, record) in cluster.placements().iter().filter(|(id, _)| Some(id.kind) == kind) {
            shares.shard_count += 1;
            record.stores().for_each(|store| *shares.replica_counts.entry(store).or_default() += 1);
        }
        shares
    }

    /// Returns the capacity at which the first of `capacities` is full.
    pub fn combine_capacities(
        &self,
        capacities: impl Iterator<Item = (StoreId, DiskCapacity)>,
        max_checkpoint_bytes: u64,
    ) -> ClusterDiskCapacity {
        let scale_capacity = |(store, disk): (StoreId, DiskCapacity)| {
            let scale = |byte_count| self.scale_to_cluster(store, byte_count);
            let share_bytes = self.compute_max_share_bytes(store, max_checkpoint_bytes);
            Some(ClusterDiskCapacity {
                checkpoint_bytes: scale(disk.checkpoint_bytes)?,
                protected_bytes: scale(disk.checkpoint_bytes.saturating_sub(disk.put_bytes))?,
                durable_bytes: scale(disk.checkpoint_bytes.saturating_sub(disk.garbage_bytes))?,
                has_checkpoint_reserve: disk.checkpoint_reserve_bytes >= share_bytes,
            })
        };
        capacities
            .filter_map(scale_capacity)
            .reduce(ClusterDiskCapacity::intersect)
            .unwrap_or_default()
    }

    /// Returns more than an empty cluster could store, if every store has reported a quota. It takes
    /// the largest, because the shards can continue without a small store.
    pub fn combine_quotas(
        &self,
        get_disk_capacity: impl Fn(StoreId) -> Option<DiskCapacity>,
    ) -> Option<u64> {
        let quotas = (self.replica_counts.keys())
            .map(|&store| self.scale_to_cluster(store, get_disk_capacity(store)?.quota_bytes?));
        quotas.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// Returns the bytes of checkpoints of which `store` gets `byte_count`, unless it gets none.
    fn scale_to_cluster(&self, store: StoreId, byte_count: u64) -> Option<u64> {
        Some(byte_count.saturating_mul(self.shard_count) / self.replica_counts.get(&store)?)
    }

    /// Returns the most that `store` gets of one checkpoint, whose chunks go to the shards in turn.
    pub fn compute_max_share_bytes(&self, store: StoreId, length: u64) -> u64 {
        self.replica_counts.get(&store).map_or(0, |replica_count| {
            let shard_bytes =
                length.div_ceil(self.shard_count).next_multiple_of(CHUNK_BYTES as u64);
            length.min(shard_bytes * replica_count)
        })
    }
}
