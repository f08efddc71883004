//! The commands of the control shard, and their outputs.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::cluster::{ClusterSettings, ServerDescriptor};
use tuplelog_protocol::control::{
    AgentChange, Branch, JobChange, Open, OpenGuard, Promotion, RecoveryProgress, ServerChange,
    SpaceTableVersion,
};
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::group::Formation;
use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, Incarnation, JobId, PlacementVersion, ProcessId, ShardId, SpaceId,
    StoreId,
};
use tuplelog_protocol::job::{AgentDescriptor, AssignmentId, ExitReport, JobSpec};
use tuplelog_protocol::message::{Refusal, Response};
use tuplelog_protocol::space::{SpaceLimits, SpaceSettings};

use super::StandbyRecord;

/// One logged change. A variant without a description is the `ControlRequest` of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the requests describe the variants and their fields")]
pub enum ControlCommand {
    ReportRecovery {
        process: ProcessId,
        incarnation: Incarnation,
        progress: RecoveryProgress,
    },
    CommitCheckpoint {
        process: ProcessId,
        manifest: CheckpointManifest,
    },
    Spawn {
        header: CallHeader,
        name: String,
        command: Vec<String>,
    },
    /// A `Finish` that needs no current worker: that of an operator, and any of formats 1 to 3.
    UnguardedFinish {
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
    SetSpaceLimits {
        space: SpaceId,
        limits: SpaceLimits,
    },
    DeleteSpace {
        space: SpaceId,
    },
    /// Stops a job that is still suspending at `revision`, because its timeout has passed.
    EndSuspension {
        job: JobId,
        revision: u64,
    },
    /// Adds an agent, replaces its descriptor, or makes a lost one usable again.
    RegisterAgent(AgentDescriptor),
    /// Acts on expired leases.
    ExpireLeases(LeaseExpiry),
    /// Changes servers or placements.
    Cluster(ClusterCommand),
    Open(Open, OpenGuard),
    CreateSpace {
        name: String,
        settings: SpaceSettings,
        version: SpaceTableVersion,
    },
    CommitDeferredCheckpoint {
        process: ProcessId,
        manifest: CheckpointManifest,
    },
    /// The action applies if the exit is a failure.
    ReportExit(ExitReport, FailureAction),
    /// Acts on the failures of a process, if its assignment is still `epoch`.
    HandleFailures {
        process: ProcessId,
        epoch: AssignmentEpoch,
        action: FailureAction,
    },
    /// Gives processes to agents, with this `placement_token`.
    AssignProcesses(Vec<ProcessPlacement>, #[serde(with = "AddedIn::<4>")] u64),
    /// Takes processes from an agent. Only format 2 logged it.
    ObsoleteMoveProcesses(Relocation),
    ObsoleteReleaseAgent(AgentId, u32),
    ObsoleteResetQuarantineCount(AgentId),
    ChangeAgent {
        agent: AgentId,
        change: AgentChange,
    },
    RestartProcess {
        process: ProcessId,
        epoch: AssignmentEpoch,
    },
    Promote(Promotion),
    /// Ends standbys, and then starts others. A placement has no effect unless its process is open
    /// on another agent and has no standby.
    ChangeStandbys {
        ended: Vec<AssignmentId>,
        started: Vec<ProcessPlacement>,
    },
    CommitFinalCheckpoint {
        process: ProcessId,
        manifest: CheckpointManifest,
    },
    BranchJob(Branch),
    UpdateJob {
        job: JobId,
        revision: u64,
        spec: JobSpec,
    },
    Finish {
        process: ProcessId,
        incarnation: Incarnation,
    },
    FormGroup(Formation),
    /// Holds a running job whose workers may all be gone (R26).
    HoldSilentJob(JobId, SilenceCause),
    /// Ends that hold, because this incarnation is still running.
    ReportSurvivor(ProcessId, Incarnation),
    /// Acts on a hold that has stalled.
    ExpireVerification(JobId),
    /// Ends a hold that still has a deadline.
    EndHoldAtDeadline(JobId),
    /// Fails the job of a held child that has kept its worker from repeating its logs.
    FailBlockedReplay(ProcessId),
    /// The request `DescribeForStandby`, after a `StoreStandbyRecord`.
    OpenForStandby {
        standby: AssignmentId,
        space: String,
        name: String,
        token: u64,
    },
    RepeatFinish {
        standby: AssignmentId,
        process: ProcessId,
    },
    FinishAfterPolls {
        process: ProcessId,
        incarnation: Incarnation,
        missed_polls: Vec<u64>,
    },
    /// Precedes the first `Promote` of a standby.
    StoreStandbyRecord(AssignmentId, StandbyRecord),
    FinishAfterCloses {
        process: ProcessId,
        incarnation: Incarnation,
        closed_handles: Vec<ProcessId>,
    },
}

/// Why the leader has not heard the workers of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SilenceCause {
    /// They have crashed so recently that they can still meet the deadline of a recovery (P6).
    Crash {
        /// The Unix time at which the hold must end for that.
        deadline: Duration,
    },
    /// They have been gone for longer.
    Outage,
    /// The servers and the agents have started again.
    ClusterRestart,
}

/// What the leader decided for a process that has failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureAction {
    /// It stays on its agent.
    Restart,
    /// It waits for another agent, for this reason.
    Move(String),
    /// Its job fails.
    FailJob,
    /// Its job is suspended with this timeout, so that the other processes flush their peer
    /// checkpoints, and then fails.
    FlushAndFailJob(Duration),
}

