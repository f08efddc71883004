//! The leader of a chunk shard.

mod staging;
#[cfg(test)]
mod tests;

use std::time::Instant;

use tuplelog_protocol::admission::Claim;
use tuplelog_protocol::call::Fence;
use tuplelog_protocol::chunk::{ChunkId, StoreChunk};
use tuplelog_protocol::ids::{LogIndex, PayloadId, ShardKind};
use tuplelog_protocol::inspect::{Inspection, Report, ShardActivity, ShardStatistics};
use tuplelog_protocol::limits::{CHUNK_BYTES, MAX_PAGE_LENGTH};
use tuplelog_protocol::message::{Refusal, Request, Response};
use tuplelog_protocol::timing::SERVERS;
use tuplelog_state::chunk::{ChunkCommand, ChunkState, ChunkStatus};

use self::staging::StagedSlices;
use crate::admission::ChunkAdmission;
use crate::validation::{
    refuse_wrong_shard, require, require_range, validate_discard, validate_store,
};
use crate::{Backlog, ConnectionId, Leader, Origin, Service};

/// Serves the requests to a chunk shard.
#[derive(Debug)]
pub struct ChunkService {
    is_collecting_garbage: bool,
    admission: ChunkAdmission,
    staged_slices: StagedSlices,
    /// When to look for the garbage that the previous leader left.
    startup_time: Option<Instant>,
    /// The sender of the last proposed fence, until that is applied. Every recovery fences every shard, so the
    /// fences that arrive meanwhile wait, and share the next entry.
    fence_origin: Option<Origin>,
    waiting_fences: Vec<(Origin, Fence)>,
    /// Until then releases wait for the entry of the next chunk. In a large cluster each has about one chunk, so
    /// entries of their own would double the messages and syncs of the shard.
    release_deadline: Instant,
    waiting_releases: Vec<(Origin, Vec<ChunkId>)>,
}

impl ChunkService {
    fn dispatch_request(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: Request,
    ) -> Result<(), Refusal> {
        let command = match request {
            Request::StoreChunk(store) | Request::FlushChunk(store, _) => {
                return self.store_chunk(leader, origin, store, Claim::default());
            }
            Request::PutChunk(store, claim) => {
                return self.store_chunk(leader, origin, store, claim);
            }
            Request::AwaitCapacity(request) => {
                self.admission.enqueue_request(leader, origin, *request);
                return Ok(());
            }
            Request::StageSlice(space, key, slice) => {
                require_range("the length of a slice", slice.payload.0.len(), 1..=CHUNK_BYTES)?;
                self.staged_slices.insert_slice((space, key), slice);
                leader.reply(origin, Ok(Response::Done));
                return Ok(());
            }
            Request::CollectSlice(space, key) => {
                let slice = self.staged_slices.take_slice((space, key));
                leader.reply(origin, Ok(slice.map_or(Response::Done, Response::Slice)));
                return Ok(());
            }
            Request::DiscardChunks(request) => {
                validate_discard(&request)?;
                ChunkCommand::Discard(request)
            }
            Request::Fence(fence) if self.fence_origin.is_some() => {
                self.waiting_fences.push((origin, fence));
                return Ok(());
            }
            Request::Fence(fence) => {
                self.fence_origin = Some(origin);
                leader.propose_urgent(ChunkCommand::Fence(fence), Some(origin));
                return Ok(());
            }
            Request::ApplyFeed(update) => {
                ChunkCommand::ApplyFeed(leader.state().sessions().filter_feed(update))
            }
            Request::ReleaseChunks(chunks) if leader.now() < self.release_deadline => {
                self.waiting_releases.push((origin, chunks));
                return Ok(());
            }
            Request::ReleaseChunks(chunks) => ChunkCommand::Release(chunks),
            // An empty list is proposed too, because a deposed leader may lack the chunks.
            Request::ReleaseValue(value) => {
                let mut chunks = leader.state().list_value_chunks(&value);
                while chunks.len() > MAX_PAGE_LENGTH {
                    let page = chunks.split_off(chunks.len() - MAX_PAGE_LENGTH);
                    leader.propose(ChunkCommand::Release(page), None);
                }
                ChunkCommand::Release(chunks)
            }
            Request::ReleaseAbandonedChunksOfSpace(space, mut chunks) => {
                chunks.retain(|&chunk| leader.state().get_space(chunk) == Some(space));
                let request = Request::ReleaseAbandonedChunks(chunks);
                return self.dispatch_request(leader, origin, request);
            }
            Request::ReleaseAbandonedChunks(chunks) => {
                let sessions = leader.state().sessions();
                require(chunks.iter().all(|chunk| sessions.is_finished(chunk.process)), || {
                    "only the chunks of a finished process can be abandoned".into()
                })?;
                ChunkCommand::Release(chunks)
            }
            Request::Gather { .. } | Request::Inspect(_) => {
                leader.confirm(origin, request);
                return Ok(());
            }
            _ => return Err(refuse_wrong_shard(ShardKind::Chunk)),
        };
        leader.propose(command, Some(origin));
        Ok(())
    }

