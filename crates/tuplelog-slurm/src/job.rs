//! Runs the job of an allocation, and suspends it when it needs another.

use std::fs::{self, File};
use std::io;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::process::Child;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tuplelog_admin::Admin;
use tuplelog_protocol::control::{JobChange, SuspensionRequester};
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::{JobState, environment};
use tuplelog_protocol::timing::NETWORK;

use crate::process::{create_owned_command, get_exit_code, get_program_name};
use crate::progress::{Progress, count_idle_allocations};
use crate::supervisor::{Site, Supervisor};
use crate::timing::ALLOCATION;
use crate::{Exit, SUSPENDED_CODE};

const MAX_REQUESTS_PER_PASS: u32 = 6;
/// The exit codes of `run` itself after SIGINT and SIGTERM.
const INTERRUPTED_CODES: [u8; 2] = [130, 143];

/// Why the job needs another allocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SuspensionCause {
    TimeLimit,
    Signal,
    /// Slurm does not replace a lost node.
    LostNodes,
}

/// How the job has left an allocation.
pub enum Outcome {
    Requeue,
    Exit(u8),
}

fn is_active(job: &JobSummary) -> bool {
    matches!(job.state, JobState::Running | JobState::Suspending)
}

async fn request_suspension(admin: &Admin, job: &JobSummary, timeout: Duration) -> Result<()> {
    let requester = SuspensionRequester::Allocation;
    admin.change_job(job, JobChange::Suspend { timeout, requester }).await?;
    Ok(())
}

/// An allocation that was cancelled or preempted leaves its job active, and agents would start its workers: also
/// those of a job that was not submitted again, and without the checks of a resume.
async fn suspend_active_jobs(admin: Admin) -> Result<()> {
    loop {
        if let Ok(jobs) = admin.list_jobs().await {
            if !jobs.iter().any(is_active) {
                return Ok(());
            }
            for job in jobs.iter().filter(|job| is_active(job)) {
                log!("suspending job {}, which an earlier allocation left active", job.id);
                let _ = request_suspension(&admin, job, Duration::ZERO).await;
            }
        }
        sleep(ALLOCATION.tick).await;
    }
}

/// Runs `--prepare-command` once for each submission.
async fn run_prepare_command(Site { options, directory, .. }: &Site) -> Result<()> {
    let marker_path = directory.get_submission_path("prepared");
    let Some(script) = options.prepare_command.as_ref().filter(|_| !marker_path.exists()) else {
        return Ok(());
    };
    let mut command = create_owned_command("bash");
    command.arg("-ec").arg(script).env(environment::CLUSTER, directory.get_client_path());
    let status = command.status().await.context("cannot start `bash`")?;
    if !status.success() {
        let message = format!("the prepare command failed: {status}");
        return Err(Exit::create_error(get_exit_code(status), message));
    }
    directory.retry("create", &marker_path, || File::create(&marker_path).map(drop)).await
}

/// Submits or resumes the job. Only the first client of a submission continues a job that has failed, or that an
/// operator has suspended. The client dies with the supervisor: after the SIGTERM of `scancel` it would keep
/// retrying a suspension, and reach the servers of the next allocation.
async fn start_client(Site { options, directory, .. }: &Site) -> Result<Child> {
    let (client_path, first_start_path) =
        (directory.get_client_path(), directory.get_first_start_path());
    directory.retry("read", &client_path, || File::open(&client_path)).await?;
    let mut command = create_owned_command(get_program_name());
    command.arg("--cluster").arg(client_path).args(["run", "--json", "--resume", "--for-requeue"]);
    command.args(["--suspend-timeout", &options.suspend_timeout.as_secs().to_string()]);
    // `srun` gives the agents those of this allocation. Stored ones would be wrong in the next.
    command.args(["--from-agent", "variables,limits"]);
    if first_start_path.exists() {
        directory.retry("remove", &first_start_path, || fs::remove_file(&first_start_path)).await?;
    } else {
        command.arg("--requeued");
    }
    // With --json, the output of the workers is on standard error.
    command.args(&options.run_arguments).stdout(Stdio::piped()).stderr(io::stdout());
    command.spawn().context("cannot start `tuplelog run`")
}

/// Measures for how long processes have had no slot after a loss of nodes. A process that finishes frees one.
#[derive(Default)]
struct SlotWait(Option<(u64, Instant)>);

impl SlotWait {
    fn measure(&mut self, job: &JobSummary, has_lost_nodes: bool) -> Duration {
        let is_waiting = has_lost_nodes && job.pending_count > 0;
        self.0.take_if(|(finished_count, _)| !is_waiting || *finished_count != job.finished_count);
        self.0.get_or_insert((job.finished_count, Instant::now())).1.elapsed()
    }
}

