//! The state machine of one log. Each submodule adds one group of operations to [`LogStore`].

mod cleaner;
mod commit;
mod entries;
mod file_index;
mod import;
mod open;
mod ownership_checks;
mod payloads;
mod read_probe;
mod reclaim;
mod recovery_scrub;
mod reload;
mod removals;
mod replicas;
mod retirement;
mod scrub;
mod snapshots;
mod space;
mod transfer;
mod unreadable;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use tuplelog_protocol::ids::{ReplicaId, ShardId};
use tuplelog_protocol::timing::POLLING;

use self::cleaner::Cleaner;
use self::commit::Commit;
use self::file_index::FileIndex;
pub(crate) use self::open::load_replica;
use self::ownership_checks::OwnershipChecks;
pub use self::ownership_checks::OwnershipTicket;
use self::read_probe::ReadProbe;
use self::reclaim::Reclaim;
use self::recovery_scrub::RecoveryScrub;
use self::removals::Removals;
use self::replicas::Replica;
pub(crate) use self::retirement::LOST_TAIL_MARKER;
use self::retirement::Retirement;
use self::scrub::Scrub;
use self::space::Space;
use self::transfer::Transfer;
use self::unreadable::UnreadableReplica;
use crate::cache::Cache;
use crate::error::IoError;
use crate::files::FileSet;
use crate::format::FileId;
use crate::fs::FileSystem;
use crate::job::{DiskCompletion, DiskJob, JobQueue};
use crate::options::Options;
use crate::ownership::Ownership;
use crate::types::{Event, TransferId};

/// One log, shared by the replicas of many shards.
///
/// A method that takes a shard panics if the store has no replica of it, unless it says otherwise.
pub struct LogStore {
    options: Options,
    ownership: Arc<Ownership>,
    ownership_checks: OwnershipChecks,
    replicas: BTreeMap<ShardId, Replica>,
    tombstones: BTreeMap<ShardId, ReplicaId>,
    retirement: Retirement,
    unreadable: BTreeMap<ShardId, UnreadableReplica>,
    transfers: BTreeMap<TransferId, Transfer>,
    files: FileSet,
    cache: Cache,
    commit: Commit,
    space: Space,
    read_probe: ReadProbe,
    reclaim: Reclaim,
    file_index: FileIndex,
    cleaner: Cleaner,
    removals: Removals,
    scrub: Scrub,
    recovery_scrub: RecoveryScrub,
    jobs: VecDeque<DiskJob>,
    /// The files that each unfinished job reads or writes.
    job_pins: BTreeMap<u64, Vec<FileId>>,
    events: VecDeque<Event>,
    /// The last id of a job, a read, a transfer or an import.
    last_id: u64,
    last_maintenance: Option<Instant>,
    has_failed: bool,
}

impl LogStore {
    /// Returns the next job. Poll after a batch of appends: they share one write and one sync.
    ///
    /// This can produce events, so poll for them afterwards.
    pub fn poll_job(&mut self) -> Option<DiskJob> {
        if self.has_failed {
            return None;
        }
        self.start_ownership_check();
        let job = self.poll_write_job().or_else(|| {
            self.reclaim_if_due();
            self.jobs.pop_front()
        })?;
        Some(job.bind_to_owner(Arc::clone(&self.ownership)))
    }

    /// Takes the result of a job.
    pub fn handle_completion(&mut self, completion: DiskCompletion) {
        if !self.has_failed {
            (completion.0)(self);
        }
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Drives periodic work and retries. Call it a few times a second or more often.
    pub fn handle_tick(&mut self, now: Instant) {
        let last_maintenance = *self.last_maintenance.get_or_insert(now);
        if now.saturating_duration_since(last_maintenance) < POLLING.background_interval {
            return;
        }
        self.last_maintenance = Some(now);
        self.commit.is_out_of_space = false;
        self.reclaim.resume();
        self.retry_removals();
        self.retry_unreadable_replicas();
        self.write_lazy_records();
        self.refresh_manifest();
        self.repeat_snapshot_requests();
        self.flush_rollback_marker();
        self.measure_free_space();
        self.start_read_probe();
        self.advance_scrub();
        self.advance_recovery_scrub();
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Queues `work`, and keeps the files in `pins` until `finish` takes its result.
    fn submit_job<T: Send + 'static>(
        &mut self,
        queue: JobQueue,
        mut pins: Vec<FileId>,
        work: impl FnOnce(&dyn FileSystem) -> T + Send + 'static,
        finish: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        let id = self.allocate_id();
        pins.dedup();
        self.job_pins.insert(id, pins);
        self.jobs.push_back(DiskJob::new(queue, work, move |store, result| {
            store.job_pins.remove(&id);
            finish(store, result);
        }));
    }

    /// Unwraps the result of a job that wrote nothing that the log refers to, and so can be retried.
    fn check_job_result<T>(&mut self, result: Result<T, IoError>) -> Option<T> {
        match result {
            Ok(value) => return Some(value),
            Err(error) if error.is_sync_failure() => self.stop_on_error(error),
            Err(error) => {
                tracing::warn!(%error, "a background write failed");
                self.reclaim.is_paused = true;
                if error.is_out_of_space() {
                    self.record_lack_of_space(&error);
                }
            }
        }
        None
    }

    pub(crate) fn stop_on_error(&mut self, error: IoError) {
        self.has_failed = true;
        self.events.push_back(Event::Failed(error));
    }
}
