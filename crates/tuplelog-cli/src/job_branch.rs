//! Copies a stopped job that has nothing to replay to a new space.

use std::path::Path;

use anyhow::{Context, ensure};
use tokio::time::timeout;
use tuplelog_admin::Admin;
use tuplelog_protocol::control::Branch;
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::timing::COMMANDS;

use crate::job_file::convert_path;
use crate::output_directory::generate_branch_directory;
use crate::report::report_pending_shards;
use crate::space_copy::copy_space;

/// Returns the new job, which is suspended. After an error the space `name` is as it was, unless the
/// error says otherwise.
pub async fn branch_job(
    admin: &Admin,
    cluster_path: &Path,
    job: &JobSummary,
    name: &str,
) -> anyhow::Result<JobSummary> {
    check_source(admin, job).await?;
    // A worker that is cut off from its agent could otherwise still make calls during the copy.
    timeout(COMMANDS.unavailable_timeout, admin.propagate_job_stop(job, report_pending_shards))
        .await
        .with_context(|| {
            format!("a shard did not answer within {:?}", COMMANDS.unavailable_timeout)
        })??;
    let output_directory = Some(convert_path(&generate_branch_directory(cluster_path, job, name))?);
    let (token, source, revision) = (fastrand::u64(..), job.id, job.revision);
    let complete = async |_, space| {
        admin.branch_job(Branch { token, source, revision, space, output_directory }).await
    };
    copy_space(admin, cluster_path, [&job.space, name], complete).await
}

async fn check_source(admin: &Admin, job: &JobSummary) -> anyhow::Result<()> {
    let id = job.id;
    ensure!(
        !matches!(job.state, JobState::Finished | JobState::Cancelled),
        "job {id} has ended, and cannot be resumed; branch a job while it is suspended"
    );
    for other in admin.list_jobs().await?.iter().filter(|other| other.space == job.space) {
        ensure!(
            !matches!(other.state, JobState::Running | JobState::Suspending),
            "job {0} is running in space {1:?}; stop it with `tuplelog job suspend {0}`",
            other.id,
            job.space
        );
        ensure!(
            other.id == id || matches!(other.state, JobState::Finished | JobState::Cancelled),
            "job {} has not ended, and shares space {:?}; a branch would have its processes but \
             not the job that runs them",
            other.id,
            job.space
        );
    }
    Ok(())
}
