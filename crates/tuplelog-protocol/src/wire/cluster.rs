//! Servers, and the placement of replicas on them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::admission::{Available, CapacityPlan, Reservation};
use crate::directory::{DirectoryDigests, DirectoryUpdate};
use crate::handover::HandoverSteps;
use crate::health::{EvictionCause, HealthReport};
use crate::ids::{
    AgentId, AssignmentEpoch, Incarnation, JobId, LogIndex, MapVersion, PlacementVersion,
    ProcessId, ReplicaId, ShardId, StoreId, Term,
};
pub use crate::stored::cluster::*;
pub use crate::stored::history::ClusterHistory;

/// What every server knows of the state of the control shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with every change.
    pub version: MapVersion,
    /// Every shard, the control shard included.
    pub placements: Vec<ShardPlacement>,
    /// The rack of each registered store.
    pub racks: BTreeMap<StoreId, String>,
    /// The stores that an operator declared lost. A replica does not wait to hear from them.
    pub lost_stores: Vec<StoreId>,
    /// The jobs whose processes should checkpoint now, because they are about to be stopped. Each
    /// has the revision with which its suspension began.
    pub suspending_jobs: BTreeMap<JobId, u64>,
    /// The history to which the map belongs.
    pub history: ClusterHistory,
}

/// Where to send the requests for a shard. It is a hint, and a higher term is a better one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRoute {
    /// The shard.
    pub shard: ShardId,
    /// The term of `leader`.
    pub term: Term,
    /// The leader, if one is known.
    pub leader: Option<StoreId>,
    /// The stores that have a replica. A server may leave out those that it believes to be down.
    pub replicas: Vec<StoreId>,
}

/// The state of one replica, as its server sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The shard, its leader and its voters.
    pub route: ShardRoute,
    /// The replica.
    pub replica: ReplicaId,
    /// The last applied entry.
    pub applied_index: LogIndex,
    /// The bytes of the payloads that the replica holds.
    pub payload_bytes: u64,
    /// The memory that its state occupies.
    pub memory_bytes: u64,
    /// Present if the replica leads.
    pub leadership: Option<LeadershipStatus>,
}

/// What only the leader of a shard knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeadershipStatus {
    /// The newest placement whose members are exactly the committed voters, with no learner.
    pub converged_version: PlacementVersion,
    /// The voters that respond and are up to date, the leader included.
    pub current_voters: Vec<StoreId>,
    /// The learners that are up to date, and so can replace a voter.
    pub current_learners: Vec<StoreId>,
    /// The old and the new voters of a joint change, in which a commit needs a majority of each.
    pub joint_voters: Option<Box<[Vec<StoreId>; 2]>>,
    /// The number of commands that the leader has proposed in this term.
    pub command_count: u64,
}

/// How close a store is to the limit of its disk or memory. The cleaner, the placement of replicas and
/// `status` use it. Admission uses [`Available`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pressure {
    /// There is capacity.
    #[default]
    Normal,
    /// Logs keep less for slow followers, and the store takes no replica for balance.
    High,
    /// The puts that lengthen a backlog wait.
    Full,
    /// All puts wait, and the store takes no new replica.
    Exhausted,
    /// Large checkpoints wait too.
    Depleted,
}

impl Pressure {
    /// Returns the number and the name of the level that metrics and `status` show.
    pub fn get_reported_level(self) -> (u64, &'static str) {
        match self {
            Self::Normal => (0, "normal"),
            Self::High => (1, "high"),
            Self::Full => (2, "full"),
            Self::Exhausted | Self::Depleted => (3, "exhausted"),
        }
    }
}

/// What flushes may write to a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskCapacity {
    /// The capacity before `Exhausted`. No put uses more.
    pub put_bytes: u64,
    /// The capacity before `Depleted`.
    pub checkpoint_bytes: u64,
    /// How many freed bytes the cleaner may fail to return.
    pub garbage_bytes: u64,
    /// The last [`CapacityPlan::checkpoint_reserve_bytes`], which these figures include.
    pub checkpoint_reserve_bytes: u64,
    /// The capacity before `Depleted` if the store were empty, if it has a quota.
    pub quota_bytes: Option<u64>,
}

