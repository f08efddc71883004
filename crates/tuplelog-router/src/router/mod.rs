//! The retry state machine.
//!
//! A request to a leader may stay unanswered for a long time without any fault, because a take can
//! block. So silence does not make the router send it again soon; it makes the router connect to the
//! followers, which announce an election, or ask some server who leads.
//! The request is sent again when the term changes or the connection breaks.

mod failures;
pub(crate) mod fan_out;
mod forwarding;
mod heartbeats;
mod links;
mod queries;
mod transfers;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use tuplelog_collections::{prefetch_queue, prefetch_value};
use tuplelog_protocol::admission::{Claim, Reservation, Shortfall};
use tuplelog_protocol::cluster::ShardRoute;
use tuplelog_protocol::datagram::PathSample;
use tuplelog_protocol::ids::{ShardId, StoreId, Term};
use tuplelog_protocol::message::{
    BusyCause, Channel, ClientMessage, ClientMessageBody, Refusal, Request, RequestId, Response,
    ServerMessage, ServerRequest,
};
use tuplelog_protocol::version::OLDEST_WIRE_VERSION;

use self::links::{FailureReports, PROBE_NUMBER};
use self::queries::RouteQueries;
use crate::config::RouterConfig;
use crate::delivery_rates::DeliveryRates;
use crate::endpoint::{Endpoint, Transmit};
use crate::failure_detector::FailureDetector;
use crate::gateways::Gateways;
use crate::homes::Homes;
use crate::links::LinkMonitor;
use crate::pending::{PendingRequest, Stall};
use crate::relays::Relays;
use crate::routes::Routes;

/// The request number of the router's own route queries and reports, which it never repeats.
const UNTRACKED_NUMBER: u64 = 0;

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
    config: RouterConfig,
    seed: u64,
    last_number: u64,
    pending: BTreeMap<u64, PendingRequest>,
    routes: Routes,
    relays: Relays,
    queries: RouteQueries,
    detector: FailureDetector,
    gateways: Gateways,
    /// When a relay last delivered the reply to a fence or a gather, if no timeout reflects that yet.
    fan_out_reply_at: Option<Instant>,
    /// When bytes of a long message last moved to or from each server, if no timeout reflects that yet.
    progress_times: BTreeMap<StoreId, Instant>,
    /// When bytes of a long message last arrived from a server that is not slow, if no timeout reflects that yet.
    download_progress_at: Option<Instant>,
    delivery_rates: DeliveryRates,
    homes: Homes,
    links: LinkMonitor,
    failure_reports: Option<FailureReports>,
    /// No later than the first timer of any request. It is exact only after `handle_timeout`, which
    /// spares a scan of the requests for every reply. It has no meaning while none is pending.
    timeout: Option<Instant>,
    reservation: Reservation,
    /// Whether a shard has refused any of the pending requests. It is exact only after `handle_timeout`.
    has_refusal: bool,
    claim: Claim,
    stall: Option<Shortfall>,
    random: fastrand::Rng,
    transmits: VecDeque<Transmit>,
    completions: VecDeque<Completion>,
}

impl Router {
    /// Creates a router whose random choices follow from `seed`.
    pub fn new(seed: u64) -> Self {
        Self::with_config(seed, RouterConfig::default())
    }

    /// Like [`Self::new`], with other tuning than the default.
    pub fn with_config(seed: u64, config: RouterConfig) -> Self {
        config.assert_valid();
        let mut random = fastrand::Rng::with_seed(seed);
        Self {
            seed,
            last_number: UNTRACKED_NUMBER,
            pending: BTreeMap::new(),
            routes: Routes::new(random.u32(..) as usize),
            relays: Relays::default(),
            queries: RouteQueries::new(&config),
            detector: FailureDetector::default(),
            gateways: Gateways::default(),
            fan_out_reply_at: None,
            progress_times: BTreeMap::new(),
            download_progress_at: None,
            delivery_rates: DeliveryRates::default(),
            homes: Homes::new(seed),
            links: LinkMonitor::new(config.probes),
            failure_reports: None,
            config,
            timeout: None,
            reservation: Default::default(),
            has_refusal: false,
            claim: Claim::default(),
            stall: None,
            random,
            transmits: VecDeque::new(),
            completions: VecDeque::new(),
        }
    }

    /// Sends `request` to the leader of `shard`, or a fetch to each of its replicas in turn.
    pub fn send(&mut self, now: Instant, shard: ShardId, request: Request) -> RequestId {
        self.start_request(now, ClientMessageBody::Shard(shard, request), false)
    }

