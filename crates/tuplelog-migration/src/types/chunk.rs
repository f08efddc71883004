//! Checkpoints.

use crate::types::call::CheckpointMark;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{CallHash, Digest};

/// The record of a checkpoint on the control shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointManifest {
    /// The id of the checkpoint and the last call that it includes.
    pub mark: CheckpointMark,
    /// The hash chain up to and including that call.
    pub call_hash: CallHash,
    /// The length of the checkpoint.
    pub length: u64,
    /// The digest of the checkpoint.
    pub digest: Digest,
}
