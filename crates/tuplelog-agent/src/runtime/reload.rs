//! Replaces the program of an agent with `exec`. Its workers, its watchdog and its peer checkpoints stay.
//!
//! To the cluster this is a crash and a fast restart, so the successor adopts the workers as after one.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{WaitOptions, getpid, waitpid};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use tuplelog_protocol::codec;
use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader};
use tuplelog_transport::SharedBytes;

use crate::procfs::list_processes;
use crate::watchdog::Watchdog;

/// Sets `AgentOptions::inherited_state`. Release 0.8.0 refuses it and exits, instead of leaking the descriptors.
const OPTION_PREFIX: &str = "--inherited-state=";

/// The contents of the file that this option names. It passes between releases, as a message does.
#[derive(Debug, Serialize, Deserialize)]
enum Inheritance {
    Descriptors { watchdog: RawFd, copies: Vec<(CopyHeader, RawFd)> },
}

/// Runs the command line of this process again, and so the program that is now installed. Returns only an error.
/// No other thread may start a process meanwhile.
pub(super) fn exec_successor(
    watchdog: &Watchdog,
    copies: &[CheckpointCopy<SharedBytes>],
) -> io::Result<std::convert::Infallible> {
    let pass_copy =
        |copy: &CheckpointCopy<SharedBytes>| Ok((copy.header, pass_descriptor(copy.data.as_fd())?));
    let inheritance = Inheritance::Descriptors {
        watchdog: pass_descriptor(watchdog.as_fd())?,
        copies: copies.iter().map(pass_copy).collect::<io::Result<_>>()?,
    };
    let mut file = File::from(memfd_create("tuplelog-inheritance", MemfdFlags::CLOEXEC)?);
    file.write_all(&codec::encode(&inheritance))?;
    let mut arguments = std::env::args_os();
    Err(Command::new(arguments.next().ok_or(io::ErrorKind::NotFound)?)
        .args(arguments.filter(|argument| !argument.to_string_lossy().starts_with(OPTION_PREFIX)))
        .arg(format!("{OPTION_PREFIX}{}", pass_descriptor(file.as_fd())?))
        .exec())
}

/// Returns a duplicate that survives `exec`. Two copies may share a file, and each needs its own.
fn pass_descriptor(descriptor: BorrowedFd<'_>) -> io::Result<RawFd> {
    let duplicate = std::mem::ManuallyDrop::new(rustix::io::dup(descriptor)?);
    Ok(duplicate.as_raw_fd())
}

/// Takes what [`exec_successor`] has passed with the file `state`. Call it once, before any process is started.
pub(super) fn take_inheritance(
    state: RawFd,
) -> io::Result<(Watchdog, Vec<CheckpointCopy<SharedBytes>>)> {
    let (mut file, mut bytes) = (File::from(take_descriptor(state)?), Vec::new());
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    let Inheritance::Descriptors { watchdog, copies } =
        codec::decode(&bytes.into()).map_err(io::Error::other)?;
    let take_copy = |(header, descriptor): (CopyHeader, _)| {
        let data = SharedBytes::map_descriptor(
            take_descriptor(descriptor)?,
            header.length as usize,
            None,
        )?;
        Ok(CheckpointCopy { header, data })
    };
    let copies = copies.into_iter().map(take_copy).collect::<io::Result<_>>()?;
    Ok((Watchdog(take_descriptor(watchdog)?), copies))
}

fn take_descriptor(number: RawFd) -> io::Result<OwnedFd> {
    std::fs::symlink_metadata(format!("/proc/self/fd/{number}"))?;
    // SAFETY: the descriptor is open, and the predecessor has created it for this one use.
    let descriptor = unsafe { OwnedFd::from_raw_fd(number) };
    fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
    Ok(descriptor)
}

/// Spawns the task that reaps the shims of the predecessors, which are children of this process. Call it before any
/// process is started.
pub(super) fn reap_inherited_shims() -> io::Result<()> {
    let mut exits = signal(SignalKind::child())?;
    let children =
        list_processes().into_iter().filter(|process| process.parent == getpid().as_raw_pid());
    let mut pids = Vec::from_iter(children.map(|process| process.identity.pid));
    tokio::spawn(async move {
        while !pids.is_empty() {
            pids.retain(|&pid| matches!(waitpid(Some(pid), WaitOptions::NOHANG), Ok(None)));
            exits.recv().await;
        }
    });
    Ok(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn inheritance_is_compatible() {
        tuplelog_wire_fixture::assert_compatible::<super::Inheritance>("inheritance");
    }
}