    /// Like [`Self::send`], but a fetch tries the leader first. A slow server loses its leaderships and
    /// keeps its replicas, so this avoids it without a failure of the caller's own.
    pub fn send_to_leader_first(
        &mut self,
        now: Instant,
        shard: ShardId,
        request: Request,
    ) -> RequestId {
        self.start_request(now, ClientMessageBody::Shard(shard, request), true)
    }

    /// Like [`Self::send`], for a fetch that has been missed several times. The replicas that a first attempt
    /// prefers may all lag for good, so this goes to each in turn that is not suspected.
    pub fn send_to_any_replica(
        &mut self,
        now: Instant,
        shard: ShardId,
        request: Request,
    ) -> RequestId {
        self.last_number += 1;
        let message = ClientMessage {
            id: RequestId(self.last_number),
            body: ClientMessageBody::Shard(shard, request),
        };
        self.send_new_request(
            now,
            PendingRequest { failure_count: 1, ..PendingRequest::new(now, message) },
        )
    }

    /// Sends `request` to each server in turn.
    pub fn send_to_any_server(&mut self, now: Instant, request: ServerRequest) -> RequestId {
        self.start_request(now, ClientMessageBody::Server(request), false)
    }

    /// Sends `request` to `store` once. It has no completion: the caller looks for the id in the
    /// messages that it delivers.
    pub fn send_once(&mut self, store: StoreId, request: ServerRequest) -> RequestId {
        self.last_number += 1;
        let id = RequestId(self.last_number);
        self.send_with_id(store, id, request);
        id
    }

    /// Stops sending a request, and drops its completion. The request may still take effect.
    pub fn cancel(&mut self, id: RequestId) {
        if self.pending.remove(&id.0).is_none() {
            self.completions.retain(|completion| completion.id != id);
        }
    }

    /// Forgets the connection to `store` and returns `true`, unless a request still depends on it.
    pub fn forget_unused_connection(&mut self, store: StoreId, channel: Channel) -> bool {
        let is_follower = self.queries.connected_followers.contains(&(store, channel));
        let needs_connection = |request: &PendingRequest| {
            request.get_channel() == channel && request.is_sent_to(store)
                || is_follower
                    && request.needs_subscription()
                    && request.get_announcement_channel() == Some(channel)
        };
        let is_released = !self.pending.values().any(needs_connection);
        if is_released {
            self.queries.connected_followers.remove(&(store, channel));
        }
        is_released
    }

    /// Returns the next answered request.
    pub fn poll_completion(&mut self) -> Option<Completion> {
        self.completions.pop_front()
    }

    /// Returns the best known route of `shard`.
    pub fn get_route(&self, shard: ShardId) -> Option<&ShardRoute> {
        self.routes.get(shard)
    }

    /// Sets the claim with which refused requests wait for capacity, and updates those that do.
    pub fn set_claim(&mut self, now: Instant, claim: Claim) {
        if std::mem::replace(&mut self.claim, claim) != claim && self.has_refusal {
            let queued =
                Vec::from_iter(self.pending.extract_if(.., |_, request| request.is_queued()));
            for (_, mut request) in queued {
                self.transmit(now, &mut request);
                self.insert(request);
            }
        }
    }

    /// Returns whether a request waits in the queue of a shard that lacks capacity.
    pub fn has_queued_request(&self) -> bool {
        self.has_refusal && self.pending.values().any(PendingRequest::is_queued)
    }

    /// Returns the shortfall of such a request, once each time that its shard has found it stalled.
    pub fn poll_stall(&mut self) -> Option<Shortfall> {
        self.stall.take()
    }

    /// Returns the reservation in the last reply.
    pub fn reservation(&self) -> Reservation {
        self.reservation
    }

    /// Returns the unanswered shard request that has been without a healthy leader for longest.
    pub fn get_longest_stall(&self) -> Option<Stall> {
        self.pending.values().filter_map(PendingRequest::get_stall).min_by_key(|stall| stall.since)
    }

    /// Returns since when the unanswered shard request `id` has been without a healthy leader.
    pub fn get_stall(&self, id: RequestId) -> Option<Stall> {
        self.pending.get(&id.0)?.get_stall()
    }

    /// Returns when a healthy leader or a transfer last postponed the request `id`. No answer was due before then.
    pub fn get_postponement_time(&self, id: RequestId) -> Option<Instant> {
        self.pending.get(&id.0)?.postponed_at
    }

