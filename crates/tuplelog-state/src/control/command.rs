//! The commands of the control shard, and their outputs.

use std::time::Duration;

use tuplelog_protocol::admission::Shortfall;
use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::cluster::{ClusterSettings, ServerDescriptor};
use tuplelog_protocol::control::{
    AgentChange, Branch, JobChange, Open, OpenGuard, OpenStream, Promotion, RecoveryProgress,
    ServerChange, SpaceTableVersion,
};
use tuplelog_protocol::gang::{GangEvent, WorkerShape};
use tuplelog_protocol::group::Formation;
use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, CheckpointId, Incarnation, JobId, PlacementVersion, ProcessId,
    ShardId, SpaceId, StoreId,
};
use tuplelog_protocol::job::{AgentDescriptor, AssignmentId, ExitReport, JobSpec};
use tuplelog_protocol::message::{Refusal, Response};
use tuplelog_protocol::program::ProgramCheck;
use tuplelog_protocol::space::{SpaceLimits, SpaceSettings};

use super::CommitKind;

/// One change that the leader makes. Only its effect on the rows is logged. A variant without a
/// description is the `ControlRequest` of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the requests describe the variants and their fields")]
pub enum ControlCommand {
    Open(Open, OpenGuard),
    CheckProgram(ProgramCheck),
    OpenStream(OpenStream),
    /// The duration is the silence of the agent of the original.
    Promote(Promotion, Duration),
    ReportRecovery {
        process: ProcessId,
        incarnation: Incarnation,
        progress: RecoveryProgress,
    },
    /// Commits the checkpoint of a worker or an external process, with one manifest for each stream.
    CommitCheckpoint {
        process: ProcessId,
        manifests: Vec<CheckpointManifest>,
        kind: CommitKind,
    },
    /// Records that holders have every part of this checkpoint of a worker.
    CompleteCheckpoint(ProcessId, CheckpointId),
    /// Restarts the worker of the stream `process` without that checkpoint.
    DiscardCheckpoint {
        process: ProcessId,
        incarnation: Incarnation,
        id: CheckpointId,
    },
    Spawn {
        header: CallHeader,
        name: String,
        command: Vec<String>,
        stream_count: u32,
        shape: WorkerShape,
    },
    FormGroup(Formation),
    Finish {
        process: ProcessId,
        incarnation: Incarnation,
    },
    ForceFinish {
        process: ProcessId,
        incarnation: Incarnation,
    },
    SkipVerification {
        process: ProcessId,
        incarnation: Incarnation,
    },

    SubmitJob {
        token: u64,
        spec: JobSpec,
    },
    ChangeJob {
        job: JobId,
        revision: u64,
        change: JobChange,
    },
    UpdateJob {
        job: JobId,
        revision: u64,
        spec: JobSpec,
    },
    ScaleJob {
        job: JobId,
        revision: u64,
        group: String,
        count: u32,
    },
    BranchJob(Branch),
    /// See `ControlRequest::CompleteSpaceCopy`.
    CompleteSpaceCopy {
        source: SpaceId,
        target: SpaceId,
    },
    DeleteJob {
        job: JobId,
    },
    /// Suspends the job of this stalled stream at once.
    SuspendForCapacity(ProcessId, Shortfall),
    /// Starts those of these workers again that have stopped in the current suspension of their job.
    RestartStoppedWorkers(Vec<ProcessId>),
    /// Stops a job that is still suspending at `revision`, because its timeout has passed.
    EndSuspension {
        job: JobId,
        revision: u64,
    },

    CreateSpace {
        name: String,
        settings: SpaceSettings,
        version: SpaceTableVersion,
    },
    SetSpaceLimits {
        space: SpaceId,
        limits: SpaceLimits,
    },
    DeleteSpace {
        space: SpaceId,
    },
    DeleteIdleSpace {
        space: SpaceId,
    },

    /// Adds an agent, replaces its descriptor, or makes a lost one usable again, unless it is fenced.
    RegisterAgent(AgentDescriptor),
    ChangeAgent {
        agent: AgentId,
        change: AgentChange,
    },
    /// Acts on expired leases.
    ExpireLeases(LeaseExpiry),
    /// Gives workers to agents, with this `placement_token`.
    AssignProcesses(Vec<ProcessPlacement>, u64),
    /// Gives slots to the workers for which the replay barrier of a job waits.
    LendSlots(JobId),
    /// Ends standbys, and then starts others. A placement has no effect unless its process runs
    /// on another agent and has no standby.
    ChangeStandbys {
        ended: Vec<AssignmentId>,
        started: Vec<ProcessPlacement>,
    },
    /// The action applies if the exit is a failure.
    ReportExit(ExitReport, FailureAction),
    ReportGangMachine(AssignmentId, AgentId, GangEvent),
    /// Acts on the failures of a worker, if its assignment is still `epoch`.
    HandleFailures {
        process: ProcessId,
        epoch: AssignmentEpoch,
        action: FailureAction,
    },
    RestartProcess {
        process: ProcessId,
        epoch: AssignmentEpoch,
    },

    /// Changes servers or placements.
    Cluster(ClusterCommand),
}

/// What the leader decided for a process that has failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FailureAction {
    /// It stays on its agent.
    Restart,
    /// It waits for another agent, for this reason.
    Move(String),
    /// Its job is suspended, so that the other workers flush their peer checkpoints, and then fails.
    /// A member of an elastic group may be retired instead.
    FailJob,
}

