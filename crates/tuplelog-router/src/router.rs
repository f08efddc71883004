//! The retry state machine.
//!
//! A request to a leader may stay unanswered for a long time without any fault, because a take can
//! block. So silence does not make the router send it again soon; it makes the router ask some
//! server who leads. The request is sent again when the term changes or the connection breaks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::{Pressure, ShardRoute};
use tuplelog_protocol::ids::{ShardId, StoreId, Term};
use tuplelog_protocol::message::{
    Channel, ClientMessage, ClientMessageBody, Refusal, Request, RequestId, Response,
    ServerMessage, ServerRequest,
};

use crate::endpoint::{Endpoint, Transmit};
use crate::pending::{MAX_QUERY_INTERVAL, MIN_BACKOFF, MIN_QUERY_INTERVAL, PendingRequest, Stall};
use crate::relays::Relays;
use crate::routes::Routes;

/// The request number of the router's own queries for routes.
const ROUTE_QUERY_NUMBER: u64 = 0;
/// The first query for a request waits for twice the usual latency, up to this long. Otherwise an
/// overload would add a query to every request. No election ends much sooner.
const MAX_FIRST_QUERY_DELAY: Duration = Duration::from_millis(750);
/// One query in this many goes to any server, since all known replicas may have been replaced.
const EXPLORATION_PERIOD: u64 = 4;
/// The same while the server that has the request answers queries. Each costs a new connection.
const HEALTHY_EXPLORATION_PERIOD: u64 = 16;
/// The pause in queries after a server that has a request has answered one. Without it, the queries
/// of thousands of processes take the network of a slow server, and keep it slow.
const QUERY_PAUSE: Duration = Duration::from_millis(750);
/// How long the pressure in a reply is remembered.
const PRESSURE_DURATION: Duration = Duration::from_secs(2);

/// The final answer to a request. The refusal is never `NotLeader` or `Busy`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    /// What [`Router::send`] returned.
    pub id: RequestId,
    /// The answer.
    pub result: Result<Response, Refusal>,
}

/// Sends requests until they are answered. Every request must be safe to repeat.
#[derive(Debug)]
pub struct Router {
    handle: u32,
    last_number: u64,
    pending: BTreeMap<u64, PendingRequest>,
    routes: Routes,
    relays: Relays,
    /// The server that has not yet answered the last route query, and when it was asked.
    unanswered_query: Option<(StoreId, Instant)>,
    /// How long that server may take. It grows with each failure, because the next server needs a
    /// new connection, and handshakes are what makes servers slow when a whole job starts.
    query_timeout: Duration,
    query_count: u64,
    query_pause_end: Option<Instant>,
    /// The moving average of the time in which requests to shards complete.
    mean_latency: Duration,
    /// No later than the first timer of any request. It is exact only after `handle_timeout`, which
    /// spares a scan of the requests for every reply. It has no meaning while none is pending.
    timeout: Option<Instant>,
    pressure: Option<(Pressure, Instant)>,
    random: fastrand::Rng,
    transmits: VecDeque<Transmit>,
    completions: VecDeque<Completion>,
}

impl Router {
    /// Creates a router whose request ids carry `handle`.
    pub fn new(handle: u32, seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        Self {
            handle,
            last_number: ROUTE_QUERY_NUMBER,
            pending: BTreeMap::new(),
            routes: Routes::new(random.u32(..) as usize),
            relays: Relays::default(),
            unanswered_query: None,
            query_timeout: MIN_QUERY_INTERVAL,
            query_count: 0,
            query_pause_end: None,
            mean_latency: Duration::ZERO,
            timeout: None,
            pressure: None,
            random,
            transmits: VecDeque::new(),
            completions: VecDeque::new(),
        }
    }

    /// Sends `request` to the leader of `shard`, or a fetch to each of its replicas in turn.
    pub fn send(&mut self, now: Instant, shard: ShardId, request: Request) -> RequestId {
        self.start_request(now, ClientMessageBody::Shard(shard, request))
    }

    /// Sends `request` to each server in turn.
    pub fn send_to_any_server(&mut self, now: Instant, request: ServerRequest) -> RequestId {
        self.start_request(now, ClientMessageBody::Server(request))
    }

    /// Stops sending a request, and drops its completion. The request may still take effect.
    pub fn cancel(&mut self, id: RequestId) {
        if self.pending.remove(&id.number).is_none() {
            self.completions.retain(|completion| completion.id != id);
        }
    }

    /// Returns the next answered request.
    pub fn poll_completion(&mut self) -> Option<Completion> {
        self.completions.pop_front()
    }

    /// Returns the best known route of `shard`.
    pub fn get_route(&self, shard: ShardId) -> Option<&ShardRoute> {
        self.routes.get(shard)
    }

