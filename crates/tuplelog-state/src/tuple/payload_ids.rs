//! The id of the payload of each tuple.
//!
//! It equals the id of the tuple, unless that was staged: its payload got an id when it was stored,
//! and the tuple gets one when it is published, since tuples are matched in order of id.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{PayloadId, TupleId};

/// Consecutive tuples with consecutive payloads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct PayloadRange {
    first_payload: PayloadId,
    length: u64,
    unfreed_count: u64,
}

/// The ranges of published tuples, by their first tuple.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PayloadIds(BTreeMap<TupleId, PayloadRange>);

impl PayloadIds {
    /// Gives `length` tuples from `first_tuple` on the payloads from `first_payload` on.
    pub fn insert_range(&mut self, first_tuple: TupleId, first_payload: PayloadId, length: u64) {
        self.0.insert(first_tuple, PayloadRange { first_payload, length, unfreed_count: length });
    }

    pub fn get_payload_id(&self, tuple: TupleId) -> PayloadId {
        let offset_id =
            |(start, range): (TupleId, PayloadRange)| range.first_payload.0 + (tuple.0 - start.0);
        PayloadId(self.find_range(tuple).map_or(tuple.0, offset_id))
    }

    /// Forgets a tuple that is freed, and returns the id of its payload.
    pub fn remove_tuple(&mut self, tuple: TupleId) -> PayloadId {
        let payload = self.get_payload_id(tuple);
        match self.find_range(tuple) {
            None => {}
            Some((start, PayloadRange { unfreed_count: 1, .. })) => drop(self.0.remove(&start)),
            Some((start, range)) => {
                self.0.insert(
                    start,
                    PayloadRange { unfreed_count: range.unfreed_count - 1, ..range },
                );
            }
        }
        payload
    }

    fn find_range(&self, tuple: TupleId) -> Option<(TupleId, PayloadRange)> {
        let (&start, &range) = self.0.range(..=tuple).next_back()?;
        (tuple.0 - start.0 < range.length).then_some((start, range))
    }
}
