//! The share of a checkpoint that each server stores.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::{ShardKind, StoreId};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_state::control::Cluster;

#[derive(Default)]
pub(in crate::control) struct ChunkShares {
    shard_count: u64,
    replica_counts: BTreeMap<StoreId, u64>,
}

impl ChunkShares {
    pub fn new(cluster: &Cluster) -> Self {
        let mut shares = Self::default();
        for (_, record) in cluster.placements().iter().filter(|(id, _)| id.kind == ShardKind::Chunk)
        {
            shares.shard_count += 1;
            record.stores().for_each(|store| *shares.replica_counts.entry(store).or_default() += 1);
        }
        shares
    }

    /// Returns the bytes of checkpoints of which `store` gets `byte_count`, unless it gets none.
    pub fn scale_to_cluster(&self, store: StoreId, byte_count: u64) -> Option<u64> {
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