    /// Returns the highest pressure in recent replies.
    pub fn get_pressure(&self, now: Instant) -> Pressure {
        self.pressure.filter(|(_, until)| *until > now).map_or(Pressure::Normal, |(level, _)| level)
    }

    /// Returns the unanswered shard request that has been without a healthy leader for longest.
    pub fn get_longest_stall(&self) -> Option<Stall> {
        self.pending.values().filter_map(PendingRequest::get_stall).min_by_key(|stall| stall.since)
    }

    /// Returns since when the unanswered shard request `id` has been without a healthy leader.
    pub fn get_stall(&self, id: RequestId) -> Option<Stall> {
        self.pending.get(&id.number)?.get_stall()
    }

    /// Adopts routes that the server of `from` reported, and redirects the affected requests.
    pub fn handle_routes(&mut self, now: Instant, from: StoreId, routes: Vec<ShardRoute>) {
        let mut led_shards = Vec::new();
        for route in routes {
            let (shard, reported_leader) = (route.shard, route.leader.zip(Some(route.term)));
            let previous_leader = self.routes.get_leader(shard);
            self.routes.update(from, route);
            if reported_leader.is_some() && reported_leader == self.routes.get_leader(shard) {
                led_shards.push((shard, previous_leader != reported_leader));
            }
        }
        led_shards.sort_unstable();
        for request in self.pending.values_mut() {
            let Some(shard) = request.get_shard() else { continue };
            let leader = self.routes.get_leader(shard);
            let report = led_shards.binary_search_by_key(&shard, |(shard, _)| *shard).ok();
            let is_new_leader = report.is_some_and(|index| led_shards[index].1);
            match request.target {
                Some(_) if !request.needs_leader() => {}
                Some(target) if Some(target) != leader => {
                    request.target = None;
                    request.send_at = now;
                }
                Some((store, _))
                    if report.is_some()
                        && request.is_accepted(now)
                        && !self.routes.is_suspected(now, store) =>
                {
                    request.healthy_at = now;
                }
                // Returning to the server that has just refused the request must wait for the backoff.
                None if is_new_leader && leader != request.refused_by => request.send_at = now,
                _ => {}
            }
        }
        self.handle_timeout(now);
    }

    fn start_request(&mut self, now: Instant, body: ClientMessageBody) -> RequestId {
        self.last_number += 1;
        let id = RequestId { handle: self.handle, number: self.last_number };
        let mut request = PendingRequest {
            message: Arc::new(ClientMessage { id, body }),
            target: None,
            relay: None,
            created_at: now,
            sent_at: now,
            send_at: now,
            query_at: now,
            healthy_at: now,
            refused_by: None,
            busy_cause: None,
            failure_count: 0,
            timeout_count: 0,
        };
        if self.forward_call(now, &mut request).is_none() {
            self.transmit(now, &mut request);
            if let Some((store, _)) = request.target {
                let delay = (2 * self.mean_latency)
                    .min(MAX_FIRST_QUERY_DELAY)
                    .max((2 * self.relays.get_latency(store)).min(MAX_QUERY_INTERVAL));
                request.query_at = now + delay.max(request.get_query_interval(now));
            }
        }
        self.insert(request);
        id
    }

    /// Sends a new `request` through the relay of its leader, if it has one. Every repetition goes
    /// to the leader itself, so a relay can delay a call once and no more.
    fn forward_call(&mut self, now: Instant, request: &mut PendingRequest) -> Option<()> {
        let target @ (leader, _) = self.routes.get_leader(request.get_shard()?)?;
        let relay = self.relays.get_relay(now, leader)?;
        let message = request.create_forward_message(leader)?;
        (request.target, request.relay) = (Some(target), Some(relay));
        request.send_at = now + self.relays.get_forward_timeout(leader);
        request.query_at = request.send_at;
        self.transmits.push_back(Transmit { store: relay, channel: Channel::Interactive, message });
        Some(())
    }

    fn record_latency(&mut self, now: Instant, request: &PendingRequest) {
        let latency = (now - request.created_at).min(MAX_FIRST_QUERY_DELAY);
        self.mean_latency = (3 * self.mean_latency + latency) / 4;
        // Prompt replies cause no query, so they too must undo the growth of its timeout.
        if latency < MIN_QUERY_INTERVAL {
            self.query_timeout = (15 * self.query_timeout / 16).max(MIN_QUERY_INTERVAL);
        }
        if let Some((leader, _)) = request.target.filter(|_| request.is_latency_sample()) {
            self.relays.record_latency(now, leader, now - request.sent_at, &mut self.random);
        }
    }

