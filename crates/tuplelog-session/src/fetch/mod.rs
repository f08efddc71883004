//! Turns matches and checkpoints into their bytes, in order, through a bounded window.
//!
//! Live calls and the replay use the same queue. A live call adds its own determinants and drains
//! them; the replay adds the whole log at once, so the window runs ahead of the program. Only the call
//! knows which chunks of a large match it needs, so those go through a second queue.

pub(crate) mod assembly;
pub(crate) mod fetch_rate;

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use tuplelog_collections::prefetch_queue;
use tuplelog_protocol::call::{Determinant, DeterminantPosition, Match, MatchBody, TupleBody};
use tuplelog_protocol::chunk::{ChunkId, ChunkedValue};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::flush::get_flush_window;
use tuplelog_protocol::ids::{Digest, ShardId, ShardKind, TupleId};
use tuplelog_protocol::limits::{CHUNK_BYTES, MAX_PAGE_LENGTH};
use tuplelog_protocol::message::{FetchMode, Request, Response};
use tuplelog_protocol::timing::{CALLS, POLLING};

use crate::context::{Context, Purpose, reject_response};
use crate::error::Error;
use crate::fetch::assembly::Assembly;

/// The most bytes that are requested but not consumed. Before small tuples, the window is refilled when it
/// is half empty, so that they are requested in large batches.
const WINDOW_BYTES: usize = 32 << 20;
/// What a slot counts for besides its payload.
const SLOT_OVERHEAD_BYTES: usize = 256;
/// A batch ends at this size, because it shares a connection with live calls.
const BATCH_BYTES: usize = 256 << 10;
/// The chunks of a longer match are downloaded only on request.
const MAX_PREFETCHED_BYTES: u64 = 2 * CHUNK_BYTES as u64;
/// How often a missing payload is requested again at once, each time from the next replica.
const IMMEDIATE_RETRY_COUNT: u32 = 2;
/// After this many misses, a replica with a slow disk may be the only one that has the payload.
const MANDATORY_MISS_COUNT: u32 = 5;
/// After this many misses, a lagging follower is no longer the likely cause.
const TRIM_CHECK_MISS_COUNT: u32 = 6;

/// Something that waits for capacity in the window.
enum Source {
    Complete(TupleBody),
    Stored {
        shard: ShardId,
        tuple: TupleId,
        length: usize,
    },
    Chunk(Box<ChunkSource>),
    /// Matches that did not fit in the response that carried their determinant.
    Unlisted {
        shard: ShardId,
        position: DeterminantPosition,
        offset: u64,
        end: u64,
    },
}

struct ChunkSource {
    shard: ShardId,
    chunk: ChunkId,
    length: usize,
    whole: Option<(u64, Digest)>,
}

/// A tuple or a chunk in the window.
struct Slot {
    body: Option<TupleBody>,
    length: usize,
    /// For a chunk that is to be assembled: the length and the digest of its value.
    whole: Option<(u64, Digest)>,
}

/// A request of the fetcher. Slots are numbered in the order in which they entered the window.
enum Target {
    Tuples(Vec<(u64, TupleId)>),
    Chunk(u64, ChunkId),
    Matches { position: DeterminantPosition, offset: u64 },
}

pub(crate) struct Fetch {
    queue: QueueKind,
    target: Target,
    miss_count: u32,
    started_at: Instant,
    is_taken_chunk: bool,
}

impl Fetch {
    fn new(context: &Context, target: Target) -> Self {
        let (queue, started_at) = (QueueKind::Log, context.now);
        Self { queue, target, miss_count: 0, started_at, is_taken_chunk: false }
    }

    pub fn is_checkpoint_chunk(&self) -> bool {
        matches!(self.target, Target::Chunk(_, chunk) if chunk.owner.get_put().is_none())
    }

    pub fn is_mandatory(&self) -> bool {
        self.miss_count >= MANDATORY_MISS_COUNT
    }

    /// Only a value that many processes read gains from the bandwidth of the followers. A leader
    /// neither lags nor declines, but a known leader that has missed a payload may be a former one.
    pub fn prefers_leader(&self) -> bool {
        self.miss_count == u32::from(!self.is_taken_chunk)
    }
}

#[derive(Clone, Copy, Default)]
enum QueueKind {
    /// The restored checkpoint, and the matches.
    #[default]
    Log,
    /// The chunks of the large match that the current call has.
    LargeMatch,
}

#[derive(Default)]
struct Queue {
    kind: QueueKind,
    backlog: VecDeque<Source>,
    window: VecDeque<Slot>,
    first_slot_number: u64,
    window_bytes: usize,
    /// By how much the window may exceed `WINDOW_BYTES`.
    extra_window_bytes: usize,
    is_listing: bool,
    assembly: Option<Assembly>,
}

