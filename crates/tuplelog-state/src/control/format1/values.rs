//! The structs that the commands and the snapshots of format 1 contain.

use std::time::Duration;

use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, CallHash, Digest, Incarnation, PlacementVersion, ProcessId, ShardId,
    SpaceId, StoreId,
};
use tuplelog_protocol::job::ExitCause;
use tuplelog_protocol::space::KeyDeclaration;
use tuplelog_protocol::{chunk, cluster, control, job, space};

use super::migration::{Migrate, define_frozen_structs};
use crate::control::command;

define_frozen_structs! {
    SpaceLimits => space::SpaceLimits {
        replay_budget: Duration,
        retention_limit_bytes: u64,
    }
    SpaceSettings => space::SpaceSettings {
        key_declarations: Vec<KeyDeclaration>,
        chunk_threshold_bytes: u32,
        limits: SpaceLimits,
    }
    Space => space::Space {
        id: SpaceId,
        name: String,
        tuple_shard_count: u32,
        chunk_shard_count: u32,
        tag_spread: u32,
        settings: SpaceSettings,
    }
    CheckpointManifest => chunk::CheckpointManifest {
        mark: CheckpointMark,
        call_hash: CallHash,
        length: u64,
        digest: Digest,
    }
    Open => control::Open {
        space: String,
        space_settings: SpaceSettings,
        name: String,
        expected_incarnation: Incarnation,
        token: u64,
        assignment: Option<AssignmentEpoch>,
    }
    Launch => job::Launch {
        command: Vec<String>,
        environment: Vec<(String, String)>,
        working_directory: Option<String>,
    }
    ProcessGroup => job::ProcessGroup {
        name: String,
        count: u32,
        launch: Launch,
    }
    JobSpec => job::JobSpec {
        space: String,
        space_settings: SpaceSettings,
        groups: Vec<ProcessGroup>,
        output_directory: Option<String>,
        max_failure_count: u32,
    } + { uses_standbys: false, progress_timeout: None }
    AgentDescriptor => job::AgentDescriptor {
        id: AgentId,
        name: String,
        rack: String,
        slot_count: u32,
        spare_slot_count: u32,
    }
    ExitReport => job::ExitReport {
        process: ProcessId,
        epoch: AssignmentEpoch,
        cause: ExitCause,
        output_tail: String,
    }
    ClusterSettings => cluster::ClusterSettings {
        initial_server_count: u32,
        replica_count: u32,
        tuple_shard_count: u32,
        chunk_shard_count: u32,
        lease: Duration,
        repair_delay: Duration,
    }
    ServerDescriptor => cluster::ServerDescriptor {
        store: StoreId,
        name: String,
        rack: String,
    }
    ShardPlacement => cluster::ShardPlacement {
        shard: ShardId,
        version: PlacementVersion,
        members: Vec<Member>,
        retiring: Vec<Member>,
        preferred_leader: Option<StoreId>,
    }
    LeaseExpiry => command::LeaseExpiry {
        lost_agents: Vec<AgentId>,
        lost_assignments: Vec<(ProcessId, AssignmentEpoch)>,
        forgotten_agents: Vec<AgentId>,
    }
    PlacementChange => command::PlacementChange {
        shard: ShardId,
        base_version: PlacementVersion,
        stores: Vec<StoreId>,
        preferred_leader: Option<StoreId>,
    }
}
