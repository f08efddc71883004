//! The connection of a stream to the shim of its worker, which ends the incarnation of all streams when one
//! of several fails, and admits one OS process to a stream.
//!
//! Each request blocks until the shim has acted, so the program learns of an error, a `finish` or a `suspend`
//! only after the shim. No other stream can then make a call that depends on an unlogged failure (I1).

use std::env;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::process::{Signal, getpid, kill_process};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tuplelog_protocol::job::{ExitCause, environment};
use tuplelog_protocol::shim::{MAX_REASON_BYTES, ShimReply, ShimRequest, WorkerIdentity};
use tuplelog_session::{OpenMode, Session, SessionOptions};
use tuplelog_transport::ShimSocket;

use crate::agent_directory::{BIND_ADVICE, is_trusted_user};
use crate::session_driver::print_warning;
use crate::stop_signals::{SignalObserver, find_stop_signal, wrap_signal_handlers};
use crate::{Error, Result};

/// What the shim has been told about the stream.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StreamState {
    Opening,
    Open,
    /// It has finished, failed or been suspended.
    Ended,
}

/// The connection of one stream. Dropping it before `finish` is a failure of the stream.
pub(crate) struct ShimConnection {
    socket: ShimSocket,
    state: StreamState,
    pub signals: SignalObserver,
}

impl ShimConnection {
    /// Takes the stream of `options`. Returns `None` unless that opens a stream of a worker under a shim.
    pub fn open(options: &SessionOptions) -> Result<Option<Self>> {
        let (Some(assignment), OpenMode::Recover, Some(path)) =
            (options.assignment, options.mode, env::var_os(environment::SHIM_SOCKET))
        else {
            return Ok(None);
        };
        let (name, stream_index) = (&options.name, options.stream_index);
        let request = ShimRequest::Open { assignment, stream_index };
        let describe = |cause| describe_unreachable_shim(path.as_ref(), &cause);
        let (socket, reply) = send_first_request(path.as_ref(), &request).map_err(describe)?;
        match reply {
            ShimReply::Done => {
                let signals = SignalObserver::start().map_err(describe)?;
                check_not_stopped(name)?;
                Ok(Some(Self { socket, state: StreamState::Opening, signals }))
            }
            ShimReply::AlreadyOpened { pid } => Err(Error::Configuration(format!(
                "stream {stream_index} of process {name:?} has already been opened by OS process \
                 {pid}; a child that inherits the TUPLELOG_* variables must open a stream of its \
                 own, or open with `read_only` or `external`"
            ))),
            ShimReply::Finished => Err(Error::AlreadyFinished { process: name.into() }),
            ShimReply::Fenced | ShimReply::Started(_) | ShimReply::GangError(_) => {
                check_not_stopped(name)?;
                Err(Error::Fenced { process: name.into(), current: Default::default() })
            }
        }
    }

    /// Fails `session` if a stop or another stream has ended its incarnation. Must precede each call, checkpoint
    /// and `finish`, and follow the copy of its arguments.
    pub fn check_incarnation(&self, session: &mut Session) {
        if self.state != StreamState::Open {
            return;
        }
        if let Err(error) = check_not_stopped(&session.options().name) {
            session.fail(error);
        } else if self.socket.is_closed() {
            let process = session.options().name.clone();
            session.fail(Error::Fenced { process, current: session.incarnation().next() });
        }
    }

    /// Reports that the open has completed.
    pub fn confirm_open(&mut self) {
        if self.state == StreamState::Opening {
            self.state = StreamState::Open;
        }
    }

    /// Reports that the standby has been promoted.
    pub fn report_promotion(&self) {
        self.send_request(&ShimRequest::Promote);
    }

    /// Reports the end of `session`, if it has ended. Must precede each return to the program.
    pub fn report_end(&mut self, session: &Session) {
        if self.state == StreamState::Ended {
            return;
        }
        let request = match session.failure() {
            _ if session.is_finished() => {
                // No scan follows, and a later signal may cut the output of the program short.
                wrap_signal_handlers();
                ShimRequest::Finish
            }
            Some(Error::Suspended { .. }) => ShimRequest::Suspend,
            // A program interrupts its own calls, and publishes no file after its model has failed.
            Some(error @ (Error::Interrupted | Error::Fenced { .. } | Error::Configuration(_))) => {
                ShimRequest::Fail(format_reason(error))
            }
            Some(error) if session.get_ensemble_position().is_some() => {
                let prefix = ExitCause::LIBRARY_ERROR_PREFIX;
                ShimRequest::Fail(format_reason(&format_args!("{prefix}{error}")))
            }
            Some(error) => ShimRequest::Fail(format_reason(error)),
            None => return,
        };
        self.state = StreamState::Ended;
        self.send_request(&request);
    }

    /// A closed connection needs no report: the incarnation has ended, or the worker dies with its shim. In a
    /// gang, `Fenced` may precede the reply, which follows once every machine is fenced.
    fn send_request(&self, request: &ShimRequest) {
        if self.socket.send(request).is_ok() {
            while let Ok(ShimReply::Fenced) = self.socket.receive() {}
        }
    }
}

impl Drop for ShimConnection {
    fn drop(&mut self) {
        if self.state != StreamState::Ended {
            self.send_request(&ShimRequest::Fail("it was closed before its `finish`".into()));
        }
    }
}

/// A worker that has been asked to stop may have left any loop early, or be in the middle of an update.
fn check_not_stopped(process: &str) -> Result<()> {
    let Some(signal) = find_stop_signal() else { return Ok(()) };
    Err(Error::Configuration(format!(
        "process {process:?} makes no further call or checkpoint, because this worker has received \
         signal {signal} and its work may be incomplete; exit, and it is restarted from its checkpoint"
    )))
}

