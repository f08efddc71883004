//! An unanswered request, and its timers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tuplelog_protocol::admission::{CapacityRequest, Claim, Subject};
use tuplelog_protocol::call::{Call, Operation};
use tuplelog_protocol::codec::measure_encoded_length;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{ShardId, StoreId, Term};
use tuplelog_protocol::inspect::Inspection;
use tuplelog_protocol::message::{
    BusyCause, Channel, ClientMessage, ClientMessageBody, ForwardableRequest, ForwardedRequest,
    Request, ServerRequest,
};

use crate::config::RouterConfig;

/// After this many connections have failed amid its transfer, moving bytes no longer show that a request
/// will complete, as under a policer that drops long transfers.
const MAX_INTERRUPTION_COUNT: u32 = 2;
/// A shorter request fits a packet of the smallest MTU of IPv6, as a route query does.
const MIN_FULL_PACKET_BYTES: usize = 1100;

/// A request that is held up by a fault, rather than by a missing tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    /// The shard of the request.
    pub shard: ShardId,
    /// When the shard last seemed to have a reachable leader that had accepted the request. For a
    /// healthy shard this can be up to about 2 s ago.
    pub since: Instant,
    /// Why the leader refuses the request, or `None` if no leader can be reached.
    pub cause: Option<BusyCause>,
}

/// The failure of a bulk connection that carried a request, which has had no reply since.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BulkFailure {
    pub store: StoreId,
    /// When `store` first answered a probe afterwards.
    pub echo_at: Option<Instant>,
}

#[derive(Debug)]
pub(crate) struct PendingRequest {
    pub message: Arc<ClientMessage>,
    /// The server that has the request, and the term in which it was believed to lead.
    pub target: Option<(StoreId, Term)>,
    /// The server that was asked to forward the request to `target`.
    pub relay: Option<StoreId>,
    pub created_at: Instant,
    pub sent_at: Instant,
    /// When to send the request, or to send it again.
    pub send_at: Instant,
    /// When to ask who leads.
    pub query_at: Instant,
    pub healthy_at: Instant,
    /// The last target that answered `NotLeader`.
    pub refused_by: Option<(StoreId, Term)>,
    /// The encoded length of a call, a chunk or a slice, and otherwise 0.
    pub upload_bytes: usize,
    /// Whether a large upload was refused as `NotLeader` or `Overloaded`, and no leader has answered since.
    pub is_leader_unconfirmed: bool,
    pub busy_cause: Option<BusyCause>,
    /// When a healthy leader last refused it for the sake of another client, or bytes last moved between
    /// the router and its server.
    pub postponed_at: Option<Instant>,
    /// Until then its reply may be in transit, so a timeout of another request at its server does not move it.
    pub in_transit_until: Option<Instant>,
    /// For a fetch: the payload bytes that its server had delivered at `sent_at`.
    pub delivered_bytes: u64,
    /// The connections that have failed after `postponed_at`.
    pub interruption_count: u32,
    /// Whether any connection has failed while it carried the request.
    pub has_lost_connection: bool,
    pub failure_count: u32,
    pub timeout_count: u32,
    pub forward_count: u32,
    /// Whether a relay has failed to deliver the request.
    pub avoids_gateways: bool,
    pub bulk_failure: Option<BulkFailure>,
    /// Whether a fetch tries the leader before the other replicas.
    pub prefers_leader: bool,
}

impl PendingRequest {
    pub fn new(now: Instant, message: ClientMessage) -> Self {
        let upload_bytes = match &message.body {
            ClientMessageBody::Shard(_, request)
                if matches!(request, Request::Call(_) | Request::StageSlice(..))
                    || request.get_chunk().is_some() =>
            {
                measure_encoded_length(request)
            }
            _ => 0,
        };
        Self {
            upload_bytes,
            in_transit_until: None,
            delivered_bytes: 0,
            interruption_count: 0,
            has_lost_connection: false,
            message: Arc::new(message),
            target: None,
            relay: None,
            created_at: now,
            sent_at: now,
            send_at: now,
            query_at: now,
            healthy_at: now,
            refused_by: None,
            is_leader_unconfirmed: false,
            busy_cause: None,
            postponed_at: None,
            failure_count: 0,
            timeout_count: 0,
            forward_count: 0,
            avoids_gateways: false,
            bulk_failure: None,
            prefers_leader: false,
        }
    }

