//! Requests to the control shard, and its responses.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::admission::StallReport;
use crate::authorization::ScopedId;
use crate::call::{CallHeader, LastCall};
use crate::chunk::CheckpointManifest;
use crate::cluster::{DriveReport, HeartbeatReply, ServerHeartbeat};
use crate::ensemble::{EnsemblePosition, EnsembleVersion, EnsembleView};
use crate::event::JobEvent;
use crate::flush::FlushRequest;
use crate::gang::{GangReport, WorkerShape};
use crate::group::Memberships;
use crate::handover::{HandoverOffer, HandoverStep};
use crate::heartbeat::LivenessReport;
use crate::ids::{
    AgentId, AssignmentEpoch, CheckpointId, FeedVersion, Incarnation, JobId, ProcessId, Sequence,
    ShardId, SpaceId, StoreId,
};
use crate::inspect::{ClusterStatus, JobSummary, ProcessFilter, ProcessSummary};
use crate::job::{
    AgentDescriptor, AgentEpoch, Assignment, AssignmentId, AssignmentList, ExitCredentials,
    ExitReport, JobSpec, SpareReport, StandbyMode, StreamPosition,
};
use crate::join::{Join, JoinResult};
use crate::key::{StringDigest, StringTable};
use crate::lineage::Lineage;
use crate::parts::{
    CommitKind, DirectivePoll, PartDirective, PartReport, ReportPoll, WorkerProgress,
};
use crate::peer::{CheckpointLabel, CopyLocation, CopyQuery, CopyReport, HolderPlan};
use crate::program::{ProgramCheck, ProgramCheckResult};
use crate::recovery_time::SlowRecovery;
use crate::space::{Space, SpaceLimits, SpaceSettings};
pub use crate::stored::control::*;

