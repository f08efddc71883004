//! The messages on a connection from a client, an agent or a server to a server.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::admission::{CapacityRequest, Claim, Priority, Reservation, Shortfall};
use crate::call::{
    AttemptResult, Call, Determinant, DeterminantPosition, Fence, Gathered, Match, Probe,
    ProbeResult, Revocation, Watch,
};
use crate::chunk::{ChunkId, ChunkedValue, DiscardChunks, ReleaseBatch, StoreChunk};
use crate::cluster::{ClusterHistory, LeaseHolder, ShardRoute, WorkerActivity};
use crate::codec::Payload;
use crate::control::{ControlRequest, ControlResponse, FeedUpdate};
use crate::datagram::{PathNotice, PathRequest};
use crate::handover::HandoverStep;
use crate::health::{LinkReport, Reporter};
use crate::heartbeat::{Heartbeat, HomeStatus};
use crate::ids::{
    FeedVersion, Incarnation, JobId, OutboxPosition, ProcessId, Sequence, ShardId, ShardKind,
    SpaceId, StoreId, TupleId,
};
use crate::inspect::{Inspection, Report};
use crate::key::TemplateKey;
use crate::staging::{SliceKey, StagedSlice};
use crate::verification::{LossDeclaration, VerificationReport};
use crate::version::VersionReport;

/// What a credential allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A worker or an operator.
    Client,
    /// An agent.
    Agent,
    /// A server.
    Server,
    /// A client that changes nothing. Its credential may also limit it to one space.
    Reader,
    /// A client that uses one space, and has no command run.
    Writer,
}

impl Role {
    fn get_name(self) -> &'static str {
        match self {
            Self::Client => "client",
            Self::Agent => "agent",
            Self::Server => "server",
            Self::Reader => "read-only",
            Self::Writer => "single-space",
        }
    }

    /// Returns whether `credentials issue` has created the credential.
    pub fn is_restricted(self) -> bool {
        matches!(self, Self::Reader | Self::Writer)
    }
}

/// Which of the two connections to a server a message uses, so that a chunk never delays a tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    /// Everything but chunks.
    Interactive,
    /// Requests to chunk shards, except `Fence` and `Gather`.
    Bulk,
}

impl From<ShardKind> for Channel {
    fn from(kind: ShardKind) -> Self {
        if kind.stores_chunks() { Self::Bulk } else { Self::Interactive }
    }
}

/// Pairs a reply with its request on one connection. A retransmission keeps it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RequestId(pub u64);

/// A message to a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientMessage {
    /// The reply carries this id.
    pub id: RequestId,
    /// What is asked, and of whom.
    pub body: ClientMessageBody,
}

/// What a [`ClientMessage`] asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientMessageBody {
    /// A request to a replica of a shard.
    Shard(ShardId, Request),
    /// A request that any server answers by itself.
    Server(ServerRequest),
    /// A request that the server passes on to a leader. It relays the reply if that comes soon.
    Forward(ForwardedRequest),
    /// Controls the datagram path of the connection. It has no reply, so its id is unused.
    Path(PathRequest),
}

/// A request for another server than the one that receives it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardedRequest {
    /// The server that is believed to lead `shard`.
    pub leader: StoreId,
    /// The shard of the request.
    pub shard: ShardId,
    /// What `leader` gets.
    pub request: ForwardableRequest,
}

/// The requests that a server forwards. Each stands for the [`Request`] of its name. The relay checks
/// the credential of their sender, because the leader sees only that of the relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`Request` describes the variants")]
pub enum ForwardableRequest {
    Call(Call),
    Fence(Fence),
    Gather {
        process: ProcessId,
        start: DeterminantPosition,
    },
    /// One for which [`ControlRequest::is_forwardable`] holds.
    Control(Box<ControlRequest>),
    FenceFrom(Box<(Fence, DeterminantPosition)>),
}

impl ForwardableRequest {
    /// Returns the call that this request carries.
    pub fn get_call(&self) -> Option<&Call> {
        match self {
            Self::Call(call) => Some(call),
            Self::Fence(_) | Self::FenceFrom(_) | Self::Gather { .. } | Self::Control(_) => None,
        }
    }
}

impl From<ForwardableRequest> for Request {
    fn from(request: ForwardableRequest) -> Self {
        match request {
            ForwardableRequest::Call(call) => Self::Call(call),
            ForwardableRequest::Fence(fence) => Self::Fence(fence),
            ForwardableRequest::FenceFrom(contents) => Self::FenceFrom(contents),
            ForwardableRequest::Gather { process, start } => Self::Gather { process, start },
            ForwardableRequest::Control(request) => Self::Control(request),
        }
    }
}

