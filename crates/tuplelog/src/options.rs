//! Which process to open, and the defaults that the environment gives.

use std::fmt::Display;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{env, fmt};

use rustix::time::{ClockId, clock_gettime};
use tuplelog_protocol::call::LastCall;
use tuplelog_protocol::cluster::WorkerLocation;
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::job::{AssignmentId, environment};
use tuplelog_protocol::program::{PART_SERVER_NAME, Program};
use tuplelog_protocol::shim::WorkerIdentity;
use tuplelog_protocol::space::SpaceSettings;
use tuplelog_protocol::timing::COMMANDS;
use tuplelog_session::{CopyTarget, OpenMode, PeerCheckpointConfig, SessionOptions};
use tuplelog_transport::{ClusterFile, ClusterFileError, Dialer, OutputScope};

use crate::agent_directory::{check_agent_directory, get_agent_directory};
use crate::fork::ProcessLocal;
use crate::program::{FileVersions, ProgramSnapshot, Script, identify_program};
use crate::replay_result::ReplayReporter;
use crate::shim_connection::{await_start, end_outdated_program, end_standby, report_refused_open};
use crate::{AsyncProcess, Error, Process, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct GroupPosition {
    pub rank: u32,
    pub size: u32,
}

/// The index of a stream, and the number of streams of its worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StreamPosition {
    pub index: u32,
    pub count: u32,
}

/// What an agent has told the worker that it started for this process.
#[derive(Debug)]
pub(crate) struct WorkerEnvironment {
    pub group_position: Option<GroupPosition>,
    pub agent_socket: Option<PathBuf>,
    pub replay_reporter: Option<ReplayReporter>,
    pub program_snapshot: Option<ProgramSnapshot>,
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
    sync_output: Option<bool>,
    mode: OpenMode,
    is_external: bool,
    has_fixed_intervals: bool,
    is_part_server: bool,
    stream_index: Option<u32>,
    script: Option<Script>,
    program_file: Option<PathBuf>,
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

    /// Chooses whether a checkpoint or `finish` counts only once the earlier file writes of the machine are
    /// synced, instead of `TUPLELOG_SYNC_OUTPUT`. The default is `true`. A program whose only output files are
    /// those of [`Process::publish`] does not need that.
    #[must_use]
    pub fn sync_output(self, sync_output: bool) -> Self {
        Self { sync_output: Some(sync_output), ..self }
    }

    /// Selects one of the streams that the worker has declared. It is required if there are several.
    #[must_use]
    pub fn stream(self, stream_index: u32) -> Self {
        Self { stream_index: Some(stream_index), ..self }
    }

    /// Allows a worker to open a process that is no part of it. Nothing restarts, replays or suspends
    /// that process with the worker, so its calls are an effect outside the log, like a file.
    #[must_use]
    pub fn external(self, is_external: bool) -> Self {
        Self { is_external, ..self }
    }

    /// Opens the process only to read its durable checkpoint, even while it runs or after its job has
    /// ended. The handle makes no calls, and fences and finishes nothing.
    #[must_use]
    pub fn read_only(self, is_read_only: bool) -> Self {
        self.mode(if is_read_only { OpenMode::ReadOnly } else { OpenMode::Recover })
    }

    /// Chooses between becoming the process, a replay of its log, and [`read_only`](Self::read_only).
    /// Under `tuplelog process replay` no open changes anything.
    #[must_use]
    pub fn mode(self, mode: OpenMode) -> Self {
        Self { mode, ..self }
    }

    /// Returns whether the open is that of a stream, so that an interpreter must give its [`Self::script`].
    #[doc(hidden)]
    pub fn is_worker_stream(&self) -> bool {
        !self.is_external && self.mode == OpenMode::Recover && environment::is_started_by_agent()
    }

    /// Makes the job pin `script` as the main file, instead of the executable.
    #[doc(hidden)]
    #[must_use]
    pub fn script(self, script: Script) -> Self {
        Self { script: Some(script), ..self }
    }

