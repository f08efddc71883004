//! The snapshots of format 1.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::call::LastCall;
use tuplelog_protocol::codec::DecodeError;
use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, FeedVersion, Incarnation, JobId, MapVersion, ProcessId, ReplicaId,
    Sequence, ShardId, SpaceId, StoreId,
};
use tuplelog_protocol::inspect::{ProcessState, ServerState};
use tuplelog_protocol::job::JobState;

use super::migration::{Migrate, define_frozen_structs};
use super::values::{
    AgentDescriptor, CheckpointManifest, ClusterSettings, ProcessGroup, ServerDescriptor,
    ShardPlacement, Space,
};
use crate::control::agents::SlotKind;
use crate::control::failures::Failure;
use crate::control::feed::Change;
use crate::control::jobs::LaunchSource;
use crate::control::{self, agents, cluster, failures, feed, finished, jobs, processes, spaces};
use crate::versioned::decode_snapshot;

/// Decodes a snapshot of format 1, and migrates it.
pub(in crate::control) fn decode_tables(snapshot: &Bytes) -> Result<control::Tables, DecodeError> {
    decode_snapshot(snapshot, 1).map(Tables::migrate)
}

define_frozen_structs! {
    Tables => control::Tables {
        cluster: Cluster,
        spaces: Spaces,
        last_process: ProcessId,
        processes: BTreeMap<ProcessId, Process>,
        finished: FinishedTable,
        jobs: Jobs,
        agents: Agents,
        feed: Feed,
    }
    Cluster => cluster::Cluster {
        settings: Option<ClusterSettings>,
        is_initialized: bool,
        servers: BTreeMap<StoreId, Server>,
        removed_servers: BTreeMap<StoreId, ServerDescriptor>,
        placements: BTreeMap<ShardId, PlacementRecord>,
        last_replica: ReplicaId,
        map_version: MapVersion,
    }
    Server => cluster::Server {
        descriptor: ServerDescriptor,
        state: ServerState,
    }
    PlacementRecord => cluster::PlacementRecord {
        placement: ShardPlacement,
        is_converged: bool,
        joining: Vec<StoreId>,
    }
    Spaces => spaces::Spaces {
        last_id: SpaceId,
        records: BTreeMap<SpaceId, SpaceRecord>,
        ids: BTreeMap<String, SpaceId>,
    }
    SpaceRecord => spaces::SpaceRecord {
        space: Space,
        process_ids: RangeSet<u64>,
    }
    Process => processes::Process {
        space: SpaceId,
        name: Arc<str>,
        state: ProcessState,
        incarnation: Incarnation,
        open_token: Option<u64>,
        checkpoint: Option<CheckpointManifest>,
        last_call: LastCall,
        replay: Option<RecoveryProgress>,
        job: Option<JobId>,
        launch: Option<LaunchSource>,
        agent: Option<AgentId>,
        epoch: AssignmentEpoch,
        restarted_epoch: Option<AssignmentEpoch>,
        is_displaced: bool,
        failures: FailureCounter,
    } + { standby_agent: None, standby_epoch: AssignmentEpoch(0), stopped_incarnation: Incarnation(0), lineage: Default::default() }
    FailureCounter => failures::FailureCounter {
        frontier: Sequence,
        settled_weight: u64,
        provisional_weight: u64,
        last_failure: Option<Box<Failure>>,
    } + { settled_counts: BTreeMap::new(), provisional_agent: None }
    FinishedTable => finished::FinishedTable {
        pages: BTreeMap<u64, Arc<Vec<FinishedProcess>>>,
        length: usize,
    }
    FinishedProcess => finished::FinishedProcess {
        id: ProcessId,
        space: SpaceId,
        name: Arc<str>,
        incarnation: Incarnation,
        job: Option<JobId>,
        late_failure: Option<Box<Failure>>,
    }
    Jobs => jobs::Jobs {
        last_id: JobId,
        records: BTreeMap<JobId, Job>,
        ids_by_token: BTreeMap<u64, JobId>,
        suspensions: BTreeMap<JobId, Suspension>,
    }
    Job => jobs::Job {
        space: SpaceId,
        state: JobState,
        revision: u64,
        groups: Arc<[ProcessGroup]>,
        output_directory: Option<String>,
        max_failure_count: u32,
        process_ids: RangeSet<u64>,
        remaining: BTreeSet<ProcessId>,
        process_count: u64,
        finished_count: u64,
        pending_count: u64,
        restart_count: u64,
    } + { uses_standbys: false, progress_timeout: None }
    Suspension => jobs::Suspension {
        timeout: Duration,
        awaited: BTreeSet<ProcessId>,
    }
    Agent => agents::Agent {
        descriptor: AgentDescriptor,
        is_lost: bool,
        list_version: u64,
        processes: BTreeMap<ProcessId, usize>,
        list_bytes: usize,
        index_in_rack: u64,
    } + { standbys: BTreeMap::new(), is_draining: false, quarantine_reasons: BTreeMap::new(), quarantine_count: 0 }
    Feed => feed::Feed {
        version: FeedVersion,
        changes: BTreeMap<FeedVersion, Change>,
        checkpoint_versions: BTreeMap<ProcessId, FeedVersion>,
        end_versions: VecDeque<FeedVersion>,
        compacted_version: FeedVersion,
        finished: RangeSet<u64>,
        deleted_spaces: Vec<SpaceId>,
    }
}

/// The kind of the next free slot of an agent, its process count, its `index_in_rack` and its id.
pub(super) type FreeSlot = (SlotKind, usize, u64, AgentId);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Agents {
    records: BTreeMap<AgentId, Agent>,
    rack_sizes: BTreeMap<String, u64>,
    last_list_version: u64,
    /// It follows from `records`, so the migration drops it.
    free_slots: BTreeSet<FreeSlot>,
    queue: BTreeSet<(SlotKind, JobId, ProcessId)>,
}

impl Migrate for Agents {
    type Current = agents::Agents;

    fn migrate(self) -> Self::Current {
        let Self { records, rack_sizes, last_list_version, queue, .. } = self;
        let records = records.migrate();
        agents::Agents { records, rack_sizes, last_list_version, queue, ..Default::default() }
    }
}
