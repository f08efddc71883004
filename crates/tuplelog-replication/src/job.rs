//! Work that runs outside the thread of the host.

use std::any::Any;
use std::panic::{self, AssertUnwindSafe};

use bytes::Bytes;
use tuplelog_protocol::codec::DecodeError;
use tuplelog_protocol::ids::{Digest, ReplicaId, ShardId, StoreId};
use tuplelog_storage::{FileSystem, JobQueue, ReadError};

/// Why one replica stops while its host continues.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ReplicaFault {
    #[error("its state machine or its Raft node panicked")]
    Panic,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("cannot serialize its state: {0}")]
    Serialize(#[from] std::io::Error),
    #[error("its log has an invalid membership change: {0}")]
    Membership(String),
    #[error("store {peer} has seen writes that its log lacks")]
    Stale { peer: StoreId },
    #[error("store {peer} has writes of another history")]
    Forked { peer: StoreId },
    #[error("an entry or the snapshot that it needs is corrupt")]
    Corrupt,
    #[error("cannot read a committed entry: {0}")]
    Unreadable(ReadError),
}

/// Runs `function`, which must touch nothing that is used again after a fault of its replica.
pub(crate) fn catch_panic<R>(function: impl FnOnce() -> R) -> Result<R, ReplicaFault> {
    panic::catch_unwind(AssertUnwindSafe(function)).map_err(|_| ReplicaFault::Panic)
}

/// The result of a computation whose duration grows with the state of a shard.
pub(crate) enum Computed {
    /// The state at `index`, serialized for a transfer.
    Serialized { index: u64, state: Bytes, digest: Digest },
    /// The state machine of the transfer at `index`, or `None` if its bytes have the wrong digest.
    Restored { index: u64, state: Option<Box<dyn Any + Send>> },
    /// The `SavedReplica` from which the stopped `replica` is reopened.
    Reloaded { replica: ReplicaId, saved: Result<Box<dyn Any + Send>, ReplicaFault> },
    /// A state has been freed.
    Dropped,
}

pub(crate) type Computation = Box<dyn FnOnce() -> Result<Computed, ReplicaFault> + Send>;

pub(crate) enum Job {
    Store(tuplelog_storage::DiskJob),
    Compute(ShardId, Computation),
}

pub(crate) enum Completion {
    Store(tuplelog_storage::DiskCompletion),
    Compute(ShardId, Result<Computed, ReplicaFault>),
}

/// Blocking work for one host. Jobs may run on any thread, concurrently and in any order.
pub struct DiskJob(pub(crate) Job);

/// The result of a [`DiskJob`], for the host that issued it.
pub struct DiskCompletion(pub(crate) Completion);

impl DiskJob {
    /// Returns the queue of this job.
    pub fn queue(&self) -> JobQueue {
        match &self.0 {
            Job::Store(job) => job.queue(),
            Job::Compute(..) => JobQueue::Background,
        }
    }

    /// Does the work, on the file system that the host was opened with.
    pub fn run(self, file_system: &dyn FileSystem) -> DiskCompletion {
        DiskCompletion(match self.0 {
            Job::Store(job) => Completion::Store(job.run(file_system)),
            Job::Compute(shard, computation) => {
                Completion::Compute(shard, catch_panic(computation).flatten())
            }
        })
    }
}