    fn insert(&mut self, request: PendingRequest) {
        let timeout = request.send_at.min(request.query_at);
        self.timeout = Some(self.poll_timeout().map_or(timeout, |earliest| earliest.min(timeout)));
        self.pending.insert(request.message.id.number, request);
    }

    /// Sends `request` if a server for it is known, and otherwise makes a route query due.
    fn transmit(&mut self, now: Instant, request: &mut PendingRequest) {
        let is_redirected = request.target.is_none() && request.busy_cause.is_none();
        request.relay = None;
        request.target = match request.get_shard() {
            Some(shard) if request.needs_leader() => self.routes.get_leader(shard),
            Some(shard) => self.routes.choose_replica(now, shard).zip(Some(Term(0))),
            None => self.routes.choose_server(now).zip(Some(Term(0))),
        };
        let Some((store, _)) = request.target else {
            request.back_off(now, &mut self.random);
            request.query_at = now;
            return;
        };
        request.send_at = now + request.get_timeout();
        request.sent_at = now;
        let message = Arc::clone(&request.message);
        self.transmits.push_back(Transmit { store, channel: request.get_channel(), message });
        // A take that blocks gets no reply, and the periodic queries avoid a suspected server, so
        // nothing else would show in time that the new leader is healthy.
        if is_redirected
            && request.needs_leader()
            && (self.routes.is_suspected(now, store) || now - request.healthy_at >= QUERY_PAUSE)
        {
            self.send_query(store, Vec::from_iter(request.get_shard()));
        }
    }

    fn handle_reply(
        &mut self,
        now: Instant,
        from: StoreId,
        id: RequestId,
        result: Result<Response, Refusal>,
    ) {
        let Some(mut request) = self.pending.remove(&id.number) else { return };
        let leader = request.target.map_or(from, |(leader, _)| leader);
        let route = match result {
            Err(Refusal::NotLeader(_) | Refusal::Busy(_)) if !request.is_sent_to(from) => None,
            Err(Refusal::NotLeader(route)) => {
                request.refused_by = request.target;
                request.busy_cause = None;
                request.back_off(now, &mut self.random);
                if let Some(shard) = request.get_shard().filter(|_| request.needs_leader()) {
                    self.routes.forget_leader(shard, leader);
                }
                route
            }
            Err(Refusal::Busy(cause)) => {
                request.busy_cause = Some(cause);
                request.back_off(now, &mut self.random);
                request.query_at = request.send_at + MIN_QUERY_INTERVAL;
                None
            }
            result => {
                if request.needs_leader() {
                    self.record_latency(now, &request);
                }
                return self.completions.push_back(Completion { id, result });
            }
        };
        self.insert(request);
        if let Some(route) = route {
            self.handle_routes(now, leader, vec![route]);
        }
    }

    /// Suspects the server that has left a route query unanswered.
    fn expire_query(&mut self, now: Instant) {
        let is_expired =
            |(_, sent_at): &mut (StoreId, Instant)| now - *sent_at >= self.query_timeout;
        let Some((store, _)) = self.unanswered_query.take_if(is_expired) else { return };
        self.query_timeout = (2 * self.query_timeout).min(MAX_QUERY_INTERVAL);
        self.abandon_server(now, store);
    }

    /// Suspects the servers that have let a request time out which waits for no leader or tuple.
    fn abandon_silent_servers(&mut self, now: Instant) {
        let silent_stores: Vec<_> = (self.pending.values())
            .filter(|request| request.send_at <= now && !request.needs_leader())
            .filter_map(|request| request.target)
            .collect();
        silent_stores.into_iter().for_each(|(store, _)| self.abandon_server(now, store));
    }

    /// Suspects `store`, and moves its fetches elsewhere: no query tests a suspected server, so
    /// they would wait for their full timeout.
    fn abandon_server(&mut self, now: Instant, store: StoreId) {
        self.routes.suspect(now, store);
        self.relays.remove_server(store);
        for request in self.pending.values_mut() {
            if request.is_sent_to(store) && !request.needs_leader() {
                request.send_at = now;
            }
        }
    }

