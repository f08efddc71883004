//! The *programs* of a worker: the OS processes that open a stream. Exit code 0 of the worker does not show that
//! none was refused, signalled or killed, because a thread, a handler or a pipeline hides that.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use rustix::process::{Pid, PidfdFlags, RawPid, pidfd_open};
use tuplelog_protocol::job::ExitCause;

use super::events::wait_until_readable;

pub(super) struct ProgramMonitor {
    stream_count: u32,
    /// The process that the shim has started.
    pub worker_pid: RawPid,
    /// A pidfd of each program that has finished a stream, and the index of that stream.
    finished_programs: BTreeMap<RawPid, (OwnedFd, u32)>,
    is_stopped: bool,
    first_refusal: Option<ExitCause>,
}

impl ProgramMonitor {
    pub fn new(stream_count: u32) -> Self {
        Self {
            stream_count,
            worker_pid: 0,
            finished_programs: BTreeMap::new(),
            is_stopped: false,
            first_refusal: None,
        }
    }

    /// The program `pid` must be waiting for its reply, so that its id is not reused.
    pub fn record_finish(&mut self, pid: RawPid, stream_index: u32) {
        let pidfd = Pid::from_raw(pid).and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
        self.finished_programs.extend(pidfd.map(|pidfd| (pid, (pidfd, stream_index))));
    }

    /// Records that a handler of the program `pid` has received `signal`.
    pub fn record_signal(&mut self, pid: RawPid, signal: i32, has_open_stream: bool) {
        self.is_stopped |= has_open_stream || !self.may_be_end_of_pool(pid, signal);
    }

    pub fn record_refused_open(&mut self, stream_index: u32, reason: &str) {
        let reason = format!("an open was refused: {reason}");
        self.first_refusal.get_or_insert(ExitCause::StreamFailed { stream_index, reason });
    }

    /// Returns whether a program has handled a signal that asks it to stop.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Returns the failure of a program that was refused an open, or has not exited with 0 after its `finish`.
    pub fn find_failure(&self) -> Option<ExitCause> {
        self.first_refusal.clone().or_else(|| self.find_failed_exit())
    }

    fn find_failed_exit(&self) -> Option<ExitCause> {
        self.finished_programs.iter().find_map(|(&pid, &(ref pidfd, stream_index))| {
            if wait_until_readable([pidfd.as_fd()], Duration::ZERO) == [false] {
                let reason = format!(
                    "its OS process {pid} was still running when the command exited; wait for it"
                );
                return Some(ExitCause::StreamFailed { stream_index, reason });
            }
            let status = read_exit_status(pidfd).filter(|status| !status.success())?;
            match status.signal() {
                Some(signal) if self.may_be_end_of_pool(pid, signal) => None,
                Some(signal) => Some(ExitCause::Signal(signal)),
                None => status.code().map(ExitCause::Code),
            }
        })
    }

    /// A pool, such as that of Python's `multiprocessing`, sends SIGTERM to children whose work is complete.
    fn may_be_end_of_pool(&self, pid: RawPid, signal: i32) -> bool {
        signal == libc::SIGTERM && self.stream_count > 1 && pid != self.worker_pid
    }
}

/// Returns the status of a process that any parent has reaped. Linux keeps it from version 6.15.
fn read_exit_status(pidfd: &OwnedFd) -> Option<ExitStatus> {
    // SAFETY: zeros are a valid `pidfd_info`.
    let mut information: libc::pidfd_info = unsafe { std::mem::zeroed() };
    information.mask = libc::PIDFD_INFO_EXIT.into();
    // SAFETY: the request encodes the size of `information`.
    let result =
        unsafe { libc::ioctl(pidfd.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut information) };
    let has_status = result == 0 && information.mask & u64::from(libc::PIDFD_INFO_EXIT) != 0;
    has_status.then(|| ExitStatus::from_raw(information.exit_code))
}
