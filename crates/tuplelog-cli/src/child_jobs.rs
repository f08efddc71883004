//! Child jobs: the implicit jobs that the workers of a job create by a `spawn` in another space. Their
//! processes are part of its outcome.

use std::collections::BTreeSet;
use std::time::Duration;

use tuplelog_admin::{Admin, AdminError};
use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::inspect::{JobSummary, ProcessFilter};
use tuplelog_protocol::job::JobState::{
    Cancelled, Failed, Finished, Running, Suspended, Suspending,
};

use crate::job_monitor::warn_if_slow;
use crate::report::{print_notice, report_pending_shards};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Lists the child jobs of `parent`, and theirs.
pub async fn list_child_jobs(admin: &Admin, parent: JobId) -> Result<Vec<JobSummary>, AdminError> {
    let mut jobs = admin.list_jobs().await?;
    let (mut ids, mut previous_count) = (BTreeSet::from([parent]), 0);
    // `ancestor_jobs` omits an indirect ancestor that had finished before the `spawn`.
    while previous_count < ids.len() {
        previous_count = ids.len();
        for job in &jobs {
            if job.ancestor_jobs.iter().flatten().any(|id| ids.contains(id)) {
                ids.insert(job.id);
            }
        }
    }
    jobs.retain(|job| job.id != parent && ids.contains(&job.id));
    Ok(jobs)
}

/// Resumes the suspended and failed child jobs of `parent`.
pub async fn resume_child_jobs(admin: &Admin, parent: JobId) -> Result<(), AdminError> {
    for job in list_child_jobs(admin, parent).await? {
        // A job without an unfinished process ends with its last worker, and then refuses a resume.
        if matches!(job.state, Suspended | Failed) && job.finished_count < job.process_count {
            admin.change_job(&job, JobChange::Resume).await?;
            print_notice!("tuplelog: resumed child job {} in space {:?}", job.id, job.space);
        }
    }
    Ok(())
}

/// Waits until all child jobs of `parent` have succeeded, or one has stopped otherwise.
/// With `suspension`, it applies that to each, and waits until all have stopped.
pub async fn wait_for_child_jobs(
    admin: &Admin,
    parent: JobId,
    suspension: Option<JobChange>,
) -> anyhow::Result<()> {
    let (mut seen_ids, mut finished_ids) = (BTreeSet::new(), BTreeSet::new());
    loop {
        let (mut is_any_awaited, mut stopped_jobs) = (false, Vec::new());
        for job in warn_if_slow(list_child_jobs(admin, parent)).await? {
            let is_finishing = job.finished_count == job.process_count && suspension.is_none();
            match job.state {
                Suspended | Failed if !is_finishing => stopped_jobs.push(job),
                Running | Suspending | Suspended | Failed => {
                    is_any_awaited = true;
                    if !seen_ids.insert(job.id) {
                        continue;
                    }
                    let JobSummary { id, space, .. } = &job;
                    print_notice!("tuplelog: waiting for child job {id} in space {space:?}");
                    if let Some(change) = suspension {
                        admin.change_job(&job, change).await?;
                    }
                }
                Cancelled => stopped_jobs.push(job),
                Finished if finished_ids.insert(job.id) => {
                    let processes = admin.list_processes(ProcessFilter::Job(job.id)).await;
                    // The space of a finished job may be deleted at any time.
                    if processes.is_ok_and(|rows| rows.iter().any(|row| row.last_failure.is_some()))
                    {
                        stopped_jobs.push(job);
                    }
                }
                Finished => {}
            }
        }
        if !is_any_awaited || (suspension.is_none() && !stopped_jobs.is_empty()) {
            for job in &stopped_jobs {
                admin.propagate_job_stop(job, report_pending_shards).await?;
            }
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