/// The agent that the leader chose for a process. It has no effect unless the process is waiting, or
/// on `previous_agent` or a draining one, and `agent` has a free slot or the waiting standby of the process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProcessPlacement {
    /// The process.
    pub process: ProcessId,
    /// The epoch of the new assignment, which must be the next one of the process, or that of the standby.
    pub epoch: AssignmentEpoch,
    /// The agent.
    pub agent: AgentId,
    /// For a gang, the agents after that one, by machine index. Each needs capacity too.
    pub further_agents: Vec<AgentId>,
    /// The encoded length of the assignment.
    pub assignment_bytes: usize,
    /// The agent that the process had when the leader decided.
    pub previous_agent: Option<AgentId>,
}

/// What the leader concluded from the leases in its memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LeaseExpiry {
    /// Agents that get no further process until they register again.
    pub lost_agents: Vec<AgentId>,
    /// Assignments to end, if they are still current and their agent is lost, each with its silence.
    pub lost_assignments: Vec<(AssignmentId, Duration)>,
    /// Cold and warm standbys that replace their originals, if the agents of those are lost, each with its silence.
    pub activated_standbys: Vec<(AssignmentId, Duration)>,
    /// Agents to forget, if they are lost and have no process.
    pub forgotten_agents: Vec<AgentId>,
}

/// A change of servers or placements.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClusterCommand {
    /// Adopts the settings, and records the store as the only member of the control shard. Only the
    /// first such command has an effect.
    Bootstrap(ClusterSettings, StoreId),
    /// Adds a server or replaces its descriptor, unless an operator removed it.
    RegisterServer(ServerDescriptor),
    /// An operator's change.
    ChangeServer(StoreId, ServerChange),
    /// Forgets a server that another has replaced, if it has no replica. It may register again.
    ForgetServer(StoreId),
    /// Creates shards, or changes their members or preferred leaders.
    Place(Vec<PlacementChange>),
    /// Records that the leaders of these shards reported these versions as converged.
    Converge(Vec<(ShardId, PlacementVersion)>),
    /// Adds the token of the start of a server to the history.
    RecordStart(u32),
    /// Records that the history in a store has reached this length.
    RecordHistoryLength(StoreId, u64),
}

/// The new stores and preferred leader of one shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlacementChange {
    /// The shard.
    pub shard: ShardId,
    /// The version that the change was planned for; 0 creates the shard.
    pub base_version: PlacementVersion,
    /// The stores of the members.
    pub stores: Vec<StoreId>,
    /// One of `stores`.
    pub preferred_leader: Option<StoreId>,
}

/// The result of a command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ControlOutput {
    /// The reply to the request that was logged, if there was one.
    pub result: Result<Response, Refusal>,
    /// What the command was, as far as the unlogged state of the leader depends on it.
    pub event: Option<ControlEvent>,
    /// The agents whose assignment list has a new version.
    pub changed_agents: Vec<AgentId>,
    /// Whether a process has begun to wait for a slot, or an agent has changed.
    pub needs_scheduling: bool,
}

/// A kind of command that the leader follows up on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControlEvent {
    /// The process committed a checkpoint or finished, unless the result is a refusal.
    UploadEnded(ProcessId),
    /// A [`ControlCommand::ExpireLeases`].
    LeasesExpired,
    /// A [`ControlCommand::Cluster`].
    ClusterChanged,
    /// A [`ControlCommand::AssignProcesses`] or [`ControlCommand::LendSlots`].
    ProcessesAssigned,
    /// A [`ControlCommand::ChangeStandbys`].
    StandbysChanged,
    /// An open of the stream with this index. If it is `Fenced` although its assignment is current, that
    /// stream was opened twice.
    StreamOpened(AssignmentId, u32),
    /// A [`ControlCommand::FormGroup`], with or without an effect.
    FormationApplied,
    /// A machine of a gang has reported its exit.
    GangMachineExited,
    /// The process reported its frontier, which settles its newest failure.
    FrontierReported(ProcessId),
}

impl ControlCommand {
    pub(super) fn describe_event(&self) -> Option<ControlEvent> {
        match self {
            Self::CommitCheckpoint { process, .. }
            | Self::ForceFinish { process, .. }
            | Self::Finish { process, .. } => Some(ControlEvent::UploadEnded(*process)),
            Self::ExpireLeases(_) => Some(ControlEvent::LeasesExpired),
            Self::ReportGangMachine(.., GangEvent::Exited(..)) => {
                Some(ControlEvent::GangMachineExited)
            }
            Self::FormGroup(_) => Some(ControlEvent::FormationApplied),
            Self::Cluster(_) => Some(ControlEvent::ClusterChanged),
            Self::ChangeStandbys { .. } => Some(ControlEvent::StandbysChanged),
            Self::OpenStream(open) => {
                Some(ControlEvent::StreamOpened(open.assignment, open.stream_index))
            }
            Self::AssignProcesses(..) | Self::LendSlots(_) => Some(ControlEvent::ProcessesAssigned),
            Self::ReportRecovery {
                process, progress: RecoveryProgress::Replaying { .. }, ..
            } => Some(ControlEvent::FrontierReported(*process)),
            _ => None,
        }
    }
}
