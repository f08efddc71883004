//! Delivers the outboxes of the tuple shards that this server leads to the chunk shards.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::chunk::{ChunkId, ReleaseBatch};
use tuplelog_protocol::cluster::{ClusterHistory, ClusterMap};
use tuplelog_protocol::ids::{OutboxPosition, ShardId, ShardKind};
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;
use tuplelog_protocol::message::{RelayRequest, RequestId, Response};
use tuplelog_router::Router;
use tuplelog_service::Backlog;

/// After a batch of this many values, the next one does not wait for the relay interval.
const LARGE_BATCH_LENGTH: usize = 256;
/// A delivery sends about this many chunk ids, or requests without any, and then awaits their answers.
const ROUND_LENGTH: usize = 4 * MAX_PAGE_LENGTH;
/// The shards themselves list the chunks of a longer value. Its length is only the claim of a client.
const MAX_LISTED_CHUNK_COUNT: u32 = 256;

/// The delivery of one batch. The outbox is acknowledged only after every chunk shard has committed
/// its part, so a delivery that stops midway is repeated by the next leader.
#[derive(Debug)]
enum Step {
    Listing,
    Releasing(Progress),
    Acknowledging { batch_length: usize },
}

/// How far a batch has been sent.
#[derive(Debug)]
struct Progress {
    batch: ReleaseBatch,
    /// The index of the next value, and its next part.
    cursor: (usize, u32),
    /// Whether it uses `ReleaseValue`, which a cluster refuses until wire version 13 is active.
    sends_values: bool,
}

impl Progress {
    fn new(batch: ReleaseBatch, sends_values: bool) -> Self {
        Self { batch, cursor: (0, 0), sends_values }
    }

    /// Returns the requests of the next round, or none at the end of the batch.
    fn take_round(&mut self, chunk_shard_count: u32) -> Vec<(ShardId, RelayRequest)> {
        let (mut requests, mut length) = (Vec::new(), 0);
        let mut chunks_by_shard = BTreeMap::<ShardId, Vec<ChunkId>>::new();
        let (index, part) = &mut self.cursor;
        while length < ROUND_LENGTH
            && let Some(&value) = self.batch.values.get(*index)
        {
            // A faulty client can name a shard that does not exist. A request to it would never be
            // answered, and would block the outbox for every space.
            let shard_count = value.shard_count.min(chunk_shard_count);
            if self.sends_values && value.count_chunks() > MAX_LISTED_CHUNK_COUNT {
                let request = RelayRequest::ReleaseValue(Box::new(value));
                requests.extend((0..shard_count).map(|n| (ShardId::chunk(n), request.clone())));
                (*part, length) = (value.count_chunks(), length + shard_count as usize);
            } else {
                let (shard, chunk) = value.locate_chunk(ShardKind::Chunk, *part);
                let shard = ShardId::chunk(shard.number % shard_count);
                chunks_by_shard.entry(shard).or_default().push(chunk);
                (*part, length) = (*part + 1, length + 1);
            }
            if *part >= value.count_chunks() {
                (*index, *part) = (*index + 1, 0);
            }
        }
        for (shard, chunks) in chunks_by_shard {
            let pages = chunks.chunks(MAX_PAGE_LENGTH);
            requests.extend(pages.map(|page| (shard, RelayRequest::ReleaseChunks(page.to_vec()))));
        }
        requests
    }
}

#[derive(Debug)]
struct Delivery {
    step: Step,
    pending_requests: Vec<RequestId>,
}

#[derive(Debug, Default)]
pub(super) struct ReleaseRelay {
    deliveries: BTreeMap<ShardId, Delivery>,
    /// 0 until a cluster map lists the chunk shards. No delivery starts before that.
    chunk_shard_count: u32,
    history: ClusterHistory,
}

impl ReleaseRelay {
    pub fn handle_map(&mut self, map: &ClusterMap) {
        self.history.clone_from(&map.history);
        let shards = map.placements.iter().map(|placement| placement.shard);
        self.chunk_shard_count =
            shards.filter(|shard| shard.kind == ShardKind::Chunk).count() as u32;
    }