/// The agent that the leader chose for a process. It has no effect unless the process is waiting, or
/// on `previous_agent` or a draining one, and `agent` has a free slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessPlacement {
    /// The process.
    pub process: ProcessId,
    /// The epoch of the new assignment, which must be the next one of the process.
    pub epoch: AssignmentEpoch,
    /// The agent.
    pub agent: AgentId,
    /// The encoded length of the assignment.
    pub assignment_bytes: usize,
    /// The agent that the process had when the leader decided.
    #[serde(with = "AddedIn::<3>")]
    pub previous_agent: Option<AgentId>,
}

/// Processes that must leave an agent. They wait for a slot, and may use spare ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relocation {
    /// The agent.
    pub agent: AgentId,
    /// The assignments to end, if they are still current, unfinished and on `agent`.
    pub assignments: Vec<(ProcessId, AssignmentEpoch)>,
    pub(super) _quarantine_reason: Option<String>,
}

/// What the leader concluded from the leases in its memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseExpiry {
    /// Agents that get no further process until they register again.
    pub lost_agents: Vec<AgentId>,
    /// Assignments to end, if they are still current and their agent is lost.
    pub lost_assignments: Vec<(ProcessId, AssignmentEpoch)>,
    /// Agents to forget, if they are lost and have no process.
    pub forgotten_agents: Vec<AgentId>,
}

/// A change of servers or placements.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// A [`ControlCommand::AssignProcesses`].
    ProcessesAssigned,
    /// A [`ControlCommand::ChangeStandbys`].
    StandbysChanged,
    /// A [`ControlCommand::OpenForStandby`], which starts no incarnation.
    StandbyOpened,
    /// A [`ControlCommand::FormGroup`], with or without an effect.
    FormationApplied,
    /// The process reported its frontier, which settles its newest failure.
    FrontierReported(ProcessId),
}

impl ControlCommand {
    pub(super) fn describe_event(&self) -> Option<ControlEvent> {
        match self {
            Self::CommitCheckpoint { process, .. }
            | Self::CommitDeferredCheckpoint { process, .. }
            | Self::CommitFinalCheckpoint { process, .. }
            | Self::UnguardedFinish { process, .. }
            | Self::FinishAfterCloses { process, .. }
            | Self::FinishAfterPolls { process, .. }
            | Self::Finish { process, .. } => Some(ControlEvent::UploadEnded(*process)),
            Self::ExpireLeases(_) => Some(ControlEvent::LeasesExpired),
            Self::FormGroup(_) => Some(ControlEvent::FormationApplied),
            Self::Cluster(_) => Some(ControlEvent::ClusterChanged),
            Self::ChangeStandbys { .. } => Some(ControlEvent::StandbysChanged),
            Self::OpenForStandby { .. } => Some(ControlEvent::StandbyOpened),
            Self::AssignProcesses(..) => Some(ControlEvent::ProcessesAssigned),
            Self::ReportRecovery {
                process, progress: RecoveryProgress::Replaying { .. }, ..
            } => Some(ControlEvent::FrontierReported(*process)),
            _ => None,
        }
    }
}
