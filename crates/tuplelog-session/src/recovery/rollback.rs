//! Stops a session that has outlived a restore of the servers from a backup.
//!
//! Its program has seen results that the restored log lacks, so it would take tuples twice and leave
//! a gap in that log. No connection survives a restore, but the session may not notice that one has
//! ended. So a write goes only to a verified connection, and a new one is verified in one of two ways:
//! - a verified connection still answers, so its server has run all the time;
//! - every shard that has acknowledged a part of the last call still has that part, and the control
//!   shard still has the open. A restored cluster gives the same ids to other processes, so only the
//!   random token of the open identifies this one. A server that is older than the last verification
//!   stands in for the control shard, so that calls continue without it (P5).
//!
//! The second way says nothing about the chunks of a flush in progress, so that flush starts again.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use tuplelog_collections::{prefetch_address, prefetch_value};
use tuplelog_protocol::call::DeterminantPosition;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, RecoveryProgress};
use tuplelog_protocol::ids::{Incarnation, Sequence, ShardId, ShardKind, StoreId};
use tuplelog_protocol::message::{
    Channel, ClientMessageBody, ForwardableRequest, Request, RequestId, Response, ServerMessage,
    ServerRequest,
};
use tuplelog_protocol::timing::CALLS;
use tuplelog_router::{Endpoint, Transmit};

use crate::context::{
    CheckpointRequest, Context, Purpose, StepRequest, expect_control, reject_response,
};
use crate::error::Error;
use crate::recovery::gather::{END_OF_LOG, GatheredLog};

/// Bounds those repetitions, because every check is long on a slow link.
const MAX_CHECK_REPETITION_COUNT: u32 = 2;

/// The clock of a server runs at most this much faster than that of a client.
const MAX_CLOCK_RATE_RATIO: f64 = 1.01;

/// What the shards have acknowledged of one call.
#[derive(Clone, Default)]
struct AcknowledgedCall {
    sequence: Sequence,
    /// The lowest incarnation that the rows of those shards can have.
    incarnation: Incarnation,
    /// Each shard with the number of its determinants. A row has the call as soon as it blocks.
    determinant_counts: Vec<(ShardId, usize)>,
}

impl AcknowledgedCall {
    /// Returns the history that only the control shard confirms, and that every session has.
    fn create_open() -> Self {
        Self { determinant_counts: vec![(ShardId::CONTROL, 0)], ..Self::default() }
    }
}

struct Check {
    started_at: Instant,
    uptime_request_ids: Vec<RequestId>,
    /// When each server was last asked. A recovery defers hundreds of fences at one instant.
    uptime_request_times: BTreeMap<StoreId, Instant>,
    ping_ids: Vec<RequestId>,
    /// When the first ping times out, until it has.
    timeout_at: Option<Instant>,
    /// What the shards have yet to show, once they have been asked.
    unconfirmed: AcknowledgedCall,
}

impl Check {
    fn new(started_at: Instant) -> Self {
        Self {
            started_at,
            uptime_request_ids: Vec::new(),
            uptime_request_times: BTreeMap::new(),
            ping_ids: Vec::new(),
            timeout_at: None,
            unconfirmed: AcknowledgedCall::default(),
        }
    }

    fn awaits_only_open(&self) -> bool {
        self.unconfirmed.sequence == Sequence(0) && !self.unconfirmed.determinant_counts.is_empty()
    }
}

#[derive(Default)]
pub(crate) struct RollbackDetector {
    /// When the last completed check started. No restore precedes that.
    verified_at: Option<Instant>,
    /// The incarnation that `Context::open_token` belongs to, once the open has returned.
    pub opened_incarnation: Option<Incarnation>,
    last_call: AcknowledgedCall,
    /// Whether each connection is verified that has been used since its last disconnect.
    connections: BTreeMap<(StoreId, Channel), bool>,
    /// Those that the driver may open before their first message. That verifies none.
    pub expected_connections: BTreeSet<(StoreId, Channel)>,
    last_sender: Option<StoreId>,
    check: Option<Check>,
    repetition_count: u32,
    /// The latest transmission of each write that waits for the check.
    deferred_writes: VecDeque<Transmit>,
    /// The highest id that any of them has had.
    max_deferred_id: RequestId,
    /// When the cancelled ones among them were last dropped.
    pruned_at: Option<Instant>,
    /// When the first of them was deferred.
    pub deferred_since: Option<Instant>,
    /// The number of checks that could not exclude a restore from a backup that has the last call.
    pub discontinuity_count: u64,
}

impl RollbackDetector {
    pub fn record_disconnect(&mut self, store: StoreId, channel: Channel) {
        self.connections.remove(&(store, channel));
    }