/// A request to the control shard. Every one is safe to repeat. A delayed copy changes nothing,
/// except that `SetSpaceLimits`, `ChangeServer` and `ChangeAgent` take effect in order of arrival.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum ControlRequest {
    /// Starts a new incarnation of an external process. The response is `Opened`, `IncarnationChanged` or `SpacesChanged`.
    Open(Open, OpenGuard),
    /// Precedes the open of a stream. The response is `Program`.
    CheckProgram(ProgramCheck),
    /// Opens a stream of a worker. The response is `Opened` or `IncarnationChanged`.
    OpenStream(OpenStream),
    /// Returns what an open would, but for the current incarnation and without changing anything.
    Describe { space: String, name: String, stream_index: u32 },
    /// Like `Describe`, for the process of a standby. The response is `Opened` or `Promoted`.
    DescribeStandby(AssignmentId),
    /// The response is `Opened`.
    Promote(Promotion),
    /// Reports the progress of a recovery, for status and for counting repeated failures.
    ReportRecovery { process: ProcessId, incarnation: Incarnation, progress: RecoveryProgress },
    /// Reports strings of which match keys hold only a digest, for status. It is not logged.
    ReportStrings(Vec<String>),
    /// Reports that a recovery would exceed the replay budget or the deadline, for status. It is not logged.
    ReportSlowRecovery(SlowRecovery),
    /// Waits until a flush may start, or renews its admission. It is not logged.
    AdmitFlush(FlushRequest),
    /// Reports a wait for capacity that makes no progress. The response is `Done`.
    ReportStall(StallReport),
    /// Reports that an external process which takes tuples is not blocked. The response is `Done`.
    ReportProgress(ProcessId),
    /// Commits a checkpoint whose chunks are stored (R3). `manifests` has the part of each stream (R35).
    CommitCheckpoint { process: ProcessId, manifests: Vec<CheckpointManifest>, kind: CommitKind },
    /// Records that holders have every part of the checkpoint `id` of a worker (R34).
    CompleteCheckpoint { process: ProcessId, id: CheckpointId },
    /// Restarts the worker of the stream `process` without its complete checkpoint `id`, whose part that
    /// stream cannot get (R34).
    DiscardCheckpoint { process: ProcessId, incarnation: Incarnation, id: CheckpointId },
    /// The response is `PartDirective`. It is not logged.
    PollDirective(DirectivePoll),
    /// The response is `PartReports`. It is not logged.
    PollReports(ReportPoll),
    /// Waits for the next step of a handover (R38). The response is `Handover`, and none follows a move. It
    /// is not logged.
    OfferHandover(HandoverOffer),
    /// Waits until the replay barrier is open for this incarnation (R26). It is not logged.
    AwaitReplayBarrier(ProcessId, Incarnation),
    /// Makes the replay barrier stop waiting for the streams of the worker `process`, unless that has
    /// another `incarnation` by now.
    SkipVerification { process: ProcessId, incarnation: Incarnation },
    /// The response is `Join`.
    JoinGroup(Join),
    /// The response is `Ensemble`, with the current state of the elastic group `group`.
    GetEnsemble { space: SpaceId, group: String },
    /// The same, as soon as that is newer than `known_version`. It is not logged.
    WatchEnsemble { space: SpaceId, group: String, known_version: Option<EnsembleVersion> },
    /// Adds the process `name` to the job of the caller (R15).
    Spawn {
        header: CallHeader,
        name: String,
        command: Vec<String>,
        stream_count: u32,
        shape: WorkerShape,
    },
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
    ReportExit(ExitReport, ExitCredentials),
    /// Agents only. It replaces `ReportExit` for a gang. The response is `Restart(None)`.
    ReportGangMachine(GangReport),
    /// Agents only. It is not logged.
    ReportSpares(AgentId, Vec<SpareReport>),
    /// Agents only. The response is `HolderPlan`. It is not logged.
    ReportCopies(CopyReport),
    /// The response is `Holders`: those that may have a peer checkpoint of `process`.
    LocateCopies { process: ProcessId },

    /// Submits a job once per `token`. The response is `Job`.
    SubmitJob { token: u64, spec: JobSpec },
    /// Changes a job, if its `JobSummary::revision` is still `revision`. The response is `Job`,
    /// changed or not.
    ChangeJob { job: JobId, revision: u64, change: JobChange },
    /// Replaces the supervision settings of a job, and the launches of a stopped one, by those of `spec`,
    /// if its revision is still `revision`. The response is `JobSpec`, changed or not.
    UpdateJob { job: JobId, revision: u64, spec: JobSpec },
    /// Gives the elastic group `group` `count` active members, if the revision of the job is still
    /// `revision`. The response is `Job`, changed or not.
    ScaleJob { job: JobId, revision: u64, group: String, count: u32 },
    /// Forgets a job that has ended, and frees the last checkpoints of its workers.
    DeleteJob { job: JobId },
    /// The response is `Job`, with the new job.
    BranchJob(Branch),
    /// Opens the reserved space `target`, a copy of `source`, for use without a job. Answered by `Done`.
    CompleteSpaceCopy { source: SpaceId, target: SpaceId },
    /// The response is `Jobs`: the next page by id after this one. See `LIST_PAGE_BYTES`.
    ListJobs(Option<JobId>),
    /// The same for the jobs of one space.
    ListJobsOfSpace { space: String, after: Option<JobId> },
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
    /// The response is `Spaces`, with the space of this name if it exists.
    FindSpace(String),
    /// The response is `Scope`. A node asks this for a peer whose credential is for one space.
    CheckScope { space: String, ids: Vec<ScopedId> },
    /// Changes how the replicas of a server are placed.
    ChangeServer { store: StoreId, change: ServerChange },
    /// Changes whether an agent gets processes.
    ChangeAgent { agent: AgentId, change: AgentChange },
    /// Ends the leases of these executions of agents, whose machines are powered off. It is refused while one
    /// of them is heard.
    DeclareDead(Vec<(AgentId, AgentEpoch)>),
    /// Kills the worker of assignment `epoch` and starts another, unless that assignment has ended.
    RestartProcess { process: ProcessId, epoch: AssignmentEpoch },
    /// The response is `Status`.
    GetStatus,
    /// Like `Describe`, for a session that is open. It gets `Finished` if `space` is deleted, and
    /// `NotFound` if a restore has given its ids to another process or to none.
    DescribeById { process: ProcessId, space: SpaceId, name: String },
    /// Like `GetJobSpec`, but see [`JobSpec::redact_variables`]. A server substitutes it for that request
    /// of a restricted credential.
    GetRedactedJobSpec { job: JobId },
    /// Like `GetStatus`, with nothing about the other spaces. A server substitutes it for that request of a
    /// credential for this space.
    GetStatusOfSpace(String),
    /// Like `ServerHeartbeat`, from a server with several drives.
    ServerHeartbeatWithDrives(Box<(ServerHeartbeat, DriveReport)>),
    /// Like either, with the time for which each of [`ServerHeartbeat::renewals`] has waited at the sender.
    ServerHeartbeatWithAges(Box<(ServerHeartbeat, Option<DriveReport>, Vec<Duration>)>),
}

impl ControlRequest {
    /// Returns whether a relay may carry this request. All processes of a job send these at its start or its
    /// end, and the leader relates none of them to its connection.
    pub fn is_forwardable(&self) -> bool {
        matches!(
            self,
            Self::CheckProgram(_)
                | Self::Open(..)
                | Self::OpenStream(_)
                | Self::ReportRecovery { .. }
                | Self::CommitCheckpoint { .. }
                | Self::Finish { .. }
        )
    }
}