    pub fn get_shard(&self) -> Option<ShardId> {
        match self.message.body {
            ClientMessageBody::Shard(shard, _) => Some(shard),
            ClientMessageBody::Forward(ForwardedRequest { shard, .. }) => Some(shard),
            ClientMessageBody::Server(_) | ClientMessageBody::Path(_) => None,
        }
    }

    pub fn get_stall(&self) -> Option<Stall> {
        Some(Stall { shard: self.get_shard()?, since: self.healthy_at, cause: self.busy_cause })
    }

    /// The session row on a chunk shard is small, and a second connection to every server for it
    /// would double the handshakes of a recovery.
    pub fn get_channel(&self) -> Channel {
        match &self.message.body {
            ClientMessageBody::Shard(
                _,
                Request::Fence(_) | Request::FenceFrom(_) | Request::Gather { .. },
            )
            | ClientMessageBody::Forward(_)
            | ClientMessageBody::Path(_)
            | ClientMessageBody::Server(_) => Channel::Interactive,
            ClientMessageBody::Shard(shard, _) => shard.kind.into(),
        }
    }

    pub fn needs_leader(&self) -> bool {
        matches!(&self.message.body, ClientMessageBody::Shard(_, request) if !request.is_fetch())
    }

    pub fn is_fetch(&self) -> bool {
        matches!(&self.message.body, ClientMessageBody::Shard(_, request) if request.is_fetch())
    }

    /// Returns whether the request is at a leader, whose successor announces itself. That leader gets a
    /// query only every `max_query_interval`: all processes end up waiting at the slowest server, and
    /// faster queries would keep it slow.
    pub fn awaits_announcement(&self) -> bool {
        self.target.is_some() && self.needs_leader() && !self.is_fanned_out()
    }

    /// Returns the channel on which the leaders of the shard of the request announce themselves.
    pub fn get_announcement_channel(&self) -> Option<Channel> {
        Some(self.get_shard()?.kind.into())
    }

    /// Returns whether the request awaits the announcement of a successor of `leader`.
    pub fn is_awaiting(&self, leader: StoreId) -> bool {
        self.awaits_announcement() && self.target.is_some_and(|(store, _)| store == leader)
    }

    /// Returns whether it is worth connections to the followers to hear that announcement. The
    /// control leader holds thousands of requests at a time that delay no call.
    pub fn needs_subscription(&self) -> bool {
        let ClientMessageBody::Shard(_, request) = &self.message.body else { return false };
        self.awaits_announcement()
            && !matches!(request, Request::Control(request) if matches!(**request, ControlRequest::AdmitFlush(_)
                            | ControlRequest::AwaitReplayBarrier(..)
                            | ControlRequest::CommitCheckpoint { .. }
                            | ControlRequest::Finish { .. }
                            | ControlRequest::JoinGroup(_)
                            | ControlRequest::OfferHandover(_)
                            | ControlRequest::PollAssignments { .. }
                            | ControlRequest::PollDirective(_)
                            | ControlRequest::PollReports(_)
                            | ControlRequest::ReportProgress(_)
                            | ControlRequest::ReportStall(_)))
    }

    /// Returns when, after `now`, to connect to the followers or to ask who leads.
    pub fn get_query_time(&self, config: &RouterConfig, now: Instant) -> Instant {
        if !self.awaits_announcement() {
            let interval = (now - self.created_at) / 8;
            return now + interval.clamp(config.min_query_interval, config.max_query_interval);
        }
        let first_times =
            [config.subscription_delay, config.max_query_interval].map(|age| self.created_at + age);
        first_times.into_iter().find(|&time| time > now).unwrap_or(now + config.max_query_interval)
    }

    fn get_call(&self) -> Option<&Call> {
        match &self.message.body {
            ClientMessageBody::Shard(_, Request::Call(call)) => Some(call),
            _ => None,
        }
    }

