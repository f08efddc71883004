//! The blocking I/O that a store hands to other threads.

use std::sync::Arc;

use crate::fs::FileSystem;
use crate::ownership::Ownership;
use crate::store::LogStore;

/// The threads that should run a job, so that slow work never delays a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobQueue {
    /// Group commits. A log has at most one in flight.
    Writer,
    /// Reads of entries and payloads, and the short periodic flush of the rollback marker.
    Read,
    /// Snapshots, imports, cleaning, scrubbing, and the creation and removal of files.
    Background,
    /// Checks of the fence, for which confirmed reads wait, and read probes. A log has at most one of
    /// each in flight.
    OwnershipCheck,
}

type Work = Box<dyn FnOnce(&dyn FileSystem) -> DiskCompletion + Send>;

/// Blocking I/O for one log. Jobs may run concurrently and in any order. Each must be run, and its
/// completion handled, unless the store is dropped.
pub struct DiskJob {
    queue: JobQueue,
    work: Work,
}

/// The result of a [`DiskJob`], for the store that issued it.
pub struct DiskCompletion(pub(crate) Box<dyn FnOnce(&mut LogStore) + Send>);

impl DiskJob {
    /// Creates a job that runs `work`, and whose completion passes the result to `finish`.
    pub(crate) fn new<T: Send + 'static>(
        queue: JobQueue,
        work: impl FnOnce(&dyn FileSystem) -> T + Send + 'static,
        finish: impl FnOnce(&mut LogStore, T) + Send + 'static,
    ) -> Self {
        let work: Work = Box::new(|file_system| {
            let result = work(file_system);
            DiskCompletion(Box::new(|store| finish(store, result)))
        });
        Self { queue, work }
    }

    /// Makes the job use the files of `ownership`, and stop the store if that is lost by its end.
    pub(crate) fn bind_to_owner(self, ownership: Arc<Ownership>) -> Self {
        let Self { queue, work } = self;
        let work = move |file_system: &dyn FileSystem| {
            let completion = work(&ownership.create_view(file_system));
            match queue {
                // It has checked before raising the rollback marker.
                JobQueue::Writer => Ok(completion),
                JobQueue::Read | JobQueue::Background | JobQueue::OwnershipCheck => {
                    ownership.check().map(|()| completion)
                }
            }
        };
        Self::new(queue, work, |store, result| match result {
            Ok(completion) => store.handle_completion(completion),
            Err(error) => store.stop_on_error(error),
        })
    }

    /// Returns the queue of this job.
    pub fn queue(&self) -> JobQueue {
        self.queue
    }

    /// Performs the I/O on the file system that the store was opened with.
    pub fn run(self, file_system: &dyn FileSystem) -> DiskCompletion {
        (self.work)(file_system)
    }
}
