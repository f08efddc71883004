//! Servers and placements, as the control shard stores them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use tuplelog_protocol::ids::{PlacementVersion, ReplicaId, ShardId, StoreId};

/// What `init` chooses for a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// The shards are created, and the cluster serves, once this many servers have registered.
    pub initial_server_count: u32,
    /// The number of replicas of each tuple and chunk shard: 1, 3 or 5.
    pub replica_count: u32,
    /// The number of tuple shards.
    pub tuple_shard_count: u32,
    /// The number of chunk shards.
    pub chunk_shard_count: u32,
    /// A process counts as crashed when it and its agent have been silent for this long.
    pub lease: Duration,
    /// The replicas of a server are rebuilt elsewhere when it has been silent for this long.
    pub repair_delay: Duration,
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
