//! The configuration of a log.

use std::time::Duration;

use crate::types::LogMark;

/// The configuration of a log. Every value may change between opens.
#[derive(Clone, Debug)]
pub struct Options {
    /// The largest segment. The first one after open has 1/64 of this size and each later one
    /// doubles it, so a log with little traffic stays small. The value in use is between 16 KiB
    /// and 1 GiB, and at most 1/32 of the capacity. A log keeps about 8 segments besides its data.
    pub segment_bytes: u64,
    /// The cache of recent entries, which also serves the payloads in them. Payloads read from
    /// disk get a quarter of this in addition. Entries that are not yet durable are always cached.
    pub cache_bytes: u64,
    /// A replica is not asked for a snapshot on account of its own log while that is smaller.
    pub snapshot_log_bytes: u64,
    /// The entries kept behind a snapshot, per replica, for followers that lag briefly. Without
    /// pressure, a replica with a large snapshot keeps up to four times the length of that.
    pub tail_bytes: u64,
    /// The most free segments that a busy log keeps besides those 8, and the most garbage that it
    /// leaves uncleaned besides the usual share. Each is also limited by the current rate of
    /// writes, and to 1/16 of the capacity.
    pub turnover_bytes: u64,
    /// The limit on the files of this log and the other logs of its server, besides the free space of the file system.
    pub quota_bytes: Option<u64>,
    /// The most that leaders can admit before the pressure shows any of it. The write reserve covers
    /// that, up to a quarter of the capacity.
    pub in_flight_bytes: u64,
    /// The time in which the scrub reads every retained payload, and every file that recovery
    /// would read, once. `None` disables it.
    pub scrub_period: Option<Duration>,
    /// What an open does about damage to synced data.
    pub corruption_policy: CorruptionPolicy,
    /// The number of replicas that an open loads at a time. With 1 it starts no thread.
    pub recovery_thread_count: usize,
    /// It can take the place of the rollback marker, or void it.
    pub previous_stop: PreviousStop,
}

/// What the owner of a log knows about the end of its last boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PreviousStop {
    /// Nothing. The rollback marker decides.
    Unrecorded,
    /// The log has reached this mark, so an open fails if it lacks it. The rollback marker decides the trust.
    Reached(LogMark),
    /// The log was closed at this mark, and neither it nor a copy has been opened since.
    Confirmed(LogMark),
    /// The log was closed, and a copy may since have been trusted in its place.
    Unconfirmed,
}

/// What an open does about damage to synced data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CorruptionPolicy {
    /// It fails and modifies nothing. This is for a log whose replicas have no other copy.
    Fail,
    /// It retires the replicas that may have lost data, and recovers the others.
    RetireReplicas,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            segment_bytes: 32 << 20,
            cache_bytes: 128 << 20,
            snapshot_log_bytes: 128 << 20,
            tail_bytes: 32 << 20,
            turnover_bytes: 2 << 30,
            quota_bytes: None,
            in_flight_bytes: 0,
            scrub_period: Some(Duration::from_hours(24)),
            corruption_policy: CorruptionPolicy::Fail,
            recovery_thread_count: 1,
            previous_stop: PreviousStop::Unrecorded,
        }
    }
}

impl Options {
    /// Returns sizes so small that a short test exercises segment reuse, snapshots, cache misses
    /// and the cleaner.
    pub fn tiny() -> Self {
        Self {
            segment_bytes: 64 << 10,
            cache_bytes: 4 << 10,
            snapshot_log_bytes: 8 << 10,
            tail_bytes: 1 << 10,
            turnover_bytes: 128 << 10,
            quota_bytes: None,
            in_flight_bytes: 0,
            scrub_period: Some(Duration::from_secs(10)),
            corruption_policy: CorruptionPolicy::Fail,
            recovery_thread_count: 1,
            previous_stop: PreviousStop::Unrecorded,
        }
    }
}