    /// Makes the job pin `path` as if it were a `--program-file`.
    #[doc(hidden)]
    #[must_use]
    pub fn program_file(self, path: Option<PathBuf>) -> Self {
        Self { program_file: path, ..self }
    }

    /// For `tuplelog exec`: declares that checkpoints do not follow `is_checkpoint_due`.
    #[doc(hidden)]
    #[must_use]
    pub fn fixed_intervals(self) -> Self {
        Self { has_fixed_intervals: true, ..self }
    }

    /// For a part server of `tuplelog exec`: makes the job pin the declared files, but not the executable.
    #[doc(hidden)]
    #[must_use]
    pub fn part_server(self) -> Self {
        Self { is_part_server: true, ..self.script(Script::default()) }
    }

    /// For `job branch`: writes a copy to the reserved `space`, as part of no worker.
    #[doc(hidden)]
    #[must_use]
    pub fn copy_target(self, space: SpaceId, last_call: LastCall) -> Self {
        Self { copy_target: Some(CopyTarget { space, last_call }), ..self.external(true) }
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
        let opening = async {
            let (options, worker) = self.prepare_session().await?;
            // A blocking handle is idle at times, so it must not hold the lock of a shared dialer.
            let dialer = self.create_dialer(self.get_shared_dialer()?.cluster().clone())?;
            AsyncProcess::open(dialer, options, worker, false).await
        };
        Process::open(opening, self.interrupt_hook.clone())
            .inspect_err(|error| self.report_refusal(error))
    }

    /// Opens the process on the current tokio runtime. This fences its earlier incarnations.
    pub async fn open_async(&self) -> Result<AsyncProcess> {
        let opening = async {
            let (options, worker) = self.prepare_session().await?;
            AsyncProcess::open(self.get_shared_dialer()?, options, worker, true).await
        };
        opening.await.inspect_err(|error| self.report_refusal(error))
    }

    /// In a program that was started early, this does everything that needs no assignment, and waits for that.
    async fn prepare_session(&self) -> Result<(SessionOptions, WorkerEnvironment)> {
        if env::var_os(environment::EARLY_START).is_none() {
            return self.resolve_session(&read_environment, false);
        }
        let versions = self.is_worker_stream().then(|| {
            let versions = FileVersions::read(
                self.script.as_ref(),
                self.list_declared_paths(&read_environment),
            );
            // It keeps the digests, and repeats an error after the wait. The cluster file is read only then, because
            // its credentials may be renewed meanwhile.
            let _ = self.identify_program(&read_environment);
            versions
        });
        let wait_start = Instant::now();
        let identity = await_start().await?;
        let wait_time = wait_start.elapsed();
        if let Some(path) = versions.as_ref().and_then(FileVersions::find_changed_path) {
            end_outdated_program(path);
        }
        let variables = |variable: &str| read_identity_variable(&identity, variable);
        let (mut options, worker) = self.resolve_session(&variables, identity.is_standby)?;
        options.time_since_launch = options.time_since_launch.saturating_sub(wait_time);
        Ok((options, worker))
    }

