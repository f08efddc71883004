//! The [staged slices](tuplelog_protocol::staging) of one leader.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::staging::{SliceKey, StagedSlice};

/// Beyond this, the oldest slices are dropped. That also removes those of an interrupted reduction.
const MAX_STAGED_BYTES: usize = 32 << 20;
/// What a slice counts for besides its payload.
const SLICE_OVERHEAD_BYTES: usize = 256;

type Key = (SpaceId, SliceKey);

#[derive(Debug, Default)]
pub(super) struct StagedSlices {
    /// Each with its number in `keys`.
    slices: BTreeMap<Key, (u64, StagedSlice)>,
    /// In the order of their arrival.
    keys: BTreeMap<u64, Key>,
    total_bytes: usize,
}

impl StagedSlices {
    pub fn insert_slice(&mut self, key: Key, slice: StagedSlice) {
        self.take_slice(key);
        self.total_bytes += slice.payload.0.len() + SLICE_OVERHEAD_BYTES;
        let number = self.keys.last_key_value().map_or(0, |(number, _)| number + 1);
        self.keys.insert(number, key);
        self.slices.insert(key, (number, slice));
        while self.total_bytes > MAX_STAGED_BYTES
            && let Some((_, &oldest)) = self.keys.first_key_value()
        {
            self.take_slice(oldest);
        }
    }

    pub fn take_slice(&mut self, key: Key) -> Option<StagedSlice> {
        let (number, slice) = self.slices.remove(&key)?;
        self.keys.remove(&number);
        self.total_bytes -= slice.payload.0.len() + SLICE_OVERHEAD_BYTES;
        Some(slice)
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::codec::Payload;
    use tuplelog_protocol::ids::{Digest, GroupId};

    use super::*;

    #[test]
    fn slice_is_taken_once_unless_it_was_replaced_or_is_the_oldest_beyond_the_limit() {
        let create_key = |sender| (SpaceId(1), SliceKey { group: GroupId(1), sender, reducer: 0 });
        let (mut slices, payload) =
            (StagedSlices::default(), Payload(vec![0; MAX_STAGED_BYTES / 3].into()));
        for (index, sender) in (0..).zip([0, 1, 0, 2]) {
            let slice =
                StagedSlice { operand_digest: Digest([index; 16]), payload: payload.clone() };
            slices.insert_slice(create_key(sender), slice);
        }
        let indexes = [0, 1, 2, 2]
            .map(|sender| Some(slices.take_slice(create_key(sender))?.operand_digest.0[0]));
        assert_eq!((indexes, slices.total_bytes), ([Some(2), None, Some(3), None], 0));
    }
}
