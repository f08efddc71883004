//! Resumes the coupled jobs with a changed program, and then with the original one (R26).

use std::fs::{self, File};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use tuplelog_checker::history;
use tuplelog_local::NodeRole;

use crate::clock::get_time_ns;
use crate::injector::Injector;
use crate::job::wait_until;
use crate::workload::coupled::{
    COUPLED_JOBS, CoupledJob, get_change_path, get_pause_path, get_paused_path,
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
        let start_ns = get_time_ns();
        eprintln!("{:.3} ChangeProgram", start_ns as f64 / 1e9);
        for job in &COUPLED_JOBS {
            self.install_changed_program(job, &job.get_directory(history_directory))?;
        }
        self.resume_coupled_jobs()?;

        let mut random = fastrand::Rng::with_seed(seed);
        sleep(MAX_KILL_DELAY.mul_f64(random.f64()));
        let agent = random.choice(self.list_nodes(NodeRole::Agent)).context("no agent")?;
        let server = random.choice(self.list_nodes(NodeRole::Server)).context("no server")?;
        let kill_ns = get_time_ns();
        let mut killed_workers = self.cluster.kill_machine(&agent.name)?;
        self.cluster.kill_node(&server.name)?;
        [&agent, &server].iter().try_for_each(|node| self.cluster.spawn_node(&node.name))?;
        for job in &COUPLED_JOBS {
            wait_until("the changed program has failed", || {
                Ok(self.operator.get_job_state(job.name)? == "failed")
            })?;
            fs::remove_file(get_change_path(&job.get_directory(history_directory)))?;
        }

        let resume_ns = get_time_ns();
        self.resume_coupled_jobs()?;
        eprintln!("{:.3} reverted", get_time_ns() as f64 / 1e9);
        killed_workers
            .retain(|worker| !COUPLED_JOBS.iter().any(|job| job.has_worker(&worker.name)));
        let killed = killed_workers.into_iter().map(|worker| (worker.name, kill_ns));
        let stopped =
            COUPLED_JOBS.iter().flat_map(CoupledJob::list_workers).map(|name| (name, resume_ns));
        Ok(history::Fault {
            start_ns,
            descriptions: vec![format!("ChangeProgram {} {}", agent.name, server.name)],
            killed_processes: killed.chain(stopped).collect(),
            ..Default::default()
        })
    }

    /// Suspends `job` while rank 0 has puts in its log, which the changed program does not repeat.
    fn install_changed_program(&self, job: &CoupledJob, directory: &Path) -> Result<()> {
        let paused_paths = || (0..job.worker_count).map(|rank| get_paused_path(directory, rank));
        File::create(get_pause_path(directory))?;
        wait_until("every rank is paused", || Ok(paused_paths().all(|path| path.exists())))?;
        self.operator.run_command(&["job", "suspend", job.name, "--timeout", "0s"])?;
        wait_until("the coupled workers have ended", || {
            Ok(!self.cluster.list_all_workers()?.iter().any(|worker| job.has_worker(&worker.name)))
        })?;
        paused_paths().try_for_each(fs::remove_file)?;
        Ok(fs::rename(get_pause_path(directory), get_change_path(directory))?)
    }

    fn resume_coupled_jobs(&self) -> Result<()> {
        COUPLED_JOBS
            .iter()
            .try_for_each(|job| self.operator.run_command(&["job", "resume", job.name]).map(drop))
    }
}