impl Queue {
    /// Queues the matches of a determinant from `offset` to `end`, of which `page` is the start.
    fn push_matches(
        &mut self,
        shard: ShardId,
        position: DeterminantPosition,
        mut offset: u64,
        end: u64,
        page: Vec<Match>,
    ) {
        for (_, Match { tuple, body }) in (offset..end).zip(page) {
            offset += 1;
            match body {
                MatchBody::Inline(payload) => {
                    self.backlog.push_back(Source::Complete(TupleBody::Inline(payload)));
                }
                MatchBody::Stored { length } => {
                    self.backlog.push_back(Source::Stored {
                        shard,
                        tuple,
                        length: length as usize,
                    });
                }
                MatchBody::Chunked(value) if value.length > MAX_PREFETCHED_BYTES => {
                    self.backlog.push_back(Source::Complete(TupleBody::Chunked(value)));
                }
                MatchBody::Chunked(value) => self.push_tuple(&value),
            }
        }
        if offset < end {
            self.backlog.push_back(Source::Unlisted { shard, position, offset, end });
        }
    }

    fn push_tuple(&mut self, value: &ChunkedValue) {
        // No tuple has a checkpoint as its owner, so that verification would fail.
        let digest = value.owner.get_put().map_or(Digest([0; 16]), |put| put.digest);
        self.push_value(value, ShardKind::Chunk, digest);
    }

    fn push_value(&mut self, value: &ChunkedValue, kind: ShardKind, digest: Digest) {
        if value.length == 0 {
            self.backlog.push_back(Source::Complete(TupleBody::Inline(Payload::default())));
        }
        self.push_chunks(value, kind, 0..value.count_chunks(), Some((value.length, digest)));
    }

    fn push_chunks(
        &mut self,
        value: &ChunkedValue,
        kind: ShardKind,
        parts: impl IntoIterator<Item = u32>,
        whole: Option<(u64, Digest)>,
    ) {
        self.backlog.extend(parts.into_iter().map(|part| {
            let ((shard, chunk), length) =
                (value.locate_chunk(kind, part), value.measure_chunk(part));
            Source::Chunk(Box::new(ChunkSource { shard, chunk, length, whole }))
        }));
    }

    /// Returns the next item if all of it has arrived.
    fn poll_body(
        &mut self,
        context: &mut Context,
        is_taking: bool,
    ) -> Result<Option<TupleBody>, Error> {
        loop {
            let Some(Slot { body: Some(body), whole, .. }) = self.poll_slot(context, is_taking)
            else {
                return Ok(None);
            };
            let Some((whole_length, digest)) = whole else { return Ok(Some(body)) };
            let assembly = self.assembly.get_or_insert_with(|| Assembly::new(whole_length, digest));
            if let Some(value) = assembly.append(expect_payload(body))? {
                self.assembly = None;
                return Ok(Some(TupleBody::Inline(Payload(value))));
            }
        }
    }

    fn poll_slot(&mut self, context: &mut Context, is_taking: bool) -> Option<Slot> {
        self.fill_window(context, is_taking);
        let slot = self.window.pop_front_if(|slot| slot.body.is_some())?;
        self.first_slot_number += 1;
        self.window_bytes -= slot.length + SLOT_OVERHEAD_BYTES;
        Some(slot)
    }

    fn fill_window(&mut self, context: &mut Context, is_taking: bool) {
        if self.window_bytes > WINDOW_BYTES / 2
            && !matches!(self.backlog.front(), Some(Source::Chunk(_)))
        {
            return;
        }
        let mut batches: BTreeMap<ShardId, (Vec<(u64, TupleId)>, usize)> = BTreeMap::new();
        while self.window_bytes < WINDOW_BYTES + self.extra_window_bytes && !self.is_listing {
            let slot_number = self.first_slot_number + self.window.len() as u64;
            match self.backlog.pop_front() {
                None => break,
                Some(Source::Complete(body)) => {
                    let length =
                        if let TupleBody::Inline(payload) = &body { payload.0.len() } else { 0 };
                    self.add_slot(Slot { body: Some(body), length, whole: None });
                }
                Some(Source::Stored { shard, tuple, length }) => {
                    self.add_slot(Slot { body: None, length, whole: None });
                    let (tuples, batch_bytes) = batches.entry(shard).or_default();
                    tuples.push((slot_number, tuple));
                    *batch_bytes += length;
                    if *batch_bytes >= BATCH_BYTES || tuples.len() == MAX_PAGE_LENGTH {
                        *batch_bytes = 0;
                        start_fetch(context, shard, Target::Tuples(std::mem::take(tuples)));
                    }
                }
                Some(Source::Chunk(source)) => {
                    let ChunkSource { shard, chunk, length, whole } = *source;
                    self.add_slot(Slot { body: None, length, whole });
                    let fetch = Fetch::new(context, Target::Chunk(slot_number, chunk));
                    send_fetch(
                        context,
                        shard,
                        Fetch { queue: self.kind, is_taken_chunk: is_taking, ..fetch },
                    );
                }
                Some(source @ Source::Unlisted { shard, position, offset, .. }) => {
                    self.is_listing = true;
                    self.backlog.push_front(source);
                    start_fetch(context, shard, Target::Matches { position, offset });
                }
            }
        }
        for (shard, (tuples, _)) in batches {
            if !tuples.is_empty() {
                start_fetch(context, shard, Target::Tuples(tuples));
            }
        }
    }

