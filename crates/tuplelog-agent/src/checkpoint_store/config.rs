//! The tuning of a checkpoint store.

use std::time::Duration;

/// The limits and timeouts of a [`CheckpointStore`](super::CheckpointStore).
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The most bytes of copies, however much memory is free. The copy of a running worker does not
    /// count, because it is the memory of that worker.
    pub max_quota_bytes: u64,
    /// The fraction of the memory of the machine or cgroup that copies leave free (R29).
    pub reserve_fraction: f64,
    /// The quota follows the least free memory of one to two times this long.
    pub memory_period: Duration,
    /// The spare buffers that are kept, as a fraction of the copies.
    pub spare_fraction: f64,
    /// How long the copy of a worker that has ended is kept for its successor, whatever the quota.
    pub restart_timeout: Duration,
    /// A copy of this age gives way to an arriving one. Its process has probably been abandoned, and
    /// otherwise sends it again.
    pub stale_copy_age: Duration,
    /// The time between reports to the control leader.
    pub report_interval: Duration,
    /// The same for a store without copies and workers, whose report has not changed.
    pub idle_report_interval: Duration,
    /// A copy is lost if its holder has not reported it this long after the transfer.
    pub confirmation_timeout: Duration,
    /// How long reports name a problem after it last occurred.
    pub problem_duration: Duration,
    /// The most concurrent transfers to holders. They share one link, so each further one delays
    /// all the others.
    pub max_push_count: usize,
    /// The most of those that go to one holder, so that one that hangs does not stop the others.
    pub max_push_count_per_holder: usize,
    /// The mean duration of transfers spans about this many checkpoints of each worker. With fewer, the
    /// periods that follow from it oscillate.
    pub mean_duration_round_count: u32,
    /// How long a holder that was full or did not answer gets no copy.
    pub failed_holder_delay: Duration,
    /// How long a search waits for the control leader, and for a holder that has reported a newer copy
    /// and is not lost, and before that for the sync of a local one. It exceeds the default lease.
    pub absent_holder_timeout: Duration,
    /// The time between its requests to the control leader meanwhile.
    pub locate_interval: Duration,
    /// The time between the messages that tell the worker that the search goes on.
    pub search_notification_interval: Duration,
    /// How long a search waits for holders that have reported no newer copy.
    pub search_timeout: Duration,
    /// How long it waits for the holders if it already knows of some copy.
    pub improvement_timeout: Duration,
    /// How long a download runs before its rate is judged.
    pub download_sample_time: Duration,
    /// A download that needs longer than this from then on misses the recovery deadline, so it gives way
    /// to a faster source.
    pub max_remaining_download_time: Duration,
}

impl StoreConfig {
    /// Returns the default tuning.
    pub fn new(max_quota_bytes: u64) -> Self {
        Self {
            max_quota_bytes,
            reserve_fraction: 0.1,
            memory_period: Duration::from_secs(30),
            spare_fraction: 0.2,
            restart_timeout: Duration::from_secs(60),
            stale_copy_age: Duration::from_secs(600),
            report_interval: Duration::from_secs(1),
            idle_report_interval: Duration::from_secs(30),
            confirmation_timeout: Duration::from_secs(3),
            problem_duration: Duration::from_secs(60),
            max_push_count: 4,
            max_push_count_per_holder: 1,
            mean_duration_round_count: 8,
            failed_holder_delay: Duration::from_secs(5),
            absent_holder_timeout: Duration::from_secs(15),
            locate_interval: Duration::from_millis(500),
            search_notification_interval: Duration::from_secs(2),
            search_timeout: Duration::from_secs(4),
            improvement_timeout: Duration::from_secs(1),
            download_sample_time: Duration::from_secs(5),
            max_remaining_download_time: Duration::from_secs(40),
        }
    }

    pub(super) fn assert_valid(&self) {
        let fractions = [self.reserve_fraction, self.spare_fraction];
        assert!(fractions.iter().all(|fraction| (0.0..=1.0).contains(fraction)), "{self:?}");
        assert!(self.mean_duration_round_count > 0, "{self:?}");
        assert!(self.report_interval < self.confirmation_timeout, "{self:?}");
        assert!((1..=self.max_push_count).contains(&self.max_push_count_per_holder), "{self:?}");
    }
}
