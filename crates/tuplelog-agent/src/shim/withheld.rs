//! The output of a standby, which reaches its file only if the standby is promoted.

use std::collections::VecDeque;
use std::path::PathBuf;

use tuplelog_protocol::job::PROMOTION_WARNING;

/// Older output is dropped. It repeats what the original worker wrote.
const MAX_WITHHELD_BYTES: usize = 4 << 20;

pub(super) struct WithheldOutput {
    /// The worker removes this file when it is promoted. For a worker in a container that cannot, the
    /// shim does so when it sees the warning, and the agent when it learns of the promotion.
    standby_path: PathBuf,
    bytes: VecDeque<u8>,
    dropped_bytes: usize,
}

impl WithheldOutput {
    pub fn new(standby_path: PathBuf) -> Self {
        Self { standby_path, bytes: VecDeque::new(), dropped_bytes: 0 }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        let search_start = self.bytes.len().saturating_sub(PROMOTION_WARNING.len());
        self.bytes.extend(bytes);
        let recent_bytes = Vec::from_iter(self.bytes.range(search_start..).copied());
        if String::from_utf8_lossy(&recent_bytes).contains(PROMOTION_WARNING) {
            let _ = std::fs::remove_file(&self.standby_path);
        }
        let excess = self.bytes.len().saturating_sub(MAX_WITHHELD_BYTES);
        self.bytes.drain(..excess);
        self.dropped_bytes += excess;
    }

    pub fn is_promoted(&self) -> bool {
        !self.standby_path.exists()
    }

    /// Returns whether a program of the standby has asked for its end, by extending the standby file.
    pub fn is_kill_requested(&self) -> bool {
        self.standby_path.metadata().is_ok_and(|metadata| metadata.len() > 0)
    }

    pub fn into_bytes(self) -> Vec<u8> {
        let notice = (self.dropped_bytes > 0).then(|| {
            format!("tuplelog: dropped the first {} bytes of replayed output\n", self.dropped_bytes)
        });
        notice.unwrap_or_default().bytes().chain(self.bytes).collect()
    }
}
