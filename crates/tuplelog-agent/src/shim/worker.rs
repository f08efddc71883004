//! Starts the worker of a shim. Each step may hang on a shared file system.

use std::fs::File;
use std::io::{self, PipeWriter};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use nix::sys::signal::SigSet;
use rustix::io::Errno;
use rustix::process::{self, RawPid};
use rustix::time::{ClockId, clock_gettime};
use tuplelog_protocol::job::{ExitCause, Launch, environment};
use tuplelog_transport::STOP_SIGNALS;

use super::EAGER_COMMIT_VARIABLE;
use super::connections::StreamServer;
use super::events::EventSource;
use super::rank_readers::is_rank_reader;
use super::relay::{OutputLocation, OutputTail, Relay};
use crate::context::{ProcessSettings, create_input};
use crate::directory::WorkerMetadata;
use crate::gang::{GangFiles, GangPeers, LAUNCH_SERVER_SUBCOMMAND};
use crate::priority::{RecoveryPriority, spawn_with_priority};
use crate::process::{ProcessHandle, Signal};
use crate::procfs::{ProcessStat, list_processes};

/// Opens the output file, and starts the worker. It must be called by the main thread, because the
/// parent death signal of the worker follows the thread that has started it. On a further machine of a gang, the
/// launch server is the worker.
pub(super) fn start_worker(
    metadata: &WorkerMetadata,
    record: &File,
    priority: &RecoveryPriority,
    tail: OutputTail,
    gang_socket: Option<OwnedFd>,
) -> Result<(ProcessHandle, EventSource, StreamServer), ExitCause> {
    // Creating the output directory could create the working directory too, below the mount point of
    // a file system that is away.
    check_working_directory(&metadata.launch).map_err(ExitCause::MachineFault)?;
    let location = Arc::new(OnceLock::new());
    if !metadata.is_spare() && metadata.standby_mode.is_none() && !metadata.is_further_machine() {
        location.get_or_init(|| OutputLocation::new(metadata));
    }
    let open_output = || {
        let relay = Relay::open(location.clone(), tail)?;
        io::Result::Ok((relay.writer.try_clone()?, EventSource::new(relay, location.clone())?))
    };
    let (output, mut events) = open_output().map_err(|error| {
        let path = OutputLocation::new(metadata).resolve_path();
        ExitCause::MachineFault(format!("cannot open the output file {path:?}: {error}"))
    })?;
    let mut rank_variables = Vec::new();
    if is_rank_reader(metadata) {
        let (rank, size) = metadata.group_position;
        rank_variables.extend([(environment::RANK, rank), (environment::SIZE, size)]);
        events.append_output(&format!(
            "tuplelog: this group gets no spares, because its program names {} or {}; get them from the handle\n",
            environment::RANK, environment::SIZE
        ));
        // If an assignment has reached it meanwhile, that starts anew, without a failure.
        if metadata.is_spare() {
            return Err(ExitCause::ProgramOutdated);
        }
    }
    let mut server = StreamServer::bind(metadata).map_err(|error| {
        ExitCause::MachineFault(format!("cannot create the socket of the shim: {error}"))
    })?;
    let mut settings =
        ProcessSettings::new(&metadata.context, &metadata.cores, |line| events.append_output(line));
    settings.has_raised_priority = priority.is_raised();
    let start_launch_server = |socket| {
        let (peers, command) = prepare_launch_server(metadata, socket, &output)?;
        let record = match metadata.is_further_machine() {
            true => record.try_clone()?,
            false => File::options().write(true).open("/dev/null")?,
        };
        let process = ProcessHandle::spawn_with_record(command, record, Some(settings.clone()))?;
        server.join_gang(peers, process.pid() as RawPid);
        io::Result::Ok(process)
    };
    let launch_server = gang_socket.map(start_launch_server).transpose().map_err(|error| {
        ExitCause::MachineFault(format!("cannot start the launch server of the gang: {error}"))
    })?;
    let worker = match launch_server.filter(|_| metadata.is_further_machine()) {
        Some(launch_server) => launch_server,
        None => spawn_with_priority(priority.is_raised(), || {
            spawn_worker(metadata, &rank_variables, settings, record, &output)
        })
        .map_err(|error| report_error(&metadata.launch, &error, &events))?,
    };
    events.worker_pid = Some(worker.0.pid);
    server.programs.worker_pid = worker.pid() as RawPid;
    Ok((worker, events, server))
}

/// Returns the children of the shim `pid` if its start is blocked. It is not if it only lacks a processor, or
/// if the program already runs.
pub(super) fn find_blocked_start(pid: RawPid) -> Option<Vec<ProcessHandle>> {
    let is_progressing = |own| {
        ProcessStat::read(own)
            .ok()
            .flatten()
            .is_some_and(|stat| stat.is_runnable || own != pid && stat.has_completed_exec)
    };
    if is_progressing(pid) {
        return None;
    }
    // The scan takes seconds on a saturated machine, so the states are read again after it.
    let children = list_processes().into_iter().filter(|process| process.parent == pid);
    let children = Vec::from_iter(children.map(|process| ProcessHandle(process.identity)));
    let mut pids = children.iter().map(|child| child.pid() as RawPid).chain([pid]);
    (!pids.any(is_progressing)).then_some(children)
}

