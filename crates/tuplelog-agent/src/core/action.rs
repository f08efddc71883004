//! What an agent and its runtime tell each other.

use std::sync::Arc;

use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::gang::GangPhase;
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::job::{Assignment, AssignmentId, ExitCause, SpareGroup};
use tuplelog_protocol::message::Refusal;

use super::ControlResult;
use crate::checkpoint_store::StorePurpose;
use tuplelog_protocol::peer::CopyQuery;

/// What the runtime must do, in order.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Record the assignment for the next agent, start its worker, and call
    /// [`handle_worker_exit`](super::Agent::handle_worker_exit) when it has ended or cannot start.
    /// No other worker of the process is running. The spare, if there is one, becomes that worker, and its
    /// own exit is not reported. One that has ended meanwhile is replaced by a new start.
    Spawn(Assignment, Arc<SubmitterContext>, Option<SpareId>),
    /// Signal a worker and its descendants.
    Signal(AssignmentId, StopSignal),
    /// Tell this worker that it is no longer a standby, if it has been one.
    Activate(AssignmentId),
    /// Call [`start_prefetch`](crate::checkpoint_store::CheckpointStore::start_prefetch).
    Prefetch(CopyQuery),
    /// Tell this machine of a gang of a phase after `Forming`. Its `Spawn` needs a call of
    /// [`handle_gang_endpoint`](super::Agent::handle_gang_endpoint), and its shim starts nothing until `Running`.
    AdvanceGang(AssignmentId, GangPhase),
    /// Start a spare, and call [`handle_spare_exit`](super::Agent::handle_spare_exit) when it has ended or
    /// cannot start. It must end with the agent.
    StartSpare(SpareId, SpareGroup, Arc<SubmitterContext>),
    /// Kill a spare and its descendants.
    KillSpare(SpareId),
    /// Delete the record of a process that is no longer assigned, and whose exit was reported.
    RemoveRecord(ProcessId),
    /// Pass both to
    /// [`handle_control_result`](crate::checkpoint_store::CheckpointStore::handle_control_result).
    StoreResult(StorePurpose, Box<ControlResult>),
    /// End the agent: it has shut down, or the cluster refused to register it.
    Exit(Result<(), Refusal>),
    /// End the agent, whose workers have ended: another one has registered with its id and a higher epoch.
    ExitFenced,
}

/// One spare of one execution of an agent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SpareId(pub(super) u64);

/// How to stop a worker, in order of increasing force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StopSignal {
    /// SIGTERM.
    Terminate,
    /// SIGKILL.
    Kill,
}

/// How a worker ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WorkerExit {
    /// Its exit status, or why it did not start.
    pub cause: ExitCause,
    /// The last 4 KiB of its output, at most.
    pub output_tail: String,
}

impl From<ExitCause> for WorkerExit {
    fn from(cause: ExitCause) -> Self {
        Self { cause, output_tail: String::new() }
    }
}
