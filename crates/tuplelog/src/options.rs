//! Which process to open, and the defaults that the environment gives.

use std::fmt::Display;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};
use std::{env, fmt};

use rustix::time::{ClockId, clock_gettime};
use tuplelog_protocol::call::LastCall;
use tuplelog_protocol::cluster::WorkerLocation;
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::job::{AssignmentId, environment};
use tuplelog_protocol::space::SpaceSettings;
use tuplelog_session::{CopyTarget, OpenMode, PeerCheckpointConfig, SessionOptions};
use tuplelog_transport::{ClusterFile, ClusterFileError, Dialer};

use crate::agent_directory::{check_agent_directory, is_promoted};
use crate::fork::ProcessLocal;
use crate::standby_handles::end_standby;
use crate::{AsyncProcess, Error, Process, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct GroupPosition {
    pub rank: u32,
    pub size: u32,
}

/// What an agent has told the worker that it started for this process.
#[derive(Debug)]
pub(crate) struct WorkerEnvironment {
    pub group_position: Option<GroupPosition>,
    pub agent_socket: Option<PathBuf>,
}

/// Returns whether a blocked call must stop.
pub(crate) type InterruptHook = Arc<dyn Fn() -> bool + Send + Sync>;

/// Chooses the cluster, the space and the name of a process. What is not set comes from the
/// `TUPLELOG_*` environment variables that an agent gives to a worker.
///
/// To open many processes, set the cluster once and clone the options: the clones share the loaded
/// cluster file, the TLS configuration and the addresses of the servers.
#[derive(Clone, Default)]
pub struct OpenOptions {
    cluster: Option<PathBuf>,
    source_ip: Option<IpAddr>,
    space: Option<String>,
    name: Option<String>,
    space_settings: SpaceSettings,
    deadline: Option<Duration>,
    mode: Option<OpenMode>,
    copy_target: Option<CopyTarget>,
    interrupt_hook: Option<InterruptHook>,
    dialer: Arc<OnceLock<ProcessLocal<Dialer>>>,
}

impl fmt::Debug for OpenOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("OpenOptions"))
            .field("cluster", &self.cluster)
            .field("space", &self.space)
            .field("name", &self.name)
            .finish_non_exhaustive()
    }
}

impl OpenOptions {
    /// Creates options that take everything from the environment.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the path of the cluster file, instead of `TUPLELOG_CLUSTER`.
    #[must_use]
    pub fn cluster(self, path: impl Into<PathBuf>) -> Self {
        Self { cluster: Some(path.into()), dialer: Arc::default(), ..self }
    }

    /// Sets the local address to connect from, instead of `TUPLELOG_SOURCE_IP`.
    #[must_use]
    pub fn source_ip(self, address: IpAddr) -> Self {
        Self { source_ip: Some(address), dialer: Arc::default(), ..self }
    }

    /// Sets the name of the space, instead of `TUPLELOG_SPACE`. The open creates it if needed.
    #[must_use]
    pub fn space(self, name: impl Into<String>) -> Self {
        Self { space: Some(name.into()), ..self }
    }

    /// Sets the name of the process, instead of `TUPLELOG_PROCESS`.
    #[must_use]
    pub fn name(self, name: impl Into<String>) -> Self {
        Self { name: Some(name.into()), ..self }
    }

    /// Sets the settings of the space. They apply only if the open creates it.
    #[must_use]
    pub fn space_settings(self, space_settings: SpaceSettings) -> Self {
        Self { space_settings, ..self }
    }

    /// Makes the open or a call fail with [`Error::Unavailable`] when an unavailable or full cluster
    /// holds it up for `deadline` (at least 3 s). Waiting for a tuple does not count.
    #[must_use]
    pub fn deadline(self, deadline: Duration) -> Self {
        Self { deadline: Some(deadline), ..self }
    }

