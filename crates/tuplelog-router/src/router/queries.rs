//! Asks who leads the shards whose requests are overdue.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::ShardRoute;
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::message::{Channel, RequestId, ServerRequest};

use super::{Router, UNTRACKED_NUMBER};
use crate::config::RouterConfig;

/// The first query is hedged after its timeout divided by this.
const HEDGE_DELAY_DIVISOR: u32 = 10;

#[derive(Debug, Default)]
pub(super) struct RouteQueries {
    /// The followers to which an overdue request has opened a connection.
    pub connected_followers: BTreeSet<(StoreId, Channel)>,
    /// The server that has not yet answered the last route query, and when it was asked.
    unanswered_query: Option<(StoreId, Instant)>,
    /// How long that server may take. It grows with each failure, because the next server needs a
    /// new connection, and handshakes are what makes servers slow when a whole job starts.
    query_timeout: Duration,
    query_count: u64,
    /// When the first query is repeated at a second server, unless one has answered by then.
    hedge_at: Option<Instant>,
    has_queried: bool,
    query_pause_end: Option<Instant>,
    /// The moving average of the time in which requests to shards complete.
    mean_latency: Duration,
}

impl RouteQueries {
    pub fn new(config: &RouterConfig) -> Self {
        Self { query_timeout: config.min_query_interval, ..Self::default() }
    }

    pub fn record_latency(&mut self, config: &RouterConfig, latency: Duration) {
        let latency = latency.min(config.max_first_query_delay);
        self.mean_latency = (3 * self.mean_latency + latency) / 4;
        // Prompt replies cause no query, so they too must undo the growth of its timeout.
        if latency < config.min_query_interval {
            self.query_timeout = (15 * self.query_timeout / 16).max(config.min_query_interval);
        }
    }

    /// Counts the timeout of an unanswered query at `store` from `start` on.
    pub fn restart_query_timeout(&mut self, store: StoreId, start: Instant) {
        if let Some((_, sent_at)) = self.unanswered_query.as_mut().filter(|own| own.0 == store) {
            *sent_at = start.max(*sent_at);
        }
    }

    /// Returns whether `store` had an unanswered query.
    pub fn cancel_query(&mut self, store: StoreId) -> bool {
        self.unanswered_query.take_if(|(queried, _)| *queried == store).is_some()
    }
}

impl Router {
    /// Learns that the leader of `shard` has just answered, so the requests that it holds are not stalled.
    pub fn confirm_leader(&mut self, now: Instant, shard: ShardId) {
        let Some(leader) = self.routes.get_leader(shard) else { return };
        for request in self.pending.values_mut() {
            if (request.get_shard(), request.target) == (Some(shard), Some(leader))
                && request.is_accepted(&self.config, now)
            {
                request.healthy_at = now;
            }
        }
    }

    /// Returns how long a new request waits before it causes a query, unless it awaits an announcement.
    pub(super) fn get_first_query_delay(&self) -> Duration {
        (2 * self.queries.mean_latency)
            .clamp(self.config.min_query_interval, self.config.max_first_query_delay)
    }

    /// Suspects the server that has left a route query unanswered.
    pub(super) fn expire_query(&mut self, now: Instant) {
        let is_expired =
            |(_, sent_at): &mut (StoreId, Instant)| now - *sent_at >= self.queries.query_timeout;
        let Some((store, _)) = self.queries.unanswered_query.take_if(is_expired) else { return };
        self.queries.query_timeout =
            (2 * self.queries.query_timeout).min(self.config.max_query_interval);
        self.abandon_server(now, store);
        // The followers in the route may have been replaced, so that no announcement would come.
        for request in self.pending.values_mut().filter(|request| request.is_awaiting(store)) {
            request.query_at = now;
        }
    }

    /// Returns when the query of a leader expires, if a request awaits the announcement of its successor.
    pub(super) fn get_query_expiry(&self) -> Option<Instant> {
        let (store, sent_at) = self.queries.unanswered_query?;
        let is_awaited = self.pending.values().any(|request| request.is_awaiting(store));
        is_awaited.then_some(sent_at + self.queries.query_timeout)
    }

    /// Connects to the followers of the shards with overdue requests, so that a successor announces itself.
    fn connect_followers(&mut self, now: Instant) {
        let mut followers = Vec::new();
        for request in self.pending.values() {
            if let (Some(shard), Some((leader, _))) = (request.get_shard(), request.target)
                && request.needs_subscription()
                && now - request.created_at >= self.config.subscription_delay
                && let Some(route) = self.routes.get(shard)
            {
                let stores = route.replicas.iter().filter(|&&store| {
                    store != leader
                        && !self.detector.is_suspected(now, store)
                        && self.queries.connected_followers.insert((store, shard.kind.into()))
                });
                followers.extend(stores.map(|&store| (store, shard)));
            }
        }
        for (store, shard) in followers {
            let request = ServerRequest::GetRoutes(vec![shard]);
            self.send_on_channel(store, shard.kind.into(), RequestId(UNTRACKED_NUMBER), request);
        }
    }

