//! Sends one request to many shards through a few relays, so that a recovery needs no handshake with
//! most servers.
//!
//! A hash divides the leaders into groups, and a client chooses one member of each group as its relay. So
//! a server forwards only within its group, on connections that all clients share, and all servers share the
//! load. A relay only passes messages on. Each request is repeated to its leader directly after any failure.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Instant;

use rustc_hash::FxBuildHasher;
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::message::{
    Channel, ClientMessage, ClientMessageBody, ForwardableRequest, ForwardedRequest, RequestId,
};

use super::Router;
use crate::config::RouterConfig;
use crate::endpoint::Transmit;
use crate::pending::PendingRequest;

/// With a power of two, clients that know slightly different leaders form the same groups.
pub(crate) fn count_groups(config: &RouterConfig, leader_count: usize) -> u64 {
    leader_count.div_ceil(config.fan_out_group_size).next_power_of_two() as u64
}

pub(crate) fn get_group(store: StoreId, group_count: u64) -> u64 {
    FxBuildHasher.hash_one(store) % group_count
}

impl Router {
    /// Like [`Self::send`] for each of `shards`. Returns the ids in that order.
    pub fn send_to_shards(
        &mut self,
        now: Instant,
        shards: &[ShardId],
        request: &ForwardableRequest,
    ) -> Vec<RequestId> {
        let relays = self.choose_fan_out_relays(now, shards);
        let send_request = |&shard: &ShardId| {
            let target = self.routes.get_leader(shard);
            let relay = target.and_then(|(leader, _)| relays.get(&leader).copied());
            let Some(((leader, _), relay)) = target.zip(relay) else {
                return self.send(now, shard, request.clone().into());
            };
            self.last_number += 1;
            let id = RequestId(self.last_number);
            let body = ClientMessageBody::Shard(shard, request.clone().into());
            self.insert(PendingRequest {
                target,
                relay: Some(relay),
                send_at: now + self.config.fan_out_timeout,
                query_at: now + self.config.min_query_interval,
                ..PendingRequest::new(now, ClientMessage { id, body })
            });
            let forwarded = ForwardedRequest { leader, shard, request: request.clone() };
            let message =
                Arc::new(ClientMessage { id, body: ClientMessageBody::Forward(forwarded) });
            self.transmits.push_back(Transmit {
                store: relay,
                channel: Channel::Interactive,
                message,
            });
            id
        };
        shards.iter().map(send_request).collect()
    }

    /// Postpones the timeouts of the requests at relays, as long as those deliver replies.
    pub(super) fn extend_fan_out_timeouts(&mut self) {
        let Some(replied_at) = self.fan_out_reply_at.take() else { return };
        for request in self.pending.values_mut().filter(|request| request.is_fanned_out()) {
            request.send_at = request.send_at.max(replied_at + self.config.fan_out_timeout);
        }
    }

    /// Maps the leaders of `shards` to their relays. Only leaders are relays, because the others may be dead.
    fn choose_fan_out_relays(
        &self,
        now: Instant,
        shards: &[ShardId],
    ) -> BTreeMap<StoreId, StoreId> {
        let leaders: BTreeSet<_> =
            shards.iter().filter_map(|&shard| Some(self.routes.get_leader(shard)?.0)).collect();
        if leaders.len() < self.config.min_fan_out_leader_count {
            return BTreeMap::new();
        }
        let group_count = count_groups(&self.config, leaders.len());
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for leader in leaders {
            groups.entry(get_group(leader, group_count)).or_default().push(leader);
        }
        let mut relays = BTreeMap::new();
        for group in groups.into_values() {
            let get_rank = |store: &StoreId| {
                (
                    self.gateways.contains(*store),
                    fastrand::Rng::with_seed(self.seed ^ store.0).u64(..),
                )
            };
            let candidates = group.iter().filter(|&&store| !self.detector.is_suspected(now, store));
            if let Some(relay) = candidates.copied().max_by_key(get_rank) {
                let others = group.into_iter().filter(|&leader| leader != relay);
                relays.extend(others.map(|leader| (leader, relay)));
            }
        }
        relays
    }
}