    /// Chooses between becoming the process and a read-only replay of its log. The default is a
    /// read-only replay if `TUPLELOG_READ_ONLY_REPLAY` is set.
    #[must_use]
    pub fn mode(self, mode: OpenMode) -> Self {
        Self { mode: Some(mode), ..self }
    }

    /// For `job branch`: writes a copy to the reserved `space`, as part of no worker.
    #[doc(hidden)]
    #[must_use]
    pub fn copy_target(self, space: SpaceId, last_call: LastCall) -> Self {
        Self { copy_target: Some(CopyTarget { space, last_call }), ..self }
    }

    /// Makes a blocking open or call invoke `is_interrupted` on the calling thread about every
    /// 100 ms while it waits. If that returns true, the handle fails with [`Error::Interrupted`].
    #[must_use]
    pub fn interrupt_hook(self, is_interrupted: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { interrupt_hook: Some(Arc::new(is_interrupted)), ..self }
    }

    /// Opens the process for blocking calls. This fences its earlier incarnations.
    ///
    /// # Panics
    ///
    /// If called from async code, which must use [`open_async`](Self::open_async).
    pub fn open(&self) -> Result<Process> {
        let (options, worker) = self.resolve_session(&read_environment)?;
        // A blocking handle is idle at times, so it must not hold the lock of a shared dialer.
        let dialer = self.create_dialer(self.get_shared_dialer()?.cluster().clone())?;
        Process::open(
            AsyncProcess::open(dialer, options, worker, false),
            self.interrupt_hook.clone(),
        )
    }

    /// Opens the process on the current tokio runtime. This fences its earlier incarnations.
    pub async fn open_async(&self) -> Result<AsyncProcess> {
        let (options, worker) = self.resolve_session(&read_environment)?;
        AsyncProcess::open(self.get_shared_dialer()?, options, worker, true).await
    }

    fn get_shared_dialer(&self) -> Result<Dialer> {
        if let Some(Ok(dialer)) = self.dialer.get().map(ProcessLocal::get) {
            return Ok(dialer.clone());
        }
        let path =
            self.cluster.clone().or_else(|| env::var_os(environment::CLUSTER).map(Into::into));
        let path = path.ok_or_else(|| describe_missing("cluster file", environment::CLUSTER))?;
        // The first cluster file initializes the globals of TLS.
        let _guard = crate::defer_fork();
        let dialer = self.create_dialer(ClusterFile::load(path).map_err(convert_file_error)?)?;
        let _ = self.dialer.set(ProcessLocal::new(dialer.clone()));
        Ok(dialer)
    }

    fn create_dialer(&self, cluster: ClusterFile) -> Result<Dialer> {
        let default_source_ip = parse_variable(&read_environment, environment::SOURCE_IP)?;
        Ok(Dialer::new(cluster, self.source_ip.or(default_source_ip)).with_inherited_addresses())
    }

    /// Returns whether the handle connects to the cluster of the agent that started this program.
    fn is_cluster_of_agent(&self, variables: &Variables<'_>) -> bool {
        let default_path = variables(environment::CLUSTER).map(PathBuf::from);
        let Some(path) = self.cluster.as_ref().or(default_path.as_ref()) else { return true };
        let read_id = |path: &Path| {
            let _guard = crate::defer_fork();
            ClusterFile::load(path).ok().map(|file| file.cluster_id().to_owned())
        };
        // An unreadable file fails the open, with an error that names it.
        let agent_id = variables(environment::AGENT_CLUSTER_ID);
        read_id(path)
            .is_none_or(|id| Some(id) == agent_id.or_else(|| read_id(default_path.as_ref()?)))
    }

