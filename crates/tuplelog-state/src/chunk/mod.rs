//! The state machine of the chunk shards: the parts of large tuples and of checkpoints.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tuplelog_collections::PagedMap;
use tuplelog_protocol::call::{CallHeader, Fence};
use tuplelog_protocol::chunk::{
    ChunkId, ChunkOwner, ChunkedValue, DiscardChunks, PutOwner, StoreChunk,
};
use tuplelog_protocol::codec::DecodeError;
use tuplelog_protocol::control::FeedUpdate;
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{
    CheckpointId, Digest, Incarnation, PayloadId, ProcessId, Sequence, SpaceId,
};
use tuplelog_protocol::inspect::ShardStatistics;
use tuplelog_protocol::message::Refusal;
use tuplelog_protocol::version::CHUNK_FORMAT_VERSION;

use crate::session::{Session, SessionTable};
use crate::versioned::{VersionedSnapshot, decode_any_format};
use crate::{PayloadChange, StateMachine, StateSnapshot};

/// The most chunks that one command visits in search of those of deleted spaces.
const SWEEP_BUDGET: usize = 8192;
/// The approximate memory of a session.
const SESSION_BYTES: u64 = 128;

/// One logged change of a chunk shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChunkCommand {
    /// Stores a chunk, unless it is or was stored.
    Store(StoreChunk),
    /// Raises the incarnation of a process, and frees all its checkpoints but the committed one.
    Fence(Fence),
    /// Applies a page of the control feed.
    ApplyFeed(FeedUpdate),
    /// Frees the chunks of tuples that a tuple shard has freed.
    Release(Vec<ChunkId>),
    /// Frees a bounded number of the chunks of deleted spaces.
    CollectGarbage,
    /// Frees the chunks of tuples that a frontier call stores again.
    Discard(DiscardChunks),
}

/// Whether a chunk that the shard accepts has to be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkStatus {
    /// The shard has never stored the chunk.
    Missing,
    /// The shard has the chunk, or had it until its tuple was freed.
    AlreadyStored,
}

/// What a chunk shard keeps with each session row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChunkSession {
    /// The last put that has had a chunk released. Every chunk of a call commits before any of its
    /// tuples exists, so every chunk of this call and of the earlier ones has been stored.
    closed_sequence: Sequence,
    /// The execution of that put. A later incarnation may still store the chunks of its other tuples.
    #[serde(with = "AddedIn::<2>")]
    closed_incarnation: Incarnation,
}

impl ChunkSession {
    fn is_closed(&self, put: PutOwner) -> bool {
        (put.sequence, put.incarnation) <= (self.closed_sequence, self.closed_incarnation)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ChunkRecord {
    space: SpaceId,
    payload: PayloadId,
    length: u64,
}

/// The replicated state of a chunk shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChunkState {
    sessions: SessionTable<ChunkSession>,
    chunks: PagedMap<ChunkId, ChunkRecord>,
    last_payload: PayloadId,
    checkpoint_bytes: u64,
    /// Deleted spaces may have chunks from this one on.
    sweep_cursor: Option<ChunkId>,
}

impl ChunkState {
    /// Returns the session rows.
    pub fn sessions(&self) -> &SessionTable<ChunkSession> {
        &self.sessions
    }

    /// Returns the payload of `chunk`, if the shard has it.
    pub fn get_payload(&self, chunk: ChunkId) -> Option<PayloadId> {
        self.chunks.get(chunk).map(|record| record.payload)
    }

    /// Returns the space of `chunk`, if the shard has it.
    pub fn get_space(&self, chunk: ChunkId) -> Option<SpaceId> {
        self.chunks.get(chunk).map(|record| record.space)
    }

    /// Lists the chunks of `value` that the shard has.
    pub fn list_value_chunks(&self, value: &ChunkedValue) -> Vec<ChunkId> {
        let ChunkedValue { process, owner, .. } = *value;
        let chunks = self.chunks.iter_from(ChunkId { process, owner, part: 0 });
        let chunks = chunks.map(|&(chunk, _)| chunk);
        chunks.take_while(|chunk| (chunk.process, chunk.owner) == (process, owner)).collect()
    }

