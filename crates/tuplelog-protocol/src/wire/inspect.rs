//! Read-only reports for operators.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::admission::Shortfall;
use crate::call::{Access, CheckpointMark, Match};
use crate::chunk::CheckpointManifest;
use crate::chunk::{ChunkId, ChunkOwner};
use crate::cluster::{ClusterSettings, Pressure, ServerDescriptor, ShardPlacement, WorkerActivity};
use crate::control::{RecoveryProgress, SuspensionRequester};
use crate::ensemble::EnsembleSummary;
use crate::flush::FlushStatus;
use crate::gang::{Resources, WorkerShape};
use crate::health::{BrokenLink, DiskFault, EvictionCause};
use crate::ids::{
    AgentId, AssignmentEpoch, FeedVersion, Incarnation, JobId, LogIndex, ProcessId, Sequence,
    SpaceId, StoreId, TupleId,
};
use crate::job::{AgentDescriptor, ExitCause, JobState, StreamPosition};
use crate::key::{TemplateKey, TupleKey};
use crate::peer::CopyHeader;
use crate::recovery_time::RecoveryTargetStatus;
pub use crate::stored::cluster::ServerState;
pub use crate::stored::job::ProcessState;

/// What the control leader knows of servers, agents and shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The settings of the cluster.
    pub settings: ClusterSettings,
    /// Whether every shard has been created at its full replica count, so that `open` is served.
    pub is_initialized: bool,
    /// Every server.
    pub servers: Vec<ServerSummary>,
    /// The servers that an operator removed. Their heartbeats are ignored until they are activated.
    pub removed_servers: Vec<ServerDescriptor>,
    /// The links that clients or servers report as broken, in order.
    pub broken_links: Vec<BrokenLink>,
    /// For how long this control leader has known every server to be idle.
    pub idle_time: Duration,
    /// Every agent.
    pub agents: Vec<AgentSummary>,
    /// Every group that has spares.
    pub spares: Vec<SpareSummary>,
    /// For each agent whose checkpoints lack peer copies, why, and for each worker whose checkpoint lacks a
    /// part, which stream has yet to save that.
    pub peer_checkpoint_warnings: Vec<String>,
    /// Each space whose workers save peer checkpoints.
    pub recovery_targets: Vec<RecoveryTargetStatus>,
    /// Every shard.
    pub shards: Vec<ShardSummary>,
    /// The flushes of checkpoints.
    pub flushes: FlushStatus,
    /// The newest version of the control feed.
    pub feed_version: FeedVersion,
}

/// The spares of one group on all agents.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpareSummary {
    /// The job.
    pub job: JobId,
    /// The name of the group.
    pub group: String,
    /// The spares that the agents should keep.
    pub expected_count: u64,
    /// Those that are starting, or wait in `open`.
    pub running_count: u64,
    /// The agents that have given up, because their spares keep exiting.
    pub failed_agent_count: u64,
    /// The name of one of them, and the last exit there.
    pub failure: Option<String>,
}

/// One server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerSummary {
    /// Its identity.
    pub descriptor: ServerDescriptor,
    /// Whether it may hold replicas.
    pub state: ServerState,
    /// Whether a recent heartbeat has arrived.
    pub is_up: bool,
    /// What is wrong with its disk, if anything is.
    pub disk_fault: Option<DiskFault>,
    /// Why its leaders are evicted, if they are.
    pub eviction: Option<EvictionCause>,
    /// The bytes that repairs, moves and catch-ups have copied to it since it started.
    pub copied_bytes: u64,
    /// The bytes that its store occupies.
    pub disk_used_bytes: u64,
    /// The bytes that its store may occupy.
    pub disk_capacity_bytes: u64,
    /// How close it is to its limits.
    pub pressure: Pressure,
}

/// One agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentSummary {
    /// Its identity.
    pub descriptor: AgentDescriptor,
    /// Whether its lease is valid.
    pub is_up: bool,
    /// The number of processes that are assigned to it.
    pub process_count: u32,
    /// The slots that they and its standbys occupy.
    pub used_slot_count: u32,
    /// What they have reserved.
    pub used_resources: Resources,
    /// Those of its processes that need more than one slot.
    pub shapes: Vec<(ProcessId, WorkerShape)>,
    /// Whether an operator has drained it.
    pub is_draining: bool,
    /// Whether its links are bad now, so that its workers move.
    pub is_blamed: bool,
    /// Why it gets processes last, if it does.
    pub quarantine_reason: Option<String>,
}

