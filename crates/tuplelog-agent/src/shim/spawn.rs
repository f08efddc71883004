//! Starts the process of a shim, in a session of its own.
//!
//! Linux shares the processors equally among sessions (autogroups). On a saturated machine, a shim
//! in the session of its agent would start on a fraction of one share, and delay the agent too.
//! `std::process::Command` can create a session only by `fork`, which stalls every thread of the agent.

use std::ffi::{CString, OsString};
use std::fs::File;
use std::net::TcpListener;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStringExt;
use std::{env, io};

use nix::spawn::{PosixSpawnAttr, PosixSpawnFileActions, PosixSpawnFlags, posix_spawn};
use rustix::process::Pid;
use tuplelog_protocol::job::environment;

use super::{EAGER_COMMIT_VARIABLE, SHIM_SUBCOMMAND};
use crate::watchdog::Watchdog;

const WATCHDOG_DESCRIPTOR: RawFd = 3;
const GANG_SOCKET_DESCRIPTOR: RawFd = 4;

/// Takes the watchdog that this shim has inherited. Call it once.
pub(super) fn take_watchdog() -> io::Result<Watchdog> {
    take_descriptor(WATCHDOG_DESCRIPTOR).map(Watchdog)
}

/// Takes the listening socket that the shim of a gang has inherited. Call it once, and only in such a shim.
pub(super) fn take_gang_socket() -> io::Result<OwnedFd> {
    take_descriptor(GANG_SOCKET_DESCRIPTOR)
}

/// Keeps the worker from inheriting the descriptor.
fn take_descriptor(number: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: `spawn_process` has opened the descriptor, and nothing else in a shim uses it.
    let descriptor = unsafe { OwnedFd::from_raw_fd(number) };
    rustix::io::fcntl_setfd(&descriptor, rustix::io::FdFlags::CLOEXEC)?;
    Ok(descriptor)
}

/// Starts a shim with `fifo` as its standard input, `record` as its standard output, and the other
/// arguments as the next descriptors. The caller must reap it.
pub(super) fn spawn_process(
    fifo: &File,
    record: &File,
    watchdog: &Watchdog,
    gang_socket: Option<&TcpListener>,
) -> io::Result<Pid> {
    let null = File::options().write(true).open("/dev/null")?;
    let mut actions = PosixSpawnFileActions::init()?;
    for (descriptor, file) in (0..).zip([fifo, record, &null]) {
        actions.add_dup2(file.as_raw_fd(), descriptor)?;
    }
    actions.add_dup2(watchdog.0.as_raw_fd(), WATCHDOG_DESCRIPTOR)?;
    if let Some(socket) = gang_socket {
        actions.add_dup2(socket.as_raw_fd(), GANG_SOCKET_DESCRIPTOR)?;
    }
    let mut attributes = PosixSpawnAttr::init()?;
    attributes.set_flags(PosixSpawnFlags::from_bits_retain(libc::POSIX_SPAWN_SETSID.into()))?;
    let arguments = [c"tuplelog".into(), CString::new(SHIM_SUBCOMMAND)?];
    let variables = list_variables()?;
    // This path works even after an upgrade has replaced the executable.
    let pid = posix_spawn("/proc/self/exe", &actions, &attributes, &arguments, &variables)?;
    Pid::from_raw(pid.as_raw()).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

fn list_variables() -> io::Result<Vec<CString>> {
    let removed_names = [
        environment::READ_ONLY_REPLAY,
        environment::EARLY_START,
        environment::MACHINE_COUNT,
        environment::LAUNCHED_MACHINE_INDEX,
        EAGER_COMMIT_VARIABLE,
    ];
    let format_variable = |(name, value): (OsString, OsString)| {
        Ok(CString::new([name.into_vec(), value.into_vec()].join(&b'='))?)
    };
    env::vars_os()
        .filter(|(name, _)| !removed_names.iter().any(|removed| name == removed))
        .chain([(EAGER_COMMIT_VARIABLE.into(), "0".into())])
        .map(format_variable)
        .collect()
}