    /// Returns the chunks of the last put that the shard has of each finished process of `space` from `start`
    /// on, and where the next page starts.
    pub fn list_last_put_chunks(
        &self,
        space: SpaceId,
        start: ProcessId,
    ) -> (Vec<ChunkId>, Option<ProcessId>) {
        let owner = ChunkOwner::Put { sequence: Sequence(0), index: 0, digest: Digest([0; 16]) };
        let (mut chunks, mut last_put, mut last_put_start) = (Vec::new(), (start, Sequence(0)), 0);
        let mut process = start;
        for (visited_count, &(chunk, record)) in
            self.chunks.iter_from(ChunkId { process, owner, part: 0 }).enumerate()
        {
            if std::mem::replace(&mut process, chunk.process) != chunk.process
                && visited_count >= SWEEP_BUDGET
            {
                return (chunks, Some(process));
            }
            let is_selected = record.space == space && self.sessions.is_finished(process);
            let Some(put) = chunk.owner.get_put().filter(|_| is_selected) else { continue };
            if process != last_put.0 {
                last_put_start = chunks.len();
            }
            if (process, put.sequence) > last_put {
                last_put = (process, put.sequence);
                chunks.truncate(last_put_start);
            }
            chunks.extend(((process, put.sequence) == last_put).then_some(chunk));
        }
        (chunks, None)
    }

    /// Returns whether a `CollectGarbage` command has something to do.
    pub fn has_garbage(&self) -> bool {
        self.sweep_cursor.is_some()
    }

    /// Returns the counters of the shard. The tuple shards count the bytes of large tuples.
    pub fn get_statistics(&self) -> ShardStatistics {
        ShardStatistics {
            session_count: self.sessions.len() as u64,
            chunk_count: self.chunks.len() as u64,
            checkpoint_bytes: self.checkpoint_bytes,
            ..ShardStatistics::default()
        }
    }

    /// Decides whether `request` may be applied, and whether it would store anything.
    pub fn check_store(&self, request: &StoreChunk) -> Result<ChunkStatus, Refusal> {
        let StoreChunk { header, chunk, .. } = request;
        match chunk.owner {
            ChunkOwner::Put { .. } | ChunkOwner::RepeatedPut { .. } => {
                self.sessions.check_call(header)?;
                // R7: no tuple refers to the chunk any more, so nothing would release it again.
                let session = self.sessions.get(header.process);
                if session
                    .zip(chunk.owner.get_put())
                    .is_some_and(|(session, put)| session.data.is_closed(put))
                {
                    return Ok(ChunkStatus::AlreadyStored);
                }
            }
            // R4: the upload runs beside later calls, so its sequence number means nothing here.
            ChunkOwner::Checkpoint(id) => {
                let row = self.sessions.check_incarnation(
                    header.space,
                    header.process,
                    header.incarnation,
                )?;
                if id < row.checkpoint.id {
                    return Err(row.refuse_as_stale());
                }
            }
        }
        Ok(self.chunks.get(*chunk).map_or(ChunkStatus::Missing, |_| ChunkStatus::AlreadyStored))
    }

    fn apply_store(
        &mut self,
        request: &StoreChunk,
        payload_changes: &mut Vec<PayloadChange>,
    ) -> Result<(), Refusal> {
        let StoreChunk { header, chunk, payload } = request;
        if payload.0.is_empty() {
            return Err(Refusal::Invalid("a chunk must have at least 1 byte".to_owned()));
        }
        if self.check_store(request)? == ChunkStatus::AlreadyStored {
            return Ok(());
        }
        let length = payload.0.len() as u64;
        let row = &mut self.sessions.get_or_create(header.process).row;
        match chunk.owner {
            ChunkOwner::Put { .. } | ChunkOwner::RepeatedPut { .. } => row.record_call(header),
            ChunkOwner::Checkpoint(_) => {
                row.incarnation = header.incarnation;
                self.checkpoint_bytes += length;
            }
        }
        self.last_payload = self.last_payload.next();
        let record = ChunkRecord { space: header.space, payload: self.last_payload, length };
        self.chunks.insert(*chunk, record);
        payload_changes.push(PayloadChange::Retain(record.payload, payload.0.clone()));
        Ok(())
    }