    pub fn prefetch_state(&self) {
        prefetch_address(self.last_call.determinant_counts.as_ptr());
        if let Some((connection, is_verified)) = self.connections.first_key_value() {
            prefetch_value(connection);
            prefetch_value(is_verified);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.check.as_ref()?.timeout_at
    }

    /// Drops the check and the transmissions that await it. Returns whether one was in progress.
    pub fn abort_check(&mut self) -> bool {
        self.deferred_writes.clear();
        self.deferred_since = None;
        self.check.take().is_some()
    }

    fn is_verified(&self, store: StoreId) -> bool {
        self.connections.get(&(store, Channel::Interactive)) == Some(&true)
    }
}

impl Context {
    pub fn record_acknowledged_call(
        &mut self,
        shard: ShardId,
        sequence: Sequence,
        response: &Response,
    ) {
        let call = &mut self.rollback_detector.last_call;
        if sequence > call.sequence {
            (call.sequence, call.incarnation) = (sequence, self.incarnation);
            call.determinant_counts.clear();
        }
        let count = match response {
            Response::Determinants(determinants) => determinants.len(),
            Response::Attempted(result) => usize::from(result.determinant.is_some()),
            _ => 0,
        };
        match call.determinant_counts.iter_mut().find(|(other, _)| *other == shard) {
            Some((_, known_count)) => *known_count = count.max(*known_count),
            None => call.determinant_counts.push((shard, count)),
        }
    }

    /// Connects to the leader of `shard` ahead of a request.
    pub fn expect_request(&mut self, shard: ShardId) {
        let leader = self.router.get_route(shard).and_then(|route| route.leader);
        let RollbackDetector { connections, expected_connections, .. } =
            &mut self.rollback_detector;
        let connection = leader.map(|leader| (leader, shard.kind.into()));
        expected_connections.extend(connection.filter(|key| !connections.contains_key(key)));
    }

    /// Sends a read to a tuple shard of the last call, which refuses it if the process has been finished.
    pub fn send_finish_check(&mut self) {
        let mut shards = self.rollback_detector.last_call.determinant_counts.iter();
        let shard =
            shards.find(|(shard, _)| shard.kind == ShardKind::Tuple).map(|(shard, _)| *shard);
        let request = Request::Gather { process: self.process, start: END_OF_LOG };
        let purpose = Purpose::Step(StepRequest::FinishCheck);
        self.send(shard.unwrap_or(ShardId::tuple(0)), request, purpose);
    }

    /// The program is about to see the results in `log`, as if the shards had acknowledged them.
    pub fn record_gathered_log(&mut self, log: &GatheredLog) {
        let sequence = log.rows.values().map(|row| row.sequence).max().unwrap_or_default();
        let rows = log.rows.iter().filter(|(_, row)| row.sequence == sequence && sequence.0 > 0);
        let get_count = |shard| log.row_determinant_counts.get(shard).copied().unwrap_or(0);
        self.rollback_detector.last_call = AcknowledgedCall {
            sequence,
            incarnation: if self.is_read_only() { Incarnation(0) } else { self.incarnation },
            determinant_counts: rows.map(|(shard, _)| (*shard, get_count(shard))).collect(),
        };
    }

    /// Ends the check if `message` answers one of its pings, or shows that its server is old enough.
    pub fn record_message(&mut self, from: StoreId, message: &ServerMessage) {
        let detector = &mut self.rollback_detector;
        detector.last_sender = Some(from);
        let (Some(check), ServerMessage::Reply { id, result, .. }) = (&detector.check, message)
        else {
            return;
        };
        let unverified_time = self.now - detector.verified_at.unwrap_or(self.created_at);
        if check.ping_ids.contains(id) && detector.is_verified(from) {
            self.complete_rollback_check();
        } else if let Ok(Response::Uptime(uptime)) = result
            && check.uptime_request_ids.contains(id)
            && *uptime > unverified_time.mul_f64(MAX_CLOCK_RATE_RATIO)
        {
            self.complete_check_after_discontinuity();
        }
    }

    pub fn handle_rollback_timeout(&mut self) {
        if self.rollback_detector.poll_timeout().is_some_and(|timeout_at| timeout_at <= self.now) {
            self.start_full_check();
        }
    }

    fn start_rollback_check(&mut self) {
        let detector = &self.rollback_detector;
        let Some(store) = detector.last_sender.filter(|&store| detector.is_verified(store)) else {
            return self.start_full_check();
        };
        self.rollback_detector.check = Some(Check {
            ping_ids: vec![self.send_ping(store)],
            timeout_at: Some(self.now + CALLS.first_ping_timeout),
            ..Check::new(self.now)
        });
    }

