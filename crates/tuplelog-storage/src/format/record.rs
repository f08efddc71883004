//! The records in a frame: entries, and changes to the manifest.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{LogIndex, ReplicaId, ShardId, ShardKind, Term};

use super::snapshot::SnapshotFile;
use super::{FileId, compute_checksum};
use crate::boots::BootHistory;
use crate::types::{Entry, HardState};

/// The checksum, the length and the type.
const HEADER_BYTES: usize = 9;
/// The distance from the start of an entry record to its data.
pub(crate) const ENTRY_HEADER_BYTES: usize = HEADER_BYTES + 22;
/// The value of the first byte after the header of an entry record.
const ENTRY_RESERVED_BYTE: u8 = 0;

const ENTRY_TYPE: u8 = 1;
const CHANGE_TYPE: u8 = 2;

/// Everything that a log holds besides entries, payloads and snapshots. Each segment starts with
/// it, so recovery reads an older segment only for the entries that it still needs.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub boots: BootHistory,
    pub tombstones: BTreeMap<ShardId, ReplicaId>,
    /// One whose id is not above the tombstone is retired, and has no runs. Its commit index is
    /// its last index, or the maximum if that is unknown.
    pub replicas: BTreeMap<ShardId, ReplicaManifest>,
    /// Where the frames end in each segment that a run names.
    pub segment_ends: BTreeMap<FileId, u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaManifest {
    pub state: ReplicaState,
    /// The segments of the entries after the snapshot, in index order.
    pub runs: Vec<Run>,
}

impl ReplicaManifest {
    pub(crate) fn get_last_index(&self) -> LogIndex {
        self.runs.last().map_or(self.state.get_snapshot_index(), |run| run.last_index)
    }
}

/// Consecutive entries in one segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub segment: FileId,
    pub first_index: LogIndex,
    pub last_index: LogIndex,
}

/// The durable state of a replica besides its entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaState {
    pub replica: ReplicaId,
    pub metadata: Vec<u8>,
    pub lazy_record: Vec<u8>,
    pub hard_state: HardState,
    pub snapshot: Option<SnapshotFile>,
}

impl ReplicaState {
    pub(crate) fn get_snapshot_index(&self) -> LogIndex {
        self.snapshot.map_or(LogIndex(0), |snapshot| snapshot.index)
    }
}

/// A change to the manifest. Applying one to a manifest that includes it has no effect.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Replaces everything.
    Manifest(Manifest),
    /// Creates a replica, or replaces its state and keeps its entries.
    State(ShardId, ReplicaState),
    /// Replaces the state of a replica and drops its entries.
    Install(ShardId, ReplicaState),
    HardState(ShardId, HardState),
    /// Raises the tombstone, and removes a replica with that id or a lower one.
    Remove(ShardId, ReplicaId),
    /// Replaces the lazy record of a replica.
    LazyRecord(ShardId, Vec<u8>),
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Record {
    Entry(ShardId, Entry),
    /// An encoded [`Change`].
    Change(Bytes),
}

impl Record {
    pub(crate) fn from_change(change: &Change) -> Self {
        Self::Change(tuplelog_protocol::codec::encode(change))
    }

    pub(crate) fn get_encoded_length(&self) -> usize {
        match self {
            Self::Entry(_, entry) => ENTRY_HEADER_BYTES + entry.data.len(),
            Self::Change(change) => HEADER_BYTES + change.len(),
        }
    }

    /// Fills `output`, which has the encoded length, and returns the checksum.
    pub(crate) fn encode(&self, output: &mut [u8]) -> u32 {
        let length = output.len() as u32;
        let mut cursor = &mut output[4..];
        cursor.put_u32_le(length);
        match self {
            Self::Entry(shard, entry) => {
                cursor.put_u8(ENTRY_TYPE);
                cursor.put_u8(ENTRY_RESERVED_BYTE);
                cursor.put_u8(shard.kind as u8);
                cursor.put_u32_le(shard.number);
                cursor.put_u64_le(entry.index.0);
                cursor.put_u64_le(entry.term.0);
                cursor.put_slice(&entry.data);
            }
            Self::Change(change) => {
                cursor.put_u8(CHANGE_TYPE);
                cursor.put_slice(change);
            }
        }
        let checksum = compute_checksum(&output[4..]);
        output[..4].copy_from_slice(&checksum.to_le_bytes());
        checksum
    }

    /// Decodes and consumes the record at the start of `input`. Also returns its checksum.
    pub(crate) fn decode(input: &mut Bytes) -> Option<(Self, u32)> {
        let mut header = input.get(..HEADER_BYTES)?;
        let (checksum, length) = (header.get_u32_le(), header.get_u32_le() as usize);
        if length < HEADER_BYTES || compute_checksum(input.get(4..length)?) != checksum {
            return None;
        }
        let record_type = header.get_u8();
        let mut body = input.split_to(length);
        body.advance(HEADER_BYTES);
        let record = match record_type {
            ENTRY_TYPE if length >= ENTRY_HEADER_BYTES && body[0] == ENTRY_RESERVED_BYTE => {
                body.advance(1);
                let shard_kind = *ShardKind::ALL.get(usize::from(body.get_u8()))?;
                let shard = ShardId { kind: shard_kind, number: body.get_u32_le() };
                let (index, term) = (LogIndex(body.get_u64_le()), Term(body.get_u64_le()));
                Self::Entry(shard, Entry { index, term, data: body })
            }
            CHANGE_TYPE => Self::Change(body),
            _ => return None,
        };
        Some((record, checksum))
    }
}
