//! Copies a space that has nothing to replay, with its tuples and checkpoints.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::task::{Poll, ready};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tuplelog::{AsyncProcess, OpenMode, OpenOptions};
use tuplelog_admin::{Admin, AdminError};
use tuplelog_protocol::call::{LastCall, Match};
use tuplelog_protocol::ids::{Incarnation, ShardId, SpaceId, TupleId};
use tuplelog_protocol::inspect::{ProcessFilter, ProcessState, ProcessSummary};
use tuplelog_protocol::key::TupleKey;
use tuplelog_protocol::space::Space;
use tuplelog_protocol::timing::COMMANDS;
use tuplelog_transport::RequestError;

use crate::payloads::{list_tuple_page, load_whole_tuple};
use crate::replay::find_frontier;
use crate::stored_file::StoredFile;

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

/// Copies the space `source_name` to the new, reserved space `target_name`, and calls `complete` with
/// the ids of both. After an error the space `target_name` is as it was, unless the error says otherwise.
pub async fn copy_space<T>(
    admin: &Admin,
    cluster_path: &Path,
    [source_name, target_name]: [&str; 2],
    complete: impl AsyncFnOnce(SpaceId, SpaceId) -> Result<T, AdminError>,
) -> anyhow::Result<T> {
    let source = admin.find_space(source_name).await?;
    let target = admin.reserve_space(target_name, source.settings.clone()).await?;
    let options = OpenOptions::new()
        .sync_output(false)
        .cluster(cluster_path)
        .external(true)
        .deadline(COMMANDS.unavailable_timeout);
    let copy = SpaceCopy { admin, options, source, target };
    let error = match copy.copy_contents().await {
        Err(error) => error,
        Ok(()) => match complete(copy.source.id, copy.target.id).await {
            Err(error @ AdminError::Request(RequestError::Refused(_))) => error.into(),
            // The copy may be complete, and then others may use it.
            result => {
                return result.with_context(|| {
                    format!("delete space {target_name:?} if it is refused as an incomplete copy")
                });
            }
        },
    };
    match admin.delete_space(copy.target.id).await {
        Ok(()) => Err(error),
        Err(_) => {
            Err(error.context(format!("space {target_name:?} is an incomplete copy; delete it")))
        }
    }
}

