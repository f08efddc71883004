//! The state of a worker, and its encoding as a checkpoint of a chosen size.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tuplelog::{Bytes, CheckpointBuffer};

use crate::data::{self, Ledger};

/// Everything that the future calls of a worker depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The number of completed steps.
    pub step: u64,
    pub ledger: Ledger,
    /// The progress through the backlog, once the steps have ended.
    pub taken_batch_count: Option<usize>,
}

/// The first line of a checkpoint. Pseudorandom padding follows it.
#[derive(Serialize, Deserialize)]
struct Header {
    state: State,
    time: SystemTime,
    padding_seed: u64,
    padding_length: usize,
}

/// Incompressible bytes that stand for the arrays of a model.
pub struct Padding {
    seed: u64,
    bytes: Vec<u8>,
}

impl Padding {
    /// Creates `length` bytes.
    pub fn new(length: usize) -> Self {
        let seed = fastrand::u64(..);
        Self { seed, bytes: data::generate_bytes(seed, length) }
    }

    /// Changes every byte, as a function of `seed`.
    pub fn regenerate_bytes(&mut self, seed: u64) {
        self.seed = seed;
        data::fill_bytes(seed, &mut self.bytes);
    }

    /// Writes a checkpoint of `state` and a copy of the bytes into `buffer`.
    pub fn encode_checkpoint(&self, state: State, mut buffer: CheckpointBuffer) -> Result<Bytes> {
        append_header(&mut buffer, state, self.seed, self.bytes.len())?;
        buffer.append_bytes(&self.bytes)?;
        Ok(buffer.into())
    }
}

/// Writes a checkpoint of `state` and `padding_length` new bytes into `buffer`.
pub fn generate_checkpoint(
    state: State,
    padding_length: usize,
    mut buffer: CheckpointBuffer,
) -> Result<Bytes> {
    let seed = fastrand::u64(..);
    append_header(&mut buffer, state, seed, padding_length)?;
    buffer.append_with(padding_length, |bytes| {
        data::fill_bytes(seed, bytes);
        Ok(())
    })?;
    Ok(buffer.into())
}

fn append_header(
    buffer: &mut CheckpointBuffer,
    state: State,
    padding_seed: u64,
    padding_length: usize,
) -> Result<()> {
    let header = Header { state, time: SystemTime::now(), padding_seed, padding_length };
    Ok(buffer.append_bytes(format!("{}\n", serde_json::to_string(&header)?).as_bytes())?)
}

/// Checks `checkpoint`, and returns its state and the time at which it was written.
pub fn decode_checkpoint(checkpoint: &[u8]) -> Result<(State, SystemTime)> {
    let mut parts = checkpoint.splitn(2, |&byte| byte == b'\n');
    let (line, padding) = parts.next().zip(parts.next()).context("the checkpoint has no header")?;
    let header: Header = serde_json::from_slice(line).context("the checkpoint is corrupt")?;
    let is_intact =
        padding.len() == header.padding_length && data::is_generated(header.padding_seed, padding);
    ensure!(is_intact, "the checkpoint of step {} is corrupt", header.state.step);
    Ok((header.state, header.time))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_checkpoint_is_restored() {
        let state = State { step: 7, ledger: Ledger::new(3), taken_batch_count: None };
        let mut checkpoint =
            Padding::new(1000).encode_checkpoint(state, Default::default()).unwrap().to_vec();
        assert_eq!(decode_checkpoint(&checkpoint).unwrap().0, state);
        assert!(decode_checkpoint(&checkpoint[..1000]).is_err());
        checkpoint[900] ^= 1;
        assert!(decode_checkpoint(&checkpoint).is_err());
    }
}
