//! An engine owns one log and the replicas on it, and connects them to their leader services.

mod disk_timer;
mod fetches;
mod flush_queue;
mod layout;
mod leader;
mod panics;
mod shard_engine;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tuplelog_bulk::Share;
use tuplelog_protocol::admission::{Available, CapacityPlan};
use tuplelog_protocol::call::Call;
use tuplelog_protocol::cluster::{
    ClusterMap, DiskCapacity, LeadershipStatus, Member, Pressure, ReplicaStatus, ShardPlacement,
};
use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::{LogIndex, PlacementVersion, ReplicaId, ShardId, ShardKind, StoreId};
use tuplelog_protocol::inspect::ShardStatistics;
use tuplelog_protocol::message::{Request, ServerMessage};
use tuplelog_protocol::verification::{LossDeclaration, VerificationReport};
use tuplelog_replication::{DiskCompletion, DiskJob};
use tuplelog_replication::{HostConfig, PeerMessage, StoreFailure};
use tuplelog_service::chunk::ChunkService;
use tuplelog_service::control::ControlLeader;
pub use tuplelog_service::control::{ControlConfig, HealthConfig};
use tuplelog_service::tuple::TupleService;
use tuplelog_service::{Backlog, ConnectionId, Origin};
pub use tuplelog_state::tuple::TupleLimits;
use tuplelog_storage::{FileSystem, OtherLogs};

pub use self::disk_timer::DiskTiming;
pub use self::layout::{DriveIndex, EngineId, EngineLayout};
use self::shard_engine::ShardEngine;

/// Something for an engine to handle.
pub enum EngineInput {
    /// A request that the role of its sender allows.
    Request(Origin, ShardId, Request),
    /// A client connection closed.
    Disconnected(ConnectionId),
    /// A message from a replica on another store.
    Peer(StoreId, Box<PeerMessage>),
    /// Messages to a store were lost.
    PeerUnreachable(StoreId),
    /// Why the server should lead no shard, or `None` if it may again.
    Eviction(Option<EvictionCause>),
    /// A disk job of this engine ended.
    Disk(DiskCompletion),
    /// A newer cluster map.
    Map(Arc<ClusterMap>),
    /// An operator declared the data of a peer lost.
    Loss(LossDeclaration),
    /// What the other tuple and chunk engines occupy and need of the disk.
    OtherLogs(OtherLogs),
    /// A newer plan of the control leader.
    CapacityPlan(CapacityPlan),
    /// The store belongs to another history than the control shard, so it answers no further request.
    StopServing,
    /// The share of the disk that its commits leave to bulk transfers.
    BulkShare(Share),
    /// The wall clock, as the time since the Unix epoch. It may have stepped since the last reading.
    UnixTime(Duration),
}

impl EngineInput {
    /// Returns the call that this input carries.
    pub fn get_call(&self) -> Option<&Call> {
        match self {
            Self::Request(_, _, request) => request.get_call(),
            _ => None,
        }
    }
}

/// Something for the driver of an engine to do.
pub enum EngineOutput {
    /// Send a message on a client connection.
    Reply(ConnectionId, ServerMessage),
    /// Send a message to the engine that hosts its shard on another store.
    Peer(StoreId, Box<PeerMessage>),
    /// Run a job, and return its completion.
    Disk(DiskJob),
    /// Give a report to the coordinator.
    Report(Box<EngineReport>),
    /// Stop the server.
    Failed(StoreFailure),
}

/// The state of an engine. It is sent periodically, and at once when a leader changes.
#[derive(Clone, Debug)]
pub struct EngineReport {
    /// The engine.
    pub engine: EngineId,
    /// Its replicas.
    pub replicas: Vec<ReplicaStatus>,
    /// The replicas that do not run and should be replaced.
    pub failed_replicas: Vec<(ShardId, ReplicaId)>,
    /// Whether a replica does not run now, but may run again. `verification` omits it.
    pub has_stopped_replica: bool,
    /// Whether a replica leads although a peer could.
    pub has_transferable_leadership: bool,
    /// The drive of its log.
    pub drive: DriveIndex,
    /// The writes and the read probes of its log since the previous report.
    pub disk_timings: [DiskTiming; 2],
    /// What its replicas wait for if the log has no rollback marker.
    pub verification: VerificationReport,
    /// The background work of the tuple or chunk shards that it leads.
    pub backlogs: Vec<(ShardId, Backlog)>,
    /// The counters of the same shards.
    pub statistics: BTreeMap<ShardId, ShardStatistics>,
    /// As in [`Service::list_retirements`](tuplelog_service::Service::list_retirements), if it leads the control shard.
    pub retirements: Vec<(String, u32)>,
    /// The bytes that it has written to its log or returned to fetches since it opened.
    pub transferred_bytes: u64,
    /// The bytes that repairs, moves and catch-ups have copied to it since it opened.
    pub copied_bytes: u64,
    /// The bytes that its log occupies.
    pub disk_used_bytes: u64,
    /// The part of those bytes that waits for reuse.
    pub disk_recyclable_bytes: u64,
    /// The bytes by which its log may still grow.
    pub disk_available_bytes: u64,
    /// The parts of those bytes that flushes may use.
    pub disk_capacity: DiskCapacity,
    /// What each priority may add to its disk and its memory.
    pub available: Available,
    /// The memory that the states of its replicas may occupy.
    pub memory_limit_bytes: u64,
    /// The bytes that its log needs in order to free space.
    pub disk_reserve_bytes: u64,
    /// How close it is to the limit of its disk or memory.
    pub pressure: Pressure,
}