    fn collect_garbage(&mut self, leader: &mut impl Leader<Self>) {
        if !self.is_collecting_garbage && leader.state().has_garbage() {
            self.is_collecting_garbage = true;
            leader.propose(ChunkCommand::CollectGarbage, None);
        }
    }

    fn propose_releases(&mut self, leader: &mut impl Leader<Self>) {
        for (origin, chunks) in self.waiting_releases.drain(..) {
            leader.propose(ChunkCommand::Release(chunks), Some(origin));
        }
    }

    fn store_chunk(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        store: StoreChunk,
        claim: Claim,
    ) -> Result<(), Refusal> {
        validate_store(&store)?;
        if leader.state().check_store(&store)? == ChunkStatus::AlreadyStored {
            leader.reply(origin, Ok(Response::Done));
            return Ok(());
        }
        self.admission.admit_chunk(leader, origin, &store, claim)?;
        // A large chunk ends its entry, so the releases come first.
        self.propose_releases(leader);
        self.release_deadline = leader.now() + SERVERS.chunk_release_delay;
        leader.propose(ChunkCommand::Store(store), Some(origin));
        Ok(())
    }
}

impl Service for ChunkService {
    type Machine = ChunkState;

    fn new(now: Instant, _seed: u64) -> Self {
        Self {
            is_collecting_garbage: false,
            admission: ChunkAdmission::default(),
            staged_slices: StagedSlices::default(),
            startup_time: Some(now),
            fence_origin: None,
            waiting_fences: Vec::new(),
            release_deadline: now,
            waiting_releases: Vec::new(),
        }
    }

    fn handle_request(&mut self, leader: &mut impl Leader<Self>, origin: Origin, request: Request) {
        if let Err(refusal) = self.dispatch_request(leader, origin, request) {
            leader.reply(origin, Err(refusal));
        }
    }

    fn handle_applied(
        &mut self,
        leader: &mut impl Leader<Self>,
        _index: LogIndex,
        origin: Option<Origin>,
        output: Result<ChunkCommand, Refusal>,
    ) {
        if let Ok(ChunkCommand::CollectGarbage) = output {
            self.is_collecting_garbage = false;
        }
        self.collect_garbage(leader);
        self.admission.queue.handle_applied(origin);
        let Some(origin) = origin else { return };
        if self.fence_origin.take_if(|sender| *sender == origin).is_some() {
            for (origin, fence) in self.waiting_fences.drain(..) {
                self.fence_origin = Some(origin);
                leader.propose_urgent(ChunkCommand::Fence(fence), Some(origin));
            }
        }
        let result = output.and_then(|command| match command {
            ChunkCommand::Fence(fence) => (leader.state().sessions())
                .check_incarnation(fence.space, fence.process, fence.incarnation)
                .map(|row| Response::Gathered(row.into())),
            _ => Ok(Response::Done),
        });
        leader.reply(origin, result);
    }

    fn handle_confirmed(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: Request,
    ) {
        let state = leader.state();
        let report = |report| Ok(Response::Report(Box::new(report)));
        let result = match request {
            Request::Gather { process, .. } => {
                state.sessions().get_row(process).map(|row| Response::Gathered(row.into()))
            }
            Request::Inspect(Inspection::Statistics) => {
                report(Report::Statistics(state.get_statistics()))
            }
            Request::Inspect(Inspection::FeedCursor) => {
                report(Report::FeedCursor(state.sessions().feed_cursor()))
            }
            Request::Inspect(Inspection::Activity) => {
                report(Report::Activity(ShardActivity::default()))
            }
            Request::Inspect(Inspection::LastPutChunks { space, start }) => {
                let (chunks, next_page) = state.list_last_put_chunks(space, start);
                report(Report::Chunks { chunks, next_page })
            }
            Request::Inspect(Inspection::Tuples { .. }) => {
                report(Report::Tuples { tuples: Vec::new(), next_page: None })
            }
            _ => Err(refuse_wrong_shard(ShardKind::Chunk)),
        };
        leader.reply(origin, result);
    }

    fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.admission.queue.handle_disconnect(connection);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let release_timeout = (!self.waiting_releases.is_empty()).then_some(self.release_deadline);
        [self.startup_time, self.admission.queue.poll_timeout(), release_timeout]
            .into_iter()
            .flatten()
            .min()
    }

    fn handle_timeout(&mut self, leader: &mut impl Leader<Self>) {
        self.startup_time = None;
        if self.release_deadline <= leader.now() {
            self.propose_releases(leader);
        }
        self.admission.handle_timeout(leader);
        self.collect_garbage(leader);
    }

    fn resolve_fetch(state: &ChunkState, request: &Request) -> Vec<Option<PayloadId>> {
        match request {
            Request::FetchChunk(chunk, _) => vec![state.get_payload(*chunk)],
            &Request::FetchChunkOfSpace(space, chunk, _) => {
                vec![state.get_payload(chunk).filter(|_| state.get_space(chunk) == Some(space))]
            }
            _ => Vec::new(),
        }
    }

    fn get_statistics(state: &ChunkState) -> Option<ShardStatistics> {
        Some(state.get_statistics())
    }

    fn get_backlog(state: &ChunkState) -> Option<Backlog> {
        Some(Backlog { feed_cursor: state.sessions().feed_cursor(), has_releases: false })
    }
}