    /// Starts a delivery for each led shard that needs one, and stops those of other shards.
    pub fn handle_backlogs(
        &mut self,
        now: Instant,
        router: &mut Router,
        backlogs: &BTreeMap<ShardId, Backlog>,
    ) {
        let departed = self.deliveries.extract_if(.., |shard, _| !backlogs.contains_key(shard));
        departed
            .flat_map(|(_, delivery)| delivery.pending_requests)
            .for_each(|id| router.cancel(id));
        if self.chunk_shard_count == 0 {
            return;
        }
        for (&shard, _) in backlogs.iter().filter(|(_, backlog)| backlog.has_releases) {
            self.deliveries
                .entry(shard)
                .or_insert_with(|| list_releases(now, router, &self.history, shard));
        }
    }

    /// Handles the answer to a request of this relay; `None` is a refusal, which ends the delivery.
    pub fn handle_response(
        &mut self,
        now: Instant,
        router: &mut Router,
        id: RequestId,
        response: Option<Response>,
    ) {
        let mut waiting =
            self.deliveries.extract_if(.., |_, delivery| delivery.pending_requests.contains(&id));
        let Some((shard, mut delivery)) = waiting.next() else { return };
        delivery.pending_requests.retain(|&pending| pending != id);
        let next_delivery = match (delivery.step, response) {
            (step, Some(_)) if !delivery.pending_requests.is_empty() => {
                Delivery { step, ..delivery }
            }
            (Step::Listing, Some(Response::Releases(batch))) if !batch.values.is_empty() => {
                self.send_round(now, router, shard, Progress::new(batch, true))
            }
            (Step::Releasing(progress), Some(_)) => self.send_round(now, router, shard, progress),
            (Step::Releasing(Progress { batch, sends_values: true, .. }), None) => {
                delivery.pending_requests.into_iter().for_each(|id| router.cancel(id));
                self.send_round(now, router, shard, Progress::new(batch, false))
            }
            (Step::Acknowledging { batch_length: LARGE_BATCH_LENGTH.. }, Some(_)) => {
                list_releases(now, router, &self.history, shard)
            }
            _ => return delivery.pending_requests.into_iter().for_each(|id| router.cancel(id)),
        };
        self.deliveries.insert(shard, next_delivery);
    }

    fn send_round(
        &self,
        now: Instant,
        router: &mut Router,
        tuple_shard: ShardId,
        mut progress: Progress,
    ) -> Delivery {
        let (requests, history) = (progress.take_round(self.chunk_shard_count), &self.history);
        if requests.is_empty() {
            let ReleaseBatch { values, end } = progress.batch;
            return acknowledge_releases(now, router, history, tuple_shard, end, values.len());
        }
        let pending_requests = (requests.into_iter())
            .map(|(shard, request)| router.send(now, shard, request.with_history(history)));
        Delivery { pending_requests: pending_requests.collect(), step: Step::Releasing(progress) }
    }
}

fn list_releases(
    now: Instant,
    router: &mut Router,
    history: &ClusterHistory,
    shard: ShardId,
) -> Delivery {
    Delivery {
        step: Step::Listing,
        pending_requests: vec![router.send(
            now,
            shard,
            RelayRequest::ListReleases.with_history(history),
        )],
    }
}

