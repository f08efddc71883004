//! The other machines of a gang, which either share the scratch directory or have one each.
//!
//! In the second case, the worker has one stream for each machine. Stream 0 is that of the script. Each other
//! one belongs to a *part server*, which restores and saves the state directory of its machine, and gets its
//! requests through the launch command. A checkpoint has two phases, so a refusal by one machine saves no part.

use std::io::ErrorKind;
use std::path::Path;
use std::process::{ExitCode, Stdio};

use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};
use tuplelog::{ArgumentError, AsyncProcess, Error, OpenOptions, SUSPENDED_EXIT_CODE};
use tuplelog_protocol::ids::Digest;
use tuplelog_protocol::job::environment;

use super::calls::CheckpointMode;
use super::connection::{receive_message, send_message};
use super::scratch::ScratchDirectory;
use super::workspace::Cluster;
use crate::GlobalOptions;
use crate::in_worker::is_in_replay;

/// The hidden subcommand under which the executable must call [`serve_part`].
pub const PART_SUBCOMMAND: &str = "exec-part";

/// They follow the index of the stream and the scratch directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum PartRequest {
    Prepare,
    Discard,
    Save,
    Suspend,
    Finish,
    /// Like `Save`, for a part that is not due, and that only `Finish` stores.
    Keep,
}

/// An error is a refusal of `Prepare`. Any other failure ends the part server.
type PartReply = Result<(), String>;

/// The shape of the worker.
pub(super) struct Machines {
    /// Those of the machines after the first.
    hosts: Vec<String>,
    pub has_parts: bool,
}

impl Machines {
    pub fn read_environment() -> anyhow::Result<Self> {
        let hosts = match std::env::var_os(environment::HOST_FILE).filter(|_| !is_in_replay()) {
            Some(path) => {
                std::fs::read_to_string(path)?.lines().skip(1).map(String::from).collect()
            }
            None => Vec::new(),
        };
        let stream_count: usize = std::env::var(environment::STREAM_COUNT)?.parse()?;
        ensure!(
            stream_count <= 1 || !is_in_replay(),
            "`process replay` runs on one machine, so it cannot restore a part on each of {stream_count}"
        );
        ensure!(
            stream_count == 1 || stream_count == hosts.len() + 1,
            "under `tuplelog exec`, stream_count must be 1, or the machine_count of a gang with local disks, \
             not {stream_count}"
        );
        Ok(Self { hosts, has_parts: stream_count > 1 })
    }

    pub fn is_gang(&self) -> bool {
        !self.hosts.is_empty()
    }

    /// Returns once every machine has `scratch`, with the state of its part.
    pub async fn restore_state(
        &self,
        scratch: &ScratchDirectory,
        process: &mut AsyncProcess,
        cluster: &Cluster,
    ) -> anyhow::Result<Parts> {
        if !self.has_parts {
            try_join_all(self.hosts.iter().map(|host| check_shared(host, scratch))).await?;
            scratch.restore_state(process, cluster).await?;
            // A successor may find another initial state, or none.
            if process.restored_checkpoint().is_none() {
                process.checkpoint_directory_and_wait(scratch.get_state_directory()).await?;
            }
            return Ok(Parts::default());
        }
        let starts = (1..).zip(&self.hosts).map(|(index, host)| Part::start(host, index, scratch));
        let ((), parts) =
            tokio::try_join!(scratch.restore_state(process, cluster), try_join_all(starts))?;
        // Any machine may be replaced before the first checkpoint, so none may have a state of its own.
        let own_digest = scratch.compute_initial_digest(process).await?;
        if let Some((part, _)) = parts.iter().find(|(_, digest)| *digest != own_digest) {
            bail!(
                "machine {} has another initial --state-dir than the first machine, or lacks it; \
                 put it on a file system that all machines share",
                part.host
            );
        }
        Ok(Parts(parts.into_iter().map(|(part, _)| part).collect()))
    }
}

