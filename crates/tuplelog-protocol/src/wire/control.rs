//! Requests to the control shard, and its responses.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::call::{CallHeader, LastCall};
use crate::chunk::CheckpointManifest;
use crate::cluster::{HeartbeatReply, LivenessReport, ServerHeartbeat};
use crate::event::JobEvent;
use crate::flush::FlushRequest;
use crate::group::Memberships;
use crate::ids::{
    AgentId, AssignmentEpoch, CheckpointId, FeedVersion, Incarnation, JobId, ProcessId, Sequence,
    SpaceId, StoreId,
};
use crate::inspect::{ClusterStatus, JobSummary, ProcessFilter, ProcessSummary};
use crate::job::{
    AgentDescriptor, Assignment, AssignmentId, AssignmentList, ExitReport, JobSpec, OpenRecord,
    StreamPosition, WorkerHistory,
};
use crate::join::{Join, JoinResult};
use crate::key::{StringDigest, StringTable};
use crate::lineage::Lineage;
use crate::peer::{CheckpointLabel, CopyLocation, CopyReport, HolderPlan};
use crate::recovery_time::SlowRecovery;
use crate::space::{Space, SpaceLimits, SpaceSettings};
pub use crate::stored::control::*;

/// A request to the control shard. Every one is safe to repeat. A delayed copy changes nothing,
/// except that `SetSpaceLimits`, `ChangeServer` and `ChangeAgent` take effect in order of arrival.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum ControlRequest {
    /// Starts a new incarnation. The response is `Opened`, `IncarnationChanged` or `SpacesChanged`.
    Open(Open, OpenGuard),
    /// Opens a stream of a worker. The response is `Opened` or `IncarnationChanged`.
    OpenStream(OpenStream),
    /// Returns what an open would, but for the current incarnation and without changing anything.
    Describe { space: String, name: String, stream_index: u32 },
    /// Like `Describe`, for the process of a standby. The response is `Opened` or `Promoted`.
    DescribeStandby(AssignmentId),
    /// Like `Describe`, and records that the worker of `standby` uses the process. `token` identifies a retry.
    /// The response is `Opened`, `Promoted`, or `IncarnationChanged(0)` if no process has that name.
    DescribeForStandby { standby: AssignmentId, space: String, name: String, token: u64 },
    /// The response is `Opened` for a takeover, and otherwise `Promoted`.
    Promote(Promotion),
    /// Reports the progress of a recovery, for status and for counting repeated failures.
    ReportRecovery { process: ProcessId, incarnation: Incarnation, progress: RecoveryProgress },
    /// Reports strings of which match keys hold only a digest, for status. It is not logged.
    ReportStrings(Vec<String>),
    /// Reports that a recovery would exceed the replay budget or the deadline, for status. It is not logged.
    ReportSlowRecovery(SlowRecovery),
    /// Waits until a flush may start, or renews its admission. It is not logged.
    AdmitFlush(FlushRequest),
    /// Commits a checkpoint whose chunks are stored (R3).
    CommitCheckpoint { process: ProcessId, manifest: CheckpointManifest },
    /// Like `CommitCheckpoint`, for one that may be older than the current suspension of the job,
    /// which therefore keeps waiting for the process.
    CommitDeferredCheckpoint { process: ProcessId, manifest: CheckpointManifest },
    /// Commits the checkpoint of `suspend`. The exit of the worker is then no failure.
    CommitFinalCheckpoint { process: ProcessId, manifest: CheckpointManifest },
    /// Waits until the processes of a held job have checked their logs (R26). It is not logged.
    AwaitVerification(ProcessId, Incarnation),
    /// Waits until the replay barrier is open for this incarnation (R26). It is not logged.
    AwaitReplayBarrier(ProcessId, Incarnation),
    /// Makes the replay barrier stop waiting for the streams of the worker `process`, unless that has
    /// another `incarnation` by now.
    SkipVerification { process: ProcessId, incarnation: Incarnation },
    /// The response is `Join`.
    JoinGroup(Join),
    /// Adds the process `name` to the job of the caller (R15).
    Spawn { header: CallHeader, name: String, command: Vec<String>, stream_count: u32 },
    /// Finishes an external process, or marks a stream for this incarnation (R10).
    Finish { process: ProcessId, incarnation: Incarnation },
    /// The same for an operator, who may also finish a process that has no worker.
    ForceFinish { process: ProcessId, incarnation: Incarnation },

    /// Servers only. The response is `Heartbeat`.
    ServerHeartbeat(ServerHeartbeat),
    /// Servers only. It is not logged.
    ReportLiveness(LivenessReport),
    /// Servers only. The response is `Feed`, with `from` equal to `after`.
    GetFeed { after: FeedVersion },

    /// Agents only. Registers the agent and renews its lease. The response is `Assignments`, as
    /// soon as their version differs from `known_version`.
    PollAssignments { agent: AgentDescriptor, known_version: Option<u64> },
    /// Agents only. Ends the assignment. The response is `Restart`.
    ReportExit(ExitReport, WorkerHistory),
    /// Agents only. The response is `HolderPlan`. It is not logged.
    ReportCopies(CopyReport),
    /// Agents only. The response is `Holders`: those that may have a peer checkpoint of `process`.
    LocateCopies { process: ProcessId },
    /// The response is `Done` if this incarnation has finished its process, and otherwise `NotFound`.
    ConfirmFinish { process: ProcessId, incarnation: Incarnation },

    /// Submits a job once per `token`. The response is `Job`.
    SubmitJob { token: u64, spec: JobSpec },
    /// Changes a job, if its `JobSummary::revision` is still `revision`. The response is `Job`,
    /// changed or not.
    ChangeJob { job: JobId, revision: u64, change: JobChange },
    /// Replaces the launches and the supervision settings of a stopped job by those of `spec`, if its
    /// revision is still `revision`. The response is `JobSpec`, changed or not.
    UpdateJob { job: JobId, revision: u64, spec: JobSpec },
    /// The response is `Job`, with the new job.
    BranchJob(Branch),
    /// The response is `Jobs`: the next page by id after this one. See `LIST_PAGE_BYTES`.
    ListJobs(Option<JobId>),
    /// The response is `Strings`, for at most `MAX_PAGE_LENGTH` digests.
    ResolveDigests(Vec<StringDigest>),
    /// The response is `Events`: one page, from the event with the number `start` or the oldest one.
    ListJobEvents { job: JobId, start: u64 },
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
    /// Like `DeleteSpace`, but refused while the space is in use.
    DeleteIdleSpace { space: SpaceId },
    /// The response is `Spaces`: the next page by id after this one. See `LIST_PAGE_BYTES`.
    ListSpaces(Option<SpaceId>),
    /// Changes how the replicas of a server are placed.
    ChangeServer { store: StoreId, change: ServerChange },
    /// Changes whether an agent gets processes.
    ChangeAgent { agent: AgentId, change: AgentChange },
    /// Kills the worker of assignment `epoch` and starts another, unless that assignment has ended.
    RestartProcess { process: ProcessId, epoch: AssignmentEpoch },
    /// The response is `Status`.
    GetStatus,
    /// Like `Describe`, for a session that is open. It gets `Finished` if `space` is deleted, and
    /// `NotFound` if a restore has given its ids to another process or to none, or has lost `last_open`.
    DescribeById { process: ProcessId, space: SpaceId, name: String, last_open: Option<OpenRecord> },
    /// Like `Open`, for a worker that has opened a process before. It gets `NotFound` if a restore has lost
    /// that record.
    OpenAfter(OpenRecord, Open, OpenGuard),
    /// Reserves disk space for the last checkpoint of a further handle, which outlasts its `finish` (R31), if
    /// even `spare_bytes` more would cause no pressure. The response is `FlushRoom`. It is not logged.
    ReserveFlushRoom { process: ProcessId, length: u64, spare_bytes: u64 },
    /// Closes the name of a retained handle to the worker of `standby`, without promoting that (R31).
    RepeatFinish { standby: AssignmentId, process: ProcessId },
    /// Like `Finish`, for a further handle that has [`Opened::missed_polls`].
    FinishAfterPolls { process: ProcessId, incarnation: Incarnation, missed_polls: Vec<u64> },
    /// Like `Finish`, for a worker that has closed further handles. Each unfinished one refuses one worker.
    FinishAfterCloses {
        process: ProcessId,
        incarnation: Incarnation,
        closed_handles: Vec<ProcessId>,
    },
}