    fn add_slot(&mut self, slot: Slot) {
        self.window_bytes += slot.length + SLOT_OVERHEAD_BYTES;
        self.window.push_back(slot);
    }

    /// Requests the tuples that the response had no capacity for, and returns those that its sender
    /// does not have.
    fn store_tuples(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        mut tuples: Vec<(u64, TupleId)>,
        payloads: Vec<Option<Payload>>,
    ) -> Result<Option<Target>, Error> {
        if payloads.len() < tuples.len() {
            start_fetch(context, shard, Target::Tuples(tuples.split_off(payloads.len())));
        }
        let mut missing = Vec::new();
        for ((slot_number, tuple), payload) in tuples.into_iter().zip(payloads) {
            match payload {
                Some(payload) => self.fill_slot(shard, slot_number, payload)?,
                None => missing.push((slot_number, tuple)),
            }
        }
        Ok((!missing.is_empty()).then_some(Target::Tuples(missing)))
    }

    fn fill_slot(&mut self, shard: ShardId, number: u64, payload: Payload) -> Result<(), Error> {
        let slot = &mut self.window[(number - self.first_slot_number) as usize];
        if payload.0.len() != slot.length {
            return Err(reject_response(shard, &format!("a payload of {} bytes", slot.length)));
        }
        slot.body = Some(TupleBody::Inline(payload));
        Ok(())
    }

    /// Replaces the `Unlisted` source at the front of the backlog.
    fn insert_listed_matches(&mut self, page: Vec<Match>) {
        let Some(Source::Unlisted { shard, position, offset, end }) = self.backlog.pop_front()
        else {
            unreachable!("the backlog does not advance while matches are being listed");
        };
        let later_count = self.backlog.len();
        self.push_matches(shard, position, offset, end, page);
        self.backlog.rotate_left(later_count);
        self.is_listing = false;
    }
}

pub(crate) struct Fetcher {
    /// Whether the queued matches belong to a live take.
    pub is_taking: bool,
    /// When a payload, or a part of a large message, last arrived.
    pub received_at: Option<Instant>,
    log: Queue,
    large_match: Queue,
    retries: Vec<(Instant, ShardId, Fetch)>,
}

impl Default for Fetcher {
    fn default() -> Self {
        let large_match = Queue { kind: QueueKind::LargeMatch, ..Queue::default() };
        let log = Queue::default();
        Self { is_taking: false, received_at: None, log, large_match, retries: Vec::new() }
    }
}

impl Fetcher {
    pub fn prefetch_buffers(&mut self) {
        prefetch_queue(&mut self.log.backlog);
        prefetch_queue(&mut self.log.window);
    }

    pub fn push_determinants(
        &mut self,
        determinants: impl IntoIterator<Item = (ShardId, Determinant)>,
    ) {
        for (shard, Determinant { sequence, index, match_count, matches, .. }) in determinants {
            let position = DeterminantPosition { sequence, index };
            self.log.push_matches(shard, position, 0, match_count, matches);
        }
    }

    /// Queues a checkpoint.
    pub fn push_chunked(&mut self, value: &ChunkedValue, kind: ShardKind, digest: Digest) {
        self.log.push_value(value, kind, digest);
    }

    /// Gives a streamed checkpoint of `length` bytes the window of its flush, if that is larger. A server reads
    /// eight chunks in turns, so they end together, and its disk needs further ones while it sends those.
    pub fn widen_window(&mut self, length: u64) {
        let window_bytes = get_flush_window(length, 1) as usize * CHUNK_BYTES;
        self.log.extra_window_bytes = window_bytes.saturating_sub(WINDOW_BYTES);
    }

    /// Returns the next checkpoint if all of it has arrived.
    pub fn poll_payload(&mut self, context: &mut Context) -> Result<Option<Bytes>, Error> {
        Ok(self.poll_match(context)?.map(expect_payload))
    }

    /// Returns the next chunk of a checkpoint, if it has arrived. The caller verifies the value.
    pub fn poll_chunk(&mut self, context: &mut Context) -> Option<Bytes> {
        self.log.poll_slot(context, self.is_taking)?.body.map(expect_payload)
    }

