//! Requests to the control shard, and its responses.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::call::{CallHeader, CheckpointMark, LastCall};
use crate::chunk::CheckpointManifest;
use crate::cluster::{HeartbeatReply, ServerHeartbeat};
use crate::ids::{
    AssignmentEpoch, FeedVersion, Incarnation, JobId, ProcessId, Sequence, SpaceId, StoreId,
};
use crate::inspect::{ClusterStatus, JobSummary, ProcessFilter, ProcessSummary};
use crate::job::{AgentDescriptor, Assignment, AssignmentList, ExitReport, JobSpec};
use crate::space::{Space, SpaceLimits, SpaceSettings};

/// A request to the control shard. Every one is safe to repeat. A delayed copy changes nothing,
/// except that `SetSpaceLimits` and `ChangeServer` take effect in the order of their arrival.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum ControlRequest {
    /// Starts a new incarnation. The response is `Opened`, `IncarnationChanged` or `SpacesChanged`.
    Open(Open, OpenGuard),
    /// Returns what `Open` would, but for the current incarnation and without changing anything.
    Describe { space: String, name: String },
    /// Reports the progress of a recovery, for status and for counting repeated failures.
    ReportRecovery { process: ProcessId, incarnation: Incarnation, progress: RecoveryProgress },
    /// Waits for a turn to upload a checkpoint of `length` bytes. It is not logged.
    AdmitCheckpoint { process: ProcessId, length: u64, retained_bytes: u64 },
    /// Commits a checkpoint whose chunks are stored (R3).
    CommitCheckpoint { process: ProcessId, manifest: CheckpointManifest },
    /// Adds the process `name` to the job of the caller (R15).
    Spawn { header: CallHeader, name: String, command: Vec<String> },
    /// Ends a logical process (R10).
    Finish { process: ProcessId, incarnation: Incarnation },

    /// Servers only. The response is `Heartbeat`.
    ServerHeartbeat(ServerHeartbeat),
    /// Servers only. The response is `Feed`, with `from` equal to `after`.
    GetFeed { after: FeedVersion },

    /// Agents only. Registers the agent and renews its lease. The response is `Assignments`, as
    /// soon as their version differs from `known_version`.
    PollAssignments { agent: AgentDescriptor, known_version: Option<u64> },
    /// Agents only. Ends the assignment. The response is `Restart`.
    ReportExit(ExitReport),

    /// Submits a job once per `token`. The response is `Job`.
    SubmitJob { token: u64, spec: JobSpec },
    /// Changes a job, if its `JobSummary::revision` is still `revision`. The response is `Job`,
    /// changed or not.
    ChangeJob { job: JobId, revision: u64, change: JobChange },
    /// The response is `Jobs`.
    ListJobs,
    /// The response is `JobSpec`.
    GetJobSpec { job: JobId },
    /// The response is `Processes`: one page, in order of id, starting after `after`.
    ListProcesses { filter: ProcessFilter, after: ProcessId },
    /// Creates a space unless it exists. The response is `Spaces`, with that space, or
    /// `SpacesChanged`.
    CreateSpace { name: String, settings: SpaceSettings, version: SpaceTableVersion },
    /// Replaces the limits of a space.
    SetSpaceLimits { space: SpaceId, limits: SpaceLimits },
    /// Deletes a space with its tuples, processes and jobs.
    DeleteSpace { space: SpaceId },
    /// The response is `Spaces`.
    ListSpaces,
    /// Changes how the replicas of a server are placed.
    ChangeServer { store: StoreId, change: ServerChange },
    /// The response is `Status`.
    GetStatus,
}

