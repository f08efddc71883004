//! The sums of the lengths of tuples.

use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::limits::MAX_SHARD_COUNT;

/// The stored counters take a longer tuple for one of this length, in every format.
const MAX_STORED_LENGTH: u64 = u32::MAX as u64;
/// A length is only the claim of a client. With this limit, the sum over all shards cannot overflow.
const MAX_REPORTED_BYTES: u64 = u64::MAX / (2 * MAX_SHARD_COUNT as u64);

/// The encoded length of some tuples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ByteCount {
    /// Up to [`MAX_STORED_LENGTH`] of each tuple.
    stored: u64,
    /// The rest. It is derived from the tuples, and no command depends on it.
    #[serde(skip)]
    excess: u128,
}

impl ByteCount {
    pub fn new(length: u64) -> Self {
        let stored = length.min(MAX_STORED_LENGTH);
        Self { stored, excess: (length - stored).into() }
    }

    pub fn has_excess(self) -> bool {
        self.excess > 0
    }

    pub fn get_total(self) -> u64 {
        (u128::from(self.stored) + self.excess).min(MAX_REPORTED_BYTES.into()) as u64
    }

    /// Adds what a snapshot lacks of `other`.
    pub fn restore_excess(&mut self, other: Self) {
        self.excess += other.excess;
    }
}

impl AddAssign for ByteCount {
    fn add_assign(&mut self, other: Self) {
        (self.stored, self.excess) = (self.stored + other.stored, self.excess + other.excess);
    }
}

impl SubAssign for ByteCount {
    fn sub_assign(&mut self, other: Self) {
        (self.stored, self.excess) = (self.stored - other.stored, self.excess - other.excess);
    }
}
