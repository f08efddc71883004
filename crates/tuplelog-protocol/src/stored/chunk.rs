//! Large values and checkpoints, which are stored as chunks.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::Payload;
use crate::ids::{
    CallHash, CheckpointId, Digest, Incarnation, ProcessId, Sequence, ShardId, ShardKind,
};
use crate::limits::CHUNK_BYTES;
use crate::stored::call::{CallHeader, CheckpointMark, LastCall};
use crate::stored::format::AddedIn;

/// What a chunk is a part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ChunkOwner {
    /// A tuple, as the first execution of its put stored it.
    Put {
        /// The put.
        sequence: Sequence,
        /// The index of the tuple in the call.
        index: u32,
        /// The digest of the whole encoded tuple.
        digest: Digest,
    },
    /// A checkpoint.
    Checkpoint(CheckpointId),
    /// A tuple, as a later incarnation stored it in its frontier call. Its contents may differ from
    /// those of the first execution (R25). The narrow types keep this variant as small as `Put`.
    RepeatedPut {
        /// The put.
        sequence: Sequence,
        /// The index of the tuple in the call.
        index: u16,
        /// The digest of the whole encoded tuple.
        digest: Digest,
        /// The incarnation.
        incarnation: u32,
    },
}

/// The fields of either kind of [`ChunkOwner`] of a tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PutOwner {
    /// The put.
    pub sequence: Sequence,
    /// The incarnation that repeated the put, or 0 for its first execution.
    pub incarnation: Incarnation,
    /// The index of the tuple in the call.
    pub index: u32,
    /// The digest of the whole encoded tuple.
    pub digest: Digest,
}

impl PutOwner {
    /// Returns whether the call `header` may store the chunks, or put a tuple that has them.
    pub fn belongs_to(&self, header: &CallHeader) -> bool {
        self.sequence == header.sequence
            && [Incarnation(0), header.incarnation].contains(&self.incarnation)
    }
}

impl From<PutOwner> for ChunkOwner {
    fn from(PutOwner { sequence, incarnation, index, digest }: PutOwner) -> Self {
        if incarnation == Incarnation(0) {
            return Self::Put { sequence, index, digest };
        }
        let index = index.try_into().expect("a call has at most MAX_CALL_PART_COUNT parts");
        let incarnation = incarnation.0.try_into().expect("each incarnation costs a commit");
        Self::RepeatedPut { sequence, index, digest, incarnation }
    }
}

impl ChunkOwner {
    /// Returns the put that stored the chunk, or `None` for a checkpoint.
    pub fn get_put(self) -> Option<PutOwner> {
        let (sequence, incarnation, index, digest) = match self {
            Self::Put { sequence, index, digest } => (sequence, 0, index, digest),
            Self::RepeatedPut { sequence, index, digest, incarnation } => {
                (sequence, incarnation, index.into(), digest)
            }
            Self::Checkpoint(_) => return None,
        };
        Some(PutOwner { sequence, incarnation: Incarnation(incarnation.into()), index, digest })
    }
}

/// Identifies a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId {
    /// The process that stored the chunk.
    pub process: ProcessId,
    /// The tuple or checkpoint.
    pub owner: ChunkOwner,
    /// The chunk starts at byte `part * CHUNK_BYTES` of its owner.
    pub part: u32,
}

/// A fixed-size description of a byte string that is stored as chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkedValue {
    /// The process that stored the chunks.
    pub process: ProcessId,
    /// The tuple or checkpoint.
    pub owner: ChunkOwner,
    /// The length of the whole byte string.
    pub length: u64,
    /// The number of shards that the space has for the kind of `owner`. At least 1.
    pub shard_count: u32,
}

impl ChunkedValue {
    /// Iterates over the chunks of a tuple in order, each with its shard.
    pub fn chunks(&self) -> impl ExactSizeIterator<Item = (ShardId, ChunkId)> + use<> {
        self.locate_chunks(ShardKind::Chunk)
    }

    /// Returns the shard of `kind` and the id of chunk `part`. Consecutive chunks use consecutive shards.
    pub fn locate_chunk(&self, kind: ShardKind, part: u32) -> (ShardId, ChunkId) {
        let Self { process, owner, shard_count, .. } = *self;
        let number =
            ((hash_owner(process, owner) >> 32) + u64::from(part)) % u64::from(shard_count);
        (ShardId { kind, number: number as u32 }, ChunkId { process, owner, part })
    }

