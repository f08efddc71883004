//! The calls for [staged slices](tuplelog_protocol::staging). They have no sequence number, and send nothing
//! unless the session may go beyond its log.

use bytes::Bytes;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::staging::{SliceKey, StagedSlice};

use crate::context::{Context, Purpose, reject_response};
use crate::error::Error;

/// The outstanding `Call::StageSlices` or `Call::CollectSlices`.
#[derive(Default)]
pub(crate) struct Staging {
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
