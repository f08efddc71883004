//! The three ways in which a program passes its state to the client, and gets it back.

use std::fs;

use anyhow::{Result, ensure};
use tuplelog::{Bytes, Order, Process};

#[derive(Clone, Copy)]
pub enum CheckpointFormat {
    Bytes,
    NamedVariables,
    File,
}

impl CheckpointFormat {
    /// Each job has processes of every format.
    pub fn from_rank(process: &Process) -> Self {
        let index = process.rank().unwrap_or(0) + process.stream_index();
        [Self::Bytes, Self::NamedVariables, Self::File][index as usize % 3]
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
        };
        let result =
            if waits { process.checkpoint_and_wait(data) } else { process.checkpoint(data) };
        Ok(result?)
    }

    pub fn restore_state(self, process: &Process) -> Result<Option<Bytes>> {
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
        }
    }
}