impl DiskCapacity {
    /// The capacity of a store that limits nothing.
    pub const UNLIMITED: Self = Self {
        put_bytes: u64::MAX / 2,
        checkpoint_bytes: u64::MAX,
        garbage_bytes: 0,
        checkpoint_reserve_bytes: u64::MAX,
        quota_bytes: None,
    };
}

/// The holder of a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LeaseHolder {
    /// An agent. Its lease covers the processes that are assigned to it.
    Agent(AgentId),
    /// One incarnation of a process.
    Process(ProcessId, Incarnation),
    /// The shim of a worker whose agent is dead, stopped or hung.
    Shim(ProcessId, AssignmentEpoch),
    /// The same for the machine of a gang with this agent. It renews the lease of only that machine.
    GangShim(ProcessId, AssignmentEpoch, AgentId),
}

/// Where a worker runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerLocation {
    /// The name of its machine.
    pub host: String,
    /// Its process id there.
    pub pid: u32,
}

/// What a worker says about itself when it renews its lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerActivity {
    /// Where it runs.
    pub location: WorkerLocation,
    /// The time since its last call or checkpoint returned, or zero during a call.
    pub time_since_call: Duration,
    /// The time since its current call started, or zero between calls.
    pub time_in_call: Duration,
    /// For how long it has been in one call, or its calls have found no match. Otherwise zero.
    pub time_without_progress: Duration,
    /// Whether its newest checkpoint is durable, it is in a call or has made none since that
    /// checkpoint, and it has not asked `is_suspend_requested`.
    pub is_stoppable: bool,
    /// How it has spent about the last minute.
    pub time_usage: TimeUsage,
    /// Present once the program has called `report_progress`.
    pub progress: Option<Box<ModelProgress>>,
}

/// The last `report_progress` of a stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelProgress {
    /// How far the model has got. It is finite.
    pub model_time: f64,
    /// The model time at which it ends. It is finite.
    pub end_time: f64,
    /// The unit of both, for display.
    pub unit: String,
    /// The wall-clock time until then, once the model time has advanced outside a replay.
    pub remaining_time: Option<Duration>,
}

impl Eq for ModelProgress {}

/// The division of the time of a worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeUsage {
    /// The time between calls.
    pub compute_time: Duration,
    /// The time in calls.
    pub wait_time: Duration,
}

/// What a server sends to the control shard twice a second. The first one registers the server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerHeartbeat {
    /// The sender.
    pub server: ServerDescriptor,
    /// The settings in the cluster file of the sender. The control shard adopts those of
    /// the server that bootstraps it.
    pub settings: ClusterSettings,
    /// The version of the map that the sender has.
    pub map_version: MapVersion,
    /// The tables that the sender has. It is `None` while the update for an earlier heartbeat may still
    /// arrive, so that a late leader does not send that again.
    pub directory: Option<Box<DirectoryDigests>>,
    /// Where the sender accepts connections.
    pub address: Option<SocketAddr>,
    /// For each shard of the sender, the version of a placement that has it among its members.
    pub placement_versions: BTreeMap<ShardId, PlacementVersion>,
    /// The history to which the replicas of the sender belong.
    pub history: Box<HistoryReport>,
    /// Every running replica on the sender.
    pub replicas: Vec<ReplicaStatus>,
    /// The replicas on the sender that have lost data or keep stopping, and should be replaced.
    pub failed_replicas: Vec<(ShardId, ReplicaId)>,
    /// The holders that renewed their lease at the sender since its last acknowledged heartbeat.
    pub renewals: Vec<(LeaseHolder, Option<WorkerActivity>)>,
    /// The bytes that repairs, moves and catch-ups have copied to the sender since it started.
    pub copied_bytes: u64,
    /// The bytes that the store occupies.
    pub disk_used_bytes: u64,
    /// The bytes that the store may occupy.
    pub disk_capacity_bytes: u64,
    /// What may be written to the store.
    pub disk_capacity: DiskCapacity,
    /// What its fullest log has left.
    pub available: Box<Available>,
    /// The part of that for each process.
    pub reservation: Reservation,
    /// The memory limit of each tuple engine, in bytes. Tuple shard `n` is in engine `n` modulo their count.
    pub memory_limits: Box<[u64]>,
    /// What the sender and its clients have measured.
    pub health: Box<HealthReport>,
    /// The highest pressure on the sender.
    pub pressure: Pressure,
}

