//! Reads one block in each maintenance interval, so that slow reads show without any client traffic.
//!
//! A server with a slow disk declines fetches, so only this probe can show that it has recovered.

use super::LogStore;
use crate::disk::read_range;
use crate::fs::{BLOCK_BYTES, FileSystem};
use crate::job::JobQueue;
use crate::types::DiskProgress;

#[derive(Default)]
pub(super) struct ReadProbe {
    completed_count: u64,
    is_pending: bool,
}

impl LogStore {
    /// Returns the progress of the read probes.
    pub fn get_probe_progress(&self) -> DiskProgress {
        let ReadProbe { completed_count, is_pending } = self.read_probe;
        DiskProgress { completed_count, completed_bytes: 0, is_pending }
    }

    /// The probe shares the queue of the fence checks, where it waits for no large read.
    pub(super) fn start_read_probe(&mut self) {
        let end = self.commit.durable_end;
        let block_count = u64::from(end.offset) / BLOCK_BYTES as u64;
        if self.read_probe.is_pending || block_count == 0 {
            return;
        }
        self.read_probe.is_pending = true;
        let offset = self.read_probe.completed_count % block_count * BLOCK_BYTES as u64;
        // The scrub and the readers handle errors, because they know which replica needs a block.
        let read = move |file_system: &dyn FileSystem| {
            drop(read_range(file_system, end.file, offset, BLOCK_BYTES))
        };
        self.submit_job(JobQueue::OwnershipCheck, vec![end.file], read, |store, ()| {
            store.read_probe.completed_count += 1;
            store.read_probe.is_pending = false;
        });
    }
}
