//! The output of a standby, which reaches its file only if the standby is promoted.

use std::collections::VecDeque;
use std::path::PathBuf;

/// Older output is dropped. It repeats what the original worker wrote.
const MAX_WITHHELD_BYTES: usize = 4 << 20;

pub(super) struct WithheldOutput {
    /// The shim or the agent removes this file, whichever learns of the promotion first.
    standby_path: PathBuf,
    bytes: VecDeque<u8>,
    dropped_bytes: usize,
}

impl WithheldOutput {
    pub fn new(standby_path: PathBuf) -> Self {
        Self { standby_path, bytes: VecDeque::new(), dropped_bytes: 0 }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
        let excess = self.bytes.len().saturating_sub(MAX_WITHHELD_BYTES);
        self.bytes.drain(..excess);
        self.dropped_bytes += excess;
    }

    pub fn is_promoted(&self) -> bool {
        !self.standby_path.exists()
    }

    pub fn into_bytes(self) -> Vec<u8> {
        let notice = (self.dropped_bytes > 0).then(|| {
            format!("tuplelog: dropped the first {} bytes of replayed output\n", self.dropped_bytes)
        });
        notice.unwrap_or_default().bytes().chain(self.bytes).collect()
    }
}
