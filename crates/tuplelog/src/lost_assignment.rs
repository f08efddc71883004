//! Detects a worker whose wrapper has removed its assignment from the environment.
//!
//! The cluster would take its `open` for a start by hand, and take the process from the agent. That would
//! kill the opener, and nothing would start it again.

use std::fs;

use tuplelog_protocol::job::{environment, format_shim_process};
use tuplelog_session::{OpenMode, SessionOptions};

use crate::os_process::iter_ancestor_pids;
use crate::{Error, Result};

/// Refuses an `open` without an assignment, if the shim of that process is an ancestor of this program.
pub(crate) fn check_assignment(cluster_id: &str, options: &SessionOptions) -> Result<()> {
    let SessionOptions { space, name, worker: None, mode: OpenMode::Recover, .. } = options else {
        return Ok(());
    };
    let entry = format_shim_process(cluster_id, space, name);
    let is_shim = |pid: u32| {
        let variables = fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
        variables.split(|&byte| byte == 0).any(|variable| variable == entry.as_bytes())
    };
    if !iter_ancestor_pids().any(is_shim) {
        return Ok(());
    }
    Err(Error::Configuration(format!(
        "an agent has started this program as the worker of process {name:?}, but {} is not set; a \
         wrapper that cleans the environment must pass on every TUPLELOG_* variable",
        environment::ASSIGNMENT
    )))
}
