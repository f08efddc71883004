//! Notices a job whose remaining processes all wait, although some of its processes have finished.

use std::time::Instant;

use tuplelog_admin::Admin;
use tuplelog_protocol::inspect::{JobSummary, ProcessFilter, ProcessState, ProcessSummary};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::timing::COMMANDS;

use crate::report::print_notice;

const MAX_LISTED_NAME_COUNT: usize = 4;

#[derive(Default)]
pub struct FinishedPeerCheck {
    finished_count: u64,
    /// `None` until a process has finished, and after the notice.
    check_at: Option<Instant>,
}

impl FinishedPeerCheck {
    /// Prints a notice at most once for each `finished_count` of `job`.
    pub async fn check_job(&mut self, admin: &Admin, job: &JobSummary) -> anyhow::Result<()> {
        let now = Instant::now();
        if std::mem::replace(&mut self.finished_count, job.finished_count) != job.finished_count {
            self.check_at = Some(now + COMMANDS.blocked_notice_delay);
        }
        if job.state != JobState::Running || self.check_at.is_none_or(|time| now < time) {
            return Ok(());
        }
        let notice = describe_wait(&admin.list_processes(ProcessFilter::Job(job.id)).await?);
        self.check_at = notice.is_none().then(|| now + COMMANDS.blocked_notice_delay);
        notice.into_iter().for_each(|notice| print_notice!("tuplelog: {notice}"));
        Ok(())
    }
}

fn describe_wait(processes: &[ProcessSummary]) -> Option<String> {
    let (finished, remaining): (Vec<_>, Vec<_>) =
        processes.iter().partition(|process| process.state == ProcessState::Finished);
    let blocked_times =
        remaining.iter().map(|process| Some(process.activity.as_ref()?.time_in_call));
    // Workers report every 2 s, so the first check sees less than `COMMANDS.blocked_notice_delay`.
    let blocked_time =
        blocked_times.min().flatten().filter(|time| *time >= COMMANDS.blocked_notice_delay / 2)?;
    let (listed, omitted) = finished.split_at(finished.len().min(MAX_LISTED_NAME_COUNT));
    let mut names = Vec::from_iter(listed.iter().map(|process| process.name.as_str())).join(", ");
    if !omitted.is_empty() {
        names += &format!(" and {} more", omitted.len());
    }
    Some(format!(
        "all {} remaining processes have been blocked for {} s, and may wait for a finished rank: \
         {names}; every rank must make the same collective calls, and `tuplelog status` shows the templates",
        remaining.len(),
        blocked_time.as_secs(),
    ))
}
