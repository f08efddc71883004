//! The values that cross the interface of [`LogStore`](crate::LogStore).

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::DiskCapacity;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ReplicaId, ShardId, Term};

use crate::error::{IoError, ReadError};

/// A position in the sequence of writes to one log. Writes become durable in ticket order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteTicket(pub u64);

/// Pairs an asynchronous read with its event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

/// A pinned copy of the payload table of a replica, for the catch-up of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransferId(pub u64);

/// An entry of a Raft log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The position in the log of its shard.
    pub index: LogIndex,
    /// The term of the leader that created it.
    pub term: Term,
    /// The content.
    pub data: Bytes,
}

/// The Raft state that must survive a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// The current term.
    pub term: Term,
    /// The vote in `term`; 0 means none.
    pub vote: ReplicaId,
    /// Persisted lazily. After recovery it is between the snapshot index and the last index.
    pub commit: LogIndex,
}

/// Serializes a captured state. It runs in a background job.
pub type SnapshotWriter = Box<dyn FnOnce(&mut dyn io::Write) -> io::Result<()> + Send>;

/// What the state of a [`SnapshotSource`] has to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotKind {
    /// The whole state.
    Whole,
    /// What has changed since the previous source of the replica, or since its recovery.
    Increment,
}

/// A snapshot to write.
pub struct SnapshotSource {
    /// The last entry that the state includes.
    pub index: LogIndex,
    /// The term of that entry.
    pub term: Term,
    /// Opaque, such as the membership at `index`.
    pub metadata: Bytes,
    /// Produces [`Snapshot::state`], or one of [`Snapshot::increments`].
    pub writer: SnapshotWriter,
}

/// A recovered snapshot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// The last entry that the state includes.
    pub index: LogIndex,
    /// The term of that entry.
    pub term: Term,
    /// [`SnapshotSource::metadata`].
    pub metadata: Bytes,
    /// The output of [`SnapshotSource::writer`] for the last [`SnapshotKind::Whole`].
    pub state: Bytes,
    /// Its output for each later [`SnapshotKind::Increment`], in order.
    pub increments: Vec<Bytes>,
}

/// Describes a payload, so that a peer can tell whether it has the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadInfo {
    /// The payload.
    pub id: PayloadId,
    /// Its length in bytes.
    pub length: u32,
    /// Its CRC-32C.
    pub checksum: u32,
}

/// How far a log has been synced. A copy of the log that was made earlier does not contain it.
///
/// Of two marks from one log, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogMark {
    /// Counts how often the log has been opened, from 1.
    pub boot_epoch: u64,
    /// Random for each open, so that a restored copy cannot repeat an epoch unnoticed.
    pub boot_id: u64,
    /// Counts the syncs within the epoch.
    pub sync_count: u64,
}

/// The result of comparing a log with its rollback marker. An old log is [`OpenError::Stale`].
///
/// [`OpenError::Stale`]: crate::OpenError::Stale
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// The rollback marker is not ahead of the log, or both are new.
    Trusted,
    /// No rollback marker covers the previous boot, so only peers can tell whether the log is old.
    /// Every open reports this until [`LogStore::confirm_trust`](crate::LogStore::confirm_trust).
    RollbackMarkerMissing,
}

/// What [`LogStore::open`](crate::LogStore::open) found.
#[derive(Debug)]
pub struct Recovered {
    /// The result of the check of the rollback marker.
    pub trust: Trust,
    /// The replicas that are neither retired nor unreadable, in shard order.
    pub replicas: Vec<RecoveredReplica>,
}

/// What a replica that is being retired has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataLoss {
    /// Entries or a snapshot, but its term and its last index are still correct.
    Content,
    /// Any number of its last writes, so it may have had a later term and a longer log.
    Tail,
    /// The log is an old copy, so only its committed entries are known to have been needed.
    Rollback,
}

/// A replica that has lost data or cannot read it, and waits for its removal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RetiredReplica {
    /// The id that it was created with.
    pub replica: ReplicaId,
    /// The metadata that it was created with.
    pub metadata: Bytes,
    /// Its last known term; after [`DataLoss::Rollback`], the term at `last_index`.
    pub term: Term,
    /// The index of its last entry, its commit index after [`DataLoss::Rollback`], or `None` after
    /// [`DataLoss::Tail`].
    pub last_index: Option<LogIndex>,
    /// Its last known lazy record.
    pub lazy_record: Bytes,
    /// Whether reads of its files fail. It has lost nothing, and [`Event::ReplicaReadable`] may follow.
    pub is_unreadable: bool,
}

