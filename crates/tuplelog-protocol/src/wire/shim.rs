//! The messages between a stream and the shim of its worker. The shim answers each request, and closes
//! the connections of all streams when their incarnation ends.

use serde::{Deserialize, Serialize};

use crate::job::AssignmentId;

/// The most bytes in the text of [`ShimRequest::Fail`].
pub const MAX_REASON_BYTES: usize = 480;

/// What a program asks of its shim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShimRequest {
    /// Waits until the program has a process, and is no warm standby. The reply is `Started`.
    AwaitStart,
    /// Kills the whole worker, because a file of its program has changed during `AwaitStart`.
    EndOutdatedProgram,
    /// Makes this connection the holder of a stream. It precedes the open on the control shard.
    Open {
        /// The assignment in the environment of the program.
        assignment: AssignmentId,
        /// The index of the stream.
        stream_index: u32,
    },
    /// The `finish` of the stream has committed.
    Finish,
    /// The stream makes no further call, for this reason.
    Fail(String),
    /// The checkpoint of `suspend` has committed. The shim kills the ancestors of the program.
    Suspend,
    /// The standby has been promoted. The shim releases its output.
    Promote,
    /// Kills the whole worker, unless it has been promoted.
    EndStandby,
    /// The program has received this stop signal, so no exit finishes the worker. It is sent from a signal
    /// handler, on a connection that holds no stream, and has no reply. Since release 0.10.0, [`Self::Stop`] follows.
    Signal(i32),
    /// The program is exiting with this code. It is sent as [`Self::Signal`] is.
    Exit(u8),
    /// An open of a program was refused, so its work is missing and exit code 0 is a failure. The thread or
    /// child that gets the error may end without changing the exit code.
    RefusedOpen {
        /// The assignment in the environment of the program, if that has one.
        assignment: Option<AssignmentId>,
        /// The index that the program has passed, or 0.
        stream_index: u32,
        /// The error.
        reason: String,
    },
    /// Syncs every machine of the gang (R32). It is sent on a connection that holds no stream.
    SyncGang,
    /// From a launch server: a stream of the gang has failed. The streams of this machine make no further call,
    /// and get no reply until `ReleaseFence`.
    FenceMachine {
        /// The index of that stream.
        stream_index: u32,
        /// What happened to it.
        reason: String,
    },
    /// From a launch server: every machine of the gang is fenced.
    ReleaseFence,
    /// From a launch server: a stream of the gang has sent `Suspend`.
    SuspendMachine,
    /// The program is about to handle a stop signal. If it takes part in the work, the reply follows the fence of
    /// every stream. It is sent on a connection that holds no stream, which a shim of release 0.9.0 closes.
    Stop {
        /// Whether it is the SIGTERM with which a pool ends a child that has called `finish`.
        is_from_pool: bool,
    },
    /// The reply follows once the output of the worker so far is in its file. It is sent as [`Self::Stop`] is.
    FlushOutput,
}

/// Which worker a program is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerIdentity {
    /// Its assignment.
    pub assignment: AssignmentId,
    /// The name of its process.
    pub name: String,
    /// The index of the process in its group.
    pub rank: u32,
    /// The number of processes in the group.
    pub size: u32,
    /// Whether it is a hot standby that has yet to be promoted.
    pub is_standby: bool,
}

/// The answer of a shim. Only [`ShimRequest::Open`] can be refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShimReply {
    /// The program may open its process.
    Started(WorkerIdentity),
    /// The request has taken effect.
    Done,
    /// The stream is held by, or was opened by, the OS process `pid`.
    AlreadyOpened {
        /// The id of that process, in the PID namespace of the shim.
        pid: i32,
    },
    /// The stream has finished under this assignment.
    Finished,
    /// The incarnation or the assignment has ended. An open stream of a gang gets it without a request.
    Fenced,
    /// A machine of the gang was not reached, for this reason.
    GangError(String),
}

impl ShimReply {
    /// Returns a [`Self::GangError`] that fits a message.
    pub fn describe_gang_error(error: &impl ToString) -> Self {
        let mut reason = error.to_string();
        reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
        Self::GangError(reason)
    }
}
