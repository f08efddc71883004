//! Reads the exit status of an MPI launcher, which a pipeline or a script may discard.
//!
//! Only that status shows the failure of a rank without a stream. The statuses of the ranks would not do, because
//! `MPI_Abort` with code 0 is a success that kills them.

use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use rustix::process::{Pid, PidfdFlags, RawPid, getpid, pidfd_open};

use crate::procfs::{Identity, ProcessStat, iterate_ancestors};

/// Without a suffix, such as that of `mpiexec.hydra`.
const LAUNCHER_NAMES: [&str; 4] = ["mpiexec", "mpirun", "orterun", "prterun"];

pub(super) struct Launcher {
    identity: Identity,
    pidfd: OwnedFd,
    /// Whether it descends from the shim. Another, such as the launcher of the agent, outlives the worker.
    is_in_worker: bool,
}

impl Launcher {
    /// Returns `None` unless the OS process `pid` is a launcher.
    pub fn open(pid: RawPid) -> Option<Self> {
        let name = std::fs::read_to_string(format!("/proc/{pid}/comm")).ok()?;
        let pid = Pid::from_raw(pid).filter(|_| {
            name.split(['.', '\n']).next().is_some_and(|stem| LAUNCHER_NAMES.contains(&stem))
        })?;
        let identity = ProcessStat::read(pid.as_raw_pid()).ok()??.identity;
        let shim_pid = getpid().as_raw_pid();
        let is_in_worker = iterate_ancestors(&pid.as_raw_pid()).any(|other| other == shim_pid);
        Some(Self { identity, pidfd: pidfd_open(pid, PidfdFlags::empty()).ok()?, is_in_worker })
    }

    pub fn is_running_in_worker(&self) -> bool {
        self.is_in_worker && self.read_stat().is_some_and(|stat| !stat.has_exited)
    }

    /// Returns `None` while it runs, and before Linux 6.15 also once its parent has reaped it.
    pub fn read_exit_status(&self) -> Option<ExitStatus> {
        // `/proc` is first, because the pidfd gets the status before the zombie disappears there.
        match self.read_stat() {
            Some(stat) => stat.wait_status.filter(|_| stat.has_exited).map(ExitStatus::from_raw),
            None => self.read_reaped_status(),
        }
    }

    fn read_stat(&self) -> Option<ProcessStat> {
        let stat = ProcessStat::read(self.identity.pid.as_raw_pid()).ok()?;
        stat.filter(|stat| stat.identity == self.identity)
    }

    fn read_reaped_status(&self) -> Option<ExitStatus> {
        let mask = u64::from(libc::PIDFD_INFO_EXIT);
        // SAFETY: zeros are a valid `pidfd_info`, and the request has the size of that type.
        let (result, info) = unsafe {
            let mut info: libc::pidfd_info = std::mem::zeroed();
            info.mask = mask;
            (libc::ioctl(self.pidfd.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info), info)
        };
        (result == 0 && info.mask & mask != 0).then(|| ExitStatus::from_raw(info.exit_code))
    }
}
