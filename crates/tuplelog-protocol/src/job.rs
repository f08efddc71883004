//! Jobs, and the messages between agents and the control shard.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::ids::{AgentId, AssignmentEpoch, Incarnation, JobId, ProcessId};
use crate::space::SpaceSettings;

/// The names of the environment variables that an agent gives to a worker.
pub mod environment {
    /// The path of the cluster file.
    pub const CLUSTER: &str = "TUPLELOG_CLUSTER";
    /// The name of the space.
    pub const SPACE: &str = "TUPLELOG_SPACE";
    /// The name of the process.
    pub const PROCESS: &str = "TUPLELOG_PROCESS";
    /// The index of the process in its group.
    pub const RANK: &str = "TUPLELOG_RANK";
    /// The number of processes in the group.
    pub const SIZE: &str = "TUPLELOG_SIZE";
    /// The [`AssignmentId`](super::AssignmentId), which the client passes to `open`.
    pub const ASSIGNMENT: &str = "TUPLELOG_ASSIGNMENT";
    /// The local IP address to connect from.
    pub const SOURCE_IP: &str = "TUPLELOG_SOURCE_IP";
    /// If set, `open` replays the recorded log without fencing the process or changing anything.
    pub const READ_ONLY_REPLAY: &str = "TUPLELOG_READ_ONLY_REPLAY";
}

/// How to start a worker. No shell is involved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launch {
    /// The program and its arguments.
    pub command: Vec<String>,
    /// Variables that are added to the environment of the agent.
    pub environment: Vec<(String, String)>,
    /// The working directory, or `None` for that of the agent.
    pub working_directory: Option<String>,
}

/// The processes `NAME-0` to `NAME-(count - 1)`, which run the same command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessGroup {
    /// The prefix of the process names.
    pub name: String,
    /// The number of processes.
    pub count: u32,
    /// How to start each one.
    pub launch: Launch,
}

/// What `run` submits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    /// The name of the space, which is created if needed.
    pub space: String,
    /// The settings of the space, if it is created.
    pub space_settings: SpaceSettings,
    /// The initial processes.
    pub groups: Vec<ProcessGroup>,
    /// Where agents write the output of the workers, or `None` for their own data directories.
    pub output_directory: Option<String>,
    /// A process is not restarted after this many consecutive failures at one sequence number, and
    /// its job fails. A kill from outside counts as one fiftieth of a failure. At least 1.
    pub max_failure_count: u32,
}

/// The state of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobState {
    /// Its processes are started and restarted.
    Running,
    /// Checkpoints are due; the job stops when they have committed or the timeout has passed.
    Suspending,
    /// Its processes are stopped, and can be resumed.
    Suspended,
    /// Every process has finished.
    Finished,
    /// A process reached `max_failure_count`. The others are stopped, and the job can be resumed.
    Failed,
    /// Its processes are stopped and finished.
    Cancelled,
}

/// The identity and capacity of an agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentDescriptor {
    /// The agent.
    pub id: AgentId,
    /// The name to display.
    pub name: String,
    /// The failure domain.
    pub rack: String,
    /// The number of processes that the agent takes when jobs start.
    pub slot_count: u32,
    /// The number of further processes that it takes from lost agents.
    pub spare_slot_count: u32,
}

/// A process that an agent must keep running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The process.
    pub process: ProcessId,
    /// `open` refuses any other epoch, so a stale agent cannot take the process back.
    pub epoch: AssignmentEpoch,
    /// The incarnation of the process when the list was read.
    pub incarnation: Incarnation,
    /// The job of the process.
    pub job: JobId,
    /// The name of the space.
    pub space: String,
    /// The name of the process.
    pub name: String,
    /// The index of the process in its group.
    pub rank: u32,
    /// The number of processes in the group.
    pub size: u32,
    /// How to start the process.
    pub launch: Launch,
    /// See [`JobSpec::output_directory`].
    pub output_directory: Option<String>,
}

impl Assignment {
    /// Returns what the worker presents in `open`.
    pub fn get_id(&self) -> AssignmentId {
        AssignmentId { process: self.process, epoch: self.epoch }
    }
}

/// Identifies an assignment, also among spaces that have had the same name. As text it is
/// `PROCESS:EPOCH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AssignmentId {
    /// The process.
    pub process: ProcessId,
    /// The epoch, which each process counts by itself.
    pub epoch: AssignmentEpoch,
}

impl fmt::Display for AssignmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.process, self.epoch)
    }
}

impl FromStr for AssignmentId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once(':').map(|(left, right)| (left.parse(), right.parse()));
        match numbers {
            Some((Ok(process), Ok(epoch))) => {
                Ok(Self { process: ProcessId(process), epoch: AssignmentEpoch(epoch) })
            }
            _ => Err("expected PROCESS:EPOCH, as an agent of the same release sets it"),
        }
    }
}

/// Everything that is assigned to one agent. A process stays assigned after `finish` until its exit
/// is reported. The agent kills any worker that is not in the list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignmentList {
    /// Increases when an assignment begins or ends. The agent ignores an older list.
    pub version: u64,
    /// The assignments.
    pub assignments: Vec<Assignment>,
}

/// How a worker ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExitCause {
    /// It exited. Code 0 is a failure if the process was ever opened and has not called `finish`.
    Code(i32),
    /// A signal killed it.
    Signal(i32),
    /// It could not be started, for this reason.
    LaunchFailed(String),
    /// It was not a child of the agent, or its machine restarted.
    Unknown,
    /// The agent could not start it for this reason, which is probably a fault of its machine.
    MachineFault(String),
}

impl ExitCause {
    /// Returns whether the worker was killed from outside, which says little about its program.
    pub fn is_external(&self) -> bool {
        /// SIGHUP, SIGINT, SIGKILL and SIGTERM.
        const EXTERNAL_SIGNALS: [i32; 4] = [1, 2, 9, 15];
        /// A shell reports a child that a signal killed as this exit code plus the signal number.
        const SHELL_SIGNAL_BASE: i32 = 128;
        match *self {
            Self::Signal(signal) => EXTERNAL_SIGNALS.contains(&signal),
            Self::Code(code) => EXTERNAL_SIGNALS.contains(&code.wrapping_sub(SHELL_SIGNAL_BASE)),
            Self::LaunchFailed(_) | Self::MachineFault(_) => false,
            Self::Unknown => true,
        }
    }
}

/// Tells the control shard that a worker ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExitReport {
    /// The process.
    pub process: ProcessId,
    /// The assignment under which it ran.
    pub epoch: AssignmentEpoch,
    /// How it ended.
    pub cause: ExitCause,
    /// The last 4 KiB of its output, at most.
    pub output_tail: String,
}
