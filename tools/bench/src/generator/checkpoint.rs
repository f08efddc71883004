//! The state of a worker, and its encoding as a checkpoint of a chosen size.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tuplelog::Bytes;

use crate::data::{self, Ledger};

/// Everything that the future calls of a worker depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The number of completed steps.
    pub step: u64,
    pub ledger: Ledger,
}

/// The first line of a checkpoint. Pseudorandom padding follows it.
#[derive(Serialize, Deserialize)]
struct Header {
    state: State,
    time: SystemTime,
    padding_length: usize,
}

/// Returns a checkpoint of `state` with `padding_length` further bytes.
pub fn encode_checkpoint(state: State, padding_length: usize) -> Result<Bytes> {
    let header = serde_json::to_vec(&Header { state, time: SystemTime::now(), padding_length })?;
    let padding = data::generate_bytes(xxhash_rust::xxh3::xxh3_64(&header), padding_length);
    Ok([&header[..], b"\n", &padding].concat().into())
}

/// Checks `checkpoint`, and returns its state and the time at which it was written.
pub fn decode_checkpoint(checkpoint: &[u8]) -> Result<(State, SystemTime)> {
    let mut parts = checkpoint.splitn(2, |&byte| byte == b'\n');
    let (line, padding) = parts.next().zip(parts.next()).context("the checkpoint has no header")?;
    let header: Header = serde_json::from_slice(line).context("the checkpoint is corrupt")?;
    let is_intact = padding.len() == header.padding_length
        && data::is_generated(xxhash_rust::xxh3::xxh3_64(line), padding);
    ensure!(is_intact, "the checkpoint of step {} is corrupt", header.state.step);
    Ok((header.state, header.time))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_checkpoint_is_restored() {
        let state = State { step: 7, ledger: Ledger::new(3) };
        let mut checkpoint = encode_checkpoint(state, 1000).unwrap().to_vec();
        assert_eq!(decode_checkpoint(&checkpoint).unwrap().0, state);
        assert!(decode_checkpoint(&checkpoint[..1000]).is_err());
        checkpoint[900] ^= 1;
        assert!(decode_checkpoint(&checkpoint).is_err());
    }
}
