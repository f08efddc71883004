//! Holds the process of a worker whose command does not link the client.
//!
//! The `tuplelog` commands that it starts send their [`Call`]s here, one at a time. Whatever could make the
//! script continue without the result of a logged call ends the incarnation, whose successor replays that.

mod background;
mod calls;
mod change_order;
mod connection;
mod initial_links;
mod interpreter;
mod machines;
mod marker;
mod owner_file;
mod paths;
mod scratch;
mod setup_errors;
mod socket_diagnostics;
mod state_path;
mod workspace;

use std::ffi::OsString;
use std::ops::ControlFlow;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitCode, ExitStatus};

use anyhow::{Context, bail, ensure};
use rustix::fs::{Access, access};
use tokio::process::{Child, Command};
use tokio::task::spawn_blocking;
use tuplelog::{AsyncProcess, OpenOptions, SUSPENDED_EXIT_CODE, Script, Sequence};
use tuplelog_protocol::job::environment;
use tuplelog_protocol::timing::{POLLING, SUPERVISION};

use self::background::wait_for_background_processes;
pub use self::calls::{Call, CheckpointMode};
use self::connection::{Caller, Listener, Request};
pub use self::connection::{is_in_exec, send_call};
use self::initial_links::DanglingLinks;
use self::interpreter::{find_interpreted_script, has_wrapper};
use self::machines::{Machines, Parts};
pub use self::machines::{PART_SUBCOMMAND, serve_part};
use self::marker::Marker;
use self::paths::UmaskGuard;
use self::scratch::ScratchDirectory;
use self::setup_errors::{check_launch, report_setup_error};
use self::state_path::StatePath;
use self::workspace::{Cluster, REMEDY, Workspace};
use crate::GlobalOptions;
use crate::in_worker::is_in_worker;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The directory that holds the whole state of the command. It is restored before the command starts
    #[arg(long, value_name = "DIR")]
    state_dir: OsString,
    /// Save the state whenever the running model has written this file, which it must write last
    #[arg(long, value_name = "FILE")]
    marker: Option<OsString>,
    /// Run each incarnation in a new working directory below this one, which is deleted afterwards. With one
    /// stream for each machine, it is on the local disk of each
    #[arg(long, value_name = "DIR")]
    scratch_dir: Option<PathBuf>,
    /// The program and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

struct Supervisor {
    process: AsyncProcess,
    parts: Parts,
    cluster_path: PathBuf,
    state_directory: PathBuf,
    state_path: Option<StatePath>,
    /// That of a gang with local disks, which every incarnation without a checkpoint copies.
    initial_directory: Option<PathBuf>,
    scratch_directory: Option<PathBuf>,
    dangling_links: DanglingLinks,
    marker: Option<Marker>,
    /// The last call before the newest checkpoint that the script has asked for, or was started from.
    restart_sequence: Sequence,
}

pub async fn run_command(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    ensure!(
        is_in_worker() && !is_in_exec(),
        "`tuplelog exec` must be the command of a worker, as in `tuplelog run -- tuplelog exec ...`"
    );
    let (cluster, machines) = (Cluster::load(global)?, Machines::read_environment()?);
    let Arguments { state_dir, marker, scratch_dir, command } = arguments;
    ensure!(
        scratch_dir.is_some() || !machines.is_gang(),
        "no lock keeps a paused rank on another machine from writing to {state_dir:?}; {REMEDY}"
    );
    ensure!(
        marker.is_none() || !machines.has_parts,
        "--marker needs a --scratch-dir that all machines share, and a stream_count of 1: their \
         clocks cannot show that a file on one precedes the marker on another"
    );
    let program = check_launch(find_program(command[0].as_ref()), scratch_dir.as_deref())?;
    let script = Script { path: Some(program.clone()), modules: Vec::new() };
    let options = OpenOptions::new().cluster(&cluster.path).stream(0).script(script);
    let options =
        options.program_file(find_interpreted_script(&command).filter(|_| !has_wrapper()));
    let mut process = options.fixed_intervals().open_async().await?;
    let prepare_workspace = async {
        let Some(parent) = scratch_dir else {
            let workspace = Workspace::prepare_in_place(&mut process, &cluster, state_dir.as_ref());
            return anyhow::Ok((workspace.await?, Parts::default()));
        };
        let scratch = ScratchDirectory::create(&process, &cluster, &parent, state_dir.as_ref())?;
        let parts = machines.restore_state(&scratch, &mut process, &cluster).await?;
        Ok((Workspace::from_scratch_directory(scratch), parts))
    };
    let (workspace, parts) = prepare_workspace.await.inspect_err(report_setup_error)?;
    let marker = match marker {
        Some(path) => Some(Marker::new(workspace.working_directory.join(path), &workspace).await),
        None => None,
    };
    let scratch_directory = workspace.get_scratch_directory();
    let mut dangling_links = DanglingLinks::default();
    if scratch_directory.is_some() {
        let (original, copy) = (PathBuf::from(&state_dir), workspace.state_directory.clone());
        let resolved_links = process.list_resolved_links()?;
        dangling_links =
            spawn_blocking(move || DanglingLinks::list_links(&original, &copy, &resolved_links))
                .await?;
    }
    let listener = Listener::bind()?;
    let mut launch = Command::new(&program);
    launch.arg0(&command[0]).args(&command[1..]);
    launch.env(environment::EXEC_SOCKET, &listener.name).env(environment::PROCESS, process.name());
    // A spare learns these only from its open.
    if let Some((rank, size)) = process.rank().zip(process.size()) {
        launch.env(environment::RANK, rank.to_string()).env(environment::SIZE, size.to_string());
    }
    workspace.configure_command(&mut launch)?;
    let child = launch.spawn().with_context(|| format!("cannot start {program:?}"));
    let mut child = child.inspect_err(report_setup_error)?;
    let (state_directory, restart_sequence) =
        (workspace.state_directory.clone(), process.sequence());
    let mut supervisor = Supervisor {
        process,
        parts,
        cluster_path: cluster.path,
        state_directory,
        state_path: workspace.state_path.clone(),
        initial_directory: machines.has_parts.then(|| state_dir.into()),
        scratch_directory,
        dangling_links,
        marker,
        restart_sequence,
    };
    let result = supervisor.serve_calls(&listener, &mut child).await;
    // The script must not see that its last `tuplelog` command fails.
    if !matches!(result, Ok(Some(_))) {
        tuplelog_agent::kill_all_at_once();
    }
    let exit_code = match result? {
        Some(status) if status.success() => {
            supervisor.process.complete_restore().await?;
            supervisor.parts.finish_streams(&mut supervisor.process).await?;
            workspace.record_finish()?;
            0
        }
        Some(status) => {
            let code = status.code().or(status.signal().map(|signal| 128 + signal));
            return Ok(code.map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8)));
        }
        None => SUSPENDED_EXIT_CODE,
    };
    workspace.remove_scratch_directories();
    Ok(exit_code.into())
}

