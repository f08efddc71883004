//! Removes the files that nothing needs, a few at a time, so that their space returns steadily and
//! the other background jobs keep their threads.

use std::collections::VecDeque;

use super::LogStore;
use crate::disk::remove_files;
use crate::files::FileState;
use crate::format::FileId;
use crate::fs::FileSystem;
use crate::job::JobQueue;

const MAX_JOB_COUNT: usize = 2;
/// A job takes files until it has this many segments of bytes.
const SEGMENTS_PER_JOB: u64 = 4;

#[derive(Default)]
pub(super) struct Removals {
    queued_files: VecDeque<FileId>,
    /// Such a file may be gone, so it must not be recycled.
    failed_files: Vec<FileId>,
    running_job_count: usize,
    /// The length of the files that are queued, have failed or are being removed.
    pending_bytes: u64,
}

impl Removals {
    pub(super) fn get_pending_bytes(&self) -> u64 {
        self.pending_bytes
    }
}

impl LogStore {
    pub(super) fn queue_removal(&mut self, file: FileId) {
        self.files.set_state(file, FileState::Removing);
        self.removals.pending_bytes += self.files.get(file).map_or(0, |info| info.length);
        self.removals.queued_files.push_back(file);
    }

    pub(super) fn start_removals(&mut self) {
        while self.removals.running_job_count < MAX_JOB_COUNT
            && !self.removals.queued_files.is_empty()
        {
            let (mut files, mut total_bytes) = (Vec::new(), 0);
            while total_bytes < SEGMENTS_PER_JOB * self.get_segment_bytes()
                && let Some(file) = self.removals.queued_files.pop_front()
            {
                total_bytes += self.files.get(file).map_or(0, |info| info.length);
                files.push(file);
            }
            self.start_removal(files, total_bytes);
        }
    }

    fn start_removal(&mut self, files: Vec<FileId>, total_bytes: u64) {
        self.removals.running_job_count += 1;
        let work = move |file_system: &dyn FileSystem| (remove_files(file_system, &files), files);
        self.submit_job(JobQueue::Background, Vec::new(), work, move |store, (result, files)| {
            store.removals.running_job_count -= 1;
            if store.check_job_result(result).is_some() {
                files.into_iter().for_each(|file| store.files.remove(file));
                store.removals.pending_bytes -= total_bytes;
                (store.commit.is_out_of_space, store.reclaim.is_due) = (false, true);
                store.measure_free_space();
            } else {
                store.removals.failed_files.extend(files);
            }
        });
    }

    /// Repeats the removals that failed.
    pub(super) fn retry_removals(&mut self) {
        let Removals { queued_files, failed_files, .. } = &mut self.removals;
        queued_files.extend(failed_files.drain(..));
        self.start_removals();
    }
}