    /// Returns the encoding of the next match if all of it has arrived, or the location of a large one.
    pub fn poll_match(&mut self, context: &mut Context) -> Result<Option<TupleBody>, Error> {
        self.log.poll_body(context, self.is_taking)
    }

    /// Requests the whole of a large match.
    pub fn request_tuple(&mut self, value: &ChunkedValue) {
        self.large_match.push_tuple(value);
    }

    /// Requests single chunks of a large match.
    pub fn request_chunks(&mut self, value: &ChunkedValue, parts: Vec<u32>) {
        self.large_match.push_chunks(value, ShardKind::Chunk, parts, None);
    }

    /// Returns the next requested tuple or chunk if it has arrived.
    pub fn poll_requested(&mut self, context: &mut Context) -> Result<Option<Bytes>, Error> {
        Ok(self.large_match.poll_body(context, self.is_taking)?.map(expect_payload))
    }

    pub fn fill_window(&mut self, context: &mut Context) {
        self.log.fill_window(context, self.is_taking);
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        fetch: Fetch,
        response: Response,
    ) -> Result<(), Error> {
        if matches!(&response, Response::Payloads(payloads) if payloads.iter().any(Option::is_some))
        {
            self.received_at = Some(context.now);
        }
        let queue = match fetch.queue {
            QueueKind::Log => &mut self.log,
            QueueKind::LargeMatch => &mut self.large_match,
        };
        let missing_target = match (fetch.target, response) {
            (Target::Tuples(tuples), Response::Payloads(payloads)) if !payloads.is_empty() => {
                queue.store_tuples(context, shard, tuples, payloads)?
            }
            (target @ Target::Chunk(slot_number, _), Response::Payloads(mut payloads)) => {
                match payloads.pop().flatten() {
                    Some(payload) => queue.fill_slot(shard, slot_number, payload).map(|()| None)?,
                    None => Some(target),
                }
            }
            (target @ Target::Matches { .. }, Response::Matches(page)) if page.is_empty() => {
                Some(target)
            }
            (Target::Matches { .. }, Response::Matches(page)) => {
                queue.insert_listed_matches(page);
                self.fill_window(context);
                None
            }
            _ => return Err(reject_response(shard, "the requested tuples")),
        };
        if let Some(target) = missing_target {
            self.retry(context, shard, Fetch { target, miss_count: fetch.miss_count + 1, ..fetch });
        }
        Ok(())
    }

    /// Determinants pin their tuples (I4), so a miss means either that the replica lags, or that a
    /// checkpoint that this session did not write has released the pin.
    fn retry(&mut self, context: &mut Context, shard: ShardId, fetch: Fetch) {
        if fetch.miss_count <= IMMEDIATE_RETRY_COUNT {
            return send_fetch(context, shard, fetch);
        }
        if fetch.miss_count >= TRIM_CHECK_MISS_COUNT
            && !context.has_pending(|purpose| matches!(purpose, Purpose::TrimCheck))
        {
            context.send_describe(Purpose::TrimCheck);
        }
        let exponent = (fetch.miss_count - IMMEDIATE_RETRY_COUNT - 1).min(16);
        let delay = (CALLS.min_fetch_retry_delay * (1 << exponent)).min(POLLING.max_backoff);
        self.retries.push((context.now + delay, shard, fetch));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.retries.iter().map(|(retry_at, ..)| *retry_at).min()
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        for (_, shard, fetch) in self.retries.extract_if(.., |(retry_at, ..)| *retry_at <= now) {
            send_fetch(context, shard, fetch);
        }
    }

    /// Returns the shard of the payload that has been missing for longest, and since when.
    pub fn get_oldest_miss(&self) -> Option<(ShardId, Instant)> {
        let misses = self.retries.iter().map(|(_, shard, fetch)| (*shard, fetch.started_at));
        misses.min_by_key(|(_, started_at)| *started_at)
    }
}

fn expect_payload(body: TupleBody) -> Bytes {
    let TupleBody::Inline(payload) = body else { unreachable!("only a match can be a location") };
    payload.0
}

fn start_fetch(context: &mut Context, shard: ShardId, target: Target) {
    send_fetch(context, shard, Fetch::new(context, target));
}

fn send_fetch(context: &mut Context, shard: ShardId, fetch: Fetch) {
    let mode = if fetch.is_mandatory() { FetchMode::Mandatory } else { FetchMode::Declinable };
    let request = match fetch.target {
        Target::Tuples(ref tuples) => {
            Request::FetchTuples(tuples.iter().map(|(_, tuple)| *tuple).collect(), mode)
        }
        Target::Chunk(_, chunk) => Request::FetchChunk(chunk, mode),
        Target::Matches { position, offset } => {
            Request::ListMatches { process: context.process, position, offset }
        }
    };
    context.send(shard, request, Purpose::Fetch(fetch));
}
