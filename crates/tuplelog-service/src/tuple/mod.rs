//! The leader of a tuple shard.

mod collection;
mod indexes;
mod inherited_waiters;
mod parking;
mod probes;
mod responses;
mod sampling;
#[cfg(test)]
mod tests;
mod waits;
mod watches;
mod withdrawals;

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::call::{Call, DeterminantPosition, Operation, ProbeResult, Selector};
use tuplelog_protocol::ids::{LogIndex, PayloadId, ShardKind};
use tuplelog_protocol::inspect::{Inspection, Report, ShardActivity, ShardStatistics};
use tuplelog_protocol::limits::{MAX_INLINE_BYTES, MAX_PAGE_LENGTH};
use tuplelog_protocol::message::{BusyCause, Refusal, Request, Response};
use tuplelog_protocol::timing::SERVERS;
use tuplelog_state::session::Delivery;
use tuplelog_state::tuple::{TupleCommand, TupleOutput, TupleState};

use self::collection::GarbageCollector;
use self::indexes::IndexManager;
use self::parking::ParkingLeases;
use self::probes::ProbeTrackers;
use self::sampling::Sampler;
use self::waits::{AwaitedOutcome, BlockedWaits};
pub(crate) use self::watches::Watches;
use self::withdrawals::Withdrawals;
use crate::admission::TupleAdmission;
use crate::validation::{
    refuse_wrong_shard, validate_call, validate_revocation, validate_watch_slot,
};
use crate::{Backlog, ConnectionId, Leader, Origin, Service};

/// Serves the requests to a tuple shard.
#[derive(Debug)]
pub struct TupleService {
    waits: BlockedWaits,
    parking: ParkingLeases,
    withdrawals: Withdrawals,
    watches: Watches,
    probes: ProbeTrackers,
    sampler: Sampler,
    admission: TupleAdmission,
    indexes: IndexManager,
    /// Where the answers to the proposed `FenceFrom` requests start.
    fence_starts: BTreeMap<Origin, DeterminantPosition>,
    /// The call whose commit latency is being measured, and when it was proposed.
    timed_call: Option<(Origin, Instant)>,
    collector: GarbageCollector,
    next_housekeeping: Instant,
}

impl TupleService {
    fn dispatch_request(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: Request,
    ) -> Result<(), Refusal> {
        request.get_call().map_or(Ok(()), validate_call)?;
        match &request {
            Request::Revoke(revocation) => validate_revocation(revocation)?,
            Request::Watch(watch) => validate_watch_slot(watch.slot)?,
            _ => {}
        }
        let Some(request) = self.indexes.defer_if_unindexed(leader, origin, request)? else {
            return Ok(());
        };
        match request {
            Request::Call(call) => self.handle_call(leader, origin, call)?,
            Request::AwaitCapacity(request) => {
                self.admission.enqueue_request(leader, &self.watches, origin, *request)
            }
            Request::Watch(watch) => self.watches.handle_watch(leader, origin, watch)?,
            Request::DeclineHint { space, template } => {
                if leader.state().find_oldest_match(space, &template).is_some() {
                    self.watches.wake_takers(leader, space, &template, 1);
                }
                leader.reply(origin, Ok(Response::Done));
            }
            Request::Probe(ref probe)
                if leader.state().find_oldest_match(probe.space, &probe.template).is_some() =>
            {
                leader.reply(origin, Ok(Response::Probed(ProbeResult::Match)));
            }
            // A deposed leader would report a determinant that it lacks as trimmed.
            Request::ListMatches { .. }
            | Request::Probe(_)
            | Request::Gather { .. }
            | Request::Inspect(_) => leader.confirm(origin, request),
            Request::ListReleases => {
                leader.reply(origin, Ok(Response::Releases(leader.state().list_releases())));
            }
            Request::ListReleasesFrom(start) => {
                let batch = leader.state().list_releases_from(start);
                leader.reply(origin, Ok(Response::Releases(batch)));
            }
            Request::WithdrawCall(process) => {
                self.indexes.remove_requests(|other| other == origin);
                self.withdrawals.withdraw_call(process, origin);
            }
            Request::Fence(fence) => leader.propose(TupleCommand::Fence(fence), Some(origin)),
            Request::FenceFrom(contents) => {
                let (fence, start) = *contents;
                self.fence_starts.insert(origin, start);
                leader.propose(TupleCommand::Fence(fence), Some(origin));
            }
            Request::Revoke(revocation) => {
                leader.propose(TupleCommand::Revoke(revocation), Some(origin));
            }
            Request::ApplyFeed(update) => {
                let update = leader.state().sessions().filter_feed(update);
                leader.propose(TupleCommand::ApplyFeed(update), Some(origin));
            }
            Request::AcknowledgeReleases(end) => {
                leader.propose(TupleCommand::AcknowledgeReleases(end), Some(origin));
            }
            _ => return Err(refuse_wrong_shard(ShardKind::Tuple)),
        }
        Ok(())
    }

