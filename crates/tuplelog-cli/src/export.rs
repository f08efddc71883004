//! Copies tuples and checkpoints to files, without changing the cluster.

use std::fs::Permissions;
use std::io::{BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tempfile::NamedTempFile;
use tuplelog::restart_directory::{create_tree, is_tree};
use tuplelog::restart_file::sync_name;
use tuplelog::{Bytes, OpenOptions, Tuple, Variables};
use tuplelog_admin::Admin;
use tuplelog_protocol::ids::{ShardId, TupleId};
use tuplelog_protocol::inspect::{ProcessState, ProcessSummary};
use tuplelog_protocol::key::TemplateKey;
use tuplelog_protocol::timing::COMMANDS;

use crate::npz::NpzWriter;
use crate::payloads::{ensure_space_exists, list_tuple_page, load_whole_tuple};
use crate::stored_file::StoredFile;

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

    /// Makes the file and its name durable, because the user may delete the source next.
    fn persist(self) -> anyhow::Result<()> {
        self.file.as_file().sync_all()?;
        let file = self.file.persist_noclobber(self.path)?;
        sync_name(&file, self.path).with_context(|| format!("cannot sync {:?}", self.path))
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
            let load_tuple = async |row| match StoredFile::from_match(admin, row) {
                Some(file) => {
                    let (tuple, length) = file.load_fields().await?;
                    anyhow::Ok((tuple.fields, Some((file, length))))
                }
                None => Ok((load_whole_tuple(admin, shard, &row.1).await?, None)),
            };
            let mut tuples =
                stream::iter(&page).map(load_tuple).buffered(MAX_CONCURRENT_FETCH_COUNT);
            while let Some((Tuple(fields), file)) = tuples.try_next().await? {
                let field_count = fields.len() - usize::from(file.is_some());
                for (index, field) in fields[..field_count].iter().enumerate() {
                    archive.add_value(&format!("{tuple_count}/{index}"), field)?;
                }
                if let Some((file, length)) = file {
                    let output =
                        archive.start_bytes(&format!("{tuple_count}/{field_count}"), length)?;
                    file.write_contents(length, |piece| output.write_all(piece)).await?;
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

/// Which checkpoint `process export` has written.
#[derive(Serialize)]
pub struct ExportedCheckpoint<'a> {
    file: &'a Path,
    /// The sequence number of its last call.
    checkpoint_sequence: u64,
    /// False if only the memory of agents has it.
    is_durable: bool,
    /// The time since an agent got it, or else since the servers committed it.
    age_seconds: Option<u64>,
}

/// Writes the newest checkpoint of `process` that an agent or the servers have.
pub async fn export_checkpoint<'a>(
    admin: &Admin,
    cluster_path: &Path,
    process: &ProcessSummary,
    format: CheckpointFormat,
    file: &'a Path,
) -> anyhow::Result<ExportedCheckpoint<'a>> {
    let ProcessSummary { space, name, stream, checkpoint_time, .. } = process;
    let output = OutputFile::create(file)?;
    let opened = match process.state {
        ProcessState::Finished => None,
        _ => Some(admin.describe_process(space, name, stream.index).await?),
    };
    // Each part is exported by a command of its own, and another checkpoint could commit between two.
    ensure!(
        opened.as_ref().is_none_or(|opened| opened.stream.count <= 1 || opened.is_stopped()),
        "{name:?} has {} streams and is running, so their exports could be parts of different \
         checkpoints; suspend its job first",
        stream.count
    );
    if let Some(opened) = opened
        && let Some((copy, age)) = admin.fetch_peer_checkpoint(&opened).await?
    {
        write_checkpoint(output, name, &copy.data, format)?;
        let (checkpoint_sequence, age_seconds) =
            (copy.header.label.last_call.sequence.0, Some(age.as_secs()));
        return Ok(ExportedCheckpoint {
            file,
            checkpoint_sequence,
            is_durable: false,
            age_seconds,
        });
    }
    let options = OpenOptions::new().cluster(cluster_path).space(space).name(name).external(true);
    let process = options
        .stream(stream.index)
        .read_only(true)
        .deadline(COMMANDS.unavailable_timeout)
        .open_async()
        .await?;
    let data = (process.share_restored_checkpoint()).with_context(|| {
        format!("process {name:?} has no durable checkpoint, and no agent has a copy")
    })?;
    if is_tree(&data) {
        process.export_restored_directory(file).await?;
        rustix::fs::syncfs(output.file.as_file())?;
    } else {
        write_checkpoint(output, name, &data, format)?;
    }
    let age = checkpoint_time.map(|time| (UNIX_EPOCH + time).elapsed().unwrap_or_default());
    Ok(ExportedCheckpoint {
        file,
        checkpoint_sequence: process.recovery_statistics().checkpoint_sequence.0,
        is_durable: true,
        age_seconds: age.map(|age| age.as_secs()),
    })
}

fn write_checkpoint(
    mut output: OutputFile<'_>,
    name: &str,
    data: &Bytes,
    format: CheckpointFormat,
) -> anyhow::Result<()> {
    match format {
        _ if is_tree(data) => {
            create_tree(data, output.path)
                .with_context(|| format!("cannot create {:?}", output.path))?;
            return Ok(rustix::fs::syncfs(output.file.as_file())?);
        }
        CheckpointFormat::Raw => output.file.write_all(data)?,
        CheckpointFormat::Npz => {
            let variables = Variables::decode(data).ok().with_context(|| {
                format!("the checkpoint of {name:?} has no named variables; pass --format raw")
            })?;
            let mut archive = NpzWriter::new(BufWriter::new(output.file.as_file()));
            variables.iter().try_for_each(|(name, value)| archive.add_value(name, value))?;
            archive.finish_archive()?;
        }
    }
    output.persist()
}
