//! Gangs: workers with several slots, on one or more machines (R40).
//!
//! Each machine starts a shim and reports its endpoint. Once all have, the first runs the command. The first exit
//! of any shim makes the others end theirs, and the last one ends the assignment.

use serde::{Deserialize, Serialize};

use crate::ids::AgentId;
use crate::job::{AssignmentId, ExitCause, ExitCredentials};
pub use crate::stored::shape::*;

/// The part of an assignment that concerns one machine of a gang.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GangAssignment {
    /// The index of this machine. Machine 0 runs the command.
    pub machine_index: u32,
    /// See [`WorkerShape::machine_count`].
    pub machine_count: u32,
    /// See [`WorkerShape::slots_per_machine`].
    pub slots_per_machine: u32,
    /// How far the gang is.
    pub phase: GangPhase,
}

/// How far one assignment of a gang is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GangPhase {
    /// A machine has yet to report its endpoint.
    Forming,
    /// These are the endpoints, by machine index.
    Running(Vec<GangEndpoint>),
    /// The command has exited with 0, so the other machines make their files durable, and end (R32).
    Finishing,
    /// A machine has reported any other exit.
    Failing,
}

/// What an agent tells the control shard about its machine of a gang.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GangReport {
    /// The assignment.
    pub assignment: AssignmentId,
    /// The sender.
    pub agent: AgentId,
    /// Shows that both are current.
    pub credentials: ExitCredentials,
    /// What has happened.
    pub event: GangEvent,
}

/// A kind of [`GangReport`]. Only the first of each kind from a machine has an effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GangEvent {
    /// Its shim has started, and no process of an earlier assignment is left there.
    Listening(GangEndpoint),
    /// Its shim and all descendants have ended, with this cause and this end of the output.
    Exited(ExitCause, String),
}
