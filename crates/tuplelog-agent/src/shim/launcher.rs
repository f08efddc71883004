//! Reads the exit status of an MPI launcher, which a pipeline or a script may discard.
//!
//! Only that status shows the failure of a rank without a stream. The statuses of the ranks would not do, because
//! `MPI_Abort` with code 0 is a success that kills them.

use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use rustix::process::{Pid, PidfdFlags, RawPid, pidfd_open};

/// Without a suffix, such as that of `mpiexec.hydra`.
const LAUNCHER_NAMES: [&str; 4] = ["mpiexec", "mpirun", "orterun", "prterun"];

pub(super) struct Launcher(OwnedFd);

impl Launcher {
    /// Returns `None` unless the OS process `pid` is a launcher.
    pub fn open(pid: RawPid) -> Option<Self> {
        let name = std::fs::read_to_string(format!("/proc/{pid}/comm")).ok()?;
        let pid = Pid::from_raw(pid).filter(|_| {
            name.split(['.', '\n']).next().is_some_and(|stem| LAUNCHER_NAMES.contains(&stem))
        })?;
        pidfd_open(pid, PidfdFlags::empty()).ok().map(Self)
    }

    /// Returns `None` until its parent has reaped it, and always before Linux 6.15.
    pub fn read_exit_status(&self) -> Option<ExitStatus> {
        let mask = u64::from(libc::PIDFD_INFO_EXIT);
        // SAFETY: zeros are a valid `pidfd_info`, and the request has the size of that type.
        let (result, info) = unsafe {
            let mut info: libc::pidfd_info = std::mem::zeroed();
            info.mask = mask;
            (libc::ioctl(self.0.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info), info)
        };
        (result == 0 && info.mask & mask != 0).then(|| ExitStatus::from_raw(info.exit_code))
    }
}