    fn apply_fence(
        &mut self,
        fence: &Fence,
        payload_changes: &mut Vec<PayloadChange>,
    ) -> Result<(), Refusal> {
        self.sessions.check_incarnation(fence.space, fence.process, fence.incarnation)?;
        let row = &mut self.sessions.get_or_create(fence.process).row;
        row.incarnation = fence.incarnation;
        row.advance_checkpoint(fence.checkpoint);
        // R5: the fence names the last checkpoint that an older incarnation committed, even if the
        // feed has not delivered it, and the control shard refuses every other one of theirs (R3).
        let committed = row.checkpoint.id;
        let is_unreachable = |id: CheckpointId| {
            id < committed || (id > committed && id.incarnation < fence.incarnation)
        };
        self.free_checkpoints(fence.process, is_unreachable, payload_changes);
        Ok(())
    }

    fn apply_feed(&mut self, update: &FeedUpdate, payload_changes: &mut Vec<PayloadChange>) {
        if !self.sessions.accepts_feed(update) {
            return;
        }
        self.sessions.apply_feed(update);
        let retained: FxHashMap<_, _> =
            update.checkpoints.iter().map(|&(process, mark)| (process, mark.id)).collect();
        // A process whose checkpoint is retained has no session when the feed reports it again.
        for range in &update.finished {
            let mut first = ProcessId(range.start);
            while let Some(process) = self.find_next_owner(first).filter(|id| id.0 < range.end) {
                let retained_id = retained.get(&process).copied();
                self.free_checkpoints(process, |id| Some(id) != retained_id, payload_changes);
                first = process.next();
            }
        }
        for &(process, _) in &update.checkpoints {
            if let Ok(row) = self.sessions.get_row(process) {
                self.free_checkpoints(process, |id| id < row.checkpoint.id, payload_changes);
            }
        }
        // The outboxes release the chunks of tuples. The sweep also finds those of a put that never
        // reached its tuple shard.
        if !update.deleted_spaces.is_empty() {
            self.sweep_cursor = self.chunks.get_first().map(|&(chunk, _)| chunk);
            self.sweep_deleted_spaces(payload_changes);
        }
    }

    fn apply_release(&mut self, chunks: &[ChunkId], payload_changes: &mut Vec<PayloadChange>) {
        for &chunk in chunks {
            let Some(put) = chunk.owner.get_put() else { continue };
            if let Some(Session { data, .. }) = self.sessions.get_mut(chunk.process)
                && !data.is_closed(put)
            {
                (data.closed_sequence, data.closed_incarnation) = (put.sequence, put.incarnation);
            }
            self.free_chunk(chunk, payload_changes);
        }
    }

    /// The earlier incarnations are fenced, so no tuple will ever refer to these chunks.
    fn apply_discard(
        &mut self,
        DiscardChunks { header, indexes }: &DiscardChunks,
        payload_changes: &mut Vec<PayloadChange>,
    ) -> Result<(), Refusal> {
        self.sessions.check_call(header)?;
        let CallHeader { process, sequence, .. } = *header;
        // The chunks of the first execution and those of the repetitions are two ranges of ids.
        for incarnation in [Incarnation(0), Incarnation(1)] {
            let owner =
                PutOwner { sequence, incarnation, index: 0, digest: Digest([0; 16]) }.into();
            let chunks: Vec<ChunkId> = (self.chunks.iter_from(ChunkId { process, owner, part: 0 }))
                .map_while(|&(chunk, _)| Some((chunk, chunk.owner.get_put()?)))
                .take_while(|(chunk, put)| (chunk.process, put.sequence) == (process, sequence))
                .filter(|(_, put)| {
                    put.incarnation < header.incarnation
                        && indexes.binary_search(&put.index).is_ok()
                })
                .map(|(chunk, _)| chunk)
                .collect();
            chunks.into_iter().for_each(|chunk| self.free_chunk(chunk, payload_changes));
        }
        Ok(())
    }

