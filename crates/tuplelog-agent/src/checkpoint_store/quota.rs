//! Derives the memory for copies from the memory that is free (R29).

use std::time::Instant;

use super::StoreConfig;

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
pub(super) struct QuotaEstimator {
    minimums: [u64; 2],
    period_ends_at: Instant,
}

impl QuotaEstimator {
    pub fn new(now: Instant) -> Self {
        Self { minimums: [u64::MAX; 2], period_ends_at: now }
    }

    /// Returns the quota after `sample`. Each local worker may need a second buffer at any moment
    /// (R27), so the reserve includes `local_bytes`, the length of their checkpoints.
    pub fn update_quota(
        &mut self,
        now: Instant,
        config: &StoreConfig,
        sample: MemorySample,
        local_bytes: u64,
    ) -> u64 {
        let reserve_bytes = (sample.total_bytes as f64 * config.reserve_fraction) as u64;
        let usable_bytes =
            (sample.available_bytes + sample.cache_bytes).saturating_sub(reserve_bytes);
        let [previous, current] = &mut self.minimums;
        if now >= self.period_ends_at {
            *previous = std::mem::replace(current, usable_bytes);
            self.period_ends_at = now + config.memory_period;
        }
        *current = usable_bytes.min(*current);
        (*previous).min(*current).saturating_sub(local_bytes).min(config.max_quota_bytes)
    }
}