    pub fn is_first_attempt(&self) -> bool {
        self.failure_count == 0 && self.timeout_count == 0
    }

    pub fn is_renewal(&self) -> bool {
        matches!(self.message.body, ClientMessageBody::Server(ServerRequest::RenewLease(..)))
    }

    /// Returns whether the time that the request takes is a measure of its server.
    pub fn is_latency_sample(&self) -> bool {
        self.get_call().is_some_and(|call| !call.operation.may_block())
    }

    /// Returns the message that asks a relay to forward the request to `leader`, if it may be. A
    /// scatter may not, because the leader relates its attempts to the watches of the connection.
    pub fn create_forward_message(&self, leader: StoreId) -> Option<Arc<ClientMessage>> {
        let is_keyed =
            |call: &&Call| !matches!(call.operation, Operation::Attempt(..) | Operation::Park(..));
        let (call, shard) = (self.get_call().filter(is_keyed)?.clone(), self.get_shard()?);
        let request = ForwardableRequest::Call(call);
        let body = ClientMessageBody::Forward(ForwardedRequest { leader, shard, request });
        Some(Arc::new(ClientMessage { id: self.message.id, body }))
    }

    /// Returns the server on whose connection the request went out.
    pub fn get_receiver(&self) -> Option<StoreId> {
        self.target.map(|(target, _)| self.relay.unwrap_or(target))
    }

    pub fn is_sent_to(&self, store: StoreId) -> bool {
        self.get_receiver() == Some(store)
    }

    /// Returns whether a relay has the request, and that is no call.
    pub fn is_fanned_out(&self) -> bool {
        self.relay.is_some() && self.target.is_some() && self.get_call().is_none()
    }

    /// A request that was refused counts as accepted once a repetition has gone unrefused, unless it is queued.
    pub fn is_accepted(&self, config: &RouterConfig, now: Instant) -> bool {
        self.busy_cause.is_none()
            || (!self.is_queued() && now - self.sent_at > config.min_query_interval)
    }

    /// Returns whether the request may be what makes its connections fail, as on a link that drops full-size packets.
    /// A healthy shard then does not show that it has arrived. A blocked connection is replaced within a probe window.
    pub fn may_block_connection(&self, config: &RouterConfig, now: Instant) -> bool {
        self.has_lost_connection
            && self.upload_bytes >= MIN_FULL_PACKET_BYTES
            && now - self.sent_at < config.probes.window
    }

    pub fn get_timeout(&self, config: &RouterConfig) -> Duration {
        let initial_timeout = match (self.needs_leader(), self.get_channel()) {
            (true, Channel::Bulk) => config.max_timeout,
            _ if self.is_large_upload(config) => config.max_timeout,
            (true, Channel::Interactive) | (false, Channel::Bulk) => config.retransmit_timeout,
            (false, Channel::Interactive) => config.failover_timeout,
        };
        (initial_timeout * (1 << self.timeout_count.min(6))).min(config.max_timeout)
    }

    /// Returns whether the request waits in the queue of a tuple or chunk shard that lacks capacity.
    pub fn is_queued(&self) -> bool {
        matches!(self.busy_cause, Some(BusyCause::Full(_)))
            && self.get_shard() != Some(ShardId::CONTROL)
    }

    pub fn is_large_upload(&self, config: &RouterConfig) -> bool {
        self.upload_bytes >= config.large_upload_bytes
    }

    /// Counts the timeout from `start` on, because the request or its reply waits behind other bytes.
    pub fn restart_timeout(&mut self, config: &RouterConfig, start: Instant) {
        let latest_at = self.sent_at + config.max_transfer_time;
        self.send_at = self.send_at.max((start + self.get_timeout(config)).min(latest_at));
    }

