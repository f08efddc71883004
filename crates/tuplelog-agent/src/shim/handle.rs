//! The agent's side of a shim. It works the same for a shim that an earlier agent started.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::net::TcpListener;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::{Errno, ioctl_fionread, retry_on_intr};
use rustix::process::{Pid, RawPid, WaitOptions, geteuid, waitpid};
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::unix::pipe;
use tokio::sync::mpsc::UnboundedReceiver;
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::job::{ExitCause, environment};
use tuplelog_protocol::timing::{POLLING, SUPERVISION};

use super::spawn::spawn_process;
use super::{CAUSE_KEY, SHIM_NAME, ShimSignal, TAIL_KEY};
use crate::core::{StopSignal, WorkerExit};
use crate::directory::{DataDirectory, WorkerMetadata, list_workers};
use crate::error::AgentError;
use crate::priority::{raise_priority, spawn_with_priority};
use crate::process::{ProcessHandle, ProcessRecord, Signal, create_record, update_record};
use crate::procfs::{ProcessStat, list_processes};
use crate::watchdog::Watchdog;

/// The files of one shim. They stay open, so deleting their paths hides neither the shim nor its exit.
pub struct ShimHandle {
    record: Option<File>,
    /// `None` if the shim had exited when this was opened.
    fifo: Option<OwnedFd>,
    /// `None` if an earlier agent started the shim.
    child: Option<Pid>,
    /// Whether a [`StopMonitor`] has killed the shim.
    is_killed: AtomicBool,
}

/// How often an agent checks whether a shim is stopped.
const STOP_CHECK_INTERVAL: Duration = SUPERVISION.start_check_interval;

/// Ends the pause of a shim, which would neither start its worker, kill it, nor record its exit.
struct StopMonitor<'a> {
    handle: &'a ShimHandle,
    process: Option<ProcessHandle>,
    /// Whether the shim was stopped at the last check.
    was_stopped: bool,
}

impl<'a> StopMonitor<'a> {
    fn new(handle: &'a ShimHandle) -> Self {
        Self { handle, process: None, was_stopped: false }
    }

    /// SIGCONT keeps the exit status of the worker. A shim that stays stopped, as under a debugger, is killed
    /// unless its worker runs and it has read every signal.
    fn check_shim(&mut self) {
        self.process = self.process.take().or_else(|| self.handle.find_process());
        let Some(shim) = &self.process else { return };
        let stat = ProcessStat::read(shim.pid() as RawPid).ok().flatten();
        let is_stopped = stat.is_some_and(|stat| stat.is_stopped);
        if is_stopped {
            let is_killed = self.was_stopped && self.handle.has_pending_work();
            tracing::warn!(pid = shim.pid(), is_killed, "the shim of a worker is stopped");
            self.handle.is_killed.fetch_or(is_killed, Ordering::Relaxed);
            shim.send_signal(if is_killed { Signal::KILL } else { Signal::CONT });
        }
        // A later stop is a new one.
        let stat = is_stopped.then(|| ProcessStat::read(shim.pid() as RawPid).ok()?).flatten();
        self.was_stopped = stat.is_some_and(|stat| stat.is_stopped);
    }
}

