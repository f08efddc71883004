//! Servers and placements, as the control shard stores them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{PlacementVersion, ReplicaId, ShardId, StoreId};
use crate::stored::chunk::CheckpointShards;
use crate::stored::format::AddedIn;

/// A cluster gets no more chunk and checkpoint shards than this for the sake of its repairs.
const MAX_REPAIR_SHARD_COUNT: u32 = 240;

/// By default no cluster is sized to grow beyond this many servers. Each recovery, checkpoint and scatter
/// costs in proportion to the tuple shards; see `journal/growth.md`.
const MAX_DEFAULT_GROWTH: u32 = 24;

/// From this size on, the members of the control shard lead no data shard. The other servers then lead
/// at most a fifth more.
pub const MIN_LARGE_SERVER_COUNT: u32 = 30;

/// What `init` chooses for a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// The shards are created, and the cluster serves, once this many servers have registered.
    pub initial_server_count: u32,
    /// The number of replicas of each shard but the control shard: 1, 3 or 5.
    pub replica_count: u32,
    /// The number of tuple shards.
    pub tuple_shard_count: u32,
    /// The number of chunk shards.
    pub chunk_shard_count: u32,
    /// A process counts as crashed when it and its agent have been silent for this long.
    pub lease: Duration,
    /// The replicas of a server are rebuilt elsewhere when it has been silent for this long.
    pub repair_delay: Duration,
    /// The number of checkpoint shards. With 0, checkpoints are on the chunk shards.
    #[serde(default, with = "AddedIn::<9>")]
    pub checkpoint_shard_count: u32,
}

fn count_leading_servers(server_count: u32) -> u32 {
    let is_large = server_count >= MIN_LARGE_SERVER_COUNT;
    server_count - if is_large { CONTROL_REPLICA_COUNT as u32 } else { 0 }
}

impl ClusterSettings {
    /// Returns the default settings for a cluster that starts with `server_count` servers.
    pub fn new(server_count: u32) -> Self {
        // Each server has up to two chunk replicas for each other one, so all share its repair. Every
        // heartbeat and every recovery costs in proportion to the shards, hence the limit.
        let chunk_shards_per_server = (2 * server_count.saturating_sub(1) / 3)
            .min(MAX_REPAIR_SHARD_COUNT / server_count.max(1))
            .max(2)
            .max(12 / server_count.max(1));
        // A third of those store checkpoints. Each server leads equally many of either kind.
        let leader_count = count_leading_servers(server_count);
        let checkpoint_shard_count = (chunk_shards_per_server / 3).max(1) * leader_count;
        Self {
            initial_server_count: server_count,
            replica_count: if server_count < 3 { 1 } else { 3 },
            tuple_shard_count: (2 * leader_count).max(12),
            chunk_shard_count: chunk_shards_per_server * leader_count - checkpoint_shard_count,
            lease: Duration::from_secs(10),
            repair_delay: Duration::from_secs(30),
            checkpoint_shard_count,
        }
    }

    /// Returns the size to which a cluster of `server_count` servers can grow by default: its largest
    /// multiple up to 3 that is at most `MAX_DEFAULT_GROWTH`, or itself.
    pub fn get_default_max_server_count(server_count: u32) -> u32 {
        server_count * (MAX_DEFAULT_GROWTH / server_count.max(1)).clamp(1, 3)
    }

    /// Adds the shards with which each of `max_server_count` servers leads two tuple shards, two chunk
    /// shards and a checkpoint shard. A space keeps its shards, so it gains only from servers that get some.
    pub fn size_for_growth(self, max_server_count: u32) -> Self {
        if max_server_count <= self.initial_server_count {
            return self;
        }
        let leader_count = count_leading_servers(max_server_count);
        Self {
            tuple_shard_count: self.tuple_shard_count.max(2 * leader_count),
            chunk_shard_count: self.chunk_shard_count.max(2 * leader_count),
            checkpoint_shard_count: self.checkpoint_shard_count.max(leader_count),
            ..self
        }
    }

    /// Iterates over the tuple, chunk and checkpoint shards.
    pub fn iter_data_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        let tuple_shards = (0..self.tuple_shard_count).map(ShardId::tuple);
        let chunk_shards = (0..self.chunk_shard_count).map(ShardId::chunk);
        tuple_shards
            .chain(chunk_shards)
            .chain((0..self.checkpoint_shard_count).map(ShardId::checkpoint))
    }

    /// Returns the shards that store the checkpoints of a new space.
    pub fn get_checkpoint_shards(&self) -> CheckpointShards {
        CheckpointShards::select(self.chunk_shard_count, self.checkpoint_shard_count)
    }
}

/// One replica of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// The Raft node id. A replica that returns to a store after it has retired has a new and higher
    /// one.
    pub replica: ReplicaId,
    /// The store that holds the replica.
    pub store: StoreId,
}

/// Where the control shard wants the replicas of one shard.
///
/// The leader of the shard changes its Raft configuration until the voters are `members`, and then
/// reports `version` as converged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    /// The shard.
    pub shard: ShardId,
    /// At version 1, `members` found the group; the control shard keeps that version until it has
    /// converged. At a later version, a new replica starts empty and waits for a snapshot.
    pub version: PlacementVersion,
    /// The intended voters, each on another store.
    pub members: Vec<Member>,
    /// Former members that may still be in the Raft configuration. They keep their data, and their
    /// stores get no new replica of this shard, until `version` has converged. Until then a later
    /// version may make one a member again, under the same id.
    pub retiring: Vec<Member>,
    /// The member that should lead when it is up to date. It can change while `version` does not.
    pub preferred_leader: Option<StoreId>,
}

/// The number of replicas of the control shard in a replicated cluster with that many servers.
pub const CONTROL_REPLICA_COUNT: usize = 5;

/// The identity and failure domain of a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerDescriptor {
    /// The data directory.
    pub store: StoreId,
    /// A new store with the name of a silent one replaces it without waiting for the repair delay.
    pub name: String,
    /// The failure domain.
    pub rack: String,
}

/// Whether a server may hold replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerState {
    /// It holds its share.
    Active,
    /// Its replicas move to other servers.
    Draining,
    /// Its replicas are rebuilt on other servers.
    Lost,
}
