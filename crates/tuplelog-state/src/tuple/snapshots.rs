//! The encoding of a tuple shard: whole, or as an increment.
//!
//! An increment has the rows that changed, and then a snapshot of the state without any row. So its
//! size depends on the traffic since the previous one, and not on the number of tuples.

use bytes::Bytes;
use tuplelog_protocol::codec::DecodeError;
use tuplelog_protocol::version::TUPLE_FORMAT_VERSION;

use super::index_table::QueueIndexes;
use super::store::{DecodedRowChanges, TupleStore};
use super::{TupleLimits, TupleState};
use crate::StateSnapshot;
use crate::versioned::{VersionedSnapshot, decode_any_format};

/// The version of the changed rows. The snapshot after them has its own.
const INCREMENT_FORMAT_VERSION: u8 = 1;

impl TupleState {
    /// Captures `store` and the rest of the state, without derived data.
    pub(super) fn capture_with_store(
        &self,
        store: TupleStore,
    ) -> VersionedSnapshot<(Self, TupleLimits, QueueIndexes)> {
        let mut state = Self {
            sessions: self.sessions.clone(),
            store,
            indexes: self.indexes.clone_definitions(&self.limits),
            waiters: self.waiters.clone_waiters(),
            garbage: self.garbage.clone(),
            ..*self
        };
        let queue_indexes = state.indexes.queues.take();
        VersionedSnapshot {
            version: TUPLE_FORMAT_VERSION,
            contents: (state, self.limits, queue_indexes),
        }
    }

    pub(super) fn capture_increment(&mut self) -> Box<dyn StateSnapshot> {
        let VersionedSnapshot { version, contents } =
            self.capture_with_store(self.store.clone_without_rows());
        let contents = (self.store.take_row_changes(), version, contents);
        Box::new(VersionedSnapshot { version: INCREMENT_FORMAT_VERSION, contents })
    }

    /// Returns the state after `increments`, without derived data.
    pub(super) fn decode_chain(base: &Bytes, increments: &[Bytes]) -> Result<Self, DecodeError> {
        let mut state = Self::decode_without_derived_data(base)?;
        let mut last_snapshot = None;
        for increment in increments {
            let (changes, snapshot) = split_increment(increment)?;
            state.store.apply_row_changes(changes);
            last_snapshot = Some(snapshot);
        }
        let Some(last_snapshot) = last_snapshot else { return Ok(state) };
        let mut last_state = Self::decode_without_derived_data(&last_snapshot)?;
        last_state.store.adopt_rows(state.store);
        Ok(last_state)
    }

    /// Adds to the byte counts what a snapshot omits of tuples above 4 GiB.
    pub(super) fn restore_byte_counts(&mut self) {
        if !self.store.restore_byte_counts() {
            return;
        }
        for process in Vec::from_iter(self.sessions.iter().map(|(process, _)| process)) {
            let session = self.sessions.get_mut(process).expect("the table has listed it");
            session.data.determinants.restore_byte_count(&self.store);
        }
        self.garbage.finished_logs.iter_mut().for_each(|log| log.restore_byte_count(&self.store));
    }

    fn decode_without_derived_data(snapshot: &Bytes) -> Result<Self, DecodeError> {
        let (mut state, limits, queue_indexes): (Self, _, _) = match snapshot.first() {
            Some(1) => (decode_any_format(snapshot, 1)?, TupleLimits::INITIAL, None),
            Some(2) => {
                decode_any_format(snapshot, 2).map(|(state, limits)| (state, limits, None))?
            }
            _ => decode_any_format(snapshot, TUPLE_FORMAT_VERSION)?,
        };
        (state.limits, state.indexes.queues) = (limits, queue_indexes);
        Ok(state)
    }
}

/// Returns the changed rows of `increment`, and the snapshot after them.
fn split_increment(increment: &Bytes) -> Result<(DecodedRowChanges, Bytes), DecodeError> {
    let encoded = increment.strip_prefix(&[INCREMENT_FORMAT_VERSION]).ok_or_else(|| {
        DecodeError::new::<TupleState>(format_args!(
            "the increment has format version {:?}; this build reads version \
             {INCREMENT_FORMAT_VERSION}",
            increment.first()
        ))
    })?;
    let (changes, snapshot) =
        postcard::take_from_bytes(encoded).map_err(DecodeError::new::<DecodedRowChanges>)?;
    Ok((changes, increment.slice_ref(snapshot)))
}