/// A response of the control shard. Requests whose description names none get `Response::Done`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlResponse {
    /// The process is open.
    Opened(Opened),
    /// The standby has become the assignment, so it opens its stream as any other worker does.
    Promoted,
    /// `Open::expected_incarnation` was wrong; this is the current one.
    IncarnationChanged(Incarnation),
    /// The next step of a handover, or `None` if the worker stays on its agent.
    Handover(Option<HandoverStep>),
    /// What stream 0 has decided.
    PartDirective(PartDirective, WorkerProgress),
    /// The reports that stream 0 lacks, each with the index of its stream.
    PartReports(Vec<(u32, PartReport)>, WorkerProgress),
    /// The answer to `JoinGroup`.
    Join(JoinResult),
    /// The state of an elastic group, or `None` if the space has no such group.
    Ensemble(Option<EnsembleView>),
    /// The map and the routes.
    Heartbeat(HeartbeatReply),
    /// One page of the control feed.
    Feed(FeedUpdate),
    /// Everything that is assigned to the agent.
    Assignments(AssignmentList),
    /// A server was not declared lost, because this shard would have no majority without it.
    NoMajority(ShardId),
    /// Another agent has registered under the id of the sender, with a higher epoch.
    AgentFenced,
    /// The answer to `CheckProgram`.
    Program(ProgramCheckResult),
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
    /// The id of the space of a `CheckScope` if that exists, and whether each of the ids belongs to it.
    Scope(Option<SpaceId>, Vec<bool>),
    /// Servers, agents and shards.
    Status(ClusterStatus),
    /// The request had no effect, because its space may have been deleted since the version that it
    /// names. This is the current version.
    SpacesChanged(SpaceTableVersion),
    /// Where an agent sends peer checkpoints, and which it drops.
    HolderPlan(HolderPlan),
    /// Agents that may have a peer checkpoint.
    Holders(Vec<CopyLocation>),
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
    /// Whether the process has finished, so that only its retained checkpoint is described.
    pub is_finished: bool,
    /// The job of the process.
    pub job: Option<JobId>,
    /// The revision of that job, or 0. A suspension with a lower revision has ended.
    pub job_revision: u64,
    /// How far its replacement gets while its machine is silent.
    pub standby_mode: StandbyMode,
    /// Whether agents keep spares for it.
    pub has_spares: bool,
    /// The lease of the cluster, after which a silent process is restarted.
    pub lease: Duration,
    /// The last committed checkpoint.
    pub checkpoint: Option<CheckpointManifest>,
    /// The newest checkpoint of a worker with several streams of which holders have had every part.
    pub complete_checkpoint: Option<CheckpointId>,
    /// A peer checkpoint with a lower id is older than `checkpoint` or than the last stop of the
    /// job, and must not be restored (R19).
    pub min_peer_checkpoint: CheckpointId,
    /// The incarnations whose peer checkpoints belong to the log, this one included (R19).
    pub lineage: Lineage,
    /// The last `spawn` of the process (R15).
    pub last_call: LastCall,
    /// How often that job has been resumed.
    pub resume_count: Option<u64>,
    /// Whether the stream must report `Verified`, and change nothing until `AwaitReplayBarrier` returns (R26).
    pub is_barrier_closed: bool,
    /// The groups of the process. `None` if it is older than control format 4, or was opened or spawned
    /// by such a process. Its collectives then have version 1 or 2, which form no groups.
    pub memberships: Option<Memberships>,
    /// Present if the worker is a member of an elastic group.
    pub ensemble: Option<EnsemblePosition>,
    /// What selects between those two versions.
    pub group_origin: GroupOrigin,
    /// Whether the replay may differ in the floats, bytes and arrays that it puts (R25).
    pub accepts_divergence: bool,
    /// The calls up to this one have the single hash chain of control format 2. `None` stands for the
    /// frontier, until an incarnation has reported that.
    pub last_format_2_call: Option<Sequence>,
    /// The same for the calls that were made before control format 8.
    pub last_format_7_call: Option<Sequence>,
}

impl Opened {
    /// Returns whether the process has finished, or has not opened since the last stop of its job.
    pub fn is_stopped(&self) -> bool {
        self.min_peer_checkpoint.incarnation > self.incarnation
    }

    /// Returns the peer checkpoints that `incarnation` may restore (R19). One of several streams has only
    /// its part of the newest complete checkpoint (R34).
    pub fn build_copy_query(&self, incarnation: Incarnation) -> CopyQuery {
        let (space, process, min_id) = (self.space.id, self.process, self.min_peer_checkpoint);
        if self.stream.count <= 1 {
            return CopyQuery {
                space,
                process,
                min_id,
                end_id: CheckpointId { incarnation, counter: 0 },
            };
        }
        let durable_id = self.checkpoint.map(|manifest| manifest.mark.id);
        let id = self.get_required_checkpoint().or(durable_id).unwrap_or_default();
        let end_id = CheckpointId { counter: id.counter + 1, ..id };
        CopyQuery { space, process, min_id: id.max(min_id), end_id }
    }

    /// Returns the complete checkpoint from which all of several streams resume, if only holders have it.
    pub fn get_required_checkpoint(&self) -> Option<CheckpointId> {
        let durable_id = self.checkpoint.map(|manifest| manifest.mark.id);
        self.complete_checkpoint
            .filter(|&id| id >= self.min_peer_checkpoint && Some(id) > durable_id)
    }

    /// Returns whether the peer checkpoint of `label` can belong to the history in the log (R19).
    pub fn is_in_history(&self, label: &CheckpointLabel) -> bool {
        self.lineage.contains(label.open_token, label.last_call.sequence)
    }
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
