//! The handover of a worker to another agent at a checkpoint (R38). None of it is logged.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::cluster::LeaseHolder;
use crate::ids::{CheckpointId, ProcessId};

/// The step of each worker that is about to be moved, by the lease holder of its stream 0.
pub type HandoverSteps = BTreeMap<LeaseHolder, HandoverStep>;

/// What the control leader asks of a worker that it is about to move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HandoverStep {
    /// Save a checkpoint and continue. It bounds the replay if another worker of the job pauses first, and so
    /// blocks this one.
    Prepare,
    /// Save a checkpoint, and send no call after it.
    Pause,
}

/// Says that a worker has completed `step`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandoverOffer {
    /// The worker.
    pub process: ProcessId,
    /// The step.
    pub step: HandoverStep,
    /// The checkpoint of the sender that holders or servers have.
    pub checkpoint: CheckpointId,
}
