//! Workers that have finished their process and have not exited. They may be writing their results, and
//! are never started again.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use tokio::time::{Instant, sleep};
use tuplelog_admin::{Admin, AdminError};
use tuplelog_local::{LocalCluster, Worker};
use tuplelog_protocol::inspect::{ProcessFilter, ProcessState};
use tuplelog_protocol::job::JobState;

use crate::report::print_notice;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Waits for the exit of the workers of `cluster` whose processes have finished, and fails after `timeout`.
#[tokio::main(flavor = "current_thread")]
pub async fn wait_for_finishing_workers(
    cluster: &LocalCluster,
    timeout: Duration,
) -> anyhow::Result<()> {
    // A damaged or unavailable cluster must still be stoppable.
    let mut workers = match list_finishing_workers(cluster).await {
        Ok(workers) => workers,
        Err(error) => {
            print_notice!("tuplelog: cannot tell whether a worker is writing its results: {error}");
            return Ok(());
        }
    };
    if !workers.is_empty() {
        print_notice!("tuplelog: waiting for {} finished workers to exit", workers.len());
    }
    let start_time = Instant::now();
    loop {
        workers.retain(|worker| worker.handle.is_running());
        let Some(Worker { space, name, .. }) = workers.first() else { return Ok(()) };
        ensure!(
            start_time.elapsed() < timeout,
            "the cluster was not stopped: the worker of {name:?} in space {space:?} has called \
             `finish`, and may be writing its results; try again later, or pass --force to kill it"
        );
        sleep(POLL_INTERVAL).await;
    }
}

async fn list_finishing_workers(cluster: &LocalCluster) -> anyhow::Result<Vec<Worker>> {
    let mut workers = cluster.list_all_workers()?;
    if workers.is_empty() {
        return Ok(workers);
    }
    let names = list_finished_names(&Admin::connect(&cluster.cluster_file())?, &workers).await?;
    workers.retain(|worker| names.contains(&(worker.space.clone(), worker.name.clone())));
    Ok(workers)
}

/// Lists the finished processes of the jobs in the spaces of `workers`. The worker of a lost agent runs
/// on after its job has finished, but that of a cancelled job is to be killed.
async fn list_finished_names(
    admin: &Admin,
    workers: &[Worker],
) -> Result<BTreeSet<(String, String)>, AdminError> {
    let mut names = BTreeSet::new();
    for job in admin.list_jobs().await? {
        if job.state != JobState::Cancelled && workers.iter().any(|it| it.space == job.space) {
            let processes = admin.list_processes(ProcessFilter::Job(job.id)).await?;
            let finished = processes.into_iter().filter(|row| row.state == ProcessState::Finished);
            names.extend(finished.map(|row| (row.space, row.name)));
        }
    }
    Ok(names)
}
