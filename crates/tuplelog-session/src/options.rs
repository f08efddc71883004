//! What to open, and how.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tuplelog_protocol::call::LastCall;
use tuplelog_protocol::cluster::WorkerLocation;
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::program::Program;
use tuplelog_protocol::space::SpaceSettings;

use crate::agent::PeerCheckpointConfig;

/// Whether a session becomes the process, or only reads its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OpenMode {
    /// Starts a new incarnation, which fences the older ones, replays their calls and continues.
    #[default]
    Recover,
    /// Replays the log without changing anything, and fails with `ReplayComplete` at its end.
    ReadOnlyReplay,
    /// Returns the durable checkpoint without changing anything. It refuses calls and checkpoints, and its
    /// `finish` only ends the session.
    ReadOnly,
}

/// Where a session stores the copy of a process, or of tuples, for a branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyTarget {
    /// The reserved space. The open fails once that is deleted, even if another has its name.
    pub space: SpaceId,
    /// The last call of the original, which a checkpoint of the session includes instead of its own.
    pub last_call: LastCall,
}

/// The arguments of [`Session::new`](crate::Session::new).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionOptions {
    /// The name of the space.
    pub space: String,
    /// The name of the process.
    pub name: String,
    /// The settings of the space, if the open creates it.
    pub space_settings: SpaceSettings,
    /// The stream of the process to open. An external process has only stream 0.
    pub stream_index: u32,
    /// The assignment of the worker, or `None` for an external process.
    pub assignment: Option<AssignmentId>,
    /// The assignment of a worker that was started as a standby. In the mode `Recover`, the session then
    /// replays without a fence, and promotes the worker before it changes anything.
    pub standby: Option<AssignmentId>,
    /// What a worker has loaded. The open is refused if its job has pinned other contents.
    pub program: Option<Arc<Program>>,
    /// Whether the driver answers [`Event::SyncOutput`](crate::Event::SyncOutput).
    pub syncs_output: bool,
    /// Whether the program saves checkpoints at intervals of its own, and not when they are due.
    pub has_fixed_intervals: bool,
    /// The directories whose file systems those syncs cover. If there is none, they cover all, as those of an agent do.
    pub output_directories: Vec<PathBuf>,
    /// Whether its syncs cover every machine of a gang, which its agent cannot do for it.
    pub syncs_gang: bool,
    /// Present if the session writes a branch.
    pub copy_target: Option<CopyTarget>,
    /// Whether the driver can reach an agent, which finds peer checkpoints.
    pub has_agent: bool,
    /// Whether this worker has closed the process itself, so that the open is no recovery from a crash.
    pub is_reopened: bool,
    /// Present if that agent also keeps peer checkpoints.
    pub peer_checkpoints: Option<PeerCheckpointConfig>,
    /// How long the worker has run before this open, which each recovery repeats.
    pub time_since_launch: Duration,
    /// Where the program runs, for `status`.
    pub location: WorkerLocation,
    /// Whether to become the process.
    pub mode: OpenMode,
    /// How long an unavailable or full cluster may hold up the open, a call or a checkpoint before the session
    /// fails with `Unavailable`; less than 3 s counts as 3 s. Waiting for a tuple does not count.
    /// With `None`, calls wait until the cluster returns.
    pub deadline: Option<Duration>,
    /// A scatter parks its attempts while at least this many other takers are idle for each of its
    /// shards. With fewer, most tuples would arrive at another shard and the attempt would be
    /// cancelled again. Only tests change it, so that a few processes park.
    pub min_idle_takers_per_shard: u32,
    /// The only source of randomness. It yields the token of the open, so two sessions of one
    /// process must never have the same seed: the second would not fence the first.
    pub seed: u64,
}

impl SessionOptions {
    /// Returns the default options for the process `name` in `space`.
    pub fn new(space: impl Into<String>, name: impl Into<String>, seed: u64) -> Self {
        Self {
            space: space.into(),
            name: name.into(),
            space_settings: SpaceSettings::default(),
            stream_index: 0,
            assignment: None,
            standby: None,
            program: None,
            syncs_output: false,
            output_directories: Vec::new(),
            has_fixed_intervals: false,
            syncs_gang: false,
            copy_target: None,
            has_agent: false,
            is_reopened: false,
            peer_checkpoints: None,
            time_since_launch: Duration::ZERO,
            location: WorkerLocation::default(),
            mode: OpenMode::default(),
            deadline: None,
            min_idle_takers_per_shard: 4,
            seed,
        }
    }
}
