//! Finds and kills the OS processes of a worker. All of them are descendants of its shim.

use std::collections::HashSet;

use rustix::process::{RawPid, getpid, kill_process};
use tuplelog_protocol::job::environment;
use tuplelog_protocol::timing::SUPERVISION;

use crate::process::{ProcessHandle, Signal};
use crate::procfs::{ProcessStat, has_variables, list_process_trees, read_variable};

fn read_descendants() -> Vec<ProcessStat> {
    let shim = getpid().as_raw_pid();
    list_process_trees(move |process| process.parent == shim)
}

/// Iterates over the descendants of this shim, each before its children.
pub(super) fn list_descendants() -> impl Iterator<Item = ProcessHandle> {
    read_descendants().into_iter().map(|process| ProcessHandle(process.identity))
}

/// Kills every descendant of this OS process so that none can react to the death of another.
pub fn kill_all_at_once() {
    for signal in [Signal::STOP, Signal::KILL] {
        list_descendants().for_each(|process| process.send_signal(signal));
    }
}

/// Like [`kill_all_at_once`], for the OS processes that were started with `value` in the variable `name`, their
/// descendants, and at last this one.
pub fn kill_processes_with_variable(name: &str, value: &str) -> ! {
    for signal in [Signal::STOP, Signal::KILL] {
        let processes =
            list_process_trees(|process| has_variables(process.identity.pid, &[(name, value)]));
        for process in processes.iter().filter(|process| process.identity.pid != getpid()) {
            ProcessHandle(process.identity).send_signal(signal);
        }
    }
    let _ = kill_process(getpid(), Signal::KILL);
    // The first process of a container ignores its own signal.
    std::process::abort()
}

/// Lists the other OS processes that were started with `value` in the variable `name`. The variables of one that has
/// not completed an `exec` may be about to change. A later orphan of the worker that shows none of the worker's
/// variables counts too: it has cleared them, or overwritten them with a title.
pub fn list_processes_with_variable(name: &str, value: &str) -> Vec<RawPid> {
    let Ok(Some(own)) = ProcessStat::read(getpid().as_raw_pid()) else { return Vec::new() };
    let leader = ProcessStat::read(own.session).ok().flatten();
    let shim_pid = leader.map(|leader| leader.parent).filter(|&pid| super::is_shim(pid));
    let is_anonymous_orphan = |process: &ProcessStat| {
        Some(process.parent) == shim_pid
            && process.identity.start_ticks > own.identity.start_ticks
            && read_variable(process.identity.pid.as_raw_pid(), environment::SHIM_SOCKET).is_none()
    };
    let processes = list_process_trees(|process| {
        // The shim is the parent of the session leader, and of every orphan, also after a `setsid`.
        let is_in_worker = process.session == own.session
            || leader.is_some_and(|leader| process.parent == leader.parent);
        process.identity.start_ticks >= own.identity.start_ticks
            && process.identity != own.identity
            && (is_in_worker && !process.has_completed_exec
                || is_anonymous_orphan(process)
                || has_variables(process.identity.pid, &[(name, value)]))
    });
    let others = processes.iter().filter(|process| process.identity != own.identity);
    others.map(|process| process.identity.pid.as_raw_pid()).collect()
}

/// Kills what could start a next stage after the exit of the program `pid`, or of a rank beside it: every
/// descendant that has a child, except the programs of `stream_pids` and their own descendants. A filter such
/// as `| tee log` has none, and still copies the output. A machine of a gang may have no program, and keeps its
/// launch server.
///
/// Returns the child of the shim whose exit now ends the worker. If a daemon has started it, as in a container, its
/// ancestors are unknown, and all descendants are killed.
pub(super) fn kill_scripts(
    pid: Option<RawPid>,
    stream_pids: impl Iterator<Item = RawPid>,
    launch_server_pid: Option<RawPid>,
) -> Option<ProcessHandle> {
    let descendants = read_descendants();
    let get_pid = |process: &ProcessStat| process.identity.pid.as_raw_pid();
    let program = descendants.iter().find(|process| Some(get_pid(process)) == pid);
    if pid.is_some() && program.is_none() {
        kill_all_at_once();
        return None;
    }
    let mut parent_pids = HashSet::<_>::from_iter(descendants.iter().map(|process| process.parent));
    parent_pids.retain(|&parent| Some(parent) != launch_server_pid);
    let mut spared_pids = HashSet::<_>::from_iter(stream_pids);
    let mut scripts = Vec::new();
    for process in &descendants {
        if spared_pids.contains(&get_pid(process)) || spared_pids.contains(&process.parent) {
            spared_pids.insert(get_pid(process));
        } else if parent_pids.contains(&get_pid(process)) {
            scripts.push(ProcessHandle(process.identity));
        }
    }
    // A parent precedes its child, so it has SIGKILL pending before it can see that child end.
    scripts.iter().for_each(|script| script.send_signal(Signal::KILL));
    // A dying parent could still reap the program.
    scripts.iter().all(|script| script.wait_for_exit(SUPERVISION.cleanup_timeout));
    // The parent of the program may have another stream, and then ends the worker itself.
    let mut outermost = program?;
    while spared_pids.contains(&outermost.parent) {
        outermost = descendants.iter().find(|process| get_pid(process) == outermost.parent)?;
    }
    (Some(outermost.parent) != launch_server_pid).then_some(ProcessHandle(outermost.identity))
}
