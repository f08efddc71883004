//! Delivers the outboxes of the tuple shards that this server leads to the chunk shards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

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
/// A chunk shard that has not answered a round for this long no longer delays the releases of the others.
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);

/// A tuple shard has at most one delivery of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    /// It delivers the oldest batch to every chunk shard, and acknowledges it.
    Complete,
    /// While that waits, this one delivers the later batches to the chunk shards that answer. It
    /// acknowledges nothing, so it may skip any request.
    Partial,
}

type DeliveryKey = (ShardId, Pass);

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
    pending_requests: BTreeMap<RequestId, ShardId>,
    sent_at: Instant,
}

impl Delivery {
    fn is_overdue(&self, now: Instant) -> bool {
        matches!(self.step, Step::Releasing(_)) && now - self.sent_at >= ROUND_TIMEOUT
    }

    /// Cancels its pending requests.
    fn into_step(self, router: &mut Router) -> Step {
        self.pending_requests.into_keys().for_each(|id| router.cancel(id));
        self.step
    }
}

#[derive(Debug, Default)]
pub(super) struct ReleaseRelay {
    deliveries: BTreeMap<DeliveryKey, Delivery>,
    /// Where the next partial pass of each tuple shard starts.
    partial_positions: BTreeMap<ShardId, OutboxPosition>,
    /// The chunk shards with an overdue round. Partial passes skip them.
    slow_shards: BTreeSet<ShardId>,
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
        let departed = self.deliveries.extract_if(.., |key, _| !backlogs.contains_key(&key.0));
        departed.for_each(|(_, delivery)| _ = delivery.into_step(router));
        self.partial_positions.retain(|shard, _| backlogs.contains_key(shard));
        if self.chunk_shard_count == 0 {
            return;
        }
        let overdue = self.deliveries.values().filter(|delivery| delivery.is_overdue(now));
        self.slow_shards =
            overdue.flat_map(|delivery| delivery.pending_requests.values().copied()).collect();
        for (&shard, _) in backlogs.iter().filter(|(_, backlog)| backlog.has_releases) {
            let key = match self.deliveries.get(&(shard, Pass::Complete)) {
                None => (shard, Pass::Complete),
                Some(delivery) if delivery.is_overdue(now) => (shard, Pass::Partial),
                Some(_) => continue,
            };
            match self.deliveries.get(&key) {
                None => self.list_releases(now, router, key),
                Some(delivery) if delivery.is_overdue(now) => {
                    let step = self.deliveries.remove(&key).map(|own| own.into_step(router));
                    if let Some(Step::Releasing(progress)) = step {
                        self.send_round(now, router, key, progress);
                    }
                }
                Some(_) => {}
            }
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
        let is_waiting = |_: &_, own: &mut Delivery| own.pending_requests.remove(&id).is_some();
        let Some((key, delivery)) = self.deliveries.extract_if(.., is_waiting).next() else {
            return;
        };
        if response.is_some() && !delivery.pending_requests.is_empty() {
            self.deliveries.insert(key, delivery);
            return;
        }
        match (delivery.into_step(router), response) {
            (Step::Listing, Some(Response::Releases(batch))) if !batch.values.is_empty() => {
                self.send_round(now, router, key, Progress::new(batch, true));
            }
            (Step::Releasing(progress), Some(_)) => self.send_round(now, router, key, progress),
            (Step::Releasing(Progress { batch, sends_values: true, .. }), None)
                if key.1 == Pass::Complete =>
            {
                self.send_round(now, router, key, Progress::new(batch, false));
            }
            (Step::Acknowledging { batch_length: LARGE_BATCH_LENGTH.. }, Some(_)) => {
                self.list_releases(now, router, key);
            }
            _ => {}
        }
    }

    /// A cluster refuses a partial pass until wire version 13 is active.
    fn list_releases(&mut self, now: Instant, router: &mut Router, key: DeliveryKey) {
        let request = match key {
            (_, Pass::Complete) => RelayRequest::ListReleases,
            (shard, Pass::Partial) => RelayRequest::ListReleasesFrom(
                self.partial_positions.get(&shard).copied().unwrap_or(OutboxPosition(0)),
            ),
        };
        self.send_requests(now, router, key, Step::Listing, vec![(key.0, request)]);
    }

    fn send_round(
        &mut self,
        now: Instant,
        router: &mut Router,
        key @ (tuple_shard, pass): DeliveryKey,
        mut progress: Progress,
    ) {
        while let mut requests = progress.take_round(self.chunk_shard_count)
            && !requests.is_empty()
        {
            requests
                .retain(|(shard, _)| pass == Pass::Complete || !self.slow_shards.contains(shard));
            if !requests.is_empty() {
                return self.send_requests(now, router, key, Step::Releasing(progress), requests);
            }
        }
        let (batch_length, end) = (progress.batch.values.len(), progress.batch.end);
        if pass == Pass::Complete {
            let requests = vec![(tuple_shard, RelayRequest::AcknowledgeReleases(end))];
            return self.send_requests(
                now,
                router,
                key,
                Step::Acknowledging { batch_length },
                requests,
            );
        }
        self.partial_positions.insert(tuple_shard, end);
        if batch_length >= LARGE_BATCH_LENGTH {
            self.list_releases(now, router, key);
        }
    }

