//! The logs of the finished further handles of a worker, which only three durable checkpoints of its own
//! process free (R31).

use std::cell::Cell;

use crate::checkpoint::schedule::PRESSURE_RETAINED_BYTES;

/// The logs must be this many times as large as a checkpoint, since they cost three flushes.
const MIN_BYTES_PER_CHECKPOINT_BYTE: u64 = 4;

#[derive(Default)]
pub(crate) struct FinishedHandles {
    /// What the handles of this worker have retained at their `finish`, in sum.
    pub total_bytes: Cell<u64>,
    /// That sum at the last three commits, oldest first.
    committed_totals: [u64; 3],
}

impl FinishedHandles {
    pub fn record_commit(&mut self) {
        let [_, older, newer] = self.committed_totals;
        self.committed_totals = [older, newer, self.total_bytes.get()];
    }

    /// Returns whether they are worth the flush of a checkpoint of `checkpoint_bytes`.
    pub fn is_flush_due(&self, checkpoint_bytes: u64) -> bool {
        self.total_bytes.get() - self.committed_totals[0]
            >= PRESSURE_RETAINED_BYTES + MIN_BYTES_PER_CHECKPOINT_BYTE * checkpoint_bytes
    }
}