    fn report_refusal(&self, error: &Error) {
        if self.is_worker_stream() {
            report_refused_open(self.stream_index.unwrap_or(0), error);
        }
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

    /// Refuses what a worker opens beside its own process without [`Self::external`].
    fn check_own_process(&self, space: &str, name: &str, variables: &Variables<'_>) -> Result<()> {
        let own_space = variables(environment::WORKER_SPACE).unwrap_or_else(|| space.into());
        let own_name = variables(environment::WORKER_NAME).unwrap_or_else(|| name.into());
        let target = if name != own_name {
            format!("process {name:?}")
        } else if space != own_space {
            format!("space {space:?}")
        } else if !self.is_cluster_of_agent(variables) {
            "another cluster".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::Configuration(format!(
            "the worker of process {own_name:?} cannot open {target}, which its recovery would not cover; \
             declare a `stream_count` and open a `stream`, `spawn` another worker, or set \
             `external` for a process that nothing recovers with this worker"
        )))
    }

    /// A replay and a standby run beside the live worker, whose external processes they must not change.
    fn check_external_write(variables: &Variables<'_>, is_standby: bool) -> Result<()> {
        if variables(environment::READ_ONLY_REPLAY).is_some() {
            return Err(Error::Configuration(format!(
                "`process replay` changes nothing, so an external process can only be opened \
                 `read_only`; omit its calls while {} is set",
                environment::READ_ONLY_REPLAY
            )));
        }
        if is_standby {
            end_standby("it cannot open an external process");
        }
        Ok(())
    }

    /// `count` is that of the worker, or `None` for another process, whose count only the cluster knows.
    fn resolve_stream(&self, count: Option<u32>) -> Result<StreamPosition> {
        let (index, count) = match (self.stream_index, count) {
            (Some(index @ 1..), None)
                if self.mode == OpenMode::Recover && self.copy_target.is_none() =>
            {
                return Err(Error::Configuration(format!(
                    "stream is {index}, but an external process has only stream 0; start the program with \
                     `tuplelog run --stream-count`"
                )));
            }
            (index, None) => return Ok(StreamPosition { index: index.unwrap_or(0), count: 1 }),
            (None, Some(1)) => (0, 1),
            (Some(index), Some(count)) if index < count => (index, count),
            (index, Some(count)) => {
                let index = index.map_or("not given".into(), |index| index.to_string());
                return Err(Error::Configuration(format!(
                    "stream is {index}, but the stream_count is {count} for this worker; pass a `stream` \
                     below that, or declare another count with --stream-count"
                )));
            }
        };
        Ok(StreamPosition { index, count })
    }

    fn list_declared_paths(&self, variables: &Variables<'_>) -> Vec<PathBuf> {
        let text = variables(environment::PROGRAM_FILES).unwrap_or_default();
        text.lines().map(PathBuf::from).chain(self.program_file.clone()).collect()
    }

    fn identify_program(&self, variables: &Variables<'_>) -> Result<Arc<Program>> {
        let declared_paths = self.list_declared_paths(variables);
        let cache_directory = get_digest_directory();
        let program =
            identify_program(self.script.as_ref(), &declared_paths, cache_directory.as_deref());
        let mut program = program.map_err(|cause| {
            Error::Configuration(format!("cannot identify the files of this program: {cause}"))
        })?;
        if self.is_part_server {
            program.main.name = PART_SERVER_NAME.into();
        }
        Ok(Arc::new(program))
    }

    fn resolve_session(
        &self,
        variables: &Variables<'_>,
        is_standby: bool,
    ) -> Result<(SessionOptions, WorkerEnvironment)> {
        let is_in_worker = [environment::ASSIGNMENT, environment::REPLAY_RESULT_FILE]
            .into_iter()
            .any(|variable| variables(variable).is_some());
        let space = self.space.clone().or_else(|| variables(environment::SPACE));
        let space = space.ok_or_else(|| describe_missing("space", environment::SPACE))?;
        if self.is_external && is_in_worker && self.name.is_none() {
            let message = "an external process needs a `name` other than that of the worker";
            return Err(Error::Configuration(message.into()));
        }
        let name = self.name.clone().or_else(|| variables(environment::PROCESS));
        let name = name.ok_or_else(|| describe_missing("process name", environment::PROCESS))?;
        match (self.is_external, self.mode) {
            (false, _) if is_in_worker => self.check_own_process(&space, &name, variables)?,
            (true, OpenMode::Recover) => Self::check_external_write(variables, is_standby)?,
            _ => {}
        }
        let is_default_process = variables(environment::SPACE).as_ref() == Some(&space)
            && variables(environment::PROCESS).as_ref() == Some(&name);
        let process_variables = |variable: &str| variables(variable).filter(|_| is_default_process);
        // An external or read-only handle has no tie to the worker.
        let is_worker = is_in_worker && !self.is_external && self.mode == OpenMode::Recover;
        let worker_variables = |variable: &str| process_variables(variable).filter(|_| is_worker);
        let rank = parse_variable(&process_variables, environment::RANK)?;
        let size = parse_variable(&process_variables, environment::SIZE)?;
        let stream =
            self.resolve_stream(parse_variable(&worker_variables, environment::STREAM_COUNT)?)?;
        // Not from a generator in memory, whose state the children of a fork would share.
        let seed = getrandom::u64().map_err(|cause| Error::Configuration(cause.to_string()))?;
        let is_replay = variables(environment::READ_ONLY_REPLAY).is_some();
        let peer_config = PeerCheckpointConfig::new(UNIX_EPOCH.elapsed().unwrap_or_default());
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
        let launch_time = parse_variable(&worker_variables, environment::LAUNCH_TIME)?;
        let agent_socket = (worker_variables(environment::AGENT_SOCKET).map(PathBuf::from))
            .filter(|path| check_agent_directory(path));
        let has_peer_checkpoints = agent_socket.is_some()
            && parse_variable(variables, environment::PEER_CHECKPOINTS)?.unwrap_or(true);
        check_machine_variables(&worker_variables)?;
        let machine_count = parse_variable::<u32>(&worker_variables, environment::MACHINE_COUNT)?;
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let assignment =
            parse_variable::<AssignmentId>(&worker_variables, environment::ASSIGNMENT)?;
        let output_scope: OutputScope =
            parse_variable(variables, environment::SYNC_OUTPUT)?.unwrap_or_default();
        let program_snapshot = assignment.map(|_| {
            ProgramSnapshot::read(
                self.script.as_ref(),
                self.list_declared_paths(variables),
                get_digest_directory(),
            )
        });
        let options = SessionOptions {
            location: WorkerLocation { host, pid: std::process::id() },
            space_settings: self.space_settings.clone(),
            assignment,
            stream_index: stream.index,
            program: assignment.map(|_| self.identify_program(variables)).transpose()?,
            standby: assignment.filter(|_| is_standby),
            mode: if is_replay && self.mode == OpenMode::Recover {
                OpenMode::ReadOnlyReplay
            } else {
                self.mode
            },
            has_agent: agent_socket.is_some(),
            peer_checkpoints: has_peer_checkpoints.then_some(peer_config),
            deadline: self.deadline.or(is_replay.then_some(COMMANDS.replay_deadline)),
            copy_target: self.copy_target,
            syncs_gang: stream.index == 0 && machine_count > Some(1),
            has_fixed_intervals: self.has_fixed_intervals,
            syncs_output: self.sync_output.unwrap_or(!output_scope.is_empty()),
            output_directories: match output_scope {
                OutputScope::Machine => Vec::new(),
                OutputScope::Directories(directories) => directories,
            },
            time_since_launch: now.saturating_sub(launch_time.map_or(now, Duration::from_millis)),
            ..SessionOptions::new(space, name, seed)
        };
        let group_position = rank.zip(size).map(|(rank, size)| GroupPosition { rank, size });
        let replay_reporter = worker_variables(environment::REPLAY_RESULT_FILE)
            .map(|path| ReplayReporter::new(path.into(), stream));
        Ok((
            options,
            WorkerEnvironment { group_position, agent_socket, replay_reporter, program_snapshot },
        ))
    }
}

/// The sockets and addresses in the variables of a gang are valid on only one machine.
fn check_machine_variables(variables: &Variables<'_>) -> Result<()> {
    let index = variables(environment::MACHINE_INDEX).unwrap_or_default();
    match variables(environment::LAUNCHED_MACHINE_INDEX) {
        Some(own_index) if own_index != index => Err(Error::Configuration(format!(
            "this rank runs on machine {own_index} of its gang, but its launcher has given it the \
             variables of machine {index}; remove `-genvall` or `-envall`, since the launch command \
             passes on the other variables"
        ))),
        _ => Ok(()),
    }
}

fn get_digest_directory() -> Option<PathBuf> {
    get_agent_directory().map(|path| path.join(DIGEST_DIRECTORY))
}

/// Returns what the environment would have, if the program had been started for `identity`.
fn read_identity_variable(identity: &WorkerIdentity, variable: &str) -> Option<String> {
    match variable {
        environment::ASSIGNMENT => Some(identity.assignment.to_string()),
        environment::WORKER_NAME => Some(identity.name.clone()),
        environment::RANK => Some(identity.rank.to_string()),
        environment::SIZE => Some(identity.size.to_string()),
        // The program may have named another process, which the open then refuses.
        environment::PROCESS => read_environment(variable).or(Some(identity.name.clone())),
        _ => read_environment(variable),
    }
}

/// In the directory of the agent, for the digests of large files.
const DIGEST_DIRECTORY: &str = "digests";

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
            environment::SPACE | environment::WORKER_SPACE => "ocean",
            environment::PROCESS | environment::WORKER_NAME => "worker-7",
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
            let (session, worker) = options.resolve_session(&read_worker_variable, false).unwrap();
            assert_eq!((&*session.space, &*session.name), ("ocean", "worker-7"));
            assert_eq!(session.assignment.map(|id| (id.process.0, id.epoch.0)), Some((7, 3)));
            assert_eq!(worker.group_position, Some(GroupPosition { rank: 7, size: 8 }));
        }
        for options in
            [OpenOptions::new().name("observer").external(true), OpenOptions::new().read_only(true)]
        {
            let (session, _) = options.resolve_session(&read_worker_variable, false).unwrap();
            assert_eq!(session.assignment, None);
        }
    }

    #[test]
    fn worker_is_refused_another_name_or_space_unless_it_is_external() {
        for options in [OpenOptions::new().name("other"), OpenOptions::new().space("other")] {
            let error =
                options.resolve_session(&read_worker_variable, false).unwrap_err().to_string();
            assert!(
                ["\"other\"", "`stream`", "`external`"].iter().all(|word| error.contains(word))
            );
            let options = options.name("other").external(true);
            let (_, worker) = options.resolve_session(&read_worker_variable, false).unwrap();
            assert_eq!(worker.group_position, None);
        }
    }

    #[test]
    fn worker_cannot_rename_itself_through_its_environment() {
        let variables = |variable: &str| match variable {
            environment::PROCESS => Some("other".to_owned()),
            _ => read_worker_variable(variable),
        };
        let error = OpenOptions::new().resolve_session(&variables, false).unwrap_err();
        assert!(error.to_string().contains("cannot open process \"other\""), "{error}");
    }

    #[test]
    fn replay_command_has_a_default_deadline() {
        let variables = |variable: &str| match variable {
            environment::READ_ONLY_REPLAY => Some("1".to_owned()),
            _ => read_worker_variable(variable),
        };
        let get_deadline = |options: OpenOptions, variables: &Variables| {
            options
                .resolve_session(variables, false)
                .unwrap()
                .0
                .deadline
                .as_ref()
                .map(Duration::as_secs)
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
        let (session, _) = OpenOptions::new().resolve_session(&variables, false).unwrap();
        assert!((start_time..=read_clock()).contains(&session.time_since_launch));
    }

    #[test]
    fn missing_or_malformed_variable_is_named_in_the_error() {
        let error =
            OpenOptions::new().space("ocean").resolve_session(&|_| None, false).unwrap_err();
        assert!(error.to_string().contains(environment::PROCESS), "{error}");
        let error = OpenOptions::new().resolve_session(&|_| Some("x".into()), false).unwrap_err();
        assert!(error.to_string().contains("TUPLELOG_RANK is \"x\""), "{error}");
    }
}