/// A request that any server answers by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerRequest {
    /// Returns the `Routes` of these shards, or of all shards if the list is empty.
    GetRoutes(Vec<ShardId>),
    /// The response is `HasJoined`.
    HasJoined,
    /// The server forwards this to the control leader. The response is `RunningServers`.
    ReportLinks(Reporter, LinkReport),
    /// Returns `Payloads` with this payload, to measure the link. An empty one repeats a slow probe,
    /// and gets `Done` if the server has enough of those.
    Echo(Payload),
    /// Renews a lease; the server forwards this to the control leader. The response is
    /// `LeaseRenewed`, or `Done` while that does not answer the server.
    RenewLease(LeaseHolder, Option<JobId>, Option<WorkerActivity>),
    /// The response, if it needs one, is `HomeStatus`.
    Heartbeat(Heartbeat),
    /// The response is `Verification`.
    GetVerification,
    /// Ends the wait of the unverified replicas of the server for a peer. The response is `Done`.
    DeclareLoss(LossDeclaration),
    /// The response is `Uptime`.
    GetUptime,
    /// The response is `Versions`.
    GetVersions,
    /// Durably raises the active version of the server, if it has this wire version. The response is `Versions`.
    ActivateVersion(u32),
}

/// A request to a shard. Only the leader answers, except for the two fetches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Request {
    /// Tuple shards: a logged call.
    Call(Call),
    /// Tuple shards: waits for a hint.
    Watch(Watch),
    /// Tuple shards: passes a hint that the sender does not need to another taker. The response is
    /// `Done`.
    DeclineHint { space: SpaceId, template: TemplateKey },
    /// Tuple shards: one round of the protocol that establishes "no match" for a scatter.
    Probe(Probe),
    /// Tuple shards: returns one page of `Matches` of a determinant from `offset` on. The page is
    /// empty if the determinant is trimmed.
    ListMatches { process: ProcessId, position: DeterminantPosition, offset: u64 },
    /// Any replica of a tuple shard: returns `Payloads` for a prefix of these tuples, at least one.
    FetchTuples(Vec<TupleId>, FetchMode),
    /// The same, but a tuple of another space has no payload.
    FetchTuplesOfSpace(SpaceId, Vec<TupleId>, FetchMode),

    /// Chunk shards: stores a chunk.
    StoreChunk(StoreChunk),
    /// Chunk shards: stores a chunk of a put that has this claim.
    PutChunk(StoreChunk, Claim),
    /// Chunk shards: stores a chunk of a flush that should end within this time. The leader holds it
    /// until its disk has time for it.
    FlushChunk(StoreChunk, Duration),
    /// Chunk shards: frees the chunks of a put that is about to store others.
    DiscardChunks(DiscardChunks),
    /// Chunk shards: frees chunks of finished processes that no tuple has. The response is `Done`.
    ReleaseAbandonedChunks(Vec<ChunkId>),
    /// Any replica of a chunk shard: returns `Payloads` with one element.
    FetchChunk(ChunkId, FetchMode),

    /// Tuple and chunk shards: fences a process and gathers the first page of its determinants.
    Fence(Fence),
    /// Tuple and chunk shards: returns `Gathered` from `start` on, without changing anything. A
    /// quorum confirms the answer.
    Gather { process: ProcessId, start: DeterminantPosition },
    /// Tuple and chunk shards: returns a `Report`.
    Inspect(Inspection),

    /// Servers only, to tuple and chunk shards. The response is `Done`.
    ApplyFeed(FeedUpdate),
    /// Servers only, to tuple shards. The response is `Releases`.
    ListReleases,
    /// Servers only, to chunk shards: frees chunks of tuples (R7). The response is `Done`.
    ReleaseChunks(Vec<ChunkId>),
    /// Servers only, to tuple shards: drops the outbox before a position. The response is `Done`.
    AcknowledgeReleases(OutboxPosition),

    /// The control shard.
    Control(Box<ControlRequest>),

    /// Tuple and chunk shards: waits in the queue of a shard that has refused a request as `Full`.
    AwaitCapacity(Box<CapacityRequest>),

    /// Tuple shards: stops incarnations. The response is `Done`.
    Revoke(Revocation),
    /// Servers only, to tuple shards: withdraws the forwarded call of this process that had the same
    /// request id, unless the process has sent another request since. It has no response.
    WithdrawCall(ProcessId),
    /// Servers only: a request of a server that has this history. A server with a conflicting one
    /// refuses it with `NotLeader`.
    InHistory(Box<(ClusterHistory, RelayRequest)>),

    /// Chunk shards: keeps a slice in the memory of the leader, in place of any with that key. The response is `Done`.
    StageSlice(SpaceId, SliceKey, StagedSlice),
    /// Chunk shards: removes a staged slice. The response is `Slice`, or `Done` if the leader has none.
    CollectSlice(SpaceId, SliceKey),
    /// Servers only, to chunk shards: frees every chunk that the shard has of a tuple. The response is `Done`.
    ReleaseValue(Box<ChunkedValue>),
    /// Servers only, to tuple shards: like `ListReleases`, without the values before a position.
    ListReleasesFrom(OutboxPosition),
    /// Like `FetchChunk`, but a chunk of another space has no payload.
    FetchChunkOfSpace(SpaceId, ChunkId, FetchMode),
    /// Like `ReleaseAbandonedChunks`, but it keeps the chunks of other spaces.
    ReleaseAbandonedChunksOfSpace(SpaceId, Vec<ChunkId>),
    /// Tuple shards: like `Fence`, without the determinants before a position.
    FenceFrom(Box<(Fence, DeterminantPosition)>),
}

