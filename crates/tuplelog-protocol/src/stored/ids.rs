//! Identifiers and counters. None is ever reused.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3;

macro_rules! define_counters {
    ($($(#[$documentation:meta])* $name:ident,)*) => {$(
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            /// Returns the value that follows this one.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl From<u64> for $name {
            fn from(value: u64) -> Self {
                Self(value)
            }
        }

        impl From<$name> for u64 {
            fn from(counter: $name) -> Self {
                counter.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

define_counters! {
    /// A space. The control shard allocates these from 1.
    SpaceId,
    /// A logical process. The control shard allocates these densely from 1, across all spaces.
    ProcessId,
    /// One execution of a logical process. The first is 1; 0 means that it was never opened.
    Incarnation,
    /// The position of a call in the history of its process. The first call is 1.
    Sequence,
    /// A scatter attempt within one call of one incarnation. The first attempt is 1.
    AttemptNumber,
    /// A tuple within its shard. A lower id is an older tuple.
    TupleId,
    /// An immutable byte string within its shard. Each shard allocates these in increasing order.
    PayloadId,
    /// A position in the Raft log of a shard.
    LogIndex,
    /// A Raft term.
    Term,
    /// A Raft node id. The control shard allocates these in increasing order, from 1.
    ReplicaId,
    /// The version of the member list of one shard. A shard is created at version 1.
    PlacementVersion,
    /// The version of the cluster map.
    MapVersion,
    /// A position in the control feed.
    FeedVersion,
    /// A position in the release outbox of a tuple shard.
    OutboxPosition,
    /// A job. The control shard allocates these from 1.
    JobId,
    /// A group that has formed. The control shard allocates these from 1.
    GroupId,
    /// An agent. It is random, and kept in the data directory of the agent.
    AgentId,
    /// Counts how often a process has been assigned to an agent.
    AssignmentEpoch,
}

/// A data directory, and so the server that holds it. It is random and changes when the directory
/// is formatted, so an empty disk never has the identity of the disk that it replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreId(pub u64);

impl fmt::Display for StoreId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// The state machine that a shard runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ShardKind {
    /// Servers, placement, spaces, processes and jobs.
    Control,
    /// Tuples, waiters, determinants and sessions.
    Tuple,
    /// Large values, and the checkpoints of a space without checkpoint shards.
    Chunk,
    /// Checkpoints. It is a chunk shard in another log, so that no large value waits behind a flush.
    Checkpoint,
}

impl ShardKind {
    /// Every kind, at the index `kind as usize`. The log stores that index.
    pub const ALL: [Self; 4] = [Self::Control, Self::Tuple, Self::Chunk, Self::Checkpoint];

    /// Returns whether the shards of this kind run the chunk state machine.
    pub const fn stores_chunks(self) -> bool {
        matches!(self, Self::Chunk | Self::Checkpoint)
    }
}

impl fmt::Display for ShardKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Control => "control",
            Self::Tuple => "tuple",
            Self::Chunk => "chunk",
            Self::Checkpoint => "checkpoint",
        })
    }
}

/// A Raft group. Shards belong to the cluster, and spaces share them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    /// The state machine that the shard runs.
    pub kind: ShardKind,
    /// Dense from 0 within each kind.
    pub number: u32,
}

impl ShardId {
    /// The only control shard.
    pub const CONTROL: Self = Self { kind: ShardKind::Control, number: 0 };

    /// Returns the id of tuple shard `number`.
    pub const fn tuple(number: u32) -> Self {
        Self { kind: ShardKind::Tuple, number }
    }

    /// Returns the id of chunk shard `number`.
    pub const fn chunk(number: u32) -> Self {
        Self { kind: ShardKind::Chunk, number }
    }

    /// Returns the id of checkpoint shard `number`.
    pub const fn checkpoint(number: u32) -> Self {
        Self { kind: ShardKind::Checkpoint, number }
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.kind, self.number)
    }
}

/// A checkpoint of one process. The default value is lower than every real id.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CheckpointId {
    /// The incarnation that wrote the checkpoint.
    pub incarnation: Incarnation,
    /// Counts the checkpoints of that incarnation, from 1.
    pub counter: u64,
}

/// Two hash chains of 4 bytes over every call of a process so far. The first leaves out the contents of
/// the floats, bytes and arrays that were put (R25). The default value precedes the first call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallHash(pub [u8; 8]);

impl CallHash {
    /// Returns the chains after a call whose hashes, without and with those contents, are `hashes`.
    ///
    /// Each step is a bijection, so a difference survives any number of equal calls.
    #[must_use]
    pub fn extend_chains(self, hashes: [u32; 2]) -> Self {
        const ODD_MULTIPLIER: u32 = 0x9E37_79B1;
        let previous = u64::from_le_bytes(self.0);
        let [structure, contents] =
            [(previous as u32, hashes[0]), ((previous >> 32) as u32, hashes[1])]
                .map(|(chain, hash)| (chain.rotate_left(15) ^ hash).wrapping_mul(ODD_MULTIPLIER));
        Self((u64::from(contents) << 32 | u64::from(structure)).to_le_bytes())
    }

    /// Returns whether the calls differ at most in those contents.
    pub fn has_same_structure(self, other: Self) -> bool {
        self.0[..4] == other.0[..4]
    }
}

/// The XXH3-128 hash of a byte string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// Hashes `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        Self(xxh3::xxh3_128(bytes).to_le_bytes())
    }
}

/// Computes a [`Digest`] one part at a time, so that no input takes long to handle.
#[derive(Default)]
pub struct DigestBuilder(Box<xxh3::Xxh3Default>);

impl DigestBuilder {
    /// Hashes the next `part`.
    pub fn update(&mut self, part: &[u8]) {
        self.0.update(part);
    }

    /// Returns the digest of the parts so far.
    pub fn finish(&self) -> Digest {
        Digest(self.0.digest128().to_le_bytes())
    }
}