fn describe_unreachable_shim(path: &Path, cause: &io::Error) -> Error {
    Error::Configuration(format!(
        "cannot reach the shim of this worker at {path:?}: {cause}; {BIND_ADVICE}"
    ))
}

/// Waits until the shim lets this program open its process, and returns which worker it is.
pub(crate) async fn await_start() -> Result<WorkerIdentity> {
    let path = env::var_os(environment::SHIM_SOCKET).unwrap_or_default();
    let request_identity = async {
        let socket = connect_to_shim(path.as_ref())?;
        await_reply(&socket, &ShimRequest::AwaitStart).await?;
        let Ok(ShimReply::Started(identity)) = socket.receive() else {
            // The shim has discarded the worker, or has died. An error would run code that follows the open.
            let _ = kill_process(getpid(), Signal::KILL);
            // SAFETY: `_exit` runs no code of the program. The first process of a container ignores its own signal.
            unsafe { libc::_exit(libc::EXIT_FAILURE) }
        };
        io::Result::Ok(identity)
    };
    request_identity.await.map_err(|cause| describe_unreachable_shim(path.as_ref(), &cause))
}

/// Waits until the shim has written what the worker has printed so far, which no replay after a checkpoint repeats.
/// A shim of release 0.9.0 closes the connection instead, and without a shim the checkpoint is fenced.
///
/// It uses `idle_socket` if there is one, and returns the connection if that can serve the next flush.
pub(crate) async fn flush_output(idle_socket: Option<ShimSocket>) -> Option<ShimSocket> {
    let connect = || connect_to_shim(env::var_os(environment::SHIM_SOCKET)?.as_ref()).ok();
    let socket = idle_socket.or_else(connect)?;
    await_reply(&socket, &ShimRequest::FlushOutput).await.ok()?;
    socket.receive::<ShimReply>().is_ok().then_some(socket)
}

/// Sends `request`, and waits until `socket` is readable.
async fn await_reply(socket: &ShimSocket, request: &ShimRequest) -> io::Result<()> {
    socket.send(request)?;
    // SAFETY: the borrow keeps the descriptor open.
    let readiness = unsafe { AsyncFd::register_with_interest(socket.as_fd(), Interest::READABLE) }?;
    readiness.readable().await?.retain_ready();
    Ok(())
}

fn format_reason(error: &impl ToString) -> String {
    let reason = error.to_string();
    reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].into()
}

/// Keeps exit code 0 from finishing the worker, if `error` is a refusal that no retry of the open overcomes.
pub(crate) fn report_refused_open(stream_index: u32, error: &Error) {
    if matches!(error, Error::Configuration(_) | Error::AlreadyFinished { .. }) {
        send_refusal(stream_index, format_reason(error));
    }
}

/// For `tuplelog exec`: makes `reason` the cause of the exit of the worker. It starts with the prefix of a
/// [library error](ExitCause::is_library_error), so it does not count as a crash of the program.
#[doc(hidden)]
pub fn report_setup_error(reason: &str) {
    send_refusal(0, format_reason(&reason));
}

fn send_refusal(stream_index: u32, reason: String) {
    if let Some(path) = env::var_os(environment::SHIM_SOCKET) {
        let assignment = env::var(environment::ASSIGNMENT).ok().and_then(|text| text.parse().ok());
        let request = ShimRequest::RefusedOpen { assignment, stream_index, reason };
        let _ = send_first_request(path.as_ref(), &request);
    }
}

/// Blocks until every machine of the gang of this program has synced its files.
pub(crate) fn sync_gang() -> std::result::Result<(), String> {
    let path = env::var_os(environment::SHIM_SOCKET).unwrap_or_default();
    match send_first_request(path.as_ref(), &ShimRequest::SyncGang) {
        Ok((_, ShimReply::GangError(cause))) => Err(cause),
        result => result.map(drop).map_err(|cause| cause.to_string()),
    }
    .map_err(|cause| format!("cannot sync the machines of the gang: {cause}"))
}

pub(crate) fn connect_to_shim(path: &Path) -> io::Result<ShimSocket> {
    let socket = ShimSocket::connect(path)?;
    let user_id = socket.read_peer_credentials()?.uid();
    if !is_trusted_user(user_id) {
        let message = format!("the socket belongs to user id {user_id}");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    Ok(socket)
}

fn send_first_request(path: &Path, request: &ShimRequest) -> io::Result<(ShimSocket, ShimReply)> {
    let socket = connect_to_shim(path)?;
    socket.send(request)?;
    let reply = socket.receive()?;
    Ok((socket, reply))
}

/// Makes the shim kill the whole standby. An error would end only one thread or program, and the others
/// could be promoted without its work. Returns only if the standby has been promoted meanwhile.
pub(crate) fn end_standby(cause: &str) {
    print_warning(&format!("this standby ends before its promotion, because {cause}"));
    request_kill(&ShimRequest::EndStandby);
}

/// Makes the shim kill the whole worker, which then starts again without a failure.
pub(crate) fn end_outdated_program(changed_path: &Path) {
    print_warning(&format!(
        "this worker starts again, because {changed_path:?} changed while it waited in `open`"
    ));
    request_kill(&ShimRequest::EndOutdatedProgram);
}

fn request_kill(request: &ShimRequest) {
    let path = env::var_os(environment::SHIM_SOCKET).unwrap_or_default();
    if send_first_request(path.as_ref(), request).is_err() {
        // SAFETY: `_exit` runs no code of the program, which could finish its process.
        unsafe { libc::_exit(libc::EXIT_FAILURE) }
    }
}