fn acknowledge_releases(
    now: Instant,
    router: &mut Router,
    history: &ClusterHistory,
    shard: ShardId,
    end: OutboxPosition,
    batch_length: usize,
) -> Delivery {
    Delivery {
        step: Step::Acknowledging { batch_length },
        pending_requests: vec![router.send(
            now,
            shard,
            RelayRequest::AcknowledgeReleases(end).with_history(history),
        )],
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tuplelog_protocol::chunk::{ChunkOwner, ChunkedValue};
    use tuplelog_protocol::cluster::ShardRoute;
    use tuplelog_protocol::ids::{Digest, FeedVersion, ProcessId, Sequence, StoreId, Term};
    use tuplelog_protocol::limits::CHUNK_BYTES;
    use tuplelog_protocol::message::{ClientMessageBody, Request};
    use tuplelog_router::Endpoint;

    use super::*;

    const SHARD_COUNT: u32 = 3;

    /// Delivers values with these numbers of chunks and shards. Returns them, and the requests to chunk shards.
    fn deliver_batch(
        shapes: &[(u32, u32)],
        accepts_values: bool,
    ) -> (Vec<ChunkedValue>, Vec<(ShardId, RelayRequest)>) {
        let values =
            Vec::from_iter(shapes.iter().zip(0..).map(|(&(count, shard_count), index)| {
                let owner =
                    ChunkOwner::Put { sequence: Sequence(1), index, digest: Digest([0; 16]) };
                let length = u64::from(count) * CHUNK_BYTES as u64;
                ChunkedValue { process: ProcessId(1), owner, length, shard_count }
            }));
        let (now, store, tuple_shard) = (Instant::now(), StoreId(1), ShardId::tuple(0));
        let mut router = Router::new(0);
        let routes = (0..SHARD_COUNT).map(ShardId::chunk).chain([tuple_shard]).map(|shard| {
            ShardRoute { shard, term: Term(1), leader: Some(store), replicas: vec![store] }
        });
        router.handle_routes(now, store, routes.collect());
        let mut relay = ReleaseRelay { chunk_shard_count: SHARD_COUNT, ..ReleaseRelay::default() };
        let backlog = Backlog { feed_cursor: FeedVersion(0), has_releases: true };
        relay.handle_backlogs(now, &mut router, &BTreeMap::from([(tuple_shard, backlog)]));
        let mut releases = Vec::new();
        loop {
            let messages = std::iter::from_fn(|| Some(router.poll_transmit()?.message.clone()));
            let messages = Vec::from_iter(messages);
            assert!(!messages.is_empty(), "the delivery awaits a shard that does not exist");
            let mut chunk_count = 0;
            for message in messages {
                let ClientMessageBody::Shard(shard, Request::InHistory(wrapped)) = &message.body
                else {
                    panic!("{message:?}")
                };
                let response = match wrapped.1.clone() {
                    RelayRequest::AcknowledgeReleases(_) => return (values, releases),
                    RelayRequest::ListReleases => Some(Response::Releases(ReleaseBatch {
                        values: values.clone(),
                        end: OutboxPosition(1),
                    })),
                    RelayRequest::ReleaseValue(_) if !accepts_values => None,
                    request => {
                        if let RelayRequest::ReleaseChunks(chunks) = &request {
                            chunk_count += chunks.len();
                        }
                        releases.push((*shard, request));
                        Some(Response::Done)
                    }
                };
                router.cancel(message.id);
                relay.handle_response(now, &mut router, message.id, response);
            }
            assert!(chunk_count <= ROUND_LENGTH, "{chunk_count} chunks are in flight");
        }
    }

    #[test]
    fn every_chunk_is_released_on_its_shard_in_bounded_rounds() {
        for seed in 0..20 {
            let mut random = fastrand::Rng::with_seed(seed);
            let shapes = (0..random.usize(1..30)).map(|_| {
                let max_count = 1 << random.u32(0..15);
                (random.u32(1..=max_count), random.u32(1..=SHARD_COUNT))
            });
            let (values, releases) = deliver_batch(&Vec::from_iter(shapes), seed % 2 == 0);

            let mut chunks = BTreeSet::from_iter(values.iter().flat_map(ChunkedValue::chunks));
            for (shard, request) in releases {
                let released = match request {
                    RelayRequest::ReleaseChunks(page) => page,
                    RelayRequest::ReleaseValue(value) => value.chunks().map(|(_, id)| id).collect(),
                    request => panic!("{request:?}"),
                };
                for chunk in released {
                    chunks.remove(&(shard, chunk));
                }
            }
            assert_eq!(chunks.len(), 0, "seed {seed}");
        }
    }

    #[test]
    fn claimed_length_of_16_pib_costs_one_request_for_each_shard() {
        let (_, releases) = deliver_batch(&[(u32::MAX, u32::MAX)], true);
        assert_eq!(releases.len(), SHARD_COUNT as usize);
    }

    #[test]
    fn chunk_on_a_shard_that_does_not_exist_does_not_block_the_outbox() {
        let (_, releases) = deliver_batch(&[(1, u32::MAX)], true);
        assert!(releases.iter().all(|(shard, _)| shard.number < SHARD_COUNT));
    }
}