    fn resolve_session(
        &self,
        variables: &Variables<'_>,
    ) -> Result<(SessionOptions, WorkerEnvironment)> {
        let variables = &|name: &str| variables(name).filter(|_| self.copy_target.is_none());
        let (default_space, default_name) =
            (variables(environment::SPACE), variables(environment::PROCESS));
        let space = self.space.as_ref().or(default_space.as_ref());
        let name = self.name.as_ref().or(default_name.as_ref());
        // A worker may open further processes, and those are not the one that its agent assigned.
        let is_own_process = (space, name) == (default_space.as_ref(), default_name.as_ref());
        let own_variables = |variable: &str| variables(variable).filter(|_| is_own_process);
        // No process of a standby may be changed before the promotion, whatever its name.
        let is_standby =
            variables(environment::STANDBY_FILE).is_some_and(|path| !is_promoted(path.as_ref()));
        let rank = parse_variable(&own_variables, environment::RANK)?;
        let size = parse_variable(&own_variables, environment::SIZE)?;
        // Not from a generator in memory, whose state the children of a fork would share.
        let seed = getrandom::u64().map_err(|cause| Error::Configuration(cause.to_string()))?;
        let default_mode =
            variables(environment::READ_ONLY_REPLAY).map(|_| OpenMode::ReadOnlyReplay);
        let unix_time = UNIX_EPOCH.elapsed().unwrap_or_default();
        let peer_config = PeerCheckpointConfig::new(unix_time);
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
        let launch_time = parse_variable(&own_variables, environment::LAUNCH_TIME)?;
        let agent_socket = (variables(environment::AGENT_SOCKET).map(PathBuf::from))
            .filter(|path| self.is_cluster_of_agent(variables) && check_agent_directory(path));
        let has_peer_checkpoints = agent_socket.is_some()
            && parse_variable(variables, environment::PEER_CHECKPOINTS)?.unwrap_or(true);
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let worker_assignment = parse_variable::<AssignmentId>(variables, environment::ASSIGNMENT)?
            .filter(|_| self.is_cluster_of_agent(variables));
        let options = SessionOptions {
            location: WorkerLocation { host, pid: std::process::id() },
            space_settings: self.space_settings.clone(),
            assignment: worker_assignment.filter(|_| is_own_process),
            worker: worker_assignment,
            standby: worker_assignment.filter(|_| is_standby),
            mode: self.mode.or(default_mode).unwrap_or_default(),
            has_agent: agent_socket.is_some(),
            peer_checkpoints: has_peer_checkpoints.then_some(peer_config),
            deadline: self.deadline.or(default_mode.map(|_| REPLAY_DEADLINE)),
            copy_target: self.copy_target,
            time_since_launch: now.saturating_sub(launch_time.map_or(now, Duration::from_millis)),
            ..SessionOptions::new(
                space.ok_or_else(|| describe_missing("space", environment::SPACE))?,
                name.ok_or_else(|| describe_missing("process name", environment::PROCESS))?,
                seed,
            )
        };
        // Another cluster cannot promote a standby, and the open would fence the handle of its original.
        if let Some(path) = variables(environment::STANDBY_FILE).filter(|_| is_standby)
            && options.mode == OpenMode::Recover
            && !self.is_cluster_of_agent(variables)
        {
            end_standby(path.as_ref(), "it cannot open a process in another cluster");
        }
        let group_position = rank.zip(size).map(|(rank, size)| GroupPosition { rank, size });
        Ok((options, WorkerEnvironment { group_position, agent_socket }))
    }
}

/// The default deadline under `tuplelog process replay`, for which a user is waiting.
const REPLAY_DEADLINE: Duration = Duration::from_secs(60);

/// Looks up an environment variable.
type Variables<'a> = dyn Fn(&str) -> Option<String> + 'a;

fn read_environment(variable: &str) -> Option<String> {
    env::var(variable).ok()
}

fn parse_variable<T: FromStr<Err: Display>>(
    variables: &Variables<'_>,
    variable: &str,
) -> Result<Option<T>> {
    let parse = |text: String| {
        text.parse()
            .map_err(|cause| Error::Configuration(format!("{variable} is {text:?}: {cause}")))
    };
    variables(variable).map(parse).transpose()
}

