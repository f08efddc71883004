//! The leader of a chunk shard.

use std::time::Instant;

use tuplelog_protocol::chunk::{ChunkOwner, StoreChunk};
use tuplelog_protocol::claim::{Claim, PutPart, PutProbe};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{LogIndex, PayloadId, ShardKind};
use tuplelog_protocol::inspect::{Inspection, Report, ShardActivity, ShardStatistics};
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;
use tuplelog_protocol::message::{Refusal, Request, Response};
use tuplelog_state::chunk::{ChunkCommand, ChunkState, ChunkStatus};

use crate::admission::{PutAttempt, PutQueue, check_claim, require_pressure_below};
use crate::validation::{refuse_wrong_shard, validate_discard, validate_store};
use crate::{Backlog, Leader, Origin, Service};

/// Serves the requests to a chunk shard.
#[derive(Debug)]
pub struct ChunkService {
    is_collecting_garbage: bool,
    refused_puts: PutQueue,
    /// When to look for the garbage that the previous leader left.
    startup_time: Option<Instant>,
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
            Request::ClaimedPut(claim, part) => {
                let PutPart::Chunk(store) = *part else {
                    return Err(refuse_wrong_shard(ShardKind::Chunk));
                };
                return self.store_chunk(leader, origin, store, claim);
            }
            Request::ProbePut(probe) => {
                self.check_probe(leader, *probe)?;
                leader.reply(origin, Ok(Response::Admissible));
                return Ok(());
            }
            Request::DiscardChunks(request) => {
                validate_discard(&request)?;
                ChunkCommand::Discard(request)
            }
            Request::Fence(fence) => ChunkCommand::Fence(fence),
            Request::ApplyFeed(update) => ChunkCommand::ApplyFeed(update),
            Request::ReleaseChunks(chunks) => ChunkCommand::Release(chunks),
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
        let is_small =
            store.chunk.part == 0 && store.payload.0.len() as u64 <= SMALL_CHECKPOINT_BYTES;
        match store.chunk.owner {
            ChunkOwner::Put { .. } | ChunkOwner::RepeatedPut { .. } => {
                let (header, length) = (store.header, store.payload.0.len() as u64);
                self.admit_put(leader, PutAttempt { header, claim, length, is_probe: false })?
            }
            ChunkOwner::Checkpoint(_) if is_small => {}
            ChunkOwner::Checkpoint(_) => {
                require_pressure_below(leader.pressure(), Pressure::Depleted)?
            }
        }
        leader.propose(ChunkCommand::Store(store), Some(origin));
        Ok(())
    }

    fn check_probe(&mut self, leader: &impl Leader<Self>, probe: PutProbe) -> Result<(), Refusal> {
        let PutProbe { claim, part: PutPart::Chunk(store), length } = probe else {
            return Err(refuse_wrong_shard(ShardKind::Chunk));
        };
        if leader.state().check_store(&store)? == ChunkStatus::AlreadyStored {
            return Ok(());
        }
        self.admit_put(leader, PutAttempt { header: store.header, claim, length, is_probe: true })
    }

    fn admit_put(
        &mut self,
        leader: &impl Leader<Self>,
        attempt: PutAttempt,
    ) -> Result<(), Refusal> {
        let (now, pressure) = (leader.now(), leader.pressure());
        let adjusted_pressure = self.refused_puts.adjust_pressure(now, pressure, &attempt);
        let result = check_claim(adjusted_pressure, leader.get_put_room_bytes(), attempt.claim);
        self.refused_puts.record_result(now, pressure, &attempt, &result);
        result
    }
}

impl Service for ChunkService {
    type Machine = ChunkState;

    fn new(now: Instant, _seed: u64) -> Self {
        Self {
            is_collecting_garbage: false,
            refused_puts: PutQueue::default(),
            startup_time: Some(now),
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
        let Some(origin) = origin else { return };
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
            Request::Inspect(Inspection::Tuples { .. }) => {
                report(Report::Tuples { tuples: Vec::new(), next_page: None })
            }
            _ => Err(refuse_wrong_shard(ShardKind::Chunk)),
        };
        leader.reply(origin, result);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.startup_time
    }

    fn handle_timeout(&mut self, leader: &mut impl Leader<Self>) {
        self.startup_time = None;
        self.collect_garbage(leader);
    }

    fn resolve_fetch(state: &ChunkState, request: &Request) -> Vec<Option<PayloadId>> {
        match request {
            Request::FetchChunk(chunk, _) => vec![state.get_payload(*chunk)],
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
