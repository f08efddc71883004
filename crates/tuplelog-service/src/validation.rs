//! Checks of the requests to tuple and chunk shards that need no state, and the range checks that
//! the control shard shares.

use std::fmt::Debug;
use std::ops::RangeInclusive;

use tuplelog_protocol::call::{
    Call, CallHeader, NewTuple, Operation, Revocation, Selector, TupleBody,
};
use tuplelog_protocol::chunk::{ChunkOwner, ChunkedValue, DiscardChunks, StoreChunk};
use tuplelog_protocol::ids::ShardKind;
use tuplelog_protocol::limits::{
    CHUNK_BYTES, MAX_CALL_PART_COUNT, MAX_INLINE_BYTES, MAX_LONG_PUT_TUPLE_COUNT, MAX_PAGE_LENGTH,
    MAX_RECORD_BYTES, MAX_STREAMED_CHECKPOINT_BYTES, MAX_STREAMED_TUPLE_BYTES, WATCH_SLOT_COUNT,
};
use tuplelog_protocol::message::Refusal;

/// Refuses a request that a shard of `kind` does not serve.
pub(crate) fn refuse_wrong_shard(kind: ShardKind) -> Refusal {
    Refusal::Invalid(format!("a {kind} shard does not serve this request"))
}

pub(crate) fn validate_call(Call { header, operation }: &Call) -> Result<(), Refusal> {
    match operation {
        Operation::Put(tuples) => validate_put(header, tuples),
        Operation::Wait(selectors) => validate_wait(selectors),
        Operation::PutAndWait(tuples, selectors) => {
            validate_put(header, tuples)?;
            validate_wait(selectors)
        }
        Operation::Try(selector) => validate_selector(selector),
        Operation::Attempt(selector, attempt) | Operation::Park(selector, attempt) => {
            require_range("the attempt number", attempt.0, 1..=u64::MAX)?;
            validate_selector(selector)
        }
        Operation::Record(value) => {
            let length = value.as_ref().map_or(0, |value| value.0.len());
            require_range("the length of a recorded value", length, 0..=MAX_RECORD_BYTES)
        }
    }
}

pub(crate) fn validate_revocation(revocation: &Revocation) -> Result<(), Refusal> {
    let incarnations = &revocation.incarnations;
    require_range("the number of revoked incarnations", incarnations.len(), 1..=MAX_PAGE_LENGTH)?;
    incarnations.iter().try_for_each(|(_, incarnation)| {
        require_range("a revoked incarnation", incarnation.0, 1..=u64::MAX - 1)
    })
}

pub(crate) fn validate_watch_slot(slot: u8) -> Result<(), Refusal> {
    require_range("the watch slot", slot, 0..=WATCH_SLOT_COUNT - 1)
}

pub(crate) fn validate_store(request: &StoreChunk) -> Result<(), Refusal> {
    let StoreChunk { header, chunk, payload } = request;
    require_range("the length of a chunk", payload.0.len(), 1..=CHUNK_BYTES)?;
    let (is_own_chunk, max_length) = match chunk.owner {
        ChunkOwner::Checkpoint(id) => {
            (id.incarnation == header.incarnation, MAX_STREAMED_CHECKPOINT_BYTES)
        }
        owner => (is_own_put(header, owner), MAX_STREAMED_TUPLE_BYTES),
    };
    if !is_own_chunk || chunk.process != header.process {
        return Err(Refusal::Invalid(format!("{chunk:?} does not belong to {header:?}")));
    }
    require_range(
        "the part of a chunk",
        chunk.part.into(),
        0..=(max_length - 1) / CHUNK_BYTES as u64,
    )
}

pub(crate) fn validate_discard(
    DiscardChunks { indexes, .. }: &DiscardChunks,
) -> Result<(), Refusal> {
    check_part_count(indexes.len())?;
    require(indexes.is_sorted(), || "the indexes of a discard must be in ascending order".into())
}

fn is_own_put(header: &CallHeader, owner: ChunkOwner) -> bool {
    owner.get_put().is_some_and(|put| put.belongs_to(header))
}

fn validate_put(header: &CallHeader, tuples: &[NewTuple]) -> Result<(), Refusal> {
    require_range("the number of tuples in a put", tuples.len(), 1..=MAX_LONG_PUT_TUPLE_COUNT)?;
    let mut inline_bytes = 0;
    for tuple in tuples {
        match &tuple.body {
            TupleBody::Inline(payload) => inline_bytes += payload.0.len(),
            TupleBody::Chunked(value) => {
                check_part_count(tuples.len())?;
                validate_chunked_tuple(header, value)?;
            }
        }
    }
    require_range("the inline length of a put", inline_bytes, 0..=MAX_INLINE_BYTES)
}

/// Freeing a tuple releases the chunks that it names, so they must be those of its own put.
fn validate_chunked_tuple(header: &CallHeader, value: &ChunkedValue) -> Result<(), Refusal> {
    if !is_own_put(header, value.owner) || value.process != header.process {
        return Err(Refusal::Invalid(format!("{value:?} does not belong to {header:?}")));
    }
    require_range("the length of a chunked tuple", value.length, 1..=MAX_STREAMED_TUPLE_BYTES)?;
    require_range("the chunk shard count", value.shard_count, 1..=u32::MAX)
}

fn validate_wait(selectors: &[Selector]) -> Result<(), Refusal> {
    check_part_count(selectors.len())?;
    selectors.iter().try_for_each(validate_selector)
}

fn validate_selector(selector: &Selector) -> Result<(), Refusal> {
    require_range("max_count", selector.max_count, 1..=u64::MAX)
}

pub(crate) fn check_part_count(part_count: usize) -> Result<(), Refusal> {
    let subject = "the number of tuples or templates in a call";
    require_range(subject, part_count, 1..=MAX_CALL_PART_COUNT)
}

pub(crate) fn require(condition: bool, describe: impl FnOnce() -> String) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(Refusal::Invalid(describe())) }
}

pub(crate) fn require_range<T: PartialOrd + Debug>(
    subject: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), Refusal> {
    require(range.contains(&value), || {
        format!("{subject} is {value:?}; it must be from {:?} to {:?}", range.start(), range.end())
    })
}
