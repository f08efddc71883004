//! What a session and the agent of its machine tell each other, through the driver.

use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::ids::{CheckpointId, ProcessId};
use tuplelog_protocol::peer::{
    CheckpointCopy, CheckpointLabel, CopyQuery, OutputState, TransferCost,
};

/// A request to the agent. The driver answers each `Save` and `Restore` with one [`AgentEvent`], in
/// order.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum AgentRequest {
    /// Hash `data` and lend it to the agent, which should have sent it to a holder within `deadline`.
    /// The answer is `Saved`, `Refused` or `Disconnected`. After `Saved`, `output` is synced.
    Save { label: CheckpointLabel, data: Bytes, deadline: Duration, output: OutputState },
    /// The copy that was restored does not match its digest. There is no answer.
    Discard(ProcessId, CheckpointId),
    /// Get the newest match. The answer is `Restored` or `Disconnected`.
    Restore(CopyQuery),
}

/// An answer or a notification from the agent.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum AgentEvent {
    /// The agent reads the checkpoint from this memory, which replaces that of the request, until
    /// `Held`, `Released` or `Disconnected`.
    Saved(CheckpointCopy),
    /// The checkpoint cannot be shared with the agent.
    Refused,
    /// No transfer reads this checkpoint any more.
    Released(CheckpointId),
    /// The search for a match, or its download, goes on.
    Searching,
    /// A private copy of the match, which has not been verified.
    Restored(Option<CheckpointCopy>),
    /// An agent on another machine has the checkpoint `id`. It implies `Released`.
    Held { id: CheckpointId, cost: TransferCost },
    /// The holder of this checkpoint no longer has it.
    CopyLost(CheckpointId),
    /// One of the holders of the process has been lost or replaced.
    HolderLost,
    /// The machine is short of memory. Until `ResumeSharing` or `Disconnected`, checkpoints are
    /// scheduled, flushed and freed as without an agent (R29).
    StopSharing,
    /// It has enough memory again.
    ResumeSharing,
    /// The agent is not running, and has lost its copies. This may also come without a request.
    Disconnected,
}

/// The tuning of peer checkpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerCheckpointConfig {
    /// The time since the Unix epoch when the session is created. Checkpoints are aligned on that
    /// clock, so that coupled processes pause together.
    pub unix_time: Duration,
    /// The shortest period.
    pub min_period: Duration,
    /// With a hot standby or in a replay, the period is at most this many times the whole cost of a
    /// checkpoint, whatever the recovery target allows.
    pub max_period_per_cost: u32,
    /// The period is at least this many times that cost, whatever the recovery target needs. Most of it is
    /// processor time, which the program loses only on a machine without an idle core.
    pub min_period_per_cost: u32,
    /// The period is at least this many times the part of the cost for which the program stands still.
    pub min_period_per_stall: u32,
    /// The period is at least this many times the mean delay until a holder has a checkpoint.
    pub min_period_per_transfer: u32,
    /// Checkpoints are due at multiples of at least this many pauses, if the period is that long.
    pub alignment_per_pause: u32,
    /// The delay before the newest checkpoint is offered again to an agent that was not running.
    pub reconnect_delay: Duration,
}

impl PeerCheckpointConfig {
    /// Returns the default tuning.
    pub fn new(unix_time: Duration) -> Self {
        Self {
            unix_time,
            min_period: Duration::from_secs(1),
            max_period_per_cost: 50,
            min_period_per_cost: 12,
            min_period_per_stall: 40,
            min_period_per_transfer: 4,
            alignment_per_pause: 100,
            reconnect_delay: Duration::from_secs(1),
        }
    }

    pub(crate) fn assert_valid(&self) {
        assert!(self.min_period >= Duration::from_millis(1), "{self:?}");
        assert!((2..=self.max_period_per_cost).contains(&self.min_period_per_cost), "{self:?}");
        assert!(self.min_period_per_stall > 1 && self.min_period_per_transfer > 1, "{self:?}");
    }
}
