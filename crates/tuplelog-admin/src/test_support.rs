//! Builds the summaries that the unit tests use.

use tuplelog_protocol::cluster::{Member, Pressure, ServerDescriptor, ServerState, ShardPlacement};
use tuplelog_protocol::ids::{PlacementVersion, ReplicaId, ShardId, StoreId};
use tuplelog_protocol::inspect::{ServerSummary, ShardSummary};

pub fn create_server(id: u64) -> ServerSummary {
    ServerSummary {
        descriptor: ServerDescriptor { store: StoreId(id), name: "".into(), rack: "".into() },
        state: ServerState::Active,
        is_up: true,
        disk_fault: None,
        eviction: None,
        copied_bytes: 0,
        disk_used_bytes: 0,
        disk_capacity_bytes: 0,
        pressure: Pressure::Normal,
    }
}

/// Returns a shard on the stores 1, 2 and 3, which store 2 leads.
pub fn create_shard(current_ids: &[u64]) -> ShardSummary {
    let members = [1, 2, 3].map(|id| Member { replica: ReplicaId(id), store: StoreId(id) });
    ShardSummary {
        placement: ShardPlacement {
            shard: ShardId::CONTROL,
            version: PlacementVersion(2),
            members: members.into(),
            retiring: Vec::new(),
            preferred_leader: None,
        },
        leader: Some(StoreId(2)),
        voters: members.map(|member| member.store).into(),
        current_voters: current_ids.iter().copied().map(StoreId).collect(),
        target_replica_count: 3,
        joint_voters: None,
        awaited_racks: Vec::new(),
    }
}
