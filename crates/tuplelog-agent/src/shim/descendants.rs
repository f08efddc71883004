//! Finds and kills the OS processes of a worker. All of them are descendants of its shim.

use rustix::process::{RawPid, getpid};

use super::CLEANUP_TIMEOUT;
use crate::process::{ProcessHandle, Signal};
use crate::procfs::{ProcessStat, list_process_trees};

/// Iterates over the descendants of this shim, each before its children.
pub(super) fn list_descendants() -> impl Iterator<Item = ProcessHandle> {
    let shim = getpid().as_raw_pid();
    list_process_trees(move |process| process.parent == shim).into_iter().map(ProcessHandle)
}

/// Kills every descendant so that none can react to the death of another.
pub(super) fn kill_all_at_once() {
    for signal in [Signal::STOP, Signal::KILL] {
        list_descendants().for_each(|process| process.send_signal(signal));
    }
}

/// Kills the ancestors in the worker of the programs `pid` and `other_pids`, and returns the program `pid`,
/// which is then a child of the shim. If a daemon has started it, as in a container, no descendant is known
/// to be its ancestor, so all are killed.
pub(super) fn kill_ancestors(
    pid: RawPid,
    other_pids: impl Iterator<Item = RawPid>,
) -> Option<ProcessHandle> {
    let Some(mut ancestors) = list_lineage(pid) else {
        kill_all_at_once();
        return None;
    };
    let program = ancestors.pop();
    for mut lineage in other_pids.filter_map(list_lineage) {
        lineage.pop();
        ancestors.extend(lineage.into_iter().filter(|other| other.pid() as RawPid != pid));
    }
    // A parent precedes its child, so it has SIGKILL pending before it can see that child end.
    ancestors.iter().for_each(|ancestor| ancestor.send_signal(Signal::KILL));
    // A dying parent could still reap the program.
    ancestors.iter().all(|ancestor| ancestor.wait_for_exit(CLEANUP_TIMEOUT));
    program
}

/// Returns the processes from a child of the shim down to `pid`, or `None` if that is no descendant.
fn list_lineage(mut pid: RawPid) -> Option<Vec<ProcessHandle>> {
    let mut lineage = Vec::new();
    while pid != getpid().as_raw_pid() {
        let process = ProcessStat::read(pid).ok()??;
        lineage.push(ProcessHandle(process.identity));
        pid = process.parent;
    }
    lineage.reverse();
    Some(lineage)
}
