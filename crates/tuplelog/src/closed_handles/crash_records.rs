//! The crashed handles of this worker.
//!
//! Its OS processes share them as one file each, in the directory of the agent. A record that cannot be
//! written there is visible only in its own OS process.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec;
use tuplelog_protocol::flush::CRASHED_HANDLES_EXTENSION;
use tuplelog_protocol::job::{OpenRecord, environment};

use super::Key;
use crate::os_process::{OsProcess, iter_ancestor_pids, list_children};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Crash {
    /// `None` for the worker's own process.
    pub key: Option<Key>,
    /// The time of the crash on the monotonic clock. `None` if the close may have been deliberate.
    pub time: Option<Duration>,
    /// Whether the calls of other handles fail some time after `time`.
    pub ends_calls: bool,
    /// The OS process that had the handle.
    pub process: OsProcess,
    /// The children of `process` at the crash, if `key` is `None`.
    pub children: Vec<OsProcess>,
}

impl Crash {
    pub fn new(key: Option<Key>, time: Option<Duration>) -> Self {
        let process = OsProcess::from_pid(std::process::id());
        let children = if key.is_none() { list_children() } else { Vec::new() };
        Self { key, time, ends_calls: true, process, children }
    }

    /// Returns whether it concerns a handle that this OS process began to open at `open_time`. A crash of
    /// the own handle does not concern a program that a wrapper runs after the exit of the crashed one.
    pub fn affects_handle(&self, open_time: Duration) -> bool {
        let is_child = |pid| self.children.iter().any(|it| it.pid == pid && it.is_running());
        self.key.is_some()
            || self.time.is_some_and(|time| open_time <= time)
            || self.process.is_running()
            || is_child(std::process::id())
            || iter_ancestor_pids().any(is_child)
    }
}

#[derive(Default)]
pub(super) struct CrashRecords {
    /// A forked child ignores those of its parent, because it would not learn of their removal.
    unshared: BTreeMap<Option<Key>, Crash>,
}

fn get_directory() -> Option<PathBuf> {
    let path = std::env::var_os(environment::LAST_OPEN_FILE)?;
    Some(Path::new(&path).with_extension(CRASHED_HANDLES_EXTENSION))
}

fn get_path(key: &Option<Key>) -> Option<PathBuf> {
    let hash = key.as_ref().map_or(0, |(space, name)| OpenRecord::hash_name(space, name));
    Some(get_directory()?.join(format!("{hash:016x}")))
}

fn write_record(crash: &Crash) -> Option<()> {
    let path = get_path(&crash.key)?;
    let _ = fs::create_dir(path.parent()?);
    let _ = fs::remove_file(&path);
    File::create_new(path).ok()?.write_all(&codec::encode(crash)).ok()
}

impl CrashRecords {
    pub const EMPTY: Self = Self { unshared: BTreeMap::new() };

    pub fn insert(&mut self, crash: Crash) {
        if write_record(&crash).is_none() {
            self.unshared.insert(crash.key.clone(), crash);
        }
    }

    pub fn remove(&mut self, key: &Option<Key>) {
        self.unshared.remove(key);
        let _ = get_path(key).map(fs::remove_file);
    }

    pub fn list_crashes(&self) -> Vec<Crash> {
        let entries = get_directory().and_then(|directory| fs::read_dir(directory).ok());
        // A file that is being written does not decode.
        let shared = (entries.into_iter().flatten().flatten())
            .filter_map(|entry| codec::decode(&fs::read(entry.path()).ok()?.into()).ok());
        let unshared =
            self.unshared.values().filter(|crash| crash.process.pid == std::process::id());
        shared.chain(unshared.cloned()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forked_child_ignores_the_unshared_records_of_its_parent() {
        let process = OsProcess::from_pid(std::process::id() + 1);
        let record = Crash { process, ..Crash::new(None, None) };
        assert!(CrashRecords { unshared: [(None, record)].into() }.list_crashes().is_empty());
    }
}
