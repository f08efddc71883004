//! Copies a stopped job that has nothing to replay, with its tuples and checkpoints, to a new space.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tuplelog::{OpenMode, OpenOptions};
use tuplelog_admin::{Admin, AdminError};
use tuplelog_protocol::control::Branch;
use tuplelog_protocol::ids::{Incarnation, ShardId, TupleId};
use tuplelog_protocol::inspect::{JobSummary, ProcessFilter, ProcessState};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::space::Space;

use crate::job_file::convert_path;
use crate::output_directory::generate_default_directory;
use crate::payloads::{list_tuple_page, load_whole_tuple};
use crate::report::report_pending_shards;

/// Each copy of a process has its checkpoint in memory, and each copy of a shard one batch.
const MAX_CONCURRENT_COPY_COUNT: usize = 8;
const MAX_CONCURRENT_FETCH_COUNT: usize = 64;
/// A batch of tuples ends once it has this many bytes.
const BATCH_BYTES: u64 = 16 << 20;

struct SpaceCopy<'a> {
    admin: &'a Admin,
    options: OpenOptions,
    source: Space,
    target: Space,
}

/// Returns the new job, which is suspended. After an error the space `name` does not exist.
pub async fn branch_job(
    admin: &Admin,
    cluster_path: &Path,
    job: &JobSummary,
    name: &str,
) -> anyhow::Result<JobSummary> {
    check_source(admin, job).await?;
    match admin.find_space(name).await {
        Err(AdminError::NoSpace(_)) => {}
        result => bail!("space {:?} exists; choose another name", result?.name),
    }
    // A worker that is cut off from its agent could otherwise still make calls during the copy.
    admin.propagate_job_stop(job, report_pending_shards).await?;
    let output_directory = Some(convert_path(&generate_default_directory(cluster_path, name))?);
    let source = admin.find_space(&job.space).await?;
    let target = admin.create_space(name, source.settings.clone()).await?;
    let (token, space) = (fastrand::u64(..), target.id);
    let copy =
        SpaceCopy { admin, options: OpenOptions::new().cluster(cluster_path), source, target };
    let branch = Branch { token, source: job.id, revision: job.revision, space, output_directory };
    let result = async {
        copy.copy_contents().await?;
        Ok(admin.branch_job(branch).await?)
    };
    let result = result.await;
    if result.is_err() {
        admin
            .delete_space(space)
            .await
            .with_context(|| format!("space {name:?} is an incomplete copy; delete it"))?;
    }
    result
}

async fn check_source(admin: &Admin, job: &JobSummary) -> anyhow::Result<()> {
    let id = job.id;
    ensure!(
        !matches!(job.state, JobState::Finished | JobState::Cancelled),
        "job {id} has ended, and its checkpoints are freed; branch a job while it is suspended"
    );
    for other in admin.list_jobs().await?.iter().filter(|other| other.space == job.space) {
        ensure!(
            !matches!(other.state, JobState::Running | JobState::Suspending),
            "job {0} is running in space {1:?}; stop it with `tuplelog job suspend {0}`",
            other.id,
            job.space
        );
    }
    Ok(())
}

impl SpaceCopy<'_> {
    async fn copy_contents(&self) -> anyhow::Result<()> {
        let mut processes =
            self.admin.list_processes(ProcessFilter::Space(self.source.name.clone())).await?;
        processes
            .retain(|row| row.state != ProcessState::Finished && row.incarnation > Incarnation(0));
        let copies = stream::iter(&processes).map(|process| self.copy_process(&process.name));
        copies.buffer_unordered(MAX_CONCURRENT_COPY_COUNT).try_collect::<()>().await?;
        let shards = stream::iter(0..self.source.tuple_shard_count).map(ShardId::tuple);
        let copies = shards.map(|shard| self.copy_tuples(shard));
        copies.buffer_unordered(MAX_CONCURRENT_COPY_COUNT).try_collect().await
    }

    async fn copy_process(&self, name: &str) -> anyhow::Result<()> {
        let options = self.options.clone().name(name);
        let original = options.clone().space(&self.source.name).mode(OpenMode::ReadOnlyReplay);
        let original = original.open_async().await?;
        let statistics = original.recovery_statistics();
        let call_count = statistics.frontier.0 - statistics.checkpoint_sequence.0;
        ensure!(
            call_count == 0,
            "process {name:?} has made {call_count} calls since its checkpoint, so the job has no \
             consistent state to copy; its workers must stop with `suspend`"
        );
        let mut copy = options.space(&self.target.name).open_async().await?;
        if let Some(data) = original.share_restored_checkpoint() {
            copy.checkpoint_and_wait(data).await?;
        }
        Ok(())
    }

    /// The tuples of one routing key are on one shard, and keep their order.
    async fn copy_tuples(&self, shard: ShardId) -> anyhow::Result<()> {
        let options = self.options.clone().space(&self.target.name);
        let mut writer =
            options.name(format!("branch-{:016x}", fastrand::u64(..))).open_async().await?;
        let mut next_page = Some(TupleId(0));
        while let Some(start) = next_page {
            let (page, next) =
                list_tuple_page(self.admin, shard, self.source.id, None, start).await?;
            let mut matches = page.iter().map(|(_, matched)| matched).peekable();
            while matches.peek().is_some() {
                let (mut batch, mut batch_bytes) = (Vec::new(), 0);
                while let Some(matched) = matches.next_if(|_| batch_bytes < BATCH_BYTES) {
                    batch_bytes += matched.body.get_length();
                    batch.push(load_whole_tuple(self.admin, shard, matched));
                }
                let tuples = stream::iter(batch).buffered(MAX_CONCURRENT_FETCH_COUNT).try_collect();
                writer.put_many(tuples.await?).await?;
            }
            next_page = next;
        }
        Ok(writer.finish().await?)
    }
}