impl SpaceCopy<'_> {
    /// External processes may make calls at any time. The copy is consistent if none has, from
    /// before its checkpoint was copied until after the last tuple was. `job delete` removes the rows
    /// of its processes, so the tuples are also listed a second time.
    async fn copy_contents(&self) -> anyhow::Result<()> {
        let processes = self.list_source_processes().await?;
        let originals = (processes.iter())
            .filter(|row| row.state != ProcessState::Finished && row.incarnation > Incarnation(0));
        let finished = (processes.iter())
            .filter(|row| row.state == ProcessState::Finished && row.checkpoint.is_some());
        let copies = stream::iter(originals.clone().chain(finished))
            .map(|process| self.copy_process(process));
        copies.buffer_unordered(MAX_CONCURRENT_COPY_COUNT).try_collect::<()>().await?;
        let shards = stream::iter(0..self.source.tuple_shard_count).map(ShardId::tuple);
        let copies = shards.map(async |shard| anyhow::Ok((shard, self.copy_tuples(shard).await?)));
        let hashes: Vec<_> =
            copies.buffer_unordered(MAX_CONCURRENT_COPY_COUNT).try_collect().await?;
        let checks = stream::iter(originals).map(|process| self.check_log(process));
        checks.buffer_unordered(MAX_CONCURRENT_COPY_COUNT).try_collect::<()>().await?;
        let get_version = |row: &ProcessSummary| {
            (row.id, row.incarnation, row.checkpoint, row.state == ProcessState::Finished)
        };
        for (index, row) in self.list_source_processes().await?.iter().enumerate() {
            let is_unchanged = processes.get(index).map(get_version) == Some(get_version(row));
            ensure!(is_unchanged, describe_change(row));
        }
        let checks = stream::iter(hashes).map(|(shard, hash)| self.check_tuples(shard, hash));
        checks.buffer_unordered(MAX_CONCURRENT_COPY_COUNT).try_collect().await
    }

    /// Fails unless `shard` still has the tuples whose ids have `expected_hash`.
    async fn check_tuples(&self, shard: ShardId, expected_hash: u64) -> anyhow::Result<()> {
        ensure!(
            self.visit_tuples(shard, async |_| Ok(())).await? == expected_hash,
            "the tuples of space {:?} have changed during the copy; let no job use it, and try again",
            self.source.name
        );
        Ok(())
    }

    /// Passes each page of the tuples of `shard` to `visit`, and returns the hash of their ids.
    async fn visit_tuples(
        &self,
        shard: ShardId,
        mut visit: impl AsyncFnMut(&[(TupleKey, Match)]) -> anyhow::Result<()>,
    ) -> anyhow::Result<u64> {
        let mut hasher = DefaultHasher::new();
        let mut next_page = Some(TupleId(0));
        while let Some(start) = next_page {
            let (page, next) =
                list_tuple_page(self.admin, shard, self.source.id, None, start).await?;
            page.iter().for_each(|(_, matched)| matched.tuple.hash(&mut hasher));
            visit(&page).await?;
            next_page = next;
        }
        Ok(hasher.finish())
    }

    async fn list_source_processes(&self) -> anyhow::Result<Vec<ProcessSummary>> {
        Ok(self.admin.list_processes(ProcessFilter::Space(self.source.name.clone())).await?)
    }

    /// Fails if a tuple shard has a call of `process` that its checkpoint lacks.
    async fn check_log(&self, process: &ProcessSummary) -> anyhow::Result<()> {
        let frontier = find_frontier(self.admin, &self.source, process.id).await?;
        let is_unchanged =
            frontier.is_some_and(|sequence| sequence <= get_last_call(process).sequence);
        ensure!(is_unchanged, describe_change(process));
        Ok(())
    }

    async fn open_copy(
        &self,
        name: &str,
        stream_index: u32,
        last_call: LastCall,
    ) -> anyhow::Result<AsyncProcess> {
        let options = self.options.clone().space(&self.target.name).name(name).stream(stream_index);
        Ok(options.copy_target(self.target.id, last_call).open_async().await?)
    }

    async fn copy_process(&self, process: &ProcessSummary) -> anyhow::Result<()> {
        let name = &process.name;
        let original =
            self.options.clone().space(&self.source.name).name(name).stream(process.stream.index);
        let last_call = get_last_call(process);
        if process.state == ProcessState::Finished {
            let original = original.read_only(true).open_async().await?;
            let mut copy = self.open_copy(name, process.stream.index, last_call).await?;
            copy.copy_restored_checkpoint(&original).await?;
            return Ok(copy.finish().await?);
        }
        let original = original.mode(OpenMode::ReadOnlyReplay).open_async().await?;
        let call_count =
            original.recovery_statistics().frontier.0.saturating_sub(last_call.sequence.0);
        ensure!(
            call_count == 0,
            "process {name:?} has made {call_count} calls since its checkpoint, so the space has no \
             consistent state to copy; a worker must stop with `suspend`, and another process with \
             `finish` or a checkpoint that it waits for"
        );
        let mut copy = self.open_copy(name, process.stream.index, last_call).await?;
        Ok(copy.copy_restored_checkpoint(&original).await?)
    }

    /// The tuples of one routing key are on one shard, and keep their order. Returns the hash of their ids.
    async fn copy_tuples(&self, shard: ShardId) -> anyhow::Result<u64> {
        let name = format!("branch-{:016x}", fastrand::u64(..));
        let mut writer = self.open_copy(&name, 0, LastCall::default()).await?;
        let copy_page = async |page: &[(TupleKey, Match)]| {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            for row in page {
                let file = StoredFile::from_match(self.admin, row);
                if file.is_some() || batch_bytes >= BATCH_BYTES {
                    self.copy_batch(&mut writer, shard, std::mem::take(&mut batch)).await?;
                    batch_bytes = 0;
                }
                if let Some(file) = file {
                    copy_file(&mut writer, &file).await?;
                } else {
                    batch_bytes += row.1.body.get_length();
                    batch.push(&row.1);
                }
            }
            self.copy_batch(&mut writer, shard, batch).await
        };
        let hash = self.visit_tuples(shard, copy_page).await?;
        writer.finish().await?;
        Ok(hash)
    }

    async fn copy_batch(
        &self,
        writer: &mut AsyncProcess,
        shard: ShardId,
        batch: Vec<&Match>,
    ) -> anyhow::Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        let loads = stream::iter(batch).map(|matched| load_whole_tuple(self.admin, shard, matched));
        Ok(writer.put_many(loads.buffered(MAX_CONCURRENT_FETCH_COUNT).try_collect().await?).await?)
    }
}

async fn copy_file(writer: &mut AsyncProcess, file: &StoredFile<'_>) -> anyhow::Result<()> {
    let (tuple, _) = file.load_fields().await?;
    let mut chunks = file.fetch_chunks();
    let poll_chunk = |context: &mut std::task::Context<'_>| {
        let chunk = ready!(chunks.poll_next_unpin(context)).expect("a chunk is unsent");
        Poll::Ready(chunk.map_err(|cause| format!("{cause:#}")))
    };
    Ok(writer.put_streamed(tuple, poll_chunk).await?)
}

fn get_last_call(process: &ProcessSummary) -> LastCall {
    process.checkpoint.map(|manifest| manifest.get_last_call()).unwrap_or_default()
}

fn describe_change(ProcessSummary { name, space, .. }: &ProcessSummary) -> String {
    format!("process {name:?} has used space {space:?} during the copy; stop it, and try again")
}
