//! Peer checkpoints: the copies that agents keep in memory, and the messages about them.
//!
//! A worker gives each checkpoint to its own agent, which sends it to a *holder*, an agent in another
//! rack. The control leader chooses the holders. None of this is logged, and any of it may be lost.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::call::LastCall;
use crate::codec::Payload;
use crate::ids::{AgentId, CheckpointId, Digest, ProcessId, SpaceId};
use crate::recovery_time::RecoveryForecast;

/// The size of a part of the log of one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSize {
    /// The number of determinants.
    pub determinant_count: u64,
    /// What they count toward the retention limit.
    pub retained_bytes: u64,
    /// The longest that its replay is expected to take.
    pub replay_time: Duration,
    /// The length of the durable checkpoint that it follows.
    pub checkpoint_bytes: u64,
}

/// What one completed call has left in the log, at least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallPartCounts {
    /// The number of its determinants.
    pub determinant_count: usize,
    /// The number of tuple shards whose session rows it advanced.
    pub shard_count: usize,
}

/// Says whose state a checkpoint is, and after which call. It is not a
/// [`CheckpointMark`](crate::call::CheckpointMark), because only a durable checkpoint trims (R18).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointLabel {
    /// The space of the process.
    pub space: SpaceId,
    /// The process.
    pub process: ProcessId,
    /// The checkpoint. It keeps this id if it becomes durable.
    pub id: CheckpointId,
    /// The last call that it includes.
    pub last_call: LastCall,
    /// The evidence that this call has completed.
    pub part_counts: CallPartCounts,
    /// The token of the open of the incarnation; see [`Lineage`](crate::lineage::Lineage).
    pub open_token: u64,
    /// An upper bound on the log between the durable checkpoint and this one.
    pub untrimmed_log: LogSize,
    /// Whether a replay saved it before its frontier call was checked, so that it may be void later (R8).
    pub is_unchecked: bool,
    /// For a part: the checkpoint that a recovery needs until this one is complete, and which this copy
    /// therefore does not replace (R34).
    pub previous_id: Option<CheckpointId>,
    /// For `status`. `None` until a holder has had a checkpoint of the incarnation.
    pub forecast: Option<RecoveryForecast>,
}

/// Describes one peer checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyHeader {
    /// What the checkpoint is.
    pub label: CheckpointLabel,
    /// The length of its data.
    pub length: u64,
    /// The digest of its data.
    pub digest: Digest,
}

impl CopyHeader {
    /// Hashes `data`.
    pub fn compute(label: CheckpointLabel, data: &[u8]) -> Self {
        Self { label, length: data.len() as u64, digest: Digest::compute(data) }
    }
}

/// A peer checkpoint, with its data or a handle to that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointCopy<D = Bytes> {
    /// The description.
    pub header: CopyHeader,
    /// The data.
    pub data: D,
}

/// The peer checkpoints that a recovery can use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyQuery {
    /// The space of the process.
    pub space: SpaceId,
    /// The process.
    pub process: ProcessId,
    /// The lowest id.
    pub min_id: CheckpointId,
    /// The id must be lower than this one.
    pub end_id: CheckpointId,
}

impl CopyQuery {
    /// Returns whether the checkpoint of `label` is one of them.
    pub fn matches(&self, label: &CheckpointLabel) -> bool {
        (label.space, label.process) == (self.space, self.process)
            && (self.min_id..self.end_id).contains(&label.id)
    }
}

/// Whether the files that a program wrote before a checkpoint are durable (R32).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputState {
    /// They are, or the program needs no sync.
    Synced,
    /// The agent syncs them before it uses the checkpoint, and before it replies `Saved`.
    Unsynced,
}

/// From a worker to its agent. A worker has one `Save` or `Restore` outstanding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum WorkerMessage {
    /// Keep the attached data, and send it to a holder within `deadline`. The reply is `Saved` or
    /// `Refused`. After `Held` or `Released`, the worker may overwrite the data (R27).
    Save { header: CopyHeader, deadline: Duration, output: OutputState },
    /// The worker cannot create shared memory, because of this `errno`.
    SharingFailed(i32),
    /// Find the newest match, on any agent. The reply is `Restored`.
    Restore(CopyQuery),
    /// The worker has copied the data of `Restored`, so its buffer may be reused (R28).
    Copied,
    /// That copy did not match its digest.
    Discard(ProcessId, CheckpointId),
    /// From a shim. The reply is `()`, with the descriptor of the watchdog of the agent.
    GetWatchdog,
}