/// How the capacity of a server is divided among its drives. The default value describes one drive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveReport {
    /// The bytes that the store may occupy on each drive.
    pub capacities: Vec<u64>,
    /// For each `ShardKind`, indexes into `capacities`. Shard `n` is on element `n` modulo their count.
    pub drive_indexes: Vec<Vec<u32>>,
}

impl DriveReport {
    /// Returns the index of the drive that holds a replica of `shard`, unless the server has one drive.
    pub fn get_drive_index(&self, shard: ShardId) -> Option<usize> {
        let indexes = self.drive_indexes.get(shard.kind as usize)?;
        let index = indexes[(shard.number as usize).checked_rem(indexes.len())?] as usize;
        (index < self.capacities.len()).then_some(index)
    }
}

/// What a server knows of the [`ClusterHistory`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryReport {
    /// That of its map, or before the first map that of its store.
    pub newest: ClusterHistory,
    /// Whether a short `newest` shows nothing: the store has no replica, or its file is empty or damaged.
    pub is_unknown: bool,
    /// A length that the history in its store has reached durably.
    pub stored_length: u64,
    /// The random token of this start, until `newest` has it.
    pub start_token: Option<u32>,
}

/// Returns a shard for which `versions` names a placement with `store` that neither is nor precedes the
/// current one in `placements`. That replica belongs to a history that a restore has abandoned.
pub fn find_abandoned_replica<'a>(
    placements: impl IntoIterator<Item = &'a ShardPlacement>,
    store: StoreId,
    versions: &BTreeMap<ShardId, PlacementVersion>,
) -> Option<ShardId> {
    let is_abandoned = |placement: &&ShardPlacement| {
        let is_member = placement.members.iter().any(|member| member.store == store);
        versions.get(&placement.shard).is_some_and(|&version| {
            version > placement.version || (version == placement.version && !is_member)
        })
    };
    placements.into_iter().find(is_abandoned).map(|placement| placement.shard)
}

/// The response to a [`ServerHeartbeat`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// The result of [`find_abandoned_replica`] for a receiver that is not registered. If it is
    /// present, the heartbeat had no effect, and the other fields are empty.
    pub abandoned_replica: Option<ShardId>,
    /// Whether a restore has separated the store of the receiver from the history of the control shard.
    /// Then too the heartbeat had no effect.
    pub has_history_conflict: bool,
    /// How the receiver divides its capacity.
    pub capacity_plan: CapacityPlan,
    /// The number of unfinished processes, among which it does.
    pub process_count: u64,
    /// The lowest reservation of any server that is not bypassed.
    pub reservation: Reservation,
    /// The answer to [`ServerHeartbeat::directory`].
    pub directory: Option<Box<DirectoryUpdate>>,
    /// Present while the receiver should lead no shard.
    pub eviction: Option<EvictionCause>,
    /// For how long the eviction outlasts its cause.
    pub penalty_duration: Duration,
    /// The workers that are about to be moved.
    pub handover_steps: HandoverSteps,
    /// The silent agents and their silent processes, each with the part of its lease that has passed.
    /// Only a server with a replica of the control shard gets it.
    pub lease_usage: Option<Vec<(LeaseHolder, Duration)>>,
}