/// Returns an absolute path, because the command may run in another directory.
fn find_program(name: &Path) -> anyhow::Result<PathBuf> {
    let directories = match name.as_os_str().as_bytes().contains(&b'/') {
        true => vec![PathBuf::new()],
        false => std::env::split_paths(&std::env::var_os("PATH").unwrap_or_default()).collect(),
    };
    let is_executable = |path: &PathBuf| path.is_file() && access(path, Access::EXEC_OK).is_ok();
    let path = directories.iter().map(|directory| directory.join(name)).find(is_executable);
    Ok(std::path::absolute(path.with_context(|| format!("there is no executable file {name:?}"))?)?)
}

impl Supervisor {
    /// Returns the status of the command, or `None` if it has suspended the process.
    async fn serve_calls(
        &mut self,
        listener: &Listener,
        child: &mut Child,
    ) -> anyhow::Result<Option<ExitStatus>> {
        let mut poll_at = tokio::time::Instant::now();
        let mut accept_at = Some(poll_at + SUPERVISION.script_start_timeout);
        loop {
            tokio::select! {
                biased;
                caller = listener.accept_caller() => {
                    if self.serve_call(caller?, listener, child).await?.is_break() {
                        return Ok(None);
                    }
                }
                status = child.wait() => {
                    let status = status?;
                    if status.success() {
                        wait_for_background_processes(listener, &self.process).await?;
                        self.dangling_links.check_resolved()?;
                    }
                    return Ok(Some(status));
                }
                () = tokio::time::sleep_until(poll_at) => {
                    let started_at = tokio::time::Instant::now();
                    self.process.check_failure()?;
                    // The script cannot call this, and its first call may be hours away.
                    if accept_at.take_if(|time| *time <= started_at).is_some() {
                        self.process.complete_restore().await?;
                    }
                    self.dangling_links.forget_resolved_links();
                    if let Some(marker) = &mut self.marker {
                        marker.save_if_written(&mut self.process, self.restart_sequence).await?;
                    }
                    // A capture that keeps failing takes at most half the time.
                    poll_at = tokio::time::Instant::now() + started_at.elapsed().max(POLLING.retry_interval);
                }
                () = Marker::wait_for_events(self.marker.as_ref()) => {
                    self.marker.as_mut().expect("it has events").watch_new_directories().await;
                }
            }
        }
    }

    async fn serve_call(
        &mut self,
        mut caller: Caller,
        listener: &Listener,
        child: &mut Child,
    ) -> anyhow::Result<ControlFlow<()>> {
        let Request { cluster_path, space, mut call } = caller.receive_request().await?;
        let name = call.get_command_name();
        match call {
            Call::Put(_) | Call::Publish { .. } => self.dangling_links.check_resolved()?,
            _ => self.dangling_links.forget_resolved_links(),
        }
        let is_same_cluster =
            Path::new(&cluster_path).canonicalize().ok() == self.cluster_path.canonicalize().ok();
        let reply = if !is_same_cluster || space.is_some_and(|space| space != self.process.space())
        {
            Err(format!(
                "inside `tuplelog exec`, `tuplelog {name}` can use only the cluster and the space of its \
                 worker; pass --external for an effect outside the log"
            ))
        } else if let Err(message) = call.check_paths(caller.get_pid()) {
            Err(message)
        } else {
            let _umask = UmaskGuard::adopt_umask(&call, caller.get_pid());
            let result = tokio::select! {
                biased;
                _ = listener.accept_caller() => bail!(
                    "another `tuplelog` command was started during `tuplelog {name}`, and a replay could \
                     not repeat their order; run them one after the other"
                ),
                () = caller.wait_for_disconnect() => bail!(
                    "`tuplelog {name}` was killed during its call; to limit a wait, pass it --timeout"
                ),
                _ = child.wait() => bail!("the command exited during `tuplelog {name}`; wait for that"),
                result = self.run_call(call) => result,
            };
            match result {
                Ok(ControlFlow::Break(())) => return Ok(ControlFlow::Break(())),
                Ok(ControlFlow::Continue(output)) => Ok(output),
                Err(error) if error.is_fatal() => return Err(error.into()),
                Err(error) => Err(error.to_string()),
            }
        };
        caller.deliver_reply(&reply).await.with_context(|| {
            format!("`tuplelog {name}` ended before it had printed its result, which a replay delivers again")
        })?;
        Ok(ControlFlow::Continue(()))
    }
}