/// A response of the control shard. Requests whose description names none get `Response::Done`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlResponse {
    /// The process is open.
    Opened(Opened),
    /// `Open::expected_incarnation` was wrong; this is the current one.
    IncarnationChanged(Incarnation),
    /// The map and the routes.
    Heartbeat(HeartbeatReply),
    /// One page of the control feed.
    Feed(FeedUpdate),
    /// Everything that is assigned to the agent.
    Assignments(AssignmentList),
    /// The assignment, with a new epoch, under which the agent restarts the worker, if it should.
    Restart(Option<Assignment>),
    /// One job.
    Job(JobSummary),
    /// Every job.
    Jobs(Vec<JobSummary>),
    /// What a job was submitted with, and the current settings of its space.
    JobSpec(JobSpec),
    /// One page of processes. An empty page is the last.
    Processes(Vec<ProcessSummary>),
    /// Spaces.
    Spaces(Vec<Space>),
    /// Servers, agents and shards.
    Status(ClusterStatus),
    /// The request had no effect, because its space may have been deleted since the version that it
    /// names. This is the current version.
    SpacesChanged(SpaceTableVersion),
}

/// A point in the history of the spaces. The name of a deleted space can be used again, so a request
/// that names a space also says when its sender last looked. The default precedes every space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceTableVersion {
    /// The highest id of any space, deleted or not.
    pub last_space: SpaceId,
    /// The number of deleted spaces.
    pub deletion_count: u64,
}

/// Keeps an [`Open`] that outlives its space from acting on the same names again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OpenGuard {
    /// The names must still denote this process, which an assignment gave.
    Process(ProcessId),
    /// No space of that name may have been deleted since this version.
    Spaces(SpaceTableVersion),
}

/// A compare-and-swap of the incarnation of a process. It creates the space and the process if
/// needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    /// The name of the space.
    pub space: String,
    /// The settings of the space, if it is created.
    pub space_settings: SpaceSettings,
    /// The name of the process.
    pub name: String,
    /// The incarnation to replace; 0 for a process that was never opened.
    pub expected_incarnation: Incarnation,
    /// Random. If it opened the current incarnation, the request is a retry.
    pub token: u64,
    /// The assignment of a worker that an agent started.
    pub assignment: Option<AssignmentEpoch>,
}

/// What a new incarnation needs in order to recover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The space.
    pub space: Space,
    /// The process.
    pub process: ProcessId,
    /// The new incarnation.
    pub incarnation: Incarnation,
    /// The job of the process, if it has one.
    pub job: Option<JobId>,
    /// The revision of that job, or 0. A suspension with a lower revision has ended.
    pub job_revision: u64,
    /// The last committed checkpoint.
    pub checkpoint: Option<CheckpointManifest>,
    /// The last `spawn` of the process (R15).
    pub last_call: LastCall,
}

/// How far an incarnation has recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryProgress {
    /// The determinants are gathered.
    Replaying {
        /// The last call of the earlier incarnations.
        frontier: Sequence,
        /// The bytes of the tuples that the determinants name.
        replay_bytes: u64,
    },
    /// The replay has reached the frontier call.
    Live,
}

/// What an operator does to a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobChange {
    /// Makes checkpoints due, waits for them for at most `timeout`, and stops the processes.
    Suspend {
        /// How long to wait for the checkpoints.
        timeout: Duration,
    },
    /// Starts the unfinished processes of a suspended or failed job.
    Resume,
    /// Stops and finishes the processes.
    Cancel,
}

/// What an operator does to a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerChange {
    /// Moves its replicas to other servers.
    Drain,
    /// Lets a drained server hold replicas again.
    Activate,
    /// Says that its data is gone for good, so that its replicas are rebuilt at once.
    DeclareLost,
    /// Forgets a server that has no replicas.
    Remove,
}

/// The changes of the control feed in the versions after `from`, up to and including `to`. A shard
/// applies it only if `from <= cursor < to`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedUpdate {
    /// The version that the update follows.
    pub from: FeedVersion,
    /// The version that the update reaches.
    pub to: FeedVersion,
    /// Newly committed checkpoints.
    pub checkpoints: Vec<(ProcessId, CheckpointMark)>,
    /// Half-open ranges of the ids of newly finished processes, those of `deleted_spaces` included.
    pub finished: Vec<Range<u64>>,
    /// Newly deleted spaces.
    pub deleted_spaces: Vec<SpaceId>,
}
