//! Calls.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{CallHash, CheckpointId, Incarnation, ProcessId, Sequence, SpaceId};

/// Identifies one call of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallHeader {
    /// The space of the process.
    pub space: SpaceId,
    /// The caller.
    pub process: ProcessId,
    /// Only fences; it is not part of the identity of the call.
    pub incarnation: Incarnation,
    /// The position of the call in the history of the process.
    pub sequence: Sequence,
    /// The hash chain up to and including this call.
    pub call_hash: CallHash,
}

/// The committed checkpoint of a process. Its two parts change together and never decrease (R13).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointMark {
    /// The checkpoint.
    pub id: CheckpointId,
    /// The last call that the checkpoint includes.
    pub sequence: Sequence,
}

/// The last call of a process that a shard has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastCall {
    /// The call, or 0 if there was none.
    pub sequence: Sequence,
    /// The hash chain up to and including that call.
    pub call_hash: CallHash,
}
