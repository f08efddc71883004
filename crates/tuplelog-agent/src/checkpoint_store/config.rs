//! The tuning of a checkpoint store.

use std::time::Duration;

/// The limits and timeouts of a [`CheckpointStore`](super::CheckpointStore).
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The most bytes of the copies from other agents, those that are arriving included. The copy of
    /// a local worker does not count, because it is the memory of that worker.
    pub quota_bytes: u64,
    /// The time between reports to the control leader.
    pub report_interval: Duration,
    /// How long the `finish` of a worker is retried after the worker has last asked for that.
    pub finish_relay_timeout: Duration,
    /// The most concurrent transfers to holders. They share one rate, so each further one delays
    /// all the others.
    pub max_push_count: usize,
    /// The most of those that go to one holder, so that one that hangs does not stop the others.
    pub max_push_count_per_holder: usize,
    /// How long a holder that was full or did not answer gets no copy.
    pub failed_holder_delay: Duration,
    /// How long a search waits for the control leader, and then for the holders.
    pub search_timeout: Duration,
    /// How long it waits for the holders if it already knows of some copy.
    pub improvement_timeout: Duration,
}

impl StoreConfig {
    /// Returns the default tuning.
    pub fn new(quota_bytes: u64) -> Self {
        Self {
            quota_bytes,
            finish_relay_timeout: Duration::from_secs(3),
            report_interval: Duration::from_secs(1),
            max_push_count: 2,
            max_push_count_per_holder: 1,
            failed_holder_delay: Duration::from_secs(5),
            search_timeout: Duration::from_secs(4),
            improvement_timeout: Duration::from_secs(1),
        }
    }
}