fn describe_missing(subject: &str, variable: &str) -> Error {
    Error::Configuration(format!(
        "no {subject} is given; pass one to open, set {variable}, or start the program with \
         `tuplelog run`"
    ))
}

fn convert_file_error(error: ClusterFileError) -> Error {
    match error {
        ClusterFileError::Credential { path, cause } => {
            Error::Authentication(format!("cannot use credential file {path:?}: {cause}"))
        }
        error => Error::Configuration(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_worker_variable(variable: &str) -> Option<String> {
        let value = match variable {
            environment::SPACE => "ocean",
            environment::PROCESS => "worker-7",
            environment::RANK => "7",
            environment::SIZE => "8",
            environment::ASSIGNMENT => "7:3",
            _ => return None,
        };
        Some(value.to_owned())
    }

    #[test]
    fn assignment_and_rank_apply_only_to_the_process_that_the_environment_names() {
        for options in [OpenOptions::new(), OpenOptions::new().space("ocean").name("worker-7")] {
            let (session, worker) = options.resolve_session(&read_worker_variable).unwrap();
            assert_eq!((&*session.space, &*session.name), ("ocean", "worker-7"));
            assert_eq!(session.assignment.map(|id| (id.process.0, id.epoch.0)), Some((7, 3)));
            assert_eq!(worker.group_position, Some(GroupPosition { rank: 7, size: 8 }));
        }
        for options in [OpenOptions::new().name("observer"), OpenOptions::new().space("other")] {
            let (session, worker) = options.resolve_session(&read_worker_variable).unwrap();
            assert_eq!((session.assignment, worker.group_position), (None, None));
        }
    }

    #[test]
    fn every_handle_is_a_standby_until_the_standby_file_is_removed() {
        for (file_name, is_standby) in
            [("Cargo.toml", true), ("hidden/file", true), ("removed", false)]
        {
            let variables = |variable: &str| match variable {
                environment::STANDBY_FILE => {
                    Some(format!("{}/{file_name}", env!("CARGO_MANIFEST_DIR")))
                }
                _ => read_worker_variable(variable),
            };
            for options in [OpenOptions::new(), OpenOptions::new().name("observer")] {
                let (session, _) = options.resolve_session(&variables).unwrap();
                assert_eq!(session.standby.is_some(), is_standby, "{file_name}");
            }
        }
    }

    #[test]
    fn replay_command_has_a_default_deadline() {
        let variables = |variable: &str| match variable {
            environment::READ_ONLY_REPLAY => Some("1".to_owned()),
            _ => read_worker_variable(variable),
        };
        let get_deadline = |options: OpenOptions, variables: &Variables| {
            options.resolve_session(variables).unwrap().0.deadline.map(|it| it.as_secs())
        };
        assert_eq!(get_deadline(OpenOptions::new(), &variables), Some(60));
        let options = OpenOptions::new().deadline(Duration::from_secs(5));
        assert_eq!(get_deadline(options, &variables), Some(5));
        assert_eq!(get_deadline(OpenOptions::new(), &read_worker_variable), None);
    }

    #[test]
    fn time_since_launch_is_measured_on_the_monotonic_clock() {
        let read_clock = || Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap();
        let variables = |variable: &str| match variable {
            environment::LAUNCH_TIME => Some("0".to_owned()),
            _ => read_worker_variable(variable),
        };
        let start_time = read_clock();
        let (session, _) = OpenOptions::new().resolve_session(&variables).unwrap();
        assert!((start_time..=read_clock()).contains(&session.time_since_launch));
    }

    #[test]
    fn missing_or_malformed_variable_is_named_in_the_error() {
        let error = OpenOptions::new().space("ocean").resolve_session(&|_| None).unwrap_err();
        assert!(error.to_string().contains(environment::PROCESS), "{error}");
        let error = OpenOptions::new().resolve_session(&|_| Some("x".into())).unwrap_err();
        assert!(error.to_string().contains("TUPLELOG_RANK is \"x\""), "{error}");
    }
}
