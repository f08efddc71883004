//! A rolling upgrade under faults: nodes of the previous release run beside those of this one.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tuplelog_checker::history;

use crate::clock::get_time_ns;
use crate::injector::{Injector, STABLE_DURATION};
use crate::job::wait_until;

/// A script that stands in for `tuplelog`, and runs one of two releases.
pub struct ReleaseSelector {
    pub script_path: PathBuf,
    previous_executable: PathBuf,
    current_executable: PathBuf,
}

impl ReleaseSelector {
    /// Creates the script in `directory`. It runs the previous release until the upgrade starts.
    pub fn create(directory: &Path, previous: &Path, current: &Path) -> Result<Self> {
        let previous_executable =
            previous.canonicalize().with_context(|| format!("cannot find {previous:?}"))?;
        let selector = Self {
            script_path: directory.join("tuplelog"),
            previous_executable,
            current_executable: current.into(),
        };
        selector.write_script(previous, previous)?;
        Ok(selector)
    }

    /// The parity of its process id decides which of the two executables the script runs.
    fn write_script(&self, even: &Path, odd: &Path) -> Result<()> {
        let (even, odd) = (even.canonicalize()?, odd.canonicalize()?);
        // This release has written the server file, and 0.8.0 refuses that key.
        let script = format!(
            r#"#!/bin/sh
[ "$1" = server ] && sed -i /^initial_wire_version/d "$3"
[ $(($$ % 2)) = 0 ] && exec {even:?} "$@"
exec {odd:?} "$@"
"#
        );
        let temporary_path = self.script_path.with_extension("new");
        fs::write(&temporary_path, script)?;
        fs::set_permissions(&temporary_path, Permissions::from_mode(0o755))?;
        Ok(fs::rename(temporary_path, &self.script_path)?)
    }
}

impl Injector<'_> {
    /// From now on, each start of a node and each command has either release, so nodes also roll back.
    pub fn start_upgrade(&mut self, selector: &ReleaseSelector) -> Result<history::Fault> {
        selector.write_script(&selector.previous_executable, &selector.current_executable)?;
        self.restart_nodes_in_turn("StartUpgrade")
    }

    pub fn finish_upgrade(&mut self, selector: &ReleaseSelector) -> Result<history::Fault> {
        selector.write_script(&selector.current_executable, &selector.current_executable)?;
        let fault = self.restart_nodes_in_turn("FinishUpgrade")?;
        let mut last_error = None;
        wait_until("the upgrade is finished", || {
            last_error = self.operator.run_command(&["upgrade", "finish"]).err();
            Ok(last_error.is_none())
        })
        .with_context(|| format!("{last_error:?}"))?;
        Ok(fault)
    }

    /// The record excuses no restart of a worker, and no delay.
    fn restart_nodes_in_turn(&mut self, description: &str) -> Result<history::Fault> {
        self.check_nodes_running()?;
        self.operator.wait_for_status("healthy", STABLE_DURATION, |_| true)?;
        let start_ns = get_time_ns();
        eprintln!("{:.3} {description}", start_ns as f64 / 1e9);
        for node in self.cluster.nodes().to_vec() {
            self.cluster.kill_node(&node.name)?;
            self.cluster.start_stopped_nodes()?;
        }
        Ok(history::Fault {
            start_ns,
            descriptions: vec![description.into()],
            ..Default::default()
        })
    }
}
