//! The connection of one `tuplelog` command to `tuplelog exec`: a request, a reply, and the confirmation that
//! the reply has been printed. The socket is abstract, so a kill leaves no file, and each side checks the user
//! of the other.

use std::ffi::OsString;
use std::io;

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
    let mut stream = UnixStream::connect(format!("\0{name}")).await.context(
        "cannot reach `tuplelog exec`, which has ended or runs on another machine of this worker",
    )?;
    ensure!(is_own_user(&stream), "the socket of `tuplelog exec` belongs to another user");
    let cluster_path = global.get_cluster_path()?.into();
    send_message(&mut stream, &Request { cluster_path, space, call }).await?;
    let reply: Reply = receive_message(&mut stream).await.context("`tuplelog exec` has ended")?;
    let result = match reply {
        Ok(output) => Ok(print_result(output)?),
        Err(message) => Err(anyhow!(message)),
    };
    send_message(&mut stream, &true).await?;
    result
}

pub(super) struct Listener {
    pub name: String,
    socket: UnixListener,
}

impl Listener {
    pub fn bind() -> io::Result<Self> {
        let name = format!("tuplelog-exec-{:032x}", fastrand::u128(..));
        Ok(Self { socket: UnixListener::bind(format!("\0{name}"))?, name })
    }

    pub async fn accept_caller(&self) -> io::Result<Caller> {
        loop {
            let (stream, _) = self.socket.accept().await?;
            if is_own_user(&stream) {
                return Ok(Caller(stream));
            }
        }
    }
}

pub(super) struct Caller(UnixStream);

impl Caller {
    pub async fn receive_request(&mut self) -> anyhow::Result<Request> {
        (receive_message(&mut self.0).await)
            .context("a `tuplelog` command ended before it had sent its call")
    }

    /// A caller sends nothing between its request and the reply.
    pub async fn wait_for_disconnect(&mut self) {
        let _ = self.0.read_u8().await;
    }

    pub async fn deliver_reply(&mut self, reply: &Reply) -> anyhow::Result<()> {
        send_message(&mut self.0, reply).await?;
        receive_message::<bool>(&mut self.0).await.map(drop)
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