    fn start_full_check(&mut self) {
        let detector = &mut self.rollback_detector;
        let mut check = detector.check.take().unwrap_or_else(|| Check::new(self.now));
        let mut unconfirmed = detector.last_call.clone();
        if unconfirmed.determinant_counts.is_empty() {
            unconfirmed = AcknowledgedCall::create_open();
        }
        let stores: Vec<_> = (detector.connections.iter())
            .filter(|&(&(_, channel), &is_verified)| is_verified && channel == Channel::Interactive)
            .map(|(&(store, _), _)| store)
            .collect();
        check.ping_ids.extend(stores.into_iter().map(|store| self.send_ping(store)));
        for &(shard, _) in &unconfirmed.determinant_counts {
            if shard == ShardId::CONTROL {
                self.send_describe(Purpose::RollbackCheck);
            } else {
                let start = DeterminantPosition { sequence: unconfirmed.sequence, index: 0 };
                self.request_determinants(shard, start);
            }
        }
        self.rollback_detector.check = Some(Check { timeout_at: None, unconfirmed, ..check });
        self.request_uptimes(0);
    }

    /// Asks the servers of the deferred writes from `start_index` on, if only the open is unconfirmed.
    fn request_uptimes(&mut self, start_index: usize) {
        let detector = &mut self.rollback_detector;
        let Some(check) = detector.check.as_mut().filter(|check| check.awaits_only_open()) else {
            return;
        };
        for &Transmit { store, .. } in detector.deferred_writes.range(start_index..) {
            if check.uptime_request_times.insert(store, self.now) != Some(self.now) {
                let id = self.router.send_once(store, ServerRequest::GetUptime);
                check.uptime_request_ids.push(id);
            }
        }
    }

    fn send_ping(&mut self, store: StoreId) -> RequestId {
        self.router.send_once(store, ServerRequest::GetRoutes(vec![ShardId::CONTROL]))
    }

    fn request_determinants(&mut self, shard: ShardId, start: DeterminantPosition) {
        self.send(shard, Request::Gather { process: self.process, start }, Purpose::RollbackCheck);
    }

    pub fn handle_rollback_check(
        &mut self,
        shard: ShardId,
        response: Response,
    ) -> Result<(), Error> {
        let detector = &mut self.rollback_detector;
        let is_continuous = detector.last_sender.is_some_and(|store| detector.is_verified(store));
        let check = detector.check.as_mut().expect("a check outlasts its requests");
        let AcknowledgedCall { sequence, incarnation, ref mut determinant_counts } =
            check.unconfirmed;
        let index = determinant_counts.iter().position(|(other, _)| *other == shard);
        let index = index.expect("a shard has one request until it has confirmed its part");
        let has_call = match response {
            // `Done` stands for a finished process, whose writes every shard refuses by itself.
            Response::Done => true,
            Response::Gathered(page) => {
                let found_count =
                    page.determinants.iter().filter(|determinant| determinant.sequence == sequence);
                let missing_count = &mut determinant_counts[index].1;
                *missing_count = missing_count.saturating_sub(found_count.count());
                let is_complete = *missing_count == 0 || page.checkpoint.sequence >= sequence;
                if let Some(start) = page.next_page.filter(|_| !is_complete) {
                    self.request_determinants(shard, start);
                    return Ok(());
                }
                is_complete
                    && page.last_call.sequence >= sequence
                    && page.incarnation >= incarnation
            }
            response => {
                let ControlResponse::Opened(row) = expect_control(response)? else {
                    return Err(reject_response(shard, "the row of the process"));
                };
                // A later incarnation fences this one, whichever history it belongs to.
                let has_open = match Some(row.incarnation).cmp(&detector.opened_incarnation) {
                    Ordering::Equal => row.lineage.get_current_token() == self.open_token,
                    ordering => ordering.is_gt(),
                };
                has_open && row.space.id == self.space && row.last_call.sequence >= sequence
            }
        };
        if !has_call {
            return Err(Error::Refused(format!(
                "shard {shard} has lost the last call of process {:?} or its open, so the servers \
                 were restored from a backup; open the process again to continue from there",
                self.options.name
            )));
        }
        determinant_counts.swap_remove(index);
        if !determinant_counts.is_empty() {
            return Ok(());
        }
        if is_continuous {
            self.complete_rollback_check();
        } else if shard == ShardId::CONTROL {
            self.complete_check_after_discontinuity();
        } else {
            // The control shard is asked last, so that the loss of a rack does not send all workers to it.
            check.unconfirmed = AcknowledgedCall::create_open();
            self.send_describe(Purpose::RollbackCheck);
            self.request_uptimes(0);
        }
        Ok(())
    }

    fn complete_check_after_discontinuity(&mut self) {
        self.rollback_detector.discontinuity_count += 1;
        self.cancel_upload_requests();
        self.complete_rollback_check();
    }

