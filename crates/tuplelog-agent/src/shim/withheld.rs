//! The output of a standby or a spare, which reaches a file only if that becomes the worker of a process.

use std::collections::VecDeque;

/// Older output is dropped. It repeats what the original worker wrote.
const MAX_WITHHELD_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct WithheldOutput {
    bytes: VecDeque<u8>,
    dropped_bytes: usize,
}

impl WithheldOutput {
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
        let excess = self.bytes.len().saturating_sub(MAX_WITHHELD_BYTES);
        self.bytes.drain(..excess);
        self.dropped_bytes += excess;
    }

    pub fn into_bytes(self) -> Vec<u8> {
        let notice = (self.dropped_bytes > 0).then(|| {
            format!("tuplelog: dropped the first {} bytes of replayed output\n", self.dropped_bytes)
        });
        notice.unwrap_or_default().bytes().chain(self.bytes).collect()
    }
}
