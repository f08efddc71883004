//! Makes a change that the control shard has committed take effect on every other shard.
//!
//! These functions have no timeout, because a caller that returned early would report a change that
//! a shard can still contradict. They pass the shards that they are waiting for to `report_delay`.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryFutureExt};
use tokio::time::{Instant, sleep, timeout_at};
use tuplelog_protocol::call::Revocation;
use tuplelog_protocol::ids::{Incarnation, ProcessId, ShardId};
use tuplelog_protocol::inspect::{Inspection, JobSummary, ProcessFilter, ProcessState, Report};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;
use tuplelog_protocol::message::{Request, Role};
use tuplelog_protocol::timing::{COMMANDS, POLLING};
use tuplelog_transport::RequestError;

use crate::{Admin, AdminError};

/// Receives the shards that have not confirmed a change, after 3 s and then every 30 s.
pub type DelayReporter = fn(&BTreeSet<ShardId>);

impl Admin {
    /// Returns once no stopped worker of `job` has a waiter, or can put, take or read.
    pub async fn propagate_job_stop(
        &self,
        job: &JobSummary,
        report_delay: DelayReporter,
    ) -> Result<(), AdminError> {
        match job.state {
            // It only follows the job, and whoever has stopped that does this.
            _ if self.dialer.cluster().role() == Role::Reader => Ok(()),
            JobState::Cancelled => self.wait_for_feed(report_delay).await,
            JobState::Suspended | JobState::Failed => {
                let admin = self.with_timeout(Duration::MAX);
                let streams = admin.list_processes(ProcessFilter::Space(job.space.clone()));
                // The job may have been resumed, so each row decides for its own incarnation.
                let stopped: Vec<_> = (wait_for_control(streams, report_delay).await?.iter())
                    .filter(|row| row.job == Some(job.id) && row.incarnation > Incarnation(0))
                    .filter(|row| matches!(row.state, ProcessState::Pending | ProcessState::Failed))
                    .map(|row| (row.id, row.incarnation))
                    .collect();
                self.revoke_incarnations(&job.space, &stopped, report_delay).await
            }
            // A process has no call outstanding when it finishes.
            JobState::Finished | JobState::Running | JobState::Suspending => Ok(()),
        }
    }

    /// Returns once every shard refuses the processes that had finished, and the spaces that had
    /// been deleted, when this function was called.
    pub async fn wait_for_feed(&self, report_delay: DelayReporter) -> Result<(), AdminError> {
        let admin = &self.with_timeout(Duration::MAX);
        let cluster = wait_for_control(admin.get_cluster_status(), report_delay).await?;
        let shards = cluster.shards.iter().map(|summary| summary.placement.shard);
        let shards = shards.filter(|&shard| shard != ShardId::CONTROL).collect();
        let version = cluster.feed_version;
        let wait_for_cursor = |shard| async move {
            loop {
                match admin.inspect_shard(shard, Inspection::FeedCursor).await? {
                    Report::FeedCursor(cursor) if cursor >= version => return Ok(()),
                    Report::FeedCursor(_) => sleep(POLLING.query_interval).await,
                    _ => return Err(RequestError::UnexpectedResponse.into()),
                }
            }
        };
        run_on_shards(shards, wait_for_cursor, report_delay).await
    }

    /// Returns once every tuple shard of `space` refuses `incarnations` and has dropped their waiters.
    pub async fn revoke_incarnations(
        &self,
        space: &str,
        incarnations: &[(ProcessId, Incarnation)],
        report_delay: DelayReporter,
    ) -> Result<(), AdminError> {
        let admin = &self.with_timeout(Duration::MAX);
        let space = &wait_for_control(admin.find_space(space), report_delay).await?;
        let revoke_on_shard = |shard| async move {
            for page in incarnations.chunks(MAX_PAGE_LENGTH) {
                let revocation = Revocation { space: space.id, incarnations: page.to_vec() };
                admin.request(shard, Request::Revoke(revocation)).await?;
            }
            Ok(())
        };
        let shards = (0..space.tuple_shard_count).map(ShardId::tuple).collect();
        run_on_shards(shards, revoke_on_shard, report_delay).await
    }
}

async fn wait_for_control<T>(
    request: impl Future<Output = Result<T, AdminError>>,
    report_delay: DelayReporter,
) -> Result<T, AdminError> {
    let mut report_at = Instant::now() + COMMANDS.notice_delay;
    wait_with_reports(request, &mut report_at, || report_delay(&[ShardId::CONTROL].into())).await
}

/// Runs `start_task` for all of `shards` concurrently.
async fn run_on_shards<F: Future<Output = Result<(), AdminError>>>(
    mut shards: BTreeSet<ShardId>,
    start_task: impl Fn(ShardId) -> F,
    report_delay: DelayReporter,
) -> Result<(), AdminError> {
    let mut tasks: FuturesUnordered<_> =
        shards.iter().map(|&shard| start_task(shard).map_ok(move |()| shard)).collect();
    let mut report_at = Instant::now() + COMMANDS.notice_delay;
    while let Some(shard) =
        wait_with_reports(tasks.next(), &mut report_at, || report_delay(&shards)).await
    {
        shards.remove(&shard?);
    }
    Ok(())
}

async fn wait_with_reports<T>(
    future: impl Future<Output = T>,
    report_at: &mut Instant,
    report_delay: impl Fn(),
) -> T {
    let mut future = std::pin::pin!(future);
    loop {
        if let Ok(output) = timeout_at(*report_at, &mut future).await {
            return output;
        }
        report_delay();
        *report_at = Instant::now() + COMMANDS.warning_interval;
    }
}