impl Supervisor<'_> {
    /// Starts the cluster and the job, and returns when the job has ended or needs another allocation.
    pub async fn run_job(&mut self, has_signal: &watch::Receiver<bool>) -> Result<Outcome> {
        let (site, admin) = (self.site, self.admin.clone());
        self.run_before_job("the servers", suspend_active_jobs(admin.clone())).await?;
        self.run_before_job("the prepare command", run_prepare_command(site)).await?;
        self.start_agents().await?;
        let mut client = self.run_before_job("the cluster file", start_client(site)).await?;
        let (mut job_id, mut cause, mut progress) = (None, None, None);
        let mut slot_wait = SlotWait::default();
        loop {
            if let Ok(status) = timeout(ALLOCATION.tick, client.wait()).await {
                let code = get_exit_code(status?);
                if code > 128 && !INTERRUPTED_CODES.contains(&code) {
                    log!("the client ended with code {code}; restarting it");
                    client = start_client(site).await?;
                    continue;
                }
                if code != SUSPENDED_CODE {
                    return Ok(Outcome::Exit(code));
                }
                let report: serde_json::Value =
                    serde_json::from_slice(&client.wait_with_output().await?.stdout)?;
                if cause.is_some() && report["suspended_by"] == "allocation" {
                    // The suspension may have saved the only checkpoint of this allocation.
                    if progress.is_some() {
                        progress = Progress::measure(&self.admin).await.ok().or(progress);
                    }
                    break;
                }
                log!("the job was suspended; submit the script again to resume it");
                return Ok(Outcome::Exit(code));
            }
            let slack =
                self.allocation.get_remaining_time().saturating_sub(ALLOCATION.requeue_margin);
            if cause.is_some() && slack.is_zero() {
                log!("the suspension is incomplete; processes will replay from their checkpoints");
                break;
            }
            // The requests of one pass must not delay the requeue.
            self.admin =
                admin.with_timeout(NETWORK.request_timeout.min(slack / MAX_REQUESTS_PER_PASS));
            let admin = self.admin.clone();
            self.run_pass().await?;
            // All jobs were suspended before the client started, so its job is the first to be active.
            let jobs = admin.list_jobs().await.unwrap_or_default();
            let job = jobs.iter().find(|job| job_id.map_or(is_active(job), |id| id == job.id));
            job_id = job_id.or(job.map(|job| job.id));
            let job = job.filter(|job| job.state == JobState::Running);
            let is_new = cause.is_none();
            if is_new && job_id.is_some() && (job.is_some() || jobs.is_empty()) {
                cause = self.find_suspension_cause(job, *has_signal.borrow(), &mut slot_wait);
            }
            let Some(cause) = cause else { continue };
            self.lock.check_held()?;
            if is_new {
                let remaining_time = self.allocation.get_remaining_time().as_secs();
                let (remaining_time, estimate) =
                    (u32::try_from(remaining_time).ok(), self.suspension_time);
                let limit = remaining_time
                    .map_or("no time limit".into(), |count| format!("{count} s left"));
                log!("suspending with {limit} (cause: {cause:?}); that should take {estimate:.0?}");
            }
            // An allocation whose progress is unknown does not count.
            if is_new && cause == SuspensionCause::TimeLimit {
                progress = Progress::measure(&admin).await.ok();
            }
            // A request may fail, or precede the resume by a restarted client, so each pass repeats it.
            if let Some(job) = job {
                let _ = request_suspension(&admin, job, site.options.suspend_timeout).await;
            }
        }
        self.lock.check_held()?;
        let slack = self.allocation.get_remaining_time().saturating_sub(ALLOCATION.requeue_margin);
        let idle_count = match progress {
            Some(progress) => {
                count_idle_allocations(
                    site,
                    progress,
                    (slack / 2).min(ALLOCATION.comparison_timeout),
                )
                .await
            }
            None => 0,
        };
        self.lock.check_held()?;
        // Each resume resets the failures of the processes, so a job that always fails, hangs or lacks agents
        // would be requeued for ever.
        if let Some(id) = job_id.filter(|_| idle_count >= site.options.max_idle_allocations.get()) {
            log!(
                "the job made no progress in {idle_count} allocations (--max-idle-allocations); see its \
                 output, and `tuplelog job events {id}`"
            );
            return Ok(Outcome::Exit(1));
        }
        Ok(Outcome::Requeue)
    }

    /// `job` is `None` while the cluster does not answer.
    fn find_suspension_cause(
        &self,
        job: Option<&JobSummary>,
        has_signal: bool,
        slot_wait: &mut SlotWait,
    ) -> Option<SuspensionCause> {
        let has_lost_nodes = self.allocation.nodes.len() < self.site.requested_node_count as usize;
        let wait_time = job.map(|job| slot_wait.measure(job, has_lost_nodes));
        if self.is_time_limit_near() {
            Some(SuspensionCause::TimeLimit)
        } else if has_signal {
            Some(SuspensionCause::Signal)
        } else {
            (wait_time >= Some(self.site.options.heartbeat_timeout))
                .then_some(SuspensionCause::LostNodes)
        }
    }
}