/// The entries of a retired replica after its stored commit index. No other replica may have them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SalvagedTail {
    /// The index before the first of `entries`.
    pub base_index: LogIndex,
    /// The term at `base_index`.
    pub base_term: Term,
    /// Consecutive entries, up to the end of the log.
    pub entries: Vec<Entry>,
}

/// A replica after recovery. Its payload table is that of its snapshot, so the caller applies
/// the entries after the snapshot again, with their retains and releases.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredReplica {
    /// The shard.
    pub shard: ShardId,
    /// The id that it was created with.
    pub replica: ReplicaId,
    /// The metadata that it was created with.
    pub metadata: Bytes,
    /// A recent value of [`LogStore::set_lazy_record`](crate::LogStore::set_lazy_record).
    pub lazy_record: Bytes,
    /// The Raft state.
    pub hard_state: HardState,
    /// The latest snapshot. The log starts right after it, or at index 1 without one.
    pub snapshot: Option<Snapshot>,
    /// The last entry, or the snapshot index if the log is empty.
    pub last_index: LogIndex,
}

/// What one log knows of the others of its server, with which it shares one disk and its reserves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OtherLogs {
    /// Their number.
    pub count: u64,
    /// The sum of their [`DiskUsage::used_bytes`].
    pub used_bytes: u64,
    /// The sum of their [`DiskUsage::recyclable_bytes`].
    pub recyclable_bytes: u64,
    /// The sum of their [`DiskUsage::reserve_bytes`].
    pub reserve_bytes: u64,
}

/// The disk space of one log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskUsage {
    /// The total length of its files.
    pub used_bytes: u64,
    /// The part of that in free segments, which are removed when the disk is exhausted.
    pub recyclable_bytes: u64,
    /// What the quota and the file system still allow.
    pub available_bytes: u64,
    /// The parts of `available_bytes` that flushes may use.
    pub disk_capacity: DiskCapacity,
    /// What it needs in order to free space. The other logs of its server leave that much.
    pub reserve_bytes: u64,
    /// The total length of the retained payloads.
    pub live_bytes: u64,
    /// The bytes that the log writer has written since open.
    pub written_bytes: u64,
    /// The payload bytes that the cleaner has copied since open.
    pub cleaned_bytes: u64,
}

/// An output of [`LogStore::poll_event`](crate::LogStore::poll_event).
#[derive(Debug)]
pub enum Event {
    /// Every write up to this ticket is synced, and the rollback marker is raised.
    Durable(WriteTicket),
    /// The result of `read_entries`: a prefix of the range. It is empty only if the first entry
    /// was replaced or compacted in the meantime.
    EntriesRead {
        /// The value that the call returned.
        read: ReadId,
        /// The shard of the call.
        shard: ShardId,
        /// The entries.
        result: Result<Vec<Entry>, ReadError>,
    },
    /// The result of `read_payloads` or `read_transfer_payloads`.
    PayloadsRead {
        /// The value that the call returned.
        read: ReadId,
        /// The shard of the call.
        shard: ShardId,
        /// One result for each requested id, in the order of the request.
        payloads: Vec<(PayloadId, Result<Bytes, ReadError>)>,
    },
    /// The caller should call `save_snapshot` for this shard, even if its applied index has not
    /// changed. The request is repeated about once a second while it is needed.
    SnapshotRequested(ShardId),
    /// One call of `import_payloads` for this shard is durable. For flow control.
    PayloadsImported(ShardId),
    /// The snapshot of `stage_snapshot` is durable, and `install_snapshot` may be called.
    SnapshotStaged(ShardId),
    /// A write for the import of this shard failed, as on a full disk. The import is over; a new
    /// one keeps the payloads that were written.
    ImportFailed(ShardId),
    /// A read, the scrub or the cleaner could not read a retained payload. The caller should get
    /// it from a peer and call `repair_payload`.
    PayloadCorrupt {
        /// The shard of the payload.
        shard: ShardId,
        /// The payload.
        payload: PayloadId,
    },
    /// The result of `reload_replica`. A save of the snapshot that was under way interrupts it.
    ReplicaReloaded(ShardId, Result<Box<RecoveredReplica>, ReadError>),
    /// The files of an unreadable replica have been read. The caller may call `resume_replica`.
    ReplicaReadable(Box<RecoveredReplica>),
    /// A sync or a log write failed. Nothing becomes durable any more; the server must stop.
    Failed(IoError),
}

/// A sequence of disk operations of a log, of which one runs at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskProgress {
    /// The operations that have completed since the log was opened.
    pub completed_count: u64,
    /// The bytes that they have written.
    pub completed_bytes: u64,
    /// Whether another one has started.
    pub is_pending: bool,
}
