//! Drives the job of the workload through the `tuplelog` command.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use tuplelog_protocol::job::StandbyMode;

use crate::workload::coupled::{COUPLED_JOBS, RETENTION_LIMIT};
use crate::workload::{self, idle_takers};

/// The time that a cluster without faults gets to repair itself, or to finish the job.
const TIMEOUT: Duration = Duration::from_secs(120);
/// Longer than a worker is paused in an ordinary round, and shorter than the limit on a stall.
const PROGRESS_TIMEOUT: &str = "40s";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The keys of `status` that are 0 once the space is empty and every job is deleted.
const LEAK_KEYS: [&str; 9] = [
    "tuple_count",
    "live_bytes",
    "retained_bytes",
    "determinant_count",
    "session_count",
    "waiter_count",
    "pending_release_count",
    "chunk_count",
    "checkpoint_bytes",
];

/// The `tuplelog` command, for one cluster.
pub struct Operator {
    pub executable: PathBuf,
    pub cluster_file: PathBuf,
}

impl Operator {
    fn build_command(&self) -> Command {
        let mut command = Command::new(&self.executable);
        command.arg("--json").arg("--cluster").arg(&self.cluster_file);
        command
    }

    /// Runs a subcommand and returns its report, which `status` prints even when it fails.
    pub fn run_command(&self, arguments: &[&str]) -> Result<Value> {
        let output = self.build_command().args(arguments).output();
        let output = output.with_context(|| format!("cannot start {:?}", self.executable))?;
        serde_json::from_slice(&output.stdout).with_context(|| {
            format!("{arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr))
        })
    }

    fn list_jobs(&self) -> Result<Vec<Value>> {
        Ok(serde_json::from_value(self.run_command(&["job", "list"])?)?)
    }

    /// Returns the state of the job in `space`.
    pub fn get_job_state(&self, space: &str) -> Result<String> {
        let jobs = self.list_jobs()?;
        let state =
            jobs.iter().find(|job| job["space"] == space).and_then(|job| job["state"].as_str());
        state.map(String::from).with_context(|| format!("no job has space {space:?}: {jobs:?}"))
    }

    /// Returns the first status that has been healthy and `is_expected` for `stable_duration`.
    pub fn wait_for_status(
        &self,
        description: &str,
        stable_duration: Duration,
        is_expected: impl Fn(&Value) -> bool,
    ) -> Result<Value> {
        let deadline = Instant::now() + TIMEOUT;
        let mut expected_since = None;
        loop {
            let status = self.run_command(&["status"])?;
            if status["healthy"] != true || !is_expected(&status) {
                expected_since = None;
                ensure!(Instant::now() < deadline, "not {description} after {TIMEOUT:?}: {status}");
            } else if expected_since.get_or_insert_with(Instant::now).elapsed() >= stable_duration {
                return Ok(status);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

/// The size of the workload.
#[derive(Debug, clap::Args)]
pub struct WorkloadOptions {
    /// How long the workload runs
    #[arg(long, default_value_t = 45)]
    pub seconds: u64,
    /// Chooses the faults and the calls; timing still differs between runs
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of processes that make random calls
    #[arg(long = "processes", default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub process_count: u32,
    /// The most steps per second of each process; a step is about two calls
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    pub step_rate: u32,
    /// The number of takers of a nearly empty bag; from 48 on, they park their attempts
    #[arg(long = "idle-takers", default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub idle_taker_count: u32,
    /// The mode of the standbys: cold, warm or hot
    #[arg(long, value_name = "MODE", num_args = 0..=1, default_value = "cold", default_missing_value = "hot")]
    pub standby: StandbyMode,
    /// The number of spares of each job on each agent
    #[arg(long = "spares", default_value_t = 0)]
    pub spare_count: u32,
    /// Send some payloads as files, and give some tuples and directories over 64 MiB
    #[arg(long = "large-values")]
    pub has_large_values: bool,
    /// The machines of each worker with several streams; with more than one, it is a gang
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=3))]
    pub machine_count: u32,
    /// The tuplelog-faults executable that the workers run, as of another release [default: this one]
    #[arg(long = "worker", value_name = "FILE")]
    pub worker_executable: Option<PathBuf>,
}

/// `tuplelog run` of the random steps, and the other jobs beside it.
pub struct Job {
    child: Child,
    history_directory: PathBuf,
}

impl Job {
    pub fn start(
        operator: &Operator,
        options: &WorkloadOptions,
        output_directory: &Path,
    ) -> Result<Self> {
        let history_directory = get_history_directory(output_directory);
        fs::create_dir(&history_directory)?;
        let log = File::create(output_directory.join("job.log"))?;
        let count = options.process_count + workload::SUPPORT_PROCESS_COUNT;
        let program = options.worker_executable.clone().unwrap_or(std::env::current_exe()?);
        let build_worker_command = |directory: &Path| {
            let program = program.canonicalize()?;
            workload::build_command(&program, directory, options.seed, options.step_rate)
        };
        let build_run_command = |count: u32, stream_count: u32| {
            let mut command = operator.build_command();
            command.args(["run", "-n", &count.to_string(), "--progress-timeout", PROGRESS_TIMEOUT]);
            command.arg("--output-dir").arg(output_directory.join("workers"));
            command.args(["--stream-count", &stream_count.to_string()]);
            if stream_count > 1 && options.machine_count > 1 {
                command.arg(format!("--machine-count={}", options.machine_count));
            } else {
                command.arg(format!("--standby={:?}", options.standby).to_lowercase());
                command.arg(format!("--spares={}", options.spare_count));
                if options.standby != StandbyMode::Cold {
                    command.arg("--env").arg(format!("{}=1", workload::EARLY_START_VARIABLE));
                }
            }
            if options.has_large_values {
                command.arg("--env").arg(format!("{}=1", workload::LARGE_VALUES_VARIABLE));
            }
            command
        };
        let coupled_jobs =
            COUPLED_JOBS.map(|job| (job.name, job.worker_count, job.stream_count, RETENTION_LIMIT));
        let takers_job = (idle_takers::JOB_NAME, options.idle_taker_count + 1, 1, "64MiB");
        for (name, count, stream_count, limit) in coupled_jobs.into_iter().chain([takers_job]) {
            let directory = history_directory.join(name);
            fs::create_dir(&directory)?;
            let status = build_run_command(count, stream_count)
                .args(["--detach", "--space", name, "--name", name])
                .args(["--retention-limit", limit, "--"])
                .args(build_worker_command(&directory)?)
                .stdout(log.try_clone()?)
                .status()
                .with_context(|| format!("cannot start {:?}", operator.executable))?;
            ensure!(status.success(), "cannot submit the job {name:?} ({status})");
        }
        let child = build_run_command(count, 1)
            .arg("--")
            .args(build_worker_command(&history_directory)?)
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {:?}", operator.executable))?;
        Ok(Self { child, history_directory })
    }

    pub fn check_running(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("the job ended early ({status}); see job.log"),
            None => Ok(()),
        }
    }

    /// Stops the workload, and requires it to finish and to leave nothing in the cluster.
    pub fn finish(&mut self, operator: &Operator) -> Result<()> {
        for directory in list_job_directories(&self.history_directory) {
            File::create(workload::get_stop_path(&directory))?;
        }
        let result = wait_until("all jobs have finished", || {
            let jobs = operator.list_jobs()?;
            Ok(self.child.try_wait()?.is_some()
                && jobs.iter().all(|job| job["state"] == "finished"))
        });
        if let Err(error) = result {
            bail!("{error}: {}", operator.run_command(&["status"])?);
        }
        let status = self.child.wait()?;
        ensure!(status.success(), "the job failed ({status}); see job.log");
        for job in operator.list_jobs()? {
            operator.run_command(&["job", "delete", &job["id"].to_string()])?;
        }
        let is_empty = |status: &Value| LEAK_KEYS.iter().all(|key| status[key] == 0);
        operator.wait_for_status("healthy and empty", Duration::ZERO, is_empty).map(drop)
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub fn get_history_directory(output_directory: &Path) -> PathBuf {
    output_directory.join("history")
}

/// Lists the directory of the history of each job.
pub fn list_job_directories(history_directory: &Path) -> Vec<PathBuf> {
    let coupled_directories = COUPLED_JOBS.iter().map(|job| job.get_directory(history_directory));
    [history_directory.to_owned(), history_directory.join(idle_takers::JOB_NAME)]
        .into_iter()
        .chain(coupled_directories)
        .collect()
}

/// Polls `condition`, which `description` states, for as long as a healthy cluster may need.
pub fn wait_until(description: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    while !condition()? {
        ensure!(Instant::now() < deadline, "waited {TIMEOUT:?} until {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
