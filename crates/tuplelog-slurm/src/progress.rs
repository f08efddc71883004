//! Tells whether a job has advanced since the previous allocation.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tuplelog::OpenOptions;
use tuplelog::restart_directory::MAX_MEMORY_BYTES;
use tuplelog_admin::Admin;
use tuplelog_admin::status::get_status;
use tuplelog_protocol::ids::{Digest, ShardId, TupleId};
use tuplelog_protocol::inspect::{Inspection, ProcessFilter, ProcessSummary, Report};

use crate::supervisor::Site;

const MAX_CONCURRENT_DOWNLOAD_COUNT: usize = 4;

/// The state of the jobs: their processes, the contents of their checkpoints, and the live tuples. Other calls
/// count only while a process has no checkpoint, because a poll is a call too.
pub struct Progress {
    processes: Vec<ProcessSummary>,
    /// Covers all of it but the contents of the checkpoints.
    outline_hash: u64,
}

/// The idle allocations, the `outline_hash`, the hash of the digests of the checkpoints, and that of their contents.
type Record = (u32, u64, u64, Option<u64>);

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Progress {
    pub async fn measure(admin: &Admin) -> Result<Self> {
        let mut hasher = DefaultHasher::new();
        let totals = get_status(admin).await?.totals;
        let processes = admin.list_processes(ProcessFilter::Unfinished).await?;
        for process in &processes {
            let call_count = process.checkpoint.is_none().then_some(totals.determinant_count);
            (&process.name, call_count).hash(&mut hasher);
        }
        let spaces = admin.list_spaces().await?;
        let listings = spaces.iter().flat_map(|space| {
            let inspection =
                Inspection::Tuples { space: space.id, template: None, start: TupleId(0) };
            (0..space.tuple_shard_count)
                .map(move |index| admin.inspect_shard(ShardId::tuple(index), inspection.clone()))
        });
        for report in try_join_all(listings).await? {
            match report {
                Report::Tuples { tuples, next_page: None } => {
                    // Each shard has its own ids, and the hash of a list includes its length.
                    Vec::from_iter(tuples.iter().map(|(_, row)| row.tuple)).hash(&mut hasher)
                }
                // Any call may have changed the tuples that are not listed.
                _ => totals.operation_count.hash(&mut hasher),
            }
        }
        Ok(Self { processes, outline_hash: hasher.finish() })
    }

    /// The digest of a directory covers its modification times, which a rewrite of the same contents changes.
    async fn hash_contents(&self, site: &Site) -> Result<u64> {
        let options = OpenOptions::new().cluster(site.directory.get_client_path());
        let options = options.external(true).read_only(true);
        let downloads = self.processes.iter().map(|process| digest_contents(&options, process));
        let digests = stream::iter(downloads).buffered(MAX_CONCURRENT_DOWNLOAD_COUNT);
        Ok(compute_hash(digests.try_collect::<Vec<_>>().await?))
    }
}

async fn digest_contents(
    options: &OpenOptions,
    process: &ProcessSummary,
) -> Result<Option<Digest>> {
    let Some(manifest) = process.checkpoint else { return Ok(None) };
    // Every longer directory is streamed.
    if !manifest.is_streamed && manifest.length > MAX_MEMORY_BYTES {
        return Ok(Some(manifest.digest));
    }
    let options = options.clone().space(&process.space).name(&process.name);
    let reader = options.stream(process.stream.index).open_async().await?;
    Ok(reader.digest_restored_directory().await?.or(Some(manifest.digest)))
}

/// Counts the consecutive allocations that have reached their time limit without progress, this one included.
/// Checkpoints that cannot be read within `timeout` are compared by their digests.
pub async fn count_idle_allocations(site: &Site, progress: Progress, timeout: Duration) -> u32 {
    let path = site.directory.get_submission_path("progress");
    let previous = serde_json::from_slice::<Record>(&fs::read(&path).unwrap_or_default()).ok();
    let digests = progress.processes.iter().map(|process| Some(process.checkpoint?.digest));
    let digest_hash = compute_hash(Vec::from_iter(digests));
    let contents_hash = match previous {
        Some((_, outline_hash, ..)) if outline_hash != progress.outline_hash => None,
        Some((.., old_digest_hash, contents_hash)) if old_digest_hash == digest_hash => {
            contents_hash
        }
        _ => tokio::time::timeout(timeout, progress.hash_contents(site))
            .await
            .ok()
            .and_then(Result::ok),
    };
    let idle_count =
        previous.map_or(0, |(count, outline_hash, old_digest_hash, old_contents_hash)| {
            let has_same_contents = old_digest_hash == digest_hash
                || (contents_hash.is_some() && contents_hash == old_contents_hash);
            if outline_hash == progress.outline_hash && has_same_contents { count + 1 } else { 0 }
        });
    let record: Record = (idle_count, progress.outline_hash, digest_hash, contents_hash);
    let _ = fs::write(path, serde_json::json!(record).to_string());
    idle_count
}
