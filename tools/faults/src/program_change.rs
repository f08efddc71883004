//! Resumes the coupled job with a changed program, and then with the original one (R26).

use std::fs::{self, File};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use tuplelog_checker::history;
use tuplelog_local::NodeRole;

use crate::clock::get_time_ns;
use crate::injector::Injector;
use crate::job::{COUPLED_NAME, get_coupled_directory, wait_until};
use crate::workload::coupled::{
    COUPLED_PROCESS_COUNT, get_change_path, get_held_path, get_hold_path,
};

/// Ends while the changed ranks without a log wait for the one that diverges.
const MAX_KILL_DELAY: Duration = Duration::from_millis(1500);

impl Injector<'_> {
    /// Kills a worker machine and a server while the changed program waits. That program records no
    /// history, so the check fails if it has had any effect.
    pub fn run_program_change(
        &mut self,
        seed: u64,
        history_directory: &Path,
    ) -> Result<history::Fault> {
        let (directory, start_ns) = (&get_coupled_directory(history_directory), get_time_ns());
        eprintln!("{:.3} ChangeProgram", start_ns as f64 / 1e9);
        let held_paths = || (0..COUPLED_PROCESS_COUNT).map(|rank| get_held_path(directory, rank));
        File::create(get_hold_path(directory))?;
        wait_until("every rank is held", || Ok(held_paths().all(|path| path.exists())))?;
        self.operator.run_command(&["job", "suspend", COUPLED_NAME, "--timeout", "0s"])?;
        wait_until("the coupled workers have ended", || {
            let workers = self.cluster.list_all_workers()?;
            Ok(!workers.iter().any(|worker| worker.name.starts_with(COUPLED_NAME)))
        })?;
        held_paths().try_for_each(fs::remove_file)?;
        fs::rename(get_hold_path(directory), get_change_path(directory))?;
        self.operator.run_command(&["job", "resume", COUPLED_NAME])?;

        let mut random = fastrand::Rng::with_seed(seed);
        sleep(MAX_KILL_DELAY.mul_f64(random.f64()));
        let agent = random.choice(self.list_nodes(NodeRole::Agent)).context("no agent")?;
        let server = random.choice(self.list_nodes(NodeRole::Server)).context("no server")?;
        let kill_ns = get_time_ns();
        let mut killed_workers = self.cluster.kill_machine(&agent.name)?;
        self.cluster.kill_node(&server.name)?;
        [&agent, &server].iter().try_for_each(|node| self.cluster.spawn_node(&node.name))?;
        wait_until("the changed program has failed", || {
            Ok(self.operator.get_job_state(COUPLED_NAME)? == "failed")
        })?;

        fs::remove_file(get_change_path(directory))?;
        let resume_ns = get_time_ns();
        self.operator.run_command(&["job", "resume", COUPLED_NAME])?;
        eprintln!("{:.3} reverted", get_time_ns() as f64 / 1e9);
        killed_workers.retain(|worker| !worker.name.starts_with(COUPLED_NAME));
        let killed = killed_workers.into_iter().map(|worker| (worker.name, kill_ns));
        let stopped =
            (0..COUPLED_PROCESS_COUNT).map(|rank| (format!("{COUPLED_NAME}-{rank}"), resume_ns));
        Ok(history::Fault {
            start_ns,
            descriptions: vec![format!("ChangeProgram {} {}", agent.name, server.name)],
            killed_processes: killed.chain(stopped).collect(),
            ..Default::default()
        })
    }
}