    /// A transfer that has been slow so far is on a congested link, where TCP pauses for seconds. So the
    /// pause that it may make grows with its age, and a dead server still delays a young one by little.
    /// The age of a refused request includes its earlier attempts.
    pub fn allow_pause(&mut self, config: &RouterConfig, time: Instant) {
        let started_at = if self.busy_cause.is_some() { self.created_at } else { self.sent_at };
        let pause =
            (2 * (time - started_at)).clamp(config.failover_timeout, config.max_transfer_pause);
        let end = (time + pause).min(self.sent_at + config.max_transfer_time);
        self.in_transit_until = self.in_transit_until.max(Some(end));
        self.send_at = self.send_at.max(end);
    }

    /// Notes that bytes of a long message arrived from any server at `time`. On a full link, one connection
    /// can stall for seconds while the others move.
    ///
    /// A repetition to the same leader would use the same connection, so it waits like that of a large upload.
    pub fn record_busy_link(&mut self, config: &RouterConfig, time: Instant) {
        if self.needs_leader() {
            self.send_at = self.send_at.max(self.sent_at + config.max_timeout);
        } else if self.is_fetch() {
            self.allow_pause(config, time);
        }
    }

    /// Notes that bytes moved between the router and the server of the request at `time`.
    pub fn record_progress(&mut self, config: &RouterConfig, time: Instant) {
        self.restart_timeout(config, time);
        self.allow_pause(config, time);
        if self.busy_cause.is_none() && self.interruption_count < MAX_INTERRUPTION_COUNT {
            (self.healthy_at, self.postponed_at) = (self.healthy_at.max(time), Some(time));
        }
    }

    /// Returns what to transmit now: the message, or the request that stands for it in a queue.
    ///
    /// A leader refuses everything until it has committed an entry, while its followers already name it.
    /// So a refused upload is repeated only after a leader has answered a small read.
    pub fn select_message(&self, now: Instant, claim: Claim) -> Arc<ClientMessage> {
        if let Some(shard) = self.get_shard().filter(|_| self.is_leader_unconfirmed) {
            let body = ClientMessageBody::Shard(shard, Request::Inspect(Inspection::FeedCursor));
            return Arc::new(ClientMessage { id: self.message.id, body });
        }
        let (true, ClientMessageBody::Shard(shard, request)) =
            (self.is_queued(), &self.message.body)
        else {
            return Arc::clone(&self.message);
        };
        let request = match (request.get_call(), request.get_chunk()) {
            (Some(call), _) => CapacityRequest::from_call(call, claim),
            (_, Some(store)) => {
                let length = store.payload.0.len() as u64;
                CapacityRequest::new(store.header, Subject::Chunk(store.chunk), length, claim)
            }
            (None, None) => return Arc::clone(&self.message),
        };
        let request = Request::AwaitCapacity(
            CapacityRequest { waited: now - self.created_at, ..request }.into(),
        );
        Arc::new(ClientMessage {
            id: self.message.id,
            body: ClientMessageBody::Shard(*shard, request),
        })
    }

    /// Returns whether the request has now failed again, although a probe had shown that its link works.
    pub fn record_bulk_failure(
        &mut self,
        config: &RouterConfig,
        now: Instant,
        store: StoreId,
    ) -> bool {
        self.bulk_failure.take_if(|failure| failure.store != store);
        let failure = self.bulk_failure.get_or_insert(BulkFailure { store, echo_at: None });
        // After a restart of the server, a request fails at once until the backoff of its connection ends.
        let is_immediate = now - self.sent_at < config.probes.interval;
        let backoff_allowance = if is_immediate { config.probes.window } else { Duration::ZERO };
        failure.echo_at.is_some_and(|time| time + backoff_allowance <= self.sent_at)
    }

    pub fn back_off(&mut self, config: &RouterConfig, now: Instant, random: &mut fastrand::Rng) {
        let is_costly =
            self.busy_cause.is_some() && (self.is_fetch() || self.is_large_upload(config));
        let max_backoff = if is_costly { config.max_busy_backoff } else { config.max_backoff };
        let backoff = (config.min_backoff * (1 << self.failure_count.min(10))).min(max_backoff);
        self.failure_count = self.failure_count.saturating_add(1);
        (self.target, self.in_transit_until) = (None, None);
        self.send_at = now + backoff.mul_f64(0.5 + random.f64() / 2.0);
        self.query_at = self.query_at.min(self.send_at);
    }
}
