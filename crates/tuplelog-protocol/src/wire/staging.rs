//! Staged slices: the operands of a reduction, which pass through the memory of the leader of a chunk shard.
//!
//! They are neither logged nor replicated, and the leader may drop one at any time. A reduction that lacks one
//! sends its operands as tuples.

use serde::{Deserialize, Serialize};

use crate::codec::Payload;
use crate::ids::{Digest, GroupId, ShardId};

/// Which slice of which operand it is. The next reduction of the group has the same keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SliceKey {
    /// The group.
    pub group: GroupId,
    /// The rank that has the operand.
    pub sender: u32,
    /// The rank that reduces this slice.
    pub reducer: u32,
}

impl SliceKey {
    /// Spreads the slices of each sender, and those of each reducer, evenly over `shard_count` shards.
    pub fn select_shard(self, shard_count: u32) -> ShardId {
        let sum = self.group.0.wrapping_add(u64::from(self.sender) + u64::from(self.reducer));
        ShardId::chunk((sum % u64::from(shard_count)) as u32)
    }
}

/// One slice of one operand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedSlice {
    /// Identifies the whole operand, so that a reducer can reject the slice of an earlier one.
    pub operand_digest: Digest,
    /// At most `CHUNK_BYTES` of the elements.
    pub payload: Payload,
}