/// The requests with which a server carries data between shards. Each stands for the request of its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`Request` and `ControlRequest` describe the variants")]
pub enum RelayRequest {
    GetFeed(FeedVersion),
    ApplyFeed(FeedUpdate),
    ListReleases,
    ReleaseChunks(Vec<ChunkId>),
    AcknowledgeReleases(OutboxPosition),
    ReleaseValue(Box<ChunkedValue>),
    ListReleasesFrom(OutboxPosition),
}

impl RelayRequest {
    /// Wraps this request in [`Request::InHistory`].
    pub fn with_history(self, history: &ClusterHistory) -> Request {
        Request::InHistory(Box::new((history.clone(), self)))
    }
}

impl From<RelayRequest> for Request {
    fn from(request: RelayRequest) -> Self {
        match request {
            RelayRequest::GetFeed(after) => ControlRequest::GetFeed { after }.into(),
            RelayRequest::ApplyFeed(update) => Self::ApplyFeed(update),
            RelayRequest::ListReleases => Self::ListReleases,
            RelayRequest::ReleaseChunks(chunks) => Self::ReleaseChunks(chunks),
            RelayRequest::AcknowledgeReleases(end) => Self::AcknowledgeReleases(end),
            RelayRequest::ReleaseValue(value) => Self::ReleaseValue(value),
            RelayRequest::ListReleasesFrom(start) => Self::ListReleasesFrom(start),
        }
    }
}

impl Request {
    /// Returns the call that this request carries.
    pub fn get_call(&self) -> Option<&Call> {
        match self {
            Self::Call(call) => Some(call),
            _ => None,
        }
    }

    /// Returns the chunk that this request stores.
    pub fn get_chunk(&self) -> Option<&StoreChunk> {
        match self {
            Self::StoreChunk(store) | Self::PutChunk(store, _) | Self::FlushChunk(store, _) => {
                Some(store)
            }
            _ => None,
        }
    }

    /// Returns whether any replica may answer, rather than only the leader.
    pub fn is_fetch(&self) -> bool {
        [ShardKind::Tuple, ShardKind::Chunk].iter().any(|&kind| self.get_fetch_mode(kind).is_some())
    }

    /// Returns the mode of this request, if it is a fetch that a shard of `kind` serves.
    pub fn get_fetch_mode(&self, kind: ShardKind) -> Option<FetchMode> {
        match *self {
            Self::FetchTuples(_, mode) | Self::FetchTuplesOfSpace(_, _, mode)
                if kind == ShardKind::Tuple =>
            {
                Some(mode)
            }
            Self::FetchChunk(_, mode) | Self::FetchChunkOfSpace(_, _, mode)
                if kind.stores_chunks() =>
            {
                Some(mode)
            }
            _ => None,
        }
    }
}

impl From<ControlRequest> for Request {
    fn from(request: ControlRequest) -> Self {
        Self::Control(Box::new(request))
    }
}

/// A message from a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerMessage {
    /// The answer to a request.
    Reply {
        /// The request.
        id: RequestId,
        /// What the receiver may retain.
        reservation: Reservation,
        /// The answer.
        result: Result<Response, Refusal>,
    },
    /// The server became the leader of these shards, or stopped being it. A former leader has
    /// dropped the requests that it had not answered.
    LeadersChanged(Vec<ShardRoute>),
    /// Controls the datagram path of the connection. The transport consumes it.
    Path(PathNotice),
}

