//! Keeps the sockets of a listening process from taking the descriptors that its files need.
//!
//! POSIX gives out the lowest free number. So a socket is kept only if its number leaves enough above
//! it, and the highest numbers stay free for files, whatever else the process has opened.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::OnceLock;

use rustix::process::{Resource, getrlimit};
use tuplelog_protocol::message::Role;

use crate::error::ConnectError;

/// More than the disk jobs, the logs and the scrapes of metrics have open at a time.
const FILE_COUNT: usize = 96;
/// What clients leave to the other sockets. These grow with the cluster, so a high limit leaves a
/// sixteenth instead.
const MIN_MARGIN_COUNT: usize = 256;

/// Set by the first listener. A process without one has no files of ours to protect.
static LIMIT: OnceLock<usize> = OnceLock::new();

/// What a socket is for. Each leaves some descriptors to those before it.
#[derive(Clone, Copy)]
pub(crate) enum SocketUse {
    Outgoing,
    /// It can run when no connection is admitted, to tell the cause of the refusal.
    Handshake,
    Connection(Role),
}

/// A socket would leave too few descriptors.
#[derive(Debug, thiserror::Error)]
#[error("the process is near its limit of {descriptor_limit} open files; raise `ulimit -n`")]
pub(crate) struct DescriptorShortage {
    pub descriptor_limit: usize,
}

impl From<DescriptorShortage> for io::Error {
    fn from(shortage: DescriptorShortage) -> Self {
        Self::other(shortage)
    }
}

/// Makes [`check_descriptor`] apply to this process, and returns its limit of descriptors.
pub(crate) fn reserve_descriptors() -> usize {
    *LIMIT.get_or_init(read_limit)
}

fn read_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |own| own as usize)
}

/// Returns the limit of descriptors of this process, if that has caused `error`.
pub(crate) fn find_exhausted_limit(error: &io::Error) -> Option<usize> {
    let is_shortage = error.get_ref().is_some_and(|cause| cause.is::<DescriptorShortage>());
    (is_shortage || error.raw_os_error() == Some(libc::EMFILE)).then(read_limit)
}

/// Fails if this process can open no file. A resolution of addresses then finds no server.
pub(crate) fn check_own_limit() -> Result<(), ConnectError> {
    match std::fs::File::open("/").map_err(ConnectError::from) {
        Err(error @ ConnectError::OwnDescriptorLimit { .. }) => Err(error),
        _ => Ok(()),
    }
}

/// Fails if `socket` must be closed instead of serving `socket_use`.
pub(crate) fn check_descriptor(
    socket: &impl AsRawFd,
    socket_use: SocketUse,
) -> Result<(), DescriptorShortage> {
    let Some(&limit) = LIMIT.get() else { return Ok(()) };
    let margin_count = (limit / 16).max(MIN_MARGIN_COUNT.min(limit / 4));
    let margin_quarter_count = match socket_use {
        SocketUse::Outgoing => 0,
        SocketUse::Handshake => 1,
        SocketUse::Connection(Role::Server) => 2,
        SocketUse::Connection(Role::Agent) => 3,
        SocketUse::Connection(Role::Client | Role::Reader | Role::Writer) => 4,
    };
    let kept_count = FILE_COUNT.min(limit / 4) + margin_count / 4 * margin_quarter_count;
    match (socket.as_raw_fd() as usize) < limit - kept_count {
        true => Ok(()),
        false => Err(DescriptorShortage { descriptor_limit: limit }),
    }
}
