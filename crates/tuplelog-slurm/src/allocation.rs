//! One allocation, from its start to its requeue.

use std::env;
use std::process::{ExitCode, Stdio};
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tuplelog_admin::Admin;
use tuplelog_protocol::timing::NETWORK;

use crate::agents::{Agents, keep_watchers};
use crate::directory::Directory;
use crate::heartbeat::HeartbeatWriter;
use crate::job::Outcome;
use crate::lock::DirectoryLock;
use crate::node::find_address;
use crate::options::Options;
use crate::process::create_owned_command;
use crate::scheduler::{SlurmJob, query_switches};
use crate::supervisor::{Site, Supervisor};
use crate::timing::ALLOCATION;
use crate::{Exit, SUSPENDED_CODE, USAGE_CODE};

const TERMINATED_CODE: u8 = 143;

/// The body of `tuplelog slurm`.
#[tokio::main(flavor = "current_thread")]
pub async fn run_allocation(options: Options) -> ExitCode {
    let code = supervise_until_signal(options).await.unwrap_or_else(|error| {
        log!("{error:#}");
        error.downcast_ref::<Exit>().map_or(1, |exit| exit.code)
    });
    code.into()
}

/// Retries `query` through an outage of the Slurm controller.
async fn retry_query<T>(query: impl AsyncFn() -> Result<T>) -> T {
    loop {
        match query().await {
            Ok(value) => return value,
            Err(error) => log!("{error:#}; retrying"),
        }
        sleep(NETWORK.request_timeout).await;
    }
}

async fn supervise_until_signal(options: Options) -> Result<u8> {
    let (mut requests, (sender, has_signal)) =
        (signal(SignalKind::user_defined1())?, watch::channel(false));
    tokio::spawn(async move {
        while requests.recv().await.is_some() {
            sender.send_replace(true);
        }
    });
    let number = env::var("SLURM_JOB_ID").map_err(|_| {
        Exit::create_error(
            USAGE_CODE,
            "SLURM_JOB_ID is not set; run this as the script of `sbatch`",
        )
    })?;
    // A wrong network would otherwise restart the servers until the time limit.
    find_address(&options.network)?;
    let job = retry_query(async || SlurmJob::query_identity(&number).await).await;
    // A SIGTERM that also reaches this child is that of a shutdown, and not meant for the supervisor alone.
    let mut sentinel = create_owned_command("cat").stdin(Stdio::piped()).spawn()?;
    let (_input, mut termination) = (sentinel.stdin.take(), signal(SignalKind::terminate())?);
    tokio::select! {
        biased;
        _ = termination.recv() => {}
        result = supervise(options, &job, &has_signal) => return result,
    }
    // After `scancel`, a time limit or a requeue, the Slurm job is no longer running, so this does nothing.
    if timeout(NETWORK.request_timeout, sentinel.wait()).await.is_ok() {
        job.requeue().await;
    }
    Ok(TERMINATED_CODE)
}

async fn supervise(
    options: Options,
    job: &SlurmJob,
    has_signal: &watch::Receiver<bool>,
) -> Result<u8> {
    let (directory, heartbeats) =
        (Directory::open(&options.directory, job).await?, HeartbeatWriter::start());
    tokio::spawn(heartbeats.clone().write_while(directory.get_heartbeat_path(), || true));
    let node_count = env::var("SLURM_JOB_NUM_NODES").context("SLURM_JOB_NUM_NODES is not set")?;
    let site = Site {
        options,
        job: job.clone(),
        directory,
        // A cluster without a topology may refuse the query.
        switches_by_node: query_switches().await.unwrap_or_default(),
        requested_node_count: node_count.parse()?,
        allocation_id: format!(
            "{} {} {}",
            job.id,
            job.restart_count,
            UNIX_EPOCH.elapsed()?.as_secs()
        ),
        start_time: Instant::now(),
    };
    let (sender, mut watcher_count) = watch::channel(0);
    let run_with_lock = async {
        // Until a watcher runs on another node, nothing notices the loss of this one.
        let registration =
            watcher_count.wait_for(|count| *count >= site.requested_node_count as usize);
        drop(timeout(ALLOCATION.registration_timeout, registration).await);
        let lock = DirectoryLock::acquire(&site.directory, site.options.heartbeat_timeout).await?;
        let path = site.directory.get_lock_heartbeat_path();
        tokio::select! {
            biased;
            () = heartbeats.write_while(path, || lock.is_held()) => Err(DirectoryLock::create_loss_error()),
            result = run_cluster(&site, &lock, has_signal) => result,
        }
    };
    tokio::select! {
        never = keep_watchers(&site, &sender) => never,
        result = run_with_lock => result,
    }
}

async fn run_cluster(
    site: &Site,
    lock: &DirectoryLock,
    has_signal: &watch::Receiver<bool>,
) -> Result<u8> {
    let Site { job, directory, options, .. } = site;
    let agents =
        Agents::take_over(site, retry_query(async || job.query_node_resources().await).await);
    let server_count = directory.prepare_cluster(options).await?;
    let client_path = directory.get_client_path();
    let admin = directory.retry("read", &client_path, || Admin::connect(&client_path)).await?;
    let allocation = retry_query(async || job.query_allocation().await).await;
    let admin = admin.with_timeout(NETWORK.request_timeout);
    let mut supervisor = Supervisor::new(site, lock, admin, allocation, agents, server_count);
    if let Outcome::Exit(code) = supervisor.run_job(has_signal).await? {
        return Ok(code);
    }
    log!("requeueing Slurm job {}", job.id);
    if !job.requeue().await {
        log!("the Slurm job has --no-requeue; submit the script again");
    }
    Ok(SUSPENDED_CODE)
}