/// One shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSummary {
    /// Where its replicas should be.
    pub placement: ShardPlacement,
    /// Its leader, if one has reported recently.
    pub leader: Option<StoreId>,
    /// The voters that this leader knows. During a move they differ from the members of `placement`.
    pub voters: Vec<StoreId>,
    /// During a joint change, the two sets of which `voters` is the union.
    pub joint_voters: Option<Box<[Vec<StoreId>; 2]>>,
    /// The voters that respond and are up to date.
    pub current_voters: Vec<StoreId>,
    /// The number of voters that it should have.
    pub target_replica_count: u32,
    /// The racks in which it awaits a server with capacity, because any other would get its majority.
    pub awaited_racks: Vec<String>,
}

impl ShardSummary {
    /// Returns whether the selected voters can elect a leader and commit.
    pub fn is_quorum(&self, is_selected: impl Fn(&StoreId) -> bool) -> bool {
        let sets =
            self.joint_voters.as_deref().map_or(std::slice::from_ref(&self.voters), |sets| sets);
        sets.iter().all(|set| 2 * set.iter().filter(|store| is_selected(store)).count() > set.len())
    }
}

/// One job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSummary {
    /// The job.
    pub id: JobId,
    /// Counts the changes that operators have made to the job.
    pub revision: u64,
    /// The name of its space.
    pub space: String,
    /// Its state.
    pub state: JobState,
    /// Who has asked for its suspension, if it is suspending or suspended on request.
    pub suspension_requester: Option<SuspensionRequester>,
    /// What it waits for, if that requester is `Capacity`.
    pub shortfall: Option<Shortfall>,
    /// A worker that had called `finish` before control format 8, and had not exited with 0. That had freed
    /// its log, so it cannot run again, and the job can never succeed.
    pub unconfirmed_worker: Option<String>,
    /// Where agents write the output of its workers.
    pub output_directory: Option<String>,
    /// The number of its processes.
    pub process_count: u64,
    /// The number of those that have finished.
    pub finished_count: u64,
    /// The number of processes that wait for a free slot.
    pub pending_count: u64,
    /// What the first of those needs, if that is more than one slot, and how many agents have it.
    pub shortage: Option<String>,
    /// The number of incarnations after the first, over all its processes.
    pub restart_count: u64,
    /// The number of its events, which is that of the next one.
    pub event_count: u64,
    /// The number of streams for which a replay barrier waits (R26).
    pub unverified_count: u64,
    /// The names of the first few of those.
    pub unverified_names: Vec<String>,
    /// Its elastic groups.
    pub ensembles: Vec<EnsembleSummary>,
}

/// Selects processes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProcessFilter {
    /// Every process that has not finished.
    Unfinished,
    /// The processes of the space with this name.
    Space(String),
    /// The processes of a job. A worker appears once, as its stream 0.
    Job(JobId),
    /// The streams of this worker.
    Streams(ProcessId),
}

/// One logical process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessSummary {
    /// The process.
    pub id: ProcessId,
    /// The name of its space.
    pub space: String,
    /// Its name, which all streams of a worker share.
    pub name: String,
    /// Which stream it is.
    pub stream: StreamPosition,
    /// Whether a replay barrier waits for it.
    pub is_unverified: bool,
    /// Its job.
    pub job: Option<JobId>,
    /// The rank and the size that agents give it, until it has finished.
    pub group_position: Option<(u32, u32)>,
    /// The job and the index of the group whose variables agents give its worker, until it has finished.
    pub launch_group: Option<(JobId, usize)>,
    /// Its state.
    pub state: ProcessState,
    /// Whether it is `Finished` because it kept failing in an elastic group.
    pub is_retired: bool,
    /// Its current incarnation.
    pub incarnation: Incarnation,
    /// The agent that it is assigned to.
    pub agent: Option<AgentId>,
    /// In the row of stream 0 of a gang, its agents after that one, by machine index.
    pub further_agents: Vec<AgentId>,
    /// The epoch of its newest assignment.
    pub epoch: AssignmentEpoch,
    /// The agent that runs its standby.
    pub standby_agent: Option<AgentId>,
    /// Its last committed checkpoint.
    pub checkpoint: Option<CheckpointManifest>,
    /// When that was committed, since the Unix epoch. Control formats before 10 do not have this.
    pub checkpoint_time: Option<Duration>,
    /// Its newest checkpoint that an agent other than its own has reported.
    pub held_checkpoint: Option<CopyHeader>,
    /// The last `Replaying` report of its current incarnation.
    pub replay: Option<RecoveryProgress>,
    /// How its last failed worker ended, and the end of its output.
    pub last_failure: Option<(ExitCause, String)>,
    /// What its worker last reported, plus the time since. Only the workers of jobs report.
    pub activity: Option<WorkerActivity>,
}

