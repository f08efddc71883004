//! The calls for [staged slices](tuplelog_protocol::staging). They have no sequence number, and send nothing
//! unless the session may go beyond its log.
//!
//! The next put is the *offer*, which has two forms. The *staged* one has an attachment with the digest of the operand,
//! and adds that to the hash chain. The *plain* one has none, and so its operand is logged later. Only the logged hash
//! tells a replay the form.

use bytes::Bytes;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{CallHash, ShardId};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::staging::{SliceKey, StagedSlice};
use xxhash_rust::xxh3::xxh3_64;

use crate::call::get_attachment;
use crate::context::{Context, Purpose, reject_response};
use crate::error::Error;
use crate::execution::step::Step;

/// What a staged offer adds to the chain of structures, so that its form is known whatever the operand is.
const STAGED_OFFER_STRUCTURE: u32 = u32::from_le_bytes(*b"stag");

/// Returns the hash of `offer` in its staged form, unless it has no attachment. Logs hold these hashes.
pub(crate) fn compute_staged_hash(offer: &Step, plain_hash: CallHash) -> Option<CallHash> {
    let attachment = get_attachment(&offer.get_tuples().first()?.1.tuple)?;
    Some(plain_hash.extend_chains([STAGED_OFFER_STRUCTURE, xxh3_64(attachment) as u32]))
}

/// The outstanding `Call::StageSlices` or `Call::CollectSlices`, and the offer of the former.
#[derive(Default)]
pub(crate) struct Staging {
    /// Present from `Call::StageSlices` until its offer starts: whether that call sent its slices.
    pub has_sent_slices: Option<bool>,
    /// Present from a replayed offer until the next logged hash: the hash chain if that offer was staged.
    pub staged_hash: Option<CallHash>,
    pending_count: usize,
    slices: Vec<Option<StagedSlice>>,
}

impl Staging {
    pub fn stage_slices(
        &mut self,
        context: &mut Context,
        shard_count: u32,
        slices: Vec<(SliceKey, StagedSlice)>,
    ) {
        self.pending_count = slices.len();
        for (index, (key, slice)) in slices.into_iter().enumerate() {
            // The operand is memory of the program, which no request may keep beyond the call.
            let payload = Payload(Bytes::copy_from_slice(&slice.payload.0));
            let request = Request::StageSlice(context.space, key, StagedSlice { payload, ..slice });
            context.send(key.select_shard(shard_count), request, Purpose::Slice { index });
        }
    }

    pub fn collect_slices(&mut self, context: &mut Context, shard_count: u32, keys: &[SliceKey]) {
        (self.pending_count, self.slices) = (keys.len(), vec![None; keys.len()]);
        for (index, &key) in keys.iter().enumerate() {
            let request = Request::CollectSlice(context.space, key);
            context.send(key.select_shard(shard_count), request, Purpose::Slice { index });
        }
    }

    pub fn handle_response(
        &mut self,
        shard: ShardId,
        index: usize,
        response: Response,
    ) -> Result<(), Error> {
        match (response, self.slices.get_mut(index)) {
            (Response::Done, _) => {}
            (Response::Slice(slice), Some(slot)) => *slot = Some(slice),
            _ => return Err(reject_response(shard, "a staged slice or an acknowledgement")),
        }
        self.pending_count -= 1;
        Ok(())
    }

    pub fn is_pending(&self) -> bool {
        self.pending_count > 0
    }

    /// Returns the slices that the completed call has found.
    pub fn take_slices(&mut self) -> Vec<StagedSlice> {
        self.slices.drain(..).flatten().collect()
    }
}
