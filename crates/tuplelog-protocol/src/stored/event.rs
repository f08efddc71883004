//! What has happened to a job and to its workers.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::AgentId;
use crate::stored::job::{ExitCause, JobState};
use crate::stored::shortfall::Shortfall;

/// One entry in the history of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobEvent {
    /// The time of the control leader since the Unix epoch.
    pub time: Duration,
    /// What happened.
    pub kind: JobEventKind,
}

/// A kind of [`JobEvent`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobEventKind {
    /// The job was created in this state, or has entered it.
    StateChanged(JobState),
    /// An operator changed its launches or its supervision.
    Updated,
    /// An operator accepted a divergence (R25).
    DivergenceAccepted,
    /// A worker stopped before its process had finished.
    Interrupted {
        /// The worker.
        worker: WorkerSite,
        /// Why.
        cause: InterruptionCause,
        /// For how long its machine had been silent, if that was the cause.
        silence: Duration,
    },
    /// The successor of an interrupted worker has reached its frontier.
    Recovered(WorkerSite),
    /// The worker has waited so long for capacity that the job is suspended.
    Stalled(WorkerSite, Shortfall),
    /// The member of an elastic group kept failing, and its process was ended.
    Retired(WorkerSite),
    /// An operator changed the number of members of an elastic group.
    Scaled {
        /// The name of the group.
        group: String,
        /// The new number.
        count: u32,
    },
}

/// A process, and where it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerSite {
    /// The name of the process.
    pub process: String,
    /// Its agent.
    pub agent: AgentId,
    /// The name of that agent.
    pub host: String,
}

/// Why a worker stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InterruptionCause {
    /// It ended.
    Exit(ExitCause),
    /// The lease of its machine expired.
    LeaseExpiry,
    /// Its standby was promoted.
    Promotion,
    /// An operator drained its agent.
    Drain,
    /// The links of its machine were blamed for a fault.
    Evacuation,
    /// An operator restarted it.
    Restart,
    /// A stream could not get its part of the newest checkpoint.
    UnavailablePart,
}

impl InterruptionCause {
    /// Returns whether the worker was replaced because its machine was silent.
    pub fn is_silence(&self) -> bool {
        matches!(self, Self::LeaseExpiry | Self::Promotion)
    }
}