/// Records the worker of `metadata`, and starts its shim. This blocks.
pub fn spawn_shim(
    directory: &DataDirectory,
    metadata: &WorkerMetadata,
    watchdog: &Watchdog,
    gang_socket: Option<&TcpListener>,
) -> Result<ShimHandle, String> {
    let create_files = || {
        directory.restore_files()?;
        let [record_path, fifo_path] = directory.get_shim_paths(metadata);
        let (record, fifo) = (create_record(&record_path, metadata)?, create_fifo(&fifo_path)?);
        io::Result::Ok((record, fifo, ShimHandle::open(directory, metadata)?))
    };
    let (record, fifo, handle) = create_files()
        .map_err(|error| format!("cannot record the worker in {:?}: {error}", directory.path()))?;
    let spawn = || spawn_process(&fifo, &record, watchdog, gang_socket);
    let pid = spawn_with_priority(metadata.standby_mode.is_some(), spawn)
        .map_err(|error| format!("cannot start a process: {error}"))?;
    if metadata.standby_mode.is_some() {
        // The shim ends this priority.
        raise_priority(pid);
    }
    Ok(ShimHandle { child: Some(pid), ..handle })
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

impl ShimHandle {
    fn open(directory: &DataDirectory, metadata: &WorkerMetadata) -> io::Result<Self> {
        let [record_path, fifo_path] = directory.get_shim_paths(metadata);
        let record = match File::open(record_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result?),
        };
        Ok(Self { record, fifo: open_fifo(&fifo_path)?, child: None, is_killed: false.into() })
    }

    /// Opens the files of a shim that an earlier agent started.
    pub async fn adopt_shim(directory: &DataDirectory, metadata: &WorkerMetadata) -> Self {
        retry_until_open(|| Self::open(directory, metadata)).await
    }

    /// Makes this shim of `spare` that of `worker`. The record comes first, so the next agent finds every worker
    /// that may have opened. If this agent dies before the signal, the shim ends as a spare does. This blocks.
    pub fn assign_spare(
        &self,
        directory: &DataDirectory,
        spare: &WorkerMetadata,
        worker: &WorkerMetadata,
    ) -> io::Result<()> {
        let [old_record_path, old_fifo_path] = directory.get_shim_paths(spare);
        let [record_path, fifo_path] = directory.get_shim_paths(worker);
        update_record(&old_record_path, worker)?;
        fs::rename(old_fifo_path, fifo_path)?;
        fs::rename(old_record_path, record_path)?;
        let fifo = self.fifo.as_ref().ok_or(io::ErrorKind::BrokenPipe)?;
        Ok(rustix::io::write(fifo, &ShimSignal::Assign.encode()).map(drop)?)
    }

    /// Opens the files of the running shims of `agent` whose record or FIFO has been deleted. A shim has
    /// both open, as its standard output and input.
    pub fn adopt_unlinked_shims(agent: AgentId) -> Vec<(WorkerMetadata, Self)> {
        let adopt_shim = |directory: &Path| {
            let is_shim =
                fs::read(directory.join("comm")).ok()?.trim_ascii_end() == SHIM_NAME.to_bytes();
            if !is_shim || directory.metadata().ok()?.uid() != geteuid().as_raw() {
                return None;
            }
            let paths @ [fifo_path, record_path] =
                &["fd/0", "fd/1"].map(|name| directory.join(name));
            // The text of the link needs no answer from the file system of another agent.
            let is_unlinked = |path: &PathBuf| {
                fs::read_link(path)
                    .is_ok_and(|target| target.to_string_lossy().ends_with(" (deleted)"))
            };
            paths.iter().any(is_unlinked).then_some(())?;
            let mut record = File::open(record_path).ok()?;
            let text = io::read_to_string(&record).ok()?;
            let metadata = ProcessRecord::<WorkerMetadata>::parse(&text).ok()??.metadata;
            (metadata.agent == Some(agent) && !metadata.is_spare()).then_some(())?;
            record.rewind().ok()?;
            let fifo = open_fifo(fifo_path).ok()?;
            Some((
                metadata,
                Self { record: Some(record), fifo, child: None, is_killed: false.into() },
            ))
        };
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        entries.filter_map(|entry| adopt_shim(&entry.path())).collect()
    }

    /// Passes `signals` to the shim, until it has exited.
    pub async fn wait_for_shim(&self, mut signals: UnboundedReceiver<ShimSignal>) {
        let Some(fifo) = &self.fifo else { return };
        let fifo = retry_until_open(|| pipe::Sender::from_owned_fd(fifo.try_clone()?)).await;
        let mut monitor = StopMonitor::new(self);
        loop {
            tokio::select! {
                _ = fifo.ready(Interest::ERROR) => return,
                () = tokio::time::sleep(STOP_CHECK_INTERVAL) => monitor.check_shim(),
                Some(signal) = signals.recv() => {
                    let _ = rustix::io::write(&fifo, &signal.encode());
                }
            }
        }
    }

    /// Returns the worker in the record. This leaves the offset of that file unchanged.
    fn read_worker(&self) -> Option<ProcessHandle> {
        let record = self.record.as_ref()?;
        let mut bytes = vec![0; record.metadata().ok()?.len() as usize];
        record.read_exact_at(&mut bytes, 0).ok()?;
        ProcessHandle::parse_record(&String::from_utf8_lossy(&bytes)).ok()?
    }

    /// An adopted shim is the parent of its worker, or else the process that reads its FIFO.
    fn find_process(&self) -> Option<ProcessHandle> {
        if let Some(pid) = self.child {
            return Some(ProcessHandle(ProcessStat::read(pid.as_raw_pid()).ok()??.identity));
        }
        let path =
            fs::read_link(format!("/proc/self/fd/{}", self.fifo.as_ref()?.as_raw_fd())).ok()?;
        let reads_fifo = |process: &ProcessHandle| {
            fs::read_link(format!("/proc/{}/fd/0", process.pid())).is_ok_and(|own| own == path)
        };
        let parent = self.read_worker().and_then(|worker| worker.find_parent());
        parent.filter(reads_fifo).or_else(|| {
            list_processes().into_iter().map(|stat| ProcessHandle(stat.identity)).find(reads_fifo)
        })
    }

    /// Returns whether the shim has an unread signal, or its worker has exited.
    fn has_pending_work(&self) -> bool {
        self.fifo.as_ref().is_some_and(|fifo| ioctl_fionread(fifo).is_ok_and(|count| count > 0))
            || self.read_worker().is_some_and(|worker| !worker.is_running())
    }

    /// Reaps the shim, which has exited, and returns what it appended to its record. This blocks.
    pub fn collect_exit(self) -> WorkerExit {
        if let Some(pid) = self.child {
            let reap_shim = move || _ = retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()));
            match self.is_killed.into_inner() {
                // Its debugger must collect the status first, and may never do so.
                true => drop(std::thread::Builder::new().spawn(reap_shim)),
                false => reap_shim(),
            }
        }
        let mut bytes = Vec::new();
        let _ = self.record.map(|mut record| record.read_to_end(&mut bytes));
        let record = String::from_utf8_lossy(&bytes);
        let Some(cause) = read_field(&record, CAUSE_KEY) else {
            // The shim was killed, and the worker with it, but not the descendants.
            kill_orphans(&record, self.fifo.is_some());
            return ExitCause::Unknown.into();
        };
        let output_tail = read_field(&record, TAIL_KEY).unwrap_or_default();
        WorkerExit { cause, output_tail }
    }
}