    /// Adopts routes that the server of `from` reported, and redirects the affected requests.
    pub fn handle_routes(&mut self, now: Instant, from: StoreId, routes: Vec<ShardRoute>) {
        let mut led_shards = Vec::new();
        for route in routes {
            let (shard, reported_leader) = (route.shard, route.leader.zip(Some(route.term)));
            let previous_leader = self.routes.get_leader(shard);
            // A restore of the servers lowers the terms, so a successor may never exceed the known one.
            if let Some(((leader, _), successor)) = previous_leader.zip(route.leader)
                && successor != leader
                && self.detector.is_unreachable(&self.config, now, leader)
            {
                self.routes.forget_leader(shard, leader);
            }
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
                        && request.is_accepted(&self.config, now)
                        && !request.may_block_connection(&self.config, now)
                        && !self.detector.is_suspected(now, store) =>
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

    fn start_request(
        &mut self,
        now: Instant,
        body: ClientMessageBody,
        prefers_leader: bool,
    ) -> RequestId {
        self.last_number += 1;
        let id = RequestId(self.last_number);
        let request = PendingRequest::new(now, ClientMessage { id, body });
        self.send_new_request(now, PendingRequest { prefers_leader, ..request })
    }

    fn send_new_request(&mut self, now: Instant, mut request: PendingRequest) -> RequestId {
        let id = request.message.id;
        if self.forward_call(now, &mut request).is_none() {
            self.transmit(now, &mut request);
            if request.awaits_announcement() {
                request.query_at = request.get_query_time(&self.config, now);
            } else if request.target.is_some() {
                request.query_at = now + self.get_first_query_delay();
            }
        }
        self.insert(request);
        id
    }

    fn get_request_timeout(&self) -> Option<Instant> {
        self.timeout.filter(|_| !self.pending.is_empty())
    }

    /// Panics if a cached summary would hide a timer or a refusal of one of the oldest requests.
    fn assert_invariants(&self) {
        const CHECKED_REQUEST_COUNT: usize = 16;
        for (&number, request) in self.pending.iter().take(CHECKED_REQUEST_COUNT) {
            assert!(number == request.message.id.0 && number <= self.last_number, "{request:?}");
            let first_timer = request.send_at.min(request.query_at);
            assert!(self.timeout.is_some_and(|timeout| timeout <= first_timer), "{request:?}");
            assert!(self.has_refusal || request.busy_cause.is_none(), "{request:?}");
        }
    }

    fn insert(&mut self, request: PendingRequest) {
        let timeout = request.send_at.min(request.query_at);
        self.timeout =
            Some(self.get_request_timeout().map_or(timeout, |earliest| earliest.min(timeout)));
        self.pending.insert(request.message.id.0, request);
    }

    /// Sends `request` if a server for it is known, and otherwise makes a route query due.
    fn transmit(&mut self, now: Instant, request: &mut PendingRequest) {
        request.avoids_gateways |= request.is_fanned_out();
        if self.forward_control_request(now, request).is_some() {
            return;
        }
        let is_redirected = request.target.is_none() && request.busy_cause.is_none();
        (request.relay, request.in_transit_until) = (None, None);
        request.target = match request.get_shard() {
            Some(shard) if request.needs_leader() => self.routes.get_leader(shard),
            Some(shard) => (request
                .is_first_attempt()
                .then(|| {
                    self.routes.choose_responsive_replica(
                        &self.detector,
                        now,
                        shard,
                        request.prefers_leader,
                        |store| self.relays.is_congested(now, store),
                    )
                })
                .flatten())
            .or_else(|| self.routes.choose_replica(&self.detector, now, shard))
            .zip(Some(Term(0))),
            None if request.is_renewal() && request.is_first_attempt() => {
                let choose_server = || self.routes.choose_server(&self.detector, now);
                self.gateways.take_turn(choose_server).zip(Some(Term(0)))
            }
            None => self.routes.choose_server(&self.detector, now).zip(Some(Term(0))),
        };
        let Some((store, _)) = request.target else {
            request.back_off(&self.config, now, &mut self.random);
            request.query_at = now;
            return;
        };
        request.send_at = now + request.get_timeout(&self.config);
        request.sent_at = now;
        if request.is_fetch() {
            request.delivered_bytes = self.delivery_rates.get_total_bytes(store);
            // A server refuses fetches because its replies are queued, so the reply will be late.
            if request.busy_cause.is_some() {
                request.allow_pause(&self.config, now);
            }
        }
        let message = request.select_message(now, self.claim);
        self.transmits.push_back(Transmit { store, channel: request.get_channel(), message });
        // A take that blocks gets no reply, and the periodic queries avoid a suspected server, so
        // nothing else would show in time that the new leader is healthy.
        if is_redirected
            && request.needs_leader()
            && (self.detector.is_suspected(now, store)
                || now - request.healthy_at >= self.config.query_pause)
        {
            self.send_untracked(
                store,
                ServerRequest::GetRoutes(Vec::from_iter(request.get_shard())),
            );
        }
    }

    fn handle_reply(
        &mut self,
        now: Instant,
        from: StoreId,
        id: RequestId,
        result: Result<Response, Refusal>,
    ) {
        if let Ok(Response::Payloads(payloads)) = &result {
            self.record_payloads(now, from, id, payloads);
        }
        let Some(mut request) = self.pending.remove(&id.0) else { return };
        request.bulk_failure = None;
        let leader = request.target.map_or(from, |(leader, _)| leader);
        let route = match result {
            Err(Refusal::NotLeader(_) | Refusal::Busy(_)) if !request.is_sent_to(from) => None,
            // Every server has this request, so only a relay has refused it, before the end of an upgrade.
            Err(Refusal::Unsupported)
                if request.message.body.get_wire_version() == OLDEST_WIRE_VERSION =>
            {
                if request.is_fanned_out() {
                    self.transmit(now, &mut request);
                }
                None
            }
            Err(Refusal::NotLeader(route)) => {
                request.refused_by = request.target;
                request.is_leader_unconfirmed = request.is_large_upload(&self.config);
                request.busy_cause = None;
                request.back_off(&self.config, now, &mut self.random);
                // A server that still leads can refuse a fetch. It must not count as a new leader, which ends the backoff.
                let is_deposed = request.needs_leader()
                    || route.as_ref().is_none_or(|route| route.leader != Some(leader));
                if let Some(shard) = request.get_shard().filter(|_| is_deposed) {
                    self.routes.forget_leader(shard, leader);
                }
                route
            }
            Err(Refusal::Busy(cause)) => {
                (request.busy_cause, self.has_refusal) = (Some(cause), true);
                request.is_leader_unconfirmed =
                    cause == BusyCause::Overloaded && request.is_large_upload(&self.config);
                if cause == BusyCause::AwaitingTaker {
                    (request.healthy_at, request.postponed_at) = (now, Some(now));
                }
                if request.is_queued() {
                    self.transmit(now, &mut request);
                } else {
                    request.back_off(&self.config, now, &mut self.random);
                    request.query_at = request.send_at + self.config.min_query_interval;
                }
                None
            }
            Ok(Response::Admissible) => {
                if request.is_queued() && request.is_sent_to(from) {
                    (request.busy_cause, request.timeout_count) = (None, 0);
                    self.transmit(now, &mut request);
                }
                None
            }
            Ok(Response::Report(_)) if request.is_large_upload(&self.config) => {
                if request.is_leader_unconfirmed && request.is_sent_to(from) {
                    request.is_leader_unconfirmed = false;
                    (request.busy_cause, request.timeout_count) = (None, 0);
                    self.transmit(now, &mut request);
                }
                None
            }
            Ok(Response::Stalled(shortfall)) => {
                self.stall = Some(shortfall);
                self.transmit(now, &mut request);
                None
            }
            result => {
                if request.is_fanned_out() {
                    self.fan_out_reply_at = Some(now);
                }
                match result {
                    Ok(Response::LeaseRenewed { .. }) => self.gateways.add_server(from),
                    // The other gateway may be cut off from the control leader too.
                    _ if request.is_renewal() => self.gateways = Gateways::default(),
                    _ => {}
                }
                if request.needs_leader() {
                    self.queries.record_latency(&self.config, now - request.created_at);
                    self.record_leader_latency(now, &request);
                    self.detector.record_leader_reply(leader);
                }
                return self.completions.push_back(Completion { id, result });
            }
        };
        self.insert(request);
        if let Some(route) = route {
            self.handle_routes(now, leader, vec![route]);
        }
    }

    fn send_untracked(&mut self, store: StoreId, request: ServerRequest) {
        self.send_with_id(store, RequestId(UNTRACKED_NUMBER), request);
    }

    fn send_with_id(&mut self, store: StoreId, id: RequestId, request: ServerRequest) {
        self.send_on_channel(store, Channel::Interactive, id, request);
    }

    fn send_on_channel(
        &mut self,
        store: StoreId,
        channel: Channel,
        id: RequestId,
        request: ServerRequest,
    ) {
        let message = Arc::new(ClientMessage { id, body: ClientMessageBody::Server(request) });
        self.transmits.push_back(Transmit { store, channel, message });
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
        self.detector.record_message(from);
        if let ServerMessage::Reply { reservation, .. } = message {
            self.reservation = reservation;
        }
        match message {
            ServerMessage::LeadersChanged(routes) => self.handle_routes(now, from, routes),
            ServerMessage::Path(_) => {}
            ServerMessage::Reply { id, result, .. } if id.0 >= PROBE_NUMBER => {
                self.handle_echo(now, from, id.0 > PROBE_NUMBER, result != Ok(Response::Done))
            }
            ServerMessage::Reply { id, result: Ok(Response::HomeStatus(status)), .. } => {
                self.handle_home_status(now, from, id, *status)
            }
            ServerMessage::Reply { id, result, .. } if id.0 == UNTRACKED_NUMBER => match result {
                Ok(Response::Routes(routes)) => self.handle_query_reply(now, from, routes),
                Ok(Response::RunningServers(stores)) => self.handle_running_servers(now, stores),
                _ => {}
            },
            ServerMessage::Reply { id, result, .. } => self.handle_reply(now, from, id, result),
        }
    }

    fn handle_partial_message(&mut self, now: Instant, store: StoreId) {
        self.record_download_progress(now, store);
        if !self.detector.is_slow(now, store) {
            self.download_progress_at = Some(now);
        }
    }

    fn handle_upload_progress(&mut self, now: Instant, store: StoreId) {
        self.record_transfer_progress(now, store);
    }

    fn handle_back_pressure(&mut self, now: Instant, store: StoreId, channel: Channel) {
        self.record_back_pressure(now, store, channel);
    }

    fn handle_path_sample(&mut self, now: Instant, store: StoreId, sample: PathSample) {
        self.relays.record_path_sample(&self.config, now, store, sample, &mut self.random);
    }

    fn handle_disconnect(&mut self, now: Instant, store: StoreId, channel: Channel) {
        self.extend_transfer_timeouts();
        self.abandon_server(now, store);
        self.record_failed_connection(now, store);
        self.homes.record_failure(now, store);
        self.queries.connected_followers.remove(&(store, channel));
        let is_query_lost = channel == Channel::Interactive && self.queries.cancel_query(store);
        for request in self.pending.values_mut() {
            if request.is_sent_to(store) && request.get_channel() == channel {
                if channel == Channel::Bulk && request.record_bulk_failure(&self.config, now, store)
                {
                    self.links.record_stuck_request(now, store);
                }
                request.interruption_count +=
                    u32::from(request.postponed_at.is_some_and(|time| time > request.sent_at));
                (request.busy_cause, request.has_lost_connection) = (None, true);
                request.back_off(&self.config, now, &mut self.random);
            } else if request.is_sent_to(store) && request.is_fetch() && request.send_at <= now {
                // `abandon_server` has moved it. With a `target`, that would count as a timeout, and three
                // failures of the other connection would raise its next one to `max_timeout`.
                request.target = None;
                request.failure_count = request.failure_count.saturating_add(1);
            } else if is_query_lost && request.target.is_none() {
                request.query_at = request.query_at.min(now + self.config.min_backoff);
            }
        }
        self.handle_timeout(now);
    }

    fn handle_connection_refusal(&mut self, now: Instant, store: StoreId, _cause: String) {
        self.ignore_link(now, store);
        self.excuse_stall(now);
    }

    #[inline]
    fn prefetch_state(&mut self, store: StoreId) {
        prefetch_queue(&mut self.transmits);
        prefetch_queue(&mut self.completions);
        if let Some((number, request)) = self.pending.last_key_value() {
            prefetch_value(number);
            prefetch_value(request);
        }
        self.relays.prefetch_server(store);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.extend_fan_out_timeouts();
        self.extend_transfer_timeouts();
        self.expire_query(now);
        self.abandon_silent_servers(now);
        self.abandon_slow_replicas(now);
        self.handle_link_timeout(now);
        let due_requests: Vec<_> =
            self.pending.extract_if(.., |_, request| request.send_at <= now).collect();
        for (_, mut request) in due_requests {
            let silent_relay = request.target.and(request.relay);
            match silent_relay {
                Some(relay) => self.relays.exclude_relay(relay),
                None => request.timeout_count += u32::from(request.target.is_some()),
            }
            if silent_relay.and_then(|_| self.forward_call(now, &mut request)).is_none() {
                self.transmit(now, &mut request);
            }
            self.insert(request);
        }
        if self.pending.values().any(|request| request.query_at <= now) {
            self.query_routes(now);
        }
        self.has_refusal = self.pending.values().any(|request| request.busy_cause.is_some());
        let timeouts = self.pending.values().map(|request| request.send_at.min(request.query_at));
        self.timeout = timeouts.chain(self.get_query_expiry()).min();
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if cfg!(debug_assertions) {
            self.assert_invariants();
        }
        self.get_request_timeout().into_iter().chain(self.get_link_timeout()).min()
    }

    fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }
}
