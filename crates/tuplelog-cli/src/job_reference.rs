//! The argument that names a job.

use anyhow::{bail, ensure};
use tuplelog_admin::{Admin, AdminError};
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::JobState;

#[derive(Debug, clap::Args)]
pub struct JobReference {
    /// The id of a job, or the name of a space for its newest job
    job: String,
    /// What JOB is; needed if it is the id of one job and the space of another
    #[arg(long, value_name = "KIND")]
    by: Option<ReferenceKind>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum ReferenceKind {
    Id,
    Space,
}

impl JobReference {
    /// Returns the argument, unless it is declared to be an id.
    pub fn get_space_name(&self) -> Option<&str> {
        (self.by != Some(ReferenceKind::Id)).then_some(&self.job)
    }

    /// Returns the job to show.
    pub async fn find_job(&self, admin: &Admin) -> anyhow::Result<JobSummary> {
        Ok(self.select_job(&admin.list_jobs().await?)?.0.clone())
    }

    /// Returns the job to change. A space stands for its newest job only if its others have ended.
    pub async fn find_job_to_change(&self, admin: &Admin) -> anyhow::Result<JobSummary> {
        let jobs = admin.list_jobs().await?;
        let (selected, kind) = self.select_job(&jobs)?;
        let has_ended = |state| matches!(state, JobState::Finished | JobState::Cancelled);
        let candidate_ids: Vec<_> = (jobs.iter())
            .filter(|job| job.space == selected.space)
            .filter(|job| job.id == selected.id || !has_ended(job.state))
            .map(|job| job.id.0)
            .collect();
        ensure!(
            kind == ReferenceKind::Id || candidate_ids.len() == 1,
            "{:?} is ambiguous: that space has the jobs {candidate_ids:?}; pass one of these ids",
            self.job
        );
        Ok(selected.clone())
    }

    fn select_job<'a>(
        &self,
        jobs: &'a [JobSummary],
    ) -> anyhow::Result<(&'a JobSummary, ReferenceKind)> {
        let is_allowed = |kind| self.by.is_none_or(|by| by == kind);
        let by_id = jobs.iter().find(|job| job.id.to_string() == self.job);
        let by_space = jobs.iter().filter(|job| job.space == self.job).max_by_key(|job| job.id);
        match (
            by_id.filter(|_| is_allowed(ReferenceKind::Id)),
            by_space.filter(|_| is_allowed(ReferenceKind::Space)),
        ) {
            (Some(by_id), Some(by_space)) if by_id.id != by_space.id => bail!(
                "{:?} is ambiguous: it is the id of a job in space {:?}, and the space of job {}; \
                 add `--by id` or `--by space`",
                self.job,
                by_id.space,
                by_space.id
            ),
            (Some(job), _) => Ok((job, ReferenceKind::Id)),
            (None, Some(job)) => Ok((job, ReferenceKind::Space)),
            (None, None) => Err(AdminError::NoJob(self.job.clone()).into()),
        }
    }
}