    /// The replacements for a lost rack start while one of the servers is dead, and those that ask it
    /// would delay the whole job by the timeout of a query. A request without a route keeps calling this.
    fn hedge_first_query(&mut self, now: Instant) {
        if self.queries.hedge_at.take_if(|hedge_at| *hedge_at <= now).is_some()
            && let Some((first, _)) = self.queries.unanswered_query
            && let Some(second) = self.routes.choose_server(&self.detector, now)
            && second != first
        {
            self.send_untracked(second, ServerRequest::GetRoutes(Vec::new()));
        }
    }

    /// Asks one server for the routes of every shard with an overdue request.
    pub(super) fn query_routes(&mut self, now: Instant) {
        let is_informed_by_homes = !self.homes.is_empty()
            && self.homes.has_contact()
            && self.routes.get(ShardId::CONTROL).is_some();
        if !is_informed_by_homes {
            self.connect_followers(now);
        }
        self.hedge_first_query(now);
        let mut shards = Vec::new();
        let (mut fetch_targets, mut targets) = (Vec::new(), Vec::new());
        for request in self.pending.values_mut() {
            let age = now - request.created_at;
            if request.awaits_announcement() && age < self.config.max_query_interval {
                request.query_at = request.get_query_time(&self.config, now);
            } else if request.query_at <= now
                || age >= self.config.min_query_interval && request.target.is_some()
            {
                request.query_at = request.get_query_time(&self.config, now);
                shards.extend(request.get_shard());
                let list = if request.needs_leader() { &mut targets } else { &mut fetch_targets };
                list.push(match request.is_fanned_out() {
                    true => request.relay,
                    false => request.target.map(|(store, _)| store),
                });
            }
        }
        let is_trusted = |target: &Option<StoreId>| {
            target.is_some_and(|id| !self.detector.is_suspected(now, id))
        };
        if is_informed_by_homes
            || self.queries.query_pause_end.is_some_and(|end| now < end)
                && targets.iter().chain(&fetch_targets).all(is_trusted)
        {
            return;
        }
        shards.sort_unstable();
        shards.dedup();
        let shard = self.random.choice(&shards).copied();
        let (Some(shard), None) = (shard, self.queries.unanswered_query) else { return };
        // A slow server and a dead one look alike, so the query tests one that has a request. That
        // also needs no new connection. Otherwise replicas have the freshest route.
        self.queries.query_count += 1;
        let target = (fetch_targets.into_iter().flatten().next())
            .or_else(|| self.random.choice(targets).flatten())
            .filter(|&store| !self.detector.is_suspected(now, store));
        let period = target
            .map_or(self.config.exploration_period, |_| self.config.healthy_exploration_period);
        let replica = target
            .or_else(|| self.routes.choose_replica(&self.detector, now, shard))
            .filter(|_| !self.queries.query_count.is_multiple_of(period));
        let Some(store) = replica.or_else(|| self.routes.choose_server(&self.detector, now)) else {
            return;
        };
        if shards.iter().any(|&shard| self.routes.get(shard).is_none()) {
            shards.clear();
        }
        if !std::mem::replace(&mut self.queries.has_queried, true) {
            self.queries.hedge_at =
                Some(now + self.config.min_query_interval / HEDGE_DELAY_DIVISOR);
        }
        self.queries.unanswered_query = Some((store, now));
        self.send_untracked(store, ServerRequest::GetRoutes(shards));
    }

    pub(super) fn handle_query_reply(
        &mut self,
        now: Instant,
        from: StoreId,
        routes: Vec<ShardRoute>,
    ) {
        self.queries.hedge_at = None;
        if self.routes.get(ShardId::CONTROL).is_none() {
            self.gateways.offer_first_server(from);
        }
        if let Some((_, sent_at)) = self.queries.unanswered_query.take_if(|query| query.0 == from) {
            self.queries.query_timeout = (4 * (now - sent_at))
                .max(3 * self.queries.query_timeout / 4)
                .clamp(self.config.min_query_interval, self.config.max_query_interval);
        }
        if self.pending.values().any(|request| request.is_sent_to(from)) {
            self.queries.query_pause_end = Some(now + self.config.query_pause);
        }
        let silent_leader = self.find_replaced_leader(from, &routes);
        self.handle_routes(now, from, routes);
        // Servers fail by the rack, and each of their shards would cost a request `subscription_delay`.
        // The receiver is not `from`, which all clients of the shard are asking now.
        if let Some(store) = silent_leader
            .and_then(|_| self.routes.choose_server(&self.detector, now))
            .filter(|&store| Some(store) != silent_leader)
        {
            self.send_untracked(store, ServerRequest::GetRoutes(Vec::new()));
        }
    }

    /// Returns the server that has a request although `routes` name its successor. This router has then
    /// missed an announcement, as one does that is connected to few of many servers.
    fn find_replaced_leader(&self, from: StoreId, routes: &[ShardRoute]) -> Option<StoreId> {
        let [ShardRoute { shard, term: new_term, leader: Some(successor), .. }] = *routes else {
            return None;
        };
        let requests = self.pending.values().filter(|request| request.awaits_announcement());
        (requests.filter(|request| request.get_shard() == Some(shard)))
            .filter_map(|request| request.target)
            .find(|&(leader, term)| term < new_term && leader != successor && leader != from)
            .map(|(leader, _)| leader)
    }
}