/// `script` finds `argument` in a variable, so it needs no quoting.
fn create_launch_command(host: &str, script: &str, argument: &Path) -> Command {
    let mut command = Command::new(std::env::var_os(environment::LAUNCH).unwrap_or_default());
    command.args([host, script]).env("ARGUMENT", argument);
    command
}

/// A rank that lacks its working directory would run in another one, and no checkpoint would have its files.
async fn check_shared(host: &str, scratch: &ScratchDirectory) -> anyhow::Result<()> {
    let mut command = create_launch_command(host, r#"test -d "$ARGUMENT""#, scratch.get_path());
    match command.stdin(Stdio::null()).status().await?.code() {
        Some(0) => Ok(()),
        Some(1) => bail!(
            "machine {host} does not share --scratch-dir {:?}; for local disks, set the \
             stream_count of the group to its machine_count",
            scratch.get_parent()
        ),
        _ => bail!("cannot reach machine {host}"),
    }
}

/// The launch command of one part server.
struct Part {
    host: String,
    child: Child,
}

impl Part {
    /// Also returns the digest of its initial state, unless it has restored a checkpoint.
    async fn start(
        host: &str,
        index: u32,
        scratch: &ScratchDirectory,
    ) -> anyhow::Result<(Self, Option<Digest>)> {
        // Any machine may be the first, so this name is valid on each.
        let program = std::env::args_os().next().unwrap_or_default();
        let script = format!(r#"exec "$ARGUMENT" {PART_SUBCOMMAND}"#);
        let mut command = create_launch_command(host, &script, program.as_ref());
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut part = Self { host: host.to_owned(), child };
        let digest = part.send_request(&(index, scratch)).await?;
        Ok((part, digest))
    }

    async fn send_request<T: DeserializeOwned>(
        &mut self,
        request: &impl Serialize,
    ) -> tuplelog::Result<T> {
        let Self { host, child } = self;
        let exchange = async {
            send_message(child.stdin.as_mut().expect("it is piped"), request).await?;
            receive_message(child.stdout.as_mut().expect("it is piped")).await
        };
        exchange.await.map_err(|_| {
            Error::Configuration(format!("`tuplelog exec` has ended on machine {host}"))
        })
    }
}

/// The part servers of the worker, if it has any.
#[derive(Default)]
pub(super) struct Parts(Vec<Part>);

impl Parts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    async fn broadcast_request(&mut self, request: PartRequest) -> tuplelog::Result<PartReply> {
        let requests = self.0.iter_mut().map(|part| part.send_request::<PartReply>(&request));
        Ok(try_join_all(requests).await?.into_iter().collect())
    }

    /// Saves `state_directory` on every machine. Several streams store it only when it is due, to suspend, or if it
    /// is the last before their `finish`.
    pub async fn save_checkpoint(
        &mut self,
        process: &mut AsyncProcess,
        state_directory: &Path,
        mode: CheckpointMode,
    ) -> tuplelog::Result<()> {
        let request = match mode {
            CheckpointMode::Wait => {
                let message = "a worker with a part on each machine cannot wait for a checkpoint; omit --wait";
                return Err(ArgumentError::Other(message.into()).into());
            }
            CheckpointMode::Suspend => PartRequest::Suspend,
            _ if process.is_checkpoint_due() => PartRequest::Save,
            CheckpointMode::IfDue => return Ok(()),
            _ => PartRequest::Keep,
        };
        let (checkpoint, reply) = tokio::join!(
            process.prepare_directory_checkpoint(state_directory.into(), None),
            self.broadcast_request(PartRequest::Prepare)
        );
        let reply = reply?.map_err(|message| Error::from(ArgumentError::Other(message)));
        let checkpoint = match checkpoint.and_then(|checkpoint| reply.map(|()| checkpoint)) {
            Ok(checkpoint) => checkpoint,
            Err(error) => {
                return self.broadcast_request(PartRequest::Discard).await.and(Err(error));
            }
        };
        let is_final = matches!(request, PartRequest::Suspend);
        let save_part = async {
            match request {
                PartRequest::Keep => process.keep_prepared_checkpoint(checkpoint).await,
                _ => process.save_prepared_checkpoint(checkpoint, is_final).await,
            }
        };
        let (result, reply) = tokio::join!(save_part, self.broadcast_request(request));
        // Other parts may have been saved, so the script must not continue.
        result.map_err(|error| match error.is_fatal() {
            true => error,
            false => Error::Configuration(error.to_string()),
        })?;
        // The commit of a suspension stops the other machines.
        if is_final { Ok(()) } else { reply.map(drop) }
    }

    pub async fn finish_streams(&mut self, process: &mut AsyncProcess) -> tuplelog::Result<()> {
        tokio::try_join!(process.finish(), self.broadcast_request(PartRequest::Finish)).map(drop)
    }
}

/// Holds the stream of a machine after the first. Its standard input and output are those of a [`Part`].
pub async fn serve_part(global: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let (mut input, mut output) = (tokio::io::stdin(), tokio::io::stdout());
    let (index, scratch): (u32, ScratchDirectory) = receive_message(&mut input).await?;
    match scratch.create_again() {
        Err(cause) if cause.kind() == ErrorKind::AlreadyExists => bail!(
            "machine {index} shares --scratch-dir {:?} with another machine of its gang; give each a \
             local directory, or set stream_count to 1 if all share it",
            scratch.get_parent()
        ),
        result => result.with_context(|| format!("cannot create {:?}", scratch.get_path()))?,
    }
    let cluster = Cluster::load(global)?;
    let options = OpenOptions::new().cluster(&cluster.path).stream(index).fixed_intervals();
    let mut process = options.part_server().open_async().await?;
    scratch.restore_state(&mut process, &cluster).await?;
    process.complete_restore().await?;
    send_message(&mut output, &scratch.compute_initial_digest(&process).await?).await?;
    let mut checkpoint = None;
    let exit_code = loop {
        let mut reply: PartReply = Ok(());
        // The first machine has ended, and reports why.
        let Ok(request) = receive_message(&mut input).await else { return Ok(ExitCode::FAILURE) };
        match (request, checkpoint.take()) {
            (PartRequest::Prepare, _) => {
                match process
                    .prepare_directory_checkpoint(scratch.get_state_directory(), None)
                    .await
                {
                    Ok(prepared) => checkpoint = Some(prepared),
                    Err(error) if error.is_fatal() => return Err(error.into()),
                    Err(error) => reply = Err(format!("on machine {index}: {error}")),
                }
            }
            (PartRequest::Discard, _) => {}
            (PartRequest::Save, Some(checkpoint)) => {
                process.save_prepared_checkpoint(checkpoint, false).await?
            }
            (PartRequest::Keep, Some(checkpoint)) => {
                process.keep_prepared_checkpoint(checkpoint).await?
            }
            (PartRequest::Suspend, Some(checkpoint)) => {
                // The commit stops the worker, and the checkpoint has a copy of the state.
                scratch.remove_directories();
                process.save_prepared_checkpoint(checkpoint, true).await?;
                break SUSPENDED_EXIT_CODE;
            }
            (PartRequest::Save | PartRequest::Keep | PartRequest::Suspend, None) => {
                bail!("no checkpoint is prepared")
            }
            (PartRequest::Finish, _) => {
                process.finish().await?;
                scratch.remove_directories();
                break 0;
            }
        }
        send_message(&mut output, &reply).await?;
    };
    send_message(&mut output, &PartReply::Ok(())).await?;
    Ok(exit_code.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_of_part_servers_are_compatible() {
        type Messages = (u32, ScratchDirectory, PartRequest, PartReply);
        tuplelog_wire_fixture::assert_compatible::<Messages>("exec-part");
    }
}
