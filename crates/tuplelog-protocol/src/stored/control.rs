//! The parts of control requests that are logged.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{
    CheckpointId, Digest, FeedVersion, Incarnation, JobId, ProcessId, Sequence, SpaceId,
};
use crate::space::SpaceSettings;
use crate::stored::call::CheckpointMark;
use crate::stored::job::AssignmentId;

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
    /// No space of that name may have been deleted since this version.
    Spaces(SpaceTableVersion),
    /// Like `Spaces`, but the open must create its space, which is then reserved for a [`Branch`].
    NewSpace(SpaceTableVersion),
    /// The name must still denote this reserved space. No other open may enter one.
    ReservedSpace(SpaceId),
}

/// A compare-and-swap of the incarnation of an external process. It creates the space and the process if
/// needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    /// The name of the space.
    pub space: String,
    /// The settings of the space, if it is created.
    pub space_settings: SpaceSettings,
    /// The name of the process.
    pub name: String,
    /// 0, except in a reserved space, which gets a copy of each stream of the worker `name`.
    pub stream_index: u32,
    /// The incarnation to replace; 0 for a process that was never opened.
    pub expected_incarnation: Incarnation,
    /// Random. If it opened the current incarnation, the request is a retry.
    pub token: u64,
}

/// Makes a standby the assignment of its process, unless the standby has ended (R22).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    /// The standby.
    pub standby: AssignmentId,
    /// The new incarnation, which must follow the current one.
    pub incarnation: Incarnation,
    /// Random. If it opened the current incarnation, the request is a retry.
    pub token: u64,
    /// The last replayed call. The durable checkpoint must not be past it, or the log that the standby
    /// needs next may be trimmed.
    pub position: Sequence,
}

/// Creates a suspended copy of the stopped job `source`, in a space to which its tuples and checkpoints
/// have been copied. Until then that space has no job, so an incomplete copy can never run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Random. If it has created a job, the request is a retry.
    pub token: u64,
    /// The job to copy.
    pub source: JobId,
    /// The revision of `source` before the copy began.
    pub revision: u64,
    /// The new space.
    pub space: SpaceId,
    /// Where agents write the output of the new job.
    pub output_directory: Option<String>,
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
        /// The last call that the restored checkpoint includes.
        restore_point: Sequence,
        /// The id and the digest of that checkpoint.
        restored: Option<(CheckpointId, Digest)>,
    },
    /// The replay has reached the frontier call.
    Live,
    /// The program has asked `is_suspend_requested`, so a suspension waits for its `suspend`.
    Cooperative,
    /// The stream has compared its frontier call or, with an empty log, completed its restore. The replay
    /// barrier waits for it no longer. This implies `Live`.
    Verified,
}

/// Who has asked for a suspension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SuspensionRequester {
    /// A person or their script. Only `job resume` continues the job.
    Operator,
    /// A batch allocation that is about to end. The next one continues the job.
    Allocation,
    /// The control leader, because a worker was stalled on a full cluster. The job continues by itself
    /// once the servers have capacity.
    Capacity,
}

/// What an operator does to a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobChange {
    /// Makes checkpoints due, waits for them for at most `timeout`, and stops the processes.
    Suspend {
        /// How long to wait for the checkpoints.
        timeout: Duration,
        /// An operator replaces an allocation as the requester, even if the job is already suspended.
        requester: SuspensionRequester,
    },
    /// Stops and finishes the processes.
    Cancel,
    /// Starts the unfinished processes of a suspended or failed job.
    Resume,
    /// Like `Resume`, but the next replays may differ in the floats, bytes and arrays that they put (R25).
    ResumeAcceptingDivergence,
}

/// What an operator does to a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerChange {
    /// Moves its replicas to other servers.
    Drain,
    /// Lets a drained server hold replicas again.
    Activate,
    /// Says that its data is gone for good, so that its replicas are rebuilt at once. The response
    /// is `NoMajority` if a shard needs the server.
    DeclareLost {
        /// Whether the server has just answered the sender.
        is_running: bool,
    },
    /// Forgets a server that has no replicas.
    Remove,
}

/// What an operator does to an agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AgentChange {
    /// Gives it no further process, and moves its processes as other agents have free slots.
    Drain,
    /// Ends a drain or a quarantine.
    Activate,
}

/// The changes of the control feed in the versions after `from`, up to and including `to`. A shard
/// applies it only if `from <= cursor < to`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedUpdate {
    /// The version that the update follows.
    pub from: FeedVersion,
    /// The version that the update reaches.
    pub to: FeedVersion,
    /// Newly committed checkpoints. A process that is also in `finished` retains that checkpoint, until a
    /// later update has it only in `finished`.
    pub checkpoints: Vec<(ProcessId, CheckpointMark)>,
    /// Half-open ranges of the ids of newly finished processes, those of `deleted_spaces` included.
    pub finished: Vec<Range<u64>>,
    /// Newly deleted spaces.
    pub deleted_spaces: Vec<SpaceId>,
}
