//! Gives the agent, and a replacement while it starts, a larger share of a saturated machine.
//!
//! Linux shares a busy core equally among sessions. So a start that takes 25 ms takes 9 s among 350 other
//! workers. This raises the weight of a session, its *autogroup*, and changes no nice value of a thread,
//! so nothing is inherited. It needs root, and has no effect inside a cgroup of the CPU controller. See
//! `journal/recovery-priority.md`.

use std::time::{Duration, Instant};

use nix::unistd::getsid;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, getpid};
use rustix::thread::{CapabilitySet, capabilities};

/// The weight of 28 ordinary sessions.
const RAISED_NICE: &[u8] = b"-15";
const NORMAL_NICE: &[u8] = b"0";
/// It bounds the effect on other processes. A replacement that is not done by then is slowed again.
const DURATION: Duration = Duration::from_secs(5);

/// Raises the priority of the session that `leader` leads, and returns whether that is permitted.
pub(crate) fn raise_priority(leader: Pid) -> bool {
    // Without `SYS_ADMIN`, Linux limits the rate of changes, so it could refuse to end this one.
    let required = CapabilitySet::SYS_ADMIN | CapabilitySet::SYS_NICE;
    let is_permitted = capabilities(None).is_ok_and(|sets| sets.effective.contains(required));
    // An agent that was started from a shell shares the session of that.
    // The session id is 0 if its leader is in another PID namespace, which a rustix `Pid` cannot hold.
    let session = nix::unistd::Pid::from_raw(leader.as_raw_pid());
    if is_permitted && getsid(Some(session)) == Ok(session) {
        set_session_nice(leader, RAISED_NICE);
    }
    is_permitted
}

/// Raises the priority of a session that the caller has just created. It is async-signal-safe.
pub(crate) fn raise_priority_after_fork() {
    write_nice(c"/proc/self/autogroup", RAISED_NICE);
}

/// The raised priority of a shim and its worker.
#[derive(Default)]
pub(crate) struct RecoveryPriority {
    ends_at: Option<Instant>,
}

impl RecoveryPriority {
    /// Raises the priority of this shim, and of `worker` if that has started.
    pub fn raise(&mut self, worker: Option<Pid>) {
        if worker.into_iter().chain([getpid()]).all(raise_priority) {
            self.ends_at = Some(Instant::now() + DURATION);
        }
    }

    /// Starts the duration of a raised priority again. A cold standby has spent it asleep.
    pub fn extend(&mut self) {
        self.ends_at = self.ends_at.map(|_| Instant::now() + DURATION);
    }

    pub fn is_raised(&self) -> bool {
        self.ends_at.is_some()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.ends_at
    }

    /// Ends the priority if that is due.
    pub fn handle_timeout(&mut self, worker: Pid) {
        if self.ends_at.take_if(|ends_at| *ends_at <= Instant::now()).is_some() {
            [worker, getpid()].into_iter().for_each(|pid| set_session_nice(pid, NORMAL_NICE));
        }
    }
}

fn set_session_nice(pid: Pid, nice: &[u8]) {
    write_nice(format!("/proc/{}/autogroup", pid.as_raw_pid()), nice);
}

/// A failure means that the kernel has no autogroups, or that the process has exited.
fn write_nice(path: impl rustix::path::Arg, nice: &[u8]) {
    let file = rustix::fs::open(path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
    let _ = file.and_then(|file| rustix::io::write(file, nice));
}
