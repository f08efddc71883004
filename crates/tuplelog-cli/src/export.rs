//! Copies tuples and checkpoints to files, without changing the cluster.

use std::fs::Permissions;
use std::io::{BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tempfile::NamedTempFile;
use tuplelog::{OpenOptions, Variables};
use tuplelog_admin::{Admin, DEFAULT_TIMEOUT};
use tuplelog_protocol::ids::{ShardId, TupleId};
use tuplelog_protocol::inspect::ProcessSummary;
use tuplelog_protocol::key::TemplateKey;

use crate::npz::NpzWriter;
use crate::payloads::{ensure_space_exists, list_tuple_page, load_whole_tuple};

/// Each fetch has one whole tuple in memory.
const MAX_CONCURRENT_FETCH_COUNT: usize = 16;

/// A new file, which gets its name only when it is complete.
struct OutputFile<'a> {
    file: NamedTempFile,
    path: &'a Path,
}

impl<'a> OutputFile<'a> {
    fn create(path: &'a Path) -> anyhow::Result<Self> {
        ensure!(!path.exists(), "{path:?} exists; remove it, or choose another name");
        let directory = path.parent().expect("the root directory exists");
        let file = (tempfile::Builder::new().permissions(Permissions::from_mode(0o666)))
            .tempfile_in(directory)
            .with_context(|| format!("cannot create a file in {directory:?}"))?;
        Ok(Self { file, path })
    }

    fn persist(self) -> anyhow::Result<()> {
        self.file.as_file().sync_all()?;
        self.file.persist_noclobber(self.path)?;
        Ok(())
    }
}

/// Writes field `F` of tuple number `T` as the array `T/F`. Returns the number of tuples.
pub async fn export_tuples(
    admin: &Admin,
    space: &str,
    template: Option<TemplateKey>,
    path: &Path,
) -> anyhow::Result<u64> {
    let space = admin.find_space(space).await?;
    let output = OutputFile::create(path)?;
    let mut archive = NpzWriter::new(BufWriter::new(output.file.as_file()));
    let mut tuple_count = 0;
    for shard in (0..space.tuple_shard_count).map(ShardId::tuple) {
        let mut next_page = Some(TupleId(0));
        while let Some(start) = next_page {
            let (page, next) =
                list_tuple_page(admin, shard, space.id, template.clone(), start).await?;
            let mut tuples = stream::iter(&page)
                .map(|(_, matched)| load_whole_tuple(admin, shard, matched))
                .buffered(MAX_CONCURRENT_FETCH_COUNT);
            while let Some(tuple) = tuples.try_next().await? {
                for (index, field) in tuple.0.iter().enumerate() {
                    archive.add_value(&format!("{tuple_count}/{index}"), field)?;
                }
                tuple_count += 1;
            }
            next_page = next;
        }
    }
    ensure_space_exists(admin, &space).await?;
    archive.finish_archive()?;
    output.persist()?;
    Ok(tuple_count)
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum CheckpointFormat {
    /// One array for each named variable
    Npz,
    /// The stored bytes, such as a restart file
    Raw,
}

/// Writes the durable checkpoint of `process`. Returns the sequence number of its last call.
pub async fn export_checkpoint(
    cluster_path: &Path,
    ProcessSummary { space, name, stream, .. }: &ProcessSummary,
    format: CheckpointFormat,
    path: &Path,
) -> anyhow::Result<u64> {
    let mut output = OutputFile::create(path)?;
    let options = OpenOptions::new().cluster(cluster_path).space(space).name(name).external(true);
    let process =
        options.stream(stream.index).read_only(true).deadline(DEFAULT_TIMEOUT).open_async().await?;
    let data = (process.share_restored_checkpoint())
        .with_context(|| format!("process {name:?} has no durable checkpoint"))?;
    if process.has_restored_directory() {
        process.export_restored_directory(path).await?;
        rustix::fs::syncfs(output.file.as_file())?;
        return Ok(process.recovery_statistics().checkpoint_sequence.0);
    }
    match format {
        CheckpointFormat::Raw => output.file.write_all(&data)?,
        CheckpointFormat::Npz => {
            let variables = Variables::decode(&data).ok().with_context(|| {
                format!("the checkpoint of {name:?} has no named variables; pass --format raw")
            })?;
            let mut archive = NpzWriter::new(BufWriter::new(output.file.as_file()));
            variables.iter().try_for_each(|(name, value)| archive.add_value(name, value))?;
            archive.finish_archive()?;
        }
    }
    output.persist()?;
    Ok(process.recovery_statistics().checkpoint_sequence.0)
}