    /// Asks one server for the routes of every shard with an overdue request.
    fn query_routes(&mut self, now: Instant) {
        let mut shards = Vec::new();
        let (mut fetch_targets, mut targets) = (Vec::new(), Vec::new());
        for request in self.pending.values_mut() {
            let age = now - request.created_at;
            if request.query_at <= now || age >= MIN_QUERY_INTERVAL && request.target.is_some() {
                request.query_at = now + request.get_query_interval(now);
                shards.extend(request.get_shard());
                let list = if request.needs_leader() { &mut targets } else { &mut fetch_targets };
                list.push(request.target.map(|(store, _)| store));
            }
        }
        let is_trusted =
            |target: &Option<StoreId>| target.is_some_and(|id| !self.routes.is_suspected(now, id));
        if self.query_pause_end.is_some_and(|end| now < end)
            && targets.iter().chain(&fetch_targets).all(is_trusted)
        {
            return;
        }
        shards.sort_unstable();
        shards.dedup();
        let shard = self.random.choice(&shards).copied();
        let (Some(shard), None) = (shard, self.unanswered_query) else { return };
        // A slow server and a dead one look alike, so the query tests one that has a request. That
        // also needs no new connection. Otherwise replicas have the freshest route.
        self.query_count += 1;
        let target = (fetch_targets.into_iter().flatten().next())
            .or_else(|| self.random.choice(targets).flatten())
            .filter(|&store| !self.routes.is_suspected(now, store));
        let period = target.map_or(EXPLORATION_PERIOD, |_| HEALTHY_EXPLORATION_PERIOD);
        let replica = target
            .or_else(|| self.routes.choose_replica(now, shard))
            .filter(|_| !self.query_count.is_multiple_of(period));
        let Some(store) = replica.or_else(|| self.routes.choose_server(now)) else { return };
        if shards.iter().any(|&shard| self.routes.get(shard).is_none()) {
            shards.clear();
        }
        self.unanswered_query = Some((store, now));
        self.send_query(store, shards);
    }

    fn send_query(&mut self, store: StoreId, shards: Vec<ShardId>) {
        let id = RequestId { handle: self.handle, number: ROUTE_QUERY_NUMBER };
        let body = ClientMessageBody::Server(ServerRequest::GetRoutes(shards));
        let message = Arc::new(ClientMessage { id, body });
        self.transmits.push_back(Transmit { store, channel: Channel::Interactive, message });
    }
}

impl Endpoint for Router {
    fn handle_servers(&mut self, now: Instant, servers: Vec<StoreId>) {
        self.routes.set_servers(servers);
        for request in self.pending.values_mut().filter(|request| request.target.is_none()) {
            request.send_at = now;
        }
        self.handle_timeout(now);
    }

    fn handle_message(&mut self, now: Instant, from: StoreId, message: ServerMessage) {
        self.routes.clear_suspicion(from);
        match message {
            ServerMessage::LeadersChanged(routes) => self.handle_routes(now, from, routes),
            ServerMessage::Reply { id, .. } if id.handle != self.handle => {}
            ServerMessage::Reply { id, result, .. } if id.number == ROUTE_QUERY_NUMBER => {
                if let Some((_, sent_at)) = self.unanswered_query.take_if(|query| query.0 == from) {
                    self.query_timeout = (4 * (now - sent_at))
                        .max(3 * self.query_timeout / 4)
                        .clamp(MIN_QUERY_INTERVAL, MAX_QUERY_INTERVAL);
                }
                if self.pending.values().any(|request| request.is_sent_to(from)) {
                    self.query_pause_end = Some(now + QUERY_PAUSE);
                }
                if let Ok(Response::Routes(routes)) = result {
                    self.handle_routes(now, from, routes);
                }
            }
            ServerMessage::Reply { id, pressure, result } => {
                if pressure > Pressure::Normal && pressure >= self.get_pressure(now) {
                    self.pressure = Some((pressure, now + PRESSURE_DURATION));
                }
                self.handle_reply(now, from, id, result);
            }
        }
    }

    fn handle_disconnect(&mut self, now: Instant, store: StoreId, channel: Channel) {
        self.abandon_server(now, store);
        let is_query_lost = channel == Channel::Interactive
            && self.unanswered_query.take_if(|(queried, _)| *queried == store).is_some();
        for request in self.pending.values_mut() {
            if request.is_sent_to(store) && request.get_channel() == channel {
                request.busy_cause = None;
                request.back_off(now, &mut self.random);
            } else if is_query_lost && request.target.is_none() {
                request.query_at = request.query_at.min(now + MIN_BACKOFF);
            }
        }
        self.handle_timeout(now);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.expire_query(now);
        self.abandon_silent_servers(now);
        let due_requests: Vec<_> =
            self.pending.extract_if(.., |_, request| request.send_at <= now).collect();
        for (_, mut request) in due_requests {
            match (request.target, request.relay) {
                (Some(_), Some(relay)) => self.relays.remove_server(relay),
                (Some(_), None) => request.timeout_count += 1,
                (None, _) => {}
            }
            self.transmit(now, &mut request);
            self.insert(request);
        }
        if self.pending.values().any(|request| request.query_at <= now) {
            self.query_routes(now);
        }
        self.timeout =
            self.pending.values().map(|request| request.send_at.min(request.query_at)).min();
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.timeout.filter(|_| !self.pending.is_empty())
    }

    fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }
}