    fn handle_call(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        call: Call,
    ) -> Result<(), Refusal> {
        let delivery = leader.state().sessions().check_call(&call.header)?;
        if call.operation.may_block() {
            self.withdrawals.record_origin(call.header.process, origin);
        }
        let may_lose_waiter = call.operation.may_block() && self.withdrawals.is_in_progress();
        if delivery == Delivery::Repeated && !may_lose_waiter && is_applied(leader.state(), &call) {
            self.answer_call(leader, origin, &call);
            return Ok(());
        }
        // The put of a repeated call is dropped, and its takes may be what drains a full shard.
        if delivery == Delivery::First && call.operation.adds_payload() {
            let waiters = &self.withdrawals.inherited_waiters;
            let mut tuples = call.operation.get_new_tuples().iter();
            if tuples.any(|tuple| waiters.has_matching_take(call.header.space, &tuple.key)) {
                return Err(Refusal::Busy(BusyCause::AwaitingTaker));
            }
            self.admission.admit_put(leader, &self.watches, origin, &call)?;
        }
        let Some(call) = self.indexes.split_if_unindexed(leader, origin, call) else {
            return Ok(());
        };
        self.admission.admit_reads(leader, origin, &call)?;
        for tuple in call.operation.get_new_tuples() {
            let invited = self.watches.invite_starved_takers(leader, call.header.space, &tuple.key);
            self.parking.invited_processes.extend(invited);
        }
        self.sampler.sample_call(&call);
        self.sampler.record_removed_bytes(leader.state().removed_bytes());
        self.timed_call.get_or_insert_with(|| (origin, leader.now()));
        leader.propose(TupleCommand::Call(call), Some(origin));
        Ok(())
    }

    /// Answers a call that the state has applied.
    fn answer_call(&mut self, leader: &mut impl Leader<Self>, origin: Origin, call: &Call) {
        let Call { header, operation } = call;
        let respond_with_determinant = |index| {
            responses::respond_with_determinants(leader, header, &[index])
                .map(|response| response.expect("an applied call that cannot wait has an outcome"))
        };
        let result = match operation {
            Operation::Put(_) => Ok(Response::Done),
            Operation::Wait(_) | Operation::PutAndWait(..) => {
                let indexes =
                    operation.get_selectors().iter().map(|selector| selector.index).collect();
                let outcome = AwaitedOutcome::Determinants(indexes);
                return self.waits.attach_origin(leader, origin, *header, outcome);
            }
            Operation::Park(selector, attempt)
                if leader.state().get_parked_attempt(header.process) == Some(*attempt) =>
            {
                self.parking.grant_lease(leader.now(), header.process, *attempt);
                let outcome = AwaitedOutcome::Attempt { index: selector.index, number: *attempt };
                return self.waits.attach_origin(leader, origin, *header, outcome);
            }
            Operation::Try(selector) => {
                if self.admission.queue.has_waiters()
                    && leader.state().has_no_match(header, selector.index)
                {
                    self.admission.demand.record_missed_poll(
                        leader.now(),
                        header.space,
                        &selector.template,
                    );
                }
                respond_with_determinant(selector.index)
            }
            Operation::Record(_) => respond_with_determinant(0),
            Operation::Attempt(selector, _) | Operation::Park(selector, _) => {
                let Selector { index, ref template, access, .. } = *selector;
                let has_more = self.watches.has_unclaimed_match(
                    leader.state(),
                    header.space,
                    template,
                    access,
                );
                responses::respond_to_attempt(leader, header, index, has_more)
            }
        };
        leader.reply(origin, result);
    }

    fn answer_command(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        result: Result<TupleCommand, Refusal>,
    ) {
        let result = match result {
            Ok(TupleCommand::Call(call)) => return self.answer_call(leader, origin, &call),
            Ok(TupleCommand::Fence(fence)) => (leader.state().sessions())
                .check_incarnation(fence.space, fence.process, fence.incarnation)
                .and_then(|_| {
                    let start = self.fence_starts.get(&origin).copied().unwrap_or_default();
                    responses::respond_with_gathered(leader, fence.process, start)
                }),
            other => other.map(|_| Response::Done),
        };
        self.fence_starts.remove(&origin);
        leader.reply(origin, result);
    }