/// A response of the control shard. Requests whose description names none get `Response::Done`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlResponse {
    /// The process is open.
    Opened(Opened),
    /// The standby has become the assignment, so its worker opens processes as any other does.
    Promoted,
    /// `Open::expected_incarnation` was wrong; this is the current one.
    IncarnationChanged(Incarnation),
    /// The answer to `JoinGroup`.
    Join(JoinResult),
    /// The map and the routes.
    Heartbeat(HeartbeatReply),
    /// One page of the control feed.
    Feed(FeedUpdate),
    /// Everything that is assigned to the agent.
    Assignments(AssignmentList),
    /// Another agent has registered under the id of the sender, with a higher epoch.
    AgentFenced,
    /// The assignment, with a new epoch, under which the agent restarts the worker, if it should.
    Restart(Option<Assignment>),
    /// One job.
    Job(JobSummary),
    /// One page of jobs.
    Jobs(Vec<JobSummary>),
    /// What a job was submitted with, and the current settings of its space.
    JobSpec(JobSpec),
    /// One page of the events of a job, each with its number. An empty page is the last.
    Events(Vec<(u64, JobEvent)>),
    /// Those of the requested strings that clients have reported to this leader.
    Strings(StringTable),
    /// One page of processes. An empty page is the last.
    Processes(Vec<ProcessSummary>),
    /// Spaces.
    Spaces(Vec<Space>),
    /// Servers, agents and shards.
    Status(ClusterStatus),
    /// The request had no effect, because its space may have been deleted since the version that it
    /// names. This is the current version.
    SpacesChanged(SpaceTableVersion),
    /// Where an agent sends peer checkpoints, and which it drops.
    HolderPlan(HolderPlan),
    /// Agents that may have a peer checkpoint.
    Holders(Vec<CopyLocation>),
    /// Whether `ReserveFlushRoom` has reserved the space.
    FlushRoom(bool),
}

