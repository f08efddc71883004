//! Jobs, and the messages between agents and the control shard.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::context::SubmitterContext;
use crate::gang::{DeviceIndexes, GangAssignment};
use crate::ids::{AssignmentEpoch, Incarnation, JobId, ProcessId};
use crate::peer::CopyQuery;
pub use crate::stored::job::*;

/// The names of the environment variables that an agent gives to a worker.
pub mod environment {
    /// The path of the cluster file.
    pub const CLUSTER: &str = "TUPLELOG_CLUSTER";
    /// The id of the cluster of the agent, even if the program changes [`CLUSTER`].
    pub const AGENT_CLUSTER_ID: &str = "TUPLELOG_AGENT_CLUSTER_ID";
    /// The servers that the agent knew at the start of the worker, for when every seed is down.
    pub const SERVER_ADDRESSES: &str = "TUPLELOG_SERVER_ADDRESSES";
    /// The path of the file in which the agent keeps the current value of [`SERVER_ADDRESSES`].
    pub const SERVER_ADDRESS_FILE: &str = "TUPLELOG_SERVER_ADDRESS_FILE";
    /// The name of the space.
    pub const SPACE: &str = "TUPLELOG_SPACE";
    /// The name of the process.
    pub const PROCESS: &str = "TUPLELOG_PROCESS";
    /// The space of the worker, even if the program changes [`SPACE`].
    pub const WORKER_SPACE: &str = "TUPLELOG_WORKER_SPACE";
    /// The name of the worker, even if the program changes [`PROCESS`].
    pub const WORKER_NAME: &str = "TUPLELOG_WORKER_NAME";
    /// The value of [`RANK`] and [`SIZE`] in a group with spares.
    pub const UNKNOWN_UNTIL_OPEN: &str = "unknown.until.open";
    /// The index of the process in its group.
    pub const RANK: &str = "TUPLELOG_RANK";
    /// The number of processes in the group.
    pub const SIZE: &str = "TUPLELOG_SIZE";
    /// The number of streams that the worker must open.
    pub const STREAM_COUNT: &str = "TUPLELOG_STREAM_COUNT";
    /// The `program_files` of the group, as absolute paths with a newline between them.
    pub const PROGRAM_FILES: &str = "TUPLELOG_PROGRAM_FILES";
    /// The [`AssignmentId`](super::AssignmentId), which the client passes to `open`.
    pub const ASSIGNMENT: &str = "TUPLELOG_ASSIGNMENT";
    /// The path of the socket on which each stream holds a connection to the shim; see [`crate::shim`].
    pub const SHIM_SOCKET: &str = "TUPLELOG_SHIM_SOCKET";
    /// When the worker was launched, in milliseconds of `CLOCK_MONOTONIC`.
    pub const LAUNCH_TIME: &str = "TUPLELOG_MONOTONIC_LAUNCH_TIME";
    /// Set if the program may start before its process is assigned to it. Each open then begins with
    /// [`ShimRequest::AwaitStart`](crate::shim::ShimRequest::AwaitStart). The value is `spare` in a group with
    /// spares, whose workers lack the variables of their identity, and otherwise `standby`.
    pub const EARLY_START: &str = "TUPLELOG_EARLY_START";
    /// The path of the socket on which the agent takes and restores peer checkpoints.
    pub const AGENT_SOCKET: &str = "TUPLELOG_AGENT_SOCKET";
    /// `false` if that agent only relays a `finish`, and every checkpoint goes to the servers.
    pub const PEER_CHECKPOINTS: &str = "TUPLELOG_PEER_CHECKPOINTS";
    /// The user lists the directories whose file systems checkpoints and exits wait for, or sets it to `false` for none.
    pub const SYNC_OUTPUT: &str = "TUPLELOG_SYNC_OUTPUT";
    /// The id of the user who has chosen the output directory of the job. It is part of the context of the job.
    pub const OUTPUT_USER_ID: &str = "TUPLELOG_OUTPUT_USER_ID";
    /// The local IP address to connect from.
    pub const SOURCE_IP: &str = "TUPLELOG_SOURCE_IP";
    /// A worker that reaches no server tells its agent by creating a file here, named by its assignment.
    pub const ISOLATION_DIRECTORY: &str = "TUPLELOG_ISOLATION_DIRECTORY";
    /// If set, `open` replays the recorded log without fencing the process or changing anything.
    pub const READ_ONLY_REPLAY: &str = "TUPLELOG_READ_ONLY_REPLAY";
    /// A file to which each stream appends its progress in a replay; see [`crate::replay_report`].
    pub const REPLAY_RESULT_FILE: &str = "TUPLELOG_REPLAY_RESULT_FILE";
    /// The directories in which a read-only replay may restore and download files, joined as in `PATH`.
    pub const REPLAY_WRITABLE_DIRECTORIES: &str = "TUPLELOG_REPLAY_WRITABLE_DIRECTORIES";
    /// The abstract socket on which `tuplelog exec` takes the calls of its command.
    pub const EXEC_SOCKET: &str = "TUPLELOG_EXEC_SOCKET";
    /// The working directory of `tuplelog exec` itself.
    pub const ORIGINAL_DIRECTORY: &str = "TUPLELOG_ORIGINAL_DIRECTORY";

