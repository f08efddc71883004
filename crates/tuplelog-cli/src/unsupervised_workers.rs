//! Notices the processes of a job that an `open` without an assignment has taken from their agents.

use std::convert::Infallible;
use std::time::Duration;

use tuplelog_admin::Admin;
use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::inspect::{ProcessFilter, ProcessState};
use tuplelog_protocol::job::environment::ASSIGNMENT;

use crate::report::print_notice;

const POLL_INTERVAL: Duration = Duration::from_secs(10);
/// The interval grows by this much for each process that the last poll has listed.
const POLL_INTERVAL_PER_PROCESS: Duration = Duration::from_millis(10);

/// Prints a notice whenever `job` begins to have such processes.
pub async fn report_unsupervised_workers(admin: &Admin, job: JobId) -> anyhow::Result<Infallible> {
    let (mut interval, mut is_reported) = (POLL_INTERVAL, false);
    loop {
        tokio::time::sleep(interval).await;
        let rows = admin.list_processes(ProcessFilter::Job(job)).await?;
        interval = POLL_INTERVAL + POLL_INTERVAL_PER_PROCESS.mul_f64(rows.len() as f64);
        let unsupervised = rows.iter().find(|row| {
            row.group_position.is_some()
                && row.agent.is_none()
                && matches!(row.state, ProcessState::Running | ProcessState::Recovering)
        });
        if let Some(row) = unsupervised.filter(|_| !is_reported) {
            print_notice!(
                "tuplelog: {:?} was opened without {ASSIGNMENT}, so its agent has killed its worker \
                 and starts no other. Unless it was started by hand, job {job} hangs: make its \
                 wrapper pass on every TUPLELOG_* variable, then suspend and resume the job",
                row.name
            );
        }
        is_reported = unsupervised.is_some();
    }
}