    fn inspect_shard(&self, leader: &impl Leader<Self>, inspection: Inspection) -> Report {
        let state = leader.state();
        match inspection {
            Inspection::Statistics => Report::Statistics(state.get_statistics()),
            Inspection::FeedCursor => Report::FeedCursor(state.sessions().feed_cursor()),
            Inspection::Activity => Report::Activity(ShardActivity {
                applied_index: leader.applied_index(),
                blocked: (state.iter_blocked_calls().chain(self.watches.iter_blocked_calls()))
                    .take(MAX_PAGE_LENGTH)
                    .collect(),
                retention: state.list_retention(),
                retention_bytes_per_second: self
                    .sampler
                    .compute_removal_rate(leader.now(), state.removed_bytes()),
                hot_keys: self.sampler.list_hot_keys(leader.now()),
                scatters: self.sampler.list_scatters(leader.now()),
            }),
            Inspection::LastPutChunks { .. } => {
                Report::Chunks { chunks: Vec::new(), next_page: None }
            }
            Inspection::ChunkOwners { puts, start } => {
                let (owners, next_page) =
                    state.list_chunk_owners(None, &puts.into_iter().collect(), start);
                Report::ChunkOwners { owners, next_page }
            }
            Inspection::ChunkOwnersOfSpace { space, puts, start } => {
                let (owners, next_page) =
                    state.list_chunk_owners(Some(space), &puts.into_iter().collect(), start);
                Report::ChunkOwners { owners, next_page }
            }
            Inspection::Tuples { space, template, start } => {
                responses::report_tuples(leader, space, template.as_ref(), start)
            }
        }
    }
}

impl Service for TupleService {
    type Machine = TupleState;

    fn new(now: Instant, seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        Self {
            waits: BlockedWaits::default(),
            parking: ParkingLeases::default(),
            withdrawals: Withdrawals::new(now),
            watches: Watches::new(random.fork()),
            probes: ProbeTrackers::default(),
            sampler: Sampler::new(now, random),
            admission: TupleAdmission::default(),
            indexes: IndexManager::new(now),
            fence_starts: BTreeMap::new(),
            timed_call: None,
            collector: GarbageCollector::default(),
            next_housekeeping: now,
        }
    }

    #[inline]
    fn prefetch_call(state: &TupleState, call: &Call) {
        state.sessions().prefetch_session(call.header.process);
    }

    fn handle_request(&mut self, leader: &mut impl Leader<Self>, origin: Origin, request: Request) {
        self.withdrawals.propose_due(leader);
        if let Err(refusal) = self.dispatch_request(leader, origin, request) {
            leader.reply(origin, Err(refusal));
        }
    }

    fn handle_applied(
        &mut self,
        leader: &mut impl Leader<Self>,
        index: LogIndex,
        origin: Option<Origin>,
        TupleOutput { result, unblocked }: TupleOutput,
    ) {
        if let Some((_, proposed_at)) = self.timed_call.take_if(|call| Some(call.0) == origin) {
            self.watches.record_commit_latency(leader.now() - proposed_at);
        }
        for process in unblocked {
            self.withdrawals.inherited_waiters.remove_process(process);
            self.waits.handle_unblocked(leader, process);
        }
        match &result {
            Ok(
                TupleCommand::Call(Call { header, operation })
                | TupleCommand::ScanCall(Call { header, operation }),
            ) => {
                for tuple in operation.get_new_tuples() {
                    self.probes.handle_new_tuple(index, header.space, &tuple.key);
                    self.watches.handle_new_tuple(leader, header.space, &tuple.key);
                }
            }
            Ok(TupleCommand::Fence(fence)) => {
                self.watches.remove_fenced(leader, fence.process, fence.incarnation)
            }
            Ok(TupleCommand::Revoke(revocation)) => {
                for &(process, revoked) in &revocation.incarnations {
                    self.watches.remove_fenced(leader, process, revoked.next());
                }
            }
            Ok(TupleCommand::BuildIndex(..) | TupleCommand::DropIndexes(_)) => {
                for (origin, request) in self.indexes.take_deferred_requests() {
                    self.handle_request(leader, origin, request);
                }
                self.indexes.end_step();
            }
            Ok(TupleCommand::Withdraw(_)) => self.withdrawals.handle_applied(),
            _ => {}
        }
        if let Ok(command) = &result {
            self.collector.handle_applied(leader, command);
        }
        self.collector.propose_if_needed(leader);
        // Of the commands without an origin, only the prefix of a call can be refused.
        if origin.is_none()
            && matches!(result, Ok(TupleCommand::Call(_) | TupleCommand::ScanCall(_)) | Err(_))
            && let Some((origin, request)) = self.indexes.take_split_call()
        {
            self.handle_request(leader, origin, request);
        }
        self.admission.queue.handle_applied(origin);
        if let Some(origin) = origin {
            self.answer_command(leader, origin, result);
        }
    }