impl EngineReport {
    /// Returns whether the two reports agree on the replicas, leaders and configurations.
    pub(crate) fn has_same_roles_as(&self, other: &Self) -> bool {
        let get_role = |status: &'_ ReplicaStatus| {
            let leadership = status.leadership.clone();
            (
                status.route.clone(),
                leadership.map(|own| LeadershipStatus { command_count: 0, ..own }),
            )
        };
        self.replicas.iter().map(get_role).eq(other.replicas.iter().map(get_role))
    }
}

/// The replicas of one kind of shard that share one log.
pub trait Engine: Send {
    /// Takes one input. Its effects appear at the next [`Self::process`], so that a batch of inputs
    /// shares log entries, messages and syncs.
    fn handle_input(&mut self, now: Instant, input: EngineInput);

    /// Starts to load what `inputs` will touch into the cache of the processor.
    fn prefetch_inputs(&self, inputs: &[EngineInput]);

    /// Does the work that inputs and timers have made due, and appends the results to `outputs`.
    fn process(&mut self, now: Instant, outputs: &mut Vec<EngineOutput>);

    /// Returns when [`Self::process`] must be called if no input arrives. It may be in the past.
    fn poll_timeout(&self) -> Instant;

    /// Returns whether the driver should hold back requests. It must still deliver other inputs.
    fn is_saturated(&self) -> bool;

    /// Lists each replica with the version of the placement that has created it.
    fn list_creation_versions(&self) -> Vec<(ShardId, PlacementVersion)>;

    /// Lists the replicas that have a state, each with the index of the last entry in it.
    fn list_applied_indexes(&self) -> Vec<(ShardId, LogIndex)>;

    /// Asserts the invariants of the state of one of those replicas, and returns its snapshot. This
    /// takes time in proportion to the state, so only simulations call it.
    fn audit_state(&self, shard: ShardId) -> Vec<u8>;
}

/// What an engine is opened with.
#[derive(Clone, Debug)]
pub struct EngineConfig {
    /// The engine.
    pub id: EngineId,
    /// The drive of its log.
    pub drive: DriveIndex,
    /// The engines of its store.
    pub layout: EngineLayout,
    /// Its store.
    pub store: StoreId,
    /// The limits of its replicas and its log.
    pub host: HostConfig,
    /// The limits that it gives to the tuple shards that it leads.
    pub tuple_limits: TupleLimits,
    /// Its tuning when it leads the control shard.
    pub control: ControlConfig,
    /// The time since the Unix epoch when the engine is opened.
    pub unix_time: Duration,
    /// The only source of randomness.
    pub seed: u64,
}

/// Recovers the log on `file_system`, or creates one, and returns its engine.
pub fn open_engine(
    now: Instant,
    file_system: &dyn FileSystem,
    config: EngineConfig,
) -> Result<Box<dyn Engine>, StoreFailure> {
    Ok(match config.id.kind {
        ShardKind::Control => {
            Box::new(ShardEngine::<ControlLeader>::open(now, file_system, config)?)
        }
        ShardKind::Tuple => Box::new(ShardEngine::<TupleService>::open(now, file_system, config)?),
        ShardKind::Chunk | ShardKind::Checkpoint => {
            Box::new(ShardEngine::<ChunkService>::open(now, file_system, config)?)
        }
    })
}

/// Returns the map that makes the control engine of `store` found a new cluster. Only one store may
/// ever be given it.
pub fn create_bootstrap_map(store: StoreId) -> Arc<ClusterMap> {
    let placement = ShardPlacement {
        shard: ShardId::CONTROL,
        version: PlacementVersion(1),
        members: vec![Member { replica: ReplicaId(1), store }],
        retiring: Vec::new(),
        preferred_leader: Some(store),
    };
    Arc::new(ClusterMap { placements: vec![placement], ..ClusterMap::default() })
}
