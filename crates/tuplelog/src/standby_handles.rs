//! What the handles of one standby know of each other. Any of them can promote the whole worker.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use tuplelog_session::Session;

use crate::agent_directory::is_promoted;
use crate::session_driver::print_warning;

/// How long [`end_standby`] waits for the shim, which a container may hide the request from.
const KILL_TIMEOUT: Duration = Duration::from_secs(10);
const PROMOTION_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// The number of sessions of this OS process for which [`Session::is_standby_behind_log`] holds.
static REPLAYING_COUNT: AtomicUsize = AtomicUsize::new(0);
/// The OS process whose sessions that counts.
static COUNTING_PID: AtomicU32 = AtomicU32::new(0);

/// The part of one session in [`REPLAYING_COUNT`].
#[derive(Default)]
pub(crate) struct ReplayRegistration {
    is_counted: bool,
}

impl ReplayRegistration {
    /// Publishes whether `session` replays, and tells it whether any handle does.
    pub fn update_session(&mut self, session: &mut Session) {
        self.set_counted(session.is_standby_behind_log());
        if session.is_standby() {
            session.set_worker_replaying(REPLAYING_COUNT.load(Ordering::Relaxed) > 0);
        }
    }

    fn set_counted(&mut self, is_counted: bool) {
        match (std::mem::replace(&mut self.is_counted, is_counted), is_counted) {
            (false, true) => _ = REPLAYING_COUNT.fetch_add(1, Ordering::Relaxed),
            (true, false) => _ = REPLAYING_COUNT.fetch_sub(1, Ordering::Relaxed),
            _ => {}
        }
    }
}

impl Drop for ReplayRegistration {
    fn drop(&mut self) {
        self.set_counted(false);
    }
}

/// The child of a fork never drives or drops the sessions of its parent.
fn reset_inherited_count(count: &AtomicUsize, owner_pid: &AtomicU32, pid: u32) {
    if owner_pid.swap(pid, Ordering::Relaxed) != pid {
        count.store(0, Ordering::Relaxed);
    }
}

/// Must precede each open. The lock keeps another open from counting its session before the reset.
pub(crate) fn prepare_open() {
    static LOCK: Mutex<()> = Mutex::new(());
    let _fork_guard = crate::defer_fork();
    let _guard = LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    reset_inherited_count(&REPLAYING_COUNT, &COUNTING_PID, std::process::id());
}

/// Makes the shim kill the whole standby, by extending `standby_path`. An error would end only one
/// thread or program, and the others could be promoted without its work. Returns only after a promotion.
pub(crate) fn end_standby(standby_path: &Path, cause: &str) {
    print_warning(&format!("this standby ends before its promotion, because {cause}"));
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let file = File::options().write(true).custom_flags(flags).open(standby_path);
    let _ = file.and_then(|file| file.set_len(1));
    let deadline = Instant::now() + KILL_TIMEOUT;
    while !is_promoted(standby_path) {
        if Instant::now() >= deadline {
            // SAFETY: `_exit` runs no code of the program, which could finish its process.
            unsafe { libc::_exit(libc::EXIT_FAILURE) }
        }
        std::thread::sleep(PROMOTION_CHECK_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn child_of_a_fork_does_not_count_the_replays_of_its_parent() {
        let (count, owner_pid) = (AtomicUsize::new(1), AtomicU32::new(7));
        for (pid, expected_count) in [(7, 1), (8, 0)] {
            reset_inherited_count(&count, &owner_pid, pid);
            assert_eq!(count.load(Ordering::Relaxed), expected_count);
        }
    }
}