    fn handle_confirmed(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: Request,
    ) {
        let result = match request {
            Request::Probe(probe) => {
                let result =
                    self.probes.answer_probe(leader.state(), leader.applied_index(), &probe);
                Ok(Response::Probed(result))
            }
            Request::ListMatches { process, position, offset } => {
                Ok(responses::respond_with_matches(leader, process, position, offset))
            }
            Request::Gather { process, start } => {
                responses::respond_with_gathered(leader, process, start)
            }
            Request::Inspect(inspection) => {
                Ok(Response::Report(Box::new(self.inspect_shard(leader, inspection))))
            }
            _ => Err(refuse_wrong_shard(ShardKind::Tuple)),
        };
        leader.reply(origin, result);
    }

    fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.watches.handle_disconnect(connection);
        self.withdrawals.handle_disconnect(connection);
        self.admission.queue.handle_disconnect(connection);
        self.indexes.remove_requests(|origin| origin.connection == connection);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let timeouts = self.watches.poll_timeout().into_iter().chain(self.parking.poll_timeout());
        timeouts
            .chain(self.withdrawals.poll_timeout())
            .chain(self.admission.queue.poll_timeout())
            .chain([self.next_housekeeping, self.indexes.poll_timeout()])
            .min()
    }

    fn handle_timeout(&mut self, leader: &mut impl Leader<Self>) {
        self.withdrawals.propose_due(leader);
        self.watches.handle_timeout(leader);
        self.parking.handle_timeout(leader);
        self.indexes.handle_timeout(leader);
        self.admission.handle_timeout(leader, &self.watches);
        let now = leader.now();
        if now >= self.next_housekeeping {
            self.next_housekeeping = now + SERVERS.housekeeping_interval;
            self.watches.remove_finished(leader);
            self.withdrawals.remove_finished(leader.state());
            self.probes.remove_idle();
            self.parking.invited_processes.clear();
            self.admission.demand.remove_expired_polls(now);
            if leader.state().limits() != leader.get_tuple_limits() {
                leader.propose(TupleCommand::SetLimits(leader.get_tuple_limits()), None);
            }
            if !leader.state().has_partitioned_indexes() {
                leader.propose(TupleCommand::PartitionIndexes, None);
            }
            if !leader.state().has_match_blocks() {
                leader.propose(TupleCommand::EnableMatchBlocks, None);
            }
            self.sampler.start_window(now);
            self.collector.propose_if_needed(leader);
        }
    }

    fn resolve_fetch(state: &TupleState, request: &Request) -> Vec<Option<PayloadId>> {
        let (space, tuples) = match request {
            Request::FetchTuples(tuples, _) => (None, tuples),
            Request::FetchTuplesOfSpace(space, tuples, _) => (Some(*space), tuples),
            _ => return Vec::new(),
        };
        let mut total_bytes = 0;
        let payloads = tuples.iter().take(MAX_PAGE_LENGTH).map_while(|&tuple| {
            let length = (state.get_payload_length(tuple))
                .filter(|_| space.is_none() || state.get_space(tuple) == space);
            total_bytes += length.unwrap_or(0) as usize;
            let payload = length.map(|_| TupleState::get_payload_id(tuple));
            (total_bytes <= MAX_INLINE_BYTES).then_some(payload)
        });
        payloads.collect()
    }

    fn get_statistics(state: &TupleState) -> Option<ShardStatistics> {
        Some(state.get_statistics())
    }

    fn get_backlog(state: &TupleState) -> Option<Backlog> {
        let feed_cursor = state.sessions().feed_cursor();
        Some(Backlog { feed_cursor, has_releases: state.has_releases() })
    }
}

/// Returns whether the repeated `call` is a put or a wait that needs no further log entry.
fn is_applied(state: &TupleState, Call { header, operation }: &Call) -> bool {
    match operation {
        Operation::Put(_) => true,
        // The waiters of an older incarnation are not those of this one.
        Operation::Wait(_) | Operation::PutAndWait(..) => {
            let row = state.sessions().get_row(header.process);
            row.is_ok_and(|row| row.incarnation == header.incarnation)
                && operation
                    .get_selectors()
                    .iter()
                    .all(|selector| state.is_started(header, selector.index))
        }
        Operation::Try(_) | Operation::Attempt(..) | Operation::Park(..) | Operation::Record(_) => {
            false
        }
    }
}
