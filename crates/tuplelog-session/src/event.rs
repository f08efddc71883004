//! What a session tells its driver.

use std::time::Instant;

use bytes::Bytes;
use tuplelog_protocol::ids::{CheckpointId, Sequence};
use tuplelog_protocol::job::StreamPosition;

use crate::call::CallOutput;
use crate::error::Error;

/// Something that the program may be waiting for.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The process is open, and calls may start.
    Opened {
        /// The newest usable checkpoint of an earlier incarnation. A streamed one is empty here; see
        /// [`Session::get_streamed_length`](crate::Session::get_streamed_length).
        restored_checkpoint: Option<Bytes>,
    },
    /// The answer to [`Session::request_checkpoint_chunk`](crate::Session::request_checkpoint_chunk).
    CheckpointChunk(Bytes),
    /// The worker, which was started as a standby, has replaced the original.
    Promoted,
    /// The outstanding call has completed.
    CallCompleted(CallOutput),
    /// This checkpoint is committed. It supersedes every checkpoint with a lower id.
    CheckpointCommitted(CheckpointId),
    /// The driver must make every file write of the program so far durable, and then call
    /// [`Session::handle_output_sync`](crate::Session::handle_output_sync). One is outstanding at a time.
    SyncOutput,
    /// The session has failed. This is its last event, and it sends nothing more.
    Failed(Error),
}

/// What the recovery of an incarnation has cost so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecoveryStatistics {
    /// The length of the restored checkpoint.
    pub checkpoint_bytes: u64,
    /// The last call that the restored checkpoint includes.
    pub checkpoint_sequence: Sequence,
    /// The last call of the earlier incarnations. It is at least `checkpoint_sequence`.
    pub frontier: Sequence,
    /// The calls that have been replayed, the frontier call included.
    pub replayed_call_count: u64,
    /// The encoded length of the tuples that those calls returned.
    pub replayed_bytes: u64,
    /// When the control shard confirmed the incarnation.
    pub claimed_at: Option<Instant>,
    /// When the first checkpoint arrived, or was known not to exist.
    pub checkpoint_received_at: Option<Instant>,
    /// When every tuple shard had first been fenced, and had returned its determinants.
    pub log_gathered_at: Option<Instant>,
}

/// The durable checkpoint that a read-only open has found for its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenedPart {
    /// The stream.
    pub stream: StreamPosition,
    /// The id that the parts of all streams share.
    pub checkpoint: Option<CheckpointId>,
    /// Whether the worker has finished, or has not opened since the last stop of its job.
    pub is_worker_stopped: bool,
}