/// Writes the files of the gang. The server ignores the signals that stop a job, so that the ranks have time to
/// handle theirs.
fn prepare_launch_server(
    metadata: &WorkerMetadata,
    socket: OwnedFd,
    output: &PipeWriter,
) -> io::Result<(GangPeers, Command)> {
    let gang = metadata.gang.as_ref().expect("only a gang has a socket");
    let files =
        GangFiles::from_path(metadata.get_variable(environment::LAUNCH).unwrap_or_default());
    let endpoints = files.read_endpoints()?;
    files.write_launcher_files(&endpoints, gang.slots_per_machine)?;
    let blocked_signals = SigSet::from_iter(STOP_SIGNALS);
    let mut command = build_command(metadata, "/proc/self/exe", blocked_signals, output)?;
    files.write_variable_names(&command)?;
    command.arg0("tuplelog").arg(LAUNCH_SERVER_SUBCOMMAND).arg(gang.machine_index.to_string());
    command.arg("--cluster").arg(&gang.agent_file).stdin(socket);
    Ok((GangPeers { metadata: metadata.clone(), endpoints }, command))
}

fn spawn_worker(
    metadata: &WorkerMetadata,
    rank_variables: &[(&str, u32)],
    settings: ProcessSettings,
    record: &File,
    output: &PipeWriter,
) -> io::Result<ProcessHandle> {
    let command = &metadata.launch.command;
    let (program, arguments) = command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
    let mut command = build_command(metadata, program, SigSet::empty(), output)?;
    command.envs(rank_variables.iter().map(|(name, value)| (name, value.to_string())));
    command.args(arguments).stdin(create_input(&metadata.context.input)?);
    ProcessHandle::spawn_with_record(command, record.try_clone()?, Some(settings))
}

/// Returns a command with the environment and the directory of the worker, which dies with this thread.
fn build_command(
    WorkerMetadata { launch, context, .. }: &WorkerMetadata,
    program: &str,
    blocked_signals: SigSet,
    output: &PipeWriter,
) -> io::Result<Command> {
    let launch_time = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
    let mut command = Command::new(program);
    command
        .env_remove(EAGER_COMMIT_VARIABLE)
        .envs(context.environment.iter().cloned())
        .envs(launch.environment.iter().cloned())
        .env(environment::LAUNCH_TIME, launch_time.as_millis().to_string());
    command.stdout(output.try_clone()?).stderr(output.try_clone()?);
    if let Some(directory) = &launch.working_directory {
        command.current_dir(directory).env("PWD", directory);
    }
    let prepare_child = move || {
        blocked_signals.thread_set_mask()?;
        Ok(process::set_parent_process_death_signal(Some(Signal::KILL))?)
    };
    // SAFETY: the closure makes only async-signal-safe calls.
    unsafe { command.pre_exec(prepare_child) };
    Ok(command)
}

fn check_working_directory(launch: &Launch) -> Result<(), String> {
    let directory = launch.working_directory.as_deref().unwrap_or(".");
    let result = Path::new(directory).join(".").metadata().map(drop);
    result.map_err(|error| format!("cannot enter the working directory {directory:?}: {error}"))
}

/// Writes why the worker did not start to its output, and attributes it to the command or the machine.
fn report_error(launch: &Launch, error: &io::Error, events: &EventSource) -> ExitCause {
    const MACHINE_ERRORS: [Errno; 10] = [
        Errno::AGAIN,
        Errno::DQUOT,
        Errno::IO,
        Errno::MFILE,
        Errno::NFILE,
        Errno::NOMEM,
        Errno::NOSPC,
        Errno::NOTCONN,
        Errno::SHUTDOWN,
        Errno::STALE,
    ];
    let program = launch.command.first().map_or("", String::as_str);
    let directory = launch.working_directory.as_deref().unwrap_or(".");
    let (message, is_machine_fault) = match check_working_directory(launch) {
        Err(message) => (message, true),
        Ok(()) => (
            format!("cannot start {program:?} in {directory:?}: {error}"),
            Errno::from_io_error(error).is_some_and(|errno| MACHINE_ERRORS.contains(&errno)),
        ),
    };
    events.append_output(&format!("{message}\n"));
    if is_machine_fault {
        ExitCause::MachineFault(message)
    } else {
        ExitCause::LaunchFailed(message)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::process::Stdio;

    use super::*;

    #[test]
    fn start_is_not_blocked_while_the_shim_is_runnable_or_its_program_runs() {
        for (script, is_runnable, expected) in [
            ("echo; read line", false, true),
            ("echo; while :; do :; done", true, false),
            ("sh -c 'echo; read line'; exit", false, false),
        ] {
            let mut command = Command::new("sh");
            command.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut shim = command.spawn().unwrap();
            let pid = shim.id() as RawPid;
            shim.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            while ProcessStat::read(pid).unwrap().unwrap().is_runnable != is_runnable {
                std::thread::yield_now();
            }
            let is_blocked = find_blocked_start(pid).is_some();
            shim.kill().and_then(|()| shim.wait()).unwrap();
            assert_eq!(is_blocked, expected, "{script}");
        }
    }
}
