//! The reduction of slices that are [staged](tuplelog_protocol::staging) instead of logged.
//!
//! A replay needs only the result. So each member stages its slices before the first round, and attaches the digest
//! of its operand to its message. If all have done so, each reducer that finds slices with the sum of those digests
//! attaches their reduction to its result. No member waits for a slice, so a lost one needs no timeout. If a digest
//! or a reduction is missing, all members continue with logged slices.
//!
//! A member acts only on the attachments that it has taken or read, so a replay takes the same path. Its first message
//! is its *offer*, whose digest the session adds to the hash chain. So a replay with another operand diverges there.

use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{Digest, DigestBuilder};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::staging::{SliceKey, StagedSlice};
use tuplelog_session::get_attachment;

use super::message::{Body, FIELD_COUNT};
use super::patterns::Collective;
use super::sliced::{Slicing, join_slices, reduce_slices};
use super::{NO_VALUE, Reduction, TupleSpace};
use crate::{Array, Result, Value};

/// A shorter slice would save less in its download than its reducer adds in messages.
const MIN_STAGED_SLICE_BYTES: usize = 128 << 10;
/// The chunk shards of a small cluster could not keep more of the operands of one reduction.
const MAX_STAGED_BYTES: usize = 128 << 20;

/// Returns the sum of `digests`, which is the same in any order of additions.
pub(super) fn sum_digests(digests: impl IntoIterator<Item = Digest>) -> Digest {
    let numbers = digests.into_iter().map(|digest| u128::from_le_bytes(digest.0));
    Digest(numbers.fold(0, u128::wrapping_add).to_le_bytes())
}

impl<S: TupleSpace> Collective<'_, S> {
    fn compute_operand_digest(&self, array: &Array, layout: &str) -> Digest {
        let mut builder = DigestBuilder::default();
        for part in [&self.envelope.group.rank().to_le_bytes(), layout.as_bytes(), array.data()] {
            builder.update(part);
        }
        builder.finish()
    }

    /// Returns the digest for the offer, unless `array` is too large to be staged.
    pub(super) async fn stage_operand(
        &mut self,
        array: &Array,
        layout: &str,
    ) -> Result<Option<Digest>> {
        let (rank, size) = (self.envelope.group.rank(), self.envelope.group.size());
        let (data, slicing) = (array.data(), Slicing::new(array, size, MIN_STAGED_SLICE_BYTES));
        if slicing.slice_length > CHUNK_BYTES || data.len() * size as usize > MAX_STAGED_BYTES {
            return Ok(None);
        }
        let operand_digest = self.compute_operand_digest(array, layout);
        let slices = (0..).zip(data.chunks(slicing.slice_length)).map(|(reducer, slice)| {
            let payload = Payload(data.slice_ref(slice));
            (self.create_slice_key(rank, reducer), StagedSlice { operand_digest, payload })
        });
        self.space.stage_slices(slices.collect()).await.map(|()| Some(operand_digest))
    }

    /// Returns the reduction of the operands whose digests have `digest_sum`, unless a reducer has failed.
    pub(super) async fn reduce_staged_slices(
        &mut self,
        array: &Array,
        reduction: Reduction,
        digest_sum: Digest,
    ) -> Result<Option<Value>> {
        let (rank, size) = (self.envelope.group.rank(), self.envelope.group.size());
        let reducer_count = Slicing::new(array, size, MIN_STAGED_SLICE_BYTES).reducer_count;
        let mut result = None;
        if rank < reducer_count {
            let keys = (0..size).map(|sender| self.create_slice_key(sender, rank)).collect();
            let slices = self.space.collect_slices(keys).await?;
            let is_complete = slices.len() == size as usize
                && sum_digests(slices.iter().map(|slice| slice.operand_digest)) == digest_sum;
            let slices = Vec::from_iter(slices.into_iter().map(|slice| slice.payload.0));
            let message = result.insert(self.envelope.create_message(rank, Body::Value(NO_VALUE)));
            // The logged slices report an overflow.
            if is_complete
                && let Ok(total) = reduce_slices(&slices, array.element_type(), reduction)
            {
                message.0[FIELD_COUNT - 1] = total;
            }
        }
        // The sender differs from that of logged slices, whose results may be read before these are taken.
        let results = self.share_results(result, size + 1, reducer_count).await?;
        let slices: Option<Vec<_>> =
            results.iter().map(|result| get_attachment(result).cloned()).collect();
        Ok(slices.and_then(|slices| join_slices(&slices, array).ok()))
    }

    fn create_slice_key(&self, sender: u32, reducer: u32) -> SliceKey {
        let group = self.envelope.group_id.expect("a group of this version has an id");
        SliceKey { group, sender, reducer }
    }
}