async fn retry_until_open<T>(open: impl Fn() -> io::Result<T>) -> T {
    loop {
        match open() {
            Ok(opened) => return opened,
            Err(error) => tracing::warn!(%error, "cannot watch a worker"),
        }
        tokio::time::sleep(POLLING.max_backoff).await;
    }
}

fn kill_orphans(record: &str, was_running: bool) -> Option<()> {
    let worker = ProcessHandle::parse_record(record).ok()??;
    let launch = ProcessRecord::<WorkerMetadata>::parse(record).ok()??.metadata.launch;
    // A later variable overrides an earlier one.
    let find_variable = |name| launch.environment.iter().rfind(|(other, _)| other == name);
    // In a group with spares there is no such assignment, and each start has its own socket.
    let identity =
        find_variable(environment::ASSIGNMENT).or(find_variable(environment::SHIM_SOCKET))?;
    let marker = [find_variable(environment::AGENT_SOCKET)?, identity];
    worker.kill_orphans(&marker.map(|(name, value)| (name.as_str(), value.as_str())), was_running);
    Some(())
}

fn read_field<T: DeserializeOwned>(record: &str, key: &str) -> Option<T> {
    serde_json::from_str(record.lines().find_map(|line| line.strip_prefix(key))?).ok()
}

/// Kills the workers of an agent that is not running, and waits until their descendants have ended.
pub fn kill_workers(directory: &DataDirectory) -> Result<(), AgentError> {
    let mut shims = Vec::new();
    for record in list_workers(directory.path())? {
        let shim = ShimHandle::open(directory, &record.metadata);
        shims.push(shim.map_err(AgentError::for_path(directory.path()))?);
    }
    let shims = shims.iter().filter_map(|shim| Some((shim, shim.fifo.as_ref()?)));
    for (_, fifo) in shims.clone() {
        let _ = rustix::io::write(fifo, &ShimSignal::Stop(StopSignal::Kill).encode());
    }
    let timeout = Timespec::try_from(POLLING.background_interval).ok();
    for (shim, fifo) in shims {
        let (mut descriptors, mut monitor) =
            ([PollFd::new(fifo, PollFlags::ERR)], StopMonitor::new(shim));
        while retry_on_intr(|| rustix::event::poll(&mut descriptors, timeout.as_ref())) == Ok(0) {
            monitor.check_shim();
        }
    }
    Ok(())
}