    /// Returns the length of chunk `part`.
    pub fn measure_chunk(&self, part: u32) -> usize {
        (self.length - u64::from(part) * CHUNK_BYTES as u64).min(CHUNK_BYTES as u64) as usize
    }

    /// Returns the number of chunks.
    pub fn count_chunks(&self) -> u32 {
        self.length.div_ceil(CHUNK_BYTES as u64) as u32
    }

    /// Iterates over the chunks in order, each with its shard of `kind`.
    pub fn locate_chunks(
        &self,
        kind: ShardKind,
    ) -> impl ExactSizeIterator<Item = (ShardId, ChunkId)> + use<> {
        let value = *self;
        (0..self.count_chunks()).map(move |part| value.locate_chunk(kind, part))
    }
}

/// The shards that store the checkpoints of a space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointShards {
    /// Their kind.
    pub kind: ShardKind,
    /// They have the numbers below this.
    pub count: u32,
}

impl CheckpointShards {
    /// Selects the checkpoint shards, or the chunk shards if there are none.
    pub fn select(chunk_shard_count: u32, checkpoint_shard_count: u32) -> Self {
        match checkpoint_shard_count {
            0 => Self { kind: ShardKind::Chunk, count: chunk_shard_count },
            count => Self { kind: ShardKind::Checkpoint, count },
        }
    }

    /// Describes checkpoint `id` of `process`, whose chunks are on shards of `self.kind`.
    pub fn describe_checkpoint(
        self,
        process: ProcessId,
        id: CheckpointId,
        length: u64,
    ) -> ChunkedValue {
        ChunkedValue { process, owner: ChunkOwner::Checkpoint(id), length, shard_count: self.count }
    }
}

/// Hashes the process, the kind of `owner` and its numbers, each in LEB128, and then its digest.
/// Stored chunks are found by this hash, so it can never change.
fn hash_owner(process: ProcessId, owner: ChunkOwner) -> u64 {
    let (numbers, digest): (_, &[u8]) = match &owner {
        ChunkOwner::Put { sequence, index, digest } => {
            ([process.0, 0, sequence.0, u64::from(*index)], &digest.0)
        }
        ChunkOwner::RepeatedPut { sequence, index, digest, .. } => {
            ([process.0, 0, sequence.0, u64::from(*index)], &digest.0)
        }
        ChunkOwner::Checkpoint(id) => ([process.0, 1, id.incarnation.0, id.counter], &[]),
    };
    let mut input = SmallVec::<[u8; 64]>::new();
    for mut number in numbers {
        while number >= 0x80 {
            input.push(number as u8 | 0x80);
            number >>= 7;
        }
        input.push(number as u8);
    }
    input.extend_from_slice(digest);
    xxh3_64(&input)
}

/// Stores one chunk. The response is `Done`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreChunk {
    /// The put that stores the chunk. For a checkpoint chunk, the shard ignores `sequence` and
    /// `call_hash` (R4).
    pub header: CallHeader,
    /// The chunk.
    pub chunk: ChunkId,
    /// At most `CHUNK_BYTES` bytes.
    pub payload: Payload,
}

/// Frees the chunks that earlier incarnations stored for tuples of the frontier call that no tuple shard
/// has (R25). The response is `Done`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscardChunks {
    /// The frontier call.
    pub header: CallHeader,
    /// The indexes of the tuples in the call, in ascending order.
    pub indexes: Vec<u32>,
}

/// The record of a checkpoint on the control shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointManifest {
    /// The id of the checkpoint and the last call that it includes.
    pub mark: CheckpointMark,
    /// The hash chain up to and including that call.
    pub call_hash: CallHash,
    /// The length of the checkpoint.
    pub length: u64,
    /// The digest of the checkpoint.
    pub digest: Digest,
    /// Whether the program downloads it after the open, a chunk at a time.
    #[serde(with = "AddedIn::<10>")]
    pub is_streamed: bool,
}

impl CheckpointManifest {
    /// Returns the last call that the checkpoint includes.
    pub fn get_last_call(&self) -> LastCall {
        LastCall { sequence: self.mark.sequence, call_hash: self.call_hash }
    }
}
