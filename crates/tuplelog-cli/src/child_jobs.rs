//! Child jobs: the implicit jobs that the workers of a job create by a `spawn` in another space. Their
//! processes are part of its outcome.

use std::collections::BTreeSet;
use std::time::Duration;

use tuplelog_admin::status::format_variant;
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
/// The interval between the checks of the child jobs of a parent that is running.
const RUNNING_PARENT_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Lists the child jobs of `parent`, and theirs. Those of a cancelled or deleted one are omitted: they cannot
/// change the outcome, and may wait for it for ever.
pub async fn list_child_jobs(admin: &Admin, parent: JobId) -> Result<Vec<JobSummary>, AdminError> {
    let mut jobs = admin.list_jobs().await?;
    for job in &mut jobs {
        infer_missing_ancestors(admin, job).await;
    }
    let ids = add_descendants(&jobs, BTreeSet::from([parent]));
    jobs.retain(|job| job.id != parent && ids.contains(&job.id));
    let cancelled_ids = jobs.iter().filter(|job| job.state == Cancelled).map(|job| job.id);
    let omitted_ids = add_descendants(&jobs, cancelled_ids.collect());
    jobs.retain(|job| job.state == Cancelled || !omitted_ids.contains(&job.id));
    Ok(jobs)
}

/// `ancestor_jobs` omits an indirect ancestor that had finished before the `spawn`.
fn add_descendants(jobs: &[JobSummary], mut ids: BTreeSet<JobId>) -> BTreeSet<JobId> {
    let mut previous_count = 0;
    while previous_count < ids.len() {
        previous_count = ids.len();
        for job in jobs {
            if job.ancestor_jobs.iter().flatten().any(|id| ids.contains(id)) {
                ids.insert(job.id);
            }
        }
    }
    ids
}

/// An implicit job from before control format 5 has no `ancestor_jobs`, but its unfinished processes have an origin.
async fn infer_missing_ancestors(admin: &Admin, job: &mut JobSummary) {
    if job.ancestor_jobs.is_none() && job.output_directory.is_none() && !has_ended(job) {
        // Its space may have been deleted since the list.
        let rows = admin.list_processes(ProcessFilter::Job(job.id)).await.unwrap_or_default();
        job.ancestor_jobs = Some(rows.iter().filter_map(|row| row.origin_job).collect());
    }
}

fn has_ended(job: &JobSummary) -> bool {
    matches!(job.state, Finished | Cancelled)
}

fn has_unfinished_process(job: &JobSummary) -> bool {
    job.finished_count < job.process_count
}

/// Resumes the suspended and failed child jobs of `parent`.
pub async fn resume_child_jobs(admin: &Admin, parent: JobId) -> Result<(), AdminError> {
    let jobs = list_child_jobs(admin, parent).await?;
    for job in jobs.iter().filter(|job| matches!(job.state, Suspended | Failed)) {
        match admin.change_job(job, JobChange::Resume).await {
            Ok(_) => {
                print_notice!("tuplelog: resumed child job {} in space {:?}", job.id, job.space)
            }
            // A job without an unfinished process ends with its last worker, and then refuses a resume.
            Err(_) if has_ended(&admin.get_job(job.id).await?) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Returns `parent` once it is running beside a failed child job. Until then, it names each child job that
/// stops otherwise, since `parent` may wait for its results.
pub async fn wait_for_child_failure(admin: &Admin, parent: JobId) -> anyhow::Result<JobSummary> {
    let mut reported_ids = BTreeSet::new();
    loop {
        tokio::time::sleep(RUNNING_PARENT_POLL_INTERVAL).await;
        let jobs = list_child_jobs(admin, parent).await?;
        let parent_job = admin.get_job(parent).await?;
        if parent_job.state != Running || !has_unfinished_process(&parent_job) {
            continue;
        }
        if let Some(job) =
            jobs.iter().find(|job| job.state == Failed && has_unfinished_process(job))
        {
            admin.propagate_job_stop(job, report_pending_shards).await?;
            return Ok(parent_job);
        }
        let stopped = jobs.into_iter().filter(|job| matches!(job.state, Suspended | Cancelled));
        let stopped = stopped.map(|job| (job.id, job.space, format_variant(job.state)));
        let deleted = parent_job.deleted_child.map(|(id, space)| (id, space, "deleted".into()));
        let previous_ids = std::mem::take(&mut reported_ids);
        for (id, space, state) in stopped.chain(deleted) {
            if reported_ids.insert(id) && !previous_ids.contains(&id) {
                print_notice!(
                    "tuplelog: job {parent} continues, and may wait for child job {id} in space \
                     {space:?} ({state}); `tuplelog job cancel {parent}` ends it"
                );
            }
        }
    }
}

/// Waits until all child jobs of `parent` have ended, or one needs a resume. As within one job, a failure that
/// no resume could undo leaves the others to run to their end.
/// With `suspension`, it applies that to each, and waits until all have stopped.
pub async fn wait_for_child_jobs(
    admin: &Admin,
    parent: JobId,
    suspension: Option<JobChange>,
) -> anyhow::Result<()> {
    let mut seen_ids = BTreeSet::new();
    loop {
        let (mut is_any_awaited, mut stopped_jobs) = (false, Vec::new());
        for job in warn_if_slow(list_child_jobs(admin, parent)).await? {
            let is_finishing = !has_unfinished_process(&job) && suspension.is_none();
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
                Finished => {}
            }
        }
        let needs_resume = stopped_jobs.iter().any(|job| !has_ended(job));
        if !is_any_awaited || (suspension.is_none() && needs_resume) {
            for job in &stopped_jobs {
                admin.propagate_job_stop(job, report_pending_shards).await?;
            }
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