/// The open of one stream by the worker of an assignment. The first one starts an incarnation of all
/// streams. A second open of one stream starts another incarnation if that is the only stream, and
/// otherwise fails the worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenStream {
    /// The assignment. The open is refused once that has ended.
    pub assignment: AssignmentId,
    /// The index of the stream.
    pub stream_index: u32,
    /// The incarnation to replace, if the only stream is opened again under the same assignment.
    pub expected_incarnation: Incarnation,
    /// Random. If it opened the stream in the current incarnation, the request is a retry.
    pub token: u64,
}

/// What a new incarnation needs in order to recover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The space.
    pub space: Space,
    /// The process.
    pub process: ProcessId,
    /// Which stream the process is.
    pub stream: StreamPosition,
    /// The new incarnation.
    pub incarnation: Incarnation,
    /// The job of the worker that has opened the process as a further handle, or else its own.
    pub job: Option<JobId>,
    /// The revision of that job, or 0. A suspension with a lower revision has ended.
    pub job_revision: u64,
    /// Whether the process gets a standby when its machine is silent, and so must send heartbeats.
    pub uses_standbys: bool,
    /// The lease of the cluster, after which a silent process is restarted.
    pub lease: Duration,
    /// The last committed checkpoint.
    pub checkpoint: Option<CheckpointManifest>,
    /// A peer checkpoint with a lower id is older than `checkpoint` or than the last stop of the
    /// job, and must not be restored (R19).
    pub min_peer_checkpoint: CheckpointId,
    /// The incarnations whose peer checkpoints belong to the log, this one included (R19).
    pub lineage: Lineage,
    /// The checkpoints that a replay has saved are void up to this incarnation, because a worker has
    /// failed in a hold (R26).
    pub void_replay_incarnation: Incarnation,
    /// The last `spawn` of the process (R15).
    pub last_call: LastCall,
    /// How often the job of the process, or else of the worker that has opened it, has been resumed.
    pub resume_count: Option<u64>,
    /// Whether the incarnation must wait for the verification of that job (R26).
    pub is_held: bool,
    /// Whether the stream must report `Verified`, and change nothing until `AwaitReplayBarrier` returns (R26).
    pub is_barrier_closed: bool,
    /// Whether an earlier incarnation has called `finish`.
    pub finish_state: FinishState,
    /// The hashes of the takes with a timeout whose last outcome before the first `finish` was "no match".
    /// `None` if there was no `finish`, or if it is older than control format 6.
    pub missed_polls: Option<Vec<u64>>,
    /// The groups of the process. `None` if it is older than control format 4, or was opened or spawned
    /// by such a process. Its collectives then have version 1 or 2, which form no groups.
    pub memberships: Option<Memberships>,
    /// What selects between those two versions.
    pub group_origin: GroupOrigin,
    /// Whether the replay may differ in the floats, bytes and arrays that it puts (R25).
    pub accepts_divergence: bool,
    /// The calls up to this one have the single hash chain of control format 2. `None` stands for the
    /// frontier, until an incarnation has reported that.
    pub last_format_2_call: Option<Sequence>,
}

impl Opened {
    /// Returns whether the peer checkpoint of `label` can belong to the history in the log (R19).
    pub fn is_in_history(&self, label: &CheckpointLabel) -> bool {
        self.lineage.contains(label.open_token, label.last_call.sequence)
            && !(label.is_unchecked && label.id.incarnation <= self.void_replay_incarnation)
    }
}

/// Whether a process with a log has called `finish`. Only a further handle keeps its log after that (R31).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FinishState {
    /// It has not.
    Unfinished,
    /// It has, and no worker has opened it since.
    Retained,
    /// It has, and a later worker has yet to repeat that `finish`.
    Reopened,
}

/// Where the group names of a process without [`Opened::memberships`] are unique.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupOrigin {
    /// The job that created the process or its original, itself or through a worker, unless that job is
    /// older than control format 3.
    pub job: Option<JobId>,
    /// Whether the space is older than control format 3.
    pub is_format_2_space: bool,
}
