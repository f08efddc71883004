//! Checkpoints of a worker with several streams, each of which saves one *part* (R33).
//!
//! All parts of a checkpoint have the same id, so within an incarnation its counter names them. Stream 0
//! coordinates. Every stream keeps one poll at the control leader, which relays the reports of the other
//! streams to stream 0 and its directive to them. The polls are not logged: each carries the whole state of its
//! sender, so a new leader learns everything from their repetitions.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::chunk::CheckpointManifest;
use crate::ids::{Incarnation, ProcessId};

/// A part that a stream can flush.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSummary {
    /// The counter of its checkpoint.
    pub counter: u64,
    /// Its length.
    pub length: u64,
    /// The bytes that its commit frees: the log before it, and the durable part.
    pub freed_bytes: u64,
    /// Whether `suspend` has saved it.
    pub is_final: bool,
}

/// How much a stream needs a flush, in increasing order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FlushUrgency {
    /// It needs none.
    #[default]
    None,
    /// Its durable part is old.
    Idle,
    /// No holder takes its part, or a server is short of space.
    Due,
    /// The stream cannot go on for long without the flush.
    Awaited,
    /// It waits for the commit, and only that can free this many bytes.
    Blocked(u64),
}

/// How far a stream is in its incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamPhase {
    /// It has yet to compare its frontier call.
    #[default]
    Replaying,
    /// It can save a part.
    Live,
    /// It has called `finish`, and saves no further part.
    Finishing,
}

/// What a stream tells stream 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartReport {
    /// Increases with each change. 0 stands for no report.
    pub version: u64,
    /// How far the stream is.
    pub phase: StreamPhase,
    /// The newest part that may leave its process, or 0.
    pub saved_counter: u64,
    /// The newest part that a holder has, or 0.
    pub held_counter: u64,
    /// Its parts that are not durable, oldest first.
    pub parts: Vec<PartSummary>,
    /// Whether its retention or its replay needs a checkpoint after `saved_counter`.
    pub is_checkpoint_due: bool,
    /// The period that the cost of its parts calls for (R30), or `None` if it gives them to no holder.
    pub period: Option<Duration>,
    /// How much it needs a flush.
    pub urgency: FlushUrgency,
    /// How much of the part in the current flush is stored.
    pub stored_bytes: u64,
    /// Present once all of it is.
    pub manifest: Option<CheckpointManifest>,
    /// Whether the servers refuse that part for lack of disk space.
    pub is_flush_refused: bool,
    /// The [`PartDirective::pause_counter`] that it knows.
    pub pause_counter: Option<u64>,
}

/// Tells every stream to upload one part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushOrder {
    /// The counter of the part.
    pub counter: u64,
    /// The time in which the upload should end.
    pub deadline: Duration,
}

/// What stream 0 tells the other streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartDirective {
    /// Increases with each change. 0 stands for no directive.
    pub version: u64,
    /// The newest checkpoint of which holders or servers have every part. No flush starts with an older one.
    pub complete_counter: u64,
    /// The flush that is admitted.
    pub flush: Option<FlushOrder>,
    /// The newest checkpoint that can still become durable, if there is a limit. A `finish` waits for no
    /// later one.
    pub last_counter: Option<u64>,
    /// The lowest stream that has yet to save its part of the newest checkpoint.
    pub awaited_stream: Option<u32>,
    /// The checkpoint after whose part each stream pauses for a handover (R38).
    pub pause_counter: Option<u64>,
}

/// What the control shard has logged of the incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerProgress {
    /// The counter of the durable checkpoint, or 0 if an earlier incarnation saved that.
    pub durable_counter: u64,
    /// The lowest stream that has finished. No later checkpoint can become complete.
    pub finished_stream: Option<u32>,
}

/// The poll of a stream other than 0. It is answered once there is a newer directive or other progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectivePoll {
    /// The sender.
    pub process: ProcessId,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// Its state.
    pub report: PartReport,
    /// The version of its newest directive.
    pub known_version: u64,
    /// The progress that it knows.
    pub known_progress: WorkerProgress,
}

/// The poll of stream 0. It is answered once there is a newer report or other progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportPoll {
    /// The sender.
    pub process: ProcessId,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// Its decisions.
    pub directive: PartDirective,
    /// The version of its newest report of each stream.
    pub known_versions: Vec<u64>,
    /// The progress that it knows.
    pub known_progress: WorkerProgress,
}

/// What a commit means for a suspension of the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitKind {
    /// The suspension waits for the process no longer, unless that is expected to call `suspend`.
    Current,
    /// The checkpoint may be older than the suspension, which keeps waiting.
    Deferred,
    /// The checkpoint of `suspend`. The suspension waits for the exit, which is no failure.
    Final,
}
