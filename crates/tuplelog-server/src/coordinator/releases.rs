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

/// The delivery of one batch. The outbox is acknowledged only after every chunk shard has committed
/// its part, so a delivery that stops midway is repeated by the next leader.
#[derive(Clone, Copy, Debug)]
enum Step {
    Listing,
    Releasing { end: OutboxPosition, batch_length: usize },
    Acknowledging { batch_length: usize },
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
            (_, Some(_)) if !delivery.pending_requests.is_empty() => delivery,
            (Step::Listing, Some(Response::Releases(batch))) if !batch.values.is_empty() => {
                release_chunks(now, router, &self.history, shard, &batch, self.chunk_shard_count)
            }
            (Step::Releasing { end, batch_length }, Some(_)) => {
                acknowledge_releases(now, router, &self.history, shard, end, batch_length)
            }
            (Step::Acknowledging { batch_length: LARGE_BATCH_LENGTH.. }, Some(_)) => {
                list_releases(now, router, &self.history, shard)
            }
            _ => return delivery.pending_requests.into_iter().for_each(|id| router.cancel(id)),
        };
        self.deliveries.insert(shard, next_delivery);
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

fn release_chunks(
    now: Instant,
    router: &mut Router,
    history: &ClusterHistory,
    tuple_shard: ShardId,
    batch: &ReleaseBatch,
    chunk_shard_count: u32,
) -> Delivery {
    let mut chunks_by_shard = BTreeMap::<ShardId, Vec<ChunkId>>::new();
    for (shard, chunk) in batch.values.iter().flat_map(|value| value.chunks()) {
        chunks_by_shard.entry(shard).or_default().push(chunk);
    }
    // A faulty client can name a shard that does not exist. A request to it would never be answered,
    // and would block the outbox for every space.
    chunks_by_shard.retain(|shard, _| shard.number < chunk_shard_count);
    if chunks_by_shard.is_empty() {
        return acknowledge_releases(
            now,
            router,
            history,
            tuple_shard,
            batch.end,
            batch.values.len(),
        );
    }
    let mut pending_requests = Vec::new();
    for (shard, chunks) in chunks_by_shard {
        for page in chunks.chunks(MAX_PAGE_LENGTH) {
            pending_requests.push(router.send(
                now,
                shard,
                RelayRequest::ReleaseChunks(page.to_vec()).with_history(history),
            ));
        }
    }
    Delivery {
        step: Step::Releasing { end: batch.end, batch_length: batch.values.len() },
        pending_requests,
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::chunk::{ChunkOwner, ChunkedValue};
    use tuplelog_protocol::cluster::ShardRoute;
    use tuplelog_protocol::ids::{Digest, FeedVersion, ProcessId, Sequence, StoreId, Term};
    use tuplelog_protocol::message::ClientMessageBody;
    use tuplelog_router::Endpoint;

    use super::*;

    #[test]
    fn chunk_on_a_shard_that_does_not_exist_does_not_block_the_outbox() {
        let (now, store, shard) = (Instant::now(), StoreId(1), ShardId::tuple(0));
        let mut router = Router::new(0);
        let route = ShardRoute { shard, term: Term(1), leader: Some(store), replicas: vec![store] };
        router.handle_routes(now, store, vec![route]);
        let mut relay = ReleaseRelay { chunk_shard_count: 1, ..ReleaseRelay::default() };
        let backlog = Backlog { feed_cursor: FeedVersion(0), has_releases: true };
        relay.handle_backlogs(now, &mut router, &BTreeMap::from([(shard, backlog)]));

        let owner =
            ChunkOwner::Put { sequence: Sequence(1), index: 0, digest: Digest::compute(b"") };
        let value = ChunkedValue { process: ProcessId(1), owner, length: 1, shard_count: u32::MAX };
        let batch = ReleaseBatch { values: vec![value], end: OutboxPosition(1) };
        let listing_id = router.poll_transmit().unwrap().message.id;
        relay.handle_response(now, &mut router, listing_id, Some(Response::Releases(batch)));

        let expected = ClientMessageBody::Shard(
            shard,
            RelayRequest::AcknowledgeReleases(OutboxPosition(1)).with_history(&relay.history),
        );
        assert_eq!(router.poll_transmit().map(|next| next.message.body.clone()), Some(expected));
    }
}