    /// Skips to the first process from `process` on that may have a chunk of a checkpoint.
    fn find_next_owner(&self, process: ProcessId) -> Option<ProcessId> {
        let owner = ChunkOwner::Checkpoint(CheckpointId::default());
        let mut chunks = self.chunks.iter_from(ChunkId { process, owner, part: 0 });
        chunks.next().map(|(chunk, _)| chunk.process)
    }

    fn free_checkpoints(
        &mut self,
        process: ProcessId,
        should_free: impl Fn(CheckpointId) -> bool,
        payload_changes: &mut Vec<PayloadChange>,
    ) {
        let owner = ChunkOwner::Checkpoint(CheckpointId::default());
        let chunks: Vec<ChunkId> = (self.chunks.iter_from(ChunkId { process, owner, part: 0 }))
            .map_while(|&(chunk, _)| (chunk.process == process).then_some(chunk))
            .filter(|chunk| matches!(chunk.owner, ChunkOwner::Checkpoint(id) if should_free(id)))
            .collect();
        chunks.into_iter().for_each(|chunk| self.free_chunk(chunk, payload_changes));
    }

    fn sweep_deleted_spaces(&mut self, payload_changes: &mut Vec<PayloadChange>) {
        let Some(cursor) = self.sweep_cursor else { return };
        let mut records = self.chunks.iter_from(cursor);
        let chunks: Vec<ChunkId> = (records.by_ref().take(SWEEP_BUDGET))
            .filter_map(|(chunk, record)| self.sessions.is_deleted(record.space).then_some(*chunk))
            .collect();
        self.sweep_cursor = records.next().map(|&(chunk, _)| chunk);
        drop(records);
        chunks.into_iter().for_each(|chunk| self.free_chunk(chunk, payload_changes));
    }

    fn free_chunk(&mut self, chunk: ChunkId, payload_changes: &mut Vec<PayloadChange>) {
        let Some(record) = self.chunks.remove(chunk) else { return };
        if let ChunkOwner::Checkpoint(_) = chunk.owner {
            self.checkpoint_bytes -= record.length;
        }
        payload_changes.push(PayloadChange::Release(record.payload));
    }
}

impl StateMachine for ChunkState {
    type Command = ChunkCommand;
    /// The command that was applied, or why it changed nothing.
    type Output = Result<ChunkCommand, Refusal>;

    fn apply(
        &mut self,
        command: ChunkCommand,
        payload_changes: &mut Vec<PayloadChange>,
    ) -> Self::Output {
        match &command {
            ChunkCommand::Store(request) => self.apply_store(request, payload_changes)?,
            ChunkCommand::Fence(fence) => self.apply_fence(fence, payload_changes)?,
            ChunkCommand::ApplyFeed(update) => self.apply_feed(update, payload_changes),
            ChunkCommand::Release(chunks) => self.apply_release(chunks, payload_changes),
            ChunkCommand::Discard(request) => self.apply_discard(request, payload_changes)?,
            ChunkCommand::CollectGarbage => self.sweep_deleted_spaces(payload_changes),
        }
        Ok(command)
    }

    fn capture_snapshot(&self) -> Box<dyn StateSnapshot> {
        Box::new(VersionedSnapshot { version: CHUNK_FORMAT_VERSION, contents: self.clone() })
    }

    fn restore_snapshot(snapshot: &Bytes) -> Result<Self, DecodeError> {
        decode_any_format(snapshot, CHUNK_FORMAT_VERSION)
    }

    fn assert_invariants(&self) {
        let checkpoint_chunks = self
            .chunks
            .iter()
            .filter(|(chunk, _)| matches!(chunk.owner, ChunkOwner::Checkpoint(_)));
        let checkpoint_bytes: u64 = checkpoint_chunks.map(|(_, record)| record.length).sum();
        assert_eq!(self.checkpoint_bytes, checkpoint_bytes);
    }

    fn estimate_memory_bytes(&self) -> u64 {
        self.chunks.estimate_memory_bytes() + self.sessions.len() as u64 * SESSION_BYTES
    }
}