    /// In a gang, the number of its machines.
    pub const MACHINE_COUNT: &str = "TUPLELOG_MACHINE_COUNT";
    /// In a gang, the index of this machine.
    pub const MACHINE_INDEX: &str = "TUPLELOG_MACHINE_INDEX";
    /// The same below the launch command. The first machine lacks it, so no launcher overwrites it.
    pub const LAUNCHED_MACHINE_INDEX: &str = "TUPLELOG_LAUNCHED_MACHINE_INDEX";
    /// In a gang, the number of its slots on each machine.
    pub const SLOTS_PER_MACHINE: &str = "TUPLELOG_SLOTS_PER_MACHINE";
    /// In a gang, the path of a file with the host of each machine in one line.
    pub const HOST_FILE: &str = "TUPLELOG_HOST_FILE";
    /// In a gang, the path of the command that runs a shell command on one of those hosts.
    pub const LAUNCH: &str = "TUPLELOG_LAUNCH";

    /// The variables that describe one worker, and that a job must not inherit from its submitter.
    pub const WORKER_VARIABLES: &[&str] = &[
        CLUSTER,
        AGENT_CLUSTER_ID,
        SERVER_ADDRESSES,
        SERVER_ADDRESS_FILE,
        SPACE,
        PROCESS,
        WORKER_SPACE,
        WORKER_NAME,
        RANK,
        SIZE,
        STREAM_COUNT,
        PROGRAM_FILES,
        ASSIGNMENT,
        SHIM_SOCKET,
        LAUNCH_TIME,
        EARLY_START,
        AGENT_SOCKET,
        PEER_CHECKPOINTS,
        OUTPUT_USER_ID,
        SOURCE_IP,
        ISOLATION_DIRECTORY,
        MACHINE_COUNT,
        MACHINE_INDEX,
        LAUNCHED_MACHINE_INDEX,
        SLOTS_PER_MACHINE,
        HOST_FILE,
        LAUNCH,
        READ_ONLY_REPLAY,
        REPLAY_RESULT_FILE,
        REPLAY_WRITABLE_DIRECTORIES,
        EXEC_SOCKET,
    ];

    /// Returns whether an agent has started this OS process, or an ancestor of it.
    pub fn is_started_by_agent() -> bool {
        [ASSIGNMENT, EARLY_START].iter().any(|variable| std::env::var_os(variable).is_some())
    }
}

/// Returns the name of the process that a `tuplelog tuple` command opens, from a random `token`.
pub fn format_shell_process_name(token: u64) -> String {
    format!("shell-{token:016x}")
}

/// Returns whether `name` is a result of [`format_shell_process_name`].
pub fn is_shell_process_name(name: &str) -> bool {
    let token = name.rsplit_once('-').and_then(|(_, token)| u64::from_str_radix(token, 16).ok());
    token.is_some_and(|token| format_shell_process_name(token) == name)
}

/// Which stream of which worker a process is. An external process is its own only stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPosition {
    /// The process of stream 0, which identifies the worker.
    pub worker: ProcessId,
    /// The index of the stream.
    pub index: u32,
    /// The number of streams of the worker.
    pub count: u32,
}

