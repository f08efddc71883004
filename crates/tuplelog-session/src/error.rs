//! The errors that a program sees.

use std::time::Duration;

use tuplelog_protocol::ids::{Incarnation, Sequence, ShardId};
use tuplelog_protocol::tuple::ArgumentError;

/// Why an open, a call or a checkpoint failed.
///
/// A program must not branch on an outcome that is not logged (I1). So every error is fatal, and later
/// calls return it again. The exceptions are `InvalidArgument`, which depends on the arguments alone, and
/// `MembershipChanged`, which is logged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum Error {
    /// The call was rejected locally, and had no effect.
    #[error(transparent)]
    InvalidArgument(#[from] ArgumentError),

    /// A newer incarnation or assignment has replaced this one, or its job was stopped.
    #[error(
        "process {process:?} is fenced: incarnation {current} or a newer assignment has replaced \
         this one, or its job was stopped; exit without finishing"
    )]
    Fenced { process: String, current: Incarnation },

    /// The program did not repeat its logged calls. The first difference is in the given range.
    #[error(
        "process {process:?} diverged from its log in calls {first_sequence} to {last_sequence}: \
         {cause}; nothing was changed; make the program deterministic, and pass clocks, seeds and \
         file contents through `record`"
    )]
    Divergence {
        process: String,
        first_sequence: Sequence,
        last_sequence: Sequence,
        cause: DivergenceCause,
    },

    /// The program differs from the one that its job has pinned.
    #[error("process {process:?} was not opened: {cause}")]
    ProgramChanged { process: String, cause: String },

    /// The files that the program has written may not be durable, so its checkpoint or `finish` does not count.
    #[error("cannot sync the output files before a checkpoint or `finish`: {0}")]
    OutputSync(String),

    /// The members of a group called different collectives, or their values cannot be combined.
    #[error("a collective of group {group:?} failed: {cause}")]
    Collective { group: String, cause: String },

    /// A member of an elastic group has ended before a collective was complete. Every other member gets
    /// this error from the same call, and so does a replay.
    #[error(
        "a member of group {group:?} has ended, so this collective has no result in any member; call \
         `update_members`, and repeat it with those"
    )]
    MembershipChanged { group: String },

    /// The logical process has ended.
    #[error(
        "process {process:?} has already finished, or its job was cancelled or its space deleted; \
         use another name or space to start again"
    )]
    AlreadyFinished { process: String },

    /// `suspend` has committed its checkpoint.
    #[error("process {process:?} has called `suspend`; exit, and another worker continues it")]
    Suspended { process: String },

    /// The log of the process is at its limit, and no checkpoint is in progress.
    #[error(
        "process {process:?} retains {retained_bytes} bytes since its last checkpoint; the limit \
         is {limit_bytes}; call `checkpoint` when `is_checkpoint_due`, or raise the retention \
         limit of the space and resume the process"
    )]
    RetentionLimit { process: String, retained_bytes: u64, limit_bytes: u64 },

    /// The credential is missing, wrong or insufficient.
    #[error("authentication failed: {0}; use the cluster file that was issued for this cluster")]
    Authentication(String),

    /// A fault or a full cluster outlasted the deadline.
    #[error(
        "shard {shard} was unavailable for {duration:.1?}, which exceeds the deadline: {cause}; \
         see `tuplelog status`, then open the process again"
    )]
    Unavailable { shard: ShardId, duration: Duration, cause: String },

    /// A read-only replay has reached the end of the log without a divergence.
    #[error("process {process:?} repeated all {call_count} logged calls; the replay is complete")]
    ReplayComplete { process: String, call_count: u64 },

    /// The live process committed a checkpoint, which freed what a read-only replay still needed.
    #[error(
        "process {process:?} committed a checkpoint, which trimmed the log under this replay; \
         replay again, or suspend the job first"
    )]
    LogTrimmed { process: String },

    /// The cluster refused a request permanently, such as a `spawn` of a name that is in use.
    #[error("the cluster refused the request: {0}")]
    Refused(String),

    /// The driver cannot start: a name or the cluster file is missing or invalid.
    #[error("{0}")]
    Configuration(String),

    /// The program stopped waiting for a call, whose outcome it therefore does not know.
    #[error(
        "a call was interrupted or its future was dropped, so this handle cannot continue; open \
         the process again"
    )]
    Interrupted,

    /// The handle belongs to the parent of this OS process.
    #[error(
        "this handle was opened before a fork; the child must open its own stream or an external process"
    )]
    Forked,

    /// A server sent a response of the wrong kind, or bytes that fail their digest.
    #[error("invalid response from the cluster: {0}")]
    InvalidResponse(String),
}

impl Error {
    /// Returns whether the session refuses every later call.
    pub fn is_fatal(&self) -> bool {
        !matches!(self, Self::InvalidArgument(_) | Self::MembershipChanged { .. })
    }
}

/// How a replay differs from the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum DivergenceCause {
    #[error("a call or its arguments differ")]
    DifferentCall,
    #[error(
        "only floats, bytes or arrays that it puts differ (`tuplelog job resume \
         --accept-divergence` continues with the tuples that were first put)"
    )]
    DifferentContents,
    #[error(
        "only floats, bytes or arrays that it puts differ, but it replays a collective of a space or \
         process from before release 0.4.0, for which `--accept-divergence` is refused; resume the \
         original program, and change it once every worker has stopped with `suspend`"
    )]
    DifferentContentsWithOldCollective,
    #[error("the log has no outcome for the last of these calls")]
    MissingDeterminant,
    #[error("the logged call timed out, but the call now has no timeout")]
    TimeoutRemoved,
    #[error("the program finished or suspended before it had repeated these calls")]
    EarlyFinish,
}
