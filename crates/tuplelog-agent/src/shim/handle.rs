//! The agent's side of a shim. It works the same for a shim that an earlier agent started.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags};
use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::{Errno, retry_on_intr};
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::unix::pipe;
use tokio::process::Command;
use tokio::sync::mpsc::UnboundedReceiver;
use tuplelog_protocol::job::{ExitCause, environment};

use super::{CAUSE_KEY, EAGER_COMMIT_VARIABLE, SHIM_SUBCOMMAND, TAIL_KEY};
use crate::core::{StopSignal, WorkerExit};
use crate::directory::{DataDirectory, WorkerMetadata, list_workers};
use crate::error::AgentError;
use crate::process::{ProcessHandle, create_record};

/// The delay after a FIFO could not be opened, as for lack of descriptors.
const OPEN_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Records the worker of `metadata`, and starts its shim, which tokio reaps. This blocks.
pub fn spawn_shim(directory: &DataDirectory, metadata: &WorkerMetadata) -> Result<(), String> {
    let record_path = directory.get_record_path(metadata.process);
    let fifo_path = directory.get_fifo_path(metadata.process);
    let record = create_record(&record_path, metadata)
        .map_err(|error| format!("cannot write {record_path:?}: {error}"))?;
    let fifo =
        create_fifo(&fifo_path).map_err(|error| format!("cannot create {fifo_path:?}: {error}"))?;
    if let Some(path) = &metadata.standby_path {
        File::create(path).map_err(|error| format!("cannot create {path:?}: {error}"))?;
    }
    // This path works even after an upgrade has replaced the executable.
    let mut command = Command::new("/proc/self/exe");
    command.env(EAGER_COMMIT_VARIABLE, "0");
    command.arg0("tuplelog").arg(SHIM_SUBCOMMAND);
    command.env_remove(environment::READ_ONLY_REPLAY).env_remove(environment::STANDBY_FILE);
    command.stdin(fifo).stdout(record).stderr(Stdio::null()).process_group(0);
    command.spawn().map(drop).map_err(|error| format!("cannot start a process: {error}"))
}

/// Opens a new FIFO for reading and writing, so that its reader never sees the end of the file.
fn create_fifo(path: &Path) -> io::Result<File> {
    let _ = fs::remove_file(path);
    rustix::fs::mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR)?;
    File::options().read(true).write(true).open(path)
}

/// Opens the FIFO of a shim for writing. Returns `None` if the shim is not running.
fn open_fifo(path: &Path) -> io::Result<Option<OwnedFd>> {
    match rustix::fs::open(path, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
    {
        Err(Errno::NXIO | Errno::NOENT) => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Passes `signals` to the shim that reads `fifo_path`, until it has exited.
pub async fn wait_for_shim(fifo_path: &Path, mut signals: UnboundedReceiver<StopSignal>) {
    let fifo = loop {
        match open_fifo(fifo_path)
            .and_then(|fifo| fifo.map(pipe::Sender::from_owned_fd).transpose())
        {
            Ok(Some(fifo)) => break fifo,
            Ok(None) => return,
            Err(error) => tracing::warn!(?fifo_path, %error, "cannot watch a worker"),
        }
        tokio::time::sleep(OPEN_RETRY_DELAY).await;
    };
    loop {
        tokio::select! {
            _ = fifo.ready(Interest::ERROR) => return,
            Some(signal) = signals.recv() => {
                let _ = rustix::io::write(&fifo, &[signal as u8]);
            }
        }
    }
}

/// Returns what a shim that has exited appended to `record_path`. This blocks.
pub fn collect_exit(record_path: &Path) -> WorkerExit {
    let record = fs::read_to_string(record_path).unwrap_or_default();
    let Some(cause) = read_field(&record, CAUSE_KEY) else {
        // The shim was killed, and the worker with it, but not the descendants.
        if let Ok(Some(worker)) = ProcessHandle::parse_record(&record) {
            worker.kill_session();
        }
        return ExitCause::Unknown.into();
    };
    WorkerExit { cause, output_tail: read_field(&record, TAIL_KEY).unwrap_or_default() }
}

fn read_field<T: DeserializeOwned>(record: &str, key: &str) -> Option<T> {
    serde_json::from_str(record.lines().find_map(|line| line.strip_prefix(key))?).ok()
}

/// Kills the workers of an agent that is not running, and waits until their descendants have ended.
pub fn kill_workers(directory: &DataDirectory) -> Result<(), AgentError> {
    let mut fifos = Vec::new();
    for record in list_workers(directory.path())? {
        let path = directory.get_fifo_path(record.metadata.process);
        fifos.extend(open_fifo(&path).map_err(AgentError::for_path(&path))?);
    }
    for fifo in &fifos {
        let _ = rustix::io::write(fifo, &[StopSignal::Kill as u8]);
    }
    for fifo in &fifos {
        let _ =
            retry_on_intr(|| rustix::event::poll(&mut [PollFd::new(fifo, PollFlags::ERR)], None));
    }
    Ok(())
}
