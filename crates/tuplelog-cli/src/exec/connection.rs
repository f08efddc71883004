//! The connection of one `tuplelog` command to `tuplelog exec`: a request, a reply, and the confirmation that
//! the reply has been printed. The socket is abstract, so a kill leaves no file, and each side checks the user
//! of the other.
//!
//! A command exits only with a result that a replay repeats, or with an error that has had no effect. Otherwise it
//! is killed together with its script, which would act on the exit code.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::mem::ManuallyDrop;
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tuplelog::Tuple;
use tuplelog_protocol::codec;
use tuplelog_protocol::job::environment;

use super::Call;
use crate::GlobalOptions;
use crate::report::{escape_lines, print_notice};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Request {
    pub cluster_path: OsString,
    pub space: Option<String>,
    pub call: Call,
}

/// An error is that of a call without any effect.
type Reply = Result<Option<Tuple>, String>;

/// Returns whether `tuplelog exec` has started this command.
pub fn is_in_exec() -> bool {
    std::env::var_os(environment::EXEC_SOCKET).is_some()
}

/// Has `tuplelog exec` make `call` in `space`. Unless `print_result` then succeeds, that restarts its command.
pub async fn send_call<T>(
    global: &GlobalOptions,
    space: Option<String>,
    call: Call,
    print_result: impl FnOnce(Option<Tuple>) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let name = std::env::var(environment::EXEC_SOCKET).ok().with_context(|| {
        format!(
            "`tuplelog {}` works only in the command of `tuplelog exec`",
            call.get_command_name()
        )
    })?;
    let call = call.resolve_paths()?;
    let request = Request { cluster_path: global.get_cluster_path()?.into(), space, call };
    let mut stream = match UnixStream::connect(format!("\0{name}")).await {
        Err(cause)
            if cause.kind() == ErrorKind::ConnectionRefused
                && identify_network().is_ok_and(|network| name.ends_with(&network)) =>
        {
            tuplelog_agent::kill_processes_with_variable(environment::EXEC_SOCKET, &name)
        }
        result => result.context(
            "cannot reach `tuplelog exec`, which runs on another machine of this worker or in another \
             network namespace",
        )?,
    };
    ensure!(is_own_user(&stream), "the socket of `tuplelog exec` belongs to another user");
    let exchange = async {
        send_message(&mut stream, &request).await?;
        let reply: Reply =
            receive_message(&mut stream).await.context("`tuplelog exec` has ended")?;
        let result = match reply {
            Ok(output) => Ok(print_result(output)?),
            Err(message) => Err(anyhow!(message)),
        };
        send_message(&mut stream, &true).await?;
        anyhow::Ok(result)
    };
    let error = match exchange.await {
        Ok(result) => return result,
        Err(error) => error,
    };
    print_notice!("error: {}", escape_lines(&format!("{error:#}")));
    // `exec` now kills the script. The connection ends first only if `exec` itself has been killed.
    let _ = stream.shutdown().await;
    let _ = stream.read_to_end(&mut Vec::new()).await;
    tuplelog_agent::kill_processes_with_variable(environment::EXEC_SOCKET, &name)
}

/// Returns a text that two OS processes have in common if they share their abstract sockets.
fn identify_network() -> io::Result<String> {
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    Ok(format!("-{}-{}", boot_id.trim_end(), std::fs::metadata("/proc/self/ns/net")?.ino()))
}

pub(super) struct Listener {
    pub name: String,
    socket: UnixListener,
}

impl Listener {
    pub fn bind() -> io::Result<Self> {
        let network = identify_network().unwrap_or_default();
        let name = format!("tuplelog-exec-{:032x}{network}", fastrand::u128(..));
        Ok(Self { socket: UnixListener::bind(format!("\0{name}"))?, name })
    }

    pub async fn accept_caller(&self) -> io::Result<Caller> {
        loop {
            let (stream, _) = self.socket.accept().await?;
            if is_own_user(&stream) {
                return Ok(Caller(ManuallyDrop::new(stream)));
            }
        }
    }
}

/// Only a confirmed reply closes the connection. Any other end of a call ends `exec`, which kills the command first.
pub(super) struct Caller(ManuallyDrop<UnixStream>);

impl Caller {
    pub fn get_pid(&self) -> Option<i32> {
        self.0.peer_cred().ok()?.pid()
    }

    pub async fn receive_request(&mut self) -> anyhow::Result<Request> {
        (receive_message(&mut *self.0).await)
            .context("a `tuplelog` command ended before it had sent its call")
    }

    /// A caller sends nothing between its request and the reply.
    pub async fn wait_for_disconnect(&mut self) {
        let _ = self.0.read_u8().await;
    }

    pub async fn deliver_reply(mut self, reply: &Reply) -> anyhow::Result<()> {
        send_message(&mut *self.0, reply).await?;
        receive_message::<bool>(&mut *self.0).await?;
        drop(ManuallyDrop::into_inner(self.0));
        Ok(())
    }
}

fn is_own_user(stream: &UnixStream) -> bool {
    stream.peer_cred().is_ok_and(|peer| peer.uid() == rustix::process::geteuid().as_raw())
}

pub(super) async fn send_message(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    let encoded = codec::encode(message);
    stream.write_u64_le(encoded.len() as u64).await?;
    stream.write_all(&encoded).await?;
    stream.flush().await
}

pub(super) async fn receive_message<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> anyhow::Result<T> {
    let (length, mut encoded) = (stream.read_u64_le().await?, Vec::new());
    stream.take(length).read_to_end(&mut encoded).await?;
    Ok(codec::decode(&encoded.into())?)
}

#[cfg(test)]
mod tests {
    use tuplelog_wire_fixture::assert_compatible;

    use super::*;

    #[test]
    fn messages_of_exec_are_compatible() {
        assert_compatible::<Request>("exec-request");
        assert_compatible::<Reply>("exec-reply");
    }
}
