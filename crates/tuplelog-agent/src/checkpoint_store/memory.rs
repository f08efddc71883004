//! Makes checkpoints yield to workers when memory is short (R29).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use tuplelog_protocol::peer::AgentMessage;

use super::context::{Context, WorkerId};
use super::copies::{Entry, Origin};

/// A worker may need this many further buffers at any moment: a transfer and a flush may each read
/// an older checkpoint (R27).
const EXTRA_BUFFER_COUNT: u64 = 2;
/// Workers share again once there is capacity for their first buffer too, and for one to spare.
const RESUME_BUFFER_COUNT: u64 = EXTRA_BUFFER_COUNT + 2;

/// The memory of the machine, or of the cgroup that has the least free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemorySample {
    /// Its size.
    pub total_bytes: u64,
    /// What can be allocated without swapping or an OOM kill.
    pub available_bytes: u64,
    /// The buffers of the store, spare and arriving ones included.
    pub cache_bytes: u64,
}

/// The least memory that other programs left in the previous and the current period. The use of a
/// worker rises and falls in each step, faster than copies could be dropped.
struct FreeMemory {
    minimums: [u64; 2],
    period_ends_at: Instant,
}

impl FreeMemory {
    /// Returns the least memory that other programs have recently left, `sample` included.
    fn record_sample(&mut self, now: Instant, period: Duration, sample: MemorySample) -> u64 {
        let free_bytes = sample.available_bytes.saturating_add(sample.cache_bytes);
        let [previous, current] = &mut self.minimums;
        if now >= self.period_ends_at {
            *previous = std::mem::replace(current, free_bytes);
            self.period_ends_at = now + period;
        }
        *current = free_bytes.min(*current);
        (*previous).min(*current)
    }
}

/// Fits the checkpoints of one machine into its free memory.
pub(super) struct MemoryBudget {
    free_memory: FreeMemory,
    /// The workers that were told to stop sharing, with the lengths of their checkpoints.
    stopped_workers: BTreeMap<WorkerId, u64>,
}

impl MemoryBudget {
    pub fn new(now: Instant) -> Self {
        let free_memory = FreeMemory { minimums: [u64::MAX; 2], period_ends_at: now };
        Self { free_memory, stopped_workers: BTreeMap::new() }
    }

    pub fn is_stopped(&self, worker: WorkerId) -> bool {
        self.stopped_workers.contains_key(&worker)
    }

    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.stopped_workers.remove(&worker);
    }

    pub fn describe_shortage(&self) -> Option<String> {
        let missing_bytes = RESUME_BUFFER_COUNT * self.stopped_workers.values().sum::<u64>();
        (missing_bytes > 0).then(|| {
            format!(
                "there is no capacity for copies, so recoveries use the servers; leave {} of memory free",
                ByteSize(missing_bytes)
            )
        })
    }

    /// Drops first the copies of other machines, and then those of the local workers.
    pub fn handle_sample<D>(&mut self, context: &mut Context<D>, sample: MemorySample) {
        let Context { now, config, copies, .. } = context;
        let free_bytes = self.free_memory.record_sample(*now, config.memory_period, sample);
        let local_bytes: u64 = copies.iterate_lengths(Entry::is_worker_buffer).sum();
        let stopped_bytes: u64 = self.stopped_workers.values().sum();
        let reserve_bytes = (sample.total_bytes as f64 * config.reserve_fraction) as u64
            + EXTRA_BUFFER_COUNT * (local_bytes + stopped_bytes);
        copies.quota_bytes = free_bytes.saturating_sub(reserve_bytes).min(config.max_quota_bytes);
        let has_expired = |origin| matches!(origin, Origin::EndedWorker(time) if time <= *now);
        copies.replace_origins(has_expired, Origin::Peer);
        copies.evict_copies(copies.quota_bytes, |_| true);

        if free_bytes < EXTRA_BUFFER_COUNT * local_bytes {
            for (worker, length) in context.copies.remove_worker_buffers() {
                if self.stopped_workers.insert(worker, length).is_none() {
                    context.notify_worker(worker, AgentMessage::StopSharing);
                }
            }
        } else if free_bytes >= RESUME_BUFFER_COUNT * (local_bytes + stopped_bytes) {
            for (worker, _) in std::mem::take(&mut self.stopped_workers) {
                context.notify_worker(worker, AgentMessage::ResumeSharing);
            }
        }
    }
}
