//! Jobs, agents and exits, as the control shard stores them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::space::SpaceSettings;
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, Incarnation, JobId, ProcessId};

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
    /// A worker that is outside of any call for this long has failed.
    #[serde(with = "AddedIn::<2>")]
    pub progress_timeout: Option<Duration>,
    /// Whether the processes of a silent machine get standbys. The effects of the workers outside the
    /// space must then be atomic and idempotent.
    #[serde(with = "AddedIn::<2>")]
    pub uses_standbys: bool,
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

/// Identifies an assignment, also among spaces that have had the same name. As text it is
/// `PROCESS:EPOCH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AssignmentId {
    /// The process.
    pub process: ProcessId,
    /// The epoch, which each process counts by itself.
    pub epoch: AssignmentEpoch,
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
    /// It made no call within this `progress_timeout`, so the control leader ended its assignment.
    ProgressTimeout(Duration),
    /// Its further handle of this name waited for the hold of its job, ahead of its replay (R26).
    BlockedReplay(String),
    /// It exited with 0 after its `finish`, and left its further handle of this name unfinished.
    UnfinishedHandle(String),
    /// It has a new command, and waited for the hold before its further handle of this name had replayed (R26).
    UnverifiedHandle(String),
    /// It exited with 0 without opening its process, and a descendant, which may be its program, was killed or
    /// has failed.
    KilledDescendants,
}

impl ExitCause {
    /// Returns whether the worker was killed from outside, which says little about its program.
    pub(crate) fn is_external(&self) -> bool {
        /// SIGHUP, SIGINT, SIGKILL and SIGTERM.
        const EXTERNAL_SIGNALS: [i32; 4] = [1, 2, 9, 15];
        /// A shell reports a child that a signal killed as this exit code plus the signal number.
        const SHELL_SIGNAL_BASE: i32 = 128;
        match *self {
            Self::Signal(signal) => EXTERNAL_SIGNALS.contains(&signal),
            Self::Code(code) => EXTERNAL_SIGNALS.contains(&code.wrapping_sub(SHELL_SIGNAL_BASE)),
            Self::LaunchFailed(_) | Self::MachineFault(_) | Self::ProgressTimeout(_) => false,
            Self::KilledDescendants => false,
            Self::BlockedReplay(_) | Self::UnfinishedHandle(_) | Self::UnverifiedHandle(_) => false,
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

/// The state of a logical process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProcessState {
    /// It has no agent, because no slot is free or its job is stopped.
    Pending,
    /// It is assigned, and has not been opened under that assignment.
    Starting,
    /// It is open, and has not reached its frontier call.
    Recovering,
    /// It is open and live.
    Running,
    /// It failed too often at one sequence number.
    Failed,
    /// It has finished.
    Finished,
    /// It has called `suspend`.
    Suspended,
}

/// Returns whether `name` is that of the process of a `tuplelog tuple` command. Nothing reopens those.
pub fn is_shell_process_name(name: &str) -> bool {
    let token = name.rsplit_once('-').and_then(|(_, token)| u64::from_str_radix(token, 16).ok());
    token.is_some_and(|token| format!("shell-{token:016x}") == name)
}

/// What format 1 measured of the assignment of a process.
pub(crate) struct Assignment {
    pub process: ProcessId,
    pub epoch: AssignmentEpoch,
    pub incarnation: Incarnation,
    pub job: JobId,
    pub space: String,
    pub name: String,
    pub rank: u32,
    pub size: u32,
    pub launch: Launch,
    pub output_directory: Option<String>,
}