    fn cancel_upload_requests(&mut self) {
        use CheckpointRequest::{Chunk, Commit};

        self.cancel(|purpose| matches!(purpose, Purpose::Checkpoint(Chunk(_) | Commit)));
    }

    fn complete_rollback_check(&mut self) {
        self.cancel_rollback_check();
        let detector = &mut self.rollback_detector;
        let started_at = detector.check.take().map(|check| check.started_at);
        if started_at.is_some_and(|time| self.now - time > CALLS.max_rollback_check_duration)
            && detector.repetition_count < MAX_CHECK_REPETITION_COUNT
        {
            detector.repetition_count += 1;
            return self.start_rollback_check();
        }
        (detector.verified_at, detector.repetition_count) = (started_at, 0);
        detector.deferred_since = None;
        detector.connections.values_mut().for_each(|is_verified| *is_verified = true);
        let writes = detector.deferred_writes.iter();
        detector.connections.extend(writes.map(|write| ((write.store, write.channel), true)));
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        loop {
            let detector = &mut self.rollback_detector;
            let released = detector.deferred_writes.pop_front_if(|_| detector.check.is_none());
            let is_released = released.is_some();
            let transmit = released.or_else(|| self.router.poll_transmit())?;
            if is_released && self.router.get_stall(transmit.message.id).is_none() {
                continue;
            }
            let has_no_history = detector.opened_incarnation.is_none();
            let connection = (transmit.store, transmit.channel);
            let is_verified = *detector.connections.entry(connection).or_insert(has_no_history);
            if !is_write(&transmit.message.body) {
                return Some(transmit);
            }
            if detector.check.is_some() {
                // The router has redirected this write, and may have cancelled others. Looking each
                // up for each fence of a recovery would take quadratic time.
                let keeps_cancelled = detector.pruned_at.replace(self.now) == Some(self.now)
                    && (!is_verified || transmit.message.id > detector.max_deferred_id);
                if !keeps_cancelled || transmit.message.id <= detector.max_deferred_id {
                    detector.deferred_writes.retain(|earlier| {
                        let id = earlier.message.id;
                        id != transmit.message.id
                            && (keeps_cancelled || self.router.get_stall(id).is_some())
                    });
                }
                detector
                    .deferred_since
                    .take_if(|_| is_verified && detector.deferred_writes.is_empty());
            }
            if is_verified {
                return Some(transmit);
            }
            detector.max_deferred_id = detector.max_deferred_id.max(transmit.message.id);
            detector.expected_connections.insert(connection);
            detector.deferred_writes.push_back(transmit);
            detector.deferred_since.get_or_insert(self.now);
            if detector.check.is_none() {
                self.start_rollback_check();
            } else {
                self.request_uptimes(self.rollback_detector.deferred_writes.len() - 1);
            }
        }
    }
}

/// Returns the call that `request` leaves in the row of its shard, if any.
pub(crate) fn find_logged_sequence(request: &Request, purpose: &Purpose) -> Option<Sequence> {
    match (request, purpose) {
        (Request::Call(call), _) => Some(call.header.sequence),
        (Request::PutChunk(store, _), _) => Some(store.header.sequence),
        (Request::Control(request), _) => match **request {
            ControlRequest::Spawn { header, .. } => Some(header.sequence),
            _ => None,
        },
        _ => None,
    }
}

/// Returns whether `body` continues the history of the process, or fences an incarnation.
fn is_write(body: &ClientMessageBody) -> bool {
    match body {
        ClientMessageBody::Shard(_, Request::Control(request)) => is_control_write(request),
        ClientMessageBody::Shard(_, request) => {
            matches!(
                request,
                Request::Call(_)
                    | Request::PutChunk(..)
                    | Request::DiscardChunks(_)
                    | Request::Fence(_)
                    | Request::FenceFrom(_)
                    | Request::Revoke(_)
                    | Request::StoreChunk(_)
                    | Request::FlushChunk(..)
            )
        }
        ClientMessageBody::Forward(forwarded) => match &forwarded.request {
            ForwardableRequest::Call(_)
            | ForwardableRequest::Fence(_)
            | ForwardableRequest::FenceFrom(_) => true,
            ForwardableRequest::Gather { .. } => false,
            ForwardableRequest::Control(request) => is_control_write(request),
        },
        ClientMessageBody::Server(_) | ClientMessageBody::Path(_) => false,
    }
}

fn is_control_write(request: &ControlRequest) -> bool {
    matches!(
        request,
        ControlRequest::CommitCheckpoint { .. }
            | ControlRequest::CompleteCheckpoint { .. }
            | ControlRequest::JoinGroup(_)
            | ControlRequest::Promote(_)
            | ControlRequest::ReportRecovery { progress: RecoveryProgress::Replaying { .. }, .. }
            | ControlRequest::Spawn { .. }
            | ControlRequest::Finish { .. }
    )
}
