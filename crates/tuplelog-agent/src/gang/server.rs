//! The launch server of one machine of one assignment. Its standard input is the listening socket.

use std::ffi::OsString;
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Stdio;
use std::{env, io};

use bytes::{Buf, Bytes};
use nix::sys::signal::SigSet;
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use tokio::task::spawn_blocking;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::message::Role;
use tuplelog_protocol::shim::{ShimReply, ShimRequest};
use tuplelog_transport::{
    Accepted, ClusterFile, Dialer, Incoming, Listener, OutputMonitor, Purpose, ShimSocket,
};

use super::GangFiles;
use super::messages::{LaunchConnection, LaunchRequest, LaunchResponse, read_piece};

/// The hidden subcommand under which the executable of an agent must call [`run_launch_server`].
pub const LAUNCH_SERVER_SUBCOMMAND: &str = "launch-server";

/// A shell reports a child that a signal killed as this exit code plus the signal number.
const SHELL_SIGNAL_BASE: i32 = 128;

/// Serves the machine `machine_index` with the credential in `agent_file`, until the shim kills this process. It
/// has the environment of the worker, which each command inherits.
pub fn run_launch_server(agent_file: &Path, machine_index: usize) -> io::Result<()> {
    let cluster = ClusterFile::load_for_role(agent_file, Role::Agent).map_err(io::Error::other)?;
    let files = GangFiles::from_path(env::var_os(environment::LAUNCH).unwrap_or_default());
    let token = files.read_endpoints()?.get(machine_index).ok_or(io::ErrorKind::NotFound)?.token;
    let socket = io::stdin().as_fd().try_clone_to_owned()?.into();
    let scope = env::var(environment::SYNC_OUTPUT).ok().and_then(|text| text.parse().ok());
    let output = &*Box::leak(Box::new(OutputMonitor::open(
        scope.unwrap_or_default(),
        "/proc/self/cwd".as_ref(),
    )));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = Listener::adopt_launch_socket(&Dialer::new(cluster, None), socket)?;
        loop {
            tokio::spawn(serve_connection(listener.accept().await, token, machine_index, output));
        }
    })
}

async fn serve_connection(
    incoming: Incoming,
    token: u64,
    machine_index: usize,
    output: &'static OutputMonitor,
) -> io::Result<()> {
    let Ok(Some(Accepted { connection, purpose: Purpose::Launch, .. })) =
        incoming.handshake().await
    else {
        return Ok(());
    };
    let mut connection = LaunchConnection(connection);
    let response = match connection.receive_message::<u64>().await? == token {
        true => serve_requests(&mut connection, machine_index, output).await?,
        false => LaunchResponse::Refused("the assignment of this gang has ended".into()),
    };
    connection.send_message(&response).await?;
    // A close with unread input would reset the connection, and could discard the response.
    loop {
        connection.receive_message::<LaunchRequest>().await?;
    }
}

/// Returns the last response.
async fn serve_requests(
    connection: &mut LaunchConnection,
    machine_index: usize,
    output: &'static OutputMonitor,
) -> io::Result<LaunchResponse> {
    loop {
        match connection.receive_message().await? {
            LaunchRequest::Run { command, environment, working_directory } => {
                let mut child =
                    match spawn_shell(command, environment, working_directory, machine_index) {
                        Ok(child) => child,
                        Err(error) => {
                            return Ok(LaunchResponse::Refused(format!(
                                "cannot start sh: {error}"
                            )));
                        }
                    };
                let result = relay_streams(connection, &mut child).await;
                // The launch command has been killed. The daemon of a launcher passes this signal to its ranks.
                if let Some(group) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
                    let _ = kill_process_group(group, Signal::TERM);
                }
                return result.map(LaunchResponse::Exit);
            }
            LaunchRequest::Shim(request) => spawn_blocking(move || call_shim(&request)).await??,
            LaunchRequest::Sync => {
                if let Err(error) = spawn_blocking(|| output.sync_machine()).await? {
                    return Ok(LaunchResponse::Refused(format!(
                        "machine {machine_index}: {error}"
                    )));
                }
            }
            LaunchRequest::Input(_) => return Err(io::ErrorKind::InvalidData.into()),
        }
        connection.queue_message(&LaunchResponse::Done)?;
    }
}

fn call_shim(request: &ShimRequest) -> io::Result<()> {
    let path = env::var_os(environment::SHIM_SOCKET).unwrap_or_default();
    let socket = ShimSocket::connect(path.as_ref())?;
    socket.send(request).and_then(|()| socket.receive::<ShimReply>()).map(drop)
}

fn spawn_shell(
    script: OsString,
    environment: Vec<(OsString, OsString)>,
    working_directory: Option<OsString>,
    machine_index: usize,
) -> io::Result<Child> {
    let mut command = Command::new("/bin/sh");
    command.arg("-c").arg(script).envs(environment).process_group(0);
    if let Some(directory) = working_directory.filter(|path| Path::new(path).is_dir()) {
        command.current_dir(directory);
    }
    command.env(environment::LAUNCHED_MACHINE_INDEX, machine_index.to_string());
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // SAFETY: the closure makes one async-signal-safe call.
    unsafe { command.pre_exec(|| Ok(SigSet::empty().thread_set_mask()?)) };
    command.spawn()
}

/// Returns the exit code of `child`, once that has exited and its output has ended.
async fn relay_streams(connection: &mut LaunchConnection, child: &mut Child) -> io::Result<u8> {
    let (mut input, mut output, mut errors) =
        (child.stdin.take(), child.stdout.take(), child.stderr.take());
    let mut unwritten = Bytes::new();
    loop {
        tokio::select! {
            request = connection.receive_message() => match request? {
                LaunchRequest::Input(piece) if piece.0.is_empty() => input = None,
                LaunchRequest::Input(piece) => unwritten = piece.0,
                _ => return Err(io::ErrorKind::InvalidData.into()),
            },
            Some(result) = async { Some(input.as_mut()?.write(&unwritten).await) },
                if !unwritten.is_empty() =>
            {
                match result {
                    Ok(length) => unwritten.advance(length),
                    Err(_) => input = None,
                }
                if unwritten.is_empty() {
                    connection.queue_message(&LaunchResponse::Done)?;
                }
            }
            Some(piece) = async { Some(read_piece(output.as_mut()?).await) } => {
                let piece = piece?;
                output.take_if(|_| piece.0.is_empty());
                connection.send_message(&LaunchResponse::Output(piece)).await?;
            }
            Some(piece) = async { Some(read_piece(errors.as_mut()?).await) } => {
                let piece = piece?;
                errors.take_if(|_| piece.0.is_empty());
                connection.send_message(&LaunchResponse::ErrorOutput(piece)).await?;
            }
            status = child.wait(), if output.is_none() && errors.is_none() => {
                let status = status?;
                let code = status.code().or(status.signal().map(|signal| SHELL_SIGNAL_BASE + signal));
                return Ok(code.unwrap_or(SHELL_SIGNAL_BASE) as u8);
            }
        }
    }
}
