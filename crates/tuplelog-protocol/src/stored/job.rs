//! Jobs, agents and exits, as the control shard stores them.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::context::SubmitterContext;
use crate::ids::{AgentId, AssignmentEpoch, ProcessId};
use crate::space::SpaceSettings;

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
    /// The number of call streams of each worker; 0 for a command that never opens.
    pub stream_count: u32,
    /// The files that are pinned with the program, besides those that it has loaded.
    pub program_files: Vec<String>,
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
    pub progress_timeout: Option<Duration>,
    /// Whether the processes of a silent machine get standbys. The effects of the workers outside the
    /// space must then be atomic and idempotent.
    pub uses_standbys: bool,
    /// Whether the workers of a machine that is blamed for its links are handed over at their next checkpoints.
    /// A coupled job then regains its speed without an operator. It is off by default, because load can get a
    /// healthy machine blamed, and each move costs a start of the program. Turn it on for a long coupled job
    /// with spare slots. See `journal/handovers.md`.
    pub evacuates_slow_machines: bool,
    /// What the workers inherit from the submitter.
    pub context: SubmitterContext,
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
    /// Fences the agents that have registered under `id` with a lower one.
    pub epoch: AgentEpoch,
}

/// Orders the executions of the agents that have one id, as copies of a data directory do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AgentEpoch {
    /// The number of starts that the data directory has recorded, this one included.
    pub start_count: u64,
    /// Random. It decides between copies with the same `start_count`.
    pub token: u64,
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
    /// It exited. Code 0 is a failure unless every declared stream has called `finish`.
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
    /// One of its several streams closed, died, had a fatal error or was opened twice before its `finish`. Or
    /// it exited with 0 after a refused open.
    StreamFailed {
        /// The index of that stream.
        stream_index: u32,
        /// What happened to it.
        reason: String,
    },
    /// It exited while it was being stopped, so even code 0 does not show that its work is complete.
    Stopped,
    /// It exited with 0 without an open, although it declares streams.
    NeverOpened,
    /// Its program differs from the pinned one, as the text says.
    ProgramChanged(String),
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
            Self::LaunchFailed(_) | Self::MachineFault(_) | Self::ProgressTimeout(_) => false,
            Self::StreamFailed { .. } | Self::NeverOpened | Self::ProgramChanged(_) => false,
            Self::Unknown | Self::Stopped => true,
        }
    }
}

impl fmt::Display for ExitCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Code(0) => formatter.write_str("exit code 0 without a call of `finish`"),
            Self::Code(code) => write!(formatter, "exit code {code}"),
            Self::Signal(signal) => write!(formatter, "killed by signal {signal}"),
            Self::LaunchFailed(reason) | Self::MachineFault(reason) => formatter.write_str(reason),
            Self::ProgressTimeout(timeout) => {
                write!(formatter, "no call within the progress_timeout of {timeout:?}")
            }
            Self::StreamFailed { stream_index, reason } => {
                write!(formatter, "stream {stream_index} failed: {reason}")
            }
            Self::Stopped => formatter.write_str("it was stopped"),
            Self::ProgramChanged(cause) => write!(formatter, "ProgramChanged: {cause}"),
            Self::NeverOpened => formatter.write_str(
                "exit code 0 without an open of its process; run the program in the foreground or, \
                 if the command never opens, declare that with --stream-count 0, or with a \
                 `stream_count` of 0 in its `spawn`",
            ),
            Self::Unknown => formatter.write_str("its agent did not see the exit status"),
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
    /// It has called `finish`, and is finished once its worker has exited with 0.
    Finishing,
}