/// What it took to get one checkpoint to a holder (R30).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferCost {
    /// The processor time on both machines, without the pause of the program.
    pub cpu_time: Duration,
    /// How long the checkpoint waited until its transfer started.
    pub wait_time: Duration,
    /// How long the recent checkpoints of the sending machine took to reach a holder, on average.
    pub mean_duration: Duration,
    /// How long packets of the sending machine have recently queued behind its transfers, on average
    /// over time.
    pub queue_delay: Duration,
}

/// From an agent to one of its workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum AgentMessage {
    /// The agent has the checkpoint.
    Saved,
    /// The agent has a newer checkpoint, or cannot map this one.
    Refused,
    /// The search for a match, or its download, goes on. `Restored` follows.
    Searching,
    /// The match, whose data is attached, if there is one.
    Restored(Option<CopyHeader>),
    /// Not a reply: a holder has the checkpoint `id`. It implies `Released`.
    Held { id: CheckpointId, cost: TransferCost },
    /// Not a reply: no transfer reads this checkpoint any more, unless it is saved again.
    Released(CheckpointId),
    /// Not a reply: the holder of this checkpoint no longer has it.
    CopyLost(CheckpointId),
    /// Not a reply: one of the holders of the process has been lost or replaced.
    HolderLost,
    /// Not a reply: the machine is short of memory, so the worker must keep no checkpoint longer than
    /// its flush takes (R29).
    StopSharing,
    /// Not a reply: that has ended.
    ResumeSharing,
}

/// From an agent to a holder; a client may only find and read a copy. Each has one [`HolderResponse`], in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderRequest {
    /// A whole copy, in one round trip. The response is `Stored`, `Full` or `Corrupt`. A connection that
    /// begins with this request carries no other kind.
    StoreSmall(CopyHeader, Payload),
    /// Reserves memory for a copy, whose data follows as `Write`s. The response is `Done` or `Full`.
    Store(CopyHeader),
    /// The next bytes of that copy. The response is `Done`.
    Write(Payload),
    /// Verifies that copy, and replaces the previous one. The response is `Stored` or `Corrupt`.
    Commit,
    /// The response is `Found`. Later `Read`s refer to that copy, even if it is replaced.
    Find(CopyQuery),
    /// The response is `Data`, with the next bytes of that copy.
    Read,
}

/// The response to a [`HolderRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the requests describe the variants")]
pub enum HolderResponse {
    Done,
    Full,
    Stored {
        cpu_time: Duration,
    },
    Corrupt,
    /// The copy, and for how long the holder has had it.
    Found(Option<(CopyHeader, Duration)>),
    Data(Payload),
}

/// An agent, and where it accepts connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    /// The agent.
    pub agent: AgentId,
    /// Its address.
    pub address: SocketAddr,
}

/// An agent that may have a copy of some process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyLocation {
    /// The agent.
    pub holder: Holder,
    /// The checkpoint in its last report.
    pub reported_id: Option<CheckpointId>,
}

/// What an agent tells the control leader about once a second. It is all that a new leader needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    /// The sender.
    pub sender: Holder,
    /// The memory that it has for the copies of other machines, used or not.
    pub quota_bytes: u64,
    /// Its copies, those of its own workers included.
    pub copies: Vec<CopyHeader>,
    /// The processes of the copies that its own workers have saved.
    pub local_processes: Vec<ProcessId>,
    /// The holders of its processes in the last [`HolderPlan`].
    pub holders: Vec<(ProcessId, Vec<AgentId>)>,
    /// The holders that recently were full or did not answer.
    pub failed_holders: Vec<AgentId>,
    /// What has recently kept it from taking checkpoints.
    pub problem: Option<String>,
    /// Why its last transfer to a holder failed, if it did.
    pub push_failure: Option<String>,
    /// By how much its next report may be later than usual: it has neither copies nor workers, or follows
    /// [`HolderPlan::min_report_interval`].
    pub idle_duration: Duration,
}

/// The holders of one process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessHolders {
    /// The agents that its checkpoints alternate between, at most two.
    pub holders: Vec<Holder>,
    /// The newest checkpoint that another running agent has reported.
    pub held_id: Option<CheckpointId>,
}

/// The answer to a [`CopyReport`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderPlan {
    /// The processes of the agent, and those of silent agents of which it has a copy.
    pub processes: Vec<(ProcessId, ProcessHolders)>,
    /// The reported copies that no recovery needs any more.
    pub obsolete_copies: Vec<(ProcessId, CheckpointId)>,
    /// The least time between two periodic reports. It bounds the work of the leader in a large cluster.
    pub min_report_interval: Duration,
}
