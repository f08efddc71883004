//! The ways in which a program passes its state to the client, and gets it back.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use tuplelog::{Bytes, Order, Process};
use xxhash_rust::xxh3::xxh3_64;

use super::client::generate_bytes;
use super::has_large_values;

/// Just too long for a tree in memory, so that the checkpoint is streamed.
const LARGE_FILE_LENGTH: usize = 65 << 20;
/// With large values, one in this many directories has such a file.
const LARGE_FILE_PERIOD: u32 = 20;

#[derive(Clone, Copy)]
pub enum CheckpointFormat {
    Bytes,
    NamedVariables,
    File,
    Directory,
}

impl CheckpointFormat {
    /// A job with four processes has every format.
    pub fn from_rank(process: &Process) -> Self {
        let index = process.rank().unwrap_or(0) + process.stream_index();
        [Self::Bytes, Self::NamedVariables, Self::File, Self::Directory][index as usize % 4]
    }

    pub fn save_state(self, process: &mut Process, state: Vec<u8>, waits: bool) -> Result<()> {
        let data: Bytes = match self {
            Self::Bytes => state.into(),
            Self::NamedVariables => {
                let mut builder = process.create_checkpoint_builder();
                builder.add_value("length", state.len() as i64)?;
                builder.add_array("state", Order::RowMajor, &[state.len() as u64], &state)?;
                builder.into()
            }
            Self::File => {
                let path = process.restart_path()?;
                fs::write(&path, state)?;
                let result = if waits {
                    process.checkpoint_file_and_wait(path)
                } else {
                    process.checkpoint_file(path)
                };
                return Ok(result?);
            }
            Self::Directory => {
                let path = process.restart_path()?;
                write_tree(&path, &state)?;
                let result = if waits {
                    process.checkpoint_directory_and_wait(path)
                } else {
                    process.checkpoint_directory(path)
                };
                return Ok(result?);
            }
        };
        let result =
            if waits { process.checkpoint_and_wait(data) } else { process.checkpoint(data) };
        Ok(result?)
    }

    pub fn restore_state(self, process: &mut Process) -> Result<Option<Bytes>> {
        match self {
            Self::Bytes => Ok(process.share_restored_checkpoint()),
            Self::NamedVariables => {
                let Some(variables) = process.restore_variables()? else { return Ok(None) };
                let state = variables.get_array("state")?.data().clone();
                let length = variables.get_int("length")?;
                ensure!(
                    length == state.len() as i64,
                    "{length} bytes came back as {}",
                    state.len()
                );
                Ok(Some(state))
            }
            Self::File => {
                let path = process.restart_path()?;
                Ok(process
                    .restore_file(&path)?
                    .then(|| fs::read(path))
                    .transpose()?
                    .map(Bytes::from))
            }
            Self::Directory => {
                let path = process.restart_path()?;
                process.restore_directory(&path)?.then(|| read_tree(&path)).transpose()
            }
        }
    }
}

/// Writes `state`, and a file whose name and contents follow from it.
fn write_tree(path: &Path, state: &[u8]) -> Result<()> {
    if path.exists() {
        fs::remove_dir_all(path)?;
    }
    let is_large = has_large_values() && fastrand::u32(..LARGE_FILE_PERIOD) == 0;
    let length = if is_large { LARGE_FILE_LENGTH } else { 1000 };
    fs::create_dir_all(path.join("fields"))?;
    fs::write(path.join(format!("fields/{length}")), generate_bytes(length, xxh3_64(state)))?;
    Ok(fs::write(path.join("state"), state)?)
}

fn read_tree(path: &Path) -> Result<Bytes> {
    let state = fs::read(path.join("state"))?;
    let entries = fs::read_dir(path.join("fields"))?.collect::<Result<Vec<_>, _>>()?;
    ensure!(entries.len() == 1, "the restored directory has {entries:?}, expected one file");
    let length = entries[0].file_name().to_string_lossy().parse()?;
    let is_intact = fs::read(entries[0].path())? == generate_bytes(length, xxh3_64(&state));
    ensure!(is_intact, "the restored file of {length} bytes does not belong to the state");
    Ok(state.into())
}
