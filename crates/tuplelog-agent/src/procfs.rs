//! Reads the processes of this machine from `/proc`.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::path::Path;
use std::{fs, io};

use procfs::FromRead;
use procfs::process::{FDTarget, Process, Stat, StatFlags};
use rustix::io::Errno;
use rustix::process::{Pid, RawPid};

/// Identifies a process within one boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub pid: Pid,
    pub start_ticks: u64,
}

/// A part of `/proc/PID/stat`.
#[derive(Clone, Copy, Debug)]
pub struct ProcessStat {
    pub identity: Identity,
    pub parent: RawPid,
    pub session: RawPid,
    /// Whether it is a zombie. The main thread can be one while other threads still hold its files.
    pub has_exited: bool,
    /// The wait status of a zombie. It is 0 for a reader that may not trace the process.
    pub wait_status: Option<i32>,
    /// Whether a signal or a debugger has stopped it.
    pub is_stopped: bool,
    /// Whether its main thread runs, or waits for a processor.
    pub is_runnable: bool,
    /// Whether it has called `exec`, and the kernel has mapped the program. Until then `startcode` is 0.
    pub has_completed_exec: bool,
}

impl ProcessStat {
    pub fn parse(text: &str) -> Option<Self> {
        // A record may end anywhere in this line, and `procfs` panics if that is right after the name.
        let text = Some(text).filter(|text| !text.trim_end().ends_with(')'))?;
        let stat = Stat::from_read(text.as_bytes()).ok()?;
        Some(Self {
            identity: Identity { pid: Pid::from_raw(stat.pid)?, start_ticks: stat.starttime },
            parent: stat.ppid,
            session: stat.session,
            has_exited: matches!(stat.state, 'Z' | 'X') && stat.num_threads <= 1,
            wait_status: stat.exit_code,
            is_stopped: matches!(stat.state, 'T' | 't'),
            is_runnable: stat.state == 'R',
            has_completed_exec: stat.startcode != 0
                && stat.flags & StatFlags::PF_FORKNOEXEC.bits() == 0,
        })
    }

    /// Returns `None` if no process has the id `pid`.
    pub fn read(pid: RawPid) -> io::Result<Option<Self>> {
        let text = read_if_present(Path::new(&format!("/proc/{pid}/stat")))?;
        Ok(text.as_deref().and_then(Self::parse))
    }
}

/// Returns whether a signal or a debugger has stopped a descendant of `pid`.
///
/// Unlike [`list_process_trees`], it may miss a process that is just starting, but reads only this tree.
/// All shims of a machine call it at once when their agent is late.
pub fn has_stopped_descendant(pid: RawPid) -> bool {
    let threads = Process::new(pid).and_then(|process| process.tasks()).into_iter().flatten();
    let mut children = threads.flatten().flat_map(|thread| thread.children().unwrap_or_default());
    children.any(|child| {
        matches!(ProcessStat::read(child as RawPid), Ok(Some(process)) if process.is_stopped)
            || has_stopped_descendant(child as RawPid)
    })
}

pub fn iterate_ancestors(pid: &RawPid) -> impl Iterator<Item = RawPid> + use<> {
    let read_parent = |&pid: &RawPid| Some(ProcessStat::read(pid).ok()??.parent);
    std::iter::successors(read_parent(pid), read_parent)
}

pub fn list_processes() -> Vec<ProcessStat> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter_map(|pid| ProcessStat::read(pid).ok()?).collect()
}

/// Lists the running processes that satisfy `is_root`, and their descendants, each before its children.
pub fn list_process_trees(is_root: impl Fn(&ProcessStat) -> bool) -> Vec<ProcessStat> {
    let mut others = list_processes();
    let mut generation: Vec<_> = others.extract_if(.., |process| is_root(process)).collect();
    let mut members = Vec::new();
    while !generation.is_empty() {
        let parents: HashSet<RawPid> =
            generation.iter().map(|process| process.identity.pid.as_raw_pid()).collect();
        members.append(&mut generation);
        generation.extend(others.extract_if(.., |process| parents.contains(&process.parent)));
    }
    members.retain(|process| !process.has_exited);
    members
}

/// Returns whether the process `pid` was started with all of `variables`.
pub fn has_variables(pid: Pid, variables: &[(&str, &str)]) -> bool {
    let environment =
        Process::new(pid.as_raw_pid()).and_then(|process| process.environ()).unwrap_or_default();
    variables.iter().all(|(name, value)| {
        environment.get(OsStr::new(name)).is_some_and(|actual| actual == value)
    })
}

/// Returns the value of the variable `name` with which the process `pid` was started.
pub fn read_variable(pid: RawPid, name: &str) -> Option<String> {
    Process::new(pid).ok()?.environ().ok()?.remove(OsStr::new(name))?.into_string().ok()
}

/// Returns whether the process `pid` was started with one of `names`, and has not inherited it from this one.
pub fn has_other_variable(pid: RawPid, names: &[&str]) -> bool {
    let environment = Process::new(pid).and_then(|process| process.environ()).unwrap_or_default();
    names.iter().any(|name| {
        let value = environment.get(OsStr::new(name));
        value.is_some() && value != std::env::var_os(name).as_ref()
    })
}

/// Returns whether the standard input of the process `pid` is a pipe.
pub fn is_reading_pipe(pid: u32) -> bool {
    let input = Process::new(pid as RawPid).and_then(|process| process.fd_from_fd(0));
    input.is_ok_and(|input| matches!(input.target, FDTarget::Pipe(_)))
}

pub fn read_boot_id() -> io::Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim_end().to_owned())
}

/// Returns the text of a file, or `None` if the file or its process does not exist.
pub fn read_if_present(path: &Path) -> io::Result<Option<String>> {
    match fs::read(path) {
        Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into_owned())),
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOENT | Errno::SRCH)) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}
