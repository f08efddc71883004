//! The tuning that apply depends on. It is part of the state, and only a command changes it (I5).

use serde::{Deserialize, Serialize};

/// Which index a tag drops when it has `max_index_count` and needs another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexEviction {
    /// A program that cycles through one shape too many rebuilds an index for every call.
    LeastRecentlyUsed,
    /// A pseudorandom one outside the most recently used eighth. The share of calls that rebuild an
    /// index grows gradually with the number of shapes.
    Random,
}

/// The limits of a tuple shard. No result of a call depends on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TupleLimits {
    /// The most determinant rows or tuple records that one `CollectGarbage` command visits.
    pub collection_budget: usize,
    /// The records that one command adds to an incomplete index, or that one maintenance step frees.
    pub index_step_length: usize,
    /// A queue or a store with at most this many records is scanned instead of indexed.
    pub max_scan_length: usize,
    /// Every put updates each index of its tag that has its types. This bounds that cost.
    pub max_index_count: usize,
    /// What happens beyond `max_index_count`.
    pub index_eviction: IndexEviction,
    /// An index is dropped after it has been unused for this many commands, plus
    /// `idle_commands_per_record` per record.
    pub min_idle_command_count: u32,
    /// Keeps the cost of rebuilding an index small for each command.
    pub idle_commands_per_record: u8,
    /// The bits of a tuple id that an index entry holds. The others choose its partition.
    pub index_id_bit_count: u32,
}

impl TupleLimits {
    /// The limits of a shard whose log has no `SetLimits`. They are stored format.
    pub(super) const INITIAL: Self = Self {
        collection_budget: 1024,
        index_step_length: 1 << 15,
        max_scan_length: 128,
        max_index_count: 64,
        index_eviction: IndexEviction::LeastRecentlyUsed,
        min_idle_command_count: 1 << 20,
        idle_commands_per_record: 8,
        index_id_bit_count: 32,
    };

    /// The limits that a server sets.
    pub const PRODUCTION: Self = Self {
        max_scan_length: 16,
        max_index_count: 256,
        index_eviction: IndexEviction::Random,
        ..Self::INITIAL
    };

    /// Limits so small that a short test runs through partial builds, evictions and trims.
    pub const TINY: Self = Self {
        collection_budget: 3,
        index_step_length: 4,
        max_scan_length: 2,
        max_index_count: 4,
        index_eviction: IndexEviction::Random,
        min_idle_command_count: 16,
        idle_commands_per_record: 0,
        index_id_bit_count: 5,
    };

    /// Returns whether every command terminates and makes progress under these limits.
    pub(super) fn is_valid(&self) -> bool {
        self.collection_budget > 0
            && self.index_step_length > 0
            && self.max_index_count >= 2
            && self.min_idle_command_count >= 4
            && (1..=32).contains(&self.index_id_bit_count)
    }
}

impl Default for TupleLimits {
    fn default() -> Self {
        Self::INITIAL
    }
}