impl StreamPosition {
    /// Returns the position of a `process` that is the only stream.
    pub const fn single(process: ProcessId) -> Self {
        Self { worker: process, index: 0, count: 1 }
    }

    /// Returns how messages name this stream of the worker `name`.
    pub fn format_name(self, name: &str) -> String {
        if self.count > 1 { format!("{name} stream {}", self.index) } else { name.to_owned() }
    }
}

/// A process that an agent must keep running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The process.
    pub process: ProcessId,
    /// `open` refuses any other epoch, so a stale agent cannot take the process back.
    pub epoch: AssignmentEpoch,
    /// Another cluster, or this one after a restore, uses the same process ids and epochs with other
    /// values of this. A restart on the same agent and a standby keep it.
    pub placement_token: u64,
    /// The incarnation of the process when the list was read.
    pub incarnation: Incarnation,
    /// Whether a worker had opened a stream under this assignment by then. An agent that has lost its
    /// record of that worker starts no other: its exit could finish the process with the marks of the first.
    /// In a gang: whether this machine has reported its endpoint or its exit.
    pub is_opened: bool,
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
    /// Whether a `spawn` has created the process, which then has no standard input.
    pub is_spawned: bool,
    /// See [`ProcessGroup::stream_count`].
    pub stream_count: u32,
    /// See [`ProcessGroup::program_files`].
    pub program_files: Vec<String>,
    /// See [`JobSpec::output_directory`].
    pub output_directory: Option<String>,
    /// Present while another assignment still has the process. An activation or a promotion clears this, and
    /// keeps `epoch`.
    pub standby_mode: Option<StandbyMode>,
    /// Whether a brief silence of its machine can replace the worker.
    pub uses_hot_standbys: bool,
    /// Whether the group of the process has spares, so that its identity comes only from `open`.
    pub has_spares: bool,
    /// For a standby, the peer checkpoint of each stream that its agent downloads in advance.
    pub prefetch_queries: Vec<CopyQuery>,
    /// The cores and GPUs that it has reserved on this machine.
    pub devices: DeviceIndexes,
    /// Present for a gang.
    pub gang: Option<Box<GangAssignment>>,
}

impl Assignment {
    /// Returns what the worker presents in `open`.
    pub fn get_id(&self) -> AssignmentId {
        AssignmentId { process: self.process, epoch: self.epoch }
    }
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

/// Shows that an [`ExitReport`] is from the current agent of the current assignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExitCredentials {
    /// See [`Assignment::placement_token`].
    pub placement_token: u64,
    /// See [`AgentDescriptor::epoch`].
    pub agent_epoch: AgentEpoch,
}

/// The spares that an agent keeps for one group of a running job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpareGroup {
    /// The job.
    pub job: JobId,
    /// How often it has been resumed. Each resume may bring another program.
    pub resume_count: u64,
    /// The name of its space.
    pub space: String,
    /// The group.
    pub group: ProcessGroup,
}

impl SpareGroup {
    /// Returns whether one of these spares can become the worker of `assignment`.
    pub fn can_serve(&self, assignment: &Assignment) -> bool {
        let Self { job, group, .. } = self;
        assignment.has_spares
            && (*job, &group.launch) == (assignment.job, &assignment.launch)
            && group.stream_count == assignment.stream_count
            && group.program_files == assignment.program_files
    }
}

/// The state of the spares of one [`SpareGroup`] on one agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpareReport {
    /// The job.
    pub job: JobId,
    /// The name of the group.
    pub group: String,
    /// The spares that have been started, and have not exited.
    pub running_count: u32,
    /// The last exit, if the agent has given up.
    pub failure: Option<ExitCause>,
}

/// Everything that is assigned to one agent. The agent kills any other worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignmentList {
    /// Increases when an assignment begins or ends. The agent ignores an older list.
    pub version: u64,
    /// The assignments.
    pub assignments: Vec<Assignment>,
    /// The spares to keep.
    pub spare_groups: Vec<SpareGroup>,
    /// The [`JobSpec::context`] of each job of those.
    pub contexts: BTreeMap<JobId, SubmitterContext>,
    /// The lease of the cluster.
    pub lease: Duration,
}