    fn send_requests(
        &mut self,
        now: Instant,
        router: &mut Router,
        key: DeliveryKey,
        step: Step,
        requests: Vec<(ShardId, RelayRequest)>,
    ) {
        let pending_requests = BTreeMap::from_iter(requests.into_iter().map(|(shard, request)| {
            (router.send(now, shard, request.with_history(&self.history)), shard)
        }));
        self.deliveries.insert(key, Delivery { step, pending_requests, sent_at: now });
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::chunk::{ChunkOwner, ChunkedValue};
    use tuplelog_protocol::cluster::ShardRoute;
    use tuplelog_protocol::ids::{Digest, FeedVersion, ProcessId, Sequence, StoreId, Term};
    use tuplelog_protocol::limits::CHUNK_BYTES;
    use tuplelog_protocol::message::{ClientMessageBody, Request};
    use tuplelog_router::Endpoint;

    use super::*;

    const SHARD_COUNT: u32 = 3;

    /// Returns values with these numbers of chunks and shards.
    fn create_values(shapes: &[(u32, u32)]) -> Vec<ChunkedValue> {
        Vec::from_iter(shapes.iter().zip(0..).map(|(&(count, shard_count), index)| {
            let owner = ChunkOwner::Put { sequence: Sequence(1), index, digest: Digest([0; 16]) };
            let length = u64::from(count) * CHUNK_BYTES as u64;
            ChunkedValue { process: ProcessId(1), owner, length, shard_count }
        }))
    }

    /// Returns a relay for tuple shard 0, which has releases.
    fn create_relay(now: Instant) -> (ReleaseRelay, Router, BTreeMap<ShardId, Backlog>) {
        let (store, tuple_shard, mut router) = (StoreId(1), ShardId::tuple(0), Router::new(0));
        let routes = (0..SHARD_COUNT).map(ShardId::chunk).chain([tuple_shard]).map(|shard| {
            ShardRoute { shard, term: Term(1), leader: Some(store), replicas: vec![store] }
        });
        router.handle_routes(now, store, routes.collect());
        let relay = ReleaseRelay { chunk_shard_count: SHARD_COUNT, ..ReleaseRelay::default() };
        let backlog = Backlog { feed_cursor: FeedVersion(0), has_releases: true };
        (relay, router, BTreeMap::from([(tuple_shard, backlog)]))
    }

    /// Delivers values with `shapes`. Returns them, and the requests to chunk shards.
    fn deliver_batch(
        shapes: &[(u32, u32)],
        accepts_values: bool,
    ) -> (Vec<ChunkedValue>, Vec<(ShardId, RelayRequest)>) {
        let (values, now) = (create_values(shapes), Instant::now());
        let (mut relay, mut router, backlogs) = create_relay(now);
        relay.handle_backlogs(now, &mut router, &backlogs);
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
    fn silent_chunk_shards_keep_the_outbox_and_delay_no_other_shard() {
        const BATCH_LENGTH: usize = 3;
        for seed in 0..40 {
            let mut random = fastrand::Rng::with_seed(seed);
            let shapes = Vec::from_iter((0..20).map(|_| (random.u32(1..4), SHARD_COUNT)));
            let silent_shards = random.choose_multiple(0..SHARD_COUNT, 1 + seed as usize % 2);
            let (values, mut now) = (create_values(&shapes), Instant::now());
            let mut chunks = BTreeSet::from_iter(values.iter().flat_map(ChunkedValue::chunks));
            let (mut relay, mut router, backlogs) = create_relay(now);
            let (mut first_index, mut messages) = (0, Vec::new());
            for silent_shards in [silent_shards, Vec::new()] {
                let is_silent = |shard: &ShardId| {
                    shard.kind == ShardKind::Chunk && silent_shards.contains(&shard.number)
                };
                for _ in 0..100 {
                    now += ROUND_TIMEOUT / 2;
                    relay.handle_backlogs(now, &mut router, &backlogs);
                    messages.extend(std::iter::from_fn(|| {
                        Some(router.poll_transmit()?.message.clone())
                    }));
                    for message in std::mem::take(&mut messages) {
                        let ClientMessageBody::Shard(shard, Request::InHistory(wrapped)) =
                            &message.body
                        else {
                            panic!("{message:?}")
                        };
                        if is_silent(shard) {
                            messages.push(message);
                            continue;
                        }
                        let list_values = |start: usize| {
                            let end = values.len().min(start + BATCH_LENGTH);
                            let (values, end) =
                                (values[start..end].to_vec(), OutboxPosition(end as u64));
                            Response::Releases(ReleaseBatch { values, end })
                        };
                        let response = match &wrapped.1 {
                            RelayRequest::ListReleases => list_values(first_index),
                            RelayRequest::ListReleasesFrom(start) => {
                                list_values(first_index.max(start.0 as usize))
                            }
                            RelayRequest::ReleaseChunks(page) => {
                                page.iter().for_each(|id| _ = chunks.remove(&(*shard, *id)));
                                Response::Done
                            }
                            RelayRequest::AcknowledgeReleases(end) => {
                                first_index = end.0 as usize;
                                let mut dropped =
                                    values[..first_index].iter().flat_map(ChunkedValue::chunks);
                                assert!(
                                    dropped.all(|chunk| !chunks.contains(&chunk)),
                                    "seed {seed}"
                                );
                                Response::Done
                            }
                            request => panic!("{request:?}"),
                        };
                        router.cancel(message.id);
                        relay.handle_response(now, &mut router, message.id, Some(response));
                    }
                }
                assert!(chunks.iter().all(|(shard, _)| is_silent(shard)), "seed {seed}");
            }
            assert_eq!(first_index, values.len(), "seed {seed}");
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
