//! Jobs, agents and exits, as the control shard stores them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::context::SubmitterContext;
use crate::format::AddedIn;
use crate::ids::{AgentId, AssignmentEpoch, ProcessId};
use crate::space::SpaceSettings;
use crate::stored::shape::{Resources, WorkerShape};

/// These belong to the command of a group, and are replaced with it.
pub const SEARCH_PATH_VARIABLES: [&str; 3] = ["PATH", "LD_LIBRARY_PATH", "PYTHONPATH"];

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
    /// The number of spares that each agent keeps: executions of the command that wait in `open` for an
    /// assignment. They save the start of the program in every recovery. The default is 0, because they use
    /// memory, and the program must have no effects before `open` and take its identity from it. Set it for such a
    /// program if it starts slowly. See `journal/early-replacements.md`.
    #[serde(with = "AddedIn::<9>")]
    pub spare_count: u32,
    /// Present if the members of the group may change while its job runs.
    #[serde(with = "AddedIn::<10>")]
    pub elasticity: Option<Elasticity>,
    /// The machines and resources of each worker.
    #[serde(with = "AddedIn::<10>")]
    pub shape: WorkerShape,
}

impl ProcessGroup {
    /// Returns a fixed group of `count` workers, each with one stream and one slot.
    pub fn new(name: impl Into<String>, count: u32, launch: Launch) -> Self {
        Self {
            name: name.into(),
            count,
            launch,
            stream_count: 1,
            program_files: Vec::new(),
            spare_count: 0,
            elasticity: None,
            shape: WorkerShape::default(),
        }
    }
}

/// The declaration that the program of a group handles changes of its membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Elasticity {
    /// No retirement and no `job scale` leaves the group fewer members than this. At least 1.
    pub min_count: u32,
    /// What becomes of a member that has reached `max_failure_count`.
    pub on_failure: FailurePolicy,
}

/// The consequence of a worker that keeps failing without progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FailurePolicy {
    /// Its job fails, and can be resumed.
    #[default]
    Fail,
    /// Its process ends for good, and the other members continue.
    Retire,
}

impl FromStr for FailurePolicy {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "fail" => Ok(Self::Fail),
            "retire" => Ok(Self::Retire),
            _ => Err(format!("on_failure is {text:?}; it must be fail or retire")),
        }
    }
}

/// How far the replacement of a worker gets while the original is silent, and may still run. Each mode
/// includes the lower ones, and needs a stronger declaration about the effects of the program.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "StoredStandbyMode", into = "StoredStandbyMode")]
pub enum StandbyMode {
    /// It has a slot, a shim and the checkpoint. No code of the program runs until the lease has expired.
    #[default]
    Cold,
    /// The program starts, and waits in `open` until the lease has expired. It has no effects before that.
    Warm,
    /// The program replays the log, and replaces the original at the end of that. Its effects outside the space
    /// are atomic and idempotent.
    Hot,
}

impl FromStr for StandbyMode {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "cold" => Ok(Self::Cold),
            "warm" => Ok(Self::Warm),
            "hot" => Ok(Self::Hot),
            _ => Err(format!("the standby mode is {text:?}; it must be cold, warm or hot")),
        }
    }
}

/// Control format 8 has a `bool` instead, which encodes as the first two variants do.
#[derive(Serialize, Deserialize)]
enum StoredStandbyMode {
    Cold,
    Hot,
    Warm,
}

impl From<StoredStandbyMode> for StandbyMode {
    fn from(mode: StoredStandbyMode) -> Self {
        match mode {
            StoredStandbyMode::Cold => Self::Cold,
            StoredStandbyMode::Warm => Self::Warm,
            StoredStandbyMode::Hot => Self::Hot,
        }
    }
}

impl From<StandbyMode> for StoredStandbyMode {
    fn from(mode: StandbyMode) -> Self {
        match mode {
            StandbyMode::Cold => Self::Cold,
            StandbyMode::Warm => Self::Warm,
            StandbyMode::Hot => Self::Hot,
        }
    }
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
    /// How far the replacements for a silent machine get during its lease. A warm standby saves the start of the
    /// program, and a hot one the lease. The default is `Cold`, because a program may have any effects. Choose the
    /// highest mode that those allow. See `journal/early-replacements.md`.
    pub standby_mode: StandbyMode,
    /// Whether the workers of a machine that is blamed for its links are handed over at their next checkpoints.
    /// A coupled job then regains its speed without an operator. It is off by default, because load can get a
    /// healthy machine blamed, and each move costs a start of the program. Turn it on for a long coupled job
    /// with spare slots. See `journal/handovers.md`.
    pub evacuates_slow_machines: bool,
    /// What the workers inherit from the submitter.
    pub context: SubmitterContext,
}

impl JobSpec {
    /// Returns a job of `groups` with the default settings.
    pub fn new(
        space: impl Into<String>,
        groups: Vec<ProcessGroup>,
        max_failure_count: u32,
    ) -> Self {
        Self {
            space: space.into(),
            space_settings: SpaceSettings::default(),
            groups,
            output_directory: None,
            max_failure_count,
            progress_timeout: None,
            standby_mode: StandbyMode::default(),
            evacuates_slow_machines: false,
            context: SubmitterContext::default(),
        }
    }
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
    /// What its workers can reserve.
    #[serde(with = "AddedIn::<10>")]
    pub resources: Resources,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
    /// A file of its program changed while it waited in `open`. That is no failure: another start loads that file.
    ProgramOutdated,
    /// Another machine of its gang had exited, and this one had seen no failure.
    EndedWithGang,
}

impl ExitCause {
    /// Starts the reason of a [library error](Self::is_library_error). Release 0.8.0 cannot decode a new variant.
    pub const LIBRARY_ERROR_PREFIX: &str = "library error: ";

    /// Starts the reason of a library error with which `tuplelog exec` has ended before its open.
    pub const LAUNCH_ERROR_PREFIX: &str = "library error: cannot launch: ";

    /// Returns whether a member of an elastic group got an error that is no fault of its computation, such as a
    /// divergence. An operator can correct that, so the member is not retired.
    pub fn is_library_error(&self) -> bool {
        matches!(self, Self::StreamFailed { reason, .. } if reason.starts_with(Self::LIBRARY_ERROR_PREFIX))
    }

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
            Self::Unknown | Self::Stopped | Self::ProgramOutdated | Self::EndedWithGang => true,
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
            Self::ProgramOutdated => {
                formatter.write_str("a file of its program changed while it waited in `open`")
            }
            Self::NeverOpened => formatter.write_str(
                "exit code 0 without an open of its process; run the program in the foreground or, \
                 if the command never opens, declare that with --stream-count 0, or with a \
                 `stream_count` of 0 in its `spawn`",
            ),
            Self::EndedWithGang => formatter.write_str("another machine of its gang exited"),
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
