//! Stores large values on the chunk shards, through a bounded window.

use std::collections::VecDeque;

use bytes::Bytes;
use tuplelog_protocol::admission::{PerResource, Priority};
use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::chunk::{ChunkedValue, StoreChunk};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{DigestBuilder, ShardId, ShardKind};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::Request;

use crate::context::{Context, Purpose, StepRequest};
use crate::error::Error;
use crate::execution::claims::UploadClaim;

/// No chunk is sent while this many bytes are unacknowledged.
const WINDOW_BYTES: usize = 4 * CHUNK_BYTES;

/// A value of which some chunks have not been sent.
struct UnsentValue {
    header: CallHeader,
    value: ChunkedValue,
    next_part: u32,
    /// The next bytes. A streamed value gets them one chunk at a time.
    segments: VecDeque<Bytes>,
    /// Whether a segment is memory of the program, which no request may keep beyond the call.
    is_borrowed: bool,
    /// Of the chunks that have been sent.
    digest: DigestBuilder,
}

impl UnsentValue {
    /// A value of several chunks is read from the memory or the file of the program for a second time.
    /// If it has changed, its tuple would fail its digest in every taker, so the last chunk is refused.
    fn split_next_chunk(&mut self) -> Result<(ShardId, StoreChunk), Error> {
        let length = self.value.measure_chunk(self.next_part);
        let payload =
            self.segments.pop_front_if(|segment| segment.len() == length && !self.is_borrowed);
        let payload = payload.unwrap_or_else(|| self.copy_prefix(length));
        let (shard, chunk) = self.value.locate_chunk(ShardKind::Chunk, self.next_part);
        self.next_part += 1;
        if self.value.count_chunks() > 1 {
            self.digest.update(&payload);
            let expected_digest = self.value.owner.get_put().map(|put| put.digest);
            if self.is_sent() && expected_digest != Some(self.digest.finish()) {
                return Err(Error::Configuration(format!(
                    "a tuple of {} bytes was not put, because its array or file changed during the call",
                    self.value.length
                )));
            }
        }
        Ok((shard, StoreChunk { header: self.header, chunk, payload: Payload(payload) }))
    }

    fn copy_prefix(&mut self, length: usize) -> Bytes {
        let mut prefix = Vec::with_capacity(length);
        while prefix.len() < length {
            let segment = self.segments.front_mut().expect("the segments have a whole chunk");
            prefix.extend_from_slice(&segment.split_to(segment.len().min(length - prefix.len())));
            self.segments.pop_front_if(|segment| segment.is_empty());
        }
        prefix.into()
    }

    fn is_sent(&self) -> bool {
        self.next_part == self.value.count_chunks()
    }
}

#[derive(Default)]
pub(crate) struct Upload {
    unsent: VecDeque<UnsentValue>,
    unacknowledged_bytes: usize,
    pub claim: UploadClaim,
}

impl Upload {
    /// Queues the chunks of `value`. `segments` are all its bytes, or none if the caller supplies them.
    pub fn add_value(&mut self, header: CallHeader, value: ChunkedValue, segments: Vec<Bytes>) {
        let is_borrowed = segments.len() > 1;
        let (segments, digest) = (segments.into(), DigestBuilder::default());
        self.unsent.push_back(UnsentValue {
            header,
            value,
            next_part: 0,
            segments,
            is_borrowed,
            digest,
        });
    }

    /// Starts the claim of the queued chunks.
    pub fn set_priorities(&mut self, priorities: PerResource<Priority>) {
        let length = self.unsent.iter().map(|unsent| unsent.value.length).sum();
        let chunk_count =
            self.unsent.iter().map(|unsent| unsent.value.count_chunks() as usize).sum();
        self.claim = UploadClaim::new(priorities, length, chunk_count);
    }

    /// Sends chunks in order while the window has capacity.
    pub fn fill_window(&mut self, context: &mut Context) -> Result<(), Error> {
        while self.unacknowledged_bytes < WINDOW_BYTES
            && let Some(unsent) =
                self.unsent.front_mut().filter(|unsent| !unsent.segments.is_empty())
        {
            let (shard, store) = unsent.split_next_chunk()?;
            self.unsent.pop_front_if(|unsent| unsent.is_sent());
            let length = store.payload.0.len();
            self.unacknowledged_bytes += length;
            let purpose = Purpose::Step(StepRequest::Chunk { length });
            context.send(shard, Request::PutChunk(store, self.claim.claim), purpose);
        }
        Ok(())
    }

    /// Returns whether a streamed value lacks its next chunk.
    pub fn needs_chunk(&self) -> bool {
        self.unsent.front().is_some_and(|unsent| unsent.segments.is_empty())
    }

    pub fn supply_chunk(&mut self, chunk: Bytes) {
        let unsent = self.unsent.front_mut().expect("the put has asked for a chunk");
        assert_eq!(chunk.len(), unsent.value.measure_chunk(unsent.next_part));
        unsent.segments.push_back(chunk);
    }

    pub fn acknowledge(&mut self, length: usize) {
        self.unacknowledged_bytes -= length;
        self.claim.record_stored_chunk(length as u64);
    }

    pub fn is_complete(&self) -> bool {
        self.unsent.is_empty() && self.unacknowledged_bytes == 0
    }
}
