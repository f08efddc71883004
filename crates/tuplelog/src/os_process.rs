//! The identity, the ancestors and the children of OS processes, from `/proc`.

use std::fs;

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};

/// Reused process ids could form a cycle during the search.
const MAX_ANCESTOR_COUNT: usize = 256;
/// The index of `starttime` among the fields of `/proc/PID/stat` that follow the command name.
const START_TIME_INDEX: usize = 19;

/// An OS process. A later one with the same pid is not equal to it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OsProcess {
    pub pid: u32,
    /// In clock ticks since the boot. `None` if `/proc` does not show the process.
    start_time: Option<u64>,
}

impl OsProcess {
    pub fn from_pid(pid: u32) -> Self {
        Self { pid, start_time: read_start_time(pid) }
    }

    pub fn is_running(self) -> bool {
        Pid::from_raw(self.pid.cast_signed())
            .is_some_and(|pid| test_kill_process(pid) != Err(Errno::SRCH))
            && (self.start_time.zip(read_start_time(self.pid)))
                .is_none_or(|(recorded_time, current_time)| recorded_time == current_time)
    }
}

fn read_start_time(pid: u32) -> Option<u64> {
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let stat = String::from_utf8_lossy(&stat);
    stat.rsplit_once(')')?.1.split_whitespace().nth(START_TIME_INDEX)?.parse().ok()
}

fn read_parent_pid(pid: &str) -> Option<u32> {
    let status = fs::read(format!("/proc/{pid}/status")).ok()?;
    (String::from_utf8_lossy(&status).lines())
        .find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
}

/// Iterates over the pids of the ancestors of this OS process, its parent first.
pub(crate) fn iter_ancestor_pids() -> impl Iterator<Item = u32> {
    std::iter::successors(read_parent_pid("self"), |pid| read_parent_pid(&pid.to_string()))
        .take(MAX_ANCESTOR_COUNT)
}

/// Lists the children of every thread of this OS process. A kernel without `CONFIG_PROC_CHILDREN` shows none.
pub(crate) fn list_children() -> Vec<OsProcess> {
    let mut children = Vec::new();
    for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let pids = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        children.extend(pids.split_whitespace().flat_map(str::parse).map(OsProcess::from_pid));
    }
    children
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_whose_pid_was_reused_is_not_running() {
        let current = OsProcess::from_pid(std::process::id());
        let earlier = OsProcess { start_time: Some(current.start_time.unwrap() - 1), ..current };
        assert!(current.is_running() && !earlier.is_running());
    }
}
