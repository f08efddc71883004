//! Gives the agent, and a replacement while it starts, a larger share of a saturated machine.
//!
//! Linux shares a busy core equally among sessions. So a start that takes 25 ms takes 9 s among 350 other
//! workers. This raises the weight of a session, its *autogroup*, and changes no nice value of a thread,
//! so nothing is inherited. It needs root, and has no effect inside a cgroup of the CPU controller. See
//! `journal/recovery-priority.md`.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::Instant;

use nix::unistd::getsid;
use procfs::process::Process;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, getpid};
use rustix::thread::{CapabilitySet, capabilities, gettid};
use tuplelog_protocol::timing::{POLLING, SUPERVISION};

/// The weight of 87 ordinary sessions.
const RAISED_NICE: &[u8] = b"-20";
const NORMAL_NICE: &[u8] = b"0";

fn is_permitted() -> bool {
    // Without `SYS_ADMIN`, Linux limits the rate of changes, so it could refuse to end this one.
    let required = CapabilitySet::SYS_ADMIN | CapabilitySet::SYS_NICE;
    capabilities(None).is_ok_and(|sets| sets.effective.contains(required))
}

fn is_session_leader(pid: Pid) -> bool {
    // The session id is 0 if its leader is in another PID namespace, which a rustix `Pid` cannot hold.
    let session = nix::unistd::Pid::from_raw(pid.as_raw_pid());
    getsid(Some(session)) == Ok(session)
}

/// `setsid` changes the session before the autogroup, so a new session leader may still share that of this process.
fn has_own_autogroup(child: Pid) -> bool {
    let read_name = |pid: Pid| {
        let text = Process::new(pid.as_raw_pid()).ok()?.autogroup().ok()?;
        text.split(' ').next().map(String::from)
    };
    read_name(child).is_some_and(|name| Some(name) != read_name(getpid()))
}

/// Raises the priority of the session that `leader` leads, and returns whether that is permitted.
pub(crate) fn raise_priority(leader: Pid) -> bool {
    let is_permitted = is_permitted();
    // An agent that was started from a shell shares the session of that.
    if is_permitted && is_session_leader(leader) {
        set_session_nice(leader, RAISED_NICE);
    }
    is_permitted
}

/// Runs `spawn`, which starts a child in a new session, and raises that session meanwhile if `is_urgent`.
///
/// A new session has the normal weight, and `spawn` blocks until the `exec`. Neither the child nor the calling
/// thread could prevent a wait of seconds behind the sessions that are already raised, so another thread does.
pub(crate) fn spawn_with_priority<T>(is_urgent: bool, spawn: impl FnOnce() -> T) -> T {
    if !is_urgent || !is_permitted() {
        return spawn();
    }
    let thread = Process::myself().and_then(|own| own.task_from_tid(gettid().as_raw_pid())).ok();
    let list_children = || thread.as_ref()?.children().ok();
    let Some(earlier_children) = list_children() else { return spawn() };
    let (sender, completion) = channel::<()>();
    let raise_child = move || {
        while completion.recv_timeout(POLLING.thread_interval) == Err(RecvTimeoutError::Timeout) {
            let children = list_children().unwrap_or_default();
            // The kernel appends each child to the list.
            let child = children.last().filter(|pid| !earlier_children.contains(pid));
            let child = child.and_then(|&pid| Pid::from_raw(pid.cast_signed()));
            if let Some(child) = child.filter(|&child| has_own_autogroup(child)) {
                return set_session_nice(child, RAISED_NICE);
            }
        }
    };
    thread::scope(|scope| {
        // Without the thread, the start is only slower.
        let _ = thread::Builder::new().spawn_scoped(scope, raise_child);
        let output = spawn();
        drop(sender);
        output
    })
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
            self.ends_at = Some(Instant::now() + SUPERVISION.priority_duration);
        }
    }

    /// Starts the duration of a raised priority again. A cold standby has spent it asleep.
    pub fn extend(&mut self) {
        self.ends_at = self.ends_at.map(|_| Instant::now() + SUPERVISION.priority_duration);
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

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn session_of_a_child_is_raised_before_its_spawn_returns() {
        let has_autogroups = std::fs::exists("/proc/self/autogroup").unwrap();
        if !is_permitted()
            || !has_autogroups
            || !std::fs::exists("/proc/thread-self/children").unwrap()
        {
            return;
        }
        let script = "until grep -q 'nice -' /proc/self/autogroup; do sleep 0.01; done";
        let mut command = Command::new("setsid");
        command.args(["timeout", "60", "sh", "-c", script]).stdin(Stdio::null());
        assert!(spawn_with_priority(true, || command.status()).unwrap().success());
    }
}
