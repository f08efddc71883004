//! The parts of a batch that is too long for one call. They are stored one call at a time, and the
//! last call publishes them all, so the batch is atomic.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::call::{BatchSize, CallHeader, NewTuple};
use tuplelog_protocol::ids::{PayloadId, ProcessId};
use tuplelog_protocol::key::TupleKey;

use super::store::StoredBody;
use super::{Effects, TupleState};

/// The approximate memory of a staged tuple besides its key. A live one with one index needs as much.
const TUPLE_BYTES: u64 = 72;

/// The tuples of one `Stage` operation. There is at least one.
#[derive(Debug, Serialize, Deserialize)]
struct StagedPart {
    /// Each tuple has the next payload id, even if it has no payload.
    first_payload: PayloadId,
    tuples: Vec<(TupleKey, StoredBody)>,
}

/// The unfinished batch of one process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StagedBatch {
    parts: Vec<Arc<StagedPart>>,
    size: BatchSize,
    /// The size of the parts that are still to come.
    later_size: BatchSize,
}

impl StagedBatch {
    pub fn memory_bytes(&self) -> u64 {
        TupleState::estimate_batch_memory_bytes(self.size)
    }
}

impl TupleState {
    /// Estimates the memory that tuples of `size` occupy.
    pub fn estimate_batch_memory_bytes(size: BatchSize) -> u64 {
        size.tuple_count.saturating_mul(TUPLE_BYTES).saturating_add(size.key_bytes)
    }

    /// Returns whether `process` has stored a part of a batch, and not yet the last.
    pub fn has_staged_tuples(&self, process: ProcessId) -> bool {
        self.staged_batches.contains_key(&process)
    }

    /// Lists the processes that have staged tuples, each with the size of the rest of its batch.
    pub fn list_unfinished_batches(&self) -> Vec<(ProcessId, BatchSize)> {
        self.staged_batches.iter().map(|(process, batch)| (*process, batch.later_size)).collect()
    }

    pub(super) fn stage_tuples(
        &mut self,
        process: ProcessId,
        tuples: Vec<NewTuple>,
        later_size: BatchSize,
        effects: &mut Effects<'_>,
    ) {
        if tuples.is_empty() {
            return;
        }
        let batch = self.staged_batches.entry(process).or_default();
        let first_payload = PayloadId(self.store.last_id().next().0);
        batch.size.add_new_tuples(&tuples);
        let stage_tuple =
            |NewTuple { key, body }| (key, self.store.stage_body(&body, effects.payload_changes));
        let tuples = tuples.into_iter().map(stage_tuple).collect();
        batch.parts.push(Arc::new(StagedPart { first_payload, tuples }));
        batch.later_size = later_size;
    }

    pub(super) fn publish_staged_tuples(&mut self, header: &CallHeader, effects: &mut Effects<'_>) {
        let Some(batch) = self.staged_batches.remove(&header.process) else { return };
        self.visited_row_count += batch.size.tuple_count;
        for part in batch.parts {
            let (first_tuple, length) = (self.store.last_id().next(), part.tuples.len() as u64);
            self.store.payload_ids.insert_range(first_tuple, part.first_payload, length);
            for (key, body) in &part.tuples {
                if self.add_tuple(header.space, key, body.clone(), effects) {
                    effects.published_keys.push(key.clone());
                }
            }
        }
    }

    /// Frees the parts of a process that has finished before the end of its batch.
    pub(super) fn discard_staged_tuples(&mut self, process: ProcessId, effects: &mut Effects<'_>) {
        for part in self.staged_batches.remove(&process).unwrap_or_default().parts {
            for ((_, body), id) in part.tuples.iter().zip(part.first_payload.0..) {
                self.store.release_body(PayloadId(id), body, effects.payload_changes);
            }
        }
    }
}
