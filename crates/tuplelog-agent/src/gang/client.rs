//! The launch command: `tuplelog-launch HOST COMMAND...` runs a shell command on a machine of its gang.

use std::ffi::{OsStr, OsString};
use std::io::{self, Write};
use std::{env, process};

use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, Stdin};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::timing::NETWORK;
use tuplelog_transport::ConnectError;

use super::messages::{LaunchConnection, LaunchRequest, LaunchResponse, create_dialer, read_piece};
use super::prologue::create_prologue;
use super::{CALLER_PID_VARIABLE, GangFiles};

/// The end of the name under which the executable of an agent must call [`run_launch_command`].
pub const LAUNCH_COMMAND_NAME: &str = "tuplelog-launch";

/// The exit code of ssh for its own errors.
const ERROR_EXIT_CODE: i32 = 255;

/// The command by which Open MPI asks a host for the syntax in which it must write the command of its daemon.
const SHELL_PROBE: &str = "echo $SHELL";
/// A launched command runs in `sh`, whatever the login shell is. For that name, Open MPI would also read `./.profile`.
const SHELL_PROBE_REPLY: &str = "/bin/bash";

/// Runs the command in `arguments` with the variables of this process that are not local, and exits with its code.
pub fn run_launch_command(arguments: &[OsString], is_local_variable: fn(&str) -> bool) -> ! {
    let launch = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let result = runtime.block_on(launch_command(arguments, is_local_variable));
        // A read of the standard input cannot be cancelled.
        runtime.shutdown_background();
        result
    };
    process::exit(launch().map(i32::from).unwrap_or_else(|error| {
        let _ = writeln!(io::stderr(), "{LAUNCH_COMMAND_NAME}: {error}");
        ERROR_EXIT_CODE
    }))
}

async fn launch_command(
    arguments: &[OsString],
    is_local_variable: fn(&str) -> bool,
) -> io::Result<u8> {
    let [host, words @ ..] = arguments else { return Err(describe_usage()) };
    let path = env::var_os(environment::LAUNCH).filter(|_| !words.is_empty());
    let files = GangFiles::from_path(path.ok_or_else(describe_usage)?);
    let endpoints = files.read_endpoints().map_err(|error| {
        io::Error::other(format!("cannot read the machines of this assignment: {error}"))
    })?;
    let Some(endpoint) = endpoints.iter().find(|endpoint| *endpoint.host == *host) else {
        let hosts = Vec::from_iter(endpoints.iter().map(|endpoint| &endpoint.host));
        return Err(io::Error::other(format!(
            "{host:?} is no machine of this gang, which has {hosts:?}; give the MPI launcher no hosts"
        )));
    };
    if words == [SHELL_PROBE] {
        return writeln!(io::stdout(), "{SHELL_PROBE_REPLY}").map(|()| 0);
    }
    let working_directory = env::current_dir().ok();
    let is_local = |name: &OsStr| name.to_str().is_some_and(is_local_variable);
    let mut environment = Vec::from_iter(env::vars_os().filter(|(name, _)| !is_local(name)));
    let own_index = env::var(environment::LAUNCHED_MACHINE_INDEX)
        .or_else(|_| env::var(environment::MACHINE_INDEX));
    let own_endpoint = own_index.ok().and_then(|index| endpoints.get(index.parse::<usize>().ok()?));
    let caller_pid =
        own_endpoint.filter(|own| own.host == endpoint.host).map(|_| process::id().to_string());
    environment.push((CALLER_PID_VARIABLE.into(), caller_pid.unwrap_or_default().into()));
    let mut command = create_prologue(&files, working_directory.as_deref(), is_local_variable)?;
    command.push(words.join(OsStr::new(" ")));
    let run_command = async {
        let dialer = create_dialer(|name| env::var(name).ok())?;
        let mut notice_delay = Some(NETWORK.request_timeout);
        let report_retry = |cause: &ConnectError, duration| {
            if notice_delay.take_if(|delay| duration >= *delay).is_some() {
                let host = &endpoint.host;
                let _ = writeln!(io::stderr(), "{LAUNCH_COMMAND_NAME}: {host}: {cause}; retrying");
            }
        };
        let mut connection = LaunchConnection::connect(&dialer, endpoint, report_retry).await?;
        connection.queue_message(&LaunchRequest::Run {
            command,
            environment,
            working_directory: working_directory.map(OsString::from),
        })?;
        relay_streams(connection).await
    };
    run_command.await.map_err(|error| io::Error::other(format!("{}: {error}", endpoint.host)))
}

fn describe_usage() -> io::Error {
    io::Error::other(format!("usage, inside a gang: \"${}\" HOST COMMAND...", environment::LAUNCH))
}

/// The caller may have made the standard input non-blocking. Cancel-safe.
async fn read_input(input: &mut Stdin) -> io::Result<Payload> {
    loop {
        match read_piece(input).await {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                // SAFETY: nothing closes or replaces the standard input.
                let input =
                    unsafe { AsyncFd::register_with_interest(io::stdin(), Interest::READABLE) };
                input?.readable().await?.retain_ready();
            }
            result => return result,
        }
    }
}

async fn relay_streams(mut connection: LaunchConnection) -> io::Result<u8> {
    let (mut input, mut is_input_due, mut has_input_ended) = (tokio::io::stdin(), true, false);
    loop {
        tokio::select! {
            piece = read_input(&mut input), if is_input_due && !has_input_ended => {
                let piece = piece.map_err(|error| {
                    io::Error::other(format!("cannot read the standard input: {error}"))
                })?;
                (is_input_due, has_input_ended) = (false, piece.0.is_empty());
                connection.queue_message(&LaunchRequest::Input(piece))?;
            }
            response = connection.receive_message() => match response? {
                LaunchResponse::Done => is_input_due = true,
                LaunchResponse::Output(piece) => {
                    io::stdout().write_all(&piece.0).and_then(|()| io::stdout().flush())?;
                }
                LaunchResponse::ErrorOutput(piece) => io::stderr().write_all(&piece.0)?,
                LaunchResponse::Exit(code) => return Ok(code),
                LaunchResponse::Refused(reason) => return Err(io::Error::other(reason)),
            },
        }
    }
}