/// The successful answer to a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The request took effect, now or earlier.
    Done,
    /// The outcomes of a call.
    Determinants(Vec<Determinant>),
    /// The outcome of a scatter attempt.
    Attempted(AttemptResult),
    /// The watched template probably has a match.
    Hint {
        /// The takers that the shard did not wake, because it had no match for them.
        idle_taker_count: u32,
    },
    /// Other takes have long been handed every match of the watched template. Only a parked attempt
    /// gets one.
    Contended,
    /// The result of a probe.
    Probed(ProbeResult),
    /// The answer to `AwaitCapacity` for `Subject::Demand`.
    Priority(Priority),
    /// More matches of a determinant.
    Matches(Vec<Match>),
    /// Payloads in the order of the request; `None` for one that this replica does not have.
    Payloads(Vec<Option<Payload>>),
    /// A session row and determinants.
    Gathered(Gathered),
    /// The answer to an inspection.
    Report(Box<Report>),
    /// The oldest part of the outbox.
    Releases(ReleaseBatch),
    /// A response of the control shard.
    Control(Box<ControlResponse>),
    /// The routes that the server knows.
    Routes(Vec<ShardRoute>),
    /// Whether the data directory of the server has ever been part of a running cluster.
    HasJoined(bool),
    /// The servers with replicas that the control leader hears. Only links to them matter.
    RunningServers(Vec<StoreId>),
    /// What the replicas of the server wait for.
    Verification(Box<VerificationReport>),
    /// The renewal will be forwarded.
    LeaseRenewed {
        /// The revision of the job of the holder, if it is being suspended. The map of the server
        /// may be old, so the revision tells a new suspension from one that has ended.
        suspension_revision: Option<u64>,
        /// Present if the holder is stream 0 of a worker that is about to be moved. It may be as old.
        handover_step: Option<HandoverStep>,
    },
    /// The answer to a heartbeat.
    HomeStatus(Box<HomeStatus>),
    /// The time since the server started. No restore has changed its data since.
    Uptime(Duration),
    /// The answer to `AwaitCapacity`: the client should now send the refused request again.
    Admissible,
    /// The answer to `AwaitCapacity` after `CALLS.stall_timeout`: the client should report that, and ask again.
    Stalled(Shortfall),
    /// The releases that the server knows.
    Versions(Box<VersionReport>),
    /// The answer to `CollectSlice`.
    Slice(StagedSlice),
}

impl From<ControlResponse> for Response {
    fn from(response: ControlResponse) -> Self {
        Self::Control(Box::new(response))
    }
}

/// Why a request had no effect. The first two are transient, and the router retries them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Refusal {
    #[error("the server does not lead the shard")]
    NotLeader(Option<ShardRoute>),
    #[error("{0}")]
    Busy(BusyCause),
    #[error("incarnation {current} or a newer assignment has replaced this incarnation")]
    Fenced { current: Incarnation },
    #[error("the process has finished, or its space was deleted")]
    Finished,
    #[error("the shard is already at call {current} of the process")]
    StaleSequence { current: Sequence },
    #[error("call {sequence} differs from the call that the shard has logged")]
    Divergence { sequence: Sequence },
    #[error("the {} credential does not allow this request", .0.get_name())]
    Forbidden(Role),
    #[error("the credential is only for space {0:?}")]
    OutsideSpace(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Invalid(String),
    #[error("this needs a newer release on every server, and then `tuplelog upgrade finish`")]
    Unsupported,
}

/// Whether the sender of a fetch has other replicas to try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchMode {
    /// A follower on an evicted server reports the payloads that are not in its memory as missing.
    Declinable,
    /// Any replica reads its disk.
    Mandatory,
}

/// Why a request must be sent again later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum BusyCause {
    #[error("the cluster is waiting for its initial servers")]
    Initializing,
    #[error("{0}")]
    Full(Shortfall),
    #[error("the server has too many requests in progress")]
    Overloaded,
    #[error("the leader withdrew the call, because a connection of the caller closed")]
    Withdrawn,
    #[error("the machine of the original worker is still heard")]
    OriginalAlive,
    /// `Full`, for the flush before a `finish`, if no other flush frees capacity.
    #[error("{0}")]
    NoCheckpointCapacity(Shortfall),
    #[error("the replay barrier waits for other streams")]
    ReplayBarrier,
    #[error("another worker is sending the list of the files of this program")]
    AwaitingProgram,
    #[error("the standby of this worker is about to replace it")]
    StandbyReplaying,
    #[error("its new leader waits for a blocked take that matches the put to be repeated")]
    AwaitingTaker,
    #[error("the server asks the control shard whether the credential covers the request")]
    CheckingCredential,
}