/// A question to the leader of a tuple or chunk shard. A quorum confirms the answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inspection {
    /// The response is `Report::Statistics`.
    Statistics,
    /// The response is `Report::Activity`.
    Activity,
    /// The response is `Report::Tuples`.
    Tuples {
        /// The space to list.
        space: SpaceId,
        /// Lists only the matches of this template.
        template: Option<TemplateKey>,
        /// Where the page starts.
        start: TupleId,
    },
    /// The response is `Report::FeedCursor`.
    FeedCursor,
    /// Chunk shards: the response is `Report::Chunks`, with the last put of each finished process.
    LastPutChunks {
        /// The space of the processes.
        space: SpaceId,
        /// Where the page starts.
        start: ProcessId,
    },
    /// Tuple shards: the response is `Report::ChunkOwners`.
    ChunkOwners {
        /// Lists only the tuples of these calls.
        puts: Vec<(ProcessId, Sequence)>,
        /// Where the page starts.
        start: TupleId,
    },
    /// Like `ChunkOwners`, without the tuples of other spaces.
    ChunkOwnersOfSpace {
        /// The space of the tuples.
        space: SpaceId,
        /// Lists only the tuples of these calls.
        puts: Vec<(ProcessId, Sequence)>,
        /// Where the page starts.
        start: TupleId,
    },
}

/// The answer to an [`Inspection`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// Counters.
    Statistics(ShardStatistics),
    /// What processes are doing.
    Activity(ShardActivity),
    /// One page of live tuples. Listing does not pin them. A page that is not the last may be empty.
    Tuples {
        /// The tuples, oldest first.
        tuples: Vec<(TupleKey, Match)>,
        /// Where the next page starts, if there is one.
        next_page: Option<TupleId>,
    },
    /// The version up to which the shard has applied the control feed.
    FeedCursor(FeedVersion),
    /// One page of chunks.
    Chunks {
        /// The chunks.
        chunks: Vec<ChunkId>,
        /// Where the next page starts, if there is one.
        next_page: Option<ProcessId>,
    },
    /// One page of the tuples that have chunks, and are live or pinned.
    ChunkOwners {
        /// The producer of each, and what its chunks belong to.
        owners: Vec<(ProcessId, ChunkOwner)>,
        /// Where the next page starts, if there is one.
        next_page: Option<TupleId>,
    },
}

/// The counters of one shard. Summing them over all shards counts everything once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatistics {
    /// Tuples that can be matched.
    pub tuple_count: u64,
    /// The encoded size of those tuples, chunks included.
    pub live_bytes: u64,
    /// The encoded size of removed tuples that determinants pin, chunks included.
    pub retained_bytes: u64,
    /// Determinants that are not trimmed.
    pub determinant_count: u64,
    /// Session rows.
    pub session_count: u64,
    /// Blocked keyed takes and reads.
    pub waiter_count: u64,
    /// Freed values whose chunks are not yet released.
    pub pending_release_count: u64,
    /// Stored chunks.
    pub chunk_count: u64,
    /// The size of the stored checkpoint chunks.
    pub checkpoint_bytes: u64,
    /// Puts, takes and reads since the shard was created.
    pub operation_count: u64,
    /// Scatter attempts since the shard was created.
    pub attempt_count: u64,
}

/// What the processes on one tuple shard are doing. Each list has at most `MAX_PAGE_LENGTH` rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardActivity {
    /// The last entry that the shard had applied.
    pub applied_index: LogIndex,
    /// Waiters and watches.
    pub blocked: Vec<BlockedCall>,
    /// The sessions that pin the most bytes.
    pub retention: Vec<SessionRetention>,
    /// The recent rate at which takes have added to the retained bytes.
    pub retention_bytes_per_second: u64,
    /// The busiest routing keys, from a sample.
    pub hot_keys: Vec<KeyRate>,
    /// The busiest scatter templates, from a sample.
    pub scatters: Vec<KeyRate>,
}

/// A take or read that waits for a tuple.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockedCall {
    /// The caller.
    pub process: ProcessId,
    /// What it waits for.
    pub template: TemplateKey,
    /// Whether it takes or reads.
    pub access: Access,
    /// The call, or `None` for a watch, which can outlive its call.
    pub sequence: Option<Sequence>,
}

/// What one process pins on one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionRetention {
    /// The process.
    pub process: ProcessId,
    /// The checkpoint up to which the shard has trimmed.
    pub checkpoint: CheckpointMark,
    /// Its determinants.
    pub determinant_count: u64,
    /// The encoded size of the tuples that they pin.
    pub pinned_bytes: u64,
}

/// How often a key or template was used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRate {
    /// The space.
    pub space: SpaceId,
    /// The key, as a template.
    pub template: TemplateKey,
    /// The estimated number of operations in `interval`.
    pub operation_count: u64,
    /// The length of the sample.
    pub interval: Duration,
}
